//! Where a payment's money comes from, as far as a light wallet's evidence shows, and how old that evidence is.

use kestrel_lattice::{Address, BlockId, Body};
use kestrel_proof::{BaseId, PartialLattice, Prover};
use kestrel_wallet::provenance::{Chains, Funds, Opening, Origin, Step};

use crate::LightWallet;

/// A light wallet's evidence, as a [`kestrel_wallet::provenance::Search`] reads it.
///
/// Leaves of one account may be of different ages, so each base has a replay of its own. Only accounts that are not
/// known to have forked are replayed, so each place has one block.
pub struct LightChains<'a>(pub &'a LightWallet);

impl LightChains<'_> {
    fn held(&self) -> &PartialLattice {
        self.0.held()
    }

    /// What a receive of `source` does.
    fn receive(&self, account: &Address, source: BlockId) -> Step<BlockId> {
        let judged = self.held().judge_payment(account, &source);
        let is_hers = self.held().payment(account, &source).is_some_and(|payment| payment.to == *account);
        match if is_hers { judged.moved } else { 0 } {
            cents if cents == 0 || judged.is_final => Step::Settled(cents),
            cents => Step::Receive(source, cents),
        }
    }

    /// An `open` has no date. Provisional money after it has the date of its sources, but final money may be of any age.
    fn date_of_open(&self, account: Address) -> u32 {
        let is_final = |body: &Body| matches!(body, Body::Receive { source } if self.held().judge_payment(&account, source).is_final);
        if self.held().blocks_of(account).any(|(_, body)| is_final(body)) { 0 } else { u32::MAX }
    }

    fn needs_check(&self, send: &BlockId) -> bool {
        send.account != self.0.owner().address() && !self.0.is_checked(send)
    }
}

impl Chains for LightChains<'_> {
    type Send = BlockId;
    type Start = BaseId;

    fn look_up(&self, send: BlockId) -> Result<Funds, BaseId> {
        let (held, judged) = (self.held(), self.held().judge(&send));
        if judged.moved == 0 || judged.is_final {
            Ok(Funds::settled(judged.moved))
        } else if held.is_cheat(&send.account) {
            Ok(Funds::none(Origin::Cheat))
        } else if send.account == held.network().agency().address() {
            // The agency's clock is trusted too, so a grant has its own date.
            let unchecked = held.payment(&send.account, &send).filter(|_| self.needs_check(&send)).map(|it| it.minute);
            Ok(Funds { unchecked, ..Funds::granted(judged.moved) })
        } else {
            held.start_before(&send)
                .map_or(Ok(Funds::none(Origin::Untraced)), |start| Err((send.account, start.number)))
        }
    }

    fn opening(&self, (account, number): BaseId, most: usize) -> Opening<BlockId> {
        let Some(leaf) = self.held().leaves(&account).find(|proof| proof.number == number).map(|it| &it.leaf) else {
            return Opening { next_seq: 1, settled: 0, late: Vec::new() };
        };
        let late = leaf.waiting.items().take(most).map(|it| (leaf.head.seq, self.receive(&account, it.source)));
        Opening { next_seq: leaf.head.seq + 1, settled: leaf.balance, late: late.collect() }
    }

    fn step(&self, (account, _): BaseId, seq: u32) -> Step<BlockId> {
        let held = self.held();
        let Some((id, block)) = held.ids_at(&account, seq).into_iter().find_map(|id| Some((id, held.block(&id)?)))
        else {
            return Step::Settled(0);
        };
        match block.body {
            Body::Send { .. } => Step::Pay(id, held.judge(&id).moved),
            Body::Receive { source } if !held.is_void_receive(&id) => self.receive(&account, source),
            _ => Step::Settled(0),
        }
    }

    fn unchecked(&self, send: BlockId, (account, number): BaseId) -> Option<u32> {
        let date = || self.held().root(number).map_or_else(|| self.date_of_open(account), |root| root.minute);
        self.needs_check(&send).then(date)
    }

    fn terms(&self, send: BlockId) -> (u32, u64) {
        (send.seq, self.held().judge(&send).moved)
    }
}
