//! The ledger names a fork's winner, and every device then rejects its rivals for good without the ledger's history.

use kestrel_device::{Message, WinnerMessage};
use kestrel_lattice::{BlockId, Hash, SecretKey, Verdict, WinnerBatch};
use kestrel_proof::{Flag, Judgement};
use kestrel_store::{Disk, MemoryDisk, WINNERS_FILE};
use kestrel_wallet::Readiness;

use super::ledger_key::replace_ledger;
use crate::rig::{BALANCE, LEDGER, Mesh};

/// A certified node in a valley that gets nothing from the ledger but what [`meet_ledger`] lets through.
const KIOSK: usize = 1;
const CHEAT: usize = 2;
const STALL: usize = 3;
const FARMER: usize = 4;

/// The cheat has paid the stall in the valley, and the stall has paid the farmer with that money. The ledger has anchored a rival with a
/// higher hash, and holds the cheat's payment too.
struct Valley {
    mesh: Mesh,
    loser: BlockId,
    onward: BlockId,
    winner: BlockId,
}

impl Valley {
    fn new(kinds: &str) -> Self {
        let mut mesh = Mesh::new(&format!("LG{kinds}"));
        mesh.is_settling = false;
        mesh.chain(&[CHEAT, KIOSK, STALL, FARMER]);
        mesh.wait(10);
        let loser = mesh.pay(CHEAT, STALL, 700);
        mesh.within(30, |mesh| mesh.is_claimed(STALL, &loser));
        let onward = mesh.pay(STALL, FARMER, BALANCE + 500);
        mesh.within(30, |mesh| mesh.is_claimed(FARMER, &onward));

        let kiosk = mesh[KIOSK].lattice();
        let at = kiosk.find(&loser).unwrap();
        let (block, proof) = (kiosk.block(at), kiosk.stored_proof(at));
        mesh.town.lattice.insert(&loser, &block, proof.as_ref());
        let winner = mesh.town.fork(CHEAT, &loser, false);
        let (fixture, (number, prev)) = (&mesh.town.fixture, mesh.town.lattice.last_checkpoint());
        let checkpoint =
            kestrel_lattice::Checkpoint::sign(&fixture.network, &fixture.ledger, number + 1, prev, vec![winner]);
        mesh.town.lattice.insert_checkpoint(&checkpoint);
        mesh.town.lattice.update();
        mesh.publish_to(LEDGER);
        Self { mesh, loser, onward, winner }
    }

    /// Links the kiosk to the ledger for a moment, in which only named winners cross.
    fn meet_ledger(&mut self) {
        self.mesh.meddle(|from, to, message| {
            let is_held_back = [from, to].contains(&LEDGER) && !matches!(message, Message::Winners(_));
            if is_held_back { Vec::new() } else { vec![message] }
        });
        self.mesh.join(LEDGER, KIOSK);
        self.mesh.wait(2);
        self.mesh.cut_off(LEDGER);
        self.mesh.stop_meddling();
    }

    /// A batch under the ledger's key that names a block at the same place, at a later checkpoint.
    fn other_batch(&self, key: &SecretKey, winner: BlockId) -> Message {
        let network = self.mesh[KIOSK].network();
        WinnerMessage::of(network, WinnerBatch::sign(network, key, (99, Hash::default()), vec![winner])).into()
    }

    fn tell(&mut self, from: usize, to: usize, message: &Message) {
        let (peer, now) = (self.mesh.link_between(from, to), self.mesh.uptime(to));
        self.mesh[to].receive(peer, &message.encode(), now);
    }

    fn is_dead(&self, node: usize) -> bool {
        self.mesh[node].payment(&self.loser) == Some(Judgement::DEAD)
    }
}

#[test]
fn a_name_rejects_the_rival_for_good_and_what_it_paid_for_provisionally() {
    for kinds in ["lll", "FFF"] {
        let mut valley = Valley::new(kinds);
        valley.meet_ledger();
        assert!([KIOSK, CHEAT, STALL].iter().all(|node| valley.is_dead(*node)), "{kinds}");
        let Valley { mesh, onward, winner, .. } = &mut valley;
        let short = Judgement { verdict: Verdict::Unfunded, moved: BALANCE, is_final: false };
        assert_eq!(mesh[FARMER].payment(onward), Some(short), "{kinds}");
        assert!(mesh[KIOSK].lattice().find(winner).is_none());
        assert!(mesh[FARMER].flag(&winner.account) >= Some(Flag::Conflict), "{kinds}");
    }
}

#[test]
fn a_rejection_by_name_outlasts_a_power_cut() {
    for kinds in ["lll", "FFF"] {
        let mut valley = Valley::new(kinds);
        [KIOSK, STALL, FARMER].into_iter().for_each(|node| valley.mesh[node].sync().unwrap());
        valley.meet_ledger();
        [KIOSK, STALL, FARMER].into_iter().for_each(|node| valley.mesh.cut_power(node));
        assert!(valley.is_dead(KIOSK) && valley.is_dead(STALL), "{kinds}");
        assert_eq!(valley.mesh.verdict(FARMER, &valley.onward), Some(Verdict::Unfunded), "{kinds}");
    }
}

#[test]
fn a_neighbour_gives_back_the_names_that_a_disk_has_lost() {
    let mut valley = Valley::new("lll");
    valley.meet_ledger();
    let mut disk = valley.mesh.backup(FARMER);
    disk.remove(WINNERS_FILE);
    valley.mesh.start_from(FARMER, disk);
    assert_eq!(valley.mesh[FARMER].named_winners().places(), 0);
    valley.mesh.join(STALL, FARMER);
    valley.mesh.within(2, |mesh| mesh[FARMER].named_winners().places() == 1);
}

/// The stall is shown her sale rejected by name. She then starts on an earlier backup, with her guard, beside the farmer, who has
/// heard nothing. Also returns the guard.
fn restore_after_name(kinds: &str) -> (Valley, MemoryDisk) {
    let (mut valley, guard) = (Valley::new(kinds), MemoryDisk::default());
    valley.mesh[STALL].open_guard(guard.clone(), &[]).unwrap();
    assert!(valley.mesh[STALL].keep_all());
    let backup = valley.mesh.backup(STALL);
    valley.mesh.cut(STALL, FARMER);
    valley.meet_ledger();
    assert!(valley.is_dead(STALL) && valley.mesh[STALL].keep_final());
    valley.mesh.start_from(STALL, backup);
    start_beside_farmer(&mut valley.mesh, &guard);
    (valley, guard)
}

fn start_beside_farmer(mesh: &mut Mesh, guard: &MemoryDisk) {
    mesh[STALL].open_guard(guard.clone(), &[]).unwrap();
    mesh.join(STALL, FARMER);
    mesh.within(200, |mesh| mesh[STALL].may_sign());
}

#[test]
fn a_rejection_by_name_is_not_provisional_again_after_a_restore_and_a_neighbour_ends_the_wait() {
    for kinds in ["lll", "FFF", "llF", "lFl"] {
        let (Valley { mut mesh, loser, .. }, guard) = restore_after_name(kinds);
        for _ in 0..2 {
            mesh.throughout(200, |mesh| !mesh[STALL].may_show_provisional(&loser) && !mesh[STALL].has_compared());
            let sale = mesh.pay(FARMER, STALL, 1);
            mesh.within(30, |mesh| mesh.verdict(STALL, &sale).is_some() && mesh[STALL].may_show_provisional(&sale));
            mesh.cut_power(STALL);
            start_beside_farmer(&mut mesh, &guard);
        }
        mesh.join(KIOSK, STALL);
        mesh.within(200, |mesh| mesh[STALL].payment(&loser) == Some(Judgement::DEAD) && mesh[STALL].has_compared());
    }
}

#[test]
fn another_name_does_not_end_the_wait_for_a_lost_one_and_an_overrule_ends_it_for_good() {
    for kinds in ["lll", "FFF"] {
        let (mut valley, guard) = restore_after_name(kinds);
        let elsewhere = BlockId { account: valley.mesh.town.fixture.address(99), ..valley.winner };
        let batch = valley.other_batch(&valley.mesh.town.fixture.ledger, elsewhere);
        valley.tell(FARMER, STALL, &batch);
        let Valley { mut mesh, loser, .. } = valley;
        mesh.within(5, |mesh| mesh[STALL].named_winners().places() == 1 && mesh[STALL].keep_final());
        mesh.cut_power(STALL);
        start_beside_farmer(&mut mesh, &guard);
        mesh.throughout(200, |mesh| !mesh[STALL].may_show_provisional(&loser));

        assert!(mesh[STALL].overrule_wait().unwrap(), "{kinds}");
        mesh.wait(1);
        mesh.cut_power(STALL);
        start_beside_farmer(&mut mesh, &guard);
        mesh.within(10, |mesh| mesh[STALL].has_compared());
    }
}

#[test]
fn a_name_waits_until_the_disk_has_room_for_it() {
    for kinds in ["lll", "FFF"] {
        let mut valley = Valley::new(kinds);
        let disk = valley.mesh.disk(STALL).clone();
        disk.set_room(Some(0));
        valley.meet_ledger();
        assert!(valley.is_dead(KIOSK) && valley.mesh[STALL].named_winners().places() == 0, "{kinds}");
        disk.set_room(None);
        valley.mesh.wait(3);
        assert!(valley.is_dead(STALL), "{kinds}");
    }
}

#[test]
fn an_owner_signs_nothing_until_she_holds_her_named_winner() {
    for kinds in ["lll", "FFF"] {
        let mut valley = Valley::new(kinds);
        valley.meet_ledger();
        let Valley { mesh, winner, .. } = &mut valley;
        let order = mesh.order(STALL, 1);
        mesh.throughout(150, |mesh| {
            _ = mesh[CHEAT].overrule_wait();
            mesh[CHEAT].pay(&order).is_err()
        });
        assert_ne!(mesh[CHEAT].readiness(), Some(Readiness::Ready), "{kinds}");
        let kiosk = mesh[KIOSK].lattice();
        assert_eq!(kiosk.losers_of(kiosk.account(&winner.account).unwrap()), 1, "she has signed a repayment");

        mesh.is_settling = true;
        mesh.join(LEDGER, KIOSK);
        mesh.within(150, |mesh| mesh[CHEAT].may_sign() && mesh[CHEAT].flag(&winner.account).is_none());
        let ledger = mesh[LEDGER].lattice();
        assert_eq!(ledger.losers_of(ledger.account(&winner.account).unwrap()), 1, "{kinds}");
    }
}

#[test]
fn a_wallet_keeps_no_proof_of_a_conflict_whose_winner_is_named() {
    let mut valley = Valley::new("lll");
    let Valley { mesh, winner, .. } = &mut valley;
    let at = mesh.town.at(winner);
    let (block, proof) = (mesh.town.lattice.block(at), mesh.town.lattice.stored_proof(at));
    mesh[KIOSK].admit(|lattice| lattice.insert(winner, &block, proof.as_ref()));
    let conflicts = |mesh: &Mesh| mesh[FARMER].light_wallet().unwrap().conflicts().count();
    mesh.within(5, |mesh| conflicts(mesh) == 1);
    valley.meet_ledger();
    let Valley { mesh, winner, .. } = &mut valley;
    assert_eq!((conflicts(mesh), mesh[FARMER].flag(&winner.account)), (0, Some(Flag::Conflict)));

    mesh.lose_disk(FARMER);
    mesh.on_send = Box::new(|_, _, message, _| {
        let is_proof =
            matches!(message, Message::Light(kestrel_light::Message::Supply(kestrel_light::Item::Conflict(_), _)));
        assert!(!is_proof);
    });
    mesh.join(KIOSK, FARMER);
    mesh.join(STALL, FARMER);
    mesh.wait(5);
    assert_eq!(mesh[FARMER].flag(&winner.account), Some(Flag::Conflict));
}

#[test]
fn two_names_for_one_place_raise_the_alarm_everywhere() {
    let mut valley = Valley::new("lFl");
    valley.meet_ledger();
    let second = valley.other_batch(&valley.mesh.town.fixture.ledger, valley.loser);
    valley.tell(STALL, FARMER, &second);
    valley.mesh.cut(STALL, FARMER);
    valley.mesh.wait(1);
    valley.mesh.cut_power(FARMER);
    valley.mesh.join(STALL, FARMER);
    valley.mesh.join(LEDGER, KIOSK);
    valley.mesh.within(5, |mesh| (LEDGER..=FARMER).all(|node| mesh[node].equivocation() == Some(99)));
    assert!(valley.is_dead(STALL));
}

#[test]
#[should_panic(expected = "device 4 hung up on device 3")]
fn a_name_that_the_ledger_did_not_sign_ends_the_link() {
    let mut valley = Valley::new("lll");
    let forged = valley.other_batch(&SecretKey::from_seed([9; 32]), valley.winner);
    valley.tell(STALL, FARMER, &forged);
    valley.mesh.wait(1);
}

#[test]
fn a_new_ledger_key_voids_a_thief_s_name() {
    for kinds in ["lll", "FFF"] {
        let mut mesh = Mesh::new(&format!("LG{kinds}"));
        mesh.chain(&[CHEAT, KIOSK, STALL]);
        mesh.wait(10);
        let honest = mesh.pay(CHEAT, STALL, 700);
        mesh.within(30, |mesh| mesh.is_claimed(STALL, &honest));
        let made_up = BlockId { hash: Hash::default(), ..honest };
        let mut valley = Valley { mesh, loser: honest, onward: honest, winner: made_up };
        let forged = valley.other_batch(&valley.mesh.town.fixture.ledger, made_up);
        valley.tell(KIOSK, STALL, &forged);
        valley.tell(STALL, KIOSK, &forged);
        valley.mesh.wait(2);
        assert!([KIOSK, CHEAT, STALL].iter().all(|node| valley.is_dead(*node)), "{kinds}");

        let mesh = &mut valley.mesh;
        mesh.cut_power(STALL);
        replace_ledger(mesh);
        mesh.chain(&[LEDGER, KIOSK, STALL]);
        mesh.within(200, |mesh| [KIOSK, CHEAT, STALL].iter().all(|node| mesh.is_final(*node, &honest)));
        assert!((LEDGER..=STALL).all(|node| mesh[node].equivocation().is_none()), "{kinds}");
    }
}

#[test]
fn a_new_ledger_key_names_the_true_winners_again() {
    let mut valley = Valley::new("lFl");
    valley.meet_ledger();
    let Valley { mesh, winner, .. } = &mut valley;
    replace_ledger(mesh);
    mesh.join(LEDGER, KIOSK);
    mesh.within(30, |mesh| {
        (LEDGER..=FARMER).all(|node| {
            let (network, named) = (mesh[node].network(), mesh[node].named_winners());
            network.handover().is_some() && named.at(&winner.account, winner.seq) == Some(*winner)
        })
    });
    mesh.within(30, |mesh| !mesh[STALL].is_switching_ledger());
    assert!(valley.is_dead(KIOSK) && valley.is_dead(STALL));
}

#[test]
fn rejection_by_name_is_not_shown_as_provisional_after_a_new_ledger_key() {
    let mut valley = Valley::new("lll");
    valley.meet_ledger();
    assert!(valley.is_dead(STALL));
    let Valley { mesh, loser, .. } = &mut valley;
    replace_ledger(mesh);
    let is_taken_back = |mesh: &Mesh| {
        let judgement = mesh[STALL].payment(loser).unwrap();
        !judgement.is_final && mesh[STALL].may_tell_verdict(loser, judgement)
    };

    // A walker brings the new key, and no named winner.
    mesh.meddle(|_, _, message| if matches!(message, Message::Winners(_)) { Vec::new() } else { vec![message] });
    mesh.cut_off(STALL);
    mesh.cut_off(FARMER);
    mesh.join(LEDGER, FARMER);
    mesh.within(30, |mesh| mesh[FARMER].network().handover().is_some());
    mesh.cut_off(FARMER);
    mesh.join(FARMER, STALL);
    mesh.within(30, |mesh| mesh[STALL].network().handover().is_some());
    assert!(!mesh.is_final(STALL, loser));
    // The wallet says nothing until its owner overrules the wait for a certified node.
    mesh.throughout(60, |mesh| !is_taken_back(mesh));
    assert!(mesh[STALL].overrule_wait().unwrap());
    mesh.within(30, |mesh| mesh[STALL].has_compared());
    mesh.throughout(30, |mesh| !is_taken_back(mesh));

    mesh.stop_meddling();
    mesh.chain(&[LEDGER, KIOSK, STALL]);
    mesh.within(60, |mesh| {
        assert!(!is_taken_back(mesh));
        mesh[STALL].payment(loser) == Some(Judgement::DEAD)
    });
}

#[test]
fn a_ledger_that_has_lost_the_rival_still_clears_its_account() {
    let mut mesh = Mesh::new("LGl");
    let account = mesh.address(CHEAT + 1);
    let winner = mesh.town.send(CHEAT + 1, 0, 1);
    mesh.town.anchor();
    mesh.publish();
    mesh.chain(&[LEDGER, KIOSK, CHEAT]);
    let (fixture, checkpoint) = (&mesh.town.fixture, mesh.town.lattice.last_checkpoint());
    let batch = WinnerBatch::sign(&fixture.network, &fixture.ledger, checkpoint, vec![winner]);
    let message = Message::from(WinnerMessage::of(&fixture.network, batch));
    let (peer, now) = (mesh.link_between(LEDGER, KIOSK), mesh.uptime(LEDGER));
    mesh[LEDGER].receive(peer, &message.encode(), now);
    let (peer, now) = (mesh.link_between(LEDGER, KIOSK), mesh.uptime(KIOSK));
    mesh[KIOSK].receive(peer, &message.encode(), now);
    mesh.within(2, |mesh| mesh[CHEAT].flag(&account) == Some(Flag::Conflict));
    mesh.within(70, |mesh| mesh[CHEAT].flag(&account).is_none());
}
