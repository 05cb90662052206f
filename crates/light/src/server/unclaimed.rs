//! A full node's index of the payments that their payees may not have heard of.

use std::collections::{BTreeMap, BTreeSet};

use kestrel_lattice::{Acct, BlockId, BlockStore, Lattice, LocalBody, Ref, Verdict};

use crate::query::{MOST_BLOCKS, MOST_WANTS};

/// So many of a payee's latest blocks are searched for rejected claims. She asks about the earlier ones herself, now and then.
pub(super) const SEARCHED_BLOCKS: usize = 1024;
/// So many of her final payments are named at a time, which is as many as one query can ask proofs of.
const MOST_SETTLED: usize = MOST_WANTS;

/// The sends that their payees have not claimed, each after its payee.
pub(super) struct Unclaimed {
    /// Those that were provisional when they were last looked at.
    sends: BTreeSet<(Acct, Ref)>,
    /// Those that are final, and have moved money.
    settled: BTreeSet<(Acct, Ref)>,
    /// Those that are final, and have moved nothing.
    rejected: BTreeMap<Acct, BTreeSet<Ref>>,
    /// The due dates of those in `settled` that have been looked at, since that reads a block.
    dates: BTreeMap<Ref, Option<u32>>,
    /// The earliest of those dates that was yet to come.
    pub next_date: Option<u32>,
    /// It reflects the blocks below this.
    pub indexed: u32,
}

impl Unclaimed {
    pub fn new(lattice: &Lattice<impl BlockStore>) -> Self {
        let (sends, settled, rejected, dates, next_date) = Default::default();
        let mut unclaimed = Self { sends, settled, rejected, dates, next_date, indexed: lattice.len() };
        lattice.unclaimed_sends().for_each(|send| unclaimed.add(lattice, send));
        unclaimed
    }

    pub fn follow(&mut self, lattice: &Lattice<impl BlockStore>) {
        for at in lattice.refs(self.indexed..lattice.len()) {
            let fields = lattice.fields(at);
            match fields.body {
                LocalBody::Send { .. } => self.add(lattice, at),
                LocalBody::Receive { source: Some(send), .. } => {
                    self.sends.remove(&(fields.account, send));
                    self.settled.remove(&(fields.account, send));
                    self.dates.remove(&send);
                    if let Some(rejected) = self.rejected.get_mut(&fields.account) {
                        rejected.remove(&send);
                    }
                }
                _ => {}
            }
        }
        self.indexed = lattice.len();
    }

    fn add(&mut self, lattice: &Lattice<impl BlockStore>, send: Ref) {
        let LocalBody::Send { to, .. } = lattice.fields(send).body else { return };
        if is_open(lattice, send) {
            self.sends.insert((to, send));
        } else if lattice.is_claimable(send) {
            self.settled.insert((to, send));
        } else if lattice.claim(send).is_none() {
            self.rejected.entry(to).or_default().insert(send);
        }
    }

    /// The latest provisional payments to an account that it has not claimed, or whose claims are rejected.
    pub fn payments_to(&mut self, lattice: &Lattice<impl BlockStore>, payee: Acct) -> Vec<BlockId> {
        let hers = (payee, Ref(0))..=(payee, Ref(u32::MAX));
        let (mut sends, mut stale) = (Vec::new(), Vec::new());
        for &(_, send) in self.sends.range(hers).rev() {
            if !is_open(lattice, send) {
                stale.push(send);
            } else if sends.len() < MOST_BLOCKS / 2 {
                sends.push(send);
            } else {
                break;
            }
        }
        for send in stale {
            self.sends.remove(&(payee, send));
            self.add(lattice, send);
        }
        if lattice.losers() > 0 {
            self.restore_rejected(lattice, payee);
            let is_rejected = |at: &Ref| !matches!(lattice.status(*at).verdict, Verdict::Applied | Verdict::Waiting);
            let claims = lattice.unanchored(payee).iter().rev().take(SEARCHED_BLOCKS).copied().filter(is_rejected);
            sends
                .extend(claims.filter_map(|claim| lattice.source(claim, &lattice.record(claim))).take(MOST_BLOCKS / 2));
        }
        sends.into_iter().map(|send| lattice.id(send)).collect()
    }

    /// Any receive takes its send out of the index. If that receive has lost, nothing else names a send that has moved nothing.
    fn restore_rejected(&mut self, lattice: &Lattice<impl BlockStore>, payee: Acct) {
        for at in lattice.others(payee).rev().take(SEARCHED_BLOCKS) {
            if let Some(send) = lattice.source(at, &lattice.record(at))
                && lattice.status(send).is_final
                && lattice.moved(send) == 0
            {
                self.add(lattice, send);
            }
        }
    }

    /// The final payments to an account that have moved nothing, and that it has not claimed. The latest come first.
    pub fn rejected_to(&self, payee: Acct) -> impl ExactSizeIterator<Item = Ref> {
        self.rejected.get(&payee).map(BTreeSet::iter).unwrap_or_default().rev().copied()
    }

    /// The first few of the final payments to an account that it has not claimed. Grants that are paid ahead come last.
    pub fn settled_to(&mut self, lattice: &Lattice<impl BlockStore>, payee: Acct) -> Vec<BlockId> {
        let mut sends = self.settled_with_dates(lattice, payee);
        sends.sort_unstable();
        sends.into_iter().take(MOST_SETTLED).map(|(_, send)| lattice.id(send)).collect()
    }

    /// See [`crate::Statement::due_by`].
    pub fn due_by(&mut self, lattice: &Lattice<impl BlockStore>, payee: Acct, minute: u32) -> Option<u32> {
        let dates = self.settled_with_dates(lattice, payee).into_iter().filter_map(|(date, _)| date);
        let (reached, to_come): (Vec<_>, Vec<_>) = dates.partition(|date| *date <= minute);
        self.next_date = to_come.into_iter().chain(self.next_date).min();
        reached.into_iter().max()
    }

    /// Anybody can send her any number with no date, so it stops after a few of those. Only the agency sets dates.
    fn settled_with_dates(&mut self, lattice: &Lattice<impl BlockStore>, payee: Acct) -> Vec<(Option<u32>, Ref)> {
        let (mut sends, mut undated) = (Vec::new(), 0);
        for &(_, send) in self.settled.range((payee, Ref(0))..=(payee, Ref(u32::MAX))) {
            let date = *self.dates.entry(send).or_insert_with(|| lattice.due_date(send));
            sends.push((date, send));
            undated += usize::from(date.is_none());
            if undated == MOST_SETTLED {
                break;
            }
        }
        sends
    }
}

fn is_open(lattice: &Lattice<impl BlockStore>, send: Ref) -> bool {
    !lattice.status(send).is_final && lattice.claim(send).is_none()
}
