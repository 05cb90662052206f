//! An owner's signing, history and advice, on lattices that are built by hand.

mod history;
mod provenance;
mod readiness;
mod signing;
mod witness;

use std::time::Duration;

use kestrel_lattice::town::Town;
use kestrel_lattice::{BlockId, MemoryStore};
use kestrel_sync::{Clock, Peer};
use kestrel_wallet::full::{FullAccount, FullView};
use kestrel_wallet::{Hearsay, LogEntry, Order, Owner, Readiness, Refusal};

/// Longer than any of an owner's timers.
const HOUR: Duration = Duration::from_secs(3600);

/// An owner on a full node, driven as her device would drive her.
struct Wallet {
    owner: Owner,
    account: FullAccount,
    clock: Clock,
    log: Vec<LogEntry>,
}

/// One with an empty wallet log, who has compared her chain with a neighbour's and may sign.
fn wallet(town: &Town, account: usize) -> Wallet {
    let mut wallet = Wallet::start(town, account, Vec::new());
    wallet.compare(town);
    wallet
}

impl Wallet {
    fn start(town: &Town, account: usize, log: Vec<LogEntry>) -> Self {
        let owner = Owner::open(town.keys[account].clone(), &town.fixture.network, log.clone(), true, Duration::ZERO);
        Self { owner, account: FullAccount::new(town.account(account)), clock: Clock::default(), log }
    }

    fn compare(&mut self, town: &Town) {
        self.owner.link_up(&self.clock, Peer(0), town.heads[0].account);
        self.hear(town, Peer(0), true, None);
        self.wait(town);
        self.owner.link_down(Peer(0));
        assert_eq!(self.readiness(town), Readiness::Ready);
    }

    /// A block that she had forgotten has become her head, so she must ask a neighbour before she signs again.
    fn compare_again(&mut self, town: &Town) {
        assert_eq!(self.readiness(town), Readiness::Asking);
        self.owner.compare_again(self.clock.now());
        self.compare(town);
    }

    fn view<'a>(&'a self, town: &'a Town) -> FullView<'a, MemoryStore> {
        self.account.view(&town.lattice, true)
    }

    fn poll(&mut self, town: &Town) {
        let claimable = self.account.take_claimable(&town.lattice);
        self.owner.poll(&self.clock, &self.account.view(&town.lattice, true), Hearsay::default(), claimable);
    }

    /// Lets every timer run out.
    fn wait(&mut self, town: &Town) {
        self.clock.advance(self.clock.now() + HOUR);
        self.poll(town);
    }

    /// Takes a neighbour's word for her highest block there. Returns the block that she would fetch.
    fn hear(&mut self, town: &Town, peer: Peer, is_caught_up: bool, head: Option<BlockId>) -> Option<BlockId> {
        let wanted =
            self.owner.hear_head_reply(&self.clock, &self.account.view(&town.lattice, true), peer, is_caught_up, head);
        self.poll(town);
        wanted
    }

    fn readiness(&self, town: &Town) -> Readiness {
        self.owner.readiness(&self.view(town))
    }

    fn pay(&self, town: &Town, order: &Order) -> Result<LogEntry, Refusal> {
        self.owner.pay(&self.view(town), order)
    }

    fn maybe_paid(&mut self, town: &Town, order: &Order) -> Option<BlockId> {
        self.owner.maybe_paid(&self.account.view(&town.lattice, true), order).unwrap()
    }

    /// Gives the lattice those of her blocks that follow blocks which it holds.
    fn insert_own_blocks(&mut self, town: &mut Town) {
        self.owner.insert_own_blocks(|run, _| {
            let run = run.clone().verify(&town.lattice, |_| false).unwrap();
            if run.missing_parent(&town.lattice).is_some() {
                return false;
            }
            run.insert(&mut town.lattice);
            true
        });
        town.lattice.update();
        let head = town.lattice.id(town.lattice.winners(self.account.account()).last().unwrap());
        *town.heads.iter_mut().find(|old| old.account == head.account).unwrap() = head;
    }
}

/// Lets an owner record what she has proposed. Returns the payments that this saves.
fn record(town: &mut Town, wallet: &mut Wallet, entry: LogEntry) -> Vec<BlockId> {
    wallet.log.push(entry.clone());
    let saved = wallet.owner.record(&town.fixture.network, entry);
    wallet.insert_own_blocks(town);
    saved
}

/// Lets an owner claim all that she will, and returns how many receives she signed.
fn claim_all(town: &mut Town, wallet: &mut Wallet) -> usize {
    let mut claim = || {
        wallet.wait(town);
        let entry = wallet.owner.claim_next(&wallet.clock, &wallet.account.view(&town.lattice, true))?;
        Some(record(town, wallet, entry))
    };
    (0..100).map_while(|_| claim()).count()
}
