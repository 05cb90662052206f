//! Roll-ups and single checkpoints give the same verdicts in any order, and a false roll-up lasts only until a new ledger key.

use std::ops::RangeInclusive;

use kestrel_lattice::town::Town;
use kestrel_lattice::{Handover, KioskTerms, RollUp, RollUpSigner, SecretKey, Signature, Successor};

use super::*;

type Memory = Lattice<MemoryStore>;

/// Anchors these heads, and then nothing until the checkpoint with the number `last`. A lattice checks no signature.
fn anchor_until(ledger: &mut Memory, mut heads: Vec<BlockId>, last: u64) {
    while let (number, prev) = ledger.last_checkpoint()
        && number < last
    {
        let (heads, signature) = (std::mem::take(&mut heads), Signature([1; 64]));
        ledger.insert_checkpoint(&Checkpoint { number: number + 1, prev, heads, signature, handover: None });
        ledger.update();
        assert_eq!(ledger.last_checkpoint().0, number + 1);
    }
}

fn heads_of(ledger: &Memory, numbers: RangeInclusive<u64>) -> Vec<BlockId> {
    BTreeSet::from_iter(ledger.last_heads(numbers).into_iter().map(|at| ledger.id(at))).into_iter().collect()
}

fn signed_ranges(ledger: &Memory, key: &SecretKey) -> Vec<RangeInclusive<u64>> {
    RollUpSigner::new(256).advance(ledger, key, usize::MAX).iter().map(RollUp::numbers).collect()
}

/// Whatever the signer would say of this range.
fn roll_up(town: &Town, numbers: RangeInclusive<u64>, heads: &[BlockId]) -> RollUp {
    let hashes = [numbers.start() - 1, *numbers.end()].map(|number| town.lattice.counted_hash(number).unwrap());
    RollUp::sign(&town.fixture.network, &town.fixture.ledger, numbers, hashes, heads)
}

fn with_blocks_of(ledger: &Memory) -> Memory {
    let mut reader = Lattice::new(ledger.network().clone(), MemoryStore::default());
    for at in ledger.refs(0..ledger.len()) {
        reader.insert(&ledger.id(at), &ledger.block(at), ledger.stored_proof(at).as_ref());
    }
    reader
}

fn give_singly(ledger: &Memory, reader: &mut Memory, numbers: RangeInclusive<u64>) {
    numbers.flat_map(|number| ledger.checkpoints_numbered(number)).for_each(|it| _ = reader.insert_checkpoint(&it));
    reader.update();
}

fn restart(lattice: &mut Memory, from_snapshot: bool) -> Memory {
    let mut store = lattice.store().clone();
    if from_snapshot {
        let mut bytes = lattice.begin_snapshot();
        bytes.extend(lattice.continue_snapshot(usize::MAX).unwrap().0);
        store.snapshot = Some(bytes);
    }
    Lattice::new(lattice.network().clone(), store)
}

enum Arrival {
    Block(Block),
    Singles(RangeInclusive<u64>),
    RollUp(RollUp),
    Winners(WinnerBatch),
}

/// A ledger that has anchored a tangle over some hundreds of checkpoints, and the winners that it could name.
fn spread_out(fixture: &Fixture, rng: &mut StdRng) -> (Memory, Vec<WinnerBatch>) {
    let (items, mut ledger, mut batches) = (tangle(fixture, rng, PAST_GRACE), empty(fixture), Vec::new());
    let longest_pause = *[4, 30, 100].choose(rng).unwrap();
    for item in items {
        let Item::Checkpoint(checkpoint) = item else {
            insert(&mut ledger, &item);
            continue;
        };
        let last = ledger.last_checkpoint().0 + rng.random_range(1..longest_pause);
        anchor_until(&mut ledger, checkpoint.heads.clone(), last);
        if let Some(winner) = checkpoint.heads.choose(rng).filter(|head| head.seq > 0) {
            batches.push(WinnerBatch::sign(&fixture.network, &fixture.ledger, ledger.last_checkpoint(), vec![*winner]));
        }
    }
    let last = (ledger.last_checkpoint().0 + 1).next_multiple_of(RollUp::STEP) + rng.random_range(0..3);
    anchor_until(&mut ledger, Vec::new(), last);
    (ledger, batches)
}

fn check_roll_ups_in_any_order(seed: u64) -> Result<(), TestCaseError> {
    let (fixture, mut rng) = (Fixture::new(seed), StdRng::seed_from_u64(seed));
    let (ledger, batches) = spread_out(&fixture, &mut rng);
    let (truth, last) = (plain::said_and_due(&ledger).0, ledger.last_checkpoint().0);
    let period = RollUp::STEP << rng.random_range(0..4);
    let roll_ups = RollUpSigner::new(period).advance(&ledger, &fixture.ledger, usize::MAX);

    // The checkpoints of the roll-ups come last, except for some that come at any time.
    let is_rolled_up = |number: &u64| roll_ups.iter().any(|it| it.numbers().contains(number));
    let mut early = Vec::from_iter(ledger.refs(0..ledger.len()).map(|at| Arrival::Block(ledger.block(at))));
    let mut late = Vec::new();
    for first in (1..=last).step_by(16) {
        let is_late = is_rolled_up(&first) && rng.random_bool(0.7);
        if is_late { &mut late } else { &mut early }.push(Arrival::Singles(first..=last.min(first + 15)));
    }
    early.extend(roll_ups.iter().copied().map(Arrival::RollUp).chain(batches.into_iter().map(Arrival::Winners)));

    let mut reader = empty(&fixture);
    for mut arrivals in [early, late] {
        arrivals.shuffle(&mut rng);
        for batch in arrivals.chunks(rng.random_range(1..12)) {
            for arrival in batch {
                match arrival {
                    Arrival::Block(block) => insert(&mut reader, &Item::Block(block.clone())),
                    Arrival::Singles(numbers) => give_singly(&ledger, &mut reader, numbers.clone()),
                    Arrival::RollUp(it) => _ = reader.insert_roll_up(it, &heads_of(&ledger, it.numbers())),
                    Arrival::Winners(batch) => insert(&mut reader, &Item::Winners(batch.clone())),
                }
            }
            reader.update();
            if rng.random_bool(0.2) {
                let restarted = restart(&mut reader, rng.random());
                prop_assert_eq!(restarted.digest(), reader.digest());
                reader = restarted;
            }
            let (said, due) = plain::said_and_due(&reader);
            prop_assert_eq!(&said, &due);
            for (id, status) in said.statuses.iter().filter(|(_, status)| status.is_final) {
                prop_assert_eq!((status, said.moved.get(id)), (&truth.statuses[id], truth.moved.get(id)));
            }
        }
        prop_assert_eq!(reader.equivocation(), None);
        prop_assert_eq!(&plain::said_and_due(&reader).0, &truth);
        prop_assert_eq!(reader.digest(), ledger.digest());
    }

    prop_assert_eq!(reader.missing_checkpoints(), 0);
    prop_assert_eq!(reader.pending_checkpoints().count(), 0);
    check_postings(&reader);
    for (_, account) in ledger.accounts_in(0..=u64::MAX) {
        let here = reader.account(&ledger.address(account)).unwrap();
        prop_assert_eq!(reader.last_anchor(here), ledger.last_anchor(account));
    }
    Ok(())
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(1_000))]

    #[test]
    fn roll_ups_give_the_verdicts_of_their_checkpoints_in_any_order(seed: u64) {
        check_roll_ups_in_any_order(seed)?;
    }
}

/// Checkpoint 65 forces a send of 10 cents, and checkpoint 66 brings its money. The last is number 192.
fn town_with_forced_send() -> (Town, BlockId) {
    let mut town = Town::new(&[10, 0, 0]);
    anchor_until(&mut town.lattice, Vec::new(), 64);
    town.pay(1, 2, 10);
    let forced = town.send(2, 3, 10);
    town.anchor_only([2]);
    town.anchor();
    anchor_until(&mut town.lattice, Vec::new(), 192);
    (town, forced)
}

#[test]
fn the_ledger_rolls_up_neither_a_forced_send_nor_a_closing() {
    let (mut town, _) = town_with_forced_send();
    town.close(3, 1);
    anchor_until(&mut town.lattice, Vec::new(), 512);
    assert_eq!(signed_ranges(&town.lattice, &town.fixture.ledger), [1..=64, 129..=192, 257..=512]);
}

#[test]
fn the_ledger_rolls_up_no_enrolment_once_their_order_decides_who_is_beyond_a_quota() {
    for (quota, due) in [(2, vec![1..=192]), (1, vec![1..=64, 129..=192])] {
        let mut town = Town::new(&[]);
        let (network, kiosk) = (town.fixture.network.clone(), town.fixture.key(50));
        let certificate = network.certify_within(&town.keys[0], kiosk.public(), KioskTerms { quota, ends: u32::MAX });
        anchor_until(&mut town.lattice, Vec::new(), 64);
        for (person, last) in [(51, 70), (52, 192)] {
            let open = Block::open(network.enrol(&kiosk, Some(certificate.clone()), town.fixture.key(person).public()));
            town.lattice.insert(&network.id(&open), &open, None);
            anchor_until(&mut town.lattice, vec![network.id(&open)], last);
        }
        let signed = RollUpSigner::new(192).advance(&town.lattice, &town.fixture.ledger, usize::MAX);
        assert_eq!(Vec::from_iter(signed.iter().map(RollUp::numbers)), due);
    }
}

/// The new key's first checkpoint, which follows the town's last.
fn new_key(town: &Town) -> Checkpoint {
    let (network, key, (after, prev)) =
        (&town.fixture.network, SecretKey::from_seed([7; 32]), town.lattice.last_checkpoint());
    let handover =
        Handover::sign(network, &town.keys[0], 1, Successor { key: key.public(), after, repeats_to: after + 1 });
    Checkpoint { handover: Some(handover.into()), ..Checkpoint::sign(network, &key, after + 1, prev, Vec::new()) }
}

#[test]
fn a_new_ledger_key_undoes_a_roll_up_that_spanned_a_forced_send() {
    for is_filled in [false, true] {
        let (town, forced) = town_with_forced_send();
        let (mut reader, heads) = (with_blocks_of(&town.lattice), heads_of(&town.lattice, 1..=192));
        reader.insert_roll_up(&roll_up(&town, 1..=192, &heads), &heads);
        give_singly(&town.lattice, &mut reader, 1..=if is_filled { 192 } else { 0 });
        let verdict = |lattice: &Memory| lattice.status(lattice.find(&forced).unwrap()).verdict;
        assert_eq!([&reader, &town.lattice].map(verdict), [Verdict::Applied, Verdict::Unfunded]);

        reader.insert_checkpoint(&new_key(&town));
        reader.update();
        assert_eq!((reader.is_switching(), reader.missing_checkpoints()), (!is_filled, 0));
        give_singly(&town.lattice, &mut reader, 1..=192);
        for lattice in [&restart(&mut reader, false), &reader] {
            assert_eq!((verdict(lattice), lattice.last_checkpoint().0), (Verdict::Unfunded, 193));
        }
    }
}

#[test]
fn checkpoints_that_contradict_a_roll_up_are_an_equivocation() {
    let (town, _) = town_with_forced_send();
    let true_heads = heads_of(&town.lattice, 1..=64);
    let counted = |heads: &[BlockId]| {
        let mut reader = with_blocks_of(&town.lattice);
        reader.insert_roll_up(&roll_up(&town, 1..=64, heads), heads);
        reader.update();
        assert_eq!((reader.missing_checkpoints(), reader.equivocation()), (64, None));
        reader
    };
    for (heads, equivocation) in [(&true_heads[..], None), (&true_heads[1..], Some(1))] {
        let mut reader = counted(heads);
        give_singly(&town.lattice, &mut reader, 1..=64);
        assert_eq!(reader.equivocation(), equivocation);
    }
    for number in [30, 64] {
        let mut reader = counted(&true_heads);
        let rival = Checkpoint::sign(&town.fixture.network, &town.fixture.ledger, number, Hash::MAX, Vec::new());
        reader.insert_checkpoint(&rival);
        give_singly(&town.lattice, &mut reader, 1..=64);
        assert_eq!(reader.equivocation(), Some(number));
    }
}

#[test]
fn nothing_is_said_of_one_checkpoint_in_a_gap() {
    let (town, _) = town_with_forced_send();
    let (mut reader, heads) = (with_blocks_of(&town.lattice), heads_of(&town.lattice, 1..=64));
    reader.insert_roll_up(&roll_up(&town, 1..=64, &heads), &heads);
    give_singly(&town.lattice, &mut reader, 65..=192);
    assert_eq!(reader.digest(), town.lattice.digest());
    let agency = reader.account(&town.heads[0].account).unwrap();
    assert_eq!((reader.last_anchor(agency), PostingHistory::default().next(&reader)), (None, None));
    assert_eq!([63, 64].map(|number| reader.counted_hash(number).is_some()), [false, true]);
    assert_eq!([0, 63, 64].map(|number| reader.checkpoints_after(number).count()), [0, 0, 128]);
    assert_eq!([0, 63, 64].map(|number| reader.checkpoints_and_roll_ups_after(number).count()), [129, 129, 128]);
}

/// Each payer can pay only with the money of the one before. The accounts' numbers run against the money.
#[test]
fn blocks_are_anchored_in_order_of_arrival_and_each_send_after_its_money_whatever_that_order_is() {
    let mut town = Town::new(&[0, 0, 0, 9]);
    let before = town.lattice.store().clone();
    let sends = [4, 3, 2].map(|payer| town.pay(payer, payer - 1, 9));
    town.anchor();
    let new = Vec::from_iter(town.lattice.refs(before.blocks()..town.lattice.len()));
    assert_eq!(town.lattice.anchored_by(town.lattice.last_checkpoint().0), new);

    for order in [new.clone(), new.iter().rev().copied().collect(), [1, 2, 3, 4, 5, 0].map(|at| new[at]).to_vec()] {
        let mut reader = Lattice::new(town.fixture.network.clone(), before.clone());
        order.iter().for_each(|at| _ = reader.insert(&town.lattice.id(*at), &town.lattice.block(*at), None));
        give_singly(&town.lattice, &mut reader, 2..=2);
        let status = |send: BlockId| reader.status(reader.find(&send).unwrap());
        assert_eq!(sends.map(status).map(|it| (it.verdict, it.is_final)), [(Verdict::Applied, true); 3]);
        assert_eq!(reader.digest(), town.lattice.digest());
    }
}
