//! Two sides of an equivocation have closed accounts to each other.

use super::*;

/// One side has closed the owner to the heir, and the other the heir to the owner. Also a lattice with all their blocks.
fn two_sides() -> ([Lattice<MemoryStore>; 2], Lattice<MemoryStore>) {
    let sides = [(OWNER, HEIR), (HEIR, OWNER)].map(|(account, heir)| {
        let mut office = Office::new();
        office.pay(0, HEIR, 30);
        office.finish();
        office.order(account, heir);
        office.finish();
        office.ledger.lattice
    });
    let mut merged = Lattice::new(sides[0].network().clone(), MemoryStore::default());
    for side in &sides {
        side.refs(0..side.len()).for_each(|at| _ = merged.insert(&side.id(at), &side.block(at), None));
    }
    merged.update();
    (sides, merged)
}

#[test]
fn a_new_key_does_not_repeat_the_closing_that_would_complete_a_circle() {
    let (fixture, (sides, mut merged)) = (Fixture::new(1), two_sides());
    let (plan, key) = (HandoverPlan::new(&sides, &merged, false), SecretKey::from_seed([1; 32]));
    plan.sign(&mut merged, &fixture.key(0), &key, 1);
    assert_eq!([OWNER, HEIR].map(|account| merged.is_closed(&fixture.address(account))), [true, false]);
    let changes = Vec::from_iter(plan.changes(&merged).iter().map(|it| (it.id.account, it.was.1, it.now.1)));
    assert_eq!(changes, [(fixture.address(HEIR), 30, 0)]);

    let mut database = in_memory(merged.network());
    record_checkpoints(&merged, &key, &mut database).unwrap();
    let mut rebuilt = Lattice::new(merged.network().clone(), MemoryStore::default());
    while catch_up(&mut database, &mut rebuilt, 7).unwrap() {}
    assert_eq!((rebuilt.last_checkpoint(), rebuilt.closed_accounts().count()), (merged.last_checkpoint(), 1));
}

#[test]
fn nothing_is_forwarded_round_a_circle_that_an_earlier_version_has_anchored() {
    let (fixture, (_, mut merged)) = (Fixture::new(1), two_sides());
    let accounts = merged.accounts_in(0..=u64::MAX).map(|(_, account)| account);
    let mut heads = Vec::from_iter(accounts.map(|account| merged.id(merged.winners(account).last().unwrap())));
    heads.sort();
    merged.insert_checkpoint(&Checkpoint::sign(&fixture.network, &fixture.ledger, 1, Hash::default(), heads));
    merged.update();
    assert_eq!(merged.closed_accounts().count(), 2);
    assert!(Estates::default().propose(&merged, 100).is_empty());
}
