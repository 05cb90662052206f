//! How the agency's orders to close accounts reach the ledger.
//!
//! The agency's node keeps each order on its disk, and gives it to every ledger process that it links to until the `close` is
//! anchored. So a ledger that was restored, or has a new key, gets it again. A `close` carries its order, so any gateway does the
//! same for a closing that a new ledger key has voided.

use std::collections::BTreeMap;

use kestrel_lattice::{Address, BlockStore, ClosingOrder, Lattice, Unclosable};
use kestrel_store::{Disk, Error, RecordLog};
use kestrel_sync::Peer;

use crate::any_role::AnyRole;
use crate::message::closing::{ClosingMessage, MOST_A_MESSAGE};
use crate::{Context, Device, Message, Offence};

const FILE: &str = "closing-orders.log";
/// An order lapses after so many checkpoints, which is a week for a busy ledger.
const VALID_CHECKPOINTS: u64 = 7 * 24 * 3600;

/// How far one of the agency's orders has got.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum ClosingState {
    /// The `close` is anchored.
    Closed,
    /// The ledger has the order, and should carry it out within seconds.
    Sent,
    /// The order goes when this node next has a link to the ledger.
    NoUplink,
    /// The ledger has the order, and has closed as many accounts in the last day as it may.
    OverQuota,
    /// The order has lapsed, or its heir has been closed. It must be given again.
    Lapsed,
}

impl ClosingState {
    /// Its name over HTTP.
    pub fn name(self) -> &'static str {
        match self {
            Self::Closed => "closed",
            Self::Sent => "sent",
            Self::NoUplink => "no-uplink",
            Self::OverQuota => "over-quota",
            Self::Lapsed => "lapsed",
        }
    }
}

/// Why the agency's node signed no order.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum ClosingRefusal {
    /// This is not the agency's full node, or the account is the agency's own.
    #[error("only the agency closes accounts, and never its own")]
    NotAllowed,
    /// The ledger would not carry it out.
    #[error(transparent)]
    Unclosable(#[from] Unclosable),
    /// The order could not be made durable.
    #[error("this device's storage is full; nothing was ordered")]
    StorageFull,
}

#[derive(Default)]
pub(crate) struct ClosingOrders {
    /// On the agency's node, the latest order for each account. On the ledger, those that its settlement has yet to take.
    orders: BTreeMap<Address, ClosingOrder>,
    /// On a gateway, its links to the ledger. On the ledger, the links that have brought orders.
    links: BTreeMap<Peer, Link>,
}

#[derive(Default)]
struct Link {
    /// The lattice's count of resets when the orders were sent.
    sent_at_reset: Option<u32>,
    /// What the ledger has last said on it.
    is_over_quota: bool,
}

impl ClosingOrders {
    pub fn open(disk: &mut impl Disk) -> Result<Self, Error> {
        let orders = RecordLog::read::<(Address, ClosingOrder)>(disk, FILE)?.sound.into_iter().collect();
        Ok(Self { orders, links: BTreeMap::new() })
    }

    pub fn receive<D: Disk>(&mut self, role: &AnyRole<D>, peer: Peer, message: ClosingMessage) -> Result<(), Offence> {
        let AnyRole::Full(full) = role else { return Ok(()) };
        match (message, full.settlement().is_some()) {
            (ClosingMessage::Orders(orders), true) => {
                self.links.entry(peer).or_default();
                for (account, order) in orders.into_iter().filter(|(account, _)| !full.lattice.is_closed(account)) {
                    if !order.closes(role.network(), &account) {
                        return Err(Offence::ClosingOrder);
                    }
                    if self.orders.get(&account).is_none_or(|held| held.last_checkpoint < order.last_checkpoint) {
                        self.orders.insert(account, order);
                    }
                }
            }
            (ClosingMessage::OverQuota(is_over_quota), false) => {
                self.links.entry(peer).and_modify(|link| link.is_over_quota = is_over_quota);
            }
            _ => {}
        }
        Ok(())
    }

    pub fn poll<D: Disk>(&mut self, role: &AnyRole<D>, cx: &mut Context<D>) {
        let AnyRole::Full(full) = role else { return };
        self.links.retain(|peer, _| cx.neighbours.contains_key(peer));
        if let Some(report) = full.settlement() {
            for (peer, link) in self.links.iter_mut().filter(|(_, link)| link.is_over_quota != report.is_over_quota) {
                link.is_over_quota = report.is_over_quota;
                cx.send(*peer, Message::Closing(ClosingMessage::OverQuota(report.is_over_quota)));
            }
            return;
        }
        let reset = Some(full.lattice.verdict_resets());
        let uplinks =
            cx.neighbours.iter().filter(|(peer, it)| it.key == *role.network().ledger() && !peer.is_circuit());
        for peer in Vec::from_iter(uplinks.map(|(peer, _)| *peer)) {
            let link = self.links.entry(peer).or_default();
            if link.sent_at_reset == reset {
                continue;
            }
            link.sent_at_reset = reset;
            for orders in self.unfulfilled(&full.lattice).chunks(MOST_A_MESSAGE) {
                cx.send(peer, Message::Closing(ClosingMessage::Orders(orders.to_vec())));
            }
        }
    }

    fn unfulfilled(&self, lattice: &Lattice<impl BlockStore>) -> Vec<(Address, ClosingOrder)> {
        let own = self.orders.iter().filter(|(account, _)| !lattice.is_closed(account));
        own.map(|(account, order)| (*account, *order)).chain(lattice.closings_to_repeat()).collect()
    }

    fn give<D: Disk>(
        &mut self,
        lattice: &Lattice<impl BlockStore>,
        cx: &mut Context<D>,
        account: Address,
        heir: Address,
    ) -> Result<(), ClosingRefusal> {
        let earlier = self.orders.get(&account);
        if earlier.is_some_and(|order| order.heir == heir && lattice.check_closing(&account, order).is_ok()) {
            return Ok(());
        }
        let after_earlier = earlier.map_or(0, |order| order.last_checkpoint + 1);
        let last_checkpoint = after_earlier.max(lattice.last_checkpoint().0 + VALID_CHECKPOINTS);
        let order = ClosingOrder::sign(lattice.network(), &cx.identity.key, account, heir, last_checkpoint);
        if !order.closes(lattice.network(), &account) && account != heir {
            return Err(ClosingRefusal::NotAllowed);
        }
        let are_enrolled = lattice.enrolled(&account).is_some() && lattice.enrolled(&heir).is_some();
        match lattice.check_closing(&account, &order) {
            Err(Unclosable::NotEnrolled) if are_enrolled => {}
            checked => _ = checked?,
        }

        let opened = RecordLog::open::<(Address, ClosingOrder)>(&mut cx.disk, FILE.into());
        let (mut file, _) = opened.map_err(|_| ClosingRefusal::StorageFull)?;
        file.append(&[(account, order)]).map_err(|_| ClosingRefusal::StorageFull)?;
        cx.note_sync(file.sync());
        self.orders.insert(account, order);
        for peer in self.links.keys() {
            cx.send(*peer, Message::Closing(ClosingMessage::Orders(vec![(account, order)])));
        }
        Ok(())
    }

    fn state(&self, lattice: &Lattice<impl BlockStore>, account: &Address) -> Option<(Address, ClosingState)> {
        if let Some(heir) = lattice.account(account).and_then(|account| lattice.heir(account)) {
            return Some((lattice.address(heir), ClosingState::Closed));
        }
        let order = self.orders.get(account)?;
        let state = match lattice.check_closing(account, order) {
            Err(Unclosable::Lapsed | Unclosable::BadHeir) => ClosingState::Lapsed,
            _ if self.links.is_empty() => ClosingState::NoUplink,
            _ if self.links.values().any(|link| link.is_over_quota) => ClosingState::OverQuota,
            _ => ClosingState::Sent,
        };
        Some((order.heir, state))
    }
}

impl<D: Disk> Device<D> {
    /// Signs an order to close an account, makes it durable, and sends it to the ledger. This device must be the agency's.
    /// An order that names another heir replaces an earlier one, unless the ledger has carried that out.
    pub fn order_closing(&mut self, account: Address, heir: Address) -> Result<(), ClosingRefusal> {
        let AnyRole::Full(full) = &self.role else { return Err(ClosingRefusal::NotAllowed) };
        if self.closing(&account) == Some((heir, ClosingState::Closed)) {
            return Ok(());
        }
        self.sleep.has_news = true;
        self.closing_orders.give(&full.lattice, &mut self.cx, account, heir)
    }

    /// On a full node, the heir of an account that is closed or that this node has ordered closed, and how far that has got.
    pub fn closing(&self, account: &Address) -> Option<(Address, ClosingState)> {
        self.closing_orders.state(self.lattice_if_full()?, account)
    }

    /// The accounts that this node has ordered closed.
    pub fn ordered_closings(&self) -> impl Iterator<Item = Address> {
        self.closing_orders.orders.keys().copied()
    }

    /// Each account, with its heir, that this node's own order or a standing says is to be closed, and whose `close` it lacks.
    pub fn unconfirmed_closings(&self) -> impl Iterator<Item = (Address, Address)> {
        let ordered = self.closing_orders.orders.iter().map(|(account, order)| (*account, order.heir));
        let heard = self.standings().iter().filter_map(|it| Some((it.account(), it.finding.order.as_ref()?.heir)));
        ordered.chain(heard).filter(|(account, _)| !self.lattice_if_full().is_some_and(|it| it.is_closed(account)))
    }

    /// On the ledger, the orders that have come since the last call. The agency has signed each.
    pub fn take_closing_orders(&mut self) -> BTreeMap<Address, ClosingOrder> {
        std::mem::take(&mut self.closing_orders.orders)
    }
}
