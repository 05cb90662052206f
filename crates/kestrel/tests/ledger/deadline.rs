//! A send waits for money that never comes, because its payer invented the source.

use std::time::{Duration, Instant};

use kestrel_lattice::fixture::send;
use kestrel_lattice::{Block, BlockId, Body, Hash, Lattice, StoredProof};
use kestrel_ledger::{Database, Note, Sqlite};
use kestrel_node::files::{self, KeyFile};
use kestrel_store::{Folder, Log};
use serde_json::{Value, json};

use super::{PATIENCE, Valley};
use crate::rig::Node;

/// Gives gateway 1 blocks of account 2, which has 10.00: so many claims of one invented source, and a send of 15.00.
fn overspend(valley: &Valley, claims: usize) -> BlockId {
    let network = files::read_network(&valley.path("net/network.json")).unwrap();
    let key = KeyFile::read(&valley.path("net/keys/2.key")).unwrap().open("").unwrap().key;
    let mut folder = Folder::lock(&valley.path("net/s1")).unwrap();
    let mut lattice = Lattice::new(network.clone(), Log::open(&mut folder, &network).unwrap());
    let account = lattice.account(&key.public().address()).unwrap();
    let mut head = lattice.id(lattice.winner(account, lattice.height(account) - 1).unwrap());
    let source = BlockId { account: valley.address(3).parse().unwrap(), seq: 900, hash: Hash::MAX };
    let bodies = std::iter::repeat_n(Body::Receive { source }, claims);
    for body in bodies.chain([send(valley.address(4).parse().unwrap(), 1500)]) {
        let block = Block::after(&head, body);
        head = network.id(&block);
        lattice.insert(&head, &block, Some(&StoredProof::Signed(key.sign_block(&head))));
    }
    lattice.store_mut().commit().unwrap();
    head
}

fn waited(ledger: &Node) -> u64 {
    PATIENCE.wait_for(|| ledger.call("GET /v1/settlement", "")?["waiting_sends"][0]["waited_seconds"].as_u64())
}

/// Waits until the gateway calls the send final. All that its payer had is recovered for the payee.
fn is_forced(gateway: &Node, id: BlockId) {
    let is_final = |payment: &Value| payment["final"] == true;
    let payment = PATIENCE.wait_for(|| gateway.call(&format!("GET /v1/payments/{id}"), "").filter(is_final));
    assert_eq!((&payment["verdict"], &payment["moved"]), (&json!("unfunded"), &json!(1000)));
}

#[test]
fn a_waiting_send_is_anchored_at_its_deadline_and_a_restart_does_not_reset_that() {
    let valley = Valley::forge();
    let (id, started) = (overspend(&valley, 1), Instant::now());
    let (ledger, gateway) = (valley.ledger("--deadline 25"), valley.gateway(1));
    PATIENCE.until(|| waited(&ledger) >= 12);
    assert_eq!(ledger.status().unwrap()["waiting_sends"], 1);
    let metrics = reqwest::blocking::Client::builder().no_proxy().build().unwrap();
    let metrics = metrics.get(format!("http://{}/metrics", ledger.address)).send().unwrap().text().unwrap();
    assert!(metrics.contains("kestrel_waiting_sends 1\n"), "{metrics}");
    drop(ledger);

    // The block log goes too, so only the database can remember.
    std::fs::remove_file(valley.path("net/ledger/blocks.log")).unwrap();
    let ledger = valley.ledger("--deadline 25");
    assert!(waited(&ledger) >= 10);
    is_forced(&gateway, id);
    assert!(started.elapsed() >= Duration::from_secs(25));
    PATIENCE.until(|| ledger.status().unwrap()["waiting_sends"] == 0);
}

#[test]
fn a_waiting_send_is_anchored_when_the_agency_says_so() {
    let valley = Valley::forge();
    let id = overspend(&valley, 1);
    let (ledger, gateway) = (valley.ledger(""), valley.gateway(1));
    PATIENCE.until(|| waited(&ledger) >= 8);
    assert!(valley.output("settlement show --data net/ledger").unwrap().contains(&id.to_string()));
    let order = json!({ "id": id.to_string() }).to_string();
    assert_eq!(ledger.request("POST /v1/settlement/forced-sends", "", &order).unwrap().0, 401);
    let force = format!("settlement force {id} --data net/ledger");
    valley.output(&force).unwrap();
    is_forced(&gateway, id);
    assert!(valley.output(&force).unwrap_err().contains("no such send that waits"));
}

#[test]
fn the_console_names_a_payer_who_is_overdue_and_the_agency_forces_that_whole_account() {
    let valley = Valley::forge();
    let id = overspend(&valley, 1);
    let (ledger, gateway) = (valley.ledger("--cheat-deadline 3"), valley.gateway(1));
    let overdue = || ledger.call("GET /v1/console", "").map(|it| it["waiting_payers"][0].clone());
    let payer = PATIENCE.wait_for(|| overdue().filter(Value::is_object));
    assert_eq!(payer["address"], id.account.to_string());
    assert_eq!((&payer["sends"], &payer["cents"]), (&json!(1), &json!(1500)));
    assert!(valley.output("settlement show --data net/ledger").unwrap().contains(&format!("Payer {}", id.account)));
    let force = format!("settlement force {} --data net/ledger", id.account);
    assert!(valley.output(&force).unwrap().contains(&id.to_string()));
    is_forced(&gateway, id);
    assert!(valley.output(&force).unwrap_err().contains("no send of that account that waits"));
    assert!(valley.output("settlement force nobody --data net/ledger").unwrap_err().contains("neither"));
}

#[test]
fn the_waiting_send_of_a_proven_cheat_is_anchored_at_his_shorter_deadline() {
    let valley = Valley::forge();
    let (id, started) = (overspend(&valley, 2), Instant::now());
    let (_ledger, gateway) = (valley.ledger("--cheat-deadline 12"), valley.gateway(1));
    is_forced(&gateway, id);
    assert!(started.elapsed() >= Duration::from_secs(12));
}

#[test]
fn a_new_ledger_key_keeps_the_agencys_order_to_force_a_send() {
    let valley = Valley::of(
        &format!("{}0,all,0,2,1000,1\n0,all,0,3,1,1\n0,all,0,4,1,1\n1,s1,0,1,1,1\n", crate::rig::TRACE_HEADER),
        "0,1,2,3,4",
    );
    let id = overspend(&valley, 1);
    let (ledger, gateway) = (valley.ledger(""), valley.gateway(1));
    waited(&ledger);
    drop((ledger, gateway));
    // The old ledger had saved the order, and was stopped before it could act on it.
    let order = [(Note::Forced(id), Some(0))].into();
    Sqlite::in_folder(&valley.path("net/ledger")).unwrap().write_notes(&order).unwrap();

    let replace = "replace-ledger new --network net/network.json --key net/keys/0.key --side net/s1 --side net/ledger";
    valley.output(replace).unwrap();
    std::fs::copy(valley.path("new/ledger.key"), valley.path("net/keys/new.key")).unwrap();
    let (_ledger, gateway) = (valley.start("ledger", "new", "new/ledger", 9000), valley.gateway(1));
    is_forced(&gateway, id);
}
