//! One key must not use up a wallet's links, its radio or its room.

use std::time::{Duration, Instant};

use kestrel_adversary::cheat::{Cheat, minute, send};
use kestrel_adversary::cluster::{Cluster, GRANT, Process, agree, eventually};
use kestrel_lattice::Body;
use kestrel_light::{Item, Message as Light};
use kestrel_node::Message;
use kestrel_proof::Evidence;

use super::{
    BYSTANDER, CHEAT, GATEWAY, MULE, STALL, after, await_applied_for_good, await_signing, blocks, cluster,
    first_advice, invented, light, mainland, payment, ready, show_pages,
};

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
