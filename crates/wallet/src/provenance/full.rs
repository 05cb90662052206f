//! The search in a full node's lattice.

use std::cell::OnceCell;

use kestrel_lattice::{Acct, BlockStore, Lattice, LocalBody, Ref, Verdict};
use kestrel_proof::{Flag, Flags};

use super::{Chains, Funds, Lookup, Opening, Origin, Search, Step};

/// How far back money is followed.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Horizon {
    /// To the last checkpoint. A final send cannot flip, whoever signed it. This is the payee's question.
    Checkpoint,
    /// To the agency, through final blocks only. This is the question for a closed account's cap.
    Agency,
}

/// A search in one state of a lattice.
pub type Provenance<'a, S> = Search<FullChains<'a, S>>;

/// A lattice, as a search reads it.
pub struct FullChains<'a, S> {
    lattice: &'a Lattice<S>,
    flags: Flags<'a, S>,
    horizon: Horizon,
    agency: Option<Acct>,
    all_is_clean: OnceCell<bool>,
    /// See [`Provenance::set_is_behind`].
    is_behind: bool,
}

impl<'a, S: BlockStore> Provenance<'a, S> {
    /// A search that may take `budget` steps, each of which reads one block.
    pub fn new(lattice: &'a Lattice<S>, horizon: Horizon, budget: u32) -> Self {
        Self::with_flags(Flags::from_blocks(lattice), horizon, budget)
    }

    /// The same, given flags that the lattice's own blocks may not show.
    pub fn with_flags(flags: Flags<'a, S>, horizon: Horizon, budget: u32) -> Self {
        let lattice = flags.lattice();
        let agency = lattice.account(&lattice.network().agency().address());
        Self::through(
            FullChains { lattice, flags, horizon, agency, all_is_clean: OnceCell::new(), is_behind: false },
            budget,
        )
    }

    /// Says, before the first trace, whether the node knows that it lacks checkpoints. A receive that waits then counts against
    /// no payment, as on a light wallet, since its source may simply have been settled elsewhere.
    pub fn set_is_behind(&mut self, is_behind: bool) {
        self.chains.is_behind = is_behind;
    }

    /// The flags that it goes by.
    pub fn flags(&self) -> &Flags<'a, S> {
        &self.chains.flags
    }
}

impl<S: BlockStore> FullChains<'_, S> {
    fn flag(&self, account: Acct) -> Option<Flag> {
        match self.horizon {
            Horizon::Checkpoint => self.flags.of(account),
            Horizon::Agency if self.lattice.has_conflict(account) => self.flags.of(account),
            Horizon::Agency => None,
        }
    }

    fn is_untraceable(&self, account: Acct) -> bool {
        self.lattice.is_refused(account) || !can_pass_on(self.lattice, account)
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
        } else if self.horizon == Horizon::Checkpoint && lattice.is_in_dispute(send) {
            Lookup::Known(Funds::none(Origin::Disputed))
        } else if let Some(flag) = self.flag(payer) {
            Lookup::Known(Funds::none(Origin::Flagged(flag)))
        } else if !is_final && (self.is_untraceable(payer) || self.flags.debts().needs_finality(send)) {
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
                None => (record.seq, without_money(lattice, at, self.is_behind)),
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
        let Some(source) = source else { return without_money(lattice, at, self.is_behind) };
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
            let needs_finality = |at: &Ref| self.flags.debts().needs_finality(*at);
            let has_doubt = |account| {
                self.flag(account).is_some()
                    || self.is_untraceable(account)
                    || lattice.unanchored(account).iter().any(needs_finality)
            };
            lattice.waiting().len() == 0 && lattice.dispute_revision().is_none() && !busy.any(has_doubt)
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
fn without_money(lattice: &Lattice<impl BlockStore>, at: Ref, is_behind: bool) -> Step<Ref> {
    if !is_behind && lattice.status(at).verdict == Verdict::Waiting { Step::Waiting } else { Step::Settled(0) }
}

/// The proof of an account's last winner covers all before it. It is missing only while a bundle is admitted.
fn can_pass_on(lattice: &Lattice<impl BlockStore>, account: Acct) -> bool {
    lattice.winners(account).last().is_some_and(|head| lattice.is_provable(head))
}
