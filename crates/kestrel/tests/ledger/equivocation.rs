//! A ledger is put back to a disk from before its only gateway linked, or is overruled, and signs a number again.
//! The alarm spreads, and the agency ends it by naming a new key.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;

use kestrel_lattice::Lattice;
use kestrel_node::files;
use kestrel_store::{Folder, Log};
use serde_json::{Value, json};

use super::{PATIENCE, Valley, settled};
use crate::rig::{Node, TRACE_HEADER};

/// What the stallholder is told of her grant.
fn advice(phone: &Node) -> Value {
    PATIENCE.wait_for(|| phone.call("GET /v1/history?direction=in", ""))["payments"][0]["advice"].clone()
}

#[test]
fn the_alarm_reaches_a_phone_that_never_meets_the_ledger_and_outlives_its_restart() {
    let valley = Valley::forge().with_empty_notaries();
    valley.copy("net/ledger", "old");
    let stall = || valley.start(&format!("node --peer {}:9001", valley.host), "3", "net/all", 9003);
    let (ledger, near, phone) = (valley.ledger(""), valley.gateway(1), stall());
    settled(&[&ledger, &near, &phone]);
    assert_eq!(advice(&phone), "accept");
    drop((ledger, near));

    valley.copy("old", "net/ledger");
    let (ledger, far) = (valley.ledger(""), valley.gateway(2));
    settled(&[&ledger, &far]);
    let counted = PATIENCE.wait_for(|| phone.status())["checkpoint"].clone();

    let near = valley.gateway(1);
    for node in [&ledger, &near, &far, &phone] {
        PATIENCE.until(|| node.status().is_some_and(|status| status["equivocation"].is_u64()));
    }
    PATIENCE.until(|| ledger.status().is_some_and(|status| status["settlement"] == "equivocation"));
    PATIENCE.until(|| fs::read_to_string(valley.path("9003.log")).unwrap().contains("ALARM"));
    drop((ledger, near, far, phone));

    let phone = stall();
    assert_eq!(PATIENCE.wait_for(|| phone.status())["checkpoint"], counted, "it counts neither side's any more");
    assert_eq!(phone.call("GET /v1/wallet", "").unwrap()["equivocation"], true);
    assert_eq!(advice(&phone), "risky", "not even a final payment is sure");
    assert!(valley.output("status --data net/all").unwrap().contains("ALARM"));
}

/// Accounts 1 and 2 pay honestly, one on each side. Account 5 pays all it has to 6 on one side, and to 7 on the other.
const TWO_SIDES: &str = "0,all,0,1,1000,1\n0,all,0,2,1000,1\n0,all,0,3,1000,1\n0,all,0,4,1000,1\n0,all,0,5,1000,1
1,s1,1,8,10,1\n2,s1,5,6,1000,1\n1,s2,2,9,20,1\n2,s2,5,7,1000,1\n";

#[test]
fn the_agency_names_a_new_key_and_what_was_final_on_either_side_stays_so_unless_the_two_conflict() {
    let valley = Valley::of(&format!("{TRACE_HEADER}{TWO_SIDES}"), "0,1,2,3,4,5,7,10").with_empty_notaries();
    // Phones archive after a few blocks, so that they must switch from an archive and a snapshot.
    let phone = |account: u16, gateway: u16| {
        let line = format!("node --segment-blocks 8 --peer {}:900{gateway}", valley.host);
        valley.start(&line, &account.to_string(), &format!("phone{account}"), 9000 + account)
    };
    let (left, right) = (|| phone(3, 1), || phone(4, 2));
    ["phone3", "phone4"].into_iter().for_each(|data| valley.copy("net/all", data));
    valley.copy("net/all", "agency");
    let agency = || valley.start(&format!("node --ledger {}:9000", valley.host), "0", "agency", 9020);
    settled(&[&valley.ledger(""), &agency()]);

    // The operator restores a copy, and overrules the wait for the one gateway that knows better.
    valley.copy("net/ledger", "old");
    settled(&[&valley.overruled_ledger(""), &valley.gateway(1), &left()]);
    valley.copy("old", "net/ledger");
    let (ledger, far, far_phone) = (valley.ledger(""), valley.gateway(2), right());
    PATIENCE.until(|| valley.output("settlement overrule --data net/ledger").is_ok());
    settled(&[&ledger, &far, &far_phone]);
    // That side gets further, so that the other's number is not the highest.
    pay(&far_phone, &valley.address(2));
    settled(&[&ledger, &far, &far_phone]);
    drop((ledger, far, far_phone));
    let finals = ["phone3", "phone4"].map(|data| valley.output(&format!("dump --data {data}")).unwrap());
    // A ledger that is still listening would stop at the other side's checkpoint, and raise no alarm.
    let ledger = valley.ledger("");
    PATIENCE.until(|| valley.output("settlement overrule --data net/ledger").is_ok());
    PATIENCE.until(|| ledger.status().is_some_and(|status| status["settlement"] == "signing"));
    let near = valley.gateway(1);
    PATIENCE.until(|| near.status().is_some_and(|status| status["equivocation"].is_u64()));
    drop((ledger, near));

    let replace = "replace-ledger new --network net/network.json --side net/s1 --side net/ledger --key net/keys";
    assert!(valley.output(&format!("{replace}/1.key")).unwrap_err().contains("not the key of this network's agency"));
    valley.output(&format!("{replace}/0.key")).unwrap();
    fs::copy(valley.path("new/ledger.key"), valley.path("net/keys/new.key")).unwrap();
    let new_ledger = || valley.start("ledger --mirror new-mirror", "new", "new/ledger", 9000);

    // The old ledger is left running where gateways dial too. One phone starts with nothing.
    let old_ledger = valley.start("ledger", "ledger", "net/ledger", 9100);
    let (ledger, nodes) =
        (new_ledger(), [valley.gateway(1), valley.gateway(2), left(), right(), phone(10, 2), agency()]);
    let key = valley.output("key address --key new/ledger.key").unwrap();
    let has_switched = |status: Value| status["ledger"] == key.trim() && status["switching_ledger"] == false;
    nodes.iter().for_each(|node| PATIENCE.until(|| node.status().is_some_and(has_switched)));
    PATIENCE.until(|| old_ledger.status().is_some_and(|status| status["settlement"] == "replaced"));
    let before = settled(&nodes.iter().chain([&ledger]).collect::<Vec<_>>());
    assert_eq!(advice(&nodes[3]), "accept");

    // Finality goes on, also after the new ledger has lost its block log.
    drop((ledger, old_ledger));
    fs::remove_file(valley.path("new/ledger/blocks.log")).unwrap();
    let ledger = new_ledger();
    pay(&nodes[2], &valley.address(4));
    assert!(settled(&nodes.iter().chain([&ledger]).collect::<Vec<_>>()).as_u64() > before.as_u64());
    valley.output("export exported --network net/network.json --data new/ledger").unwrap();
    valley.output("audit exported --network net/network.json").unwrap();
    drop((ledger, nodes));

    let dumps = ["phone3", "phone4", "phone10", "new/ledger"]
        .map(|data| valley.output(&format!("dump --data {data}")).unwrap());
    assert!(dumps.iter().all(|dump| dump.lines().collect::<BTreeSet<_>>() == dumps[0].lines().collect()));
    let now = outcomes(&dumps[0]);
    let changed =
        |dump: &str| Vec::from_iter(outcomes(dump).into_iter().filter(|(id, was)| now[id] != *was).map(|it| it.0));
    assert_eq!(changed(&finals[0]), [""; 0]);
    let mut changed: Vec<_> = changed(&finals[1]).into_iter().map(|id| (now[&id].clone(), id)).collect();
    changed.sort();
    assert_eq!(Vec::from_iter(changed.iter().map(|it| &it.0[..])), ["bad-source,1,0", "lost,1,0"]);
    let conflicts = fs::read_to_string(valley.path("new/conflicts.csv")).unwrap();
    assert!(conflicts.contains(&format!("{},applied,1000,lost,0", changed[1].1)), "{conflicts}");
    assert!(conflicts.lines().skip(1).all(|row| row.starts_with(&valley.address(5))), "{conflicts}");
    let losses = fs::read_to_string(valley.path("exported/losses.csv")).unwrap();
    assert!(losses.lines().count() == 2 && losses.contains(&format!("{},1000,", valley.address(7))), "{losses}");
}

#[test]
fn light_wallets_hear_the_alarm_and_judge_their_final_payments_again_under_the_new_key() {
    let valley = Valley::of(&format!("{TRACE_HEADER}{TWO_SIDES}"), "0,1,2,7,10").with_empty_notaries();
    let light = |account: u16, peer: u16| {
        let line = format!("node --light --peer {}:{}", valley.host, 9000 + peer);
        valley.start(&line, &account.to_string(), &format!("light{account}"), 9000 + account)
    };
    let ends = |wallets: &[&Node], id: &str, verdict: &str| {
        let has_ended = |payment: Value| payment["verdict"] == verdict && payment["final"] == true;
        let get = format!("GET /v1/payments/{id}");
        wallets.iter().for_each(|wallet| PATIENCE.until(|| wallet.call(&get, "").is_some_and(has_ended)));
    };
    valley.copy("net/ledger", "old");
    settled(&[&valley.ledger(""), &valley.gateway(1)]);
    valley.copy("old", "net/ledger");

    // Account 10 is two hops from a full node. It is paid honestly, and with money that was spent on both sides.
    let (ledger, far, payer, payee) = (valley.ledger(""), valley.gateway(2), light(7, 2), light(10, 7));
    settled(&[&ledger, &far]);
    let [honest, doomed] = [&far, &payer].map(|wallet| pay(wallet, &valley.address(10)));
    ends(&[&payee], &honest, "applied");
    ends(&[&payer, &payee], &doomed, "applied");
    let balance = |wallet: &Node| wallet.call(&format!("GET /v1/accounts/{}", valley.address(10)), "");
    PATIENCE.until(|| balance(&payee).is_some_and(|account| account["final_balance"] == 10));

    let near = valley.gateway(1);
    PATIENCE.until(|| payee.status().is_some_and(|status| status["equivocation"].is_u64()));
    drop((ledger, near, far, payer, payee));
    let payee = light(10, 7);
    assert!(PATIENCE.wait_for(|| payee.status())["equivocation"].is_u64());

    let replace = "replace-ledger new --network net/network.json --side net/s1 --side net/ledger --key net/keys/0.key";
    valley.output(replace).unwrap();
    fs::copy(valley.path("new/ledger.key"), valley.path("net/keys/new.key")).unwrap();
    let (_ledger, _far) = (valley.start("ledger", "new", "new/ledger", 9000), valley.gateway(2));
    let payer = light(7, 2);
    ends(&[&payer, &payee], &doomed, "unfunded");
    ends(&[&payee], &honest, "applied");
    PATIENCE.until(|| balance(&payee).is_some_and(|account| account["final_balance"] == 5));
    assert!(PATIENCE.wait_for(|| payee.status())["equivocation"].is_null());
}

/// Returns the payment's id.
fn pay(phone: &Node, to: &str) -> String {
    let order = json!({ "to": to, "amount": 5 }).to_string();
    let saved = || phone.call("POST /v1/payments", &order).filter(|payment| payment["saved"] == true);
    PATIENCE.wait_for(saved)["id"].as_str().unwrap().into()
}

/// Each block's verdict, whether it is final, and what it moved.
fn outcomes(dump: &str) -> BTreeMap<String, String> {
    let rows = dump.lines().skip(1).map(|row| row.split(',').collect::<Vec<_>>());
    rows.map(|row| (row[0].into(), row[9..12].join(","))).collect()
}

/// The mirror has a database and no block log. The ledger's own folder has a log, and has lost its database.
#[test]
fn a_new_key_keeps_the_checkpoints_that_only_a_database_has() {
    let valley = Valley::of(&format!("{TRACE_HEADER}{TWO_SIDES}"), "0,1");
    settled(&[&valley.ledger("--mirror mirror"), &valley.gateway(1)]);
    let postings = valley.output("postings --data mirror").unwrap();
    fs::remove_file(valley.path("net/ledger/ledger.sqlite")).unwrap();
    let replace = "replace-ledger new --network net/network.json --key net/keys/0.key";
    assert!(valley.output(&format!("{replace} --side net/ledger")).unwrap_err().contains("--side-database"));
    let said = valley.output(&format!("{replace} --side net/all --side mirror")).unwrap();
    assert!(said.contains(&valley.address(1)), "it lists the gateways that may be a side: {said}");
    let kept = valley.output("postings --data new/ledger").unwrap();
    // The new key repeats them under other numbers.
    let unnumbered =
        |file: &str| BTreeSet::from_iter(file.lines().map(|row| row.split_once(',').unwrap().1.to_owned()));
    assert_eq!(unnumbered(&kept), unnumbered(&postings));
}

/// A gateway gets a payment once it is final, and so without its signature. The side that `replace-ledger` is given has
/// neither. Returns the call that asks after that payment.
fn miss_a_side(valley: &Valley) -> String {
    settled(&[&valley.ledger(""), &valley.gateway(2)]);
    valley.copy("net/all", "missed");
    let ledger = valley.overruled_ledger("");
    settled(&[&ledger, &valley.gateway(1)]);
    settled(&[&ledger, &missed_gateway(valley)]);
    drop(ledger);
    let (dump, payer) = (valley.output("dump --data missed").unwrap(), valley.address(1));
    let send = dump.lines().find(|row| row.starts_with(&payer) && row.contains(",send,")).unwrap();
    valley.empty_the_notaries();
    let replace = "replace-ledger new --network net/network.json --key net/keys/0.key --side net/s2";
    assert!(valley.output(replace).unwrap_err().contains("never served the ledger"));
    valley.output(&format!("{replace} --ignore-notaries")).unwrap();
    format!("GET /v1/payments/{}", send.split(',').next().unwrap())
}

fn missed_gateway(valley: &Valley) -> Node {
    valley.start(&format!("node --segment-blocks 8 --ledger {}:9000", valley.host), "3", "missed", 9003)
}

/// Starts the ledger that `replace-ledger` made in this folder, and waits until the missed gateway follows it.
fn follow(valley: &Valley, folder: &str) -> [Node; 2] {
    fs::copy(valley.path(&format!("{folder}/ledger.key")), valley.path("net/keys/new.key")).unwrap();
    let key = valley.output("key address --key net/keys/new.key").unwrap();
    let (ledger, gateway) = (valley.start("ledger", "new", &format!("{folder}/ledger"), 9000), missed_gateway(valley));
    let has_switched = |status: Value| status["ledger"] == key.trim() && status["switching_ledger"] == false;
    PATIENCE.until(|| gateway.status().is_some_and(has_switched));
    settled(&[&ledger, &gateway]);
    [ledger, gateway]
}

/// What the old key alone vouches for looks just like a forgery by a thief of that key, so only the agency can accept it.
#[test]
#[should_panic(expected = "a final payment is gone")]
fn a_payment_stays_final_on_a_side_that_the_agency_has_missed() {
    let valley = Valley::of(&format!("{TRACE_HEADER}{TWO_SIDES}"), "0,1,2,3");
    let payment = miss_a_side(&valley);
    let [_ledger, gateway] = follow(&valley, "new");
    assert!(gateway.call(&payment, "").is_some_and(|it| it["final"] == true), "a final payment is gone");
}

#[test]
fn a_missed_side_can_export_and_a_second_new_key_brings_its_payments_back_even_from_an_archive() {
    let valley = Valley::of(&format!("{TRACE_HEADER}{TWO_SIDES}"), "0,1,2,3");
    let payment = miss_a_side(&valley);
    let [ledger, gateway] = follow(&valley, "new");
    for turn in 0..30 {
        let order = json!({ "to": valley.address(2), "amount": 1 }).to_string();
        let headers = format!("{}Idempotency-Key: turn-{turn}\r\n", gateway.token().unwrap());
        PATIENCE
            .until(|| gateway.request("POST /v1/payments", &headers, &order).is_some_and(|(status, _)| status < 300));
    }
    settled(&[&ledger, &gateway]);
    valley.output("export exported --network net/network.json --data missed").unwrap();
    valley.output("audit exported --network net/network.json").unwrap();
    drop((ledger, gateway));

    let replace = "replace-ledger newer --network net/network.json --key net/keys/0.key";
    valley.output(&format!("{replace} --side new/ledger --side missed --trust-replaced-key")).unwrap();
    for node in follow(&valley, "newer") {
        PATIENCE.until(|| node.call(&payment, "").is_some_and(|it| it["final"] == true && it["verdict"] == "applied"));
    }
}

/// A missed side holds just what a gateway holds that a thief of the old key has reached.
#[test]
fn a_second_new_key_does_not_bring_back_what_only_the_old_key_proved_unless_the_agency_says_so() {
    let valley = Valley::of(&format!("{TRACE_HEADER}{TWO_SIDES}"), "0,1,2,3");
    let payment = miss_a_side(&valley);
    let replace =
        "replace-ledger newer --network net/network.json --key net/keys/0.key --side new/ledger --side missed";
    let is_refused = || valley.output(replace).is_err_and(|why| why.contains("--trust-replaced-key"));
    assert!(is_refused(), "it has repeated the checkpoints of a side that has not heard of the handover");
    drop(follow(&valley, "new"));
    assert!(is_refused(), "it has repeated the void checkpoints");
    valley.output(&format!("{replace} --even-if-incomplete")).unwrap();
    let id = payment.rsplit('/').next().unwrap();
    assert!(!valley.output("dump --data newer/ledger").unwrap().contains(id));
}

/// An owner on an old disk needs the signature of her last block.
#[test]
fn a_new_ledger_has_each_last_signature_whatever_the_order_of_the_sides() {
    let valley = Valley::of(&format!("{TRACE_HEADER}{TWO_SIDES}"), "0,1,2,3");
    valley.copy("net/all", "missed");
    // The second gateway gets the payments once they are final, and so without their signatures.
    let ledger = valley.ledger("");
    settled(&[&ledger, &valley.gateway(1)]);
    settled(&[&ledger, &missed_gateway(&valley)]);
    drop(ledger);
    let signed_heads = |folder: &str| {
        let (network, log) = Log::inspect(&mut Folder::lock(&valley.path(folder)).unwrap()).unwrap();
        let lattice = Lattice::new(network, log);
        let heads = lattice.refs(0..lattice.len()).filter_map(|at| lattice.winners(lattice.fields(at).account).last());
        BTreeSet::from_iter(heads.filter(|at| lattice.stored_proof(*at).is_some()).map(|at| lattice.id(at)))
    };
    let signed = signed_heads("net/s1");
    assert!(!signed.is_subset(&signed_heads("missed")));
    for (new, sides) in [("one", "--side net/s1 --side missed"), ("other", "--side missed --side net/s1")] {
        valley
            .output(&format!("replace-ledger {new} --network net/network.json --key net/keys/0.key {sides}"))
            .unwrap();
        assert!(signed.is_subset(&signed_heads(&format!("{new}/ledger"))), "{sides}: a last signature is gone");
    }
}

#[test]
fn a_gateway_that_is_changing_ledger_keys_has_an_export_wait() {
    let valley = Valley::of(&format!("{TRACE_HEADER}{TWO_SIDES}"), "0,1,2,3").with_empty_notaries();
    valley.copy("net/ledger", "old");
    valley.copy("net/all", "missed");
    // This gateway gets one side's payments once they are final, and so without their signatures.
    let ledger = valley.ledger("");
    settled(&[&ledger, &valley.gateway(1)]);
    settled(&[&ledger, &missed_gateway(&valley)]);
    drop(ledger);
    valley.copy("old", "net/ledger");
    settled(&[&valley.ledger(""), &valley.gateway(2)]);
    let replace = "replace-ledger new --network net/network.json --key net/keys/0.key --side net/s2 --side net/s1";
    valley.output(replace).unwrap();
    // The gateway has heard of the handover, and of none of the checkpoints after it.
    {
        let (network, log) = Log::inspect(&mut Folder::lock(&valley.path("new/ledger")).unwrap()).unwrap();
        let carrier = Lattice::new(network, log).network().handover().unwrap().clone();
        let network = files::read_network(&valley.path("net/network.json")).unwrap();
        let mut folder = Folder::lock(&valley.path("missed")).unwrap();
        let mut lattice = Lattice::new(network.clone(), Log::open(&mut folder, &network).unwrap());
        assert!(lattice.insert_checkpoint(&carrier));
        lattice.store_mut().commit().unwrap();
    }
    let gateway = missed_gateway(&valley);
    PATIENCE.until(|| gateway.call("GET /v1/console", "").is_some_and(|console| !console["money"].is_null()));
    for file in ["evidence.bin", "postings.csv", "losses.csv", "forfeits.csv"] {
        let http = reqwest::blocking::Client::builder().no_proxy().build().unwrap();
        let (address, token) = files::read_api(&valley.path("missed")).unwrap();
        let answer = http.get(format!("http://{address}/v1/export/{file}")).bearer_auth(token).send().unwrap();
        assert_eq!(answer.status(), 503, "{file}");
    }
    std::thread::scope(|scope| {
        let export = scope.spawn(|| valley.output("export exported --network net/network.json --data missed"));
        fs::copy(valley.path("new/ledger.key"), valley.path("net/keys/new.key")).unwrap();
        let _ledger = valley.start("ledger", "new", "new/ledger", 9000);
        export.join().unwrap().unwrap();
    });
    valley.output("audit exported --network net/network.json").unwrap();
}

#[test]
fn a_new_ledger_key_that_is_restored_from_its_phrase_says_that_it_needs_a_voucher() {
    let valley = Valley::of(&format!("{TRACE_HEADER}{TWO_SIDES}"), "0,1,2,3");
    miss_a_side(&valley);
    fs::write(valley.path("phrase"), valley.output("key phrase --key new/ledger.key").unwrap()).unwrap();
    fs::remove_file(valley.path("new/ledger.key")).unwrap();
    let key = "--key new/ledger.key --network net/network.json";
    let mut restore = valley.command(&format!("key restore {key}"));
    assert!(restore.stdin(fs::File::open(valley.path("phrase")).unwrap()).output().unwrap().status.success());
    fs::copy(valley.path("new/ledger.key"), valley.path("net/keys/new.key")).unwrap();
    let refused = valley.start("ledger", "new", "new/ledger", 9000);
    PATIENCE.until(|| valley.ledger_log().contains("`kestrel enrol`"));
    drop(refused);

    let agency = valley.start("node", "0", "net/all", 9020);
    PATIENCE.wait_for(|| agency.status());
    let public = valley.output("key public --key new/ledger.key").unwrap();
    let voucher = valley.output(&format!("enrol {} --data net/all", public.trim())).unwrap();
    valley.output(&format!("key accept {} {key}", voucher.trim())).unwrap();
    drop(agency);
    let [ledger, gateway] = follow(&valley, "new");
    // The agency's node has opened an account for that key, which does no harm.
    let agency = valley.start(&format!("node --ledger {}:9000", valley.host), "0", "net/all", 9020);
    pay(&gateway, &valley.address(2));
    settled(&[&ledger, &gateway, &agency]);
}
