//! What the seeds of [`crate::ROLL_UP_SEEDS`] stage. One account pays all the time, so that the ledger signs some hundreds of
//! checkpoints while two full nodes are away. One of those then meets the gateway, and the faults begin while it has a gap.

use std::time::Duration;

use kestrel_lattice::RollUp;
use kestrel_sync::Config;

use crate::plan::Plan;
use crate::world::World;
use crate::{Checked, Event};

const GATEWAY: usize = 0;
/// The two are away for so many checkpoints. The feed would bring them fewer.
const AWAY: u64 = 280;

impl Plan {
    /// Whether two of its full nodes are no gateways, and the simulation has the key of an account.
    pub(crate) fn suits_roll_ups(&self) -> bool {
        let has_hosts = self.wallets - self.light_wallets >= self.gateways + 2 && self.cheats > 0;
        let is_small = self.wallets <= 5 && self.gateways == 1 && self.ledgers == 1 && !self.has_long_branch;
        has_hosts && is_small && self.liars.is_empty() && !self.has_forger && !self.agency_cheats
    }

    pub(crate) fn adapt_to_roll_ups(&mut self) {
        (self.has_roll_ups, self.accomplices) = (true, 2);
        self.config.roll_up_checkpoints = RollUp::STEP << (self.bursts % 3);
        self.config.large_blocks = self.config.large_blocks.max(50);
        if self.config.bundle_blocks < 130 {
            self.config.bundle_blocks = Config::DEFAULT.bundle_blocks;
        }
        (self.settings.interval, self.settings.most) = (Duration::from_millis(100), 1);
        self.settings.deadline = Some(Duration::from_millis(500));
        (self.has_reliable_links, self.loss, self.database_failure, self.shortages) = (true, 0, 0, 0);
        (self.poverty, self.movements, self.returns, self.withholds_receipts) = (0, 0, 0, false);
        // Each of these can spoil the roll-up that it falls in.
        (self.attacks, self.closings, self.cheatings) = (0, 0, self.cheatings.min(2));
        (self.key_rotations, self.has_equivocation) = (0, self.faults.is_multiple_of(2));
        (self.faults, self.fault_phase) = (0, Duration::from_secs(70));
    }
}

impl World {
    pub fn stage_roll_ups(&mut self) {
        let first = self.plan.wallets - self.plan.light_wallets - 1;
        [first, first - 1].into_iter().for_each(|host| self.isolate(host));
        self.after(Duration::from_secs(2), move |world| world.pile_up_checkpoints(first, 0));
    }

    /// Whether the ledger's database answers at once, as it must for so many checkpoints.
    pub fn is_piling_up_checkpoints(&self) -> bool {
        self.plan.has_roll_ups && self.oracle.released() < AWAY
    }

    fn pile_up_checkpoints(&mut self, host: usize, mut paid: u64) -> Checked {
        if self.is_healed {
            return Ok(());
        }
        let gateway = self.hosts[GATEWAY].process.as_ref();
        if gateway.is_some_and(|it| it.device.lattice().last_checkpoint().0 >= AWAY) {
            self.after(Duration::from_secs(1), move |world| {
                world.move_beside(host, GATEWAY);
                world.strike_in_gap(host, host - 1)
            });
            return Ok(());
        }
        if self.is_piling_up_checkpoints() && paid < self.oracle.released() + 20 {
            self.pay_cents(10);
            paid += 10;
            if paid == 70 + self.plan.bursts % 8 * 10 {
                self.force_send_whose_money_follows();
            }
        }
        self.after(Duration::from_millis(600), move |world| world.pile_up_checkpoints(host, paid));
        Ok(())
    }

    fn strike_in_gap(&mut self, host: usize, other: usize) -> Checked {
        let lattice = self.hosts[host].process.as_ref().map(|process| process.device.lattice());
        if self.is_healed {
            return Ok(());
        }
        if lattice.is_none_or(|lattice| lattice.missing_checkpoints() == 0) {
            self.after(Duration::from_millis(10), move |world| world.strike_in_gap(host, other));
            return Ok(());
        }
        if self.random.percent(70) {
            // The other node can then get only roll-ups, and nobody can fill them until the faults end.
            self.move_beside(host, other);
        }
        let victim = if self.random.percent(70) { host } else { other };
        self.soon(move |world| if world.random.percent(50) { world.crash(victim) } else { world.crash_soon(victim) });
        if self.random.percent(50) {
            self.soon(|world| {
                world.coverage.note(Event::NewKeyAfterRollUp);
                world.rotate_ledger_key()
            });
        }
        for _ in 0..self.random.within(0..=3) {
            self.soon(Self::fault);
        }
        Ok(())
    }

    fn soon(&mut self, fault: impl FnOnce(&mut Self) -> Checked + 'static) {
        let delay = Duration::from_millis(self.random.skewed(0..=15_000));
        self.after(delay, |world| if world.is_healed { Ok(()) } else { fault(world) });
    }
}
