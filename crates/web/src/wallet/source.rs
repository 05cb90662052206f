//! Where the views get their facts: from a full node's lattice, or from a light wallet's evidence.

use std::cell::RefCell;
use std::time::Instant;

use kestrel_lattice::{Address, BlockId, Lattice, LocalBody};
use kestrel_light::{LightChains, LightHistory, LightWallet};
use kestrel_node::Device;
use kestrel_store::{Disk, Folder, Log};
use kestrel_wallet::history::{Check, Direction, FullHistory, History};
use kestrel_wallet::provenance::{Funds, Horizon, Provenance, Search};

/// The blocks that one turn on the device's thread may look through, so that payments and links get theirs too.
const SLICE: u32 = 20_000;
/// The blocks that one call may read to find where money comes from. `journal/provenance.md` has what trade needs.
const TRACE_BUDGET: u32 = 200_000;

type Store = Log<<Folder as Disk>::File>;

/// A device's payments as of one moment. A payment is named by its number in the history.
pub trait Source {
    fn history(&self) -> &History;

    fn account(&self) -> Account;

    fn number_of(&self, id: &BlockId) -> Option<u32>;

    /// The address at a payment's other end.
    fn other(&self, number: u32) -> Address;

    fn details(&self, number: u32) -> Details;

    /// For a payment to the owner, where its money comes from and whether it may replay an old state.
    fn trace(&self, number: u32) -> (Funds, Check);
}

/// What a history does not say of its account.
pub struct Account {
    /// The number that the next payment will get.
    pub next_number: u32,
    pub caught_up: bool,
    pub has_waiting_send: bool,
    pub is_forked: bool,
    /// Whether the ledger has contradicted itself.
    pub is_disputed: bool,
}

/// What a history does not say of a payment. It stops following one that is final, and the last two can change later.
pub struct Details {
    pub id: BlockId,
    /// The payer's clock. A mint has none.
    pub minute: Option<u32>,
    pub is_claimed: bool,
    pub payer_cheated: bool,
}

/// What is kept from one look to the next. A device can change its kind while it runs, and this then starts afresh.
#[derive(Default)]
pub struct Kept {
    full: Option<KeptFull>,
    light: Option<(LightHistory, Instant)>,
}

struct KeptFull {
    history: FullHistory,
    /// The blocks below this are on the disk.
    durable: u32,
    /// The lattice's revisions when that was last tried.
    revisions: u64,
}

impl Kept {
    /// Does one slice of the work, and says whether that was the last. Only then is the history fit to show.
    pub fn catch_up(&mut self, device: &mut Device<Folder>, owner: &Address) -> bool {
        if device.light_wallet().is_none() {
            self.light = None;
            let account = device.lattice().account(owner).expect("a wallet's device holds its open");
            let new = || KeptFull { history: FullHistory::new(account), durable: 0, revisions: 0 };
            return self.full.get_or_insert_with(new).catch_up(device);
        }
        self.full = None;
        let (history, began) = self.light.get_or_insert_with(|| (LightHistory::default(), Instant::now()));
        let is_durable = device.keep_history();
        history.review(device.light_wallet().expect("it is light"), is_durable, began.elapsed());
        true
    }

    /// Call it in the turn in which [`Kept::catch_up`] has ended.
    pub fn source<'a>(&'a self, device: &'a Device<Folder>) -> Box<dyn Source + 'a> {
        if let Some((wallet, (history, _))) = device.light_wallet().zip(self.light.as_ref()) {
            return Box::new(Light {
                wallet,
                history,
                search: Search::through(LightChains(wallet), TRACE_BUDGET).into(),
            });
        }
        let (lattice, history) = (device.lattice(), &self.full.as_ref().expect("it has caught up").history);
        Box::new(Full { lattice, history, search: Provenance::new(lattice, Horizon::Checkpoint, TRACE_BUDGET).into() })
    }
}

impl KeptFull {
    fn catch_up(&mut self, device: &mut Device<Folder>) -> bool {
        let (lattice, history) = (device.lattice(), &mut self.history);
        let is_whole = history.scan(lattice, SLICE);
        // What came by gossip has been written, but not synced. That may be a new payment, or the money that an old one
        // was waiting for, and the page must not rely on either before it is on the disk.
        let is_new = history.sends().last().is_some_and(|(newest, _)| newest.0 >= self.durable);
        if is_new || self.revisions != lattice.revisions() && self.durable < lattice.len() {
            self.revisions = lattice.revisions();
            if device.keep_all() {
                self.durable = device.lattice().len();
            }
        }
        history.review(device.lattice(), self.durable, device.wallet().expect("only a wallet serves this page"));
        is_whole
    }
}

struct Full<'a> {
    lattice: &'a Lattice<Store>,
    history: &'a FullHistory,
    search: RefCell<Provenance<'a, Store>>,
}

impl Source for Full<'_> {
    fn history(&self) -> &History {
        self.history.history()
    }

    fn account(&self) -> Account {
        Account {
            next_number: self.history.sends().len() as u32,
            caught_up: self.lattice.store().is_caught_up(),
            has_waiting_send: self.lattice.has_waiting_send(self.history.account()),
            is_forked: self.lattice.is_forked(self.history.account()),
            is_disputed: self.lattice.is_disputed(),
        }
    }

    fn number_of(&self, id: &BlockId) -> Option<u32> {
        self.history.number_of(self.lattice.find(id)?)
    }

    fn other(&self, number: u32) -> Address {
        self.lattice.address(self.history.sends()[number as usize].1)
    }

    fn details(&self, number: u32) -> Details {
        let (lattice, (at, _)) = (self.lattice, self.history.sends()[number as usize]);
        let record = lattice.record(at);
        Details {
            id: lattice.id(at),
            minute: if let LocalBody::Send { minute, .. } = record.body { Some(minute) } else { None },
            is_claimed: lattice.claim(at).is_some(),
            payer_cheated: lattice.is_cheat(record.account),
        }
    }

    fn trace(&self, number: u32) -> (Funds, Check) {
        (self.search.borrow_mut().of(self.history.sends()[number as usize].0), Check::Passed)
    }
}

struct Light<'a> {
    wallet: &'a LightWallet,
    history: &'a LightHistory,
    search: RefCell<Search<LightChains<'a>>>,
}

impl Source for Light<'_> {
    fn history(&self) -> &History {
        self.history.history()
    }

    fn account(&self) -> Account {
        let (wallet, owner) = (self.wallet, self.wallet.owner());
        Account {
            next_number: owner.next_number() as u32,
            caught_up: wallet.is_restored(),
            has_waiting_send: wallet.is_restored() && wallet.has_waiting_send(),
            is_forked: wallet.held().is_cheat(&owner.address()),
            is_disputed: wallet.equivocation().is_some(),
        }
    }

    fn number_of(&self, id: &BlockId) -> Option<u32> {
        Some(self.wallet.owner().entry(id)?.number as u32).filter(|it| self.history().entries().contains_key(it))
    }

    fn other(&self, number: u32) -> Address {
        let (send, payment) = self.history.send(number);
        if self.history().entries()[&number].direction == Direction::In { send.account } else { payment.to }
    }

    fn details(&self, number: u32) -> Details {
        let ((id, payment), held) = (self.history.send(number), self.wallet.held());
        let is_claimed = held.claims(payment.to, id).any(|claim| held.is_anchored(&claim));
        Details { id, minute: Some(payment.minute), is_claimed, payer_cheated: held.is_cheat(&id.account) }
    }

    fn trace(&self, number: u32) -> (Funds, Check) {
        let (send, state) = (self.history.send(number).0, self.history().entries()[&number].state);
        // The wallet remembers that a payment is final for longer than it keeps the evidence.
        let funds = if state.status.is_final { Funds::settled(state.moved) } else { self.search.borrow_mut().of(send) };
        (funds, self.history.check(self.wallet, number, &funds))
    }
}
