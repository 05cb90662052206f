//! Orders of events that chance would seldom bring about. A seed of [`SCENES`] stages one, among its other faults.

use std::time::Duration;

use crate::plan::Plan;
use crate::world::World;
use crate::{Checked, Event};

/// Each scene has so many seeds, from its number in [`SCENES`].
const SEEDS: u64 = 100_000_000;

/// The first seed of each scene.
pub const SCENES: [(u64, Scene); 8] = [
    (2_000_000_000, Scene::BriefAnswer),
    (2_100_000_000, Scene::DamageWhileWiped),
    (2_200_000_000, Scene::FullWitness),
    (2_300_000_000, Scene::SlowChecks),
    (2_400_000_000, Scene::ForksAtTwoLedgers),
    (2_500_000_000, Scene::RestartsOnConfirmedMoney),
    (2_900_000_000, Scene::CrowdAtStaleKiosk),
    (3_000_000_000, Scene::NamedOnOldDisk),
];

/// The parts in the scenes of a lost disk. Its owner is the last wallet.
const GATEWAY: usize = 0;
const INFORMER: usize = 1;
const STRANGER: usize = 2;
const KIOSK: usize = 2;

/// What is staged.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Scene {
    /// A wallet on an old disk hears of its later block from a node that has no signature of it, and at once leaves for a
    /// stranger who knows no better than that disk.
    BriefAnswer,
    /// A wiped wallet waits for the ledger beside such a stranger, and bits flip on its disk.
    DamageWhileWiped,
    /// A full node is asked for a receipt on a circuit while its disk is full.
    FullWitness,
    /// Routes lead to certified nodes whose answers are held up, and owners keep looking at their pages.
    SlowChecks,
    /// One of two ledger processes anchors a claim of a loser whose rival has to wait, and then loses its disk.
    ForksAtTwoLedgers,
    /// A poor village is cut off, trades on a certified node's word, and its phones keep restarting.
    RestartsOnConfirmedMoney,
    /// A wallet that has lost a block starts in a crowd, beside a certified node that lacks it and whose road then heals.
    CrowdAtStaleKiosk,
    /// An old phone has forked its owner's chain. She comes back on an old disk, beside a stranger who has her winner's name and not its block.
    NamedOnOldDisk,
}

impl Scene {
    pub(crate) fn of(seed: u64) -> Option<Self> {
        SCENES.into_iter().find(|(first, _)| (*first..first + SEEDS).contains(&seed)).map(|(_, scene)| scene)
    }

    /// Whether a plan has the hosts that it needs.
    pub(crate) fn suits(self, plan: &Plan) -> bool {
        let full_wallets = plan.wallets - plan.light_wallets;
        let has_hosts = match self {
            Self::BriefAnswer | Self::DamageWhileWiped => plan.wallets >= 4 && plan.gateways == 1 && full_wallets >= 2,
            Self::FullWitness => plan.light_wallets > 0 && full_wallets >= 2 && plan.certified.contains(&GATEWAY),
            Self::SlowChecks | Self::RestartsOnConfirmedMoney => plan.light_wallets >= 2 && !plan.certified.is_empty(),
            Self::NamedOnOldDisk => {
                let is_honest = plan.liars.is_empty() && !plan.has_forger;
                plan.wallets >= 3 && plan.gateways == 1 && plan.ledgers == 1 && is_honest
            }
            Self::ForksAtTwoLedgers => plan.ledgers == 2 && plan.cheats > 0,
            Self::CrowdAtStaleKiosk => plan.wallets >= 5 && plan.gateways == 1 && plan.certified.contains(&KIOSK),
        };
        has_hosts && plan.wallets <= 8 && !plan.has_long_branch
    }

    pub(crate) fn adapt(self, plan: &mut Plan) {
        plan.scene = Some(self);
        match self {
            Self::BriefAnswer | Self::DamageWhileWiped | Self::CrowdAtStaleKiosk | Self::NamedOnOldDisk => {
                (plan.movements, plan.returns, plan.withholds_receipts) = (0, 0, false);
                (plan.faults, plan.fault_phase) = (plan.faults / 4, Duration::from_secs(60));
            }
            Self::FullWitness => {
                plan.withholds_receipts = true;
                plan.fault_phase = plan.fault_phase.max(Duration::from_secs(30));
            }
            Self::SlowChecks => (plan.page_views, plan.fault_phase) = (100, Duration::from_secs(30)),
            Self::ForksAtTwoLedgers => (plan.faults, plan.fault_phase) = (plan.faults / 4, Duration::from_secs(40)),
            Self::RestartsOnConfirmedMoney => {
                (plan.poverty, plan.bursts, plan.config.proof_bytes) = (70, plan.bursts + 20, 1200);
                (plan.faults, plan.fault_phase) = (plan.faults / 4, Duration::from_secs(45));
            }
        }
    }
}

impl World {
    pub fn stage(&mut self, scene: Scene) {
        let owner = self.plan.wallets - 1;
        match scene {
            Scene::BriefAnswer => self.stage_brief_answer(owner),
            Scene::CrowdAtStaleKiosk => self.stage_stale_kiosk(owner),
            Scene::NamedOnOldDisk => self.stage_named_place(owner),
            Scene::DamageWhileWiped => {
                self.isolate(STRANGER);
                self.at_second(8, move |world| {
                    world.move_beside(owner, STRANGER);
                    world.order_for_next_start(owner);
                    world.wipe(owner)
                });
                self.at_second(18, move |world| world.flip_bit(owner));
                self.at_second(28, move |world| world.flip_bit(owner));
            }
            Scene::FullWitness => {
                let second = self.random.within(3..=10);
                self.at_second(second, |world| {
                    let witness = world.parted_witness().expect("the plan suits the scene");
                    world.hosts[witness].disk.set_room(Some(0));
                    Ok(())
                });
            }
            Scene::SlowChecks => {
                for host in self.plan.certified.clone() {
                    self.at_second(8, move |world| world.congest(host));
                }
            }
            Scene::ForksAtTwoLedgers => {
                self.at_second(12, Self::claim_loser_of_waiting_rival);
                self.at_second(24, Self::claim_loser_of_waiting_rival);
            }
            Scene::RestartsOnConfirmedMoney => {
                (0..self.plan.gateways).for_each(|gateway| self.cut_uplinks(gateway));
                for second in [20, 25, 30, 35, 40] {
                    let phone = owner - self.random.below(self.plan.light_wallets);
                    self.at_second(second, move |world| world.crash(phone));
                }
            }
        }
    }

    fn stage_brief_answer(&mut self, owner: usize) {
        self.isolate(STRANGER);
        self.isolate(INFORMER);
        self.move_beside(owner, GATEWAY);
        if self.random.percent(50) {
            self.at_second(2, Self::rotate_ledger_key);
        }
        self.at_second(3, move |world| {
            world.on(owner, Duration::ZERO, move |world| world.pay_when_ready(owner));
            Ok(())
        });
        // Her payment is settled by now, and so travels without its signature.
        self.at_second(20, |world| {
            world.move_beside(INFORMER, GATEWAY);
            Ok(())
        });
        self.at_second(28, move |world| {
            world.hosts[owner].backups.truncate(1);
            world.roll_back(owner)?;
            world.isolate(INFORMER);
            world.move_beside(owner, INFORMER);
            world.congest(owner)?;
            world.leave_once_answered(owner)
        });
    }

    fn stage_stale_kiosk(&mut self, owner: usize) {
        let neighbour = owner - 1;
        self.isolate(KIOSK);
        self.move_beside(neighbour, KIOSK);
        self.move_beside(INFORMER, GATEWAY);
        self.move_beside(owner, GATEWAY);
        self.at_second(3, move |world| {
            world.on(owner, Duration::ZERO, move |world| world.pay_when_ready(owner));
            Ok(())
        });
        self.at_second(22, move |world| {
            world.hosts[owner].backups.truncate(1);
            world.order_for_next_start(owner);
            if world.random.percent(50) {
                world.wipe(owner)?;
            } else {
                world.roll_back(owner)?;
            }
            world.move_beside(owner, KIOSK);
            world.come_into_range([owner, neighbour]);
            world.crash(neighbour)
        });
        let healed = self.random.within(22..=36);
        self.at_second(healed, |world| {
            world.come_into_range([INFORMER, KIOSK]);
            if world.random.percent(70) { world.congest(INFORMER) } else { Ok(()) }
        });
    }

    fn leave_once_answered(&mut self, owner: usize) -> Checked {
        let is_answered = self.hosts[owner].process.is_some() && !self.is_unaware_of_old_disk(owner);
        self.after(Duration::from_millis(50), move |world| {
            if world.is_healed {
                return Ok(());
            }
            if !is_answered {
                return world.leave_once_answered(owner);
            }
            world.coverage.note(Event::LeftAfterAnswer);
            world.move_beside(owner, STRANGER);
            if world.random.percent(50) {
                world.order_for_next_start(owner);
                return world.crash(owner);
            }
            world.on(owner, Duration::ZERO, move |world| world.pay_when_ready(owner));
            Ok(())
        });
        Ok(())
    }

    pub fn order_for_next_start(&mut self, host: usize) {
        if self.hosts[host].process.is_some() {
            let order = self.new_order(host);
            self.hosts[host].unanswered.push(order);
        }
    }

    pub fn at_second(&mut self, second: u64, event: impl FnOnce(&mut Self) -> Checked + 'static) {
        self.after(Duration::from_secs(second), event);
    }
}
