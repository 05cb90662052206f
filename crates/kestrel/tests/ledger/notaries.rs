//! A ledger with four notaries, all real processes.

use std::collections::BTreeSet;
use std::fs;

use kestrel_ledger::{Database, Note, Sqlite};
use serde_json::{Value, json};

use super::{PATIENCE, Valley, settled};
use crate::rig::{Node, Process, TRACE_HEADER};

const FLAGS: &str = "--notaries notaries.json";
const AS_AGENCY: &str = "--network net/network.json --key net/keys/0.key";

impl Valley {
    fn notary_host(&self, index: u16) -> String {
        format!("{}:{}", self.host, 9200 + index)
    }

    /// `ADDRESS@HOST:PORT`. The key is made if it is missing.
    fn notary_name(&self, index: u16) -> String {
        _ = self.output(&format!("key new --key notary{index}.key"));
        let address = self.output(&format!("key address --key notary{index}.key")).unwrap();
        format!("{}@{}", address.trim(), self.notary_host(index))
    }

    fn appoint(&self, notaries: &[u16]) -> Result<String, String> {
        let names = Vec::from_iter(notaries.iter().map(|index| self.notary_name(*index))).join(" ");
        self.output(&format!("appoint-notaries notaries.json {names} {AS_AGENCY}"))
    }

    fn notary(&self, index: u16) -> Process {
        let flags = format!("--key notary{index}.key --data notary{index} --listen {}", self.notary_host(index));
        let log = fs::File::create(self.path(&format!("notary{index}.log"))).unwrap();
        Process::start(self.command(&format!("notary --network net/network.json {flags}")).stderr(log))
    }

    fn four_notaries(&self) -> [Process; 4] {
        self.appoint(&[0, 1, 2, 3]).unwrap();
        [0, 1, 2, 3].map(|index| self.notary(index))
    }

    /// Waits until the ledger uses just these notaries, and each has every entry.
    fn wait_until_notaries_are(&self, ledger: &Node, notaries: &[u16]) {
        PATIENCE.until(|| {
            let (Some(status), Some(overview)) = (ledger.status(), ledger.call("GET /v1/settlement", "")) else {
                return false;
            };
            let listed = overview["notaries"].as_array().unwrap();
            let is_whole = |notary: &Value| {
                notaries.iter().any(|index| notary["host"] == self.notary_host(*index))
                    && notary["in_force"] == true
                    && notary["checkpoint"] == status["checkpoint"]
                    && notary["missing_entries"] == 0
            };
            listed.len() == notaries.len() && listed.iter().all(is_whole)
        });
    }

    fn postings(&self, data: &str) -> String {
        self.output(&format!("postings --data {data}")).unwrap()
    }
}

fn wait_for_halt(node: &Node, halt: Value) {
    PATIENCE.until(|| node.call("GET /v1/console", "").is_some_and(|console| console.get("halt") == Some(&halt)));
}

#[test]
fn a_restart_needs_three_notaries_and_no_absent_gateway_and_every_console_says_when_two_are_away() {
    let valley = Valley::forge();
    let ([first, second, _third, _fourth], kiosk) = (valley.four_notaries(), valley.gateway(1));
    let before = settled(&[&valley.ledger(FLAGS), &kiosk, &valley.gateway(2)]);
    wait_for_halt(&kiosk, json!("no-uplink"));

    drop((first, second));
    let (ledger, with_news) = (valley.ledger(FLAGS), valley.gateway(3));
    [&ledger, &kiosk].into_iter().for_each(|node| wait_for_halt(node, json!("awaits-notaries")));
    PATIENCE.until(|| ledger.status().is_some_and(|status| status["provisional"] != 0));
    assert!(valley.output("settlement overrule --data net/ledger").unwrap_err().contains("cannot be overruled"));
    let shown = valley.output("settlement show --data net/ledger").unwrap();
    assert_eq!(shown.matches("does not answer").count(), 2, "{shown}");
    assert_eq!(ledger.status().unwrap()["checkpoint"], before);

    let _second = valley.notary(1);
    assert_ne!(settled(&[&ledger, &kiosk, &with_news]), before);
    [&ledger, &kiosk].into_iter().for_each(|node| wait_for_halt(node, Value::Null));
    assert_eq!(ledger.call("GET /v1/console", "").unwrap()["absent_notaries"], json!([valley.notary_host(0)]));

    drop(ledger);
    let without_roster = format!("ledger {}", valley.flags("ledger", "net/ledger", 9000));
    assert!(valley.output(&without_roster).unwrap_err().contains("--notaries"));
}

#[test]
fn a_ledger_that_gains_notaries_hears_its_gateways_one_last_time_and_can_then_lose_its_database() {
    let valley = Valley::forge();
    settled(&[&valley.ledger(""), &valley.gateway(1)]);
    // As if an earlier release had settled that without notaries.
    Sqlite::in_folder(&valley.path("net/ledger")).unwrap().write_notes(&[(Note::Notaries, None)].into()).unwrap();
    ["net/notaries.json", "net/keys/0.key.notaries"]
        .iter()
        .for_each(|file| fs::remove_file(valley.path(file)).unwrap());
    let refusal = valley.output(&format!("ledger {}", valley.flags("ledger", "net/ledger", 9000))).unwrap_err();
    assert!(refusal.contains("must not sign without notaries") && refusal.contains("appoint-notaries"), "{refusal}");

    let [first, _second, _third, _fourth] = valley.four_notaries();
    let (ledger, kiosk) = (valley.ledger(FLAGS), valley.gateway(2));
    wait_for_halt(&kiosk, json!("awaits-gateways"));
    settled(&[&ledger, &kiosk, &valley.gateway(1)]);
    valley.wait_until_notaries_are(&ledger, &[0, 1, 2, 3]);
    let before = valley.postings("net/ledger");

    drop((ledger, kiosk, first));
    ["net/ledger", "notary0"].into_iter().for_each(|folder| fs::remove_dir_all(valley.path(folder)).unwrap());
    valley.output("create-ledger --network net/network.json --data net/ledger").unwrap();
    // No gateway that knows any checkpoint is running.
    let (ledger, _first) = (valley.ledger(FLAGS), valley.notary(0));
    settled(&[&ledger, &valley.gateway(3)]);
    valley.wait_until_notaries_are(&ledger, &[0, 1, 2, 3]);
    let after = valley.postings("net/ledger");
    assert!(after.starts_with(&before) && after.lines().count() == before.lines().count() + 8);
}

#[test]
fn notaries_are_replaced_while_the_ledger_runs_and_a_backup_with_the_old_roster_finds_the_new_ones() {
    let valley = Valley::forge();
    let [first, second, _third, _fourth] = valley.four_notaries();
    let ledger = valley.ledger(FLAGS);
    settled(&[&ledger, &valley.gateway(1)]);
    settled(&[&ledger, &valley.gateway(2)]);
    valley.output("backup saved --data net/ledger").unwrap();
    let old_roster = fs::read(valley.path("notaries.json")).unwrap();

    // One newcomer has not been started, so the old roster stays in force.
    drop(first);
    valley.appoint(&[2, 3, 4, 5]).unwrap();
    let _fifth = valley.notary(4);
    let waiting = || valley.output("settlement show --data net/ledger").unwrap().matches("yet to take over").count();
    PATIENCE.until(|| waiting() == 2);
    settled(&[&ledger, &valley.gateway(3)]);
    assert_eq!(waiting(), 2);

    let _sixth = valley.notary(5);
    valley.wait_until_notaries_are(&ledger, &[2, 3, 4, 5]);
    drop(second);
    settled(&[&ledger, &valley.gateway(4)]);
    let before = valley.postings("net/ledger");

    drop(ledger);
    fs::remove_dir_all(valley.path("net/ledger")).unwrap();
    fs::write(valley.path("notaries.json"), old_roster).unwrap();
    assert!(valley.output("restore saved --data net/ledger").unwrap().contains("from its notaries"));
    settled(&[&valley.ledger(FLAGS), &valley.gateway(5)]);
    let after = valley.postings("net/ledger");
    assert!(after.starts_with(&before) && after.lines().count() == before.lines().count() + 8);
}

#[test]
fn a_new_ledger_key_starts_from_a_notary_and_the_notaries_then_refuse_the_old_key() {
    let valley = Valley::forge();
    let [first, _second, _third, _fourth] = valley.four_notaries();
    let ledger = valley.ledger(FLAGS);
    let last = settled(&[&ledger, &valley.gateway(1)]);
    valley.wait_until_notaries_are(&ledger, &[0, 1, 2, 3]);
    drop((ledger, first));
    valley.output(&format!("replace-ledger new {AS_AGENCY} --side notary0")).unwrap();
    // Within a checkpoint, the new key may post accounts in another order.
    let rows = |data| BTreeSet::from_iter(valley.postings(data).lines().map(String::from));
    assert_eq!(rows("new/ledger"), rows("net/ledger"));

    fs::copy(valley.path("new/ledger.key"), valley.path("net/keys/new.key")).unwrap();
    let (new, _first) = (valley.start(&format!("ledger {FLAGS}"), "new", "new/ledger", 9000), valley.notary(0));
    settled(&[&new, &valley.gateway(2)]);
    valley.wait_until_notaries_are(&new, &[0, 1, 2, 3]);
    drop(new);

    // This gateway has not heard of the new key.
    let (old, _unaware) = (valley.ledger(FLAGS), valley.gateway(3));
    PATIENCE.until(|| old.status().is_some_and(|status| status["provisional"] != 0));
    wait_for_halt(&old, json!("awaits-notaries"));
    assert_eq!(old.status().unwrap()["checkpoint"], last);
}

#[test]
fn a_new_ledger_key_needs_a_quorum_of_notaries_and_the_operators_word_on_what_only_they_hold() {
    let valley = Valley::forge();
    let [first, second, _third, _fourth] = valley.four_notaries();
    let ledger = valley.ledger(FLAGS);
    settled(&[&ledger, &valley.gateway(1)]);
    valley.output("backup saved --data net/ledger").unwrap();
    settled(&[&ledger, &valley.gateway(2)]);
    drop((ledger, first, second));

    let replace = |words: &str| valley.output(&format!("replace-ledger {words} {AS_AGENCY} --side saved"));
    assert!(replace("new --side notary0 --even-if-incomplete").unwrap_err().contains("too few notaries"));
    let _restarted = [0, 1].map(|index| valley.notary(index));
    assert!(replace("new").unwrap_err().contains("--trust-notaries"));
    replace("new --trust-notaries").unwrap();
    replace("stolen --ignore-notaries").unwrap();
    let count = |data| valley.postings(data).lines().count();
    assert_eq!(["new/ledger", "stolen/ledger"].map(count), [count("saved") + 8, count("saved")]);

    valley.output("backup saved-anew --data new/ledger").unwrap();
    assert!(valley.output("restore saved-anew --data restored").unwrap().contains("from its notaries"));
}

#[test]
fn neither_old_copies_of_retired_notaries_folders_nor_three_copies_of_one_folder_are_a_quorum() {
    let valley = Valley::forge();
    let (retired, ledger) = (valley.four_notaries(), valley.ledger(FLAGS));
    settled(&[&ledger, &valley.gateway(1)]);
    valley.output("backup saved --data net/ledger").unwrap();
    drop(retired);
    (0..3).for_each(|index| valley.copy(&format!("notary{index}"), &format!("retired{index}")));
    valley.appoint(&[4, 5, 6, 7]).unwrap();
    let notaries = Vec::from_iter((0..8).map(|index| valley.notary(index)));
    valley.wait_until_notaries_are(&ledger, &[4, 5, 6, 7]);
    drop((ledger, notaries));
    (0..3).for_each(|index| valley.copy("notary4", &format!("copy{index}")));

    for name in ["retired", "copy"] {
        let sides = format!("--side saved --side {name}0 --side {name}1 --side {name}2");
        let refusal = valley.output(&format!("replace-ledger new {AS_AGENCY} {sides}")).unwrap_err();
        assert!(refusal.contains("too few notaries") && refusal.contains(&valley.notary_host(5)), "{refusal}");
    }
}

#[test]
fn new_notaries_are_no_quorum_after_the_rosters_files_are_lost_and_the_old_ones_can_be_named_again() {
    let valley = Valley::forge();
    let (_old, ledger) = (valley.four_notaries(), valley.ledger(FLAGS));
    settled(&[&ledger, &valley.gateway(1)]);
    valley.wait_until_notaries_are(&ledger, &[0, 1, 2, 3]);
    valley.output("backup saved --data net/ledger").unwrap();
    settled(&[&ledger, &valley.gateway(2)]);
    drop(ledger);
    let appoint_afresh = |members: &[_]| {
        for file in ["notaries.json", "net/keys/0.key.notaries"] {
            fs::remove_file(valley.path(file)).unwrap();
        }
        valley.appoint(members).unwrap();
    };
    let replace = |side| valley.output(&format!("replace-ledger new {AS_AGENCY} --side {side}")).unwrap_err();

    appoint_afresh(&[4, 5, 6, 7]);
    let _new = Vec::from_iter((4..8).map(|index| valley.notary(index)));
    for side in ["saved", "net/s1"] {
        let refusal = replace(side);
        assert!(refusal.contains("never served the ledger"), "{refusal}");
    }
    appoint_afresh(&[0, 1, 2, 3]);
    assert!(replace("saved").contains("--trust-notaries keeps it"));
}

#[test]
fn a_roster_names_the_earlier_ones_even_in_a_new_file_and_the_ledger_says_when_its_file_is_outdated() {
    let valley = Valley::forge();
    let _notaries = valley.four_notaries();
    fs::rename(valley.path("notaries.json"), valley.path("first.json")).unwrap();
    valley.appoint(&[0, 1, 2, 3]).unwrap();
    let read = |file| serde_json::from_slice::<Value>(&fs::read(valley.path(file)).unwrap()).unwrap();
    assert_eq!(read("notaries.json")["earlier"], json!([read("first.json")]));

    let ledger = valley.ledger(FLAGS);
    settled(&[&ledger, &valley.gateway(1)]);
    let has_warned = || valley.ledger_log().contains("older than the roster in force");
    assert!(!has_warned());
    fs::rename(valley.path("first.json"), valley.path("notaries.json")).unwrap();
    PATIENCE.until(has_warned);
}

#[test]
fn an_entry_that_is_larger_than_a_message_is_notarised_and_fetched_back() {
    let rows = String::from_iter((1..=9000).map(|account| format!("0,s1,0,{account},1,1\n")));
    // Only a backlog that is too long for the feed gets a checkpoint of the full size.
    let more = "1,s1,0,1,1,1\n".repeat(20_000);
    let valley = Valley::of(&format!("{TRACE_HEADER}{rows}{more}"), "0");
    let _notaries = valley.four_notaries();
    valley.copy("net/ledger", "empty");
    fs::copy(valley.path("net/s1/blocks.log"), valley.path("net/ledger/blocks.log")).unwrap();
    let last = settled(&[&valley.ledger(FLAGS)]);
    let postings = valley.postings("net/ledger");
    let first = Vec::from_iter(postings.lines().filter(|row| row.starts_with("1,")));
    let opens = first.iter().filter(|row| row.split(',').nth(2) == Some("0")).count();
    assert!(first.len() == 20_000 && opens > 9000, "{} blocks, and {opens} opens of over 250 bytes", first.len());

    let ledger = valley.start(&format!("ledger {FLAGS}"), "ledger", "empty", 9000);
    PATIENCE.until(|| ledger.status().is_some_and(|status| status["checkpoint"] == last));
    assert_eq!(valley.postings("empty"), postings);
}

#[test]
fn a_bad_roster_is_refused_and_nothing_is_overwritten() {
    let valley = Valley::forge();
    assert!(valley.appoint(&[0, 1, 2]).unwrap_err().contains("from 4 to 10 notaries"));
    assert!(valley.appoint(&[0, 1, 2, 2]).unwrap_err().contains("named twice"));
    let mistyped = format!("appoint-notaries notaries.json somewhere:7711 {AS_AGENCY}");
    assert!(valley.output(&mistyped).unwrap_err().contains("ADDRESS@HOST:PORT"));

    fs::write(valley.path("notaries.json"), "somebody's notes").unwrap();
    assert!(valley.appoint(&[0, 1, 2, 3]).unwrap_err().contains("not a roster"));
    assert_eq!(fs::read_to_string(valley.path("notaries.json")).unwrap(), "somebody's notes");

    fs::remove_file(valley.path("notaries.json")).unwrap();
    valley.appoint(&[0, 1, 2, 3]).unwrap();
    let edited = fs::read_to_string(valley.path("notaries.json")).unwrap().replace(":9203", ":9204");
    fs::write(valley.path("notaries.json"), edited).unwrap();
    let start = format!("ledger {FLAGS} {}", valley.flags("ledger", "net/ledger", 9000));
    assert!(valley.output(&start).unwrap_err().contains("did not sign that roster"));
}
