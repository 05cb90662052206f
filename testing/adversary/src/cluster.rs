//! Real `kestrel` processes on loopback, on a forged network.

use std::fs;
use std::io::{Read, Write};
use std::net::{Ipv4Addr, TcpStream};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use kestrel_lattice::{Address, Enrolment, Network, NodeCertificate, PublicKey, SecretKey};
use kestrel_link::Gate;
use kestrel_node::files::{self, KeyFile};
use kestrel_wallet::{Credential, Identity};
use serde_json::{Value, json};

use crate::guards::NodeRun;

/// Enough for the largest aggregate.
const PEOPLE: usize = 140;
/// Accounts up to this one have key files.
const KEYS: usize = 20;
/// How much of each log a failing test prints.
const LOG_LINES: usize = 100;
/// In cents.
pub const GRANT: u64 = 5000;

/// A network in which everybody has had a grant. Node `n` has account `n`, and node 0 is the ledger.
pub struct Cluster {
    binary: PathBuf,
    folder: tempfile::TempDir,
    /// A loopback address of its own, so that no other test can take its ports.
    host: Ipv4Addr,
    /// By account.
    pub addresses: Vec<Address>,
}

/// A running node. Dropping it kills it.
pub struct Process {
    child: Child,
    /// For links and for HTTP.
    pub address: String,
    /// Its data folder.
    pub data: PathBuf,
    _run: Option<NodeRun>,
}

/// An enrolled key, which can authenticate links.
#[derive(Clone)]
pub struct Member {
    /// Where it is enrolled.
    pub network: Network,
    /// The key.
    pub identity: Identity,
}

impl Gate for Member {
    type Peer = PublicKey;

    fn prove(&self, link_key: &[u8; 32]) -> Vec<u8> {
        postcard::to_stdvec(&self.identity.credential(&self.network, link_key)).unwrap()
    }

    fn check(&self, link_key: &[u8; 32], proof: &[u8]) -> Option<PublicKey> {
        postcard::from_bytes::<Credential>(proof).ok()?.check(&self.network, link_key)
    }

    fn versions(&self) -> kestrel_link::Versions {
        kestrel_node::VERSIONS
    }
}

impl Cluster {
    /// Forges the network. Every node that runs as a full node is certified.
    pub fn new(binary: &Path) -> Self {
        Self::with_certified(binary, &Vec::from_iter(1..=KEYS))
    }

    /// Forges a network in which only these nodes are certified.
    pub fn with_certified(binary: &Path, certified: &[usize]) -> Self {
        let (folder, binary) = (tempfile::tempdir().unwrap(), binary.canonicalize().unwrap());
        let grants: String = (1..PEOPLE).map(|payee| format!("0,all,0,{payee},{GRANT},1\n")).collect();
        fs::write(folder.path().join("trace.csv"), format!("time,side,payer,payee,amount,received\n{grants}")).unwrap();
        let keys = (0..=KEYS).map(|key| key.to_string()).collect::<Vec<_>>().join(",");
        let mut forge = Command::new(&binary);
        forge.current_dir(&folder).args(["forge", "trace.csv", "net", "--keys", &keys]);
        forge.args(certified.iter().map(|node| format!("--certify={node}")));
        assert!(forge.output().unwrap().status.success());
        let accounts = fs::read_to_string(folder.path().join("net/accounts.csv")).unwrap();
        let addresses = accounts.lines().skip(1).map(|row| row.split_once(',').unwrap().1.parse().unwrap()).collect();
        Self { binary, folder, host: own_host(), addresses }
    }

    /// What a node needs to make links. It has no certificate in it, so an attacker who has only this is uncertified.
    pub fn member(&self, account: usize) -> Member {
        self.member_named(&if account == 0 { "ledger".into() } else { account.to_string() })
    }

    /// The same, by the name of its key file.
    pub(crate) fn member_named(&self, name: &str) -> Member {
        let net = self.folder();
        let identity = KeyFile::read(&net.join(format!("keys/{name}.key"))).unwrap().open("").unwrap();
        Member { network: files::read_network(&net.join("network.json")).unwrap(), identity }
    }

    /// The certificate in this account's key file, for an attacker who has stolen that or replays it.
    pub fn certificate(&self, account: usize) -> Option<NodeCertificate> {
        KeyFile::read(&self.folder().join(format!("keys/{account}.key"))).unwrap().node_certificate
    }

    /// The agency's voucher for a key that no node has heard of.
    pub fn enrol(&self, key: &SecretKey) -> Enrolment {
        let agency = KeyFile::read(&self.folder().join("keys/0.key")).unwrap().open("").unwrap();
        self.member(0).network.enrol(&agency.key, None, key.public())
    }

    /// Runs `kestrel` in the network's folder, and returns what it printed. Panics if it fails.
    #[track_caller]
    pub fn command(&self, arguments: &[&str]) -> String {
        let output = Command::new(&self.binary).current_dir(self.folder()).args(arguments).output().unwrap();
        assert!(output.status.success(), "{arguments:?} failed: {output:?}");
        String::from_utf8(output.stdout).unwrap()
    }

    /// The folder with `network.json`, the keys, and each node's data.
    pub fn folder(&self) -> PathBuf {
        self.folder.path().join("net")
    }

    /// The log that every node starts with.
    pub fn log(&self) -> Vec<u8> {
        fs::read(self.folder.path().join("net/all/blocks.log")).unwrap()
    }

    /// Starts a node, or starts it again, and has it dial some others.
    pub fn start(&self, node: usize, dials: &[usize]) -> Process {
        self.start_within(node, dials, None)
    }

    /// Starts a node that is alone, but has met another since its start. Until then it tells only of final payments.
    pub fn start_compared(&self, node: usize, flags: &str) -> Process {
        let (process, visitor) = (self.start_with(node, &[], flags), self.start(KEYS, &[node]));
        // One that starts on an empty disk would wait for the ledger.
        process.overrule();
        eventually("it may sign", || process.status()["may_sign"] == true);
        drop(visitor);
        eventually("it is alone", || process.status()["peers"] == 0);
        process
    }

    /// The same as [`Cluster::start`], on a disk that is full once any file has this many bytes.
    pub fn start_within(&self, node: usize, dials: &[usize], room: Option<u64>) -> Process {
        self.spawn(node, dials, room, "")
    }

    /// The same, with more flags.
    pub fn start_with(&self, node: usize, dials: &[usize], flags: &str) -> Process {
        self.spawn(node, dials, None, flags)
    }

    fn spawn(&self, node: usize, dials: &[usize], room: Option<u64>, flags: &str) -> Process {
        let place = |node: usize| format!("{}:{}", self.host, 9000 + node);
        let (role, name) = if node == 0 { ("ledger", "ledger".into()) } else { ("node", node.to_string()) };
        let (net, address) = (self.folder(), place(node));
        let data = net.join(&name);
        if !data.exists() {
            fs::create_dir(&data).unwrap();
            fs::copy(net.join("all/blocks.log"), data.join("blocks.log")).unwrap();
        }
        let limit = room.map_or(String::new(), |room| format!("trap '' XFSZ; ulimit -f {};", room / 512));
        let mut line = format!("{limit} exec \"$0\" {role} --network network.json --key keys/{name}.key --data {name}");
        line += &format!(" --listen {address} --api {address} {flags}");
        line.extend(dials.iter().map(|to| format!(" --{} {}", if *to == 0 { "ledger" } else { "peer" }, place(*to))));
        let run = NodeRun::begin(&net, &Vec::from_iter(line.split_whitespace()));
        if node == 0 {
            crate::notaries::appoint(&self.binary, &net);
        }
        let log = fs::File::create(data.with_extension("log")).unwrap();
        let mut command = Command::new("sh");
        command
            .current_dir(net)
            .arg("-c")
            .arg(line)
            .arg(&self.binary)
            .stdin(Stdio::null())
            .stdout(Stdio::null())
            .stderr(log);
        let process = Process { child: command.spawn().unwrap(), address, data, _run: run };
        eventually("a node starts", || TcpStream::connect(&process.address).is_ok());
        process
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        print_logs_on_failure(&self.folder());
    }
}

/// A loopback address that no other test has, so that none can take a port while its node is down.
pub fn own_host() -> Ipv4Addr {
    Ipv4Addr::new(127, rand::random_range(1..255), rand::random(), rand::random_range(1..255))
}

/// If this thread's test is failing, prints the end of each log file in a folder.
pub fn print_logs_on_failure(folder: &Path) {
    if !std::thread::panicking() {
        return;
    }
    let mut logs = Vec::from_iter(fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path()));
    logs.retain(|path| path.extension().is_some_and(|extension| extension == "log"));
    logs.sort();
    for path in logs {
        let text = String::from_utf8_lossy(&fs::read(&path).unwrap_or_default()).into_owned();
        let lines = Vec::from_iter(text.lines());
        eprintln!("---- {} ----\n{}", path.display(), lines[lines.len().saturating_sub(LOG_LINES)..].join("\n"));
    }
}

impl Process {
    /// A call under `/v1/`.
    pub fn get(&self, path: &str) -> (u16, Value) {
        self.call(&format!("GET /v1/{path} HTTP/1.1"), "")
    }

    /// The first thing that it says of an account. A node that has just started says nothing until it has heard its peers.
    #[track_caller]
    pub fn account(&self, address: &Address) -> Value {
        let mut answer = (503, Value::Null);
        eventually("it tells an account", || {
            answer = self.get(&format!("accounts/{address}"));
            answer.0 != 503
        });
        answer.1
    }

    /// Its status.
    pub fn status(&self) -> Value {
        self.get("status").1
    }

    /// The text of `/metrics`.
    pub fn metrics(&self) -> String {
        self.call_for_text("GET /metrics HTTP/1.1", "").1
    }

    /// Pays one cent.
    pub fn pay(&self, key: impl std::fmt::Display, to: Address) -> (u16, Value) {
        let order = json!({ "to": to.to_string(), "amount": 1 }).to_string();
        self.call(&format!("POST /v1/payments HTTP/1.1\r\nIdempotency-Key: {key}"), &order)
    }

    /// Reads a payee's printed code, so that it can pay her with nobody to ask.
    pub fn read_code_of(&self, payee: &Member) {
        let enrolment = payee.identity.enrolment.as_ref().unwrap();
        let voucher = hex::encode(postcard::to_stdvec(&(&enrolment.registrar, &enrolment.voucher)).unwrap());
        let code = json!({ "text": format!("kestrel:{}?voucher={voucher}", payee.identity.address()) });
        assert_eq!(
            self.call("POST /v1/request/read HTTP/1.1\r\nContent-Type: application/json", &code.to_string()).1["payee_checked"],
            true
        );
    }

    /// Its owner stops waiting for the ledger. Only for a wallet that is being set up from a bare key, or one that the
    /// test has just seen to wait.
    pub fn overrule(&self) {
        let (status, answer) = self.call("POST /v1/wallet/overrule HTTP/1.1", r#"{"confirm": true}"#);
        assert!((200..300).contains(&status), "{status} {answer}");
    }

    /// What it has logged since it started.
    pub fn log(&self) -> String {
        fs::read_to_string(self.data.with_extension("log")).unwrap()
    }

    /// Its memory that no file backs, in bytes. Zero where the system does not tell.
    pub fn heap(&self) -> u64 {
        let status = fs::read_to_string(format!("/proc/{}/status", self.child.id())).unwrap_or_default();
        let kilobytes = status.lines().find_map(|line| line.strip_prefix("RssAnon:")?.strip_suffix("kB"));
        kilobytes.map_or(0, |number| 1024 * number.trim().parse::<u64>().unwrap())
    }

    /// The processor time that all its threads have used. Zero where the system does not tell.
    pub fn processor_time(&self) -> Duration {
        let stat = fs::read_to_string(format!("/proc/{}/stat", self.child.id())).unwrap_or_default();
        // After its name, the twelfth and thirteenth fields count hundredths of a second, in itself and in the kernel.
        let fields = stat.rsplit(')').next().unwrap_or_default().split_whitespace();
        fields.skip(11).take(2).map(|ticks| Duration::from_millis(10 * ticks.parse::<u64>().unwrap())).sum()
    }

    fn call(&self, head: &str, body: &str) -> (u16, Value) {
        let (status, text) = self.call_for_text(head, body);
        (status, serde_json::from_str(&text).unwrap())
    }

    fn call_for_text(&self, head: &str, body: &str) -> (u16, String) {
        let (_, token) = files::read_api(&self.data).unwrap();
        let mut stream = TcpStream::connect(&self.address).unwrap_or_else(|_| panic!("it has died:\n{}", self.log()));
        let ours = format!("Authorization: Bearer {token}\r\nConnection: close\r\nContent-Length: {}", body.len());
        stream.write_all(format!("{head}\r\n{ours}\r\n\r\n{body}").as_bytes()).unwrap();
        let mut answer = String::new();
        stream.set_read_timeout(Some(PATIENCE)).unwrap();
        stream.read_to_string(&mut answer).unwrap();
        let (_, text) = answer.split_once("\r\n\r\n").unwrap_or_else(|| panic!("it has died:\n{}", self.log()));
        (answer[9..12].parse().unwrap(), text.into())
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        _ = self.child.kill();
        _ = self.child.wait();
    }
}

pub(crate) const PATIENCE: Duration = Duration::from_secs(180);

/// Waits for something, and panics if it takes minutes.
#[track_caller]
pub fn eventually(what: &str, mut holds: impl FnMut() -> bool) {
    let deadline = Instant::now() + PATIENCE;
    while !holds() {
        assert!(Instant::now() < deadline, "it never happened that {what}");
        std::thread::sleep(Duration::from_millis(20));
    }
}

/// Waits until these nodes hold the same blocks and judge them alike.
#[track_caller]
pub fn agree(nodes: &[&Process]) {
    eventually("they agree", || {
        let views: Vec<_> = nodes.iter().map(|node| node.status()).collect();
        views.iter().all(|view| (&view["blocks"], &view["digest"]) == (&views[0]["blocks"], &views[0]["digest"]))
    });
}

/// Waits until these nodes have counted a checkpoint, and all that they hold is final.
#[track_caller]
pub fn settle(nodes: &[&Process]) {
    eventually("all is final", || {
        nodes.iter().map(|node| node.status()).all(|status| status["provisional"] == 0 && status["checkpoint"] != 0)
    });
}
