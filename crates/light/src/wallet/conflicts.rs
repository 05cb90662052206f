//! The accounts whose provisional money a light wallet calls risky: those with a conflict that no good standing has
//! cleared, and those with a bad standing.
//!
//! The proofs of conflicts are kept apart from its other evidence, since their blocks need not chain back to anything. A named
//! winner shows its conflict by itself, so the wallet neither keeps nor fetches a proof of that one.

use std::collections::{BTreeMap, BTreeSet};

use kestrel_lattice::{Address, BlockId, Hash, Keyring, Network};
use kestrel_proof::{AccountStanding, Conflict, ConflictingPair, Evidence, Flag, PartialLattice, Prover, Standings};

use super::{LightWallet, Record};
use crate::conflicts_digest;

/// The most accounts whose conflicts are remembered.
const MOST_ACCOUNTS: usize = 1 << 16;
/// The bytes that are kept of proofs of the usual size, and of all longer ones. A cheat can pad his.
const SHORT_BYTES: usize = 4 << 20;
const LONG_BYTES: usize = 512 << 10;
const LONGEST_SHORT: usize = 4 << 10;

/// The uncleared conflicts, and the standings that clear them.
#[derive(Default)]
pub(super) struct Conflicts {
    /// Each account's gravest comes first. A proof is empty if there was no room for it. The wallet then knows of the conflict, and cannot tell others.
    proofs: BTreeMap<Address, Vec<(Conflict, Evidence)>>,
    short_bytes: usize,
    long_bytes: usize,
    /// The device keeps these in a file of their own, and hands them over after each start.
    standings: Standings,
    /// The conflicts whose winners the ledger has named, cleared or not, each as [`Conflict::before`] gives it.
    named: BTreeSet<Conflict>,
}

impl Conflicts {
    pub fn standings(&self) -> &Standings {
        &self.standings
    }

    pub fn follow_ledger_key(&mut self, network: &Network) {
        self.standings.follow(network);
        self.named.clear();
    }

    /// Takes a named winner in the place of the proof of its conflict.
    pub fn add_named(&mut self, winner: &BlockId) {
        self.named.insert(Conflict::before(winner));
        self.forget(
            winner.account,
            |conflict| matches!(conflict, Conflict::After(fork) if fork.seq == winner.seq.saturating_sub(1)),
        );
    }

    fn is_named(&self, conflict: &Conflict) -> bool {
        let Conflict::After(fork) = conflict else { return false };
        self.named.contains(&Conflict::before(&BlockId { seq: fork.seq.saturating_add(1), ..*fork }))
    }

    /// An account's latest conflict that has a named winner.
    fn last_named(&self, account: &Address) -> Option<&Conflict> {
        let last = BlockId { account: *account, seq: u32::MAX, ..BlockId::FIRST };
        self.named.range(Conflict::somewhere_in(*account)..=Conflict::After(last)).next_back()
    }

    fn of(&self, account: &Address) -> &[(Conflict, Evidence)] {
        self.proofs.get(account).map_or(&[], Vec::as_slice)
    }

    /// Whether an account is known to have had a conflict, even one that is cleared.
    pub fn has_had_conflict(&self, account: &Address) -> bool {
        self.proofs.contains_key(account)
            || self.last_named(account).is_some()
            || self.standings.finding(account).is_some_and(|finding| finding.is_forked)
    }

    /// Whether any account may have had one.
    pub fn has_any(&self) -> bool {
        !self.proofs.is_empty() || !self.named.is_empty() || self.standings.iter().len() > 0
    }

    /// Whether it has room for no more, so that any account may be one that it was warned of.
    pub fn is_full(&self) -> bool {
        self.proofs.len() >= MOST_ACCOUNTS || self.standings.is_full()
    }

    fn flag(&self, network: &Network, account: &Address) -> Option<Flag> {
        let named = self.last_named(account).filter(|conflict| !self.standings.clears(conflict));
        let conflicts = self.of(account).iter().map(|(conflict, _)| conflict).chain(named);
        let flag = conflicts.map(Conflict::flag).max().max(self.standings.flag(account));
        if flag == Some(Flag::Conflict) && is_agency(network, account) { None } else { flag }
    }

    /// Whether a conflict would be news, and would be kept.
    pub fn wants(&self, conflict: &Conflict) -> bool {
        let would_be_kept = match self.of(&conflict.account()) {
            [] => self.proofs.len() < MOST_ACCOUNTS,
            // The account's other conflicts say more than one that could be anywhere in it.
            _ if *conflict == Conflict::somewhere_in(conflict.account()) => false,
            known @ [.., (mildest, _)] => known.len() < Conflict::MOST_AN_ACCOUNT || mildest < conflict,
        };
        would_be_kept && !self.knows(conflict) && !self.standings.clears(conflict) && !self.is_named(conflict)
    }

    fn knows(&self, conflict: &Conflict) -> bool {
        self.of(&conflict.account()).iter().any(|(known, _)| known == conflict)
    }

    pub fn proof(&self, conflict: &Conflict) -> Evidence {
        let mut known = self.of(&conflict.account()).iter();
        known.find(|(known, _)| known == conflict).map(|(_, proof)| proof.clone()).unwrap_or_default()
    }

    /// The conflicts whose proofs it can pass on.
    pub fn provable(&self) -> impl Iterator<Item = Conflict> {
        self.proofs.keys().flat_map(|account| self.provable_of(account))
    }

    pub fn provable_of(&self, account: &Address) -> impl Iterator<Item = Conflict> + use<'_> {
        self.of(account).iter().filter(|(_, proof)| !proof.is_empty()).map(|(conflict, _)| *conflict)
    }

    fn iter(&self) -> impl Iterator<Item = Conflict> {
        self.proofs.values().flatten().map(|(conflict, _)| *conflict)
    }

    pub fn digest(&self) -> Hash {
        conflicts_digest(self.iter())
    }

    /// Returns the record to keep, if the conflict is wanted. An account's gravest are kept, since those are cleared last.
    pub fn add(&mut self, conflict: Conflict, mut proof: Evidence) -> Option<Record> {
        if !self.wants(&conflict) {
            return None;
        }
        let (bytes, used, most) = self.budget_for(&proof);
        if *used + bytes <= most {
            *used += bytes;
        } else {
            proof = Evidence::default();
        }
        let known = self.proofs.entry(conflict.account()).or_default();
        known.reserve_exact(1);
        known.insert(known.partition_point(|(other, _)| *other > conflict), (conflict, proof.clone()));
        if known.len() > Conflict::MOST_AN_ACCOUNT
            && let Some((_, mildest)) = known.pop()
        {
            self.release(&mildest);
        }
        Some(Record::Conflict(conflict, proof))
    }

    /// Reads back a record of format 8 or earlier, which names only the account.
    pub fn add_unnamed(&mut self, network: &Network, account: Address, proof: Evidence) {
        let proved = Conflict::proved_by(network, account, &proof.clone().trusted(network));
        self.add(proved.first().copied().unwrap_or_else(|| Conflict::somewhere_in(account)), proof);
    }

    /// The bytes of a proof, and how many are used and allowed for proofs of that size.
    fn budget_for(&mut self, proof: &Evidence) -> (usize, &mut usize, usize) {
        let bytes = if proof.is_empty() { 0 } else { proof.bytes() };
        if bytes <= LONGEST_SHORT {
            (bytes, &mut self.short_bytes, SHORT_BYTES)
        } else {
            (bytes, &mut self.long_bytes, LONG_BYTES)
        }
    }

    fn release(&mut self, proof: &Evidence) {
        let (bytes, used, _) = self.budget_for(proof);
        *used -= bytes;
    }

    /// Keeps a standing, and forgets the conflicts that it clears. Says whether it was news.
    fn add_standing(&mut self, network: &Network, standing: &AccountStanding) -> bool {
        if !self.standings.insert(network, standing) {
            return false;
        }
        self.forget(standing.account(), |conflict| standing.finding.clears(conflict));
        true
    }

    fn forget(&mut self, account: Address, is_over: impl Fn(&Conflict) -> bool) {
        let mut known = self.proofs.remove(&account).unwrap_or_default();
        for (_, proof) in known.extract_if(.., |(conflict, _)| is_over(conflict)) {
            self.release(&proof);
        }
        if !known.is_empty() {
            self.proofs.insert(account, known);
        }
    }

    pub fn records(&self) -> impl Iterator<Item = Record> {
        self.proofs.values().flatten().map(|(conflict, proof)| Record::Conflict(*conflict, proof.clone()))
    }
}

/// The agency can mint, and signs its lost payments again, so its forks cost no payee anything.
fn is_agency(network: &Network, account: &Address) -> bool {
    *account == network.agency().address()
}

/// Whether a block that wins here is shown to be on one branch with an anchored one. A leaf at or beyond that shows it too.
fn shares_branch(held: &PartialLattice, winner: &BlockId, anchored: &BlockId) -> bool {
    let Some(base) = held.start_before(winner) else { return false };
    if base.head.seq >= anchored.seq || held.is_anchored(winner) {
        return true;
    }
    // The winners that follow one base form one branch.
    !held.has_lost(anchored) && held.start_before(anchored).is_some_and(|start| start.head == base.head)
}

impl LightWallet {
    /// The latest standing that it has heard of each account.
    pub fn standings(&self) -> &Standings {
        self.conflicts.standings()
    }

    /// Takes an authentic standing, and says whether it was news.
    pub fn add_standing(&mut self, standing: &AccountStanding) -> bool {
        if !self.conflicts.add_standing(self.holdings.held.network(), standing) {
            return false;
        }
        // A conflict that it does not clear may never have been offered.
        self.spreading.note_conflict(standing.account());
        self.revision += 1;
        true
    }

    /// The conflicts that it knows of, and that are neither cleared nor have a named winner.
    pub fn conflicts(&self) -> impl Iterator<Item = Conflict> {
        self.conflicts.iter()
    }

    /// The accounts that have an uncleared conflict, or a bad standing.
    pub fn flagged(&self) -> BTreeSet<Address> {
        let named = self.conflicts.named.iter().filter(|conflict| !self.standings().clears(conflict));
        let conflicted = self.conflicts.proofs.keys().copied().chain(named.map(Conflict::account));
        conflicted.chain(self.standings().flagged()).collect()
    }

    /// Why an account is among those.
    pub fn flag_of_account(&self, account: &Address) -> Option<Flag> {
        self.conflicts.flag(self.held().network(), account)
    }

    /// Why the payer of a winning, provisional send makes it risky, if she does. After a good standing, the send must also be shown
    /// to be on the branch that the ledger chose.
    pub fn flag_of(&self, send: &BlockId) -> Option<Flag> {
        if let Some(flag) = self.flag_of_account(&send.account) {
            return Some(flag);
        }
        let (held, head) = (self.held(), self.standings().finding(&send.account)?.head);
        if shares_branch(held, send, &head) || is_agency(held.network(), &send.account) {
            None
        } else {
            Some(Flag::Conflict)
        }
    }

    /// Makes proofs that stand alone, if the held blocks of an account show new conflicts.
    pub(super) fn note_conflicts(&mut self, account: Address) {
        for pair in ConflictingPair::in_partial_lattice(self.held(), account) {
            if self.conflicts.wants(&pair.conflict) {
                self.add_conflict(pair.conflict, pair.evidence(self.held()));
                self.spreading.note_conflict(account);
            }
        }
    }

    /// Takes a conflict whose proof has been checked. With an empty proof, it takes its own device's word.
    pub fn add_conflict(&mut self, conflict: Conflict, proof: Evidence) {
        let displaces_another = self.conflicts.of(&conflict.account()).len() == Conflict::MOST_AN_ACCOUNT;
        let Some(record) = self.conflicts.add(conflict, proof) else { return };
        self.records.push(record);
        self.revision += 1;
        // A cheat can sign ever later forks, and they must not all flood the mesh. These wait for a new link or standing.
        if !displaces_another {
            self.spreading.note_conflict(conflict.account());
        }
    }

    /// Takes the accounts of which the device's own lattice keeps blocks out. Those blocks may be rivals, so the accounts'
    /// provisional money is untraced. A start forgets them, as the lattice does.
    pub fn set_refused(&mut self, accounts: BTreeSet<Address>) {
        if self.refused != accounts {
            self.refused = accounts;
            self.revision += 1;
        }
    }
}
