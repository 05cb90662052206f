//! Evidence as it crosses a link, without what its reader can work out.
//!
//! An address is written once. A block's hash is left out wherever the evidence has that block or leaf, which is so for every
//! source that a proof of funds follows. A leaf's path leaves out what it shares with the one before.

use std::collections::BTreeMap;

use kestrel_lattice::bounded::at_most;
use kestrel_lattice::{Address, Amount, Block, BlockId, Body, Hash, Network, Proof, Run};
use serde::{Deserialize, Serialize};

use crate::evidence::{MOST_BASES, MOST_BLOCKS, MOST_RUNS};
use crate::{Base, Evidence, StateRoot};

/// The most hashes in all the paths of a message.
const MOST_SIBLINGS: usize = Evidence::MOST_BYTES / size_of::<Hash>();

/// [`Evidence`], in about half of its bytes.
#[derive(Debug, Serialize, Deserialize)]
pub struct PackedEvidence {
    /// The [`Network::name`], which blocks' hashes cover. A false one only gives blocks that nobody has signed.
    network: Hash,
    #[serde(deserialize_with = "at_most::<_, _, MOST_BASES>")]
    roots: Vec<StateRoot>,
    /// Each after the number of siblings that it shares with the last leaf before it. Its path has only the others.
    #[serde(deserialize_with = "at_most::<_, _, MOST_BASES>")]
    bases: Vec<(usize, Base)>,
    /// Accounts are numbered: those of the bases, and then these.
    #[serde(deserialize_with = "at_most::<_, _, { MOST_BLOCKS + MOST_RUNS }>")]
    addresses: Vec<Address>,
    #[serde(deserialize_with = "at_most::<_, _, MOST_RUNS>")]
    runs: Vec<PackedRun>,
    /// Those of all the runs, in order.
    #[serde(deserialize_with = "at_most::<_, _, MOST_BLOCKS>")]
    bodies: Vec<PackedBody>,
}

#[derive(Debug, Serialize, Deserialize)]
struct PackedRun {
    /// The block before its first.
    after: PackedId,
    blocks: usize,
    proof: Option<Proof>,
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
struct PackedId {
    account: usize,
    seq: u32,
    /// None if the evidence has one block or leaf there.
    hash: Option<Hash>,
}

#[derive(Debug, Serialize, Deserialize)]
enum PackedBody {
    /// `minutes` are counted from the send before it in the evidence.
    Send {
        to: usize,
        amount: Amount,
        minutes: i64,
    },
    Receive(PackedId),
    Other(Body),
    /// Tags had 16 bits up to folder format 11.
    TaggedSend {
        to: usize,
        amount: Amount,
        minutes: i64,
        tag: [u8; 2],
    },
    LongTaggedSend {
        to: usize,
        amount: Amount,
        minutes: i64,
        tag: [u8; 8],
    },
}

/// An account and a sequence number.
type Place = (Address, u32);

struct Packer {
    numbers: BTreeMap<Address, usize>,
    bases: usize,
    addresses: Vec<Address>,
    /// None where the evidence has rivals.
    hashes: BTreeMap<Place, Option<Hash>>,
    minute: u32,
}

impl Evidence {
    /// None if that would not be read back as it is, which is so only for evidence that no honest device makes.
    pub fn pack(&self, network: &Network) -> Option<PackedEvidence> {
        let mut packer = Packer::new(network, self);
        let (mut bases, mut last_path) = (Vec::new(), [].as_slice());
        for base in &self.bases {
            let (mut packed, mut shared) = (base.clone(), 0);
            if let (Base::Leaf(_, proof), Base::Leaf(_, packed)) = (base, &mut packed) {
                shared = last_path.iter().zip(&proof.path).take_while(|(one, other)| one == other).count();
                packed.path.drain(..shared);
                last_path = &proof.path;
            }
            bases.push((shared, packed));
        }
        let (mut runs, mut bodies) = (Vec::new(), Vec::new());
        for run in &self.runs {
            let after = packer.id(run.prev_id()?);
            runs.push(PackedRun { after, blocks: run.bodies.len(), proof: run.proof.clone() });
            bodies.extend(run.bodies.iter().map(|body| packer.body(body)));
        }
        let (roots, addresses) = (self.roots.clone(), packer.addresses);
        let packed = PackedEvidence { network: network.name(), roots, bases, addresses, runs, bodies };
        if self.fits_message() && packed.unpack().as_ref() == Some(self) { Some(packed) } else { None }
    }
}

impl Packer {
    fn new(network: &Network, evidence: &Evidence) -> Self {
        let mut hashes = BTreeMap::new();
        let blocks = evidence.runs.iter().flat_map(|run| run.blocks(network)).map(|(id, _)| id);
        for id in leaf_heads(&evidence.bases).chain(blocks) {
            let hash = hashes.entry((id.account, id.seq)).or_insert(Some(id.hash));
            hash.take_if(|hash| *hash != id.hash);
        }
        let numbers = evidence.bases.iter().map(|base| base.key().address()).zip(0..).collect();
        Self { numbers, bases: evidence.bases.len(), addresses: Vec::new(), hashes, minute: 0 }
    }

    fn number(&mut self, address: Address) -> usize {
        *self.numbers.entry(address).or_insert_with(|| {
            self.addresses.push(address);
            self.bases + self.addresses.len() - 1
        })
    }

    fn id(&mut self, BlockId { account, seq, hash }: BlockId) -> PackedId {
        let is_shown = self.hashes.get(&(account, seq)) == Some(&Some(hash));
        PackedId { account: self.number(account), seq, hash: if is_shown { None } else { Some(hash) } }
    }

    fn body(&mut self, body: &Body) -> PackedBody {
        match *body {
            Body::Send { to, amount, minute, purpose: None, tag, due: None } => {
                let minutes = i64::from(minute) - i64::from(self.minute);
                self.minute = minute;
                let to = self.number(to);
                match tag {
                    None => PackedBody::Send { to, amount, minutes },
                    Some([low, high, 0, 0, 0, 0, 0, 0]) => {
                        PackedBody::TaggedSend { to, amount, minutes, tag: [low, high] }
                    }
                    Some(tag) => PackedBody::LongTaggedSend { to, amount, minutes, tag },
                }
            }
            Body::Receive { source } => PackedBody::Receive(self.id(source)),
            _ => PackedBody::Other(body.clone()),
        }
    }
}

impl PackedEvidence {
    /// None if it is malformed. What it gives is yet to be verified.
    pub fn unpack(&self) -> Option<Evidence> {
        let bases = self.unpack_bases()?;
        let accounts = bases.iter().map(|base| base.key().address()).chain(self.addresses.iter().copied());
        let accounts = Vec::from_iter(accounts);
        let mut drafts = self.draft_runs(&accounts)?;

        // A run is hashed as far as the hashes that it names are known, and then waits for the next of those.
        let mut hashes = BTreeMap::from_iter(leaf_heads(&bases).map(|id| ((id.account, id.seq), id.hash)));
        let (mut ready, mut waiting) = (Vec::from_iter(0..drafts.len()), BTreeMap::<Place, Vec<usize>>::new());
        while let Some(index) = ready.pop() {
            let draft = &mut drafts[index];
            while draft.hashed < draft.run.bodies.len() {
                match draft.hash_next(&self.network, &hashes) {
                    Ok(id) => {
                        hashes.insert((id.account, id.seq), id.hash);
                        ready.extend(waiting.remove(&(id.account, id.seq)).unwrap_or_default());
                    }
                    Err(place) => {
                        waiting.entry(place).or_default().push(index);
                        break;
                    }
                }
            }
        }
        let runs = drafts.into_iter().map(|draft| draft.run).collect();
        if waiting.is_empty() { Some(Evidence { roots: self.roots.clone(), bases, runs }) } else { None }
    }

    fn unpack_bases(&self) -> Option<Vec<Base>> {
        let (mut bases, mut last_path, mut siblings) = (Vec::new(), Vec::new(), 0);
        for (shared, base) in &self.bases {
            let mut base = base.clone();
            if let Base::Leaf(_, proof) = &mut base {
                last_path = [last_path.get(..*shared)?, &proof.path].concat();
                proof.path.clone_from(&last_path);
                siblings += last_path.len();
            }
            if siblings > MOST_SIBLINGS {
                return None;
            }
            bases.push(base);
        }
        Some(bases)
    }

    fn draft_runs(&self, accounts: &[Address]) -> Option<Vec<Draft>> {
        let (mut drafts, mut rest, mut minute) = (Vec::new(), self.bodies.as_slice(), 0);
        for PackedRun { after, blocks, proof } in &self.runs {
            let (packed, later) = rest.split_at_checked(*blocks)?;
            rest = later;
            let (mut bodies, mut lacks_source) = (Vec::new(), Vec::new());
            for body in packed {
                lacks_source.push(matches!(body, PackedBody::Receive(PackedId { hash: None, .. })));
                let mut send = |to: usize, amount, minutes| {
                    minute = u32::try_from(i64::from(minute).checked_add(minutes)?).ok()?;
                    Some(Body::send(*accounts.get(to)?, amount, minute))
                };
                bodies.push(match body {
                    &PackedBody::Send { to, amount, minutes } => send(to, amount, minutes)?,
                    &PackedBody::TaggedSend { to, amount, minutes, tag } => {
                        send(to, amount, minutes)?.with_tag(Some(u16::from_le_bytes(tag).into()))
                    }
                    &PackedBody::LongTaggedSend { to, amount, minutes, tag } => {
                        send(to, amount, minutes)?.with_tag(Some(u64::from_le_bytes(tag)))
                    }
                    PackedBody::Receive(source) => Body::Receive { source: source.draft(accounts)? },
                    PackedBody::Other(body) => body.clone(),
                });
            }
            after.seq.checked_add(u32::try_from(*blocks).ok()?.max(1))?;
            let BlockId { account, seq, hash } = after.draft(accounts)?;
            let run = Run { account, seq: seq + 1, prev: hash, bodies, proof: proof.clone() };
            drafts.push(Draft { run, lacks_source, hashed: 0, last_hash: after.hash });
        }
        Some(drafts)
    }
}

impl PackedId {
    /// With zeros in place of a hash that was left out.
    fn draft(self, accounts: &[Address]) -> Option<BlockId> {
        Some(BlockId { account: *accounts.get(self.account)?, seq: self.seq, hash: self.hash.unwrap_or_default() })
    }
}

/// A run whose hashes are being filled in.
struct Draft {
    run: Run,
    /// For each block, whether it is a receive whose source's hash was left out.
    lacks_source: Vec<bool>,
    hashed: usize,
    /// That of the block before the next. None while the run's `prev` is missing.
    last_hash: Option<Hash>,
}

impl Draft {
    /// Completes the next block and returns its id, or else the place whose hash it needs first.
    fn hash_next(&mut self, network: &Hash, hashes: &BTreeMap<Place, Hash>) -> Result<BlockId, Place> {
        let hash_at = |place: Place| hashes.get(&place).copied().ok_or(place);
        let (account, seq) = (self.run.account, self.run.seq + self.hashed as u32);
        let prev = self.last_hash.map_or_else(|| hash_at((account, seq - 1)), Ok)?;
        let body = &mut self.run.bodies[self.hashed];
        if let (Body::Receive { source }, true) = (&mut *body, self.lacks_source[self.hashed]) {
            source.hash = hash_at((source.account, source.seq))?;
        }
        let id = Network::id_in(network, &Block { account, seq, prev, body: body.clone() });
        if self.hashed == 0 {
            self.run.prev = prev;
        }
        (self.hashed, self.last_hash) = (self.hashed + 1, Some(id.hash));
        Ok(id)
    }
}

fn leaf_heads(bases: &[Base]) -> impl Iterator<Item = BlockId> {
    bases.iter().filter_map(|base| if let Base::Leaf(_, proof) = base { Some(proof.leaf.head) } else { None })
}
