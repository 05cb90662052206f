//! Who is told of a new block, and when, while checkpoints flow.

use kestrel_lattice::fixture::send;
use kestrel_lattice::{BlockId, Ref};
use kestrel_sync::gossip::{Answer, Message, Name};
use kestrel_sync::{Peer, Run};

use super::Node;

const TELLER: Peer = Peer(3);
const UPSTREAM: Peer = Peer(4);
const OTHER: Peer = Peer(5);
const NEAR: u8 = 0;
const FAR: u8 = 9;

/// In a wide mesh most blocks come with their checkpoints, and are not announced.
fn phone(is_wide: bool) -> Node {
    let mut phone = Node::new(3, &[TELLER.0, UPSTREAM.0, OTHER.0]);
    let ids = phone.extend(phone.open(2), vec![send(phone.fixture.address(1), 1); 200], Some(2));
    for id in ids.iter().skip(if is_wide { 199 } else { 0 }) {
        phone.gossip.announce(phone.find(id).unwrap(), None);
    }
    phone.poll(0.0, None);
    phone
}

/// Fetches an account's first payment, which has made so many hops.
fn fetch(phone: &mut Node, payee: u64, cents: u64, hops: u8) -> Ref {
    let mut teller = Node::new(3, &[0]);
    let id: BlockId = teller.extend(teller.open(1), [send(teller.fixture.address(payee), cents)], Some(1))[0];
    let name = Name::short(&id, 0);
    phone.hear(TELLER, &Message::Have(vec![(name, hops)]));
    phone.poll(0.0, Some(UPSTREAM));
    let run = Run::ending_at(&teller.lattice, teller.find(&id).unwrap(), 1);
    phone.hear(TELLER, &Message::Runs(vec![(name, Answer::Full(run))]));
    phone.find(&id).unwrap()
}

fn told(phone: &mut Node, seconds: f64, upstream: Option<Peer>) -> Vec<Peer> {
    let sent = phone.poll(seconds, upstream).into_iter();
    sent.filter(|(_, message)| matches!(message, Message::Have(_))).map(|(peer, _)| peer).collect()
}

#[test]
fn a_near_block_goes_upstream_at_once_and_to_the_rest_a_little_later() {
    let mut phone = phone(true);
    fetch(&mut phone, 2, 5, NEAR);
    assert_eq!(told(&mut phone, 0.3, Some(UPSTREAM)), [UPSTREAM]);
    assert_eq!(told(&mut phone, 1.2, Some(UPSTREAM)), [OTHER]);
}

#[test]
fn a_far_block_goes_only_upstream_until_it_is_overdue_or_the_checkpoints_stop() {
    for (seconds, upstream) in [(10.3, Some(UPSTREAM)), (5.1, None)] {
        let mut phone = phone(true);
        let at = fetch(&mut phone, 2, 5, FAR);
        assert_eq!(told(&mut phone, 0.3, Some(UPSTREAM)), [UPSTREAM]);
        assert_eq!(told(&mut phone, 5.0, Some(UPSTREAM)), []);
        assert!(phone.gossip.is_deferred(at));
        assert!(told(&mut phone, seconds, upstream).contains(&OTHER));
    }
}

#[test]
fn a_far_block_is_not_kept_from_its_payee_or_in_a_small_mesh() {
    for (is_wide, payee) in [(true, OTHER.0), (false, 2)] {
        let mut phone = phone(is_wide);
        fetch(&mut phone, payee, 5, FAR);
        assert_eq!(told(&mut phone, 0.3, Some(UPSTREAM)), [UPSTREAM, OTHER]);
    }
}

#[test]
fn a_far_fork_is_not_deferred() {
    let mut phone = phone(true);
    fetch(&mut phone, 2, 5, FAR);
    fetch(&mut phone, 2, 6, FAR);
    assert!(told(&mut phone, 0.3, Some(UPSTREAM)).contains(&OTHER));
}
