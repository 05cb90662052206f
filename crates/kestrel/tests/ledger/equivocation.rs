//! A ledger with no mirror is put back to an old disk while its only gateway is away, and signs a number again.

use std::fs;

use serde_json::Value;

use crate::rig::Node;
use crate::{PATIENCE, Valley, settled};

/// What the stallholder is told of her grant.
fn advice(phone: &Node) -> Value {
    PATIENCE.wait_for(|| phone.call("GET /v1/history?direction=in", ""))["payments"][0]["advice"].clone()
}

#[test]
fn the_alarm_reaches_a_phone_that_never_meets_the_ledger_and_outlives_its_restart() {
    let valley = Valley::forge();
    valley.copy("net/ledger", "old");
    let stall = || valley.start(&format!("node --peer {}:9001", valley.host), "3", "net/all", 9003);
    let (ledger, near, phone) = (valley.ledger(""), valley.gateway(1), stall());
    settled(&[&ledger, &near, &phone]);
    assert_eq!(advice(&phone), "accept");
    drop((ledger, near));

    valley.copy("old", "net/ledger");
    let (ledger, far) = (valley.ledger(""), valley.gateway(2));
    settled(&[&ledger, &far]);
    let counted = PATIENCE.wait_for(|| phone.status())["checkpoint"].clone();

    let near = valley.gateway(1);
    for node in [&ledger, &near, &far, &phone] {
        PATIENCE.until(|| node.status().is_some_and(|status| status["equivocation"].is_u64()));
    }
    PATIENCE.until(|| ledger.status().is_some_and(|status| status["settlement"] == "equivocation"));
    PATIENCE.until(|| fs::read_to_string(valley.path("9003.log")).unwrap().contains("ALARM"));
    drop((ledger, near, far, phone));

    let phone = stall();
    assert_eq!(PATIENCE.wait_for(|| phone.status())["checkpoint"], counted, "it counts neither side's any more");
    assert_eq!(phone.call("GET /v1/wallet", "").unwrap()["equivocation"], true);
    assert_eq!(advice(&phone), "risky", "not even a final payment is sure");
    assert!(valley.output("status --data net/all").unwrap().contains("ALARM"));
}
