//! Standing: an unpaid purchase flags its payer, and no solvent honest owner stays flagged.
//!
//! The checks use their own plain lower bound on what an account owes, so they do not rest on the arithmetic of debts.

use std::collections::{BTreeMap, BTreeSet};

use kestrel_lattice::debts::Debts;
use kestrel_lattice::{Address, Block, BlockId, BlockStore, Body, Lattice, Purpose, Verdict};

use super::light::{ids, wallet};
use super::{Held, Observed, Oracle};
use crate::world::World;
use crate::{Checked, Event};

impl Oracle {
    /// Whether one of these blocks is a receive that repeats an earlier one of its own branch, which is among them too.
    fn has_second_receive(&self, held: &BTreeSet<BlockId>) -> bool {
        held.iter().any(|id| {
            let source = self.blocks[id].source_id();
            source.is_some()
                && self.chain(id).skip(1).any(|(id, block)| block.source_id() == source && held.contains(id))
        })
    }

    /// Whether an account has a lost purchase that no winner discharges, and that winners do not repay in full.
    fn has_unpaid_purchase(&self, observed: &Observed, account: Address) -> bool {
        let by_agency = observed.by_id().filter(|held| self.speaks_for(&held.id, account));
        self.is_any_purchase_unpaid(observed.of_account(account).chain(by_agency).map(|it| (it.id, it.outcome.verdict)))
    }

    /// Whether a block is the agency's repayment for an account, or a payee's anchored discharge of one of its sends.
    fn speaks_for(&self, id: &BlockId, account: Address) -> bool {
        let Some(Purpose::Discharges(discharge)) = self.blocks[id].body.purpose() else {
            return self.compensates(id, account);
        };
        let is_payee = |loser: &Block| matches!(loser.body, Body::Send { to, .. } if to == id.account);
        discharge.loser.account == account
            && self.is_anchored(id)
            && self.blocks.get(&discharge.loser).is_some_and(is_payee)
    }

    /// The same, given one account's blocks and those that speak for it.
    fn is_any_purchase_unpaid(&self, blocks: impl Iterator<Item = (BlockId, Verdict)>) -> bool {
        let (mut named, mut losers) = (BTreeMap::<BlockId, u64>::new(), Vec::new());
        for (id, verdict) in blocks {
            let body = &self.blocks[&id].body;
            let Body::Send { to, amount, .. } = *body else { continue };
            match (body.purpose(), verdict == Verdict::Lost) {
                (None, true) if to != id.account => losers.push((id, amount.cents())),
                (Some(Purpose::Repays { send, .. }), false) => {
                    let cents = named.entry(send).or_default();
                    *cents = cents.saturating_add(amount.cents());
                }
                (Some(Purpose::Discharges(discharge)), false) => _ = named.insert(discharge.loser, u64::MAX),
                _ => {}
            }
        }
        losers.iter().any(|(loser, cents)| *cents > named.get(loser).copied().unwrap_or(0))
    }

    /// The accounts whose waiting sends a ledger with this lattice forces after a cheat's hour, each with the last sequence
    /// number that it may force. It asks the product who is in arrears, and panics unless the answer lies between two plain bounds.
    pub(super) fn accounts_with_cheats_hour(&self, lattice: &Lattice<impl BlockStore>) -> CheatsHours {
        let mut blocks = BTreeMap::<Address, BTreeMap<BlockId, Verdict>>::new();
        for at in lattice.refs(0..lattice.len()).filter(|at| !lattice.is_void(*at)) {
            let id = lattice.id(at);
            blocks.entry(id.account).or_default().insert(id, lattice.status(at).verdict);
        }
        let has_rejection = |(id, verdict): (&BlockId, &Verdict)| match verdict {
            Verdict::Lost | Verdict::Unfunded => true,
            Verdict::Waiting => self.is_repayment(id),
            _ => false,
        };
        let may_owe = |account: Address| blocks.get(&account).is_some_and(|held| held.iter().any(has_rejection));
        let (views, mut accounts) = ([Debts::new(lattice), Debts::settled(lattice)], CheatsHours::default());
        for (&address, held) in &blocks {
            let account = lattice.account(&address).expect("it has blocks");
            let is_in_arrears = views.iter().any(|debts| debts.is_in_arrears(account));
            if is_in_arrears {
                let has_cause = may_owe(address) || self.closed_to(address).any(may_owe);
                assert!(has_cause, "{address:?} is in arrears, and neither it nor a predecessor has a rejected send");
            }
            if !is_in_arrears && address != lattice.network().agency_address() {
                let by_agency = blocks.values().flatten().filter(|(id, _)| self.speaks_for(id, address));
                let is_unpaid =
                    self.is_any_purchase_unpaid(held.iter().chain(by_agency).map(|(id, verdict)| (*id, *verdict)));
                assert!(!is_unpaid, "{address:?} has not paid for a purchase, and is not in arrears for it");
            }
            if lattice.heir(account).is_some() || self.has_second_receive(&held.keys().copied().collect()) {
                accounts.0.insert(address, u32::MAX);
            } else if is_in_arrears && let Some(seq) = self.last_undecided_fork(held, lattice.anchored(account)) {
                accounts.0.insert(address, seq);
            }
        }
        accounts
    }

    /// The highest place, beyond an account's anchored blocks, at which a winner has a rival.
    fn last_undecided_fork(&self, held: &BTreeMap<BlockId, Verdict>, anchored: u32) -> Option<u32> {
        let (losers, winners): (Vec<_>, Vec<_>) = held.keys().partition(|id| held[id] == Verdict::Lost);
        let prev = |id: &BlockId| self.blocks[id].prev_id();
        let forks = BTreeSet::from_iter(losers.into_iter().map(prev));
        winners.into_iter().filter(|id| id.seq >= anchored && forks.contains(&prev(id))).map(|id| id.seq).max()
    }
}

/// For each account that has a cheat's hour, the last sequence number to which that applies.
#[derive(Default)]
pub(super) struct CheatsHours(BTreeMap<Address, u32>);

impl CheatsHours {
    pub fn covers(&self, id: &BlockId) -> bool {
        self.0.get(&id.account).is_some_and(|last| id.seq <= *last)
    }
}

impl Observed {
    fn of_account(&self, account: Address) -> impl Iterator<Item = &Held> {
        let from_first = self.index.range(BlockId { account, ..BlockId::FIRST }..);
        from_first.take_while(move |(id, _)| id.account == account).map(|(_, at)| &self.held[*at])
    }
}

impl World {
    /// A host advises accepting a provisional payment. Whatever conflicts of the payer's it holds must be harmless.
    pub(super) fn check_payer_is_cleared(&self, host: usize, send: &BlockId) -> Checked {
        let (process, payer) = (self.hosts[host].process.as_ref().expect("it is running"), send.account);
        let mut held = BTreeSet::from_iter(process.observed.of_account(payer).map(|held| held.id));
        if self.reads_light_wallet(host) {
            held.extend(ids(wallet(&self.hosts[host]).held()).filter(|id| id.account == payer));
        }
        ensure!(!self.oracle.has_second_receive(&held), "though it holds two receives of one send on one branch");
        if payer == self.fixture.network.agency_address() {
            return Ok(());
        }
        let body = |id| (id, &self.oracle.blocks[id].body);
        if super::cheating::conflicted(held.iter().map(body)).is_empty() {
            return Ok(());
        }
        let alive = held.iter().filter(|id| !self.oracle.is_dead(id));
        ensure!(super::cheating::conflicted(alive.map(body)).is_empty(), "though it holds a fork that is not decided");
        if self.reads_light_wallet(host) {
            let is_cleared = process.device.standings().finding(&payer).is_some_and(|finding| finding.flag.is_none());
            ensure!(is_cleared, "though it holds a conflict of the payer's, and no good standing");
        } else {
            ensure!(
                !self.oracle.has_unpaid_purchase(&process.observed, payer),
                "though the payer owes for a lost send"
            );
        }
        Ok(())
    }

    /// Fails until every honest device flags each payer of an unpaid purchase, and each account that has claimed twice.
    pub(super) fn are_debtors_flagged(&self) -> Checked {
        let observed = self.observed_at_ledger();
        for account in super::cheating::conflicted(observed.by_id().map(|held| (&held.id, &held.block.body))) {
            let is_agency = account == self.fixture.network.agency_address();
            let has_claimed_twice =
                self.oracle.has_second_receive(&observed.of_account(account).map(|it| it.id).collect());
            if has_claimed_twice || !is_agency && self.oracle.has_unpaid_purchase(observed, account) {
                for host in &self.hosts[..self.plan.honest()] {
                    let flag = host.process.as_ref().expect("all are up").device.flag(&account);
                    ensure!(
                        flag.is_some(),
                        "{} does not flag {account:?}, who has not paid or has claimed twice",
                        host.name
                    );
                }
            }
        }
        Ok(())
    }

    /// Counts the accounts to which the two promises have applied.
    pub(super) fn count_standings(&mut self) {
        let ledger = self.hosts[self.plan.wallets].process.as_ref().expect("all are up");
        for standing in ledger.device.standings().iter() {
            let is_honest = self.hosts[..self.plan.wallets].iter().any(|host| host.address == standing.account());
            self.coverage.note_if(is_honest && standing.finding.flag.is_none(), Event::OwnerCleared);
            let is_debtor = self.oracle.has_unpaid_purchase(&ledger.observed, standing.account());
            self.coverage.note_if(is_debtor && standing.finding.flag.is_some(), Event::DebtorFlagged);
        }
    }

    /// Fails while any honest device flags an honest owner who has money left, or has had no payment rejected.
    pub(super) fn are_solvent_owners_cleared(&self) -> Checked {
        let ledger = self.hosts[self.plan.wallets].process.as_ref().expect("all are up");
        let (observed, lattice) = (&ledger.observed, ledger.device.lattice());
        for owner in &self.hosts[..self.plan.wallets] {
            let is_rejected_send =
                |held: &Held| matches!(held.block.body, Body::Send { .. }) && held.outcome.verdict != Verdict::Applied;
            let has_money = lattice.account(&owner.address).is_some_and(|account| lattice.balance(account) > 0);
            if !has_money && observed.of_account(owner.address).any(is_rejected_send) {
                continue;
            }
            for host in &self.hosts[..self.plan.honest()] {
                let flag = host.process.as_ref().expect("all are up").device.flag(&owner.address);
                ensure!(flag.is_none(), "{} flags {}'s solvent owner: {flag:?}", host.name, owner.name);
            }
        }
        Ok(())
    }
}
