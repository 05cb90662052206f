//! The sales that the owner has paid for, so that none is paid beyond its amount.
//!
//! Every send counts at its face value, whatever its verdict. A rejected one can still flip, or else becomes a debt that a
//! repayment settles, so paying its sale again would pay twice.

use std::collections::BTreeMap;

use kestrel_lattice::{Amount, BlockId};

use super::Owner;
use crate::Refusal;
use crate::note::{RequestName, Sale};

#[derive(Default)]
pub(super) struct Sales {
    /// As in the last [`crate::LogEntry::Asked`] of each, or none after a [`crate::LogEntry::AskedAny`] alone.
    pub asked: BTreeMap<Sale, Option<Amount>>,
    /// The last [`crate::LogEntry::ForSale`], whose send's entry follows. Blocks that have come back after a restore can lie between the two.
    pub announced: Option<(Sale, BlockId, Amount)>,
    sends: BTreeMap<BlockId, (Sale, Amount)>,
}

impl Sales {
    pub fn note_signed(&mut self, id: BlockId) {
        if let Some((sale, send, amount)) = self.announced
            && send == id
        {
            self.sends.insert(send, (sale, amount));
        }
    }
}

/// How far the owner has paid one sale.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct SalePaid {
    /// None if the request leaves the amount to the payer, or this wallet has not read it. It then allows one payment.
    pub asked: Option<Amount>,
    /// Whether this disk has read the request.
    pub is_read: bool,
    /// The owner's sends towards it.
    pub sends: BTreeMap<BlockId, Amount>,
}

impl SalePaid {
    /// The cents that may still be paid. None if any amount may, or if this disk has not read the request.
    pub fn left(&self) -> Option<u64> {
        match self.asked {
            Some(asked) => Some(self.sends.values().map(|sent| sent.cents()).fold(asked.cents(), u64::saturating_sub)),
            None if self.sends.is_empty() || !self.is_read => None,
            None => Some(0),
        }
    }

    /// Refuses a further payment of more than is left.
    pub fn allow(&self, amount: Amount) -> Result<(), Refusal> {
        match (self.left(), self.sends.keys().next_back().copied()) {
            (_, Some(earlier)) if !self.is_read => Err(Refusal::RequestUnread(earlier)),
            (Some(0), Some(earlier)) => Err(Refusal::RequestPaid(earlier)),
            (Some(left), earlier) if amount.cents() > left => Err(Refusal::OverRequest { left, earlier }),
            _ => Ok(()),
        }
    }
}

impl Owner {
    /// What the wallet log says of a sale.
    pub fn sale_paid(&self, sale: &Sale) -> SalePaid {
        let sends = self.sales.sends.iter().filter(|(_, (paid, _))| paid == sale);
        let sends = sends.map(|(send, (_, amount))| (*send, *amount)).collect();
        let asked = self.sales.asked.get(sale).copied();
        SalePaid { asked: asked.flatten(), is_read: asked.is_some(), sends }
    }

    /// The request that one of the owner's sends has paid, if the wallet log says so.
    pub fn request_of(&self, send: &BlockId) -> Option<RequestName> {
        self.sales.sends.get(send).map(|(sale, _)| sale.request)
    }
}
