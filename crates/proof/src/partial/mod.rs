//! A light wallet's part of the lattice: some accounts' leaves, and blocks that follow them.
//!
//! Leaves of one account may be of different ages, and the blocks between them need not be held. What is known of a
//! block therefore comes from three places, in this order: a leaf that settles it, a rival that beats it, and the rule
//! run forward from the nearest base before it.

mod judge;
mod prover;

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};

pub use judge::Judgement;
use kestrel_lattice::{Address, Amount, Block, BlockId, Body, Enrolment, Hash, Network, PublicKey, Signed};

use crate::{AccountProof, Base, Builder, Evidence, Forged, Run, RunProof, StateRoot, Verified};

/// About the heap that each of these takes, with its indexes and cached verdict.
const BLOCK_HEAP: usize = 600;
const LEAF_HEAP: usize = 1100;
const LIST_NODE_HEAP: usize = 120;
const KEY_HEAP: usize = 200;

/// Evidence that has been checked, and the rule's verdicts on it.
pub struct PartialLattice {
    network: Network,
    /// The account of the wallet that holds it, which is known never to claim one send twice.
    owner: Option<Address>,
    roots: BTreeMap<u64, StateRoot>,
    accounts: BTreeMap<Address, Account>,
    /// Each receive after the id that it names.
    claims: BTreeSet<(BlockId, BlockId)>,
    /// Each send after its payee.
    sends: BTreeSet<(Address, BlockId)>,
    cheats: BTreeMap<Address, [BlockId; 2]>,
    heap: usize,
    cache: RefCell<judge::Cache>,
}

struct Account {
    key: PublicKey,
    enrolment: Option<Box<Enrolment>>,
    /// By the number of their roots.
    leaves: BTreeMap<u64, AccountProof>,
    blocks: BTreeMap<(u32, Hash), Held>,
}

struct Held {
    prev: Hash,
    body: Body,
    proof: Option<Box<RunProof>>,
}

/// What a send says.
#[derive(Debug, Clone, Copy, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Payment {
    /// The payee.
    pub to: Address,
    /// How much.
    pub amount: Amount,
    /// The signer's clock.
    pub minute: u32,
}

impl PartialLattice {
    /// One that holds nothing.
    pub fn new(network: Network, owner: Option<Address>) -> Self {
        let (roots, accounts, claims, sends, cheats, cache) = Default::default();
        Self { network, owner, roots, accounts, claims, sends, cheats, heap: 0, cache }
    }

    /// The network.
    pub fn network(&self) -> &Network {
        &self.network
    }

    /// Follows a new ledger key, and drops the leaves of the checkpoints that it has voided.
    pub fn follow(&mut self, network: Network) {
        self.roots.retain(|_, root| root.is_authentic(&network));
        self.accounts.values_mut().for_each(|it| it.leaves.retain(|number, _| self.roots.contains_key(number)));
        self.network = network;
        self.cache.take();
    }

    /// Checks a peer's evidence, with the help of the keys and leaves held here.
    pub fn verify(&self, evidence: Evidence) -> Result<Verified, Forged> {
        evidence.verify(&self.network, |account| self.key(account), |id| self.is_anchored(id))
    }

    /// The owner's own word needs no check.
    pub fn own(enrolment: &Enrolment, signed: Option<(&Block, Signed)>) -> Verified {
        let run = |(block, signed): (&Block, Signed)| {
            Some(Run {
                after: block.prev_id()?,
                bodies: vec![block.body.clone()],
                proof: Some(RunProof::Signed(signed)),
            })
        };
        let bases = Vec::from_iter(signed.is_none().then(|| Base::Open(Box::new(enrolment.clone()))));
        Verified(Evidence { roots: Vec::new(), bases, runs: Vec::from_iter(signed.and_then(run)) })
    }

    /// Holds evidence. Returns the accounts of which it had something new.
    pub fn insert(&mut self, Verified(evidence): &Verified) -> BTreeSet<Address> {
        let mut changed = BTreeSet::new();
        // Two roots with one number mean that the ledger has equivocated. The first stands here.
        let is_known = |root: &&StateRoot| self.roots.entry(root.number).or_insert(**root).hash == root.hash;
        let numbers: BTreeSet<u64> = evidence.roots.iter().filter(is_known).map(|root| root.number).collect();
        for base in &evidence.bases {
            let is_usable = !matches!(base, Base::Leaf(_, proof) if !numbers.contains(&proof.number));
            changed.extend((is_usable && self.insert_base(base)).then(|| base.key().address()));
        }
        for run in &evidence.runs {
            let Some(account) = self.accounts.get_mut(&run.after.account) else { continue };
            let mut blocks = run.blocks(&self.network).peekable();
            while let Some((id, block)) = blocks.next() {
                let held = account.blocks.entry((id.seq, id.hash)).or_insert_with(|| {
                    match block.body {
                        Body::Receive { source } => _ = self.claims.insert((source, id)),
                        Body::Send { to, .. } => _ = self.sends.insert((to, id)),
                        Body::Open(_) | Body::Mint { .. } => {}
                    }
                    changed.insert(id.account);
                    self.heap += BLOCK_HEAP;
                    Held { prev: block.prev, body: block.body, proof: None }
                });
                let is_better = |proof: &&RunProof| match held.proof.as_deref() {
                    None => true,
                    Some(held) => matches!((held, proof), (RunProof::Aggregated(..), RunProof::Signed(_))),
                };
                if let Some(proof) = run.proof.as_ref().filter(|_| blocks.peek().is_none()).filter(is_better) {
                    self.heap += if let RunProof::Aggregated(_, keys) = proof { KEY_HEAP * keys.len() } else { 0 };
                    held.proof = Some(Box::new(proof.clone()));
                    changed.insert(id.account);
                }
            }
        }
        for account in &changed {
            self.cheats.extend(self.proof_of_cheating(account).map(|proof| (*account, proof)));
        }
        if !changed.is_empty() {
            self.cache.take();
        }
        changed
    }

    /// Evidence from which to build a smaller one of these. It needs no check, since all of it has had one.
    pub fn extract(&self, choose: impl FnOnce(&mut Builder<'_, Self>)) -> Verified {
        let mut builder = Builder::new(self);
        choose(&mut builder);
        Verified(builder.finish())
    }

    /// About how many bytes of heap it takes.
    pub fn heap(&self) -> usize {
        self.heap
    }

    /// How many blocks it holds.
    pub fn blocks(&self) -> usize {
        self.accounts.values().map(|account| account.blocks.len()).sum()
    }

    /// The accounts of which it holds anything. All are enrolled.
    pub fn addresses(&self) -> impl Iterator<Item = Address> {
        self.accounts.keys().copied()
    }

    /// An account's key, if anything of it is held.
    pub fn key(&self, account: &Address) -> Option<PublicKey> {
        Some(self.accounts.get(account)?.key)
    }

    /// A state root that some leaf here has.
    pub fn root(&self, number: u64) -> Option<StateRoot> {
        self.roots.get(&number).copied()
    }

    /// The highest number among those roots, or 0.
    pub fn last_root(&self) -> u64 {
        self.roots.keys().next_back().copied().unwrap_or(0)
    }

    /// An account's leaves, the newest first.
    pub fn leaves(&self, account: &Address) -> impl Iterator<Item = &AccountProof> + use<'_> {
        self.accounts.get(account).into_iter().flat_map(|account| account.leaves.values().rev())
    }

    /// An account's blocks, by sequence number and hash.
    pub fn blocks_of(&self, account: Address) -> impl DoubleEndedIterator<Item = (BlockId, &Body)> {
        let blocks = self.accounts.get(&account).into_iter().flat_map(|account| &account.blocks);
        blocks.map(move |(&(seq, hash), held)| (BlockId { account, seq, hash }, &held.body))
    }

    /// The sends to an account that are held, or that its newest leaf shows as unclaimed. Some may be repeated.
    pub fn sends_to(&self, payee: Address) -> impl Iterator<Item = BlockId> {
        let held = self.sends.range((payee, BlockId::FIRST)..).take_while(move |(to, _)| *to == payee);
        let listed = self.leaves(&payee).take(1).flat_map(|proof| proof.leaf.unclaimed.items());
        held.map(|(_, send)| *send).chain(listed.map(|item| item.send))
    }

    /// What a send says, if it is held or one of `payee`'s leaves lists it.
    pub fn payment(&self, payee: &Address, send: &BlockId) -> Option<Payment> {
        match self.held(send).map(|held| &held.body) {
            Some(&Body::Send { to, amount, minute }) => Some(Payment { to, amount, minute }),
            Some(_) => None,
            None => {
                self.listed(payee, send).map(|(_, it)| Payment { to: *payee, amount: it.amount, minute: it.minute })
            }
        }
    }

    /// An account's held receives that name this id, lowest first.
    pub fn claims(&self, account: Address, source: BlockId) -> impl Iterator<Item = BlockId> {
        let claims = self.claims.range((source, BlockId { account, ..BlockId::FIRST })..);
        claims.take_while(move |(of, claim)| *of == source && claim.account == account).map(|(_, claim)| *claim)
    }

    /// Whether the blocks held prove that this account's owner has cheated.
    pub fn is_cheat(&self, account: &Address) -> bool {
        self.cheats.contains_key(account)
    }

    fn held(&self, id: &BlockId) -> Option<&Held> {
        self.accounts.get(&id.account)?.blocks.get(&(id.seq, id.hash))
    }

    fn prev(&self, id: &BlockId) -> Option<BlockId> {
        self.held(id).map(|held| BlockId { account: id.account, seq: id.seq - 1, hash: held.prev })
    }

    /// The held blocks that follow an id directly, the lowest hash first.
    fn children(&self, parent: BlockId) -> impl DoubleEndedIterator<Item = BlockId> {
        let seq = parent.seq.saturating_add(1);
        let account = self.accounts.get(&parent.account).into_iter();
        let rivals = account.flat_map(move |account| account.blocks.range((seq, Hash::default())..=(seq, Hash::MAX)));
        rivals.filter(move |(_, held)| held.prev == parent.hash).map(move |(&(seq, hash), _)| BlockId {
            seq,
            hash,
            ..parent
        })
    }

    /// Returns whether it was news.
    fn insert_base(&mut self, base: &Base) -> bool {
        let (key, before) = (*base.key(), self.heap);
        let account = self.accounts.entry(key.address()).or_insert_with(|| {
            self.heap += 2 * KEY_HEAP;
            Account { key, enrolment: None, leaves: BTreeMap::new(), blocks: BTreeMap::new() }
        });
        let size = |it: &AccountProof| it.leaf.unclaimed.size() + it.leaf.waiting.size() + it.leaf.rejected.size();
        match base {
            Base::Open(enrolment) => {
                self.heap += if account.enrolment.replace(enrolment.clone()).is_none() { 2 * KEY_HEAP } else { 0 }
            }
            Base::Leaf(_, proof) => match account.leaves.get_mut(&proof.number) {
                None => {
                    self.heap += LEAF_HEAP + LIST_NODE_HEAP * size(proof);
                    account.leaves.insert(proof.number, (**proof).clone());
                }
                Some(held) => {
                    let old = held.clone();
                    held.leaf.unclaimed.merge(proof.leaf.unclaimed.clone());
                    held.leaf.waiting.merge(proof.leaf.waiting.clone());
                    held.leaf.rejected.merge(proof.leaf.rejected.clone());
                    self.heap += LIST_NODE_HEAP * (size(held) - size(&old) + usize::from(*held != old));
                }
            },
        }
        self.heap > before
    }

    /// The two lowest hashes at the account's lowest forked place, or else two of its receives that name one send.
    fn proof_of_cheating(&self, account: &Address) -> Option<[BlockId; 2]> {
        let ids = || self.blocks_of(*account).map(|(id, _)| id);
        let fork = ids().zip(ids().skip(1)).find(|(first, second)| first.seq == second.seq);
        let repeat = |(id, body): (BlockId, &Body)| match body {
            Body::Receive { source } => {
                self.claims(*account, *source).next().filter(|first| *first != id).zip(Some(id))
            }
            _ => None,
        };
        fork.or_else(|| self.blocks_of(*account).find_map(repeat)).map(Into::into)
    }
}
