//! The ledger relays the agency's queries to its kiosks, and their answers back. It neither reads nor stores them.
//!
//! Invariant: a gateway gets one bounded dispatch to the agency for each that the agency has sent it, so no enrolled key can fill the
//! agency's uplink. A dispatch may be lost, and its ends check each other's signatures.

use std::collections::BTreeMap;

use kestrel_lattice::Address;
use kestrel_store::Disk;
use kestrel_sync::Peer;
use serde::{Deserialize, Serialize};

use crate::{Device, Message};

/// In bytes. A longer one is dropped.
pub const LONGEST_DISPATCH: usize = 64 << 10;
/// So many may wait for the console. More are dropped.
const MOST_UNREAD: usize = 256;
/// A gateway cannot save up more answers than this.
const MOST_UNANSWERED: u8 = 4;

/// One query of the agency's, or one answer of a kiosk's.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Dispatch {
    /// The gateway that it is for, or from.
    pub kiosk: Address,
    /// What the books have written.
    pub bytes: Vec<u8>,
}

#[derive(Default)]
pub(crate) struct Dispatches {
    unread: Vec<Dispatch>,
    /// On the ledger, how many queries each gateway has yet to answer.
    unanswered: BTreeMap<Address, u8>,
}

impl<D: Disk> Device<D> {
    /// Gives a dispatch to each ledger process that this node is linked to. Returns false if there is none.
    pub fn send_dispatch(&mut self, dispatch: &Dispatch) -> bool {
        self.cx.has_news = true;
        self.send_dispatch_to(self.network().ledger().address(), dispatch)
    }

    /// Those that have come since the last call.
    pub fn take_dispatches(&mut self) -> Vec<Dispatch> {
        std::mem::take(&mut self.dispatches.unread)
    }

    pub(crate) fn hear_dispatch(&mut self, peer: Peer, dispatch: Dispatch) {
        if dispatch.bytes.len() > LONGEST_DISPATCH {
            return;
        }
        let (ledger, agency) = (self.network().ledger().address(), self.network().agency_address());
        let sender = self.cx.address_of(peer);
        if self.cx.identity.address() != ledger {
            if sender == ledger && self.dispatches.unread.len() < MOST_UNREAD {
                self.dispatches.unread.push(dispatch);
            }
        } else if sender == agency {
            if self.send_dispatch_to(dispatch.kiosk, &dispatch) {
                let unanswered = self.dispatches.unanswered.entry(dispatch.kiosk).or_default();
                *unanswered = MOST_UNANSWERED.min(*unanswered + 1);
            }
        } else if sender == dispatch.kiosk
            && let Some(unanswered @ 1..) = self.dispatches.unanswered.get_mut(&sender)
        {
            *unanswered -= 1;
            self.send_dispatch_to(agency, &dispatch);
        }
    }

    /// A dead link lingers for some seconds beside the new one, so it goes on each.
    fn send_dispatch_to(&mut self, address: Address, dispatch: &Dispatch) -> bool {
        let links = self.cx.neighbours.iter().filter(|(peer, it)| it.address == address && !peer.is_circuit());
        let messages = Vec::from_iter(links.map(|(peer, _)| (*peer, Message::Dispatch(dispatch.clone()))));
        let is_linked = !messages.is_empty();
        self.cx.send_all(messages);
        is_linked
    }
}
