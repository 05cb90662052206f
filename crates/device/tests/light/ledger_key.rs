//! The agency names a new ledger key, and voids checkpoints that light wallets have relied on.

use kestrel_device::{Action, Lane, Message};
use kestrel_lattice::fixture::send;
use kestrel_lattice::{
    Block, BlockId, Checkpoint, Domain, Handover, Hash, Keyring, Run, SecretKey, StoredProof, Successor,
};
use kestrel_proof::{Evidence, Judgement};
use kestrel_store::MemoryDisk;
use kestrel_sync::{Config, Peer, gossip};
use kestrel_wallet::page::Limit;
use kestrel_wallet::{HeadReply, Refusal};

use crate::rig::{BALANCE, LEDGER, Mesh};

const GATEWAY: usize = 1;
const PAYER: usize = 2;
const PAYEE: usize = 3;
const RELAY: usize = 4;
const STALE_GATEWAY: usize = 5;

/// Puts a ledger with a new key in the old one's place. Only the first checkpoint stands.
pub fn replace_ledger(mesh: &mut Mesh) {
    replace_ledger_with_repeats(mesh, 0);
}

/// The same, but the new key's next so many checkpoints are to be repeats of the void ones.
pub fn replace_ledger_with_repeats(mesh: &mut Mesh, repeats: u64) {
    let network = mesh.town.lattice.network().clone();
    let serial = network.successors().len() as u8 + 1;
    let key = SecretKey::from_seed([4 + serial; 32]);
    let (after, prev) = mesh.town.lattice.last_checkpoint();
    let successor = Successor { key: key.public(), after, repeats_to: after + 1 + repeats };
    let handover = Some(Box::new(Handover::sign(&network, &mesh.town.keys[0], serial.into(), successor)));
    let unsigned = Checkpoint { handover, ..Checkpoint::sign(&network, &key, after + 1, prev, Vec::new()) };
    let carrier = Checkpoint { signature: key.sign(Domain::Checkpoint, &unsigned.hash(&network)), ..unsigned };
    mesh.town.lattice.insert_checkpoint(&carrier);
    mesh.town.fixture.ledger = key;
    mesh.redials = true;
    mesh.start_in(LEDGER, MemoryDisk::default(), &network.with_handover(Some(&carrier)));
    mesh.publish_to(LEDGER);
}

#[test]
fn a_light_wallet_follows_a_new_ledger_key_on_a_full_disk() {
    let mut mesh = Mesh::new("LGl");
    mesh.chain(&[LEDGER, GATEWAY, PAYER]);
    let before = mesh.pay(PAYER, GATEWAY, 7);
    mesh.within(5, |mesh| mesh.is_final(PAYER, &before));
    mesh[PAYER].sync().unwrap();
    let disk = mesh.disk(PAYER).clone();
    disk.set_room(Some(0));
    replace_ledger(&mut mesh);
    mesh.join(LEDGER, GATEWAY);
    mesh.within(30, |mesh| mesh[PAYER].network().handover().is_some());
    mesh.wait(10);

    disk.set_room(None);
    mesh.within(130, |mesh| mesh[PAYER].may_sign() && !mesh[PAYER].is_storage_full());
    let after = mesh.pay(PAYER, GATEWAY, 8);
    mesh.within(60, |mesh| mesh.is_final(PAYER, &before) && mesh.is_final(PAYER, &after));
    mesh[PAYER].sync().unwrap();
    mesh.cut_power(PAYER);
    assert!(mesh[PAYER].network().handover().is_some() && mesh.is_final(PAYER, &after));
    assert_eq!((mesh[PAYER].dropped_bytes(), mesh.balance(PAYER)), (0, BALANCE - 15));
}

/// Leaves the payer ready to sign, on an old disk that has neither the new ledger key nor her last block. Returns that block.
fn forget_key_and_block(mesh: &mut Mesh) -> BlockId {
    let old = mesh.backup(PAYER);
    mesh.chain(&[LEDGER, GATEWAY, PAYER]);
    let forgotten = mesh.pay(PAYER, PAYEE, 7);
    mesh.within(5, |mesh| mesh.is_final(PAYER, &forgotten));
    mesh.start_from(PAYER, old);
    mesh.join(PAYER, PAYEE);
    mesh.within(20, |mesh| mesh[PAYER].may_sign());

    replace_ledger(mesh);
    mesh.chain(&[GATEWAY, LEDGER, RELAY]);
    mesh.within(30, |mesh| mesh[LEDGER].lattice().find(&forgotten).is_some() && mesh[RELAY].may_sign());
    forgotten
}

/// The handover that begins each link is in the bulk lane, and the ledger's report overtakes it.
#[test]
fn a_report_under_a_ledger_key_that_a_wallet_does_not_know_yet_stops_its_owner() {
    let mut mesh = Mesh::new("LGlll");
    let forgotten = forget_key_and_block(&mut mesh);
    mesh.meddle(|_, to, message| if to == PAYER && message.lane() == Lane::Bulk { Vec::new() } else { vec![message] });
    mesh.join(RELAY, PAYER);
    mesh.wait(1);
    let order = mesh.order(PAYEE, 8);
    assert_ne!(mesh[PAYER].pay(&order).map(|send| send.seq), Ok(forgotten.seq));

    mesh.stop_meddling();
    mesh.within(30, |mesh| mesh[PAYER].may_sign());
    assert!(mesh[PAYER].view().unwrap().holds(&forgotten));
}

#[test]
fn a_wallet_remembers_the_later_block_in_the_report_that_brought_the_new_ledger_key() {
    let mut mesh = Mesh::new("LGlllG");
    let forgotten = forget_key_and_block(&mut mesh);
    mesh.meddle(|_, to, message| if to == PAYER && message.lane() == Lane::Bulk { Vec::new() } else { vec![message] });
    mesh.join(RELAY, PAYER);
    let key = mesh.town.fixture.ledger.public();
    mesh.within(1, |mesh| *mesh[PAYER].network().ledger() == key);

    mesh.cut(RELAY, PAYER);
    mesh.stop_meddling();
    mesh.join(STALE_GATEWAY, PAYER);
    mesh.throughout(120, |mesh| !mesh[PAYER].may_sign());
    mesh.join(LEDGER, STALE_GATEWAY);
    mesh.within(130, |mesh| mesh[PAYER].may_sign());
    assert!(mesh[PAYER].view().unwrap().holds(&forgotten));
}

#[test]
fn an_order_that_comes_between_a_new_ledger_key_and_the_next_flush_is_refused() {
    let mut mesh = Mesh::new("LGlll");
    forget_key_and_block(&mut mesh);
    let handover = mesh[LEDGER].network().handover().unwrap().clone();
    let (peer, key, now) = (Peer(1 << 20), mesh.town.keys[RELAY].public(), mesh.now);
    mesh[PAYER].link_up(peer, key);
    mesh[PAYER].receive(peer, &Message::from(gossip::Message::Checkpoints(vec![handover])).encode(), now);
    let order = mesh.order(PAYEE, 8);
    assert_eq!(mesh[PAYER].pay(&order), Err(Refusal::NotReady));
}

#[test]
fn payments_that_were_final_under_the_old_key_are_judged_again_and_nothing_is_signed_twice() {
    for (compacts, restarts) in [(false, false), (false, true), (true, false), (true, true)] {
        println!("compacts: {compacts}, restarts: {restarts}");
        let mut mesh = Mesh::new("LGll");
        if compacts {
            let config = Config { light_slack_bytes: 2000, ..Config::DEFAULT };
            [PAYER, PAYEE].into_iter().for_each(|wallet| mesh.configure(wallet, config));
        }
        mesh.chain(&[LEDGER, GATEWAY, PAYER, PAYEE]);
        let sends = [1, 20, 300].map(|cents| {
            let send = mesh.pay(PAYER, PAYEE, cents);
            mesh.wait(3);
            assert!(mesh.is_final(PAYER, &send) && mesh.is_final(PAYEE, &send));
            send
        });

        mesh.is_settling = false;
        replace_ledger(&mut mesh);
        mesh.join(LEDGER, GATEWAY);
        let key = mesh.town.fixture.ledger.public();
        mesh.within(3, |mesh| *mesh[PAYEE].network().ledger() == key);
        assert!(!mesh[PAYEE].may_sign() && sends.iter().all(|send| !mesh.is_final(PAYEE, send)));
        if restarts {
            mesh.wait(1);
            for wallet in [PAYER, PAYEE] {
                assert!(mesh[wallet].review_history());
                mesh.cut_power(wallet);
                assert_eq!(*mesh[wallet].network().ledger(), key);
            }
            mesh.chain(&[GATEWAY, PAYER, PAYEE]);
        }
        mesh.within(30, |mesh| mesh[PAYER].may_sign() && mesh[PAYEE].may_sign());
        mesh.within(10, |mesh| [PAYER, PAYEE].map(|wallet| mesh.balance(wallet)) == [BALANCE - 321, BALANCE + 321]);

        mesh.is_settling = true;
        let next = mesh.pay(PAYER, PAYEE, 4000);
        mesh.within(15, |mesh| {
            sends.iter().chain([&next]).all(|send| mesh.is_final(PAYER, send) && mesh.is_final(PAYEE, send))
                && mesh[PAYEE].view().unwrap().balance().settled == BALANCE + 4321
        });
        mesh.assert_nobody_cheated();
    }
}

#[test]
fn a_payment_that_was_final_is_not_shown_as_provisional_while_the_repeats_are_on_their_way() {
    for restarts in [false, true] {
        let mut mesh = Mesh::new("LGll");
        mesh.chain(&[LEDGER, GATEWAY, PAYER, PAYEE]);
        let send = mesh.pay(PAYER, PAYEE, 20);
        mesh.within(5, |mesh| mesh.is_final(PAYER, &send) && mesh.is_final(PAYEE, &send));
        let takes_nothing_back = |mesh: &Mesh| {
            [PAYER, PAYEE].iter().all(|it| mesh.is_final(*it, &send) || !mesh[*it].may_show_provisional(&send))
        };

        mesh.is_settling = false;
        replace_ledger_with_repeats(&mut mesh, 1);
        mesh.join(LEDGER, GATEWAY);
        mesh.throughout(60, |mesh| takes_nothing_back(mesh));
        if restarts {
            [PAYER, PAYEE].into_iter().for_each(|wallet| mesh.cut_power(wallet));
            mesh.chain(&[GATEWAY, PAYER, PAYEE]);
            mesh.throughout(60, |mesh| takes_nothing_back(mesh));
        }
        let new = mesh.pay(PAYER, PAYEE, 3);
        mesh.within(5, |mesh| mesh.is_applied(PAYEE, &new) && mesh[PAYEE].may_show_provisional(&new));

        mesh.is_settling = true;
        mesh.within(130, |mesh| {
            assert!(takes_nothing_back(mesh));
            [PAYER, PAYEE].iter().all(|it| mesh.is_final(*it, &send) && mesh[*it].has_compared())
        });
    }
}

/// The second key's first checkpoint is later than every root that she has seen, but the first key has voided those.
#[test]
fn a_wallet_that_misses_a_ledger_key_judges_again_what_that_key_has_voided() {
    for keys in [1, 2] {
        let mut mesh = Mesh::new("LGlll");
        mesh.chain(&[LEDGER, GATEWAY, PAYER]);
        let send = mesh.pay(PAYER, GATEWAY, 7);
        mesh.within(5, |mesh| mesh.is_final(PAYER, &send));
        mesh.cut_off(PAYER);
        mesh.cut_off(GATEWAY);
        let root = mesh[PAYER].state_root().unwrap().number;
        while mesh.town.lattice.network().successors().len() < keys
            || keys > 1 && mesh.town.lattice.last_checkpoint().0 <= root
        {
            replace_ledger_with_repeats(&mut mesh, 0);
            mesh.town.lattice.update();
        }
        mesh.join(LEDGER, RELAY);
        mesh.within(30, |mesh| mesh[RELAY].network().handover().is_some());
        mesh.cut_off(RELAY);
        mesh.join(RELAY, PAYER);
        mesh.within(5, |mesh| mesh[PAYER].network().handover().is_some());
        assert!(!mesh.is_final(PAYER, &send), "after {keys} keys it is final by a void checkpoint");
    }
}

/// Tells the payer of a new ledger key, in a statement that lists no earlier one.
fn tell_of_key(mesh: &mut Mesh, serial: u8, after: u64) {
    let (network, key) = (mesh.town.fixture.network.clone(), SecretKey::from_seed([serial; 32]));
    let successor = Successor { key: key.public(), after, repeats_to: after + 1 };
    let handover = Some(Box::new(Handover::sign(&network, &mesh.town.keys[0], serial.into(), successor)));
    let unsigned = Checkpoint { handover, ..Checkpoint::sign(&network, &key, after + 1, Hash::MAX, Vec::new()) };
    let carrier = Checkpoint { signature: key.sign(Domain::Checkpoint, &unsigned.hash(&network)), ..unsigned };
    let (peer, key, now) = (Peer(1 << 20 | u64::from(serial)), mesh.town.keys[RELAY].public(), mesh.uptime(PAYER));
    mesh[PAYER].link_up(peer, key);
    mesh[PAYER].receive(peer, &Message::from(gossip::Message::Checkpoints(vec![carrier.clone()])).encode(), now);
    assert_eq!(mesh[PAYER].network().handover(), Some(&carrier));
}

/// She has kept only the root of her second payment, and the first key takes that from her.
#[test]
fn a_later_ledger_key_that_goes_further_back_reopens_what_the_first_had_left_final() {
    let mut mesh = Mesh::new("LGlll");
    mesh.configure(PAYER, Config { light_slack_bytes: 0, light_carried_bytes: 0, ..Config::DEFAULT });
    mesh.chain(&[LEDGER, GATEWAY, PAYER]);
    let sends = [7, 8, 9].map(|cents| {
        let send = mesh.pay(PAYER, GATEWAY, cents);
        mesh.within(5, |mesh| mesh.is_final(PAYER, &send));
        mesh.wait(5);
        (send, mesh[PAYER].state_root().unwrap().number)
    });
    mesh.cut_off(PAYER);
    let (first, root) = sends[0];
    tell_of_key(&mut mesh, 1, root);
    assert!(mesh.is_final(PAYER, &first) && !mesh.is_final(PAYER, &sends[2].0));
    tell_of_key(&mut mesh, 2, root - 1);
    assert!(!mesh.is_final(PAYER, &first), "it is final by a void checkpoint");
}

#[test]
fn a_ledger_key_that_the_next_statement_leaves_out_has_settled_nothing() {
    let mut mesh = Mesh::new("LGlll");
    replace_ledger(&mut mesh);
    mesh.chain(&[LEDGER, GATEWAY, PAYER]);
    mesh.within(30, |mesh| mesh[PAYER].network().handover().is_some() && mesh[PAYER].may_sign());
    let send = mesh.pay(PAYER, GATEWAY, 7);
    mesh.within(30, |mesh| mesh.is_final(PAYER, &send));
    mesh.cut_off(PAYER);
    tell_of_key(&mut mesh, 2, 100);
    assert!(!mesh.is_final(PAYER, &send), "it is final by a void checkpoint");
}

/// A full node keeps its verdicts until it has the new key's checkpoints, and says meanwhile that they are in dispute.
#[test]
fn a_full_node_goes_back_as_far_as_any_statement_differs_from_the_last() {
    for second_after in [0, 100] {
        let mut mesh = Mesh::new("LGFll");
        replace_ledger(&mut mesh);
        mesh.chain(&[LEDGER, GATEWAY, PAYER]);
        mesh.within(30, |mesh| mesh[PAYER].network().handover().is_some() && mesh[PAYER].may_sign());
        let send = mesh.pay(PAYER, GATEWAY, 7);
        mesh.within(30, |mesh| mesh.is_final(PAYER, &send));
        mesh.cut_off(PAYER);
        tell_of_key(&mut mesh, 2, second_after);
        let lattice = mesh[PAYER].lattice();
        assert!(lattice.last_checkpoint().0 <= 1 && (lattice.is_disputed() || !mesh.is_final(PAYER, &send)));
    }
}

/// No full node that is left has ever had the loser, and the payee has dropped it or cannot deliver it yet.
#[test]
fn a_payment_that_was_final_as_lost_is_not_taken_back_because_a_node_lacks_it() {
    const CHEAT: usize = 4;
    for (rests_on_void_leaf, branch) in [(true, 2), (false, 3600)] {
        println!("rests on a void leaf: {rests_on_void_leaf}");
        let mut mesh = Mesh::new("LGll");
        if rests_on_void_leaf {
            mesh.town.send(CHEAT, GATEWAY, 1);
            mesh.publish_to(LEDGER);
            mesh.wait(10);
        }
        mesh.is_settling = false;
        mesh.join(LEDGER, PAYEE);
        let mut losers = vec![mesh.town.heads[CHEAT]];
        for place in 1..=branch {
            let payee = if place == branch || place % 300 == 0 { PAYEE } else { GATEWAY };
            let block = Block::after(&losers[place - 1], send(mesh.address(payee), 1));
            let id = mesh.town.lattice.network().id(&block);
            let signature = StoredProof::Signed(mesh.town.keys[CHEAT].sign_block(&id));
            mesh[LEDGER].admit(|lattice| lattice.insert(&id, &block, Some(&signature)));
            losers.push(id);
            mesh.within(30, |mesh| payee != PAYEE || mesh.is_applied(PAYEE, &id));
        }
        let (first, loser) = (losers[1], losers[branch]);

        let (prev, gateway, network) = (mesh.town.heads[CHEAT], mesh.address(GATEWAY), mesh.town.lattice.network());
        let cents = (1..).find(|cents| network.id(&Block::after(&prev, send(gateway, *cents))) < first).unwrap();
        mesh.town.send(CHEAT, GATEWAY, cents);
        mesh.publish_to(LEDGER);
        mesh.is_settling = true;
        mesh.within(130, |mesh| mesh[PAYEE].payment(&loser) == Some(Judgement::DEAD));
        mesh.wait(10);

        replace_ledger_with_repeats(&mut mesh, 1);
        mesh.delay(PAYEE, LEDGER, std::time::Duration::from_secs(2));
        mesh.join(LEDGER, PAYEE);
        mesh.throughout(120, |mesh| {
            mesh[PAYEE].payment(&loser) == Some(Judgement::DEAD) || !mesh[PAYEE].may_show_provisional(&loser)
        });
        assert!(mesh[PAYEE].has_compared());
    }
}

/// The payment rests on a third wallet's leaf of a void root. That wallet has left, and no full node has its block.
#[test]
fn a_provisional_payment_is_not_shown_as_waiting_while_its_proof_is_void() {
    const SOURCE: usize = 5;
    for (repeats, compacts) in [(0, false), (0, true), (1, false), (1, true)] {
        println!("{repeats} repeats, compacts: {compacts}");
        let mut mesh = Mesh::new("LGllll");
        mesh.chain(&[LEDGER, GATEWAY, SOURCE]);
        let earlier = mesh.pay(SOURCE, GATEWAY, 1);
        mesh.within(5, |mesh| mesh.is_final(SOURCE, &earlier));
        mesh.cut_off(SOURCE);
        mesh.wait(10);
        mesh.join(SOURCE, PAYER);
        let money = mesh.pay(SOURCE, PAYER, 20);
        mesh.within(30, |mesh| mesh.is_claimed(PAYER, &money));
        mesh.cut_off(SOURCE);
        mesh.join(PAYER, PAYEE);
        let send = mesh.pay(PAYER, PAYEE, BALANCE + 20);
        mesh.within(30, |mesh| mesh.is_applied(PAYEE, &send) && mesh[PAYEE].may_show_provisional(&send));
        mesh.cut_off(PAYER);
        if compacts {
            mesh.configure(PAYEE, Config { light_slack_bytes: 0, light_carried_bytes: 0, ..Config::DEFAULT });
        }
        let takes_nothing_back =
            |mesh: &Mesh| mesh.is_applied(PAYEE, &send) || !mesh[PAYEE].may_show_provisional(&send);

        replace_ledger_with_repeats(&mut mesh, repeats);
        mesh.chain(&[LEDGER, GATEWAY, RELAY]);
        mesh.within(30, |mesh| mesh.is_final(LEDGER, &earlier) && mesh[RELAY].network().handover().is_some());
        mesh.cut_off(RELAY);
        mesh.join(RELAY, PAYEE);
        mesh.within(5, |mesh| mesh[PAYEE].network().handover().is_some());
        mesh.join(GATEWAY, PAYEE);
        mesh.throughout(60, |mesh| takes_nothing_back(mesh));
        assert!(mesh[PAYEE].keep_all());
        mesh.cut_power(PAYEE);
        mesh.chain(&[GATEWAY, PAYEE, RELAY]);
        mesh.join(GATEWAY, RELAY);
        mesh.throughout(60, |mesh| takes_nothing_back(mesh));
        assert!(mesh[PAYEE].light_wallet().unwrap().voided_incomes().any(|it| *it == send));

        // She trades meanwhile, even when she is cut off.
        mesh.cut_off(GATEWAY);
        let new = mesh.pay(RELAY, PAYEE, 3);
        mesh.within(30, |mesh| mesh.is_applied(PAYEE, &new) && mesh[PAYEE].may_show_provisional(&new));

        mesh.chain(&[LEDGER, GATEWAY, SOURCE, PAYER, PAYEE]);
        mesh.within(130, |mesh| {
            assert!(takes_nothing_back(mesh));
            mesh.is_final(PAYEE, &send)
        });
    }
}

/// Gives the payer the new ledger key on a link of its own, which that restarts. Returns the link.
fn tell_new_key(mesh: &mut Mesh) -> Peer {
    let handover = mesh[LEDGER].network().handover().unwrap().clone();
    let (peer, key, now) = (Peer(1 << 20), mesh.town.keys[GATEWAY].public(), mesh.uptime(PAYER));
    mesh[PAYER].link_up(peer, key);
    mesh[PAYER].receive(peer, &Message::from(gossip::Message::Checkpoints(vec![handover])).encode(), now);
    mesh[PAYER].flush(now).unwrap();
    peer
}

#[test]
fn an_unsaved_payment_that_rested_on_a_void_leaf_outlasts_compaction() {
    let mut mesh = Mesh::new("LGll");
    mesh.configure(PAYER, Config { light_slack_bytes: 0, light_carried_bytes: 0, ..Config::DEFAULT });
    mesh.chain(&[LEDGER, GATEWAY, PAYER]);
    for cents in [1, 2] {
        let earlier = mesh.pay(PAYER, GATEWAY, cents);
        mesh.within(5, |mesh| mesh.is_final(PAYER, &earlier));
    }
    mesh.wait(3);
    mesh.cut_off(PAYER);
    let unsaved = mesh.pay(PAYER, GATEWAY, 3);

    replace_ledger(&mut mesh);
    mesh.join(LEDGER, GATEWAY);
    let peer = tell_new_key(&mut mesh);
    mesh[PAYER].link_down(peer);
    mesh.wait(10);
    mesh.join(GATEWAY, PAYER);
    mesh.within(130, |mesh| mesh.is_final(LEDGER, &unsaved) && mesh[PAYER].may_sign());
}

#[test]
fn an_answer_that_was_sent_before_a_link_restarted_still_proves_a_later_block() {
    let mut mesh = Mesh::new("LGlll");
    let forgotten = forget_key_and_block(&mut mesh);
    let block = mesh[LEDGER].lattice().block(mesh[LEDGER].lattice().find(&forgotten).unwrap());
    let evidence = Evidence::of_run(Run::of_block(block, mesh.town.keys[PAYER].sign_block(&forgotten)));
    let reply = HeadReply { is_caught_up: true, head: Some(forgotten), evidence, checkpoints: Vec::new() };

    let (peer, now) = (tell_new_key(&mut mesh), mesh.uptime(PAYER));
    mesh[PAYER].receive(peer, &Message::from(kestrel_wallet::Message::HeadReply(reply)).encode(), now);
    let later = mesh[PAYER].owner().unwrap().later_block();
    assert!(later == Some(forgotten) || mesh[PAYER].view().unwrap().holds(&forgotten));
}

/// A neighbour who has yet to hear of the new key answers with a void leaf, and with the block that she signed after it.
#[test]
fn an_answer_with_a_void_leaf_still_proves_the_later_block_that_she_has_signed() {
    for kinds in ["LGlll", "LGFll"] {
        for is_stale in [true, false] {
            println!("{kinds}, sent before the link restarted: {is_stale}");
            let mut mesh = Mesh::new(kinds);
            let (forgotten, reply) = answer_from_before_a_new_key(&mut mesh);
            let (mut peer, now) = (tell_new_key(&mut mesh), mesh.uptime(PAYER));
            if !is_stale {
                let key = mesh.town.keys[RELAY].public();
                peer.0 += 1;
                mesh[PAYER].link_up(peer, key);
            }
            mesh[PAYER].receive(peer, &reply.encode(), now);
            mesh[PAYER].flush(now).unwrap();
            let later = mesh[PAYER].owner().unwrap().later_block();
            assert!(later == Some(forgotten) || mesh[PAYER].view().unwrap().holds(&forgotten));
        }
    }
}

/// The gateway has answered the payer's head query before it hears that she has restarted their link for the new key.
#[test]
fn a_report_that_crosses_the_restart_of_its_link_still_stops_a_full_nodes_owner() {
    let mut mesh = Mesh::new("LGFll");
    let old = mesh.backup(PAYER);
    mesh.chain(&[LEDGER, GATEWAY, PAYER]);
    let forgotten = mesh.pay(PAYER, PAYEE, 7);
    mesh.within(5, |mesh| mesh.is_final(PAYER, &forgotten));
    // The gateway is to answer itself, since the old ledger key's word will be void.
    mesh.cut_off(LEDGER);
    mesh.wait(130);
    mesh.start_from(PAYER, old);

    let (held_back, reports) = std::sync::mpsc::channel();
    mesh.meddle(move |_, to, message| match &message {
        Message::Light(kestrel_light::Message::Report(..)) if to == PAYER => {
            held_back.send(message.encode()).unwrap();
            Vec::new()
        }
        _ => vec![message],
    });
    mesh.chain(&[GATEWAY, RELAY, PAYER]);
    let mut report = None;
    mesh.within(5, |_| {
        report = reports.try_recv().ok();
        report.is_some()
    });
    mesh.cut_off(PAYER);
    replace_ledger(&mut mesh);
    let (peer, now) = (tell_new_key(&mut mesh), mesh.uptime(PAYER));
    assert!(!mesh[PAYER].view().unwrap().holds(&forgotten));
    assert_eq!(mesh[PAYER].owner().unwrap().later_block(), None);
    mesh[PAYER].receive(peer, &report.unwrap(), now);
    assert_eq!(mesh[PAYER].owner().unwrap().later_block(), Some(forgotten));
}

/// The payer loses her disk, and the new key voids the checkpoint of her last block but one. Returns her last block, and
/// what its light payee has answered her.
fn answer_from_before_a_new_key(mesh: &mut Mesh) -> (BlockId, Message) {
    mesh.chain(&[LEDGER, GATEWAY, PAYER]);
    let earlier = mesh.pay(PAYER, GATEWAY, 1);
    mesh.within(5, |mesh| mesh.is_final(PAYER, &earlier));
    mesh.wait(3);
    mesh.cut_off(PAYER);
    mesh.join(PAYER, RELAY);
    let forgotten = mesh.pay(PAYER, RELAY, 2);
    mesh.within(30, |mesh| mesh.is_applied(RELAY, &forgotten));
    mesh.lose_disk(PAYER);

    let (peer, key, now) = (Peer(1 << 21), mesh.town.keys[PAYER].public(), mesh.uptime(RELAY));
    mesh[RELAY].link_up(peer, key);
    mesh[RELAY].receive(peer, &Message::from(kestrel_wallet::Message::HeadRequest(1)).encode(), now);
    let reply = mesh[RELAY].flush(now).unwrap().into_iter().find_map(|action| match action {
        Action::Send(_, Message::Owner(kestrel_wallet::Message::HeadReply(reply))) => Some(reply),
        _ => None,
    });
    let reply = reply.unwrap();
    assert!(reply.head == Some(forgotten) && reply.evidence.roots.iter().any(|root| root.number > 1));
    replace_ledger(mesh);
    (forgotten, kestrel_wallet::Message::HeadReply(reply).into())
}

/// The new key makes the payer read her chain again. Her history still lists the payment, but compaction has dropped its block.
#[test]
fn a_wallet_asks_at_once_for_a_missing_block_of_its_own_even_if_that_payment_is_final() {
    let mut mesh = Mesh::new("LGll");
    let [send, last] = [6, 7].map(|cents| mesh.town.send(PAYER, GATEWAY, cents));
    mesh.town.anchor();
    mesh.publish();
    mesh.configure(PAYER, Config { light_slack_bytes: 0, light_carried_bytes: 0, ..Config::DEFAULT });
    mesh.chain(&[LEDGER, GATEWAY, PAYER]);
    mesh.within(130, |mesh| mesh.is_final(PAYER, &send));

    // The new key voids these, so they are watched again, and leave no room in a query for a block that is not due.
    let voided = Vec::from_iter((1..=20).map(|cents| mesh.pay(GATEWAY, PAYER, cents)));
    mesh.within(30, |mesh| voided.iter().all(|send| mesh.is_final(PAYER, send) && mesh.is_claimed(PAYER, send)));
    mesh.wait(3);
    assert!(!mesh[PAYER].light_wallet().unwrap().held().holds(&send));

    mesh.is_settling = false;
    replace_ledger(&mut mesh);
    mesh.join(LEDGER, GATEWAY);
    mesh.within(3, |mesh| !mesh[PAYER].is_caught_up());
    mesh.within(30, |mesh| mesh[PAYER].may_sign());
    assert_eq!(mesh.pay(PAYER, PAYEE, 8).seq, last.seq + 21);
}

/// The payer's last payments are saved on the relay alone, and rest on a leaf that a new ledger key voids. The relay hears of
/// that key with no route, and the payer loses her disk. Returns the last payment.
fn void_a_witnessed_chain(mesh: &mut Mesh, payments: usize, compacts: bool) -> BlockId {
    mesh.chain(&[LEDGER, GATEWAY, PAYER]);
    let earlier = mesh.pay(PAYER, GATEWAY, 1);
    mesh.within(5, |mesh| mesh.is_final(PAYER, &earlier));
    mesh.cut_off(PAYER);
    mesh.join(PAYER, RELAY);
    let saved = (0..payments).map(|_| mesh.pay(PAYER, GATEWAY, 2)).last().unwrap();
    mesh.within(30, |mesh| mesh.is_saved(PAYER, &saved));
    mesh.lose_disk(PAYER);

    replace_ledger(mesh);
    mesh.chain(&[LEDGER, GATEWAY, PAYEE]);
    mesh.within(30, |mesh| mesh.is_final(LEDGER, &earlier));
    mesh.cut_off(PAYEE);
    mesh.join(PAYEE, RELAY);
    let key = mesh.town.fixture.ledger.public();
    mesh.within(5, |mesh| *mesh[RELAY].network().ledger() == key);
    mesh.cut_off(RELAY);
    if compacts {
        mesh.configure(RELAY, Config { light_slack_bytes: 0, light_carried_bytes: 0, ..Config::DEFAULT });
    }
    mesh.join(PAYEE, RELAY);
    mesh.wait(2);
    mesh.cut_off(RELAY);
    let relay = mesh[RELAY].light_wallet().unwrap();
    assert!(!relay.held().holds(&saved) && relay.unrooted().count() == 1);
    saved
}

#[test]
fn a_witness_delivers_the_blocks_that_rested_on_a_void_leaf_and_only_then_releases_them() {
    for (payments, compacts, restarts) in [(1, false, false), (1, false, true), (1, true, true), (1500, true, false)] {
        println!("{payments} payments, compacts: {compacts}, restarts: {restarts}");
        let mut mesh = Mesh::new("LGlll");
        let saved = void_a_witnessed_chain(&mut mesh, payments, compacts);
        if restarts {
            assert!(mesh[RELAY].keep_all());
            mesh.cut_power(RELAY);
        }
        mesh.throughout(60, |mesh| mesh.witnessed(RELAY) == 1);
        mesh.join(GATEWAY, RELAY);
        mesh.within(60, |mesh| mesh.is_final(LEDGER, &saved) && mesh.witnessed(RELAY) == 0);
    }
}

/// The relay was the witness, and has lost its disk as the payer has. The payee hears of the new key with no route.
#[test]
fn a_payee_delivers_the_claimed_sends_that_rested_on_a_void_leaf() {
    for (compacts, restarts) in [(false, false), (false, true), (true, true)] {
        let mut mesh = Mesh::new("LGlll");
        mesh.chain(&[LEDGER, GATEWAY, PAYER]);
        let earlier = mesh.pay(PAYER, GATEWAY, 1);
        mesh.within(5, |mesh| mesh.is_final(PAYER, &earlier));
        mesh.cut_off(PAYER);
        mesh.chain(&[PAYER, RELAY, PAYEE]);
        mesh.wait(10);
        let sends = [mesh.pay(PAYER, PAYEE, 2), mesh.pay(PAYER, PAYEE, 3)];
        mesh.within(60, |mesh| sends.iter().all(|send| mesh.is_claimed(PAYEE, send)));
        assert_eq!(mesh.witnessed(PAYEE), 0);
        mesh.lose_disk(PAYER);
        mesh.lose_disk(RELAY);

        replace_ledger(&mut mesh);
        mesh.chain(&[LEDGER, GATEWAY, RELAY]);
        mesh.within(30, |mesh| mesh.is_final(LEDGER, &earlier));
        mesh.cut_off(RELAY);
        if compacts {
            mesh.configure(PAYEE, Config { light_slack_bytes: 0, light_carried_bytes: 0, ..Config::DEFAULT });
        }
        mesh.join(RELAY, PAYEE);
        let key = mesh.town.fixture.ledger.public();
        mesh.within(5, |mesh| *mesh[PAYEE].network().ledger() == key);
        mesh.wait(2);
        mesh.cut_off(PAYEE);
        if restarts {
            assert!(mesh[PAYEE].keep_all());
            mesh.cut_power(PAYEE);
        }
        assert!(!mesh[PAYEE].light_wallet().unwrap().held().holds(&sends[1]));
        mesh.join(GATEWAY, PAYEE);
        mesh.within(60, |mesh| sends.iter().all(|send| mesh.is_final(PAYEE, send)) && mesh.witnessed(PAYEE) == 0);
    }
}

#[test]
fn a_witness_shows_the_payer_her_block_that_rested_on_a_void_leaf() {
    let mut mesh = Mesh::new("LGlll");
    let saved = void_a_witnessed_chain(&mut mesh, 1, true);
    // Only its answer to the payer can tell of that block.
    mesh.meddle(|from, _, message| match message {
        Message::Light(_) if from == RELAY => Vec::new(),
        _ => vec![message],
    });
    mesh.chain(&[GATEWAY, PAYER, RELAY]);
    mesh.within(60, |mesh| mesh[PAYER].may_sign());
    assert!(mesh.verdict(PAYER, &saved).is_some());
    assert_eq!(mesh.pay(PAYER, GATEWAY, 3).seq, saved.seq + 1);
}

#[test]
fn the_page_keeps_its_history_and_its_provisional_money_over_a_new_ledger_key() {
    fn look(mesh: &mut Mesh) -> (usize, Option<u64>) {
        assert!(mesh[PAYEE].review_history());
        let page = mesh[PAYEE].page(Limit { cents: 10_000, written_off: 0 });
        (page.history().entries().len(), page.summary().money.map(|money| money.provisional))
    }
    let mut mesh = Mesh::new("LGll");
    mesh.is_settling = false;
    mesh.chain(&[LEDGER, GATEWAY, PAYER, PAYEE]);
    let send = mesh.pay(PAYER, PAYEE, 700);
    mesh.within(10, |mesh| mesh.is_claimed(PAYEE, &send));
    let (payments, provisional) = look(&mut mesh);
    assert_eq!(provisional, Some(700));

    replace_ledger(&mut mesh);
    mesh.join(LEDGER, GATEWAY);
    mesh.throughout(60, |mesh| look(mesh).0 >= payments);
    assert_eq!(*mesh[PAYEE].network().ledger(), mesh.town.fixture.ledger.public());
    assert_eq!(look(&mut mesh).1, Some(700));
}

/// The repair keeps the leaves that came after the damage, and not the record of their root.
#[test]
fn a_new_ledger_key_takes_back_finality_from_a_wallet_whose_log_was_damaged() {
    for is_damaged in [false, true] {
        let mut mesh = Mesh::new("LGll");
        assert!(mesh[PAYEE].keep_all());
        let (name, mut len) = (format!("light-{}.log", mesh.address(PAYEE)), 0);
        mesh.backup(PAYEE).tamper(|file, bytes, _| len += if file == name { bytes.len() } else { 0 });
        mesh.chain(&[LEDGER, GATEWAY, PAYEE]);
        let send = mesh.pay(GATEWAY, PAYEE, 700);
        mesh.within(10, |mesh| mesh[PAYEE].view().unwrap().balance().settled == BALANCE + 700);
        assert!(mesh[PAYEE].keep_all());
        let disk = mesh.backup(PAYEE);
        disk.tamper(|file, bytes, _| {
            if is_damaged && file == name {
                bytes[len - 1] ^= 1;
            }
        });
        mesh.start_from(PAYEE, disk);
        assert!(mesh.is_final(PAYEE, &send));

        mesh.is_settling = false;
        replace_ledger(&mut mesh);
        mesh.chain(&[GATEWAY, LEDGER, PAYEE]);
        mesh.within(60, |mesh| mesh[PAYEE].may_sign() && mesh.is_applied(LEDGER, &send));
        assert!(!mesh.is_final(LEDGER, &send));
        assert!(!mesh.is_final(PAYEE, &send), "damaged: {is_damaged}");
    }
}

/// Nothing is void, but nobody who knows of the new key believes the old key's leaves.
#[test]
fn a_wallet_that_may_sign_again_after_a_new_ledger_key_can_pay_a_stranger_offline() {
    let mut mesh = Mesh::new("LGll");
    replace_ledger(&mut mesh);
    mesh.join(LEDGER, GATEWAY);
    mesh.wait(10);
    for wallet in [PAYER, PAYEE] {
        mesh.join(GATEWAY, wallet);
        mesh.within(5, |mesh| mesh[wallet].network().handover().is_some());
        mesh.within(30, |mesh| mesh[wallet].may_sign());
        mesh.cut_off(wallet);
    }
    mesh.join(PAYER, PAYEE);
    let send = mesh.pay(PAYER, PAYEE, 700);
    mesh.within(30, |mesh| mesh.is_saved(PAYER, &send) && mesh.is_applied(PAYEE, &send));
}

/// The payer has gone, and her payment's proof rests on a leaf that a new key voids. No checkpoint settles it. Says whether the
/// payee, who ends with its proof again, is shown it as anything but applied meanwhile.
fn waits_again(has_new_key: bool, has_reached_gateway: bool) -> bool {
    let mut mesh = Mesh::new("LGll");
    mesh.chain(&[LEDGER, GATEWAY, PAYER, PAYEE]);
    let earlier = mesh.pay(PAYER, GATEWAY, 1);
    mesh.within(5, |mesh| mesh.is_final(PAYER, &earlier));
    mesh.wait(5);
    mesh.is_settling = false;
    if !has_reached_gateway {
        mesh.cut(GATEWAY, PAYER);
    }
    let send = mesh.pay(PAYER, PAYEE, 700);
    mesh.within(10, |mesh| mesh.is_applied(PAYEE, &send) && mesh.is_applied(GATEWAY, &send) == has_reached_gateway);
    mesh.cut_off(PAYER);
    if has_new_key {
        replace_ledger(&mut mesh);
        mesh.join(LEDGER, GATEWAY);
    }
    mesh.join(GATEWAY, PAYEE);
    let mut has_waited = false;
    mesh.throughout(30, |mesh| {
        has_waited |= mesh[PAYEE].may_show_provisional(&send) && !mesh.is_applied(PAYEE, &send);
        true
    });
    assert!(mesh[PAYEE].may_show_provisional(&send) && mesh.is_applied(PAYEE, &send), "she has no new proof");
    has_waited
}

#[test]
fn a_payee_fetches_a_new_proof_of_a_payment_that_rested_on_a_void_leaf() {
    for has_reached_gateway in [true, false] {
        assert!(!waits_again(false, has_reached_gateway), "the control");
        assert!(!waits_again(true, has_reached_gateway));
    }
}

/// A neighbour has given it back to an old disk, so her wallet log lacks it. It rests on a leaf that the new key voids.
#[test]
fn an_owner_remembers_a_block_that_she_had_got_back_and_that_a_new_ledger_key_drops() {
    for has_new_key in [false, true] {
        let mut mesh = Mesh::new("LGlll");
        mesh.configure(PAYER, Config { light_slack_bytes: 0, light_carried_bytes: 0, ..Config::DEFAULT });
        mesh.chain(&[LEDGER, GATEWAY, PAYER]);
        for cents in [1, 2] {
            let earlier = mesh.pay(PAYER, GATEWAY, cents);
            mesh.within(5, |mesh| mesh.is_final(PAYER, &earlier));
        }
        mesh.wait(5);
        mesh.cut_off(PAYER);
        let old = mesh.backup(PAYER);
        mesh.join(PAYER, RELAY);
        let saved = mesh.pay(PAYER, GATEWAY, 2);
        mesh.within(5, |mesh| mesh.is_saved(PAYER, &saved));
        mesh.start_from(PAYER, old);
        mesh.join(PAYER, RELAY);
        mesh.within(30, |mesh| mesh[PAYER].may_sign() && mesh[PAYER].view().unwrap().holds(&saved));
        mesh.cut_off(PAYER);

        if has_new_key {
            replace_ledger(&mut mesh);
            mesh.join(LEDGER, GATEWAY);
            mesh.wait(10);
        }
        mesh.join(GATEWAY, PAYER);
        mesh.throughout(150, |mesh| !mesh[PAYER].may_sign() || mesh[PAYER].view().unwrap().holds(&saved));
        mesh.join(RELAY, GATEWAY);
        mesh.within(130, |mesh| mesh[PAYER].may_sign());
        assert_eq!(mesh.pay(PAYER, GATEWAY, 3).seq, saved.seq + 1);
    }
}

/// A wiped wallet has her last block back from a neighbour, and cannot sign after it until she has read her settled blocks.
#[test]
fn a_wiped_wallet_that_still_lacks_her_earlier_blocks_remembers_one_that_a_new_ledger_key_drops() {
    for (is_restarted, has_new_key) in [(false, false), (true, false), (false, true), (true, true)] {
        println!("restarted: {is_restarted}, new key: {has_new_key}");
        let mut mesh = Mesh::new("LGlll");
        mesh.chain(&[LEDGER, GATEWAY, PAYER]);
        for cents in [1, 2] {
            let earlier = mesh.pay(PAYER, GATEWAY, cents);
            mesh.within(5, |mesh| mesh.is_final(PAYER, &earlier));
        }
        mesh.wait(5);
        mesh.cut_off(PAYER);
        // Her blocks come back in two answers.
        let mut saved = Vec::new();
        for witness in [PAYEE, RELAY] {
            mesh.join(PAYER, witness);
            let paid = mesh.pay(PAYER, GATEWAY, 2);
            mesh.within(5, |mesh| mesh.is_saved(PAYER, &paid));
            mesh.cut_off(PAYER);
            saved.push((witness, paid));
        }
        mesh.lose_disk(PAYER);
        for (witness, paid) in &saved {
            mesh.join(PAYER, *witness);
            mesh.within(5, |mesh| mesh[PAYER].view().unwrap().holds(paid));
            mesh.wait(1);
            mesh.cut_off(PAYER);
        }
        assert_eq!(mesh[PAYER].view().unwrap().head(), None);
        if is_restarted {
            mesh.cut_power(PAYER);
        }
        if has_new_key {
            replace_ledger(&mut mesh);
            mesh.join(LEDGER, GATEWAY);
            mesh.wait(10);
        }

        let (_, last) = saved[1];
        mesh.join(GATEWAY, PAYER);
        mesh.throughout(150, |mesh| !mesh[PAYER].may_sign() || mesh[PAYER].view().unwrap().holds(&last));
        mesh.join(RELAY, GATEWAY);
        mesh.within(130, |mesh| mesh[PAYER].may_sign());
        assert_eq!(mesh.pay(PAYER, GATEWAY, 3).seq, last.seq + 1);
    }
}

/// The ledger holds next to nothing of what the gateway does, but all that the old key anchored.
#[test]
fn a_backlog_of_several_bundles_reaches_a_ledger_that_holds_only_what_the_old_key_anchored() {
    let mut mesh = Mesh::new("LGl");
    replace_ledger(&mut mesh);
    let last = (0..6000).map(|_| mesh.town.send(PAYER, PAYEE, 1)).max().unwrap();
    mesh.publish_to(GATEWAY);
    mesh.configure(GATEWAY, Config { large_blocks: 100, bundle_blocks: 4000, ..Config::DEFAULT });
    mesh.meddle(|_, _, message| match message {
        Message::Gossip(gossip::Message::Have(_)) => Vec::new(),
        _ => vec![message],
    });
    mesh.join(LEDGER, GATEWAY);
    mesh.within(120, |mesh| mesh.is_final(LEDGER, &last));
}

/// The handover that begins each link is in the bulk lane, and a light wallet's hello overtakes it.
fn let_hellos_overtake_handovers(mesh: &mut Mesh) {
    let mut late = std::collections::BTreeMap::new();
    mesh.meddle(move |from, to, message| match &message {
        Message::Gossip(gossip::Message::Checkpoints(it))
            if from > GATEWAY && it.first().is_some_and(|first| first.handover.is_some()) =>
        {
            late.insert((from, to), message);
            Vec::new()
        }
        Message::Light(kestrel_light::Message::Hello(_)) => {
            [message].into_iter().chain(late.remove(&(from, to))).collect()
        }
        _ => vec![message],
    });
}

/// A hamlet's full node has a payment that the ledger lacks, and only a walker comes. She meets that node, or else a light
/// wallet in its range. Returns how many trips it takes until the payment is final there.
fn trips_to_finality(kind: char, has_new_key: bool, has_void_checkpoint: bool, meets_node: bool) -> Option<usize> {
    const WALKER: usize = 4;
    let mut mesh = Mesh::new(&format!("LGl{kind}l"));
    mesh.chain(&[LEDGER, GATEWAY, PAYEE, PAYER]);
    mesh.wait(10);
    let mut sends = Vec::new();
    if has_void_checkpoint {
        sends.push(mesh.pay(PAYER, PAYEE, 5));
        mesh.wait(20);
        assert!(mesh.is_final(PAYEE, &sends[0]));
    }
    mesh.cut(GATEWAY, PAYEE);
    mesh.wait(20);
    sends.push(mesh.pay(PAYER, PAYEE, 7));
    mesh.wait(30);
    let_hellos_overtake_handovers(&mut mesh);
    if has_new_key {
        replace_ledger(&mut mesh);
        mesh.join(LEDGER, GATEWAY);
    }
    (1..=8).find(|_| {
        for stop in [GATEWAY, if meets_node { PAYEE } else { PAYER }] {
            mesh.join(WALKER, stop);
            mesh.wait(40);
            mesh.cut_off(WALKER);
            mesh.wait(60);
        }
        !mesh[PAYEE].lattice().is_switching() && sends.iter().all(|send| mesh.is_final(PAYEE, send))
    })
}

/// The control needs a carried bundle each way. A light wallet in the hamlet can save some trips, but not with an old leaf.
#[test]
fn a_walker_brings_a_full_node_the_new_key_and_finality() {
    for (kind, meets_node) in [('G', false), ('G', true), ('F', false), ('F', true)] {
        let control = trips_to_finality(kind, false, false, true).unwrap();
        for has_void_checkpoint in [false, true] {
            let trips = trips_to_finality(kind, true, has_void_checkpoint, meets_node);
            println!("{kind}, meets it: {meets_node}, void: {has_void_checkpoint}: {trips:?} trips, against {control}");
            assert!(trips.is_some_and(|trips| trips <= control));
        }
    }
}

#[test]
fn a_light_wallet_cannot_give_a_full_node_a_key_that_the_agency_has_not_named() {
    let mut mesh = Mesh::new("LGlF");
    mesh.join(PAYER, PAYEE);
    mesh.wait(5);
    let (network, key) = (mesh.town.lattice.network().clone(), SecretKey::from_seed([77; 32]));
    let (after, prev) = mesh.town.lattice.last_checkpoint();
    let successor = Successor { key: key.public(), after, repeats_to: after + 1 };
    let handover = Some(Box::new(Handover::sign(&network, &key, 1, successor)));
    let forged = Checkpoint { handover, ..Checkpoint::sign(&network, &key, after + 1, prev, Vec::new()) };
    mesh.meddle(move |from, _, message| match from {
        PAYER => vec![message, Message::Gossip(gossip::Message::Checkpoints(vec![forged.clone()]))],
        _ => vec![message],
    });
    let send = mesh.pay(PAYER, PAYEE, 7);
    mesh.within(10, |mesh| mesh.is_applied(PAYEE, &send));
    assert!(mesh[PAYEE].network().handover().is_none());
}

/// A walker who knows the new key visits one phone of a cut-off village, and has no carried bundle yet. Returns whether a
/// light stall there still sees a light payer's payment.
fn village_trades_after_a_visit(kind: char, meets_node: bool) -> bool {
    const NODE: usize = 4;
    const WALKER: usize = 5;
    let mut mesh = Mesh::new(&format!("LGll{kind}l"));
    mesh.chain(&[PAYER, NODE, PAYEE, PAYER]);
    mesh.wait(10);
    let first = mesh.pay(PAYER, NODE, 1);
    mesh.within(20, |mesh| mesh.is_claimed(NODE, &first));
    mesh.town.send(6, 7, 1);
    mesh.town.anchor();
    let_hellos_overtake_handovers(&mut mesh);
    replace_ledger(&mut mesh);
    mesh.join(LEDGER, GATEWAY);
    for stop in [GATEWAY, if meets_node { NODE } else { PAYER }] {
        mesh.join(WALKER, stop);
        mesh.wait(40);
        mesh.cut_off(WALKER);
        mesh.wait(60);
    }
    let order = mesh.order(PAYEE, 7);
    let Ok(send) = mesh.submit_within(70, PAYER, &order) else { return false };
    mesh.wait(70);
    mesh.is_applied(PAYEE, &send)
}

#[test]
fn a_village_trades_on_when_a_walker_has_shown_its_full_node_a_new_key() {
    assert!(village_trades_after_a_visit('G', true));
    assert!(village_trades_after_a_visit('F', true));
}

/// B6 in docs/known-issues.md.
#[test]
#[should_panic(expected = "the stall does not see the payment")]
fn a_village_trades_on_when_a_walker_has_shown_a_light_wallet_a_new_key() {
    assert!(village_trades_after_a_visit('G', false), "the stall does not see the payment");
}

/// She was restored from a leaf, and has signed after it. The new key's ledger has none of the blocks before that.
fn void_the_leaf_before_her_last_block() -> (Mesh, BlockId) {
    let mut mesh = Mesh::new("LGll");
    let (after, prev) = mesh.town.lattice.last_checkpoint();
    (0..150).for_each(|_| _ = mesh.town.send(PAYER, GATEWAY, 1));
    mesh.town.anchor();
    let (old_ledger, old_gateway) = (mesh.backup(LEDGER), mesh.backup(GATEWAY));
    mesh.publish();
    mesh.lose_disk(PAYER);
    mesh.chain(&[LEDGER, GATEWAY, PAYER]);
    mesh.within(60, |mesh| mesh[PAYER].may_sign());
    mesh.cut_off(GATEWAY);
    mesh.join(PAYER, PAYEE);
    mesh.wait(5);
    let last = mesh.pay(PAYER, PAYEE, 5);
    mesh.wait(5);

    let (network, key) = (mesh.town.fixture.network.clone(), SecretKey::from_seed([5; 32]));
    let successor = Successor { key: key.public(), after, repeats_to: after + 1 };
    let handover = Some(Box::new(Handover::sign(&network, &mesh.town.keys[0], 1, successor)));
    let unsigned = Checkpoint { handover, ..Checkpoint::sign(&network, &key, after + 1, prev, Vec::new()) };
    let carrier = Checkpoint { signature: key.sign(Domain::Checkpoint, &unsigned.hash(&network)), ..unsigned };
    (mesh.town.fixture.ledger, mesh.redials) = (key, true);
    mesh.start_in(LEDGER, old_ledger, &network.with_handover(Some(&carrier)));
    mesh[LEDGER].admit(|lattice| _ = lattice.insert_checkpoint(&carrier));
    mesh.start_from(GATEWAY, old_gateway);
    mesh.chain(&[LEDGER, GATEWAY, PAYER]);
    mesh.within(200, |mesh| mesh[PAYER].readiness() == Some(kestrel_wallet::Readiness::MissingBlocks));
    (mesh, last)
}

#[test]
#[should_panic(expected = "she cannot pay")]
fn she_can_pay_though_no_node_in_reach_has_the_blocks_before_her_last() {
    let (mut mesh, _) = void_the_leaf_before_her_last_block();
    mesh[PAYER].overrule_wait().unwrap();
    mesh.wait(300);
    assert!(mesh[PAYER].may_sign(), "she cannot pay");
}

#[test]
fn no_overrule_is_offered_that_would_leave_her_waiting_for_the_blocks_before_her_last() {
    let (mut mesh, last) = void_the_leaf_before_her_last_block();
    mesh.throughout(200, |mesh| !mesh[PAYER].may_sign() && !mesh[PAYER].has_compared() && !mesh[PAYER].can_overrule());
    assert!(mesh[PAYER].owner().unwrap().later_block().is_some(), "there was nothing to overrule");
    assert!(!mesh[PAYER].overrule_wait().unwrap());

    let town = &mesh.town.lattice;
    let blocks =
        Vec::from_iter(town.refs(0..town.len()).map(|at| (town.id(at), town.block(at), town.stored_proof(at))));
    mesh[GATEWAY]
        .admit(|lattice| blocks.iter().for_each(|(id, block, proof)| _ = lattice.insert(id, block, proof.as_ref())));
    mesh.within(300, |mesh| mesh[PAYER].may_sign());
    assert_eq!(mesh.pay(PAYER, GATEWAY, 2).seq, last.seq + 1);
}
