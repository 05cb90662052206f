//! A payment's note reaches its payee, and says only what its payer signed.

use std::cell::Cell;
use std::rc::Rc;

use kestrel_device::{Message, NoteMessage, NoteStep, NoteTag};
use kestrel_store::MemoryDisk;
use kestrel_wallet::note::{Note, NoteReceipt, RequestName, SignedNote};
use kestrel_wallet::sealed_note::SealedNote;

use crate::rig::{LEDGER, Mesh};

const GATEWAY: usize = 1;
const PAYER: usize = 2;
const STALL: usize = 3;

fn pay_with_note(mesh: &mut Mesh) -> Note {
    pay_cents_with_note(mesh, 500)
}

fn pay_cents_with_note(mesh: &mut Mesh, cents: u64) -> Note {
    let send = mesh.pay(PAYER, STALL, cents);
    let (request, words) = (Some(RequestName::of_key(b"first")), "أرز, 2 kg".to_owned().try_into().unwrap());
    let note = Note { send, payee: mesh.address(STALL), request, time: 60_007, words };
    mesh[PAYER].send_note(note.clone());
    note
}

fn has_arrived(mesh: &mut Mesh, note: &Note) -> bool {
    mesh[STALL].note(&note.send) == Some(note)
}

/// Counts the notes and receipts that cross any link from now on.
fn count_messages(mesh: &mut Mesh) -> Rc<Cell<usize>> {
    let count = Rc::new(Cell::new(0));
    let counter = count.clone();
    mesh.meddle(move |_, to, message| {
        if matches!(message, Message::Note(_)) {
            assert_ne!(to, LEDGER);
            counter.set(counter.get() + 1);
        }
        vec![message]
    });
    count
}

#[test]
fn note_for_a_payee_in_range_costs_two_messages_and_outlasts_power_cuts() {
    for kinds in ["LGll", "LGlF", "LGFl", "LGFF"] {
        let mut mesh = Mesh::new(kinds);
        mesh.chain(&[LEDGER, GATEWAY, PAYER, STALL]);
        mesh.wait(2);
        let messages = count_messages(&mut mesh);
        let note = pay_with_note(&mut mesh);
        mesh.wait(2);
        for node in [PAYER, STALL] {
            mesh.cut_power(node);
            assert_eq!(mesh[node].note(&note.send), Some(&note), "{kinds}");
        }
        mesh.chain(&[GATEWAY, PAYER, STALL]);
        mesh.wait(10);
        assert_eq!(messages.get(), 2, "{kinds}");
    }
}

#[test]
fn note_crosses_eight_relays_which_keep_nothing() {
    let mut mesh = Mesh::new("LGlllFllFll");
    mesh.chain(&[PAYER, 4, 5, 6, GATEWAY, 7, 8, 9, 10, STALL]);
    mesh.join(LEDGER, GATEWAY);
    mesh.wait(5);
    let messages = count_messages(&mut mesh);
    let note = pay_with_note(&mut mesh);
    mesh.within(4, |mesh| has_arrived(mesh, &note));
    mesh.wait(5);
    let until_receipt = messages.get();
    mesh.wait(30);
    assert_eq!(messages.get(), until_receipt);
    assert!((4..=10).all(|relay| mesh[relay].note(&note.send).is_none()));
}

#[test]
fn note_crosses_a_relay_after_both_ends_restart_and_the_payee_changes_role() {
    let mut mesh = Mesh::new("LGFl");
    mesh.join(PAYER, GATEWAY);
    let note = pay_with_note(&mut mesh);
    mesh.wait(2);
    mesh.cut_power(PAYER);
    mesh.join(PAYER, GATEWAY);
    mesh.wait(5);
    mesh.change_role(STALL);
    mesh.join(GATEWAY, STALL);
    mesh.within(10, |mesh| has_arrived(mesh, &note));
}

#[test]
fn note_for_an_absent_payee_stops_flooding_and_goes_when_the_two_meet() {
    let mut mesh = Mesh::new("LGFlll");
    mesh.chain(&[PAYER, GATEWAY, 4, 5, GATEWAY]);
    let messages = count_messages(&mut mesh);
    let note = pay_with_note(&mut mesh);
    mesh.wait(400);
    let flooded = messages.get();
    assert!(flooded <= 12 * 5, "{flooded} messages for twelve tries on four links");
    mesh.cut_power(PAYER);
    mesh.join(PAYER, GATEWAY);
    mesh.wait(70);
    assert_eq!(messages.get(), flooded);
    mesh.join(PAYER, STALL);
    mesh.within(1, |mesh| has_arrived(mesh, &note));
}

#[test]
fn every_note_arrives_when_a_whole_village_pays_across_relays_at_once() {
    const WALLETS: usize = 24;
    let wallet = |index: usize| 2 + index % WALLETS;
    let mut mesh = Mesh::new(&format!("LG{}", "l".repeat(WALLETS)));
    mesh.chain(&[LEDGER, GATEWAY, wallet(0)]);
    for index in 0..WALLETS {
        mesh.chain(&[wallet(index + 1), wallet(index), wallet(index + 3)]);
    }
    mesh.wait(5);
    let mut notes = Vec::new();
    for index in 0..WALLETS {
        let (payer, payee) = (wallet(index), wallet(index + 11));
        let (send, request) = (mesh.pay(payer, payee, 100), Some(RequestName::of_key(b"rice")));
        notes.push((
            payer,
            payee,
            Note { send, payee: mesh.address(payee), request, time: 1, words: Default::default() },
        ));
    }
    let messages = count_messages(&mut mesh);
    for (payer, _, note) in &notes {
        mesh[*payer].send_note(note.clone());
    }
    mesh.within(2, |mesh| notes.iter().all(|(_, payee, note)| mesh[*payee].note(&note.send) == Some(note)));
    mesh.wait(10);
    let bytes: u64 = (1..WALLETS + 2).filter_map(|node| mesh[node].heard().get("notes").copied()).sum();
    println!("{} messages and {bytes} bytes for {WALLETS} notes", messages.get());
    assert!(bytes / WALLETS as u64 <= 12_000);
    // Each payee is four relays away, so it takes the second flood. A flood crosses a link at most once each way.
    assert!(messages.get() <= WALLETS * 2 * 2 * mesh.links().len());
}

#[test]
fn relay_can_neither_alter_a_note_nor_end_its_delivery() {
    let mut mesh = Mesh::new("LGFl");
    mesh.chain(&[PAYER, GATEWAY, STALL]);
    let (network, liar) = (mesh.town.fixture.network.clone(), mesh.town.keys[GATEWAY].clone());
    let (note, payee) = (pay_with_note(&mut mesh), mesh.town.keys[STALL].public());
    let other = Note { request: Some(RequestName::of_key(b"second")), ..note.clone() };
    let mut altered = SignedNote::sign(&network, &mesh.town.keys[PAYER], note.clone());
    altered.note = other.clone();
    let forgeries = [altered, SignedNote::sign(&network, &liar, other)];
    mesh.meddle(move |from, _, message| match message {
        Message::Note(NoteMessage::Relayed(tag, NoteStep::Sealed(_))) if from == GATEWAY => {
            let sealed = forgeries.iter().map(|it| NoteStep::Sealed(SealedNote::seal(it, &liar, &payee).unwrap()));
            let plain = forgeries.iter().map(|it| NoteMessage::Note(Box::new(it.clone())));
            sealed.map(|step| NoteMessage::Relayed(tag, step)).chain(plain).map(Message::Note).collect()
        }
        message => vec![message],
    });
    mesh.throughout(5, |mesh| mesh[STALL].note(&note.send).is_none());

    let receipt = NoteMessage::Receipt(Box::new(NoteReceipt::sign(&mesh.town.keys[GATEWAY], note.send)));
    show(&mut mesh, GATEWAY, PAYER, receipt);
    mesh.stop_meddling();
    mesh.within(10, |mesh| has_arrived(mesh, &note));
}

#[test]
fn relay_cannot_read_a_note_even_if_it_answers_the_search_with_its_own_key() {
    let mut mesh = Mesh::new("LGFl");
    mesh.chain(&[PAYER, GATEWAY, STALL]);
    let (liar, is_lying) = (mesh.town.keys[GATEWAY].clone(), Cell::new(true));
    mesh.meddle(move |from, _, mut message| {
        assert!(!message.encode().windows(4).any(|bytes| bytes == b"2 kg"));
        match &mut message {
            Message::Note(NoteMessage::Relayed(_, NoteStep::Sealed(sealed))) => assert_eq!(sealed.open(&liar), None),
            Message::Note(NoteMessage::Relayed(_, NoteStep::Found(key))) if from == GATEWAY && is_lying.take() => {
                **key = liar.public();
            }
            _ => {}
        }
        vec![message]
    });
    let note = pay_with_note(&mut mesh);
    mesh.within(3, |mesh| has_arrived(mesh, &note));
}

#[test]
fn note_goes_round_a_relay_on_the_shortest_path_that_drops_it() {
    let mut mesh = Mesh::new("LGFlll");
    mesh.chain(&[PAYER, GATEWAY, STALL, 4, 5, PAYER]);
    mesh.meddle(|from, _, message| match message {
        Message::Note(NoteMessage::Relayed(_, NoteStep::Sealed(_))) if from == GATEWAY => Vec::new(),
        message => vec![message],
    });
    let note = pay_with_note(&mut mesh);
    mesh.within(4, |mesh| has_arrived(mesh, &note));
}

#[test]
fn new_note_for_an_old_send_answers_no_new_request() {
    for kinds in ["LGFl", "LGFF"] {
        let mut mesh = Mesh::new(kinds);
        mesh.chain(&[GATEWAY, PAYER, STALL]);
        mesh.wait(2);
        let [first, second] = [&b"first"[..], b"second"].map(RequestName::of_key);
        while !mesh[STALL].review_history() {}
        mesh[STALL].open_request(first).unwrap();
        let (note, without_note) = (pay_with_note(&mut mesh), mesh.pay(PAYER, STALL, 500));
        mesh.within(10, |mesh| mesh.is_claimed(STALL, &note.send) && mesh.is_claimed(STALL, &without_note));
        while !mesh[STALL].review_history() {}
        assert!(mesh[STALL].answer_request(first, &note.send).unwrap());

        mesh[STALL].open_request(second).unwrap();
        for send in [note.send, without_note] {
            show_note(&mut mesh, Note { send, request: Some(second), ..note.clone() });
            assert!(
                mesh[STALL].note(&send).is_some() && !mesh[STALL].answer_request(second, &send).unwrap(),
                "{kinds}"
            );
        }
        assert!(has_arrived(&mut mesh, &note));
        mesh.wait(1);
        mesh.cut_power(STALL);
        assert_eq!(mesh[STALL].answers_to(first), [note.send]);
    }
}

#[test]
fn new_note_for_an_old_send_answers_no_new_request_after_an_old_disk() {
    assert_old_send_answers_nothing_after(|mesh, old_disk| mesh.start_from(STALL, old_disk));
}

#[test]
fn new_note_for_an_old_send_answers_no_new_request_after_a_change_of_role() {
    assert_old_send_answers_nothing_after(|mesh, _| {
        mesh[STALL].sync().unwrap();
        mesh.change_role(STALL);
    });
}

/// The old send had no note and answered no request, so only the test of newness can refuse it.
fn assert_old_send_answers_nothing_after(restart: impl Fn(&mut Mesh, MemoryDisk)) {
    for kinds in ["LGFl", "LGFF"] {
        let mut mesh = Mesh::new(kinds);
        mesh.chain(&[LEDGER, GATEWAY, PAYER, STALL]);
        mesh.wait(2);
        let old_disk = mesh.backup(STALL);
        let send = mesh.pay(PAYER, STALL, 500);
        mesh.within(10, |mesh| mesh.is_claimed(STALL, &send));
        mesh.wait(10);
        restart(&mut mesh, old_disk);

        // She opens the request before she meets the peers that have her receive.
        let request = RequestName::of_key(b"first");
        while !mesh[STALL].review_history() {}
        mesh[STALL].open_request(request).unwrap();
        mesh.join(PAYER, STALL);
        let replay =
            Note { send, payee: mesh.address(STALL), request: Some(request), time: 60_007, words: Default::default() };
        for _ in 0..30 {
            mesh.wait(1);
            show_note(&mut mesh, replay.clone());
            while !mesh[STALL].review_history() {}
            assert!(!mesh[STALL].answer_request(request, &send).unwrap(), "{kinds}");
        }
        assert!(has_arrived(&mut mesh, &replay), "{kinds}");

        let new = pay_with_note(&mut mesh);
        mesh.within(10, |mesh| mesh.is_claimed(STALL, &new.send));
        while !mesh[STALL].review_history() {}
        assert!(mesh[STALL].answer_request(request, &new.send).unwrap(), "{kinds}: a new payment answers it");
    }
}

/// A payment that moves nothing is never claimed, and a node names it only after the stall is ready to sign again.
#[test]
fn old_rejected_payment_answers_no_new_request_after_an_old_disk() {
    let mut mesh = Mesh::new("LGFl");
    mesh.chain(&[LEDGER, GATEWAY, STALL]);
    mesh.wait(10);
    let old_disk = mesh.backup(STALL);
    let rejected = mesh.town.send(4, STALL, 500);
    mesh.town.fork(4, &rejected, true);
    mesh.town.anchor();
    mesh.publish();
    mesh.within(30, |mesh| mesh[STALL].payment(&rejected).is_some_and(|it| it.is_final));

    mesh.start_from(STALL, old_disk);
    mesh.join(PAYER, STALL);
    mesh.within(200, |mesh| mesh[STALL].may_sign());
    let request = RequestName::of_key(b"first");
    while !mesh[STALL].review_history() {}
    mesh[STALL].open_request(request).unwrap();
    mesh.join(GATEWAY, STALL);
    mesh.within(30, |mesh| mesh[STALL].payment(&rejected).is_some_and(|it| it.is_final));
    while !mesh[STALL].review_history() {}
    assert!(mesh[STALL].incomes_for(request).iter().any(|income| income.id == rejected && income.is_since_opening));
    assert!(!mesh[STALL].answer_request(request, &rejected).unwrap());
}

fn show_note(mesh: &mut Mesh, note: Note) {
    let signed = Box::new(SignedNote::sign(&mesh.town.fixture.network, &mesh.town.keys[PAYER], note));
    show(mesh, PAYER, STALL, NoteMessage::Note(signed));
}

fn show(mesh: &mut Mesh, from: usize, to: usize, message: NoteMessage) {
    let (peer, key, now) = (kestrel_sync::Peer(1 << 20), mesh.town.keys[from].public(), mesh.uptime(to));
    mesh[to].link_up(peer, key);
    mesh[to].receive(peer, &Message::Note(message).encode(), now);
    mesh[to].link_down(peer);
}

#[test]
fn searches_for_other_payees_keep_out_no_note() {
    let mut mesh = Mesh::new("LGFl");
    let note = pay_with_note(&mut mesh);
    let (peer, key, now) = (kestrel_sync::Peer(1 << 19), mesh.town.keys[PAYER].public(), mesh.uptime(STALL));
    mesh[STALL].link_up(peer, key);
    for index in 0..1000_u64 {
        let tag = NoteTag { note: index.to_le_bytes(), attempt: 0 };
        let search = NoteStep::Search { payee: mesh.address(GATEWAY), relays_left: 1 };
        mesh[STALL].receive(peer, &Message::Note(NoteMessage::Relayed(tag, search)).encode(), now);
    }
    show_note(&mut mesh, note.clone());
    assert!(has_arrived(&mut mesh, &note));
}

#[test]
fn every_undelivered_note_arrives_when_the_two_meet() {
    for count in [33, 320] {
        let mut mesh = Mesh::new("LGFl");
        mesh.join(PAYER, GATEWAY);
        mesh.wait(2);
        let mut notes = Vec::new();
        for _ in 0..count {
            let (send, payee) = (mesh.pay(PAYER, STALL, 1), mesh.address(STALL));
            let note = Note { send, payee, request: None, time: 1, words: Default::default() };
            mesh[PAYER].send_note(note.clone());
            notes.push(note);
        }
        mesh.wait(400);
        mesh.join(PAYER, STALL);
        mesh.within(180, |mesh| notes.iter().all(|note| has_arrived(mesh, note)));
    }
}

#[test]
fn a_late_note_is_a_change_of_its_payment() {
    let mut mesh = Mesh::new("LGFl");
    mesh.chain(&[LEDGER, GATEWAY, PAYER, STALL]);
    mesh.wait(2);
    let send = mesh.pay(PAYER, STALL, 500);
    mesh.wait(20);
    while !mesh[STALL].review_history() {}
    let version = mesh[STALL].owner().unwrap().history().version();
    let payee = mesh.address(STALL);
    show_note(&mut mesh, Note { send, payee, request: None, time: 1, words: Default::default() });
    mesh.wait(1);
    let number = mesh[STALL].view().unwrap().number_of(&send).unwrap();
    assert!(mesh[STALL].owner().unwrap().history().entries()[&number].changed > version);
}

#[test]
fn a_request_takes_a_payment_that_came_while_the_stall_was_off() {
    for kinds in ["LGFl", "LGFF"] {
        let mut mesh = Mesh::new(kinds);
        mesh.chain(&[LEDGER, GATEWAY, PAYER, STALL]);
        mesh.wait(2);
        let earlier = pay_with_note(&mut mesh);
        mesh.within(70, |mesh| mesh.is_claimed(STALL, &earlier.send));
        let [first, second] = [&b"first"[..], b"second"].map(RequestName::of_key);
        while !mesh[STALL].review_history() {}
        mesh[STALL].open_request(first).unwrap();
        mesh.cut_power(STALL);
        let note = pay_with_note(&mut mesh);
        mesh.join(PAYER, STALL);
        mesh.within(70, |mesh| mesh.is_claimed(STALL, &note.send) && has_arrived(mesh, &note));

        while !mesh[STALL].review_history() {}
        assert!(!mesh[STALL].open_request(first).unwrap() && !mesh[STALL].open_request(second).unwrap());
        assert!(!mesh[STALL].answer_request(first, &earlier.send).unwrap(), "{kinds}");
        assert!(!mesh[STALL].answer_request(second, &note.send).unwrap(), "{kinds}");
        assert!(mesh[STALL].answer_request(first, &note.send).unwrap(), "{kinds}");
    }
}

/// A payment with no note is claimed while a request is open, and the stall restarts. Says whether she can then count it.
/// If it `is_old`, she has had it on a lost disk, and her receive never left.
fn can_count_by_hand_after_a_restart(is_old: bool) -> bool {
    let (mut mesh, request) = (Mesh::new("LGFF"), RequestName::of_key(b"first"));
    mesh.join(PAYER, STALL);
    mesh.wait(2);
    while !mesh[STALL].review_history() {}
    mesh[STALL].open_request(request).unwrap();
    let old_disk = mesh.backup(STALL);
    mesh.meddle(move |from, _, message| if is_old && from == STALL { Vec::new() } else { vec![message] });
    let send = mesh.pay(PAYER, STALL, 500);
    mesh.within(70, |mesh| mesh.is_claimed(STALL, &send));
    if is_old {
        mesh.start_from(STALL, old_disk);
        mesh.stop_meddling();
        mesh.join(PAYER, STALL);
        mesh.within(200, |mesh| mesh.is_claimed(STALL, &send));
    }
    mesh.wait(2);
    mesh.cut_power(STALL);
    mesh.join(PAYER, STALL);
    mesh.within(200, |mesh| mesh[STALL].may_sign());
    while !mesh[STALL].review_history() {}
    mesh[STALL].open_request(request).unwrap();
    mesh[STALL].answer_request(request, &send).unwrap()
}

#[test]
fn a_payment_that_names_no_request_can_be_counted_after_a_restart() {
    assert!(can_count_by_hand_after_a_restart(false), "she cannot count it");
}

#[test]
fn a_restart_does_not_make_new_a_payment_that_came_back_to_an_old_disk() {
    assert!(!can_count_by_hand_after_a_restart(true));
}

#[test]
fn a_request_finds_its_payment_behind_hundreds_of_other_requests_and_incomes() {
    let mut mesh = Mesh::new("LGFF");
    mesh.chain(&[GATEWAY, PAYER, STALL]);
    mesh.wait(2);
    let request = RequestName::of_key(b"first");
    while !mesh[STALL].review_history() {}
    mesh[STALL].open_request(request).unwrap();
    let note = pay_with_note(&mut mesh);
    for other in 0..640_u32 {
        mesh[STALL].open_request(RequestName::of_key(&other.to_le_bytes())).unwrap();
    }
    let others = Vec::from_iter((0..500).map(|_| mesh.pay(PAYER, STALL, 1)));
    mesh.within(120, |mesh| mesh.is_claimed(STALL, others.last().unwrap()));
    while !mesh[STALL].review_history() {}
    assert_eq!(mesh[STALL].incomes_for(request).iter().filter(|income| income.is_since_opening).count(), 501);
    assert!(mesh[STALL].answer_request(request, &note.send).unwrap());
}

#[test]
fn full_stall_keeps_her_notes_while_she_runs_as_a_light_wallet() {
    let mut mesh = Mesh::new("LGFF");
    mesh.chain(&[LEDGER, GATEWAY, PAYER, STALL]);
    mesh.wait(5);
    let mut notes = Vec::new();
    for (payments, changes_role) in [(1530, false), (20, true), (0, true)] {
        if changes_role {
            mesh[STALL].sync().unwrap();
            mesh.change_role(STALL);
            mesh.join(PAYER, STALL);
            mesh.within(200, |mesh| mesh[STALL].may_sign());
        }
        for _ in 0..payments {
            notes.push(pay_cents_with_note(&mut mesh, 1));
            mesh.within(60, |mesh| has_arrived(mesh, notes.last().unwrap()));
        }
        mesh.wait(60);
    }
    assert_eq!(notes.iter().filter(|note| has_arrived(&mut mesh, note)).count(), 1550);
}

#[test]
fn a_cut_off_wallet_pays_only_a_payee_whose_voucher_it_has_had() {
    use kestrel_wallet::Refusal::UncheckedPayee;
    let mut mesh = Mesh::new("LGllllll");
    mesh.chain(&[LEDGER, GATEWAY, PAYER]);
    mesh.wait(10);
    mesh.cut(GATEWAY, PAYER);
    mesh.chain(&[PAYER, 4, 5, 6, 7]);
    mesh.wait(70);
    let order = mesh.order(STALL, 500);
    mesh.throughout(90, |mesh| mesh[PAYER].pay(&order) == Err(UncheckedPayee));

    mesh.join(7, STALL);
    mesh.within(25, |mesh| mesh[PAYER].pay(&order).is_ok());
    mesh.wait(2);
    mesh.cut(7, STALL);
    mesh.cut_power(PAYER);
    mesh.join(PAYER, 4);
    let again = mesh.order(STALL, 400);
    mesh.within(70, |mesh| mesh[PAYER].pay(&again).is_ok());
}
