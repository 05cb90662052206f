//! The phases that take the mesh beyond its ordinary day.

use std::time::Duration;

use super::map::GATEWAY;
use super::{Catchment, Payment, TICKS_A_SECOND, print_times, village_of};
use crate::rig::LEDGER;

/// Payments a second in a valley that has no gateway.
const VALLEY_RATE: usize = 12;
const ROAD_RATE: u32 = 20_000;
const WINDOW_SECONDS: usize = 30;

impl Catchment {
    /// The gateway loses its uplink, and the villages trade hard. Then the uplink returns.
    pub(super) fn trade_in_valley(&mut self) {
        self.mesh.cut(LEDGER, GATEWAY);
        self.trade(0, 60, |_, _| {});
        self.tally.take();
        let (began, mut claimed) = (self.mesh.now, Vec::new());
        self.trade(0, self.settings.seconds, |this, tick| {
            let due = |ticks| ticks * VALLEY_RATE / TICKS_A_SECOND;
            (due(tick)..due(tick + 1)).for_each(|_| this.draw_payment());
            claimed.extend(this.payments.extract_if(.., |payment| payment.times[..3].iter().all(Option::is_some)));
        });
        let mut radio = Vec::from_iter(self.tally.borrow().by_phone.values().copied());
        radio.sort();
        let [median, p99] = [50, 99].map(|percent| radio[radio.len() * percent / 100] as f64 / 1e6);
        let scale = 1200.0 / self.settings.seconds as f64;
        self.trade(0, 30, |_, _| {});
        self.payments.append(&mut claimed);
        self.print("valley", began);
        let far = self.payments.iter().filter(|it| village_of(it.payer) != village_of(it.payee));
        print_times("told in another village", far.map(|it| Some(it.times[1]? - it.ordered_at)));
        println!("MB sent and heard in 20 minutes: median phone {:.1}, p99 {:.1}", median * scale, p99 * scale);
        self.end_outage();
    }

    /// Runs until the backlog is final on its phones and on every full node.
    fn end_outage(&mut self) {
        let began = self.mesh.now;
        self.mesh.join(LEDGER, GATEWAY);
        for _ in 0..8 {
            let window_began = self.mesh.now;
            self.trade(0, WINDOW_SECONDS, |this, _| this.payments.retain(|payment| payment.times[3].is_none()));
            let open = std::mem::take(&mut self.payments);
            self.print("after the outage", window_began);
            let lattices = (0..self.map.kinds.len()).filter_map(|node| self.mesh[node].lattice_if_full());
            let checkpoints = Vec::from_iter(lattices.map(|lattice| lattice.last_checkpoint().0));
            println!("after {:?}: {} not final, full nodes at {checkpoints:?}", self.mesh.now - began, open.len());
            if open.is_empty() && checkpoints.iter().all(|number| *number == checkpoints[LEDGER]) {
                return;
            }
            self.payments = open;
        }
    }

    /// For a while people pay so many times as often as at the peak, and the roads carry such a part of their bytes. The peak goes on.
    pub(super) fn overload(&mut self, load: usize, slowdown: u32) {
        let (rate, began) = (self.settings.rate, self.mesh.now);
        self.map.roads.iter().for_each(|(near, far)| self.mesh.limit_rate(*near, *far, ROAD_RATE / slowdown));
        self.trade(load * rate, self.settings.seconds, |_, _| {});
        self.print("while overloaded", began);
        self.map.roads.iter().for_each(|(near, far)| self.mesh.speed_up(*near, *far, slowdown));
        for window in 1..=6 {
            let began = self.mesh.now;
            self.trade(rate, WINDOW_SECONDS, |_, _| {});
            let is_late =
                |it: &&Payment| it.times[3].is_none() && it.ordered_at + Duration::from_secs(15) < self.mesh.now;
            let (late, tally) = (self.payments.iter().filter(is_late).count(), self.tally.take());
            let busiest =
                tally.by_road.values().max().copied().unwrap_or(0) as f64 / (self.mesh.now - began).as_secs_f64();
            let a_phone = tally.by_phone.values().sum::<usize>() / tally.by_phone.len() / WINDOW_SECONDS;
            println!(
                "after {} s: {late} not final in 15 s, busiest road link {busiest:.0} B/s, a phone {a_phone} B/s",
                window * WINDOW_SECONDS
            );
        }
        self.payments.clear();
    }
}
