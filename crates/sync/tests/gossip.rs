//! Who is told of news, and when, while checkpoints flow.

use std::time::Duration;

use kestrel_lattice::fixture::{Fixture, send};
use kestrel_lattice::{Block, Lattice, MemoryStore, Ref};
use kestrel_sync::gossip::{Gossip, Item, Message};
use kestrel_sync::{Peer, Role};

const TELLER: Peer = Peer(0);
const UPSTREAM: Peer = Peer(1);
const OTHER: Peer = Peer(2);

struct Phone {
    fixture: Fixture,
    lattice: Lattice<MemoryStore>,
    gossip: Gossip,
}

impl Phone {
    /// In a wide mesh, most blocks come by the feed.
    fn new(is_wide: bool) -> Self {
        let (fixture, mut gossip) = (Fixture::new(1), Gossip::new(Role::Mesh));
        [TELLER, UPSTREAM, OTHER].into_iter().for_each(|peer| gossip.link_up(peer, Role::Mesh));
        let mut phone =
            Self { lattice: Lattice::new(fixture.network.clone(), MemoryStore::default()), fixture, gossip };
        let open = phone.fixture.open(1);
        phone.lattice.insert(&phone.fixture.network.id(&open), &open, None);
        let mut block = phone.fixture.open(2);
        for _ in 0..200 {
            let id = phone.fixture.network.id(&block);
            let at = phone.lattice.insert(&id, &block, None);
            if !is_wide {
                phone.gossip.announce(Item::head(&phone.lattice, at), None);
            }
            block = Block::after(&id, send(phone.fixture.address(1), 1));
        }
        phone
    }

    /// Fetches, at time zero, an account's first payment, which has made so many hops.
    fn fetch(&mut self, cents: u64, hops: u8) -> Ref {
        let block = Block::after(&self.lattice.id(Ref(0)), send(self.fixture.address(2), cents));
        let id = self.fixture.network.id(&block);
        let item = Item::Head {
            account: id.account.prefix().to_be_bytes(),
            seq: id.seq,
            hash: std::array::from_fn(|i| id.hash.0[i]),
        };
        self.gossip.offer(&self.lattice, TELLER, [(item, hops)]);
        self.told(0.0, Some(UPSTREAM));
        let at = self.lattice.insert(&id, &block, None);
        self.lattice.update();
        self.gossip.announce(item, Some(TELLER));
        at
    }

    /// Those who are sent news at this moment.
    fn told(&mut self, seconds: f64, upstream: Option<Peer>) -> Vec<Peer> {
        let sent = self.gossip.poll(Duration::from_secs_f64(seconds), &self.lattice, upstream);
        sent.into_iter().filter(|(_, message)| matches!(message, Message::Have(_))).map(|(peer, _)| peer).collect()
    }
}

#[test]
fn near_news_goes_upstream_at_once_and_to_the_rest_at_the_next_beat_unless_they_wait_for_it() {
    for (is_pressed, seconds) in [(false, 1.2), (true, 0.2)] {
        let mut phone = Phone::new(true);
        phone.fetch(5, 0);
        assert_eq!(phone.told(0.1, Some(UPSTREAM)), [UPSTREAM]);
        if is_pressed {
            phone.gossip.press(OTHER);
        }
        assert_eq!(phone.told(seconds, Some(UPSTREAM)), [OTHER]);
    }
}

#[test]
fn far_news_goes_only_upstream_until_it_is_overdue_or_the_checkpoints_stop() {
    for (seconds, upstream) in [(10.1, Some(UPSTREAM)), (5.1, None)] {
        let mut phone = Phone::new(true);
        let at = phone.fetch(5, 9);
        assert_eq!(phone.told(0.1, Some(UPSTREAM)), [UPSTREAM]);
        assert_eq!(phone.told(5.0, Some(UPSTREAM)), []);
        assert!(phone.gossip.withholds(at));
        assert!(phone.told(seconds, upstream).contains(&OTHER));
    }
}

#[test]
fn in_a_small_mesh_far_news_goes_to_everybody() {
    let mut phone = Phone::new(false);
    phone.fetch(5, 9);
    assert_eq!(phone.told(0.3, Some(UPSTREAM)), [UPSTREAM, OTHER]);
}

#[test]
fn a_far_fork_is_not_withheld() {
    let mut phone = Phone::new(true);
    phone.fetch(5, 9);
    phone.fetch(6, 9);
    assert!(phone.told(0.5, Some(UPSTREAM)).contains(&OTHER));
}
