//! From a verified bundle into the lattice.

use std::collections::BTreeSet;
use std::hint::black_box;
use std::time::Duration;

use kestrel_coder::Entry;
use kestrel_lattice::{
    Address, Amount, Block, BlockStore, Hash, Lattice, LocalBody, Ref, RollUp, RollUpHeads, StoredProof,
};

use super::contents::NONE;
use super::graph::{Hashed, Target};
use super::verify::{Checkpoints, check_checkpoints};
use super::{Decoded, Error, Verified, extras};
use crate::cap::Reserves;

/// The entries that have gone in are freed about so many times, since each time moves all the others.
const FREEINGS: usize = 16;
/// What so many entries name is fetched from memory together.
const PREFETCHED: usize = 128;

/// What a bundle added: what it held, less what had arrived by then.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Admitted {
    /// How many blocks were new.
    pub blocks: u32,
    /// How many checkpoints and roll-ups were new.
    pub checkpoints: u32,
}

/// A bundle that is going into the lattice a slice at a time, so that the device can do other things in between.
///
/// Until the last slice some heads have no proof. They are authentic, but cannot be passed on, so whoever commits part
/// of a bundle must first keep its [`Admission::rest`].
#[derive(Debug)]
pub struct Admission {
    hashed: Hashed,
    checkpoints: Checkpoints,
    /// Each segment's proof. One that has none goes in only as far as its end in `anchored_ends`.
    proofs: Vec<u32>,
    anchored_ends: Vec<u32>,
    capped: BTreeSet<Address>,
    refs: Vec<Ref>,
    /// How many opens, entries and checkpoints have gone in.
    done: [usize; 3],
    admitted: Admitted,
    /// [`Lattice::resets`] when the checkpoints were last found to be believed.
    resets: u32,
    /// Whether part of it is in the lattice.
    is_partly_in: bool,
    /// If a handover has come since and the checkpoints are no longer believed: for each segment, where the entries end
    /// that a signature proves. Only those still go in.
    signed_ends: Option<Vec<u32>>,
    /// How it ended, once it has.
    end: Option<Result<Admitted, Error>>,
}

impl Verified {
    /// Inserts it all and settles. `lattice` is the one that resolved it. Commit the result as one.
    pub fn admit(self, lattice: &mut Lattice<impl BlockStore>) -> Result<Admitted, Error> {
        self.begin(lattice)?.complete(lattice)
    }

    /// [`Verified::admit`], in slices.
    pub fn begin(self, lattice: &mut Lattice<impl BlockStore>) -> Result<Admission, Error> {
        self.begin_with_reserves(lattice, None)
    }

    /// The same, but claimed sends go past their payers' caps, as far as these reserves allow at this time.
    pub(crate) fn begin_with_reserves(
        mut self,
        lattice: &mut Lattice<impl BlockStore>,
        reserves: Option<(&mut Reserves, Duration)>,
    ) -> Result<Admission, Error> {
        check_against_handover(lattice, &self.hashed, &self.checkpoints.starts)?;
        if self.hashed.is_any_past_close(lattice, &self.heads) {
            return Err(Error::Corrupt);
        }
        let anchored_ends = self.hashed.anchored_ends();
        let capped = self.hashed.accounts_past_caps(lattice, &anchored_ends);
        let mut left_out = self.refuse(lattice, &capped);
        if let Some((reserves, now)) = reserves {
            self.hashed.let_in_claimed(lattice, &capped, &mut left_out, reserves, now);
        }
        let proofs = self.keep_proofs(lattice, &left_out);
        Ok(Admission {
            capped,
            ..Admission::new(self.hashed, self.checkpoints, proofs, anchored_ends, lattice.resets())
        })
    }

    /// Stores the aggregates that are news, and makes the proofs name them there. Returns each segment's proof, or
    /// [`NONE`] if it is anchored or `left_out`.
    fn keep_proofs(&mut self, lattice: &mut Lattice<impl BlockStore>, left_out: &BTreeSet<usize>) -> Vec<u32> {
        for (index, uses) in self.uses.iter().enumerate() {
            let is_new = |proof: &usize| {
                let entry = self.heads[*proof];
                !left_out.contains(&self.hashed.segment_with(entry))
                    && lattice.find(&self.hashed.id(Target::Entry(entry))).is_none()
            };
            if uses.iter().any(is_new) {
                let aggregated = lattice.insert_aggregate(&self.aggregate(index));
                uses.iter().for_each(|proof| self.hashed.graph.proofs[*proof] = aggregated);
            }
        }
        // Neighbours mostly share an aggregate, so few proofs are left.
        let (mut proofs, mut kept) = (vec![NONE; self.hashed.segments.len()], Vec::new());
        for (entry, proof) in self.heads.iter().zip(&self.hashed.graph.proofs) {
            let segment = self.hashed.segment_with(*entry);
            if left_out.contains(&segment) {
                continue;
            }
            if kept.last() != Some(proof) {
                kept.push(*proof);
            }
            proofs[segment] = kept.len() as u32 - 1;
        }
        self.hashed.graph.proofs = kept;
        proofs
    }
}

impl Admission {
    fn new(
        mut hashed: Hashed,
        checkpoints: Checkpoints,
        proofs: Vec<u32>,
        anchored_ends: Vec<u32>,
        resets: u32,
    ) -> Self {
        hashed.shed();
        let refs = vec![Ref(NONE); hashed.hashes.len()];
        let (capped, done, admitted, is_partly_in, signed_ends, end) = Default::default();
        Self {
            hashed,
            checkpoints,
            proofs,
            anchored_ends,
            capped,
            refs,
            done,
            admitted,
            resets,
            is_partly_in,
            signed_ends,
            end,
        }
    }

    /// The accounts that have no room under their caps. Only what checkpoints name of them goes in, or what shows a fork.
    pub fn capped(&self) -> impl Iterator<Item = Address> {
        self.capped.iter().copied()
    }

    /// All that [`Admission::resume`] needs, given the bundle's bytes. Their own proofs will not do: some may have
    /// been repaired, and the aggregates are in the store by now.
    pub fn rest(&self, bundle: &[u8]) -> Vec<u8> {
        let mut rest =
            postcard::to_stdvec(&(&self.proofs, &self.hashed.graph.proofs)).expect("plain data always serialises");
        rest.reserve_exact(bundle.len());
        rest.extend(bundle);
        rest
    }

    /// Goes on with what a crash left out. `rest` must be this device's own, since its proofs are not checked again.
    pub fn resume(lattice: &Lattice<impl BlockStore>, rest: &[u8]) -> Result<Self, Error> {
        // Its short names may have meant blocks that have become void since.
        if lattice.void_blocks() > 0 {
            return Err(Error::PastMissing);
        }
        let ((proofs, kept), bundle): ((_, Vec<StoredProof>), _) =
            postcard::take_from_bytes(rest).map_err(|_| Error::Corrupt)?;
        let mut hashed = Hashed::new(Decoded::decode(bundle)?.resolve(lattice)?.0)?;
        hashed.graph.proofs = kept;
        let believed = check_checkpoints(&hashed)
            .and_then(|checked| check_against_handover(lattice, &hashed, &checked.starts).map(|()| checked));
        let anchored_ends = hashed.anchored_ends();
        let mut admission = Self {
            is_partly_in: true,
            ..Self::new(hashed, Checkpoints::default(), proofs, anchored_ends, lattice.resets())
        };
        match believed {
            Ok(checkpoints) => admission.checkpoints = checkpoints,
            Err(error) => admission.keep_only_signed(error)?,
        }
        Ok(admission)
    }

    /// Whether nothing is left to insert.
    pub fn has_ended(&self) -> bool {
        self.end.is_some()
    }

    /// Inserts all that is left, and settles.
    pub fn complete(&mut self, lattice: &mut Lattice<impl BlockStore>) -> Result<Admitted, Error> {
        Ok(self.advance(lattice, usize::MAX)?.expect("that slice has room for everything"))
    }

    /// Inserts about so many more blocks, and settles. Returns what the bundle added, once it is all in.
    /// It fails only if a handover has come since it began. The chains that were begun then still get their signatures.
    pub fn advance(&mut self, lattice: &mut Lattice<impl BlockStore>, slice: usize) -> Result<Option<Admitted>, Error> {
        if let Some(end) = self.end {
            return end.map(Some);
        }
        let result = self.insert_slice(lattice, slice);
        self.end = result.transpose();
        if self.is_partly_in && result != Ok(None) {
            lattice.end_merge();
        }
        result
    }

    fn insert_slice(
        &mut self,
        lattice: &mut Lattice<impl BlockStore>,
        mut slice: usize,
    ) -> Result<Option<Admitted>, Error> {
        if self.resets != lattice.resets() {
            match check_against_handover(lattice, &self.hashed, &self.checkpoints.starts) {
                Err(error @ Error::ReplacedKey) if self.is_partly_in => self.keep_only_signed(error)?,
                checked => checked?,
            }
            self.resets = lattice.resets();
        }
        let before = lattice.len();
        while slice > 0 {
            let [opens, entries, checkpoints] = &mut self.done;
            if let Some(open) = self.hashed.graph.opens.get(*opens).cloned().map(Block::open) {
                lattice.insert(&lattice.network().id(&open), &open, None);
                (*opens, slice) = (*opens + 1, slice.saturating_sub(4));
            } else if let Some(&segment) = self.hashed.order.get(*entries) {
                let first = *entries;
                (*entries, slice) = (first + 1, slice - 1);
                if first % PREFETCHED == 0 {
                    self.prefetch(lattice, first);
                }
                self.insert_entry(lattice, segment as usize);
            } else if *checkpoints < self.checkpoints.starts.len() {
                let index = *checkpoints;
                (*checkpoints, slice) = (index + 1, slice.saturating_sub(1 + 4 * self.hashed.heads(index).count()));
                self.admitted.checkpoints += u32::from(self.insert_checkpoint(lattice, index));
            } else {
                break;
            }
        }
        self.admitted.blocks += lattice.len() - before;
        if slice == 0 {
            self.is_partly_in = true;
            lattice.begin_merge(before);
            self.free_inserted_entries();
        }
        lattice.update();
        // What this bundle anchors of those accounts must not make their refusal lapse.
        self.capped.iter().for_each(|account| lattice.note_refusal(account));
        match (slice, &self.signed_ends) {
            (0, _) => Ok(None),
            (_, None) => Ok(Some(self.admitted)),
            (_, Some(_)) => Err(Error::ReplacedKey),
        }
    }

    /// The lattice grows by about as much as the inserted entries took, so a phone has no room for both.
    fn free_inserted_entries(&mut self) {
        let ([_, inserted, _], all) = (self.done, self.hashed.hashes.len());
        if self.hashed.graph.bodies.entries.len() > all - inserted + all / FREEINGS {
            self.hashed.drop_walked_entries();
        }
    }

    /// Gives up the checkpoints, and the blocks that only they prove. Returns `error` if nothing else is left.
    fn keep_only_signed(&mut self, error: Error) -> Result<(), Error> {
        let segments = &self.hashed.segments;
        let mut ends = vec![0; segments.len()];
        let signed = (0..segments.len()).filter(|segment| self.proofs[*segment] != NONE);
        let mut proved = Vec::from_iter(signed.map(|segment| (segment, segments[segment].end)));
        if proved.is_empty() {
            return Err(error);
        }
        while let Some((segment, end)) = proved.pop() {
            if ends[segment] == 0
                && let Target::Entry(base) = self.hashed.graph.bases[segment]
            {
                proved.push((segments.partition_point(|parent| parent.end <= base), base + 1));
            }
            ends[segment] = ends[segment].max(end);
        }
        (self.checkpoints, self.signed_ends) = (Checkpoints::default(), Some(ends));
        Ok(())
    }

    /// Inserts a checkpoint or a roll-up, once all the entries are in. Says whether it is new.
    fn insert_checkpoint(&mut self, lattice: &mut Lattice<impl BlockStore>, index: usize) -> bool {
        // The lattice is still growing. Checkpoints need only the ids, and roll-ups where the entries went.
        (self.hashed.graph.bodies, self.hashed.order) = Default::default();
        if self.checkpoints.roll_ups.is_empty() {
            self.refs = Vec::new();
        }
        let Some(roll_up) = self.checkpoints.roll_ups.remove(&index) else {
            let (number, prev, _) = self.checkpoints.starts[index];
            return lattice.insert_checkpoint(&self.hashed.checkpoint(index, (number, prev)));
        };
        let held = self.hashed.heads(index).map(|head| locate(&self.hashed, &self.refs, lattice, head));
        match held.collect::<Option<Vec<Ref>>>() {
            Some(held) => lattice.insert_roll_up_of(&roll_up, RollUpHeads::Held(&held)),
            None => lattice.insert_roll_up(&roll_up, &self.hashed.head_ids(index)),
        }
    }

    /// Waits for what the entries from this place in the order on will read, all at once. It may guess some wrongly.
    fn prefetch(&self, lattice: &Lattice<impl BlockStore>, first: usize) {
        let Hashed { graph, segments, order, hashes, .. } = &self.hashed;
        let runs = order[first..order.len().min(first + PREFETCHED)].chunk_by(|a, b| a == b);
        let runs = Vec::from_iter(runs.map(|run| (segments[run[0] as usize].clone(), run.len())));
        black_box(runs.iter().fold(0, |sum, (cursor, _)| sum ^ hashes[cursor.next as usize].0[0]));
        let entries = Vec::from_iter(runs.iter().flat_map(|(cursor, count)| cursor.entries(graph, *count)).copied());
        let mut named =
            Vec::from_iter(runs.iter().map(|(cursor, _)| self.refs[cursor.next.saturating_sub(1) as usize]));
        for entry in entries {
            match entry {
                Entry::Receive { source } => named.push(self.refs[source as usize]),
                Entry::Send { to, .. } => _ = black_box(graph.accounts[to as usize].here),
                Entry::Mint { .. } | Entry::ReceiveOutside => {}
            }
        }
        named.retain(|at| at.0 != NONE);
        lattice.prefetch(&named);
    }

    fn insert_entry(&mut self, lattice: &mut Lattice<impl BlockStore>, segment: usize) {
        let Self { hashed, proofs, anchored_ends, refs, signed_ends, .. } = self;
        let next = hashed.segments[segment].next;
        let is_capped = proofs[segment] == NONE && next >= anchored_ends[segment];
        if is_capped || signed_ends.as_ref().is_some_and(|ends| next >= ends[segment]) {
            return hashed.segments[segment].advance(&hashed.graph);
        }
        let amount = |cents: u64| Amount::try_from(cents).expect("amounts were checked with the hashes");
        let cursor = &hashed.segments[segment];
        let entry = cursor.next as usize;
        let locate = |target| locate(hashed, refs, lattice, target);
        let prev = locate(cursor.prev(hashed.graph.bases[segment]));
        let body = match cursor.entry(&hashed.graph) {
            Entry::Mint { amount: cents } => LocalBody::Mint { amount: amount(cents) },
            Entry::Send { to, amount: cents, minute } => {
                let payee = &mut hashed.graph.accounts[to as usize];
                let to = *payee.here.get_or_insert_with(|| lattice.intern(&payee.address));
                LocalBody::Send { to, amount: amount(cents), minute }
            }
            Entry::Receive { .. } | Entry::ReceiveOutside => {
                LocalBody::Receive { source: cursor.source(&hashed.graph).and_then(locate), offered: 0 }
            }
        };
        let proof =
            (cursor.next + 1 == cursor.end).then(|| hashed.graph.proofs.get(proofs[segment] as usize)).flatten();
        let block = || hashed.next_block(segment).expect("it was built before");
        let needs_look_ups = matches!(body, LocalBody::Receive { source: None, .. })
            || extras::of(&hashed.graph.extras, cursor.next).is_some();
        refs[entry] = match prev {
            Some(prev) if !needs_look_ups => {
                let has_fields =
                    matches!(body, LocalBody::Send { .. }) && hashed.graph.send_fields.has_any(cursor.next);
                lattice.insert_after(prev, hashed.hashes[entry], body, has_fields.then(block).as_ref(), proof)
            }
            _ => lattice.insert(&hashed.id(Target::Entry(entry as u32)), &block(), proof),
        };
        hashed.segments[segment].advance(&hashed.graph);
    }
}

/// Where the lattice holds a block that the bundle names. `refs` has the entries that have gone in.
fn locate(hashed: &Hashed, refs: &[Ref], lattice: &Lattice<impl BlockStore>, target: Target) -> Option<Ref> {
    match target {
        Target::Entry(entry) => Some(refs[entry as usize]).filter(|at| at.0 != NONE),
        Target::Outside(index) => {
            hashed.graph.outside[index as usize].here.or_else(|| lattice.find(&hashed.id(target)))
        }
    }
}

/// A checkpoint is the only proof of the blocks that it names. So no block goes in unless the lattice believes every
/// checkpoint now, which may be after a handover that came since their signatures were checked.
fn check_against_handover(
    lattice: &Lattice<impl BlockStore>,
    hashed: &Hashed,
    checkpoints: &[(u64, Hash, Hash)],
) -> Result<(), Error> {
    if hashed.graph.void_blocks != lattice.void_blocks() {
        return Err(Error::PastMissing);
    }
    for (stub, (first, ..)) in hashed.graph.checkpoints.iter().zip(checkpoints).filter(|it| it.0.roll_up.is_some()) {
        if !lattice.takes_roll_ups() {
            return Err(Error::RolledUp);
        }
        if !RollUp::may_cover(lattice.network(), &(*first..=first + stub.others())) {
            return Err(Error::ReplacedKey);
        }
    }
    let has_same_key = |number| hashed.graph.network.ledger_for(number) == lattice.network().ledger_for(number);
    if !checkpoints.iter().all(|(number, ..)| has_same_key(*number))
        || lattice.believes_checkpoints(checkpoints).contains(&false)
    {
        return Err(Error::ReplacedKey);
    }
    Ok(())
}
