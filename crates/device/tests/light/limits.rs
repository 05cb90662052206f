//! Accepted means kept: no receipt and no verdict without room, and neither is ever taken back.

use std::collections::BTreeMap;

use kestrel_lattice::{BlockId, Verdict};
use kestrel_sync::Config;
use kestrel_wallet::{Refusal, Unsaved};

use crate::rig::{BALANCE, Dice, LEDGER, Mesh};

const GATEWAY: usize = 1;
const WALLET: usize = 2;
const PAYER: usize = 3;
const OTHER_PAYER: usize = 4;

/// It compacts at nearly every flush, and then forgets all that it is not bound to keep.
const FORGETFUL: Config = Config { light_slack_bytes: 2000, light_carried_bytes: 0, ..Config::DEFAULT };

/// A wallet with this configuration, two payers next to it, and a gateway out of its range.
fn stall(config: Config) -> Mesh {
    let mut mesh = Mesh::new("LGlll");
    mesh.configure(WALLET, config);
    mesh.join(LEDGER, GATEWAY);
    mesh.chain(&[PAYER, WALLET, OTHER_PAYER]);
    mesh.wait(1);
    mesh
}

#[test]
fn a_witness_signs_no_receipt_without_room_and_delivers_all_that_it_signed_for() {
    let mut mesh = stall(Config { light_witnessed_bytes: 16 << 10, ..FORGETFUL });
    let mut sends = Vec::new();
    for _ in 0..60 {
        sends.push(mesh.pay(PAYER, GATEWAY, 1));
        mesh.throughout(1, |mesh| mesh[WALLET].light_wallet().unwrap().usage().witnessed <= 4 << 10);
    }
    let (saved, unsaved): (Vec<_>, Vec<_>) = sends.into_iter().partition(|send| mesh.is_saved(PAYER, send));
    assert!(saved.len() > 5 && unsaved.len() > 5, "{} are saved", saved.len());

    // One key cannot take all the room.
    let other = mesh.pay(OTHER_PAYER, GATEWAY, 1);
    mesh.within(1, |mesh| mesh.is_saved(OTHER_PAYER, &other));

    mesh.cut_power(WALLET);
    mesh.join(WALLET, GATEWAY);
    mesh.within(5, |mesh| saved.iter().chain([&other]).all(|send| mesh.is_final(LEDGER, send)));
    mesh.within(5, |mesh| mesh[WALLET].light_wallet().unwrap().usage().witnessed == 0);
}

#[test]
fn a_witness_whose_disk_is_full_signs_no_receipt_until_there_is_room() {
    let mut mesh = stall(Config::DEFAULT);
    mesh.disk(WALLET).set_room(Some(0));
    let send = mesh.pay(PAYER, WALLET, 7);
    mesh.throughout(10, |mesh| !mesh.is_saved(PAYER, &send) && !mesh.is_claimed(WALLET, &send));
    mesh.disk(WALLET).set_room(None);
    mesh.within(3, |mesh| mesh.is_saved(PAYER, &send) && mesh.is_claimed(WALLET, &send));
    mesh.cut_power(WALLET);
    assert_eq!(mesh.balance(WALLET), BALANCE + 7);
}

#[test]
fn a_payment_whose_proof_has_no_room_waits_until_it_is_final() {
    let mut mesh = stall(Config { light_proved_bytes: 16 << 10, ..FORGETFUL });
    let first = mesh.pay(PAYER, WALLET, 1);
    mesh.within(1, |mesh| mesh.is_claimed(WALLET, &first));
    (0..200).for_each(|_| _ = mesh.pay(PAYER, GATEWAY, 1));
    let (large, small) = (mesh.pay(PAYER, WALLET, 20), mesh.pay(OTHER_PAYER, WALLET, 300));
    mesh.within(1, |mesh| mesh.is_claimed(WALLET, &small) && mesh.verdict(WALLET, &large).is_some());
    mesh.throughout(30, |mesh| {
        mesh.verdict(WALLET, &large) == Some(Verdict::Waiting) && mesh.balance(WALLET) == BALANCE + 301
    });

    mesh.join(GATEWAY, WALLET);
    mesh.within(15, |mesh| mesh.is_final(WALLET, &large) && mesh.balance(WALLET) == BALANCE + 321);
    mesh.within(5, |mesh| mesh[WALLET].light_wallet().unwrap().usage().proved == 0);
}

#[test]
fn a_payer_whose_proof_has_no_room_is_told_before_she_signs() {
    let small = Config { light_proved_bytes: 16 << 10, ..Config::DEFAULT };
    let mut mesh = stall(small);
    mesh.configure(PAYER, small);
    (0..200).for_each(|_| _ = mesh.pay(PAYER, GATEWAY, 1));
    let order = mesh.order(WALLET, 20);
    let Ok(send) = mesh.submit(PAYER, &order) else { return };
    mesh.wait(60);
    assert!(mesh.is_applied(WALLET, &send), "the payer has signed, and the payee has nothing");
}

#[test]
#[should_panic(expected = "the payer has signed, and the payee has nothing")]
fn a_payer_who_is_out_of_range_is_told_that_her_proof_has_no_room() {
    let small = Config { light_proved_bytes: 16 << 10, ..Config::DEFAULT };
    let mut mesh = stall(small);
    mesh.configure(PAYER, small);
    mesh.cut_off(PAYER);
    (0..200).for_each(|_| _ = mesh.pay(PAYER, GATEWAY, 1));
    let order = mesh.order(WALLET, 20);
    let Ok(send) = mesh.submit(PAYER, &order) else { return };
    mesh.join(PAYER, WALLET);
    mesh.wait(60);
    assert!(mesh.is_applied(WALLET, &send), "the payer has signed, and the payee has nothing");
}

/// The payer, of this kind, is paid by so many others who have each signed 40 blocks. She then hands all of it to the wallet.
fn a_payment_that_rests_on_a_village(kind: char, villagers: usize) -> (Mesh, Result<BlockId, Refusal>) {
    let mut mesh = Mesh::new(&format!("LGl{kind}{}", "l".repeat(villagers)));
    let small = Config { light_proved_bytes: 64 << 10, ..Config::DEFAULT };
    for villager in PAYER + 1..=PAYER + villagers {
        (0..40).for_each(|_| _ = mesh.pay(villager, GATEWAY, 1));
        mesh.join(villager, PAYER);
        let send = mesh.pay(villager, PAYER, 100);
        mesh.within(10, |mesh| mesh.is_claimed(PAYER, &send));
        mesh.cut_off(villager);
    }
    [WALLET, PAYER].into_iter().for_each(|node| mesh.configure(node, small));
    mesh.join(PAYER, WALLET);
    mesh.wait(5);
    let order = mesh.order(WALLET, mesh.balance(PAYER));
    let answer = mesh.submit(PAYER, &order);
    (mesh, answer)
}

#[test]
fn a_proof_beyond_its_payer_s_share_is_kept_if_many_accounts_have_signed_it() {
    for kind in ['l', 'F'] {
        let (mut mesh, answer) = a_payment_that_rests_on_a_village(kind, 8);
        mesh.within(10, |mesh| mesh.is_claimed(WALLET, &answer.unwrap()));
        assert!(mesh[WALLET].light_wallet().unwrap().usage().proved > 32 << 10);
    }
}

#[test]
fn the_room_that_such_a_proof_leaves_takes_another_payer_s() {
    let (mut mesh, answer) = a_payment_that_rests_on_a_village('l', 9);
    mesh.within(10, |mesh| mesh.is_claimed(WALLET, &answer.unwrap()));
    mesh.join(PAYER + 1, WALLET);
    let send = mesh.pay(PAYER + 1, WALLET, 20);
    mesh.within(10, |mesh| mesh.is_claimed(WALLET, &send));
}

#[test]
fn a_payer_whose_sources_have_no_room_is_refused_and_can_still_pay_from_her_settled_money() {
    for kind in ['l', 'F'] {
        let (mut mesh, answer) = a_payment_that_rests_on_a_village(kind, 14);
        assert_eq!(answer, Err(Refusal::PayeeHasNoRoom));
        let send = mesh.pay(PAYER, WALLET, BALANCE);
        mesh.within(10, |mesh| mesh.is_claimed(WALLET, &send));
    }
}

#[test]
fn a_payee_whose_room_others_have_filled_refuses_even_a_small_proof_and_takes_every_payment_that_is_signed() {
    let mut mesh = Mesh::new(&format!("LG{}", "l".repeat(13)));
    mesh.configure(WALLET, Config { light_proved_bytes: 12 << 10, ..Config::DEFAULT });
    let mut refused = 0;
    for payer in PAYER..PAYER + 12 {
        mesh.join(payer, WALLET);
        mesh.wait(5);
        let order = mesh.order(WALLET, 20);
        match mesh.submit(payer, &order) {
            Ok(send) => mesh.within(10, |mesh| mesh.is_claimed(WALLET, &send)),
            Err(refusal) => refused += usize::from(refusal == Refusal::PayeeHasNoRoom),
        }
    }
    assert!((1..8).contains(&refused), "{refused} are refused");
}

#[test]
fn proofs_take_the_same_room_after_a_restart() {
    let mut mesh = stall(Config::DEFAULT);
    let sends = [PAYER, OTHER_PAYER].map(|payer| mesh.pay(payer, WALLET, 7));
    mesh.within(1, |mesh| sends.iter().all(|send| mesh.is_claimed(WALLET, send)));
    let usage = mesh[WALLET].light_wallet().unwrap().usage();
    mesh[WALLET].close().unwrap();
    mesh.cut_power(WALLET);
    assert!(usage.proved > 0);
    assert_eq!(mesh[WALLET].light_wallet().unwrap().usage(), usage);
}

/// A payment whose proof of funds is over the cap. It is saved, and the payee has only the payer's chain.
fn a_payment_with_a_large_proof(payer_gives_pages: bool) -> (Mesh, BlockId) {
    let mut mesh = stall(Config::DEFAULT);
    mesh.join(PAYER, OTHER_PAYER);
    mesh.cut(WALLET, OTHER_PAYER);
    (GATEWAY..=OTHER_PAYER).for_each(|node| mesh.configure(node, Config { proof_bytes: 8 << 10, ..Config::DEFAULT }));
    (0..200).for_each(|_| _ = mesh.pay(OTHER_PAYER, GATEWAY, 1));
    mesh.configure(OTHER_PAYER, Config::DEFAULT);
    let source = mesh.pay(OTHER_PAYER, PAYER, 100);
    mesh.within(2, |mesh| mesh.is_claimed(PAYER, &source));
    mesh.configure(WALLET, FORGETFUL);
    mesh.cut_off(OTHER_PAYER);
    mesh.wait(5);
    mesh.cut_off(WALLET);
    mesh.lose_disk(OTHER_PAYER);

    // The payee has not carried any of this, and hears only what goes with the request for a receipt.
    let payer = mesh.address(PAYER);
    let is_withheld = move |want: &kestrel_light::Want| {
        !payer_gives_pages && (want.item.account() != payer || matches!(want.item, kestrel_light::Item::ProofPage(_)))
    };
    mesh.meddle(move |_, _, message| match &message {
        kestrel_device::Message::Light(kestrel_light::Message::Offer(_)) => Vec::new(),
        kestrel_device::Message::Light(kestrel_light::Message::Want(want)) if is_withheld(want) => Vec::new(),
        _ => vec![message],
    });
    mesh.join(PAYER, WALLET);
    mesh.wait(1);
    let send = mesh.pay(PAYER, WALLET, BALANCE + 100);
    mesh.within(1, |mesh| mesh.is_saved(PAYER, &send));
    (mesh, send)
}

#[test]
fn a_payee_fetches_a_proof_of_funds_over_the_cap_in_pages() {
    let (mut mesh, send) = a_payment_with_a_large_proof(true);
    mesh.throughout(1, |mesh| mesh.verdict(WALLET, &send) == Some(Verdict::Waiting));
    mesh.within(5, |mesh| mesh.is_claimed(WALLET, &send));
    mesh.cut_power(WALLET);
    assert_eq!(mesh.balance(WALLET), 2 * BALANCE + 100);
}

#[test]
fn a_proof_of_funds_over_the_cap_is_not_sent_and_without_its_pages_the_payment_waits_for_the_ledger() {
    let (mut mesh, send) = a_payment_with_a_large_proof(false);
    mesh.throughout(30, |mesh| mesh.verdict(WALLET, &send) == Some(Verdict::Waiting));
    mesh.join(WALLET, GATEWAY);
    mesh.within(15, |mesh| mesh.is_final(WALLET, &send) && mesh.balance(WALLET) == 2 * BALANCE + 100);
}

/// Nobody cheats, so every verdict is `applied` for good, whatever is compacted and whoever loses power.
#[test]
fn compaction_and_power_cuts_never_take_back_a_verdict_or_money() {
    for seed in 0..8 {
        println!("seed {seed}");
        let (mut mesh, mut dice) = (Mesh::new("LGlllll"), Dice::new(seed));
        let config = Config { light_proved_bytes: 64 << 10, light_witnessed_bytes: 64 << 10, ..FORGETFUL };
        (2..7).for_each(|wallet| mesh.configure(wallet, config));
        mesh.join(LEDGER, GATEWAY);
        let (mut sends, mut shown) = (Vec::new(), BTreeMap::new());
        for _ in 0..80 {
            let (payer, payee) = (dice.roll(2..7), dice.roll(2..7));
            match dice.roll(0..10) {
                0 => mesh.cut_power(payer),
                1 => mesh.join(payer, GATEWAY),
                2..5 => mesh.cut_off(payer),
                _ if payer == payee => {}
                _ => {
                    mesh.cut(payer, payee);
                    mesh.join(payer, payee);
                    let order = mesh.order(payee, 1 + mesh.balance(payer) * dice.roll(1..9) as u64 / 10);
                    sends.extend(mesh.submit(payer, &order).map(|send| (payer, payee, send)));
                }
            }
            for _ in 0..dice.roll(1..200) {
                mesh.step();
                // What an owner's page has shown is durable.
                (2..7).for_each(|wallet| assert!(mesh[wallet].review_history()));
                for (node, send) in sends.iter().flat_map(|(payer, payee, send)| [(*payer, send), (*payee, send)]) {
                    let now = (mesh.is_applied(node, send), mesh.is_final(node, send), mesh.is_claimed(node, send));
                    let before = shown.insert((node, *send), now).unwrap_or_default();
                    let is_claim_kept = now.2 >= before.2 || send.account == mesh.address(node);
                    assert!(now.0 >= before.0 && now.1 >= before.1 && is_claim_kept, "{before:?}, then {now:?}");
                    assert!(now.0 || send.account != mesh.address(node), "a payer can prove what it has signed");
                }
            }
        }
        assert!(sends.len() > 15);
        (2..7).for_each(|wallet| mesh.join(wallet, GATEWAY));
        mesh.within(30, |mesh| {
            sends.iter().all(|(payer, payee, send)| mesh.is_final(*payer, send) && mesh.is_final(*payee, send))
                && (2..7).map(|wallet| mesh.balance(wallet)).sum::<u64>() == 5 * BALANCE
        });
        mesh.wait(2);
        mesh.assert_nobody_cheated();
    }
}

#[test]
fn a_witness_with_no_room_says_so_and_only_a_certified_node_beyond_it_saves_the_payment() {
    let (mut mesh, uncertified) = (Mesh::new("LGllF"), 4);
    mesh.configure(WALLET, Config { light_witnessed_bytes: 0, ..Config::DEFAULT });
    let send = mesh.pay(PAYER, uncertified, 1);
    assert_eq!(mesh[PAYER].owner().unwrap().why_unsaved(), Some(Unsaved::Alone));

    mesh.join(PAYER, WALLET);
    mesh.within(1, |mesh| mesh[PAYER].owner().unwrap().why_unsaved() == Some(Unsaved::NoRoom));
    mesh.throughout(5, |mesh| !mesh.is_saved(PAYER, &send));

    mesh.join(WALLET, uncertified);
    mesh.within(2, |mesh| mesh.is_applied(uncertified, &send));
    mesh.throughout(5, |mesh| !mesh.is_saved(PAYER, &send));

    mesh.join(WALLET, GATEWAY);
    mesh.within(2, |mesh| mesh.is_saved(PAYER, &send));
    mesh.cut_power(GATEWAY);
    assert!(mesh.is_applied(GATEWAY, &send));
}

#[test]
fn a_full_node_whose_only_neighbour_has_no_room_gets_a_receipt_over_a_circuit() {
    let mut mesh = Mesh::new("LGlF");
    mesh.is_settling = false;
    mesh.configure(WALLET, Config { light_witnessed_bytes: 0, ..Config::DEFAULT });
    mesh.chain(&[LEDGER, GATEWAY, WALLET, PAYER]);
    let send = mesh.pay(PAYER, GATEWAY, 1);
    mesh.within(10, |mesh| mesh.is_saved(PAYER, &send));
    mesh.cut_power(GATEWAY);
    assert!(mesh.is_applied(GATEWAY, &send));
}

#[test]
fn a_certified_payer_s_own_word_does_not_release_her_only_witness() {
    let mut mesh = Mesh::new("LGl");
    mesh.configure(WALLET, Config { light_witnessed_bytes: 16 << 10, ..FORGETFUL });
    mesh.join(GATEWAY, WALLET);
    mesh.wait(1);
    let mut saved = None;
    for _ in 0..60 {
        let send = mesh.pay(GATEWAY, PAYER, 1);
        mesh.wait(5);
        if mesh.is_saved(GATEWAY, &send) {
            saved = Some(send);
        }
        assert_eq!(mesh[WALLET].light_wallet().unwrap().witnessed().next(), saved.as_ref());
    }
    assert!(saved.is_some() && mesh[GATEWAY].unsaved() > 0);
}
