//! Real phones die in the middle of a large merge, and little crosses the link twice.
//!
//! The link is a relay that stops after a set number of bytes, so "the middle" does not depend on the machine's speed.

use std::fs;
use std::net::UdpSocket;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use crate::rig::{Node, Patience, Process, TRACE_HEADER, copy, kestrel, own_host};

const PATIENCE: Patience = Patience { seconds: 120, pause_ms: 20 };
const PEOPLE: u64 = 40;
/// Of amounts that do not compress: a bundle of about 1.2 MB.
const PAYMENTS: u64 = 150_000;

struct Valleys {
    root: tempfile::TempDir,
    host: String,
}

/// Carries datagrams to and from one phone, and counts the bytes that come from it.
struct Relay {
    address: String,
    carried: Arc<AtomicU64>,
}

impl Valleys {
    /// Side `a` has all the news, and side `all` none.
    fn forge() -> Self {
        let host = own_host().to_string();
        let valleys = Self { root: tempfile::tempdir().unwrap(), host };
        let mut trace = String::from(TRACE_HEADER);
        trace.extend((1..=PEOPLE).map(|account| format!("0,all,0,{account},{},1\n", 1u64 << 57)));
        trace.extend((0..PAYMENTS).map(|number| {
            let (payer, payee) = (rand::random_range(5..20), rand::random_range(20..=PEOPLE));
            format!("{number},a,{payer},{payee},{},0\n", rand::random_range(1..1u64 << 43))
        }));
        fs::write(valleys.root.path().join("trace.csv"), trace).unwrap();
        assert!(
            kestrel(valleys.root.path(), "forge trace.csv net --keys 1,2,3,4 --certify 1,2,3,4")
                .status()
                .unwrap()
                .success()
        );
        valleys
    }

    /// Starts phone number `key`, the first time on a copy of a side's folder.
    fn start(&self, key: u16, side: &str, peer: Option<&str>) -> Node {
        self.start_with("", key, side, peer)
    }

    fn start_with(&self, flags: &str, key: u16, side: &str, peer: Option<&str>) -> Node {
        let (data, address) = (self.root.path().join(key.to_string()), format!("{}:{}", self.host, 9000 + key));
        if !data.exists() {
            copy(&self.root.path().join("net").join(side), &data);
        }
        let files = format!("--network net/network.json --key net/keys/{key}.key --data {key}{flags}");
        let mut command = kestrel(self.root.path(), &format!("node {files} --listen {address} --api {address}"));
        command.args(peer.iter().flat_map(|peer| ["--peer", peer]));
        Node { process: Process::start(&mut command), data, address }
    }

    fn relay(&self, to: &Node, limit: u64) -> Relay {
        let socket = UdpSocket::bind((self.host.as_str(), 0)).unwrap();
        socket.set_read_timeout(Some(Duration::from_millis(100))).unwrap();
        let address = socket.local_addr().unwrap().to_string();
        let relay = Relay { address, carried: Arc::default() };
        let (carried, far) = (relay.carried.clone(), to.address.parse().unwrap());
        std::thread::spawn(move || {
            let (mut near, mut buffer) = (far, [0; 2048]);
            while Arc::strong_count(&carried) > 1 {
                let Ok((size, from)) = socket.recv_from(&mut buffer) else { continue };
                if from != far {
                    near = from;
                    _ = socket.send_to(&buffer[..size], far);
                } else if carried.load(Relaxed) < limit || size < 200 {
                    carried.fetch_add(size as u64, Relaxed);
                    _ = socket.send_to(&buffer[..size], near);
                }
            }
        });
        relay
    }
}

impl Node {
    /// The bytes of the merge that it holds, and how many there are.
    fn merge(&self) -> Option<(u64, u64)> {
        let merge = self.status()?["merge"].take();
        merge["bytes_held"].as_u64().zip(merge["bytes_total"].as_u64())
    }
}

fn agree(a: &Node, b: &Node) {
    PATIENCE.wait_for(|| (a.status()?["digest"] == b.status()?["digest"]).then_some(()));
}

#[test]
fn a_light_wallet_carries_a_merge_between_phones_that_are_never_on_together() {
    let valleys = Valleys::forge();
    let walker = valleys.start_with(" --light", 3, "all", None);
    let visit = |key, side| valleys.start(key, side, Some(&walker.address));
    // The visits grow longer, so that even a slow machine has time to pack the bundle in one.
    let mut stay = Duration::ZERO;
    PATIENCE.until(|| {
        stay += Duration::from_secs(2);
        let digests = [(1, "a"), (2, "all")].map(|(key, side)| {
            let phone = visit(key, side);
            PATIENCE.until(|| phone.status().is_some());
            std::thread::sleep(stay);
            PATIENCE.wait_for(|| phone.status())["digest"].take()
        });
        digests[0] == digests[1]
    });
}

#[test]
fn a_merge_goes_on_from_where_it_was_when_either_end_dies_or_another_phone_takes_over() {
    let valleys = Valleys::forge();
    let giver = valleys.start(1, "a", None);
    let relay = valleys.relay(&giver, 300_000);
    let getter = valleys.start(2, "all", Some(&relay.address));
    let reach = |getter: &Node, bytes| PATIENCE.wait_for(|| getter.merge().filter(|(held, _)| *held >= bytes));
    let (held, total) = reach(&getter, 150_000);

    drop(getter);
    let getter = valleys.start(2, "all", None);
    assert!(reach(&getter, 0).0 >= held, "alone, it has its pieces from its own disk");

    drop((giver, getter));
    let giver = valleys.start(1, "a", None);
    let relay = valleys.relay(&giver, 450_000);
    let getter = valleys.start(2, "all", Some(&relay.address));
    let (held, _) = reach(&getter, held + 250_000);

    // This one has never seen the bundle, and packs the same one for itself.
    drop((giver, getter));
    let heir = valleys.start(3, "a", None);
    let relay = valleys.relay(&heir, u64::MAX);
    let getter = valleys.start(2, "all", Some(&relay.address));
    agree(&heir, &getter);
    let carried = relay.carried.load(Relaxed);
    assert!(carried < total - held + total / 8, "{carried} bytes crossed, with {held} of {total} held");

    // A pool that outlived its job would keep a thread for each core, and a thousand phones would run out of them.
    #[cfg(target_os = "linux")]
    for phone in [&heir, &getter] {
        PATIENCE.wait_for(|| {
            (fs::read_dir(format!("/proc/{}/task", phone.process.0.id())).ok()?.count() <= 2).then_some(())
        });
    }

    drop(heir);
    let relay = valleys.relay(&getter, u64::MAX);
    agree(&getter, &valleys.start(4, "all", Some(&relay.address)));
    assert!(relay.carried.load(Relaxed) < total + total / 8);
}
