//! Runs a hub on its transports: one task for datagrams and timers, and one for each name that must be resolved.

use std::collections::BTreeSet;
use std::io;
use std::net::SocketAddr;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};
use std::task::Poll;
use std::time::{Duration, Instant};

use quinn_udp::RecvMeta;
use tokio::runtime::Handle;
use tokio::sync::{Notify, mpsc};

use crate::lateness::Lateness;
use crate::{
    Alarm, Clock, Error, Event, Gate, Hub, Lane, LinkId, PeerAddress, RadioId, Route, Socket, Stats, SystemClock,
    Transports,
};

/// Events that may wait for the owner. Each can hold a message of the largest size.
const EVENTS: usize = 16;
/// Datagrams handled in each direction before other tasks get a turn.
const BATCH: usize = 32;
const STANDBY_BATCH: usize = 1024;
/// The kernel may hand over this much in one read, as a run of datagrams.
const READ_BYTES: usize = 1 << 16;
const RESOLVE_GAP: Duration = Duration::from_secs(2);
const RESTING_RESOLVE_GAP: Duration = Duration::from_secs(30);
const MOST_ADDRESSES: usize = 4;

/// Where the owner hears of all that happens on its links.
pub type Events<P> = mpsc::Receiver<Event<P>>;

/// A node's links. They run until [`shutdown`](Self::shutdown), or until the events' receiver is
/// dropped.
#[derive(Clone)]
pub struct Links(Arc<Shared>);

struct Shared {
    hub: Mutex<Hub>,
    /// The running task owns them, so that its end frees the port.
    transports: Weak<Transports>,
    address: Option<SocketAddr>,
    clock: Arc<dyn Clock>,
    runtime: Handle,
    wake: Notify,
    stop: Notify,
    lateness: Mutex<Lateness>,
    was_overloaded: AtomicBool,
    /// Carries nothing, and closes when the socket does.
    running: mpsc::Sender<()>,
}

impl Links {
    /// Listens on `listen`. Must be called inside a tokio runtime. An owner that takes events slowly slows its peers.
    pub fn start<G: Gate>(listen: SocketAddr, gate: G) -> Result<(Self, Events<G::Peer>), Error> {
        Self::start_on(Transports { udp: Some(Socket::bind(listen)?), radio: None }, Arc::new(SystemClock), gate)
    }

    /// The same on the host's transports and clock.
    pub fn start_on<G: Gate>(
        transports: Transports,
        clock: Arc<dyn Clock>,
        gate: G,
    ) -> Result<(Self, Events<G::Peer>), Error> {
        let (transports, alarm) = (Arc::new(transports), clock.alarm().map_err(Error::Alarm)?);
        let (running, stopped) = mpsc::channel(1);
        let (events, receiver) = mpsc::channel(EVENTS);
        let links = Self(Arc::new(Shared {
            hub: Mutex::new(Hub::new(&gate)?),
            transports: Arc::downgrade(&transports),
            address: transports.udp.as_ref().map(Socket::address),
            clock,
            runtime: Handle::current(),
            wake: Notify::new(),
            stop: Notify::new(),
            lateness: Mutex::default(),
            was_overloaded: AtomicBool::new(false),
            running,
        }));
        let driver = links.clone();
        tokio::spawn(async move {
            driver.run(transports, alarm, gate, events).await;
            drop(stopped);
        });
        Ok((links, receiver))
    }

    /// The address that the UDP socket is bound to. Panics if there is none.
    pub fn address(&self) -> SocketAddr {
        self.0.address.expect("these links have a UDP socket")
    }

    /// Keeps a link to `HOST:PORT` for ever, resolving it afresh while there is none. Dials are numbered from 0.
    pub fn dial(&self, address: String) -> usize {
        let dial = self.hub().dial(self.now());
        self.0.runtime.spawn(self.clone().resolve(dial, address));
        dial
    }

    /// A dial that probes nowhere until [`aim`](Self::aim) says where.
    pub fn spare_dial(&self) -> usize {
        self.hub().dial(self.now())
    }

    /// Says where a spare dial probes from now on, if anywhere. A link that it has is left alone.
    pub fn aim(&self, dial: usize, addresses: impl IntoIterator<Item = PeerAddress>) {
        let found = addresses.into_iter().filter_map(|address| self.reachable(address)).take(MOST_ADDRESSES).collect();
        self.hub().resolved(dial, found);
        self.0.wake.notify_one();
    }

    /// Whether a dial's link is up.
    pub fn is_linked(&self, dial: usize) -> bool {
        self.hub().is_linked(dial)
    }

    /// Whether there is a transport for this kind of address.
    pub fn can_reach(&self, peer: PeerAddress) -> bool {
        self.reachable(peer).is_some()
    }

    /// Whether a link to this address is up, whichever end dialled.
    pub fn is_linked_to(&self, peer: PeerAddress) -> bool {
        self.reachable(peer).is_some_and(|remote| self.hub().is_linked_to(remote))
    }

    /// Ends every link to a peer that has left, and aims its spare dial nowhere if it had one.
    pub fn disconnect(&self, peer: PeerAddress, dial: Option<usize>) {
        if let Some(remote) = self.reachable(peer) {
            self.hub().disconnect(self.now(), remote, dial);
            self.0.wake.notify_one();
        }
    }

    /// Takes a datagram that the host's radio has heard, from any thread.
    pub fn receive_by_radio(&self, from: RadioId, datagram: &[u8]) {
        if let Some(remote) = self.reachable(PeerAddress::Radio(from)) {
            self.hub().receive(self.now(), Route { remote, local: None }, datagram);
            self.0.wake.notify_one();
        }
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
            let (mut hub, now) = (self.hub(), self.now());
            messages.iter().for_each(|(link, lane, bytes)| hub.send(now, *link, *lane, bytes));
            drop(hub);
            self.0.wake.notify_one();
        }
    }

    /// Ends a link at once, dropping what is queued. Both ends get `Down`, and its dialler tries again in a second.
    pub fn close(&self, link: LinkId) {
        self.hub().close(self.now(), link);
        self.0.wake.notify_one();
    }

    /// Stops reading a link's messages, which soon stops its peer sending any, or reads them again.
    pub fn hold(&self, link: LinkId, is_held: bool) {
        self.hub().hold(link, is_held);
        self.0.wake.notify_one();
    }

    /// Lets idle links share one slow ping. Messages cross them as promptly as ever, but a dead one that carries none is
    /// noticed after up to 43 s in place of 10. A link whose other end is awake keeps that end's pace.
    ///
    /// A restart of this end is then noticed promptly only if it [knocks](Self::knock).
    pub fn rest(&self) {
        self.hub().rest(self.now());
    }

    /// Ends that, and probes every link and every dial at once.
    pub fn wake(&self) {
        self.hub().wake(self.now());
        self.0.wake.notify_one();
    }

    /// Keeps one link at the quick pace while the others rest.
    pub fn keep_awake(&self, link: LinkId) {
        self.hub().keep_awake(self.now(), link);
        self.0.wake.notify_one();
    }

    /// Whether the links rest.
    pub fn is_resting(&self) -> bool {
        self.hub().is_resting()
    }

    /// The latest moment, up to now, at which some link had neither answered nor ended since a [`wake`](Self::wake).
    pub fn waking_at(&self) -> Option<Instant> {
        self.hub().waking_at(self.now())
    }

    /// Whether this device has been short of processor time since the last call.
    pub fn take_overload(&self) -> bool {
        self.0.was_overloaded.swap(false, Ordering::Relaxed)
    }

    /// The peers that have dialled this end, and may believe that they have a link to it.
    pub fn callers(&self) -> BTreeSet<Route> {
        self.hub().callers()
    }

    /// Prompts a caller of an earlier run to find out that its link is gone.
    pub fn knock(&self, caller: Route) {
        self.hub().knock(self.now(), caller);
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

    /// See [`Lateness::excuse`].
    pub(crate) fn excuse(&self, work: Duration) {
        self.lateness().excuse(work);
    }

    /// Does what the running task would, except that events stay where they are.
    pub(crate) fn serve_from_other_thread(&self) {
        let Some(transports) = self.0.transports.upgrade() else { return };
        let (mut incoming, mut outgoing) = (vec![0; READ_BYTES], Vec::new());
        _ = (0..STANDBY_BATCH).all(|_| self.receive(&transports, Socket::receive, &mut incoming));
        self.hub().tick(self.now());
        _ = (0..STANDBY_BATCH).all(|_| self.transmit(&transports, &mut outgoing));
        self.0.wake.notify_one();
    }

    fn lateness(&self) -> MutexGuard<'_, Lateness> {
        self.0.lateness.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn now(&self) -> Instant {
        self.0.clock.now()
    }

    fn reachable(&self, peer: PeerAddress) -> Option<SocketAddr> {
        self.0.transports.upgrade()?.reach(peer)
    }

    fn hub(&self) -> MutexGuard<'_, Hub> {
        self.0.hub.lock().unwrap_or_else(PoisonError::into_inner)
    }

    async fn run<G: Gate>(
        self,
        transports: Arc<Transports>,
        mut alarm: Box<dyn Alarm>,
        gate: G,
        events: mpsc::Sender<Event<G::Peer>>,
    ) {
        let (mut incoming, mut outgoing) = (vec![0; READ_BYTES], Vec::new());
        loop {
            if self.lateness().wake() {
                self.0.was_overloaded.store(true, Ordering::Relaxed);
            }
            let more_to_read = (0..BATCH).all(|_| self.receive(&transports, Socket::receive_if_ready, &mut incoming));
            self.hub().tick(self.now());
            let owner_is_behind = !self.deliver(&gate, &events);
            if events.capacity() < EVENTS {
                // An owner on this thread answers first, so that the acknowledgement goes with its answer.
                let_other_tasks_run().await;
            }
            let more_to_send = (0..BATCH).all(|_| self.transmit(&transports, &mut outgoing));
            let now = self.now();
            let idle_for = self.hub().deadline(now).map(|deadline| deadline.saturating_duration_since(now));
            self.lateness().sleep(idle_for);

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
                () = transports.readable() => {}
                _ = events.reserve(), if owner_is_behind => {}
                () = alarm.sleep_for(idle_for) => {}
            }
        }
        self.hub().shutdown(self.now());
        self.hub().tick(self.now());
        while self.transmit(&transports, &mut outgoing) {}
    }

    fn receive(
        &self,
        transports: &Transports,
        read: fn(&Socket, &mut [u8]) -> io::Result<RecvMeta>,
        buffer: &mut [u8],
    ) -> bool {
        let Some(socket) = &transports.udp else { return false };
        let Ok(meta) = read(socket, buffer) else { return false };
        // Nobody on the network may pass for a peer of the radio.
        if RadioId::at(meta.addr).is_some() {
            return true;
        }
        let route = Route { remote: meta.addr, local: meta.dst_ip };
        for datagram in buffer[..meta.len].chunks(meta.stride.max(1)) {
            self.hub().receive(self.now(), route, datagram);
        }
        true
    }

    /// Hands events to the owner, and says whether there was room for all.
    fn deliver<G: Gate>(&self, gate: &G, events: &mpsc::Sender<Event<G::Peer>>) -> bool {
        for _ in 0..EVENTS {
            let Ok(place) = events.try_reserve() else { break };
            let Some(event) = self.hub().event(self.now(), gate) else { return true };
            place.send(event);
        }
        false
    }

    fn transmit(&self, transports: &Transports, buffer: &mut Vec<u8>) -> bool {
        let Some(route) = self.hub().transmit(self.now(), buffer) else { return false };
        // A datagram that the system will not take is one more lost datagram.
        if let Err(error) = transports.send(route, buffer) {
            tracing::trace!(to = %route.remote, %error, "datagram not sent");
        }
        true
    }

    async fn resolve(self, dial: usize, name: String) {
        let mut warned = false;
        while !self.0.running.is_closed() {
            if self.hub().is_probing(dial) {
                let found = tokio::net::lookup_host(&name).await.into_iter().flatten();
                let found: Vec<_> = found
                    .filter_map(|address| self.reachable(PeerAddress::Udp(address)))
                    .take(MOST_ADDRESSES)
                    .collect();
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
            let gap = if self.is_resting() { RESTING_RESOLVE_GAP } else { RESOLVE_GAP };
            #[expect(clippy::disallowed_methods, reason = "a sleep only puts off the next try")]
            tokio::time::sleep(gap).await;
        }
    }
}

/// Goes to the back of the runtime's queue. Unlike `yield_now`, this makes no system call.
async fn let_other_tasks_run() {
    let mut has_waited = false;
    std::future::poll_fn(|context| {
        if has_waited {
            return Poll::Ready(());
        }
        has_waited = true;
        context.waker().wake_by_ref();
        Poll::Pending
    })
    .await
}
