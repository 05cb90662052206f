use kestrel_lattice::fixture::{Fixture, mint, send};
use kestrel_lattice::{Block, BlockId, Body, MemoryStore};

use super::*;

const OUTLOOK: Outlook = Outlook { caught_up: true, equivocation: false, at_risk: 0, limit: 100 };

/// The agency, which has 1,000 cents, and a stall.
struct Market {
    fixture: Fixture,
    lattice: Lattice<MemoryStore>,
    agency: BlockId,
    stall: BlockId,
}

impl Market {
    fn new() -> Self {
        let fixture = Fixture::new(1);
        let mut lattice = Lattice::new(fixture.network.clone(), MemoryStore::default());
        let [agency, stall] = [0, 1].map(|n| {
            let id = fixture.network.id(&fixture.open(n));
            lattice.insert(&id, &fixture.open(n), None);
            id
        });
        let mut market = Self { fixture, lattice, agency, stall };
        market.agency = market.add(agency, mint(1000));
        market
    }

    fn add(&mut self, prev: BlockId, body: Body) -> BlockId {
        let block = Block::after(&prev, body);
        let id = self.fixture.network.id(&block);
        self.lattice.insert(&id, &block, None);
        self.lattice.update();
        id
    }

    fn history(&self, owner: BlockId) -> History {
        History::new(self.lattice.account(&owner.account).unwrap())
    }

    fn look(&self, history: &mut History, durable: u32, witnessed: Option<bool>) -> Entry {
        while !history.scan(&self.lattice, 2) {}
        history.review(&self.lattice, durable, |_| witnessed);
        *history.entries().last().unwrap()
    }
}

#[test]
fn a_payment_to_the_owner_is_saved_only_once_it_is_on_her_own_disk() {
    let mut market = Market::new();
    let mut history = market.history(market.stall);
    let source = market.add(market.agency, send(market.stall.account, 60));
    let state = market.look(&mut history, 0, Some(true)).state;
    assert_eq!((state.stage(), OUTLOOK.advise(&state)), (Stage::Sending, Advice::Wait));
    let state = market.look(&mut history, u32::MAX, None).state;
    assert_eq!((state.stage(), OUTLOOK.advise(&state)), (Stage::Saved, Advice::Accept));
    assert_eq!(history.money(), Money { balance: 0, provisional: 0, unclaimed: 60, at_risk: 60 });

    market.add(market.stall, Body::Receive { source });
    let state = market.look(&mut history, u32::MAX, None).state;
    assert_eq!(state.stage(), Stage::Provisional);
    assert_eq!(history.money(), Money { balance: 60, provisional: 60, unclaimed: 0, at_risk: 60 });
    assert_eq!(Outlook { at_risk: 101, ..OUTLOOK }.advise(&state), Advice::Risky);
    assert_eq!(Outlook { caught_up: false, ..OUTLOOK }.advise(&state), Advice::Wait);

    let version = history.version();
    market.look(&mut history, u32::MAX, None);
    assert_eq!(history.version(), version);
}

#[test]
fn the_owners_payment_is_sending_until_a_witness_has_it() {
    let mut market = Market::new();
    let mut history = market.history(market.agency);
    market.add(market.agency, send(market.stall.account, 60));
    assert_eq!(market.look(&mut history, u32::MAX, Some(false)).state.stage(), Stage::Sending);
    assert_eq!(market.look(&mut history, u32::MAX, Some(true)).state.stage(), Stage::Saved);
    assert_eq!(market.look(&mut market.history(market.agency), u32::MAX, None).state.saved, None);
}

#[test]
fn a_fork_is_a_warning_and_losing_it_is_a_flip() {
    let mut market = Market::new();
    let mut history = market.history(market.stall);
    let paid = market.add(market.agency, send(market.stall.account, 60));
    market.add(market.stall, Body::Receive { source: paid });
    assert_eq!(market.look(&mut history, u32::MAX, None).flipped, 0);

    let (agency, network) = (market.agency, market.fixture.network.clone());
    let rival = |wins: bool| {
        let rivals = (1..1000).map(|cents| send(agency.account, cents));
        rivals
            .into_iter()
            .find(|body| (network.id(&Block::after(&agency, body.clone())).hash < paid.hash) == wins)
            .unwrap()
    };
    market.add(agency, rival(false));
    let entry = market.look(&mut history, u32::MAX, None);
    assert_eq!((OUTLOOK.advise(&entry.state), entry.flipped), (Advice::Risky, 0));
    market.add(agency, rival(true));
    let entry = market.look(&mut history, u32::MAX, None);
    assert_eq!((OUTLOOK.advise(&entry.state), entry.flipped), (Advice::Refuse, history.version()));
    assert_eq!(history.money(), Money::default());
}

#[test]
fn a_restored_phone_lists_payments_in_the_order_of_its_own_chain() {
    let mut market = Market::new();
    let grant = Block::after(&market.agency, send(market.stall.account, 60));
    let claim = market.add(market.stall, Body::Receive { source: market.fixture.network.id(&grant) });
    market.add(claim, send(market.agency.account, 5));
    market.add(market.agency, grant.body);
    let mut history = market.history(market.stall);
    market.look(&mut history, u32::MAX, None);
    let latest_first: Vec<u64> = history.before(History::END).map(|number| history.entries()[number].cents).collect();
    assert_eq!(latest_first, [5, 60]);
}
