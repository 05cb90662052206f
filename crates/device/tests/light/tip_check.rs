//! A ledger starts on a whole folder from before a restore. Its last checkpoints have been signed again since.

use std::time::Duration;

use kestrel_device::{Action, Device, Message, SettlementReport, SettlementState};
use kestrel_lattice::{Checkpoint, Hash};
use kestrel_store::MemoryDisk;
use kestrel_sync::{Peer, gossip};
use kestrel_wallet::Identity;

use crate::rig::{LEDGER, Mesh};

/// It got the old folder's checkpoints, and has drowned.
const DROWNED: usize = 1;
/// It has the restored ledger's.
const KNOWING: usize = 2;
/// It has only those that both share.
const LAGGING: usize = 3;
const NO_DEVICE: usize = 4;

fn settle(mesh: &mut Mesh, gateway: usize, checkpoints: u64) {
    mesh.join(LEDGER, gateway);
    for cents in 1..=checkpoints {
        let paid = mesh.pay(gateway, NO_DEVICE, cents);
        mesh.within(10, |mesh| mesh.is_final(gateway, &paid));
    }
    mesh.cut_off(LEDGER);
    mesh[LEDGER].sync().unwrap();
}

/// Returns the old folder too. The two sides have signed so many checkpoints.
fn restored(old: u64, new: u64) -> (Mesh, MemoryDisk) {
    let mut mesh = Mesh::new("LGGG");
    mesh[LEDGER].sync().unwrap();
    let backup = mesh.backup(LEDGER);
    settle(&mut mesh, DROWNED, old);
    let folder = mesh.backup(LEDGER);
    mesh.start_from(LEDGER, backup);
    settle(&mut mesh, KNOWING, new);
    (mesh, folder)
}

fn start_listening(mesh: &mut Mesh, folder: MemoryDisk) {
    mesh.is_settling = false;
    mesh.start_from(LEDGER, folder);
    mesh[LEDGER].set_settlement(SettlementState::Listening);
}

fn tip(mesh: &Mesh, node: usize) -> (u64, Hash) {
    mesh[node].lattice().last_checkpoint()
}

/// A ledger outside the mesh, whose failure does not fail the test.
struct OldLedger {
    device: Device<MemoryDisk>,
    now: Duration,
}

impl OldLedger {
    fn start(mesh: &Mesh, folder: &MemoryDisk) -> Self {
        let identity = Identity { key: mesh.town.fixture.ledger.clone(), enrolment: None };
        let mut device = Device::open(folder.clone(), &mesh.town.fixture.network, identity, [7; 32]).unwrap();
        device.set_settlement(SettlementState::Listening);
        Self { device, now: Duration::ZERO }
    }

    /// Links it to these gateways for some seconds. Returns its reason, if it has stopped.
    fn meet(&mut self, mesh: &mut Mesh, gateways: &[usize], seconds: u64) -> Option<String> {
        let peer = |gateway: usize| Peer((1 << 20) + gateway as u64);
        for &gateway in gateways.iter().filter(|gateway| mesh[**gateway].peers().len() == 0).collect::<Vec<_>>() {
            self.device.link_up(peer(gateway), mesh.town.keys[gateway].public());
            let key = mesh.town.fixture.ledger.public();
            mesh[gateway].link_up(peer(gateway), key);
        }
        for tick in 0..seconds * 10 {
            self.now += Duration::from_millis(100);
            let actions = match self.device.flush(self.now) {
                Ok(actions) => actions,
                Err(error) => {
                    gateways.iter().for_each(|gateway| mesh[*gateway].link_down(peer(*gateway)));
                    return Some(error.to_string());
                }
            };
            for &gateway in gateways {
                let now = mesh.uptime(gateway) + Duration::from_millis(100 * tick);
                for action in &actions {
                    if let Action::Send(to, message) = action {
                        mesh[gateway].receive(*to, &message.encode(), now);
                    }
                }
                for action in mesh[gateway].flush(now).unwrap() {
                    if let Action::Send(from, message) = action {
                        self.device.receive(from, &message.encode(), self.now);
                    }
                }
            }
        }
        None
    }
}

/// The gateway that knows better may be behind the old folder, level with it, or ahead of it.
#[test]
fn an_old_folder_stops_and_shows_nothing_even_to_a_gateway_that_lags_and_links_first() {
    for (old, new) in [(1, 1), (3, 1), (1, 3), (2, 12)] {
        let (mut mesh, folder) = restored(old, new);
        let before = [LAGGING, KNOWING].map(|node| (tip(&mesh, node), mesh[node].state_root()));
        let mut ledger = OldLedger::start(&mesh, &folder);
        assert_eq!(ledger.meet(&mut mesh, &[LAGGING], 5), None);
        let reason = ledger.meet(&mut mesh, &[LAGGING, KNOWING], 5);
        assert_eq!(mesh[KNOWING].equivocation(), None);
        assert!(reason.unwrap().contains("from before a restore"));

        drop(ledger);
        let reason = OldLedger::start(&mesh, &folder).meet(&mut mesh, &[LAGGING], 30);
        assert!(reason.unwrap().contains("from before a restore"), "it remembers");
        assert_eq!([LAGGING, KNOWING].map(|node| (tip(&mesh, node), mesh[node].state_root())), before);
    }
}

#[test]
fn an_old_folder_stops_however_late_the_gateway_that_knows_better_links() {
    let (mut mesh, folder) = restored(2, 2);
    let mut ledger = OldLedger::start(&mesh, &folder);
    assert_eq!(ledger.meet(&mut mesh, &[LAGGING], 30), None);
    assert!(ledger.meet(&mut mesh, &[LAGGING, KNOWING], 5).is_some());
    assert_eq!(mesh[KNOWING].equivocation(), None);
}

/// The ledger and the one gateway in reach are just as after a plain crash, with the other gateways drowned. The ledger
/// must then let that gateway catch up, or nobody behind it could get a lost chain back.
#[test]
#[should_panic(expected = "the two gateways have raised the alarm")]
fn an_old_folder_shows_nothing_while_every_gateway_that_knows_better_is_cut_off() {
    let (mut mesh, folder) = restored(2, 2);
    start_listening(&mut mesh, folder);
    mesh.join(LEDGER, LAGGING);
    mesh.wait(30);
    mesh.cut_off(LEDGER);
    mesh.join(LAGGING, KNOWING);
    mesh.wait(30);
    assert_eq!(mesh[KNOWING].equivocation(), None, "the two gateways have raised the alarm");
}

/// The only gateway in reach holds these of the restored ledger's checkpoints, and lacks their blocks. The first of them
/// that the old folder has a rival of is number 1.
fn is_stopped_by_a_gateway_that_holds(old: u64, held: std::ops::RangeInclusive<u64>) -> bool {
    let (mut mesh, folder) = restored(old, *held.end());
    let shared = tip(&mesh, LAGGING);
    for number in held {
        let rival = mesh[KNOWING].lattice().checkpoints_numbered(shared.0 + number).next().unwrap().clone();
        mesh[LAGGING].admit(|lattice| lattice.insert_checkpoint(&rival));
    }
    assert_eq!(tip(&mesh, LAGGING), shared);
    let reason = OldLedger::start(&mesh, &folder).meet(&mut mesh, &[LAGGING], 30);
    reason.is_some() && mesh[LAGGING].equivocation().is_none() && tip(&mesh, LAGGING) == shared
}

/// In the last two, the gateway's only checkpoint follows the old folder's last, and names a rival of that.
#[test]
fn an_old_folder_stops_at_a_rival_that_a_gateway_does_not_count_yet() {
    for (old, held) in [(2, 1..=2), (3, 1..=1), (1, 1..=4), (4, 3..=3), (2, 3..=3), (2, 3..=6)] {
        assert!(is_stopped_by_a_gateway_that_holds(old, held.clone()), "{old} against {held:?}");
    }
}

#[test]
fn a_gateway_that_does_not_count_the_ledger_s_own_checkpoints_yet_does_not_stop_it() {
    for held in [1, 3] {
        let mut mesh = Mesh::new("LGGG");
        let shared = tip(&mesh, LEDGER).0;
        settle(&mut mesh, KNOWING, 3);
        let own = mesh[LEDGER].lattice().checkpoints_numbered(shared + held).next().unwrap().clone();
        mesh[LAGGING].admit(|lattice| lattice.insert_checkpoint(&own));
        let folder = mesh.backup(LEDGER);
        start_listening(&mut mesh, folder);
        mesh.join(LEDGER, LAGGING);
        mesh.within(10, |mesh| tip(mesh, LAGGING) == tip(mesh, LEDGER));
    }
}

#[test]
fn control_it_stops_at_one_that_the_gateway_counts() {
    let (mut mesh, folder) = restored(2, 2);
    mesh.join(LAGGING, KNOWING);
    mesh.within(30, |mesh| tip(mesh, LAGGING) == tip(mesh, KNOWING));
    mesh.cut_off(LAGGING);
    assert!(OldLedger::start(&mesh, &folder).meet(&mut mesh, &[LAGGING], 30).is_some());
    assert_eq!(mesh[LAGGING].equivocation(), None);
}

#[test]
fn a_gateway_that_has_the_last_checkpoint_or_a_later_one_opens_every_link_at_once() {
    for later in [0, 3] {
        let mut mesh = Mesh::new("LGGG");
        settle(&mut mesh, KNOWING, 2);
        let (folder, last) = (mesh.backup(LEDGER), tip(&mesh, LEDGER).0);
        settle(&mut mesh, KNOWING, later);
        start_listening(&mut mesh, folder);
        mesh.join(LEDGER, LAGGING);
        mesh.join(LEDGER, KNOWING);
        mesh.within(3, |mesh| tip(mesh, LAGGING).0 >= last && tip(mesh, LEDGER) == tip(mesh, KNOWING));
    }
}

/// The gateway restarts the link when it hears of the key, while the ledger has yet to check that link.
#[test]
fn a_gateway_catches_up_from_a_listening_ledger_whose_key_is_new_to_it() {
    let mut mesh = Mesh::new("LGGG");
    settle(&mut mesh, KNOWING, 2);
    super::ledger_key::replace_ledger(&mut mesh);
    mesh.is_settling = false;
    let network = mesh[LEDGER].network().clone();
    mesh[LEDGER].sync().unwrap();
    mesh.start_in(LEDGER, mesh.backup(LEDGER), &network);
    mesh[LEDGER].set_settlement(SettlementState::Listening);
    mesh.join(LEDGER, KNOWING);
    mesh.within(15, |mesh| tip(mesh, KNOWING) == tip(mesh, LEDGER));
    mesh.within(5, |mesh| mesh[LEDGER].linked_gateways().any(|(_, answer)| answer.is_some()));
}

#[test]
fn a_forged_rival_does_not_stop_the_ledger() {
    let mut mesh = Mesh::new("LGGG");
    settle(&mut mesh, KNOWING, 2);
    let (folder, (number, _)) = (mesh.backup(LEDGER), tip(&mesh, LEDGER));
    start_listening(&mut mesh, folder);
    let (liar, key) = (Peer(1 << 20), mesh.town.keys[DROWNED].clone());
    let forged = Checkpoint::sign(&mesh.town.fixture.network, &key, number, Hash::default(), Vec::new());
    let unsigned = Checkpoint { signature: Default::default(), ..forged.clone() };
    mesh[LEDGER].link_up(liar, key.public());
    for checkpoint in [forged, unsigned] {
        let message = Message::from(gossip::Message::Checkpoints(vec![checkpoint]));
        mesh[LEDGER].receive(liar, &message.encode(), Duration::ZERO);
    }
    mesh.join(LEDGER, LAGGING);
    mesh.within(10, |mesh| tip(mesh, LAGGING).0 == number);
}

/// Its only gateway is a light wallet, which can show no checkpoint. The full node behind that is behind the ledger, level
/// with it, or has the checkpoints that the ledger's snapshot lacks.
#[test]
fn a_listening_ledger_and_a_full_node_catch_up_with_each_other_through_a_light_gateway() {
    const WALLET: usize = 1;
    const PHONE: usize = 3;
    for (phone_lacks, ledger_lacks) in [(2, 0), (0, 0), (0, 2)] {
        println!("the phone lacks {phone_lacks} checkpoints, and the ledger {ledger_lacks}");
        let mut mesh = Mesh::new("LlGF");
        settle(&mut mesh, PHONE, 1);
        settle(&mut mesh, KNOWING, phone_lacks);
        let folder = mesh.backup(LEDGER);
        settle(&mut mesh, PHONE, ledger_lacks);
        let last = tip(&mesh, LEDGER);
        start_listening(&mut mesh, folder);
        let paid = mesh.pay(PHONE, NO_DEVICE, 9);
        mesh.chain(&[LEDGER, WALLET, PHONE]);
        let wallet = mesh.address(WALLET);
        mesh.throughout(60, |mesh| mesh[LEDGER].linked_gateways().all(|(gateway, _)| gateway == wallet));
        assert_eq!([tip(&mesh, LEDGER), tip(&mesh, PHONE)], [last, last]);
        assert!(mesh.is_applied(LEDGER, &paid) && mesh[PHONE].circuits() == 1);
    }
}

/// The ledger would otherwise wait for that key at every start, or keep a link that no cable can end.
#[test]
fn the_far_end_of_an_unchecked_circuit_cannot_pass_for_a_gateway() {
    let tip = Message::from(gossip::Message::Tip { number: 99, hash: [0; 4] });
    for messages in [vec![tip.clone()], vec![Message::Restart { epoch: 1, lane: tip.lane() }, tip.clone()]] {
        let mut mesh = Mesh::new("LGGG");
        settle(&mut mesh, KNOWING, 2);
        let folder = mesh.backup(LEDGER);
        start_listening(&mut mesh, folder);
        let (circuit, key) = (Peer(Peer::FIRST_CIRCUIT.0 + 99), mesh.town.keys[DROWNED].public());
        mesh[LEDGER].link_up(circuit, key);
        for message in messages {
            mesh[LEDGER].receive(circuit, &message.encode(), Duration::ZERO);
        }
        assert_eq!(mesh[LEDGER].linked_gateways().count(), 0);
    }
}

/// No gateway has the last checkpoint, so every link is unchecked at first, and again when the new key restarts it.
#[test]
fn a_wiped_wallet_s_flooded_query_reaches_a_listening_ledger_whose_key_is_new_to_its_gateway() {
    const OWNER: usize = 3;
    for kinds in ["Llll", "LGll"] {
        let mut mesh = Mesh::new(kinds);
        super::ledger_key::replace_ledger(&mut mesh);
        mesh.is_settling = false;
        mesh[LEDGER].set_settlement(SettlementState::Listening);
        mesh.lose_disk(OWNER);
        super::floor::spoil(&mut mesh, kinds.len(), super::floor::Routes::BlackHole, 0);
        mesh.chain(&[LEDGER, 1, 2, OWNER]);
        mesh.within(300, |mesh| mesh[OWNER].may_sign());
        assert!(mesh[LEDGER].linked_gateways().all(|(_, answer)| answer.is_some()));
    }
}

/// It died before it had signed the state root of its last checkpoint, and now waits for a gateway that has drowned. It got
/// her block back as a settled one, with no signature, so only a leaf can prove that to her.
#[test]
fn a_wiped_light_wallet_gets_its_chain_back_from_a_ledger_that_is_still_listening() {
    const OWNER: usize = 1;
    let mut mesh = Mesh::new("Ll");
    mesh.is_settling = false;
    mesh[LEDGER].set_settlement(SettlementReport { is_caught_up: true, ..SettlementState::Listening.into() });
    let settled = mesh.town.send(OWNER, 2, 7);
    mesh.town.anchor();
    let block = mesh.town.lattice.block(mesh.town.at(&settled));
    mesh[LEDGER].admit(|lattice| lattice.insert(&settled, &block, None));
    let checkpoint = mesh.town.lattice.checkpoints_numbered(tip(&mesh, LEDGER).0 + 1).next().unwrap();
    mesh[LEDGER].admit(|lattice| lattice.insert_checkpoint(&checkpoint));
    assert!(mesh.is_final(LEDGER, &settled));

    mesh.lose_disk(OWNER);
    mesh.join(LEDGER, OWNER);
    mesh.within(60, |mesh| {
        mesh[OWNER].readiness() == Some(kestrel_wallet::Readiness::MissingBlocks) && mesh.is_final(OWNER, &settled)
    });
    // No device has her signature, so only she can tell that block from a forgery.
    assert!(mesh[OWNER].overrule_wait().unwrap());
    assert_eq!(mesh.pay(OWNER, 2, 8).seq, settled.seq + 1);
}

/// Has the ledger count a new checkpoint at this minute.
fn count_next(mesh: &mut Mesh, minute: u32) {
    mesh.town.send(1, 2, 7);
    mesh.town.anchor();
    mesh[LEDGER].set_minute(minute);
    mesh.publish_to(LEDGER);
}

/// Waits for the state root of the ledger's last checkpoint, and returns its date.
fn date_of_root(mesh: &mut Mesh) -> u32 {
    mesh.within(120, |mesh| mesh[LEDGER].state_root().is_some_and(|root| root.number == tip(mesh, LEDGER).0));
    mesh[LEDGER].state_root().unwrap().minute
}

fn set_caught_up(mesh: &mut Mesh, state: SettlementState) {
    mesh[LEDGER].set_settlement(SettlementReport { is_caught_up: true, ..state.into() });
}

/// It may be on a snapshot, and today's date would make proofs of that old state look fresh.
#[test]
fn a_listening_ledger_does_not_date_its_state_root_today() {
    for (state, date) in [(SettlementState::Signing, 9000), (SettlementState::Listening, 1000)] {
        let mut mesh = Mesh::new("Ll");
        mesh.is_settling = false;
        count_next(&mut mesh, 1000);
        assert_eq!(date_of_root(&mut mesh), 1000);
        set_caught_up(&mut mesh, state);
        count_next(&mut mesh, 9000);
        assert_eq!(date_of_root(&mut mesh), date);
    }
}

/// It signs none until a neighbour, light or full, has brought it an earlier one.
#[test]
fn a_listening_ledger_that_holds_no_earlier_root_dates_none_today() {
    for kinds in ["Ll", "LG"] {
        let mut mesh = Mesh::new(kinds);
        mesh.is_settling = false;
        mesh.join(LEDGER, 1);
        count_next(&mut mesh, 1000);
        assert_eq!(date_of_root(&mut mesh), 1000);
        mesh.wait(120);
        mesh.lose_disk(LEDGER);
        set_caught_up(&mut mesh, SettlementState::Listening);
        count_next(&mut mesh, 9000);
        mesh.wait(120);
        assert!(mesh[LEDGER].state_root().is_none(), "an old state has today's date");
        mesh.join(LEDGER, 1);
        assert_eq!(date_of_root(&mut mesh), 1000, "{kinds}");
    }
}

/// Only the ledger has the payer's last payment, and it has just started. Device 1 is its gateway, and device 2 a light wallet.
fn forget_settled_payment(payer: usize) -> (Mesh, kestrel_lattice::BlockId) {
    forget_on_road("LGl", payer)
}

/// The same on any line of devices.
fn forget_on_road(kinds: &str, payer: usize) -> (Mesh, kestrel_lattice::BlockId) {
    let (mut mesh, road) = (Mesh::new(kinds), Vec::from_iter(0..kinds.len()));
    let old = Vec::from_iter(road[1..].iter().map(|&node| {
        mesh[node].sync().unwrap();
        (node, mesh.backup(node))
    }));
    mesh.chain(&road);
    mesh.wait(5);
    let paid = mesh.pay(payer, kinds.len(), 5);
    mesh.within(10, |mesh| mesh.is_final(payer, &paid));
    mesh[LEDGER].sync().unwrap();
    let folder = mesh.backup(LEDGER);
    start_listening(&mut mesh, folder);
    old.into_iter().for_each(|(node, disk)| mesh.start_from(node, disk));
    mesh.chain(&road[1..]);
    (mesh, paid)
}

/// As a real one does, the ledger first gives its gateways 6 s to link.
fn assert_never_signs_over(mesh: &mut Mesh, payer: usize, paid: kestrel_lattice::BlockId) {
    assert_waits_for_ledger_that_takes(6, mesh, payer, paid);
}

fn assert_waits_for_ledger_that_takes(seconds: u64, mesh: &mut Mesh, payer: usize, paid: kestrel_lattice::BlockId) {
    for _ in 0..2000 {
        if mesh.uptime(LEDGER).as_secs() >= seconds {
            set_caught_up(mesh, SettlementState::Listening);
        }
        let is_free = mesh[payer].may_sign() && !mesh[payer].view().unwrap().holds(&paid);
        assert!(!is_free, "the payer may sign over a final payment");
        mesh.step();
    }
    assert!(mesh[payer].may_sign());
}

#[test]
fn a_gateway_on_an_old_disk_waits_for_a_linked_ledger_that_is_checking_its_tip() {
    let (mut mesh, paid) = forget_settled_payment(1);
    mesh.within(10, |mesh| mesh[1].may_sign());
    mesh.join(LEDGER, 1);
    // Her pause for a new link does not show in `may_sign`.
    mesh.wait(4);
    assert_waits_for_ledger_that_takes(u64::MAX, &mut mesh, 1, paid);
}

/// Her gateway has no route to the ledger meanwhile.
#[test]
fn a_wallet_behind_a_gateway_on_an_old_disk_waits_for_a_ledger_that_is_checking_its_tip() {
    for seconds in [6, 15] {
        let (mut mesh, paid) = forget_settled_payment(2);
        mesh.wait(1);
        mesh.join(LEDGER, 1);
        assert_waits_for_ledger_that_takes(seconds, &mut mesh, 2, paid);
    }
}

/// That ends the check at once, and the ledger still does not serve. The wallet's own gateway gets no blocks meanwhile.
#[test]
fn a_wallet_waits_for_a_ledger_that_is_checking_its_tip_even_if_another_gateway_is_level() {
    const LEVEL: usize = 3;
    let mut mesh = Mesh::new("LGlG");
    let old = [1, 2].map(|node| {
        mesh[node].sync().unwrap();
        (node, mesh.backup(node))
    });
    mesh.chain(&[LEDGER, LEVEL, 2]);
    mesh.wait(5);
    let paid = mesh.pay(2, 4, 5);
    mesh.within(10, |mesh| mesh.is_final(2, &paid));
    mesh[LEDGER].sync().unwrap();
    let folder = mesh.backup(LEDGER);
    old.into_iter().for_each(|(node, disk)| mesh.start_from(node, disk));
    mesh.join(1, 2);
    mesh.wait(1);
    mesh.is_settling = false;
    mesh.start_as(LEDGER, 'S', folder);
    mesh[LEDGER].set_settlement(SettlementState::Listening);
    let told = std::rc::Rc::new(std::cell::Cell::new(None));
    let heard = told.clone();
    mesh.meddle(move |_, to, message| match message {
        Message::Session(_) | Message::Gossip(_) | Message::Feed(_) if to == 1 => Vec::new(),
        Message::Light(kestrel_light::Message::Distances(distances)) if to == 2 => {
            heard.set(distances.ledger);
            vec![message]
        }
        _ => vec![message],
    });
    mesh.join(LEDGER, LEVEL);
    mesh.wait(1);
    mesh.join(LEDGER, 1);
    mesh.wait(2);
    assert_eq!(told.get(), Some(1), "she has not heard that the ledger is in reach");
    assert_never_signs_over(&mut mesh, 2, paid);
}

#[test]
fn a_wallet_of_either_role_further_down_the_road_waits_for_a_ledger_that_is_checking_its_tip() {
    for kinds in ["LGF", "LFl", "Lll", "LGlll", "LGllF", "LlGl"] {
        println!("{kinds}");
        let payer = kinds.len() - 1;
        let (mut mesh, paid) = forget_on_road(kinds, payer);
        mesh.wait(1);
        mesh.join(LEDGER, 1);
        assert_never_signs_over(&mut mesh, payer, paid);
    }
}

/// Of two processes of the ledger, only the second has the payer's last payment, which is not anchored. It has just started,
/// and she and her gateway are on old disks, from before the last checkpoint. Says whether she may sign without that payment.
fn may_sign_over_a_block_of_the_second_process(kinds: &str) -> bool {
    let (gateway, payer, second) = (1, 2, 3);
    let mut mesh = Mesh::new(kinds);
    let old = [gateway, payer].map(|node| {
        mesh[node].sync().unwrap();
        (node, mesh.backup(node))
    });
    mesh.start_as(second, 'L', MemoryDisk::default());
    mesh.town.send(NO_DEVICE, 0, 1);
    mesh.town.anchor();
    [LEDGER, second].into_iter().for_each(|process| mesh.publish_to(process));
    mesh.chain(&[second, gateway, payer]);
    mesh.wait(5);
    let paid = mesh.pay(payer, NO_DEVICE, 5);
    mesh.within(10, |mesh| mesh[second].lattice().find(&paid).is_some());
    mesh[second].sync().unwrap();

    mesh.cut_power(second);
    mesh[second].set_settlement(SettlementState::Listening);
    let report = SettlementReport { is_caught_up: true, ..mesh[second].settlement().unwrap().clone() };
    mesh[second].set_settlement(report);
    old.into_iter().for_each(|(node, disk)| mesh.start_from(node, disk));
    mesh.join(gateway, payer);
    mesh.wait(1);
    mesh.join(second, gateway);
    mesh.wait(1);
    mesh.join(LEDGER, gateway);
    mesh.within(130, |mesh| mesh[payer].may_sign());
    !mesh[payer].view().unwrap().holds(&paid)
}

/// The gateway gets the last checkpoint from the first process, after the second has asked for it.
#[test]
fn a_process_ends_its_check_once_the_other_has_given_a_gateway_its_last_checkpoint() {
    for kinds in ["LGlF", "LFlF", "LGFF"] {
        assert!(!may_sign_over_a_block_of_the_second_process(kinds), "{kinds}");
    }
}

#[test]
fn a_block_that_only_the_second_process_holds_stops_its_owner_behind_a_light_gateway() {
    for kinds in ["LllF", "LlFF"] {
        assert!(!may_sign_over_a_block_of_the_second_process(kinds), "{kinds}");
    }
}

#[test]
fn a_ledger_that_cannot_serve_after_its_check_withdraws_its_distance() {
    let (mut mesh, _) = forget_settled_payment(2);
    let told = std::rc::Rc::new(std::cell::Cell::new(None));
    let heard = told.clone();
    mesh.meddle(move |from, _, message| {
        if let (LEDGER, Message::Light(kestrel_light::Message::Distances(distances))) = (from, &message) {
            heard.set(distances.ledger);
        }
        vec![message]
    });
    mesh.disk(LEDGER).set_room(Some(0));
    mesh.town.send(3, 0, 1);
    mesh.publish_to(LEDGER);
    mesh.within(1, |mesh| mesh[LEDGER].is_storage_full());
    mesh.join(LEDGER, 1);
    mesh.within(1, |_| told.get() == Some(0));
    mesh.within(10, |_| told.get().is_none());
}
