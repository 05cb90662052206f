//! What a day of trade costs a wallet. Run it with
//! `cargo test -p kestrel-device --test main weeks::cost -- --ignored --nocapture`.

use std::time::Duration;

use super::valley::{GATEWAY, Valley};
use crate::rig::Dice;

const PEOPLE: std::ops::Range<usize> = 4..34;
const CERTIFIED: usize = 3;

/// Thirty wallets in a tree make 150 payments in ten hours. Their root is linked to this node, if any.
fn measure(name: &str, full_node: Option<usize>) {
    let (mut valley, mut dice) = (Valley::new(&format!("G{}", "l".repeat(PEOPLE.len()))), Dice::new(1));
    full_node.into_iter().for_each(|node| valley.mesh.join(node, PEOPLE.start));
    for person in PEOPLE.skip(1) {
        valley.mesh.join(person, dice.roll(person.saturating_sub(6).max(PEOPLE.start)..person));
    }
    let mesh = &mut valley.mesh;
    mesh.wait(10);
    let heard = |mesh: &crate::rig::Mesh| PEOPLE.map(|node| mesh[node].heard().values().sum::<u64>()).sum::<u64>();
    let before = heard(mesh);
    for _ in 0..150 {
        let payer = dice.roll(PEOPLE);
        mesh.pay(payer, PEOPLE.start + (payer + dice.roll(0..20)) % PEOPLE.len(), 10);
        for _ in 0..12 {
            mesh.wait(2);
            mesh.now += Duration::from_secs(18);
        }
    }
    let (mut disk, mut heap) = (0, 0);
    for node in PEOPLE {
        mesh.disk(node).tamper(|_, bytes, _| disk += bytes.len());
        heap += mesh[node].light_wallet().unwrap().held().heap();
    }
    let each = |bytes: usize| bytes / PEOPLE.len() / 1024;
    let radio = each((heard(mesh) - before) as usize);
    println!("{name}: a wallet hears {radio} KB, and has {} KB on disk and {} KB of evidence", each(disk), each(heap));
}

#[test]
#[ignore = "a measurement"]
fn cost_of_a_day_of_trade() {
    measure("connected", Some(GATEWAY));
    measure("cut off, with a certified node", Some(CERTIFIED));
    measure("cut off, with no full node", None);
}
