//! Real processes that were not updated together. `browser/wallet.test.js` checks what their pages then say.

use kestrel_adversary::cluster::{Cluster, Process, agree, eventually};
use kestrel_node::VERSIONS;

fn cluster() -> Cluster {
    Cluster::new(env!("CARGO_BIN_EXE_kestrel").as_ref())
}

/// How many older and newer peers a node reports, if its status and its wallet agree on that.
fn reported(node: &Process) -> Option<[u64; 2]> {
    let count = |of: &serde_json::Value| ["older_peers", "newer_peers"].map(|name| of[name].as_u64().unwrap());
    Some(count(&node.status()["protocol"])).filter(|counts| *counts == count(&node.get("wallet").1))
}

#[test]
fn a_peer_that_is_too_old_or_too_new_is_told_so_whichever_end_dialled() {
    let cluster = cluster();
    let [old, new] = [VERSIONS.oldest - 1, VERSIONS.newest + 1].map(|only| format!("--pretend-version {only}"));
    let current = cluster.start(1, &[2]);
    let (older, newer) = (cluster.start_with(2, &[], &old), cluster.start_with(3, &[1], &new));
    for (node, due) in [(&current, [1, 1]), (&older, [0, 1]), (&newer, [1, 0])] {
        eventually("it is told", || reported(node) == Some(due));
        assert_eq!(node.status()["peers"], 0);
        let logged = ["the peer is too old", "this device is too old"].map(|words| node.log().matches(words).count());
        assert_eq!(logged.map(|lines| lines as u64), due, "{}", node.log());
    }

    drop(newer);
    let updated = cluster.start(3, &[1]);
    eventually("the notice goes", || reported(&current) == Some([1, 0]) && updated.status()["may_sign"] == true);
    assert_eq!(updated.pay("after the update", cluster.addresses[1]).0, 201);
    agree(&[&current, &updated]);
}
