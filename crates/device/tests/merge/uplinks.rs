//! Gateways that bring the ledger a backlog.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;

use kestrel_device::{Message, SettlementState};
use kestrel_lattice::Checkpoint;
use kestrel_sync::session::{self, Delivery, Frame};
use kestrel_sync::{Config, transfer};

use super::SHARED;
use super::rig::{History, Mesh, SLOW, as_keep};

const LEDGER: usize = 0;

/// Plays the database's part.
pub fn anchor(mesh: &mut Mesh) {
    anchor_up_to(mesh, 20_000);
}

pub fn anchor_up_to(mesh: &mut Mesh, blocks: usize) {
    let fixture = &mesh.fixture;
    mesh.phones[LEDGER].admit(|lattice| {
        let (heads, (number, hash)) = (lattice.propose(blocks).heads, lattice.last_checkpoint());
        if !heads.is_empty() {
            lattice.insert_checkpoint(&Checkpoint::sign(&fixture.network, &fixture.ledger, number + 1, hash, heads));
        }
    });
}

/// The ledger, and two gateways for each of three valleys. The second valley's also hold most of the first.
fn star(bundle: usize) -> Mesh {
    let first = SHARED.trade(0..130, 6000);
    let valleys: [History; 3] = [first, SHARED.trade(0..130, 4000).trade(130..260, 6000), SHARED.trade(260..400, 6000)];
    let mut histories = vec![Some(&*SHARED)];
    histories.extend(valleys.iter().flat_map(|valley| [Some(valley); 2]));
    let mut mesh = Mesh::new(&histories);
    mesh.make_ledger(LEDGER);
    mesh.phones[LEDGER].set_settlement(SettlementState::Signing);
    let config =
        Config { large_blocks: 400, inline_bytes: 2000, piece_bytes: 2000, bundle_blocks: bundle, ..Config::DEFAULT };
    mesh.phones.iter_mut().for_each(|phone| phone.set_config(config));
    (1..=6).for_each(|gateway| mesh.join(LEDGER, gateway, SLOW));
    mesh
}

#[test]
fn a_backlog_goes_up_once_and_comes_down_in_one_bundle_that_a_valley_shares() {
    let (mut mesh, pieces_up, names_down) =
        (star(Config::DEFAULT.bundle_blocks), Rc::new(Cell::new(0)), Rc::new(Cell::new(Vec::new())));
    let (up, down) = (pieces_up.clone(), names_down.clone());
    mesh.meddler = Box::new(move |from, message| {
        match &message {
            Message::Session(session::Message::Transfer(transfer::Message::Piece(.., bytes))) if from != LEDGER => {
                up.set(up.get() + bytes.len())
            }
            Message::Session(session::Message::Frame(
                _,
                Frame::Answer { bundle: Delivery::Transfer(manifest), .. },
            )) if from == LEDGER => down.set([down.take(), vec![manifest.id()]].concat()),
            _ => {}
        }
        vec![message]
    });
    mesh.until(|mesh| {
        anchor(mesh);
        mesh.agrees() && mesh.phones[LEDGER].lattice().provisional() == 0
    });
    // These payments take about 8 bytes each, and there is a signature for each of 390 accounts, or twice for some.
    assert!(pieces_up.get() < 18_000 * 9 + 520 * 64, "{} bytes", pieces_up.get());
    let mut names = names_down.take();
    assert_eq!(names.len(), 6);
    names.sort();
    names.dedup();
    assert_eq!(names.len(), 3);
}

#[test]
fn what_does_not_fit_one_bundle_follows_with_no_reconciliation_in_between() {
    let sessions = [Config::DEFAULT.bundle_blocks, 5000].map(|bundle| {
        let (mut mesh, sessions) = (star(bundle), Rc::new(Cell::new(0)));
        let counter = sessions.clone();
        mesh.meddler = Box::new(move |_, message| {
            let is_last =
                matches!(message, Message::Session(session::Message::Frame(_, Frame::Answer { has_more: false, .. })));
            counter.set(counter.get() + usize::from(is_last));
            vec![message]
        });
        mesh.until(|mesh| {
            anchor(mesh);
            mesh.agrees() && mesh.phones[LEDGER].lattice().provisional() == 0
        });
        sessions.get()
    });
    // Each gateway gives and gets seven or eight bundles in all.
    assert!(sessions[1] <= sessions[0] + 4, "{sessions:?}");
}

#[test]
fn a_gateway_that_crashes_while_its_bundle_is_on_its_way_starts_no_session() {
    let (mut mesh, is_stalled, frames) =
        (star(Config::DEFAULT.bundle_blocks), Rc::new(Cell::new(true)), Rc::new(Cell::new(0)));
    let (stalls, counter) = (is_stalled.clone(), frames.clone());
    mesh.meddler = Box::new(move |from, message| {
        counter.set(
            counter.get() + usize::from(from == 1 && matches!(message, Message::Session(session::Message::Frame(..)))),
        );
        let is_piece =
            matches!(message, Message::Session(session::Message::Transfer(transfer::Message::Piece(_, 1.., _))));
        if is_piece && stalls.get() { vec![] } else { vec![message] }
    });
    mesh.until(|mesh| mesh.now.as_secs() > 10);
    mesh.restart(1);
    mesh.join(LEDGER, 1, SLOW);
    frames.set(0);
    mesh.until(|mesh| mesh.now.as_secs() > 20);
    assert_eq!(frames.get(), 0);
    is_stalled.set(false);
    mesh.until(|mesh| mesh.agrees());
}

#[test]
fn on_a_busy_uplink_a_session_starts_only_when_a_block_does_not_become_final() {
    let mut mesh = Mesh::new(&[Some(&*SHARED); 3]);
    mesh.make_ledger(LEDGER);
    mesh.phones[LEDGER].set_settlement(SettlementState::Signing);
    (1..=2).for_each(|gateway| mesh.join(LEDGER, gateway, SLOW));
    let (is_lossy, frames) = (Rc::new(Cell::new(false)), Rc::new(Cell::new(0)));
    let (loses, counter) = (is_lossy.clone(), frames.clone());
    mesh.meddler = Box::new(move |from, message| {
        counter.set(counter.get() + usize::from(matches!(message, Message::Session(session::Message::Frame(..)))));
        if from == 2 && loses.get() && (matches!(message, Message::Gossip(_)) || as_keep(&message).is_some()) {
            vec![]
        } else {
            vec![message]
        }
    });
    let busy_until = |mesh: &mut Mesh, seconds: u64| {
        mesh.until(|mesh| {
            if mesh.now.subsec_millis() % 250 == 0 {
                _ = mesh.pay(1);
                anchor(mesh);
            }
            mesh.now.as_secs() >= seconds
        })
    };
    mesh.until(|mesh| mesh.now.as_secs() >= 5);
    assert_eq!(frames.get(), 0, "all three were level when the links came up");
    // The first checkpoint has all the enrolments, which is too much for the feed.
    busy_until(&mut mesh, 20);
    frames.set(0);
    busy_until(&mut mesh, 130);
    assert_eq!(frames.get(), 0);

    is_lossy.set(true);
    let id = mesh.pay(2).unwrap();
    busy_until(&mut mesh, 160);
    let lattice = mesh.phones[2].lattice();
    assert!(lattice.status(lattice.find(&id).unwrap()).is_final);
}

#[test]
fn an_uplink_that_looks_level_and_never_lasts_still_has_its_periodic_session() {
    let (mut mesh, frames) = (Mesh::new(&[Some(&*SHARED); 2]), Rc::new(Cell::new(0)));
    mesh.make_ledger(LEDGER);
    mesh.phones[LEDGER].set_settlement(SettlementState::Signing);
    let counter = frames.clone();
    mesh.meddler = Box::new(move |_, message| {
        counter.set(counter.get() + usize::from(matches!(message, Message::Session(session::Message::Frame(..)))));
        vec![message]
    });
    let took = mesh.until(|mesh| {
        if mesh.now.as_millis() % 40_000 == 0 {
            mesh.cut_off(1);
            mesh.join(LEDGER, 1, SLOW);
        }
        frames.get() > 0
    });
    assert!((500.0..640.0).contains(&took), "{took} s");
}

#[test]
fn gateways_that_have_linked_together_do_not_have_their_periodic_sessions_together() {
    let (mut mesh, frames) = (Mesh::new(&[Some(&*SHARED); 9]), Rc::new(Cell::new(0)));
    mesh.make_ledger(LEDGER);
    mesh.phones[LEDGER].set_settlement(SettlementState::Signing);
    let counter = frames.clone();
    mesh.meddler = Box::new(move |_, message| {
        counter.set(counter.get() + usize::from(matches!(message, Message::Session(session::Message::Frame(..)))));
        vec![message]
    });
    (1..9).for_each(|gateway| mesh.join(LEDGER, gateway, SLOW));
    let mut busy_seconds = Vec::new();
    mesh.until(|mesh| {
        if frames.take() > 0 && mesh.now.as_secs() > 60 {
            busy_seconds.push(mesh.now.as_secs());
        }
        mesh.now.as_secs() >= 620
    });
    let span = busy_seconds.last().unwrap() - busy_seconds[0];
    assert!(span > 40, "all sessions fell within {span} s");
}

#[test]
fn many_checkpoints_for_blocks_that_all_gateways_hold_are_packed_once() {
    let mut mesh = Mesh::new(&[Some(&SHARED.trade(0..400, 10_000)); 5]);
    mesh.make_ledger(LEDGER);
    mesh.phones[LEDGER].set_settlement(SettlementState::Signing);
    mesh.phones[LEDGER].set_config(Config { large_blocks: 10, ..Config::DEFAULT });
    anchor(&mut mesh);
    anchor(&mut mesh);
    let packed = Rc::new(Cell::new(0));
    let counter = packed.clone();
    mesh.meddler = Box::new(move |_, message| {
        if let Message::Session(session::Message::Frame(_, Frame::Answer { bundle, .. })) = &message {
            assert!(!matches!(bundle, Delivery::Inline(_)), "that was packed on the spot, for one gateway");
            counter.set(counter.get() + usize::from(matches!(bundle, Delivery::Transfer(_))));
        }
        vec![message]
    });
    (1..5).for_each(|gateway| mesh.join(LEDGER, gateway, SLOW));
    mesh.until(|mesh| mesh.agrees());
    assert_eq!(packed.get(), 4);
}

#[test]
fn gateways_whose_missing_sets_begin_and_end_alike_are_not_sent_each_others_continuations() {
    let valley = |history: &History, i: u64| history.trade(100 * i..100 * (i + 1), 2500);
    let all = (0..4).fold(SHARED.clone(), |history, i| valley(&history, i));
    let bundles_fetched = |gateways: usize| {
        let mut mesh = Mesh::new(&[Some(&all), Some(&valley(&SHARED, 1)), Some(&valley(&SHARED, 2))][..=gateways]);
        mesh.make_ledger(LEDGER);
        mesh.phones[LEDGER].set_settlement(SettlementState::Signing);
        mesh.phones[LEDGER].set_config(Config {
            large_blocks: 400,
            piece_bytes: 2000,
            bundle_blocks: 5000,
            ..Config::DEFAULT
        });
        let asked = Rc::new(RefCell::new(BTreeSet::new()));
        let names = asked.clone();
        mesh.meddler = Box::new(move |from, message| {
            if let Message::Session(session::Message::Transfer(transfer::Message::Want(name, _))) = &message {
                names.borrow_mut().insert((from, *name));
            }
            vec![message]
        });
        (1..=gateways).for_each(|gateway| mesh.join(LEDGER, gateway, SLOW));
        mesh.until(|mesh| mesh.agrees());
        asked.take().len()
    };
    // The two share their first and last bundles, and neither asks for the other's second.
    assert_eq!([1, 2].map(bundles_fetched), [3, 6]);
}

#[test]
fn gateways_that_each_hold_a_little_of_a_settled_backlog_share_its_bundles_while_people_pay() {
    let valley = |history: &History, i: u64| history.trade(50 * i..50 * (i + 1), 1500);
    let all = (0..8).fold(SHARED.clone(), |history, i| valley(&history, i));
    let valleys = [1, 3, 5, 7].map(|i| valley(&SHARED, i));
    let mut mesh = Mesh::new(&Vec::from_iter([&all].into_iter().chain(&valleys).map(Some)));
    mesh.make_ledger(LEDGER);
    mesh.phones[LEDGER].set_settlement(SettlementState::Signing);
    mesh.phones[LEDGER].set_config(Config { large_blocks: 400, bundle_blocks: 8000, ..Config::DEFAULT });
    while mesh.phones[LEDGER].lattice().provisional() > 0 {
        anchor_up_to(&mut mesh, 1000);
    }
    let offered = Rc::new(RefCell::new(Vec::new()));
    let names = offered.clone();
    mesh.meddler = Box::new(move |_, message| {
        if let Message::Session(session::Message::Frame(_, Frame::Answer { bundle, .. })) = &message
            && let Delivery::Transfer(manifest) = bundle
        {
            names.borrow_mut().push(manifest.id());
        }
        vec![message]
    });
    for gateway in 1..=4 {
        mesh.pay(gateway).unwrap();
        mesh.join(LEDGER, gateway, SLOW);
        let later = mesh.now.as_secs() + 3;
        mesh.until(|mesh| {
            anchor(mesh);
            mesh.now.as_secs() >= later
        });
    }
    mesh.until(|mesh| {
        anchor(mesh);
        mesh.agrees() && mesh.phones.iter().all(|phone| phone.lattice().provisional() == 0)
    });
    let offered = offered.take();
    assert_eq!((offered.len(), BTreeSet::from_iter(offered).len()), (12, 3));
    // No bundle had an owner's signature.
    let lattice = mesh.phones[1].lattice();
    let mut others = all.blocks.iter().skip(SHARED.blocks.len()).filter(|(who, ..)| !(50..100).contains(who));
    assert!(others.all(|(_, id, _)| lattice.stored_proof(lattice.find(id).unwrap()).is_none()));
}

#[test]
fn continuations_that_are_never_taken_hold_back_no_other_gateway() {
    let all = SHARED.trade(0..400, 10_000);
    let mut mesh = Mesh::new(&[Some(&all), Some(&SHARED.trade(0..400, 1000)), Some(&SHARED)]);
    mesh.make_ledger(LEDGER);
    mesh.phones[LEDGER].set_settlement(SettlementState::Signing);
    let config = Config { large_blocks: 400, piece_bytes: 2000, bundle_blocks: 1000, ..Config::DEFAULT };
    mesh.phones[LEDGER].set_config(config);
    mesh.meddler = Box::new(|from, message| {
        let is_want = matches!(message, Message::Session(session::Message::Transfer(transfer::Message::Want(..))));
        if from == 1 && is_want { vec![] } else { vec![message] }
    });
    mesh.join(LEDGER, 1, SLOW);
    mesh.until(|mesh| mesh.now.as_secs() >= 5);
    mesh.join(LEDGER, 2, SLOW);
    let took = mesh.until(|mesh| mesh.phones[2].lattice().len() as usize == all.blocks.len());
    assert!(took < 60.0 && (mesh.phones[1].lattice().len() as usize) < all.blocks.len(), "{took} s");
}

#[test]
fn gateways_that_never_send_what_they_offer_hold_up_the_others_only_for_what_the_rest_has_earned() {
    let mut mesh = star(Config::DEFAULT.bundle_blocks);
    mesh.meddler = Box::new(|from, message| {
        let is_piece = matches!(message, Message::Session(session::Message::Transfer(transfer::Message::Piece(..))));
        if from > 4 && is_piece { vec![] } else { vec![message] }
    });
    let took = mesh.until(|mesh| {
        anchor(mesh);
        let is_settled = |phone: usize| {
            let lattice = mesh.phones[phone].lattice();
            lattice.len() as usize >= SHARED.blocks.len() + 24_000 && lattice.provisional() == 0
        };
        (0..=4).all(is_settled)
    });
    // At this scale 24,000 blocks earn 36 s.
    assert!(took < 70.0, "{took} s");
}

#[test]
fn a_ledger_that_has_not_read_its_database_tells_nobody_that_it_is_caught_up() {
    // Its log is whole, and says that it was caught up. But it may be an old one.
    let mut mesh = Mesh::new(&[Some(&SHARED), Some(&SHARED), None]);
    mesh.make_ledger(LEDGER);
    mesh.restart(1);
    (1..=2).for_each(|gateway| mesh.join(LEDGER, gateway, SLOW));
    for (state, seconds) in [(SettlementState::Restoring, 20), (SettlementState::Unavailable, 40)] {
        mesh.phones[LEDGER].set_settlement(state);
        mesh.until(|mesh| mesh.now.as_secs() > seconds);
        assert!(mesh.agrees() && !mesh.phones[1].may_sign() && !mesh.phones[2].lattice().store().is_caught_up());
    }
    mesh.phones[LEDGER].set_settlement(SettlementState::Signing);
    assert!(mesh.until(|mesh| mesh.phones[1].may_sign() && mesh.phones[2].may_sign()) < 50.0);
}
