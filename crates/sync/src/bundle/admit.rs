//! From a verified bundle into the lattice.

use kestrel_coder::Step;
use kestrel_lattice::{Amount, Block, Deed, Lattice, Ref, Shelf};

use super::Verified;
use super::contents::NONE;
use super::graph::{Hashed, Target};

/// What a bundle added: what it held, less what had arrived by then.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Admitted {
    /// How many blocks were new.
    pub blocks: u32,
    /// How many checkpoints were new.
    pub checkpoints: u32,
}

impl Verified {
    /// Inserts it all and settles. `lattice` is the one that resolved it. Commit the result as one: part of a bundle
    /// has heads that nothing proves.
    pub fn admit<S: Shelf>(mut self, lattice: &mut Lattice<S>) -> Admitted {
        let proofs = self.keep_proofs(lattice);
        let (mut hashed, before) = (self.hashed, lattice.len());
        for open in std::mem::take(&mut hashed.graph.opens).into_iter().map(Block::open) {
            lattice.insert(&lattice.network().id(&open), &open, None);
        }
        insert_steps(&mut hashed, &proofs, lattice);
        let mut admitted = Admitted { blocks: lattice.len() - before, checkpoints: 0 };
        for (index, start) in self.starts.into_iter().enumerate() {
            admitted.checkpoints += u32::from(lattice.insert_checkpoint(&hashed.checkpoint(index, start)));
        }
        drop(hashed);
        lattice.settle();
        admitted
    }

    /// Shelves the seals that are news, and makes the proofs name them there. Returns each lane's proof, or [`NONE`].
    fn keep_proofs<S: Shelf>(&mut self, lattice: &mut Lattice<S>) -> Vec<u32> {
        for (index, uses) in self.uses.iter().enumerate() {
            let is_new = |proof: &usize| lattice.find(&self.hashed.id(Target::Step(self.heads[*proof]))).is_none();
            if uses.iter().any(is_new) {
                let sealed = lattice.insert_seal(&self.seal(index));
                uses.iter().for_each(|proof| self.hashed.graph.proofs[*proof] = sealed);
            }
        }
        let mut proofs = vec![NONE; self.hashed.lanes.len()];
        for (step, index) in self.heads.iter().zip(0..) {
            proofs[self.hashed.lanes.partition_point(|lane| lane.end <= *step)] = index;
        }
        proofs
    }
}

fn insert_steps<S: Shelf>(hashed: &mut Hashed, proofs: &[u32], lattice: &mut Lattice<S>) {
    let mut refs = vec![Ref(NONE); hashed.hashes.len()];
    let amount = |cents: u64| Amount::try_from(cents).expect("amounts were checked with the hashes");

    for lane in std::mem::take(&mut hashed.order).into_iter().map(|lane| lane as usize) {
        let cursor = &hashed.lanes[lane];
        let step = cursor.next as usize;
        let locate = |target| match target {
            Target::Step(step) => Some(refs[step as usize]),
            Target::Outside(index) => {
                hashed.graph.outside[index as usize].here.or_else(|| lattice.find(&hashed.id(target)))
            }
        };
        let prev = locate(cursor.prev(hashed.graph.bases[lane])).expect("a base is held, or is an open just inserted");
        let deed = match hashed.graph.bodies.steps[step] {
            Step::Mint { amount: cents } => Deed::Mint { amount: amount(cents) },
            Step::Send { to, amount: cents, minute } => {
                let payee = &mut hashed.graph.accounts[to as usize];
                let to = *payee.here.get_or_insert_with(|| lattice.intern(&payee.address));
                Deed::Send { to, amount: amount(cents), minute }
            }
            Step::Receive { .. } | Step::ReceiveOutside => {
                Deed::Receive { source: cursor.source(&hashed.graph).and_then(locate), offered: 0 }
            }
        };
        let proof = (cursor.next + 1 == cursor.end).then(|| hashed.graph.proofs.get(proofs[lane] as usize)).flatten();
        refs[step] = if matches!(deed, Deed::Receive { source: None, .. }) {
            let block = hashed.next_block(lane).expect("it was built before");
            lattice.insert(&hashed.id(Target::Step(step as u32)), &block, proof)
        } else {
            lattice.insert_after(prev, hashed.hashes[step], deed, proof)
        };
        hashed.lanes[lane].advance(&hashed.graph);
    }
}
