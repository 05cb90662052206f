//! A lower bound on the losses that an earlier version's export must list.
//!
//! That version charged each loss to whoever held the bad money last. This follows the money in the same way, but drops it
//! wherever a forfeit, a missing send or a block that is not final could have changed the outcome.

use std::collections::{BTreeMap, BTreeSet};

use kestrel_lattice::{Acct, Address, BlockStore, Lattice, LocalBody, Ref, Verdict};

/// For each victim, the cents that the `lost` column must at least add up to.
pub(crate) fn least_losses(lattice: &Lattice<impl BlockStore>) -> BTreeMap<Address, u64> {
    let mut trail = Trail { lattice, bad_money: BTreeMap::new(), unread: BTreeSet::new() };
    for account in lattice.accounts_with_others() {
        trail.read_losers(account);
    }
    let mut losses = BTreeMap::new();
    while let Some(account) = trail.unread.pop_first() {
        losses.insert(lattice.address(account), trail.read_holder(account));
    }
    losses.retain(|victim, cents| *cents > 0 && *victim != lattice.network().agency_address());
    losses
}

struct Trail<'a, S> {
    lattice: &'a Lattice<S>,
    /// How much of a double spend's money each rejected send has carried, at least. It only grows.
    bad_money: BTreeMap<Ref, u64>,
    /// The accounts that have been paid more of it since they were last read.
    unread: BTreeSet<Acct>,
}

impl<S: BlockStore> Trail<'_, S> {
    /// A lost send misled its payee only as far as its own branch covered it.
    fn read_losers(&mut self, account: Acct) {
        let lattice = self.lattice;
        let mut believed = BTreeMap::<Ref, u64>::new();
        for at in lattice.winners(account).iter_from(0).chain(lattice.others(account)) {
            let record = lattice.record(at);
            let before = lattice.prev(at, &record).and_then(|prev| believed.get(&prev).copied()).unwrap_or(0);
            let after = match (record.body, lattice.source(at, &record).map(|send| lattice.fields(send).body)) {
                (LocalBody::Send { to, amount, .. }, _) => {
                    if lattice.status(at).verdict == Verdict::Lost {
                        self.carry(at, to, amount.cents().min(before));
                    }
                    before.saturating_sub(amount.cents())
                }
                (LocalBody::Mint { amount, .. }, _) => before.saturating_add(amount.cents()),
                (_, Some(LocalBody::Send { to, amount, .. })) if to == account => before.saturating_add(amount.cents()),
                _ => before,
            };
            believed.insert(at, after);
        }
    }

    /// Passes on what an account has spent, and returns what it has kept if that had to be listed.
    fn read_holder(&mut self, account: Acct) -> u64 {
        let lattice = self.lattice;
        if lattice.is_forked(account) {
            return 0;
        }
        let (mut held, mut has_other_losses, mut is_decided) = (0u64, false, true);
        let mut claimed = BTreeSet::new();
        for at in lattice.winners(account).iter_from(0) {
            let (status, record) = (lattice.status(at), lattice.record(at));
            if !status.is_final {
                // That version listed nothing for an account until its rejected sends were final. It ignored those that wait.
                if status.verdict == Verdict::Unfunded {
                    return 0;
                }
                // It charged no loss to a send that was forced past an open claim.
                has_other_losses = true;
                continue;
            }
            if status.verdict == Verdict::Applied {
                continue;
            }
            if let LocalBody::Send { to, .. } = record.body {
                let spent = held.min(self.shortfall(at).saturating_sub(lattice.forfeited(at)));
                held -= spent;
                is_decided &= lattice.claim(at).is_none_or(|claim| lattice.status(claim).is_final);
                if !has_other_losses {
                    self.carry(at, to, spent);
                }
            } else if let Some(send) = lattice.source(at, &record) {
                if !claimed.insert(send) {
                    return 0;
                }
                if matches!(lattice.fields(send).body, LocalBody::Send { to, .. } if to == account) {
                    let bad = self.bad_money.get(&send).copied().unwrap_or(0);
                    has_other_losses |= bad < self.shortfall(send);
                    held = held.saturating_add(bad);
                }
            }
        }
        if is_decided { held } else { 0 }
    }

    fn carry(&mut self, send: Ref, payee: Acct, cents: u64) {
        if self.lattice.status(send).is_final && cents > self.bad_money.get(&send).copied().unwrap_or(0) {
            self.bad_money.insert(send, cents);
            self.unread.insert(payee);
        }
    }

    fn shortfall(&self, send: Ref) -> u64 {
        match self.lattice.fields(send).body {
            LocalBody::Send { amount, .. } => amount.cents().saturating_sub(self.lattice.moved(send)),
            _ => 0,
        }
    }
}
