//! Meshes and moves that several attacks share.

use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::sleep;
use std::time::{Duration, Instant};

use kestrel_adversary::cheat::{Cheat, minute, send};
use kestrel_adversary::cluster::{Cluster, GRANT, Process, agree, eventually, settle};
use kestrel_adversary::wire::Wire;
use kestrel_lattice::{Address, BlockId, Body};
use kestrel_light::{Destination, Message as Light, Query, Question, Report, Request, Route, Want, WatchRequest};
use kestrel_node::Message;
use kestrel_proof::Evidence;
use serde_json::Value;

use super::nodes::{
    BYSTANDER, CHEAT, GATEWAY, STALL, after, await_applied_for_good, await_signing, first_advice, light, page, payment,
};

pub const CUSTOMER: usize = 3;
/// An honest light wallet between the gateway and the stall.
pub const NEAR: usize = 4;
/// A certified node that is cut off from the ledger.
pub const VILLAGE: usize = 5;
/// An honest light wallet between `NEAR` and the stall.
pub const MIDDLE: usize = 6;
/// An honest light wallet between `MIDDLE` and the stall.
pub const FAR: usize = 7;
/// More wallets than an advertisement crosses, so that only a circuit can serve a full node beyond them.
pub const SEVEN: [usize; 7] = [13, 14, 15, 16, 17, 18, 19];

/// Passes a wallet's queries to a node, and the reports back.
pub fn relay(wallet: &mut Wire, node: &mut Wire) {
    relay_if(wallet, node, |_| true);
}

pub fn relay_if(wallet: &mut Wire, node: &mut Wire, passes: impl Fn(&Query) -> bool) {
    while let Some((label, query)) = wallet.take_query() {
        if passes(&query) {
            node.send(Light::Query { label, hops_left: u8::MAX, query });
        }
    }
    while let Some(report) = node.take(|it| matches!(it, Message::Light(Light::Report(..))).then(|| it.clone())) {
        wallet.send(report);
    }
}

/// The cheat signs a payment, and shows it to a light wallet with its proof of funds.
pub fn pay(cheat: &mut Cheat, node: &Process, body: Body) -> BlockId {
    let (id, run) = cheat.sign(&cheat.head, vec![body]);
    cheat.hold(&run);
    cheat.wire(node).keep(id, cheat.prove(&id));
    id
}

/// Whether something happens within so many seconds.
pub fn happens_within(seconds: u64, mut holds: impl FnMut() -> bool) -> bool {
    let began = Instant::now();
    while !holds() {
        if began.elapsed().as_secs() >= seconds {
            return false;
        }
        sleep(Duration::from_millis(10));
    }
    true
}

/// The cheat spends his whole grant, and that becomes final. Returns his leaves from before and after.
pub fn spend_the_grant(cluster: &Cluster, cheat: &Cheat, gateway: &Process) -> [Evidence; 2] {
    let old_leaf = cheat.wire(gateway).leaf(cheat.head);
    let (spent, run) = cheat.sign(&cheat.head, vec![send(cluster.addresses[BYSTANDER], GRANT, minute())]);
    cheat.give(gateway, [run]);
    await_applied_for_good(gateway, spent);
    [old_leaf, cheat.wire(gateway).leaf(spent)]
}

pub fn route_to(destination: Destination) -> Light {
    Light::Route(Some(Route { destination, path: vec![[0; 4]] }))
}

pub fn take_report(wire: &mut Wire) -> Option<(u32, Box<Report>)> {
    wire.take(|it| match it {
        Message::Light(Light::Report(label, report)) => Some((*label, report.clone())),
        _ => None,
    })
}

pub fn pass_on(wire: &Wire, (label, query): (u32, Box<Query>)) {
    wire.send(Light::Query { label, hops_left: u8::MAX, query });
}

/// A query of an attacker's own.
pub fn query(cluster: &Cluster, account: usize, wants: Vec<Want>) -> Box<Query> {
    let (member, asker) = (cluster.member(account), cluster.addresses[account]);
    let request = Request::Watch(WatchRequest { wants, ..WatchRequest::default() });
    let question = Question { challenge: rand::random(), asker, request };
    Box::new(Query::sign(&member.network, &member.identity.key, question, Evidence::default()))
}

/// Starts a certified node that holds all that is final so far, and has no links.
pub fn cut_off_village(cluster: &Cluster, [ledger, gateway]: &[Process; 2]) -> Process {
    let village = cluster.start(VILLAGE, &[GATEWAY]);
    settle(&[&village]);
    agree(&[ledger, gateway, &village]);
    eventually("it has the root", || village.status()["state_root"] == ledger.status()["checkpoint"]);
    await_signing(&village);
    drop(village);
    let village = cluster.start(VILLAGE, &[]);
    eventually("it serves", || village.status()["certified"] == true);
    village
}

/// Calls `tend` a hundred times a second while `work` runs, and for five seconds before.
pub fn during<T>(mut tend: impl FnMut() + Send, work: impl FnOnce() -> T) -> T {
    let is_over = AtomicBool::new(false);
    std::thread::scope(|scope| {
        scope.spawn(|| {
            happens_within(250, || {
                tend();
                is_over.load(Ordering::Relaxed)
            })
        });
        sleep(Duration::from_secs(5));
        let result = work();
        is_over.store(true, Ordering::Relaxed);
        result
    })
}

/// Pays the stall with money that is spent, and returns the page on which she acts.
pub fn pay_again(cluster: &Cluster, old_leaf: &Evidence, stall: &Process) -> Value {
    let cheat = Cheat::new(cluster, CHEAT);
    let (id, run) = cheat.sign(&cheat.head, vec![send(cluster.addresses[STALL], GRANT, minute())]);
    cheat.wire(stall).keep(id, after(old_leaf, [run]));
    first_advice(stall, &id)
}

/// Somebody pays the stall at the gateway. Says whether she sees that become final within the time of an idle query.
pub fn sees_finality(cluster: &Cluster, gateway: &Process, stall: &Process) -> bool {
    let payer = Cheat::new(cluster, BYSTANDER);
    let (id, run) = payer.sign(&payer.head, vec![send(cluster.addresses[STALL], 1000, minute())]);
    payer.give(gateway, [run]);
    await_applied_for_good(gateway, id);
    happens_within(130, || payment(stall, id)["final"] == true)
}

/// Starts light wallets in a row from the gateway, and waits until the last has a route.
pub fn row<const N: usize>(cluster: &Cluster, nodes: [usize; N]) -> [Process; N] {
    let mut before = GATEWAY;
    let wallets = nodes.map(|node| light(cluster, node, &[std::mem::replace(&mut before, node)]));
    eventually("the last has a route", || !wallets[N - 1].status()["route"].is_null());
    wallets
}

/// The cheat's links to a wallet and to the gateway.
pub struct Tap {
    pub wallet: Wire,
    gateway: Wire,
}

impl Tap {
    pub fn new(cluster: &Cluster, wallet: &Process, gateway: &Process) -> Self {
        let cheat = Cheat::new(cluster, CHEAT);
        Self { wallet: cheat.wire(wallet), gateway: cheat.wire(gateway) }
    }

    pub fn claim_path(&self, first: [u8; 4]) {
        self.wallet.send(Light::Route(Some(Route { destination: Destination::Ledger, path: vec![first] })));
    }

    /// Offers the best route, and takes it back before the wallet has announced it.
    pub fn blink(&self) {
        self.wallet.claim_to_be_the_ledger();
        sleep(Duration::from_millis(8));
        self.wallet.send(Light::Route(None));
    }

    pub fn relay(&mut self) {
        relay(&mut self.wallet, &mut self.gateway);
    }

    pub fn relay_all_but(&mut self, asker: Address) {
        while let Some(asked) = self.wallet.take_query() {
            if asked.1.question.asker != asker {
                pass_on(&self.gateway, asked);
            }
        }
        while let Some((label, report)) = take_report(&mut self.gateway) {
            self.wallet.send(Light::Report(label, report));
        }
    }
}

/// Says yes once in so many milliseconds.
pub fn every(millis: u128) -> impl FnMut() -> bool + Send {
    let mut last = Instant::now();
    move || {
        let is_due = last.elapsed().as_millis() >= millis;
        if is_due {
            last = Instant::now();
        }
        is_due
    }
}

/// Takes a certified node that has been cut off to the end of the seven wallets. Says whether its owner's payment becomes final.
pub fn settles_beyond_the_row(cluster: &Cluster) -> bool {
    let village = cluster.start(VILLAGE, &[SEVEN[6]]);
    await_signing(&village);
    let paid = village.pay(1, cluster.addresses[BYSTANDER]).1;
    let id = paid["id"].as_str().unwrap();
    happens_within(200, || payment(&village, id)["final"] == true)
}

/// The stall's old phone makes two payments, which the ledger settles. Returns the second.
pub fn settle_on_old_phone(cluster: &Cluster, gateway: &Process) -> BlockId {
    let old_phone = Cheat::new(cluster, STALL);
    let (head, run) = old_phone.sign(&old_phone.head, vec![send(cluster.addresses[BYSTANDER], 1, minute()); 2]);
    old_phone.give(gateway, [run]);
    await_applied_for_good(gateway, head);
    head
}

/// A cheat pays a wallet, and takes its queries to a certified node until it has claimed that, or for so many seconds.
pub fn pay_and_relay(seconds: u64, cheat: &Cheat, (id, proof): (BlockId, Evidence), wallet: &Process, node: &Process) {
    let (mut wire, mut link) = (cheat.wire(wallet), cheat.wire(node));
    wire.send(route_to(Destination::Certified));
    wire.keep(id, proof);
    happens_within(seconds, || {
        relay(&mut wire, &mut link);
        page(wallet, &id)["claimed"] == true
    });
}
