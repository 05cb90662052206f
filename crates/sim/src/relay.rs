//! Shaped links without root: each is one UDP socket that stands between a dialler and the node that it dials.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::io::ErrorKind;
use std::net::{IpAddr, SocketAddr};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use mio::net::UdpSocket;
use mio::{Events, Interest, Poll, Token};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use crate::shape::{LARGEST_PAYLOAD, Lane, Profile};

const LINKS_A_THREAD: usize = 250;
/// How soon an idle thread notices that the mesh is gone.
const IDLE: Duration = Duration::from_millis(200);

/// One link's switches and meters. Direction 0 leads from the dialler, and 1 back to it.
pub(crate) struct Wire {
    /// What the dialler dials.
    pub address: SocketAddr,
    pub open: [AtomicBool; 2],
    pub bytes: [AtomicU64; 2],
    /// Added to the profile's delay, each way.
    pub extra_delay_ms: AtomicU64,
    /// Whether a node ever sent more than the contract's MTU.
    pub saw_oversize: AtomicBool,
}

/// All the links of a mesh. Their threads end when this is dropped.
pub(crate) struct Relays {
    pub wires: Vec<Arc<Wire>>,
    _alive: Arc<()>,
}

impl Relays {
    /// Opens one link towards each of these addresses. A link that another machine carries has none, and no socket.
    pub fn start(host: IpAddr, links: &[Option<(SocketAddr, Profile)>], seed: u64) -> Result<Self> {
        let wire = |address| {
            let (open, bytes) = ([true, true].map(AtomicBool::new), Default::default());
            Arc::new(Wire { address, open, bytes, extra_delay_ms: 0.into(), saw_oversize: false.into() })
        };
        let (alive, mut wires) = (Arc::new(()), vec![wire((host, 0).into()); links.len()]);
        let links: Vec<_> = links.iter().enumerate().filter_map(|(link, dialled)| Some((link, (*dialled)?))).collect();
        for (number, share) in (0..).zip(links.chunks(LINKS_A_THREAD)) {
            let (poll, mut relays) = (Poll::new()?, Vec::new());
            for &(link, (target, profile)) in share {
                let mut socket = UdpSocket::bind((host, 0).into()).context("opening a socket for a link")?;
                poll.registry().register(&mut socket, Token(relays.len()), Interest::READABLE)?;
                let wire = wire(socket.local_addr()?);
                wires[link] = wire.clone();
                relays.push(Relay { socket, wire, profile, towards: [Some(target), None], lanes: Default::default() });
            }
            let (alive, rng) = (Arc::downgrade(&alive), ChaCha8Rng::seed_from_u64(seed.wrapping_add(number)));
            std::thread::Builder::new().name("relay".into()).spawn(move || carry(poll, relays, rng, alive))?;
        }
        Ok(Self { wires, _alive: alive })
    }
}

struct Relay {
    socket: UdpSocket,
    wire: Arc<Wire>,
    profile: Profile,
    /// Where each direction leads. The dialler's address is learnt from its packets.
    towards: [Option<SocketAddr>; 2],
    lanes: [Lane; 2],
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct InFlight {
    arrives: Duration,
    relay: usize,
    direction: usize,
    packet: Vec<u8>,
}

fn carry(mut poll: Poll, mut relays: Vec<Relay>, mut rng: ChaCha8Rng, alive: Weak<()>) {
    let (began, mut events, mut buffer) = (Instant::now(), Events::with_capacity(LINKS_A_THREAD), [0; 2048]);
    let mut in_flight = BinaryHeap::<Reverse<InFlight>>::new();
    while alive.strong_count() > 0 {
        let pause = in_flight.peek().map_or(IDLE, |next| next.0.arrives.saturating_sub(began.elapsed()));
        if poll.poll(&mut events, Some(pause)).is_err() {
            continue;
        }
        for Token(number) in events.iter().map(|event| event.token()) {
            let relay = &mut relays[number];
            loop {
                let (size, sender) = match relay.socket.recv_from(&mut buffer) {
                    Ok(received) => received,
                    Err(error) if error.kind() == ErrorKind::Interrupted => continue,
                    Err(_) => break,
                };
                let direction = usize::from(Some(sender) == relay.towards[0]);
                if size > LARGEST_PAYLOAD {
                    relay.wire.saw_oversize.store(true, SeqCst);
                }
                if direction == 0 {
                    relay.towards[1] = Some(sender);
                }
                if !relay.wire.open[direction].load(SeqCst) {
                    continue;
                }
                let fate = relay.lanes[direction].carry(&relay.profile, began.elapsed().as_secs_f64(), size, &mut rng);
                relay.wire.bytes[direction].fetch_add(fate.bytes as u64, SeqCst);
                if let Some(arrives) = fate.arrives.map(Duration::from_secs_f64) {
                    in_flight.push(Reverse(InFlight {
                        arrives: arrives + Duration::from_millis(relay.wire.extra_delay_ms.load(SeqCst)),
                        relay: number,
                        direction,
                        packet: buffer[..size].into(),
                    }));
                }
            }
        }
        let now = began.elapsed();
        while in_flight.peek().is_some_and(|next| next.0.arrives <= now) {
            let Some(Reverse(InFlight { relay, direction, packet, .. })) = in_flight.pop() else { break };
            let relay = &relays[relay];
            if let Some(address) = relay.towards[direction].filter(|_| relay.wire.open[direction].load(SeqCst)) {
                // A packet that cannot be sent is one more loss on a lossy link.
                let _ = relay.socket.send_to(&packet, address);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_link_carries_both_ways_and_can_be_cut_one_way() {
        let [dialler, target] = [(); 2].map(|()| std::net::UdpSocket::bind("127.0.0.1:0").unwrap());
        let (address, profile) = (target.local_addr().unwrap(), Profile { loss: 0.0, ..Profile::default() });
        let relays = Relays::start(address.ip(), &[Some((address, profile))], 1).unwrap();
        let (wire, buffer) = (&relays.wires[0], &mut [0; 9]);
        wire.open[1].store(false, SeqCst);
        target.send_to(b"cut", wire.address).unwrap();
        dialler.send_to(b"there", wire.address).unwrap();
        assert_eq!(target.recv_from(buffer).unwrap(), (5, wire.address));
        wire.open[1].store(true, SeqCst);
        target.send_to(b"back", wire.address).unwrap();
        assert_eq!(dialler.recv_from(buffer).unwrap(), (4, wire.address));
        assert_eq!(wire.bytes.each_ref().map(|bytes| bytes.load(SeqCst)), [33, 32]);
    }
}
