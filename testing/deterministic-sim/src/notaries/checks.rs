//! What must hold at every step, and what must happen once the faults have ended.

use std::rc::Rc;
use std::time::Duration;

use kestrel_lattice::{Checkpoint, Signature};
use kestrel_ledger::State;

use super::{NOTARIES, World, index_of};
use crate::Checked;

const QUORUM: usize = 3;
/// Enough for a pause to end, a start to listen, and a whole history to be fetched.
const RECOVERY: Duration = Duration::from_secs(30);
const FINAL_AFTER_A_START: Duration = Duration::from_secs(15);
const LOOK_EVERY: Duration = Duration::from_millis(250);

#[derive(Default)]
pub struct Oracle {
    /// Every checkpoint that any database has had, with when it first did.
    pub committed: Vec<(Checkpoint, Duration)>,
    /// By notary, each record that it has had on its disk since the last of those was committed.
    records: [Vec<Rc<[u8]>>; NOTARIES],
}

impl Oracle {
    pub fn checkpoint(&self, number: u64) -> Option<&Checkpoint> {
        Some(&self.committed.get(number as usize - 1)?.0)
    }

    pub fn note_saved(&mut self, notary: usize, record: Option<Rc<[u8]>>) {
        if self.records[notary].last() != record.as_ref() {
            self.records[notary].extend(record);
        }
    }

    /// How many notaries have had this checkpoint on their disks, without its signature.
    fn storers(&self, checkpoint: &Checkpoint) -> usize {
        let unsigned = Checkpoint { signature: Signature::default(), ..checkpoint.clone() };
        let bytes = postcard::to_stdvec(&unsigned).expect("plain data always serialises");
        let has_it = |record: &Rc<[u8]>| record.windows(bytes.len()).any(|window| window == bytes);
        self.records.iter().filter(|records| records.iter().any(has_it)).count()
    }
}

/// Safety.
impl World {
    pub(super) fn check_commit(&mut self, machine: usize, checkpoint: &Checkpoint) -> Checked {
        let number = checkpoint.number;
        if let Some(earlier) = self.oracle.checkpoint(number) {
            ensure!(earlier == checkpoint, "ledger {machine} commits a second checkpoint {number}");
            return Ok(());
        }
        trace!(self, "ledger {machine} commits checkpoint {number}");
        let storers = self.oracle.storers(checkpoint);
        ensure!(
            storers >= QUORUM,
            "ledger {machine} commits checkpoint {number}, which {storers} notaries have stored"
        );
        self.oracle.committed.push((checkpoint.clone(), self.now));
        self.oracle.records = Default::default();
        Ok(())
    }

    pub(super) fn check_process(&self, machine: usize) -> Checked {
        let process = self.machines[machine].process.as_ref().expect("the ledger is running");
        let (report, (counted, hash)) = (process.settlement.report(), process.lattice.last_checkpoint());
        ensure!(!matches!(report.state, State::Equivocation(_)), "ledger {machine} is in {:?}", report.state);
        let confirmed = &process.questions[..report.confirmed_questions.unwrap_or(0) as usize];
        let Some(committed_when_asked) = confirmed.last() else { return Ok(()) };
        let is_committed = |checkpoint: &Checkpoint| checkpoint.hash(&self.fixture.network) == hash;
        ensure!(
            counted == 0 || self.oracle.checkpoint(counted).is_some_and(is_committed),
            "ledger {machine} has released a checkpoint {counted} that no database has"
        );
        ensure!(
            counted as usize >= *committed_when_asked,
            "ledger {machine} would tell a wallet where its chain ends, and lacks checkpoint {}",
            counted + 1
        );
        Ok(())
    }
}

/// Liveness. Each step begins when the one before has been met.
impl World {
    pub(super) fn expect_recovery(&mut self) -> Checked {
        let has_recovered = |world: &Self| {
            let released = world.oracle.committed.len();
            world.is_all_final()
                && (0..world.machines.len()).all(|machine| world.has_only_whole_notaries(machine))
                && world
                    .roster
                    .latest
                    .members()
                    .all(|member| world.notaries[index_of(member)].disk.entries() == released)
        };
        self.expect("all is final and on every notary", self.now + RECOVERY, has_recovered, Self::expect_restart)
    }

    fn expect_restart(&mut self) -> Checked {
        trace!(self, "THE LEDGERS RESTART, WITH ONE NOTARY DEAD");
        let (dead, appointed) = (self.appointed_notary(), Vec::from_iter(self.roster.latest.members().map(index_of)));
        for notary in (0..NOTARIES).filter(|notary| *notary == dead || !appointed.contains(notary)) {
            self.notaries[notary].process = None;
        }
        for machine in 0..self.machines.len() {
            self.machines[machine].process = None;
            self.start_ledger(machine);
        }
        self.mesh.pay(&self.fixture.network, 0, 1, 1);
        self.expect("a new payment is final", self.now + FINAL_AFTER_A_START, Self::is_all_final, Self::expect_halt)
    }

    fn expect_halt(&mut self) -> Checked {
        trace!(self, "A SECOND NOTARY DIES");
        let second = self.notaries.iter_mut().find(|notary| notary.process.is_some());
        second.expect("three notaries run").process = None;
        self.mesh.pay(&self.fixture.network, 0, 1, 2);
        let all_say_so = |world: &Self| {
            let mut reports = world.machines.iter().flat_map(|it| &it.process).map(|it| it.settlement.report());
            reports.all(|report| report.state == State::Listening && report.awaits_notaries())
        };
        self.expect("the ledger says that it waits", self.now + Duration::from_secs(5), all_say_so, |world| {
            world.events.clear();
            Ok(())
        })
    }

    fn expect(
        &mut self,
        what: &'static str,
        deadline: Duration,
        is_met: fn(&Self) -> bool,
        next: fn(&mut Self) -> Checked,
    ) -> Checked {
        if is_met(self) {
            return next(self);
        }
        if self.now >= deadline {
            for process in self.machines.iter().flat_map(|machine| &machine.process) {
                let (held, provisional) = (process.lattice.len(), process.lattice.provisional());
                trace!(self, "{provisional} of {held} blocks are provisional at {:#?}", process.settlement.report());
            }
        }
        ensure!(self.now < deadline, "it is still not so that {what}");
        self.after(LOOK_EVERY, move |world| world.expect(what, deadline, is_met, next));
        Ok(())
    }

    fn is_all_final(&self) -> bool {
        let mut lattices = self.machines.iter().flat_map(|machine| &machine.process).map(|process| &process.lattice);
        lattices.all(|lattice| lattice.len() as usize == self.mesh.blocks.len() && lattice.provisional() == 0)
    }

    /// Whether this ledger uses just the agency's latest notaries, and says that none lacks an entry.
    pub(super) fn has_only_whole_notaries(&self, machine: usize) -> bool {
        let Some(process) = &self.machines[machine].process else { return false };
        let notaries = process.settlement.report().notaries;
        notaries.iter().map(|notary| notary.address).eq(self.roster.latest.members().map(|member| member.address))
            && notaries.iter().all(|notary| notary.is_in_force && notary.missing_entries == Some(0))
    }
}
