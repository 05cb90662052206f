//! Payments settle within five minutes though the answers on a wallet's route are slow.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use kestrel_device::Message;
use kestrel_light::Message as Light;
use kestrel_sync::Timer;

use crate::rig::{BALANCE, LEDGER, Mesh};

const GATEWAY: usize = 1;
const RELAY: usize = 2;
const WALLET: usize = 3;

fn settled(mesh: &Mesh, wallet: usize) -> u64 {
    mesh[wallet].view().unwrap().balance().settled
}

/// The relay passes floods on. Of the answers on the route it passes on none, or one just before the wallet would flood.
fn seconds_to_settle_behind_a_liar(lets_some_through: bool) -> u64 {
    let mut mesh = Mesh::new("LGll");
    mesh.chain(&[LEDGER, GATEWAY, RELAY, WALLET]);
    mesh.wait(20);
    let withheld = Rc::new(RefCell::new(None));
    let shared = withheld.clone();
    mesh.meddle(move |_, to, message| match &message {
        Message::Light(Light::Report(_, report)) if to == WALLET => {
            if report.signed.confirmation.counter == 1 {
                shared.replace(Some(message.clone()));
            }
            Vec::new()
        }
        Message::Light(Light::Renewal(..) | Light::Offer(_) | Light::Root(_)) if to == WALLET => Vec::new(),
        _ => vec![message],
    });
    mesh.pay(GATEWAY, WALLET, 7);
    let (mut seconds, mut silence) = (0, 0);
    while settled(&mesh, WALLET) != BALANCE + 7 && seconds < 600 {
        mesh.wait(1);
        seconds += 1;
        silence = if withheld.borrow().is_some() { silence + 1 } else { 0 };
        if lets_some_through && silence == Timer::SilentRoute.period().as_secs() - 5 {
            mesh.say(RELAY, WALLET, withheld.take().unwrap());
            silence = 0;
        }
    }
    seconds
}

#[test]
fn her_balance_settles_in_five_minutes_though_a_relay_lets_few_answers_through() {
    assert!(seconds_to_settle_behind_a_liar(false) <= 300, "the control has failed");
    assert!(seconds_to_settle_behind_a_liar(true) <= 300, "her settled balance is out of date");
}

#[test]
fn her_balance_is_called_stale_while_heartbeats_name_later_checkpoints_and_no_answer_comes() {
    for is_silenced in [false, true] {
        let mut mesh = Mesh::new("LGll");
        mesh.chain(&[LEDGER, GATEWAY, RELAY, WALLET]);
        mesh.wait(20);
        mesh.meddle(move |_, to, message| match &message {
            Message::Light(Light::Report(..) | Light::Renewal(..) | Light::Offer(_) | Light::Root(_))
                if to == WALLET && is_silenced =>
            {
                Vec::new()
            }
            _ => vec![message],
        });
        mesh.pay(GATEWAY, WALLET, 7);
        for second in 0..400 {
            mesh.wait(1);
            let is_right = settled(&mesh, WALLET) == BALANCE + 7;
            assert!(is_silenced || !mesh[WALLET].is_balance_stale(), "a sound route makes it stale");
            assert!(is_right || !(80..120).contains(&second) || mesh[WALLET].is_balance_stale(), "at {second} s");
            assert!(!is_right || mesh[WALLET].balance_checkpoint() == mesh[LEDGER].lattice().last_checkpoint().0);
        }
        assert_eq!(settled(&mesh, WALLET), BALANCE + 7);
    }
}

/// Every link is as slow as the deterministic simulation's slowest.
fn slow_line_settles_in_five_minutes(payments_each: usize) -> bool {
    let wallets = RELAY..RELAY + 27;
    let mut mesh = Mesh::new(&format!("LG{}", "l".repeat(wallets.len())));
    mesh.has_lanes = true;
    mesh.chain(&Vec::from_iter(0..wallets.end));
    mesh.wait(20);
    for wallet in wallets.clone() {
        mesh.limit_rate(wallet - 1, wallet, 5000);
        mesh.delay(wallet - 1, wallet, Duration::from_millis(400));
        mesh.delay(wallet, wallet - 1, Duration::from_millis(400));
    }
    let mut awaited = Vec::new();
    for payer in wallets.clone() {
        for steps in 1..=payments_each {
            let payee = wallets.start + (payer + steps - wallets.start) % wallets.len();
            mesh.read_voucher(payer, mesh.address(payee));
            let send = mesh.pay(payer, payee, 5);
            awaited.extend([(payer, send), (payee, send)]);
        }
    }
    mesh.wait(300);
    awaited.iter().all(|(wallet, send)| mesh.is_final(*wallet, send) && settled(&mesh, *wallet) == BALANCE)
}

/// B26 in docs/known-issues.md.
#[test]
#[should_panic(expected = "the line has not settled")]
fn a_long_slow_line_settles_in_five_minutes() {
    assert!(slow_line_settles_in_five_minutes(3), "the control has failed");
    assert!(slow_line_settles_in_five_minutes(24), "the line has not settled");
}
