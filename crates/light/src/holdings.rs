//! What a light wallet keeps, and what it lets go.
//!
//! It has a duty to its own chain, to the proofs of what it was paid, to what it has witnessed, and to the proofs of
//! cheats. It keeps those until a leaf shows that they are settled. All else it only carries, for as long as there is
//! room. It forgets by making a proof of all that it keeps, and starting again from that.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use kestrel_lattice::{Address, BlockId, Body, Checkpoint, Network, PublicKey};
use kestrel_proof::{Builder, PartialLattice, Prover, StateRoot, Verified};
use serde::{Deserialize, Serialize};

use crate::exchange::{MOST_CHEATS, add_cheats};
use crate::{Entry, Owner, PROOF_BYTES};

/// The bytes of evidence that a wallet keeps as a witness. They take about five times as much heap.
const WITNESSED_BYTES: usize = 768 << 10;
/// One payer may take a quarter of what the others have left, so that a few keys cannot take it all.
const WITNESSED_BYTES_A_PAYER: usize = WITNESSED_BYTES / 4;
/// The bytes of the proofs of one payer's payments to the owner, beyond those that her own payments need.
const PAID_BYTES_A_PAYER: usize = 8 * PROOF_BYTES;
/// Enough for any chain of the owner's.
const ANY_SIZE: usize = 1 << 30;

/// One entry of a light wallet's log.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Record {
    /// Evidence that it holds.
    Evidence(Verified),
    /// A payment from or to the owner, as it stands now.
    Entry(BlockId, Entry),
    /// It has promised to keep this block, with so many bytes of evidence.
    Witnessed(BlockId, usize),
    /// The newest state root that it has seen.
    Root(StateRoot),
    /// A full node has told it all that it knew of the owner's chain.
    Restored,
    /// The owner's head, and the root since which she remembers all her claims.
    Memory(BlockId, u64),
    /// The neighbours who may have seen the owner's latest blocks.
    Neighbours(BTreeSet<Address>),
    /// The checkpoint by which the agency has named a new ledger key. The records before it may be of the old one.
    Handover(Checkpoint),
    /// The ledger has signed this number twice, as these checkpoints prove.
    Equivocation(u64, Vec<Checkpoint>),
    /// What flips took from the owner in the payments that she has forgotten.
    ForgottenLosses(u64),
    /// The agency's key and the first ledger key. They come first, so that a tool can read the log with no other file.
    Network(Box<[PublicKey; 2]>),
}

impl Record {
    pub(crate) fn of_network(network: &Network) -> Self {
        Self::Network(Box::new([*network.agency(), *network.ledger_for(0)]))
    }
}

pub(crate) struct Holdings {
    pub held: PartialLattice,
    /// The latest block of each branch that it has witnessed, and the bytes of its evidence.
    witnessed: BTreeMap<BlockId, usize>,
    /// When each account last changed, by a count.
    touched: BTreeMap<Address, u64>,
    changes: u64,
    /// For an account: the heads that full nodes say they hold, and who said so.
    handed_over: BTreeMap<Address, (Vec<BlockId>, BTreeSet<Address>)>,
    /// The heap that it had when it last forgot.
    kept_heap: usize,
}

impl Holdings {
    pub fn new(held: PartialLattice) -> Self {
        let (witnessed, touched, handed_over) = Default::default();
        Self { held, witnessed, touched, changes: 0, handed_over, kept_heap: 0 }
    }

    /// Holds evidence. Returns the accounts of which it had something new.
    pub fn insert(&mut self, evidence: &Verified) -> BTreeSet<Address> {
        let changed = self.held.insert(evidence);
        self.changes += 1;
        self.touched.extend(changed.iter().map(|account| (*account, self.changes)));
        changed
    }

    /// The sequence number after which a block's chain must be kept, if it is held from there. A loser's is kept too.
    pub fn settled_before(&self, id: &BlockId) -> Option<u32> {
        let mut lineage = std::iter::successors(Some(*id), |id| self.held.block(id)?.prev_id());
        let start = self.held.start_before(id).map(|start| start.head);
        start.or_else(|| lineage.find(|id| self.held.is_anchored(id))).map(|start| start.seq)
    }

    /// The bytes of evidence that witnessing a block would take, if it is held with its past and there is room.
    /// There always is for a payment to the owner, since she keeps its proof anyway.
    pub fn can_witness(&self, id: &BlockId, is_to_owner: bool) -> Option<usize> {
        let held = &self.held;
        let start = self.settled_before(id)?;
        let mut builder = Builder::new(held);
        (start < id.seq).then(|| builder.add_run(start + 1, id, WITNESSED_BYTES_A_PAYER)).transpose().ok()?;
        _ = builder.add_payment(id, PROOF_BYTES);
        let others = self.witnessed.iter().filter(|(other, _)| !held.leads_to(other, id));
        let (hers, theirs): (Vec<_>, Vec<_>) = others.partition(|(other, _)| other.account == id.account);
        let [hers, theirs] = [hers, theirs].map(|blocks| blocks.into_iter().map(|(_, bytes)| bytes).sum::<usize>());
        let room = if is_to_owner { WITNESSED_BYTES_A_PAYER } else { WITNESSED_BYTES.saturating_sub(theirs) / 4 };
        (hers + builder.bytes() <= room).then_some(builder.bytes())
    }

    pub fn witness(&mut self, id: BlockId, bytes: usize) {
        self.witnessed.retain(|other, _| other.account != id.account || !self.held.leads_to(other, &id));
        self.witnessed.insert(id, bytes);
    }

    /// Ends its duty to the blocks that are settled.
    pub fn release(&mut self) {
        let settled: Vec<BlockId> = self.witnessed.keys().copied().filter(|id| self.is_settled(id)).collect();
        settled.iter().for_each(|id| _ = self.witnessed.remove(id));
    }

    /// Whether it has promised to keep a block of this account.
    pub fn has_witnessed(&self, account: &Address) -> bool {
        self.witnessed
            .range(BlockId { account: *account, ..BlockId::FIRST }..)
            .next()
            .is_some_and(|(id, _)| id.account == *account)
    }

    /// How many payers' blocks it has promised to keep.
    pub fn witnessed(&self) -> usize {
        self.witnessed.len()
    }

    /// A neighbour says that a full node holds an account's blocks up to these heads.
    pub fn note_handed_over(&mut self, account: Address, heads: Vec<BlockId>, by: Address) {
        let (known, witnesses) = self.handed_over.entry(account).or_default();
        if *known != heads {
            *known = heads;
            witnesses.clear();
        }
        witnesses.extend((witnesses.len() < 2).then_some(by));
    }

    /// How many neighbours have said that a full node holds all that is held here of an account. One may be lying.
    pub fn times_handed_over(&self, account: &Address) -> usize {
        let is_current = |(known, _): &&(Vec<_>, _)| self.held.heads(account).iter().all(|head| known.contains(head));
        self.handed_over.get(account).filter(is_current).map_or(0, |(_, witnesses)| witnesses.len())
    }

    /// Whether it holds blocks of an account that it does not know to be settled.
    pub fn has_unsettled(&self, account: &Address) -> bool {
        self.held.heads(account).iter().any(|head| head.seq > 0 && !self.is_settled(head))
    }

    /// A block is settled if a leaf shows that it is anchored. It is too if its place is anchored and a full node has
    /// taken it, since it is then either anchored or a loser whose fate full nodes know.
    pub fn is_settled(&self, id: &BlockId) -> bool {
        let is_covered = self.held.leaves(&id.account).next().is_some_and(|proof| id.seq <= proof.leaf.head.seq);
        let is_decided = is_covered || self.held.judge(id).is_final;
        self.held.is_anchored(id) || is_decided && self.times_handed_over(&id.account) > 0
    }

    /// Whether it is time to forget.
    pub fn is_overgrown(&self, written: usize, slack: usize) -> bool {
        let slack = slack.max(self.kept_heap / 4);
        self.held.heap() > self.kept_heap + slack || written > slack
    }

    /// Forgets all that it need not keep. Returns records that stand for the rest.
    pub fn compact(&mut self, owner: &Owner, carried_bytes: usize) -> Vec<Record> {
        self.release();
        let (held, me) = (&self.held, owner.address());
        let kept = held.extract(|builder| {
            builder.add_base((me, 0), &[], 0);
            let open: Vec<BlockId> = owner.open_entries().map(|(send, _)| *send).collect();
            held.newest(&me).into_iter().for_each(|base| builder.add_base((me, base.number), &open, 256));
            let claims = owner.open_entries().filter_map(|(_, entry)| entry.claim).min();
            let lowest = open.iter().copied().filter(|send| send.account == me).chain(claims).min();
            let covered = held.newest(&me).zip(lowest).filter(|(base, lowest)| lowest.seq <= base.head.seq);
            covered.into_iter().for_each(|(base, lowest)| _ = builder.add_run(lowest.seq, &base.head, ANY_SIZE));
            keep_account(held, builder, &me, ANY_SIZE);

            let sources = held.blocks_of(me).filter(|(id, _)| !held.is_anchored(id));
            let sources =
                sources.filter_map(|(_, body)| if let Body::Receive { source } = body { Some(*source) } else { None });
            let mut rooms = BTreeMap::new();
            for goal in held.heads(&me).into_iter().chain(open.iter().copied()).chain(sources) {
                match held.listed_at(&me, &goal) {
                    Some(number) => builder.add_base((me, number), &[goal], 0),
                    None if goal.account == me => keep_payment(held, builder, &goal, ANY_SIZE),
                    None => {
                        let (room, before) = (rooms.entry(goal.account).or_insert(PAID_BYTES_A_PAYER), builder.bytes());
                        keep_payment(held, builder, &goal, *room);
                        *room = room.saturating_sub(builder.bytes().saturating_sub(before));
                    }
                }
            }
            self.witnessed.keys().for_each(|id| keep_payment(held, builder, id, WITNESSED_BYTES_A_PAYER));
            add_cheats(builder, held.cheats().iter().take(MOST_CHEATS));

            let mut carried: Vec<Address> = held.addresses().collect();
            let rank = |it: &Address| (self.times_handed_over(it) > 1, Reverse(self.touched.get(it).copied()));
            carried.sort_by_cached_key(rank);
            let end = builder.bytes() + carried_bytes;
            for account in carried {
                let Some(room) = end.checked_sub(builder.bytes()) else { break };
                keep_account(held, builder, &account, room.min(carried_bytes / 4));
            }
        });
        self.held = PartialLattice::new(self.held.network().clone(), Some(me));
        let accounts = self.held.insert(&kept);
        self.touched.retain(|account, _| accounts.contains(account));
        self.handed_over.retain(|account, _| accounts.contains(account));
        self.kept_heap = self.held.heap();
        let witnessed = self.witnessed.iter().map(|(id, bytes)| Record::Witnessed(*id, *bytes));
        [Record::Evidence(kept)].into_iter().chain(witnessed).collect()
    }
}

/// Keeps a payment's proof of funds, or failing that the block, and its payer's newest leaf.
fn keep_payment(held: &PartialLattice, builder: &mut Builder<PartialLattice>, send: &BlockId, most: usize) {
    if builder.add_payment(send, builder.bytes() + most).is_err() && held.start_before(send).is_none() {
        _ = builder.add_alone(send, most.clamp(1 << 10, PROOF_BYTES));
    }
    held.newest(&send.account).into_iter().for_each(|base| builder.add_base((send.account, base.number), &[*send], 0));
}

/// Keeps an account's newest base, and its branches that this does not show to be anchored, in `most` bytes.
fn keep_account(held: &PartialLattice, builder: &mut Builder<PartialLattice>, account: &Address, most: usize) {
    let Some(base) = held.newest(account) else { return };
    builder.add_base((*account, base.number), &[], 16);
    let end = builder.bytes() + most;
    for head in held.heads(account).iter().filter(|head| !held.is_anchored(head)) {
        let from = if held.leads_to(&base.head, head) { base.head.seq + 1 } else { 1 };
        _ = builder.add_run(from, head, end.saturating_sub(builder.bytes()));
    }
}
