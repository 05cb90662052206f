//! Phones that find each other by mDNS or by broadcast. Each has a network namespace of its own, joined to the others by
//! a bridge in one more, so no packet touches this machine's real interfaces.

use std::io::{BufRead, BufReader, Write};
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use serde_json::Value;

use crate::rig::{BINARY, Patience, Process, TRACE_HEADER};

const PATIENCE: Patience = Patience { seconds: 90, pause_ms: 200 };
/// Set for the copy of this test that runs inside the namespaces.
const INSIDE: &str = "KESTREL_TEST_INSIDE_NAMESPACE";
/// Its own processes too, so that none can outlive it.
const UNSHARE: [&str; 6] = ["--map-root-user", "--net", "--pid", "--fork", "--kill-child", "--mount-proc"];

#[test]
fn phones_on_one_local_network_find_each_other() {
    in_namespaces("nearby::phones_on_one_local_network_find_each_other", find_each_other);
}

#[test]
fn a_phone_on_mobile_data_with_no_dns_sd_finds_the_kiosk() {
    in_namespaces("nearby::a_phone_on_mobile_data_with_no_dns_sd_finds_the_kiosk", find_the_kiosk);
}

/// Runs the test of this name again, in a namespace that has only a bridge.
#[expect(clippy::explicit_write, reason = "a test captures `eprintln`")]
fn in_namespaces(test: &str, inside: fn()) {
    if std::env::var_os(INSIDE).is_some() {
        let _folder = prepare();
        return inside();
    }
    let probe =
        "ip link add lan type bridge && ip link add port type veth peer name wifi && nsenter --version && curl -V";
    let probed = Command::new("unshare").args(UNSHARE).args(["sh", "-c", probe]).output();
    if !probed.as_ref().is_ok_and(|output| output.status.success()) {
        let why = format!("this needs network namespaces, `unshare`, `nsenter`, `ip` and `curl`: {probed:?}");
        assert!(std::env::var_os("KESTREL_TEST_NAMESPACES").is_none(), "{why}");
        // Unlike `eprintln`, this is shown even though the test passes.
        return writeln!(std::io::stderr(), "SKIPPED {test}, as {why}").unwrap();
    }
    let mut again = Command::new("unshare");
    again.args(UNSHARE).arg(std::env::current_exe().unwrap()).args(["--exact", test, "--nocapture"]).env(INSIDE, "1");
    let output = again.output().unwrap();
    let printed = format!("{}{}", String::from_utf8_lossy(&output.stdout), String::from_utf8_lossy(&output.stderr));
    assert!(output.status.success() && printed.contains("1 passed"), "{printed}");
    println!("{printed}");
}

/// Makes the bridge, and two networks in a new working folder.
fn prepare() -> tempfile::TempDir {
    let dir = tempfile::tempdir().unwrap();
    std::env::set_current_dir(&dir).unwrap();
    assert_eq!(sh("ip -o link show up"), "", "this is no fresh namespace");
    sh("ip link add lan type bridge mcast_snooping 0 && ip link set lan up");
    std::fs::write("trace.csv", format!("{TRACE_HEADER}0,all,0,1,5000,1\n")).unwrap();
    sh(&format!(
        "{BINARY} forge trace.csv ours --keys 1,2,3,4,5 --certify 1,2,3,4,5 && {BINARY} forge trace.csv theirs --keys 1"
    ));
    dir
}

fn find_each_other() {
    let mut phones = [1, 2, 3, 4].map(|number| Host::new(number, "ours", number, true));
    let (shy, stranger) = (Host::new(5, "ours", 5, false), Host::new(6, "theirs", 1, true));
    let all_have = |phones: &[Host], peers: usize| phones.iter().all(|phone| phone.status()["peers"] == peers);
    phones[..3].iter().chain([&shy, &stranger]).for_each(Host::join);
    eventually("three phones have one link a pair", || all_have(&phones[..3], 2));
    phones[3].join();
    eventually("a latecomer is linked to all", || all_have(&phones, 3));

    eventually("the payer may sign", || phones[0].status()["may_sign"] == true);
    let payee = phones[3].status()["address"].as_str().unwrap().to_owned();
    phones[0].ask(&format!("pay {payee} 1250"));
    eventually("the payment arrives", || phones[3].ask("balance")["balance"] == 1250);

    phones[1].restart();
    eventually("a phone that crashed is linked again", || all_have(&phones, 3));

    // It keeps its address and its interface, as when a phone walks out of range, so only a new search finds it.
    sh("ip link set port3 nomaster");
    eventually("its links have ended", || phones[2].status()["peers"] == 0);
    std::thread::sleep(Duration::from_secs(11));
    sh("ip link set port3 master lan");
    eventually("a phone that was given up is found again", || all_have(&phones, 3));

    assert!(all_have(&[shy, stranger], 0));
    let has_heard_of =
        |log: &str| std::fs::read_to_string(log).unwrap().lines().filter(|l| l.contains("is nearby")).count();
    assert!(has_heard_of("1.log") > 0 && has_heard_of("5.log") == 0);
    let strangers_log = std::fs::read_to_string("6.log").unwrap();
    let names = strangers_log.lines().filter_map(|line| line.split_once("is nearby")).map(|(_, name)| name);
    assert!(names.collect::<std::collections::BTreeSet<_>>().len() <= 1, "it took others for its own: {strangers_log}");
}

/// Both phones are routed as Android does when the Wi-Fi has no internet. Only the first one's DNS-SD works.
fn find_the_kiosk() {
    let kiosk = Host::new(1, "ours", 1, true);
    let phones = [2, 3].map(|number| Host::new(number, "ours", number, false));
    let stranger = Host::new(4, "theirs", 1, false);
    [&kiosk, &stranger].into_iter().chain(&phones).for_each(Host::join);
    for phone in &phones {
        phone.sh("ip link add mobile type veth peer name tower && ip link set mobile up && ip link set tower up");
        phone.sh("ip addr add 198.51.100.2/24 dev mobile && ip route add default via 198.51.100.1");
        phone.sh("ip route del 192.0.2.0/24 && ip route add 192.0.2.0/24 dev wifi table 100 && ip rule add oif wifi table 100");
        phone.sh("echo 0 | tee /proc/sys/net/ipv4/conf/*/rp_filter");
    }
    eventually("all have started", || {
        [&kiosk, &stranger].into_iter().chain(&phones).all(|it| it.status()["peers"] == 0)
    });
    let network = kiosk.call("GET", "nearby")["network"].take();
    let report = format!("nearby?name=z&address=192.0.2.1:7700&network={}", network.as_str().unwrap());
    phones[0].call("POST", &report);
    std::thread::sleep(Duration::from_secs(3));
    assert_eq!(phones[0].status()["peers"], 0, "mobile data has not cut it off");

    for host in [&stranger, &phones[0], &phones[1]] {
        let interface = host.sh("ip -o link show wifi | cut -d: -f1");
        host.call("PUT", &format!("nearby/networks?networks={}:192.0.2.{}/24", interface.trim(), host.number));
    }
    eventually("both may sign", || phones.iter().all(|phone| phone.status()["may_sign"] == true));
    eventually("the kiosk may sign", || kiosk.status()["may_sign"] == true);
    kiosk.ask(&format!("pay {} 1250", phones[1].status()["address"].as_str().unwrap()));
    eventually("the payment arrives", || phones[1].ask("balance")["balance"] == 1250);
    assert_eq!(stranger.status()["peers"], 0);
}

/// A network namespace with one node in it.
struct Host {
    number: usize,
    /// Keeps the namespace while the node is down.
    keeper: Process,
    command: String,
    node: Option<Process>,
}

impl Host {
    fn new(number: usize, network: &str, key: usize, discover: bool) -> Self {
        let mut keeper = Command::new("unshare");
        keeper.args(["--net", "sh", "-c", "ip link set lo up; echo; exec sleep 600"]).stdout(Stdio::piped());
        let mut keeper = Process::start(&mut keeper);
        BufReader::new(keeper.0.stdout.take().unwrap()).read_line(&mut String::new()).unwrap();
        sh(&format!("cp -r {network}/all {number}"));
        let flags = format!("--data {number} --listen 0.0.0.0:7700{}", if discover { " --discover" } else { "" });
        let command = format!("node --network {network}/network.json --key {network}/keys/{key}.key {flags}");
        let mut host = Self { number, keeper, command, node: None };
        host.restart();
        host
    }

    /// Its node is running already, as a phone is when it finds the Wi-Fi.
    fn join(&self) {
        let (number, keeper) = (self.number, self.keeper.0.id());
        sh(&format!("ip link add port{number} type veth peer name wifi netns {keeper}"));
        sh(&format!("ip link set port{number} master lan up"));
        self.sh(&format!("ip addr add 192.0.2.{number}/24 dev wifi && ip link set wifi up"));
    }

    fn sh(&self, script: &str) -> String {
        sh(&format!("nsenter -t {} -n sh -c '{script}'", self.keeper.0.id()))
    }

    /// Calls its API, as its app would.
    fn call(&self, method: &str, path: &str) -> Value {
        let token = std::fs::read_to_string(format!("{}/api-token", self.number)).unwrap();
        let url = format!("http://127.0.0.1:7780/v1/{path}");
        let curl = format!(r#"curl -fsS --noproxy "*" -X {method} -H "Authorization: Bearer {token}" "{url}""#);
        serde_json::from_str(&self.sh(&curl)).unwrap()
    }

    fn restart(&mut self) {
        self.node = None;
        let log = std::fs::File::create(Path::new(&self.number.to_string()).with_extension("log")).unwrap();
        let mut node = self.kestrel(&self.command);
        self.node = Some(Process::start(node.env("KESTREL_LOG", "info,kestrel_node::shell::nearby=debug").stderr(log)));
    }

    fn kestrel(&self, words: &str) -> Command {
        let mut command = Command::new("nsenter");
        command.args(["-t", &self.keeper.0.id().to_string(), "-n", BINARY]).args(words.split(' '));
        command
    }

    fn ask(&self, words: &str) -> Value {
        let output = self.kestrel(&format!("{words} --data {} --json", self.number)).output().unwrap();
        serde_json::from_slice(&output.stdout).unwrap_or_default()
    }

    fn status(&self) -> Value {
        self.ask("status")
    }
}

fn sh(script: &str) -> String {
    let output = Command::new("sh").args(["-c", script]).output().unwrap();
    assert!(output.status.success(), "`{script}`: {}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

#[track_caller]
fn eventually(what: &str, holds: impl FnMut() -> bool) {
    let began = Instant::now();
    PATIENCE.until(holds);
    println!("{:5.1} s until {what}", began.elapsed().as_secs_f64());
}
