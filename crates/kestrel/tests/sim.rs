//! Real processes under load and faults. Each run draws a fresh seed, which a failure prints.

#![allow(clippy::unwrap_used)]

use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Command, Output, Stdio};
use std::time::{Duration, Instant};

use serde_json::Value;

fn sim(args: &[&str]) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_kestrel"));
    command.arg("sim").args(args);
    command
}

fn text(output: &Output) -> String {
    format!("{}{}", String::from_utf8_lossy(&output.stdout), String::from_utf8_lossy(&output.stderr))
}

/// Runs a scenario, requires that every promise held, and returns all that it printed and its report.
fn run(args: &[&str]) -> (String, Value) {
    let output = sim(args).arg("--json").output().unwrap();
    let printed = text(&output);
    assert!(output.status.success(), "{printed}");
    let report = serde_json::from_str(String::from_utf8_lossy(&output.stdout).lines().last().unwrap()).unwrap();
    (printed, report)
}

#[test]
fn the_story_is_true() {
    let (printed, report) = run(&[]);
    for words in ["REJECTED (provisional): it lost", "REJECTED (final): the money", "12 of 12 devices hold proof"] {
        assert!(printed.contains(words), "{words}: {printed}");
    }
    assert_eq!(report["verdicts"]["unfunded"], 1);
}

#[test]
fn a_record_can_be_checked_again_and_a_doctored_one_fails() {
    let scratch = tempfile::tempdir().unwrap();
    let folder = scratch.path().to_str().unwrap();
    let (_, report) = run(&["--phones", "4", "--gateways", "1", "--seconds", "3", "--out", folder]);
    assert_eq!(report["processes"], 6);
    assert!(["saved", "saved_p99_s", "final_p99_s"].iter().all(|name| report[name].as_f64().unwrap() > 0.0));
    assert_eq!(run(&["--check", folder]).1, report);

    let postings = std::fs::read_to_string(scratch.path().join("postings.csv")).unwrap();
    std::fs::write(scratch.path().join("postings.csv"), format!("{postings}{}\n", postings.lines().last().unwrap()))
        .unwrap();
    let output = sim(&["--check", folder]).output().unwrap();
    assert!(!output.status.success() && text(&output).contains("a repeat"), "{}", text(&output));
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
        assert_eq!(nodes_in(&out), 5);

        let kill = format!("kill -s {signal} {}", child.id());
        assert!(Command::new("sh").args(["-c", &kill]).status().unwrap().success());
        assert!(!child.wait().unwrap().success());
        let deadline = Instant::now() + Duration::from_secs(30);
        while nodes_in(&out) > 0 {
            assert!(Instant::now() < deadline, "nodes outlived SIG{signal}");
            std::thread::sleep(Duration::from_millis(50));
        }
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
fn the_ledger_outlives_either_of_its_disks() {
    holds(&["ledger-disks"], &[("disks_lost", 4)]);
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
    let cut = "[[fault]]\nat = 0\ndo = 'cut'\ntarget = 'valley-2'\nfor = 6";
    let wipe = "[[fault]]\nat = 5\ndo = 'wipe'\ntarget = 'valley-2'\nfor = 2";
    std::fs::write(&scenario, format!("seconds = 6\n[topology]\nphones = 4\ngateways = 1\n{cut}\n{wipe}")).unwrap();
    let output = sim(&[]).arg(scenario).arg("--out").arg(scratch.path().join("out")).output().unwrap();
    assert!(!output.status.success() && text(&output).contains("BROKEN  A saved payment"), "{}", text(&output));
}
