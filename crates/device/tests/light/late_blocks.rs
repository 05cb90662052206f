//! Blocks that an owner has forgotten, and that come back one after another, or only once she could be thought ready to sign.

use std::time::Duration;

use kestrel_device::Message;
use kestrel_lattice::BlockId;
use kestrel_sync::Config;
use kestrel_wallet::Readiness;

use crate::rig::{LEDGER, Mesh};

const GATEWAY: usize = 1;
/// A certified node with no uplink.
const KIOSK: usize = 2;
const RELAY: usize = 3;
const OWNER: usize = 4;
const NO_DEVICE: usize = 5;

/// She pays once at the gateway and once more at the kiosk, and then gets an old disk. Returns those payments.
fn forget_two_payments(mesh: &mut Mesh) -> [BlockId; 2] {
    let old = mesh.backup(OWNER);
    let payments = [GATEWAY, KIOSK].map(|witness| {
        mesh.join(witness, OWNER);
        let paid = mesh.pay(OWNER, NO_DEVICE, 7);
        mesh.within(3, |mesh| mesh.is_saved(OWNER, &paid));
        mesh.cut_off(OWNER);
        paid
    });
    mesh.start_from(OWNER, old);
    payments
}

/// Whether she signs a payment with this block's sequence number in so many seconds, once she holds the block before it.
fn signs_over(mesh: &mut Mesh, seconds: u64, first: BlockId, second: BlockId) -> bool {
    mesh.within(30, |mesh| mesh[OWNER].view().unwrap().holds(&first));
    let order = mesh.order(RELAY, 9);
    for _ in 0..seconds * 100 {
        if mesh[OWNER].view().unwrap().head().is_some_and(|head| head.seq < second.seq)
            && mesh[OWNER].pay(&order).is_ok()
        {
            return true;
        }
        mesh.step();
    }
    false
}

/// Straight after her last forgotten block, her chain has one repayment for each send that she lost, and then a new payment.
fn repays_and_pays_after(mesh: &mut Mesh, forgotten: BlockId, lost_sends: u32, payee: usize) {
    let paid = mesh.pay(OWNER, payee, 9);
    assert_eq!(paid.seq, forgotten.seq + lost_sends + 1);
    mesh.within(30, |mesh| mesh.is_final(LEDGER, &forgotten) && mesh.is_final(LEDGER, &paid));
    let repayments = crate::debts::rows(mesh, OWNER).into_iter().filter(|row| row.repays.is_some());
    assert_eq!(repayments.count(), lost_sends as usize);
}

/// She forks with a longer branch, so the kiosk thinks that she needs no proof of its block. Then the first half of her
/// forgotten branch wins. The kiosk has left by then, or comes only then.
#[test]
fn an_owner_who_has_forked_does_not_sign_over_the_rest_of_her_forgotten_branch() {
    for (kinds, has_left) in [("LGGlF", true), ("LGGlF", false), ("LGGll", true), ("LGGll", false)] {
        println!("{kinds}, the kiosk has left: {has_left}");
        let mut mesh = Mesh::new(kinds);
        let [first, second] = forget_two_payments(&mut mesh);
        mesh.join(LEDGER, GATEWAY);
        mesh.join(RELAY, OWNER);
        mesh.within(10, |mesh| mesh[OWNER].may_sign());
        (0..3).for_each(|_| _ = mesh.pay(OWNER, RELAY, 1));
        if has_left {
            mesh.meddle(|from, to, message| match message {
                Message::Owner(kestrel_wallet::Message::HeadRequest(_) | kestrel_wallet::Message::HeadReply(_)) => {
                    vec![message]
                }
                _ if from == KIOSK || to == KIOSK => Vec::new(),
                _ => vec![message],
            });
            mesh.join(KIOSK, OWNER);
            mesh.wait(1);
            mesh.cut_off(KIOSK);
            mesh.stop_meddling();
        }
        mesh.join(GATEWAY, OWNER);
        assert!(!signs_over(&mut mesh, if has_left { 200 } else { 2 }, first, second));

        mesh.join(KIOSK, OWNER);
        mesh.within(60, |mesh| mesh[OWNER].may_sign());
        repays_and_pays_after(&mut mesh, second, 3, RELAY);
    }
}

/// The kiosk has no certificate, and answered before it had her blocks. A bundle brings the signature of a chain with its last block.
#[test]
fn a_full_phone_does_not_sign_in_the_middle_of_a_chain_that_a_merge_is_giving_back() {
    let mut mesh = Mesh::new("LGFlF");
    let config = Config { large_blocks: 8, inline_bytes: 1, slice_blocks: 1, ..Config::DEFAULT };
    [KIOSK, OWNER].into_iter().for_each(|node| mesh.configure(node, config));
    mesh.join(KIOSK, OWNER);
    mesh.wait(10);
    let forgotten = Vec::from_iter((0..40).map(|_| mesh.town.send(OWNER, NO_DEVICE, 1)));
    mesh.meddle(|_, _, message| if matches!(message, Message::Gossip(_)) { Vec::new() } else { vec![message] });
    mesh.publish_to(KIOSK);
    assert!(!signs_over(&mut mesh, 5, forgotten[0], forgotten[39]));
    assert_eq!(mesh.pay(OWNER, RELAY, 9).seq, forgotten[39].seq + 1);
}

/// A node answers a flooded query only twice, so it cannot tell her of the second block until she has flooded another.
#[test]
fn an_owner_does_not_sign_over_a_second_block_that_the_ledger_gets_after_answering_a_flooded_query() {
    const SECOND_KIOSK: usize = 5;
    for (kinds, node) in [("LGGllG", LEDGER), ("LGGlFG", LEDGER), ("LGGllG", SECOND_KIOSK), ("LGGlFG", SECOND_KIOSK)] {
        println!("{kinds}, {node}");
        let mut mesh = Mesh::new(kinds);
        mesh.is_settling = false;
        let [first, second] = forget_two_payments(&mut mesh);
        super::floor::spoil(&mut mesh, kinds.len(), super::floor::Routes::BlackHole, 0);
        mesh.chain(&[node, RELAY, OWNER]);
        mesh.within(200, |mesh| mesh[OWNER].may_sign());
        let pass_on = |mesh: &mut Mesh, holder, to, block| {
            mesh.join(holder, to);
            mesh.within(10, |mesh| mesh.is_applied(to, &block));
            mesh.cut(holder, to);
        };
        pass_on(&mut mesh, GATEWAY, node, first);
        mesh.wait(2);
        pass_on(&mut mesh, GATEWAY, OWNER, first);
        pass_on(&mut mesh, KIOSK, node, second);
        mesh.wait(2);
        assert!(!signs_over(&mut mesh, 300, first, second));

        mesh.join(KIOSK, OWNER);
        mesh.within(10, |mesh| mesh[OWNER].may_sign());
        assert_eq!(mesh.pay(OWNER, RELAY, 9).seq, second.seq + 1);
    }
}

/// Her phone stops running while it waits for a slow route, and has lost its link when it runs again.
#[test]
fn time_for_which_her_phone_was_paused_does_not_count_as_waiting_for_answers() {
    for kinds in ["LGGll", "LGGlF"] {
        let mut mesh = Mesh::new(kinds);
        let [_, last] = forget_two_payments(&mut mesh);
        mesh.join(KIOSK, RELAY);
        mesh.wait(10);
        mesh.silence(KIOSK);
        mesh.join(RELAY, OWNER);
        mesh.throughout(10, |mesh| !mesh[OWNER].may_sign());
        mesh.now += Duration::from_mins(3);
        mesh.cut_off(OWNER);
        mesh.throughout(5, |mesh| !mesh[OWNER].may_sign());

        mesh.stop_meddling();
        mesh.join(KIOSK, OWNER);
        mesh.within(10, |mesh| mesh[OWNER].may_sign());
        assert_eq!(mesh.pay(OWNER, KIOSK, 9).seq, last.seq + 1);
    }
}

/// Nothing else passes between the two, as when a merge has paused their gossip.
#[test]
fn a_neighbour_that_gets_her_forgotten_blocks_after_its_answer_tells_her_of_each() {
    for kinds in ["LGFlF", "LGFll", "LGllF", "LGlll"] {
        println!("{kinds}");
        let mut mesh = Mesh::new(kinds);
        mesh.cut_power(OWNER);
        mesh.join(KIOSK, OWNER);
        mesh.within(20, |mesh| mesh[OWNER].may_sign());
        mesh.meddle(|from, to, message| match message {
            Message::Owner(_) => vec![message],
            _ if from == OWNER || to == OWNER => Vec::new(),
            _ => vec![message],
        });
        let mut forgotten = None;
        for _ in 0..3 {
            let block = mesh.town.send(OWNER, KIOSK, 1);
            mesh.publish_to(GATEWAY);
            mesh.join(GATEWAY, KIOSK);
            mesh.within(60, |mesh| mesh.is_applied(KIOSK, &block));
            mesh.cut(GATEWAY, KIOSK);
            mesh.wait(1);
            let holds = mesh[OWNER].view().unwrap().holds(&block);
            assert!(holds || !mesh[OWNER].may_sign(), "she would sign over {block:?}");
            forgotten = Some(block);
        }
        mesh.stop_meddling();
        mesh.within(60, |mesh| mesh[OWNER].may_sign());
        assert_eq!(mesh.pay(OWNER, KIOSK, 9).seq, forgotten.unwrap().seq + 1);
    }
}

/// She has an old disk, and one answer from a neighbour who knows nothing. Returns her last payment.
fn listen_beside_a_stranger(mesh: &mut Mesh) -> BlockId {
    let [_, last] = forget_two_payments(mesh);
    mesh.join(RELAY, OWNER);
    mesh.throughout(1, |mesh| !mesh[OWNER].may_sign());
    last
}

fn pause(mesh: &mut Mesh, seconds: u64) {
    mesh.now += Duration::from_secs(seconds);
    mesh.step();
}

/// Her witness comes in range meanwhile, and the link takes a moment once she runs again.
#[test]
fn an_owner_does_not_fork_after_a_short_pause_or_a_row_of_them() {
    for kinds in ["LGGll", "LGGlF"] {
        for pauses in [&[8][..], &[20], &[3, 3], &[20, 7]] {
            let mut mesh = Mesh::new(kinds);
            let last = listen_beside_a_stranger(&mut mesh);
            pauses.iter().for_each(|seconds| pause(&mut mesh, *seconds));
            mesh.throughout(2, |mesh| !mesh[OWNER].may_sign());
            mesh.join(KIOSK, OWNER);
            mesh.within(10, |mesh| mesh[OWNER].may_sign());
            assert_eq!(mesh.pay(OWNER, KIOSK, 9).seq, last.seq + 1);
        }
    }
}

#[test]
fn a_phone_that_is_always_late_still_ends_its_wait() {
    for seconds in [3, 10, 40] {
        let mut mesh = Mesh::new("LGGll");
        listen_beside_a_stranger(&mut mesh);
        (0..20).for_each(|_| pause(&mut mesh, seconds));
        assert!(mesh[OWNER].may_sign());
    }
}

/// She forks after a row of pauses, and waits again when the first block of her forgotten branch wins.
#[test]
fn the_pauses_of_an_earlier_wait_do_not_count_towards_the_next() {
    for kinds in ["LGGll", "LGGlF"] {
        let mut mesh = Mesh::new(kinds);
        let last = listen_beside_a_stranger(&mut mesh);
        for seconds in [8, 20] {
            pause(&mut mesh, seconds);
            mesh.wait(1);
        }
        mesh.join(LEDGER, GATEWAY);
        mesh.within(10, |mesh| mesh[OWNER].may_sign());
        mesh.pay(OWNER, RELAY, 1);
        mesh.join(GATEWAY, OWNER);
        mesh.within(10, |mesh| mesh[OWNER].readiness() == Some(Readiness::Listening));
        mesh.wait(4);
        pause(&mut mesh, 10);
        mesh.throughout(4, |mesh| !mesh[OWNER].may_sign());
        mesh.join(KIOSK, OWNER);
        mesh.within(20, |mesh| mesh[OWNER].may_sign());
        repays_and_pays_after(&mut mesh, last, 1, KIOSK);
    }
}
