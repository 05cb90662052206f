//! Fetches the proofs of confirmed payments in the background, so that the owner can pay with that money where no certified
//! node is in reach. The cheap ones come first, and a budget bounds the radio and the heap that they take.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::time::Duration;

use kestrel_lattice::BlockId;
use kestrel_proof::Verified;
use kestrel_sync::{Clock, Meter, Timer};

use crate::query::MOST_WANTS;
use crate::relay::kilobytes;
use crate::wallet::LightWallet;
use crate::{Item, Want};

/// A proof of up to so many kilobytes takes a link a fraction of a second, so it is asked for with the verdict.
pub(in crate::wallet) const SMALL_PROOF_KB: u8 = 8;
/// One that has not fitted in that is asked for alone, once there is budget for this much.
const LARGE_PROOF_KB: u8 = 128;
/// The kilobytes that are fetched: at once, and then in a day. Each counts times the square of the route's length, since a longer
/// route has more links, and more wallets share its last one.
const FETCHED_KB: (u32, u32) = (512, 4 << 10);
/// A query that brings less counts as so many kilobytes, since the node may have worked in vain.
const LEAST_KB: u64 = 4;
/// Nothing is fetched while the evidence takes more heap than this.
const MOST_HEAP: usize = 6 << 20;

/// The confirmed payments whose proofs are still to be asked for, those that bring most first.
pub(super) struct ProofQueue {
    small: BTreeSet<(Reverse<u64>, BlockId)>,
    large: BTreeSet<(Reverse<u64>, BlockId)>,
    /// The last send of the owner's whose proof has been asked for.
    own_send: Option<BlockId>,
    fetched: Meter<()>,
    /// How many links the route has.
    pub links: u64,
    /// When the owner last paid or was paid. A large proof holds up the next check for seconds, so it waits for a lull.
    pub traded_at: Duration,
    /// The last blocks of the chains that have come only for these proofs.
    tips: BTreeSet<BlockId>,
    /// Whether claims have come back in this run, and the budget has yet to be used on their proofs.
    pub is_first_pass: bool,
    /// Whether a lost disk may have had these proofs. They are then fetched at once, however long the route is.
    is_recovering: bool,
}

impl Default for ProofQueue {
    fn default() -> Self {
        let fetched = Meter::new(FETCHED_KB.0, Duration::from_hours(24) / FETCHED_KB.1);
        let (small, large, own_send, traded_at, tips, is_first_pass) = Default::default();
        Self { small, large, own_send, fetched, links: 1, traded_at, tips, is_first_pass, is_recovering: false }
    }
}

impl ProofQueue {
    pub fn add(&mut self, send: BlockId, cents: u64) {
        self.small.insert((Reverse(cents), send));
    }

    pub fn remove(&mut self, send: &BlockId, cents: u64) {
        self.small.remove(&(Reverse(cents), *send));
        self.large.remove(&(Reverse(cents), *send));
    }
}

impl LightWallet {
    /// The proofs to ask for when nobody is waiting for anything else.
    pub(in crate::wallet) fn proof_wants(&self, clock: &Clock) -> Vec<Want> {
        let queue = &self.confirmations.proofs;
        if self.confirmations.verdicts.is_empty() || self.held().heap() > MOST_HEAP {
            return Vec::new();
        }
        let want = |send, kilobytes| Want { item: Item::Proof(send, kilobytes), known: self.last_held_up_to(&send) };
        let left = queue.fetched.left(clock.now(), &()) / queue.cost_factor();
        let is_urgent = queue.is_first_pass || queue.is_recovering;
        let may_fetch_large =
            left >= LARGE_PROOF_KB.into() && (is_urgent || clock.expired(Timer::QueryAgain, queue.traded_at));
        // Until the owner's last send is proved, none that follows it can be.
        if let Some((send, _)) = self.payments.last_sent()
            && queue.own_send != Some(*send)
            && self.confirmed_verdict(send).is_some()
            && may_fetch_large
        {
            return vec![want(*send, LARGE_PROOF_KB)];
        }
        if left >= SMALL_PROOF_KB.into() && !queue.small.is_empty() {
            return queue.small.iter().take(MOST_WANTS).map(|(_, send)| want(*send, SMALL_PROOF_KB)).collect();
        }
        match queue.large.first() {
            Some((_, send)) if may_fetch_large => vec![want(*send, LARGE_PROOF_KB)],
            _ => Vec::new(),
        }
    }

    /// Takes note of the answer to those, whose evidence has been admitted.
    pub(in crate::wallet) fn note_fetched_proofs(
        &mut self,
        clock: &Clock,
        wants: &[Want],
        evidence: &Verified,
        bytes: usize,
    ) {
        let queue = &mut self.confirmations.proofs;
        let mut unproved = Vec::new();
        for want in wants {
            let Item::Proof(send, _) = want.item else { return };
            match self.confirmations.verdicts.get(&send) {
                Some(verdict) => unproved.push((Reverse(verdict.moved), send)),
                None if send.account == self.me => queue.own_send = Some(send),
                // A report has room for only the first few proofs, so only those before this one are known to be larger.
                None => queue.note_too_large(unproved.drain(..)),
            }
        }
        if unproved.len() == wants.len() {
            queue.note_too_large(unproved.into_iter());
        }
        if !wants.is_empty() {
            queue.fetched.spend(clock.now(), (), kilobytes(bytes).max(LEAST_KB) * queue.cost_factor());
            queue.tips.extend(evidence.runs().iter().filter(|run| run.run().proof.is_some()).map(|run| run.last()));
            queue.tips.retain(|tip| self.holdings.held.is_tip(tip));
        }
    }

    /// Whether a block ends a chain that a full node has supplied for such a proof. Its own payer and witnesses offer it
    /// to carriers. If every payee did too, each wallet of a village would come to hold all its proofs.
    pub(in crate::wallet) fn is_only_fetched(&self, tip: &BlockId) -> bool {
        self.confirmations.proofs.tips.contains(tip) && !self.is_answerable_for(&tip.account)
    }

    /// Ends the first pass once nothing more can be asked for at once.
    pub(in crate::wallet) fn poll_first_proofs(&mut self, clock: &Clock) {
        if self.confirmations.proofs.is_first_pass {
            let is_prompt = !self.is_route_congested();
            let has_more = self.claims_want().is_some() || is_prompt && !self.proof_wants(clock).is_empty();
            self.confirmations.proofs.is_first_pass = has_more && self.reach.is_working;
        }
    }

    /// Whether answers have lately been slow.
    pub fn is_route_congested(&self) -> bool {
        !self.queries.congestion().is_zero()
    }

    /// The device says whether it is getting back what a lost disk had.
    pub fn set_recovering_proofs(&mut self, is_recovering: bool) {
        self.confirmations.proofs.is_recovering = is_recovering;
    }

    /// Whether a certified node has yet to be asked for a proof that the lost disk may have had.
    pub fn has_proofs_to_recover(&self, clock: &Clock) -> bool {
        // A slow route comes and goes under a large proof.
        let has_node = self.reach.claimed.is_some() || self.certified_head().is_some();
        self.confirmations.proofs.is_recovering && has_node && !self.proof_wants(clock).is_empty()
    }

    /// Whether the proved balance is about to rise, since claims have just come back.
    pub(in crate::wallet) fn is_proving_claims(&self) -> bool {
        self.confirmations.proofs.is_first_pass
    }
}

impl ProofQueue {
    /// See [`FETCHED_KB`].
    fn cost_factor(&self) -> u64 {
        if self.is_recovering { 1 } else { self.links.pow(2) }
    }

    fn note_too_large(&mut self, sends: impl Iterator<Item = (Reverse<u64>, BlockId)>) {
        for key in sends {
            if self.small.remove(&key) {
                self.large.insert(key);
            } else {
                self.large.remove(&key);
            }
        }
    }
}
