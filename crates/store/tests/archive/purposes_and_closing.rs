//! Blocks that say more than a record has room for.

use kestrel_lattice::fixture::{named_send, repayment};
use kestrel_lattice::town::Town;
use kestrel_lattice::{BlockStore, Hash};

use super::world::{Item, assert_holds_a_prefix, filled, open};

#[test]
fn purposes_and_closings_survive_compaction_and_a_restart() {
    let mut town = Town::new(&[1000, 500, 500, 500]);
    for round in 0..60 {
        let paid = town.pay(1, 2, 1);
        town.sign(1, repayment(town.heads[2].account, 1, paid));
        town.sign(0, named_send(town.heads[2].account, 1, Hash::MAX));
        town.send_with_optional_fields(1);
        town.anchor();
        if round == 0 {
            town.close(3, 2);
        }
    }
    town.close(4, 1);
    let (lattice, mut items, mut next) = (&town.lattice, Vec::new(), 0);
    for index in 0..lattice.store().checkpoints() {
        let end = lattice.store().blocks_before(index);
        items.extend(lattice.refs(next..end).map(|at| Item::Block(lattice.block(at), lattice.proof(at))));
        items.push(Item::Checkpoint(lattice.store().checkpoint(index)));
        next = end;
    }

    let read = open(&mut filled(&town.fixture, &items), &town.fixture);
    assert_eq!(assert_holds_a_prefix(&town.fixture, &read, &items), items.len());
    assert!(read.store().archived() > town.at(&town.heads[3]).0 && read.store().snapshot().is_some());
    assert_eq!([3, 4].map(|who| read.heir(town.account(who))), [2, 1].map(|who| Some(town.account(who))));
}
