//! The ledger's database and its mirror both go back in time, and a gateway that lags is the first to link.

use std::fs;
use std::process::Command;
use std::time::{Duration, Instant};

use kestrel_adversary::cheat::Cheat;
use kestrel_adversary::cluster::{Cluster, eventually};
use serde_json::{Value, json};

use crate::rig::{BINARY, Node};
use crate::{PATIENCE, Valley, settled};

/// After an ordinary crash, this ledger would give up on a gateway within seconds.
const FLAGS: &str = "--mirror mirror --wait-for-gateways 5";

/// Settles with gateways 1 and 2, makes a backup, and settles more with 1 and 3. Returns the two last checkpoints.
fn go_on_after(valley: &Valley, back_up: impl FnOnce(Node)) -> [Value; 2] {
    let ledger = valley.ledger(FLAGS);
    let old = settled(&[&ledger, &valley.gateway(1), &valley.gateway(2)]);
    back_up(ledger);
    let newer = settled(&[&valley.ledger(FLAGS), &valley.gateway(1), &valley.gateway(3)]);
    assert_ne!(old, newer);
    [old, newer]
}

/// The ledger has new blocks to anchor, and has heard gateway 2. It must sign nothing until it has heard gateway 1.
fn recovers(valley: &Valley, [old, newer]: [Value; 2]) {
    let (lagging, with_news) = (valley.gateway(2), valley.gateway(4));
    for _start in 0..2 {
        let ledger = valley.ledger(FLAGS);
        let status = || PATIENCE.wait_for(|| ledger.status());
        PATIENCE.until(|| status()["peers"] == 2 && (status()["provisional"] != 0 || status()["checkpoint"] != old));
        std::thread::sleep(Duration::from_secs(8));
        assert_eq!(status()["checkpoint"], old, "it has signed a number again");
        assert_eq!(status()["settlement"], "listening");
        assert_eq!(status()["awaited_gateways"], json!([valley.address(1)]));
        assert!(valley.output("status --data net/ledger").unwrap().contains(&valley.address(1)));
    }
    let last = settled(&[&valley.ledger(FLAGS), &lagging, &with_news, &valley.gateway(1), &valley.gateway(3)]);
    assert!(last.as_u64() > newer.as_u64());
}

fn copy_both_disks(valley: &Valley) -> [Value; 2] {
    go_on_after(valley, |ledger| {
        drop(ledger);
        valley.copy("net/ledger", "old-ledger");
        valley.copy("mirror", "old-mirror");
    })
}

#[test]
fn a_ledger_whose_folders_were_replaced_by_old_copies_waits_for_every_gateway() {
    let valley = Valley::forge();
    let checkpoints = copy_both_disks(&valley);
    valley.copy("old-ledger", "net/ledger");
    valley.copy("old-mirror", "mirror");
    recovers(&valley, checkpoints);
}

#[test]
fn a_ledger_whose_files_were_overwritten_in_place_waits_for_every_gateway() {
    let valley = Valley::forge();
    let checkpoints = copy_both_disks(&valley);
    for (old, folder) in [("old-ledger/.", "net/ledger"), ("old-mirror/.", "mirror")] {
        assert!(Command::new("cp").arg("-a").args([old, folder].map(|it| valley.path(it))).status().unwrap().success());
    }
    recovers(&valley, checkpoints);
}

#[test]
fn a_backup_of_a_running_ledger_is_restored_after_the_loss_of_both_disks() {
    let valley = Valley::forge();
    valley.output("backup saved --data net/ledger").unwrap();
    assert!(valley.output("restore saved --data elsewhere").unwrap_err().contains("no gateway is known"));
    let checkpoints = go_on_after(&valley, |_running| {
        valley.output("backup saved --data net/ledger").unwrap();
        assert_eq!(valley.output("postings --data saved"), valley.output("postings --data net/ledger"));
        assert!(valley.output("restore saved --data net/ledger").unwrap_err().contains("in use"));
    });
    let before = valley.output("postings --data net/ledger").unwrap();
    assert!(valley.output("restore saved --data net/ledger").unwrap_err().contains("already has"));
    ["net/ledger", "mirror"].into_iter().for_each(|folder| fs::remove_dir_all(valley.path(folder)).unwrap());
    assert!(valley.output("restore saved --data net/ledger").unwrap().contains(&valley.address(1)));
    recovers(&valley, checkpoints);
    let after = valley.output("postings --data net/ledger").unwrap();
    assert!(before.lines().all(|posting| after.lines().any(|kept| kept == posting)));
}

#[test]
fn a_drowned_gateway_delays_a_crashed_ledger_and_stops_a_restored_one_until_the_operator_overrules() {
    let valley = Valley::forge();
    let survivor = valley.gateway(1);
    settled(&[&valley.ledger(FLAGS), &survivor, &valley.gateway(2)]);
    let (started, ledger) = (Instant::now(), valley.ledger(FLAGS));
    settled(&[&ledger, &survivor, &valley.gateway(3)]);
    assert!(started.elapsed() >= Duration::from_secs(5), "a disk snapshot looks like a crash, so it must wait");
    assert!(valley.output("settlement overrule --data net/ledger").unwrap_err().contains("it is signing"));
    drop(ledger);

    valley.output("restore --data net/ledger").unwrap();
    let (ledger, others) = (valley.ledger(FLAGS), [3, 4].map(|side| valley.gateway(side)));
    PATIENCE.until(|| ledger.status().is_some_and(|it| it["awaited_gateways"] == json!([valley.address(2)])));
    std::thread::sleep(Duration::from_secs(8));
    let shown = valley.output("settlement show --data net/ledger").unwrap();
    assert!(shown.contains("listening") && shown.contains(&valley.address(2)), "{shown}");
    assert!(valley.output("settlement overrule --data net/ledger").unwrap().contains(&valley.address(2)));
    settled(&[&ledger, &survivor, &others[0], &others[1]]);
    drop(ledger);

    let ledger = valley.ledger("--mirror mirror --wait-for-gateways 100000");
    settled(&[&ledger, &survivor, &others[0], &others[1], &valley.gateway(5)]);
}

#[test]
fn a_cheat_that_claims_later_checkpoints_only_delays_a_restarted_ledger() {
    let cluster = Cluster::new(BINARY.as_ref());
    let (ledger, cheat) = (cluster.start(0, &[]), Cheat::new(&cluster, 1));
    let claim = kestrel_node::Message::Gossip(kestrel_sync::gossip::Message::Tip { number: u64::MAX, hash: [0; 4] });
    let awaited = json!([cluster.addresses[1].to_string()]);
    cheat.say(&ledger, std::slice::from_ref(&claim), || ledger.status()["awaited_gateways"] == awaited);
    std::thread::sleep(Duration::from_secs(3));
    drop(ledger);

    let ledger = cluster.start(0, &[]);
    eventually("it remembers the cheat", || ledger.status()["awaited_gateways"] == awaited);
    cheat.say(&ledger, &[claim], || ledger.status()["settlement"] == "signing");
}
