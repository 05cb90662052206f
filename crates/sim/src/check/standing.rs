//! In the end an unpaid purchase flags its payer, and no solvent honest owner is flagged.

use std::collections::BTreeSet;

use super::record::{Kind, Record};
use super::{Findings, Promise};
use crate::history::{Entry, Event, Standing, Verdict};
use crate::plan::Role;

pub(super) fn check(record: &Record, findings: &mut Findings) {
    let sends = || record.ledger.values().filter(|block| block.kind == Kind::Send);
    let with_rejections =
        BTreeSet::from_iter(sends().filter(|it| it.verdict != Verdict::Applied).map(|it| &it.account));
    let debtors = BTreeSet::from_iter(super::debts::unpaid_losers(record).map(|loser| &loser.account));
    let with_role =
        |role| BTreeSet::from_iter(record.nodes.values().filter(|it| it.role == role).map(|it| &it.address));
    let owners = BTreeSet::from_iter(record.nodes.values().map(|node| &node.address));
    let (cheats, agency) = (with_role(Role::Cheat), with_role(Role::Agency));

    for Entry { t, node, event } in &record.history {
        let Event::Account { address, call } = event else { continue };
        let Some(told) = call.told else { continue };
        let mut require = |holds, what| {
            findings
                .require(holds, Promise::Standing, || format!("{node} told {told:?} of {address} at {t:.2} s, {what}"));
        };
        // An account with no node is forged, and the forged history has cheats too.
        let is_honest = owners.contains(address) && !cheats.contains(address);
        require(!is_honest || told.standing != Standing::Cheat, "whose owner is honest");
        if !record.is_late(call.sent) {
            continue;
        }
        if told.standing == Standing::Good {
            require(!debtors.contains(address) || agency.contains(address), "though it has not paid for a purchase");
        } else if told.standing != Standing::Closed {
            let is_solvent = told.balance > 0 || !with_rejections.contains(address);
            require(!is_honest || !is_solvent, "whose owner is honest and solvent");
        }
    }
}
