//! When the owner asks where her chain ends. [`crate::head_query`] says what she makes of the answers.
//!
//! **Invariant.** The nearest certified node is asked first, and the ledger only once that has answered in its own name. So a
//! false distance to the ledger cannot hide a kiosk that holds a later block of hers.

use std::time::Duration;

use kestrel_lattice::{BlockId, Hash};
use kestrel_light::{Destination, Query, Question, Report, Request};
use kestrel_mesh::{Kind, Tier};
use kestrel_proof::Evidence;
use kestrel_store::Disk;
use kestrel_sync::{Peer, Timer};

use crate::Device;
use crate::head_query::block_to_name;

/// The owner's open head query.
#[derive(Clone, Copy)]
pub(crate) struct HeadAsk {
    digest: Hash,
    at: Duration,
    /// Her last block then.
    held: Option<BlockId>,
    needs: Tier,
    /// How many that needed such a node went before it.
    repeats: u32,
    is_answered: bool,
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
        if !is_gathering {
            self.cx.withdraw(Kind::LostChain);
        } else if queries.lost_chain_flooded_at.is_none() {
            queries.lost_chain_flooded_at = Some(self.cx.clock.now());
            self.open_head_query(Kind::LostChain, Tier::Certified);
        }
        if let Some(ask) = self.next_head_ask()
            && let Some(digest) = self.open_head_query(Kind::Head, ask.needs)
            && let Some(account) = &mut self.account
        {
            account.head_queries.ask = Some(HeadAsk { digest, ..ask });
        }
    }

    pub(super) fn hear_head_answer(&mut self, peer: Peer, report: &Report) {
        let ask = self.account.as_mut().and_then(|account| account.head_queries.ask.as_mut());
        if let Some(ask) = ask.filter(|ask| ask.digest == report.signed.confirmation.query) {
            ask.is_answered = true;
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
        let needs = if queries.lacks_answer_from(Destination::Certified) { first } else { best };
        let held = block_to_name(&account.owner, &*self.role.view());
        let mut next =
            HeadAsk { digest: Hash::default(), at: cx.clock.now(), held, needs, repeats: 0, is_answered: false };
        let Some(last) = queries.ask else { return Some(next) };
        if last.needs < needs && queries.lacks_answer_from(needs.into()) {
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

    fn open_head_query(&mut self, kind: Kind, needs: Tier) -> Option<Hash> {
        let (account, mut challenge) = (self.account.as_mut()?, [0; 16]);
        self.challenges.fill(&mut challenge);
        let held = block_to_name(&account.owner, &*self.role.view());
        let request = Request::Head { held, is_chain_lost: kind == Kind::LostChain };
        let question = Question { challenge, asker: account.owner.address(), request };
        let query = Query::sign(self.role.network(), &self.cx.identity.key, question, Evidence::default());
        let digest = self.cx.ask(self.role.network(), (kind, needs), &query)?;
        account.head_queries.remember(digest);
        Some(digest)
    }
}
