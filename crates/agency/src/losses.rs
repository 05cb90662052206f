//! The rejected payments, the forks that they came from, and who owes what for them.
//!
//! Each payer owes her own payee, so no loss has to be followed from hand to hand: see `docs/debts.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Write;

use kestrel_lattice::debts::{Debt, Debts, Owing};
use kestrel_lattice::{Acct, Address, BlockId, BlockStore, Lattice, LocalBody, Purpose, Ref, Verdict};

use crate::sum;

/// The first line of the file of losses.
const HEADER: &str = "send,payee,amount,recovered,repaid,owed,due";

/// All the damage that is known.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Losses {
    /// The payments that are rejected for good, by id.
    pub rejected: Vec<Loss>,
    /// By account and sequence number.
    pub double_spends: Vec<DoubleSpend>,
    /// By address.
    pub debtors: Vec<Debtor>,
}

/// One rejected payment.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Loss {
    /// The send.
    pub send: BlockId,
    /// Its payee.
    pub payee: Address,
    /// Its amount.
    pub cents: u64,
    /// What it moved all the same.
    pub recovered: u64,
    /// How far the rest has been made good.
    pub owing: Owing,
    /// Whether its verdict is final.
    pub is_final: bool,
}

/// One place where an account's key signed twice.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct DoubleSpend {
    /// The account.
    pub account: Address,
    /// The sequence number.
    pub seq: u32,
    /// Whether the ledger has chosen the winner.
    pub is_final: bool,
    /// The payments on the losing branches.
    pub sends: Vec<Loss>,
}

/// An account that has not paid what is finally due from it. Its payees wait until it does, or the agency does.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Debtor {
    /// The account.
    pub account: Address,
    /// Its heir, if it is closed.
    pub heir: Option<Address>,
    /// The cents that it owes for lost sends.
    pub lost: u64,
    /// The cents that are due for short sends. This is what it should pass on of a repayment.
    pub short: u64,
    /// The cents that it cannot pass on, because one of its receives is still waiting.
    pub stuck: u64,
}

/// A search under way. Its work goes with the damage, and not with the size of the lattice.
pub struct LossSearch {
    unread: BTreeSet<Acct>,
    /// [`Lattice::verdict_resets`] at the start.
    resets: u32,
    found: Losses,
}

impl LossSearch {
    /// Finds the accounts that have a loser or an anchored short send.
    pub fn start(lattice: &Lattice<impl BlockStore>) -> Self {
        let unread = lattice.accounts_with_others().chain(lattice.possible_short_debtors()).collect();
        Self { unread, resets: lattice.verdict_resets(), found: Losses::default() }
    }

    /// Reads accounts until it has read `most` blocks. True once there are none left.
    pub fn step(&mut self, lattice: &Lattice<impl BlockStore>, most: usize) -> bool {
        if lattice.verdict_resets() != self.resets {
            // A new ledger key may have changed what was final.
            *self = Self::start(lattice);
        }
        let debts = Debts::new(lattice).unbounded();
        while debts.reads() < most as u64
            && let Some(account) = self.unread.pop_first()
        {
            self.read(lattice, &debts, account);
        }
        self.unread.is_empty()
    }

    /// What it has found.
    pub fn finish(mut self) -> Losses {
        assert!(self.unread.is_empty(), "half a search would leave losses out");
        self.found.rejected.sort_unstable_by_key(|loss| loss.send);
        self.found.double_spends.sort_unstable_by_key(|spend| (spend.account, spend.seq));
        self.found.debtors.sort_unstable_by_key(|debtor| debtor.account);
        self.found
    }

    /// The whole search at one go.
    pub fn whole(lattice: &Lattice<impl BlockStore>) -> Losses {
        let mut search = Self::start(lattice);
        search.step(lattice, usize::MAX);
        search.finish()
    }

    fn read<S: BlockStore>(&mut self, lattice: &Lattice<S>, debts: &Debts<S>, account: Acct) {
        let address = lattice.address(account);
        // A cheat can sign any number of rivals that may all be for one order. The agency pays one, so only that is due.
        let surely_lost = debts.surely_lost(account);
        let sure = BTreeSet::from_iter(surely_lost.iter().map(|debt| debt.send));
        let doubtful =
            BTreeSet::from_iter(debts.lost(account).iter().map(|it| it.send).filter(|at| !sure.contains(at)));
        let loss_of = |at| {
            let mut loss = Loss::of(lattice, debts, at)?;
            if doubtful.contains(&at) {
                loss.owing.due = 0;
            }
            Some(loss)
        };

        let (mut fork_seqs, mut spends) = (BTreeMap::new(), BTreeMap::new());
        for at in lattice.others(account).filter(|at| lattice.status(*at).verdict == Verdict::Lost) {
            let (record, loss) = (lattice.record(at), loss_of(at));
            let seq = lattice.prev(at, &record).and_then(|prev| fork_seqs.get(&prev).copied()).unwrap_or(record.seq);
            fork_seqs.insert(at, seq);
            self.found.rejected.extend(loss.filter(|loss| loss.is_final));
            // A block that has lost to the ledger's `close` was signed only once.
            if !lattice.winner(account, seq).is_some_and(|winner| lattice.is_past_close(winner)) {
                let is_final = lattice.status(at).is_final;
                let spend =
                    spends.entry(seq).or_insert(DoubleSpend { account: address, seq, is_final, sends: Vec::new() });
                spend.sends.extend(loss);
            }
        }
        self.found.double_spends.extend(spends.into_values());

        if let Some(first_short) = lattice.first_short_send(account) {
            let short = lattice.winners(account).iter_from(first_short).filter_map(loss_of);
            self.found.rejected.extend(short.filter(|loss| loss.is_final));
        }

        let final_cents = |debts: Vec<Debt>| {
            let final_debts = debts.into_iter().filter(|debt| lattice.status(debt.send).is_final);
            sum(final_debts.map(|debt| debt.cents))
        };
        let [lost, short, stuck] = [surely_lost, debts.due_short(account), debts.stuck(account)].map(final_cents);
        if lost > 0 || short > 0 || stuck > 0 {
            let heir = lattice.heir(account).map(|heir| lattice.address(heir));
            self.found.debtors.push(Debtor { account: address, heir, lost, short, stuck });
        }
    }
}

impl Loss {
    /// The loss in a block, if that is a rejected payment. What a rejected repayment failed to move is owed for the send that it names.
    pub fn of<S: BlockStore>(lattice: &Lattice<S>, debts: &Debts<S>, at: Ref) -> Option<Self> {
        let status = lattice.status(at);
        if !matches!(status.verdict, Verdict::Lost | Verdict::Unfunded) {
            return None;
        }
        let LocalBody::Send { to, amount, .. } = lattice.fields(at).body else { return None };
        if lattice.purpose(at).is_some_and(|it| matches!(it, Purpose::Repays { .. }) || it.declared_loser().is_some()) {
            return None;
        }
        Some(Self {
            send: lattice.id(at),
            payee: lattice.address(to),
            cents: amount.cents(),
            recovered: lattice.moved(at),
            owing: debts.owing(at),
            is_final: status.is_final,
        })
    }
}

impl DoubleSpend {
    /// The cents that are still owed for its payments.
    pub fn owed(&self) -> u64 {
        sum(self.sends.iter().map(|loss| loss.owing.owed))
    }

    /// The cents that have been paid again.
    pub fn repaid(&self) -> u64 {
        sum(self.sends.iter().map(|loss| loss.owing.repaid))
    }
}

/// The file of losses.
pub fn losses_csv(losses: &[Loss]) -> String {
    let mut file = format!("{HEADER}\n");
    for Loss { send, payee, cents, recovered, owing: Owing { owed, due, repaid }, .. } in losses {
        _ = writeln!(file, "{send},{payee},{cents},{recovered},{repaid},{owed},{due}");
    }
    file
}
