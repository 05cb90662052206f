//! A large proof of funds goes from the payer to the payee in pages, without the chains that the payee holds already.

use std::collections::BTreeMap;

use kestrel_lattice::bounded::at_most;
use kestrel_lattice::{Address, Network, Run};
use serde::{Deserialize, Serialize};

use crate::{Base, Evidence, PartialLattice, Prover};

/// The most accounts in a summary, which then takes about 16 KB.
const MOST_ACCOUNTS: usize = 2048;
/// A page takes nothing further once it has this many bytes, so that it fits in a message whatever its last run is.
const ENOUGH_BYTES: usize = 96 << 10;

/// A summary of the chains that a light wallet holds.
///
/// It is only a hint. If a fork or a shared prefix misleads the payer, the payment waits, and its payee asks for the missing sends by id.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HeldChains(#[serde(deserialize_with = "at_most::<_, _, MOST_ACCOUNTS>")] Vec<(Prefix, HeldChain)>);

/// The start of an address.
type Prefix = [u8; 4];

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
struct HeldChain {
    /// The number of its newest leaf's root, or 0 for its `open`.
    root: u64,
    /// The sequence number of that base, and of the last winner after it.
    base: u32,
    head: u32,
}

impl HeldChains {
    /// If it has too many accounts, those with the longest chains are named.
    pub fn of(held: &PartialLattice) -> Self {
        let chain = |account: Address| {
            let (base, head) = (held.newest(&account)?, held.head(&account)?);
            Some((prefix(&account), HeldChain { root: base.number, base: base.head.seq, head: head.seq }))
        };
        let mut chains = Vec::from_iter(held.addresses().filter_map(chain));
        chains.sort_by_key(|(_, chain)| std::cmp::Reverse(chain.head.saturating_sub(chain.base)));
        chains.truncate(MOST_ACCOUNTS);
        Self(chains)
    }

    /// The first page that their holder lacks of a proof. Each run has its base, so she can keep it and ask again.
    pub fn next_page(&self, network: &Network, proof: &Evidence) -> Evidence {
        let chains = BTreeMap::from_iter(self.0.iter().copied());
        let chain_of = |account: &Address| chains.get(&prefix(account));
        let mut lacking_bases = BTreeMap::<Address, Vec<Base>>::new();
        for base in proof.bases.iter().filter(|base| !matches!(base, Base::Signer(_))) {
            let account = base.key().address();
            if !chain_of(&account).is_some_and(|chain| chain.starts_at(base)) {
                lacking_bases.entry(account).or_default().push(base.clone());
            }
        }

        let mut parts = Vec::new();
        for run in &proof.runs {
            let held = chain_of(&run.account).map_or(0, |chain| chain.blocks_of(run));
            let Some((_, first)) = run.blocks(network).nth(held) else { continue };
            let rest = Run { seq: first.seq, prev: first.prev, bodies: run.bodies[held..].to_vec(), ..run.clone() };
            let mut part = proof.page(&rest);
            part.bases.extend(lacking_bases.remove(&run.account).unwrap_or_default());
            parts.push(part);
        }
        parts.extend(lacking_bases.into_values().map(|bases| Evidence { bases, ..Evidence::default() }));

        let (mut page, mut bytes) = (Evidence { roots: proof.roots.clone(), ..Evidence::default() }, 0);
        for part in parts {
            bytes += part.bytes();
            page.append(part);
            if bytes >= ENOUGH_BYTES {
                break;
            }
        }
        if page.fits_message() { page } else { Evidence::default() }
    }
}

impl HeldChain {
    /// Her copy of a leaf may show other items of its lists, so one that shows any does not count.
    fn starts_at(&self, base: &Base) -> bool {
        let Base::Leaf(_, proof) = base else { return self.root == 0 };
        let leaf = &proof.leaf;
        let items = leaf.unclaimed.items().count() + leaf.waiting.items().count() + leaf.rejected.items().count();
        proof.number == self.root && items == 0
    }

    /// How many of a run's first blocks it has.
    fn blocks_of(&self, run: &Run) -> usize {
        if run.seq <= self.base { 0 } else { self.head.saturating_sub(run.seq - 1) as usize }
    }
}

fn prefix(account: &Address) -> Prefix {
    std::array::from_fn(|i| account.0[i])
}
