//! The search in a full node's lattice.

use std::cell::OnceCell;
use std::collections::BTreeSet;

use kestrel_lattice::{Acct, Address, BlockStore, Lattice, LocalBody, Ref, Verdict};

use super::{Chains, Funds, Lookup, Opening, Origin, Search, Step};

/// How far back money is followed.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Horizon {
    /// To the last checkpoint. A final send cannot flip, whoever signed it. This is the payee's question.
    Checkpoint,
    /// To the agency, through final blocks only. This is the question when losses are made good.
    Agency,
}

/// A search in one state of a lattice.
pub type Provenance<'a, S> = Search<FullChains<'a, S>>;

/// A lattice, as a search reads it.
pub struct FullChains<'a, S> {
    lattice: &'a Lattice<S>,
    /// Those that are known beside the lattice's own.
    cheats: &'a BTreeSet<Address>,
    horizon: Horizon,
    agency: Option<Acct>,
    all_is_clean: OnceCell<bool>,
}

impl<'a, S: BlockStore> Provenance<'a, S> {
    /// A search that may take `budget` steps, each of which reads one block.
    pub fn new(lattice: &'a Lattice<S>, horizon: Horizon, budget: u32) -> Self {
        static NONE: BTreeSet<Address> = BTreeSet::new();
        Self::with_cheats(lattice, &NONE, horizon, budget)
    }

    /// The same, given cheats of whom the lattice may hold no proof.
    pub fn with_cheats(lattice: &'a Lattice<S>, cheats: &'a BTreeSet<Address>, horizon: Horizon, budget: u32) -> Self {
        let agency = lattice.account(&lattice.network().agency().address());
        Self::through(FullChains { lattice, cheats, horizon, agency, all_is_clean: OnceCell::new() }, budget)
    }
}

impl<S: BlockStore> Chains for FullChains<'_, S> {
    type Send = Ref;
    type Start = Acct;

    fn look_up(&self, send: Ref) -> Lookup<Acct> {
        let (lattice, payer, moved) = (self.lattice, self.lattice.fields(send).account, self.lattice.moved(send));
        let is_final = lattice.status(send).is_final;
        // Should the agency ever fork by accident, its final grants are still where all money starts.
        if moved == 0 || is_final && (self.horizon == Horizon::Checkpoint || Some(payer) == self.agency) {
            Lookup::Known(Funds::settled(moved))
        } else if lattice.is_cheat(payer) || !self.cheats.is_empty() && self.cheats.contains(&lattice.address(payer)) {
            Lookup::Known(Funds::none(Origin::Cheat))
        } else if !is_final && (lattice.is_refused(payer) || !can_pass_on(lattice, payer)) {
            Lookup::Known(Funds::none(Origin::Untraced))
        } else if Some(payer) == self.agency {
            Lookup::Known(Funds::granted(moved))
        } else {
            Lookup::ReplayFrom(payer)
        }
    }

    fn opening(&self, account: Acct, most: usize) -> Opening<Ref> {
        let lattice = self.lattice;
        if self.horizon == Horizon::Agency {
            return Opening { next_seq: 0, settled: 0, late: Vec::new() };
        }
        // A receive can be anchored before its source is, and then its money is provisional too. Each counts as if it
        // alone had to pay the lien, since the others' money may flip.
        let late = lattice.unsettled_receives(account).take(most).map(|at| {
            let (record, moved) = (lattice.record(at), lattice.moved(at));
            let source = if moved > 0 { lattice.source(at, &record) } else { None };
            match source {
                Some(source) => (record.seq, Step::Receive(source, lattice.sure_credit(at))),
                None => (record.seq, without_money(lattice, at)),
            }
        });
        Opening { next_seq: lattice.anchored(account), settled: lattice.final_balance(account), late: late.collect() }
    }

    fn step(&self, account: Acct, seq: u32) -> Step<Ref> {
        let lattice = self.lattice;
        let at = lattice.winner(account, seq).expect("a send that moved money is a winner");
        let (record, moved) = (lattice.record(at), lattice.moved(at));
        if let LocalBody::Send { .. } = record.body {
            return Step::Pay(at, moved);
        }
        let source = if moved > 0 { lattice.source(at, &record) } else { None };
        let Some(source) = source else { return without_money(lattice, at) };
        match (self.horizon, lattice.status(source).is_final) {
            (Horizon::Checkpoint, true) => Step::Settled(moved),
            (Horizon::Checkpoint, false) | (Horizon::Agency, true) => Step::Receive(source, moved),
            (Horizon::Agency, false) => Step::Settled(0),
        }
    }

    /// This reads a block for each busy account.
    fn has_nothing_to_find(&self) -> bool {
        let lattice = self.lattice;
        let is_clean = || {
            let is_busy = |account: &Acct| lattice.height(*account) > lattice.anchored(*account);
            let mut busy = (0..lattice.store().addresses()).map(Acct).filter(is_busy);
            lattice.waiting().len() == 0
                && !lattice.cheats().chain(lattice.refused()).any(|cheat| is_busy(&cheat))
                && !self.cheats.iter().filter_map(|cheat| lattice.account(cheat)).any(|cheat| is_busy(&cheat))
                && busy.all(|account| can_pass_on(lattice, account))
        };
        self.horizon == Horizon::Checkpoint && *self.all_is_clean.get_or_init(is_clean)
    }

    fn can_wait(&self) -> bool {
        self.horizon == Horizon::Checkpoint
    }

    fn terms(&self, send: Ref) -> (u32, u64) {
        (self.lattice.fields(send).seq, self.lattice.moved(send))
    }
}

/// What a block does that is no send and brings nothing.
fn without_money(lattice: &Lattice<impl BlockStore>, at: Ref) -> Step<Ref> {
    if lattice.status(at).verdict == Verdict::Waiting { Step::Waiting } else { Step::Settled(0) }
}

/// The proof of an account's last winner covers all before it. It is missing only while a bundle is admitted.
fn can_pass_on(lattice: &Lattice<impl BlockStore>, account: Acct) -> bool {
    lattice.winners(account).last().is_some_and(|head| lattice.is_provable(head))
}
