//! A catchment whose devices share their processors comes back by itself after they have been short of time.

use kestrel_wallet::Check;

use super::map::GATEWAY;
use super::{Catchment, Settings};
use crate::rig::{LEDGER, Mesh};

/// The peak takes about half of these cores, and three times the few.
const ENOUGH_CORES: f64 = 0.6;
const FEW_CORES: f64 = 0.1;

impl Catchment {
    /// People pay for so long.
    fn trade_on(&mut self, cores: f64, seconds: usize) {
        self.mesh.processors.get_or_insert_default().cores = cores;
        self.trade(self.settings.rate, seconds, |_, _| {});
    }

    /// How many of the first so many payments are not final on both their phones.
    fn open_among(&self, first: usize) -> usize {
        self.payments[..first].iter().filter(|payment| payment.times[3].is_none()).count()
    }

    fn assert_nothing_is_claimed_unchecked(&self) {
        for payment in self.payments.iter().filter(|it| self.mesh[it.payee].light_wallet().is_some()) {
            if let Some(id) = payment.id.filter(|id| self.mesh.is_claimed(payment.payee, id)) {
                assert!(self.mesh.is_final(payment.payee, &id) || self.mesh.check(payment.payee, &id) == Check::Passed);
            }
        }
    }
}

/// Returns how many of the payments that were ordered meanwhile are not final so long after the cores have come back.
fn open_after_starving(seed: usize, seconds: usize) -> usize {
    let (villages, full_nodes, certified, rate, elsewhere) = (4, 10, 50, 60, 1);
    let settings = Settings { villages, full_nodes, certified, rate, elsewhere, seconds: 0, idle_seconds: 0, seed };
    let mut catchment = Catchment::new(settings);
    catchment.trade(0, 60, |_, _| {});
    catchment.trade_on(ENOUGH_CORES, 30);

    catchment.trade_on(FEW_CORES, 90);
    catchment.assert_nothing_is_claimed_unchecked();
    catchment.mesh.cut(LEDGER, GATEWAY);
    catchment.trade_on(FEW_CORES, 30);
    catchment.mesh.join(LEDGER, GATEWAY);
    let phones = Vec::from_iter((GATEWAY + 1..catchment.map.kinds.len()).step_by(20));
    catchment.restart(&phones, 30, rate, Mesh::cut_power);
    catchment.trade_on(FEW_CORES, 150);
    let ordered = catchment.payments.len();
    assert!(catchment.open_among(ordered) > ordered / 3, "the catchment was never overloaded");

    catchment.trade_on(ENOUGH_CORES, seconds);
    catchment.mesh.assert_nobody_cheated();
    catchment.open_among(ordered)
}

#[test]
fn a_catchment_recovers_after_being_starved_cut_off_and_restarted() {
    assert_eq!(open_after_starving(1, 150), 0, "some payments are still not final");
}

/// See docs/known-issues.md.
#[test]
#[should_panic(expected = "some payments are still not final")]
fn a_starved_catchments_late_payments_are_final_within_a_minute() {
    assert_eq!(open_after_starving(4, 60), 0, "some payments are still not final");
}
