//! Which accounts are flagged, as a full node finds from its blocks and from the standings that it has heard.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};

use kestrel_lattice::debts::Debts;
use kestrel_lattice::{Acct, Address, BlockId, BlockStore, Lattice, Ref, Verdict};

use super::{Conflict, Finding, Flag, Standings};

/// The flags in one state of a lattice. Each is worked out when it is first asked for, since an account may have many losers.
pub struct Flags<'a, S> {
    lattice: &'a Lattice<S>,
    standings: &'a Standings,
    /// Conflicts that the device knows of, and whose blocks the lattice may lack.
    unheld: &'a BTreeSet<Conflict>,
    debts: Debts<'a, S>,
    settled_debts: Debts<'a, S>,
    known: RefCell<BTreeMap<Acct, Option<Flag>>>,
}

impl<'a, S: BlockStore> Flags<'a, S> {
    /// By the blocks alone, as the ledger finds them.
    pub fn from_blocks(lattice: &'a Lattice<S>) -> Self {
        Self::new(lattice, Standings::none())
    }

    /// By the blocks, and by standings that may be newer than those.
    pub fn new(lattice: &'a Lattice<S>, standings: &'a Standings) -> Self {
        static NONE: BTreeSet<Conflict> = BTreeSet::new();
        let (debts, settled_debts) = (Debts::new(lattice), Debts::settled(lattice));
        Self { lattice, standings, unheld: &NONE, debts, settled_debts, known: RefCell::default() }
    }

    /// The same, given conflicts whose blocks the lattice may lack.
    pub fn with_conflicts(self, unheld: &'a BTreeSet<Conflict>) -> Self {
        Self { unheld, ..self }
    }

    /// The lattice.
    pub fn lattice(&self) -> &'a Lattice<S> {
        self.lattice
    }

    /// Its debts.
    pub fn debts(&self) -> &Debts<'a, S> {
        &self.debts
    }

    /// Whether it is plain, without looking at any account, that none is flagged.
    pub fn are_none(&self) -> bool {
        self.lattice.accounts_in_question().next().is_none()
            && self.standings.iter().len() == 0
            && self.unheld.is_empty()
            && self.lattice.enforced_winners().next().is_none()
    }

    /// Why an account's provisional money is risky, if it is.
    pub fn of(&self, account: Acct) -> Option<Flag> {
        *self.known.borrow_mut().entry(account).or_insert_with(|| {
            let strayed = if self.has_strayed(account) { Some(Flag::Conflict) } else { None };
            let heard = self.heard(account);
            self.unless_agency(account, heard.max(self.shown(account, heard)).max(strayed))
        })
    }

    /// An account's standing. Its provisional money can be risky though that is good, if its head here is behind the ledger's.
    pub fn standing_of(&self, address: &Address) -> Option<Flag> {
        let Some(account) = self.lattice.account(address) else { return self.standings.flag(address) };
        match self.standings.finding(address) {
            Some(finding) if !finding.is_forked && self.lattice.winner(account, finding.head.seq).is_none() => {
                let heard = self.heard(account);
                self.unless_agency(account, heard.max(self.shown(account, heard)))
            }
            _ => self.of(account),
        }
    }

    /// [`Flags::of`] for the account of one block. A block that the lattice lacks may be on the ledger's branch, even if the
    /// winners here are not.
    pub fn of_block(&self, id: &BlockId) -> Option<Flag> {
        let (lattice, account) = (self.lattice, self.lattice.account(&id.account)?);
        if lattice.find(id).is_some() || self.standings.get(&id.account).is_none() {
            return self.of(account);
        }
        if self.has_strayed(account) {
            return self.unless_agency(account, self.heard(account));
        }
        let rivalry = lattice.winner(account, id.seq).map(|_| Flag::Conflict);
        self.unless_agency(account, self.of(account).max(rivalry))
    }

    /// Whether an account is in arrears only by short sends, which money that is on its way to it may pay.
    pub fn is_only_short(&self, account: Acct) -> bool {
        let is_short = |debts: &Debts<S>| {
            let short = debts.due_short(account).into_iter().chain(debts.inherited(account));
            let cents = short.fold(0, |cents: u64, debt| cents.saturating_add(debt.cents));
            // A sum that has saturated would hide any other debt, and no money can pay it.
            !debts.is_in_arrears(account) || (1..u64::MAX).contains(&cents) && debts.arrears(account) == cents
        };
        if self.of(account) != Some(Flag::Arrears) || !is_short(&self.debts) || !is_short(&self.settled_debts) {
            return false;
        }
        // The flag of an account in arrears says nothing of a second receive among its losers.
        !self.lattice.is_forked(account) || !self.lattice.has_claimed_twice(account)
    }

    /// What the ledger would sign of an account.
    pub fn finding(&self, account: Acct) -> Finding {
        let (lattice, flag) = (self.lattice, self.of(account));
        let last_anchored = lattice.anchored(account).checked_sub(1).and_then(|seq| lattice.winner(account, seq));
        let head = last_anchored.map_or(lattice.network().open_id(lattice.address(account)), |at| lattice.id(at));
        let mut dead_forks = Vec::new();
        if flag.is_none() {
            let forks = lattice.forks(account).into_iter().map(|(parent, _)| lattice.id(parent));
            dead_forks.extend(forks.filter(|fork| fork.seq >= head.seq).map(|fork| fork.hash));
            dead_forks.truncate(Finding::MOST_DEAD_FORKS);
        }
        let (checkpoint, is_forked) = (lattice.last_checkpoint().0, lattice.is_forked(account));
        let order = lattice.close(account).and_then(|close| lattice.closing_order(close)).map(Box::new);
        let mut unpaid = None;
        if flag == Some(Flag::Arrears) {
            let last_debt = self.debts.lost(account).pop().or_else(|| self.settled_debts.lost(account).pop());
            unpaid = last_debt.map(|debt| Box::new(lattice.id(debt.send)));
        }
        Finding { is_forked, dead_forks, unpaid, order, ..Finding::new(head, checkpoint, flag) }
    }

    /// The flag that the lattice's own blocks need not show.
    fn heard(&self, account: Acct) -> Option<Flag> {
        let address = self.lattice.address(account);
        let named = self.lattice.last_enforced_winner(account).map(|winner| Conflict::before(&winner));
        let uncleared =
            self.unheld.iter().chain(&named).filter(|it| it.account() == address && !self.standings.clears(it));
        uncleared.map(Conflict::flag).max().max(self.standings.flag(&address))
    }

    /// Whether an account's winners here are not known to be on the branch that the ledger chose.
    fn has_strayed(&self, account: Acct) -> bool {
        let Some(finding) = self.standings.finding(&self.lattice.address(account)) else { return false };
        !self.lattice.find(&finding.head).is_some_and(|head| self.lattice.is_winner(head))
    }

    /// The agency can mint, and signs its lost payments again, so its forks cost no payee anything.
    fn unless_agency(&self, account: Acct, flag: Option<Flag>) -> Option<Flag> {
        let is_agency = || self.lattice.address(account) == self.lattice.network().agency().address();
        if flag == Some(Flag::Conflict) && is_agency() { None } else { flag }
    }

    /// The flag that the blocks show. One that is no worse than `heard` may be left out.
    fn shown(&self, account: Acct, heard: Option<Flag>) -> Option<Flag> {
        let lattice = self.lattice;
        if lattice.heir(account).is_some() {
            return Some(Flag::Closed);
        }
        if lattice.has_repeated_winner(account) {
            return Some(Flag::Cheat);
        }
        // Its debts could show nothing worse, and it may have any number of short sends to read.
        if heard >= Some(Flag::Arrears) && !lattice.is_forked(account) {
            return None;
        }
        if self.debts.is_in_arrears(account) {
            return Some(Flag::Arrears);
        }
        // This reads every loser, so it is put off until it is all that stands between the account and a good standing.
        if lattice.is_forked(account) && lattice.has_claimed_twice(account) {
            return Some(Flag::Cheat);
        }
        // A repayment that is not final may yet lose to a rival.
        let awaits_repayment = self.settled_debts.is_in_arrears(account);
        if !awaits_repayment && !lattice.is_forked(account) {
            return None;
        }
        let is_undecided = match self.standings.finding(&lattice.address(account)) {
            // This node lacks the checkpoints by which the ledger has cleared the account.
            Some(finding) if finding.checkpoint > lattice.last_checkpoint().0 => {
                let mut forks = lattice.forks(account).into_iter();
                forks.any(|(parent, _)| !finding.clears(&Conflict::After(lattice.id(parent))))
            }
            _ if awaits_repayment => return Some(Flag::Arrears),
            _ => lattice.others(account).any(|at| !has_lost_for_good(lattice, at)),
        };
        if is_undecided { Some(Flag::Conflict) } else { None }
    }
}

fn has_lost_for_good(lattice: &Lattice<impl BlockStore>, at: Ref) -> bool {
    let status = lattice.status(at);
    status.verdict == Verdict::Lost && status.is_final
}
