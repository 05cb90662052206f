//! A scenario in shares, with loopback addresses for machines.

use std::io::{BufRead, BufReader};
use std::process::Stdio;

use crate::rig::{Process, kestrel};

const SCENARIO: &str =
    "seconds = 8\n[topology]\nphones = 6\ngateways = 1\nvalleys = 1\nneighbours = 6\napart = ['ledger']";

#[cfg(target_os = "linux")]
#[test]
fn one_share_returns_with_its_disks_and_another_without() {
    let scratch = tempfile::tempdir().unwrap();
    std::fs::write(scratch.path().join("a.toml"), SCENARIO).unwrap();
    let sim = || kestrel(scratch.path(), "sim a.toml");
    assert!(sim().args(["--forge", "net"]).status().unwrap().success());
    let [_, _, high, low] = std::process::id().to_be_bytes();
    let hosts = [1, 2, 3].map(|host| format!("127.{high}.{low}.{host}:7100")).join(",");
    let seed = std::process::id().to_string();
    println!("seed {seed}");
    let start = |more: &[&str]| {
        let common = ["--seed", &seed, "--forged", "net", "--hosts", &hosts];
        Process::start(sim().args(common).args(more).stdout(Stdio::piped()))
    };
    let mut shares = Vec::from(["1", "2", "3"].map(|share| start(&["--share", share, "--out", share])));
    let mut driver = start(&["--out", "record", "--json"]);
    let mut printed = String::new();
    for line in BufReader::new(driver.0.stdout.take().unwrap()).lines().map(Result::unwrap) {
        if line.contains("Paying") {
            shares.truncate(1);
            shares.extend([start(&["--share", "2", "--out", "2"]), start(&["--share", "3", "--out", "new"])]);
        }
        printed += &format!("{line}\n");
    }
    assert!(driver.0.wait().unwrap().success(), "{printed}");
    assert!(printed.contains("7 crashes, 3 lost disks"), "{printed}");
    let history = std::fs::read_to_string(scratch.path().join("record/history.jsonl")).unwrap();
    assert_eq!(history.matches("down_at").count(), 4);
}
