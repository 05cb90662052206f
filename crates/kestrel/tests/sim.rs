//! Real processes under load and faults. Each run draws a fresh seed, which a failure prints.

use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::process::{Command, Output, Stdio};
use std::time::Duration;

use serde_json::Value;

use crate::rig::{BINARY, Patience};

const PATIENCE: Patience = Patience { seconds: 30, pause_ms: 50 };

fn sim(args: &[&str]) -> Command {
    let mut command = Command::new(BINARY);
    command.arg("sim").args(args);
    if !args.contains(&"--check") {
        let seed = rand::random::<u32>().to_string();
        println!("kestrel sim {} --seed {seed}", args.join(" "));
        command.args(["--seed", &seed]);
    }
    command
}

fn text(output: &Output) -> String {
    format!("{}{}", String::from_utf8_lossy(&output.stdout), String::from_utf8_lossy(&output.stderr))
}

/// A folder of logs, which are printed if the test fails.
struct Logs(PathBuf);

impl Drop for Logs {
    fn drop(&mut self) {
        kestrel_adversary::cluster::print_logs_on_failure(&self.0);
    }
}

/// Runs a scenario, requires that every promise held, and returns all that it printed and its report.
fn run(args: &[&str]) -> (String, Value) {
    let output = sim(args).arg("--json").output().unwrap();
    let printed = text(&output);
    // The record of a run that failed is kept, but a CI machine may not be.
    let record = printed.split_once("its record is in ").and_then(|(_, rest)| rest.split([':', '\n']).next());
    let _logs = record.map(|record| Logs(Path::new(record).join("logs")));
    assert!(output.status.success(), "{printed}");
    let report = serde_json::from_str(String::from_utf8_lossy(&output.stdout).lines().last().unwrap()).unwrap();
    (printed, report)
}

#[test]
fn the_story_is_true() {
    let (printed, report) = run(&[]);
    for words in ["REJECTED (provisional): it lost", "REJECTED (final): the money", "14 of 14 devices hold proof"] {
        assert!(printed.contains(words), "{words}: {printed}");
    }
    assert!(printed.contains("10 of the phones are light wallets"), "{printed}");
    assert_eq!(report["verdicts"]["unfunded"], 1);
}

#[test]
fn a_record_can_be_checked_again_and_a_doctored_one_fails() {
    let scratch = tempfile::tempdir().unwrap();
    let folder = scratch.path().to_str().unwrap();
    let (_, report) = run(&["--phones", "4", "--gateways", "1", "--seconds", "3", "--out", folder]);
    assert_eq!(report["processes"], 6);
    assert!(
        ["saved", "saved_p99_s", "final_p99_s", "spread_p50_s"].iter().all(|name| report[name].as_f64().unwrap() > 0.0)
    );
    assert_eq!(run(&["--check", folder]).1, report);

    let postings = std::fs::read_to_string(scratch.path().join("postings.csv")).unwrap();
    std::fs::write(scratch.path().join("postings.csv"), format!("{postings}{}\n", postings.lines().last().unwrap()))
        .unwrap();
    let output = sim(&["--check", folder]).output().unwrap();
    assert!(!output.status.success() && text(&output).contains("a repeat"), "{}", text(&output));
}

/// The shipped walk at 0.3 of its length, so that a contact lasts 12 s and not 40.
#[test]
fn a_walker_carries_payments_and_checkpoints_both_ways() {
    let scratch = tempfile::tempdir().unwrap();
    let (printed, report) = run(&["walker", "--seconds", "48", "--out", scratch.path().to_str().unwrap()]);
    let history = std::fs::read_to_string(scratch.path().join("history.jsonl")).unwrap();
    let history: Vec<Value> = history.lines().map(|line| serde_json::from_str(line).unwrap()).collect();
    let time = |entry: &Value| entry["t"].as_f64().unwrap();
    let is_cut = |entry: &&Value| entry["what"].as_str().is_some_and(|what| what.contains("cut off"));
    let began = time(history.iter().find(is_cut).unwrap());
    let (reaches_gateway, returns, is_healed) = (began + 19.0, began + 35.5, began + 47.5);

    let (near, far) = (["phone-1", "phone-2", "phone-3", "phone-4"], ["phone-5", "phone-6", "phone-7", "phone-8"]);
    let is_on = |entry: &Value, phones: [&str; 4]| phones.iter().any(|phone| entry["node"] == *phone);
    // When a payment that was made in one village was first told of in another.
    let first_told = |made: [&str; 4], told: [&str; 4], as_final: bool| {
        let pays = history.iter().filter(|entry| entry["event"] == "pay" && is_on(entry, made));
        let ids: Vec<_> = pays.map(|entry| &entry["told"]["id"]).collect();
        let answers = history.iter().filter(|entry| entry["event"] == "payment" && is_on(entry, told));
        let fits = |entry: &&Value| entry["told"]["final"].as_bool().is_some_and(|is_final| is_final || !as_final);
        answers.filter(fits).filter(|entry| ids.contains(&&entry["id"])).map(time).fold(f64::INFINITY, f64::min)
    };
    for (what, when, window) in [
        ("a payment from afar reached the gateway's village", first_told(far, near, false), reaches_gateway..returns),
        ("a payment from the gateway's village arrived afar", first_told(near, far, false), returns..is_healed),
        ("a payment from afar turned final there", first_told(far, far, true), returns..is_healed),
    ] {
        assert!(window.contains(&when), "{what} at {when}, not in {window:?}: {printed}");
    }
    // The first sample from the gateway's village had to wait for the walker's return.
    let samples = history.iter().filter(|entry| entry["event"] == "sample" && is_on(entry, near));
    let wait = returns - samples.map(|entry| entry["due"].as_f64().unwrap()).fold(f64::INFINITY, f64::min);
    assert!(wait > 0.0 && report["spread_worst_s"].as_f64().unwrap() >= wait, "it waited {wait} s: {printed}");
}

#[test]
fn a_malformed_contact_trace_names_its_line() {
    let scratch = tempfile::tempdir().unwrap();
    std::fs::write(scratch.path().join("walk.csv"), "0,phone-1,phone-9,up\n5,phone-1,phone-9,dwon\n").unwrap();
    std::fs::write(scratch.path().join("walk.toml"), "contacts = 'walk.csv'").unwrap();
    let output = sim(&[]).arg(scratch.path().join("walk.toml")).output().unwrap();
    assert!(!output.status.success() && text(&output).contains("walk.csv, line 2: `dwon`"), "{}", text(&output));
}

#[test]
fn no_process_outlives_sim() {
    for signal in ["INT", "KILL"] {
        let scratch = tempfile::tempdir().unwrap();
        let (scenario, out) = (scratch.path().join("paused.toml"), scratch.path().join("out"));
        let fault =
            "seconds = 600\n[topology]\nphones = 2\n[[fault]]\nat = 0\ndo = 'pause'\ntarget = 'phone-1'\nfor = 600";
        std::fs::write(&scenario, fault).unwrap();
        let mut child = sim(&[])
            .arg(&scenario)
            .arg("--out")
            .arg(&out)
            .stdout(Stdio::piped())
            .stderr(Stdio::null())
            .spawn()
            .unwrap();
        let mut lines = BufReader::new(child.stdout.take().unwrap()).lines();
        assert!(lines.any(|line| line.unwrap().contains("paused,")));
        std::thread::sleep(Duration::from_millis(200));
        assert_eq!(nodes_in(&out), 5 + 4, "five nodes, and four notaries");

        let kill = format!("kill -s {signal} {}", child.id());
        assert!(Command::new("sh").args(["-c", &kill]).status().unwrap().success());
        assert!(!child.wait().unwrap().success());
        println!("no node may outlive SIG{signal}");
        PATIENCE.until(|| nodes_in(&out) == 0);
    }
}

/// How many processes have their data in this folder.
fn nodes_in(folder: &Path) -> usize {
    let listing = Command::new("ps").args(["-A", "-ww", "-o", "args"]).output().unwrap();
    text(&listing).lines().filter(|line| line.contains(&format!("--data {}", folder.display()))).count()
}

/// Runs these side by side, as they mostly wait. Requires also that people did pay, and that these counts are what the
/// scenarios mean them to be.
fn holds(scenarios: &[&str], counts: &[(&str, u64)]) {
    std::thread::scope(|scope| {
        let runs: Vec<_> = scenarios.iter().map(|scenario| scope.spawn(move || run(&[scenario]))).collect();
        for (printed, report) in runs.into_iter().map(|run| run.join().unwrap()) {
            assert!(report["saved"].as_u64().unwrap() > 0, "{printed}");
            for (name, count) in counts {
                assert_eq!(report[name], *count, "{name}: {printed}");
            }
        }
    });
}

#[test]
fn a_saved_payment_outlives_the_disk_of_its_sender_or_its_witness() {
    holds(&["lost-sender", "lost-witness"], &[("disks_lost", 1), ("forked_accounts", 0)]);
}

#[test]
fn a_phone_alone_never_says_saved() {
    holds(&["alone"], &[("crashes", 1)]);
}

#[test]
fn promises_hold_while_phones_sleep() {
    holds(&["sleepy"], &[("crashes", 0)]);
}

#[test]
fn sixty_unreliable_gateways_settle_nothing_twice() {
    holds(&["gateway-storm"], &[("processes", 123), ("disks_lost", 10)]);
}

#[test]
fn an_anchor_outranks_a_lower_hash() {
    holds(&["higher-hash"], &[("forked_accounts", 1)]);
}

#[test]
fn a_wallet_that_forgot_catches_up_before_it_signs() {
    holds(&["forgetful"], &[("disks_lost", 5), ("forked_accounts", 0)]);
}

#[test]
fn a_wiped_wallet_that_is_cut_off_from_the_ledger_signs_nothing() {
    holds(&["stale-valleys"], &[("disks_lost", 2), ("forked_accounts", 0)]);
}

#[test]
fn the_ledger_outlives_either_of_its_disks() {
    holds(&["ledger-disks"], &[("disks_lost", 4)]);
}

#[test]
fn a_valley_returns_with_losers_while_a_fault_is_aimed_at_a_new_phone() {
    let (printed, report) = run(&["returning-valley", "--seconds", "30"]);
    assert!(report["forked_accounts"] == 12 && printed.contains("restored from its phrase"), "{printed}");
}

#[test]
fn light_wallets_keep_the_promises_through_kills_and_a_double_spend() {
    holds(&["light"], &[("crashes", 6), ("forked_accounts", 1)]);
}

#[test]
fn the_promises_hold_in_chaos() {
    holds(&["chaos"], &[]);
}

#[test]
fn a_wallet_that_forgot_hears_the_one_neighbour_that_knows_better() {
    holds(&["hasty", "hasty-old", "hasty-lossy"], &[("disks_lost", 1), ("forked_accounts", 0)]);
}

/// No design outlives the loss of both copies, so this run must fail, and for that reason.
#[test]
fn the_check_sees_a_real_loss() {
    let scratch = tempfile::tempdir().unwrap();
    let scenario = scratch.path().join("both.toml");
    let fault = "[[fault]]\nat = 0\ndo = 'lose-both'\ntarget = 'valley-2'\npick = 1";
    std::fs::write(&scenario, format!("seconds = 6\n[topology]\nphones = 4\ngateways = 1\n{fault}")).unwrap();
    let output = sim(&[]).arg(scenario).arg("--out").arg(scratch.path().join("out")).output().unwrap();
    assert!(!output.status.success() && text(&output).contains("BROKEN  A saved payment"), "{}", text(&output));
}
