//! Promise 4: each anchored block is posted once, in its account's order, for what it moved.

use std::collections::{BTreeMap, BTreeSet};

use kestrel_lattice::{Address, BlockId, Body, LateCredit, Posting, Verdict};

use super::Held;
use super::cheating::proven_cheats;
use crate::world::World;
use crate::{Checked, Event, Violation};

#[derive(Default)]
struct Account {
    height: u32,
    balance: i128,
    /// Its sends that were rejected for want of money.
    unfunded: Vec<BlockId>,
}

impl World {
    /// `host` holds every block, and its verdicts have been checked.
    pub(super) fn check_postings(&mut self, host: usize) -> Checked {
        let postings = self.replicas.database().postings(0, u32::MAX).map_err(|error| Violation(error.to_string()))?;
        let process = self.hosts[host].process.as_ref().expect("all are up");
        let (observed, oracle, coverage) = (&process.observed, &self.oracle, &mut self.coverage);
        let cheats = proven_cheats(observed.by_id().map(|held| (&held.id, &held.block.body)));
        let claims = observed.by_id().filter(|held| held.outcome.moved > 0);
        let claims: BTreeMap<BlockId, BlockId> =
            claims.filter_map(|held| Some((held.block.source_id()?, held.id))).collect();

        let (mut accounts, mut posted) = (BTreeMap::<Address, Account>::new(), BTreeSet::new());
        for posting @ Posting { id, checkpoint, change, late } in &postings {
            coverage.note(Event::Posting);
            ensure!(oracle.anchors.get(id) == Some(checkpoint), "{posting:?} is not anchored by that checkpoint");
            let held @ Held { block, outcome, .. } = observed.get(id).expect("what is anchored is held");
            // Money reaches the payee with whichever of the send and its receive is posted last.
            let own = if block.source_id().is_some_and(|source| !posted.contains(&source)) { 0 } else { held.change() };
            let claim = claims.get(id).filter(|claim| posted.contains(*claim));
            let credit = claim.map(|claim| LateCredit { payee: claim.account, cents: outcome.moved });
            ensure!((*change, *late) == (own, credit), "{posting:?} should change {own}, and credit {credit:?}");

            let account = accounts.entry(id.account).or_default();
            ensure!(id.seq == account.height, "{posting:?} is a repeat, or out of order");
            (account.height, account.balance) = (account.height + 1, account.balance + i128::from(own));
            ensure!(account.balance >= 0, "{posting:?} overdraws its account");
            let is_send = matches!(block.body, Body::Send { .. });
            account.unfunded.extend((is_send && outcome.verdict == Verdict::Unfunded).then_some(*id));
            posted.insert(*id);

            let Some(claim) = claim else { continue };
            coverage.note(Event::LateCredit);
            let payee = accounts.entry(claim.account).or_default();
            payee.balance += i128::from(outcome.moved);
            for send in payee.unfunded.iter().filter(|send| send.seq > claim.seq) {
                ensure!(oracle.forced.contains(send), "{send:?} was rejected merely because {id:?} was slow");
                coverage.note(if cheats.contains(&send.account) {
                    Event::CheatKeepsLateMoney
                } else {
                    Event::KeepsLateMoney
                });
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
