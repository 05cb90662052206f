//! Real processes against a cheat who floods, a log that has rotted, and a disk that is full.

use std::fs;
use std::time::Duration;

use kestrel_adversary::cluster::{Cluster, GRANT, Process, agree, eventually};
use kestrel_adversary::flood::Flood;
use kestrel_adversary::flood_test::FloodTest;

const BINARY: &str = env!("CARGO_BIN_EXE_kestrel");

/// The test itself insists that every honest payment is saved and final while the flood lasts.
#[test]
fn no_flood_stops_honest_payments_or_exhausts_memory() {
    let mut test = FloodTest::new(BINARY.as_ref());
    for flood in Flood::ALL {
        let outcome = test.run(flood, Duration::from_secs(2));
        assert!(outcome.heap < 250_000_000, "{flood:?} took a heap to {} bytes", outcome.heap);
    }
    test.agree();
}

fn balance(node: &Process, cluster: &Cluster, account: usize) -> u64 {
    node.account(&cluster.addresses[account])["balance"].as_u64().unwrap()
}

#[test]
fn a_corrupt_log_is_reported_never_trusted_and_repaired_from_a_peer() {
    let cluster = Cluster::new(BINARY.as_ref());
    let (payer, witness, payee) = (cluster.start(1, &[2]), cluster.start(2, &[]), cluster.addresses[9]);
    let log = payer.data.join("blocks.log");
    (0..5).for_each(|key| eventually("it is saved", || payer.pay(key, payee).0 == 201));
    let rot_at = fs::metadata(&log).unwrap().len() as usize / 2;
    let first = payer.pay(0, payee).1;
    drop((payer, witness));
    let mut bytes = fs::read(&log).unwrap();
    bytes[rot_at] ^= 4;
    fs::write(&log, bytes).unwrap();

    let payer = cluster.start(1, &[2]);
    assert!(payer.log().contains("corrupt"), "{}", payer.log());
    assert!(payer.status()["dropped_bytes"].as_u64().unwrap() > 0);
    assert_eq!(payer.get(&format!("accounts/{}", cluster.addresses[1])).0, 503, "it shows no balance");
    assert_eq!(payer.pay("new", payee).0, 503, "and signs nothing");

    let witness = cluster.start(2, &[]);
    eventually("it pays again", || payer.pay("new", payee).0 == 201);
    agree(&[&payer, &witness]);
    assert_eq!(payer.pay(0, payee).1, first);
    assert_eq!(balance(&payer, &cluster, 1), GRANT - 6);
    assert_eq!(witness.account(&cluster.addresses[1])["forked"], false);
}

#[test]
fn a_full_disk_refuses_payments_clearly_witnesses_none_and_loses_none() {
    let cluster = Cluster::new(BINARY.as_ref());
    let (other, payee) = (cluster.start(2, &[]), cluster.addresses[9]);
    let room = fs::metadata(other.data.join("blocks.log")).unwrap().len() + 4096;
    let full = cluster.start_within(1, &[2], Some(room));
    eventually("both may sign", || [&full, &other].iter().all(|node| node.status()["may_sign"] == true));

    let paid: Vec<_> = (0..100).map(|key| full.pay(key, payee)).take_while(|(status, _)| *status != 507).collect();
    assert!((1..100).contains(&paid.len()) && paid.iter().all(|(status, _)| matches!(status, 201 | 202)), "{paid:?}");
    assert_eq!(full.pay("refused", payee).1["code"], "storage-full");
    assert_eq!(full.status()["storage_full"], true);
    assert_eq!(other.pay("unwitnessed", payee).0, 202, "a full disk gives no receipt");

    drop(full);
    let roomy = cluster.start(1, &[2]);
    eventually("it witnesses again", || other.pay("unwitnessed", payee).0 == 201);
    for (key, (_, payment)) in paid.iter().enumerate() {
        eventually("it is saved", || roomy.pay(key, payee).0 == 201);
        assert_eq!(roomy.pay(key, payee).1["id"], payment["id"]);
    }
    agree(&[&roomy, &other]);
    assert_eq!(balance(&other, &cluster, 1), GRANT - paid.len() as u64, "what was refused was not paid");
}
