//! Promise 4: each anchored block is posted once, in its account's order, for what it moved. Late money
//! leaves each account with just what it would have had if that had come in time.

use std::collections::{BTreeMap, BTreeSet};

use kestrel_lattice::{Address, BlockId, Body, Posting, Verdict};

use super::Held;
use super::cheating::conflicted;
use crate::world::World;
use crate::{Checked, Event, Violation};

#[derive(Default)]
struct Account {
    height: u32,
    balance: i128,
    /// Its sends that were rejected for want of money.
    unfunded: Vec<BlockId>,
    /// By sequence number: the money that has come so far, and each send at its full amount.
    changes: Vec<i128>,
}

impl Account {
    fn balance_if_in_time(&self) -> i128 {
        self.changes.iter().fold(0, |balance, change| (balance + change).max(0))
    }
}

impl World {
    /// `host` holds every block, and its verdicts have been checked.
    pub(super) fn check_postings(&mut self, host: usize) -> Checked {
        let postings = self.replicas.database().postings(0, u32::MAX).map_err(|error| Violation(error.to_string()))?;
        let process = self.hosts[host].process.as_ref().expect("all are up");
        let (observed, oracle, coverage) = (&process.observed, &self.oracle, &mut self.coverage);
        let cheats = conflicted(observed.by_id().map(|held| (&held.id, &held.block.body)));
        let claims = observed.by_id().filter(|held| held.outcome.moved > 0);
        let claims: BTreeMap<BlockId, BlockId> =
            claims.filter_map(|held| Some((held.block.source_id()?, held.id))).collect();

        let (mut accounts, mut posted) = (BTreeMap::<Address, Account>::new(), BTreeSet::new());
        for (index, posting @ Posting { id, checkpoint, change, late }) in postings.iter().enumerate() {
            coverage.note(Event::Posting);
            ensure!(oracle.anchors.get(id) == Some(checkpoint), "{posting:?} is not anchored by that checkpoint");
            let held @ Held { block, outcome, .. } = observed.get(id).expect("what is anchored is held");
            // Money reaches the payee with whichever of the send and its receive is posted last.
            let own = if block.source_id().is_some_and(|source| !posted.contains(&source)) { 0 } else { held.change() };
            let claim = claims.get(id).filter(|claim| posted.contains(*claim));
            let credit = claim.map(|claim| (claim.account, outcome.moved));
            let arrived = late.map(|late| (late.payee, late.cents + late.forfeited));
            ensure!((*change, arrived) == (own, credit), "{posting:?} should change {own}, and credit {credit:?}");

            let account = accounts.entry(id.account).or_default();
            ensure!(id.seq == account.height, "{posting:?} is a repeat, or out of order");
            (account.height, account.balance) = (account.height + 1, account.balance + i128::from(own));
            ensure!(account.balance >= 0, "{posting:?} overdraws its account");
            let is_send = matches!(block.body, Body::Send { .. });
            account.unfunded.extend((is_send && outcome.verdict == Verdict::Unfunded).then_some(*id));
            account.changes.push(match block.body {
                Body::Send { amount, .. } => -i128::from(amount.cents()),
                _ => own.into(),
            });
            posted.insert(*id);

            if let Some((claim, late)) = claim.zip(*late) {
                coverage.note(Event::LateCredit);
                let event = if cheats.contains(&claim.account) { Event::CheatForfeit } else { Event::Forfeit };
                coverage.note_if(late.forfeited > 0, event);
                let payee = accounts.entry(claim.account).or_default();
                payee.balance += i128::from(late.cents);
                payee.changes[claim.seq as usize] = outcome.moved.into();
                for send in payee.unfunded.iter().filter(|send| send.seq > claim.seq) {
                    ensure!(oracle.forced.contains(send), "{send:?} was rejected merely because {id:?} was slow");
                }
            }
            if postings.get(index + 1).is_none_or(|next| next.checkpoint != *checkpoint) {
                for (owner, account) in &accounts {
                    let (has, due) = (account.balance, account.balance_if_in_time());
                    ensure!(has == due, "checkpoint {checkpoint} leaves {owner:?} {has}, and the lien leaves {due}");
                }
            }
        }
        let anchored = oracle.anchors.len();
        ensure!(anchored == postings.len(), "{anchored} blocks were anchored, and {} posted", postings.len());
        let lattice = process.device.lattice();
        for (owner, Account { balance, .. }) in accounts {
            let settled = lattice.account(&owner).map(|account| i128::from(lattice.final_balance(account)));
            ensure!(settled == Some(balance), "the postings leave {owner:?} {balance}, and the nodes say {settled:?}");
        }
        Ok(())
    }
}
