//! Verdicts first: what a large backlog will change here is known as soon as the reconciliation ends.
//!
//! That names every account in which the peer has a rival, and every account of which it has more. The peer adds the sends
//! that the ledger has forced. Each dispute is then passed on through the valley. None of this is signed, so it
//! can only make a stall wait, and the device bounds that wait. See `journal/disputes.md`.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use kestrel_lattice::bounded::at_most;
use kestrel_lattice::{Acct, Address, BlockStore, Comparison, Dispute};
use serde::{Deserialize, Serialize};

use super::heads::Listener;
use super::machine::Download;
use super::{Context, Message, Sessions};
use crate::reconcile::{Lead, Outcome};
use crate::transfer::PieceStore;
use crate::{Meter, Peer, Role, Timer};

/// A message names so many accounts, in about 10 KB.
const LISTED: usize = 1024;
/// So many of one neighbour's disputes are passed on at once. Any more are still noted here.
const RELAYED: u32 = 1 << 14;
/// The latest so many are kept for the full nodes that it meets later.
const KEPT: usize = 1 << 15;

/// Some [`Dispute`]s of one node's.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct DisputeList {
    /// [`Dispute::checkpoint`].
    pub checkpoint: u64,
    /// [`Dispute::has_rival`].
    pub has_rivals: bool,
    /// For so many more minutes they may be passed on. No relay raises that, so a list cannot go round for ever.
    pub minutes_left: u8,
    /// Each account's `Address::prefix`, and its [`Dispute::seq`].
    #[serde(deserialize_with = "at_most::<_, _, LISTED>")]
    pub blocks: Vec<([u8; 8], u32)>,
}

/// What a reconciliation has shown of the blocks that we lack.
pub(super) struct Description {
    forked: BTreeMap<Acct, u32>,
    checkpoint: u64,
    comparison: Comparison,
    leads: Vec<Lead>,
}

/// Disputes that differ only in their blocks.
struct Batch {
    checkpoint: u64,
    has_rival: bool,
    blocks: Vec<(Acct, u32)>,
    /// Who told us, and until when they are passed on.
    source: Address,
    until: Duration,
}

pub(super) struct Disputes {
    /// The peers whose backlogs the lattice has been told of, and the link on which each was described.
    described: BTreeMap<Address, Peer>,
    relayed: Meter,
    kept: VecDeque<Batch>,
}

impl Default for Disputes {
    fn default() -> Self {
        Self {
            described: BTreeMap::new(),
            relayed: Meter::new(RELAYED, Timer::BlockRefill.period()),
            kept: VecDeque::new(),
        }
    }
}

impl Description {
    pub fn take_from(peer: Address, outcome: &mut Outcome) -> Self {
        Self {
            forked: outcome.missing.forked.clone(),
            checkpoint: outcome.missing.checkpoint,
            comparison: Comparison {
                peer,
                peer_blocks: outcome.peer_blocks,
                wanted: outcome.wanted,
                mark: outcome.missing.mark,
                is_untouched: std::mem::take(&mut outcome.is_untouched),
                key: outcome.key,
            },
            leads: std::mem::take(&mut outcome.their_leads),
        }
    }
}

impl Batch {
    fn dispute(&self, seq: u32) -> Dispute {
        // A rival of an `open` is another account's, whose address starts alike.
        Dispute { seq: seq.max(1), has_rival: self.has_rival, checkpoint: self.checkpoint }
    }

    fn send_to<S: BlockStore>(&self, cx: &mut Context<S>, peer: Peer) {
        let minutes_left = (self.until.saturating_sub(cx.clock.now()).as_secs() / 60) as u8;
        for blocks in self.blocks.chunks(LISTED) {
            let name = |(account, seq): &(Acct, u32)| (cx.lattice.address(*account).prefix().to_be_bytes(), *seq);
            let blocks = blocks.iter().map(name).collect();
            let list = DisputeList { checkpoint: self.checkpoint, has_rivals: self.has_rival, minutes_left, blocks };
            cx.send(peer, Message::Disputes(list));
        }
    }

    /// The ledger decides disputes, and has no use for them.
    fn pass_on<S: BlockStore>(&self, cx: &mut Context<S>, peer: Peer, address: &Address) {
        if *address != self.source && !Role::of(cx.lattice.network(), address).anchors() {
            self.send_to(cx, peer);
        }
    }
}

/// Tells a peer which of the sends that it holds the ledger may have forced.
pub(super) fn send_forced<S: BlockStore>(cx: &mut Context<S>, peer: Peer, outcome: &Outcome) {
    let lattice = &*cx.lattice;
    let sends = lattice.forced_since(outcome.missing.checkpoint, |send| !outcome.missing.lacks(send));
    let batch = Batch {
        checkpoint: lattice.last_checkpoint().0,
        has_rival: false,
        blocks: sends.into_iter().map(|send| lattice.fields(send)).map(|send| (send.account, send.seq)).collect(),
        source: lattice.network().ledger().address(),
        until: cx.clock.now() + Timer::ClaimedCheckpoints.period(),
    };
    batch.send_to(cx, peer);
}

impl<D: PieceStore> Sessions<D> {
    /// Whether a reconciliation has shown which accounts this peer's backlog touches.
    pub fn has_described(&self, peer: &Address) -> bool {
        self.disputes.described.contains_key(peer)
    }

    /// Whether that goes for the packer of every bundle that is being fetched.
    pub fn are_bundles_described(&self) -> bool {
        self.transfers.packers_awaited().all(|packer| self.has_described(&packer))
    }

    /// Whether such a peer has yet to answer our request for its backlog.
    pub fn awaits_described_answer(&self) -> bool {
        let mut links = self.disputes.described.values().filter_map(|peer| self.links.get(peer));
        links.any(|link| matches!(link.session.download, Download::Missing(_) | Download::Requested(..)))
    }

    pub(super) fn note_description<S: BlockStore>(&mut self, cx: &mut Context<S>, peer: Peer, shown: Description) {
        if self.role.anchors() {
            return;
        }
        let Description { forked, checkpoint, comparison, leads } = shown;
        let listener = Listener::new(comparison.key, leads);
        if comparison.wanted as usize <= cx.config.large_blocks {
            if cx.lattice.note_rest_of_backlog(comparison) {
                self.link(peer).session.listener = Some(listener);
            }
            return;
        }
        let (source, until) = (comparison.peer, cx.clock.now() + Timer::ClaimedCheckpoints.period());
        self.link(peer).session.listener = Some(listener);
        self.disputes.described.insert(source, peer);
        cx.lattice.note_backlog(comparison);
        self.note_disputes(
            cx,
            Batch { checkpoint, has_rival: true, blocks: forked.into_iter().collect(), source, until },
        );
    }

    /// Tells a full node that has just linked up of the disputes that are still open.
    pub(super) fn tell_of_disputes<S: BlockStore>(&mut self, cx: &mut Context<S>, peer: Peer) {
        self.disputes.kept.retain(|batch| cx.clock.now() < batch.until);
        for batch in &mut self.disputes.kept {
            let mut blocks = std::mem::take(&mut batch.blocks);
            blocks.retain(|(account, seq)| cx.lattice.is_undecided(*account, &batch.dispute(*seq)));
            batch.blocks = blocks;
            batch.pass_on(cx, peer, &self.links[&peer].session.address);
        }
    }

    pub(super) fn hear_disputes<S: BlockStore>(&mut self, cx: &mut Context<S>, peer: Peer, list: DisputeList) {
        if self.role.anchors() {
            return;
        }
        let mut blocks = Vec::new();
        for (prefix, seq) in list.blocks {
            blocks.extend(cx.lattice.accounts_starting(&prefix).map(|account| (account, seq)));
        }
        let source = self.links[&peer].session.address;
        let until =
            cx.clock.now() + Timer::ClaimedCheckpoints.period().min(Duration::from_mins(list.minutes_left.into()));
        self.note_disputes(
            cx,
            Batch { checkpoint: list.checkpoint, has_rival: list.has_rivals, blocks, source, until },
        );
    }

    /// Forgets the descriptions once no bundle of those peers' is expected. By the time that they are back, they may have more.
    pub(super) fn review_descriptions<S: BlockStore>(&mut self, cx: &Context<S>) {
        // Only the link that was asked counts. Another to that peer may be dead, and never answer.
        let is_downloading = |(address, peer): (&Address, &Peer)| {
            self.links.get(peer).is_some_and(|link| !matches!(link.session.download, Download::Idle))
                || self.transfers.packers_awaited().any(|packer| packer == *address) && self.expects_bundle(cx.clock)
        };
        if !self.is_admitting && !self.disputes.described.iter().any(is_downloading) {
            self.disputes.described.clear();
        }
    }

    fn note_disputes<S: BlockStore>(&mut self, cx: &mut Context<S>, mut batch: Batch) {
        let (Disputes { relayed, kept, .. }, now) = (&mut self.disputes, cx.clock.now());
        let mut news = Vec::new();
        for &(account, seq) in &batch.blocks {
            if cx.lattice.note_dispute(account, batch.dispute(seq)) {
                news.push((account, seq));
            }
        }
        news.truncate(relayed.left(now, &batch.source) as usize);
        if news.is_empty() {
            return;
        }
        relayed.spend(now, batch.source, news.len() as u64);
        batch.blocks = news;
        self.links.iter().for_each(|(peer, link)| batch.pass_on(cx, *peer, &link.session.address));
        kept.push_back(batch);
        while kept.iter().map(|batch| 1 + batch.blocks.len()).sum::<usize>() > KEPT {
            kept.pop_front();
        }
    }
}
