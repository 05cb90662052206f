//! What goes wrong with ledgers and notaries.

use std::time::Duration;

use kestrel_ledger::{Notary, Roster};

use super::disks::{MemoryDatabase, NotaryDisk};
use super::{NOTARIES, World, index_of, member};
use crate::Checked;

/// Each is given a ledger's machine.
const FAULTS: [fn(&mut World, usize); 10] = [
    World::crash_ledger,
    World::pause_ledger,
    World::put_snapshot_back,
    World::lose_database,
    World::resume_memory_image,
    World::strike_notary_beside_two_ledgers,
    World::kill_two_notaries,
    World::cut_links_to_notaries,
    World::replace_any_notary,
    World::split_brain,
];

impl World {
    pub(super) fn begin_faults(&mut self) -> Checked {
        self.is_calm = false;
        self.take_copies();
        let weights = FAULTS.map(|_| self.random.sometimes(1..=4));
        for _ in 0..self.random.within(2..=24) {
            let delay = self.random.millis(0..=self.fault_phase.as_millis() as u64 - 1);
            self.after(delay, move |world| {
                let machine = world.random.below(world.machines.len());
                if let Some(fault) = world.random.weighted(&weights) {
                    FAULTS[fault](world, machine);
                }
                Ok(())
            });
            // A copy that is only moments old is the worst, since it is at the same number.
            let age = Duration::from_millis(self.random.skewed(1..=5000));
            self.after(delay.saturating_sub(age), |world| {
                world.take_copies();
                Ok(())
            });
        }
        Ok(())
    }

    pub(super) fn heal(&mut self) -> Checked {
        trace!(self, "THE FAULT PHASE ENDS");
        (self.is_calm, self.mesh.is_paying) = (true, false);
        self.mesh.gateways.iter_mut().for_each(|gateway| gateway.cut_off_until = Default::default());
        self.kill_notary(self.forgetful, 1);
        (0..NOTARIES).try_for_each(|notary| self.start_notary(notary))?;
        for machine in 0..self.machines.len() {
            self.machines[machine].cut_off_until = Default::default();
            self.give_roster(machine);
            self.start_ledger(machine);
        }
        self.expect_recovery()
    }

    fn take_copies(&mut self) {
        let machine = self.random.below(self.machines.len());
        self.images.extend(self.take_image(machine));
        let notary = &mut self.notaries[self.forgetful];
        notary.old_disks.push(notary.disk.copy());
    }

    /// The place of one of so many copies, most likely a recent one.
    fn recent(&mut self, copies: usize) -> Option<usize> {
        let newest = copies.checked_sub(1)?;
        Some(newest - self.random.skewed(0..=newest as u64) as usize)
    }

    fn crash_ledger(&mut self, machine: usize) {
        trace!(self, "LEDGER {machine} CRASHES");
        self.machines[machine].process = None;
        let delay = Duration::from_millis(self.random.skewed(10..=3000));
        self.after(delay, move |world| {
            world.start_ledger(machine);
            Ok(())
        });
    }

    fn pause_ledger(&mut self, machine: usize) {
        let until = self.now + self.random.millis(100..=10_000);
        trace!(self, "LEDGER {machine} IS PAUSED until {until:?}");
        if let Some(process) = &mut self.machines[machine].process {
            process.paused_until = until;
        }
    }

    fn put_snapshot_back(&mut self, machine: usize) {
        let Some(image) = self.recent(self.images.len()) else { return };
        self.machines[machine].roster_file = self.images[image].roster_file.clone();
        self.replace_database(machine, self.images[image].database.clone());
        self.strike_notary_as_well("a snapshot");
    }

    fn lose_database(&mut self, machine: usize) {
        let is_shared = self.databases[self.machines[machine].database].is_shared;
        self.replace_database(machine, MemoryDatabase::new(&self.fixture.network, is_shared));
        self.strike_notary_as_well("a lost database");
    }

    /// A second process on a shared database goes on running.
    fn replace_database(&mut self, machine: usize, database: MemoryDatabase) {
        self.crash_ledger(machine);
        self.databases[self.machines[machine].database] = database;
    }

    /// The image may be the other machine's, whose original is then still running.
    fn resume_memory_image(&mut self, machine: usize) {
        let Some(image) = self.recent(self.images.len()) else { return };
        let image = self.images[image].clone();
        if !image.database.is_shared {
            self.databases[self.machines[machine].database] = image.database.clone();
        }
        self.machines[machine].roster_file = image.roster_file.clone();
        self.resume(machine, image);
        self.strike_notary_as_well("a memory image");
    }

    fn strike_notary_beside_two_ledgers(&mut self, _: usize) {
        let running = self.machines.iter().filter(|machine| machine.process.is_some()).count();
        self.strike_notary_as_well(if running == 2 { "two ledgers" } else { "no fault of the ledger" });
    }

    fn strike_notary_as_well(&mut self, ledger_fault: &str) {
        let forgetful = self.forgetful;
        let notary_fault = match self.random.below(4) {
            0 => "sound",
            1 => {
                let notary = self.appointed_notary();
                self.kill_notary(notary, 15_000);
                "dead"
            }
            2 => {
                self.kill_notary(forgetful, 200);
                self.notaries[forgetful].disk = NotaryDisk::default();
                "empty"
            }
            _ => {
                self.kill_notary(forgetful, 200);
                let old = self.recent(self.notaries[forgetful].old_disks.len()).expect("one was taken at the start");
                self.notaries[forgetful].disk = self.notaries[forgetful].old_disks[old].copy();
                "old"
            }
        };
        self.note(format!("{ledger_fault}, with a notary {notary_fault}"));
    }

    fn kill_two_notaries(&mut self, _: usize) {
        for _ in 0..2 {
            let notary = self.appointed_notary();
            self.kill_notary(notary, 10_000);
        }
    }

    pub(super) fn appointed_notary(&mut self) -> usize {
        let members = Vec::from_iter(self.roster.latest.members().map(index_of));
        members[self.random.below(members.len())]
    }

    fn kill_notary(&mut self, notary: usize, longest_ms: u64) {
        trace!(self, "NOTARY {notary} IS KILLED");
        (self.notaries[notary].process, self.notaries[notary].twin) = (None, None);
        let delay = self.random.millis(1..=longest_ms);
        self.after(delay, move |world| if world.is_calm { Ok(()) } else { world.start_notary(notary) });
    }

    /// Each ledger loses another notary, so that their quorums share as little as they can.
    fn cut_links_to_notaries(&mut self, _: usize) {
        for machine in 0..self.machines.len() {
            let (notary, until) = (self.appointed_notary(), self.now + self.random.millis(200..=20_000));
            trace!(self, "LEDGER {machine} IS CUT OFF FROM NOTARY {notary} until {until:?}");
            self.machines[machine].cut_off_until[notary] = until;
        }
    }

    /// Each ledger has a notary to itself, and its own copy of the forgetful one. So all rests on the fourth, which the
    /// agency may replace just then.
    fn split_brain(&mut self, machine: usize) {
        let sound =
            Vec::from_iter(self.roster.latest.members().map(index_of).filter(|notary| *notary != self.forgetful));
        let ([first, second, shared], [_, _]) = (&sound[..], &self.machines[..]) else { return };
        let until = self.now + self.random.millis(2000..=20_000);
        self.machines[0].cut_off_until[*first] = until;
        self.machines[1].cut_off_until[*second] = until;
        let forgetful = &mut self.notaries[self.forgetful];
        forgetful.twin = Notary::open(&self.fixture.network, forgetful.disk.copy()).ok();
        self.note("two ledgers, with a notary cloned");
        if self.random.percent(50) {
            self.replace_notary(machine, *shared);
        }
    }

    fn replace_any_notary(&mut self, machine: usize) {
        let leaver = self.appointed_notary();
        self.replace_notary(machine, leaver);
    }

    /// As the guide says, the agency waits with a second replacement until the first newcomer has every entry.
    fn replace_notary(&mut self, machine: usize, leaver: usize) {
        let newcomer = 3 + self.roster.latest.serial() as usize;
        if newcomer == NOTARIES || newcomer > 4 && !self.has_only_whole_notaries(machine) {
            return;
        }
        let stayers = self.roster.latest.members().filter(|member| index_of(member) != leaver).cloned();
        let members = Vec::from_iter(stayers.chain([member(newcomer)]));
        self.roster.earlier.push(self.roster.latest.clone());
        self.roster.latest =
            Roster::sign(&self.fixture.network, &self.agency, self.roster.latest.serial() + 1, &members)
                .expect("four notaries make a roster");
        self.note(if newcomer == 4 { "a notary is replaced" } else { "a second notary is replaced" });
        self.give_roster(machine);
    }
}
