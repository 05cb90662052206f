//! The ledger's database and its mirror both go back in time, and a gateway that lags is the first to link.
//!
//! The notaries know nothing, as when they first take over from the gateways.

use std::fs;
use std::process::Command;
use std::time::Duration;

use kestrel_adversary::cheat::Cheat;
use kestrel_adversary::cluster::{Cluster, eventually};
use kestrel_ledger::{Database, Note, Sqlite};
use serde_json::{Value, json};

use super::{PATIENCE, Valley, settled};
use crate::rig::{BINARY, Node};

const FLAGS: &str = "--mirror mirror";

/// Settles with gateways 1 and 2, makes a backup, and settles more with 1 and 3. Returns the two last checkpoints.
fn go_on_after(valley: &Valley, back_up: impl FnOnce(Node)) -> [Value; 2] {
    let ledger = valley.ledger(FLAGS);
    let old = settled(&[&ledger, &valley.gateway(1), &valley.gateway(2)]);
    back_up(ledger);
    let newer = settled(&[&valley.overruled_ledger(FLAGS), &valley.gateway(1), &valley.gateway(3)]);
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
    let valley = Valley::forge().with_empty_notaries();
    let checkpoints = copy_both_disks(&valley);
    valley.copy("old-ledger", "net/ledger");
    valley.copy("old-mirror", "mirror");
    recovers(&valley, checkpoints);
}

#[test]
fn a_ledger_whose_files_were_overwritten_in_place_waits_for_every_gateway() {
    let valley = Valley::forge().with_empty_notaries();
    let checkpoints = copy_both_disks(&valley);
    for (old, folder) in [("old-ledger/.", "net/ledger"), ("old-mirror/.", "mirror")] {
        assert!(Command::new("cp").arg("-a").args([old, folder].map(|it| valley.path(it))).status().unwrap().success());
    }
    recovers(&valley, checkpoints);
}

#[test]
fn a_backup_of_a_running_ledger_is_restored_after_the_loss_of_both_disks() {
    let valley = Valley::forge().with_empty_notaries();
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
    // As in a backup from before there were notaries.
    Sqlite::in_folder(&valley.path("saved")).unwrap().write_notes(&[(Note::Notaries, None)].into()).unwrap();
    assert!(valley.output("restore saved --data net/ledger").unwrap_err().contains("--no-new-gateways"));
    assert!(valley.output("postings --data net/ledger").unwrap_err().contains("there is no ledger"));
    assert!(valley.output("restore saved --data net/ledger --no-new-gateways").unwrap().contains(&valley.address(1)));
    recovers(&valley, checkpoints);
    let after = valley.output("postings --data net/ledger").unwrap();
    assert!(before.lines().all(|posting| after.lines().any(|kept| kept == posting)));
}

#[test]
fn a_drowned_gateway_stops_a_restored_ledger_with_empty_notaries_until_the_operator_overrules() {
    let valley = Valley::forge().with_empty_notaries();
    let survivor = valley.gateway(1);
    let ledger = valley.ledger(FLAGS);
    settled(&[&ledger, &survivor, &valley.gateway(2), &valley.gateway(3)]);
    assert!(valley.output("settlement overrule --data net/ledger").unwrap_err().contains("it is signing"));
    drop(ledger);

    valley.output("restore --data net/ledger --no-new-gateways").unwrap();
    let (ledger, others) = (valley.ledger(FLAGS), [3, 4].map(|side| valley.gateway(side)));
    PATIENCE.until(|| ledger.status().is_some_and(|it| it["awaited_gateways"] == json!([valley.address(2)])));
    std::thread::sleep(Duration::from_secs(8));
    let shown = valley.output("settlement show --data net/ledger").unwrap();
    assert!(shown.contains("listening") && shown.contains(&valley.address(2)), "{shown}");
    assert!(valley.output("settlement overrule --data net/ledger").unwrap().contains(&valley.address(2)));
    settled(&[&ledger, &survivor, &others[0], &others[1]]);
    drop(ledger);

    let ledger = valley.ledger(FLAGS);
    settled(&[&ledger, &survivor, &others[0], &others[1], &valley.gateway(5)]);
}

#[test]
fn a_cheat_that_claims_later_checkpoints_stops_a_restarted_ledger_only_until_the_operator_overrules() {
    let cluster = Cluster::new(BINARY.as_ref());
    let (ledger, cheat) = (cluster.start(0, &[]), Cheat::new(&cluster, 1));
    let claim = kestrel_node::Message::Gossip(kestrel_sync::gossip::Message::Tip { number: u64::MAX, hash: [0; 4] });
    let awaited = json!([cluster.addresses[1].to_string()]);
    cheat.say(&ledger, std::slice::from_ref(&claim), || ledger.status()["awaited_gateways"] == awaited);
    std::thread::sleep(Duration::from_secs(3));
    drop(ledger);

    let ledger = cluster.start(0, &[]);
    eventually("it remembers the cheat", || {
        ledger.status()["awaited_gateways"] == awaited && ledger.status()["settlement"] == "listening"
    });
    cluster.command(&["settlement", "overrule", "--data", "ledger"]);
    cheat.say(&ledger, &[claim], || ledger.status()["settlement"] == "signing");
}

/// Gateway 1 was linked when gateway 2 first came. Only gateway 2 has the later checkpoints, and it is cut off.
#[test]
fn a_snapshot_from_before_a_gateway_first_linked_waits_for_it() {
    let valley = Valley::forge().with_empty_notaries();
    let (ledger, first) = (valley.ledger(""), valley.gateway(1));
    settled(&[&ledger, &first]);
    drop(ledger);
    valley.copy("net/ledger", "old");
    let (ledger, second) = (valley.ledger(""), valley.gateway(2));
    let both = settled(&[&ledger, &first, &second]);
    drop(first);
    let last =
        settled(&[&ledger, &second, &valley.start(&format!("node --peer {}:9002", valley.host), "3", "net/s3", 9003)]);
    assert_ne!(both, last);
    drop((ledger, second));

    valley.copy("old", "net/ledger");
    let (ledger, first, with_news) = (valley.ledger(""), valley.gateway(1), valley.gateway(4));
    let status = || PATIENCE.wait_for(|| ledger.status());
    PATIENCE.until(|| status()["peers"] == 2 && status()["checkpoint"].as_u64() >= both.as_u64());
    std::thread::sleep(Duration::from_secs(12));
    assert_eq!(status()["checkpoint"], both, "it has signed a number again");
    assert_eq!(status()["awaited_gateways"], json!([valley.address(2)]));
    assert!(valley.ledger_log().lines().any(|line| line.contains(&valley.address(2)) && line.contains("overrule")));
    assert!(settled(&[&ledger, &first, &with_news, &valley.gateway(2)]).as_u64() > last.as_u64());
}

#[test]
fn an_overrule_that_was_acknowledged_outlives_a_crash() {
    let valley = Valley::forge().with_empty_notaries();
    settled(&[&valley.ledger(""), &valley.gateway(1)]);
    let ledger = valley.ledger("");
    PATIENCE.until(|| {
        ledger.call("POST /v1/settlement/overrule", "{}").is_some_and(|it| it["forgotten_gateways"].is_array())
    });
    drop(ledger);
    let ledger = valley.ledger("");
    let status = PATIENCE.wait_for(|| ledger.status().filter(|it| it["settlement"] != "restoring"));
    assert_eq!(status["awaited_gateways"], json!([]));
}

/// The kiosk has drowned, so the ledger listens for ever. A phone with an empty disk must still catch up from it.
#[test]
fn a_ledger_that_waits_for_a_gateway_still_lets_the_others_catch_up() {
    let valley = Valley::forge().with_empty_notaries();
    settled(&[&valley.ledger(""), &valley.gateway(1), &valley.gateway(2)]);
    fs::remove_dir_all(valley.path("net/s2")).unwrap();
    let (ledger, wiped) = (valley.ledger(""), valley.gateway(2));
    PATIENCE.until(|| wiped.call("GET /v1/wallet", "").is_some_and(|wallet| wallet["may_sign"] == true));
    assert_eq!(ledger.status().unwrap()["awaited_gateways"], json!([valley.address(1)]));
}

/// Gateway 1 got the first checkpoints and has drowned. The ledger was restored, and has signed those numbers again.
#[test]
fn a_block_log_from_before_a_restore_is_refused_and_raises_no_alarm() {
    let valley = Valley::forge().with_empty_notaries();
    valley.copy("net/ledger", "empty");
    settled(&[&valley.ledger(""), &valley.gateway(1)]);
    fs::copy(valley.path("net/ledger/blocks.log"), valley.path("old.log")).unwrap();
    valley.copy("empty", "net/ledger");
    let gateway = valley.gateway(2);
    settled(&[&valley.ledger(""), &gateway]);

    fs::copy(valley.path("old.log"), valley.path("net/ledger/blocks.log")).unwrap();
    let refused = valley.ledger("");
    PATIENCE.until(|| valley.ledger_log().contains("from before a restore") || refused.status().is_some());
    assert!(valley.ledger_log().contains("from before a restore"));
    drop(refused);
    fs::remove_file(valley.path("net/ledger/blocks.log")).unwrap();
    settled(&[&valley.ledger(""), &gateway, &valley.gateway(3)]);
}

/// The same, but the database comes back with the log. The ledger then agrees with itself, as after any crash.
#[test]
fn a_whole_folder_from_before_a_restore_raises_no_alarm() {
    let valley = Valley::forge().with_empty_notaries();
    valley.copy("net/ledger", "empty");
    settled(&[&valley.ledger(""), &valley.gateway(1)]);
    valley.copy("net/ledger", "old");
    valley.copy("empty", "net/ledger");
    let gateway = valley.gateway(2);
    settled(&[&valley.ledger(""), &gateway]);

    valley.copy("old", "net/ledger");
    let _ledger = valley.ledger("");
    let has_alarm = || gateway.status().is_some_and(|status| status["equivocation"].is_u64());
    PATIENCE.until(|| has_alarm() || valley.ledger_log().contains("from before a restore"));
    assert!(!has_alarm(), "the old folder has raised the alarm");
}
