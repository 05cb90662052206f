//! The rejections from before a network had debts. They are no debts, and leave no gaps.
//!
//! Earlier versions made losses good with ordinary sends, so nothing shows which of them were paid. A date cannot mark them
//! off: a cheat chooses his send's minute, and a phone that is restored today forks at a place that was anchored long ago.
//! So a write-off lists them: every final short send, and every loser with an anchored claim. No earlier version made any other
//! good. A claim names its send, so the list is whole even on a ledger that lacks the losers. Of each send it spares
//! the cents that no earlier version can have paid: see `set_aside`. It also lists any other rejection that the agency may
//! have paid by hand. The agency signs each listed send as [undecided](WriteOff::undecided): nobody repays it, and it is not
//! written off either, until a person [says](WriteOff::reinstate) how much of it is owed. Version 0.2 signed each as written off.
//!
//! It also says which payments to the agency were final then, since an earlier version had no cashing out.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::{Debts, earlier_grants, set_aside};
use crate::{BlockId, BlockStore, Hash, Lattice, LocalBody, Network, Ref, Verdict};

/// The sends that are written off. The default has none.
#[derive(Debug, Clone, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct WriteOff {
    /// The last checkpoint that counted when the list was made.
    checkpoint: u64,
    /// By the start of each one's hash.
    sends: BTreeMap<[u8; 8], Entry>,
    /// How many of the agency's blocks were anchored.
    agency_height: u32,
    /// The anchored payments to the agency that none of those blocks claims.
    unclaimed_by_agency: BTreeSet<[u8; 8]>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(from = "StoredEntry", into = "StoredEntry")]
struct Entry {
    /// The cents that stay a debt.
    spared: u64,
    /// What the send had forfeited by then. The agency pays out only what it forfeits later.
    forfeited: u64,
    /// Whether a person has yet to say if the rest was made good.
    is_undecided: bool,
}

/// An entry as it is signed. No amount has the top bit, so a list that version 0.2 signed keeps its bytes and its meaning.
#[derive(Serialize, Deserialize)]
struct StoredEntry {
    spared: u64,
    forfeited: u64,
}

const UNDECIDED: u64 = 1 << 63;

impl From<StoredEntry> for Entry {
    fn from(StoredEntry { spared, forfeited }: StoredEntry) -> Self {
        Self { spared, forfeited: forfeited & !UNDECIDED, is_undecided: forfeited & UNDECIDED != 0 }
    }
}

impl From<Entry> for StoredEntry {
    fn from(Entry { spared, forfeited, is_undecided }: Entry) -> Self {
        Self { spared, forfeited: if is_undecided { forfeited | UNDECIDED } else { forfeited } }
    }
}

impl WriteOff {
    /// Covers all that an earlier version may have made good, if this lattice's last checkpoint was that version's last.
    pub fn of(lattice: &Lattice<impl BlockStore>) -> Self {
        let mut claims = Vec::from_iter(lattice.settled_claims_of_unheld());
        for at in lattice.accounts_with_others().flat_map(|account| lattice.others(account)) {
            let status = lattice.status(at);
            if status.verdict == Verdict::Lost
                && status.is_final
                && let Some(claim) = lattice.claim(at)
            {
                claims.push((lattice.id(at), lattice.fields(claim).account));
            }
        }
        let claims_send = |at: &Ref, send: &BlockId| lattice.block(*at).source_id() == Some(*send);
        claims.retain(|(send, payee)| !lattice.unanchored(*payee).iter().any(|at| claims_send(at, send)));
        let debts = Debts::settled(lattice);
        let mut sends = Vec::from_iter(claims.iter().map(|(send, _)| (*send, 0)));
        for account in BTreeSet::from_iter(lattice.accounts_that_may_be_short()) {
            let Some(first_short) = lattice.first_short_send(account) else { continue };
            let short = debts.winners_from(account, first_short).filter(|at| debts.is_rejected(*at));
            sends.extend(short.map(|at| (lattice.id(at), lattice.forfeited_for_good(at))));
        }
        let unpaid = set_aside::unpaid_cents(lattice);
        let sends = BTreeMap::from_iter(sends.into_iter().map(|(send, forfeited)| {
            let spared = unpaid.get(&send).copied().unwrap_or(0);
            (short_name(&send), Entry { spared, forfeited, is_undecided: false })
        }));
        let mut write_off = Self { checkpoint: lattice.last_checkpoint().0, sends, ..Self::default() };
        write_off.list_possible_payments_by_hand(lattice);
        write_off.list_payments_to_agency(lattice);
        write_off
    }

    /// No export had the other rejections, but a later grant of no more than their payee's losses may have been meant for them.
    fn list_possible_payments_by_hand(&mut self, lattice: &Lattice<impl BlockStore>) {
        let debts = Debts::new(lattice);
        let mut blocks = BTreeSet::from_iter(lattice.accounts_with_others().flat_map(|it| lattice.others(it)));
        for account in BTreeSet::from_iter(lattice.accounts_that_may_be_short()) {
            blocks
                .extend(lattice.first_short_send(account).into_iter().flat_map(|seq| debts.winners_from(account, seq)));
        }
        let mut by_payee = BTreeMap::<_, Vec<_>>::new();
        for send in blocks.into_iter().filter(|at| debts.is_rejected(*at)).filter_map(|at| debts.send(at)) {
            if !self.sends.contains_key(&short_name(&lattice.id(send.at))) {
                by_payee.entry(send.to).or_default().push((send.at, lacks(lattice, send.at)));
            }
        }
        let grants = earlier_grants(lattice, &by_payee.keys().copied().collect());
        for (payee, mut losses) in by_payee {
            for &grant in grants.get(&payee).into_iter().flatten() {
                let (mut cents, earlier) = (lattice.moved(grant), losses.partition_point(|(send, _)| *send < grant));
                if cents > losses[..earlier].iter().map(|(_, unpaid)| *unpaid).fold(0, u64::saturating_add) {
                    continue;
                }
                for (send, unpaid) in &mut losses[..earlier] {
                    let paid = cents.min(*unpaid);
                    (cents, *unpaid) = (cents - paid, *unpaid - paid);
                    if paid > 0 {
                        let entry = Entry { spared: *unpaid, forfeited: 0, is_undecided: false };
                        self.sends.insert(short_name(&lattice.id(*send)), entry);
                    }
                }
            }
        }
    }

    /// The same list, in which every send awaits a person's decision.
    pub fn undecided(mut self) -> Self {
        self.sends.values_mut().for_each(|entry| entry.is_undecided = true);
        self
    }

    /// Whether a send awaits that.
    pub fn is_undecided(&self, send: &BlockId) -> bool {
        self.sends.get(&short_name(send)).is_some_and(|entry| entry.is_undecided)
    }

    /// How many of the cents that a send has failed to move are no debt.
    pub fn cents_of(&self, lattice: &Lattice<impl BlockStore>, send: Ref) -> u64 {
        let entry = self.sends.get(&short_name(&lattice.id(send)));
        entry.map_or(0, |entry| lacks(lattice, send).saturating_sub(entry.spared) + entry.forfeited)
    }

    /// Makes at least so many cents of a send a debt, counting those that are one already, and writes off the rest.
    /// False if the send is not listed.
    pub fn reinstate(&mut self, lattice: &Lattice<impl BlockStore>, send: Ref, cents: u64) -> bool {
        let Some(entry) = self.sends.get_mut(&short_name(&lattice.id(send))) else { return false };
        let (lacks, forfeited) = (lacks(lattice, send), lattice.forfeited_for_good(send));
        let more = cents.saturating_sub(entry.spared.min(lacks) + forfeited.saturating_sub(entry.forfeited));
        let more_forfeit = more.min(entry.forfeited);
        entry.is_undecided = false;
        entry.forfeited -= more_forfeit;
        entry.spared = entry.spared.saturating_add(more - more_forfeit);
        true
    }

    /// Adds the decisions in another amendment of the same list.
    pub fn join(&self, other: &Self) -> Self {
        let mut joined = self.clone();
        if self.checkpoint == other.checkpoint && self.sends.keys().eq(other.sends.keys()) {
            for (ours, theirs) in joined.sends.values_mut().zip(other.sends.values()) {
                ours.spared = ours.spared.max(theirs.spared);
                ours.forfeited = ours.forfeited.min(theirs.forfeited);
                ours.is_undecided &= theirs.is_undecided;
            }
        }
        joined
    }

    /// Grows with each cent that is reinstated, and with each decision.
    fn revision(&self) -> i128 {
        let progress = |it: &Entry| i128::from(it.spared) - i128::from(it.forfeited) - i128::from(it.is_undecided);
        self.sends.values().map(progress).sum()
    }

    fn list_payments_to_agency(&mut self, lattice: &Lattice<impl BlockStore>) {
        let Some(agency) = lattice.account(&lattice.network().agency_address()) else { return };
        self.agency_height = lattice.anchored(agency);
        let claimed = lattice.unanchored(agency).iter().filter_map(|at| lattice.source(*at, &lattice.record(*at)));
        for at in claimed.chain(lattice.unclaimed_sends()) {
            if matches!(lattice.fields(at).body, LocalBody::Send { to, .. } if to == agency) && lattice.is_anchored(at)
            {
                self.unclaimed_by_agency.insert(short_name(&lattice.id(at)));
            }
        }
    }

    /// Whether a payment to the agency, whose receive has this sequence number, is from before the upgrade.
    pub fn predates(&self, send: &BlockId, received: u32) -> bool {
        received < self.agency_height || self.unclaimed_by_agency.contains(&short_name(send))
    }

    /// How many of the cents that a rejected send lacks are a debt.
    pub fn spared(&self, send: &BlockId, lacks: u64) -> u64 {
        self.sends.get(&short_name(send)).map_or(lacks, |entry| entry.spared.min(lacks))
    }

    /// How many of the cents that a send has forfeited are for the agency to pay out.
    pub(super) fn spared_forfeit(&self, send: &BlockId, forfeited: u64) -> u64 {
        forfeited.saturating_sub(self.sends.get(&short_name(send)).map_or(0, |entry| entry.forfeited))
    }

    /// How many sends it lists.
    pub fn sends(&self) -> usize {
        self.sends.len()
    }

    /// What its signer signs.
    pub fn digest(&self, network: &Network) -> Hash {
        network.subject(&postcard::to_stdvec(self).expect("plain data always serialises"))
    }

    /// Whether it is the better of two: the earlier, then the fuller, and then the amended one. Any two are ordered, so all
    /// devices end with one.
    pub fn replaces(&self, other: &Self) -> bool {
        (other.checkpoint, self.sends.len(), self.revision(), self)
            > (self.checkpoint, other.sends.len(), other.revision(), other)
    }
}

/// A send's amount, less what it has moved and forfeited.
fn lacks(lattice: &Lattice<impl BlockStore>, send: Ref) -> u64 {
    let LocalBody::Send { amount, .. } = lattice.fields(send).body else { return 0 };
    amount.cents() - lattice.moved(send) - lattice.forfeited_for_good(send)
}

fn short_name(send: &BlockId) -> [u8; 8] {
    std::array::from_fn(|index| send.hash.0[index])
}
