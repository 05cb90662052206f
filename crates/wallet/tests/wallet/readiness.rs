use kestrel_lattice::fixture::send;
use kestrel_lattice::town::Town;
use kestrel_lattice::{Block, BlockId, Proof, Run};
use kestrel_proof::Evidence;
use kestrel_sync::Peer;
use kestrel_wallet::{LogEntry, Readiness, Refusal};

use super::signing::order;
use super::{Wallet, record, wallet};

/// The next blocks of account 1, which the lattice does not hold, each with its signature.
fn lost_blocks(town: &Town, count: usize) -> Vec<(BlockId, Run)> {
    let mut prev = town.heads[1];
    let next = || {
        let block = Block::after(&prev, send(town.heads[0].account, 1));
        prev = town.fixture.network.id(&block);
        (prev, Run::of_block(block, town.keys[1].sign_block(&prev)))
    };
    std::iter::repeat_with(next).take(count).collect()
}

/// A neighbour gives a run of hers back.
fn give_back(town: &mut Town, wallet: &mut Wallet, run: Run) {
    let evidence = Evidence::of_run(run).verify(&town.lattice, |_| false).unwrap();
    evidence.insert_into(&mut town.lattice, |_, _| true);
    town.lattice.update();
    wallet.owner.note_own_blocks(&wallet.account.view(&town.lattice, true), &evidence);
    wallet.insert_own_blocks(town);
    wallet.wait(town);
}

#[test]
fn she_signs_nothing_until_a_neighbour_that_has_caught_up_agrees() {
    let town = Town::new(&[50, 0]);
    let mut owner = Wallet::start(&town, 1, Vec::new());
    owner.wait(&town);
    owner.owner.link_up(&owner.clock, Peer(1), town.heads[2].account);
    owner.hear(&town, Peer(1), false, None);
    owner.wait(&town);
    assert_eq!(owner.readiness(&town), Readiness::Asking);
    assert_eq!(owner.pay(&town, &order(&town, 1, 2, 5)), Err(Refusal::NotReady));
    owner.hear(&town, Peer(1), true, Some(town.heads[1]));
    assert_eq!(owner.readiness(&town), Readiness::Listening, "the wait is counted from the first answer");
    owner.wait(&town);
    assert_eq!(owner.readiness(&town), Readiness::Ready);
}

#[test]
fn a_block_that_is_claimed_and_never_proved_holds_her_up_for_only_so_long() {
    let town = Town::new(&[50, 0]);
    let (mut owner, invented) = (Wallet::start(&town, 1, Vec::new()), BlockId { seq: 9, ..town.heads[1] });
    [1, 2].into_iter().for_each(|peer| owner.owner.link_up(&owner.clock, Peer(peer), town.heads[2].account));
    assert_eq!(owner.hear(&town, Peer(1), true, Some(invented)), Some(invented));
    owner.wait(&town);
    assert_eq!(owner.readiness(&town), Readiness::Asking);
    owner.hear(&town, Peer(2), true, None);
    assert_eq!(owner.readiness(&town), Readiness::Listening);
    owner.wait(&town);
    assert_eq!(owner.readiness(&town), Readiness::Ready);
}

#[test]
fn a_restart_waits_even_if_all_the_neighbours_that_its_disk_remembers_agree() {
    let town = Town::new(&[50, 0]);
    let remembered = LogEntry::Neighbours(vec![town.heads[2].account.prefix()]);
    let mut restarted = Wallet::start(&town, 1, vec![remembered]);
    restarted.owner.link_up(&restarted.clock, Peer(2), town.heads[2].account);
    restarted.hear(&town, Peer(2), true, Some(town.heads[1]));
    assert_eq!(restarted.readiness(&town), Readiness::Listening);
    restarted.wait(&town);
    assert_eq!(restarted.readiness(&town), Readiness::Ready);
}

#[test]
fn once_a_later_block_of_hers_is_proved_she_waits_until_she_has_all_before_it() {
    let mut town = Town::new(&[50, 0]);
    let (mut owner, lost) = (wallet(&town, 1), lost_blocks(&town, 3));
    give_back(&mut town, &mut owner, lost[2].1.clone());
    for (_, run) in &lost[..2] {
        assert_eq!(owner.readiness(&town), Readiness::MissingBlocks);
        give_back(&mut town, &mut owner, run.clone());
    }
    assert_eq!(owner.readiness(&town), Readiness::Ready);
    assert_eq!(town.heads[1], lost[2].0);
    assert!(matches!(town.lattice.proof(town.at(&lost[2].0)), Some(Proof::Signed(_))));
}

#[test]
fn a_logged_block_that_her_store_has_lost_is_put_back_before_she_signs() {
    let (mut town, mut before_the_crash) = (Town::new(&[50, 0]), Town::new(&[50, 0]));
    let (mut owner, first) = (wallet(&town, 1), order(&town, 1, 2, 5));
    let entry = owner.pay(&town, &first).unwrap();
    record(&mut before_the_crash, &mut owner, entry.clone());

    let mut restarted = Wallet::start(&town, 1, vec![entry]);
    restarted.owner.link_up(&restarted.clock, Peer(1), town.heads[2].account);
    restarted.hear(&town, Peer(1), true, None);
    restarted.wait(&town);
    assert_eq!(restarted.pay(&town, &order(&town, 2, 2, 5)), Err(Refusal::NotReady));
    restarted.insert_own_blocks(&mut town);
    assert_eq!(restarted.owner.already_paid(&first), Ok(Some(town.heads[1])));
    assert_eq!(restarted.owner.already_paid(&order(&town, 1, 2, 6)), Err(Refusal::KeyReused));
    assert_eq!(restarted.pay(&town, &order(&town, 2, 2, 46)), Err(Refusal::TooLittle { balance: 45 }));
}
