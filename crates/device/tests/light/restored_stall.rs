//! A restored stall tells a new payment from one that it has claimed before, however old the payer's leaf is.

use kestrel_sync::Config;
use kestrel_wallet::history::Advice;

use super::behind::advice;
use crate::rig::{LEDGER, Mesh};

const GATEWAY: usize = 1;
const STALL: usize = 2;
const NEIGHBOUR: usize = 3;

#[test]
fn restored_stall_accepts_a_new_payment_and_does_not_claim_an_old_one_again() {
    for (light_history, light_slack_bytes) in [(8192, Config::DEFAULT.light_slack_bytes), (8, 1 << 20), (8, 0)] {
        let mut mesh = Mesh::new("LGll");
        mesh.configure(STALL, Config { light_history, light_slack_bytes, light_tail_blocks: 4, ..Config::DEFAULT });
        mesh.join(STALL, NEIGHBOUR);
        mesh.wait(10);
        let old = mesh.pay(NEIGHBOUR, STALL, 500);
        mesh.within(10, |mesh| mesh.is_applied(STALL, &old));
        mesh.cut_off(NEIGHBOUR);
        mesh.within(10, |mesh| mesh.is_claimed(STALL, &old));

        mesh.chain(&[LEDGER, GATEWAY, STALL]);
        mesh.wait(10);
        for _ in 0..400 {
            mesh.pay(GATEWAY, STALL, 1);
        }
        mesh.wait(60);
        mesh.lose_disk(STALL);
        mesh.join(GATEWAY, STALL);
        mesh.wait(60);
        assert!(mesh[STALL].keep_all());
        mesh.cut_power(STALL);
        mesh.wait(60);

        mesh.join(STALL, NEIGHBOUR);
        mesh.wait(20);
        let (balance, new) = (mesh.balance(STALL), mesh.pay(NEIGHBOUR, STALL, 700));
        mesh.throughout(10, |mesh| advice(mesh, STALL, &old) != Some(Advice::Accept));
        assert_eq!((advice(&mut mesh, STALL, &new), mesh.balance(STALL)), (Some(Advice::Accept), balance + 700));
        mesh.join(GATEWAY, STALL);
        mesh.within(60, |mesh| mesh.is_final(STALL, &new));
        mesh.assert_nobody_cheated();
    }
}
