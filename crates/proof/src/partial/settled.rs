//! What leaves say of a send: its payer's, by the anchored head and the rejected list, and its payee's, by all three lists.

use kestrel_lattice::{Address, Amount, BlockId, Body, Outcome, Verdict};

use super::judge::MOST_CLAIMS;
use super::{Judgement, PartialLattice};
use crate::{AccountProof, BaseId, Leaf, Lookup, MerkleProof, Rejected, Unclaimed};

/// What one leaf says of the block that is anchored at some sequence number.
struct Anchored {
    /// The number of the leaf's root.
    number: u64,
    /// None if the block is applied.
    rejected: Option<Rejected>,
}

impl Anchored {
    /// The verdict on the send that the block is, or that it claims.
    fn verdict_on_send(&self, amount: Amount) -> Option<Judgement> {
        match self.rejected {
            Some(Rejected { verdict: verdict @ (Verdict::Lost | Verdict::Unfunded), moved, .. }) => {
                Some(Judgement { verdict, moved, is_final: true })
            }
            Some(Rejected { verdict: Verdict::Applied, .. }) | None => {
                Some(Judgement { verdict: Verdict::Applied, moved: amount.cents(), is_final: true })
            }
            Some(_) => None,
        }
    }
}

impl PartialLattice {
    /// The verdict on a send whose payee knows that she signed no receive of it before sequence number `claimed_at`.
    ///
    /// If its sequence number is anchored and her leaf does not list it, then it moved nothing or a rival was anchored.
    /// Nobody else can conclude that, since she might have claimed it long ago.
    pub fn judge_first_claim(&self, payee: &Address, send: &BlockId, claimed_at: u32) -> Judgement {
        let judged = self.judge_payment(payee, send);
        let is_unlisted = self.unlisted_at(payee, send, claimed_at).is_some();
        if !judged.is_final && is_unlisted && self.anchored_at(send, |_| true).is_some() {
            return Judgement::DEAD;
        }
        judged
    }

    /// The verdict on a send that the caller knows to be anchored, if a leaf of its payer's speaks of its sequence number.
    pub fn judge_anchored_send(&self, send: &BlockId, amount: Amount) -> Option<Judgement> {
        self.anchored_at(send, |_| true)?.verdict_on_send(amount)
    }

    /// The same for a send whose payee's receive the caller knows to be anchored.
    pub fn judge_by_anchored_claim(&self, claim: &BlockId, send: &BlockId, amount: Amount) -> Option<Judgement> {
        self.anchored_at(claim, |leaf| has_stopped_waiting(leaf, send))?.verdict_on_send(amount)
    }

    /// Whether a send's sequence number is anchored, and a leaf of its payee's from then or later does not list it.
    pub fn is_unlisted(&self, payee: &Address, send: &BlockId) -> bool {
        self.unlisted_at(payee, send, u32::MAX).is_some()
    }

    /// The number of the oldest leaf that shows this sequence number to be anchored, to whatever block.
    pub fn covered_since(&self, id: &BlockId) -> Option<u64> {
        self.leaves(&id.account).rfind(|proof| proof.leaf.head.seq >= id.seq).map(|proof| proof.number)
    }

    /// The item for a send in the newest of its payee's leaves that shows one, and that leaf's number.
    pub(super) fn listed(&self, payee: &Address, send: &BlockId) -> Option<(u64, Unclaimed)> {
        let mut leaves = self.leaves(payee).filter(|proof| proof.leaf.unclaimed != MerkleProof::Empty).peekable();
        leaves.peek()?;
        let key = Leaf::key_of_send(send);
        leaves.find_map(|proof| match proof.leaf.unclaimed.get(&key) {
            Lookup::Present(item) => Some((proof.number, *item)),
            Lookup::Absent | Lookup::Unknown => None,
        })
    }

    /// A send's final verdict, if some leaf shows that.
    pub(super) fn settled(&self, payee: &Address, send: &BlockId) -> Option<Judgement> {
        if let Some((_, item)) = self.listed(payee, send) {
            return Some(Judgement::of(Outcome::of_send(item.amount, item.moved.into()), true));
        }
        if let Some(settled) = self.settled_by_payer(payee, send) {
            return Some(settled);
        }
        let (_, claim) = self.anchored_claim(payee, send)?;
        match claim.rejected {
            Some(Rejected { verdict: verdict @ (Verdict::Lost | Verdict::Unfunded), moved, .. }) => {
                Some(Judgement { verdict, moved, is_final: true })
            }
            // A second receive is listed with its send's verdict, which may be `applied`.
            Some(Rejected { verdict: Verdict::Applied, .. }) | None => self.applied_for_good(payee, send),
            Some(_) => None,
        }
    }

    /// The same by its payer's leaves alone.
    fn settled_by_payer(&self, payee: &Address, send: &BlockId) -> Option<Judgement> {
        match self.anchored_at(send, |_| true)?.rejected {
            Some(item) if item.hash != send.hash => Some(Judgement::DEAD),
            Some(Rejected { verdict: verdict @ Verdict::Unfunded, moved, .. }) => {
                Some(Judgement { verdict, moved, is_final: true })
            }
            None if self.is_anchored(send) => self.applied_for_good(payee, send),
            _ => None,
        }
    }

    fn applied_for_good(&self, payee: &Address, send: &BlockId) -> Option<Judgement> {
        let amount = self.terms(payee, send)?.amount;
        Some(Judgement { verdict: Verdict::Applied, moved: amount.cents(), is_final: true })
    }

    /// Whether a leaf shows that this anchored receive got its money.
    pub(super) fn is_applied_receive(&self, receive: &BlockId, source: &BlockId) -> bool {
        self.anchored_at(receive, |leaf| has_stopped_waiting(leaf, source)).is_some_and(|it| it.rejected.is_none())
    }

    /// The number of a leaf which covers this id's sequence number, and shows that the id is no receive that still waits.
    pub(super) fn not_waiting_at(&self, id: &BlockId) -> Option<u64> {
        let shows_it = |leaf: &Leaf| match self.held(id).map(|held| &held.body) {
            Some(Body::Receive { source }) => has_stopped_waiting(leaf, source),
            Some(_) => true,
            None => leaf.waiting == MerkleProof::Empty,
        };
        let mut covering = self.leaves(&id.account).filter(|proof| proof.leaf.head.seq >= id.seq);
        covering.find(|proof| shows_it(&proof.leaf)).map(|proof| proof.number)
    }

    /// If a send's sequence number is anchored: a leaf of its payee's from then or later that does not list it, though it
    /// covers none of her blocks from `claimed_at` on. The send has then lost, moved nothing, or been claimed before.
    pub(super) fn unlisted_at(&self, payee: &Address, send: &BlockId, claimed_at: u32) -> Option<u64> {
        let listed = self.listed(payee, send).map(|(number, _)| number);
        let since = self.covered_since(send).into_iter().chain(listed).min()?;
        let key = Leaf::key_of_send(send);
        let is_silent = |proof: &&AccountProof| {
            proof.number >= since
                && proof.leaf.head.seq < claimed_at
                && proof.leaf.unclaimed.get(&key) == Lookup::Absent
        };
        self.leaves(payee).find(is_silent).map(|proof| proof.number)
    }

    /// The anchored blocks that the functions above need to know as such for this send, or for any other id.
    pub(super) fn links_read_for(&self, payee: &Address, send: &BlockId) -> Vec<BlockId> {
        let mut links = Vec::from_iter(self.anchor(&send.account, send.seq).map(|hash| BlockId { hash, ..*send }));
        if self.settled_by_payer(payee, send).is_none() {
            links.extend(self.anchored_claim(payee, send).map(|(claim, _)| claim));
        }
        links
    }

    /// The leaves that the functions above read for this send.
    pub(super) fn leaves_read_for(&self, payee: &Address, send: &BlockId) -> Vec<BaseId> {
        // A leaf that voids one receive voids all later ones too, so the earliest such is the one to show.
        let mut claims = Vec::from_iter(self.claims(*payee, *send).map(|claim| claim.seq));
        if claims.is_empty() {
            claims.push(u32::MAX);
        }
        let unlisted = claims.into_iter().find_map(|claimed_at| self.unlisted_at(payee, send, claimed_at));
        let listed = self.listed(payee, send).map(|(number, _)| number);
        let claimed = self.anchored_claim(payee, send).map(|(_, anchored)| anchored.number);
        let of_payee = [listed, unlisted, claimed];
        let mut leaves: Vec<BaseId> = of_payee.into_iter().flatten().map(|number| (*payee, number)).collect();
        if listed.is_none() {
            let of_payer = [self.covered_since(send), self.anchored_at(send, |_| true).map(|it| it.number)];
            leaves.extend(of_payer.into_iter().flatten().map(|number| (send.account, number)));
            if self.terms(payee, send).is_none() {
                leaves.extend(self.not_waiting_at(send).map(|number| (send.account, number)));
            }
        }
        leaves
    }

    /// The payee's anchored receive of a send, once that receive is final, and what a leaf says of it. A second receive
    /// serves if the leaves hide the first, so holding the first as well takes nothing away.
    fn anchored_claim(&self, payee: &Address, send: &BlockId) -> Option<(BlockId, Anchored)> {
        let mut claims = self.anchored_claims(*payee, *send);
        claims.find_map(|claim| Some((claim, self.anchored_at(&claim, |leaf| has_stopped_waiting(leaf, send))?)))
    }

    /// The first few of an account's anchored receives that name this id.
    pub(super) fn anchored_claims(&self, account: Address, source: BlockId) -> impl Iterator<Item = BlockId> {
        self.claims(account, source).filter(|claim| self.is_anchored(claim)).take(MOST_CLAIMS)
    }

    /// What the newest fit leaf that covers this id's sequence number, and does not hide it, says.
    fn anchored_at(&self, id: &BlockId, is_fit: impl Fn(&Leaf) -> bool) -> Option<Anchored> {
        for AccountProof { number, leaf, .. } in self.leaves(&id.account) {
            if leaf.head.seq < id.seq || !is_fit(leaf) {
                continue;
            }
            match leaf.rejected.get(&Leaf::key_of_place(id.seq)) {
                Lookup::Present(item) => return Some(Anchored { number: *number, rejected: Some(*item) }),
                Lookup::Absent => return Some(Anchored { number: *number, rejected: None }),
                Lookup::Unknown => {}
            }
        }
        None
    }
}

fn has_stopped_waiting(leaf: &Leaf, source: &BlockId) -> bool {
    leaf.waiting.get(&Leaf::key_of_send(source)) == Lookup::Absent
}
