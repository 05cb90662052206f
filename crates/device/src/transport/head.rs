//! When the owner asks where her chain ends. [`crate::head_query`] says what she makes of the answers.
//!
//! **Invariant.** The nearest certified node is asked first, and the ledger only once that has answered in its own name. So a
//! false distance to the ledger cannot hide a kiosk that holds a later block of hers.

use std::time::Duration;

use kestrel_lattice::{BlockId, Hash};
use kestrel_light::{Destination, Query, Question, Report, Request, Way};
use kestrel_mesh::{Kind, Tier};
use kestrel_proof::Evidence;
use kestrel_store::Disk;
use kestrel_sync::{Peer, Timer};

use crate::head_query::block_to_name;
use crate::{Context, Device};

/// The owner's open head query.
#[derive(Clone, Copy)]
pub(crate) struct HeadAsk {
    digest: Hash,
    at: Duration,
    /// Her last block then.
    held: Option<BlockId>,
    /// The best node in reach then, and the least that may answer.
    best: Tier,
    needs: Tier,
    /// On the shortcut, a kiosk answers in the ledger's name once it has a stamp. See [`crate::head_shortcut`].
    way: Way,
    /// How many that needed such a node went before it.
    repeats: u32,
    is_answered: bool,
}

/// Whether a certified node is nearer than the gateway.
fn has_kiosk<D>(cx: &Context<D>) -> bool {
    cx.router.nearest.as_ref().and_then(|nearest| nearest.shortcut()).is_some_and(Destination::is_trusted)
}

impl<D: Disk> Device<D> {
    pub(crate) fn ask_mesh_for_head(&mut self) {
        let Some(account) = &mut self.account else { return };
        let queries = &mut account.head_queries;
        let is_gathering = account.is_gathering && queries.lacks_answer_from(Destination::Certified);
        if account.owner.has_signed() {
            self.cx.withdraw(Kind::Head);
            return self.cx.withdraw(Kind::LostChain);
        }
        let stands = self.cx.transport.as_ref().is_some_and(|transport| transport.mesh.stands(Kind::Head));
        if queries.shortcut.review(&self.cx.clock, has_kiosk(&self.cx), stands) {
            queries.answered_by = Some(Destination::Certified);
        }
        if !is_gathering {
            self.cx.withdraw(Kind::LostChain);
        } else if queries.lost_chain_flooded_at.is_none() {
            queries.lost_chain_flooded_at = Some(self.cx.clock.now());
            self.open_head_query(Kind::LostChain, Tier::Certified, Way::Route);
        }
        if let Some(ask) = self.next_head_ask()
            && let Some(digest) = self.open_head_query(Kind::Head, ask.needs, ask.way)
            && let Some(account) = &mut self.account
        {
            account.head_queries.ask = Some(HeadAsk { digest, ..ask });
            account.head_queries.shortcut.note_asked(&self.cx.clock, ask.way);
        }
    }

    pub(super) fn hear_head_answer(&mut self, peer: Peer, report: &Report) {
        let by = report.destination(self.role.network(), self.ledger_minute());
        if let Some(queries) = self.account.as_mut().map(|account| &mut account.head_queries)
            && let Some(ask) = queries.ask.as_mut().filter(|ask| ask.digest == report.signed.confirmation.query)
        {
            ask.is_answered = true;
            if ask.way == Way::Shortcut {
                queries.shortcut.note_answer(&self.cx.clock, by == Destination::Ledger);
            }
        }
        self.hear_head_report(peer, report);
        self.take_received(Default::default());
    }

    /// She asks again if another kind of node should answer, if her query has been closed, if a node may have kept its answer
    /// back for a block that she has got since, or if she still lacks the signature of her head.
    fn next_head_ask(&self) -> Option<HeadAsk> {
        let (account, cx) = (self.account.as_ref()?, &self.cx);
        let (queries, nearest, mesh) =
            (&account.head_queries, cx.router.nearest.as_ref()?, &cx.transport.as_ref()?.mesh);
        let routed = cx.router.next_hop().and(cx.router.route()).map(|route| route.destination);
        let best = Tier::from(nearest.better_node().or(routed)?);
        // The nearest node is about to give her a later block, and she would then ask a second time.
        let awaits_leaf = self.role.wallet().is_some_and(|it| it.certified_head().is_none() && !it.has_some_of_chain());
        if awaits_leaf && account.owner.has_lost_chain() {
            return None;
        }
        let first = best.min(Tier::Certified).max(nearest.least_to_ask());
        let mut way = Way::Route;
        if best == Tier::Ledger && queries.lacks_answer_from(Destination::Ledger) {
            let has_asked_ledger = queries.ask.is_some_and(|last| last.best == best);
            way = queries.shortcut.way(has_kiosk(cx) && cx.start_up.is_in_crowd() && !has_asked_ledger);
        }
        let is_for_nearest = way == Way::Shortcut || queries.lacks_answer_from(Destination::Certified);
        let needs = if is_for_nearest { first } else { best };
        let held = block_to_name(&account.owner, &*self.role.view());
        let mut next = HeadAsk {
            digest: Hash::default(),
            at: cx.clock.now(),
            held,
            best,
            needs,
            way,
            repeats: 0,
            is_answered: false,
        };
        let Some(last) = queries.ask else { return Some(next) };
        if last.needs < needs && queries.lacks_answer_from(needs.into())
            || last.way != way && queries.lacks_answer_from(best.into())
        {
            return Some(next);
        }
        let is_out_of_reach = last.needs > best && !last.is_answered;
        let pause = if is_out_of_reach || !mesh.stands(Kind::Head) || last.is_answered && held.is_none() {
            Timer::StaleQuery
        } else if !last.is_answered && last.held != held {
            Timer::QueryAgain
        } else {
            return None;
        };
        next.repeats = last.repeats + 1;
        if cx.clock.reached(last.at + pause.backoff(Timer::IdleQuery, last.repeats)) { Some(next) } else { None }
    }

    fn open_head_query(&mut self, kind: Kind, needs: Tier, way: Way) -> Option<Hash> {
        let (account, mut challenge) = (self.account.as_mut()?, [0; 16]);
        self.challenges.fill(&mut challenge);
        let held = block_to_name(&account.owner, &*self.role.view());
        let request = Request::Head { held, is_chain_lost: kind == Kind::LostChain };
        let question = Question { challenge, asker: account.owner.address(), request };
        let query = Query::sign_for(way, self.role.network(), &self.cx.identity.key, question, Evidence::default());
        let digest = self.cx.ask(self.role.network(), (kind, needs), &query)?;
        account.head_queries.remember(digest);
        Some(digest)
    }
}
