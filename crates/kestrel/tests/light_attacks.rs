//! Enrolled keys attack light wallets, and the nodes that serve them, on real processes. `journal/light-audit.md` says
//! what each attack once did.
#![allow(clippy::unwrap_used)]

use std::time::Instant;

use kestrel_adversary::cheat::{Cheat, as_light_wallet, minute, send};
use kestrel_adversary::cluster::{Cluster, GRANT, Process, eventually, settle};
use kestrel_lattice::{Aggregate, BlockId, Body, Hash, Proof};
use kestrel_light::{Hello, Interest, Position, Purpose};
use kestrel_node::Message;
use kestrel_proof::{Base, Evidence, RunProof};
use kestrel_sync::Run;
use serde_json::Value;

const STALL: usize = 2;
/// Accounts that no node runs.
const CHEAT: usize = 10;
const MULE: usize = 11;
const BYSTANDER: usize = 12;
/// More blocks than a full node shows to link a fork to a leaf.
const DEEP: usize = 300;

fn cluster() -> Cluster {
    Cluster::new(env!("CARGO_BIN_EXE_kestrel").as_ref())
}

fn light(cluster: &Cluster, node: usize, dials: &[usize]) -> Process {
    cluster.start_with(node, dials, "--light")
}

/// The ledger and gateway 1, with the shared history final.
fn mainland(cluster: &Cluster) -> [Process; 2] {
    let nodes = [cluster.start(0, &[]), cluster.start(1, &[0])];
    settle(&nodes.each_ref());
    nodes
}

/// Lets these light wallets get their accounts from gateway 1, and stops them.
fn restore(cluster: &Cluster, nodes: impl IntoIterator<Item = usize>) {
    for wallet in Vec::from_iter(nodes.into_iter().map(|node| light(cluster, node, &[1]))) {
        eventually("it may sign", || wallet.status()["may_sign"] == true);
    }
}

fn payment(node: &Process, id: impl std::fmt::Display) -> Value {
    node.get(&format!("payments/{id}")).1
}

fn blocks(node: &Process) -> u64 {
    node.status()["blocks"].as_u64().unwrap()
}

/// An account's `open` and some of its runs, with no word of where its money came from.
fn bare(cluster: &Cluster, account: usize, runs: impl IntoIterator<Item = Run>) -> Evidence {
    let convert = |run: Run| {
        let Some(Proof::Signed(signed)) = run.proof else { panic!("the run is not signed") };
        let after = BlockId { account: run.account, seq: run.seq - 1, hash: run.prev };
        kestrel_proof::Run { after, bodies: run.bodies, proof: Some(RunProof::Signed(signed)) }
    };
    let open = Base::Open(cluster.member(account).identity.enrolment.unwrap().into());
    Evidence { roots: Vec::new(), bases: vec![open], runs: runs.into_iter().map(convert).collect() }
}

fn push(cheat: &Cheat, node: &Process, evidence: Evidence) {
    cheat.show(node, &as_light_wallet(Purpose::Owners, evidence, Vec::new()));
}

/// The cheat signs a payment, and shows it to a light wallet with its proof of funds.
fn pay(cheat: &mut Cheat, node: &Process, body: Body) -> BlockId {
    let (id, run) = cheat.sign(&cheat.head, vec![body]);
    cheat.hold(&run);
    cheat.show(node, &as_light_wallet(Purpose::Keep(id), cheat.prove(&id), Vec::new()));
    id
}

/// The cheat spends his whole grant, and that becomes final. Then the ledger goes out of reach. Returns the gateway,
/// and his anchored head.
fn spend_the_grant(cluster: &Cluster, cheat: &Cheat) -> (Process, BlockId) {
    let [ledger, gateway] = mainland(cluster);
    let to = cluster.addresses[BYSTANDER];
    let (head, run) =
        cheat.sign(&cheat.head, [vec![send(to, 1, 0); DEEP], vec![send(to, GRANT - DEEP as u64, 0)]].concat());
    cheat.give(&gateway, [run]);
    settle(&[&ledger, &gateway]);
    restore(cluster, [STALL]);
    (gateway, head)
}

/// A payment of the whole grant that beats, by its hash, the first block of [`spend_the_grant`].
fn replayed(cluster: &Cluster, cheat: &Cheat, to: usize) -> Body {
    let mut rivals = (minute()..).map(|n| send(cluster.addresses[to], GRANT, n));
    rivals.find(|body| cheat.id(&cheat.head, body).hash.0[..2] == [0; 2]).unwrap()
}

#[test]
fn replay_an_old_state_passes_while_she_is_cut_off_and_is_refused_by_a_full_node() {
    let cluster = cluster();
    let mut cheat = Cheat::new(&cluster, CHEAT);
    let (_gateway, _) = spend_the_grant(&cluster, &cheat);
    let (stall, body) = (light(&cluster, STALL, &[]), replayed(&cluster, &cheat, STALL));
    let id = pay(&mut cheat, &stall, body);
    let seen = payment(&stall, id);
    assert!(seen["verdict"] == "applied" && seen["final"] == false, "{seen}");

    drop(stall);
    let stall = light(&cluster, STALL, &[1]);
    eventually("it has lost", || payment(&stall, id)["verdict"] == "lost");
    assert_eq!(stall.get(&format!("accounts/{}", cluster.addresses[STALL])).1["balance"], GRANT);
}

/// The stall once went on calling this applied, though her gateway had proved all that it could.
#[test]
fn mule_an_old_state_replayed_to_an_accomplice_is_refused_too() {
    let cluster = cluster();
    let (cheat, mut mule) = (Cheat::new(&cluster, CHEAT), Cheat::new(&cluster, MULE));
    let (gateway, _) = spend_the_grant(&cluster, &cheat);
    let (source, dead) = cheat.sign(&cheat.head, vec![replayed(&cluster, &cheat, MULE)]);
    let (id, run) =
        mule.sign(&mule.head, vec![Body::Receive { source }, send(cluster.addresses[STALL], 2 * GRANT, minute())]);
    [&dead, &run].into_iter().for_each(|run| mule.hold(run));
    let stall = light(&cluster, STALL, &[1]);
    push(&mule, &stall, mule.prove(&id));
    eventually("the gateway rejects it", || payment(&gateway, id)["verdict"] == "unfunded");
    eventually("so does she", || payment(&stall, id)["verdict"] == "unfunded");
}

/// His leaf hides that he has claimed his grant before, and an old proof of the grant does the rest.
#[test]
fn again_a_second_claim_of_an_old_payment_is_refused_with_a_full_node_in_reach() {
    let cluster = cluster();
    let cheat = Cheat::new(&cluster, CHEAT);
    let (gateway, head) = spend_the_grant(&cluster, &cheat);
    let bodies = vec![Body::Receive { source: cheat.grant() }, send(cluster.addresses[STALL], GRANT, minute())];
    let (id, run) = cheat.sign(&head, bodies);
    let stall = light(&cluster, STALL, &[1]);
    push(&cheat, &stall, cheat.prove(&cheat.grant()));
    cheat.give(&gateway, [run]);
    assert_eq!(payment(&gateway, id)["verdict"], "unfunded");
    eventually("she has judged it", || payment(&stall, id)["verdict"].as_str().is_some_and(|it| it != "waiting"));
    assert_eq!(payment(&stall, id)["verdict"], "unfunded");
}

/// The cheat signs only the far end of each branch, so the proof of his fork is long. It once went to nobody.
#[test]
fn padded_a_long_proof_of_a_fork_reaches_every_light_wallet() {
    let cluster = cluster();
    let [ledger, gateway] = mainland(&cluster);
    drop(ledger);
    let row = [light(&cluster, 2, &[1]), light(&cluster, 3, &[2]), light(&cluster, 4, &[3])];
    for (account, length) in [(MULE, 1), (CHEAT, 1000)] {
        let cheat = Cheat::new(&cluster, account);
        let branch = |n| cheat.sign(&cheat.head, vec![send(cluster.addresses[BYSTANDER], 1, n); length]).1;
        cheat.give(&gateway, [0, 1].map(branch));
    }
    eventually("all know both cheats", || row.iter().all(|wallet| wallet.status()["light"]["cheats"] == 2));
}

/// A key that says it is a full node shows a stall one false proof after another.
#[test]
fn liar_no_forged_or_circular_proof_is_believed() {
    let cluster = cluster();
    let _mainland = mainland(&cluster);
    let stall = light(&cluster, STALL, &[1]);
    let (me, mule) = (cluster.addresses[STALL], Cheat::new(&cluster, MULE));
    for (account, lie) in (13..).zip(0..4) {
        let mut liar = Cheat::new(&cluster, account);
        let (id, run) = liar.sign(&liar.head, vec![send(me, GRANT, minute())]);
        liar.hold(&run);
        let mut evidence = liar.prove(&id);
        let own = evidence.runs.iter().position(|run| run.after.account == id.account).unwrap();
        match lie {
            0 => evidence.runs[own].proof = evidence.runs[1 - own].proof.clone(),
            1 => evidence.runs[own].proof = None,
            2 => evidence.runs[own].bodies[0] = Body::Mint { amount: GRANT.try_into().unwrap() },
            _ => evidence.runs[1 - own].bodies.push(send(id.account, GRANT, 0)),
        }
        let hello = Hello { is_light: false, distance: Some(0), salt: 0, cheats: [0; 16] };
        let [_, update] = as_light_wallet(Purpose::Payments(true), evidence, Vec::new());
        let heard = || stall.status()["heard_bytes"]["light"].as_u64().unwrap_or(0);
        let due = heard() + update.encode().len() as u64;
        liar.say(&stall, &[Message::Light(kestrel_light::Message::Hello(hello)), update], || heard() >= due);
        assert_eq!(stall.get(&format!("payments/{id}")).0, 404, "lie {lie}");
    }

    // Two keys pass one sum back and forth, each claiming it before it is sent. Hashes leave one end of that open.
    let cheat = Cheat::new(&cluster, CHEAT);
    let promised = BlockId { seq: mule.head.seq + 2, hash: Hash([7; 32]), ..mule.head };
    let (source, there) =
        cheat.sign(&cheat.head, vec![Body::Receive { source: promised }, send(mule.head.account, 9 * GRANT, 0)]);
    let bodies = vec![Body::Receive { source }, send(cheat.head.account, 9 * GRANT, 0), send(me, GRANT, minute())];
    let (id, back) = mule.sign(&mule.head, bodies);
    push(&cheat, &stall, bare(&cluster, CHEAT, [there]));
    push(&mule, &stall, bare(&cluster, MULE, [back]));
    eventually("she has heard of it", || payment(&stall, id)["verdict"].is_string());
    assert_ne!(payment(&stall, id)["verdict"], "applied");
}

/// Each of these messages once held a light wallet's only thread for minutes, or for many seconds.
#[test]
fn endless_proofs_and_positions_do_not_stall_a_light_wallet() {
    let cluster = cluster();
    let (stall, me) = (light(&cluster, STALL, &[]), cluster.addresses[STALL]);
    let timed = |what: &str, cheat: &Cheat, evidence, positions| {
        let began = Instant::now();
        cheat.show(&stall, &as_light_wallet(Purpose::Owners, evidence, positions));
        println!("{what}: {:?}", began.elapsed());
    };

    let cheat = Cheat::new(&cluster, CHEAT);
    let claims = [vec![Body::Receive { source: cheat.grant() }; 58_000], vec![send(me, 2 * GRANT, minute())]];
    let (id, run) = cheat.sign(&cheat.open(), claims.concat());
    timed("claims", &cheat, bare(&cluster, CHEAT, [run]), Vec::new());
    assert_ne!(payment(&stall, id)["verdict"], "applied");

    let (signer, key) = (Cheat::new(&cluster, 13), cluster.member(13).identity.key);
    let (after, body) = (signer.head, send(me, 1, 0));
    let head = signer.id(&after, &body);
    let aggregate = Aggregate { heads: vec![head], sum: key.sign_block(&head).bls.unwrap() };
    let proof = Some(RunProof::Aggregated(aggregate, vec![key.public()]));
    let runs = vec![kestrel_proof::Run { after, bodies: vec![body], proof }; 11_000];
    timed("aggregates", &signer, Evidence { runs, ..bare(&cluster, 13, []) }, Vec::new());

    let mule = Cheat::new(&cluster, MULE);
    let (_, long) = mule.sign(&mule.head, vec![send(mule.head.account, 1, 0); 20_000]);
    let account = mule.head.account.prefix().to_be_bytes();
    let positions = vec![Position { account, interest: Interest::Fate, ..Position::default() }; 150_000];
    timed("positions", &mule, bare(&cluster, MULE, [long]), positions);

    let mut customer = Cheat::new(&cluster, BYSTANDER);
    let id = pay(&mut customer, &stall, send(me, 1, minute()));
    assert_eq!(payment(&stall, id)["verdict"], "applied");
}

/// Payments that follow a block that does not exist never settle, and each has a long way to its signature.
#[test]
fn dust_that_never_settles_takes_a_bounded_part_of_her_heap() {
    let cluster = cluster();
    let (stall, cheat) = (light(&cluster, STALL, &[]), Cheat::new(&cluster, CHEAT));
    for n in 0..30 {
        let bodies = [vec![send(cluster.addresses[STALL], 1, 0)], vec![send(cheat.head.account, 1, 0); 2000]];
        let run = cheat.sign(&BlockId { seq: 3000 * (n + 1), ..cheat.head }, bodies.concat()).1;
        cheat.show(&stall, &as_light_wallet(Purpose::Owners, bare(&cluster, CHEAT, [run]), Vec::new()));
    }
    assert!(blocks(&stall) < 35_000, "she holds {} blocks", blocks(&stall));
}

/// Keys fill a witness's room and flood its outbox, in a village with no full node.
#[test]
fn flood_a_witness_keeps_what_it_promised_and_has_room_for_more() {
    let cluster = cluster();
    let [ledger, gateway] = mainland(&cluster);
    restore(&cluster, [STALL, 3, 4]);
    let witness = light(&cluster, STALL, &[]);
    let saved = |node: usize| {
        let payer = light(&cluster, node, &[STALL]);
        eventually("it may sign", || payer.status()["may_sign"] == true);
        let (status, payment) = payer.pay(1, cluster.addresses[BYSTANDER]);
        assert_eq!(status, 201, "{payment}");
        payment["id"].as_str().unwrap().to_owned()
    };
    let first = saved(3);

    let junk = |cheat: &Cheat, length| cheat.sign(&cheat.open(), vec![send(cheat.head.account, 1, 0); length]);
    for account in 13..18 {
        let cheat = Cheat::new(&cluster, account);
        // Each asks for more and more, and the last for what the others may have left.
        let lengths = if account < 17 { [1000, 1300, 1800, 2400, 3240] } else { [60, 75, 90, 105, 120] };
        for (id, run) in lengths.map(|length| junk(&cheat, length)) {
            cheat.show(&witness, &as_light_wallet(Purpose::Keep(id), bare(&cluster, account, [run]), Vec::new()));
        }
    }
    let second = saved(4);
    for account in (5..10).chain(18..21) {
        let cheat = Cheat::new(&cluster, account);
        push(&cheat, &witness, bare(&cluster, account, [junk(&cheat, 4000).1]));
    }
    assert!(blocks(&witness) < 8 * 4000 + 5 * 3250, "it has let none go");

    drop(witness);
    let _witness = light(&cluster, STALL, &[1]);
    for node in [&ledger, &gateway] {
        eventually("the payment is final", || [&first, &second].iter().all(|id| payment(node, id)["final"] == true));
    }
}

/// One cheat walks down a row of stalls, and offers each the same 50.00, two seconds apart. Each stall looks at her page
/// after a second. The ledger is out of reach. `docs/threat-model.md` has the figures.
#[test]
#[ignore = "a measurement"]
fn what_one_cheat_takes_from_a_village() {
    const STALLS: std::ops::Range<usize> = 2..10;
    let village = |is_light: bool, links: &str, is_spent: bool| {
        let cluster = cluster();
        let (mut cheat, [ledger, gateway]) = (Cheat::new(&cluster, CHEAT), mainland(&cluster));
        let began = Instant::now();
        cheat.synchronise(&gateway, Some, || began.elapsed().as_secs() >= 6);
        if is_spent {
            cheat.give(&gateway, [cheat.sign(&cheat.head, vec![send(cluster.addresses[BYSTANDER], GRANT, 0)]).1]);
            settle(&[&ledger, &gateway]);
        }
        drop(ledger);
        let start = |node, dials: &[usize]| cluster.start_with(node, dials, if is_light { "--light" } else { "" });
        for stall in Vec::from_iter(STALLS.map(|node| start(node, &[1]))) {
            let checkpoint = gateway.status()["checkpoint"].take();
            eventually("she is ready", || {
                stall.status()["may_sign"] == true && (is_light || stall.status()["checkpoint"] == checkpoint)
            });
        }
        let _gateway = (links == "a row with a full node").then_some(gateway);
        let dials = |node: usize| Vec::from_iter((links != "pairs" || node % 2 == 1).then_some(node - 1));
        let stalls: Vec<Process> = STALLS.map(|node| start(node, &dials(node))).collect();
        std::thread::sleep(std::time::Duration::from_secs(8));
        let (mut lowest, mut advice) = (Hash::MAX, Vec::new());
        for (node, stall) in STALLS.zip(&stalls) {
            // Each payment beats those before it by a little, so that the next can beat it too.
            let rival = |n| Body::Send {
                to: cluster.addresses[node],
                amount: GRANT.try_into().unwrap(),
                minute: minute() - 30 + n,
            };
            let beats = |body: &Body| cheat.id(&cheat.head, body).hash < lowest;
            let body = (0..60).map(rival).filter(beats).max_by_key(|body| cheat.id(&cheat.head, body).hash).unwrap();
            let (id, run) = cheat.sign(&cheat.head, vec![body.clone()]);
            lowest = id.hash;
            match is_light {
                true => _ = pay(&mut cheat, stall, body),
                false => cheat.give(stall, [run]),
            }
            std::thread::sleep(std::time::Duration::from_secs(1));
            advice.push(stall.get(&format!("history/{id}")).1["advice"].as_str().unwrap_or("unseen").to_owned());
            std::thread::sleep(std::time::Duration::from_secs(1));
        }
        println!("light: {is_light}, links: {links}, already spent: {is_spent}: {advice:?}");
    };
    std::thread::scope(|scope| {
        for (is_light, is_spent) in [(false, false), (false, true), (true, false), (true, true)] {
            for links in ["pairs", "a row", "a row with a full node"] {
                scope.spawn(move || village(is_light, links, is_spent));
            }
        }
    });
}
