//! The conflicts that a full node offers to light wallets: those in its lattice that no standing has cleared, and whose
//! winners the ledger has not named.

use std::collections::BTreeMap;

use kestrel_lattice::debts::MOST_LOSERS;
use kestrel_lattice::{Address, BlockStore, Hash, Lattice};
use kestrel_light::conflicts_digest;
use kestrel_proof::{Conflict, ConflictingPair, Evidence, Prover, Standings};

#[derive(Default)]
pub(super) struct OpenConflicts {
    accounts: BTreeMap<Address, Searched>,
    /// What the lattice and the standings were like at the last update.
    revision: Option<[u64; 4]>,
}

struct Searched {
    /// Its losers, and whether a winner repeated a receive, at the time.
    losers: u32,
    has_repeated_winner: bool,
    pairs: Vec<ConflictingPair>,
}

impl OpenConflicts {
    /// Brings them up to date, and returns the new ones.
    pub fn update(&mut self, lattice: &Lattice<impl BlockStore>, standings: &Standings) -> Vec<ConflictingPair> {
        let (named, resets) = (lattice.named_winners(), lattice.verdict_resets().into());
        let revision = Some([resets, lattice.conflict_revision(), standings.revision(), named.places() as u64]);
        if self.revision == revision {
            return Vec::new();
        }
        self.revision = revision;
        let is_open = |pair: &ConflictingPair| !standings.clears(&pair.conflict) && !pair.conflict.is_named_in(named);
        let mut new = Vec::new();
        for account in lattice.conflicted() {
            let unsearched = Searched { losers: 0, has_repeated_winner: false, pairs: Vec::new() };
            let known = self.accounts.entry(lattice.address(account)).or_insert(unsearched);
            known.pairs.retain(is_open);
            let (losers, has_repeated_winner) = (lattice.losers_of(account), lattice.has_repeated_winner(account));
            let is_unchanged = (known.losers, known.has_repeated_winner) == (losers, has_repeated_winner);
            // An account with so many losers is never cleared, so it needs no later conflict.
            if is_unchanged || known.losers > MOST_LOSERS {
                continue;
            }
            let mut pairs = ConflictingPair::in_lattice(lattice, account);
            pairs.retain(is_open);
            new.extend(pairs.iter().filter(|pair| known.pairs.iter().all(|known| known.conflict != pair.conflict)));
            *known = Searched { losers, has_repeated_winner, pairs };
        }
        new
    }

    pub fn iter(&self) -> impl Iterator<Item = Conflict> {
        self.accounts.values().flat_map(|known| &known.pairs).map(|pair| pair.conflict)
    }

    pub fn digest(&self) -> Hash {
        conflicts_digest(self.iter())
    }

    /// It is empty unless the conflict is open.
    pub fn evidence(&self, prover: &impl Prover, conflict: &Conflict) -> Evidence {
        let mut pairs = self.accounts.get(&conflict.account()).into_iter().flat_map(|known| &known.pairs);
        pairs.find(|pair| pair.conflict == *conflict).map(|pair| pair.evidence(prover)).unwrap_or_default()
    }
}

/// Whether a lattice's own blocks show a conflict, as far as that is quick to tell.
pub(crate) fn is_shown(lattice: &Lattice<impl BlockStore>, conflict: &Conflict) -> bool {
    let Some(account) = lattice.account(&conflict.account()) else { return false };
    match conflict {
        Conflict::SecondReceive(_) => lattice.has_repeated_winner(account),
        Conflict::After(fork) if *conflict == Conflict::somewhere_in(fork.account) => lattice.has_conflict(account),
        Conflict::After(fork) => lattice.find(fork).is_some_and(|at| lattice.children(at).nth(1).is_some()),
    }
}
