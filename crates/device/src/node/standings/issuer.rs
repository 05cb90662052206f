//! When the ledger signs a standing.
//!
//! It keeps no record of its own. It compares what its blocks say of an account with the latest standing that it holds,
//! and signs if they differ. So a restart, a restore and a new key are one case: whatever is missing is signed again, and
//! whatever a gateway gives back is put right.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use kestrel_lattice::debts::WriteOff;
use kestrel_lattice::{Acct, BlockId, BlockStore, Lattice};
use kestrel_proof::{Conflict, Finding, Flag, Flags, Standings};
use kestrel_sync::{Clock, Meter, Timer};

use super::unheld::UnheldConflicts;

/// A flush reviews accounts until they have had about so many losers in all. Each account counts as [`ACCOUNT_WORK`] more.
const WORK_A_SLICE: u32 = 16_384;
const ACCOUNT_WORK: u32 = 256;
/// Every standing goes to every phone. So an account is cleared this often at once, and then once in each
/// [`Timer::ClearingRefill`]. A worse standing never waits.
const CLEARINGS: u32 = 16;

pub(crate) struct Issuer {
    /// What each account was like when it was last reviewed.
    reviewed: BTreeMap<Acct, Review>,
    /// What was written off at those reviews. More of it can end an account's arrears with no new block.
    write_off: WriteOff,
    queue: BTreeSet<Acct>,
    /// The accounts that wait for some time to pass, and until when.
    postponed: BTreeMap<Acct, Duration>,
    /// Since when each has been in arrears by short sends alone. A restart begins the grace again.
    short_since: BTreeMap<Acct, Duration>,
    clearings: Meter<Acct>,
    pub(super) unheld: UnheldConflicts,
    /// The last search for accounts that have changed, and the last review of all debtors.
    last_search: Option<(Revision, Duration)>,
    last_sweep: Option<(Revision, Duration)>,
}

/// Changes whenever the lattice or the standings do.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Revision {
    blocks: u32,
    checkpoint: u64,
    standings: u64,
}

struct Review {
    outline: Outline,
    /// Its anchored blocks, if more of those could change its standing.
    awaited_anchors: Option<u32>,
}

/// What is cheap to read of an account, and changes when it forks, cheats, is closed, is spoken of or gets a standing.
#[derive(PartialEq, Eq)]
struct Outline {
    losers: u32,
    declarations: u32,
    has_repeated_winner: bool,
    is_closed: bool,
    standing: Option<u64>,
}

impl Outline {
    fn of(lattice: &Lattice<impl BlockStore>, standings: &Standings, account: Acct) -> Self {
        Self {
            losers: lattice.losers_of(account),
            declarations: lattice.declaration_count(account),
            has_repeated_winner: lattice.has_repeated_winner(account),
            is_closed: lattice.heir(account).is_some(),
            standing: standings.get(&lattice.address(account)).map(|standing| standing.fingerprint()),
        }
    }
}

impl Issuer {
    pub fn new() -> Self {
        let (reviewed, write_off, queue, postponed, short_since, last_search, last_sweep) = Default::default();
        let clearings = Meter::new(CLEARINGS, Timer::ClearingRefill.period());
        let unheld = UnheldConflicts::default();
        Self { reviewed, write_off, queue, postponed, short_since, clearings, unheld, last_search, last_sweep }
    }

    /// The findings to sign now.
    pub fn poll<S: BlockStore>(&mut self, clock: &Clock, lattice: &Lattice<S>, standings: &Standings) -> Vec<Finding> {
        let mut findings = self.clear_unheld(clock, lattice, standings);
        if Flags::new(lattice, standings).are_none() {
            return findings;
        }
        self.fill_queue(clock, lattice, standings);
        let (flags, mut work) = (Flags::from_blocks(lattice), 0);
        while work < WORK_A_SLICE
            && let Some(account) = self.queue.pop_first()
        {
            work += ACCOUNT_WORK + lattice.losers_of(account);
            findings.extend(self.review(clock, &flags, standings, account));
        }
        if !self.queue.is_empty() {
            clock.wake_after(Timer::NextSlice);
        }
        self.postponed.values().for_each(|until| clock.wake_by(*until));
        findings
    }

    fn clear_unheld<S: BlockStore>(
        &mut self,
        clock: &Clock,
        lattice: &Lattice<S>,
        standings: &Standings,
    ) -> Vec<Finding> {
        let mut findings = Vec::new();
        for finding in self.unheld.poll(clock, lattice, standings) {
            let address = finding.head.account;
            if lattice.account(&address).is_some_and(|account| self.clearings.take(clock.now(), account)) {
                findings.push(Finding { serial: next_serial(standings.finding(&address)), ..finding });
            }
        }
        findings
    }

    fn fill_queue<S: BlockStore>(&mut self, clock: &Clock, lattice: &Lattice<S>, standings: &Standings) {
        if self.write_off != *lattice.write_off() {
            self.write_off = lattice.write_off().clone();
            self.queue.extend(self.reviewed.keys());
        }
        self.queue.extend(self.postponed.extract_if(.., |_, until| *until <= clock.now()).map(|(account, _)| account));
        let revision = Revision {
            blocks: lattice.len(),
            checkpoint: lattice.last_checkpoint().0,
            standings: standings.revision(),
        };
        let is_due = |last: Option<(Revision, Duration)>, timer| {
            last.is_none_or(|(seen, at)| seen != revision && clock.expired(timer, at))
        };
        // A payer is cleared with the checkpoint that shows her payee the debt settled.
        let has_checkpoint = self.last_search.is_some_and(|(seen, _)| seen.checkpoint != revision.checkpoint);
        if has_checkpoint || is_due(self.last_search, Timer::StandingSearch) {
            let mut accounts = Vec::from_iter(lattice.accounts_in_question());
            if self.last_search.is_none_or(|(seen, _)| seen.standings != revision.standings) {
                accounts.extend(standings.flagged().filter_map(|address| lattice.enrolled(&address)));
            }
            accounts.retain(|account| self.has_changed(lattice, standings, *account));
            self.queue.extend(accounts);
            self.last_search = Some((revision, clock.now()));
        }
        // What excuses a short send is in other accounts, so no change to the debtor's own shows that it has fallen due.
        if is_due(self.last_sweep, Timer::DebtorSweep) {
            self.queue.extend(lattice.possible_short_debtors());
            self.last_sweep = Some((revision, clock.now()));
        }
    }

    fn has_changed<S: BlockStore>(&self, lattice: &Lattice<S>, standings: &Standings, account: Acct) -> bool {
        let Some(review) = self.reviewed.get(&account) else { return true };
        review.outline != Outline::of(lattice, standings, account)
            || review.awaited_anchors.is_some_and(|anchored| anchored != lattice.anchored(account))
    }

    fn review<S: BlockStore>(
        &mut self,
        clock: &Clock,
        flags: &Flags<S>,
        standings: &Standings,
        account: Acct,
    ) -> Option<Finding> {
        let (lattice, now, finding) = (flags.lattice(), clock.now(), flags.finding(account));
        let is_settled = finding.flag.is_none() && finding.dead_forks.is_empty() || finding.flag > Some(Flag::Arrears);
        let awaited_anchors = if is_settled { None } else { Some(lattice.anchored(account)) };
        self.reviewed.insert(account, Review { outline: Outline::of(lattice, standings, account), awaited_anchors });
        self.postponed.remove(&account);
        let short_since = self.short_since.remove(&account).unwrap_or(now);

        let last = standings.finding(&finding.head.account);
        if !is_news(flags, account, &finding, last) {
            return None;
        }
        if flags.is_only_short(account) && now < short_since + Timer::ShortArrearsGrace.period() {
            self.short_since.insert(account, short_since);
            self.postponed.insert(account, short_since + Timer::ShortArrearsGrace.period());
            return None;
        }
        // At one checkpoint a bad standing beats a good one, and a ledger that was restored may not have got that far.
        let would_lose = last.is_some_and(|last| (last.checkpoint, last.flag) > (finding.checkpoint, finding.flag));
        let is_worse = finding.flag > last.and_then(|last| last.flag);
        if would_lose || !is_worse && !self.clearings.take(now, account) {
            self.postponed.insert(account, now + Timer::DebtorSweep.period());
            return None;
        }
        Some(Finding { serial: next_serial(last), ..finding })
    }
}

fn next_serial(last: Option<&Finding>) -> u32 {
    last.map_or(0, |last| last.serial.saturating_add(1))
}

/// Whether a finding tells light wallets anything that the last standing does not.
fn is_news(flags: &Flags<impl BlockStore>, account: Acct, finding: &Finding, last: Option<&Finding>) -> bool {
    let lattice = flags.lattice();
    // The next checkpoints decide the fork, and until then its proof speaks for itself.
    if finding.flag == Some(Flag::Conflict) {
        return false;
    }
    let Some(last) = last else { return finding.flag.is_some() || finding.is_forked };
    // Only a ledger that has lost blocks lacks a loser or a fork that it knew, or finds a cheat or a closed account any better.
    let lacks_loser = last.unpaid.as_ref().is_some_and(|send| lattice.find(send).is_none());
    let has_lost_blocks = lacks_loser || last.is_forked && !finding.is_forked || last.flag > Some(Flag::Arrears);
    if finding.flag < last.flag && has_lost_blocks {
        return false;
    }
    if finding.flag != last.flag || finding.is_forked && !last.is_forked {
        return true;
    }
    if finding.flag.is_some() {
        // The standing must go on naming a send that is owed.
        let is_owed = |send: &BlockId| lattice.find(send).is_none_or(|at| flags.debts().owing(at).owed > 0);
        return finding.unpaid.is_some()
            && finding.unpaid != last.unpaid
            && !last.unpaid.as_deref().is_some_and(is_owed);
    }
    let mut conflicts = lattice.forks(account).into_iter().map(|(parent, _)| Conflict::After(lattice.id(parent)));
    conflicts.any(|conflict| finding.clears(&conflict) && !last.clears(&conflict))
}
