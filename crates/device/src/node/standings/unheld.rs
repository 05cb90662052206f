//! Conflicts that light wallets can prove, and that no full node can hold.
//!
//! A full node takes a block only with its past. If every copy of a losing branch's first block is gone, a light wallet may still have a
//! later one, and so flags the account. Only a standing ends that. So the proof is expedited to the ledger, which signs one.
//! A named winner flags its account in the same way, and a ledger that was restored may have lost the rival.

use std::collections::BTreeMap;
use std::time::Duration;

use kestrel_lattice::{Address, BlockStore, Lattice, Network};
use kestrel_proof::{Conflict, Finding, Flags, Standings, Verified};
use kestrel_sync::{Clock, Timer};

/// The ledger follows the conflicts of so many accounts. Wallets offer any other again on each new link.
const MOST_ACCOUNTS: usize = 4096;

#[derive(Default)]
pub(super) struct UnheldConflicts {
    by_account: BTreeMap<Address, Unheld>,
    /// How many places had a name at the last look.
    named_places: usize,
}

struct Unheld {
    conflict: Conflict,
    /// The earliest sequence number at which one of its signed runs ends. Only that checkpoint chooses between them.
    seq: u32,
    /// When the ledger last looked at it. The blocks get one such interval to come.
    reviewed_at: Duration,
}

impl UnheldConflicts {
    /// Takes note of the fork that some evidence proves, if it proves one.
    pub fn hear(&mut self, now: Duration, network: &Network, evidence: &Verified) {
        let [first, _, ..] = evidence.runs() else { return };
        let account = first.last().account;
        let Some(conflict @ Conflict::After(_)) = Conflict::proved_by(network, account, evidence).first().copied()
        else {
            return;
        };
        let seq = evidence.runs().iter().map(|run| run.last().seq).fold(u32::MAX, u32::min);
        self.add(now, conflict, seq);
    }

    /// Takes note of the named winners that have no rival here.
    fn review_names(&mut self, now: Duration, lattice: &Lattice<impl BlockStore>) {
        let named = lattice.named_winners();
        if self.named_places == named.places() {
            return;
        }
        self.named_places = named.places();
        for winner in named.batches().values().flat_map(|batch| &batch.winners) {
            if lattice.account(&winner.account).is_some_and(|it| lattice.at_seq(it, winner.seq).nth(1).is_none()) {
                self.add(now, Conflict::before(winner), winner.seq);
            }
        }
    }

    fn add(&mut self, now: Duration, conflict: Conflict, seq: u32) {
        let account = conflict.account();
        let is_news = match self.by_account.get(&account) {
            Some(known) => known.conflict < conflict,
            None => self.by_account.len() < MOST_ACCOUNTS,
        };
        if is_news {
            self.by_account.insert(account, Unheld { conflict, seq, reviewed_at: now });
        }
    }

    /// The good findings that would clear some of them now.
    pub fn poll<S: BlockStore>(&mut self, clock: &Clock, lattice: &Lattice<S>, standings: &Standings) -> Vec<Finding> {
        self.review_names(clock.now(), lattice);
        self.by_account.retain(|_, unheld| !standings.clears(&unheld.conflict));
        let (flags, mut findings) = (Flags::from_blocks(lattice), Vec::new());
        for (address, unheld) in &mut self.by_account {
            if !clock.expired(Timer::DebtorSweep, unheld.reviewed_at) {
                continue;
            }
            unheld.reviewed_at = clock.now();
            clock.wake_after(Timer::DebtorSweep);
            // An account with a bad standing is left to the ordinary review, which knows when that may end.
            let Some(account) = lattice.account(address).filter(|_| standings.flag(address).is_none()) else {
                continue;
            };
            let finding = Finding { is_forked: true, ..flags.finding(account) };
            if finding.head.seq >= unheld.seq && finding.clears(&unheld.conflict) {
                findings.push(finding);
            }
        }
        findings
    }
}
