//! What the lattice keeps for [debts](crate::debts): who is whose heir, what the agency has paid for an account, what
//! others have declared of its lost sends, and the write-off.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::Lattice;
use crate::debts::{GrantForSend, WriteOff, debtor_prefix, is_return};
use crate::{Acct, Address, BlockStore, LocalBody, Record, Ref};

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Succession {
    /// Known from the agency's first block on.
    pub agency: Option<Acct>,
    /// For each `close`, its heir and its account.
    closes: BTreeSet<(Acct, Acct)>,
    /// The agency's repayments and payouts of forfeits, each after the address prefix of the account that it pays for.
    agency_payments: BTreeSet<(u64, Ref)>,
    /// By the address prefix of a lost send's payer, what others have declared of it, each after its signer and sequence number.
    declarations: BTreeMap<u64, BTreeSet<(Acct, u32, Ref)>>,
    /// The agency's grants for sends, each after its payee, and the returns of those, each after its payer.
    grants_and_returns: BTreeSet<(Acct, Ref)>,
    /// The accounts whose `open` was anchored after their registrar's `close`, or beyond its quota.
    void_vouchers: BTreeSet<Acct>,
    beyond_quota: BTreeSet<Acct>,
    /// For each registrar, and the quota of each of its certificates, how many anchored `open`s carry that certificate.
    enrolled: BTreeMap<Address, BTreeMap<u32, u32>>,
}

impl<S: BlockStore> Lattice<S> {
    /// The accounts whose anchored `close` names this heir.
    pub fn closed_to(&self, heir: Acct) -> impl Iterator<Item = Acct> {
        let named = self.succession.closes.range((heir, Acct(0))..=(heir, Acct(u32::MAX)));
        named.map(|(_, account)| *account).filter(move |account| self.heir(*account) == Some(heir))
    }

    /// The agency's sends, winning or not, that may repay a send of this account or pay out its forfeit.
    pub(crate) fn agency_payments_for(&self, account: Acct) -> impl Iterator<Item = Ref> {
        with_prefix(&self.succession.agency_payments, self.address(account).prefix())
    }

    /// The anchored discharges, waivers and rulings of one signer that may name a send of another account, oldest first.
    pub(crate) fn declarations_about(&self, debtor: Acct, signer: Acct) -> impl Iterator<Item = Ref> {
        let about = self.succession.declarations.get(&self.address(debtor).prefix()).into_iter();
        about.flat_map(move |all| all.range((signer, 0, Ref(0))..=(signer, u32::MAX, Ref(u32::MAX)))).map(|it| it.2)
    }

    /// How many of those all signers have made. Each may change what the account owes.
    pub fn declaration_count(&self, debtor: Acct) -> u32 {
        self.succession.declarations.get(&self.address(debtor).prefix()).map_or(0, |all| all.len() as u32)
    }

    /// Notes a send that is being anchored.
    pub(super) fn index_declaration(&mut self, at: Ref, record: &Record) {
        if matches!(record.body, LocalBody::Send { to, .. } if to == record.account)
            && let Some(loser) = self.purpose(at).and_then(|purpose| purpose.declared_loser())
            && loser.account != self.address(record.account)
        {
            let about = self.succession.declarations.entry(loser.account.prefix()).or_default();
            about.insert((record.account, record.seq, at));
        }
    }

    /// The accounts that a registrar's key has enrolled, and that reached the ledger only after that key was closed or had used up its quota. A voucher has no
    /// date, so a thief may have signed theirs. Their blocks count like any others, but the agency gives them nothing.
    pub fn void_vouchers(&self) -> impl ExactSizeIterator<Item = Acct> {
        self.succession.void_vouchers.iter().copied()
    }

    /// Whether an account is one of those, or will be once its `open` is anchored.
    pub fn has_void_voucher(&self, account: Acct) -> bool {
        self.succession.void_vouchers.contains(&account)
            || self.anchored(account) == 0 && self.is_registrar_closed(account)
    }

    fn is_registrar_closed(&self, account: Acct) -> bool {
        if self.past_close.is_empty() {
            return false;
        }
        let registrar = self.enrolment(account).and_then(|enrolment| enrolment.registrar);
        registrar.is_some_and(|registrar| self.is_closed(&registrar.key.address()))
    }

    /// Whether some order of anchoring could put one of the accounts of this one's registrar beyond a quota.
    pub(super) fn may_exceed_quota(&self, account: Acct) -> bool {
        let by_quota = self.quota_for(account).and_then(|(registrar, _)| self.succession.enrolled.get(&registrar));
        by_quota.is_some_and(|by_quota| by_quota.keys().any(|quota| by_quota.values().sum::<u32>() > *quota))
    }

    /// Notes an `open` that is being anchored.
    pub(super) fn index_voucher(&mut self, account: Acct) {
        if self.is_registrar_closed(account) {
            self.succession.void_vouchers.insert(account);
        }
        let Some((registrar, quota)) = self.quota_for(account) else { return };
        let by_quota = self.succession.enrolled.entry(registrar).or_default();
        // An account beyond the quota counts too, so that a renewal cannot hide it.
        *by_quota.entry(quota).or_default() += 1;
        // A backlog is anchored in any order, so the accounts from after a renewal may come before this one.
        let highest_quota = by_quota.keys().copied().fold(quota, u32::max);
        if by_quota[&quota] > quota || by_quota.values().sum::<u32>() > highest_quota {
            self.succession.void_vouchers.insert(account);
            self.succession.beyond_quota.insert(account);
        }
    }

    /// Whether an account reached the ledger after its registrar's quota was used up. Full nodes do not hear its key.
    pub fn is_beyond_quota(&self, address: &Address) -> bool {
        let beyond = &self.succession.beyond_quota;
        !beyond.is_empty() && self.account(address).is_some_and(|account| beyond.contains(&account))
    }

    /// The registrars that have enrolled an account which is anchored.
    pub fn registrars(&self) -> impl Iterator<Item = Address> {
        self.succession.enrolled.keys().copied()
    }

    /// How many anchored accounts count against a registrar's quota.
    pub fn anchored_by_registrar(&self, registrar: &Address) -> u32 {
        self.succession.enrolled.get(registrar).map_or(0, |by_quota| by_quota.values().sum())
    }

    /// The same with the accounts that are not anchored yet.
    pub fn enrolled_by(&self, registrar: &Address) -> u32 {
        let new = self.unanchored.iter().filter(|account| self.anchored(*account) == 0);
        let counted = new.filter_map(|account| self.quota_for(account)).filter(|(other, _)| other == registrar);
        self.anchored_by_registrar(registrar).saturating_add(counted.count() as u32)
    }

    /// The registrar whose quota an account counts against, and that quota. A registrar's own account does not count.
    fn quota_for(&self, account: Acct) -> Option<(Address, u32)> {
        let enrolment = self.enrolment(account)?;
        let certificate = enrolment.registrar.filter(|certificate| certificate.key != enrolment.key)?;
        let quota = certificate.terms?.quota;
        Some((certificate.key.address(), quota))
    }

    /// The rejections that are no debts.
    pub fn write_off(&self) -> &WriteOff {
        &self.write_off
    }

    /// How often those have been replaced.
    pub fn write_offs_set(&self) -> u32 {
        self.write_offs_set
    }

    /// Replaces those. The store does not keep them, so its owner says this again after each start.
    pub fn set_write_off(&mut self, write_off: WriteOff) {
        self.write_off = write_off;
        self.write_offs_set += 1;
        self.statuses.revisions += 1;
    }

    /// Every account that has a winning send which is not applied, and others. Some are repeated.
    pub(crate) fn accounts_that_may_be_short(&self) -> impl Iterator<Item = Acct> {
        self.liens.keys().copied().chain(self.unanchored.iter())
    }

    /// The agency's [grants for sends](crate::debts::GrantForSend) to an account, and that account's returns, winning or not.
    pub(crate) fn grants_and_returns(&self, account: Acct) -> impl Iterator<Item = Ref> {
        self.succession.grants_and_returns.range((account, Ref(0))..=(account, Ref(u32::MAX))).map(|(_, at)| *at)
    }

    fn index_grant_or_return(&mut self, at: Ref, record: &Record) {
        let LocalBody::Send { to, minute, .. } = record.body else { return };
        let agency = self.succession.agency;
        if agency == Some(record.account) {
            if GrantForSend::of(minute, self.purpose(at)).is_some() {
                self.succession.grants_and_returns.insert((to, at));
            }
        } else if agency.is_none_or(|agency| agency == to)
            && let Some(purpose) = self.purpose(at)
            && is_return(self.network(), &self.address(record.account), &self.address(to), Some(purpose))
        {
            self.succession.grants_and_returns.insert((record.account, at));
        }
    }

    pub(super) fn index_succession(&mut self, at: Ref, record: &Record) {
        self.index_grant_or_return(at, record);
        if let LocalBody::Close { heir } = record.body {
            self.succession.closes.insert((heir, record.account));
        } else if self.succession.agency == Some(record.account)
            && let Some(prefix) = self.purpose(at).as_ref().and_then(debtor_prefix)
        {
            self.succession.agency_payments.insert((prefix, at));
        }
    }
}

fn with_prefix(index: &BTreeSet<(u64, Ref)>, prefix: u64) -> impl Iterator<Item = Ref> {
    index.range((prefix, Ref(0))..=(prefix, Ref(u32::MAX))).map(|(_, at)| *at)
}
