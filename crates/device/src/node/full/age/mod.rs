//! A certified node's *age*: how long ago the ledger last answered it. It speaks for the ledger only while that is short.
//!
//! It challenges the next full node towards the ledger. That merges the challenges that it has got into its own next one, and so
//! on, until the ledger signs a *stamp* on a gateway's. The stamp comes back with the hashes that lead to it, as in Roughtime.
//! So one signature serves a whole tree, and no node on the way is trusted. See `journal/signed-freshness.md`.

mod asks;
mod kiosk;
mod leases;
mod rounds;

use std::time::Duration;

use kestrel_store::Disk;
use kestrel_sync::{Peer, Timer};

pub(super) use self::kiosk::KioskQueries;
use self::leases::Holder;
pub(super) use self::rounds::Age;
use super::Full;
use crate::message::age::{AgeMessage, Challenge, Heads, MOST_ASKERS, Response};
use crate::{Context, Message, Node};

/// Challenges that wait at the ledger until it has confirmed the question with this number.
pub(super) struct Unstamped {
    challenges: Vec<(Peer, Challenge)>,
    question: u64,
    since: Duration,
}

impl<D: Disk> Node<D> {
    /// How long ago this full node last held all that the ledger had anchored. None if it has had no proof of that.
    pub fn age(&self, now: Duration) -> Option<Duration> {
        self.full()?.age.get(now)
    }

    /// Charges a neighbour for a challenge's asks, since each asker takes bytes of the uplink and a lease at every node on the way.
    ///
    /// One that is over its budget loses its asks, and their wallets go to the gateway. It still gets its stamp, or whoever is
    /// behind an honest kiosk could make that stale. The ledger passes nothing on, so it charges nothing.
    pub(crate) fn meter_asks(&mut self, cx: &Context<D>, peer: Peer, weight: usize, message: &mut Message) {
        let Message::Age(AgeMessage::Challenge(challenge)) = message else { return };
        let Some(full) = self.role.full_mut().filter(|full| full.ledger.is_none()) else { return };
        let (age, now, sender) = (&mut full.age, cx.clock.now(), cx.address_of(peer));
        if age.askers.left(now, &sender) >= weight as u64 {
            return age.askers.spend(now, sender, weight as u64);
        }
        for asker in challenge.askers() {
            if age.leases.expiry(Holder::Child(peer), asker).is_none() {
                age.leases.refuse(Holder::Child(peer), asker);
            }
        }
        challenge.asks.clear();
    }

    pub(crate) fn hear_age_message(&mut self, cx: &mut Context<D>, peer: Peer, message: AgeMessage) {
        let Some(full) = self.role.full_mut() else { return };
        match message {
            AgeMessage::Challenge(challenge) if challenge.askers().count() > MOST_ASKERS => {}
            AgeMessage::Challenge(challenge) => {
                full.grant_leases(cx, Holder::Child(peer), &challenge.asks);
                full.age.hear_challenge(peer, challenge);
            }
            AgeMessage::Outdated(askers) if full.age.leases.is_upstream(peer) => {
                askers.into_iter().for_each(|asker| full.age.leases.end(asker));
            }
            AgeMessage::Outdated(_) => {}
            AgeMessage::Response(response) => full.hear_response(cx, peer, *response),
        }
    }

    /// The ledger stamps the challenges that have come. Any other full node sends its own, if that is due.
    pub(crate) fn poll_challenges(&mut self, cx: &mut Context<D>, upstream: Option<Peer>) {
        let Some(full) = self.role.full_mut() else { return };
        if full.is_serving_ledger() {
            full.stamp_challenges(cx);
        } else if let Some(upstream) = upstream {
            full.challenge(cx, upstream);
        }
        full.review_leases(cx);
    }
}

impl<D: Disk> Full<D> {
    fn challenge(&mut self, cx: &mut Context<D>, upstream: Peer) {
        let is_uplink = cx.neighbours.get(&upstream).is_some_and(|it| it.key == *self.lattice.network().ledger());
        let asks_for_heads = is_uplink && self.serving.head_queries.wants_challenge(cx.clock.now(), upstream);
        let has_ask = self.serving.kiosk_queries.wants_challenge(cx.clock.now(), upstream);
        self.age.leases.set_upstream(upstream);
        let has_askers = asks_for_heads || has_ask || self.age.leases.has_unsent();
        let pause = if has_askers || self.age.has_children_waiting() || self.is_holding_watches() {
            Timer::ChallengeGap
        } else if self.has_certificate() {
            Timer::Challenge
        } else {
            return;
        };
        if !self.age.is_due(&cx.clock, upstream, pause) {
            return;
        }
        let askers =
            if asks_for_heads { self.serving.head_queries.challenge(upstream, cx.clock.now()) } else { Vec::new() };
        let accounts = askers.into_iter().map(|asker| (asker, self.provable_head(&asker).map_or(0, |head| head.seq)));
        let accounts = accounts.collect();
        let mut own_ask = None;
        if has_ask && self.age.has_turn_to_ask() {
            own_ask = Some(self.serving.kiosk_queries.challenge(cx.clock.now(), upstream));
            self.grant_leases(cx, Holder::Own, own_ask.as_slice());
        }
        let challenge = self.age.challenge(&cx.clock, upstream, accounts, own_ask);
        cx.send(upstream, Message::Age(AgeMessage::Challenge(challenge)));
        cx.clock.wake_after(pause);
    }

    fn hear_response(&mut self, cx: &mut Context<D>, peer: Peer, response: Response) {
        let Some(answered) = self.age.hear_response(self.lattice.network(), peer, response) else { return };
        if let Heads::Later(heads) = &answered.heads {
            heads.iter().for_each(|head| self.gossip.fetch(peer, *head));
        }
        self.serving.head_queries.hear(answered.sent_at, &answered.heads);
        self.serving.kiosk_queries.hear(answered.sent_at, answered.covered_at);
        for asker in answered.coverage.iter().flat_map(|coverage| &coverage.outdated) {
            self.age.leases.end(*asker);
        }
        for (child, response) in answered.for_children {
            if cx.neighbours.contains_key(&child) {
                cx.send(child, Message::Age(AgeMessage::Response(Box::new(response))));
            }
        }
    }

    fn stamp_challenges(&mut self, cx: &mut Context<D>) {
        let questions = &mut self.serving.head_queries;
        let Some(ledger) = &mut self.ledger else { return };
        let Unstamped { challenges, question, since } = ledger.unstamped.take().unwrap_or_else(|| {
            let challenges = self.age.take_challenges();
            let asks_for_heads = challenges.iter().any(|(_, it)| !it.accounts.is_empty() || !it.asks.is_empty());
            let question = if asks_for_heads { questions.count_question() } else { 0 };
            Unstamped { challenges, question, since: cx.clock.now() }
        });
        let is_confirmed = questions.is_confirmed(question);
        if !is_confirmed && !cx.clock.expired(Timer::DatabaseRead, since) {
            ledger.unstamped = Some(Unstamped { challenges, question, since });
            return;
        }
        if self.age.has_children_waiting() {
            cx.clock.wake_after(Timer::NextSlice);
        }
        for (peer, challenge) in challenges {
            if !cx.neighbours.contains_key(&peer) {
                continue;
            }
            let heads = if is_confirmed { self.later_heads(&challenge) } else { Heads::Unknown };
            let coverage = if is_confirmed { self.cover(&challenge) } else { None };
            let (network, checkpoint) = (self.lattice.network(), self.lattice.last_checkpoint().0);
            let response = Response::sign(network, &cx.identity.key, &challenge, checkpoint, heads, coverage);
            cx.send(peer, Message::Age(AgeMessage::Response(Box::new(response))));
        }
    }

    fn later_heads(&self, challenge: &Challenge) -> Heads {
        if !self.can_answer_head_queries() {
            return Heads::Unknown;
        }
        let later = |(account, held): &(_, u32)| self.last_signed_block(account).filter(|head| head.seq > *held);
        Heads::Later(challenge.accounts.iter().filter_map(later).collect())
    }
}
