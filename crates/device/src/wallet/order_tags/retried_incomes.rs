//! Lost payments to the owner that were retried.
//!
//! A payee who is a payment's witness gets the secret of its order, and any other witness a seal. From the secret she works out
//! the seal that a retry would have, and asks her neighbourhood for it by name. Nobody but the payer can have made it.
//! If it comes, she discharges the loser herself, unless the payer has. Either way she does not serve that order again.

use std::collections::{BTreeMap, BTreeSet};

use kestrel_lattice::{BlockId, Discharge};
use kestrel_store::Disk;
use kestrel_sync::{Peer, Timer};
use kestrel_wallet::order_tag::{OrderTag, ShortHash};

use super::{RELAYS, links};
use crate::{Context, Message, TagMessage, Wallet};

/// So many pairs of a loser and a winner are compared in one review, since a cheat can make any number.
const MOST_PAIRS: usize = TagMessage::MOST_TAGS;

/// A loser, and a winner that may be its retry.
#[derive(Clone, Copy)]
pub(crate) struct PossibleRetry {
    pub loser: BlockId,
    pub winner: BlockId,
    /// Not once the payer has settled any loser at that price, since her own count may have used this winner for another.
    pub may_discharge: bool,
}

#[derive(Default)]
pub(super) struct SealSearch {
    /// Those of the last review.
    pub pairs: Vec<PossibleRetry>,
    /// Those that the tags prove, by loser.
    retried: BTreeMap<BlockId, PossibleRetry>,
    wanted: Vec<OrderTag>,
    asked: BTreeSet<Peer>,
}

impl SealSearch {
    pub fn wants(&self, tag: &OrderTag) -> bool {
        self.wanted.contains(tag)
    }
}

impl<D: Disk> Wallet<D> {
    /// Of these losers, each with a winner that may be its retry, has the owner discharge those that the tags show to be retried.
    /// The other seals are sought.
    pub(crate) fn discharge_retried_incomes(&mut self, cx: &mut Context<D>, mut pairs: Vec<PossibleRetry>) {
        pairs.sort_by_key(|pair| !pair.may_discharge);
        pairs.truncate(MOST_PAIRS);
        let (book, mut wanted) = (&self.order_tags.book, Vec::new());
        let (mut retried, mut retries) = (BTreeMap::new(), BTreeSet::new());
        for &pair @ PossibleRetry { loser, winner, .. } in &pairs {
            let seal_by = |send| book.secret_of(send)?.seal_of_retry(&winner);
            let Some(seal) = seal_by(&loser) else { continue };
            if seal_by(&winner) == Some(seal) || book.tags().any(|tag| *tag == seal) {
                if !retried.contains_key(&loser) && retries.insert(winner) {
                    retried.insert(loser, pair);
                }
            } else if book.secret_of(&winner).is_none() {
                wanted.push((loser, seal));
            }
        }
        wanted.retain(|(loser, _)| !retried.contains_key(loser));
        let wanted = Vec::from_iter(wanted.into_iter().map(|(_, seal)| seal));
        let seals = &mut self.order_tags.seals;
        (seals.pairs, seals.retried) = (pairs, retried);
        if wanted != seals.wanted {
            (seals.wanted, seals.asked, cx.has_news) = (wanted, BTreeSet::new(), true);
        }
        if let Some(account) = &mut self.account {
            let undischarged = seals.retried.values().filter(|pair| pair.may_discharge);
            let discharges = undischarged.map(|pair| Discharge { loser: pair.loser, retry: pair.winner.seq });
            cx.has_news |= account.owner.note_retried_incomes(discharges.collect());
        }
    }

    /// The loser of which the tags show this winner to be the retry.
    pub(crate) fn sealed_loser_of(&self, winner: &BlockId) -> Option<BlockId> {
        self.order_tags.seals.retried.values().find(|pair| pair.winner == *winner).map(|pair| pair.loser)
    }

    pub(crate) fn has_order_secret(&self, send: &BlockId) -> bool {
        self.order_tags.book.secret_of(send).is_some()
    }

    /// Asks each link once. Nothing is flooded, since the payer's discharge ends the loss too.
    pub(super) fn search_for_seals(&mut self, cx: &mut Context<D>) {
        let seals = &mut self.order_tags.seals;
        if seals.wanted.is_empty() {
            return;
        }
        let mut due = links(cx);
        due.retain(|peer| cx.clock.expired(Timer::SealSearch, cx.neighbours[peer].linked_at));
        let asked = std::mem::replace(&mut seals.asked, due);
        if seals.asked.is_subset(&asked) {
            return;
        }
        let mut search = ShortHash([0; 8]);
        cx.challenges.fill(&mut search.0);
        for peer in seals.asked.difference(&asked) {
            let sends = seals.wanted.iter().map(|seal| seal.send).collect();
            cx.send(*peer, Message::Tags(TagMessage::Search { search, relays_left: RELAYS[0], sends }));
        }
        self.order_tags.remember(search, None);
    }
}
