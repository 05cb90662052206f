//! The cheats that a light wallet knows of. Their proofs are kept apart from its other evidence, since the two blocks of
//! a proof need not chain back to anything.

use std::collections::{BTreeMap, BTreeSet};

use kestrel_lattice::{Address, BlockId, Hash, Network};
use kestrel_proof::{Builder, Evidence, Forged, PartialLattice, Prover, Verified};

use super::{LightWallet, Record};
use crate::cheats_digest;

/// The most cheats that are remembered.
const MOST_CHEATS: usize = 1 << 16;
/// The bytes that are kept of proofs of the usual size, and of all longer ones. A cheat can pad his.
const SHORT_BYTES: usize = 4 << 20;
const LONG_BYTES: usize = 512 << 10;
const LONGEST_SHORT: usize = 4 << 10;

#[derive(Default)]
pub(super) struct Cheats {
    /// A proof is empty if there was no room for it. The wallet then knows of the cheat, and cannot tell others.
    proofs: BTreeMap<Address, Evidence>,
    short_bytes: usize,
    long_bytes: usize,
}

impl Cheats {
    pub fn contains(&self, account: &Address) -> bool {
        self.proofs.contains_key(account)
    }

    /// Whether it has room for no more, so that any account may be a cheat whose proof it has been shown.
    pub fn is_full(&self) -> bool {
        self.proofs.len() == MOST_CHEATS
    }

    pub fn accounts(&self) -> impl ExactSizeIterator<Item = &Address> {
        self.proofs.keys()
    }

    pub fn proof(&self, account: &Address) -> Evidence {
        self.proofs.get(account).cloned().unwrap_or_default()
    }

    /// Those whose proof it can pass on.
    pub fn provable(&self) -> impl Iterator<Item = Address> {
        self.proofs.iter().filter(|(_, proof)| !proof.is_empty()).map(|(account, _)| *account)
    }

    pub fn digest(&self) -> Hash {
        cheats_digest(self.proofs.keys())
    }

    /// Returns the record to keep, if the cheat is news.
    pub fn add(&mut self, account: Address, mut proof: Evidence) -> Option<Record> {
        if self.contains(&account) || self.is_full() {
            return None;
        }
        let bytes = proof.bytes();
        let (used, most) = if bytes <= LONGEST_SHORT {
            (&mut self.short_bytes, SHORT_BYTES)
        } else {
            (&mut self.long_bytes, LONG_BYTES)
        };
        if *used + bytes <= most {
            *used += bytes;
        } else {
            proof = Evidence::default();
        }
        self.proofs.insert(account, proof.clone());
        Some(Record::Cheat(account, proof))
    }

    pub fn records(&self) -> impl Iterator<Item = Record> {
        self.proofs.iter().map(|(account, proof)| Record::Cheat(*account, proof.clone()))
    }
}

/// Returns evidence if it shows, all by itself, two blocks of an account with one sequence number or two receives of one
/// send.
pub(super) fn proves_cheating(
    network: &Network,
    account: &Address,
    evidence: Evidence,
) -> Result<Option<Verified>, Forged> {
    let verified = PartialLattice::new(network.clone()).verify(evidence)?;
    let (mut by_seq, mut by_source) = (BTreeMap::<u32, BlockId>::new(), BTreeMap::<BlockId, BlockId>::new());
    let mut is_proved = false;
    for run in verified.runs().iter().filter(|run| run.last().account == *account) {
        for (id, block) in run.run().blocks(network) {
            let rival = *by_seq.entry(id.seq).or_insert(id);
            let first_receive = block.source_id().map_or(id, |source| *by_source.entry(source).or_insert(id));
            is_proved |= rival != id || first_receive != id;
        }
    }
    Ok(if is_proved { Some(verified) } else { None })
}

impl LightWallet {
    /// Makes a proof that stands alone, if the held blocks of an account show cheating.
    pub(super) fn note_cheating(&mut self, account: Address) {
        let Some(blocks) = self.held().cheating(&account) else { return };
        if !self.cheats.contains(&account) {
            self.add_cheat(account, cheat_evidence(self.held(), &blocks));
        }
    }

    /// Takes the word of the device's own lattice that an account has cheated.
    pub fn note_known_cheat(&mut self, account: Address) {
        self.add_cheat(account, Evidence::default());
    }

    /// Takes the accounts of which the device's own lattice keeps blocks out. Those blocks may be rivals, so the accounts'
    /// provisional money is untraced. A start forgets them, as the lattice does.
    pub fn set_refused(&mut self, accounts: BTreeSet<Address>) {
        if self.refused != accounts {
            self.refused = accounts;
            self.revision += 1;
        }
    }

    /// Takes a proof that has been checked, or that the device has made itself.
    pub fn add_cheat(&mut self, account: Address, proof: Evidence) {
        if let Some(record) = self.cheats.add(account, proof) {
            self.records.push(record);
            self.spreading.note_cheat(account);
            self.revision += 1;
        }
    }
}

/// Shows two blocks that prove cheating, and no more of their past than that takes. It is empty if they do not fit.
pub fn cheat_evidence(prover: &impl Prover, blocks: &[BlockId; 2]) -> Evidence {
    let mut builder = Builder::new(prover, Evidence::MOST_BYTES);
    match blocks.iter().try_for_each(|id| builder.add_alone(id)) {
        Ok(()) => builder.finish_message(),
        Err(_) => Evidence::default(),
    }
}
