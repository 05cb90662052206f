//! An index from each id to the receives that depend on it.
//!
//! It lists only *claims*: winning receives that are the first of their account to name their source. A later receive
//! of the same id is `bad-source` whatever becomes of that id, so any number of them costs nothing here.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::column::Column;
use super::counts::Counts;
use super::snapshot::{put, put_number, take};
use super::{Lattice, Verdict};
use crate::{Acct, Address, BlockId, BlockStore, Fields, Hash, LocalBody, Record, Ref};

/// In the place of a claim: the block is a send that has none, or is no send.
const NOBODY: Ref = Ref(u32::MAX);
const NO_SEND: Ref = Ref(u32::MAX - 1);

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Claims {
    /// For each block that is a send, its payee's claim.
    by_payee: Column<Ref>,
    /// Claims of held blocks that are no send to the claiming account. Only a cheat signs one.
    by_others: BTreeMap<(Ref, Acct), Ref>,
    /// Claims of ids that are neither held nor dead.
    of_missing: BTreeMap<(BlockId, Acct), Ref>,
    /// The ids that an account's winners named while they were dead and not held. No money can come of those: they are kept
    /// only so that a second receive shows a cheat in any order of arrival.
    of_dead: BTreeSet<(BlockId, Acct)>,
    /// How many entries each account has in those two.
    #[serde(skip)]
    pub unheld: Counts,
}

/// What a receive names.
#[derive(Clone, Copy)]
pub(super) enum Source {
    /// A held send to the receive's account.
    Payment {
        send: Ref,
        amount: u64,
    },
    /// Any other held block.
    Other(Ref),
    Missing(BlockId),
    /// An id that is not held, and whose place the ledger has given to another block.
    Dead(BlockId),
}

impl Claims {
    /// Makes room for one more block.
    pub fn grow(&mut self, record: &Record) {
        self.by_payee.push(if let LocalBody::Send { .. } = record.body { NOBODY } else { NO_SEND });
    }

    /// The same for a void block, which nobody can claim.
    pub fn grow_by_void(&mut self) {
        self.by_payee.push(NO_SEND);
    }

    /// The claims of a held block, but for one that `evict` has left to be searched for. That one is final.
    pub fn of(&self, source: Ref) -> impl Iterator<Item = Ref> {
        let others = self.by_others.range((source, Acct(0))..).take_while(move |((of, _), _)| *of == source);
        self.of_payee(source).flatten().into_iter().chain(others.map(|(_, claim)| *claim))
    }

    /// The outer None says that the block is evicted, and is either no send or has a claim to be searched for.
    #[inline]
    pub fn of_payee(&self, send: Ref) -> Option<Option<Ref>> {
        self.by_payee.get(send).map(|claim| (claim < NO_SEND).then_some(claim))
    }

    pub fn unclaimed(&self) -> impl Iterator<Item = Ref> {
        self.by_payee.kept().filter(|(_, claim)| *claim == NOBODY).map(|(send, _)| send)
    }

    /// Each send whose claim may not be final, and its payee's claim if there is one.
    pub fn recent(&self) -> impl Iterator<Item = (Ref, Option<Ref>)> {
        let sends = self.by_payee.kept().filter(|(_, claim)| *claim != NO_SEND);
        sends.map(|(send, claim)| (send, Some(claim).filter(|claim| *claim != NOBODY)))
    }

    pub fn evict(&mut self, is_usual: bool) {
        self.by_payee.evict(is_usual);
    }

    /// A claim is encoded by how long after its send it came, and the two special values as 0 and 1.
    pub fn encode(&self, out: &mut Vec<u8>) {
        put(out, &(self, self.by_payee.recent.len()));
        for (at, claim) in (self.by_payee.evicted()..).zip(&self.by_payee.recent) {
            put_number(out, if *claim >= NO_SEND { NOBODY.0 - claim.0 } else { 1 + distance(at, claim.0) });
        }
    }

    pub fn decode(bytes: &mut &[u8]) -> Option<Self> {
        let (mut claims, len): (Self, usize) = take(bytes)?;
        claims.by_payee.recent.reserve_exact(len.min(bytes.len()));
        for at in (claims.by_payee.evicted()..).take(len) {
            claims.by_payee.recent.push_back(Ref(match take::<u32>(bytes)? {
                special @ 0..2 => NOBODY.0 - special,
                code => ((u64::from(at) + u64::from(code - 1)) % u64::from(NO_SEND.0)) as u32,
            }));
        }
        claims.unheld = claims.of_missing.keys().chain(&claims.of_dead).map(|(_, account)| *account).collect();
        Some(claims)
    }

    /// The ids that claims wait for, in order. One that several accounts claim is repeated.
    pub fn missing(&self) -> impl Iterator<Item = BlockId> {
        self.of_missing.keys().map(|(id, _)| *id)
    }

    /// The claims that wait for those ids, each with its account.
    pub fn claims_of_missing(&self) -> impl Iterator<Item = (Acct, Ref)> {
        self.of_missing.iter().map(|((_, account), claim)| (*account, *claim))
    }

    pub fn awaits_account(&self, account: Address) -> bool {
        let first = self.of_missing.range((BlockId { account, ..BlockId::FIRST }, Acct(0))..).next();
        first.is_some_and(|((id, _), _)| id.account == account)
    }

    /// The accounts whose claims wait for this id.
    pub fn awaiting(&self, id: BlockId) -> impl Iterator<Item = Acct> {
        self.of_missing.range((id, Acct(0))..=(id, Acct(u32::MAX))).map(|((_, account), _)| *account)
    }

    fn set(&mut self, source: Source, account: Acct, claim: Option<Ref>) {
        match (source, claim) {
            (Source::Payment { send, .. }, _) => *self.by_payee.get_mut(send) = claim.unwrap_or(NOBODY),
            (Source::Other(block), Some(claim)) => _ = self.by_others.insert((block, account), claim),
            (Source::Other(block), None) => _ = self.by_others.remove(&(block, account)),
            (Source::Missing(id), Some(claim)) => {
                if self.of_missing.insert((id, account), claim).is_none() {
                    self.unheld.add(account);
                }
            }
            (Source::Missing(id), None) => {
                if self.of_missing.remove(&(id, account)).is_some() {
                    self.unheld.subtract(account);
                }
            }
            (Source::Dead(id), Some(_)) => {
                if self.of_dead.insert((id, account)) {
                    self.unheld.add(account);
                }
            }
            (Source::Dead(id), None) => {
                if self.of_dead.remove(&(id, account)) {
                    self.unheld.subtract(account);
                }
            }
        }
    }
}

/// From one block's number forward to another's, going round at the end of the numbers.
fn distance(from: u32, to: u32) -> u32 {
    to.checked_sub(from).unwrap_or_else(|| NO_SEND.0 - (from - to))
}

impl<S: BlockStore> Lattice<S> {
    /// An account's claim of this source.
    pub(super) fn claim_by(&self, source: Source, account: Acct) -> Option<Ref> {
        match source {
            Source::Payment { send, .. } => self.claim(send),
            Source::Other(block) => self.claims.by_others.get(&(block, account)).copied(),
            Source::Missing(id) => self.claims.of_missing.get(&(id, account)).copied(),
            Source::Dead(_) => None,
        }
    }

    /// An account's winning receive of a loser that it had named before that was held. [`Lattice::claim`] does not list such
    /// a receive, so this reads the account's chain if there is one.
    pub fn claim_while_dead(&self, send: Ref, account: Acct) -> Option<Ref> {
        if !self.was_named_while_dead(Source::Other(send), account) {
            return None;
        }
        let id = self.id(send);
        let mut chain = (0..self.height(account)).rev().filter_map(|seq| self.winner(account, seq));
        chain.find(|at| self.block(*at).source_id() == Some(id))
    }

    /// The ids that an account has claimed without their being held, each with that account. The id is dead, or else the
    /// claim is anchored.
    pub(crate) fn settled_claims_of_unheld(&self) -> impl Iterator<Item = (BlockId, Acct)> {
        let anchored = self.claims.of_missing.iter().filter(|(_, claim)| self.is_anchored(**claim));
        self.claims.of_dead.iter().chain(anchored.map(|(named, _)| named)).copied()
    }

    /// What a block names, if it is a receive.
    pub(super) fn source_of(&self, at: Ref, fields: &Fields) -> Option<Source> {
        let LocalBody::Receive { source, offered } = fields.body else { return None };
        if let Some(held) = source {
            return Some(Source::held(held, offered));
        }
        let id = self.block(at).source_id()?;
        Some(match self.find(&id) {
            Some(held) => Source::held(held, self.sent_to(fields.account, held)),
            None if self.is_dead(&id) => Source::Dead(id),
            None => Source::Missing(id),
        })
    }

    /// The send that a block claims, if it is that send's payee's claim.
    pub(super) fn claimed_send(&self, at: Ref) -> Option<Ref> {
        let Source::Payment { send, .. } = self.source_of(at, &self.fields(at))? else { return None };
        (self.claim(send) == Some(at)).then_some(send)
    }

    /// The amount that a block sends to this account, or 0.
    pub(super) fn sent_to(&self, account: Acct, block: Ref) -> u64 {
        match self.fields(block).body {
            LocalBody::Send { to, amount, .. } if to == account => amount.cents(),
            _ => 0,
        }
    }

    /// Lists a new winner, if it is a claim.
    pub(super) fn add_claim(&mut self, at: Ref, record: &Record) {
        let Some(source) = self.source_of(at, &record.fields()) else { return };
        if self.claim_by(source, record.account).is_some() || self.was_named_while_dead(source, record.account) {
            self.conflicted.insert(record.account);
            self.repeaters.insert(record.account);
            self.conflict_revision += 1;
        } else {
            self.claims.set(source, record.account, Some(at));
        }
    }

    pub(super) fn was_named_while_dead(&self, source: Source, account: Acct) -> bool {
        let id = match source {
            Source::Dead(id) => id,
            Source::Payment { send: held, .. } | Source::Other(held) if self.status(held).verdict == Verdict::Lost => {
                self.id(held)
            }
            _ => return false,
        };
        self.claims.of_dead.contains(&(id, account))
    }

    /// Forgets a block that has stopped winning, if it was a claim.
    pub(super) fn remove_claim(&mut self, at: Ref, record: &Record) {
        let Some(source) = self.source_of(at, &record.fields()) else { return };
        if self.claim_by(source, record.account) == Some(at) {
            self.claims.set(source, record.account, None);
        }
        // Another winner of a cheat's may name the same id, so his entry stays.
        if self.was_named_while_dead(source, record.account)
            && !self.repeaters.contains(&record.account)
            && let Some(id) = self.block(at).source_id()
        {
            self.claims.set(Source::Dead(id), record.account, None);
        }
    }

    /// Points the claims that were waiting for a block at it, now that it has arrived and can be found.
    pub(super) fn index_source(&mut self, at: Ref) {
        if self.claims.of_missing.is_empty() {
            return;
        }
        let id = self.id(at);
        let waiting = self.claims.of_missing.extract_if((id, Acct(0))..=(id, Acct(u32::MAX)), |_, _| true);
        for ((_, account), claim) in waiting.collect::<Vec<_>>() {
            self.claims.unheld.subtract(account);
            self.claims.set(Source::held(at, self.sent_to(account, at)), account, Some(claim));
            self.to_review.push(claim);
        }
    }

    /// Ends the wait for any missing id at these places, which the ledger has given to other blocks. A `named` winner may be missing too.
    pub(super) fn bury_missing(&mut self, account: Address, places: Range<u32>, named: Option<Hash>) {
        if self.claims.of_missing.is_empty() {
            return;
        }
        let first_at = |seq| (BlockId { account, seq, hash: Hash::default() }, Acct(0));
        let is_dead = |(id, _): &(BlockId, Acct), _: &mut Ref| Some(id.hash) != named;
        let dead = self.claims.of_missing.extract_if(first_at(places.start)..first_at(places.end), is_dead);
        for (named, claim) in dead {
            self.claims.of_dead.insert(named);
            self.to_review.push(claim);
        }
    }
}

impl Source {
    fn held(block: Ref, offered: u64) -> Self {
        if offered > 0 { Self::Payment { send: block, amount: offered } } else { Self::Other(block) }
    }
}
