//! The agency's grants, mints and compensation. See [`crate::names`].

use kestrel_lattice::{Block, BlockId, Body, Domain, Hash, Signed};

use super::Owner;
use crate::name_key::NameKey;
use crate::{LogEntry, Refusal, View};

impl Owner {
    /// The secret for the names of grants, if she is the agency.
    pub fn name_key(&self) -> NameKey {
        NameKey::of(&self.key)
    }

    /// The last block that the wallet log has for an idempotency key.
    pub fn signed_for(&self, request: &Hash) -> Option<BlockId> {
        self.orders.recorded().get(request).map(|(id, ..)| *id)
    }

    /// Proposes one of the agency's sends or mints. With no request, the wallet log knows it by its own hash.
    ///
    /// It has no BLS signature, which is most of the work. That saves bytes only where many accounts have a head to prove.
    pub fn pay_with_purpose(&self, view: &dyn View, body: Body, request: Option<Hash>) -> Result<LogEntry, Refusal> {
        let (head, balance) = (self.ready_head(view)?, view.balance());
        match body {
            Body::Mint { amount, .. } if amount.cents() > balance.mintable => return Err(Refusal::TooMuch),
            Body::Send { .. } if balance.has_waiting_send => return Err(Refusal::Waiting),
            Body::Send { amount, .. } if amount.cents() > balance.cents => {
                return Err(Refusal::TooLittle { balance: balance.cents });
            }
            _ => {}
        }
        let block = Block::after(&head, body);
        assert!(view.network().admits(&block).is_ok(), "only the agency names its payments");
        let hash = view.network().id(&block).hash;
        let signature = Signed { signature: self.key.sign(Domain::Block, &hash), bls: None };
        Ok(LogEntry::Signed { block, signature, request: Some(request.unwrap_or(hash)), recovered: None })
    }
}
