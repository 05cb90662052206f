use std::collections::BTreeSet;
use std::time::Duration;

use kestrel_lattice::BlockId;
use kestrel_lattice::town::Town;
use kestrel_sync::{Clock, Peer};
use kestrel_wallet::{Answer, Keeping, Store, Witnessing};

use super::signing::order;
use super::{HOUR, Wallet, record, wallet};

/// Account 1 pays a cent to account 2.
fn pay(town: &mut Town, wallet: &mut Wallet, key: u8) -> BlockId {
    let entry = wallet.pay(town, &order(town, key, 2, 1)).unwrap();
    record(town, wallet, entry);
    town.heads[1]
}

/// Whom she asks now, for which block, and whether as its payee.
fn asked(town: &Town, wallet: &mut Wallet) -> Vec<(Peer, BlockId, bool)> {
    let requests = wallet.owner.seek_witnesses(&wallet.clock, &wallet.account.view(&town.lattice, true), None);
    requests.into_iter().map(|request| (request.peer, request.id, request.is_payee)).collect()
}

#[test]
fn a_receipt_saves_the_payments_before_it_on_its_own_branch_only() {
    let mut town = Town::new(&[50, 0]);
    let mut owner = wallet(&town, 1);
    let [first, displaced] = [1, 2].map(|key| pay(&mut town, &mut owner, key));
    town.fork(1, &displaced, true);
    owner.compare_again(&town);
    let [third, fourth] = [3, 4].map(|key| pay(&mut town, &mut owner, key));
    assert_eq!(owner.owner.saved_entry(&owner.view(&town), third, town.heads[1].account), None);
    let entry = owner.owner.saved_entry(&owner.view(&town), third, town.heads[2].account).unwrap();
    assert_eq!(record(&mut town, &mut owner, entry), [first, third]);

    let restarted = Wallet::start(&town, 1, owner.log.clone());
    assert_eq!(Vec::from_iter(restarted.owner.unsaved().copied()), [displaced, fourth]);
    assert_eq!(owner.owner.anchored_entry(&owner.view(&town)), None);
    town.anchor();
    let entry = owner.owner.anchored_entry(&owner.view(&town)).unwrap();
    assert_eq!(record(&mut town, &mut owner, entry), [fourth]);
}

#[test]
fn a_light_payee_and_a_current_full_node_are_asked_first_and_each_link_once() {
    let mut town = Town::new(&[50, 0, 0]);
    let mut owner = wallet(&town, 1);
    let [full, payee, bystander] = [0, 2, 3].map(|account| {
        owner.owner.link_up(&owner.clock, Peer(account as _), town.heads[account].account);
        Peer(account as _)
    });
    owner.hear(&town, full, true, Some(town.heads[1]));
    [payee, bystander].into_iter().for_each(|peer| owner.owner.note_light(peer));
    owner.wait(&town);
    let paid = pay(&mut town, &mut owner, 1);
    assert_eq!(asked(&town, &mut owner), [(full, paid, false), (payee, paid, true)]);
    assert_eq!(asked(&town, &mut owner), []);
    owner.wait(&town);
    assert_eq!(asked(&town, &mut owner), [(bystander, paid, false)]);
    owner.wait(&town);
    assert_eq!(asked(&town, &mut owner), []);
}

#[test]
fn a_light_payee_gets_its_proof_even_if_a_later_payment_goes_elsewhere() {
    let mut town = Town::new(&[50, 0, 0]);
    let mut owner = wallet(&town, 1);
    owner.owner.link_up(&owner.clock, Peer(2), town.heads[2].account);
    owner.owner.note_light(Peer(2));
    owner.wait(&town);
    let paid = pay(&mut town, &mut owner, 1);
    let entry = owner.pay(&town, &order(&town, 2, 3, 1)).unwrap();
    record(&mut town, &mut owner, entry);
    assert_eq!(asked(&town, &mut owner), [(Peer(2), paid, true)]);
    owner.wait(&town);
    assert_eq!(asked(&town, &mut owner), [(Peer(2), town.heads[1], false)]);
}

#[derive(Default)]
struct Shelf {
    clock: Clock,
    held: BTreeSet<BlockId>,
    fetched: Vec<BlockId>,
    is_full: bool,
}

impl Store for Shelf {
    fn clock(&self) -> &Clock {
        &self.clock
    }

    fn holds(&self, id: &BlockId) -> bool {
        self.held.contains(id)
    }

    fn fetch(&mut self, id: BlockId) -> Keeping {
        self.fetched.push(id);
        Keeping::Fetching
    }

    fn keep(&mut self, _: BlockId, _: Duration) -> Keeping {
        if self.is_full { Keeping::Full } else { Keeping::Kept }
    }
}

#[test]
fn a_witness_fetches_what_it_lacks_and_gives_a_receipt_only_for_what_it_has_room_to_keep() {
    let [first, second] = [1, 2].map(|seq| BlockId { seq, ..BlockId::FIRST });
    let (mut witnessing, mut shelf) = (Witnessing::default(), Shelf::default());
    [first, second].into_iter().for_each(|id| witnessing.add(&shelf.clock, id));
    assert_eq!([(); 2].map(|()| witnessing.answer(&mut shelf)), [None; 2]);
    assert_eq!(shelf.fetched, [second]);

    (shelf.held, shelf.is_full) = (BTreeSet::from([first]), true);
    assert_eq!([(); 2].map(|()| witnessing.answer(&mut shelf)), [Some(Answer::NoRoom), None]);
    shelf.is_full = false;
    shelf.clock.advance(HOUR);
    assert_eq!(witnessing.answer(&mut shelf), Some(Answer::Receipt(first)));
    assert_eq!((witnessing.answer(&mut shelf), &shelf.fetched[..]), (None, &[second; 2][..]));
    shelf.held.insert(second);
    assert_eq!((witnessing.answer(&mut shelf), witnessing.is_idle()), (Some(Answer::Receipt(second)), true));
}
