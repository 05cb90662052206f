//! A bare state root must not stop a village from trading, and mules must not make a check time out.

use kestrel_device::Message;
use kestrel_lattice::{Body, Proof, Run};
use kestrel_light::{Destination, Item, Want};
use kestrel_proof::Evidence;
use kestrel_sync::Peer;
use kestrel_wallet::{Check, HeadReply};

use crate::rig::{BALANCE, LEDGER, MINUTE, Mesh};

/// Anybody who has been to town can bring a state root and nothing else. No villager's proof is as new as that.
#[test]
fn herald_a_bare_state_root_does_not_stop_a_cut_off_village_from_trading() {
    const PAYER: usize = 1;
    const STALL: usize = 2;
    const WALKER: usize = 3;
    let mut mesh = Mesh::new("Llll");
    mesh.join(PAYER, STALL);
    mesh.wait(1);
    let before = mesh.pay(PAYER, STALL, 7);
    mesh.within(2, |mesh| mesh.is_claimed(STALL, &before));

    mesh[LEDGER].set_minute(MINUTE + 25 * 60);
    mesh.town.send(4, 5, 1);
    mesh.publish_to(LEDGER);
    mesh.wait(5);
    mesh.join(LEDGER, WALKER);
    mesh.wait(5);
    mesh.cut_off(WALKER);
    mesh.join(WALKER, STALL);
    mesh.wait(5);
    mesh.cut_off(WALKER);

    let after = mesh.pay(PAYER, STALL, 7);
    mesh.wait(10);
    assert_eq!((mesh.check(STALL, &after), mesh.is_claimed(STALL, &after)), (Check::Unchecked, true));
}

/// The gateway is twenty honest links away, and answers every query. Two mules' unfunded sends fill the queries on the
/// route for over a minute, and a third's cents fill those through every neighbour. The cheat's money is spent.
#[test]
fn crowd_three_mules_do_not_make_a_check_time_out_unasked() {
    const STALL: usize = 21;
    let mut mesh = Mesh::new(&format!("LG{}", "l".repeat(24)));
    let mut attackers = [22, 23, 24, 25];
    attackers.sort_by_key(|account| mesh.address(*account));
    let ([pauper, other_pauper, duster, cheat], heads) = (attackers, mesh.town.heads.clone());
    mesh.town.send(cheat, 26, BALANCE);
    mesh.publish();
    mesh.chain(&Vec::from_iter(0..=STALL));
    mesh.wait(10);
    assert_eq!(mesh.route(STALL), Some((Destination::Ledger, 21)));

    let pay = |payee: usize, cents: u64| Body::send(heads[payee].account, cents.try_into().unwrap(), MINUTE);
    let unfunded = [vec![pay(26, BALANCE)], vec![pay(STALL, 1); 6000]].concat();
    let chains = [
        (pauper, unfunded.clone()),
        (other_pauper, unfunded),
        (duster, vec![pay(STALL, 1); 2800]),
        (cheat, vec![pay(STALL, BALANCE)]),
    ];
    let mut last = heads[cheat];
    for (account, bodies) in chains {
        let (peer, key, now) = (Peer((1 << 20) + account as u64), mesh.town.keys[account].clone(), mesh.now);
        last = heads[account];
        let leaf =
            Want { item: Item::Leaf(last), known: None }.evidence(mesh[account].light_wallet().unwrap().held(), 0);
        mesh[STALL].link_up(peer, key.public());
        for page in bodies.chunks(Run::PAGE as usize) {
            let mut run =
                Run { account: last.account, seq: last.seq + 1, prev: last.hash, bodies: page.to_vec(), proof: None };
            last = run.last_id(&mesh.town.fixture.network).unwrap();
            run.proof = Some(Proof::Signed(key.sign_block(&last)));
            let evidence = Evidence { runs: vec![run], ..leaf.clone() };
            let shown = HeadReply { is_caught_up: true, head: None, evidence, checkpoints: Vec::new() };
            mesh[STALL].receive(peer, &Message::from(kestrel_wallet::Message::HeadReply(shown)).encode(), now);
        }
        mesh[STALL].link_down(peer);
    }
    assert!(mesh.is_applied(STALL, &last));
    let began = mesh.now;
    while mesh.check(STALL, &last) == Check::Pending {
        mesh.wait(1);
    }
    assert_ne!(mesh.check(STALL, &last), Check::Unchecked, "after {:?}", mesh.now - began);
}
