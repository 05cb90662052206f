//! Bad input to real processes gets a clear error and changes nothing.

use std::net::{TcpListener, TcpStream};
use std::path::Path;

use serde_json::{Value, json};

use crate::rig::{Node, Patience, Process, TRACE_HEADER, kestrel, own_host};

const PATIENCE: Patience = Patience { seconds: 60, pause_ms: 20 };

fn complaint(dir: &Path, words: &str) -> String {
    let output = kestrel(dir, words).output().unwrap();
    assert!(!output.status.success(), "`{words}` should fail");
    String::from_utf8(output.stderr).unwrap()
}

/// Networks `ours` and `theirs`, in each of which account 1 has 100 cents.
fn two_networks() -> tempfile::TempDir {
    let dir = tempfile::tempdir().unwrap();
    std::fs::write(dir.path().join("trace.csv"), format!("{TRACE_HEADER}0,all,0,1,100,1\n")).unwrap();
    for name in ["ours", "theirs"] {
        assert!(kestrel(dir.path(), &format!("forge trace.csv {name} --keys 1,2")).status().unwrap().success());
    }
    dir
}

fn address(network: &Path, account: usize) -> String {
    let accounts = std::fs::read_to_string(network.join("accounts.csv")).unwrap();
    accounts.lines().nth(account + 1).unwrap().split_once(',').unwrap().1.into()
}

impl Node {
    fn start(dir: &Path, key: u32, data: &str, peer: Option<&Node>) -> Self {
        let address = TcpListener::bind((own_host(), 0)).unwrap().local_addr().unwrap().to_string();
        let words = format!("node --network ours/network.json --key ours/keys/{key}.key --data {data}");
        let mut command = kestrel(dir, &format!("{words} --listen {address} --api {address}"));
        command.args(peer.iter().flat_map(|peer| ["--peer", &peer.address]));
        let phone = Self { process: Process::start(&mut command), address, data: dir.join(data) };
        PATIENCE.until(|| TcpStream::connect(&phone.address).is_ok());
        phone
    }

    fn get(&self, path: &str) -> (u16, Value) {
        self.request(&format!("GET /v1/{path}"), &self.token().unwrap(), "").unwrap()
    }

    fn pay(&self, key: &str, to: &str, amount: Value) -> (u16, Value) {
        let headers = format!("{}Idempotency-Key: {key}\r\n", self.token().unwrap());
        self.request("POST /v1/payments", &headers, &json!({ "to": to, "amount": amount }).to_string()).unwrap()
    }
}

#[test]
fn a_bad_payment_signs_nothing() {
    let scratch = two_networks();
    let dir = scratch.path();
    let (payee, stranger) = (address(&dir.join("ours"), 2), address(&dir.join("theirs"), 2));
    let payer = Node::start(dir, 1, "ours/all", None);
    assert_eq!(payer.pay("first", &payee, json!(10)).0, 503, "it has met nobody");
    let witness = Node::start(dir, 2, "new", Some(&payer));
    witness.overrule();
    PATIENCE.until(|| payer.pay("first", &payee, json!(10)).0 == 201);
    PATIENCE.until(|| payer.get(&format!("accounts/{payee}")).1["balance"] == 10);
    let before = payer.get("status").1["digest"].clone();

    let mistyped = format!("{}{}", &payee[..payee.len() - 1], if payee.ends_with('q') { 'p' } else { 'q' });
    for (key, to, amount, clue) in [
        ("a", &payee, json!(0), "amount"),
        ("b", &payee, json!(-1), "amount"),
        ("c", &payee, json!(1.5), "amount"),
        ("d", &payee, json!(u64::MAX), "amount"),
        ("e", &payee, json!(91), "too little"),
        ("f", &mistyped, json!(1), "mistyped"),
        ("g", &stranger, json!(1), "enrolled"),
        ("first", &payee, json!(11), "different payment"),
    ] {
        let (status, problem) = payer.pay(key, to, amount);
        assert!(status == 422 && problem["detail"].as_str().unwrap().contains(clue), "{key}: {problem}");
    }
    let order = json!({ "to": payee, "amount": 1 }).to_string();
    assert_eq!(
        payer.request("POST /v1/payments", &payer.token().unwrap(), &order).unwrap().0,
        400,
        "no idempotency key"
    );
    for token in [String::new(), witness.token().unwrap()] {
        assert_eq!(
            payer.request("POST /v1/payments", &format!("{token}Idempotency-Key: h\r\n"), &order).unwrap().0,
            401
        );
    }
    assert_eq!(payer.pay("first", &payee, json!(10)).0, 201);
    assert_eq!(payer.get("status").1["digest"], before);
}

#[test]
fn a_node_will_not_start_with_what_is_not_its_own() {
    let scratch = two_networks();
    let dir = scratch.path();
    let node = |key, data| {
        let ports = "--listen 127.0.0.1:0 --api 127.0.0.1:0";
        complaint(dir, &format!("node --network ours/network.json --key {key} --data {data} {ports}"))
    };
    assert!(node("theirs/keys/1.key", "ours/all").contains("not enrolled"));
    assert!(node("ours/keys/1.key", "theirs/all").contains("another network"));
    assert!(node("trace.csv", "ours/all").contains("trace.csv"));
    let _running = Node::start(dir, 1, "ours/all", None);
    assert!(node("ours/keys/2.key", "ours/all").contains("in use"));
    assert!(complaint(dir, "dump --data ours/all").contains("in use"));
}

#[test]
fn a_malformed_trace_names_its_line_and_forges_nothing() {
    let scratch = tempfile::tempdir().unwrap();
    let dir = scratch.path();
    for bad in
        ["1,a,1,2,0,1", "1,a,1,2,9223372036854775808,1", "1,a,x,2,5,1", "1,a,1,2,5", "1,all,1,2,5,1", "1,../a,1,2,5,1"]
    {
        std::fs::write(dir.join("trace.csv"), format!("{TRACE_HEADER}0,a,0,1,5,1\n{bad}\n")).unwrap();
        assert!(complaint(dir, "forge trace.csv out").contains("line 3"), "{bad}");
        assert!(!dir.join("out").exists());
    }
}
