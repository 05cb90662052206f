//! Money that the lien took from a payer and that no account got, and who went short for want of it.
//!
//! It is listed apart from the losses to double spends, so that no loss is paid both from a forfeit and under a
//! cheat's cap.

use std::collections::BTreeMap;
use std::fmt::Write;

use kestrel_lattice::{Address, BlockId};

use crate::{Fate, Flow};

/// The first line of the file of forfeits.
const HEADER: &str = "send,payee,forfeited,bearer,lost";

/// An anchored send whose money reached its payer only after the ledger had rejected it.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Forfeit {
    /// The send.
    pub send: BlockId,
    /// Its payee.
    pub payee: Address,
    /// What it has forfeited so far, of money that is final.
    pub cents: u64,
    /// Who bore that shortfall last, and how much of it. Nobody did if the payee never claimed the send.
    /// If all of it is set aside, those who last held it bear nothing yet.
    pub bearers: BTreeMap<Address, u64>,
    /// Whether all the payments that took the shortfall to its bearers are final. Until then it is not exported.
    pub is_final: bool,
}

impl Forfeit {
    /// From the flow of the send itself, followed by those of the payments that fell short with it.
    pub(crate) fn of(flows: &[Flow]) -> Self {
        let mut bearers = BTreeMap::new();
        for flow in flows {
            // What was sent on counts as the payee's already, or her late claim would move money that has been paid out.
            let is_sent_on = flow.parent.is_some() && flow.fate == Fate::Unclaimed;
            let cents = if is_sent_on { flow.exposed } else { flow.lost - flow.sent_on };
            if cents > 0 {
                *bearers.entry(flow.to).or_default() += cents;
            }
        }
        // With no bearer the payee would be paid, who may have passed all of it on in a waiting or a forced send.
        if bearers.is_empty() && flows[0].fate == Fate::Taken {
            bearers.extend(flows.iter().filter(|flow| flow.sent_on > 0).map(|flow| (flow.to, 0)));
        }
        let is_final = flows.iter().all(|flow| flow.is_final);
        Self { send: flows[0].id, payee: flows[0].to, cents: flows[0].exposed, bearers, is_final }
    }

    /// Who is to be paid the forfeited money: those who bore the shortfall, or else the payee that it was meant for.
    pub(crate) fn owed(&self) -> BTreeMap<Address, u64> {
        if self.bearers.is_empty() { BTreeMap::from([(self.payee, self.cents)]) } else { self.bearers.clone() }
    }
}

/// The file of forfeits: one row for each bearer of each final one, or one row with no bearer.
pub fn forfeits_csv(forfeits: &[Forfeit]) -> String {
    let mut file = format!("{HEADER}\n");
    for Forfeit { send, payee, cents, bearers, .. } in forfeits.iter().filter(|forfeit| forfeit.is_final) {
        if bearers.is_empty() {
            _ = writeln!(file, "{send},{payee},{cents},,0");
        }
        for (bearer, lost) in bearers {
            _ = writeln!(file, "{send},{payee},{cents},{bearer},{lost}");
        }
    }
    file
}
