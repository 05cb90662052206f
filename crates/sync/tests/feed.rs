//! The feed pushes only what is small. It once filled uplinks with enrolments, so that no round could end.

use kestrel_lattice::fixture::Fixture;
use kestrel_lattice::{Checkpoint, Lattice, MemoryStore};
use kestrel_sync::feed::{Feed, Form, Message};
use kestrel_sync::gossip::Gossip;
use kestrel_sync::{Clock, Peer, Role};

/// Whether a subscriber is pushed a checkpoint of so many enrolments, and whether it is left to a merge.
fn fate_of(enrolments: u64) -> (bool, bool) {
    let (fixture, subscriber) = (Fixture::new(1), Peer(0));
    let mut lattice = Lattice::new(fixture.network.clone(), MemoryStore::default());
    for open in (0..enrolments).map(|account| fixture.open(account)) {
        lattice.insert(&fixture.network.id(&open), &open, None);
    }
    lattice.update();
    let (heads, prev) = (lattice.propose(1000).heads, lattice.last_checkpoint().1);
    lattice.insert_checkpoint(&Checkpoint::sign(&fixture.network, &fixture.ledger, 1, prev, heads));
    lattice.update();

    let (mut feed, clock) = (Feed::new(Role::Ledger), Clock::default());
    feed.link_up(subscriber);
    feed.receive(&clock, &mut lattice, subscriber, Message::Subscribe(Some((0, Form::Full))));
    let sent = feed.poll(&clock, &lattice, &mut Gossip::new(Role::Ledger, &[0; 32]));
    let is_pushed = sent.iter().any(|(_, said)| matches!(said, Message::Push(..)));
    (is_pushed, feed.take_left_behind() == [subscriber])
}

#[test]
fn a_push_that_would_hold_up_the_link_is_left_to_a_merge() {
    // An enrolment takes about 190 bytes.
    assert_eq!([100, 250].map(fate_of), [(true, false), (false, true)]);
}
