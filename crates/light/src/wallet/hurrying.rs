//! How a witnessed block gets past a congested road once its owner has gone.
//!
//! She may be starting elsewhere on an old disk, and waits only seconds for the ledger to hear of the block. So if the witness's
//! own query is slow, it also sends the block in a short query that relays put ahead of the others.

use std::collections::BTreeSet;

use kestrel_lattice::{BlockId, Keyring};
use kestrel_proof::Builder;
use kestrel_sync::{Clock, Timer};

use super::LightWallet;
use crate::query::SHORT_DELIVERY_BYTES;
use crate::{Destination, Relay, Request, Route, Router};

/// The witnessed blocks that have been sent so, and to which gateway.
#[derive(Default)]
pub(super) struct Hurried {
    blocks: BTreeSet<BlockId>,
    gateway: Option<[u8; 4]>,
}

impl LightWallet {
    pub(super) fn hurry_witnessed_blocks(&mut self, clock: &Clock, router: &Router, relay: &mut Relay) {
        let Some(gateway) = router.route().and_then(Route::gateway) else { return };
        if self.hurried.gateway.replace(gateway) != Some(gateway) {
            self.hurried.blocks.clear();
        }
        let Some((.., asked_at)) = self.queries.unanswered_by(Destination::Ledger) else { return };
        let is_late = |id: &BlockId| {
            let may_be_lacked = self.watches.get(id).is_some_and(|watch| !watch.is_at_gateway);
            may_be_lacked && self.is_witnessed_for_absent_owner(id) && !self.hurried.blocks.contains(id)
        };
        let late = Vec::from_iter(self.holdings.witnessed().copied().filter(is_late));
        if late.is_empty() || relay.is_delivering() || !clock.expired(Timer::PromptAnswer, asked_at) {
            return;
        }

        self.hurried.blocks.retain(|id| self.holdings.is_witnessed(id));
        let mut builder = Builder::new(&self.holdings.held, SHORT_DELIVERY_BYTES);
        for id in late {
            let is_first = builder.bytes() == 0;
            // A chain that does not fit even by itself is left to the wallet's own query.
            if builder.whole(usize::MAX, |builder| builder.add_chain(&id)).is_ok() || is_first {
                self.hurried.blocks.insert(id);
            }
        }
        let evidence = builder.finish_message().for_full_node();
        if !evidence.is_empty() {
            let query = self.sign_query(Request::Check { blocks: Vec::new(), payees: Vec::new() }, evidence);
            relay.deliver(clock, self.holdings.held.network(), query);
        }
    }
}
