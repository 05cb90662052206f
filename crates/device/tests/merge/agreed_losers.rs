//! A backlog that reaches the ledger bit by bit still ends with the winners that its gateway had.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::sync::LazyLock;
use std::time::Duration;

use kestrel_device::{Message, SettlementState};
use kestrel_lattice::{BlockId, Verdict};
use kestrel_sync::{Config, session, transfer};

use super::SHARED;
use super::rig::{FAST, History, Mesh, SLOW};
use super::uplinks::anchor;

const LEDGER: usize = 0;
const GATEWAY: usize = 1;
const SMALL: Config = Config { large_blocks: 400, inline_bytes: 2000, piece_bytes: 2000, ..Config::DEFAULT };

/// Nearly everybody trades in both valleys, and so forks.
static VALLEYS: LazyLock<[History; 2]> = LazyLock::new(|| [SHARED.trade(0..400, 1500), SHARED.trade(1..400, 1500)]);

fn both_valleys() -> History {
    let mut both = VALLEYS[0].clone();
    both.blocks.extend_from_slice(&VALLEYS[1].blocks[SHARED.blocks.len()..]);
    both
}

fn with_ledger(histories: &[&History], config: Config) -> Mesh {
    let mut mesh = Mesh::new(&Vec::from_iter([&*SHARED].iter().chain(histories).map(|history| Some(*history))));
    mesh.make_ledger(LEDGER);
    mesh.phones[LEDGER].set_settlement(SettlementState::Signing);
    mesh.phones.iter_mut().for_each(|phone| phone.set_config(config));
    mesh
}

fn losers(mesh: &Mesh) -> Vec<BlockId> {
    let lattice = mesh.phones[GATEWAY].lattice();
    let lost = lattice.refs(0..lattice.len()).filter(|at| lattice.status(*at).verdict == Verdict::Lost);
    lost.map(|at| lattice.id(at)).collect()
}

fn assert_no_loser_is_anchored(mut mesh: Mesh) {
    let losers = losers(&mesh);
    assert!(losers.len() > 2000);
    mesh.join(LEDGER, GATEWAY, SLOW);
    settle(&mut mesh, &losers);
}

/// Lets the ledger sign at every chance until all is final, and checks that none of these is.
pub fn settle(mesh: &mut Mesh, losers: &[BlockId]) {
    mesh.until(|mesh| {
        anchor(mesh);
        mesh.agrees() && mesh.phones[LEDGER].lattice().provisional() == 0
    });
    let ledger = mesh.phones[LEDGER].lattice();
    let anchored = losers.iter().filter(|id| ledger.is_anchored(ledger.find(id).unwrap())).count();
    assert_eq!(anchored, 0, "agreed losers are final");
}

#[test]
fn no_loser_is_anchored_between_the_slices_of_a_bundle() {
    assert_no_loser_is_anchored(with_ledger(&[&both_valleys()], Config { slice_blocks: 100, ..SMALL }));
}

#[test]
fn no_loser_is_anchored_between_a_bundle_and_its_continuation() {
    assert_no_loser_is_anchored(with_ledger(&[&both_valleys()], Config { bundle_blocks: 3000, ..SMALL }));
}

#[test]
fn no_loser_is_anchored_from_a_bundle_that_one_valley_packed_for_the_other() {
    let mut mesh = with_ledger(&[&VALLEYS[0], &VALLEYS[1], &VALLEYS[1]], SMALL);
    mesh.join(2, 3, FAST);
    mesh.join(GATEWAY, 2, SLOW);
    mesh.until(|mesh| mesh.phones[GATEWAY].lattice().len() as usize == both_valleys().blocks.len());
    assert_no_loser_is_anchored(mesh);
}

/// When the gateway learns of the rivals.
#[derive(Clone, Copy, PartialEq)]
enum Uplink {
    Up,
    /// It is up, and the ledger has begun to admit the bundle.
    Idle,
    Down,
    DownAndGatewayRestarts,
}

/// A gateway's bundle has begun to go up when the gateway gets `news`, whose rivals beat some of the blocks in it.
/// Returns how many large bundles the ledger asked for.
fn assert_late_rivals_win(backlog: &History, news: &History, uplink: Uplink) -> usize {
    let (mut mesh, wanted) = (with_ledger(&[backlog], SMALL), Rc::new(RefCell::new(BTreeSet::new())));
    let names = wanted.clone();
    mesh.meddler = Box::new(move |from, message| {
        if let Message::Session(session::Message::Transfer(transfer::Message::Want(name, _))) = &message
            && from == LEDGER
        {
            names.borrow_mut().insert(*name);
        }
        vec![message]
    });
    mesh.join(LEDGER, GATEWAY, SLOW / 4);
    mesh.until(|mesh| mesh.phones[LEDGER].merge_progress().is_some_and(|it| it.held > it.total / 2));
    if uplink == Uplink::Idle {
        mesh.until(|mesh| mesh.phones[LEDGER].lattice().len() as usize > SHARED.blocks.len());
    }
    let is_down = matches!(uplink, Uplink::Down | Uplink::DownAndGatewayRestarts);
    if is_down {
        mesh.cut_off(GATEWAY);
    }
    let source = Mesh::new(&[Some(news)]).phones.remove(0);
    mesh.phones[GATEWAY].admit(|lattice| {
        for at in source.lattice().refs(0..source.lattice().len()) {
            let proof = source.lattice().stored_proof(at);
            lattice.insert(&source.lattice().id(at), &source.lattice().block(at), proof.as_ref());
        }
    });
    let losers = losers(&mesh);
    assert!(losers.iter().any(|id| backlog.blocks.iter().any(|(_, sent, _)| sent == id)));
    if uplink == Uplink::DownAndGatewayRestarts {
        let later = mesh.now + Duration::from_secs(1);
        mesh.until(|mesh| mesh.now >= later);
        mesh.restart(GATEWAY);
        mesh.phones[GATEWAY].set_config(SMALL);
    }
    if is_down {
        mesh.join(LEDGER, GATEWAY, SLOW / 4);
    }
    settle(&mut mesh, &losers);
    wanted.take().len()
}

/// A rival that beats the first block which this person signed in `backlog` after `past`.
pub fn lower_rival(past: &History, backlog: &History, who: u64) -> History {
    let sent = backlog.blocks[past.blocks.len()..].iter().find(|(signer, ..)| *signer == who).unwrap().1;
    (1..).map(|cents| past.rivals(who, cents..cents + 1)).find(|rival| rival.heads[&who].hash < sent.hash).unwrap()
}

#[test]
fn a_rival_overtakes_the_bundle_that_has_its_loser() {
    let news = lower_rival(&SHARED, &VALLEYS[0], 20);
    for uplink in [Uplink::Up, Uplink::Down, Uplink::DownAndGatewayRestarts] {
        assert_eq!(assert_late_rivals_win(&VALLEYS[0], &news, uplink), 1, "the upload began again");
    }
}

#[test]
fn a_bundle_is_withdrawn_when_a_merge_has_overturned_many_of_its_blocks() {
    for uplink in [Uplink::Up, Uplink::Down, Uplink::DownAndGatewayRestarts] {
        assert_late_rivals_win(&VALLEYS[0], &VALLEYS[1], uplink);
    }
}

#[test]
fn a_bundle_is_withdrawn_when_a_rival_is_too_far_along_its_chain_to_go_ahead() {
    let past = SHARED.trade(20..22, 2000);
    let backlog = past.trade(0..400, 1500);
    assert_late_rivals_win(&backlog, &lower_rival(&past, &backlog, 20), Uplink::Up);
}

#[test]
#[should_panic(expected = "agreed losers are final")]
fn a_rival_wins_though_the_ledger_has_begun_to_admit_its_loser() {
    assert_late_rivals_win(&VALLEYS[0], &lower_rival(&SHARED, &VALLEYS[0], 20), Uplink::Idle);
}
