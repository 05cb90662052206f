//! One key must not use up a wallet's links, its radio or its room.

use std::time::{Duration, Instant};

use kestrel_adversary::cheat::{Cheat, minute, send};
use kestrel_adversary::cluster::{Cluster, GRANT, Process, agree, eventually};
use kestrel_adversary::wire::Wire;
use kestrel_lattice::{Aggregate, BlockId, Body, Proof};
use kestrel_light::circuit::{Cell, CircuitId, Data, Stream};
use kestrel_light::{Destination, Item, Message as Light, Query, Question, Request, Route, Want, WatchRequest};
use kestrel_node::Message;
use kestrel_proof::Evidence;
use kestrel_sync::Run;
use kestrel_wallet::Message as Owner;

use super::nodes::{
    BYSTANDER, CHEAT, GATEWAY, MULE, STALL, after, await_applied_for_good, await_signing, blocks, cluster,
    first_advice, invented, light, mainland, page, payment, ready, show_pages,
};
use super::rig::{CUSTOMER, happens_within, pay, spend_the_grant};

/// The budget of evidence for one neighbour is 8 MB at once, and 16 KB a second.
const MOST_SUPPLIED: usize = 9 << 20;

fn join(mut one: Evidence, other: Evidence) -> Evidence {
    one.append(other);
    one.roots.sort_by_key(|root| root.number);
    one.roots.dedup();
    one
}

/// The bytes that a wallet has received since it started.
fn heard(wallet: &Process) -> u64 {
    wallet.status()["heard_bytes"].as_object().unwrap().values().map(|bytes| bytes.as_u64().unwrap()).sum()
}

/// Each wallet pays three times in a row, and sees each payment become final within 20 s.
#[track_caller]
fn assert_served(cluster: &Cluster, wallets: &[Process], first_key: u32) {
    for key in first_key..first_key + 3 {
        let started = Instant::now();
        let paid = Vec::from_iter(wallets.iter().map(|wallet| wallet.pay(key, cluster.addresses[GATEWAY]).1));
        for (wallet, paid) in wallets.iter().zip(paid) {
            await_applied_for_good(wallet, paid["id"].as_str().unwrap());
        }
        assert!(started.elapsed() < Duration::from_secs(20), "finality took {:?}", started.elapsed());
    }
}

fn await_known_cheats(wallets: &[Process], count: usize) {
    eventually("all know of the cheat", || wallets.iter().all(|wallet| wallet.status()["light"]["cheats"] == count));
}

/// The cheat's chain is longer than the link's largest message, and forks at its end. He shows one wallet the last block of
/// each branch. Wallets no longer ask what comes before a cheat's proof, so he also ends the chain with a payment to each
/// of them, whose proof they do ask for.
#[test]
fn gaps_a_chain_too_long_for_a_link_cuts_no_wallet_off() {
    let cluster = cluster();
    let [ledger, gateway] = mainland(&cluster);
    let wallets = ready(&cluster, [2, 3], &[GATEWAY]);
    let cheat = Cheat::new(&cluster, CHEAT);
    let payments = [2, 3, 6].map(|node| send(cluster.addresses[node], 2 * GRANT, minute()));
    // The chain begins with a send that waits, so no leaf will stand for any of it.
    let stem = [invented(&cheat, 1), vec![send(cheat.head.account, 2 * GRANT, 0)]].concat();
    let claims = invented(&cheat, 64_001).split_off(1);
    let (end, trunk) = cheat.sign_pages(&cheat.head, [stem, claims, payments.into()].concat());
    assert!(cheat.bare(trunk.clone()).bytes() > kestrel_link::MAX_MESSAGE);
    let rivals = [1, 2].map(|minute| cheat.sign(&end, vec![send(end.account, 1, minute)]).1);
    show_pages(&cheat, &mut cheat.wire(&gateway), trunk);

    let (mut wire, item) =
        (cheat.wire(&wallets[0]), Item::Conflict(kestrel_proof::Conflict::somewhere_in(end.account)));
    wire.send(Light::Offer(vec![item]));
    wire.wait_for(|it| matches!(it, Message::Light(Light::Want(want)) if want.item == item).then_some(())).unwrap();
    wire.send(Light::Supply(item, cheat.bare(rivals.clone())));
    await_known_cheats(&wallets[..1], 1);
    drop(wire);
    cheat.wire(&gateway).show(cheat.bare(rivals));
    await_known_cheats(&wallets, 1);
    assert_served(&cluster, &wallets, 0);

    // They restart beside another gateway, and the last of them has an empty disk.
    agree(&[&ledger, &gateway]);
    drop((wallets, gateway));
    let other = cluster.start(5, &[0]);
    agree(&[&ledger, &other]);
    let wallets = [light(&cluster, 2, &[5]), light(&cluster, 3, &[2]), light(&cluster, 6, &[3])];
    wallets.iter().for_each(await_signing);
    assert_served(&cluster, &wallets, 10);
    for wallet in &wallets {
        assert!(heard(wallet) < 1 << 20, "a wallet has received {} bytes", heard(wallet));
    }
}

/// The cheat talks only to the gateway. One key has 50,000 waiting payments and a fork at their end, as in the audit. The
/// other pays the stall at the end of 48 rival branches, each as long as a proof of funds may be.
#[test]
fn refetch_what_one_key_gives_a_gateway_costs_a_wallet_little_radio() {
    let cluster = cluster();
    let [_ledger, gateway] = mainland(&cluster);
    let wallets = ready(&cluster, [STALL, 3], &[GATEWAY]);
    let (cheat, mule) = (Cheat::new(&cluster, CHEAT), Cheat::new(&cluster, MULE));
    let uncovered = |node: usize, minute| send(cluster.addresses[node], 1 << 62, minute);
    let (end, trunk) = cheat.sign_pages(&cheat.head, [invented(&cheat, 1), vec![uncovered(3, 0); 50_000]].concat());
    let rivals = [1, 2].map(|n| cheat.sign(&end, vec![uncovered(3, n)]).1);
    show_pages(&cheat, &mut cheat.wire(&gateway), [trunk, rivals.into()].concat());

    // The branches follow a send that waits, so the ledger anchors none of them, and no loser is final.
    let (fork, stem) = mule.sign(&mule.head, [invented(&mule, 1), vec![uncovered(BYSTANDER, 0)]].concat());
    let mut starts = invented(&mule, 49);
    starts.sort_by_key(|body| mule.id(&fork, body).hash);
    let mut wire = mule.wire(&gateway);
    wire.show(mule.bare([stem, mule.sign(&fork, vec![starts.remove(0)]).1]));
    let branch = |start: &Body| [vec![start.clone()], invented(&mule, 1000), vec![uncovered(STALL, 0)]].concat();
    for (round, starts) in (0..).zip(starts.chunks(16)) {
        let before = blocks(&gateway);
        show_pages(&mule, &mut wire, starts.iter().map(|start| mule.sign(&fork, branch(start)).1).collect());
        assert!(blocks(&gateway) >= before + 16_000, "the gateway has stopped taking them");
        assert_served(&cluster, &wallets, 3 * round);
    }
    await_known_cheats(&wallets, 2);
    // A wallet asks again after 1, 2, 4, 8 and 16 seconds.
    std::thread::sleep(Duration::from_secs(35));
    assert_served(&cluster, &wallets, 100);
    for wallet in &wallets {
        println!("a wallet has received {} bytes", heard(wallet));
        assert!(heard(wallet) < 4 << 20, "a wallet has received {} bytes", heard(wallet));
    }
}

/// The stall is cut off. The cheat has her witness 40 sends while they are cheap, and then shows her a long source of each.
/// A witness no longer keeps sources, so he then takes all the room that he is given for the proofs of payments to her.
/// An honest customer's payment must still be accepted, and witnessed.
#[test]
fn hoard_one_key_leaves_a_stall_room_for_honest_payments() {
    let cluster = cluster();
    let [ledger, gateway] = mainland(&cluster);
    ready(&cluster, [STALL], &[GATEWAY]);
    let stall = light(&cluster, STALL, &[]);
    let (cheat, customer) = (Cheat::new(&cluster, CHEAT), Cheat::new(&cluster, BYSTANDER));
    let (leaf, mut wire) = (cheat.wire(&gateway).leaf(cheat.head), cheat.wire(&stall));
    let (me, hers) = (cheat.head.account, cluster.addresses[STALL]);
    await_signing(&stall);

    let sources = Vec::from_iter((0..40).map(|n| cheat.sign(&cheat.open(), vec![send(me, 1, n); 1000])));
    // This block beats all his later branches, so that their proofs need no long rival and can be as small as he likes.
    let winner = (1000..).map(|n| send(me, 1, n)).find(|body| cheat.id(&cheat.head, body).hash.0[..2] == [0; 2]);
    let (mut head, run) = cheat.sign(&cheat.head, vec![winner.unwrap()]);
    wire.show(after(&leaf, [run]));
    for (source, _) in &sources {
        let run;
        (head, run) = cheat.sign(&head, vec![Body::Receive { source: *source }, send(hers, 2 * GRANT, 0)]);
        wire.keep(head, after(&leaf, [run]));
        wire.await_receipt(head);
    }
    // A mule shows the rest, since the cheat may bring only so many blocks of his own.
    let mut mule = Cheat::new(&cluster, MULE).wire(&stall);
    for sources in sources.chunks(6) {
        mule.show(cheat.bare(sources.iter().map(|(_, run)| run.clone())));
    }
    assert!(blocks(&stall) < 40_000, "she keeps the sources, and holds {} blocks", blocks(&stall));

    // Ever shorter branches, so that they fill whatever room is left.
    for (batch, length) in (1u32..).zip([1000; 9].into_iter().chain([200, 30, 4, 0])) {
        let branch = |n| [vec![send(me, 1, 8 * batch + n); length], vec![send(hers, 1, 8 * batch + n)]].concat();
        let (ids, runs): (Vec<_>, Vec<_>) = (0..6).map(|n| cheat.sign(&cheat.head, branch(n))).unzip();
        mule.show(after(&leaf, runs));
        wire.keep(ids[0], Evidence::default());
    }
    // The evidence of both is still read, so it is not a budget for checking that has held them back.
    for (wire, minute) in [(&mut wire, u32::MAX), (&mut mule, u32::MAX - 1)] {
        let (last, run) = cheat.sign(&cheat.open(), vec![send(me, 1, minute)]);
        wire.show(cheat.bare([run]));
        assert_ne!(wire.ask(Item::Tail(last, 1)), Evidence::default());
    }
    drop((wire, mule));

    let (id, run) = customer.sign(&customer.head, vec![send(hers, 100, minute())]);
    let (leaf, mut wire) = (customer.wire(&gateway).leaf(customer.head), customer.wire(&stall));
    wire.keep(id, after(&leaf, [run]));
    println!("she holds {} blocks in {} MB", blocks(&stall), stall.heap() >> 20);
    assert_eq!(payment(&stall, id)["verdict"], "applied");
    assert_eq!(first_advice(&stall, &id)["advice"], "accept");
    wire.await_receipt(id);
    assert!(blocks(&stall) < 40_000, "she holds {} blocks", blocks(&stall));

    drop((wire, stall));
    let _stall = light(&cluster, STALL, &[GATEWAY]);
    await_applied_for_good(&ledger, id);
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
    // Its proof is far longer than she keeps, so she does not list it at all. She has heard no gateway, so she denies none.
    assert_eq!(page(&stall, &id)["code"], "looking-up");
    assert_eq!(payment(&stall, id)["code"], "looking-up");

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
        payer.read_code_of(&cluster.member(BYSTANDER));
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

/// Sends on dead branches are final at once, and push the rest out of her history. She then trusts only leaves as new as
/// the one that the cheat has brought, which nobody in her village has.
#[test]
fn amnesia_dead_sends_do_not_stop_a_cut_off_stall_from_trading() {
    let cluster = cluster();
    let [_ledger, gateway] = mainland(&cluster);
    ready(&cluster, [STALL, CUSTOMER], &[GATEWAY]);
    let (cheat, hers) = (Cheat::new(&cluster, CHEAT), cluster.addresses[STALL]);
    let [old_leaf, new_leaf] = spend_the_grant(&cluster, &cheat, &gateway);
    let leaves = join(old_leaf, new_leaf);
    let stall = light(&cluster, STALL, &[]);
    let [customer] = ready(&cluster, [CUSTOMER], &[STALL]);
    await_signing(&stall);
    let buy = |key: u32| {
        let id: BlockId = customer.pay(key, hers).1["id"].as_str().unwrap().parse().unwrap();
        first_advice(&stall, &id)
    };
    assert_eq!(buy(1)["advice"], "accept");

    let mut wire = cheat.wire(&stall);
    for branch in 0..3 {
        wire.show(after(&leaves, cheat.sign_pages(&cheat.head, vec![send(hers, 1, branch); 3000]).1));
    }
    drop(wire);
    let seen = buy(2);
    assert_eq!(seen["advice"], "accept", "{seen}");
}

/// One key links to a wallet several times, and keeps announcing routes to new ends. The wallet opens a circuit for each.
fn announce_new_ends(destination: Destination) {
    const CELL: usize = 4000;
    let route = |path| Light::Route(Some(Route { destination, path }));
    let cluster = cluster();
    let (wallet, cheat) = (light(&cluster, STALL, &[]), Cheat::new(&cluster, CHEAT));
    let mut wires = Vec::from_iter((0..11).map(|_| cheat.wire(&wallet)));
    wires[0].send(route(vec![[0; 4]]));
    let (before, mut ends, mut open, mut announced_at) = (wallet.heap(), 0u32, 0, Instant::now());
    happens_within(30, || {
        if announced_at.elapsed() > Duration::from_millis(300) {
            announced_at = Instant::now();
            for wire in &wires[1..] {
                ends += 1;
                wire.send(route(vec![ends.to_be_bytes(), [1; 4]]));
            }
        }
        for wire in &mut wires {
            while let Some(message) = wire.take(|it| Some(it.clone())) {
                let Message::Light(Light::Circuit(CircuitId { number, .. }, cell)) = message else { continue };
                open += i32::from(matches!(cell, Cell::Open(_) | Cell::Join(_))) - i32::from(cell == Cell::Close);
                let cells = match cell {
                    Cell::Open(_) | Cell::Join(_) => 8,
                    Cell::Credit(_, bytes) => bytes as usize / (CELL + 64),
                    _ => 0,
                };
                for _ in 0..cells {
                    let data = Data { stream: Stream::Bulk, is_last: false, bytes: vec![7; CELL] };
                    wire.send(Light::Circuit(CircuitId { number, is_senders: false }, Cell::Data(data)));
                }
            }
        }
        false
    });
    let grown = wallet.heap().saturating_sub(before);
    assert!(open <= 256 && grown < 24 << 20, "{open} legs are open, and its heap has grown by {grown} bytes");
}

#[test]
fn border_the_circuits_that_a_wallet_splices_take_bounded_memory() {
    announce_new_ends(Destination::Certified);
}

#[test]
fn border_routes_that_name_ever_new_ledgers_take_bounded_memory() {
    announce_new_ends(Destination::Ledger);
}

/// Sends a message a hundred times a second for ten seconds. Returns the bytes that go out, and those that come back.
fn pump(wire: &mut Wire, message: impl Fn(u32) -> Message) -> (usize, usize) {
    let (mut count, mut sent, mut received) = (0, 0, 0);
    happens_within(10, || {
        count += 1;
        sent += message(count).encode().len();
        wire.send(message(count));
        while let Some(bytes) = wire.take(|it| Some(it.encode().len())) {
            received += bytes;
        }
        false
    });
    (sent, received)
}

#[test]
fn pump_a_wallet_s_answers_to_head_requests_have_a_budget() {
    let cluster = cluster();
    let (wallet, cheat) = (light(&cluster, STALL, &[]), Cheat::new(&cluster, CHEAT));
    let mut wire = cheat.wire(&wallet);
    show_pages(&cheat, &mut wire, cheat.sign_pages(&cheat.open(), invented(&cheat, 1024)).1);
    let (sent, received) = pump(&mut wire, |_| Owner::HeadRequest(1).into());
    assert!(received < MOST_SUPPLIED, "{sent} bytes made the wallet send {received}");
}

#[test]
fn pump_a_full_node_s_reports_have_a_budget() {
    let cluster = cluster();
    let [_ledger, gateway] = mainland(&cluster);
    let (cheat, member) = (Cheat::new(&cluster, CHEAT), cluster.member(CHEAT));
    let (last, run) = cheat.sign(&cheat.head, invented(&cheat, 1024));
    let mut wire = cheat.wire(&gateway);
    show_pages(&cheat, &mut wire, vec![run]);
    let wants = vec![Want { item: Item::Tail(last, 1024), known: None }];
    let request = Request::Watch(WatchRequest { wants, ..WatchRequest::default() });
    let question = Question { challenge: [0; 16], asker: last.account, request };
    let query = Box::new(Query::sign(&member.network, &member.identity.key, question, Evidence::default()));
    let (sent, received) = pump(&mut wire, |label| Light::Query { label, hops_left: 0, query: query.clone() }.into());
    assert!(received < MOST_SUPPLIED, "{sent} bytes made the gateway send {received}");
}

/// A gateway takes 131,072 blocks of a key's own from that key, and then four a second. An honest wallet brings it more.
#[test]
fn launder_one_key_s_flood_has_a_budget_behind_a_light_wallet_too() {
    const BUDGET: u64 = 131_072;
    let cluster = cluster();
    let [_ledger, gateway] = mainland(&cluster);
    let [wallet] = ready(&cluster, [STALL], &[GATEWAY]);
    let cheat = Cheat::new(&cluster, CHEAT);
    let (mut wire, before, began) = (cheat.wire(&wallet), blocks(&gateway), Instant::now());
    for branch in 0..56 {
        let (last, runs) = cheat.sign_pages(&cheat.open(), vec![send(cheat.head.account, 1, branch); 3000]);
        show_pages(&cheat, &mut wire, runs);
        happens_within(3, || payment(&gateway, last)["verdict"].is_string());
    }
    let (taken, seconds) = (blocks(&gateway) - before, began.elapsed().as_secs());
    assert!(taken <= BUDGET + 4 * seconds, "the gateway took {taken} of his blocks in {seconds} s");
}
