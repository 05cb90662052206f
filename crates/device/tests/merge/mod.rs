//! Whole devices merging, on virtual time.

mod agreed_losers;
mod archive;
mod carried;
mod carried_attacks;
mod flood_attacks;
mod floods;
mod full_disk;
mod named_winners;
mod old_disks;
mod rig;
mod roll_ups;
mod slices;
mod stale_bundles;
mod stampede;
mod uplinks;
mod uploading;

use std::cell::Cell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::sync::LazyLock;
use std::time::Duration;

use kestrel_device::Message;
use kestrel_lattice::fixture::send;
use kestrel_lattice::{Acct, Block, Checkpoint, Hash, Ref, Run};
use kestrel_store::Log;
use kestrel_sync::session::{self, Delivery, Frame};
use kestrel_sync::{Config, transfer};
use rig::{FAST, History, Mesh, PEOPLE, SLOW, as_keep};

static SHARED: LazyLock<History> = LazyLock::new(History::shared);
/// Two valleys' worth of trade, each a large bundle. Ten people spend in both.
static VALLEYS: LazyLock<[History; 2]> =
    LazyLock::new(|| [0..205, 195..PEOPLE].map(|people| SHARED.trade(people, 15_000)));

fn forks(mesh: &Mesh, phone: usize) -> usize {
    let lattice = mesh.phones[phone].lattice();
    (0..PEOPLE as u32).filter(|account| lattice.is_forked(Acct(*account))).count()
}

#[test]
fn more_rivals_than_one_reconciliation_can_compare_hold_up_nobody_else_and_all_arrive() {
    const CHEAT: u64 = PEOPLE - 1;
    let valleys = [(0..200, 1..20_001), (200..CHEAT, 20_001..40_001)];
    let valleys = valleys.map(|(people, amounts)| SHARED.rivals(CHEAT, amounts).trade(people, 500));
    let mut mesh = Mesh::new(&valleys.each_ref().map(Some));
    mesh.join(0, 1, FAST);
    let honest: Vec<_> = valleys.iter().flat_map(|valley| &valley.heads).filter(|(who, _)| **who != CHEAT).collect();
    mesh.until(|mesh| mesh.phones.iter().all(|phone| honest.iter().all(|(_, id)| phone.lattice().find(id).is_some())));
    let all = (SHARED.blocks.len() + 40_000 + 2000) as u32;
    assert!(mesh.phones[0].lattice().len() < all - 5000, "they came with the first of the rivals");
    mesh.until(|mesh| mesh.agrees());
    assert_eq!(mesh.phones[0].lattice().len(), all);
}

#[test]
fn valleys_merge_while_people_pay_and_forks_show_first() {
    let [a, b] = VALLEYS.each_ref().map(Some);
    let mut mesh = Mesh::new(&[a, b, a, b]);
    mesh.join(0, 1, SLOW);
    mesh.join(0, 2, FAST);
    mesh.join(1, 3, FAST);
    let (before, mut paid) = (mesh.phones[0].lattice().len(), Vec::new());
    let mut keep_paying = |mesh: &mut Mesh| paid.extend(mesh.pay(mesh.now.as_millis() as usize / 50 % 4));

    mesh.until(|mesh| {
        keep_paying(mesh);
        (0..4).all(|phone| forks(mesh, phone) == 10 && mesh.phones[phone].may_sign())
    });
    assert!(mesh.phones.iter().all(|phone| phone.lattice().len() < before + 1000), "the rest is still to come");
    mesh.until(|mesh| {
        keep_paying(mesh);
        mesh.phones[3].merge_progress().is_some_and(|progress| progress.left.is_some() && progress.held > 0)
    });
    mesh.until(|mesh| {
        keep_paying(mesh);
        mesh.phones.iter().all(|phone| phone.lattice().len() > before + 29_000)
    });
    let latest = [mesh.pay(2).unwrap(), mesh.pay(3).unwrap()];
    let took = mesh.until(|mesh| {
        keep_paying(mesh);
        mesh.phones.iter().all(|phone| latest.iter().all(|id| phone.lattice().find(id).is_some()))
    });
    assert!(took < 30.0, "{took} s");
    mesh.until(|mesh| mesh.agrees() && mesh.unsaved.is_empty());
    assert!(paid.len() > 100 && mesh.longest_wait < Duration::from_millis(500));
}

#[test]
fn a_payment_is_witnessed_across_the_busy_link() {
    let mut mesh = Mesh::new(&VALLEYS.each_ref().map(Some));
    mesh.join(0, 1, SLOW);
    mesh.until(|mesh| mesh.phones[0].merge_progress().is_some_and(|progress| progress.held > 20_000));
    mesh.pay(0).unwrap();
    mesh.until(|mesh| mesh.unsaved.is_empty());
    assert!(mesh.longest_wait < Duration::from_millis(500) && mesh.phones[0].merge_progress().is_some());
}

#[test]
fn a_long_chain_that_the_other_valley_lacks_is_not_pushed_at_it_with_each_payment() {
    let [a, b] = VALLEYS.each_ref().map(Some);
    let mut mesh = Mesh::new(&[a, b, a]);
    mesh.join(0, 2, FAST);
    mesh.until(|mesh| mesh.pay(0).is_ok());
    (1..1000).for_each(|_| _ = mesh.pay(0).unwrap());
    mesh.until(|mesh| mesh.unsaved.is_empty());
    mesh.join(0, 1, SLOW);
    let pushed = Rc::new(Cell::new(0));
    let count = pushed.clone();
    mesh.meddler = Box::new(move |_, message| {
        let runs = as_keep(&message).into_iter().flat_map(|keep| &keep.evidence.runs);
        count.set(count.get() + usize::from(runs.map(|run| run.bodies.len()).sum::<usize>() > 100));
        vec![message]
    });
    let before = mesh.phones[1].lattice().len();
    mesh.until(|mesh| {
        if mesh.now.as_millis() % 250 == 0 {
            mesh.pay(0).unwrap();
        }
        mesh.phones[1].lattice().len() > before + 29_000
    });
    assert_eq!(pushed.get(), 0);
}

#[test]
fn a_phone_that_never_saw_the_bundle_takes_over_although_fork_points_have_crossed() {
    let [a, b] = VALLEYS.each_ref().map(Some);
    for restarts in [&[0][..], &[0, 1]] {
        let mut mesh = Mesh::new(&[a, b, a]);
        mesh.join(0, 1, SLOW);
        let progress = |mesh: &Mesh| mesh.phones[1].merge_progress().unwrap_or_default();
        mesh.until(|mesh| 2 * progress(mesh).held > progress(mesh).total);
        let (left, before) = (progress(&mesh).total - progress(&mesh).held, mesh.bytes_to(1));
        assert_eq!(forks(&mesh, 1), 10);
        restarts.iter().for_each(|phone| mesh.restart(*phone));
        mesh.join(2, 1, SLOW);
        mesh.until(|mesh| mesh.phones[1].lattice().digest() == mesh.phones[2].lattice().digest());
        assert!(mesh.bytes_to(1) - before < left as usize + 10_000, "{} for {left}", mesh.bytes_to(1) - before);
    }
}

/// Phone 0 has committed the first slice of a bundle.
fn half_admitted() -> Mesh {
    let mut mesh = Mesh::new(&[Some(&SHARED), Some(&VALLEYS[0])]);
    mesh.join(0, 1, FAST);
    mesh.until(|mesh| mesh.phones[0].lattice().len() > 20_000);
    assert!(mesh.phones[0].is_admitting());
    mesh
}

#[test]
fn a_phone_that_dies_with_part_of_a_bundle_admitted_finishes_by_itself() {
    let mut mesh = half_admitted();
    mesh.restart(0);
    mesh.until(|mesh| mesh.agrees() && mesh.phones[0].merge_progress().is_none());
    mesh.restart(0);
    assert_eq!(mesh.phones[0].merge_progress(), None, "it knows that it has finished");
}

#[test]
fn a_power_cut_that_keeps_part_of_a_bundle_and_loses_its_pieces_leaves_no_block_without_a_proof() {
    let mut mesh = half_admitted();
    mesh.disks[0].tamper(|name, bytes, synced| bytes.truncate(if name == "blocks.log" { bytes.len() } else { synced }));
    mesh.restart(0);
    assert!(mesh.agrees());
    let lattice = mesh.phones[0].lattice();
    assert!((0..lattice.len()).all(|at| lattice.is_provable(Ref(at))));
}

#[test]
fn a_phone_whose_start_died_of_a_bundle_starts_without_the_rest_and_keeps_what_it_had_witnessed() {
    let mut mesh = Mesh::new(&[Some(&SHARED), Some(&VALLEYS[0]), Some(&SHARED)]);
    mesh.join(0, 2, FAST);
    mesh.until(|mesh| mesh.phones[2].may_sign());
    mesh.join(0, 1, FAST);
    mesh.until(|mesh| mesh.phones[0].lattice().len() > 20_000);
    let payment = mesh.pay(2).unwrap();
    let run = Run::ending_at(mesh.phones[2].lattice(), mesh.phones[2].lattice().find(&payment).unwrap(), payment.seq);
    let run = run.trusted(&mesh.fixture.network).unwrap();
    mesh.phones[0].admit(|lattice| {
        run.insert(lattice);
        lattice.store_mut().commit().unwrap();
    });
    assert!(mesh.phones[0].is_admitting());
    let held = mesh.phones[0].lattice().len();

    // Three starts get this far, and die.
    for _ in 0..3 {
        let mut log = Log::open(&mut mesh.disks[0], &mesh.fixture.network).unwrap();
        log.begin_resuming(&mut mesh.disks[0]);
    }

    for _ in 0..2 {
        mesh.restart(0);
        let end = mesh.now + Duration::from_secs(5);
        mesh.until(|mesh| mesh.now >= end);
        assert_eq!(mesh.phones[0].lattice().len(), held);
        assert!(mesh.phones[0].lattice().find(&payment).is_some() && !mesh.phones[0].is_admitting());
    }
    mesh.join(0, 1, FAST);
    mesh.join(0, 2, FAST);
    mesh.until(|mesh| mesh.agrees());
    let lattice = mesh.phones[0].lattice();
    assert!((0..lattice.len()).all(|at| lattice.is_provable(Ref(at))));
}

#[test]
fn a_bundle_that_two_runs_have_died_unpacking_is_dropped_and_fetched_again() {
    for (deaths, is_unpacked) in [(1, true), (2, false)] {
        let mut mesh = Mesh::new(&[Some(&SHARED), Some(&VALLEYS[0])]);
        mesh.join(0, 1, SLOW);
        for _ in 0..deaths {
            mesh.until(|mesh| {
                let is_whole = mesh.phones[0].merge_progress().is_some_and(|it| it.total > 0 && it.held == it.total);
                is_whole && !mesh.phones[0].take_jobs().is_empty()
            });
            mesh.restart(0);
        }
        let end = mesh.now + Duration::from_secs(5);
        mesh.until(|mesh| mesh.now >= end);
        assert_eq!(mesh.agrees(), is_unpacked);
        mesh.join(0, 1, FAST);
        mesh.until(|mesh| mesh.agrees());
    }
}

#[test]
fn part_of_a_bundle_is_dropped_if_the_disk_has_spoiled_the_rest() {
    let mut mesh = half_admitted();
    mesh.disks[0].tamper(|name, bytes, _| bytes.iter_mut().filter(|_| name == "admitting").for_each(|byte| *byte ^= 1));
    mesh.restart(0);
    let lattice = mesh.phones[0].lattice();
    assert_eq!((lattice.len() as usize, lattice.store().is_caught_up()), (SHARED.blocks.len(), false));
}

#[test]
fn links_that_lose_repeat_and_reorder_messages_leave_nothing_that_stops_the_next() {
    let [a, b] = VALLEYS.each_ref().map(Some);
    let mut mesh = Mesh::new(&[a, b, None]);
    let (mut count, mut late) = (0u32, [None, None, None]);
    mesh.meddler = Box::new(move |from, message| {
        count += 1;
        match blake3::hash(&count.to_le_bytes()).as_bytes()[0] % 10 {
            0..3 => vec![],
            3 => vec![message.clone(), message],
            4 if from != 1 => late[from].replace(message).into_iter().collect(),
            _ => vec![message],
        }
    });
    mesh.join(0, 1, FAST);
    mesh.join(1, 2, FAST);
    mesh.until(|mesh| mesh.now.as_secs() > 600);
    mesh.meddler = Box::new(|_, message| vec![message]);
    mesh.cut_off(1);
    mesh.join(0, 1, FAST);
    mesh.join(1, 2, FAST);
    assert!(mesh.until(|mesh| mesh.agrees() && mesh.phones[2].may_sign()) < 630.0);
}

#[test]
fn links_that_end_at_any_moment_cost_only_time() {
    let [a, b] = VALLEYS.each_ref().map(Some);
    let mut mesh = Mesh::new(&[a, b, None]);
    let (mut contacts, mut ends_at) = (0, Duration::ZERO);
    mesh.until(|mesh| {
        // Each contact lasts one step longer than the last, so that one ends at every point of a session.
        if mesh.now >= ends_at {
            contacts += 1;
            ends_at = mesh.now + Duration::from_millis(50) * contacts;
            mesh.cut_off(1);
            mesh.join(0, 1, SLOW);
            mesh.join(1, 2, SLOW);
        }
        mesh.agrees() && mesh.phones[2].may_sign()
    });
}

#[test]
fn an_empty_phone_is_caught_up_only_when_it_has_all_of_a_peer_that_is() {
    let mut mesh = Mesh::new(&[None, None, Some(&VALLEYS[0])]);
    mesh.join(0, 1, FAST);
    mesh.until(|mesh| mesh.now.as_secs() > 30);
    assert_eq!(
        [0, 1].map(|phone| mesh.phones[phone].lattice().len()),
        [2, 2],
        "the two have all of each other, which proves nothing"
    );
    mesh.join(1, 2, SLOW);
    mesh.until(|mesh| {
        for phone in &mesh.phones {
            let is_whole = phone.lattice().len() as usize == VALLEYS[0].blocks.len();
            assert!(is_whole || !phone.lattice().store().is_caught_up() && !phone.may_sign());
        }
        mesh.phones.iter().all(|phone| phone.may_sign())
    });
}

#[test]
fn wiped_phones_in_a_paying_mesh_catch_up_as_fast_as_one_link_allows() {
    // The first five are wiped, and come back at these seconds.
    const BACK: [u64; 5] = [10, 13, 13, 20, 30];
    const GRID: [[usize; 7]; 3] = [[5, 6, 7, 8, 9, 10, 4], [11, 0, 1, 12, 2, 3, 13], [14, 15, 16, 17, 18, 19, 20]];
    let history = SHARED.trade(0..PEOPLE, 100_000);
    let mut mesh = Mesh::new(&[vec![None; 5], vec![Some(&history); 16]].concat());
    let heads = vec![SHARED.blocks.last().unwrap().1];
    let checkpoint = Checkpoint::sign(&mesh.fixture.network, &mesh.fixture.ledger, 1, Hash::default(), heads);
    mesh.phones[5..].iter_mut().for_each(|phone| _ = phone.admit(|lattice| lattice.insert_checkpoint(&checkpoint)));
    let across = GRID.iter().flat_map(|row| row.windows(2).map(|pair| [pair[0], pair[1]]));
    let down = GRID.windows(2).flat_map(|rows| (0..7).map(|column| [rows[0][column], rows[1][column]]));
    let wires: Vec<_> = across.chain(down).collect();
    let (mut took, mut size) = ([None; 5], 0);
    mesh.until(|mesh| {
        let now = mesh.now;
        let back = |phone: usize| Duration::from_secs(BACK.get(phone).copied().unwrap_or(0));
        wires.iter().filter(|[a, b]| now == back(*a).max(back(*b))).for_each(|[a, b]| mesh.join(*a, *b, SLOW));
        if now.as_millis() % 250 == 0 {
            _ = mesh.pay(5 + now.as_millis() as usize / 250 % 16);
        }
        if size == 0 {
            size = mesh.phones[0].merge_progress().unwrap_or_default().total;
        }
        for phone in (0..5).filter(|phone| mesh.phones[*phone].may_sign()) {
            assert!(mesh.phones[phone].lattice().len() as usize >= history.blocks.len());
            took[phone].get_or_insert((now - back(phone)).as_secs());
        }
        took.iter().all(Option::is_some)
    });
    let (took, one_link) = (took.map(Option::unwrap), size / SLOW as u64);
    println!("{took:?} s, where the bytes alone take one link {one_link} s");
    assert!(took.iter().all(|took| *took <= one_link + 7));
}

#[test]
fn blocks_that_an_empty_phone_is_sent_again_do_not_make_up_for_one_that_was_left_out() {
    let mut mesh = Mesh::new(&[None, Some(&VALLEYS[0])]);
    let last = VALLEYS[0].blocks.last().unwrap().1;
    let unproved = Block::after(&last, send(mesh.fixture.address(0), 1));
    let id = mesh.fixture.network.id(&unproved);
    mesh.phones[1].admit(|lattice| _ = lattice.insert(&id, &unproved, None));
    mesh.join(0, 1, FAST);
    mesh.until(|mesh| mesh.now.as_secs() > 60);
    let lattice = mesh.phones[0].lattice();
    assert!(lattice.find(&last).is_some() && lattice.find(&id).is_none() && !lattice.store().is_caught_up());
}

#[test]
fn news_that_six_neighbours_have_is_fetched_once() {
    for news in [&SHARED.trade(0..PEOPLE, 1000), &VALLEYS[0]] {
        let bytes = |neighbours: usize| {
            let mut mesh = Mesh::new(&[vec![Some(&*SHARED)], vec![Some(news); neighbours]].concat());
            (1..=neighbours).for_each(|neighbour| mesh.join(0, neighbour, SLOW));
            mesh.until(|mesh| mesh.agrees());
            let then = mesh.now + Duration::from_secs(20);
            mesh.until(|mesh| mesh.now > then);
            mesh.bytes_to(0)
        };
        let (one, six) = (bytes(1), bytes(6));
        assert!(six < one + 6 * 6000, "{six} bytes from six, {one} from one");
    }
}

#[test]
fn a_peer_that_spoils_or_withholds_its_answers_does_not_stop_an_honest_one() {
    for (news, withholds) in [(&SHARED.trade(0..PEOPLE, 1000), false), (&VALLEYS[0], false), (&VALLEYS[0], true)] {
        let mut mesh = Mesh::new(&[Some(&SHARED), Some(news), Some(news)]);
        let meddled = Rc::new(Cell::new(false));
        let flag = meddled.clone();
        mesh.meddler = Box::new(move |from, mut message| {
            if let (1, Message::Session(merge)) = (from, &mut message)
                && let session::Message::Frame(_, Frame::Answer { bundle: Delivery::Inline(bytes), .. })
                | session::Message::Transfer(transfer::Message::Piece(_, 1.., bytes)) = merge
            {
                let middle = bytes.len() / 2;
                bytes[middle] ^= 1;
                flag.set(true);
                return if withholds { vec![] } else { vec![message] };
            }
            vec![message]
        });
        mesh.join(0, 1, FAST);
        mesh.until(|mesh| meddled.get() && mesh.now.as_secs() > 3);
        assert_eq!(mesh.phones[0].lattice().len() as usize, SHARED.blocks.len());
        mesh.join(0, 2, SLOW);
        assert!(mesh.until(|mesh| mesh.agrees()) < 40.0);
    }
}

#[test]
fn what_is_settled_during_a_transfer_comes_in_the_next_session_and_not_block_by_block() {
    let earlier = SHARED.trade(0..205, 60_000);
    let later = earlier.trade(10..24, 2500);
    let mut mesh = Mesh::new(&[Some(&SHARED), Some(&earlier), Some(&later)]);
    mesh.join(0, 1, SLOW);
    mesh.until(|mesh| mesh.phones[0].merge_progress().is_some());
    let (Mesh { fixture, phones, .. }, known) = (&mut mesh, earlier.blocks.len() as u32);
    let [_, giver, source] = &mut phones[..] else { unreachable!() };
    let source = source.lattice();
    giver.admit(|lattice| {
        for at in (known..source.len()).map(Ref) {
            lattice.insert(&source.id(at), &source.block(at), source.stored_proof(at).as_ref());
            if at.0 % 100 == 0 {
                lattice.update();
                let (heads, (number, hash)) = (lattice.propose(200_000).heads, lattice.last_checkpoint());
                lattice.insert_checkpoint(&Checkpoint::sign(
                    &fixture.network,
                    &fixture.ledger,
                    number + 1,
                    hash,
                    heads,
                ));
            }
        }
    });
    let took = mesh.until(|mesh| mesh.phones[0].lattice().digest() == mesh.phones[1].lattice().digest());
    assert!(took < 35.0 && mesh.bytes_to(0) < 510_000, "{took} s, {} bytes", mesh.bytes_to(0));
}

#[test]
fn phones_that_agree_say_little() {
    let mut mesh = Mesh::new(&[Some(&SHARED), Some(&SHARED)]);
    mesh.join(0, 1, SLOW);
    mesh.until(|mesh| mesh.now.as_secs() > 60);
    assert!(mesh.bytes_to(0) + mesh.bytes_to(1) < 2000);
}

#[test]
fn phones_that_have_merged_sleep_until_the_periodic_session() {
    let mut mesh = Mesh::new(&VALLEYS.each_ref().map(Some));
    mesh.join(0, 1, SLOW);
    mesh.until(|mesh| mesh.now.as_secs() >= 60);
    let (flushes, bytes) = (mesh.flushes, mesh.bytes_to(0));
    mesh.until(|mesh| mesh.now.as_secs() >= 600);
    assert!(mesh.agrees() && mesh.flushes - flushes <= 8, "{} wake-ups", mesh.flushes - flushes);
    assert_eq!(mesh.bytes_to(0), bytes);
    mesh.until(|mesh| mesh.now.as_secs() >= 660);
    assert!(mesh.bytes_to(0) > bytes);

    mesh.cut_off(0);
    mesh.until(|mesh| mesh.now.as_secs() >= 1300);
    assert!(mesh.phones[0].wake_at() > Some(Duration::from_secs(80_000)), "only its bundles are left to expire");
}

#[test]
fn two_checkpoints_with_one_number_reach_everybody() {
    let mut mesh = Mesh::new(&[Some(&*SHARED); 3]);
    for (phone, head) in [(0, 0), (1, 1), (2, 1)] {
        let (network, heads) = (&mesh.fixture.network, vec![SHARED.blocks[head].1]);
        let checkpoint = Checkpoint::sign(network, &mesh.fixture.ledger, 1, Hash::default(), heads);
        mesh.phones[phone].admit(|lattice| lattice.insert_checkpoint(&checkpoint));
    }
    mesh.join(0, 1, SLOW);
    mesh.until(|mesh| mesh.now.as_secs() > 30);
    mesh.join(1, 2, SLOW);
    mesh.until(|mesh| mesh.phones.iter().all(|phone| phone.lattice().equivocation() == Some(1)));
}

#[test]
fn garbled_shares_are_mended_along_a_chain_of_relays_and_no_bodies_cross_twice() {
    for payments in [300, 15_000] {
        let mut valley = SHARED.trade(0..205, payments);
        let traders: BTreeSet<u64> = valley.blocks.iter().rev().step_by(2).take(4).map(|(who, ..)| *who).collect();
        let bytes = [vec![], Vec::from_iter(traders)].map(|garbled| {
            valley.garbled = Some(garbled);
            let mut mesh = Mesh::new(&[Some(&valley), Some(&SHARED), Some(&SHARED)]);
            let mut has_lost_one = false;
            mesh.meddler = Box::new(move |_, message| match message {
                Message::Session(session::Message::Repair(_, Some(_)))
                    if !std::mem::replace(&mut has_lost_one, true) =>
                {
                    vec![]
                }
                message => vec![message],
            });
            mesh.join(0, 1, SLOW);
            mesh.join(1, 2, SLOW);
            mesh.until(|mesh| mesh.agrees());
            let lattice = mesh.phones[2].lattice();
            let signed = (SHARED.blocks.len() as u32..lattice.len()).filter_map(|at| lattice.signed(Ref(at))).count();
            assert_eq!(Some(signed), valley.garbled.as_ref().map(Vec::len));
            mesh.bytes_to(2)
        });
        assert!(bytes[1] < bytes[0] + 2_000, "{bytes:?}");
    }
}

#[test]
fn a_neighbour_that_answers_a_plea_falsely_does_not_spoil_the_bundle() {
    let mut valley = VALLEYS[0].clone();
    valley.garbled = Some(vec![11]);
    let mut mesh = Mesh::new(&[Some(&valley), Some(&SHARED), Some(&valley)]);
    let liar = Rc::new(Cell::new(None));
    let first_to_answer = liar.clone();
    mesh.meddler = Box::new(move |from, message| match message {
        Message::Session(session::Message::Repair(_, Some(_)))
            if first_to_answer.get().is_none_or(|liar| liar == from) =>
        {
            first_to_answer.set(Some(from));
            let mut bytes = message.encode();
            *bytes.last_mut().unwrap() ^= 1;
            vec![Message::decode(&bytes).unwrap()]
        }
        message => vec![message],
    });
    mesh.join(0, 1, SLOW);
    mesh.join(2, 1, SLOW);
    mesh.until(|_| liar.get().is_some());
    let before = mesh.bytes_to(1);
    mesh.until(|mesh| mesh.agrees());
    assert!(mesh.bytes_to(1) < before + 2_000);
}

#[test]
fn many_blocks_in_few_bytes_are_relayed_before_they_are_admitted() {
    let mut mesh = Mesh::new(&[Some(&SHARED.trade(0..20, 8000)), Some(&SHARED), Some(&SHARED)]);
    mesh.join(0, 1, SLOW);
    mesh.join(1, 2, SLOW);
    let before = mesh.phones[1].lattice().len();
    mesh.until(|mesh| mesh.agrees() || mesh.phones[2].merge_progress().is_some_and(|progress| progress.held > 0));
    assert_eq!(mesh.phones[1].lattice().len(), before);
    assert!(mesh.phones[2].merge_progress().unwrap().total < Config::DEFAULT.inline_bytes as u64);
    mesh.until(|mesh| mesh.agrees());
}
