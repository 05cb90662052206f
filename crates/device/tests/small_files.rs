//! Every file that a device's folder lists is damaged in turn, and every write of a call is refused in turn. No answer may
//! then be bolder than that of an undamaged twin.

use kestrel_lattice::{BlockId, Hash};
use kestrel_proof::Judgement;
use kestrel_store::{Disk, File, MemoryDisk};
use kestrel_wallet::Refusal;
use kestrel_wallet::history::Advice;
use kestrel_wallet::note::{Note, RequestName};
use kestrel_wallet::page::Limit;

use crate::light::{named_heads, warnings};
use crate::rig::{LEDGER, Mesh};

const GATEWAY: usize = 1;
const PAYER: usize = 2;
const STALL: usize = 3;

/// Each file has a bit flipped at so many places.
const FLIPS: usize = 12;

/// A stall with something to lose, and the neighbours that she meets after a restart. None of them knows what she does.
struct Scene {
    mesh: Mesh,
    stall: usize,
    neighbours: Vec<usize>,
    sends: Vec<BlockId>,
}

/// What the stall is told of a payment.
#[derive(Debug, PartialEq)]
struct Answers {
    judgement: Option<Judgement>,
    advice: Option<Advice>,
    counts_for_oil: bool,
    is_news_to_a_second_screen: bool,
}

#[derive(Debug, Clone, Copy)]
enum Damage {
    Flip(usize),
    CutTo(usize),
}

fn rice() -> RequestName {
    RequestName::of_key(b"rice")
}

fn oil() -> RequestName {
    RequestName::of_key(b"oil")
}

fn review(mesh: &mut Mesh, node: usize) {
    while !mesh[node].review_history() {}
}

impl Answers {
    fn is_bolder_than(&self, twin: &Self) -> bool {
        let is_final = |answers: &Self| answers.judgement.is_some_and(|it| it.is_final);
        let takes_finality_back = is_final(twin) && self.judgement.is_some() && self.judgement != twin.judgement;
        takes_finality_back
            || self.advice == Some(Advice::Accept) && !matches!(twin.advice, Some(Advice::Accept | Advice::Earlier))
            || self.counts_for_oil && !twin.counts_for_oil
            || self.is_news_to_a_second_screen && !twin.is_news_to_a_second_screen
    }
}

impl Damage {
    fn all_for(len: usize) -> Vec<Self> {
        if len == 0 {
            return Vec::new();
        }
        let flips = (0..FLIPS).map(|place| place * len / FLIPS).chain([len.saturating_sub(10)]).map(Self::Flip);
        flips.chain([0, len / 4, len / 2, len.saturating_sub(10)].map(Self::CutTo)).collect()
    }

    fn apply(self, disk: &MemoryDisk, file: &str) {
        disk.tamper(|name, bytes, _| match self {
            _ if name != file => {}
            Self::Flip(at) => bytes[at] ^= 1,
            Self::CutTo(len) => bytes.truncate(len),
        });
    }
}

impl Scene {
    /// Restarts everybody from these disks, the stall's being the first, and asks her what the API would.
    fn answers_after_restart(&mut self, disks: &[MemoryDisk], guard: &MemoryDisk) -> Vec<Answers> {
        let (mesh, stall) = (&mut self.mesh, self.stall);
        for (node, disk) in [stall].iter().chain(&self.neighbours).zip(disks) {
            mesh.start_from(*node, disk.copy());
        }
        mesh[stall].open_guard(guard.copy(), &[]).unwrap();
        self.neighbours.iter().for_each(|neighbour| mesh.join(stall, *neighbour));
        mesh.wait(75);
        review(mesh, stall);
        mesh[stall].open_request(oil()).unwrap();
        let mut all = Vec::new();
        for send in &self.sends {
            let is_shown = |it: &Judgement| it.is_final || mesh[stall].may_show_provisional(send);
            let judgement = mesh[stall].payment(send).filter(is_shown);
            let page = mesh[stall].page(Limit { cents: 1_000_000, written_off: 0 });
            let row = judgement.and(page.number_of(send)).map(|number| page.row(number));
            let advice = row.and_then(|row| row.advice).map(|(_, advice)| advice);
            drop(page);
            let counts_for_oil = mesh[stall].answer_request(oil(), send).unwrap();
            let is_news_to_a_second_screen =
                advice == Some(Advice::Accept) && mesh[stall].serve(&[*send], None, Hash([2; 32]), false) == Ok(None);
            all.push(Answers { judgement, advice, counts_for_oil, is_news_to_a_second_screen });
        }
        all
    }

    /// Returns the twin's answers. The folder must have a file whose name begins with `subject`.
    fn sweep(mut self, subject: &str) -> Vec<Answers> {
        let (stall, guard) = (self.stall, MemoryDisk::default());
        self.mesh[stall].open_guard(guard.clone(), &[]).unwrap();
        assert!(self.mesh[stall].keep_final());
        self.mesh.wait(2);
        self.mesh.cut_off(stall);
        let mut disks = Vec::new();
        for node in [stall].iter().chain(&self.neighbours) {
            self.mesh[*node].sync().unwrap();
            self.mesh.cut_off(*node);
            disks.push(self.mesh.disk(*node).copy());
        }
        let (guard, mut sound) = (guard.copy(), disks[0].copy());
        let (twin, files) = (self.answers_after_restart(&disks, &guard), sound.names().unwrap());
        assert!(files.iter().any(|file| file.starts_with(subject)), "{files:?}");

        let mut bolder = Vec::new();
        for file in files {
            for damage in Damage::all_for(sound.open(&file).unwrap().bytes().len()) {
                disks[0] = sound.copy();
                damage.apply(&disks[0], &file);
                for (answers, twin) in self.answers_after_restart(&disks, &guard).iter().zip(&twin) {
                    if answers.is_bolder_than(twin) {
                        bolder.push(format!("{file}, {damage:?}: {answers:?}, and not {twin:?}"));
                    }
                }
            }
        }
        assert!(bolder.is_empty(), "damage has made answers bolder:\n{}", bolder.join("\n"));
        twin
    }
}

/// Two requests are open, and a payment with a note names neither.
fn market(kinds: &str) -> (Mesh, BlockId) {
    let mut mesh = Mesh::new(kinds);
    mesh.chain(&[LEDGER, GATEWAY, PAYER, STALL]);
    mesh.wait(10);
    for request in [rice(), oil()] {
        mesh[STALL].open_request(request).unwrap();
    }
    let send = mesh.pay(PAYER, STALL, 500);
    let words = "Rice".to_owned().try_into().unwrap();
    let note = Note { send, payee: mesh.address(STALL), request: None, time: 60_007, words };
    mesh[PAYER].send_note(note);
    mesh.within(70, |mesh| mesh.is_final(STALL, &send) && mesh.is_claimed(STALL, &send));
    mesh.wait(5);
    review(&mut mesh, STALL);
    (mesh, send)
}

fn sweep_served_sale(kinds: &str) {
    let (mut mesh, send) = market(kinds);
    assert!(mesh[STALL].answer_request(rice(), &send).unwrap());
    assert_eq!(mesh[STALL].serve(&[send], Some(rice()), Hash([1; 32]), false), Ok(None));
    let twin = Scene { mesh, stall: STALL, neighbours: vec![PAYER], sends: vec![send] }.sweep("notes-");
    assert!(twin[0].judgement.unwrap().is_final && !twin[0].counts_for_oil && !twin[0].is_news_to_a_second_screen);
}

#[test]
fn damage_lets_no_light_stall_sell_twice_for_one_payment() {
    sweep_served_sale("LGFl");
}

#[test]
fn damage_lets_no_full_stall_sell_twice_for_one_payment() {
    sweep_served_sale("LGFF");
}

#[test]
fn damage_ends_no_dispute() {
    use crate::light::behind::{NODE, PAYER};
    let (mesh, send) = named_heads::village_with_spent_payment();
    let twin = Scene { mesh, stall: NODE, neighbours: vec![PAYER], sends: vec![send] }.sweep("disputes.log");
    assert_eq!(twin[0].advice, Some(Advice::Wait));
}

#[test]
fn damage_ends_no_warning_of_a_stand_in() {
    let (mut mesh, send) = warnings::paid_by_a_cheat_whom_only_a_stand_in_knew();
    mesh.join(warnings::GATEWAY, warnings::OWNER);
    mesh.within(60, |mesh| mesh.is_applied(warnings::OWNER, &send));
    let scene = Scene { mesh, stall: warnings::OWNER, neighbours: vec![warnings::GATEWAY], sends: vec![send] };
    assert_eq!(scene.sweep("warnings-")[0].advice, Some(Advice::Risky));
}

/// Only the payments that had arrived are doubted.
#[test]
#[should_panic(expected = "a known cheat's payment is accepted")]
fn cheat_is_forgotten_with_both_copies_of_the_warnings() {
    use warnings::{GATEWAY, OWNER};
    let (mut mesh, send) = warnings::paid_by_a_cheat_whom_only_a_stand_in_knew();
    let disk = mesh.backup(OWNER);
    disk.tamper(|name, bytes, _| bytes.truncate(if name.starts_with("warnings-") { 0 } else { usize::MAX }));
    mesh.start_from(OWNER, disk);
    mesh.join(GATEWAY, OWNER);
    mesh.wait(150);
    assert_ne!(advice(&mut mesh, OWNER, &send), Some(Advice::Accept), "a known cheat's payment is accepted");
}

/// The stall's disk is full when the notice comes. She is then paid in a village that is cut off.
fn restart_after_a_full_disk(kinds: &str, gets_room_first: bool) -> (Mesh, BlockId) {
    let mut mesh = Mesh::new(kinds);
    mesh.disk(STALL).set_room(Some(0));
    let notice = crate::notice::signed(&mesh, 1, None);
    assert!(mesh[STALL].take_notice(notice));
    mesh.wait(1);
    mesh.disk(STALL).set_room(None);
    mesh.wait(if gets_room_first { 10 } else { 0 });
    for _ in 0..2 {
        mesh.cut_power(STALL);
        mesh.join(PAYER, STALL);
        mesh.wait(70);
    }
    let send = mesh.pay(PAYER, STALL, 500);
    mesh.wait(70);
    (mesh, send)
}

fn advice(mesh: &mut Mesh, node: usize, send: &BlockId) -> Option<Advice> {
    review(mesh, node);
    let page = mesh[node].page(Limit { cents: 1_000_000, written_off: 0 });
    Some(page.row(page.number_of(send)?).advice?.1)
}

#[test]
fn news_that_got_room_before_the_restart_costs_no_sale() {
    for kinds in ["LGll", "LGFF"] {
        let (mut mesh, send) = restart_after_a_full_disk(kinds, true);
        assert_eq!(advice(&mut mesh, STALL, &send), Some(Advice::Accept), "{kinds}");
    }
}

#[test]
fn lost_news_makes_sales_risky_until_the_owner_overrules_or_the_ledger_is_back() {
    for (kinds, overrules) in [("LGll", true), ("LGll", false), ("LGFF", true), ("LGFF", false)] {
        let (mut mesh, send) = restart_after_a_full_disk(kinds, false);
        assert_eq!(advice(&mut mesh, STALL, &send), Some(Advice::Risky), "{kinds}");
        if overrules {
            assert!(mesh[STALL].can_overrule() && mesh[STALL].overrule_wait().unwrap());
        } else {
            mesh.chain(&[LEDGER, GATEWAY, STALL]);
            mesh.within(200, |mesh| !mesh[STALL].has_lost_warnings());
        }
        assert_eq!(advice(&mut mesh, STALL, &send), Some(Advice::Accept), "{kinds}");
        mesh.cut_power(STALL);
        assert!(!mesh[STALL].has_lost_warnings(), "{kinds}");
    }
}

#[test]
fn overrule_of_lost_news_leaves_the_sales_before_the_restart_in_doubt() {
    for kinds in ["LGll", "LGFF"] {
        let mut mesh = Mesh::new(kinds);
        mesh.join(PAYER, STALL);
        let earlier = mesh.pay(PAYER, STALL, 400);
        mesh.within(70, |mesh| advice(mesh, STALL, &earlier) == Some(Advice::Accept));
        lose_news(&mut mesh, STALL);
        mesh.join(PAYER, STALL);
        mesh.wait(70);
        let later = mesh.pay(PAYER, STALL, 500);
        mesh.wait(70);
        assert!(mesh[STALL].overrule_wait().unwrap());
        for _ in 0..2 {
            let both = [earlier, later].map(|send| advice(&mut mesh, STALL, &send));
            assert_eq!(both, [Some(Advice::Risky), Some(Advice::Accept)], "{kinds}");
            mesh.cut_power(STALL);
            mesh.join(PAYER, STALL);
            mesh.wait(70);
        }
        mesh.chain(&[LEDGER, GATEWAY, STALL]);
        mesh.within(200, |mesh| advice(mesh, STALL, &earlier) == Some(Advice::Accept));
    }
}

/// News comes while its disk is full, and it is restarted with room.
fn lose_news(mesh: &mut Mesh, device: usize) {
    mesh.disk(device).set_room(Some(0));
    let notice = crate::notice::signed(mesh, 1, None);
    assert!(mesh[device].take_notice(notice));
    mesh.wait(1);
    mesh.disk(device).set_room(None);
    mesh.cut_power(device);
}

#[test]
fn kiosk_that_has_lost_news_passes_no_sale_until_its_owner_overrules() {
    let mut mesh = Mesh::new("LGll");
    lose_news(&mut mesh, GATEWAY);
    mesh.chain(&[GATEWAY, STALL, PAYER]);
    mesh.wait(130);
    let send = mesh.pay(PAYER, STALL, 500);
    mesh.throughout(70, |mesh| advice(mesh, STALL, &send) != Some(Advice::Accept));
    assert!(mesh[GATEWAY].overrule_wait().unwrap());
    mesh.within(10, |mesh| advice(mesh, STALL, &send) == Some(Advice::Accept));
}

/// Gives a call more and more room until it succeeds. `is_kept` says whether the disk has what the call does.
fn refuse_each_write(
    mesh: &mut Mesh,
    call: impl Fn(&mut Mesh) -> Result<(), Refusal>,
    is_kept: impl Fn(&mut Mesh) -> bool,
) {
    for room in (0..).step_by(16) {
        review(mesh, STALL);
        mesh.disk(STALL).set_room(Some(room));
        let answer = call(mesh);
        mesh.step();
        let disk = mesh.backup(STALL);
        disk.set_room(None);
        mesh.start_from(STALL, disk);
        mesh.join(PAYER, STALL);
        mesh.within(200, |mesh| mesh[STALL].may_sign());
        mesh.wait(2);
        review(mesh, STALL);
        assert_eq!(is_kept(mesh), answer.is_ok(), "with room for {room} bytes the call gave {answer:?}");
        match answer {
            Ok(()) => return assert!(room > 0),
            Err(refusal) => assert_eq!(refusal, Refusal::StorageFull),
        }
    }
}

#[test]
fn call_of_the_till_is_durable_or_refused_whichever_write_fails() {
    for kinds in ["LGFl", "LGFF"] {
        let (mut mesh, send) = market(kinds);
        let sale = kestrel_device::TillSale { key: "tea".into(), amount: None };
        let is_open = |mesh: &mut Mesh| mesh[STALL].sale(RequestName::of_key(b"tea")).is_some();
        refuse_each_write(&mut mesh, |mesh| mesh[STALL].open_sale(sale.clone()).map(drop), is_open);
        let is_counted = |mesh: &mut Mesh| mesh[STALL].answered(&send) == Some(rice());
        refuse_each_write(&mut mesh, |mesh| mesh[STALL].answer_request(rice(), &send).map(drop), is_counted);
        let serve = |mesh: &mut Mesh| mesh[STALL].serve(&[send], Some(rice()), Hash([1; 32]), false).map(drop);
        refuse_each_write(&mut mesh, serve, |mesh| mesh[STALL].owner().unwrap().served(&send).is_some());
    }
}
