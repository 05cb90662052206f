//! Where a payment's money comes from, as far as a light wallet's evidence shows, and how old that evidence is.

use kestrel_lattice::{Address, BlockId, Body, Keyring, Verdict};
use kestrel_proof::{BaseId, PartialLattice, Prover};
use kestrel_wallet::View;
use kestrel_wallet::provenance::{Chains, Funds, Lookup, Opening, Origin, Step};

use super::LightWallet;

/// A light wallet's evidence, as a [`kestrel_wallet::provenance::Search`] reads it.
///
/// Leaves of one account may be of different ages, so each base has a replay of its own. An account that has been cleared
/// may have dead branches here, so a replay takes only the winners that follow its own base.
pub(super) struct LightChains<'a>(pub &'a LightWallet);

impl LightWallet {
    /// Whether a payment waits because a certified node has said that a backlog may reject it.
    pub fn is_in_dispute(&self, send: &BlockId) -> bool {
        // A trace replays the payer's whole unsettled chain, which is too slow for every answer about a payment.
        self.checks.is_disputed(send) && self.view().trace(send).funds.origin == Origin::Disputed
    }
}

impl LightChains<'_> {
    fn held(&self) -> &PartialLattice {
        self.0.held()
    }

    /// What a receive of `source` does, if the lien may take so many of its cents.
    ///
    /// A proof of funds leaves out the sources that it does not need, so a receive that waits here means nothing.
    fn receive(&self, account: &Address, source: BlockId, lien: u128) -> Step<BlockId> {
        let judged = self.held().judge_payment(account, &source);
        let is_hers = self.held().terms(account, &source).is_some_and(|terms| terms.to == *account);
        let cents = if is_hers { u128::from(judged.moved).saturating_sub(lien) as u64 } else { 0 };
        if cents == 0 || judged.is_final { Step::Settled(cents) } else { Step::Receive(source, cents) }
    }

    /// An `open` has no date. Provisional money after it has the date of its sources, but final money may be of any age.
    fn date_of_open(&self, account: Address) -> Option<u32> {
        let is_final = |source| self.held().judge_payment(&account, source).is_final;
        let mut blocks = self.held().blocks_of(account);
        if blocks.any(|(_, body)| matches!(body, Body::Receive { source } if is_final(source))) {
            Some(0)
        } else {
            None
        }
    }
}

impl Chains for LightChains<'_> {
    type Send = BlockId;
    type Start = BaseId;

    fn look_up(&self, send: BlockId) -> Lookup<BaseId> {
        let (held, judged) = (self.held(), self.held().judge_block(&send));
        if judged.verdict == Verdict::Waiting {
            return Lookup::Known(Funds::none(Origin::Untraced));
        }
        if judged.moved == 0 || judged.is_final {
            return Lookup::Known(Funds::settled(judged.moved));
        }
        if let Some(flag) = self.0.flag_of(&send) {
            return Lookup::Known(Funds::none(Origin::Flagged(flag)));
        }
        if self.0.refused.contains(&send.account) {
            return Lookup::Known(Funds::none(Origin::Untraced));
        }
        if send.account == held.network().agency().address() {
            // The agency's clock is trusted too, so a grant has its own date.
            let proof_date = held.terms(&send.account, &send).map(|terms| terms.minute);
            return Lookup::Known(Funds { proof_date, ..Funds::granted(judged.moved) });
        }
        match held.start_before(&send) {
            Some(start) => Lookup::ReplayFrom(start.id()),
            None => Lookup::Known(Funds::none(Origin::Untraced)),
        }
    }

    fn opening(&self, (account, number): BaseId, most: usize) -> Opening<BlockId> {
        let Some(leaf) = self.held().leaves(&account).find(|proof| proof.number == number).map(|it| &it.leaf) else {
            return Opening { next_seq: 1, settled: 0, late: Vec::new() };
        };
        let waiting = leaf.waiting.items().take(most);
        let late = waiting.map(|it| (leaf.head.seq, self.receive(&account, it.source, leaf.lien_on(it))));
        Opening { next_seq: leaf.head.seq + 1, settled: leaf.balance, late: late.collect() }
    }

    fn step(&self, (account, number): BaseId, seq: u32) -> Step<BlockId> {
        let held = self.held();
        let follows_base = |id: &BlockId| held.start_before(id).is_some_and(|start| start.number == number);
        let rivals = held.ids_at(&account, seq);
        let winner = match held.cheating(&account) {
            None => rivals.last(),
            Some(_) => rivals.filter(|id| !held.has_lost(id)).max_by_key(follows_base),
        };
        let Some(id) = winner else { return Step::Settled(0) };
        match held.block(&id).map(|block| block.body) {
            Some(Body::Send { .. }) => Step::Pay(id, held.judge_block(&id).moved),
            Some(Body::Receive { source }) if !held.is_void_receive(&id) => self.receive(&account, source, 0),
            _ => Step::Settled(0),
        }
    }

    /// The owner's own chain cannot be replayed to her, but her payee can claim an old send of hers again on a new branch.
    /// Its money was unspent when she signed it, and when this leaf of hers did not have it yet.
    fn proof_date(&self, send: BlockId, (account, number): BaseId) -> Option<u32> {
        if account == self.0.me {
            let signed = self.held().terms(&account, &send).map_or(0, |terms| terms.minute);
            let signed = kestrel_lattice::Day::of_send(signed).map_or(signed, kestrel_lattice::Day::start);
            return Some(signed.max(self.held().root(number).map_or(0, |root| root.minute)));
        }
        self.held().root(number).map_or_else(|| self.date_of_open(account), |root| Some(root.minute))
    }

    fn is_superseded(&self, source: BlockId) -> bool {
        self.0.is_superseded_source(&source)
    }

    fn terms(&self, send: BlockId) -> (u32, u64) {
        (send.seq, self.held().judge_block(&send).moved)
    }
}
