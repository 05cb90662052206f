//! A light wallet's API, advice and commands, with a full node in reach and without.

use std::collections::BTreeMap;
use std::io::{BufRead, BufReader};

use kestrel_light::Record;
use kestrel_node::{ROOTS_FILE, files, stand_in_log};
use kestrel_proof::StateRoot;
use kestrel_store::{Folder, RecordLog};
use serde_json::{Value, json};

use super::{PATIENCE, Town};
use crate::rig::{Node, Process, TRACE_HEADER, copy, own_host};

const THREE_DAYS: u32 = 3 * 24 * 60;

/// A forged network whose nodes are named after their data folders.
struct Village {
    town: Town,
    addresses: BTreeMap<&'static str, String>,
    has_ledger: bool,
}

impl Village {
    fn new(rows: &str, flags: &str) -> Self {
        Self::certifying("0,1,2,3,4", rows, flags)
    }

    fn certifying(accounts: &str, rows: &str, flags: &str) -> Self {
        let town = Town { dir: tempfile::tempdir().unwrap(), nodes: Vec::new() };
        town.write("trace.csv", &format!("{TRACE_HEADER}{rows}"));
        town.run(&format!("forge trace.csv net --keys 0,1,2,3,4 --certify {accounts} {flags}"));
        Self { town, addresses: BTreeMap::new(), has_ledger: false }
    }

    fn address(&mut self, data: &'static str) -> String {
        let new = || format!("{}:{}", own_host(), rand::random_range(20_000..30_000));
        self.addresses.entry(data).or_insert_with(new).clone()
    }

    /// In a village with no ledger, the owner of a wallet that is set up from a bare key does not wait for one.
    fn start(&mut self, data: &'static str, words: &str, peers: &[&'static str]) -> Node {
        let dial = |peer: &&'static str| {
            format!(" --{} {}", if peer.ends_with("ledger") { "ledger" } else { "peer" }, self.address(peer))
        };
        let (peers, address) = (peers.iter().map(dial).collect::<String>(), self.address(data));
        let words =
            format!("{words} --network net/network.json --data {data} --listen {address} --api {address}{peers}");
        let is_bare_key = !self.town.dir.path().join(data).exists();
        let process = Process::start(&mut self.town.command(&words));
        let node = Node { process, data: self.town.dir.path().join(data), address };
        PATIENCE.until(|| node.status().is_some_and(|status| status["address"].is_string()));
        if is_bare_key && !self.has_ledger {
            node.overrule();
        }
        node
    }

    fn full(&mut self, data: &'static str, account: u32, peers: &[&'static str]) -> Node {
        self.start(data, &format!("node --key net/keys/{account}.key"), peers)
    }

    fn light(&mut self, data: &'static str, account: u32, peers: &[&'static str]) -> Node {
        self.start(data, &format!("node --light --key net/keys/{account}.key"), peers)
    }

    /// Starts the ledger and a gateway on the forged blocks, and waits until those are final.
    fn settle(&mut self) -> (Node, Node) {
        self.has_ledger = true;
        let ledger = self.start("net/ledger", "ledger --key net/keys/ledger.key", &[]);
        let gateway = self.full("net/all", 3, &["net/ledger"]);
        wait(&gateway, "status", json!({ "provisional": 0, "may_sign": true }));
        (ledger, gateway)
    }

    fn account(&self, account: u32) -> String {
        self.town.run(&format!("key address --key net/keys/{account}.key"))
    }

    /// Signs a root as the ledger would.
    fn sign(&self, StateRoot { number, hash, minute, .. }: StateRoot) -> StateRoot {
        let net = self.town.dir.path().join("net");
        let ledger = files::KeyFile::read(&net.join("keys/ledger.key")).unwrap().open("").unwrap();
        StateRoot::sign(&files::read_network(&net.join("network.json")).unwrap(), &ledger.key, number, hash, minute)
    }

    fn folder(&self, data: &str) -> Folder {
        Folder::lock(&self.town.dir.path().join(data)).unwrap()
    }
}

fn get(node: &Node, path: &str) -> Value {
    node.call(&format!("GET /v1/{path}"), "").unwrap()
}

fn has(value: &Value, wanted: &Value) -> bool {
    wanted.as_object().map_or(value == wanted, |fields| fields.iter().all(|(name, field)| has(&value[name], field)))
}

/// Waits for an answer that has these fields, and shows each new answer to `watch`.
#[track_caller]
fn wait_and_watch(node: &Node, path: &str, wanted: Value, watch: impl Fn(&Value)) -> Value {
    let mut last = Value::Null;
    PATIENCE.wait_for(|| {
        let answer = get(node, path);
        if answer != last {
            println!("{path}: {answer}");
            watch(&answer);
        }
        last = answer;
        has(&last, &wanted).then(|| last.clone())
    })
}

#[track_caller]
fn wait(node: &Node, path: &str, wanted: Value) -> Value {
    wait_and_watch(node, path, wanted, |_| {})
}

fn signal(node: &Node, name: &str) {
    let kill = std::process::Command::new("sh").args(["-c", &format!("kill -{name} {}", node.process.0.id())]).status();
    assert!(kill.unwrap().success());
}

fn never_accept(payment: &Value) {
    assert_ne!(payment["advice"], "accept", "{payment}");
}

/// Pays as soon as it may, and returns the path of the payment in a history.
fn pay(payer: &Node, to: &str, amount: u64) -> String {
    let headers = format!("{}Idempotency-Key: {amount}\r\n", payer.token().unwrap());
    let order = json!({ "to": to, "amount": amount }).to_string();
    PATIENCE.wait_for(|| {
        Some(format!("history/{}", payer.request("POST /v1/payments", &headers, &order)?.1["id"].as_str()?))
    })
}

#[test]
fn trade_goes_on_three_days_from_a_gateway_and_an_old_proof_that_nothing_explains_is_outdated() {
    let mut village = Village::new("0,all,0,1,5000,1\n", "--settled-all");
    let root = {
        let mut folder = village.folder("net/all");
        let (mut log, roots) = RecordLog::open::<StateRoot>(&mut folder, ROOTS_FILE.into()).unwrap();
        let root = village.sign(StateRoot { minute: roots[0].minute - THREE_DAYS, ..roots[0] });
        log.replace(&mut folder, &[root]).unwrap();
        root
    };
    let (to, stall) = (village.account(2), village.light("stall", 2, &["net/all"]));
    wait(&stall, "wallet", json!({ "money": null, "light": { "full_node_in_reach": false } }));
    assert!(village.town.complaint("balance --data stall", "").contains("does not know its balance"));
    let (full, payer) = (village.full("net/all", 3, &["payer"]), village.light("payer", 1, &["stall"]));
    wait(&stall, "wallet", json!({ "may_sign": true, "light": { "full_node_in_reach": true } }));
    let checked = pay(&payer, &to, 100);
    wait(&stall, &checked, json!({ "advice": "accept", "check": "passed", "covered": 100, "proof_time": null }));

    drop(full);
    wait(&stall, "wallet", json!({ "light": { "full_node_in_reach": false } }));
    let paid = pay(&payer, &to, 1250);
    let proof_time = u64::from(root.minute) * 60;
    let told = wait(&stall, &paid, json!({ "advice": "accept", "check": "unchecked", "stage": "provisional" }));
    assert_eq!(get(&stall, &paid)["advice"], "accept", "its claim does not begin the wait for a check again");
    assert!(has(&told, &json!({ "covered": 1250, "origin": "clean", "saved": true, "proof_time": proof_time })));
    wait(&stall, "wallet", json!({ "money": { "balance": 1350, "provisional": 1350, "at_risk": 1350 } }));
    wait(&payer, "wallet", json!({ "money": { "balance": 3650, "final": 3650 } }));
    assert_eq!(get(&payer, "payees")[0]["with"], to);
    let next = get(&payer, &format!("history?limit=1&with={to}"))["next"].as_str().unwrap().to_owned();
    assert_eq!(get(&payer, &format!("history?limit=1&before={next}"))["payments"][0]["amount"], 100);
    let send = |line, body: Value| {
        let headers = format!("{}Content-Type: application/json\r\n", stall.token().unwrap());
        assert_eq!(stall.request(line, &headers, &body.to_string()).unwrap().0, 200);
    };
    send("POST /v1/request/read", json!({ "text": village.account(4) }));
    send("PUT /v1/wallet/limit", json!({ "limit": 1349 }));
    assert_eq!(get(&stall, &paid)["advice"], "risky");
    send("PUT /v1/wallet/limit", json!({ "limit": 9000 }));

    let town = &village.town;
    assert!(town.run("status --data stall").contains("light wallet, with no full node in reach"));
    assert!(town.run("balance --data stall").contains("13.50"));
    assert!(town.run("history --data stall").contains("provisional, and no certified node has checked it"));
    let client = reqwest::blocking::Client::builder().no_proxy().build().unwrap();
    let metrics = client.get(format!("http://{}/metrics", stall.address)).send().unwrap().text().unwrap();
    for line in ["light 1", "full_node_in_reach 0", "provisional_blocks 2"] {
        assert!(metrics.contains(&format!("\nkestrel_{line}\n")), "{metrics}");
    }

    let payments = get(&stall, "wallet")["payments"].as_u64().unwrap();
    drop(stall);
    let (dump, id) = (town.run("dump --data stall"), told["id"].as_str().unwrap());
    // The row ends with the order's tag, if the send has one, and with no due date and no named winners.
    let send = dump.lines().find(|row| row.starts_with(id)).and_then(|row| row.strip_suffix(",,"));
    let untagged = send.map(|row| row.trim_end_matches(|it: char| it.is_ascii_digit()));
    assert!(untagged.is_some_and(|row| row.ends_with(",1250,,,applied,0,1250,,,,,")), "{dump}");
    assert!(dump.contains(&format!(",receive,,,{id},,applied,0,1250")), "{dump}");

    // The stall has today's root, and no record that the payer was here before it. The payer shows a proof that is three days older.
    let today = village.sign(StateRoot { number: root.number + 1, minute: root.minute + THREE_DAYS, ..root });
    let log = RecordLog::open::<Record>(&mut village.folder("stall"), format!("light-{to}.log"));
    log.unwrap().0.append(&[Record::Root(today)]).unwrap();
    let stall = village.light("stall", 2, &[]);
    assert_eq!(get(&stall, "wallet")["payments"], payments);
    assert_eq!(wait(&stall, &paid, json!({ "stage": "provisional" }))["number"], told["number"]);
    let late = pay(&payer, &to, 7);
    wait_and_watch(&stall, &late, json!({ "advice": "risky", "check": "outdated", "withheld": true }), never_accept);
    wait(&stall, "wallet", json!({ "may_sign": true, "money": { "balance": 1350, "unclaimed": 0, "at_risk": 1350 } }));
    assert_eq!(stall.call(&format!("POST /v1/{late}/claim"), "").unwrap()["claimed"], true);
    assert!(has(&get(&stall, &late), &json!({ "advice": "risky", "check": "outdated" })));
}

#[test]
fn a_replayed_old_state_is_refused_once_a_full_node_is_in_reach_and_the_loss_counts() {
    let mut village = Village::new("0,all,0,1,5000,1\n0,all,0,2,1,1\n0,all,0,4,1,1\n", "");
    let (_ledger, gateway) = village.settle();
    let nodes =
        [("cheat", 1), ("far", 2), ("near", 4)].map(|(data, account)| village.light(data, account, &["net/all"]));
    nodes.iter().for_each(|node| _ = wait(node, "status", json!({ "may_sign": true })));
    let printed_code = json!({ "text": nodes[2].call("GET /v1/request", "").unwrap()["text"] }).to_string();
    drop(nodes);
    copy(&village.town.dir.path().join("cheat"), &village.town.dir.path().join("replay"));
    let cheat = village.light("cheat", 1, &["net/all"]);
    let spent = pay(&cheat, &village.account(3), 5000);
    wait(&cheat, &spent, json!({ "stage": "final" }));
    drop(cheat);

    // The cheat spends the money again at a stall that is cut off, and signs a third payment with nobody near.
    let (far, replay) = (village.light("far", 2, &[]), village.light("replay", 1, &["far"]));
    let first = pay(&replay, &village.account(2), 3000);
    wait(&far, &first, json!({ "advice": "accept", "check": "unchecked", "claimed": true }));
    drop(far);
    let headers = format!("{}Content-Type: application/json\r\n", replay.token().unwrap());
    let (_, read) = replay.request("POST /v1/request/read", &headers, &printed_code).unwrap();
    assert_eq!(read["payee_checked"], true, "{read}");
    let second = pay(&replay, &village.account(4), 2000);
    drop(replay);

    let near = village.light("near", 4, &["net/all"]);
    wait(&near, "wallet", json!({ "may_sign": true, "light": { "full_node_in_reach": true } }));
    // The gateway is slow to answer, so the payment is seen to count here for a moment.
    signal(&gateway, "STOP");
    let replay = village.light("replay", 1, &["near"]);
    wait_and_watch(&near, &second, json!({ "advice": "wait", "check": "pending", "verdict": "applied" }), never_accept);
    signal(&gateway, "CONT");
    wait_and_watch(&near, &second, json!({ "advice": "refuse", "verdict": "lost" }), never_accept);

    let far = village.light("far", 2, &["net/all"]);
    wait(&far, &first, json!({ "advice": "refuse", "can_flip": false }));
    wait(&far, "wallet", json!({ "money": { "balance": 1, "lost": 3000, "at_risk": 3000 } }));
    drop((far, near, replay, gateway));
    let far = village.light("far", 2, &[]);
    wait(&far, "wallet", json!({ "money": null, "last_known_balance": 1 }));
    // This neighbour knows nothing of the loss.
    let _neighbour = village.light("near", 4, &["far"]);
    wait(&far, "wallet", json!({ "money": { "balance": 1, "lost": 3000 } }));
}

#[test]
fn money_that_has_passed_through_a_known_cheat_is_risky() {
    let mut village = Village::new("0,all,0,1,5000,1\n0,all,1,3,3000,1\n0,a,1,4,1,0\n0,b,1,4,2,0\n", "");
    let (payer, stall) = (village.full("net/a", 3, &[]), village.light("stall", 2, &["net/a"]));
    let paid = pay(&payer, &village.account(2), 500);
    // The only full node in reach is the payer, whose word does not count.
    wait(&stall, &paid, json!({ "advice": "accept", "origin": "clean", "covered": 0, "check": "unchecked" }));
    let _other_side = village.full("net/b", 4, &["net/a"]);
    wait(&stall, &paid, json!({ "advice": "risky", "origin": "conflict", "payer_forked": false }));
}

#[test]
fn a_risky_payment_stays_unclaimed_until_its_payee_claims_it_anyway() {
    let mut village = Village::new("0,all,0,1,5000,1\n0,all,1,3,3000,1\n0,a,1,4,1,0\n0,b,1,4,2,0\n", "");
    let (mule, full) = (village.full("net/a", 3, &[]), village.full("net/b", 4, &["net/a"]));
    let light = village.light("stall", 2, &["net/b"]);
    wait(&full, &format!("accounts/{}", village.account(1)), json!({ "forked": true }));
    let claim =
        |payee: &Node, path: &str| payee.request(&format!("POST /v1/{path}/claim"), &payee.token().unwrap(), "");
    let is_refused =
        |answer: Option<(u16, Value)>| answer.is_some_and(|it| it.0 == 422 && it.1["code"] == "not-claimable");

    for (payee, data, account, check) in [(&light, "stall", 2, json!("failed")), (&full, "net/b", 4, Value::Null)] {
        wait(payee, "wallet", json!({ "may_sign": true }));
        let (first, second) = (100 * u64::from(account), 100 * u64::from(account) + 1);
        let paid = [first, second].map(|amount| pay(&mule, &village.account(account), amount));
        let withheld = json!({ "withheld": true, "claimed": false, "advice": "risky", "check": check });
        let told = paid.each_ref().map(|path| wait_and_watch(payee, path, withheld.clone(), never_accept));
        assert!(has(&get(payee, "wallet")["money"], &json!({ "balance": 0, "unclaimed": 0, "at_risk": 0 })));
        assert!(is_refused(claim(&mule, &paid[0])), "only its payee can claim it");

        let (status, claimed) = claim(payee, &paid[0]).unwrap();
        assert!(status == 200 && has(&claimed, &json!({ "claimed": true, "withheld": false })), "{claimed}");
        assert!(is_refused(claim(payee, &paid[0])), "a second receive would be cheating");
        assert!(has(&get(payee, "wallet")["money"], &json!({ "balance": first, "at_risk": first })));
        assert_eq!(get(payee, &paid[1])["withheld"], true);

        let (town, command) = (&village.town, format!("claim {}", told[1]["id"].as_str().unwrap()));
        assert!(town.run(&format!("history --data {data}")).contains(&format!("take it anyway: kestrel {command}")));
        let output = town.feed(&format!("{command} --data {data}"), "");
        assert!(output.status.success() && String::from_utf8_lossy(&output.stderr).contains("can still be lost"));
        assert_eq!(town.json(&format!("balance --data {data}"))["balance"], first + second);
        assert!(!town.run(&format!("history --data {data}")).contains(&command));
    }
}

#[test]
fn an_uncertified_full_node_in_reach_neither_restores_a_wallet_nor_checks_a_payment() {
    let mut village = Village::certifying("4", "0,all,0,1,5000,1\n", "");
    copy(&village.town.dir.path().join("net/all"), &village.town.dir.path().join("certified"));
    let (payer, _uncertified) = (village.full("payer", 1, &["net/all"]), village.full("net/all", 3, &[]));
    let stall = village.light("stall", 2, &["net/all"]);
    let uncertified = json!({ "light": { "full_node_in_reach": true, "certified_node_in_reach": false } });
    assert!(has(&wait(&stall, "wallet", uncertified.clone()), &json!({ "may_sign": false, "money": null })));
    assert!(village.town.run("status --data stall").contains("only an uncertified full node in reach"));

    let certified = village.full("certified", 4, &["stall"]);
    wait(&stall, "wallet", json!({ "may_sign": true, "light": { "certified_node_in_reach": true } }));
    drop(certified);
    wait(&stall, "wallet", uncertified);
    let paid = pay(&payer, &village.account(2), 100);
    let is_not_passed = |payment: &Value| assert_ne!(payment["check"], "passed");
    wait_and_watch(&stall, &paid, json!({ "advice": "accept", "check": "unchecked", "claimed": true }), is_not_passed);
}

#[test]
fn a_payment_that_may_have_been_claimed_before_is_not_accepted_until_her_leaf_lists_it() {
    // Her chain is too long for a restored wallet to get all of it back.
    let mut village = Village::new(&format!("0,all,0,1,5000,1\n0,all,0,3,9,1\n{}", "0,all,0,2,1,1\n".repeat(70)), "");
    let (_ledger, gateway) = village.settle();
    let payer = village.light("payer", 1, &["net/all"]);
    let root = wait(&payer, "status", json!({ "may_sign": true }))["state_root"].as_u64();
    drop(payer);
    pay(&gateway, &village.account(4), 1);
    PATIENCE.until(|| get(&gateway, "status")["state_root"].as_u64() > root);
    let stall = village.light("stall", 2, &["net/all"]);
    wait(&stall, "wallet", json!({ "may_sign": true, "money": { "balance": 70, "final": 70 } }));
    drop(gateway);
    drop(stall);

    // The log of an earlier build does not say how far along each payer's chain her old claims reach.
    {
        let (mut folder, name) = (village.folder("stall"), format!("light-{}.log", village.account(2)));
        let (mut log, mut records) = RecordLog::open::<Record>(&mut folder, name).unwrap();
        records.retain(|record| !matches!(record, Record::TracksOldClaims | Record::OldClaims(_)));
        log.replace(&mut folder, &records).unwrap();
    }
    let (stall, payer) = (village.light("stall", 2, &["net/all"]), village.light("payer", 1, &["stall"]));
    let paid = pay(&payer, &village.account(2), 900);
    wait_and_watch(&stall, &paid, json!({ "advice": "risky", "check": "maybe-claimed", "moved": 900 }), never_accept);
    wait(&stall, "wallet", json!({ "money": { "balance": 70, "at_risk": 0 } }));
    let _gateway = village.full("net/all", 3, &["net/ledger"]);
    wait(&stall, &paid, json!({ "advice": "accept", "stage": "final", "claimed": true }));
}

#[test]
fn the_agency_cannot_be_a_light_wallet() {
    let words = "node --light --key net/keys/0.key --network net/network.json --data d --listen 127.0.0.1:0";
    assert!(Village::new("0,all,0,1,5,1\n", "").town.complaint(words, "").contains("cannot be a light wallet"));
}

/// The stand-in is made of a light wallet's log, less one payment, and has a newer root than the lattice and its one peer.
#[test]
fn a_final_payment_that_only_the_lattice_beside_a_stand_in_holds_is_neither_gone_nor_unknown() {
    let mut village = Village::certifying("3", "0,all,0,1,5000,1\n0,all,0,3,9,1\n0,all,1,2,700,1\n", "--settled-all");
    let (dir, owner) = (village.town.dir.path().to_owned(), village.account(2));
    ["owner", "stale"].iter().for_each(|data| copy(&dir.join("net/all"), &dir.join(data)));
    let dump = village.town.run("dump --data owner");
    let row = dump.lines().find(|row| row.contains(&format!(",send,{owner},700,"))).unwrap();
    let old = row.split(',').next().unwrap();
    {
        let (_ledger, gateway) = village.settle();
        let phone = village.light("phone", 2, &["net/all"]);
        wait(&phone, &pay(&gateway, &owner, 5), json!({ "stage": "final", "claimed": true }));
        wait(&phone, "wallet", json!({ "money": { "final": 705 } }));
    }
    let mut records =
        RecordLog::read::<Record>(&mut village.folder("phone"), &format!("light-{owner}.log")).unwrap().sound;
    records.retain(|record| !matches!(record, Record::Entry(send, _) if send.to_string() == old));
    let (mut log, _) =
        RecordLog::open::<Record>(&mut village.folder("owner"), stand_in_log(owner.parse().as_ref().unwrap())).unwrap();
    log.append(&records).unwrap();
    drop(log);
    std::fs::write(dir.join(format!("owner/stand-in-{owner}.serving")), "1").unwrap();
    let wallet_log = format!("wallet-{owner}.log");
    std::fs::copy(dir.join("phone").join(&wallet_log), dir.join("owner").join(&wallet_log)).unwrap();

    let (_stale, node) = (village.full("stale", 4, &[]), village.full("owner", 2, &["stale"]));
    wait(&node, "wallet", json!({ "money": { "balance": 705 }, "light": {} }));
    let (status, answer) = node.request(&format!("GET /v1/history/{old}"), &node.token().unwrap(), "").unwrap();
    assert_eq!((status, &answer["code"]), (503, &json!("looking-up")), "{answer}");
    assert_eq!(get(&node, &format!("payments/{old}"))["final"], true);
}

/// The history has stopped following that payment, and later ones have taken its place among the latest.
#[test]
fn a_client_is_told_when_the_payer_of_an_old_final_payment_forks() {
    let later = "0,all,3,2,1,1\n".repeat(20);
    let rows = format!("0,all,0,1,5000,1\n0,all,0,3,50,1\n0,all,1,2,700,1\n{later}0,a,1,4,1,0\n0,b,1,4,2,0\n");
    let mut village = Village::new(&rows, "--settled-all");
    let (_one_side, stall) = (village.full("net/a", 3, &[]), village.full("net/all", 2, &["net/a"]));
    wait(&stall, "wallet", json!({ "may_sign": true }));
    let payments = format!("history?with={}", village.account(1));
    let old = get(&stall, &payments)["payments"][0].clone();
    assert!(has(&old, &json!({ "stage": "final", "payer_forked": false })), "{old}");

    let client = reqwest::blocking::Client::builder().no_proxy().timeout(None).build().unwrap();
    let token = village.town.read("net/all/api-token");
    let events = client.get(format!("http://{}/v1/events", stall.address)).bearer_auth(token.trim()).send().unwrap();
    let (sender, told) = std::sync::mpsc::channel();
    // The stream ends when the node is killed.
    std::thread::spawn(move || {
        for line in BufReader::new(events).lines().map_while(Result::ok) {
            if let Some(data) = line.strip_prefix("data: ") {
                _ = sender.send(serde_json::from_str::<Value>(data).unwrap());
            }
        }
    });
    PATIENCE.wait_for(|| told.try_recv().ok());
    let _other_side = village.full("net/b", 4, &["net/a"]);
    let forked = json!({ "id": old["id"], "stage": "final", "payer_forked": true });
    PATIENCE.until(|| told.try_iter().any(|event| has(&event, &forked)));
}

fn limit_of(node: &Node) -> Value {
    let wallet = get(node, "wallet");
    json!([wallet["limit"], wallet["limit_origin"]])
}

fn set_limit(node: &Node, cents: u64) {
    let headers = format!("{}Content-Type: application/json\r\n", node.token().unwrap());
    let answer = node.request("PUT /v1/wallet/limit", &headers, &json!({ "limit": cents }).to_string());
    assert_eq!(answer.unwrap().0, 200);
}

#[test]
fn a_key_that_is_copied_alone_does_not_raise_the_limit() {
    let mut village = Village::new("0,all,0,1,5000,1\n0,all,0,2,1,1\n", "");
    let _mainland = village.settle();
    set_limit(&village.light("stall", 2, &["net/all"]), 300);
    let dir = village.town.dir.path();
    std::fs::copy(dir.join("net/keys/2.key"), dir.join("copied.key")).unwrap();
    let copied = village.start("copied", "node --light --key copied.key", &["net/all"]);
    assert_eq!(limit_of(&copied), json!([0, "restored"]));
    drop(copied);
    let copied = village.start("copied", "node --light --key copied.key", &["net/all"]);
    assert_eq!(limit_of(&copied), json!([0, "restored"]), "a restart has raised it");
    set_limit(&copied, 0);
    assert_eq!(limit_of(&copied), json!([0, "chosen"]));
}

/// Earlier builds wrote no file for the default, and only the cents of a chosen limit.
#[test]
fn an_upgraded_phone_keeps_its_limit_and_then_outlasts_a_lost_folder() {
    let mut village = Village::new("0,all,0,1,5000,1\n0,all,0,2,1,1\n", "");
    let _mainland = village.settle();
    let copy = village.town.dir.path().join("net/keys/2.key.limit");
    let stall = village.light("stall", 2, &["net/all"]);
    assert_eq!(limit_of(&stall), json!([10_000, "default"]));
    wait(&stall, "wallet", json!({ "may_sign": true }));
    drop(stall);

    std::fs::remove_file(&copy).unwrap();
    for folder in ["stall", "empty"] {
        assert_eq!(limit_of(&village.light(folder, 2, &["net/all"])), json!([10_000, "default"]), "{folder}");
    }
    std::fs::write(&copy, "700").unwrap();
    assert_eq!(limit_of(&village.light("stall", 2, &["net/all"])), json!([700, "chosen"]));
}

#[test]
fn no_lost_or_old_folder_and_no_restore_from_the_phrase_raises_the_limit() {
    let mut village = Village::new("0,all,0,1,5000,1\n0,all,0,2,1,1\n", "");
    let _mainland = village.settle();
    let dir = village.town.dir.path().to_owned();
    let stall = village.light("stall", 2, &["net/all"]);
    assert_eq!(get(&stall, "wallet")["limit"], 10_000);
    set_limit(&stall, 5000);
    drop(stall);
    copy(&dir.join("stall"), &dir.join("backup"));
    set_limit(&village.light("stall", 2, &["net/all"]), 300);
    for folder in ["backup", "empty"] {
        assert_eq!(get(&village.light(folder, 2, &["net/all"]), "wallet")["limit"], 300, "{folder}");
    }

    let restore =
        format!("key restore --network net/network.json --key found.key --peer {}", village.address("net/all"));
    let restored = village.town.feed(&restore, &village.town.run("key phrase --key net/keys/2.key"));
    assert!(restored.status.success(), "{restored:?}");
    for limit in [0, 700] {
        let found = village.start("found", "node --light --key found.key", &["net/all"]);
        assert_eq!(get(&found, "wallet")["limit"], limit);
        set_limit(&found, 700);
    }
}
