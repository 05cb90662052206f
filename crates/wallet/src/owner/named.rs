//! The agency's grants and mints. See [`crate::names`].

use kestrel_lattice::{Block, BlockId, Body, Domain, Hash, Purpose, Signed};

use super::Owner;
use crate::names::NamedOrder;
use crate::{LogEntry, Order, Refusal, View};

impl Owner {
    /// The last block that the wallet log has for an idempotency key.
    pub fn signed_for(&self, request: &Hash) -> Option<BlockId> {
        self.orders.recorded().get(request).map(|(id, ..)| *id)
    }

    /// Proposes a named send, or a mint, which is remembered and saved as a payment from the agency to itself would be.
    ///
    /// It has no BLS signature, which is most of the work. That saves bytes only where many accounts have a head to prove.
    pub fn pay_named(&self, view: &dyn View, named: &NamedOrder) -> Result<LogEntry, Refusal> {
        let Order { request, to, amount, minute } = named.order;
        let (head, balance) = (self.ready_head(view)?, view.balance());
        let purpose = Some(Box::new(Purpose::Name(named.name.into())));
        let body = if to == self.address {
            if amount.cents() > balance.mintable {
                return Err(Refusal::TooMuch);
            }
            Body::Mint { amount, purpose }
        } else if balance.has_waiting_send {
            return Err(Refusal::Waiting);
        } else if amount.cents() > balance.cents {
            return Err(Refusal::TooLittle { balance: balance.cents });
        } else {
            Body::Send { to, amount, minute, purpose }
        };
        let block = Block::after(&head, body);
        assert!(view.network().admits(&block).is_ok(), "only the agency names its payments");
        let signature = Signed { signature: self.key.sign(Domain::Block, &view.network().id(&block).hash), bls: None };
        Ok(LogEntry::Signed { block, signature, request: Some(request), recovered: None })
    }
}
