//! Rows whose reference is a send: one that is missing, or a short grant. See [`kestrel_lattice::debts::GrantForSend`].

use kestrel_lattice::debts::Debts;
use kestrel_lattice::{BlockStore, Verdict};
use kestrel_wallet::names::{AgencyPayment, AgencyRecord, PaymentName};

use super::{Fault, Grant, Kind};

/// The winner that names a row's send, and pays its payee.
pub(super) fn payment_of(record: &AgencyRecord<impl BlockStore>, row: &Grant) -> Option<AgencyPayment> {
    record.find(&PaymentName::for_send(&row.keys.send?), &row.to)
}

/// Why an unpaid row cannot make its send good.
pub(super) fn fault_of(record: &AgencyRecord<impl BlockStore>, row: &Grant) -> Option<Fault> {
    let lattice = record.lattice;
    let send = row.keys.send?;
    if payment_of(record, row).is_some() {
        return Some(Fault::Changed);
    }
    let at = lattice.find(&send)?;
    let is_short_grant = |payment: &AgencyPayment| {
        let is_grant = payment.name.is_some_and(|name| Kind::Programme.includes(&name.series));
        is_grant && lattice.status(at).verdict == Verdict::Unfunded
    };
    let Some(grant) = AgencyPayment::at(lattice, at).filter(is_short_grant) else { return Some(Fault::SendArrived) };
    let debts = Debts::settled(lattice);
    let is_payee = debts.heirs(grant.to).into_iter().chain([grant.to]).any(|it| lattice.address(it) == row.to);
    if is_payee && row.amount.cents() <= debts.owing(at).owed { None } else { Some(Fault::NotLacking) }
}
