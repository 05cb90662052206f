//! The sends that a checkpoint must leave out, because their verdict rests on a fork that is not anchored.
//!
//! A send whose money has lost a fork is `unfunded`. But the winning rival may be a waiting send, which cannot be anchored
//! yet, and a ledger that loses its disks gets back only what its checkpoints anchor. The loser could then win after all.
//! So such a send is *postponed* until a checkpoint anchors the rival too, and so is each send that needs its money.
//! A send that is forced alone or at once is the exception. It waits for no money, or accomplices could put off a cheat's hour for ever.

use std::collections::{BTreeMap, BTreeSet};

use super::{Forcing, Lattice, Verdict};
use crate::{Acct, BlockStore, LocalBody, Ref};

/// A postponed send may be a rival itself, which leaves one more fork open at the next attempt. So after this many attempts,
/// a proposal relies on no rival that it anchors itself. A ring of cheats could otherwise cost it an attempt for each member.
const HOPEFUL_ATTEMPTS: u32 = 8;

/// The sends that one proposal postpones.
#[derive(Default)]
pub(super) struct Postponed {
    /// The sequence number of the first in each account. The account's later blocks wait behind it.
    from: BTreeMap<Acct, u32>,
    /// For each loser that has been looked at, the sequence number at which its branch leaves the winners.
    forks: BTreeMap<Ref, u32>,
    /// The sends that the last attempt would have postponed, had they not been forced at once.
    overruled: BTreeSet<Ref>,
    attempts: u32,
}

/// What the receives of one account have claimed, up to some block.
#[derive(Default)]
struct Claimed {
    /// A loser that could still win.
    open_loser: bool,
    postponed_send: bool,
}

impl Postponed {
    /// How many of an account's blocks may be anchored.
    pub fn limit(&self, account: Acct) -> u32 {
        self.from.get(&account).copied().unwrap_or(u32::MAX)
    }

    pub fn contains<S: BlockStore>(&self, lattice: &Lattice<S>, at: Ref) -> bool {
        let fields = lattice.fields(at);
        fields.seq >= self.limit(fields.account)
    }

    pub fn is_overruled(&self, send: Ref) -> bool {
        self.overruled.contains(&send)
    }

    /// All the sends that it holds back.
    pub fn sends<S: BlockStore>(&self, lattice: &Lattice<S>) -> Vec<Ref> {
        let winners = self.from.keys().flat_map(|account| lattice.unanchored(*account)).copied();
        let is_send = |at: Ref| matches!(lattice.fields(at).body, LocalBody::Send { .. });
        winners.filter(|at| is_send(*at) && self.contains(lattice, *at)).collect()
    }

    /// Adds the sends that could not be anchored with the rest of these blocks, which are in causal order. Returns
    /// whether it has found any.
    pub fn extend<S: BlockStore>(
        &mut self,
        lattice: &Lattice<S>,
        blocks: &[Ref],
        forcing: impl Fn(Ref) -> Forcing,
    ) -> bool {
        let known = self.from.clone();
        if known.is_empty() && blocks.iter().all(|at| lattice.status(*at).verdict != Verdict::Unfunded) {
            return false;
        }
        self.attempts += 1;
        self.overruled.clear();
        let mut heights: BTreeMap<Acct, u32> = BTreeMap::new();
        if self.attempts <= HOPEFUL_ATTEMPTS {
            heights.extend(blocks.iter().map(|at| lattice.fields(*at)).map(|fields| (fields.account, fields.seq + 1)));
        }
        let mut accounts: BTreeMap<Acct, Claimed> = BTreeMap::new();
        lattice.predict_sends(blocks, |at, predicted| {
            let fields = lattice.fields(at);
            if self.contains(lattice, at) {
                return false;
            }
            let claimed = accounts.entry(fields.account).or_insert_with(|| {
                let mut claimed = Claimed::default();
                for receive in lattice.unsettled_receives_of_held(fields.account) {
                    self.note_source(lattice, &heights, receive, &mut claimed);
                }
                claimed
            });
            let Some(cents) = predicted else {
                self.note_source(lattice, &heights, at, claimed);
                return true;
            };
            let must_wait = match lattice.status(at).verdict {
                Verdict::Applied => cents < lattice.moved(at),
                Verdict::Unfunded => claimed.open_loser || claimed.postponed_send || cents < lattice.moved(at),
                _ => claimed.postponed_send && forcing(at) != Forcing::Alone,
            };
            if must_wait && forcing(at) == Forcing::AtOnce {
                self.overruled.insert(at);
                return true;
            }
            if must_wait {
                self.from.insert(fields.account, fields.seq);
            }
            !must_wait
        });
        self.from != known
    }

    /// `heights` has the accounts that the checkpoint would advance.
    fn note_source<S: BlockStore>(
        &mut self,
        lattice: &Lattice<S>,
        heights: &BTreeMap<Acct, u32>,
        receive: Ref,
        claimed: &mut Claimed,
    ) {
        let Some(source) = lattice.source(receive, &lattice.record(receive)) else { return };
        let status = lattice.status(source);
        if status.verdict == Verdict::Lost && !status.is_final {
            let height = heights.get(&lattice.fields(source).account).copied().unwrap_or(0);
            claimed.open_loser |= height <= self.fork_of(lattice, source);
        } else if lattice.claimed_send(receive).is_some() && lattice.is_winner(source) {
            claimed.postponed_send |= self.contains(lattice, source);
        }
    }

    fn fork_of<S: BlockStore>(&mut self, lattice: &Lattice<S>, loser: Ref) -> u32 {
        let (mut fork, mut branch) = (0, Vec::new());
        for at in lattice.lineage(loser).take_while(|at| !lattice.is_winner(*at)) {
            if let Some(known) = self.forks.get(&at) {
                fork = *known;
                break;
            }
            fork = lattice.fields(at).seq;
            branch.push(at);
        }
        self.forks.extend(branch.into_iter().map(|at| (at, fork)));
        fork
    }
}
