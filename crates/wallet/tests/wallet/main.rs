//! A wallet's signing, history and advice, on lattices that are built by hand.
#![allow(clippy::unwrap_used)]

mod history;
mod provenance;
mod signing;

use kestrel_lattice::town::Town;
use kestrel_wallet::{LogEntry, Wallet};

fn wallet(town: &Town, account: usize) -> Wallet {
    Wallet::new(town.keys[account].clone(), town.account(account))
}

/// Lets a wallet record what it has proposed, as its device would.
fn record(town: &mut Town, wallet: &mut Wallet, entry: LogEntry) {
    wallet.record(&mut town.lattice, entry);
    town.lattice.update();
    let head = wallet.head(&town.lattice).unwrap();
    *town.heads.iter_mut().find(|old| old.account == head.account).unwrap() = head;
}

/// Lets a wallet claim all that it will, and returns how many receives it signed.
fn claim_all(town: &mut Town, wallet: &mut Wallet) -> usize {
    let mut claim = || wallet.claim(&town.lattice, |_| true).map(|entry| record(town, wallet, entry));
    (0..100).map_while(|_| claim()).count()
}
