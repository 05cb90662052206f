//! What a full disk has no room for is still shown: a rival of a payment, a failed check, the notice, a standing or a waiver.
//! A restart must not take that back in silence.
//!
//! So an empty file, which takes no room, exists for as long as any such news is only in memory. After a start that finds it,
//! no provisional payment is accepted and nothing is repaid unasked. Nor does a kiosk pass any. That ends once the ledger has been
//! in reach for long enough to bring the news again, or when the owner overrules. The payments that she had before that start
//! then stay in doubt until they are final, since the news may have been of any of them.

use std::io;
use std::time::Duration;

use kestrel_light::Destination;
use kestrel_store::{Disk, File};
use kestrel_sync::Timer;
use kestrel_wallet::advice::Warnings;
use kestrel_wallet::{Arrived, Owner};

use crate::{Context, Node, Wallet};

const MARKER: &str = "news.unsaved";

pub(crate) enum News {
    /// The disk has all that the owner may have been shown.
    Saved,
    /// The marker exists, and this run still has the news.
    Unsaved,
    /// The marker is from an earlier run.
    Lost {
        connected_since: Option<Duration>,
        /// The number of this run's first arrival, once the wallet log has been read.
        first_new: Option<u64>,
    },
}

impl News {
    pub fn read(disk: &impl Disk) -> io::Result<Self> {
        if !disk.names()?.iter().any(|name| name == MARKER) {
            return Ok(Self::Saved);
        }
        tracing::warn!("the disk was full when the last run ended, so provisional payments are risky for now");
        Ok(Self::Lost { connected_since: None, first_new: None })
    }

    pub fn is_lost(&self) -> bool {
        matches!(self, Self::Lost { .. })
    }
}

impl<D: Disk> Wallet<D> {
    /// Whether damage or a full disk may have taken what spoke against payments. None that is provisional is accepted then.
    pub fn has_lost_warnings(&self, node: &Node<D>) -> bool {
        self.news.is_lost() || node.has_lost_disputes()
    }

    /// The owner goes on without those.
    pub(crate) fn overrule_lost_warnings(&mut self, node: &mut Node<D>, cx: &mut Context<D>) -> io::Result<()> {
        if !self.keep_all(node, cx) {
            return Err(io::ErrorKind::StorageFull.into());
        }
        if !node.add_warnings(cx, self.doubts_of_earlier_payments(node)) {
            return Err(io::ErrorKind::StorageFull.into());
        }
        tracing::warn!("the owner has overruled the wait for the warnings that were lost");
        cx.has_news = true;
        if self.news.is_lost() {
            self.news = News::Unsaved;
            self.remove_news_marker(node, cx);
        }
        match node.role.full_mut() {
            Some(full) => full.overrule_lost_disputes(cx),
            None => Ok(()),
        }
    }

    fn doubts_of_earlier_payments(&self, node: &Node<D>) -> Warnings {
        let (News::Lost { first_new, .. }, Some(owner)) = (&self.news, self.owner()) else {
            return Warnings::default();
        };
        let view = node.role.view();
        // The full disk may have had room for a payment, and none for its arrival.
        let is_earlier = |arrived: Arrived| arrived.was_catching_up || first_new.is_none_or(|new| arrived.number < new);
        let earlier = owner.arrivals_from(0).filter(|send| owner.arrived(send).is_some_and(is_earlier));
        let provisional = earlier.filter(|send| view.payment(send).is_some_and(|it| !it.judgement.is_final));
        Warnings { unanswered: provisional.copied().collect(), ..Warnings::default() }
    }

    fn has_unsaved_news(&self, node: &Node<D>, cx: &Context<D>) -> bool {
        let Some(owner) = self.owner() else { return false };
        cx.storage_full
            || node.notices.is_unsaved()
            || node.standings.has_unsaved()
            || !owner.unlogged_for_advice().is_empty()
    }

    /// Call it before any client is answered, but only once a write has been refused or all have been tried.
    /// News that merely waits for its turn must leave no marker, or a kill would be taken for a full disk.
    pub(crate) fn mark_unsaved_news(&mut self, node: &Node<D>, cx: &mut Context<D>) {
        if matches!(self.news, News::Saved)
            && cx.failure.is_none()
            && self.has_unsaved_news(node, cx)
            && let Ok(mut marker) = cx.disk.open(MARKER)
        {
            cx.note_sync(marker.sync());
            self.news = News::Unsaved;
        }
    }

    pub(crate) fn poll_unsaved_news(&mut self, node: &mut Node<D>, cx: &mut Context<D>) {
        if let Some(full) = node.role.full_mut() {
            full.set_lost_warnings(self.news.is_lost());
        }
        if matches!(self.news, News::Saved) {
            return;
        }
        let next_arrival = self.owner().map(Owner::next_arrival);
        let is_connected =
            cx.transport.best_node_in_reach() == Some(Destination::Ledger) && self.has_compared(node, cx);
        if let News::Lost { connected_since, first_new } = &mut self.news {
            *first_new = first_new.or(next_arrival);
            *connected_since = if is_connected { connected_since.or(Some(cx.clock.now())) } else { None };
            if !connected_since.is_some_and(|since| cx.clock.expired(Timer::LongestCheck, since)) {
                return;
            }
            self.news = News::Unsaved;
        }
        self.remove_news_marker(node, cx);
    }

    /// It stays unless all the news is durable.
    fn remove_news_marker(&mut self, node: &mut Node<D>, cx: &mut Context<D>) {
        if !self.has_unsaved_news(node, cx) && self.keep_all(node, cx) {
            cx.disk.remove(MARKER);
            self.news = News::Saved;
        }
    }
}
