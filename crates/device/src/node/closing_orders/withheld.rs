//! An order may wait for days, for the ledger or for its quota, and the reason for it can end meanwhile.
//!
//! Invariant: the agency's node keeps an order in force at the ledger only while it would give that order now. It withholds one whose
//! money would end at a phone that is reported lost, a recall of such a phone, and a recall from before the end of cashing out.
//! The ledger records that, so it outlasts a restart of either. The order is given again as soon as the reason has ended.

use std::collections::BTreeSet;

use kestrel_lattice::debts::MOST_HEIRS;
use kestrel_lattice::{Address, BlockStore, ClosingInstruction, Lattice, Unclosable};
use kestrel_store::Disk;
use kestrel_sync::Peer;

use super::{ClosingOrders, send_orders};
use crate::message::closing::{ClosingMessage, MOST_A_MESSAGE};
use crate::node::any_role::AnyRole;
use crate::{Context, Message, Node};

#[derive(Default)]
pub(super) struct Withheld {
    pub accounts: BTreeSet<Address>,
    /// None until the agency's wallet has its whole chain, which may have reports that this disk has lost.
    reported_lost: Option<BTreeSet<Address>>,
    /// The last checkpoint and the end of cashing out when `accounts` was worked out. None if that is to be done again.
    reviewed_at: Option<(u64, Option<u32>)>,
}

impl Withheld {
    /// Call it when an account has a new order.
    pub fn forget(&mut self, account: &Address) {
        self.accounts.remove(account);
        self.reviewed_at = None;
    }
}

impl ClosingOrders {
    fn open_orders<'a>(&'a self, lattice: &Lattice<impl BlockStore>) -> impl Iterator<Item = &'a ClosingInstruction> {
        self.orders.values().filter(|order| !lattice.is_closed(&order.account))
    }

    /// A lost heir that is to be closed too does no harm, since the ledger closes both or neither.
    fn ends_at_lost_phone(
        &self,
        lattice: &Lattice<impl BlockStore>,
        lost: &BTreeSet<Address>,
        order: &ClosingInstruction,
    ) -> bool {
        let mut heir = order.order.heir;
        for _ in 0..MOST_HEIRS {
            let next = self.orders.get(&heir).filter(|next| {
                let checked = lattice.check_closing(&heir, &next.order);
                !next.is_recall() && matches!(checked, Ok(_) | Err(Unclosable::NotEnrolled))
            });
            let Some(next) = next else { break };
            heir = next.order.heir;
        }
        heir != lattice.network().agency_address() && lost.contains(&heir)
    }

    /// Sends what the ledger has yet to hear on this link. On a new one, that is every open order.
    pub(super) fn tell_ledger<D>(&mut self, lattice: &Lattice<impl BlockStore>, cx: &mut Context<D>, peer: Peer) {
        let (Some(_), Some(link)) = (&self.withheld.reported_lost, self.links.get_mut(&peer)) else { return };
        let withheld = &self.withheld.accounts;
        if link.withheld.as_ref() == Some(withheld) && link.untold.is_empty() {
            return;
        }
        let (told, untold) = (link.withheld.replace(withheld.clone()), std::mem::take(&mut link.untold));
        let is_news = |order: &&ClosingInstruction| {
            let is_withheld = withheld.contains(&order.account);
            untold.contains(&order.account)
                || told.as_ref().is_none_or(|told| told.contains(&order.account) != is_withheld)
        };
        let (to_withhold, to_give): (Vec<ClosingInstruction>, Vec<_>) =
            self.open_orders(lattice).filter(is_news).partition(|order| withheld.contains(&order.account));
        if told.is_none() || !to_withhold.is_empty() {
            for start in (0..=to_withhold.len()).step_by(MOST_A_MESSAGE) {
                let part = to_withhold[start..].iter().take(MOST_A_MESSAGE).copied().collect();
                cx.send(peer, Message::Closing(ClosingMessage::Withheld(part)));
            }
        }
        self.links.entry(peer).or_default().given.extend(to_give.iter().map(|order| order.account));
        send_orders(lattice, cx, peer, to_give);
    }

    /// Whether the ledger may carry an order out whatever this node now says. A recall is in force only on a link that it was given on.
    pub(super) fn may_be_in_force(&self, order: &ClosingInstruction) -> bool {
        if self.links.is_empty() {
            return !order.is_recall();
        }
        let mut links = self.links.values().filter(|link| !order.is_recall() || link.given.contains(&order.account));
        links.any(|link| link.held.get(&order.account).is_some_and(|held| held.is_confirmed))
    }
}

impl<D: Disk> Node<D> {
    /// Whether this node has ever had an order. Only then must it be told of lost phones.
    pub(crate) fn has_closing_orders(&self) -> bool {
        !self.closing_orders.orders.is_empty()
    }

    pub(crate) fn set_reported_lost(&mut self, phones: BTreeSet<Address>) {
        let withheld = &mut self.closing_orders.withheld;
        if withheld.reported_lost.as_ref() != Some(&phones) {
            (withheld.reported_lost, withheld.reviewed_at) = (Some(phones), None);
        }
    }

    /// On the agency's node, works out which orders to withhold, if that may have changed.
    pub(super) fn review_closing_orders(&mut self) {
        let (AnyRole::Full(full), orders) = (&self.role, &self.closing_orders) else { return };
        let Some(lost) = &orders.withheld.reported_lost else { return };
        let (lattice, cashing_out_ends) = (&full.lattice, self.end_of_cashing_out());
        let reviewed_at = Some((lattice.last_checkpoint().0, cashing_out_ends));
        if orders.withheld.reviewed_at == reviewed_at {
            return;
        }
        let is_withheld = |order: &&ClosingInstruction| {
            order.is_early_recall(cashing_out_ends)
                || order.is_recall() && lost.contains(&order.account)
                || orders.ends_at_lost_phone(lattice, lost, order)
        };
        let accounts = orders.open_orders(lattice).filter(is_withheld).map(|order| order.account).collect();
        let withheld = &mut self.closing_orders.withheld;
        (withheld.accounts, withheld.reviewed_at) = (accounts, reviewed_at);
    }

    /// On the ledger, whether the agency's node is linked, and has said which of its orders it withholds.
    pub fn knows_withheld_orders(&self) -> bool {
        self.closing_orders.links.values().any(|link| link.has_withheld_list)
    }
}
