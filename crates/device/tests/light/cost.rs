//! A wallet's work for one payment, with a short unsettled chain and a long one. Run it with
//! `cargo test --release -p kestrel-device --test main light::cost -- --ignored --nocapture`.

use std::time::Duration;

use crate::rig::{BALANCE, Mesh};

const GATEWAY: usize = 1;
const WALLET: usize = 2;
const PAYEE: usize = 3;
const CUSTOMERS: [usize; 8] = [4, 5, 6, 7, 8, 9, 10, 11];
const MEASURED: u32 = 100;

fn height(mesh: &Mesh) -> u32 {
    mesh[WALLET].view().unwrap().head().unwrap().seq
}

/// Lets the wallet's chain grow by `round`, and prints the time that its device spends on a round at each length.
fn measure(name: &str, mut mesh: Mesh, mut round: impl FnMut(&mut Mesh)) {
    let start = height(&mesh);
    for blocks in [100, 1000, 9900] {
        while height(&mesh) < start + blocks {
            round(&mut mesh);
        }
        let mut times: Vec<Duration> = Vec::new();
        for _ in 0..MEASURED {
            let before = mesh.busy(WALLET);
            round(&mut mesh);
            times.push(mesh.busy(WALLET) - before);
        }
        times.sort();
        let mean = times.iter().sum::<Duration>() / MEASURED;
        println!("{name}, {blocks} unsettled blocks: median {:?}, mean {mean:?}", times[times.len() / 2]);
    }
}

/// A certified node is in reach, and the ledger is not.
fn village() -> Mesh {
    let mut mesh = Mesh::new("LGllllllllll");
    mesh.chain(&[GATEWAY, WALLET, PAYEE]);
    mesh.wait(1);
    mesh
}

fn pay_until_saved(mesh: &mut Mesh, payer: usize, payee: usize, cents: u64) {
    let send = mesh.pay(payer, payee, cents);
    mesh.within(5, |mesh| mesh.is_saved(payer, &send));
    (0..10).for_each(|_| mesh.step());
}

#[test]
#[ignore = "a measurement"]
fn an_officer_pays_from_settled_money() {
    measure("officer", village(), |mesh| pay_until_saved(mesh, WALLET, PAYEE, 1));
}

#[test]
#[ignore = "a measurement"]
fn a_stall_pays_from_provisional_money() {
    let (mut mesh, mut customers) = (village(), CUSTOMERS.into_iter().cycle());
    CUSTOMERS.into_iter().for_each(|customer| mesh.join(customer, WALLET));
    pay_until_saved(&mut mesh, WALLET, GATEWAY, BALANCE);
    measure("stall", mesh, |mesh| {
        let send = mesh.pay(customers.next().unwrap(), WALLET, 1);
        mesh.within(10, |mesh| mesh.is_claimed(WALLET, &send));
        pay_until_saved(mesh, WALLET, PAYEE, 1);
    });
}
