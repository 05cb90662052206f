//! Syncs overlap, and messages leave between them. Every state that a crash can leave in one payment's flush is tried here.
//!
//! Each write and sync of the data folder and of the guard is made the first to fail. Each file then keeps none, a part or all
//! of what was not synced.

use kestrel_device::{Action, Message, NoteMessage};
use kestrel_lattice::BlockId;
use kestrel_store::MemoryDisk;
use kestrel_wallet::note::{Note, RequestName, Sale};
use kestrel_wallet::{Order, Readiness};

use crate::rig::{BALANCE, LEDGER, Mesh};

const GATEWAY: usize = 1;
const PAYER: usize = 2;
const STALL: usize = 3;
const KINDS: [&str; 2] = ["LGll", "LGFF"];
const EARLIER: u64 = 5;
const PRICE: u64 = 700;

/// How many changes each disk takes before the crash.
#[derive(Debug, Clone, Copy)]
struct Fuses {
    data: Option<u32>,
    guard: Option<u32>,
}

const SOUND: Fuses = Fuses { data: None, guard: None };

/// A cut-off payer and stall, who have traded before.
struct Hamlet {
    mesh: Mesh,
    guards: [MemoryDisk; 4],
    /// From before that trade.
    old_disks: [MemoryDisk; 4],
    order: Order,
    request: RequestName,
}

impl Hamlet {
    fn new(kinds: &str) -> Self {
        let (mut mesh, guards) = (Mesh::new(kinds), [(); 4].map(|()| MemoryDisk::default()));
        for node in [PAYER, STALL] {
            mesh[node].open_guard(guards[node].clone(), &[]).unwrap();
        }
        let old_disks = [0, 1, 2, 3].map(|node| mesh.backup(node));
        mesh.join(PAYER, STALL);
        let earlier = mesh.pay(PAYER, STALL, EARLIER);
        mesh.within(30, |mesh| mesh.is_saved(PAYER, &earlier) && mesh.is_claimed(STALL, &earlier));
        mesh.wait(2);
        let (order, request) = (mesh.order(STALL, PRICE), RequestName::of_key(b"rice"));
        mesh[PAYER].note_asked(Sale { payee: order.to, request }, order.amount).unwrap();
        mesh.wait(1);
        Self { mesh, guards, old_disks, order, request }
    }

    fn pay(&mut self) -> Option<BlockId> {
        let (payer, request) = (&mut self.mesh[PAYER], Some(self.request));
        let send = payer.pay_request(&self.order, None, request).ok()?;
        payer.send_note(Note { send, payee: self.order.to, request, time: 0, words: Default::default() });
        Some(send)
    }

    fn set_fuses(&self, node: usize, fuses: Fuses) {
        self.mesh.disk(node).set_fuse(fuses.data);
        self.guards[node].set_fuse(fuses.guard);
    }

    /// Flushes one of the two, and gives the other all that leaves. Returns that, by the step in which it left.
    fn flush(&mut self, node: usize) -> Vec<Vec<Message>> {
        let (now, mut steps) = (self.mesh.uptime(node), Vec::new());
        let last = self.mesh[node].flush_in_steps(now, &mut |_, early| steps.push(early));
        steps.extend(last);
        let message = |action| if let Action::Send(_, message) = action { Some(message) } else { None };
        let steps = Vec::from_iter(steps.into_iter().map(|step| Vec::from_iter(step.into_iter().filter_map(message))));
        for message in steps.iter().flatten() {
            self.mesh.say(node, PAYER + STALL - node, message.clone());
        }
        steps
    }

    fn restart(&mut self, node: usize, disk: MemoryDisk, guard: MemoryDisk) {
        [&disk, &guard].into_iter().for_each(|disk| disk.set_fuse(None));
        self.mesh.start_from(node, disk);
        self.mesh[node].open_guard(guard.clone(), &[]).unwrap();
        self.guards[node] = guard;
    }

    /// With no overrule, the retried order is paid once and for its request, and nobody has forked.
    fn assert_ends_well(&mut self, left: Option<BlockId>) {
        self.mesh.join(PAYER, STALL);
        self.mesh.within(200, |mesh| mesh[PAYER].has_compared() && mesh[STALL].has_compared());
        self.mesh.within(10, |mesh| mesh[PAYER].may_sign() && mesh[STALL].may_sign());
        let send = self.pay().unwrap();
        assert_eq!(left.unwrap_or(send), send);
        assert_eq!(self.mesh[PAYER].owner().unwrap().request_of(&send), Some(self.request));
        self.mesh.within(30, |mesh| mesh.is_saved(PAYER, &send) && mesh.is_claimed(STALL, &send));
        self.mesh.chain(&[LEDGER, GATEWAY, STALL]);
        let ends = [(PAYER, BALANCE - EARLIER - PRICE), (STALL, BALANCE + EARLIER + PRICE)];
        self.mesh.within(60, |mesh| mesh.is_final(LEDGER, &send) && mesh[STALL].note(&send).is_some());
        self.mesh.wait(3);
        ends.into_iter().for_each(|(node, cents)| assert_eq!(self.mesh.balance(node), cents));
        self.mesh.assert_nobody_cheated();
    }
}

fn is_keep(message: &Message) -> bool {
    matches!(message, Message::Owner(kestrel_wallet::Message::Keep(_)))
}

fn is_receipt(message: &Message) -> bool {
    matches!(message, Message::Owner(kestrel_wallet::Message::Receipt(_)))
}

fn is_receipt_of_note(message: &Message) -> bool {
    matches!(message, Message::Note(NoteMessage::Receipt(_)))
}

/// All that a power cut can leave of a disk. A tenth of the wallet log's tail is its first entry alone.
fn after_power_cut(disk: &MemoryDisk) -> Vec<MemoryDisk> {
    let mut unsynced = Vec::new();
    // The mark that follows a sync changes nothing.
    disk.copy().tamper(|name, bytes, synced| unsynced.extend((bytes.len() > synced + 8).then(|| name.to_owned())));
    let mut states = vec![Vec::new()];
    for _ in &unsynced {
        states = states.iter().flat_map(|state| [0, 1, 10].map(|tenths| [&state[..], &[tenths]].concat())).collect();
    }
    let leave = |tenths: Vec<usize>| {
        let left = disk.copy();
        left.tamper(|name, bytes, synced| {
            let kept = unsynced.iter().position(|it| it == name).map_or(0, |file| tenths[file]);
            bytes.truncate(synced + (bytes.len() - synced) * kept / 10);
        });
        left
    };
    states.into_iter().map(leave).collect()
}

/// `crash` stages a flush of one device with these fuses. `check` gets each state that this can leave, on a stage of its own.
fn for_each_crash<T>(
    kinds: &str,
    node: usize,
    crash: impl Fn(&mut Hamlet, Fuses) -> T,
    mut check: impl FnMut(Hamlet, T, MemoryDisk),
) {
    let stage = |fuses| {
        let mut hamlet = Hamlet::new(kinds);
        let outcome = crash(&mut hamlet, fuses);
        (hamlet, outcome)
    };
    for guard in [Some(0), Some(1), None] {
        for data in 0.. {
            let fuses = Fuses { data: Some(data), guard };
            let (hamlet, _) = stage(fuses);
            for (state, disk) in after_power_cut(hamlet.mesh.disk(node)).into_iter().enumerate() {
                println!("{kinds}, {fuses:?}, state {state}");
                let (hamlet, outcome) = stage(fuses);
                check(hamlet, outcome, disk);
            }
            if !hamlet.mesh.disk(node).has_failed() {
                break;
            }
        }
    }
}

/// Returns the send, if it has left.
fn crash_payer(hamlet: &mut Hamlet, fuses: Fuses) -> Option<BlockId> {
    hamlet.set_fuses(PAYER, fuses);
    let send = hamlet.pay();
    let has_left = hamlet.flush(PAYER).iter().flatten().any(is_keep);
    send.filter(|_| has_left)
}

/// Returns the send, and what the stall has said.
fn crash_stall(hamlet: &mut Hamlet, fuses: Fuses) -> (BlockId, Vec<Message>) {
    let send = crash_payer(hamlet, SOUND).unwrap();
    hamlet.set_fuses(STALL, fuses);
    (send, hamlet.flush(STALL).concat())
}

fn payer_crashes(kinds: &str, guard_after: impl Fn(&MemoryDisk) -> MemoryDisk) {
    for_each_crash(kinds, PAYER, crash_payer, |mut hamlet, left, disk| {
        hamlet.restart(PAYER, disk, guard_after(&hamlet.guards[PAYER]));
        hamlet.assert_ends_well(left);
    });
}

#[test]
fn no_crash_of_a_light_payer_stops_her_or_pays_twice() {
    payer_crashes("LGll", MemoryDisk::copy);
}

#[test]
fn no_crash_of_a_full_payer_stops_her_or_pays_twice() {
    payer_crashes("LGFF", MemoryDisk::copy);
}

#[test]
fn no_crash_that_also_takes_the_guard_pays_twice() {
    payer_crashes("LGll", |_| MemoryDisk::default());
}

#[test]
fn no_crash_lets_an_old_disk_fork_over_a_block_that_has_left() {
    for_each_crash("LGll", PAYER, crash_payer, |mut hamlet, left, _| {
        hamlet.restart(PAYER, hamlet.old_disks[PAYER].copy(), hamlet.guards[PAYER].copy());
        let Hamlet { mut mesh, .. } = hamlet;
        let awaited = mesh[PAYER].owner().unwrap().later_block();
        assert!(awaited.is_some() && (left.is_none() || awaited == left));
        mesh.chain(&[LEDGER, GATEWAY, PAYER]);
        mesh.wait(30);
        assert_eq!(mesh[PAYER].readiness(), Some(Readiness::MissingBlocks));
    });
}

fn stall_crashes(kinds: &str) {
    for_each_crash(kinds, STALL, crash_stall, |mut hamlet, (send, said), disk| {
        hamlet.restart(STALL, disk, hamlet.guards[STALL].copy());
        let stall = &hamlet.mesh[STALL];
        assert!(stall.view().unwrap().payment(&send).is_some() || !said.iter().any(is_receipt));
        assert!(stall.note(&send).is_some() || !said.iter().any(is_receipt_of_note));
        hamlet.assert_ends_well(Some(send));
    });
}

#[test]
fn no_crash_of_a_light_stall_breaks_a_receipt_or_stops_her() {
    stall_crashes("LGll");
}

#[test]
fn no_crash_of_a_full_stall_breaks_a_receipt_or_stops_her() {
    stall_crashes("LGFF");
}

/// The power fails once the guard has her send, and the wallet log loses it. Returns what is left of the data folder.
fn lose_the_wallet_logs_write(hamlet: &mut Hamlet) -> (BlockId, MemoryDisk) {
    let send = hamlet.pay().unwrap();
    hamlet.set_fuses(PAYER, Fuses { data: Some(0), guard: None });
    assert!(hamlet.flush(PAYER).is_empty());
    (send, hamlet.mesh.backup(PAYER))
}

#[test]
fn the_guard_gives_back_a_payment_and_its_key_even_from_another_folder() {
    for kinds in KINDS {
        let mut hamlet = Hamlet::new(kinds);
        let (send, disk) = lose_the_wallet_logs_write(&mut hamlet);
        let mut other = Vec::new();
        hamlet.guards[PAYER].tamper(|_, bytes, _| other.clone_from(bytes));
        disk.set_fuse(None);
        hamlet.mesh.start_from(PAYER, disk);
        assert_eq!(hamlet.mesh[PAYER].already_paid(&hamlet.order), Ok(None));
        hamlet.mesh[PAYER].open_guard(MemoryDisk::default(), &[other]).unwrap();
        assert_eq!(hamlet.mesh[PAYER].already_paid(&hamlet.order), Ok(Some(send)));
        hamlet.assert_ends_well(Some(send));
    }
}

#[test]
fn a_second_crash_while_the_guard_gives_a_payment_back_loses_nothing() {
    for kinds in KINDS {
        for changes in 0.. {
            let mut hamlet = Hamlet::new(kinds);
            let (send, disk) = lose_the_wallet_logs_write(&mut hamlet);
            disk.set_fuse(None);
            hamlet.mesh.start_from(PAYER, disk.clone());
            disk.set_fuse(Some(changes));
            _ = hamlet.mesh[PAYER].open_guard(hamlet.guards[PAYER].clone(), &[]);
            let has_failed = disk.has_failed();
            hamlet.restart(PAYER, hamlet.mesh.backup(PAYER), hamlet.guards[PAYER].copy());
            hamlet.assert_ends_well(Some(send));
            if !has_failed {
                break;
            }
        }
    }
}

#[test]
fn with_no_room_for_that_payment_she_waits_and_the_next_start_has_it() {
    for kinds in KINDS {
        let mut hamlet = Hamlet::new(kinds);
        let (send, disk) = lose_the_wallet_logs_write(&mut hamlet);
        disk.set_room(Some(0));
        hamlet.restart(PAYER, disk, hamlet.guards[PAYER].copy());
        hamlet.mesh.join(PAYER, STALL);
        hamlet.mesh.throughout(30, |mesh| !mesh[PAYER].may_sign());
        let disk = hamlet.mesh.backup(PAYER);
        disk.set_room(None);
        hamlet.restart(PAYER, disk, hamlet.guards[PAYER].copy());
        hamlet.assert_ends_well(Some(send));
    }
}

/// The log may have room for other entries, which then come before those of the payment.
#[test]
fn that_payment_comes_back_once_there_is_room_whatever_was_written_meanwhile() {
    for (kinds, is_restarted) in KINDS.into_iter().flat_map(|kinds| [(kinds, false), (kinds, true)]) {
        for room in (0..1500).step_by(100) {
            let mut hamlet = Hamlet::new(kinds);
            let (send, mut disk) = lose_the_wallet_logs_write(&mut hamlet);
            disk.set_room(Some(0));
            hamlet.restart(PAYER, disk.clone(), hamlet.guards[PAYER].copy());
            disk.set_room(Some(room));
            hamlet.mesh.wait(10);
            if is_restarted {
                disk = disk.copy();
                disk.set_room(None);
                hamlet.restart(PAYER, disk, hamlet.guards[PAYER].copy());
            } else {
                disk.set_room(None);
                hamlet.mesh.wait(5);
            }
            assert_eq!(hamlet.mesh[PAYER].already_paid(&hamlet.order), Ok(Some(send)), "{kinds} {room} {is_restarted}");
            assert!(!hamlet.mesh[PAYER].may_sign(), "she has heard no peer");
            hamlet.assert_ends_well(Some(send));
        }
    }
}

#[test]
fn a_backup_from_just_before_a_payment_is_still_an_old_disk() {
    for kinds in KINDS {
        let mut hamlet = Hamlet::new(kinds);
        let backup = hamlet.mesh.backup(PAYER);
        let send = crash_payer(&mut hamlet, SOUND);
        hamlet.restart(PAYER, backup, hamlet.guards[PAYER].copy());
        assert_eq!(hamlet.mesh[PAYER].owner().unwrap().later_block(), send);
    }
}

#[test]
fn a_disk_that_fills_at_any_point_pays_once() {
    for kinds in KINDS {
        for (node, room) in [PAYER, STALL].into_iter().flat_map(|node| (0..8000).step_by(250).map(move |it| (node, it)))
        {
            let mut hamlet = Hamlet::new(kinds);
            hamlet.mesh.disk(node).set_room(Some(room));
            let send = hamlet.pay();
            hamlet.mesh.wait(1);
            let is_saved = send.is_some_and(|send| hamlet.mesh.is_saved(PAYER, &send));
            for node in [PAYER, STALL] {
                let disk = hamlet.mesh.backup(node);
                disk.set_room(None);
                hamlet.restart(node, disk, hamlet.guards[node].copy());
                let holds = |send| hamlet.mesh[node].view().unwrap().payment(&send).is_some();
                assert!(!is_saved || send.is_some_and(holds), "{kinds} {node} {room}");
            }
            hamlet.assert_ends_well(send);
        }
    }
}

#[test]
fn a_witness_answers_before_she_claims() {
    for kinds in KINDS {
        let mut hamlet = Hamlet::new(kinds);
        let send = crash_payer(&mut hamlet, SOUND).unwrap();
        let (now, mut was_claimed) = (hamlet.mesh.uptime(STALL), None);
        let mut watch = |stall: &mut kestrel_device::Device<MemoryDisk>, actions: Vec<Action>| {
            if actions.iter().any(|action| matches!(action, Action::Send(_, message) if is_receipt(message))) {
                was_claimed = stall.view().unwrap().payment(&send).map(|it| it.claimed_at.is_some());
            }
        };
        hamlet.mesh[STALL].flush_in_steps(now, &mut watch).unwrap();
        assert_eq!(was_claimed, Some(false), "{kinds}");
    }
}
