//! Real ledger processes come back with old, empty and corrupt disks.
//!
//! Each side of the forged network has payments of its own, so starting its gateway gives the ledger something new.

mod archive;
mod backup;
mod deadline;
mod equivocation;
mod notaries;

use std::fs;
use std::path::PathBuf;
use std::process::Command;

use serde_json::Value;

use crate::rig::{BINARY, Node, Patience, Process, TRACE_HEADER, own_host};

const PATIENCE: Patience = Patience { seconds: 120, pause_ms: 20 };
const SIDES: u16 = 7;

struct Valley {
    root: crate::rig::Folder,
    host: String,
    /// Whether the notaries are empty at each start of a ledger, as at the upgrade. Only its gateways remember then.
    has_empty_notaries: bool,
}

impl Valley {
    fn forge() -> Self {
        let mut trace = String::from(TRACE_HEADER);
        trace.extend((1..=2 * SIDES).map(|account| format!("0,all,0,{account},1000,1\n")));
        trace.extend(
            (1..=SIDES).flat_map(|side| (1..5).map(move |n| format!("{n},s{side},{side},{},{n},1\n", side + SIDES))),
        );
        let keys: Vec<String> = (0..=SIDES).map(|side| side.to_string()).collect();
        Self::of(&trace, &keys.join(","))
    }

    fn of(trace: &str, keys: &str) -> Self {
        let host = own_host().to_string();
        let valley = Self { root: crate::rig::Folder::new(), host, has_empty_notaries: false };
        fs::write(valley.path("trace.csv"), trace).unwrap();
        valley.output(&format!("forge trace.csv net --keys {keys} --certify {keys}")).unwrap();
        valley
    }

    fn with_empty_notaries(self) -> Self {
        Self { has_empty_notaries: true, ..self }
    }

    /// Leaves four notaries running that know nothing.
    fn empty_the_notaries(&self) {
        kestrel_adversary::notaries::appoint(BINARY.as_ref(), &self.path("net"));
        kestrel_adversary::notaries::lose_disks(&self.path("net"));
    }

    fn path(&self, name: &str) -> PathBuf {
        self.root.path().join(name)
    }

    fn command(&self, line: &str) -> Command {
        crate::rig::kestrel(self.root.path(), line)
    }

    fn output(&self, line: &str) -> Result<String, String> {
        let output = self.command(line).output().unwrap();
        let text = |bytes| String::from_utf8(bytes).unwrap();
        if output.status.success() { Ok(text(output.stdout)) } else { Err(text(output.stderr)) }
    }

    fn flags(&self, key: &str, data: &str, port: u16) -> String {
        let address = format!("{}:{port}", self.host);
        format!("--network net/network.json --key net/keys/{key}.key --data {data} --listen {address} --api {address}")
    }

    fn start(&self, line: &str, key: &str, data: &str, port: u16) -> Node {
        let log = fs::File::create(self.path(&format!("{port}.log"))).unwrap();
        let process = Process::start(self.command(&format!("{line} {}", self.flags(key, data, port))).stderr(log));
        Node { process, data: self.path(data), address: format!("{}:{port}", self.host) }
    }

    fn ledger(&self, flags: &str) -> Node {
        if self.has_empty_notaries {
            self.empty_the_notaries();
        }
        self.start(&format!("ledger {flags}"), "ledger", "net/ledger", 9000)
    }

    /// Gives up whichever gateways the ledger waits for.
    fn overrule(&self, ledger: &Node) {
        let is_signing = || ledger.status().is_some_and(|status| status["settlement"] == "signing");
        PATIENCE.until(|| self.output("settlement overrule --data net/ledger").is_ok() || is_signing());
    }

    fn overruled_ledger(&self, flags: &str) -> Node {
        let ledger = self.ledger(flags);
        self.overrule(&ledger);
        ledger
    }

    fn gateway(&self, side: u16) -> Node {
        let line = format!("node --ledger {0}:9000 --ledger {0}:9100", self.host);
        self.start(&line, &side.to_string(), &format!("net/s{side}"), 9000 + side)
    }

    fn ledger_log(&self) -> String {
        fs::read_to_string(self.path("9000.log")).unwrap()
    }

    fn address(&self, account: u16) -> String {
        self.output(&format!("key address --key net/keys/{account}.key")).unwrap().trim().into()
    }

    fn copy(&self, from: &str, to: &str) {
        crate::rig::copy(&self.path(from), &self.path(to));
    }
}

/// Waits until all hold the same blocks and all are final. Returns the last checkpoint's number.
fn settled(nodes: &[&Node]) -> Value {
    PATIENCE.wait_for(|| {
        let views = nodes.iter().map(|node| node.status()).collect::<Option<Vec<_>>>()?;
        assert!(
            views.iter().all(|view| view["equivocation"].is_null() && view["settlement"] != "equivocation"),
            "{views:?}"
        );
        let agrees = |view: &Value| view["provisional"] == 0 && view["digest"] == views[0]["digest"];
        views.iter().all(agrees).then(|| views[0]["checkpoint"].clone())
    })
}

#[test]
fn with_a_mirror_the_database_alone_makes_up_for_any_one_bad_disk() {
    let faults: [fn(&Valley); 6] = [
        |valley| valley.copy("old-ledger", "net/ledger"),
        |valley| valley.copy("old-mirror", "mirror"),
        |valley| fs::remove_file(valley.path("net/ledger/blocks.log")).unwrap(),
        |valley| {
            let mut log = fs::read(valley.path("net/ledger/blocks.log")).unwrap();
            let middle = log.len() / 2;
            log[middle] ^= 1;
            fs::write(valley.path("net/ledger/blocks.log"), log).unwrap();
        },
        |valley| fs::remove_dir_all(valley.path("net/ledger")).unwrap(),
        |valley| fs::remove_dir_all(valley.path("mirror")).unwrap(),
    ];
    let valley = Valley::forge().with_empty_notaries();
    valley.copy("net/ledger", "mirror");
    valley.copy("net/ledger", "old-ledger");
    valley.copy("net/ledger", "old-mirror");
    let mut released = settled(&[&valley.ledger("--mirror mirror"), &valley.gateway(1)]);
    for (fault, side) in faults.iter().zip(2..) {
        let before = valley.output("postings --data net/ledger").unwrap();
        fault(&valley);
        // No gateway that knows any checkpoint is running.
        let ledger = valley.ledger("--mirror mirror");
        assert_eq!(PATIENCE.wait_for(|| ledger.status())["checkpoint"], released, "it catches up before it answers");
        valley.overrule(&ledger);
        released = settled(&[&ledger, &valley.gateway(side)]);
        drop(ledger);
        let after = valley.output("postings --data net/ledger").unwrap();
        assert!(after.starts_with(&before) && after.lines().count() == before.lines().count() + 8);
        assert_eq!(valley.output("postings --data mirror"), Ok(after));
    }
    let ledger = valley.ledger("--mirror mirror");
    let gateways: Vec<Node> = (1..=SIDES).map(|side| valley.gateway(side)).collect();
    assert_eq!(settled(&gateways.iter().chain([&ledger]).collect::<Vec<_>>()), released);
    drop(ledger);

    let dump = |data| valley.output(&format!("dump --data {data}")).unwrap().lines().map(String::from).collect();
    let [main, mirror]: [std::collections::BTreeSet<String>; 2] = ["net/ledger", "mirror"].map(dump);
    assert_eq!(main, mirror, "a database with no log beside it dumps the same");
}

#[test]
fn without_a_mirror_a_ledger_says_so_and_learns_from_a_gateway_what_it_forgot() {
    let valley = Valley::forge().with_empty_notaries();
    valley.copy("net/ledger", "old");
    settled(&[&valley.ledger(""), &valley.gateway(1)]);
    assert!(valley.ledger_log().contains("no mirror"));
    let before = valley.output("postings --data net/ledger").unwrap();

    valley.copy("old", "net/ledger");
    let (knowing, ledger) = (valley.gateway(1), valley.ledger(""));
    settled(&[&ledger, &knowing]);
    settled(&[&ledger, &knowing, &valley.gateway(2)]);
    assert!(valley.ledger_log().contains("checkpoints that the database lacks"));
    let after = valley.output("postings --data net/ledger").unwrap();
    assert!(before.lines().all(|posting| after.lines().any(|kept| kept == posting)));
    assert_eq!(after.lines().count(), before.lines().count() + 8);
}

#[test]
fn a_ledger_is_never_made_by_accident() {
    let valley = Valley::forge();
    let refusal =
        |line: &str, key, data| valley.output(&format!("{line} {}", valley.flags(key, data, 9001))).unwrap_err();
    valley.empty_the_notaries();
    fs::create_dir(valley.path("empty")).unwrap();
    for (line, data) in [("ledger", "missing"), ("ledger", "empty"), ("ledger --mirror missing", "empty")] {
        assert!(refusal(line, "ledger", data).contains("there is no ledger"));
    }
    assert!(!valley.path("missing").exists());
    assert!(refusal("ledger", "1", "net/ledger").contains("not the key of this network's ledger"));
    assert!(refusal("ledger --database postgres://x", "ledger", "net/ledger").contains("only one ledger"));
    let create = "create-ledger --network net/network.json --data empty";
    assert!(valley.output(create).is_ok() && valley.output(create).unwrap_err().contains("already"));
    let ledger = valley.ledger("");
    PATIENCE.wait_for(|| ledger.status());
    assert!(refusal("ledger", "ledger", "net/ledger").contains("in use"));
}

#[test]
fn two_ledgers_share_one_database_and_either_may_die() {
    let Some(server) = std::env::var("KESTREL_TEST_POSTGRES").ok().filter(|url| !url.is_empty()) else { return };
    let schema = format!("test_{:x}", rand::random::<u64>());
    tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(async {
        let (client, connection) = tokio_postgres::connect(&server, tokio_postgres::NoTls).await.unwrap();
        tokio::spawn(connection);
        client.batch_execute(&format!("CREATE SCHEMA {schema}")).await.unwrap();
    });
    let joint = if server.contains('?') { '&' } else { '?' };
    let (valley, database) = (Valley::forge(), format!("--database {server}{joint}options=-csearch_path%3D{schema}"));
    let refusal = || valley.output(&format!("ledger {database} {}", valley.flags("ledger", "a", 9000))).unwrap_err();
    valley.empty_the_notaries();
    assert!(refusal().contains("there is no ledger"));
    valley.output(&format!("create-ledger --network net/network.json {database}")).unwrap();
    assert!(refusal().contains("waits for no standby"));

    let ledger = |data, port| valley.start(&format!("ledger --unreplicated {database}"), "ledger", data, port);
    let (a, b, one, two) = (ledger("a", 9000), ledger("b", 9100), valley.gateway(1), valley.gateway(2));
    settled(&[&a, &b, &one, &two]);
    drop(a);
    settled(&[&b, &one, &valley.gateway(3)]);
    drop((b, one, two));
    let (new, four) = (ledger("new", 9000), valley.gateway(4));
    settled(&[&new, &four]);
    drop((new, four));
    let postings = valley.output(&format!("postings {database}")).unwrap();
    let dump = valley.output(&format!("dump --data a {database}")).unwrap();
    assert_eq!(postings.lines().count(), dump.lines().count());
    assert_eq!(dump.lines().count(), valley.output("dump --data net/all").unwrap().lines().count() + 4 * 8);
}
