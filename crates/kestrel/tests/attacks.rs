//! Enrolled keys try to stop finality on real processes. `journal/attacks.md` says what each attack once did.

use std::collections::BTreeMap;

use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Instant;

use kestrel_adversary::cheat::{Cheat, keep, minute, send};
use kestrel_adversary::cluster::{Cluster, GRANT, Process, agree, eventually, settle};
use kestrel_adversary::drip::Drip;
use kestrel_lattice::{Address, Aggregate, BlockId, Body, Checkpoint, Hash, Proof};
use kestrel_light::{Item, Message as Light, Query, Question, Request, Want, WatchRequest};
use kestrel_node::Message;
use kestrel_proof::{Evidence, StateRoot};
use kestrel_sync::Run;
use kestrel_sync::gossip::{self, Name};
use kestrel_sync::session::{self, Frame};
use kestrel_sync::transfer::Sketch;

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
    let (orphan, rootless) = cheat.sign(&BlockId { hash: Hash([7; 32]), ..cheat.head }, vec![send(me, 1, 0)]);
    let (paid, claims) = cheat.sign(&cheat.head, vec![Body::Receive { source }, invented(cheat), send(me, 1, 0)]);
    cheat.tell(node, &keep(orphan, Evidence::of_run(rootless)));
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

/// Two dead blocks, the last four bytes of whose hashes add up to zero. Each amount gives another pair.
fn cancelling_pair(cheat: &Cheat, cents: u64) -> [Run; 2] {
    let rival = |minute| send(cheat.head.account, cents, minute);
    let mut seen = BTreeMap::new();
    let cancels = |minute| {
        let tail = u32::from_le_bytes(*cheat.id(&cheat.open(), &rival(minute)).hash.0.last_chunk()?);
        let other = seen.get(&tail.wrapping_neg()).copied();
        seen.insert(tail, minute);
        Some([other?, minute])
    };
    (0..).find_map(cancels).unwrap().map(|minute| cheat.sign(&cheat.open(), vec![rival(minute)]).1)
}

/// Each side is given a different pair of dead blocks that cancel. The sides then have the same checkpoint, digest and
/// number of blocks, so only the full sum of the dead blocks' hashes shows the new uplink that it needs a session.
#[test]
fn checksum_dead_blocks_whose_hashes_cancel_still_reach_every_node() {
    let cluster = cluster();
    let [ledger, gateway, phone] = mainland(&cluster);
    let (far_gateway, far) = (cluster.start(3, &[0]), cluster.start(4, &[3]));
    settle(&[&far_gateway, &far]);
    agree(&[&ledger, &far_gateway, &far]);
    drop(far_gateway);
    let cut_off = cluster.start(3, &[]);

    let (cheat, before) = (Cheat::new(&cluster, CHEAT), blocks(&ledger));
    cheat.give(&gateway, cancelling_pair(&cheat, 1));
    cheat.give(&cut_off, cancelling_pair(&cheat, 2));
    let both_sides = [&ledger, &gateway, &phone, &cut_off, &far];
    eventually("each side has its own pair", || both_sides.iter().all(|node| blocks(node) == before + 2));
    agree(&both_sides);
    drop(cut_off);

    let far_gateway = cluster.start(3, &[0]);
    let all = [&ledger, &gateway, &phone, &far_gateway, &far];
    eventually("every node has both pairs", || all.iter().all(|node| blocks(node) == before + 4));
    for node in all {
        assert_eq!(node.account(&cheat.head.account)["forked"], true);
    }
    finality_goes_on(&cluster, &far, &all);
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
    let (gateway, stall) = (cluster.start(1, &[0]), cluster.start_compared(2, ""));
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
    let (head, runs) = cheat.sign_pages(&cheat.head, (0..30 * 4096).map(payee).collect());
    cheat.give(&phone, runs);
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
    let chain = [vec![Body::Receive { source }], vec![send(cheat.head.account, 1, 0); 11 * 4096]];
    let (head, runs) = mule.sign_pages(&mule.head, chain.concat());
    mule.give(&gateway, runs);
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

/// The branch is longer than a segment of a bundle may be, and all its signatures are on side branches of one block.
/// Only the agency may have so many losers.
#[test]
fn stubs_a_long_dead_branch_with_no_signature_of_its_own_keeps_no_new_node_out() {
    let cluster = cluster();
    stubs(&cluster, &Cheat::agency(&cluster), true);
}

#[test]
fn stubs_nor_does_one_that_wins() {
    let cluster = cluster();
    stubs(&cluster, &Cheat::new(&cluster, CHEAT), false);
}

fn stubs(cluster: &Cluster, cheat: &Cheat, is_dead: bool) {
    let (neighbour, gateway) = (cluster.start(2, &[]), cluster.start(1, &[2]));
    eventually("it has caught up", || gateway.status()["may_sign"] == true);
    drop(neighbour);
    let (mule, me, mut trunk) = (Cheat::new(cluster, MULE), cheat.head.account, cheat.head);
    let first = cheat.id(&trunk, &send(me, 1, 0));
    let rival = (0..).map(|n| send(me, 2, n)).find(|it| (cheat.id(&trunk, it).hash < first.hash) == is_dead);
    cheat.give(&gateway, [cheat.sign(&trunk, Vec::from_iter(rival)).1]);
    let sign = |_| {
        let (start, mut bodies) = (trunk, vec![send(me, 1, 0); 4095]);
        trunk = bodies.iter().fold(start, |at, body| cheat.id(&at, body));
        let next = cheat.id(&trunk, &bodies[0]);
        bodies.extend((1..).map(|n| send(me, 1, n)).find(|stub| cheat.id(&trunk, stub).hash > next.hash));
        let (stub, run) = cheat.sign(&start, bodies);
        Message::Gossip(gossip::Message::Runs(vec![(Name::Whole(stub), gossip::Answer::Full(run))]))
    };
    let messages: Vec<Message> = (0..=Run::LONGEST_STRETCH / 4095).map(sign).collect();
    for batch in messages.chunks(8) {
        let due = blocks(&gateway) + 4096 * batch.len() as u64;
        mule.say(&gateway, batch, || blocks(&gateway) >= due);
    }

    let newcomer = cluster.start(3, &[1]);
    agree(&[&gateway, &newcomer]);
    eventually("it may sign", || newcomer.status()["may_sign"] == true);
}

/// The ledger forces one send a checkpoint, and a proven cheat's are all overdue at once.
#[test]
fn queue_a_cheat_s_waiting_sends_do_not_hold_up_one_that_the_agency_forces() {
    let cluster = cluster();
    let [ledger, gateway, phone] = mainland(&cluster);
    let (cheat, mule) = (Cheat::new(&cluster, CHEAT), Cheat::new(&cluster, MULE));
    let uncovered = send(cluster.addresses[BYSTANDER], 2 * GRANT, 0);
    let bodies = [vec![invented(&cheat); 2], vec![uncovered.clone(); 4000]].concat();
    cheat.give(&ledger, cheat.sign_pages(&cheat.head, bodies).1);
    let (id, run) = mule.sign(&mule.head, vec![invented(&mule), uncovered]);
    mule.give(&ledger, [run]);
    cluster.command(&["settlement", "force", &id.to_string(), "--data", "ledger"]);
    eventually("it is forced", || ledger.get(&format!("payments/{id}")).1["final"] == true);
    finality_goes_on(&cluster, &phone, &[&ledger, &gateway, &phone]);
}

/// Runs `attack`, with a rumour of the bundle, while a cheat sends the ledger a byte of it a second until `paid` is final.
fn while_dripping(cluster: &Cluster, ledger: &Process, sketch: Sketch, paid: BlockId, attack: impl FnOnce(Message)) {
    let (mut drip, sent) = (Drip::new(&cluster.member(CHEAT), sketch), AtomicU32::new(0));
    let rumour = drip.rumour();
    std::thread::scope(|scope| {
        scope.spawn(|| {
            let tamper = |due| {
                sent.store(drip.sent(), Ordering::Relaxed);
                drip.tamper(due)
            };
            let is_settled = || ledger.get(&format!("payments/{paid}")).1["final"] == true;
            Cheat::new(cluster, CHEAT).converse(ledger, tamper, is_settled);
        });
        eventually("it is ahead of any other bundle", || sent.load(Ordering::Relaxed) > 8);
        attack(rumour);
    });
}

/// The bundle's sketch is empty, so the gateway tells the ledger that it holds those blocks, and the ledger pauses it.
#[test]
fn drip_a_false_bundle_that_never_ends_does_not_cut_the_ledger_off() {
    let cluster = cluster();
    let [ledger, gateway, phone] = mainland(&cluster);
    let (mule, payer) = (Cheat::new(&cluster, MULE), Cheat::new(&cluster, BYSTANDER));
    let (paid, payment) = payer.sign(&payer.head, vec![send(cluster.addresses[2], 1, minute())]);
    while_dripping(&cluster, &ledger, Sketch::default(), paid, |rumour| {
        let began = Instant::now();
        mule.say(&gateway, &[rumour], || began.elapsed().as_secs() >= 5);
        payer.give(&phone, [payment]);
        is_applied_for_good(&[&ledger, &gateway, &phone], &paid.to_string());
    });
}

/// The cheat copies the sketch of a gateway's backlog, so that the gateway's own bundle waits for his.
#[test]
fn drip_nor_does_it_keep_a_backlog_out() {
    let cluster = cluster();
    let (ledger, neighbour) = (cluster.start(0, &[]), cluster.start(2, &[0]));
    settle(&[&ledger, &neighbour]);
    drop(neighbour);
    let (gateway, mut mule) = (cluster.start(1, &[]), Cheat::new(&cluster, MULE));
    let payment = |n: usize| send(cluster.addresses[n * n % 139], 1, (n * n * n) as u32);
    let (paid, backlog) = mule.sign(&mule.head, (0..LONG).map(payment).collect());
    mule.hold(&backlog);
    mule.synchronise(&gateway, Some, || gateway.get(&format!("payments/{paid}")).0 == 200);
    drop(gateway);

    while_dripping(&cluster, &ledger, mule.sketch(), paid, |_| {
        is_applied_for_good(&[&ledger, &cluster.start(1, &[0])], &paid.to_string())
    });
}

/// The cheat puts the highest number there can be in each field of a light wallet's requests. A sum once overflowed so.
#[test]
fn future_requests_with_the_last_possible_numbers_crash_no_node() {
    let cluster = cluster();
    let [ledger, gateway, phone] = mainland(&cluster);
    let (cheat, member) = (Cheat::new(&cluster, CHEAT), cluster.member(CHEAT));
    let ids = [cheat.open(), cheat.head, BlockId { seq: u32::MAX, ..cheat.head }];
    let items = |id| [Item::Payment(id), Item::Tail(id, u16::MAX), Item::Leaf(id), Item::Chain(id)];
    let root = StateRoot::sign(&member.network, &member.identity.key, u64::MAX, Hash::MAX, u32::MAX);
    for node in [&ledger, &gateway] {
        let mut wire = cheat.wire(node);
        wire.send(Light::Root(root));
        for known in ids.map(Some) {
            let wants = Vec::from_iter(ids.into_iter().flat_map(items).map(|item| Want { item, known }));
            for want in &wants {
                wire.send(Light::Want(*want));
                wire.wait_for(|it| matches!(it, Message::Light(Light::Supply(..))).then_some(())).unwrap();
            }
            let (asker, leaf, blocks) = (cheat.head.account, Some(Hash::MAX), ids.to_vec());
            let requests = [
                Request::Watch(WatchRequest { leaf, blocks, wants, ..WatchRequest::default() }),
                Request::Check { blocks: ids.to_vec(), payees: vec![asker] },
                Request::Head { held: known, is_chain_lost: false },
                Request::Head { held: known, is_chain_lost: true },
            ];
            for (label, request) in (0..=u32::MAX).rev().zip(requests) {
                let question = Question { challenge: [0; 16], asker, request };
                let query = Query::sign(&member.network, &member.identity.key, question, Evidence::default());
                wire.send(Light::Query { label, hops_left: u8::MAX, query: query.into() });
                wire.wait_for(|it| matches!(&it, Message::Light(Light::Report(to, _)) if *to == label).then_some(()))
                    .unwrap();
            }
        }
    }
    finality_goes_on(&cluster, &phone, &[&ledger, &gateway, &phone]);
}

/// Each block has an aggregate signature of its own. The ledger once checked 2,000 in one turn of its only thread.
#[test]
fn pairings_one_message_of_a_light_wallet_is_checked_only_if_an_honest_one_could_be_as_dear() {
    let cluster = cluster();
    let [ledger, gateway, phone] = mainland(&cluster);
    // The second message is small enough in bytes. The third shows that the others are refused for their size alone.
    for (account, count, taken) in [(CHEAT, 2000, 0), (MULE, 600, 0), (13, 20, 20)] {
        let (cheat, key) = (Cheat::new(&cluster, account), cluster.member(account).identity.key);
        let mut head = cheat.head;
        let sign = |_| {
            let run;
            (head, run) = cheat.sign(&head, vec![send(head.account, 1, 0)]);
            let aggregate = Aggregate { heads: vec![head], sum: key.sign_block(&head).bls.unwrap() };
            Run { proof: Some(Proof::Aggregated(aggregate)), ..run }
        };
        let (evidence, before) = (cheat.bare((0..count).map(sign)), blocks(&ledger));
        cheat.wire(&ledger).keep(head, evidence);
        assert_eq!(blocks(&ledger) - before, taken);
    }
    finality_goes_on(&cluster, &phone, &[&ledger, &gateway, &phone]);
}
