//! A valley returns through a healthy neighbour's gateway, whose uplink is slower than the bridge.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, VecDeque};
use std::rc::Rc;
use std::sync::LazyLock;
use std::time::Duration;

use kestrel_device::{Message, SettlementState};
use kestrel_lattice::{BlockId, Proof, Run, Signed, Verdict};
use kestrel_proof::Evidence;
use kestrel_sync::{Config, session, transfer};

use super::SHARED;
use super::rig::{FAST, History, Mesh, SLOW};
use super::uplinks::{anchor, anchor_up_to};

const LEDGER: usize = 0;
const GATEWAY: usize = 1;
const FAR: usize = 2;
const PAYER: usize = 3;
const BRIDGE: usize = 4000;
const UPLINK: usize = BRIDGE / 2;
const CONFIG: Config = Config {
    bundle_slice_blocks: 40_000,
    slice_blocks: 5000,
    piece_bytes: 4000,
    inline_bytes: 20_000,
    ..Config::DEFAULT
};
/// The ledger anchors so many blocks a second, so a slice takes it longer than a payment may wait.
const ANCHORED_A_SECOND: usize = 1500;
const LONGEST_WAIT: Duration = Duration::from_secs(5);
/// When the uplink has settled down.
const JOINED: Duration = Duration::from_secs(60);

/// Six villages that trade a little with each other. They have more blocks than a lattice remembers the anchoring of.
static VALLEY: LazyLock<History> = LazyLock::new(|| {
    let mut history = SHARED.clone();
    for round in 0..2 {
        for start in (10..390).step_by(64) {
            history = history.trade(start + round..start + 60, 5000);
        }
        history = history.trade(round..390, 40);
    }
    history.garbled = Some(Vec::new());
    history
});

/// What the healthy valley has been through.
#[derive(Debug, Default)]
struct Watch {
    /// When each checkpoint that the gateway lacks was signed, and each payment that is not final there was made.
    signed: VecDeque<(u64, Duration)>,
    paid: BTreeMap<BlockId, Duration>,
    longest_lag: Duration,
    longest_wait: Duration,
}

impl Watch {
    /// Plays one step of the ledger's database, and of a payer beside the gateway.
    fn step(&mut self, mesh: &mut Mesh) {
        if mesh.now.as_millis().is_multiple_of(6000) {
            // Of two payments at once, only the gossip takes the first to the ledger.
            for _ in 0..2 {
                self.paid.extend(mesh.pay(PAYER).map(|id| (id, mesh.now)));
            }
        }
        if mesh.now.subsec_millis() == 0 {
            anchor_up_to(mesh, ANCHORED_A_SECOND);
            self.signed.push_back((mesh.phones[LEDGER].lattice().last_checkpoint().0, mesh.now));
        }
        let lattice = mesh.phones[GATEWAY].lattice();
        self.signed.retain(|(number, _)| *number > lattice.last_checkpoint().0);
        self.paid.retain(|id, _| !lattice.find(id).is_some_and(|at| lattice.status(at).is_final));
        self.longest_lag = self.signed.iter().map(|(_, at)| mesh.now - *at).fold(self.longest_lag, Duration::max);
        self.longest_wait = self.paid.values().map(|at| mesh.now - *at).fold(self.longest_wait, Duration::max);
    }

    #[track_caller]
    fn assert_prompt(&self) {
        assert!(self.longest_lag < LONGEST_WAIT, "the gateway was {:?} behind", self.longest_lag);
        assert!(self.longest_wait < LONGEST_WAIT, "a payment waited {:?}", self.longest_wait);
    }

    /// Runs until the far end has all of a valley's blocks as final, and returns the time since the bridge came up.
    fn until_final(&mut self, mesh: &mut Mesh, valley: &History) -> f64 {
        let took = mesh.until(|mesh| {
            self.step(mesh);
            let lattice = mesh.phones[FAR].lattice();
            (lattice.len() - lattice.provisional()) as usize >= valley.blocks.len() && lattice.provisional() < 20
        });
        took - JOINED.as_secs_f64()
    }
}

/// A gateway that is level with the ledger, and a valley that is not linked to it yet.
fn beside(valley: &History) -> Mesh {
    let mut mesh = Mesh::new(&[Some(&*SHARED), Some(&*SHARED), Some(valley), Some(&*SHARED)]);
    mesh.make_ledger(LEDGER);
    mesh.phones[LEDGER].set_settlement(SettlementState::Signing);
    mesh.phones.iter_mut().for_each(|phone| phone.set_config(CONFIG));
    mesh.join(LEDGER, GATEWAY, SLOW);
    mesh.until(|mesh| {
        anchor(mesh);
        mesh.now >= JOINED / 2
    });
    mesh.cut_off(GATEWAY);
    mesh.join(LEDGER, GATEWAY, UPLINK);
    mesh.join(GATEWAY, PAYER, FAST);
    mesh.until(|mesh| mesh.now >= JOINED);
    mesh
}

fn bridge_to(valley: &History) -> Mesh {
    let mut mesh = beside(valley);
    mesh.join(GATEWAY, FAR, BRIDGE);
    mesh
}

/// Counts the bytes of the pieces that each device asks for from now on.
fn count_pieces(mesh: &mut Mesh) -> Rc<[Cell<usize>; 4]> {
    let wanted = Rc::new([0; 4].map(Cell::new));
    let counters = wanted.clone();
    mesh.meddler = Box::new(move |from, message| {
        if let Message::Session(session::Message::Transfer(transfer::Message::Want(..))) = &message {
            counters[from].update(|count| count + CONFIG.piece_bytes);
        }
        vec![message]
    });
    wanted
}

#[test]
fn a_gateway_keeps_counting_checkpoints_while_it_forwards_a_valleys_backlog() {
    let (mut mesh, mut watch) = (bridge_to(&VALLEY), Watch::default());
    let wanted = count_pieces(&mut mesh);
    let took = watch.until_final(&mut mesh, &VALLEY);
    let (bundle, uploaded) = (wanted[GATEWAY].get(), wanted[LEDGER].get());
    // The last slice has a sixth of the blocks, and is anchored with the uplink idle.
    let floor = (bundle / UPLINK + VALLEY.blocks.len() / 6 / ANCHORED_A_SECOND) as f64;
    watch.assert_prompt();
    assert!(uploaded <= bundle && took < 1.1 * floor, "{took} s, where the uplink needs {floor}");
}

#[test]
fn the_ledger_takes_no_spare_copy_of_a_bundle_that_its_gateway_is_serving() {
    let mut mesh = Mesh::new(&[Some(&*VALLEY), Some(&*VALLEY), Some(&*SHARED), Some(&*VALLEY)]);
    mesh.make_ledger(LEDGER);
    mesh.phones.iter_mut().for_each(|phone| phone.set_config(CONFIG));
    mesh.join(LEDGER, GATEWAY, UPLINK);
    mesh.until(|mesh| mesh.now >= JOINED);
    let wanted = count_pieces(&mut mesh);
    mesh.join(GATEWAY, FAR, BRIDGE);
    mesh.until(|mesh| mesh.phones[FAR].lattice().len() as usize >= VALLEY.blocks.len());
    assert!(wanted[FAR].get() > 0);
    assert_eq!(wanted[LEDGER].get(), 0);
}

/// The gossip holds back the blocks of an account that has a backlog, so only its signed head tells the ledger of them.
#[test]
fn an_uploading_gateway_expedites_only_what_its_gossip_holds_back_and_without_bls_signatures() {
    let (mut mesh, mut watch) = (bridge_to(&VALLEY), Watch::default());
    mesh.until(|mesh| {
        watch.step(mesh);
        mesh.now >= JOINED * 5 / 2
    });
    let last_head = |history: &History| {
        let (who, id, block) = history.blocks.last().cloned().unwrap();
        let run = Run::with_proof(block, Some(Proof::Signed(mesh.fixture.key(who).sign_block(&id))));
        (id, Message::Expedited(Evidence { runs: vec![run], ..Evidence::default() }))
    };
    let [(held_back, first), (passed, second)] = [&*VALLEY, &SHARED.rivals(395, 1..2)].map(last_head);
    let mut heads = vec![first, second];
    let expedited = Rc::new(RefCell::new(Vec::new()));
    let seen = expedited.clone();
    mesh.meddler = Box::new(move |from, message| {
        if let (GATEWAY, Message::Expedited(evidence)) = (from, &message) {
            seen.borrow_mut().extend(evidence.runs.iter().cloned());
        }
        [message].into_iter().chain(if from == FAR { heads.pop() } else { None }).collect()
    });
    mesh.until(|mesh| {
        watch.step(mesh);
        mesh.now >= JOINED * 3
    });
    watch.assert_prompt();
    assert!(mesh.phones[LEDGER].lattice().len() < VALLEY.blocks.len() as u32, "the upload has ended");
    assert!(mesh.phones[LEDGER].lattice().find(&passed).is_some());
    let expedited = expedited.borrow();
    assert!(!expedited.is_empty() && expedited.iter().all(|run| run.account == held_back.account), "{expedited:?}");
    assert!(expedited.iter().all(|run| matches!(run.proof, Some(Proof::Signed(Signed { bls: None, .. })))));
}

/// The ledger signs at every chance, unless its device says that the feed is congested. Then it signs once a second.
#[test]
fn a_ledger_that_heeds_a_congested_feed_keeps_its_gateway_close_behind() {
    let [heedless, heeding] = [false, true].map(|heeds| {
        let (mut mesh, mut most_behind) = (bridge_to(&VALLEY), 0);
        mesh.until(|mesh| {
            if !heeds || !mesh.phones[LEDGER].is_feed_congested() || mesh.now.subsec_millis() == 0 {
                anchor_up_to(mesh, 500);
            }
            let [ledger, gateway] = [LEDGER, GATEWAY].map(|phone| mesh.phones[phone].lattice());
            most_behind = most_behind.max(ledger.last_checkpoint().0 - gateway.last_checkpoint().0);
            gateway.len() - gateway.provisional() > 30_000
        });
        most_behind
    });
    assert!(heeding <= 8 && heedless > 16, "{heeding} checkpoints behind, against {heedless}");
}

#[test]
fn forwarding_goes_on_after_a_cut_or_a_restart_at_either_end_of_the_uplink() {
    for (restarted, percent) in [(None, 30), (Some(GATEWAY), 80), (Some(LEDGER), 50)] {
        let (mut mesh, mut watch) = (bridge_to(&VALLEY), Watch::default());
        let wanted = count_pieces(&mut mesh);
        mesh.until(|mesh| {
            watch.step(mesh);
            mesh.phones[LEDGER].merge_progress().is_some_and(|it| 100 * it.held > percent * it.total)
        });
        mesh.cut_off(LEDGER);
        if let Some(phone) = restarted {
            mesh.restart(phone);
            mesh.phones[phone].set_config(CONFIG);
            mesh.phones[LEDGER].set_settlement(SettlementState::Signing);
        }
        if restarted == Some(GATEWAY) {
            mesh.join(GATEWAY, FAR, BRIDGE);
            mesh.join(GATEWAY, PAYER, FAST);
        }
        mesh.join(LEDGER, GATEWAY, UPLINK);
        watch.until_final(&mut mesh, &VALLEY);
        let (bundle, uploaded) = (wanted[GATEWAY].get(), wanted[LEDGER].get());
        assert!(uploaded < bundle + bundle / 10, "{restarted:?} at {percent}%: {uploaded} bytes for {bundle}");
        assert!(watch.longest_lag < LONGEST_WAIT, "{restarted:?}: the gateway was {:?} behind", watch.longest_lag);
    }
}

#[test]
fn the_slices_that_crossed_a_broken_bridge_become_final_and_payments_go_on() {
    let (mut mesh, mut watch) = (bridge_to(&VALLEY), Watch::default());
    mesh.until(|mesh| {
        watch.step(mesh);
        mesh.phones[GATEWAY].merge_progress().is_some_and(|it| 2 * it.held > it.total)
    });
    mesh.cut_off(FAR);
    mesh.until(|mesh| {
        watch.step(mesh);
        mesh.now > JOINED + Duration::from_secs(400)
    });
    let [ledger, gateway] = [LEDGER, GATEWAY].map(|phone| mesh.phones[phone].lattice());
    assert!(ledger.len() as usize > SHARED.blocks.len() + 20_000 && gateway.len() - ledger.len() < 5);
    watch.assert_prompt();
    mesh.join(GATEWAY, FAR, BRIDGE);
    watch.until_final(&mut mesh, &VALLEY);
}

/// The valley, with a lower rival for the first new block of each of these people. It arrives after their other blocks.
fn with_lower_rivals(people: std::ops::Range<u64>) -> History {
    let mut valley = VALLEY.clone();
    for who in people {
        let rival = super::agreed_losers::lower_rival(&SHARED, &VALLEY, who);
        valley.blocks.extend(rival.blocks.last().cloned());
    }
    valley
}

/// A few forks go ahead of the bundle. With many, the gateway packs the ledger a bundle of its own.
#[test]
fn no_loser_is_anchored_from_a_forwarded_bundle_that_has_both_sides_of_a_fork() {
    for people in [20..30, 20..60] {
        let valley = with_lower_rivals(people);
        let mut mesh = bridge_to(&valley);
        mesh.phones[LEDGER].set_config(Config { slice_blocks: 10, ..CONFIG });
        let far = mesh.phones[FAR].lattice();
        let lost = far.refs(0..far.len()).filter(|at| far.status(*at).verdict == Verdict::Lost);
        let losers = Vec::from_iter(lost.map(|at| far.id(at)));
        assert!(losers.len() > 1000);
        super::agreed_losers::settle(&mut mesh, &losers);
    }
}

#[test]
fn a_gateway_that_returns_with_a_backlog_of_its_own_has_new_payments_final_while_it_uploads() {
    let (mut mesh, mut watch) = (beside(&with_lower_rivals(20..30)), Watch::default());
    mesh.cut_off(LEDGER);
    mesh.join(GATEWAY, FAR, FAST);
    mesh.until(|mesh| mesh.now > JOINED + Duration::from_secs(400));
    mesh.join(LEDGER, GATEWAY, UPLINK);
    mesh.until(|mesh| mesh.phones[LEDGER].merge_progress().is_some());
    watch.until_final(&mut mesh, &VALLEY);
    watch.assert_prompt();
}

/// The losers came to the gateway first, and go up last. So the ledger's pushes name their rivals as if those had none.
#[test]
fn the_feed_alone_brings_the_checkpoints_of_winners_whose_losers_the_ledger_lacks() {
    let (mut mesh, mut watch) = (beside(&with_lower_rivals(20..30)), Watch::default());
    mesh.cut_off(GATEWAY);
    let [gateway, far] = mesh.phones.get_disjoint_mut([GATEWAY, FAR]).unwrap();
    gateway.admit(|lattice| {
        let far = far.lattice();
        for at in far.refs(0..far.len()) {
            lattice.insert(&far.id(at), &far.block(at), far.stored_proof(at).as_ref());
        }
    });
    mesh.join(LEDGER, GATEWAY, UPLINK);
    mesh.until(|mesh| mesh.phones[LEDGER].merge_progress().is_some());
    mesh.meddler = Box::new(|_, message| match message {
        Message::Session(session::Message::Frame(..)) => vec![],
        _ => vec![message],
    });
    mesh.until(|mesh| {
        watch.step(mesh);
        assert!(watch.longest_lag < LONGEST_WAIT, "the gateway is {:?} behind", watch.longest_lag);
        let ledger = mesh.phones[LEDGER].lattice();
        ledger.len() - ledger.provisional() > 100_000
    });
    let (ledger, gateway) = (mesh.phones[LEDGER].lattice(), mesh.phones[GATEWAY].lattice());
    assert!(ledger.losers() == 0 && gateway.losers() > 1000);
}
