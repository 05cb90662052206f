//! The same on real sockets and in real time: `cargo run --release -p kestrel-link --example sockets [SECONDS]`.
//!
//! Each end and each relay has a thread of its own. All the links run at once.

#[path = "../tests/rig/mod.rs"]
mod rig;

use std::net::{SocketAddr, UdpSocket};
use std::sync::{Mutex, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use kestrel_link::{Event, Lane, Links};
use rig::*;

const ANY_PORT: &str = "127.0.0.1:0";

fn main() {
    let seconds = std::env::args().nth(1).map_or(60.0, |seconds| seconds.parse().expect("a number of seconds"));
    let cases = [
        ("standard", Some(STANDARD), seconds),
        ("20% loss", Some(Profile { loss: 0.2, ..STANDARD }), seconds),
        ("satellite", Some(SATELLITE), seconds),
        ("2 KB/s", Some(CRAWL), seconds),
        ("loopback, first 0.2 s", None, 0.2),
        ("loopback, 5 s", None, 5.0),
    ];
    println!("| Link | End | Goodput, KB/s | Urgent p50, s | Urgent p95, s | Sent a byte received |");
    println!("|---|---|---|---|---|---|");
    thread::scope(|scope| {
        for (name, profile, seconds) in cases {
            scope.spawn(move || run(name, profile, seconds));
        }
    });
}

fn run(name: &str, profile: Option<Profile>, seconds: f64) {
    let (epoch, (tell, hear)) = (Instant::now(), mpsc::channel());
    let waiting = if profile.is_some() { 2 * BULK } else { 64 * BULK };
    let end = |side: u8, meet: &dyn Fn(&Links)| {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().expect("a runtime");
        let (outcome, cost) = runtime.block_on(exchange(epoch, seconds, waiting, meet));
        let (goodput, p50, p95) = (outcome.goodput / 1000.0, outcome.urgent_at(0.5), outcome.urgent_at(0.95));
        println!("| {name} | {side} | {goodput:.2} | {p50:.3} | {p95:.3} | {cost:.3} |");
    };
    thread::scope(|scope| {
        scope.spawn(|| end(1, &|links| tell.send(links.address()).expect("a dialler")));
        let listener = hear.recv().expect("a listener");
        let address = profile.map_or(listener, |profile| relay(profile, listener));
        end(0, &|links| _ = links.dial(address.to_string()));
    });
}

/// Keeps `waiting` bytes of bulk queued, sends urgent messages, and measures what the other end's do.
async fn exchange(epoch: Instant, seconds: f64, waiting: usize, meet: &dyn Fn(&Links)) -> (Outcome, f64) {
    let (links, mut events) = Links::start(ANY_PORT.parse().expect("an address"), Badge(0, FIRST)).expect("a socket");
    meet(&links);
    let Some(Event::Up { link, .. }) = events.recv().await else { panic!("no link") };
    let now = || epoch.elapsed().as_secs_f64();
    let (began, mut ticks) = (now(), tokio::time::interval(Duration::from_secs_f64(0.487_f64.min(seconds / 50.0))));
    let (mut bytes, mut last, mut urgent, mut sent) = (0, began, Vec::new(), 0);
    while let Some(stats) = links.stats(link).filter(|_| now() < began + seconds) {
        sent = stats.sent;
        for _ in 0..waiting.saturating_sub(stats.queued[Lane::Bulk as usize]) / BULK {
            links.send(link, Lane::Bulk, vec![0; BULK]);
        }
        tokio::select! {
            _ = ticks.tick() => links.send(link, Lane::Urgent, [&now().to_le_bytes()[..], &[0; 92]].concat()),
            Some(Event::Message { bytes: message, .. }) = events.recv() => {
                bytes += message.len();
                match message.first_chunk().filter(|_| message.len() < BULK) {
                    Some(&at) => urgent.push(now() - f64::from_le_bytes(at)),
                    None => last = now(),
                }
            }
        }
    }
    links.shutdown().await;
    urgent.sort_by(f64::total_cmp);
    (Outcome { goodput: bytes as f64 / (last - began), urgent }, sent as f64 / bytes as f64)
}

/// Starts a shaped relay in front of `listener`, which runs until the process ends, and returns its address.
fn relay(profile: Profile, listener: SocketAddr) -> SocketAddr {
    let sockets: &[UdpSocket; 2] = Box::leak(Box::new([0, 1].map(|_| UdpSocket::bind(ANY_PORT).expect("a socket"))));
    let peers: &Mutex<_> = Box::leak(Box::new(Mutex::new([listener; 2])));
    let epoch = Instant::now();
    for way in 0..2 {
        let (arrived, arrivals) = mpsc::channel();
        thread::spawn(move || {
            let mut buffer = [0; 2000];
            while let Ok((size, from)) = sockets[way].recv_from(&mut buffer) {
                peers.lock().expect("no panics")[way] = from;
                _ = arrived.send(buffer[..size].to_vec());
            }
        });
        thread::spawn(move || {
            let (mut shaper, now) = (Shaper::new(profile, way as u64), || epoch.elapsed().as_secs_f64());
            loop {
                let pause = shaper.due().map_or(1.0, |due| (due - now()).max(0.0));
                if let Ok(datagram) = arrivals.recv_timeout(Duration::from_secs_f64(pause)) {
                    shaper.put(now(), &datagram);
                }
                while let Some(datagram) = shaper.take(now()) {
                    _ = sockets[1 - way].send_to(&datagram, peers.lock().expect("no panics")[1 - way]);
                }
            }
        });
    }
    sockets[0].local_addr().expect("an address")
}
