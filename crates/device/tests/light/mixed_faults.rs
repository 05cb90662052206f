//! Orders and retries among random faults of the payer's disk, changes of her role, overrules and a new ledger key.

use std::collections::BTreeSet;

use kestrel_device::Device;
use kestrel_lattice::{BlockId, Body};
use kestrel_store::MemoryDisk;
use kestrel_sync::Config;
use kestrel_wallet::Order;

use super::ledger_key::replace_ledger;
use crate::rig::{Dice, LEDGER, Mesh};

const GATEWAY: usize = 1;
const WALLET: usize = 2;
const NEIGHBOUR: usize = 3;
/// These have no device.
const SHOP: usize = 4;
const CUSTOMER: usize = 5;

struct Trial {
    mesh: Mesh,
    dice: Dice,
    /// Each has its own amount.
    orders: Vec<Order>,
    incomes: Vec<BlockId>,
    /// Her device's kind now, as the rig names it.
    kind: char,
    backups: Vec<(char, MemoryDisk)>,
}

impl Trial {
    fn new(seed: u64) -> Self {
        let (mut mesh, mut dice) = (Mesh::new("LGll"), Dice::new(seed));
        let (light_tail_blocks, light_page_blocks) = (dice.roll(1..5) as u16, dice.roll(1..6) as u16);
        let mut config = Config { light_tail_blocks, light_page_blocks, ..Config::DEFAULT };
        if seed.is_multiple_of(2) {
            (config.light_slack_bytes, config.light_carried_bytes) = (3000, 0);
        }
        mesh.configure(WALLET, config);
        mesh.redials = true;
        mesh.chain(&[LEDGER, GATEWAY, WALLET]);
        let backups = vec![('l', mesh.backup(WALLET))];
        Self { mesh, dice, orders: Vec::new(), incomes: Vec::new(), kind: 'l', backups }
    }

    fn step(&mut self) {
        match self.dice.roll(0..22) {
            0..=5 => (0..self.dice.roll(1..4)).for_each(|_| self.order()),
            6..=8 => self.retry_all(),
            9 | 10 => {
                self.incomes.push(self.mesh.town.send(CUSTOMER, WALLET, 3));
                self.mesh.publish_to(GATEWAY);
            }
            11 | 12 => self.backups.push((self.kind, self.mesh.backup(WALLET))),
            13 => {
                let (kind, disk) = &self.backups[self.dice.roll(0..self.backups.len())];
                self.start(*kind, disk.copy());
            }
            14 => self.start(self.kind, MemoryDisk::default()),
            15 => self.damage_light_log(),
            16 => self.start(self.kind, self.mesh.backup(WALLET)),
            17 => self.change_role(),
            18 if self.mesh[LEDGER].network().handover().is_none() => {
                replace_ledger(&mut self.mesh);
                self.mesh.join(LEDGER, GATEWAY);
            }
            19 => _ = self.mesh[WALLET].overrule_wait().unwrap(),
            _ => self.mesh.wait(12),
        }
        (0..[1, 5, 12, 30, 100, 400][self.dice.roll(0..6)]).for_each(|_| self.mesh.step());
    }

    fn order(&mut self) {
        let order = self.mesh.order([GATEWAY, SHOP, WALLET][self.dice.roll(0..3)], 1 + self.orders.len() as u64);
        _ = self.mesh[WALLET].pay(&order);
        self.orders.push(order);
    }

    fn retry_all(&mut self) {
        self.orders.iter().for_each(|order| _ = self.mesh[WALLET].pay(order));
    }

    fn start(&mut self, kind: char, disk: MemoryDisk) {
        self.kind = kind;
        self.mesh.start_as(WALLET, kind, disk);
        self.mesh.join(if self.dice.roll(0..5) == 0 { NEIGHBOUR } else { GATEWAY }, WALLET);
    }

    /// It spares the first bytes, which say whose file it is.
    fn damage_light_log(&mut self) {
        let (disk, roll) = (self.mesh.backup(WALLET), self.dice.roll(0..1 << 30));
        disk.tamper(|name, bytes, _| {
            if name.starts_with("light-") && name.ends_with(".log") && bytes.len() > 100 {
                let at = 100 + roll % (bytes.len() - 100);
                bytes[at] ^= 1;
            }
        });
        self.start(self.kind, disk);
    }

    /// Unless that is refused, since she is a witness.
    fn change_role(&mut self) {
        let (mesh, is_light) = (&self.mesh, self.kind == 'l');
        let open = if is_light { Device::open } else { Device::open_light };
        if open(mesh.backup(WALLET), &mesh.town.fixture.network, mesh[WALLET].identity().clone(), [0; 32]).is_ok() {
            self.start(if is_light { 'F' } else { 'l' }, mesh.backup(WALLET));
        }
    }

    fn heal_and_check(&mut self) {
        self.mesh.cut_off(WALLET);
        self.mesh.chain(&[GATEWAY, WALLET, NEIGHBOUR]);
        self.mesh.wait(400);
        assert!(self.mesh[WALLET].may_sign());
        self.retry_all();
        self.mesh.wait(400);

        let (mesh, mut amounts) = (&self.mesh, BTreeSet::new());
        let lattice = mesh[LEDGER].lattice();
        let account = lattice.account(&mesh.address(WALLET)).unwrap();
        for at in (1..).map_while(|seq| lattice.winner(account, seq)) {
            let Body::Send { amount, .. } = lattice.block(at).body else { continue };
            assert!(
                lattice.block(at).body.is_declaration() || amounts.insert(amount),
                "the order for {amount:?} was paid twice"
            );
            assert_eq!(mesh[WALLET].payment(&lattice.id(at)), mesh[LEDGER].payment(&lattice.id(at)));
        }
        assert!(self.incomes.iter().all(|send| mesh.is_final(WALLET, send) && mesh.is_claimed(WALLET, send)));
        assert_eq!(mesh.balance(WALLET), lattice.balance(account));
    }
}

#[test]
fn no_order_is_paid_twice_and_the_owner_can_sign_again_whatever_becomes_of_her_device() {
    for seed in 0..40 {
        println!("seed {seed}");
        let mut trial = Trial::new(seed);
        (0..60).for_each(|_| trial.step());
        trial.heal_and_check();
    }
}
