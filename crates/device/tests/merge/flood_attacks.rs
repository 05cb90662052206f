//! Attempts to turn an account's caps against honest people.

use kestrel_device::Message;
use kestrel_lattice::fixture::send;
use kestrel_lattice::{Address, Block, BlockId, Body, Checkpoint, FAR_SEQ, Hash, Ref, Run, StoredProof, Verdict};
use kestrel_store::Log;
use kestrel_sync::cap::{LONGEST_CLAIMED_BRANCH, MOST_LOSERS, MOST_NEW_PAYEES, MOST_UNHELD_CLAIMS};
use kestrel_sync::gossip;

use super::floods::{CHEAT, MULE, VICTIM, account, anchor, cents, give, holds, invented, wait};
use super::rig::{FAST, Mesh};
use super::{SHARED, carried};

/// A light wallet walks from phone 0 to phone 1 and back, so many times.
fn walk(mesh: &mut Mesh, trips: usize) {
    for phone in [0, 1].repeat(trips) {
        mesh.join(phone, 2, FAST);
        wait(mesh, 40);
        mesh.cut_off(2);
        wait(mesh, 20);
    }
}

/// Gives a phone the next checkpoint.
fn anchor_next(mesh: &mut Mesh, phone: usize, head: BlockId) {
    let (number, prev) = mesh.phones[phone].lattice().last_checkpoint();
    let checkpoint = Checkpoint::sign(&mesh.fixture.network, &mesh.fixture.ledger, number + 1, prev, vec![head]);
    mesh.phones[phone].admit(|lattice| lattice.insert_checkpoint(&checkpoint));
}

/// On this phone a short branch of a cheat's is anchored, and he has so many blocks that have lost to it.
fn give_losers(mesh: &mut Mesh, phone: usize, cheat: u64, losers: u32) {
    let winner = give(mesh, phone, cheat, SHARED.heads[&cheat], cents(1, 20, 2))[0];
    anchor_next(mesh, phone, winner);
    give(mesh, phone, cheat, SHARED.heads[&cheat], cents(losers, 20, 3));
}

fn verdict(mesh: &Mesh, phone: usize, id: &BlockId) -> Option<Verdict> {
    let lattice = mesh.phones[phone].lattice();
    lattice.find(id).map(|at| lattice.status(at).verdict)
}

#[test]
fn a_walker_brings_refused_blocks_again_once_they_are_anchored() {
    for claims_in_village in [0, MOST_UNHELD_CLAIMS] {
        let (mut mesh, _) = carried::mesh(&[&SHARED, &SHARED], 1);
        let fork = SHARED.heads[&CHEAT];
        (0..2).for_each(|phone| anchor(&mut mesh, phone, fork));
        let flood = give(&mut mesh, 0, CHEAT, fork, cents(1, MULE, 1).chain(invented(claims_in_village, 1)));
        give(&mut mesh, 1, CHEAT, fork, cents(1, MULE, 1));
        let (prev, honest) = (flood[0], SHARED.heads[&20]);
        let head = *give(&mut mesh, 1, CHEAT, prev, invented(10, 2)).last().unwrap();
        let payment = give(&mut mesh, 1, 20, honest, cents(1, 21, 1))[0];
        walk(&mut mesh, 3);
        assert!(holds(&mesh, 0, &payment));
        assert_eq!(holds(&mesh, 0, &head), claims_in_village == 0);

        anchor_next(&mut mesh, 1, head);
        anchor_next(&mut mesh, 1, payment);
        walk(&mut mesh, 3);
        assert_eq!(mesh.phones[0].lattice().last_checkpoint().0, 3, "with {claims_in_village} claims");
    }
}

#[test]
fn a_walker_brings_the_refused_source_of_a_payment() {
    for losers in [10, MOST_LOSERS] {
        let (mut mesh, _) = carried::mesh(&[&SHARED, &SHARED], 1);
        let fork = SHARED.heads[&CHEAT];
        (0..2).for_each(|phone| anchor(&mut mesh, phone, fork));
        let source = give(&mut mesh, 0, CHEAT, fork, cents(1, MULE, 1).chain(cents(1, VICTIM, 100)))[1];
        let spending = [Body::Receive { source }].into_iter().chain(cents(1, 20, (1 << 52) + 100));
        let spent = give(&mut mesh, 0, VICTIM, SHARED.heads[&VICTIM], spending)[1];
        give_losers(&mut mesh, 1, CHEAT, losers);
        walk(&mut mesh, 8);
        assert_eq!(verdict(&mesh, 1, &spent), Some(Verdict::Unfunded), "with {losers} losers");
    }
}

/// The victim on phone 0 claims 100 cents and spends them. Returns her send, which is unfunded wherever the source has lost.
fn claim_and_spend(mesh: &mut Mesh, source: BlockId) -> BlockId {
    let spending = [Body::Receive { source }].into_iter().chain(cents(1, 20, (1 << 52) + 100));
    give(mesh, 0, VICTIM, SHARED.heads[&VICTIM], spending)[1]
}

/// The cheat has filled his caps on phone 1, and pays the victim on phone 0 after so many other blocks.
fn pay_behind_caps(earlier_blocks: u32) -> (Mesh, BlockId) {
    let (mut mesh, _) = carried::mesh(&[&SHARED, &SHARED], 1);
    let fork = SHARED.heads[&CHEAT];
    (0..2).for_each(|phone| anchor(&mut mesh, phone, fork));
    let branch = give(&mut mesh, 0, CHEAT, fork, cents(earlier_blocks, MULE, 1).chain(cents(1, VICTIM, 100)));
    give_losers(&mut mesh, 1, CHEAT, MOST_LOSERS);
    (mesh, *branch.last().unwrap())
}

/// The village trades throughout, since a reader asks for everything again anyway once the packer's log seems to stand still.
#[test]
fn a_walker_brings_a_refused_send_again_once_it_is_claimed() {
    for claimed_on in [0, 1] {
        let (mut mesh, _) = carried::mesh(&[&SHARED, &SHARED], 1);
        let fork = SHARED.heads[&CHEAT];
        (0..2).for_each(|phone| anchor(&mut mesh, phone, fork));
        let prev = give(&mut mesh, 0, CHEAT, fork, cents(1, MULE, 1))[0];
        give(&mut mesh, 1, CHEAT, fork, cents(1, MULE, 1).chain(invented(MOST_UNHELD_CLAIMS, 1)));
        let source = give(&mut mesh, 0, CHEAT, prev, invented(1, 2).chain(cents(1, VICTIM, 100)))[1];
        let honest = give(&mut mesh, 0, 20, SHARED.heads[&20], cents(1, 21, 1))[0];
        let mut latest = honest;
        let mut trade_and_walk = |mesh: &mut Mesh, trips| {
            for phone in [0, 1].repeat(trips) {
                mesh.join(phone, 2, FAST);
                for _ in 0..5 {
                    latest = give(mesh, 0, 20, latest, cents(1, 21, 1))[0];
                    wait(mesh, 10);
                }
                mesh.cut_off(2);
                wait(mesh, 10);
            }
        };
        trade_and_walk(&mut mesh, 4);
        assert!(holds(&mesh, 1, &honest));
        assert!(!holds(&mesh, 1, &source));

        let claim = give(&mut mesh, claimed_on, VICTIM, SHARED.heads[&VICTIM], [Body::Receive { source }])[0];
        while !holds(&mesh, 1, &claim) {
            trade_and_walk(&mut mesh, 1);
        }
        trade_and_walk(&mut mesh, 3);
        assert!(holds(&mesh, 1, &source), "it was claimed on phone {claimed_on}");
    }
}

#[test]
fn a_cheat_cannot_bury_a_claimed_send_under_a_long_branch() {
    let (mut mesh, source) = pay_behind_caps(1);
    let spent = claim_and_spend(&mut mesh, source);
    let head = *give(&mut mesh, 0, CHEAT, source, cents(2 * LONGEST_CLAIMED_BRANCH, MULE, 1)).last().unwrap();
    walk(&mut mesh, 8);
    assert_eq!(verdict(&mesh, 1, &spent), Some(Verdict::Unfunded));
    assert!(!holds(&mesh, 1, &head));
}

#[test]
fn a_claim_brings_no_more_than_its_reserve_in_a_carried_bundle() {
    let (mut mesh, source) = pay_behind_caps(LONGEST_CLAIMED_BRANCH + 2 * Run::PAGE);
    let spent = claim_and_spend(&mut mesh, source);
    walk(&mut mesh, 4);
    assert!(holds(&mesh, 1, &spent));
    assert_eq!(mesh.phones[1].lattice().losers_of(account(&mesh, 1, CHEAT)), MOST_LOSERS);
}

/// The claims do not compress, so three branches are more than one carried bundle may hold.
fn flood_village(mesh: &mut Mesh, branches: u32) {
    for (branch, who) in (0..branches).zip([CHEAT, CHEAT, MULE]) {
        let noise = |number: u32, part: u32| blake3::hash(&[branch, number, part].map(u32::to_le_bytes).concat());
        let source = |it| BlockId { account: Address(noise(it, 0).into()), seq: it, hash: Hash(noise(it, 1).into()) };
        let claims = (0..MOST_UNHELD_CLAIMS).map(|it| Body::Receive { source: source(it) });
        give(mesh, 0, who, SHARED.heads[&who], claims);
    }
}

#[test]
fn a_walker_brings_the_source_of_a_payment_whose_payer_floods_the_village() {
    for branches in [0, 3] {
        let (mut mesh, source) = pay_behind_caps(1);
        let spent = claim_and_spend(&mut mesh, source);
        flood_village(&mut mesh, branches);
        walk(&mut mesh, 8);
        assert!(holds(&mesh, 1, &spent));
        assert_eq!(verdict(&mesh, 1, &spent), Some(Verdict::Unfunded), "with {branches} branches");
    }
}

/// The send has no signature of its own, and an account with no flood has claimed a send at the end of a long branch.
#[test]
fn a_mule_s_claim_does_not_crowd_that_source_out() {
    let (mut mesh, first) = pay_behind_caps(1);
    let source = give(&mut mesh, 0, CHEAT, first, cents(1, VICTIM, 100).chain(cents(10, MULE, 1)))[0];
    let spent = claim_and_spend(&mut mesh, source);
    let long = give(&mut mesh, 0, CHEAT, SHARED.heads[&CHEAT], cents(LONGEST_CLAIMED_BRANCH, 21, 4));
    give(&mut mesh, 0, 21, SHARED.heads[&21], [Body::Receive { source: *long.last().unwrap() }]);
    flood_village(&mut mesh, 3);
    walk(&mut mesh, 8);
    assert_eq!(verdict(&mesh, 1, &spent), Some(Verdict::Unfunded));
}

/// B27 in docs/known-issues.md.
#[test]
#[should_panic(expected = "her payment waits")]
fn a_flood_does_not_keep_out_a_source_that_is_far_along_its_branch() {
    let (mut mesh, source) = pay_behind_caps(LONGEST_CLAIMED_BRANCH / 2);
    let spent = claim_and_spend(&mut mesh, source);
    let other = give(&mut mesh, 0, CHEAT, SHARED.heads[&CHEAT], cents(1, 21, 4))[0];
    give(&mut mesh, 0, 21, SHARED.heads[&21], [Body::Receive { source: other }]);
    flood_village(&mut mesh, 3);
    walk(&mut mesh, 8);
    assert!(holds(&mesh, 1, &spent));
    assert_eq!(verdict(&mesh, 1, &spent), Some(Verdict::Unfunded), "her payment waits");
}

#[test]
fn two_cheats_cannot_use_up_their_payees_reserve() {
    for cheats in [&[CHEAT][..], &[CHEAT, MULE]] {
        let mut mesh = Mesh::new(&[Some(&SHARED), Some(&SHARED)]);
        (0..2).for_each(|phone| anchor(&mut mesh, phone, SHARED.heads[&CHEAT]));
        mesh.join(0, 1, FAST);
        mesh.until(|mesh| mesh.phones[0].may_sign());
        mesh.cut_off(0);
        for &cheat in cheats {
            give(&mut mesh, 0, cheat, SHARED.heads[&cheat], cents(40_000, 20, 1).chain(cents(1, 1, 100)));
            give_losers(&mut mesh, 1, cheat, MOST_LOSERS);
            wait(&mut mesh, 30);
        }
        let owner = account(&mesh, 0, 1);
        assert!(mesh.phones[0].lattice().height(owner) > 2, "she has claimed none");
        let head = mesh.phones[0].lattice().winners(owner).last().map(|at| mesh.phones[0].lattice().id(at)).unwrap();
        mesh.join(0, 1, FAST);
        wait(&mut mesh, 600);
        assert!(holds(&mesh, 1, &head));
        assert_eq!(mesh.phones[1].lattice().unheld_claims(account(&mesh, 1, 1)), 0, "with {} cheats", cheats.len());
    }
}

#[test]
fn a_neighbour_who_leaves_out_a_merchants_sources_does_not_get_her_capped() {
    for payments in [1000, MOST_UNHELD_CLAIMS + 1] {
        let mut mesh = Mesh::new(&[Some(&SHARED), Some(&SHARED), Some(&SHARED)]);
        let sends = give(&mut mesh, 2, CHEAT, SHARED.heads[&CHEAT], cents(payments, VICTIM, 1));
        let claims = || sends.iter().map(|source| Body::Receive { source: *source });
        let [_, head] =
            [1, 2].map(|phone| *give(&mut mesh, phone, VICTIM, SHARED.heads[&VICTIM], claims()).last().unwrap());
        anchor(&mut mesh, 2, *sends.last().unwrap());
        anchor_next(&mut mesh, 2, head);
        let payment = give(&mut mesh, 2, VICTIM, head, cents(1, 20, 1))[0];
        mesh.join(0, 1, FAST);
        wait(&mut mesh, 60);
        mesh.cut_off(1);
        mesh.join(0, 2, FAST);
        wait(&mut mesh, 300);
        assert!(holds(&mesh, 0, &head));
        let outcome = (holds(&mesh, 0, &payment), mesh.phones[0].lattice().refused().count() == 0);
        assert_eq!(outcome, (true, true), "with {payments} payments");
    }
}

/// The rival branch has one signature, on its last block.
#[test]
fn a_fork_that_a_relay_has_refused_still_shows_behind_it() {
    for claims in [1000, MOST_UNHELD_CLAIMS + 1] {
        let mut mesh = Mesh::new(&[Some(&SHARED), Some(&SHARED), Some(&SHARED)]);
        let fork = SHARED.heads[&CHEAT];
        (0..3).for_each(|phone| anchor(&mut mesh, phone, fork));
        give(&mut mesh, 0, CHEAT, fork, cents(1, MULE, 1));
        let (key, mut rival) = (mesh.fixture.key(CHEAT), fork);
        mesh.phones[2].admit(|lattice| {
            for (left, body) in (0..claims).rev().zip(invented(claims, 2)) {
                let block = Block::after(&rival, body);
                rival = lattice.network().id(&block);
                lattice.insert(
                    &rival,
                    &block,
                    (left == 0).then(|| StoredProof::Signed(key.sign_block(&rival))).as_ref(),
                );
            }
        });
        mesh.join(1, 2, FAST);
        wait(&mut mesh, 60);
        mesh.join(0, 1, FAST);
        wait(&mut mesh, 120);
        let (lattice, cheat) = (mesh.phones[0].lattice(), account(&mesh, 0, CHEAT));
        assert!(lattice.has_conflict(cheat) || lattice.is_refused(cheat), "with {claims} claims");
    }
}

/// Phone 3 shows its neighbour a flood and leaves. The two ends of the row then hold rival payments of the cheat's.
fn is_distrusted_behind_a_relay(branches: u8, claims: u32) -> bool {
    let mut mesh = Mesh::new(&[Some(&*SHARED); 5]);
    let fork = SHARED.heads[&CHEAT];
    (0..5).for_each(|phone| anchor(&mut mesh, phone, fork));
    for branch in 0..branches {
        give(&mut mesh, 3, CHEAT, fork, invented(claims, branch));
    }
    mesh.join(1, 3, FAST);
    wait(&mut mesh, 60);
    mesh.cut_off(3);
    assert!(mesh.phones[1].lattice().unheld_claims(account(&mesh, 1, CHEAT)) <= MOST_UNHELD_CLAIMS);
    for phone in [0, 2] {
        give(&mut mesh, phone, CHEAT, fork, cents(1, MULE, 1 + phone as u64));
    }
    [(2, 1), (1, 4), (4, 0)].into_iter().for_each(|(a, b)| mesh.join(a, b, FAST));
    wait(&mut mesh, 180);
    let (lattice, cheat) = (mesh.phones[0].lattice(), account(&mesh, 0, CHEAT));
    lattice.has_conflict(cheat) || lattice.is_refused(cheat)
}

#[test]
fn a_fork_still_shows_behind_a_relay_that_has_refused_some_other_flood() {
    assert!(is_distrusted_behind_a_relay(1, MOST_UNHELD_CLAIMS + 1));
}

#[test]
fn or_a_flood_of_branches_that_are_too_short_to_be_passed_on_as_refused() {
    assert!(is_distrusted_behind_a_relay(5, 30_000));
}

#[test]
fn a_liar_cannot_have_an_ordinary_account_distrusted() {
    for (blocks, is_anchored, is_believed) in [(1000, false, false), (FAR_SEQ, true, false), (FAR_SEQ, false, true)] {
        let mut mesh = Mesh::new(&[Some(&*SHARED); 2]);
        let give_history = |phone| give(&mut mesh, phone, VICTIM, SHARED.heads[&VICTIM], cents(blocks, 20, 1));
        let head = *[0, 1].map(give_history)[0].last().unwrap();
        if is_anchored {
            (0..2).for_each(|phone| anchor(&mut mesh, phone, head));
        }
        let lattice = mesh.phones[1].lattice();
        let block = Run::ending_at(lattice, lattice.find(&head).unwrap(), head.seq);
        let lie = Message::Gossip(gossip::Message::Refused { opens: Vec::new(), block: Box::new(block) });
        mesh.meddler =
            Box::new(move |from, message| if from == 1 { vec![message, lie.clone()] } else { vec![message] });
        mesh.join(0, 1, FAST);
        wait(&mut mesh, 10);
        assert_eq!(mesh.phones[0].lattice().is_refused(account(&mesh, 0, VICTIM)), is_believed, "{blocks} blocks");
    }
}

#[test]
fn a_refusal_does_not_lapse_for_the_history_that_came_in_the_same_bundle() {
    let mut mesh = Mesh::new(&[Some(&SHARED), Some(&SHARED)]);
    let head = *give(&mut mesh, 1, CHEAT, SHARED.heads[&CHEAT], cents(70_000, MULE, 1)).last().unwrap();
    anchor(&mut mesh, 1, head);
    give(&mut mesh, 1, CHEAT, head, invented(MOST_UNHELD_CLAIMS + 1, 1));
    mesh.join(0, 1, FAST);
    mesh.until(|mesh| mesh.phones[0].lattice().last_checkpoint().0 == 1 && !mesh.phones[0].is_admitting());
    assert!(mesh.phones[0].lattice().is_refused(account(&mesh, 0, CHEAT)));
}

/// The claims do not compress, so the larger flood is more than one carried bundle may hold.
#[test]
fn a_flood_within_the_caps_does_not_keep_a_villages_payments_from_its_walker() {
    for branches in [1, 3] {
        let (mut mesh, _) = carried::mesh(&[&SHARED, &SHARED], 1);
        (0..2).for_each(|phone| anchor(&mut mesh, phone, SHARED.heads[&CHEAT]));
        for (branch, who) in (0..branches).zip([CHEAT, CHEAT, MULE]) {
            let noise = |number: u32, part: u32| blake3::hash(&[branch, number, part].map(u32::to_le_bytes).concat());
            let source =
                |it| BlockId { account: Address(noise(it, 0).into()), seq: it, hash: Hash(noise(it, 1).into()) };
            let claims = (0..MOST_UNHELD_CLAIMS).map(|it| Body::Receive { source: source(it) });
            give(&mut mesh, 0, who, SHARED.heads[&who], claims);
        }
        let payment = give(&mut mesh, 0, 20, SHARED.heads[&20], cents(1, 21, 1))[0];
        walk(&mut mesh, 3);
        assert!(holds(&mesh, 1, &payment), "with {branches} branches");
    }
}

/// The packer does not know what the reader has refused.
#[test]
fn one_more_block_of_a_refused_account_costs_a_walker_no_trip() {
    for claims_at_reader in [0, MOST_UNHELD_CLAIMS] {
        let (mut mesh, _) = carried::mesh(&[&SHARED, &SHARED], 1);
        let fork = SHARED.heads[&CHEAT];
        (0..2).for_each(|phone| anchor(&mut mesh, phone, fork));
        let prev = give(&mut mesh, 0, CHEAT, fork, cents(1, MULE, 1))[0];
        give(&mut mesh, 1, CHEAT, fork, cents(1, MULE, 1).chain(invented(claims_at_reader, 1)));
        let (mut head, mut payment) = (give(&mut mesh, 0, CHEAT, prev, invented(1, 2))[0], SHARED.heads[&20]);
        let mut arrivals = Vec::new();
        for _ in 0..10 {
            head = give(&mut mesh, 0, CHEAT, head, cents(1, MULE, 1))[0];
            payment = give(&mut mesh, 0, 20, payment, cents(1, 21, 1))[0];
            walk(&mut mesh, 1);
            arrivals.push(holds(&mesh, 1, &payment));
        }
        // One trip takes the request, and the next brings its bundle.
        let deliveries = arrivals.iter().filter(|has_arrived| **has_arrived).count();
        assert!(deliveries >= 5, "with {claims_at_reader} claims: {arrivals:?}");
    }
}

/// Each address takes about 200 bytes of heap, so a million from each of two keys is more than a phone has.
#[test]
fn payments_to_invented_addresses_stop_at_a_cap() {
    for (addresses, is_taken) in [(1, true), (MOST_NEW_PAYEES, true), (MOST_NEW_PAYEES + 1, false)] {
        let mut mesh = Mesh::new(&[Some(&SHARED), Some(&SHARED)]);
        let payee = |number: u32| Address(blake3::hash(&(number % addresses).to_le_bytes()).into());
        let payments = (0..=MOST_NEW_PAYEES).map(|number| send(payee(number), 1));
        let head = *give(&mut mesh, 1, CHEAT, SHARED.heads[&CHEAT], payments).last().unwrap();
        mesh.join(0, 1, FAST);
        wait(&mut mesh, 60);
        assert_eq!(holds(&mesh, 0, &head), is_taken, "with {addresses} addresses");
        if addresses == MOST_NEW_PAYEES {
            mesh.restart(0);
            mesh.join(0, 1, FAST);
            let another = give(&mut mesh, 1, CHEAT, head, [send(Address([1; 32]), 1)])[0];
            wait(&mut mesh, 60);
            assert!(!holds(&mesh, 0, &another), "a start has forgotten the count");
        }
    }
}

/// The phone is killed in an honest merge, and so many of its starts are killed too.
fn finishes_merge_after(killed_starts: usize) -> bool {
    let mut mesh = super::half_admitted();
    for _ in 0..killed_starts {
        let mut log = Log::open(&mut mesh.disks[0], &mesh.fixture.network).unwrap();
        log.begin_resuming(&mut mesh.disks[0]);
    }
    mesh.restart(0);
    wait(&mut mesh, 5);
    let lattice = mesh.phones[0].lattice();
    mesh.agrees() && (0..lattice.len()).all(|at| lattice.is_provable(Ref(at)))
}

#[test]
fn two_killed_starts_in_a_row_do_not_give_up_an_honest_merge() {
    assert_eq!([0, 1, 2].map(finishes_merge_after), [true; 3]);
}

/// B22 in docs/limits.md.
#[test]
#[should_panic(expected = "it was given up")]
fn three_killed_starts_in_a_row_do_not_give_up_an_honest_merge() {
    assert!(finishes_merge_after(3), "it was given up");
}
