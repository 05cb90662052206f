//! Each account of a backlog stays in dispute until its head is held, whoever brings that and whatever else comes.

use std::collections::BTreeMap;

use kestrel_device::Message;
use kestrel_lattice::{BlockId, BlockStore, Body, Dispute, Ref};
use kestrel_store::{Disk, RecordLog};
use kestrel_sync::{Config, Timer, session, transfer};

use super::behind::{
    NEIGHBOUR, NODE, PAYER, STRANGER, TOWN, await_neighbours_bundle, finish_download, is_accepted, make_backlog,
    meet_two_with_one_backlog, merge_after_broken_link, spend_all, spend_in_town,
};
use crate::rig::{BALANCE, LEDGER, Mesh};

/// The account that has made the backlog pays the node, which gets only that block.
fn pay_honestly(mesh: &mut Mesh) -> BlockId {
    let send = mesh.town.send(STRANGER, NODE, 49);
    let at = mesh.town.at(&send);
    let (block, proof) = (mesh.town.lattice.block(at), mesh.town.lattice.stored_proof(at));
    mesh[NODE].admit(|lattice| lattice.insert(&send, &block, proof.as_ref()));
    send
}

fn send_all_in_town(mesh: &mut Mesh) {
    mesh.town.send(PAYER, STRANGER, BALANCE);
    mesh.publish_to(TOWN);
}

#[test]
fn honest_sales_go_on_though_another_account_of_the_backlog_is_still_missing() {
    let (mut mesh, spent) = merge_after_broken_link(send_all_in_town, PAYER);
    for _ in 0..2 {
        let honest = pay_honestly(&mut mesh);
        mesh.within(70, |mesh| is_accepted(mesh, NODE, &honest));
        mesh.throughout(100, |mesh| mesh[NODE].is_in_dispute(&spent) && !is_accepted(mesh, NODE, &spent));
        mesh.cut_power(NODE);
        mesh.chain(&[PAYER, NODE, NEIGHBOUR]);
    }
}

/// The payer has one block in the town. His rival reaches that height, and his next payment passes it.
#[test]
fn a_cheat_does_not_end_his_dispute_by_reaching_its_height() {
    let (mut mesh, first) = merge_after_broken_link(send_all_in_town, PAYER);
    let second = mesh.pay(PAYER, NODE, 48);
    mesh.throughout(100, |mesh| [first, second].iter().all(|send| !is_accepted(mesh, NODE, send)));
    assert!(mesh.is_applied(NODE, &second));
}

fn drop_blocks(mesh: &mut Mesh) {
    mesh.meddle(|_, _, message| match message {
        Message::Session(session::Message::Transfer(transfer::Message::Piece(..))) => Vec::new(),
        Message::Gossip(_) | Message::Feed(_) => Vec::new(),
        _ => vec![message],
    });
}

/// The town's node offers its backlog, and sends no block and no checkpoint.
fn begin_download_alone(mesh: &mut Mesh) {
    drop_blocks(mesh);
    mesh.join(TOWN, NODE);
    mesh.within(20, |mesh| mesh[NODE].merge_progress().is_some());
}

/// The node has been paid with money that the town's backlog has spent, and that link has broken.
pub fn village_with_spent_payment() -> (Mesh, BlockId) {
    let mut mesh = Mesh::new("LFFlF");
    for node in [TOWN, NEIGHBOUR] {
        mesh.configure(node, Config { inline_bytes: 1024, ..Config::DEFAULT });
    }
    mesh.town.send(STRANGER, TOWN, 1);
    mesh.town.anchor();
    mesh.publish_to(LEDGER);
    let to = mesh.address(TOWN);
    for minute in 0..3 * Config::DEFAULT.large_blocks as u32 {
        mesh.town.sign(STRANGER + 1, Body::send(to, 1.try_into().unwrap(), minute));
    }
    mesh.publish_to(NEIGHBOUR);
    mesh.publish_to(TOWN);
    mesh.join(PAYER, NODE);
    spend_in_town(&mut mesh);
    begin_download_alone(&mut mesh);
    let send = mesh.pay(PAYER, NODE, 49);
    mesh.wait(5);
    mesh.cut_off(TOWN);
    mesh.wait(200);
    mesh.stop_meddling();
    assert!(mesh[NODE].is_in_dispute(&send));
    (mesh, send)
}

#[test]
fn a_backlog_that_its_own_peer_delivers_does_not_end_the_dispute_of_an_earlier_one() {
    let (mut mesh, send) = village_with_spent_payment();
    mesh.join(NEIGHBOUR, NODE);
    await_neighbours_bundle(&mut mesh);
    mesh.throughout(100, |mesh| !is_accepted(mesh, NODE, &send));
}

#[test]
fn a_checkpoint_ends_no_dispute_though_the_ledger_is_in_reach() {
    let (mut mesh, send) = village_with_spent_payment();
    mesh.is_settling = false;
    let checkpoint = mesh[LEDGER].lattice().last_checkpoint().0;
    mesh.join(LEDGER, NODE);
    mesh.within(60, |mesh| mesh[NODE].lattice().last_checkpoint().0 == checkpoint);
    mesh.throughout(200, |mesh| mesh[NODE].is_in_dispute(&send) && !is_accepted(mesh, NODE, &send));
}

/// The node meets two peers, and the town's link breaks before it has named any head.
fn merge_with_unnamed_backlog<T>(diverge: impl FnOnce(&mut Mesh) -> T) -> (Mesh, BlockId) {
    let (mut mesh, _) = meet_two_with_one_backlog(diverge);
    mesh.meddle(|_, _, message| match message {
        Message::Session(session::Message::Heads(..)) => Vec::new(),
        Message::Session(session::Message::Transfer(transfer::Message::Piece(..))) => Vec::new(),
        _ => vec![message],
    });
    mesh.within(20, |mesh| mesh[NODE].lattice().disputes().additions >= 2);
    mesh.cut_off(TOWN);
    mesh.wait(60);
    mesh.stop_meddling();
    mesh.cut(NEIGHBOUR, NODE);
    mesh.join(NEIGHBOUR, NODE);
    await_neighbours_bundle(&mut mesh);
    let send = pay_honestly(&mut mesh);
    mesh.throughout(100, |mesh| !is_accepted(mesh, NODE, &send));
    (mesh, send)
}

#[test]
fn a_backlog_whose_heads_were_never_named_ends_when_its_peer_is_back() {
    for has_rest in [false, true] {
        let diverge = |mesh: &mut Mesh| {
            if has_rest {
                mesh.town.send(STRANGER + 1, TOWN, 1);
                mesh.publish_to(TOWN);
            }
        };
        let (mut mesh, send) = merge_with_unnamed_backlog(diverge);
        mesh.join(TOWN, NODE);
        mesh.within(30, |mesh| is_accepted(mesh, NODE, &send) && mesh[NODE].lattice().dispute_revision().is_none());
    }
}

#[test]
fn a_peer_that_comes_back_with_an_empty_disk_does_not_end_the_dispute_of_its_backlog() {
    let (mut mesh, send) = merge_with_unnamed_backlog(|_| {});
    mesh.lose_disk(TOWN);
    mesh.meddle(|_, to, message| match message {
        Message::Session(session::Message::Transfer(_)) if to == TOWN => Vec::new(),
        _ => vec![message],
    });
    mesh.join(TOWN, NODE);
    mesh.throughout(100, |mesh| !is_accepted(mesh, NODE, &send));
}

/// The neighbour's backlog is large, and has nothing of the town's.
fn two_unlike_backlogs(kinds: &str) -> Mesh {
    let mut mesh = Mesh::new(kinds);
    for node in [TOWN, NEIGHBOUR] {
        mesh.configure(node, Config { inline_bytes: 1024, ..Config::DEFAULT });
    }
    mesh.join(PAYER, NODE);
    let shared = mesh.town.lattice.len();
    make_backlog(&mut mesh);
    mesh.publish_to(NEIGHBOUR);
    let theirs = mesh.town.lattice.len();
    let to = mesh.address(TOWN);
    for minute in 0..theirs - shared {
        mesh.town.sign(STRANGER + 1, Body::send(to, 1.try_into().unwrap(), minute.wrapping_mul(2_654_435_761)));
    }
    mesh.town.send(PAYER, TOWN, BALANCE);
    let town = &mesh.town.lattice;
    let block = |at| (town.id(at), town.block(at), town.stored_proof(at));
    let blocks = Vec::from_iter(town.refs(theirs..town.len()).map(block));
    mesh[TOWN]
        .admit(|lattice| blocks.iter().for_each(|(id, block, proof)| _ = lattice.insert(id, block, proof.as_ref())));
    mesh
}

fn assert_neighbours_bundle_ends_no_doubt(mesh: &mut Mesh, send: &BlockId) {
    mesh.throughout(45, |mesh| !is_accepted(mesh, NODE, send));
    // The neighbour must not revive the stalled bundle by asking for it, so it hears of none.
    mesh.meddle(|from, _, message| match message {
        Message::Session(session::Message::Transfer(transfer::Message::Manifest(..))) if from == NODE => Vec::new(),
        _ => vec![message],
    });
    mesh.join(NEIGHBOUR, NODE);
    await_neighbours_bundle(mesh);
    mesh.throughout(100, |mesh| !is_accepted(mesh, NODE, send));
}

#[test]
fn another_bundle_does_not_end_the_doubt_of_a_node_that_has_not_reconciled() {
    const BRIDGE: usize = 7;
    let mut mesh = two_unlike_backlogs("LFFlFllF");
    mesh.join(NODE, BRIDGE);
    mesh.wait(30);
    drop_blocks(&mut mesh);
    mesh.join(TOWN, BRIDGE);
    mesh.within(20, |mesh| mesh[NODE].merge_progress().is_some());
    assert!(mesh[NODE].lattice().dispute_revision().is_none());
    let send = mesh.pay(PAYER, NODE, 49);
    mesh.wait(5);
    [TOWN, BRIDGE].into_iter().for_each(|node| mesh.cut_off(node));
    assert_neighbours_bundle_ends_no_doubt(&mut mesh, &send);
}

/// A false list has used up the half hour for which disputes are heeded.
#[test]
fn another_bundle_does_not_end_the_doubt_of_a_backlog_whose_disputes_were_ignored() {
    let mut mesh = two_unlike_backlogs("LFFlF");
    let lie = Dispute { seq: 1, has_rival: true, checkpoint: u64::MAX };
    let account = mesh[NODE].lattice().account(&mesh.address(TOWN)).unwrap();
    mesh[NODE].admit(|lattice| lattice.note_dispute(account, lie));
    mesh.wait(Timer::ClaimedCheckpoints.period().as_secs() + 5);
    mesh.meddle(|_, _, message| match message {
        Message::Session(session::Message::Frame(_, session::Frame::Answer { .. })) => Vec::new(),
        Message::Session(session::Message::Transfer(_)) | Message::Gossip(_) => Vec::new(),
        _ => vec![message],
    });
    mesh.join(TOWN, NODE);
    mesh.within(20, |mesh| mesh[NODE].is_behind());
    let send = mesh.pay(PAYER, NODE, 49);
    mesh.wait(5);
    mesh.cut_off(TOWN);
    assert_neighbours_bundle_ends_no_doubt(&mut mesh, &send);
}

#[test]
fn a_backlog_that_never_comes_is_forgotten_once_its_payments_are_final() {
    let (mut mesh, send) = village_with_spent_payment();
    mesh.wait(Timer::ClaimedCheckpoints.period().as_secs());
    mesh.join(LEDGER, NODE);
    mesh.within(60, |mesh| mesh.is_final(NODE, &send));
    mesh.pay(PAYER, NODE, 1);
    mesh.within(60, |mesh| mesh[NODE].lattice().dispute_revision().is_none());
}

/// Restarts the node with the file in which format 10 stored the town's backlog: no peer, no heads, and a count.
fn restart_with_format_10(mesh: &mut Mesh, mark: u32, blocks: u32, touched: &[usize]) {
    assert!(mesh[NODE].keep_all());
    let (lattice, mut disk) = (mesh[NODE].lattice(), mesh.backup(NODE));
    let mut is_untouched = vec![true; lattice.store().addresses() as usize];
    for account in touched {
        is_untouched[lattice.account(&mesh.address(*account)).unwrap().0 as usize] = false;
    }
    let (no_rivals, nothing) = (BTreeMap::<u32, Dispute>::new(), None::<Ref>);
    let disputes = (&no_rivals, Some((is_untouched, mark, blocks)), &no_rivals, nothing, 1u64, 1u64);
    disk.remove("disputes.log");
    let (mut log, _) = RecordLog::open::<()>(&mut disk, "disputes.log".into()).unwrap();
    log.replace(&mut disk, &[(disputes, nothing)]).unwrap();
    // The first frame has a length, a CRC and the format.
    disk.overwrite("disputes.log", 4, &[0x93, 0x06, 0xd7, 0x32, 10]).unwrap();
    assert_eq!(RecordLog::read::<()>(&mut disk, "disputes.log").unwrap().format, 10);
    mesh.start_from(NODE, disk);
    mesh.join(PAYER, NODE);
}

#[test]
fn a_dispute_of_format_10_stands_until_its_backlog_has_come() {
    for is_spent in [true, false] {
        let mut mesh = Mesh::new("LFFlF");
        mesh.configure(TOWN, Config { inline_bytes: 1024, ..Config::DEFAULT });
        make_backlog(&mut mesh);
        if is_spent {
            spend_all(&mut mesh);
        }
        mesh.publish_to(TOWN);
        let (mark, in_town) = (mesh[NODE].lattice().len(), mesh[TOWN].lattice().len());
        restart_with_format_10(&mut mesh, mark, in_town - mark, &[PAYER, STRANGER]);
        let send = mesh.pay(PAYER, NODE, 49);
        // A neighbour that is level shows nothing.
        mesh.join(NEIGHBOUR, NODE);
        mesh.throughout(100, |mesh| !is_accepted(mesh, NODE, &send));
        assert!(mesh[NODE].is_in_dispute(&send));
        mesh.cut_power(NODE);
        mesh.join(PAYER, NODE);
        mesh.throughout(100, |mesh| !is_accepted(mesh, NODE, &send));

        mesh.join(TOWN, NODE);
        mesh.within(60, |mesh| {
            assert!(!is_spent || !is_accepted(mesh, NODE, &send));
            mesh[NODE].lattice().dispute_revision().is_none()
        });
        mesh.within(10, |mesh| is_accepted(mesh, NODE, &send) != is_spent);
    }
}

#[test]
fn the_heads_of_an_anchored_backlog_wait_for_its_checkpoint_and_take_no_bytes() {
    let mut mesh = Mesh::new("LFFlF");
    mesh.configure(TOWN, Config { inline_bytes: 1024, ..Config::DEFAULT });
    mesh.join(PAYER, NODE);
    make_backlog(&mut mesh);
    spend_all(&mut mesh);
    mesh.town.anchor();
    mesh.publish_to(TOWN);
    mesh.on_send = Box::new(|_, _, message, _| {
        if let Message::Session(session::Message::Heads(_, list)) = message {
            assert!(list.coded.len() <= usize::from(list.accounts), "{list:?}");
        }
    });
    begin_download_alone(&mut mesh);
    mesh.cut_off(TOWN);
    mesh.wait(200);
    let send = mesh.pay(PAYER, NODE, 49);
    mesh.throughout(100, |mesh| !is_accepted(mesh, NODE, &send));
    finish_download(&mut mesh);
    mesh.within(60, |mesh| mesh[NODE].lattice().dispute_revision().is_none());
}
