//! Keeping the tags of the payments that an owner claimed once they were rejected.
//!
//! After a lost disk she cannot know which to ask for. They are few, so the two ends of a new link send each other the latest
//! that they hold of either owner.

use std::collections::BTreeSet;

use kestrel_store::Disk;
use kestrel_wallet::order_tag::OrderTag;

use crate::{Context, Message, Node, TagMessage, Wallet};

impl<D: Disk> Wallet<D> {
    /// Keeps the owner's new tags, and tells the links that have not been told.
    pub(super) fn exchange_recoveries(&mut self, node: &Node<D>, cx: &mut Context<D>) {
        let new = self.account.as_mut().map(|account| account.owner.take_recovery_tags()).unwrap_or_default();
        let peers = cx.neighbours.keys().filter(|peer| !peer.is_circuit());
        if new.is_empty() && self.order_tags.told.as_ref().is_some_and(|told| told.iter().eq(peers.clone())) {
            return;
        }
        let links = BTreeSet::from_iter(peers.copied());
        self.keep_own_recoveries(node, cx, &new);
        let tags = &mut self.order_tags;
        let told = tags.told.replace(links.clone()).unwrap_or_default();
        for peer in links {
            let latest = |account| Vec::from_iter(tags.book.recoveries_of(&account).take(TagMessage::MOST_TAGS));
            let lists = if told.contains(&peer) {
                vec![new.clone()]
            } else {
                vec![latest(cx.identity.address()), latest(cx.address_of(peer))]
            };
            for list in lists.into_iter().filter(|list| !list.is_empty()) {
                cx.send(peer, Message::Tags(TagMessage::Keep(list)));
            }
        }
    }

    /// Stores tags that the owner has made, and reminds her of all that are stored.
    pub(super) fn keep_own_recoveries(&mut self, node: &Node<D>, cx: &mut Context<D>, hers: &[OrderTag]) {
        let (book, address) = (&mut self.order_tags.book, cx.identity.address());
        let kept = book.keep(&mut cx.disk, &address, hers);
        cx.note_sync(kept);
        if let Some(account) = &mut self.account {
            book.recoveries_of(&address).for_each(|tag| account.owner.recall_recovery(&*node.role.view(), &tag));
        }
    }
}
