//! The wallet log says what has arrived and what was shown, so no restart changes either answer.

use std::collections::BTreeMap;

use kestrel_lattice::{BlockId, Hash};
use kestrel_wallet::note::RequestName;

use crate::rig::{Dice, LEDGER, MINUTE, Mesh};

const GATEWAY: usize = 1;
const PAYER: usize = 2;
const STALL: usize = 3;

fn market(kinds: &str) -> Mesh {
    let mut mesh = Mesh::new(kinds);
    mesh.chain(&[LEDGER, GATEWAY, PAYER, STALL]);
    mesh.wait(10);
    mesh
}

fn sell(mesh: &mut Mesh) -> BlockId {
    let send = mesh.pay(PAYER, STALL, 5);
    mesh.within(70, |mesh| mesh.is_claimed(STALL, &send));
    send
}

fn come_back(mesh: &mut Mesh) {
    mesh.join(PAYER, STALL);
    mesh.within(200, |mesh| mesh[STALL].may_sign());
    mesh.wait(2);
}

#[test]
fn one_screen_is_told_to_hand_over_and_a_request_takes_only_later_payments_whatever_restarts() {
    for seed in 0..24 {
        let (mut mesh, mut dice) = (market(["LGFl", "LGFF"][seed % 2]), Dice::new(seed as u64));
        // Each request has the number of payments before it, and each payment the first screen that has shown it.
        let (mut sends, mut requests, mut first_screens) = (vec![sell(&mut mesh)], Vec::new(), BTreeMap::new());
        for step in 0..40_u32 {
            while !mesh[STALL].review_history() {}
            let index = dice.roll(0..sends.len());
            let send = sends[index];
            match dice.roll(0..12) {
                0 => {
                    mesh.cut_power(STALL);
                    come_back(&mut mesh);
                }
                1 => {
                    // A folder changes role only once its payments are settled.
                    mesh.wait(30);
                    mesh[STALL].sync().unwrap();
                    mesh.change_role(STALL);
                    come_back(&mut mesh);
                }
                2 | 3 => sends.push(sell(&mut mesh)),
                4 | 5 => {
                    let name = RequestName::of_key(&step.to_le_bytes());
                    mesh[STALL].open_request(name).unwrap();
                    requests.push((name, sends.len()));
                }
                6 | 7 => {
                    for (name, earlier) in &requests {
                        let income = mesh[STALL].incomes_for(*name).into_iter().find(|income| income.id == send);
                        assert!(income.is_none_or(|it| it.is_since_opening == (index >= *earlier)), "seed {seed}");
                    }
                }
                _ => {
                    let (screen, is_risky) = (Hash([dice.roll(0..3) as u8; 32]), dice.roll(0..3) == 0);
                    let earlier = mesh[STALL].serve(&[send], None, screen, is_risky).unwrap();
                    let (first, is_accepted) = first_screens.entry(send).or_insert((Some(screen), false));
                    assert_eq!(earlier.is_none(), *first == Some(screen), "seed {seed}, step {step}");
                    assert!(earlier.is_none_or(|it| it.was_risky != *is_accepted && it.minute == Some(MINUTE)));
                    if earlier.is_none() {
                        *is_accepted |= !is_risky;
                    } else if !is_risky && !*is_accepted {
                        // The owner has been told that it is no longer risky, and may have served it.
                        *first = None;
                    }
                }
            }
        }
    }
}

#[test]
fn a_payment_that_another_disk_has_claimed_may_have_been_served() {
    for kinds in ["LGFl", "LGFF"] {
        let mut mesh = market(kinds);
        let old_disk = mesh.backup(STALL);
        let send = sell(&mut mesh);
        mesh.wait(10);
        mesh.start_from(STALL, old_disk);
        come_back(&mut mesh);
        mesh.within(60, |mesh| mesh.is_claimed(STALL, &send));
        while !mesh[STALL].review_history() {}
        let earlier = mesh[STALL].serve(&[send], None, Hash([1; 32]), false).unwrap();
        assert_eq!(earlier.map(|served| served.minute), Some(None), "{kinds}");
    }
}

#[test]
fn an_arrival_is_dated_by_the_stalls_clock_with_nobody_looking_and_outlasts_a_power_cut() {
    for kinds in ["LGFl", "LGFF"] {
        let mut mesh = market(kinds);
        let send = sell(&mut mesh);
        mesh.cut_power(STALL);
        let arrived = mesh[STALL].owner().unwrap().arrived(&send).unwrap();
        assert_eq!((arrived.minute, arrived.was_catching_up), (Some(MINUTE), false), "{kinds}");
    }
}
