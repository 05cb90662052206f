//! What the storm does to links, processes and disks, and its end.

use std::time::Duration;

use kestrel_store::MemoryDisk;

use crate::world::World;
use crate::{Checked, Seen};

/// Each is given a host to strike.
pub const FAULTS: [fn(&mut World, usize) -> Checked; 14] = [
    World::partition,
    World::flap,
    World::congest,
    World::pause,
    World::crash,
    World::light_fuse,
    World::fill_disk,
    World::flip_bit,
    World::wipe,
    World::roll_back,
    World::mislead,
    World::black_out,
    World::roll_back_database,
    World::restore_backup,
];

impl World {
    pub fn fault(&mut self) -> Checked {
        let host = self.dice.below(self.plan.honest());
        if self.dice.percent(50) {
            let backup = self.hosts[host].disk.copy();
            self.hosts[host].backups.push(backup);
        }
        let host = self.dice.below(self.plan.honest());
        self.dice.weighted(&self.plan.fault_weights).map_or(Ok(()), |fault| FAULTS[fault](self, host))
    }

    /// Ends the storm. Links that are up stay up, with whatever state the lost messages left them in.
    pub fn heal(&mut self) -> Checked {
        trace!(self, "THE STORM ENDS");
        self.is_calm = true;
        for edge in 0..self.edges.len() {
            if self.edges[edge].is_damaged {
                self.hang_up(edge);
            }
        }
        for host in 0..self.hosts.len() {
            if self.hosts[host].disk.has_failed() {
                self.crash(host)?;
            }
            self.hosts[host].disk.set_room(None);
            self.hosts[host].disk.set_fuse(None);
            self.start(host)?;
        }
        self.expect_agreement();
        Ok(())
    }

    /// Ends a host's process, and half the time its power too. It starts again after a while.
    pub fn crash(&mut self, host: usize) -> Checked {
        let loses_power = self.dice.percent(60);
        self.stop(host, loses_power)
    }

    pub fn stop(&mut self, host: usize, loses_power: bool) -> Checked {
        trace!(self, "{} {}", self.hosts[host].name, if loses_power { "LOSES POWER" } else { "IS KILLED" });
        self.coverage.note(if loses_power { Seen::PowerLoss } else { Seen::Kill });
        self.note_unreleased(host);
        if let Some(keeper) = self.hosts[host].life.take().and_then(|life| life.keeper) {
            self.bury(keeper);
        }
        self.hosts[host].disk.set_fuse(None);
        for edge in 0..self.edges.len() {
            if self.edges[edge].ends.contains(&host) {
                self.hang_up(edge);
            }
        }
        let delay = Duration::from_millis(self.dice.skewed(10..=8000));
        self.after(delay, move |world| world.start(host));
        self.survives(host, |world| {
            if loses_power {
                world.spoil_unsynced(host);
            }
        })
    }

    fn spoil_unsynced(&mut self, host: usize) {
        let Self { dice, coverage, .. } = self;
        self.hosts[host].disk.tamper(|_, bytes, synced| {
            if synced == bytes.len() {
                return;
            }
            let from = synced + dice.below(bytes.len() - synced);
            let to = from + 1 + dice.below(bytes.len() - from);
            let how = dice.below(6);
            match how {
                0 | 1 => bytes.truncate(synced),
                2 => bytes.truncate(from),
                // The disk wrote later sectors first.
                3 => bytes[if dice.percent(50) { synced } else { from }..to].fill(0),
                4 => bytes[from..to].fill_with(|| dice.bytes::<1>()[0]),
                _ => return,
            }
            coverage.note(if how < 2 { Seen::DroppedWrite } else { Seen::TornWrite });
        });
    }

    /// Cuts this host and some others off from the rest, perhaps in one direction only.
    pub fn partition(&mut self, host: usize) -> Checked {
        let share = self.dice.sometimes(30..=60);
        let inside: Vec<bool> = (0..self.hosts.len()).map(|other| other == host || self.dice.percent(share)).collect();
        let mute = self.dice.percent(35).then(|| self.dice.percent(50));
        trace!(self, "PARTITION {inside:?}, in which only these cannot send: {mute:?}");
        self.coverage.note(if mute.is_some() { Seen::OneWay } else { Seen::Partition });
        let lasts = self.dice.millis(200..=20_000);
        for edge in 0..self.edges.len() {
            let sides = self.edges[edge].ends.map(|end| inside[end]);
            for side in (0..2).filter(|side| sides[0] != sides[1] && mute.is_none_or(|mute| mute == sides[*side])) {
                self.edges[edge].cuts[side] += 1;
                self.edges[edge].cut_until[side] = self.edges[edge].cut_until[side].max(self.now + lasts);
                self.after(lasts, move |world| {
                    world.edges[edge].cuts[side] -= 1;
                    Ok(())
                });
            }
        }
        Ok(())
    }

    fn flap(&mut self, _: usize) -> Checked {
        let edge = self.dice.below(self.edges.len());
        for _ in 0..self.dice.within(1..=5) {
            let delay = self.dice.millis(0..=5000).min(self.plan.storm - self.now);
            self.after(delay, move |world| {
                world.coverage.note(Seen::Flap);
                world.hang_up(edge);
                Ok(())
            });
        }
        Ok(())
    }

    fn congest(&mut self, host: usize) -> Checked {
        let until = self.now + self.dice.millis(1000..=20_000);
        trace!(self, "{}'S LINKS ARE CONGESTED until {until:?}", self.hosts[host].name);
        self.coverage.note(Seen::Congestion);
        for edge in self.edges.iter_mut().filter(|edge| edge.ends.contains(&host)) {
            edge.congested_until = edge.congested_until.max(until);
        }
        Ok(())
    }

    /// When it wakes, its clock may say that days have passed.
    fn pause(&mut self, host: usize) -> Checked {
        let (lasts, days) = (self.dice.millis(100..=10_000), self.dice.sometimes(1..=30));
        trace!(self, "{} IS PAUSED for {lasts:?}, and its clock leaps {days} days", self.hosts[host].name);
        let Some(life) = &mut self.hosts[host].life else { return Ok(()) };
        life.paused_until = life.paused_until.max(self.now + lasts);
        self.leap(host, Duration::from_secs(days * 24 * 3600));
        self.coverage.note(Seen::Pause);
        self.coverage.note_if(days > 0, Seen::Leap);
        Ok(())
    }

    /// The host will crash between two of its next few disk operations.
    pub fn light_fuse(&mut self, host: usize) -> Checked {
        if !self.hosts[host].disk.has_failed() {
            self.hosts[host].disk.set_fuse(Some(self.dice.skewed(0..=12) as u32));
        }
        Ok(())
    }

    fn fill_disk(&mut self, host: usize) -> Checked {
        trace!(self, "{}'S DISK IS NEARLY FULL", self.hosts[host].name);
        self.hosts[host].disk.set_room(Some(self.dice.skewed(0..=4000) as usize));
        let lasts = self.dice.millis(500..=12_000);
        self.after(lasts, move |world| {
            world.hosts[host].disk.set_room(None);
            Ok(())
        });
        Ok(())
    }

    fn black_out(&mut self, _: usize) -> Checked {
        (0..self.plan.honest()).try_for_each(|host| self.stop(host, true))
    }

    fn flip_bit(&mut self, host: usize) -> Checked {
        self.destroy(host, Seen::FlippedBit, |world| {
            world.hosts[host].has_rotted = true;
            let (disk, mut size) = (&world.hosts[host].disk, 0);
            disk.tamper(|_, bytes, _| size += bytes.len());
            let (mut at, bit) = (world.dice.below(size.max(1)), 1 << world.dice.below(8));
            disk.tamper(|_, bytes, _| {
                bytes.get_mut(at).into_iter().for_each(|byte| *byte ^= bit);
                at = at.wrapping_sub(bytes.len());
            });
        })
    }

    pub fn wipe(&mut self, host: usize) -> Checked {
        self.destroy(host, Seen::Wipe, |world| world.hosts[host].disk = MemoryDisk::default())
    }

    fn roll_back(&mut self, host: usize) -> Checked {
        let Some(backup) = self.dice.pick(&self.hosts[host].backups).map(MemoryDisk::copy) else { return Ok(()) };
        backup.set_room(None);
        backup.set_fuse(None);
        self.destroy(host, Seen::OldDisk, |world| world.hosts[host].disk = backup)
    }

    /// The worst case for a wallet: its disk is old, so is a neighbour's, and those who know better are slow to tell.
    fn mislead(&mut self, _: usize) -> Checked {
        let edge = self.dice.below(self.edges.len());
        for host in self.edges[edge].ends {
            if host < self.plan.honest() {
                self.congest(host)?;
                self.roll_back(host)?;
            }
        }
        Ok(())
    }

    /// Stops a host, and takes from its disk what was durable.
    fn destroy(&mut self, host: usize, kind: Seen, damage: impl FnOnce(&mut Self)) -> Checked {
        if (self.is_ledger(host) || self.last_copy == Some(host)) && !self.database_is_whole() {
            return Ok(());
        }
        self.crash(host)?;
        trace!(self, "{}'S DISK: {kind:?}", self.hosts[host].name);
        self.coverage.note(kind);
        self.forgets(host, damage);
        Ok(())
    }
}
