//! A real node in this process, and a client that has its token. A panic on any of its threads is a fault.

use std::io::{Read, Write};
use std::net::{Shutdown, SocketAddr, TcpStream, UdpSocket};
use std::process::{Child, Command, Stdio};
use std::sync::LazyLock;
use std::time::Duration;

use kestrel_node::api::Site;
use kestrel_node::{Node, Options, files};
use kestrel_phone::enrolment::EnrolmentText;
use serde_json::json;

use crate::world::{VICTIM, WORLD};

const JSON: &str = "\r\nContent-Type: application/json\r\nIdempotency-Key: a\r\n\r\n";

static WALLET: LazyLock<Server> =
    LazyLock::new(|| serve(VICTIM, None, |node, _| kestrel_web::wallet::site(node.phone())));
static AGENCY: LazyLock<Server> = LazyLock::new(|| {
    serve(0, Some(&WALLET), |node, config| kestrel_web::console::site(node.handle(), Some(node.phone()), config, 0))
});

/// A node that runs until the process ends.
struct Server {
    address: String,
    token: String,
    listen: SocketAddr,
    /// Nothing drops a static, so this deletes the node's folder once its input is closed.
    _cleaner: Child,
}

/// With a peer, it returns once the owner may sign.
fn serve(owner: usize, peer: Option<&Server>, site: fn(&Node, &Options) -> Site) -> Server {
    let (folder, anywhere) = (tempfile::tempdir().unwrap().keep(), ([127, 0, 0, 1], 0).into());
    let cleaner = Command::new("sh")
        .args(["-c", r#"read _; rm -r "$0""#])
        .arg(&folder)
        .stdin(Stdio::piped())
        .stdout(Stdio::null())
        .stderr(Stdio::null())
        .spawn();
    let (network, identity) = (WORLD.fixture.network.clone(), WORLD.people[owner].clone());
    let config = Options {
        guard: None,
        network,
        identity,
        key_file: None,
        certificate: None,
        data: folder.clone(),
        listen: UdpSocket::bind(anywhere).unwrap().local_addr().unwrap(),
        api: anywhere,
        dial: Vec::from_iter(peer.map(|peer| peer.listen.to_string())),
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
    let site = site(&node, &config);
    let handle = node.handle();
    std::thread::spawn(|| node.run(site));
    if peer.is_some() {
        handle.blocking_with(|device| device.overrule_wait().unwrap()).unwrap();
        while !handle.blocking_with(|device| device.may_sign()).unwrap() {
            std::thread::sleep(Duration::from_millis(100));
        }
    }
    let (address, token) = files::read_api(&folder).unwrap();
    Server { address, token, listen: config.listen, _cleaner: cleaner.unwrap() }
}

/// The input is a request's first line and any headers, then an empty line, then its body.
pub fn request(bytes: &[u8]) {
    // These calls would make the node dial an address of the fuzzer's choice, or search the local network.
    let text = String::from_utf8_lossy(bytes);
    if text.contains("peers") || text.contains("nearby") {
        return;
    }
    call(&WALLET, bytes);
}

pub fn request_seeds() -> Vec<Vec<u8>> {
    let (to, id) = (WORLD.people[5].address(), WORLD.blocks[WORLD.shared - 2].0);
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
        format!("POST /v1/payments HTTP/1.1{JSON}{{\"to\":\"{to}\",\"amount\":9223372036854775807}}"),
        format!("POST /v1/request/read HTTP/1.1{JSON}{{\"text\":\"kestrel:{to}?amount=5\"}}"),
        format!("POST /v1/orders/find HTTP/1.1{JSON}{{\"to\":\"{to}\",\"amount\":5}}"),
        format!("POST /v1/codes HTTP/1.1{JSON}{{\"frames\":[\"ur:kestrel/1-2/aeae\"]}}"),
        format!("POST /v1/debts/{id}/pay HTTP/1.1{JSON}{{}}"),
        format!("PUT /v1/requests/a HTTP/1.1{JSON}{{\"amount\":5}}"),
        format!("PUT /v1/wallet/limit HTTP/1.1{JSON}{{\"limit\":5}}"),
    ];
    lines.chain(posts).map(String::into_bytes).collect()
}

/// The same, for the calls behind the forms of the agency's console.
pub fn console(bytes: &[u8]) {
    // Hashing a password takes megabytes by design, and staff would lock the fuzzer out.
    if !String::from_utf8_lossy(bytes).contains("password") {
        call(&AGENCY, bytes);
    }
}

pub fn console_seeds() -> Vec<Vec<u8>> {
    let ([one, other], send) = ([5, 6].map(|who| WORLD.people[who].address().to_string()), WORLD.head(4).to_string());
    let key = EnrolmentText::Key(WORLD.fixture.key(40).public()).to_string();
    let household = json!({"name": "Amína Yusuf", "id_number": "١٢٣", "phone": "+254 7", "members": 4, "bank": "001"});
    let forms = [
        ("PUT /v1/books".into(), json!({"currency": "KES"})),
        ("POST /v1/programmes".into(), json!({"name": "relief", "even_if_similar": true})),
        ("POST /v1/mints".into(), json!({"name": "first", "amount": 500, "even_if_doubtful": true})),
        ("POST /v1/enrolments".into(), json!({"key": key, "household": household})),
        ("POST /v1/kiosks".into(), json!({"key": key, "name": "Upper camp", "quota": u32::MAX, "days": 36500})),
        (format!("PUT /v1/kiosks/{one}"), json!({"name": "=1+1"})),
        (format!("PUT /v1/households/{one}"), household),
        (format!("POST /v1/households/{one}/decision"), json!({"pay": true, "twin": other})),
        ("POST /v1/closings".into(), json!({"account": one, "heir": other})),
        ("POST /v1/recalls/check".into(), json!({"before": u64::MAX})),
        ("POST /v1/recalls".into(), json!({"before": 1, "accounts": [one], "cents": 5000})),
        ("POST /v1/compensation/check".into(), json!({"budget": u64::MAX, "account": one, "approve": [send]})),
        ("POST /v1/cash-outs".into(), json!({"through": u32::MAX, "cents": u64::MAX, "stall": one})),
        ("POST /v1/cash-outs/1/file".into(), json!({"copy": true})),
        ("POST /v1/write-off".into(), json!({"still_owed": [format!("{send}=5")]})),
        ("POST /v1/staff".into(), json!({"people": [{"name": "a", "role": "approver"}]})),
    ];
    let queries = [
        "households?find=%25a%22".into(),
        format!("export/grants.csv?each={0}&per_member={0}&place=a", u64::MAX),
        format!("export/statement.csv?from=1&until={}", u64::MAX),
        format!("double-spends?skip={}", u64::MAX),
        format!("double-spends/{one}/3"),
        "rounds/1/report.csv".into(),
    ];
    let grants = ["/check", ""].map(|path| {
        format!("POST /v1/grants{path}?programme=relief&confirm=2 HTTP/1.1\r\n\r\naddress,cents\n{one},500\n")
    });
    let forms = forms.map(|(line, body): (String, _)| format!("{line} HTTP/1.1{JSON}{body}"));
    let queries = queries.map(|path: String| format!("GET /v1/{path} HTTP/1.1"));
    forms.into_iter().chain(grants).chain(queries).map(String::into_bytes).collect()
}

fn call(Server { address, token, .. }: &Server, bytes: &[u8]) {
    let split = bytes.windows(4).position(|gap| gap == b"\r\n\r\n").unwrap_or(bytes.len());
    let (head, body) = (&bytes[..split], bytes.get(split + 4..).unwrap_or_default());
    let mut stream = TcpStream::connect(address).expect("the node is still there");
    let ours = format!("\r\nAuthorization: Bearer {token}\r\nContent-Length: {}\r\n\r\n", body.len());
    _ = stream.write_all(&[head, ours.as_bytes(), body].concat());
    // A request that is cut short is never answered.
    stream.set_read_timeout(Some(Duration::from_millis(500))).unwrap();
    _ = stream.read(&mut [0; 64]);
    _ = stream.shutdown(Shutdown::Both);
}
