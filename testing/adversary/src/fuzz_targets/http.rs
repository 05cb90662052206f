//! A real node in this process, and a client that has its token. A panic on any of its threads is a fault.

use std::io::{Read, Write};
use std::net::{Shutdown, TcpStream};
use std::sync::LazyLock;
use std::time::Duration;

use kestrel_node::{Node, Options, files};

use crate::world::{VICTIM, WORLD};

/// The node's address and token. It runs until the process ends.
static NODE: LazyLock<(String, String)> = LazyLock::new(|| {
    let (folder, anywhere) = (tempfile::tempdir().unwrap(), ([127, 0, 0, 1], 0).into());
    let (network, identity) = (WORLD.fixture.network.clone(), WORLD.people[VICTIM].clone());
    let config = Options {
        guard: None,
        network,
        identity,
        key_file: None,
        certificate: None,
        data: folder.path().into(),
        listen: anywhere,
        api: anywhere,
        dial: Vec::new(),
        discover: false,
        light: false,
        sizes: kestrel_sync::Config::DEFAULT,
    };
    let node = Node::start(&config).unwrap();
    let filled = node.handle().blocking_with(|device| {
        device.admit(|lattice| {
            WORLD.fill(lattice, usize::MAX);
            lattice.store_mut().set_caught_up(true);
        })
    });
    filled.unwrap();
    let site = kestrel_web::wallet::site(node.phone());
    std::thread::spawn(|| node.run(site));
    // Its files are open by now, so the folder can go.
    files::read_api(folder.path()).unwrap()
});

/// The input is a request's first line and any headers, then an empty line, then its body.
pub fn request(bytes: &[u8]) {
    // These calls would make the node dial an address of the fuzzer's choice, or search the local network.
    let text = String::from_utf8_lossy(bytes);
    if text.contains("peers") || text.contains("nearby") {
        return;
    }
    let split = bytes.windows(4).position(|gap| gap == b"\r\n\r\n").unwrap_or(bytes.len());
    call(&bytes[..split], bytes.get(split + 4..).unwrap_or_default());
}

pub fn request_seeds() -> Vec<Vec<u8>> {
    let (to, id) = (WORLD.people[5].address(), WORLD.blocks[WORLD.shared - 2].0);
    let json = "\r\nContent-Type: application/json\r\nIdempotency-Key: a\r\n\r\n";
    let gets = ["", "assets/wallet/main.js", "metrics", "v1/status", "v1/request?amount=5", "v1/wallet"];
    let looks = [
        format!("accounts/{to}"),
        format!("standings/{to}"),
        format!("standings?after={to}"),
        format!("payments/{id}"),
        format!("history/{id}"),
        format!("history?before=9&limit=5&stage=final&direction=in&with={to}"),
        "payees".into(),
        format!("payees/{to}"),
        format!("history/{id}/code"),
        "changes?since=1-1".into(),
        "debts".into(),
        "requests/a".into(),
    ];
    let lines = gets.map(String::from).into_iter().chain(looks.map(|look| format!("v1/{look}")));
    let lines = lines.map(|path| format!("GET /{path} HTTP/1.1\r\nHost: [::1]:80\r\nOrigin: http://[::1]:80"));
    let posts = [
        format!("POST /v1/payments HTTP/1.1{json}{{\"to\":\"{to}\",\"amount\":9223372036854775807}}"),
        format!("POST /v1/request/read HTTP/1.1{json}{{\"text\":\"kestrel:{to}?amount=5\"}}"),
        format!("POST /v1/orders/find HTTP/1.1{json}{{\"to\":\"{to}\",\"amount\":5}}"),
        format!("POST /v1/codes HTTP/1.1{json}{{\"frames\":[\"ur:kestrel/1-2/aeae\"]}}"),
        format!("POST /v1/debts/{id}/pay HTTP/1.1{json}{{}}"),
        format!("PUT /v1/requests/a HTTP/1.1{json}{{\"amount\":5}}"),
        format!("PUT /v1/wallet/limit HTTP/1.1{json}{{\"limit\":5}}"),
    ];
    lines.chain(posts).map(String::into_bytes).collect()
}

fn call(head: &[u8], body: &[u8]) {
    let (address, token) = &*NODE;
    let mut stream = TcpStream::connect(address).expect("the node is still there");
    let ours = format!("\r\nAuthorization: Bearer {token}\r\nContent-Length: {}\r\n\r\n", body.len());
    _ = stream.write_all(&[head, ours.as_bytes(), body].concat());
    // A request that is cut short is never answered.
    stream.set_read_timeout(Some(Duration::from_millis(500))).unwrap();
    _ = stream.read(&mut [0; 64]);
    _ = stream.shutdown(Shutdown::Both);
}
