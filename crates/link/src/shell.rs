//! Runs a hub on a socket: one task for datagrams and timers, and one for each name that must be resolved.

use std::io::{self, IoSliceMut};
use std::net::SocketAddr;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use quinn_udp::{RecvMeta, Transmit, UdpSocketState};
use tokio::io::Interest;
use tokio::net::UdpSocket;
use tokio::runtime::Handle;
use tokio::sync::{Notify, mpsc};

use crate::{Error, Event, Gate, Hub, Lane, LinkId, Route, Stats};

/// Events that may wait for the owner. Each can hold a message of the largest size.
const EVENTS: usize = 16;
/// Datagrams handled in each direction before other tasks get a turn.
const BATCH: usize = 32;
/// The kernel may hand over this much in one read, as a run of datagrams.
const READ_BYTES: usize = 1 << 16;
/// Room for the bursts of several fast links while the thread is busy. The kernel allocates only what is used.
const SOCKET_BYTES: usize = 2 << 20;
const RESOLVE_GAP: Duration = Duration::from_secs(2);
const MOST_ADDRESSES: usize = 4;

/// Where the owner hears of all that happens on its links.
pub type Events<P> = mpsc::Receiver<Event<P>>;

/// A node's links, on one UDP socket. They run until [`shutdown`](Self::shutdown), or until the events' receiver is
/// dropped.
#[derive(Clone)]
pub struct Links(Arc<Shared>);

struct Shared {
    hub: Mutex<Hub>,
    address: SocketAddr,
    runtime: Handle,
    wake: Notify,
    stop: Notify,
    /// Carries nothing, and closes when the socket does.
    running: mpsc::Sender<()>,
}

impl Links {
    /// Listens on `listen`. Must be called inside a tokio runtime. An owner that takes events slowly slows its peers.
    pub fn start<G: Gate>(listen: SocketAddr, gate: G) -> Result<(Self, Events<G::Peer>), Error> {
        Self::start_on(Socket::bind(listen)?, gate)
    }

    /// The same on a socket that is bound already.
    pub fn start_on<G: Gate>(socket: Socket, gate: G) -> Result<(Self, Events<G::Peer>), Error> {
        let (running, stopped) = mpsc::channel(1);
        let (events, receiver) = mpsc::channel(EVENTS);
        let links = Self(Arc::new(Shared {
            hub: Mutex::new(Hub::new(&gate)?),
            address: socket.address,
            runtime: Handle::current(),
            wake: Notify::new(),
            stop: Notify::new(),
            running,
        }));
        let driver = links.clone();
        tokio::spawn(async move {
            driver.run(socket, gate, events).await;
            drop(stopped);
        });
        Ok((links, receiver))
    }

    /// The address that the socket is bound to.
    pub fn address(&self) -> SocketAddr {
        self.0.address
    }

    /// Keeps a link to `HOST:PORT` for ever, resolving it afresh while there is none. Dials are numbered from 0.
    pub fn dial(&self, address: String) -> usize {
        let dial = self.hub().dial(Instant::now());
        self.0.runtime.spawn(self.clone().resolve(dial, address));
        dial
    }

    /// A dial that probes nowhere until [`aim`](Self::aim) says where.
    pub fn spare_dial(&self) -> usize {
        self.hub().dial(Instant::now())
    }

    /// Says where a spare dial probes from now on, if anywhere. A link that it has is left alone.
    pub fn aim(&self, dial: usize, addresses: &[SocketAddr]) {
        let found = addresses.iter().filter_map(|&address| self.reachable(address)).take(MOST_ADDRESSES).collect();
        self.hub().resolved(dial, found);
        self.0.wake.notify_one();
    }

    /// Whether a dial's link is up.
    pub fn is_linked(&self, dial: usize) -> bool {
        self.hub().is_linked(dial)
    }

    /// Queues a message, from any thread. Does nothing if the link is down. A message over [`MAX_MESSAGE`], or one
    /// that takes the queue past [`MAX_QUEUED`], closes the link.
    ///
    /// [`MAX_MESSAGE`]: crate::MAX_MESSAGE
    /// [`MAX_QUEUED`]: crate::MAX_QUEUED
    pub fn send(&self, link: LinkId, lane: Lane, bytes: Vec<u8>) {
        self.send_all(&[(link, lane, bytes)]);
    }

    /// Queues several messages at once, so that those for one link share datagrams.
    pub fn send_all(&self, messages: &[(LinkId, Lane, Vec<u8>)]) {
        if !messages.is_empty() {
            let (mut hub, now) = (self.hub(), Instant::now());
            messages.iter().for_each(|(link, lane, bytes)| hub.send(now, *link, *lane, bytes));
            drop(hub);
            self.0.wake.notify_one();
        }
    }

    /// Ends a link at once, dropping what is queued. Both ends get `Down`, and its dialler tries again in a second.
    pub fn close(&self, link: LinkId) {
        self.hub().close(Instant::now(), link);
        self.0.wake.notify_one();
    }

    /// Stops reading a link's messages, which soon stops its peer sending any, or reads them again.
    pub fn hold(&self, link: LinkId, is_held: bool) {
        self.hub().hold(link, is_held);
        self.0.wake.notify_one();
    }

    /// How a link is doing, or `None` if it is down.
    pub fn stats(&self, link: LinkId) -> Option<Stats> {
        self.hub().stats(link)
    }

    /// Says goodbye to every peer, without waiting for an answer, and frees the port.
    pub async fn shutdown(&self) {
        self.0.stop.notify_one();
        self.0.running.closed().await;
    }

    fn hub(&self) -> MutexGuard<'_, Hub> {
        self.0.hub.lock().unwrap_or_else(PoisonError::into_inner)
    }

    async fn run<G: Gate>(self, socket: Socket, gate: G, events: mpsc::Sender<Event<G::Peer>>) {
        let (mut incoming, mut outgoing) = (vec![0; READ_BYTES], Vec::new());
        loop {
            let more_to_read = (0..BATCH).all(|_| self.receive(&socket, &mut incoming));
            self.hub().tick(Instant::now());
            let owner_is_behind = !self.deliver(&gate, &events);
            let more_to_send = (0..BATCH).all(|_| self.transmit(&socket, &mut outgoing));
            let deadline = self.hub().deadline(Instant::now());

            // Waiting on what is always ready would never let another task run. Yielding costs a system call.
            if more_to_read || more_to_send {
                tokio::task::yield_now().await;
            } else {
                tokio::task::coop::consume_budget().await;
            }
            tokio::select! {
                biased;
                () = self.0.stop.notified() => break,
                () = events.closed() => break,
                () = std::future::ready(()), if more_to_send => {}
                () = self.0.wake.notified() => {}
                _ = socket.udp.readable() => {}
                _ = events.reserve(), if owner_is_behind => {}
                () = sleep_until(deadline) => {}
            }
        }
        self.hub().shutdown(Instant::now());
        self.hub().tick(Instant::now());
        while self.transmit(&socket, &mut outgoing) {}
    }

    fn receive(&self, socket: &Socket, buffer: &mut [u8]) -> bool {
        let Ok(meta) = socket.receive(buffer) else { return false };
        let route = Route { remote: meta.addr, local: meta.dst_ip };
        for datagram in buffer[..meta.len].chunks(meta.stride.max(1)) {
            self.hub().receive(Instant::now(), route, datagram);
        }
        true
    }

    /// Hands events to the owner, and says whether there was room for all.
    fn deliver<G: Gate>(&self, gate: &G, events: &mpsc::Sender<Event<G::Peer>>) -> bool {
        for _ in 0..EVENTS {
            let Ok(place) = events.try_reserve() else { break };
            let Some(event) = self.hub().event(Instant::now(), gate) else { return true };
            place.send(event);
        }
        false
    }

    fn transmit(&self, socket: &Socket, buffer: &mut Vec<u8>) -> bool {
        let Some(route) = self.hub().transmit(Instant::now(), buffer) else { return false };
        // A datagram that the system will not take is one more lost datagram.
        if let Err(error) = socket.send(route, buffer) {
            tracing::trace!(to = %route.remote, %error, "datagram not sent");
        }
        true
    }

    async fn resolve(self, dial: usize, name: String) {
        let mut warned = false;
        while !self.0.running.is_closed() {
            if self.hub().is_probing(dial) {
                let found = tokio::net::lookup_host(&name).await.into_iter().flatten();
                let found: Vec<_> = found.filter_map(|address| self.reachable(address)).take(MOST_ADDRESSES).collect();
                // When the name service is out of reach, the peer may well be where it was.
                if !found.is_empty() {
                    self.hub().resolved(dial, found);
                    self.0.wake.notify_one();
                } else if !std::mem::replace(&mut warned, true) {
                    tracing::warn!(peer = name, "no address that this socket can reach");
                }
            }
            if name.parse::<SocketAddr>().is_ok() {
                return;
            }
            tokio::time::sleep(RESOLVE_GAP).await;
        }
    }

    /// The form in which our socket can use an address, if it can.
    fn reachable(&self, address: SocketAddr) -> Option<SocketAddr> {
        match (self.0.address, address) {
            (SocketAddr::V4(_), SocketAddr::V6(_)) => None,
            (SocketAddr::V6(_), SocketAddr::V4(v4)) => Some((v4.ip().to_ipv6_mapped(), v4.port()).into()),
            _ => Some(address),
        }
    }
}

async fn sleep_until(deadline: Option<Instant>) {
    match deadline {
        Some(deadline) => tokio::time::sleep_until(deadline.into()).await,
        None => std::future::pending().await,
    }
}

/// A UDP socket that knows which of our addresses each datagram came to.
pub struct Socket {
    address: SocketAddr,
    udp: UdpSocket,
    state: UdpSocketState,
}

impl Socket {
    /// Must be called inside a tokio runtime.
    pub fn bind(address: SocketAddr) -> Result<Self, Error> {
        Self::open(address).map_err(|error| Error::Listen(address, error))
    }

    /// The address that it is bound to.
    pub fn address(&self) -> SocketAddr {
        self.address
    }

    fn open(address: SocketAddr) -> io::Result<Self> {
        let udp = std::net::UdpSocket::bind(address)?;
        let state = UdpSocketState::new((&udp).into())?;
        // A smaller buffer only costs speed.
        let _ = state.set_recv_buffer_size((&udp).into(), SOCKET_BYTES);
        Ok(Self { address: udp.local_addr()?, udp: UdpSocket::from_std(udp)?, state })
    }

    fn receive(&self, buffer: &mut [u8]) -> io::Result<RecvMeta> {
        let mut meta = [RecvMeta::default()];
        let read = || self.state.recv((&self.udp).into(), &mut [IoSliceMut::new(buffer)], &mut meta);
        self.udp.try_io(Interest::READABLE, read)?;
        Ok(meta[0])
    }

    fn send(&self, route: Route, contents: &[u8]) -> io::Result<()> {
        let transmit =
            Transmit { destination: route.remote, ecn: None, contents, segment_size: None, src_ip: route.local };
        self.state.try_send((&self.udp).into(), &transmit)
    }
}
