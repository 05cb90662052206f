//! A full node's part in head queries that stamps answer: as the kiosk that they come to, as a node on the way, or as the ledger.
//!
//! A crowd's head queries would fill the road and the uplink. So a kiosk takes them, and names their askers in its next
//! challenge, at seven bytes each. See `journal/stamped-heads.md`.

use std::collections::BTreeSet;

use kestrel_lattice::Hash;
use kestrel_light::{Arrival, Question};
use kestrel_store::Disk;
use kestrel_sync::Peer;

use super::leases::Holder;
use crate::message::age::{AgeMessage, Ask, Asker, Challenge, Coverage, MOST_ASKERS};
use crate::node::full::Full;
use crate::{Action, Context, Message};

impl<D: Disk> Full<D> {
    /// Keeps a head query until a stamp has come for it.
    pub(in crate::node::full) fn await_stamp(&mut self, arrival: Arrival, question: Question, digest: Hash) {
        let held = self.last_signed_block(&question.asker);
        let known = question.blocks().iter().chain(&held).map(|id| id.seq).max();
        let asker = Asker::new(&question.asker, known.unwrap_or(0));
        self.serving.kiosk_queries.push(arrival, question, digest, asker);
    }

    /// Hands the head queries whose stamps count to the server.
    pub(in crate::node::full) fn release_stamped_queries(&mut self, cx: &mut Context<D>) {
        self.review_leases(cx);
        let proved = self.roots.proving_root().map_or(0, |root| root.number);
        // The askers would give up long before the backlog has come, and each would then ask across the bridge.
        let root = if self.bridge.has_backlog() { u64::MAX } else { proved };
        for query in self.serving.kiosk_queries.take_ready(cx.clock.now(), root) {
            let (server, word) = (&mut self.serving.server, query.word());
            match word {
                Some(word) => server.add_with_word(&cx.clock, query.arrival, query.question, query.digest, word),
                None => server.add(&cx.clock, query.arrival, query.question, query.digest),
            }
        }
    }

    pub(super) fn grant_leases(&mut self, cx: &Context<D>, holder: Holder, asks: &[Ask]) {
        for &asker in asks.iter().flat_map(|ask| &ask.0) {
            if self.has_later_block(asker) {
                self.age.leases.refuse(holder, asker);
            } else {
                self.age.leases.grant(cx.clock.now(), holder, asker);
            }
        }
    }

    /// Ends the leases that new blocks have outdated, and gives notice of all that have ended.
    pub(super) fn review_leases(&mut self, cx: &mut Context<D>) {
        let (lattice, server, leases) = (&self.lattice, &self.serving.server, &mut self.age.leases);
        let (blocks, unrooted) = std::mem::replace(&mut self.age.reviewed, (lattice.len(), server.unrooted_count()));
        leases.expire(cx.clock.now());
        if !leases.is_empty() {
            for fields in lattice.refs(blocks..lattice.len()).map(|at| lattice.fields(at)) {
                leases.note_block(&lattice.address(fields.account), fields.seq);
            }
            for (account, seq) in server.unrooted_since(unrooted) {
                leases.note_block(&account, seq);
            }
        }
        for (holder, askers) in leases.take_ended() {
            match holder {
                Holder::Own => self.revoke_answers(cx, &askers),
                Holder::Child(peer) => give_notice(cx, peer, askers),
            }
        }
    }

    fn revoke_answers(&mut self, cx: &mut Context<D>, askers: &BTreeSet<Asker>) {
        self.serving.kiosk_queries.note_outdated(askers);
        let closed = self.serving.server.revoke_stamped(|account, seq| askers.contains(&Asker::new(account, seq)));
        // These must not overtake reports that wait for a sync.
        cx.promises.extend(closed.into_iter().map(|(peer, message)| Action::Send(peer, message.into())));
    }

    /// What the ledger says of the asks in a challenge.
    pub(super) fn cover(&self, challenge: &Challenge) -> Option<Coverage> {
        if challenge.asks.is_empty() || !self.can_answer_head_queries() {
            return None;
        }
        let outdated = challenge.askers().filter(|asker| self.has_later_block(*asker)).collect();
        Some(Coverage { asks: challenge.asks.iter().map(Ask::digest).collect(), outdated })
    }

    fn has_later_block(&self, asker: Asker) -> bool {
        let mut accounts = self.lattice.accounts_in(asker.prefixes()).map(|(_, account)| self.lattice.address(account));
        accounts.any(|account| self.last_signed_block(&account).is_some_and(|head| head.seq > asker.seq))
    }
}

fn give_notice<D>(cx: &mut Context<D>, child: Peer, askers: BTreeSet<Asker>) {
    if cx.neighbours.contains_key(&child) {
        for askers in Vec::from_iter(askers).chunks(MOST_ASKERS) {
            cx.send(child, Message::Age(AgeMessage::Outdated(askers.to_vec())));
        }
    }
}
