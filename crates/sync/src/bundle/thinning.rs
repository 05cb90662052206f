//! Leaving out the ledger's signatures that later ones cover.

use kestrel_lattice::{Chain, Signature};

use super::contents::{Contents, NONE, spans};

/// Which are left out does not depend on where the bundle starts, so all who pack the same checkpoints hold the rest.
pub(super) fn thin(contents: &mut Contents) {
    let mut heads: Vec<usize> = contents.checkpoints.iter().map(|stub| stub.other_heads.len()).collect();
    let segments = spans(&contents.bodies).filter_map(|span| contents.anchors.get(span));
    for stretch in segments.flat_map(|segment| segment.chunk_by(|a, b| a == b)).filter(|stretch| stretch[0] != NONE) {
        heads[stretch[0] as usize] += 1;
    }
    let mut number = 0_u64;
    for (index, pair) in heads.windows(2).enumerate() {
        number = contents.checkpoints[index].start.map_or(number.wrapping_add(1), |(number, _)| number);
        let is_followed = contents.checkpoints[index + 1].start.is_none();
        if is_followed
            && !number.is_multiple_of(Chain::SIGNED_EVERY)
            && pair.iter().all(|heads| *heads <= Chain::FEW_HEADS)
        {
            contents.checkpoints[index].signature = Signature::default();
        }
    }
}

#[cfg(test)]
mod tests {
    use kestrel_lattice::fixture::{Fixture, mint};
    use kestrel_lattice::{Block, Checkpoint, Lattice, MemoryStore, Ref};

    use super::*;
    use crate::MissingSet;
    use crate::bundle::{Draft, Error, MOST_BLOCKS, admit_small, format};

    #[test]
    fn no_checkpoint_is_taken_or_passed_on_without_the_signature_that_covers_it() {
        let fixture = Fixture::new(1);
        let empty = || Lattice::new(fixture.network.clone(), MemoryStore::default());
        let (mut ledger, mut block) = (empty(), fixture.open(0));
        for number in 1..=12 {
            let (id, prev) = (fixture.network.id(&block), ledger.last_checkpoint().1);
            ledger.insert(&id, &block, None);
            ledger.insert_checkpoint(&Checkpoint::sign(&fixture.network, &fixture.ledger, number, prev, vec![id]));
            ledger.update();
            block = Block::after(&id, mint(1));
        }
        let all = MissingSet { mark: 12, blocks: (0..12).map(Ref).collect(), ..MissingSet::default() };
        let bytes = Draft::extract(&ledger, &all).encode();
        for stripped in [8, 12] {
            let mut contents = format::decode(&bytes, MOST_BLOCKS, usize::MAX).unwrap();
            contents.checkpoints[stripped - 1].signature = Signature::default();
            assert_eq!(admit_small(&mut empty(), &format::encode(contents), 0), Err(Error::Unproved));
        }

        let mut relay = empty();
        admit_small(&mut relay, &bytes, 0).unwrap();
        assert_eq!(Draft::extract(&relay, &all).encode(), bytes);
        let held: Vec<Checkpoint> = (1..=12).flat_map(|number| relay.checkpoints_numbered(number)).collect();
        assert_eq!(Vec::from_iter(held.iter().filter(|it| it.is_signed()).map(|it| it.number)), [8, 12]);

        // As in the middle of a large admission.
        let mut partial = empty();
        (0..12).map(Ref).for_each(|at| _ = partial.insert(&relay.id(at), &relay.block(at), None));
        held[..11].iter().for_each(|checkpoint| _ = partial.insert_checkpoint(checkpoint));
        partial.update();
        assert_eq!(admit_small(&mut empty(), &Draft::extract(&partial, &all).encode(), 0).unwrap().checkpoints, 8);
    }
}
