//! Starts the nodes, and reads what their owners see.

use std::fmt::Display;
use std::time::Duration;

use kestrel_adversary::cheat::Cheat;
use kestrel_adversary::cluster::{Cluster, Process, eventually, settle};
use kestrel_adversary::wire::Wire;
use kestrel_lattice::{BlockId, Body, Hash, NodeCertificate, Verdict};
use kestrel_light::{Confirmation, Destination, Message as Light, Report, Standing};
use kestrel_proof::{Evidence, Judgement};
use kestrel_sync::Run;
use serde_json::Value;

pub const GATEWAY: usize = 1;
pub const STALL: usize = 2;
/// Accounts that no node runs.
pub const CHEAT: usize = 10;
pub const MULE: usize = 11;
pub const BYSTANDER: usize = 12;
/// A wallet that has lost its disk listens to its neighbours for 12 s.
pub const LONGER_THAN_LISTENING: Duration = Duration::from_secs(14);

pub fn cluster() -> Cluster {
    Cluster::new(env!("CARGO_BIN_EXE_kestrel").as_ref())
}

pub fn light(cluster: &Cluster, node: usize, dials: &[usize]) -> Process {
    cluster.start_with(node, dials, "--light")
}

/// Starts light wallets, and waits until they may sign.
pub fn ready<const N: usize>(cluster: &Cluster, nodes: [usize; N], dials: &[usize]) -> [Process; N] {
    let wallets = nodes.map(|node| light(cluster, node, dials));
    wallets.iter().for_each(await_signing);
    wallets
}

/// Starts light wallets on empty disks with no ledger in reach. They must wait for it, whatever their neighbours say, until
/// their owners overrule that.
pub fn overruled<const N: usize>(cluster: &Cluster, nodes: [usize; N], dials: &[usize]) -> [Process; N] {
    let wallets = nodes.map(|node| light(cluster, node, dials));
    eventually("they have links", || wallets.iter().all(|wallet| wallet.status()["peers"] != 0));
    std::thread::sleep(LONGER_THAN_LISTENING);
    for wallet in &wallets {
        let status = wallet.status();
        assert!(status["may_sign"] == false && status["waits_for"] == "ledger", "{status}");
        wallet.overrule();
    }
    wallets
}

pub fn await_signing(wallet: &Process) {
    eventually("the wallet may sign", || wallet.status()["may_sign"] == true);
}

/// The ledger and its gateway, with the shared history final.
pub fn mainland(cluster: &Cluster) -> [Process; 2] {
    let nodes = [cluster.start(0, &[]), cluster.start(GATEWAY, &[0])];
    settle(&nodes.each_ref());
    nodes
}

pub fn payment(node: &Process, id: impl Display) -> Value {
    node.get(&format!("payments/{id}")).1
}

#[track_caller]
pub fn await_applied_for_good(node: &Process, id: impl Display) {
    eventually("the payment is final", || payment(node, &id)["final"] == true);
    assert_eq!(payment(node, id)["verdict"], "applied");
}

pub fn account(node: &Process, id: &BlockId) -> Value {
    node.get(&format!("accounts/{}", id.account)).1
}

/// What the payee's page says of a payment.
pub fn page(stall: &Process, id: &BlockId) -> Value {
    stall.get(&format!("history/{id}")).1
}

/// Whether a page tells the payee what to do. An error does not, and nor does the advice to wait.
pub fn has_advice(page: &Value) -> bool {
    matches!(page["advice"].as_str(), Some("accept" | "risky" | "refuse"))
}

/// The first page that tells the payee anything but to wait. She acts on that.
#[track_caller]
pub fn first_advice(stall: &Process, id: &BlockId) -> Value {
    let mut seen = Value::Null;
    eventually("the page gives advice", || {
        seen = page(stall, id);
        has_advice(&seen)
    });
    seen
}

pub fn blocks(node: &Process) -> u64 {
    node.status()["blocks"].as_u64().unwrap()
}

/// A leaf, and runs that follow it.
pub fn after(leaf: &Evidence, runs: impl IntoIterator<Item = Run>) -> Evidence {
    Evidence { runs: runs.into_iter().collect(), ..leaf.clone() }
}

/// Claims of sends that do not exist. They are the largest blocks, and an uncovered send after them waits.
pub fn invented(cheat: &Cheat, count: usize) -> Vec<Body> {
    (1 << 30..).take(count).map(|seq| Body::Receive { source: BlockId { seq, ..cheat.head } }).collect()
}

/// Shows a node the cheat's runs, in messages that are as large as it takes.
pub fn show_pages(cheat: &Cheat, wire: &mut Wire, runs: Vec<Run>) {
    runs.chunks(3).for_each(|runs| wire.show(cheat.bare(runs.to_vec())));
    assert!(wire.is_up());
}

/// Answers the queries that have come as the ledger would, but with the cheat's key and the gateway's certificate. The
/// answer is that every block is applied and final, and that the asker has signed nothing. Returns how many there were.
pub fn answer_falsely(cluster: &Cluster, wire: &mut Wire) -> usize {
    let mut answered = 0;
    while let Some((label, query)) = wire.take_query() {
        let (member, certificate): (_, Option<NodeCertificate>) = (cluster.member(CHEAT), cluster.certificate(GATEWAY));
        let judgement = Some(Judgement { verdict: Verdict::Applied, moved: 1, is_final: true });
        let standing = |id: &BlockId| Standing {
            id: *id,
            judgement,
            is_risky: false,
            dispute: Default::default(),
            head: Some(*id),
        };
        let confirmation = Confirmation {
            query: query.digest(&member.network),
            counter: 1,
            destination: Destination::Ledger,
            minute: u32::MAX,
            root: u64::MAX,
            head: None,
            blocks: query.question.blocks().iter().map(standing).collect(),
            incoming: Vec::new(),
            payees: vec![true; query.question.payees().len()],
            evidence: Hash::default(),
        };
        let report =
            Report::sign(&member.network, &member.identity.key, certificate, confirmation, Evidence::default());
        wire.send(Light::Report(label, report.into()));
        answered += 1;
    }
    answered
}

/// Whether a block's account has forked or has claimed twice, even if it has since been cleared.
pub fn has_conflict(node: &Process, block: &BlockId) -> bool {
    let account = account(node, block);
    account["forked"] == true || account["cheat"] == true
}
