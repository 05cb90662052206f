//! What the suites share: running the binary, calling a node, and waiting.
#![allow(dead_code, reason = "each suite uses a part")]

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

pub use kestrel_adversary::cluster::own_host;
use kestrel_adversary::guards::NodeRun;
use serde_json::Value;

pub const BINARY: &str = env!("CARGO_BIN_EXE_kestrel");
pub const TRACE_HEADER: &str = "time,side,payer,payee,amount,received\n";

pub fn kestrel(dir: &Path, words: &str) -> Command {
    let mut command = Command::new(BINARY);
    command.current_dir(dir).args(words.split_whitespace()).stdin(Stdio::null());
    command
}

/// Makes `to` a copy of the folder `from`.
pub fn copy(from: &Path, to: &Path) {
    _ = fs::remove_dir_all(to);
    assert!(Command::new("cp").arg("-R").args([from, to]).status().unwrap().success());
}

/// A temporary folder. If the test fails, the nodes' logs in it are printed before it is deleted.
pub struct Folder(tempfile::TempDir);

impl Folder {
    pub fn new() -> Self {
        Self(tempfile::tempdir().unwrap())
    }

    pub fn path(&self) -> &Path {
        self.0.path()
    }
}

impl Drop for Folder {
    fn drop(&mut self) {
        kestrel_adversary::cluster::print_logs_on_failure(self.path());
    }
}

/// A process, which is killed when this is dropped.
pub struct Process(pub Child, #[expect(dead_code, reason = "it acts when dropped")] Option<NodeRun>);

impl Process {
    pub fn start(command: &mut Command) -> Self {
        let arguments = command.get_args().filter_map(|argument| argument.to_str()).flat_map(str::split_whitespace);
        let (arguments, folder) = (Vec::from_iter(arguments), command.get_current_dir().unwrap_or(Path::new("")));
        let run = NodeRun::begin(folder, &arguments);
        kestrel_adversary::notaries::provide(Path::new(BINARY), folder, &arguments);
        Self(command.spawn().unwrap(), run)
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

/// A phone, a gateway or a ledger.
pub struct Node {
    pub process: Process,
    pub data: PathBuf,
    /// For links and for HTTP.
    pub address: String,
}

impl Node {
    /// None also if the token was read just before a starting node replaced it.
    pub fn status(&self) -> Option<Value> {
        self.call("GET /v1/status", "").filter(|answer| answer["status"] != 401)
    }

    /// The answer, if the node is up. All payments that are made so have one idempotency key.
    pub fn call(&self, line: &str, body: &str) -> Option<Value> {
        Some(self.request(line, &format!("{}Idempotency-Key: once\r\n", self.token()?), body)?.1)
    }

    /// Its owner stops waiting for the ledger. Only for a wallet that is being set up from a bare key, or one that the
    /// test has just seen to wait.
    pub fn overrule(&self) {
        let headers = format!("{}Content-Type: application/json\r\n", self.token().unwrap());
        let (status, answer) = self.request("POST /v1/wallet/overrule", &headers, r#"{"confirm": true}"#).unwrap();
        assert!((200..300).contains(&status), "{status} {answer}");
    }

    /// The header that authorises a call, once the node has written its token.
    pub fn token(&self) -> Option<String> {
        Some(format!("Authorization: Bearer {}\r\n", fs::read_to_string(self.data.join("api-token")).ok()?.trim()))
    }

    /// A call with just these headers, and the status and body of its answer.
    pub fn request(&self, line: &str, headers: &str, body: &str) -> Option<(u16, Value)> {
        let (mut stream, mut answer) = (TcpStream::connect(&self.address).ok()?, String::new());
        let fixed = format!("Host: {}\r\nContent-Length: {}", self.address, body.len());
        write!(stream, "{line} HTTP/1.0\r\n{headers}{fixed}\r\n\r\n{body}").ok()?;
        stream.read_to_string(&mut answer).ok()?;
        Some((answer.get(9..12)?.parse().ok()?, serde_json::from_str(answer.split_once("\r\n\r\n")?.1).ok()?))
    }
}

/// How long a suite waits for anything, and how often it looks.
pub struct Patience {
    pub seconds: u64,
    pub pause_ms: u64,
}

impl Patience {
    #[track_caller]
    pub fn wait_for<T>(&self, mut look: impl FnMut() -> Option<T>) -> T {
        let deadline = Instant::now() + Duration::from_secs(self.seconds);
        loop {
            if let Some(found) = look() {
                return found;
            }
            assert!(Instant::now() < deadline, "waited {} s in vain", self.seconds);
            std::thread::sleep(Duration::from_millis(self.pause_ms));
        }
    }

    #[track_caller]
    pub fn until(&self, mut holds: impl FnMut() -> bool) {
        self.wait_for(|| holds().then_some(()));
    }
}
