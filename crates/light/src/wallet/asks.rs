//! A light wallet's three calls on [`kestrel_mesh`]: it follows what is in reach, asks, and takes the answers.
//!
//! **Invariant.** The wallet has one open question of each kind, and replaces an unanswered one only if another kind of node
//! should answer it. Getting past silent relays is left to the transport, and a new question would start that search again.

use std::collections::BTreeSet;
use std::time::Duration;

use kestrel_lattice::{Address, BlockId, Hash, Keyring, PublicKey};
use kestrel_mesh::{Kind, Mesh, Now, Tier};
use kestrel_sync::{Clock, Timer};

use super::LightWallet;
use super::queries::{Heard, Turn};
use super::reports::Received;
use crate::query::MOST_BLOCKS;
use crate::{Answer, Destination, Exchange, Nearest, Ways, wire};

#[derive(Default)]
pub(super) struct Asks {
    /// The kind of the watch, and the node that it needs. A watch that brings many blocks is a page.
    watch: Option<(Kind, Tier)>,
    /// The node that has answered it.
    signer: Option<PublicKey>,
    check: Option<OpenCheck>,
    /// The payments for the next check, and whether a look-up of a payee calls for one.
    unchecked: BTreeSet<BlockId>,
    has_slow_payee: bool,
}

struct OpenCheck {
    digest: Hash,
    needs: Tier,
    sends: Vec<BlockId>,
    payees: Vec<Address>,
    /// Since when checks have had no answer, until that has had its consequences.
    silent_since: Option<Duration>,
}

impl LightWallet {
    /// Takes note of what is in reach.
    pub fn follow_mesh(&mut self, clock: &Clock, ways: &Ways, nearest: &Nearest) {
        self.queries.shortcut.follow_nearest(nearest);
        let expects_answers = nearest.expects_answers(clock);
        self.follow_reach(clock, ways, nearest.distances(), (nearest.heartbeats().are_steady, expects_answers));
    }

    /// Opens the questions that are due. They may leave once the owner's wallet log is synced.
    pub fn ask_mesh(&mut self, clock: &Clock, ways: &mut Ways, (mesh, now): (&mut Mesh, Now), exchange: &mut Exchange) {
        let (slow, has_slow_payee) = self.poll_waits(clock, ways, exchange);
        self.asks.unchecked.extend(slow);
        self.asks.has_slow_payee |= has_slow_payee;
        let Some(nearest) = &mut ways.nearest else { return };
        if nearest.better_node().is_some()
            && let Some(query) = self.next_payee_query(clock)
        {
            let needs = Tier::Certified.max(nearest.least_to_ask());
            let digest = wire::ask(mesh, now, self.held().network(), (Kind::Payee, needs), &query);
            self.queries.note_payee_query(clock, digest, &query);
        }
        self.open_watch(clock, nearest, mesh, now);
        if let Some((kind, _)) = self.asks.watch.filter(|_| self.confirmations.has_just_traded(clock)) {
            mesh.hurry(now, kind);
        }
        self.open_check(clock, nearest, mesh, now);
    }

    /// Takes an authentic answer, which has come through the neighbour with this address.
    pub fn hear_answer(&mut self, clock: &Clock, from: Address, answer: Answer) -> Received {
        let (signer, confirmation) = (answer.report.signed.key, &answer.report.signed.confirmation);
        if let Some(payees) = self.queries.take_payees(&confirmation.query) {
            self.hear_of_payees(clock, &payees, &answer);
            return Received::default();
        }
        let heard = if let Some(check) = self.asks.check.take_if(|check| check.digest == confirmation.query) {
            Heard::Retry(check.payees)
        } else if self.queries.is_next_report(confirmation) && *self.asks.signer.get_or_insert(signer) == signer {
            self.flooding.note_answered(clock, answer.destination, None);
            Heard::Routed(self.queries.note_report(clock, &answer))
        } else {
            return Received::default();
        };
        self.flooded_checks.note_answer(answer.destination);
        self.take_report(clock, from, heard, answer)
    }

    fn open_watch(&mut self, clock: &Clock, nearest: &mut Nearest, mesh: &mut Mesh, now: Now) {
        let Some(best) = nearest.best_to_ask(clock) else { return };
        let turn = match self.asks.watch {
            Some((kind, needs)) => self.queries.turn_on_mesh(clock, (needs, best), mesh.stands(kind)),
            None => Turn::Due,
        };
        if self.queries.is_unanswered() {
            self.flooding.note_waiting(clock);
        }
        let Some((query, asked)) = self.next_watch(clock, turn) else { return };
        let needs = self.queries.shortcut.tier(query.way).unwrap_or(best);
        let kind = if query.bytes() <= Kind::Watch.most_bytes() { Kind::Watch } else { Kind::Page };
        if let Some((old, _)) = self.asks.watch.filter(|(old, _)| *old != kind) {
            mesh.withdraw(now, old);
        }
        let digest = wire::ask(mesh, now, self.held().network(), (kind, needs), &query);
        self.queries.note_sent(clock, digest, query, asked);
        (self.asks.watch, self.asks.signer) = (Some((kind, needs)), None);
        if needs > Tier::Full {
            nearest.note_asked(clock);
        }
    }

    /// Only the best node in reach can pass a check. While the watch goes to that node too, a check is asked only once it is slow.
    fn open_check(&mut self, clock: &Clock, nearest: &mut Nearest, mesh: &mut Mesh, now: Now) {
        self.queries.shortcut.new_checks.retain(|send| self.checks.is_pending(send));
        if self.queries.is_on_shortcut() {
            self.asks.unchecked.append(&mut self.queries.shortcut.new_checks);
        }
        self.asks.unchecked.retain(|send| self.checks.is_pending(send));
        self.review_check(clock, mesh, now);

        let is_ledger_awaited =
            self.flooded_checks.awaited() == Some(Destination::Ledger) || nearest.has_sign_of_ledger(clock);
        let needs = if is_ledger_awaited { Tier::Ledger } else { Tier::Certified.max(nearest.least_to_ask()) };
        let Asks { check, unchecked, has_slow_payee, .. } = &mut self.asks;
        if let Some(open) = check {
            if open.needs != needs {
                unchecked.extend(open.sends.iter().filter(|send| self.checks.is_pending(send)));
                *has_slow_payee |= !open.payees.is_empty();
            } else if open.silent_since.is_some() || unchecked.iter().all(|send| open.sends.contains(send)) {
                return;
            }
        }
        *has_slow_payee &= self.payees.unanswered().next().is_some();
        if nearest.better_node().is_none() || unchecked.is_empty() && !*has_slow_payee {
            return;
        }
        *has_slow_payee = false;
        let sends = Vec::from_iter(std::iter::from_fn(|| unchecked.pop_first()).take(MOST_BLOCKS));
        let silent_since = check.as_ref().and_then(|open| open.silent_since);
        if silent_since.is_none() {
            self.flooded_checks.note_asked();
        }
        let query = self.query_for_checks(sends.clone());
        let digest = wire::ask(mesh, now, self.held().network(), (Kind::Check, needs), &query);
        self.queries.remember(digest);
        let (payees, silent_since) = (query.question.payees().to_vec(), silent_since.or(Some(clock.now())));
        self.asks.check = Some(OpenCheck { digest, needs, sends, payees, silent_since });
        clock.wake_after(Timer::LiveHeartbeat);
        nearest.note_asked(clock);
    }

    /// Withdraws a check that nobody waits for, and doubts the nodes that have left one unanswered for its whole time.
    fn review_check(&mut self, clock: &Clock, mesh: &mut Mesh, now: Now) {
        let Some(open) = &mut self.asks.check else { return };
        let is_awaited = |send: &BlockId| self.checks.is_pending(send) || self.checks.is_unanswered(send);
        if !open.sends.iter().any(is_awaited) && !self.payees.unanswered().any(|payee| open.payees.contains(&payee)) {
            self.asks.check = None;
            return mesh.withdraw(now, Kind::Check);
        }
        if open.silent_since.take_if(|since| clock.has_listened(Timer::LiveHeartbeat, *since)).is_some() {
            self.flooded_checks.note_silence();
            clock.wake_after(Timer::NextSlice);
        }
    }
}
