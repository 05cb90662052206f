//! The attacks of the first audit. `journal/light-audit.md` says what each once did.

use std::time::Instant;

use kestrel_adversary::cheat::{Cheat, minute, send};
use kestrel_adversary::cluster::{Cluster, GRANT, Process, eventually, settle};
use kestrel_lattice::{Aggregate, BlockId, Body, Hash, Proof};
use kestrel_light::{Item, Message as Light, Want};
use kestrel_sync::Run;

use super::{
    BYSTANDER, CHEAT, MULE, STALL, after, await_signing, blocks, cluster, light, mainland, page, payment, ready,
    show_pages,
};

/// More blocks than a full node once showed to link a fork to a leaf.
const DEEP: usize = 300;

/// The cheat signs a payment, and shows it to a light wallet with its proof of funds.
fn pay(cheat: &mut Cheat, node: &Process, body: Body) -> BlockId {
    let (id, run) = cheat.sign(&cheat.head, vec![body]);
    cheat.hold(&run);
    cheat.wire(node).keep(id, cheat.prove(&id));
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
    ready(cluster, [STALL], &[1]);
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
    let (stall, body) = (cluster.start_compared(STALL, "--light"), replayed(&cluster, &cheat, STALL));
    let id = pay(&mut cheat, &stall, body);
    let seen = payment(&stall, id);
    assert!(seen["verdict"] == "applied" && seen["final"] == false, "{seen}");

    drop(stall);
    let stall = light(&cluster, STALL, &[1]);
    eventually("it has lost", || payment(&stall, id)["verdict"] == "lost");
    await_signing(&stall);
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
    mule.wire(&stall).show(mule.prove(&id));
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
    cheat.wire(&stall).show(cheat.prove(&cheat.grant()));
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
    let [_ledger, gateway] = mainland(&cluster);
    let [stall] = ready(&cluster, [STALL], &[1]);
    let (me, mule) = (cluster.addresses[STALL], Cheat::new(&cluster, MULE));
    for (account, lie) in (13..).zip(0..4) {
        let mut liar = Cheat::new(&cluster, account);
        let (id, run) = liar.sign(&liar.head, vec![send(me, GRANT, minute())]);
        liar.hold(&run);
        let mut evidence = liar.prove(&id);
        let own = evidence.runs.iter().position(|run| run.account == id.account).unwrap();
        match lie {
            0 => evidence.runs[own].proof = evidence.runs[1 - own].proof.clone(),
            1 => evidence.runs[own].proof = None,
            2 => evidence.runs[own].bodies[0] = Body::mint(GRANT.try_into().unwrap()),
            _ => evidence.runs[1 - own].bodies.push(send(id.account, GRANT, 0)),
        }
        let mut wire = liar.wire(&stall);
        wire.claim_to_be_the_ledger();
        wire.keep(id, evidence);
        // The stall asks about a payment that she lacks, and the liar's route may swallow that question.
        let (status, answer) = stall.get(&format!("payments/{id}"));
        assert!(status == 404 || status == 503 && answer["code"] == "looking-up", "lie {lie}: {status} {answer}");
    }

    // Two keys pass one sum back and forth, each claiming it before it is sent. Hashes leave one end of that open.
    let cheat = Cheat::new(&cluster, CHEAT);
    let promised = BlockId { seq: mule.head.seq + 2, hash: Hash([7; 32]), ..mule.head };
    let (source, there) =
        cheat.sign(&cheat.head, vec![Body::Receive { source: promised }, send(mule.head.account, 9 * GRANT, 0)]);
    let bodies = vec![Body::Receive { source }, send(cheat.head.account, 9 * GRANT, 0), send(me, GRANT, minute())];
    let (id, back) = mule.sign(&mule.head, bodies);
    cheat.wire(&stall).show(after(&cheat.wire(&gateway).leaf(cheat.head), [there]));
    mule.wire(&stall).show(after(&mule.wire(&gateway).leaf(mule.head), [back]));
    eventually("she has heard of it", || payment(&stall, id)["verdict"].is_string());
    assert_eq!(payment(&stall, id)["verdict"], "waiting");
}

/// Each of these once held a light wallet's only thread for minutes, or for many seconds. They now take many messages.
#[test]
fn endless_proofs_and_requests_do_not_stall_a_light_wallet() {
    let cluster = cluster();
    let (stall, me) = (cluster.start_compared(STALL, "--light"), cluster.addresses[STALL]);
    let began = Instant::now();

    let cheat = Cheat::new(&cluster, CHEAT);
    let claims = [vec![Body::Receive { source: cheat.grant() }; 58_000], vec![send(me, 2 * GRANT, minute())]];
    let (id, runs) = cheat.sign_pages(&cheat.open(), claims.concat());
    show_pages(&cheat, &mut cheat.wire(&stall), runs);
    println!("claims: {:?}", began.elapsed());
    // Its proof is far longer than she keeps, so she does not list it at all.
    assert_eq!(page(&stall, &id)["detail"], "this wallet has no such payment");
    assert_eq!(payment(&stall, id)["detail"], "this device holds no such payment");

    let (signer, key) = (Cheat::new(&cluster, 13), cluster.member(13).identity.key);
    let (head, run) = signer.sign(&signer.head, vec![send(me, 1, 0)]);
    let aggregate = Aggregate { heads: vec![head], sum: key.sign_block(&head).bls.unwrap() };
    let run = Run { proof: Some(Proof::Aggregated(aggregate)), ..run };
    let mut wire = signer.wire(&stall);
    for count in [512, 11_000] {
        wire.show(signer.bare(vec![run.clone(); count]));
    }
    assert!(!wire.is_up(), "she has read a message of 11,000 aggregates");
    println!("aggregates: {:?}", began.elapsed());

    let mule = Cheat::new(&cluster, MULE);
    let (_, long) = mule.sign_pages(&mule.open(), vec![send(mule.head.account, 1, 0); 20_000]);
    let (mut wire, last) = (mule.wire(&stall), long[1].prev_id().unwrap());
    show_pages(&mule, &mut wire, long);
    for _ in 0..150 {
        (0..1000).for_each(|_| wire.send(Light::Want(Want { item: Item::Chain(last), known: None })));
        wire.await_reading();
    }
    println!("requests: {:?}", began.elapsed());

    let mut customer = Cheat::new(&cluster, BYSTANDER);
    let id = pay(&mut customer, &stall, send(me, 1, minute()));
    assert_eq!(page(&stall, &id)["verdict"], "applied");
}

/// Payments that follow a block that does not exist, or that are not covered, never settle. Each has a long way to its
/// signature.
#[test]
fn dust_that_never_settles_takes_a_bounded_part_of_her_heap() {
    let cluster = cluster();
    let (stall, cheat) = (light(&cluster, STALL, &[]), Cheat::new(&cluster, CHEAT));
    let mut wire = cheat.wire(&stall);
    for n in 0..60 {
        let bodies = [vec![send(cluster.addresses[STALL], 1, n)], vec![send(cheat.head.account, 1, 0); 1023]].concat();
        let after = [BlockId { seq: 3000 * (n + 1), ..cheat.head }, cheat.open()];
        wire.show(cheat.bare(after.map(|prev| cheat.sign(&prev, bodies.clone()).1)));
    }
    assert!(wire.is_up());
    assert!(blocks(&stall) < 35_000, "she holds {} blocks", blocks(&stall));
}

/// Keys fill a witness's room and flood its outbox, in a village with no full node.
#[test]
fn flood_a_witness_keeps_what_it_promised_and_has_room_for_more() {
    let cluster = cluster();
    let [ledger, gateway] = mainland(&cluster);
    ready(&cluster, [STALL, 3, 4], &[1]);
    let witness = light(&cluster, STALL, &[]);
    let saved = |node: usize| {
        let payer = light(&cluster, node, &[STALL]);
        eventually("it may sign", || payer.status()["may_sign"] == true);
        let (status, payment) = payer.pay(1, cluster.addresses[BYSTANDER]);
        assert_eq!(status, 201, "{payment}");
        payment["id"].as_str().unwrap().to_owned()
    };
    let first = saved(3);

    let junk = |cheat: &Cheat, length| cheat.sign_pages(&cheat.open(), vec![send(cheat.head.account, 1, 0); length]);
    for account in 13..18 {
        let cheat = Cheat::new(&cluster, account);
        // Each asks for more and more, and the last for what the others may have left.
        let lengths = if account < 17 { [1000, 1300, 1800, 2400, 3240] } else { [60, 75, 90, 105, 120] };
        let mut wire = cheat.wire(&witness);
        for (id, runs) in lengths.map(|length| junk(&cheat, length)) {
            wire.keep(id, cheat.bare(runs));
        }
        assert!(wire.is_up());
    }
    let second = saved(4);
    for account in (5..10).chain(18..21) {
        let cheat = Cheat::new(&cluster, account);
        cheat.wire(&witness).show(cheat.bare(junk(&cheat, 4000).1));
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
            let rival = |n| Body::send(cluster.addresses[node], GRANT.try_into().unwrap(), minute() - 30 + n);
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
