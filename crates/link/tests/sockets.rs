//! The shell, on real sockets.

use std::net::SocketAddr;
use std::time::Duration;

use crate::rig::{Badge, FIRST};
use kestrel_link::{Error, Event, Lane, LinkId, Links};
use tokio::sync::mpsc::Receiver;

type Events = Receiver<Event<u8>>;

fn start(name: u8) -> (Links, Events) {
    Links::start(SocketAddr::from(([127, 0, 0, 1], 0)), Badge(name, FIRST)).expect("a free port")
}

async fn next(events: &mut Events) -> Event<u8> {
    tokio::time::timeout(Duration::from_secs(60), events.recv()).await.expect("an event in time").expect("an event")
}

async fn up(events: &mut Events, expected: (u8, Option<usize>)) -> LinkId {
    match next(events).await {
        Event::Up { link, peer, dial, .. } if (peer, dial) == expected => link,
        other => panic!("{other:?}"),
    }
}

#[tokio::test]
async fn messages_cross_both_ways_from_any_thread() {
    let ((a, mut at_a), (b, mut at_b)) = (start(1), start(2));
    assert_eq!(a.dial("no port".into()), 0);
    assert_eq!(a.dial(format!("localhost:{}", b.address().port())), 1);
    let (to_b, to_a) = (up(&mut at_a, (2, Some(1))).await, up(&mut at_b, (1, None)).await);

    let message = |n: usize| vec![n as u8; n * 100];
    for (links, link) in [(a.clone(), to_b), (b, to_a)] {
        std::thread::spawn(move || (0..300).for_each(|n| links.send(link, Lane::Bulk, message(n))));
    }
    for (events, link) in [(&mut at_a, to_b), (&mut at_b, to_a)] {
        for n in 0..300 {
            assert!(next(events).await == Event::Message { link, bytes: message(n) });
        }
    }
    let stats = a.stats(to_b).unwrap();
    assert!(stats.sent > 4_000_000 && stats.received > 4_000_000 && stats.queued == [0; kestrel_link::LANES]);
}

#[tokio::test]
async fn a_closed_link_and_a_peer_that_shut_down_are_dialled_again() {
    let ((a, mut at_a), (b, mut at_b)) = (start(1), start(2));
    a.dial(b.address().to_string());
    let first = up(&mut at_a, (2, Some(0))).await;
    b.close(up(&mut at_b, (1, None)).await);
    assert_eq!(next(&mut at_a).await, Event::Down { link: first });
    assert_eq!(a.stats(first), None);

    let second = up(&mut at_a, (2, Some(0))).await;
    assert!(matches!(Links::start(b.address(), Badge(3, FIRST)), Err(Error::Listen(..))));
    b.shutdown().await;
    let _successor = Links::start(b.address(), Badge(3, FIRST)).unwrap();
    assert_eq!(next(&mut at_a).await, Event::Down { link: second });
    assert!(up(&mut at_a, (3, Some(0))).await > second);
}

/// Otherwise a wallet on an old disk would take its own answer for a peer's. Another device with the same name may link.
#[tokio::test]
async fn a_node_that_dials_its_own_address_gets_no_link() {
    let ((node, mut events), (twin, _at_twin)) = (start(1), start(1));
    node.dial(node.address().to_string());
    let event = tokio::time::timeout(Duration::from_secs(2), events.recv()).await;
    assert!(event.is_err(), "{event:?}");
    node.dial(twin.address().to_string());
    up(&mut events, (1, Some(1))).await;
}
