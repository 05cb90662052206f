//! What a lost disk took is "not known", and never a default, whichever disks a stall loses and whenever she does.

use std::collections::BTreeSet;

use kestrel_device::Lookup;
use kestrel_lattice::{BlockId, Body, Verdict};
use kestrel_store::MemoryDisk;
use kestrel_wallet::page::Limit;
use kestrel_wallet::{Order, Refusal};

use crate::rig::{BALANCE, Dice, LEDGER, MINUTE, Mesh};

const GATEWAY: usize = 1;
const STALL: usize = 2;
const STEPS: usize = 5;
/// Each step has a cheat of its own, since a flagged payer's money is not claimed.
const FIRST_CHEAT: usize = 3;
/// These two accounts have no device.
const PAUPER: usize = FIRST_CHEAT + STEPS;
const SINK: usize = PAUPER + 1;

/// A stall, and what has really happened to her.
struct Stall {
    mesh: Mesh,
    dice: Dice,
    old_disk: MemoryDisk,
    has_lost_disk: bool,
    /// The cents of the sales that she has served and lost.
    served: u64,
    /// Those of the payments that came already rejected.
    refused: u64,
    /// One for each order of hers.
    sends: BTreeSet<BlockId>,
}

impl Stall {
    fn new(seed: u64) -> Self {
        let mut mesh = Mesh::new(&format!("LG{}{}", ["l", "F"][seed as usize % 2], "F".repeat(STEPS)));
        mesh.town.send(PAUPER, SINK, BALANCE);
        mesh.publish_to(LEDGER);
        mesh.join(LEDGER, GATEWAY);
        let (dice, old_disk, sends) = (Dice::new(seed), mesh.backup(STALL), BTreeSet::new());
        Self { mesh, dice, old_disk, has_lost_disk: false, served: 0, refused: 0, sends }
    }

    /// The cheat has spent all his money in town, and she is cut off.
    fn serve(&mut self, cheat: usize, cents: u64) -> BlockId {
        let mesh = &mut self.mesh;
        mesh.town.send(cheat, SINK, BALANCE);
        mesh.publish_to(LEDGER);
        mesh.join(cheat, STALL);
        mesh.wait(10);
        let sale = mesh.pay(cheat, STALL, cents);
        mesh.within(200, |mesh| mesh.is_claimed(STALL, &sale));
        mesh.wait(5);
        self.served += cents;
        sale
    }

    fn refuse(&mut self, cents: u64) -> BlockId {
        let minute = self.dice.roll(2..2 * MINUTE as usize) as u32;
        let send = self.mesh.town.sign(PAUPER, Body::send(self.mesh.address(STALL), cents.try_into().unwrap(), minute));
        self.mesh.publish_to(LEDGER);
        self.refused += cents;
        send
    }

    /// All her orders have one price and one minute.
    fn order(&mut self) {
        let order = self.mesh.order(GATEWAY, 1);
        let send = pay_another(&mut self.mesh, &order);
        assert!(self.sends.insert(send), "two orders have one payment");
        self.mesh.within(30, |mesh| mesh.is_final(STALL, &send));
    }

    fn draw_fault(&mut self) {
        let disk = match self.dice.roll(0..6) {
            0 => return,
            1 => return self.old_disk = self.mesh.backup(STALL),
            2 | 3 => return self.mesh.cut_power(STALL),
            4 => self.old_disk.copy(),
            _ => MemoryDisk::default(),
        };
        self.mesh.start_from(STALL, disk);
        self.has_lost_disk = true;
    }

    fn go_to_town(&mut self) {
        self.mesh.cut_off(STALL);
        self.mesh.join(GATEWAY, STALL);
        for _ in 0..90 {
            for send in &self.sends {
                assert_ne!(self.mesh[STALL].look_up_payment(send), Lookup::Absent, "she denies her own payment");
            }
            self.mesh.wait(1);
        }
    }

    fn check_losses(&mut self) {
        while !self.mesh[STALL].review_history() {}
        let money = self.mesh[STALL].page(Limit { cents: BALANCE, written_off: 0 }).summary().money.unwrap();
        let (counted, Self { served, refused, .. }) = (money.lost + money.may_have_lost, &*self);
        let state = format!("{money:?}, with {served} served and {refused} refused");
        assert!(money.lost <= *served && counted <= served + refused, "a loss is invented: {state}");
        assert!(counted >= *served && money.at_risk >= counted, "a loss is forgotten: {state}");
        assert!(self.has_lost_disk || money.may_have_lost == 0, "she guesses with no lost disk: {state}");
    }
}

/// Pays an order that its client knows to be a new one.
fn pay_another(mesh: &mut Mesh, order: &Order) -> BlockId {
    match mesh.submit(STALL, order) {
        Err(Refusal::MaybePaid(earlier)) => {
            mesh.within(10, |mesh| mesh[STALL].pay_distinct(order, Some(earlier)).is_ok());
            mesh[STALL].pay(order).unwrap()
        }
        paid => paid.unwrap(),
    }
}

#[test]
fn no_lost_disk_hides_a_loss_invents_one_or_denies_her_own_payment() {
    for seed in 0..24 {
        let mut stall = Stall::new(seed);
        for cheat in FIRST_CHEAT..FIRST_CHEAT + STEPS {
            println!("seed {seed}, step {}", cheat - FIRST_CHEAT);
            stall.mesh.cut_off(STALL);
            let cents = stall.dice.roll(1..100) as u64;
            let send = if stall.dice.roll(0..3) == 0 { stall.refuse(cents) } else { stall.serve(cheat, cents) };
            stall.draw_fault();
            stall.mesh.cut_off(cheat);
            stall.mesh.join(cheat, GATEWAY);
            let is_rejected = |verdict| matches!(verdict, Some(Verdict::Lost | Verdict::Unfunded));
            stall.mesh.within(30, |mesh| is_rejected(mesh.verdict(GATEWAY, &send)));
            stall.go_to_town();
            stall.mesh.cut_off(cheat);
            stall.check_losses();

            stall.order();
            stall.draw_fault();
            stall.go_to_town();
            stall.check_losses();
        }
    }
}

/// Her first payment never leaves the disk that she loses, so the second follows the same block.
#[test]
fn an_old_disk_never_signs_a_lost_disks_payment_for_another_order() {
    for seed in 0..12 {
        let mut stall = Stall::new(seed);
        stall.go_to_town();
        for _ in 0..stall.dice.roll(0..3) {
            stall.order();
        }
        let disks = [stall.mesh.backup(STALL), MemoryDisk::default()];
        let mut unheard = BTreeSet::new();
        for _ in 0..3 {
            let order = stall.mesh.order(GATEWAY, 1);
            assert!(unheard.insert(pay_another(&mut stall.mesh, &order)), "two orders have one payment");
            stall.mesh.start_from(STALL, disks[stall.dice.roll(0..2)].copy());
            stall.go_to_town();
        }
    }
}
