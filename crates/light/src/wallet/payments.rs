//! The payments from and to the owner of a light wallet. A payment is open, and its evidence is kept, until her own leaf
//! has taken it in. After that only its entry is. Those of her own sends are never forgotten, since any may be retried.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use kestrel_lattice::{Address, Amount, BlockId, Body, Hash, Keyring, Verdict};
use kestrel_proof::{Changes, Judgement, Leaf, Lookup, PartialLattice, Prover, Terms};
use kestrel_sync::Config;
use kestrel_wallet::Listing;
use serde::{Deserialize, Serialize};

use super::Record;
use super::holdings::{Holdings, ProofToKeep};
use super::memory::Memory;

/// So many payments that bring the owner nothing may be listed: of one payer, and in all.
const MOST_WORTHLESS_A_PAYER: usize = 16;
const MOST_WORTHLESS: usize = 1024;
/// No more blocks than this can be shown between a send and its payer's leaf.
const MOST_LINKS: u32 = 2000;

/// One payment from or to the owner.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    /// Counts the entries in the order in which they appeared.
    pub number: u32,
    /// The sequence number of the owner's last block then. A payment to her is new only if her claim comes after that.
    pub turn: u32,
    /// What it says. The history leaves out an entry without this, such as one that only a receive of hers has named so far.
    pub terms: Option<Terms>,
    /// How it stands.
    pub judgement: Judgement,
    /// The payee's receive of it, if one is known.
    pub claim: Option<BlockId>,
    /// For a payment to the owner, whether she is sure that she has signed no other receive of it.
    pub is_first_claim: bool,
    /// Once nothing more can happen to it: the number of the newest root that its verdict may rest on. If it may rest on a named
    /// winner, that is `u64::MAX`, since any new ledger key voids those.
    pub closed_at: Option<u64>,
}

pub(super) struct Payments {
    owner: Address,
    pub memory: Memory,
    /// Whether the block that is being read is one that she has just signed, and not one that has been given back to her.
    pub is_signing: bool,
    /// Blocks of hers that were read in a gap, by sequence number. They are anchored, though the evidence does not show that.
    anchored: BTreeMap<u32, (BlockId, Body)>,
    /// Those of them that are receives of which no leaf of hers has shown how they ended. Any may be a loss.
    hidden_claims: BTreeSet<u32>,
    entries: BTreeMap<BlockId, Entry>,
    by_number: BTreeMap<u32, BlockId>,
    open: BTreeSet<BlockId>,
    /// The closed payments to her that may be forgotten, by number. One that cost her money counts against her limit, and stays.
    forgettable: BTreeSet<u32>,
    /// The payments to her whose sends are anchored.
    settled_incomes: BTreeSet<BlockId>,
    /// Those for which [`Payments::brings_nothing`] holds.
    worthless: BTreeSet<BlockId>,
    /// The provisional ones that she has claimed and that are not applied. The evidence may show more than their entries do.
    unproved_claims: BTreeSet<BlockId>,
    /// The closed ones of which she has only her anchored receive.
    pub unseen: BTreeSet<BlockId>,
    /// Those that were final until a new ledger key reopened them, and are not final again yet.
    pub reopened: BTreeSet<BlockId>,
    /// Those that may have been decided, and not anchored, until a new ledger key voided their proofs, and that are `waiting` since.
    pub voided_proofs: BTreeSet<BlockId>,
    next_number: u32,
    /// The sends to look at in the next review.
    stale: BTreeSet<BlockId>,
    /// The numbers of the entries that the owner's history has not been told of.
    unlisted: BTreeSet<u32>,
    /// Whether an entry has been forgotten or reopened since it was last told.
    is_reset: bool,
    /// The number of the last leaf that [`Payments::reopen_contradicted`] has looked at.
    compared_leaf: u64,
}

impl Entry {
    /// Whether a certified node's word on it may still matter: it is provisional, or it has cost the owner money.
    pub(super) fn is_disputable(&self) -> bool {
        !self.judgement.is_final || self.claim.is_some() && self.judgement.verdict != Verdict::Applied
    }

    /// Whether it is settled, and only her receive has named it.
    pub(super) fn awaits_terms(&self) -> bool {
        self.closed_at.is_some() && self.terms.is_none()
    }

    /// Whether it was closed for her anchored receive alone, and has no verdict yet.
    fn is_closed_undecided(&self) -> bool {
        self.awaits_terms() && !self.judgement.is_final
    }

    /// The entry of a payment to the owner, with a claim that she has not just signed. If she did not know of that claim,
    /// the payment is an old one, however lately it was listed.
    fn with_earlier_claim(self, claim: BlockId) -> Self {
        if self.claim == Some(claim) {
            self
        } else {
            Self { claim: Some(claim), turn: self.turn.max(claim.seq), ..self }
        }
    }
}

impl Payments {
    pub fn new(open: BlockId) -> Self {
        Self {
            owner: open.account,
            memory: Memory::new(open),
            is_signing: false,
            anchored: BTreeMap::new(),
            hidden_claims: BTreeSet::new(),
            entries: BTreeMap::new(),
            by_number: BTreeMap::new(),
            open: BTreeSet::new(),
            forgettable: BTreeSet::new(),
            settled_incomes: BTreeSet::new(),
            worthless: BTreeSet::new(),
            unproved_claims: BTreeSet::new(),
            unseen: BTreeSet::new(),
            reopened: BTreeSet::new(),
            voided_proofs: BTreeSet::new(),
            next_number: 0,
            stale: BTreeSet::new(),
            unlisted: BTreeSet::new(),
            is_reset: false,
            compared_leaf: 0,
        }
    }

    pub fn get(&self, send: &BlockId) -> Option<&Entry> {
        self.entries.get(send)
    }

    pub fn by_number(&self, number: u32) -> Option<(&BlockId, &Entry)> {
        self.entries.get_key_value(self.by_number.get(&number)?)
    }

    pub fn entries(&self) -> impl Iterator<Item = (&BlockId, &Entry)> {
        self.entries.iter()
    }

    /// The owner's own sends from a sequence number on.
    pub fn sent_from(&self, seq: u32) -> impl Iterator<Item = (&BlockId, &Entry)> {
        let first = BlockId { account: self.owner, seq, hash: Hash::default() };
        self.entries.range(first..).take_while(|(send, _)| send.account == self.owner)
    }

    /// The owner's send with the highest sequence number.
    pub fn last_sent(&self) -> Option<(&BlockId, &Entry)> {
        let last = BlockId { account: self.owner, seq: u32::MAX, hash: Hash::MAX };
        self.entries.range(..=last).next_back().filter(|(send, _)| send.account == self.owner)
    }

    /// One payer's anchored sends to the owner that have these sequence numbers.
    pub fn settled_incomes(
        &self,
        payer: Address,
        seqs: RangeInclusive<u32>,
    ) -> impl DoubleEndedIterator<Item = BlockId> {
        let first = BlockId { account: payer, seq: *seqs.start(), hash: Hash::default() };
        self.settled_incomes.range(first..=BlockId { account: payer, seq: *seqs.end(), hash: Hash::MAX }).copied()
    }

    pub fn is_settled_income(&self, send: &BlockId) -> bool {
        self.settled_incomes.contains(send)
    }

    pub fn open_entries(&self) -> impl DoubleEndedIterator<Item = (&BlockId, &Entry)> {
        self.open.iter().map(|send| (send, &self.entries[send]))
    }

    /// Whether this is an open payment from another account that has no final verdict. One that her own evidence shows as
    /// applied may be dead too: a node that holds its branch with no signature does not take hers, and so never judges it.
    pub fn is_undecided_income(&self, send: &BlockId) -> bool {
        send.account != self.owner && self.open.contains(send) && !self.entries[send].judgement.is_final
    }

    /// Those of one payer.
    pub fn open_from(&self, payer: Address) -> impl DoubleEndedIterator<Item = (&BlockId, &Entry)> {
        let last = BlockId { account: payer, seq: u32::MAX, hash: Hash::MAX };
        self.open.range(BlockId { account: payer, ..BlockId::FIRST }..=last).map(|send| (send, &self.entries[send]))
    }

    /// The owner's sends and claims in her open payments.
    pub fn open_own_blocks(&self) -> impl Iterator<Item = BlockId> {
        let blocks = self.open_entries().flat_map(|(send, entry)| [Some(*send), entry.claim]).flatten();
        blocks.filter(|id| id.account == self.owner)
    }

    pub fn anchored(&self) -> impl Iterator<Item = &(BlockId, Body)> {
        self.anchored.values()
    }

    pub fn note_anchored(&mut self, id: BlockId, body: Body) {
        self.anchored.insert(id.seq, (id, body));
    }

    /// Forgets those that bear on no open payment, and are no hidden claims.
    pub fn forget_anchored(&mut self) {
        let undecided: BTreeSet<u32> = self.open_own_blocks().map(|id| id.seq).collect();
        self.anchored.retain(|seq, _| undecided.contains(seq) || self.hidden_claims.contains(seq));
    }

    /// Whether an anchored block of hers is a receive of which her leaves say nothing, and that no entry decides or follows.
    pub fn is_hidden_claim(&self, held: &PartialLattice, id: &BlockId, body: &Body) -> bool {
        let Body::Receive { source } = body else { return false };
        source.account != self.owner
            && self.get(source).is_none_or(Entry::is_closed_undecided)
            && held.judge_by_anchored_claim(id, source, Amount::MIN).is_none()
    }

    /// Keeps such a receive.
    pub fn note_hidden_claim(&mut self, id: BlockId, body: Body) {
        self.hidden_claims.insert(id.seq);
        self.note_anchored(id, body);
    }

    /// Keeps the receive of a payment that has an entry, if it is one. A page that was held as evidence leaves such entries.
    fn note_if_claim_is_hidden(&mut self, held: &PartialLattice, source: BlockId) {
        let body = Body::Receive { source };
        if let Some(claim) = self.get(&source).and_then(|entry| entry.claim)
            && self.is_hidden_claim(held, &claim, &body)
        {
            self.note_hidden_claim(claim, body);
        }
    }

    /// Finds them again after a start. A leaf may have reached the log without the entries that follow from it.
    pub fn find_hidden_claims(&mut self, held: &PartialLattice) {
        for (seq, (_, body)) in &self.anchored {
            if matches!(body, Body::Receive { source } if self.entries.get(source).is_none_or(Entry::is_closed_undecided))
            {
                self.hidden_claims.insert(*seq);
            }
        }
        for send in self.unseen.clone() {
            self.note_if_claim_is_hidden(held, send);
        }
    }

    /// The sends that those receives claim.
    pub fn sends_of_hidden_claims(&self) -> impl Iterator<Item = BlockId> {
        self.hidden_claims.iter().filter_map(|seq| match self.anchored[seq] {
            (_, Body::Receive { source }) => Some(source),
            _ => None,
        })
    }

    /// The lowest and the highest of them before a sequence number.
    pub fn hidden_claims_before(&self, seq: u32) -> Option<(BlockId, BlockId)> {
        let (first, last) = (self.hidden_claims.first()?, self.hidden_claims.range(..seq).next_back()?);
        Some((self.anchored[first].0, self.anchored[last].0))
    }

    /// Takes in those of which a leaf speaks by now, from the top down as in a gap.
    pub fn list_hidden_claims(&mut self, held: &PartialLattice, config: &Config) -> Vec<Record> {
        let mut records = Vec::new();
        for seq in std::mem::take(&mut self.hidden_claims).into_iter().rev() {
            let (id, body) = self.anchored[&seq].clone();
            records.extend(self.list_anchored(held, config, id, &body));
            if self.is_hidden_claim(held, &id, &body) {
                self.hidden_claims.insert(seq);
            } else if let Body::Receive { source } = body {
                records.extend(self.judge_unseen(held, id, source));
            }
        }
        records
    }

    /// Has the send of a closed entry with no verdict fetched again. A rejection is final without it.
    fn judge_unseen(&mut self, held: &PartialLattice, claim: BlockId, send: BlockId) -> Option<Record> {
        let old = *self.get(&send).filter(|entry| entry.is_closed_undecided())?;
        let judgement = held.judge_by_anchored_claim(&claim, &send, Amount::MIN)?;
        if judgement.verdict == Verdict::Applied {
            self.store(send, old);
            return None;
        }
        let entry = Entry { judgement, closed_at: Some(held.last_root()), ..old };
        self.store(send, entry);
        Some(Record::Entry(send, entry))
    }

    pub fn unproved_claims(&self) -> impl Iterator<Item = &BlockId> {
        self.unproved_claims.iter()
    }

    pub fn next_number(&self) -> u32 {
        self.next_number
    }

    /// What has changed since the last call, for the owner's history.
    pub fn list(&mut self) -> Listing {
        let numbers = std::mem::take(&mut self.unlisted).into_iter();
        let payments = numbers.filter_map(|number| Some((number, self.by_number(number)?.1.turn))).collect();
        Listing { payments, is_reset: std::mem::take(&mut self.is_reset), is_complete: true }
    }

    /// Has the owner's history review even the final payments.
    pub fn reset_listing(&mut self) {
        self.is_reset = true;
    }

    /// Whether she can be sure that a receive of this send would be her first.
    pub fn is_sure(&self, held: &PartialLattice, send: &BlockId, entry: &Entry) -> bool {
        self.memory.missing.is_none() && (entry.is_first_claim || self.is_unclaimed_in_leaf(held, send))
    }

    /// Lists a send of the owner's, if it has no entry. One to herself may have an entry that only her claim of it has named.
    ///
    /// Reading her chain finds only the winners, so a loser whose entry a damaged log has dropped would never be listed again.
    pub fn list_own_send(&mut self, send: BlockId, terms: Terms) -> Option<Record> {
        let old = self.get(&send).copied().unwrap_or_else(|| self.new_entry(send.seq));
        if old.terms.is_some() {
            return None;
        }
        let entry = Entry { terms: Some(terms), closed_at: None, ..old };
        self.store(send, entry);
        self.invalidate(send);
        Some(Record::Entry(send, entry))
    }

    /// Lists a payment to the owner of which only the signed send is known, if there is room. The next review decides
    /// whether it is new to her.
    pub fn list_signed(&mut self, send: BlockId, terms: Terms) -> Option<Record> {
        if !self.has_room_to_list(&send) {
            return None;
        }
        let entry = Entry { terms: Some(terms), ..self.new_entry(self.memory.read_to.seq) };
        self.store(send, entry);
        self.invalidate(send);
        Some(Record::Entry(send, entry))
    }

    /// Fills in what an open payment to the owner says, if only her receive has named it so far.
    pub fn name_claimed(&mut self, send: BlockId, terms: Terms) -> Option<Record> {
        let old = *self.get(&send)?;
        if old.terms.is_some() || old.closed_at.is_some() || terms.to != self.owner {
            return None;
        }
        let entry = Entry { terms: Some(terms), ..old };
        self.store(send, entry);
        Some(Record::Entry(send, entry))
    }

    /// A listed send of the owner's is on a branch that has lost for good, and that cannot be held.
    pub fn close_as_dead(&mut self, held: &PartialLattice, send: BlockId) -> Option<Record> {
        let entry = self.get(&send).filter(|entry| entry.closed_at.is_none())?;
        let entry = Entry { judgement: Judgement::DEAD, closed_at: Some(held.last_root()), ..*entry };
        self.store(send, entry);
        Some(Record::Entry(send, entry))
    }

    /// Takes in a block from a gap.
    pub fn list_anchored(
        &mut self,
        held: &PartialLattice,
        config: &Config,
        id: BlockId,
        body: &Body,
    ) -> Option<Record> {
        match *body {
            Body::Send { to, amount, minute, .. } => self.list_own_send(id, Terms { to, amount, minute }),
            Body::Receive { source } if self.get(&source).is_none() => self.note_unseen(held, config, id, source),
            Body::Receive { source } => {
                let entry = self.get(&source).filter(|entry| entry.claim != Some(id))?.with_earlier_claim(id);
                self.store(source, entry);
                Some(Record::Entry(source, entry))
            }
            Body::Open(_) | Body::Close(_) | Body::Mint { .. } => None,
        }
    }

    /// Gives a settled payment from another account an entry with only her anchored receive of it, if the history has room.
    /// It always has for a rejected one, which counts against her limit. One for which a leaf of hers still waits may be
    /// rejected too, so it gets an open entry.
    fn note_unseen(&mut self, held: &PartialLattice, config: &Config, claim: BlockId, send: BlockId) -> Option<Record> {
        let Some(settled) = held.judge_by_anchored_claim(&claim, &send, Amount::MIN) else {
            let key = Leaf::key_of_send(&send);
            if !held.leaves(&self.owner).any(|proof| matches!(proof.leaf.waiting.get(&key), Lookup::Present(_))) {
                return None;
            }
            let entry = Entry { claim: Some(claim), ..self.new_entry(claim.seq) };
            self.store(send, entry);
            return Some(Record::Entry(send, entry));
        };
        let is_rejected = settled.verdict != Verdict::Applied;
        if !self.has_room_for_old_payments(config) && !is_rejected || send.account == self.owner {
            return None;
        }
        // Only the send says what an applied payment has moved.
        let judgement = if is_rejected { settled } else { Judgement::WAITING };
        let closed_at = Some(held.last_root());
        let entry = Entry { judgement, claim: Some(claim), closed_at, ..self.new_entry(claim.seq) };
        self.store(send, entry);
        Some(Record::Entry(send, entry))
    }

    /// Fills in such an entry with what its send says.
    pub fn list_unseen(&mut self, held: &PartialLattice, send: BlockId, terms: Terms) -> Option<Record> {
        let old = *self.get(&send).filter(|_| terms.to == self.owner)?;
        let mut judgement = old.judgement;
        if !judgement.is_final {
            judgement = held.judge_by_anchored_claim(&old.claim?, &send, terms.amount)?;
        }
        let entry = Entry { terms: Some(terms), judgement, closed_at: Some(held.last_root()), ..old };
        self.store(send, entry);
        Some(Record::Entry(send, entry))
    }

    /// Whether a send with no listed entry may be a payment to the owner that a limit or a lost disk has kept out.
    pub fn may_lack(&self, held: &PartialLattice, send: &BlockId) -> bool {
        self.has_forgotten() || !self.can_list(send) || !self.memory.would_remember(held, send)
    }

    /// Whether the history has had to leave out any settled payment.
    pub fn has_overflowed(&self, config: &Config) -> bool {
        self.has_forgotten() || !self.has_room_for_old_payments(config)
    }

    fn has_room_for_old_payments(&self, config: &Config) -> bool {
        self.forgettable.len() < config.light_history - config.light_history / 8
    }

    fn has_forgotten(&self) -> bool {
        self.entries.len() < self.next_number as usize
    }

    /// Whether this history has room for a rejected payment, and has not listed it before.
    pub fn can_list(&self, send: &BlockId) -> bool {
        !self.memory.forgotten_rejections.contains(send)
            && !self.entries.contains_key(send)
            && self.has_room_to_list(send)
    }

    /// The amount of an open payment that she cannot tell from an old one, if its payer has signed too much since for the
    /// blocks up to his leaf to be shown. She has claimed it long ago, or it has lost.
    pub fn amount_beyond_links(&self, held: &PartialLattice, send: &BlockId) -> Option<Amount> {
        let entry = self.get(send)?;
        let is_doubtful = entry.claim.is_none() && !entry.judgement.is_final && !entry.is_first_claim;
        let links = held.newest(&send.account)?.head.seq.saturating_sub(send.seq);
        if send.account == self.owner || !is_doubtful || links <= MOST_LINKS || !held.is_unlisted(&self.owner, send) {
            return None;
        }
        Some(entry.terms?.amount)
    }

    /// Gives such a payment the final verdict that a search of her chain has found, and her receive if it had one.
    pub fn decide(&mut self, send: BlockId, judgement: Judgement, claim: Option<BlockId>) -> Option<Record> {
        let old = *self.get(&send)?;
        if old.closed_at.is_some() || old.claim.is_some() || old.judgement.is_final {
            return None;
        }
        let entry = Entry { judgement, ..claim.map_or(old, |claim| old.with_earlier_claim(claim)) };
        self.store(send, entry);
        self.invalidate(send);
        Some(Record::Entry(send, entry))
    }

    /// Lists a final payment that has brought the owner nothing, unless this history may have listed it before.
    pub fn list_rejected(
        &mut self,
        held: &PartialLattice,
        send: BlockId,
        terms: Terms,
        judgement: Judgement,
    ) -> Option<Record> {
        if judgement.moved > 0 || !self.can_list(&send) {
            return None;
        }
        // A lost disk may have shown it long ago, and then it must not look new.
        let turn = if self.memory.would_remember(held, &send) { self.memory.read_to.seq } else { 0 };
        let new = self.new_entry(turn);
        let entry = Entry { terms: Some(terms), judgement, closed_at: Some(held.last_root()), ..new };
        self.store(send, entry);
        Some(Record::Entry(send, entry))
    }

    /// An open payment to the owner is on a branch that has lost for good, and that is not held.
    pub fn decide_dead(&mut self, send: BlockId, terms: Terms) -> Option<Record> {
        let old = *self.get(&send).filter(|old| old.closed_at.is_none() && !old.judgement.is_final)?;
        let entry = Entry { terms: Some(terms), judgement: Judgement::DEAD, ..old };
        self.store(send, entry);
        self.invalidate(send);
        Some(Record::Entry(send, entry))
    }

    /// Has the next review look at a send.
    pub fn invalidate(&mut self, send: BlockId) {
        self.stale.insert(send);
    }

    /// Has it look at all that may concern her.
    pub fn invalidate_all(&mut self, held: &PartialLattice) {
        let listed = held.leaves(&self.owner).take(1).flat_map(|proof| proof.leaf.unclaimed.items());
        self.stale.extend(self.open.iter().copied().chain(held.sends_to(self.owner)).chain(listed.map(|it| it.send)));
    }

    /// Has it look at what these changes bear on.
    pub fn invalidate_changed(&mut self, held: &PartialLattice, changes: &Changes) {
        for id in &changes.blocks {
            match held.block(id).map(|block| block.body) {
                Some(Body::Send { to, .. }) if to == self.owner || id.account == self.owner => self.invalidate(*id),
                Some(Body::Receive { source }) if self.open.contains(&source) => self.invalidate(source),
                _ => {}
            }
        }
        for account in &changes.revised {
            let of_payer = self.open.range(BlockId { account: *account, ..BlockId::FIRST }..);
            self.stale.extend(of_payer.take_while(|send| send.account == *account));
        }
        if changes.revised.contains(&self.owner) {
            self.invalidate_all(held);
        }
    }

    /// The ledger's checkpoints after this number are void, so the payments that may rest on them are judged again.
    pub fn reopen_after(&mut self, number: u64, open: BlockId) {
        let void = self.entries.iter().filter(|(_, entry)| entry.closed_at.is_none_or(|at| at > number));
        for (send, entry) in Vec::from_iter(void.map(|(send, entry)| (*send, *entry))) {
            // The repeats bring back what was anchored. A loser, like a provisional payment, may be on no other device.
            let was_anchored = entry.judgement.is_final && entry.judgement.verdict != Verdict::Lost;
            if !was_anchored && entry.judgement != Judgement::WAITING {
                self.voided_proofs.insert(send);
            }
            self.store(send, Entry { judgement: Judgement::WAITING, is_first_claim: false, closed_at: None, ..entry });
            if entry.judgement.is_final {
                self.reopened.insert(send);
            }
        }
        self.memory.start_again(open);
        self.anchored.clear();
        self.hidden_claims.clear();
    }

    /// Reopens the payments that were closed on the word of a replaced ledger key, and that the owner's leaf under the
    /// present key contradicts. A thief of the old key has forged those. Returns them.
    fn reopen_contradicted(&mut self, held: &PartialLattice) -> Vec<BlockId> {
        let is_old = |root| held.network().is_before_handover(root);
        let Some(proof) = held.leaves(&self.owner).next() else { return Vec::new() };
        if held.network().handover().is_none() || is_old(proof.number) || self.compared_leaf == proof.number {
            return Vec::new();
        }
        self.compared_leaf = proof.number;
        let leaf = &proof.leaf;
        let rejected: BTreeSet<(u32, Hash)> = leaf.rejected.items().map(|it| (it.seq, it.hash)).collect();
        let waiting: BTreeSet<BlockId> = leaf.waiting.items().map(|it| it.source).collect();
        let is_undone = |id: BlockId| {
            let is_beyond_head = id.seq >= leaf.head.seq && id != leaf.head;
            id.account == self.owner && (is_beyond_head || rejected.contains(&(id.seq, id.hash)))
        };
        let is_contradicted = |send: &BlockId, entry: &Entry| {
            // After a lost disk, a leaf's head may stand in for a claim that she does not know.
            let is_claim_undone = entry.is_first_claim && entry.claim.is_some_and(is_undone);
            is_undone(*send) || is_claim_undone || waiting.contains(send)
        };
        let applied = self.entries().filter(|(_, entry)| entry.judgement.verdict == Verdict::Applied);
        let closed = applied.filter(|(_, entry)| entry.closed_at.is_some_and(is_old));
        let sends = Vec::from_iter(closed.filter(|(send, entry)| is_contradicted(send, entry)).map(|(send, _)| *send));
        for &send in &sends {
            self.store(send, Entry { judgement: Judgement::WAITING, closed_at: None, ..self.entries[&send] });
            self.invalidate(send);
        }
        sends
    }

    /// Brings the entries up to date with the evidence. Returns the records of what has changed.
    ///
    /// A provisional entry says what the evidence says, or else `waiting`. It leaves `waiting`, or rises in amount, only once
    /// the holdings keep all that this rests on. Bad news about a decided payment is recorded even if there is no room.
    /// `is_starting` says that the holdings were bound to keep the proofs in an earlier run.
    pub fn review(&mut self, holdings: &mut Holdings, config: &Config, is_starting: bool) -> Vec<Record> {
        let (remembered, gap) = ((self.memory.read_to, self.memory.since), self.memory.gap);
        let mut changed = self.read_own_chain(&holdings.held, config.light_tail_blocks);
        changed.extend(self.reopen_contradicted(&holdings.held));

        let mut reviewed = self.judge_stale(&holdings.held);
        let refused = holdings.keep_proofs(self.proofs_to_keep(&holdings.held, &reviewed, is_starting), config);
        for (send, entry) in &mut reviewed {
            let old = self.get(send).map_or(Judgement::WAITING, |old| old.judgement);
            let promises_more = old == Judgement::WAITING || entry.judgement.moved > old.moved;
            if refused.contains(send) && promises_more {
                entry.judgement = Judgement::WAITING;
            }
        }
        for (send, entry) in reviewed {
            let old = self.get(&send).copied();
            let is_unchanged = old == Some(entry);
            let is_one_too_many = old.is_none() && self.brings_nothing(&send, &entry) && !self.has_room_to_list(&send);
            if entry.closed_at.is_some() || is_one_too_many {
                holdings.release_proof(&send);
            }
            if !is_unchanged && !is_one_too_many {
                self.store(send, Entry { number: old.map_or(self.next_number, |old| old.number), ..entry });
                self.note_if_claim_is_hidden(&holdings.held, send);
                changed.insert(send);
            }
        }

        let mut records: Vec<Record> =
            changed.into_iter().map(|send| Record::Entry(send, self.entries[&send])).collect();
        records.extend(self.forget_oldest(&holdings.held, config.light_history));
        if gap != self.memory.gap {
            records.push(Record::Gap(self.memory.gap));
        }
        if remembered != (self.memory.read_to, self.memory.since) {
            records.push(Record::Memory(self.memory.read_to, self.memory.since));
        }
        records
    }

    /// The entries that the stale sends should have now. It leaves out those that cannot be listed, and so need no proof.
    fn judge_stale(&mut self, held: &PartialLattice) -> Vec<(BlockId, Entry)> {
        let (mut reviewed, mut worthless) = (Vec::new(), BTreeMap::<Address, usize>::new());
        for send in std::mem::take(&mut self.stale) {
            let Some(entry) = self.judge(held, &send) else { continue };
            if self.get(&send).is_none() && self.brings_nothing(&send, &entry) {
                let of_payer = worthless.entry(send.account).or_default();
                *of_payer += 1;
                if *of_payer > MOST_WORTHLESS_A_PAYER {
                    continue;
                }
            }
            reviewed.push((send, entry));
        }
        reviewed
    }

    /// The proofs that must be kept for these entries to have their verdicts.
    fn proofs_to_keep(
        &self,
        held: &PartialLattice,
        reviewed: &[(BlockId, Entry)],
        is_starting: bool,
    ) -> Vec<ProofToKeep> {
        // The owner's own sends rest on the payments that she has claimed, and those usually have their own proofs kept.
        // That is not so for a send with a sequence number that her leaf covers, since the claims before it are closed.
        let has_unproved_claim = !self.unproved_claims.is_empty() || is_starting;
        let mut proofs = Vec::new();
        for (send, entry) in reviewed {
            // Her claim adds nothing to a payment's proof, and to build that again reads its payer's whole chain.
            let has_same_verdict = self.get(send).is_some_and(|old| old.judgement == entry.judgement);
            if self.is_signing && has_same_verdict && entry.claim.is_some() && send.account != self.owner {
                continue;
            }
            let payee = entry.terms.map_or(self.owner, |terms| terms.to);
            let is_decided = entry.closed_at.is_none() && entry.judgement != Judgement::WAITING;
            if is_decided && (payee == self.owner || has_unproved_claim || held.covered_since(send).is_some()) {
                let was_kept = is_starting && self.get(send).is_some_and(|old| old.judgement != Judgement::WAITING);
                let is_free = send.account == self.owner || entry.judgement.is_final;
                proofs.push(ProofToKeep { payee, send: *send, is_free, was_kept });
            }
        }
        proofs
    }

    /// Whether this is an open payment to the owner that is waiting or has moved nothing, and that she has not claimed.
    /// A payer can sign any number of those for free.
    fn brings_nothing(&self, send: &BlockId, entry: &Entry) -> bool {
        send.account != self.owner && entry.closed_at.is_none() && entry.claim.is_none() && entry.judgement.moved == 0
    }

    /// Puts an entry in place, and in the sets that it belongs in.
    pub fn store(&mut self, send: BlockId, entry: Entry) {
        let old = self.entries.insert(send, entry);
        let is_reopened = old.is_some_and(|old| old.closed_at.is_some()) && entry.closed_at.is_none();
        let is_withdrawn = old.is_some_and(|old| old.terms.is_some()) && entry.terms.is_none();
        // The history stops following a payment once that is final and claimed, which can be before it is closed here.
        let is_final_undone = old.is_some_and(|old| old.judgement.is_final && old.judgement != entry.judgement);
        self.is_reset |= is_reopened || is_withdrawn || is_final_undone;
        if old.and_then(|old| old.terms) != entry.terms || old.is_some_and(|old| old.number != entry.number) {
            self.unlisted.insert(entry.number);
        }
        if let Some(old) = old.filter(|old| old.number != entry.number) {
            self.by_number.remove(&old.number);
            self.forgettable.remove(&old.number);
        }
        self.by_number.insert(entry.number, send);
        self.next_number = self.next_number.max(entry.number + 1);
        if entry.judgement != Judgement::WAITING {
            self.voided_proofs.remove(&send);
        }

        let is_incoming = send.account != self.owner;
        let is_rejected = matches!(entry.judgement.verdict, Verdict::Lost | Verdict::Unfunded);
        let is_loss = is_incoming && entry.claim.is_some() && is_rejected;
        let brings_nothing = self.brings_nothing(&send, &entry);
        if entry.judgement.is_final || entry.closed_at.is_some() {
            self.reopened.remove(&send);
        }
        put(&mut self.open, send, entry.closed_at.is_none());
        put(&mut self.worthless, send, brings_nothing);
        let is_anchored = entry.judgement.is_final && entry.judgement.verdict != Verdict::Lost;
        put(&mut self.settled_incomes, send, is_incoming && is_anchored);
        let is_unproved_claim = is_incoming
            && entry.claim.is_some()
            && entry.judgement.verdict != Verdict::Applied
            && !entry.judgement.is_final;
        put(&mut self.unproved_claims, send, entry.closed_at.is_none() && is_unproved_claim);
        // Her leaf alone can make a rejection final, but it does not say how much was sent.
        let is_unseen = entry.terms.is_none() && entry.claim.is_some() && (is_rejected || !entry.judgement.is_final);
        put(&mut self.unseen, send, entry.closed_at.is_some() && is_incoming && is_unseen);
        put(&mut self.forgettable, entry.number, entry.closed_at.is_some() && is_incoming && !is_loss);
    }

    /// Lists the payments that her own new blocks make or claim. Returns those whose entries have changed.
    fn read_own_chain(&mut self, held: &PartialLattice, tail_blocks: u16) -> BTreeSet<BlockId> {
        let was_missing = self.memory.missing.is_some();
        let reading = self.memory.read(held, tail_blocks);
        let just_signed = if self.is_signing { reading.blocks.first().copied() } else { None };
        let mut changed = BTreeSet::new();
        if reading.has_skipped {
            for send in self.open.clone() {
                self.store(send, Entry { is_first_claim: false, ..self.entries[&send] });
                changed.insert(send);
            }
        }
        if was_missing && self.memory.missing.is_none() {
            self.invalidate_all(held);
        }
        for id in reading.blocks {
            let (send, claim) = match held.block(&id).map(|block| block.body) {
                Some(Body::Send { .. }) => (id, None),
                Some(Body::Receive { source }) => (source, Some(id)),
                _ => continue,
            };
            let mut entry = self.get(&send).copied().unwrap_or_else(|| self.new_entry(id.seq));
            if claim.is_some() && claim == just_signed && entry.claim.is_none() && entry.terms.is_some() {
                // She may have been on a longer branch when it was listed.
                entry = Entry { claim, turn: entry.turn.min(id.seq - 1), ..entry };
            } else if let Some(claim) = claim {
                entry = entry.with_earlier_claim(claim);
            } else if entry.terms.is_none() {
                // A payment to herself may have been closed when only her claim of it had been read.
                entry.closed_at = None;
            }
            self.store(send, entry);
            changed.insert(send);
        }
        for (send, head) in reading.waiting {
            let entry = self.get(&send).copied().unwrap_or_else(|| self.new_entry(head.seq));
            if entry.claim.is_none() && self.memory.missing.is_none() {
                self.store(send, Entry { is_first_claim: false, ..entry.with_earlier_claim(head) });
                changed.insert(send);
            }
        }
        self.stale.extend(&changed);
        changed
    }

    fn new_entry(&self, turn: u32) -> Entry {
        let (number, judgement) = (self.next_number, Judgement::WAITING);
        Entry { number, turn, terms: None, judgement, claim: None, is_first_claim: false, closed_at: None }
    }

    /// How a send stands by the evidence. None if it has no entry and should get none, or its entry is closed.
    fn judge(&self, held: &PartialLattice, send: &BlockId) -> Option<Entry> {
        let (me, mut old) = (self.owner, self.entry_to_judge(held, send)?);
        let terms = old.terms.or(held.terms(&me, send));
        let payee = terms.map_or(me, |terms| terms.to);
        let claim = self.claim(held, &payee, send, old.claim);
        if payee == me
            && let Some(claim) = claim
        {
            old = old.with_earlier_claim(claim);
        }
        let is_first_claim = old.is_first_claim || claim.is_none() && self.cannot_have_claimed(held, send);

        let judgement = if old.judgement.is_final {
            old.judgement
        } else if let Some(judgement) = self.judge_by_gap(held, send, terms, claim) {
            judgement
        } else if payee == me && is_first_claim && self.memory.missing.is_none() {
            held.judge_first_claim(&me, send, claim.map_or(u32::MAX, |claim| claim.seq))
        } else {
            held.judge_payment(&payee, send)
        };
        let entry = Entry { terms, judgement, claim, is_first_claim, closed_at: None, ..old };
        if self.is_over(held, send, &entry) {
            let may_rest_on_name =
                judgement.verdict == Verdict::Lost && held.named_winners().of(send.account).next().is_some();
            return Some(Entry {
                closed_at: Some(if may_rest_on_name { u64::MAX } else { held.last_root() }),
                ..entry
            });
        }
        Some(entry)
    }

    /// The final verdict on a send, if it or her claim of it is not held, and her leaf speaks of that sequence number.
    fn judge_by_gap(
        &self,
        held: &PartialLattice,
        send: &BlockId,
        terms: Option<Terms>,
        claim: Option<BlockId>,
    ) -> Option<Judgement> {
        if self.is_displaced(send) {
            return Some(Judgement::DEAD);
        }
        if send.account == self.owner && self.anchored.contains_key(&send.seq) {
            return held.judge_anchored_send(send, terms?.amount);
        }
        let claim = claim?;
        // Of a confirmed payment only the entry has the amount, and the send may be too far behind its payer's leaf to be shown.
        let is_only_named = !held.holds(send) && held.claims(self.owner, *send).any(|other| other == claim);
        if !(self.is_anchored_claim(&claim, send) || is_only_named && held.is_anchored(&claim)) {
            return None;
        }
        let terms = terms.filter(|terms| terms.to == self.owner)?;
        held.judge_by_anchored_claim(&claim, send, terms.amount)
    }

    /// Whether a gap had another block of the owner's at this one's sequence number.
    fn is_displaced(&self, id: &BlockId) -> bool {
        id.account == self.owner && self.anchored.get(&id.seq).is_some_and(|(anchored, _)| anchored != id)
    }

    /// Whether a gap had this receive of this send.
    fn is_anchored_claim(&self, claim: &BlockId, send: &BlockId) -> bool {
        self.anchored.get(&claim.seq) == Some(&(*claim, Body::Receive { source: *send }))
    }

    /// A send's entry if that is open, or a new one if it should get one.
    fn entry_to_judge(&self, held: &PartialLattice, send: &BlockId) -> Option<Entry> {
        let is_unclaimed_in_leaf = self.is_unclaimed_in_leaf(held, send);
        if let Some(old) = self.get(send) {
            // Her claim of a closed one may have been on a branch that has lost since. Her leaf then lists it again.
            return if old.closed_at.is_none() || is_unclaimed_in_leaf { Some(*old) } else { None };
        }
        let terms = held.terms(&self.owner, send)?;
        if send.account == self.owner {
            // Her own winners get their entries when her chain is read, which does not reach her losers.
            if held.has_lost(send) {
                return Some(self.new_entry(send.seq));
            }
            if !is_unclaimed_in_leaf {
                return None;
            }
        }
        if terms.to != self.owner {
            return None;
        }
        // An old payment that is shown to her again must not look new.
        let is_anchored_or_dead = held.covered_since(send).is_some();
        if is_anchored_or_dead && !is_unclaimed_in_leaf && !self.memory.would_remember(held, send) {
            return None;
        }
        // Nor must one that comes with her claim of it. Her claims get their entries when her chain is read.
        if self.claim(held, &self.owner, send, None).is_some() {
            return None;
        }
        Some(self.new_entry(self.memory.read_to.seq))
    }

    /// Whether it is sure that she has not claimed a send in some block that is not held.
    fn cannot_have_claimed(&self, held: &PartialLattice, send: &BlockId) -> bool {
        self.memory.would_remember(held, send)
            || self.memory.follows_old_claims(send)
            || self.is_unclaimed_in_leaf(held, send) && self.memory.missing.is_none()
    }

    /// The payee's receive of a send, unless it has lost. `known` may no longer be held.
    fn claim(&self, held: &PartialLattice, payee: &Address, send: &BlockId, known: Option<BlockId>) -> Option<BlockId> {
        let anchored_head = held.newest(payee).map_or(0, |base| base.head.seq);
        // A leaf that covers a claim's sequence number, and still lists the send, shows that a rival was anchored there.
        let is_unclaimed_in_leaf = *payee == self.owner && self.is_unclaimed_in_leaf(held, send);
        let is_void = |claim: &BlockId| {
            held.has_lost(claim) || self.is_displaced(claim) || (is_unclaimed_in_leaf && claim.seq <= anchored_head)
        };
        held.claims(*payee, *send).chain(known).find(|claim| !is_void(claim))
    }

    /// Whether her own leaf has taken the payment in, or there is nothing for it to take.
    fn is_over(&self, held: &PartialLattice, send: &BlockId, entry: &Entry) -> bool {
        let Judgement { verdict, moved, is_final } = entry.judgement;
        let leaf = held.leaves(&self.owner).next().map(|proof| &proof.leaf);
        let covers = |id: &BlockId| leaf.is_some_and(|leaf| id.seq <= leaf.head.seq);
        if entry.terms.is_some_and(|terms| terms.to != self.owner) && send.account == self.owner {
            return is_final && (verdict == Verdict::Lost || covers(send));
        }
        let key = Leaf::key_of_send(send);
        let is_absent =
            |leaf: &Leaf| leaf.waiting.get(&key) == Lookup::Absent && leaf.unclaimed.get(&key) == Lookup::Absent;
        match entry.claim {
            Some(claim) => {
                // One that she claimed on a lost disk, and has never been shown since, is not in her history. Only an
                // anchored claim shows that it is settled: the leaf may cover a rival of the claim.
                let is_anchored = held.is_anchored(&claim) || self.is_anchored_claim(&claim, send);
                // A payment to herself is in her own chain, which she reads, and a retry must find it.
                let is_settled_unseen = entry.terms.is_none() && is_anchored && send.account != self.owner;
                covers(&claim) && leaf.is_some_and(is_absent) && (is_final || is_settled_unseen)
            }
            None if moved == 0 => is_final,
            // She claimed it before the leaf that she started from.
            None => is_final && !entry.is_first_claim && held.is_unlisted(&self.owner, send),
        }
    }

    fn is_unclaimed_in_leaf(&self, held: &PartialLattice, send: &BlockId) -> bool {
        let newest = held.leaves(&self.owner).next();
        newest.is_some_and(|proof| matches!(proof.leaf.unclaimed.get(&Leaf::key_of_send(send)), Lookup::Present(_)))
    }

    fn has_room_to_list(&self, send: &BlockId) -> bool {
        let of_payer = self.worthless.range(BlockId { account: send.account, ..BlockId::FIRST }..);
        let of_payer = of_payer.take_while(|other| other.account == send.account).count();
        of_payer < MOST_WORTHLESS_A_PAYER && self.worthless.len() < MOST_WORTHLESS
    }

    /// It forgets many at once, since the owner's whole history is then looked at again. Payments that brought her nothing
    /// go first, or a payer could wipe her history for free.
    ///
    /// The log must say what was forgotten. If such a payment is listed again, a start reads only the new entry, with no claim.
    fn forget_oldest(&mut self, held: &PartialLattice, most: usize) -> Option<Record> {
        if self.forgettable.len() <= most {
            return None;
        }
        let excess = self.forgettable.len() - (most - most / 8);
        // The newest entry stays, since a restart numbers the next payment from it, and no number may be used twice.
        let mut oldest = Vec::from_iter(self.forgettable.range(..self.next_number - 1).copied());
        // A restore numbers the newest payments first, so only her claims say which are old.
        oldest.sort_by_key(|number| self.by_number(*number).map(|(_, entry)| entry.claim.map(|claim| claim.seq)));
        oldest.truncate(excess);
        let own_root = held.leaves(&self.owner).next().map_or(0, |proof| proof.number);
        let mut forgotten = Vec::new();
        for number in oldest {
            self.forgettable.remove(&number);
            let send = self.by_number.remove(&number).expect("a forgettable entry is numbered");
            let entry = self.entries.remove(&send).expect("a numbered entry is held");
            if entry.claim.is_some() && entry.terms.is_none_or(|terms| terms.to == self.owner) {
                // Her own leaf had taken the claim in, whatever newer roots others had shown her.
                self.memory.forget(entry.closed_at.expect("only a closed entry is forgotten").min(own_root));
            }
            if entry.claim.is_none() {
                self.memory.forget_rejection(send);
            }
            forgotten.push((send.account, send.seq));
            self.unlisted.remove(&entry.number);
            self.unseen.remove(&send);
            self.settled_incomes.remove(&send);
            self.is_reset = true;
        }
        if forgotten.is_empty() {
            return None;
        }
        self.memory.note_old_claims(&forgotten);
        Some(Record::OldClaims(forgotten))
    }
}

fn put<T: Ord>(set: &mut BTreeSet<T>, item: T, is_member: bool) {
    if is_member {
        set.insert(item);
    } else {
        set.remove(&item);
    }
}
