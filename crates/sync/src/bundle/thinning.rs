//! Leaving out the ledger's signatures that later ones cover.

use kestrel_lattice::{Chain, ChainLink};

use super::contents::{Contents, NONE, spans};

/// A handover's `milestones` keep theirs, since a reader can pass on a replaced key's checkpoints only up to one of those.
pub(super) fn thin(contents: &mut Contents, milestones: &[u64]) {
    let mut heads: Vec<usize> = contents.checkpoints.iter().map(|stub| stub.other_heads.len()).collect();
    let segments = spans(&contents.bodies).filter_map(|span| contents.anchors.get(span));
    for stretch in segments.flat_map(|segment| segment.chunk_by(|a, b| a == b)).filter(|stretch| stretch[0] != NONE) {
        heads[stretch[0] as usize] += 1;
    }
    let (mut links, mut chain_start, mut number) = (Vec::new(), 0, 0_u64);
    for (index, stub) in contents.checkpoints.iter().enumerate() {
        number = stub.start.as_ref().map_or(number.wrapping_add(1), |start| start.0).wrapping_add(stub.others());
        links.push(ChainLink { number, heads: heads[index], is_signed: stub.signature.is_some() });
        let is_followed = contents.checkpoints.get(index + 1).is_some_and(|next| next.start.is_none());
        if !is_followed || milestones.contains(&number) {
            Chain::thin(&mut links[chain_start..]);
            chain_start = links.len();
        }
    }
    for (stub, link) in contents.checkpoints.iter_mut().zip(links) {
        if !link.is_signed {
            stub.signature = None;
        }
    }
}

#[cfg(test)]
mod tests {
    use kestrel_lattice::fixture::{Fixture, mint};
    use kestrel_lattice::{Block, Checkpoint, Lattice, MemoryStore, Ref};

    use crate::MissingSet;
    use crate::bundle::{Draft, Error, MOST_BLOCKS, admit_small, format};

    #[test]
    fn no_checkpoint_is_taken_or_passed_on_without_the_signature_that_covers_it() {
        let fixture = Fixture::new(1);
        let empty = || Lattice::new(fixture.network.clone(), MemoryStore::default());
        let (mut ledger, mut block) = (empty(), fixture.open(0));
        for number in 1..=68 {
            let (id, prev) = (fixture.network.id(&block), ledger.last_checkpoint().1);
            ledger.insert(&id, &block, None);
            ledger.insert_checkpoint(&Checkpoint::sign(&fixture.network, &fixture.ledger, number, prev, vec![id]));
            ledger.update();
            block = Block::after(&id, mint(1));
        }
        let all = MissingSet { mark: 68, blocks: (0..68).map(Ref).collect(), ..MissingSet::default() };
        let bytes = Draft::extract(&ledger, &all).encode();
        for stripped in [64, 68] {
            let mut contents = format::decode(&bytes, MOST_BLOCKS, usize::MAX).unwrap();
            contents.checkpoints[stripped - 1].signature = None;
            assert_eq!(admit_small(&mut empty(), &format::encode(contents), 0), Err(Error::Unproved));
        }

        let mut relay = empty();
        admit_small(&mut relay, &bytes, 0).unwrap();
        assert_eq!(Draft::extract(&relay, &all).encode(), bytes);
        let held: Vec<Checkpoint> = (1..=68).flat_map(|number| relay.checkpoints_numbered(number)).collect();
        assert_eq!(Vec::from_iter(held.iter().filter(|it| it.is_signed()).map(|it| it.number)), [64, 68]);

        // As in the middle of a large admission.
        let mut partial = empty();
        (0..68).map(Ref).for_each(|at| _ = partial.insert(&relay.id(at), &relay.block(at), None));
        held[..67].iter().for_each(|checkpoint| _ = partial.insert_checkpoint(checkpoint));
        partial.update();
        assert_eq!(admit_small(&mut empty(), &Draft::extract(&partial, &all).encode(), 0).unwrap().checkpoints, 64);
    }
}
