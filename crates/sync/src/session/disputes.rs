//! Verdicts first: what a large backlog will change here is known as soon as the reconciliation ends.
//!
//! That names every account in which the peer has a rival, and every account of which it has more. The peer adds the sends
//! that the ledger has forced. Each dispute is then passed on through the valley, once. None of this is signed, so it
//! can only make a stall wait, and the device bounds that wait. See `journal/disputes.md`.

use std::collections::{BTreeMap, BTreeSet};

use kestrel_lattice::bounded::at_most;
use kestrel_lattice::{Acct, Address, BlockStore, Dispute, Lattice};
use serde::{Deserialize, Serialize};

use super::machine::Download;
use super::{Context, Message, Sessions};
use crate::reconcile::Outcome;
use crate::transfer::PieceStore;
use crate::{Clock, Meter, Peer, Role, Timer};

/// A message names so many accounts, in about 10 KB.
const LISTED: usize = 1024;
/// So many of one neighbour's disputes are passed on at once. Any more are still noted here.
const RELAYED: u32 = 1 << 14;

/// Some [`Dispute`]s of one node's.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct DisputeList {
    /// [`Dispute::checkpoint`].
    pub checkpoint: u64,
    /// [`Dispute::has_rival`].
    pub has_rivals: bool,
    /// Each account's `Address::prefix`, and its [`Dispute::seq`].
    #[serde(deserialize_with = "at_most::<_, _, LISTED>")]
    pub blocks: Vec<([u8; 8], u32)>,
}

/// What a reconciliation has shown of a large backlog that we lack.
pub(super) struct Description {
    forked: BTreeMap<Acct, u32>,
    checkpoint: u64,
    is_untouched: Vec<bool>,
    mark: u32,
}

pub(super) struct Disputes {
    /// The peers whose backlogs the lattice has been told of.
    described: BTreeSet<Address>,
    relayed: Meter,
}

impl Default for Disputes {
    fn default() -> Self {
        Self { described: BTreeSet::new(), relayed: Meter::new(RELAYED, Timer::BlockRefill.period()) }
    }
}

impl Description {
    pub fn take_from(outcome: &mut Outcome) -> Self {
        Self {
            forked: outcome.missing.forked.clone(),
            checkpoint: outcome.missing.checkpoint,
            is_untouched: std::mem::take(&mut outcome.is_untouched),
            mark: outcome.missing.mark,
        }
    }
}

/// The messages that tell a peer which of the sends that it holds may have been forced.
pub(super) fn forced_sends(lattice: &Lattice<impl BlockStore>, outcome: &Outcome) -> Vec<Message> {
    let sends = lattice.forced_since(outcome.missing.checkpoint, |send| !outcome.missing.lacks(send));
    let blocks = sends.into_iter().map(|send| lattice.fields(send)).map(|send| (send.account, send.seq));
    messages(lattice, lattice.last_checkpoint().0, false, &Vec::from_iter(blocks))
}

fn messages(
    lattice: &Lattice<impl BlockStore>,
    checkpoint: u64,
    has_rivals: bool,
    blocks: &[(Acct, u32)],
) -> Vec<Message> {
    let name = |(account, seq): &(Acct, u32)| (lattice.address(*account).prefix().to_be_bytes(), *seq);
    let list = |blocks: &[_]| DisputeList { checkpoint, has_rivals, blocks: blocks.iter().map(name).collect() };
    blocks.chunks(LISTED).map(|blocks| Message::Disputes(list(blocks))).collect()
}

impl<D: PieceStore> Sessions<D> {
    /// Whether a reconciliation has shown which accounts this peer's backlog touches.
    pub fn has_described(&self, peer: &Address) -> bool {
        self.disputes.described.contains(peer)
    }

    /// Whether that goes for the packer of every bundle that is being fetched.
    pub fn are_bundles_described(&self) -> bool {
        self.transfers.packers_awaited().all(|packer| self.has_described(&packer))
    }

    /// Whether such a peer has yet to answer our request for its backlog.
    pub fn awaits_described_answer(&self) -> bool {
        let mut sessions = self.links.values().map(|link| &link.session).filter(|it| self.has_described(&it.address));
        sessions.any(|session| matches!(session.download, Download::Missing(_) | Download::Requested(..)))
    }

    pub(super) fn describe_backlog<S: BlockStore>(&mut self, cx: &mut Context<S>, peer: Peer, backlog: Description) {
        if self.role.anchors() {
            return;
        }
        self.disputes.described.insert(self.links[&peer].session.address);
        cx.lattice.note_backlog(backlog.is_untouched, backlog.mark);
        self.note_disputes(cx, peer, (backlog.checkpoint, true), backlog.forked.into_iter().collect());
    }

    pub(super) fn hear_disputes<S: BlockStore>(&mut self, cx: &mut Context<S>, peer: Peer, list: DisputeList) {
        if self.role.anchors() {
            return;
        }
        let mut blocks = Vec::new();
        for (prefix, seq) in list.blocks {
            blocks.extend(cx.lattice.accounts_starting(&prefix).map(|account| (account, seq)));
        }
        self.note_disputes(cx, peer, (list.checkpoint, list.has_rivals), blocks);
    }

    /// Forgets the descriptions once no bundle of those peers' is expected. By the time that they are back, they may have more.
    pub(super) fn review_descriptions<S: BlockStore>(&mut self, cx: &mut Context<S>) {
        let is_downloading = |address: &Address| {
            let mut sessions = self.links.values().map(|link| &link.session);
            sessions.any(|session| session.address == *address && !matches!(session.download, Download::Idle))
                || self.transfers.packers_awaited().any(|packer| packer == *address) && self.expects_bundle(cx.clock)
        };
        let described = &self.disputes.described;
        if !described.is_empty() && !self.is_admitting && !described.iter().any(is_downloading) {
            self.disputes.described.clear();
            cx.lattice.forget_backlog();
        }
    }

    fn note_disputes<S: BlockStore>(
        &mut self,
        cx: &mut Context<S>,
        from: Peer,
        (checkpoint, has_rival): (u64, bool),
        mut blocks: Vec<(Acct, u32)>,
    ) {
        // A rival of an `open` is another account's, whose address starts alike.
        blocks.retain(|&(account, seq)| {
            cx.lattice.note_dispute(account, Dispute { seq: seq.max(1), has_rival, checkpoint })
        });
        blocks.truncate(self.disputes.allow(cx.clock, self.links[&from].session.address, blocks.len()));
        let messages = messages(cx.lattice, checkpoint, has_rival, &blocks);
        for (&peer, link) in self.links.iter().filter(|(peer, _)| **peer != from) {
            if !Role::of(cx.lattice.network(), &link.session.address).anchors() {
                messages.iter().for_each(|message| cx.send(peer, message.clone()));
            }
        }
    }
}

impl Disputes {
    /// How many of so many disputes of a neighbour's may be passed on.
    fn allow(&mut self, clock: &Clock, neighbour: Address, wanted: usize) -> usize {
        let allowed = self.relayed.left(clock.now(), &neighbour).min(wanted as u64);
        self.relayed.spend(clock.now(), neighbour, allowed);
        allowed as usize
    }
}
