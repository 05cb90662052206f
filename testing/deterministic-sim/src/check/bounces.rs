//! Promise 7: a bounce leaves nobody with more money than she would have had, and all the others together lose no more
//! than the cheats' own sends failed to move, plus what was forfeited.
//!
//! What she *would have had* is worked out here, with no code of the rule: the same winners take effect, but every send
//! of a proven cheat gives its payee the whole amount, even if it has lost. Waiting blocks do nothing, there as here. Then
//!
//! 1. each account's balance is at most what it would have been, and so is what each send moved;
//! 2. those differences, summed over all who are no proven cheats, are at most the sum of `amount - moved` over the
//!    cheats' sends that they have claimed, plus what their own sends forfeited.

use std::collections::{BTreeMap, BTreeSet};

use kestrel_lattice::{Address, BlockId, Body, Verdict};

use super::cheating::conflicted;
use super::{Held, Observed};
use crate::{Checked, Coverage, Event};

#[derive(Default)]
struct Account<'a> {
    /// Its winners that have yet to take effect, last first.
    to_come: Vec<&'a Held>,
    has: i128,
    would_have: i128,
}

struct Counterfactual<'a> {
    observed: &'a Observed,
    cheats: BTreeSet<Address>,
    /// What each winning send would have given its payee.
    would_give: BTreeMap<BlockId, u64>,
    claimed: BTreeSet<BlockId>,
    /// What the cheats' sends failed to move to the others.
    failed: i128,
}

/// `named` has the accounts whose forks only the ledger's named winners prove.
pub(super) fn check(observed: &Observed, named: Vec<Address>, coverage: &mut Coverage) -> Checked {
    let mut accounts: BTreeMap<Address, Account> = BTreeMap::new();
    for held in observed.by_id().rev().filter(|held| held.outcome.verdict != Verdict::Lost) {
        accounts.entry(held.id.account).or_default().to_come.push(held);
    }
    let mut world = Counterfactual {
        observed,
        cheats: conflicted(observed.by_id().map(|held| (&held.id, &held.block.body))),
        would_give: BTreeMap::new(),
        claimed: BTreeSet::new(),
        failed: 0,
    };
    world.cheats.extend(named);
    while accounts.values_mut().map(|account| world.play(account)).sum::<usize>() > 0 {}

    let mut lost = 0;
    for (owner, Account { to_come, has, would_have, .. }) in &accounts {
        assert!(to_come.is_empty(), "hashes rule out cycles");
        ensure!(has <= would_have, "a bounce leaves {owner:?} with {has}, where she would have had {would_have}");
        lost += if world.cheats.contains(owner) { 0 } else { would_have - has };
    }
    for (id, would_give) in &world.would_give {
        let Held { block, outcome, .. } = observed.get(id).expect("a winner is held");
        ensure!(outcome.moved <= *would_give, "{id:?} is {outcome}, and would have moved only {would_give}");
        let is_among_others = matches!(block.body, Body::Send { to, .. } if !world.cheats.contains(&to))
            && !world.cheats.contains(&id.account);
        lost += i128::from(if is_among_others && !world.claimed.contains(id) { would_give - outcome.moved } else { 0 });
    }
    let of_others = observed.forfeited.iter().filter(|(send, _)| !world.cheats.contains(&send.account));
    let (failed, forfeited) = (world.failed, of_others.map(|(_, cents)| i128::from(*cents)).sum::<i128>());
    ensure!(
        lost <= failed + forfeited,
        "the others lose {lost}, and the cheats' sends failed to move only {failed}, with {forfeited} forfeited"
    );
    coverage.note_if(lost > 0, Event::LossBounded);
    Ok(())
}

impl Counterfactual<'_> {
    /// Plays an account up to a receive whose send has not been played, and returns the number of blocks.
    fn play(&mut self, account: &mut Account) -> usize {
        let before = account.to_come.len();
        while let Some(held) = account.to_come.last().copied()
            && let Some(change) = self.would_change(held, account)
        {
            account.to_come.pop();
            account.has +=
                i128::from(held.change()) - self.observed.forfeited.get(&held.id).map_or(0, |it| i128::from(*it));
            account.would_have += change;
        }
        before - account.to_come.len()
    }

    fn would_change(&mut self, Held { id, block, outcome }: &Held, account: &Account) -> Option<i128> {
        Some(match block.body {
            _ if outcome.is_waiting() => 0,
            Body::Open(_) | Body::Close(_) | Body::Mint { .. } => outcome.moved.into(),
            Body::Send { amount, .. } => {
                let taken = account.would_have.clamp(0, amount.cents().into()) as u64;
                self.would_give.insert(*id, if self.cheats.contains(&id.account) { amount.cents() } else { taken });
                -i128::from(taken)
            }
            Body::Receive { source } => {
                let Some(send) = self.observed.get(&source).filter(|send| !send.outcome.is_waiting()) else {
                    return Some(0);
                };
                let amount = match send.block.body {
                    Body::Send { to, amount, .. } if to == id.account && !self.claimed.contains(&source) => amount,
                    _ => return Some(0),
                };
                let is_cheats = self.cheats.contains(&source.account);
                let given = if is_cheats { amount.cents() } else { *self.would_give.get(&source)? };
                if is_cheats && !self.cheats.contains(&id.account) {
                    self.failed += i128::from(amount.cents() - send.outcome.moved);
                }
                self.claimed.insert(source);
                given.into()
            }
        })
    }
}
