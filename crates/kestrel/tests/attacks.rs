//! Enrolled keys try to stop finality on real processes. `journal/attacks.md` says what each attack once did.
#![allow(clippy::unwrap_used)]

use std::collections::BTreeMap;

use kestrel_adversary::cheat::{Cheat, minute, send};
use kestrel_adversary::cluster::{Cluster, GRANT, Process, agree, eventually, settle};
use kestrel_lattice::{Address, BlockId, Body, Checkpoint, Hash};
use kestrel_node::Message;
use kestrel_sync::Run;
use kestrel_sync::gossip::{self, Name};
use kestrel_sync::session::{self, Frame};

/// Accounts that no node runs.
const CHEAT: usize = 10;
const MULE: usize = 11;
const BYSTANDER: usize = 12;
/// More blocks than a run may have.
const LONG: usize = 5000;

fn cluster() -> Cluster {
    Cluster::new(env!("CARGO_BIN_EXE_kestrel").as_ref())
}

/// The ledger, gateway 1 and phone 2 in a row, with the shared history final.
fn mainland(cluster: &Cluster) -> [Process; 3] {
    let nodes = [cluster.start(0, &[]), cluster.start(1, &[0]), cluster.start(2, &[1])];
    settle(&nodes.each_ref());
    nodes
}

#[track_caller]
fn is_applied_for_good(nodes: &[&Process], id: &str) {
    for node in nodes {
        eventually("the payment is final", || node.get(&format!("payments/{id}")).1["final"] == true);
        assert_eq!(node.get(&format!("payments/{id}")).1["verdict"], "applied");
    }
}

/// A new honest payment becomes final on all these nodes, and they hold the same blocks and checkpoints.
#[track_caller]
fn finality_goes_on(cluster: &Cluster, payer: &Process, nodes: &[&Process]) {
    eventually("it may sign", || payer.status()["may_sign"] == true);
    let (_, payment) = payer.pay(blocks(payer), cluster.addresses[BYSTANDER]);
    is_applied_for_good(nodes, payment["id"].as_str().unwrap());
    agree(nodes);
    for status in nodes.iter().map(|node| node.status()) {
        assert!(status["caught_up"] == true && status["uncounted_checkpoint"].is_null(), "{status}");
    }
}

fn blocks(node: &Process) -> u64 {
    node.status()["blocks"].as_u64().unwrap()
}

/// A claim of a send that nobody has signed.
fn invented(cheat: &Cheat) -> Body {
    Body::Receive { source: BlockId { seq: 99, hash: Hash([7; 32]), ..cheat.head } }
}

/// Gives a node a branch that is dead from the start and ends in two colliding rivals, and offers it one that follows
/// a made-up block. Then the cheat claims the higher rival and an invented send, and pays. Returns that payment.
fn plant_dead_twins(cheat: &Cheat, node: &Process) -> String {
    let me = cheat.head.account;
    let (stem, dead) = cheat.sign(&cheat.open(), vec![send(me, 1, 0); 2]);
    let [(_, low), (source, high)] = cheat.colliding(&stem, |n| send(me, 1, n));
    let (_, rootless) = cheat.sign(&BlockId { hash: Hash([7; 32]), ..cheat.head }, vec![send(me, 1, 0)]);
    let (paid, claims) = cheat.sign(&cheat.head, vec![Body::Receive { source }, invented(cheat), send(me, 1, 0)]);
    cheat.tell(node, &Message::Keep(rootless));
    cheat.give(node, [dead, low, high, claims]);
    paid.to_string()
}

/// Gives a node two long branches, each with one signature at its end, in messages that the cheat may `tamper` with.
/// One is dead, and the cheat claims its last block. The first block of the other pays the mule, who has already
/// claimed that and an invented send, and has spent it. Returns that payment.
fn plant_long_branches(cluster: &Cluster, node: &Process, tamper: fn(Message) -> Option<Message>) -> String {
    let (mut cheat, mule) = (Cheat::new(cluster, CHEAT), Cheat::new(cluster, MULE));
    let (me, wage) = (cheat.head.account, send(mule.head.account, GRANT, 0));
    let claim = Body::Receive { source: cheat.id(&cheat.head, &wage) };
    let (paid, run) =
        mule.sign(&mule.head, vec![invented(&mule), claim, send(cluster.addresses[2], 2 * GRANT, minute())]);
    mule.give(node, [run]);
    let (source, dead) = cheat.sign(&cheat.open(), vec![send(me, 1, 0); 2 * LONG]);
    let (_, live) =
        cheat.sign(&cheat.head, [vec![wage, Body::Receive { source }], vec![send(me, 1, 0); LONG]].concat());
    let due = blocks(node) + (dead.bodies.len() + live.bodies.len()) as u64;
    [dead, live].iter().for_each(|run| cheat.hold(run));
    cheat.synchronise(node, tamper, || blocks(node) >= due);
    paid.to_string()
}

#[test]
fn halt_blocks_told_only_to_the_ledger_stop_no_other_node() {
    let cluster = cluster();
    let [ledger, gateway, phone] = mainland(&cluster);
    let paid = plant_dead_twins(&Cheat::new(&cluster, CHEAT), &ledger);
    is_applied_for_good(&[&ledger, &gateway, &phone], &paid);
    finality_goes_on(&cluster, &phone, &[&ledger, &gateway, &phone]);

    drop((ledger, gateway, phone));
    let (ledger, gateway, fresh) = (cluster.start(0, &[]), cluster.start(1, &[0]), cluster.start(3, &[0]));
    finality_goes_on(&cluster, &fresh, &[&ledger, &gateway, &fresh]);
}

/// The last four bytes of the dead blocks' hashes add up to zero, and nothing else tells the two sides apart.
#[test]
fn checksum_dead_blocks_whose_hashes_cancel_still_reach_every_node() {
    let cluster = cluster();
    let [ledger, gateway, phone] = mainland(&cluster);
    let (far_gateway, far) = (cluster.start(3, &[0]), cluster.start(4, &[3]));
    settle(&[&far_gateway, &far]);
    drop(far_gateway);

    let (cheat, mut seen) = (Cheat::new(&cluster, CHEAT), BTreeMap::new());
    let rival = |n| send(cheat.head.account, 1, n);
    let cancels = |n| {
        let tail = u32::from_le_bytes(*cheat.id(&cheat.open(), &rival(n)).hash.0.last_chunk()?);
        seen.insert(tail, n);
        Some([*seen.get(&tail.wrapping_neg())?, n])
    };
    cheat.give(&gateway, (0..).find_map(cancels).unwrap().map(|n| cheat.sign(&cheat.open(), vec![rival(n)]).1));
    agree(&[&ledger, &gateway, &phone]);

    let far_gateway = cluster.start(3, &[0]);
    agree(&[&ledger, &far_gateway, &far]);
    assert_eq!(far.get(&format!("accounts/{}", cheat.head.account)).1["forked"], true);
    finality_goes_on(&cluster, &far, &[&ledger, &gateway, &phone, &far_gateway, &far]);
}

#[test]
fn away_nodes_that_missed_a_long_branch_catch_up() {
    let cluster = cluster();
    let [ledger, gateway, phone] = mainland(&cluster);
    let paid = plant_long_branches(&cluster, &phone, Some);
    is_applied_for_good(&[&ledger, &gateway, &phone], &paid);
    agree(&[&ledger, &gateway, &phone]);

    // A packed bundle is kept for a day, which this stands in for.
    let bundles = [&ledger, &gateway, &phone].map(|node| node.data.join("bundles"));
    drop((ledger, gateway, phone));
    bundles.iter().for_each(|folder| _ = std::fs::remove_dir_all(folder));
    let (ledger, gateway, phone) = (cluster.start(0, &[]), cluster.start(1, &[0]), cluster.start(2, &[1]));
    let (late, late_gateway) = (cluster.start(3, &[1, 2]), cluster.start(4, &[0]));
    finality_goes_on(&cluster, &late, &[&ledger, &gateway, &phone, &late, &late_gateway]);
}

#[test]
fn remote_a_long_branch_at_one_phone_does_not_stop_another_valley() {
    let cluster = cluster();
    let [ledger, gateway, phone] = mainland(&cluster);
    let (far_gateway, far) = (cluster.start(3, &[0]), cluster.start(4, &[3]));
    settle(&[&far_gateway, &far]);
    // The cheat aborts every session, so the phone has to ask for both branches by the ids that waiting receives name.
    let paid = plant_long_branches(&cluster, &phone, |message| match message {
        Message::Session(session::Message::Frame(id, _)) => {
            Some(Message::Session(session::Message::Frame(id, Frame::Abort)))
        }
        Message::Session(session::Message::Status(_)) | Message::Gossip(_) => Some(message),
        _ => None,
    });
    is_applied_for_good(&[&far_gateway, &far], &paid);
    finality_goes_on(&cluster, &far, &[&ledger, &gateway, &phone, &far_gateway, &far]);
}

#[test]
fn walk_a_valley_that_holds_the_colliding_rival_of_an_anchored_block_catches_up() {
    let cluster = cluster();
    let [ledger, gateway, phone] = mainland(&cluster);
    let (hill, top) = (cluster.start(3, &[]), cluster.start(4, &[3]));
    let cheat = Cheat::new(&cluster, CHEAT);
    let [(_, low), (source, high)] = cheat.colliding(&cheat.head, |n| send(cheat.head.account, GRANT, n));
    let (paid, spent) = cheat
        .sign(&source, vec![invented(&cheat), Body::Receive { source }, send(cluster.addresses[BYSTANDER], GRANT, 0)]);
    cheat.give(&hill, [low]);
    agree(&[&hill, &top]);
    cheat.give(&phone, [high, spent]);
    is_applied_for_good(&[&ledger, &gateway, &phone], &paid.to_string());

    drop(hill);
    let hill = cluster.start(3, &[1]);
    is_applied_for_good(&[&hill, &top], &paid.to_string());
    finality_goes_on(&cluster, &hill, &[&ledger, &gateway, &phone, &hill, &top]);
}

/// A stall is paid with money from a send whose colliding rival is all that her gateway has. The payer's chain also
/// claims a send that does not exist. Whatever she calls applied, the ledger must come to pay her.
fn freeze(payer: usize) {
    let cluster = cluster();
    let (gateway, stall) = (cluster.start(1, &[0]), cluster.start(2, &[]));
    let (cheat, payer) = (Cheat::new(&cluster, CHEAT), Cheat::new(&cluster, payer));
    let [(source, low), (_, high)] = cheat.colliding(&cheat.head, |n| send(payer.head.account, GRANT, n));
    let (prev, cents) = if payer.head == cheat.head { (source, GRANT) } else { (payer.head, 2 * GRANT) };
    let bodies = vec![invented(&payer), Body::Receive { source }, send(cluster.addresses[2], cents, minute())];
    let (paid, payment) = payer.sign(&prev, bodies);
    cheat.give(&gateway, [high]);
    cheat.give(&stall, [low]);
    payer.give(&stall, [payment]);
    assert_eq!(stall.get(&format!("payments/{paid}")).1["verdict"], "applied");

    drop(gateway);
    let gateway = cluster.start(1, &[0, 2]);
    agree(&[&gateway, &stall]);
    let ledger = cluster.start(0, &[]);
    is_applied_for_good(&[&ledger, &gateway, &stall], &paid.to_string());
    finality_goes_on(&cluster, &stall, &[&ledger, &gateway, &stall]);
    let hers = format!("accounts/{}", cluster.addresses[2]);
    eventually("the ledger pays her", || ledger.get(&hers).1["final_balance"] == GRANT + cents - 1);
}

#[test]
fn freeze_a_stall_can_pass_on_a_cheat_s_payment() {
    freeze(CHEAT);
}

#[test]
fn freeze_mule_a_stall_can_pass_on_his_accomplice_s_payment() {
    freeze(MULE);
}

/// Look-ups were once linear in these payees, and no node had taken them all in after four minutes.
#[test]
fn crowd_payees_whose_addresses_start_alike_hold_nobody_up() {
    let cluster = cluster();
    let [ledger, gateway, phone] = mainland(&cluster);
    let (cheat, victim) = (Cheat::new(&cluster, CHEAT), cluster.addresses[BYSTANDER]);
    let payee = |n: u32| {
        let mut address: Address = victim;
        address.0[8..12].copy_from_slice(&n.to_le_bytes());
        send(address, 1 << 40, 0)
    };
    let mut head = cheat.head;
    let sign = |page: u32| -> Run {
        let run;
        (head, run) = cheat.sign(&head, (4096 * page..4096 * (page + 1)).map(payee).collect());
        run
    };
    cheat.give(&phone, (0..30).map(sign));
    let rumour = |salt| (Name::short(&BlockId { account: victim, ..head }, salt as u8), 0);
    cheat.tell(&gateway, &Message::Gossip(gossip::Message::Have((0..8192).map(rumour).collect())));
    finality_goes_on(&cluster, &phone, &[&ledger, &gateway, &phone]);
}

/// The cheat's winning block claims the end of a long chain that began with a claim of his losing one.
#[test]
fn knot_a_winner_that_depends_on_its_own_rival_settles() {
    let cluster = cluster();
    let gateway = cluster.start(1, &[0]);
    let (cheat, mule) = (Cheat::new(&cluster, CHEAT), Cheat::new(&cluster, MULE));
    let mut rivals = (0..).map(|n| cheat.sign(&cheat.head, vec![send(mule.head.account, GRANT, n)]));
    let (source, loser) = rivals.find(|(id, _)| id.hash.0[..2] == [255; 2]).unwrap();
    cheat.give(&gateway, [loser]);
    let (mut head, claim) = mule.sign(&mule.head, vec![Body::Receive { source }]);
    let sign = |_| {
        let run;
        (head, run) = mule.sign(&head, vec![send(cheat.head.account, 1, 0); 4096]);
        run
    };
    mule.give(&gateway, [claim].into_iter().chain((0..11).map(sign)));
    let bodies = vec![Body::Receive { source: head }, invented(&cheat), send(mule.head.account, 1, 0)];
    let (paid, winner) = cheat.sign(&cheat.head, bodies);
    cheat.give(&gateway, [winner]);

    let ledger = cluster.start(0, &[]);
    is_applied_for_good(&[&ledger, &gateway], &paid.to_string());
    finality_goes_on(&cluster, &gateway, &[&ledger, &gateway]);
}

#[test]
fn books_with_dead_and_invented_sources_pass_the_audit_and_restore_the_ledger() {
    let cluster = cluster();
    let [ledger, gateway, phone] = mainland(&cluster);
    let paid = plant_dead_twins(&Cheat::new(&cluster, CHEAT), &gateway);
    is_applied_for_good(&[&ledger, &gateway], &paid);
    cluster.command(&["export", "out", "--network", "network.json", "--data", "ledger"]);
    cluster.command(&["audit", "out", "--network", "network.json"]);

    let log = ledger.data.join("blocks.log");
    drop((ledger, gateway));
    std::fs::remove_file(log).unwrap();
    let ledger = cluster.start(0, &[]);
    is_applied_for_good(&[&ledger], &paid);
    let gateway = cluster.start(1, &[0]);
    finality_goes_on(&cluster, &phone, &[&ledger, &gateway, &phone]);
}

/// A cheat can show a node a true checkpoint, and keep back a block that it names.
#[test]
fn a_checkpoint_that_cannot_be_counted_shows_in_the_status_the_metrics_and_the_log() {
    let cluster = cluster();
    let (phone, neighbour) = (cluster.start(1, &[]), cluster.start(2, &[1]));
    let (cheat, ledger) = (Cheat::new(&cluster, CHEAT), cluster.member(0));
    let (head, withheld) = cheat.sign(&cheat.head, vec![send(cheat.head.account, 1, 0)]);
    let checkpoint = Checkpoint::sign(&ledger.network, &ledger.identity.key, 1, Hash::default(), vec![head]);
    cheat.tell(&phone, &Message::Gossip(gossip::Message::Checkpoints(vec![checkpoint])));
    eventually("it is reported", || phone.status()["uncounted_checkpoint"] == 1);
    assert_eq!(phone.status()["caught_up"], false);
    assert!(
        phone.metrics().contains("kestrel_uncounted_checkpoint 1\n")
            && phone.metrics().contains("kestrel_caught_up 0\n")
    );
    assert!(phone.log().contains("cannot be counted"));

    cheat.give(&neighbour, [withheld]);
    eventually("both count it", || [&phone, &neighbour].iter().all(|node| node.status()["checkpoint"] == 1));
    assert!(phone.status()["uncounted_checkpoint"].is_null() && phone.status()["caught_up"] == true);
}
