//! How a light wallet finds out what became of a payment to its owner, when its history cannot say.
//!
//! The history is bounded, so it may have forgotten a settled payment that a client asks about. And a payment that she
//! cannot tell from an old one may be too far back in its payer's chain for the blocks up to his leaf to be shown. In both
//! cases her own chain decides. If it has a receive of the send, her leaf says how that ended. If it has none, and her leaf
//! does not list the send, the send has brought her nothing. So the wallet searches her chain, a page at a time from her
//! leaf down. No verdict rests on a node's word, and no look-up is kept on disk.
//!
//! No leaf lists a payment that has brought the owner nothing, so even a whole history lacks one that was settled while she
//! was away. A certified node's statement names those, and the wallet looks them up unasked.
//!
//! While a certified node may be in reach, only an answer denies a payment, however long that takes. Any start may be
//! from an old disk, so neither a cut-off node nor the lack of a route denies one before the ledger has been heard.

use std::collections::BTreeMap;
use std::time::Duration;

use kestrel_lattice::{Amount, BlockId, Body, Keyring, Run};
use kestrel_proof::{Evidence, Judgement, Terms};
use kestrel_sync::{Clock, Timer};
use kestrel_wallet::View;

use super::pages::{Purpose, Reading, Retry, take_run};
use super::queries::Asked;
use super::{Entry, LightWallet};
use crate::relay::kilobytes;
use crate::{Confirmation, Destination, Item, Want};

/// So many payments are looked up at a time. Any other waits for its turn.
const MOST_LOOKUPS: usize = 1024;
/// A report with so much evidence may have had room for only its first want.
const FULL_REPORT_BYTES: usize = 16 << 10;

/// What a device can say of a payment.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Lookup {
    /// How it stands.
    Found(Judgement),
    /// A certified node has no such payment. Or none is in reach, and the device has neither heard of nor forgotten any
    /// that it could be.
    Absent,
    /// A light wallet lacks it, and is asking a full node.
    Pending,
}

#[derive(Default)]
pub(super) struct Lookups {
    sought: BTreeMap<BlockId, Sought>,
    /// When a report last answered a query for any of them.
    answered_at: Duration,
    /// No denial is older than the owner's leaf with this number.
    denied_at_leaf: u64,
}

struct Sought {
    stage: Stage,
    retry: Retry,
    wanted_at: Duration,
    /// Whether a node has said that it holds the send.
    is_held_by_node: bool,
    /// The send's, once a node has shown it.
    terms: Option<Terms>,
    /// Whether its answer has been read. Those make room first, or a client with many would lose each before its turn.
    is_told: bool,
}

/// How far a look-up has come. The amount is the send's.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    /// It needs the send itself, and a node's hint that this is final.
    Send,
    /// It needs the payer's leaf, and the owner's.
    Leaves(Amount),
    /// Those have not decided it, so it waits for the next search.
    Queued(Amount),
    Searching(Amount),
    /// Her chain has this anchored receive of it, or none. The leaves may be needed again.
    Searched(Amount, Option<BlockId>),
    Final(Judgement),
    /// It was no payment to her at this time.
    Absent(Duration),
}

impl Sought {
    fn is_over(&self) -> bool {
        matches!(self.stage, Stage::Final(_) | Stage::Absent(_))
    }

    fn is_searching(&self) -> bool {
        matches!(self.stage, Stage::Searching(_))
    }

    fn enter(&mut self, stage: Stage) {
        if self.stage != stage {
            (self.stage, self.retry) = (stage, Retry::default());
        }
    }
}

impl Lookups {
    /// Begins a look-up, unless it has begun or there is no room. Returns how far it has come.
    fn want(&mut self, clock: &Clock, send: BlockId, first: Stage) -> Stage {
        if self.sought.len() == MOST_LOOKUPS && !self.sought.contains_key(&send) {
            let over = self.sought.iter().filter(|(_, it)| it.is_over());
            let Some((&oldest, _)) = over.min_by_key(|(_, it)| (!it.is_told, it.wanted_at)) else { return first };
            self.sought.remove(&oldest);
        }
        let now = clock.now();
        let sought = self.sought.entry(send).or_insert(Sought {
            stage: first,
            retry: Retry::default(),
            wanted_at: now,
            is_held_by_node: false,
            terms: None,
            is_told: false,
        });
        sought.wanted_at = now;
        if matches!(sought.stage, Stage::Absent(at) if now > at + Timer::IdleQuery.period()) {
            sought.enter(first);
        }
        sought.is_told = sought.is_over();
        sought.stage
    }

    /// Whether a client has lately asked about this payment.
    pub fn has(&self, send: &BlockId) -> bool {
        self.sought.contains_key(send)
    }

    /// Whether a payment that a node holds is still being looked up.
    pub fn is_fetching_any(&self) -> bool {
        self.sought.values().any(|sought| sought.is_held_by_node && !sought.is_over())
    }

    /// Whether this payment has been asked about in vain.
    pub fn is_repeating(&self, send: &BlockId) -> bool {
        self.sought.get(send).is_some_and(|sought| sought.retry.is_repeat())
    }

    /// Whether they have had no query for so long that they may join one about watched blocks. On a slow route some of
    /// those are always due.
    pub fn is_passed_over(&self, clock: &Clock) -> bool {
        clock.now() >= self.answered_at + Timer::LookupTurn.period()
    }
}

impl LightWallet {
    /// What the next query asks for, if it has room for so many wants. A page of her chain takes a whole report.
    pub(super) fn ask_for_lookups(&self, clock: &Clock, room: usize) -> Asked {
        let mut asked = Asked::default();
        for (&send, sought) in &self.lookups.sought {
            let item = match sought.stage {
                Stage::Send => Item::unsigned(send),
                Stage::Leaves(_) | Stage::Searched(..) => Item::Payment(send),
                _ => continue,
            };
            if asked.looked_up.len() < room && clock.reached(sought.retry.due_at) {
                asked.looked_up.push(send);
                asked.wants.push(Want { item, known: None });
            }
        }
        if asked.wants.is_empty() && room > 0 { self.ask_for_pages(clock, Purpose::Search) } else { asked }
    }

    /// How a payment from or to the owner stands. If the history may have lost it, this begins to ask a full node.
    pub fn look_up_payment(&mut self, clock: &Clock, send: BlockId) -> Lookup {
        if let Some(payment) = self.view().payment(&send) {
            return Lookup::Found(payment.judgement);
        }
        if self.payments.memory.lacking().is_some() {
            return Lookup::Pending;
        }
        if send.seq == 0 {
            return Lookup::Absent;
        }
        let is_whole = !self.payments.may_lack(self.held(), &send);
        let is_cut_off = self.reach.claimed.is_none() && !self.reach.is_changing;
        if is_cut_off && is_whole && !self.may_have_heard_of(&send) && !self.may_be_on_old_disk() {
            return Lookup::Absent;
        }
        // A denial is older than a leaf that has come since, and may be about a payment that this hides.
        if self.leaf_hides_payments() && self.lookups.denied_at_leaf != self.own_leaf_number() {
            self.lookups.denied_at_leaf = self.own_leaf_number();
            self.forget_absent_payments();
        }
        match self.lookups.want(clock, send, Stage::Send) {
            // Her leaf is about to list it.
            Stage::Final(judgement) if is_whole && judgement.moved > 0 => Lookup::Pending,
            Stage::Final(judgement) => Lookup::Found(judgement),
            Stage::Absent(_) if !self.watches.incoming.contains(&send) => Lookup::Absent,
            _ => Lookup::Pending,
        }
    }

    /// Whether a payment that a look-up finds may never be listed. If not, the history has only yet to get it back.
    pub fn has_history_overflowed(&self) -> bool {
        self.payments.has_overflowed(&self.config)
    }

    /// Whether a node has named this send, or has told of payments that the wallet has yet to see and that it may be among.
    fn may_have_heard_of(&self, send: &BlockId) -> bool {
        if self.lookups.sought.get(send).is_some_and(|sought| sought.is_held_by_node) {
            return true;
        }
        if send.account == self.me {
            return self.pages.current(Purpose::OwnBranch).is_some();
        }
        self.leaf_hides_payments() || self.watches.incoming.contains(send)
    }

    /// Whether the owner's newest leaf shows only some of her unclaimed payments.
    fn leaf_hides_payments(&self) -> bool {
        self.held().leaves(&self.me).next().is_some_and(|proof| !proof.leaf.unclaimed.is_complete())
    }

    /// Looks up the rejected payments that a node has named, so that the history lists them. A payer can sign any number
    /// of those for free, so each counts against that payer's budget.
    pub(super) fn look_up_rejected(&mut self, clock: &Clock, sends: &[BlockId]) {
        for send in sends {
            let is_under_way = self.lookups.sought.get(send).is_some_and(|sought| sought.is_held_by_node);
            if is_under_way || !self.payments.can_list(send) || self.wasted.left(clock.now(), &send.account) == 0 {
                continue;
            }
            self.wasted.spend(clock.now(), send.account, kilobytes(FULL_REPORT_BYTES));
            self.lookups.want(clock, *send, Stage::Send);
            if let Some(sought) = self.lookups.sought.get_mut(send) {
                sought.is_held_by_node = true;
            }
        }
    }

    /// Asks again about the payments that were not found, since the node that was asked may have been behind.
    pub fn forget_absent_payments(&mut self) {
        self.lookups.sought.retain(|_, sought| !matches!(sought.stage, Stage::Absent(_)));
    }

    /// Takes the sends that look-ups have asked for out of a report's evidence.
    pub(super) fn read_lookups(
        &mut self,
        clock: &Clock,
        asked: &Asked,
        (confirmation, destination): (&Confirmation, Destination),
        evidence: &mut Evidence,
    ) {
        // A node that is behind this wallet may lack a settled payment that the history has lost.
        let newest = self.root.map_or(0, |it| it.number).max(self.own_head.certified_root);
        let is_level = destination == Destination::Ledger || confirmation.root >= newest;
        // The gateway may have a payment that has yet to reach a shortcut's node.
        // So it may if the route ends at a lesser node only because a relay has silenced the gateway.
        let is_best_node = self.flooded_checks.awaited().is_none_or(|best| destination <= best);
        let is_best_word = destination.is_trusted() && is_best_node && !self.queries.is_on_shortcut();
        let may_deny_any = is_best_word && (destination == Destination::Ledger || !self.may_be_on_old_disk());
        let hides_payments = self.leaf_hides_payments();
        let may_be_full = evidence.bytes() >= FULL_REPORT_BYTES;
        // The wants of watched blocks come first, and may have filled the report.
        let first = asked.wants.len() - asked.looked_up.len();
        for (index, send) in (first..).zip(&asked.looked_up) {
            self.lookups.answered_at = clock.now();
            let Some(sought) = self.lookups.sought.get_mut(send) else { continue };
            if index == 0 || !may_be_full {
                sought.retry.put_off(clock);
            }
            if sought.stage != Stage::Send {
                continue;
            }
            let Some(standing) = confirmation.blocks.iter().find(|standing| standing.id == *send) else { continue };
            sought.is_held_by_node |= standing.judgement.is_some();
            let is_unknown_here = !sought.is_held_by_node && !self.payments.may_lack(&self.holdings.held, send);
            let can_deny = may_deny_any && (is_level || is_unknown_here && !hides_payments);
            let run = take_run(self.holdings.held.network(), evidence, send);
            let is_final = standing.judgement.is_some_and(|theirs| theirs.is_final);
            match run.as_ref().and_then(|run| run.bodies.last()) {
                Some(Body::Send { to, .. }) if *to == self.me && !is_final => {}
                Some(body @ &Body::Send { to, amount, minute, .. }) if to == self.me => {
                    self.records.extend(self.debts.note_block(*send, body));
                    self.records.extend(self.due_dates.note_send(*send, body));
                    let terms = Terms { to, amount, minute };
                    if self.payments.get(send).is_some_and(Entry::awaits_terms) {
                        self.records.extend(self.payments.list_unseen(&self.holdings.held, *send, terms));
                        self.revision += 1;
                    }
                    sought.terms = Some(terms);
                    sought.enter(Stage::Leaves(amount));
                }
                Some(_) => sought.enter(Stage::Absent(clock.now())),
                None if standing.judgement.is_none() && can_deny => {
                    sought.enter(Stage::Absent(clock.now()));
                }
                None => {}
            }
        }
    }

    /// Looks for their receives in a page of the owner's chain, which came in a report of so many bytes.
    pub(super) fn search_page(&mut self, clock: &Clock, mut reading: Reading, page: Option<Run>, bytes: usize) {
        self.lookups.answered_at = clock.now();
        let Some(page) = page else {
            reading.retry.put_off(clock);
            return self.pages.resume(Purpose::Search, reading);
        };
        for (id, block) in page.blocks(self.holdings.held.network()) {
            if let Some(sought) = block.source_id().and_then(|send| self.lookups.sought.get_mut(&send))
                && let Stage::Searching(amount) = sought.stage
            {
                sought.enter(Stage::Searched(amount, Some(id)));
            }
        }
        let left = reading.left.below(&page);
        if let Some(left) = left {
            self.pages.resume(Purpose::Search, Reading { left, retry: Retry::default(), ..reading });
        }
        for (send, sought) in &mut self.lookups.sought {
            let Stage::Searching(amount) = sought.stage else { continue };
            if left.is_none() {
                sought.enter(Stage::Searched(amount, None));
            }
            // A payer can show her any number of payments that need a search.
            if self.payments.get(send).is_some_and(|entry| entry.closed_at.is_none()) {
                self.wasted.spend(clock.now(), send.account, kilobytes(bytes));
            }
        }
    }

    /// Takes every look-up as far as the evidence allows, after a report on these watched blocks.
    pub(super) fn advance_lookups(&mut self, clock: &Clock, watched: impl Iterator<Item = BlockId>) {
        for send in watched {
            if let Some(amount) = self.payments.amount_beyond_links(self.held(), &send)
                && self.wasted.left(clock.now(), &send.account) > 0
            {
                self.lookups.want(clock, send, Stage::Leaves(amount));
            }
        }
        self.lookups.sought.retain(|_, sought| clock.now() < sought.wanted_at + Timer::LongestUnconfirmed.period());
        let has_arrived =
            |send: &BlockId| self.payments.get(send).is_some_and(|it| it.terms.is_some() && !it.judgement.is_final);
        self.lookups.sought.retain(|send, sought| sought.stage != Stage::Send || !has_arrived(send));

        let (held, me, mut decided) = (&self.holdings.held, &self.me, Vec::new());
        for (send, sought) in &mut self.lookups.sought {
            // It may have come back into the history, and may be forgotten again before the client asks.
            if let Some(entry) = self.payments.get(send).filter(|it| it.terms.is_some() && it.judgement.is_final) {
                sought.enter(Stage::Final(entry.judgement));
            }
            let judgement = match sought.stage {
                Stage::Leaves(_) => Some(held.judge_payment(me, send)),
                Stage::Searched(amount, Some(claim)) => held.judge_by_anchored_claim(&claim, send, amount),
                Stage::Searched(_, None) => Some(held.judge_first_claim(me, send, u32::MAX)),
                _ => continue,
            };
            match (judgement.filter(|judgement| judgement.is_final), sought.stage) {
                (Some(judgement), stage) => {
                    sought.enter(Stage::Final(judgement));
                    decided.extend(
                        sought.terms.and_then(|terms| self.payments.list_rejected(held, *send, terms, judgement)),
                    );
                    if let Stage::Searched(_, claim) = stage {
                        decided.extend(self.payments.decide(*send, judgement, claim));
                    }
                }
                // She cannot claim it after this leaf, so a search from this leaf or a later one misses nothing.
                (None, Stage::Leaves(amount)) if held.is_unlisted(me, send) => sought.enter(Stage::Queued(amount)),
                (None, _) => {}
            }
        }
        if !decided.is_empty() {
            self.records.extend(decided);
            self.review(clock, false);
        }
        self.begin_search_of_own_chain();
    }

    fn begin_search_of_own_chain(&mut self) {
        let Some(head) = self.held().leaves(&self.me).next().map(|proof| proof.leaf.head) else { return };
        if self.lookups.sought.values().any(Sought::is_searching) {
            return;
        }
        self.pages.cancel(Purpose::Search);
        for sought in self.lookups.sought.values_mut() {
            let Stage::Queued(amount) = sought.stage else { continue };
            if head.seq == 0 {
                sought.enter(Stage::Searched(amount, None));
            } else {
                sought.enter(Stage::Searching(amount));
                self.pages.plan(Purpose::Search, head, 0);
            }
        }
    }
}
