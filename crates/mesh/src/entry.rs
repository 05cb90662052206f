//! One open ask at one device, and what each link is due of it.
//!
//! **Invariant.** What a link is due follows from the entry alone, and from no clock. So a relay cannot punish lateness or
//! copy an ask on its own initiative, and it tells a neighbour nothing twice.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use crate::planted::Bug;
use crate::search::{Search, WIDEST_ROUND};
use crate::wire::Label;
use crate::{Answer, Ask, Asker, Digest, Kind, LinkId, Tier};

/// Whether an ask can be a replay of an old one. Stale asks are not dropped, since a calendar may be wrong. They have slots,
/// queues and budgets of their own, so that they hold up no fresh one.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Age {
    Fresh,
    Stale,
}

/// A device keeps one ask in each.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Slot {
    pub asker: Asker,
    pub kind: Kind,
    pub age: Age,
}

pub(crate) struct Entry {
    pub ask: Arc<Ask>,
    pub subject: Digest,
    /// How many links it had crossed when it came.
    pub links: u8,
    pub search: Search,
    /// Whether its asker's budget has paid for copies from here.
    pub may_spread: bool,
    /// Whether this device's wallet wants it answered.
    pub is_own: bool,
    /// Whether this device's server has been given it.
    pub is_served: bool,
    /// The kind of node that it goes towards from here. It is better than the ask needs if this device has passed it on.
    pub towards: Tier,
    pub is_passed_on: bool,
    pub came_from: Option<LinkId>,
    pub came_at: Duration,
    /// When its asker last began a round, by the most hopeful neighbour's word.
    pub renewed_at: Duration,
    /// Since when nobody has wanted it.
    pub unwanted_at: Option<Duration>,
    pub next_hops: [Option<LinkId>; 2],
    /// The neighbours that have asked this device.
    pub inbound: BTreeMap<LinkId, Inbound>,
    /// The neighbours that this device has asked.
    pub outbound: BTreeMap<LinkId, Outbound>,
    pub reply: Option<Reply>,
}

pub(crate) struct Inbound {
    pub label: Label,
    /// How many of the reply's last answers it has yet to get.
    pub owed: usize,
}

pub(crate) struct Outbound {
    /// None if the neighbour has closed it. It is then asked again in the asker's next round.
    pub label: Option<Label>,
    pub told: Search,
    /// Whether it takes a place in the link's window of unanswered asks.
    pub is_in_window: bool,
}

/// The latest answer, and those that it adds to.
pub(crate) struct Reply {
    /// None if this device's server gave it.
    pub from: Option<LinkId>,
    pub at: Duration,
    pub digest: Digest,
    /// The hash of its signer.
    pub signer: Digest,
    /// How many answers it has.
    pub count: usize,
    /// The last of those, in order. The earlier ones have been dropped to save memory.
    pub answers: Vec<Arc<Answer>>,
    /// Whether this or an earlier one was a full answer. Later ones then count only if they come the same way.
    pub is_settled: bool,
    /// Whether no later one can come.
    pub is_last: bool,
}

impl Entry {
    pub fn new(now: Duration, ask: Ask, subject: Digest, links: u8, came_from: Option<LinkId>) -> Self {
        Self {
            search: Search::unwidened(&ask),
            towards: ask.question.needs,
            is_passed_on: false,
            ask: Arc::new(ask),
            subject,
            links,
            may_spread: came_from.is_none(),
            is_own: came_from.is_none(),
            is_served: false,
            came_from,
            came_at: now,
            renewed_at: Duration::ZERO,
            unwanted_at: None,
            next_hops: [None; 2],
            inbound: BTreeMap::new(),
            outbound: BTreeMap::new(),
            reply: None,
        }
    }

    pub fn is_wanted(&self) -> bool {
        self.is_own || !self.inbound.is_empty()
    }

    pub fn is_settled(&self) -> bool {
        self.reply.as_ref().is_some_and(|reply| reply.is_settled)
    }

    /// An answered head stays open when its way to the node is lost, or everybody behind that place would ask the ledger again.
    /// A watch tells its asker of a later block too.
    pub fn outlives_its_path(&self) -> bool {
        self.ask.question.kind == Kind::Head && self.is_settled()
    }

    pub fn is_delivered(&self) -> bool {
        self.inbound.values().all(|inbound| inbound.owed == 0)
    }

    /// Whether its reply came by this link, or for None from this device's server.
    pub fn is_answered_by(&self, source: Option<LinkId>) -> bool {
        self.reply.as_ref().is_some_and(|reply| reply.from == source)
    }

    /// Whether it still looks for a node. One that holds it is enough, until the asker insists.
    pub fn is_searching(&self) -> bool {
        let is_held = self.is_served || self.reply.is_some();
        self.is_wanted() && !self.is_settled() && (!is_held || self.search.insists())
    }

    /// Whether an answer from this source would change anything, and so is worth a signature check.
    pub fn is_news(&self, source: Option<LinkId>, answer: &Answer) -> bool {
        let earlier = self.reply.as_ref().filter(|reply| reply.is_settled).map_or(0, |reply| reply.count);
        if answer.follows > 0 && (usize::from(answer.follows) != earlier || answer.is_held) {
            return false;
        }
        match &self.reply {
            None => !(answer.is_held && self.search.insists()),
            Some(reply) if reply.is_settled => {
                reply.from == source && !reply.is_last && reply.digest != answer.digest()
            }
            Some(_) => !answer.is_held,
        }
    }

    /// The search as a neighbour is told of it.
    pub fn onward(&self) -> Search {
        let step = if Bug::KeepsRadius.is_planted() { 0 } else { 1 };
        Search { radius: if self.may_spread { self.search.radius.saturating_sub(step) } else { 0 }, ..self.search }
    }

    /// Whether a link is due the ask, or its renewal, as a next hop.
    pub fn is_due_directly(&self, link: LinkId) -> bool {
        self.is_searching() && self.next_hops.contains(&Some(link)) && self.lacks_round(link)
    }

    /// Whether a link is due a copy, or more radius for the one that it has.
    pub fn is_due_a_copy(&self, link: LinkId) -> bool {
        if !self.is_searching() || !self.may_spread || self.search.radius == 0 {
            return false;
        }
        match self.outbound.get(&link) {
            Some(sent) if sent.label.is_some() && self.onward().radius > sent.told.radius => true,
            // A neighbour that has asked this device needs no copy, unless it had the ask from a liar who will keep the answer.
            None if self.inbound.contains_key(&link) => self.search.round >= WIDEST_ROUND,
            _ => self.lacks_round(link),
        }
    }

    fn lacks_round(&self, link: LinkId) -> bool {
        let Some(sent) = self.outbound.get(&link) else { return true };
        self.search.round > sent.told.round && (sent.label.is_none() || self.search.insists())
    }
}
