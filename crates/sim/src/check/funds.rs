//! What each account surely had at every moment, whatever the cheats did: its grant, less all that it ever tried to send.

use std::collections::{BTreeMap, BTreeSet};

use super::record::{Kind, Record};
use crate::history::{Entry, Event, Pay};

pub(super) struct Funds<'a> {
    pub enrolled: BTreeSet<&'a str>,
    pub all_money: i128,
    least: BTreeMap<&'a str, i128>,
    /// The accounts whose grant was still unclaimed when the run began.
    newcomers: BTreeSet<&'a str>,
}

impl<'a> Funds<'a> {
    pub fn of(record: &'a Record) -> Self {
        let mints = || record.ledger.values().filter(|block| block.kind == Kind::Mint);
        let agency = mints().next().map(|mint| &mint.account);
        let claimed: BTreeSet<_> = record.before.values().filter_map(|block| block.source.as_ref()).collect();
        let (mut least, mut newcomers) = (BTreeMap::new(), BTreeSet::new());
        for grant in record.before.values().filter(|block| Some(&block.account) == agency) {
            let Some(payee) = grant.to.as_deref() else { continue };
            *least.entry(payee).or_default() += grant.amount();
            newcomers.extend((!claimed.contains(&grant.id)).then_some(payee));
        }
        for send in record.ledger.values().filter(|block| block.kind == Kind::Send) {
            *least.entry(send.account.as_str()).or_default() -= send.amount();
        }
        for (payer, cents) in undelivered(record) {
            *least.entry(payer).or_default() -= i128::from(cents);
        }
        let enrolled = record.before.values().map(|block| block.account.as_str()).collect();
        Self { enrolled, all_money: mints().map(|mint| mint.amount()).sum(), least, newcomers }
    }

    /// Whether the account could always have paid this much more.
    pub fn covers(&self, account: &str, cents: i128) -> bool {
        self.least.get(account).is_some_and(|least| cents <= *least)
    }

    /// Whether a node that holds all of the shared history could show this balance.
    pub fn is_possible(&self, account: &str, balance: i128) -> bool {
        self.newcomers.contains(account) || !self.covers(account, balance + 1)
    }
}

/// If the mesh never settled, the payer and the amount of each order that may have signed a send which the ledger lacks.
fn undelivered(record: &Record) -> Vec<(&str, u64)> {
    if record.settled.is_some() {
        return Vec::new();
    }
    let (mut orders, mut delivered) = (BTreeMap::new(), BTreeSet::new());
    for Entry { node, event, .. } in &record.history {
        let Event::Pay(Pay { order, call }) = event else { continue };
        let is_refused = (400..500).contains(&call.status);
        if call.told.as_ref().is_some_and(|paid| record.ledger.contains_key(&paid.id)) {
            delivered.insert((node, &order.key));
        } else if !is_refused {
            orders.insert((node, &order.key), (record.nodes[node].address.as_str(), order.amount));
        }
    }
    orders.retain(|key, _| !delivered.contains(key));
    orders.into_values().collect()
}
