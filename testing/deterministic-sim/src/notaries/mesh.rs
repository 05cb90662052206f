//! All that lies behind the gateways: people who pay, cheats who fork, and the checkpoints that have been released.

use std::time::Duration;

use kestrel_lattice::fixture::{Fixture, mint, send};
use kestrel_lattice::{Block, BlockId, Body, Network};

use super::World;
use crate::Checked;
use crate::random::Random;

const STEP: Duration = Duration::from_millis(100);
/// The last accounts sign rivals, so that two ledgers would anchor different winners.
const CHEATS: usize = 2;

pub struct Mesh {
    /// Every block, each after the one before it in its account.
    pub blocks: Vec<(BlockId, Block)>,
    pub gateways: Vec<Gateway>,
    /// In half the seeds, only the notaries can give a ledger back what it has lost.
    pub returns_checkpoints: bool,
    pub is_paying: bool,
    payments_a_second: u64,
    heads: Vec<BlockId>,
}

#[derive(Clone, Default)]
pub struct Gateway {
    /// The blocks that reach a ledger only through this gateway, as places in [`Mesh::blocks`].
    pub carries: Vec<usize>,
    /// By machine.
    pub cut_off_until: [Duration; 2],
}

impl Mesh {
    pub fn new(fixture: &Fixture, is_peak: bool, random: &mut Random) -> Self {
        let (gateways, accounts) = if is_peak { (60, 120) } else { (3, 6) };
        let mut mesh = Self {
            blocks: Vec::new(),
            gateways: vec![Gateway::default(); gateways],
            returns_checkpoints: random.percent(50),
            is_paying: true,
            payments_a_second: if is_peak { 230 } else { random.skewed(1..=8) },
            heads: Vec::new(),
        };
        for account in 0..accounts {
            let open = mesh.add(&fixture.network, account, fixture.open(account as u64));
            mesh.heads.push(open);
        }
        mesh.extend(&fixture.network, 0, mint(1 << 40));
        (1..accounts).for_each(|payee| mesh.pay(&fixture.network, 0, payee, 1 << 20));
        mesh
    }

    pub fn pay(&mut self, network: &Network, payer: usize, payee: usize, cents: u64) {
        let source = self.extend(network, payer, send(self.heads[payee].account, cents));
        self.extend(network, payee, Body::Receive { source });
    }

    fn extend(&mut self, network: &Network, account: usize, body: Body) -> BlockId {
        self.heads[account] = self.add(network, account, Block::after(&self.heads[account], body));
        self.heads[account]
    }

    fn add(&mut self, network: &Network, gateway: usize, block: Block) -> BlockId {
        let (id, count) = (network.id(&block), self.gateways.len());
        self.gateways[gateway % count].carries.push(self.blocks.len());
        self.blocks.push((id, block));
        id
    }

    /// The rival travels by the next gateway.
    fn fork(&mut self, network: &Network, cheat: usize) {
        self.add(network, cheat + 1, Block::after(&self.heads[cheat], send(self.heads[0].account, 1000)));
    }
}

impl World {
    pub(super) fn run_mesh(&mut self) -> Checked {
        let Self { mesh, random, fixture, .. } = self;
        if !mesh.is_paying {
            return Ok(());
        }
        let accounts = mesh.heads.len();
        for _ in 0..(mesh.payments_a_second + random.within(0..=9)) / 10 {
            let payer = random.below(accounts);
            if payer >= accounts - CHEATS && random.percent(10) {
                mesh.fork(&fixture.network, payer);
            }
            let payee = (payer + 1 + random.below(accounts - 1)) % accounts;
            mesh.pay(&fixture.network, payer, payee, random.within(1..=100));
        }
        for gateway in &mut mesh.gateways {
            if !self.is_calm && random.percent(1) {
                let until = self.now + random.millis(100..=10_000);
                match random.below(3) {
                    machine @ (0 | 1) => gateway.cut_off_until[machine] = until,
                    _ => gateway.cut_off_until = [until; 2],
                }
            }
        }
        self.after(STEP, Self::run_mesh);
        Ok(())
    }
}
