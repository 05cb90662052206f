//! A stall hears of every dispute that bears on a sale, and only its resolution ends one.

use kestrel_device::Message;
use kestrel_lattice::{Block, BlockId, Body, Dispute, Verdict};
use kestrel_sync::{Config, Timer, session};
use kestrel_wallet::Check;
use kestrel_wallet::history::Advice;
use kestrel_wallet::page::Limit;

use super::behind::{LIGHT_STALL, NODE, PAYER, TOWN, finish_download};
use crate::rig::{BALANCE, LEDGER, Mesh};

/// `NODE` is the first kiosk.
const KINDS: &str = "LFGllGl";
const OTHER_KIOSK: usize = 5;
const FRIEND: usize = 6;
/// This account has no device.
const STRANGER: usize = 7;

/// The stall's limit is high enough for a sale that needs more than the payer's grant.
fn advice(mesh: &mut Mesh, stall: usize, send: &BlockId) -> Option<Advice> {
    while !mesh[stall].review_history() {}
    let page = mesh[stall].page(Limit { cents: 2 * BALANCE, written_off: 0 });
    Some(page.row(page.number_of(send)?).advice?.1)
}

fn is_accepted(mesh: &mut Mesh, stall: usize, send: &BlockId) -> bool {
    advice(mesh, stall, send) == Some(Advice::Accept)
}

fn give_town_backlog(mesh: &mut Mesh, blocks: usize) {
    let to = mesh.address(TOWN);
    for minute in 0..blocks as u32 {
        mesh.town.sign(STRANGER, Body::send(to, 1.try_into().unwrap(), minute));
    }
    mesh.publish_to(TOWN);
}

/// The kiosk learns what the town's node has, and the link breaks before any of that has come.
fn meet_town_briefly(mesh: &mut Mesh) {
    mesh.meddle(|from, _, message| match message {
        Message::Session(session::Message::Frame(_, session::Frame::Answer { .. }))
        | Message::Session(session::Message::Transfer(_) | session::Message::Forks(_))
        | Message::Gossip(_)
        | Message::Feed(_)
            if from == TOWN =>
        {
            Vec::new()
        }
        _ => vec![message],
    });
    let held = mesh[NODE].lattice().len();
    mesh.join(TOWN, NODE);
    mesh.wait(10);
    mesh.cut_off(TOWN);
    mesh.stop_meddling();
    mesh.wait(130);
    assert_eq!(mesh[NODE].lattice().len(), held);
}

#[track_caller]
fn assert_waits(mesh: &mut Mesh, stall: usize, send: &BlockId) {
    mesh.throughout(90, |mesh| !is_accepted(mesh, stall, send));
    assert_eq!(advice(mesh, stall, send), Some(Advice::Wait));
}

/// The payer has been paid in town, which is settled. The kiosk lacks that, and may have heard that the town has it.
fn payer_back_from_town(has_kiosk_heard: bool) -> Mesh {
    let mut mesh = Mesh::new(KINDS);
    mesh.town.send(STRANGER, PAYER, 300);
    mesh.town.anchor();
    mesh.publish_to(LEDGER);
    mesh.chain(&[TOWN, LEDGER, PAYER]);
    mesh.wait(140);
    mesh.cut_off(LEDGER);
    give_town_backlog(&mut mesh, 2 * Config::DEFAULT.large_blocks);
    mesh.wait(130);
    if has_kiosk_heard {
        meet_town_briefly(&mut mesh);
    }
    mesh.join(NODE, LIGHT_STALL);
    mesh
}

/// The payer is honest, so the sale is accepted as soon as no backlog is awaited.
#[track_caller]
fn assert_waits_for_backlog(mesh: &mut Mesh, has_kiosk_heard: bool, send: &BlockId) {
    if has_kiosk_heard {
        assert_waits(mesh, LIGHT_STALL, send);
        mesh.cut_power(LIGHT_STALL);
        mesh.join(NODE, LIGHT_STALL);
        mesh.throughout(90, |mesh| !is_accepted(mesh, LIGHT_STALL, send));
        finish_download(mesh);
    }
    mesh.within(150, |mesh| is_accepted(mesh, LIGHT_STALL, send));
}

#[test]
fn kiosk_disputes_a_send_that_it_cannot_hold() {
    for has_kiosk_heard in [false, true] {
        let mut mesh = payer_back_from_town(has_kiosk_heard);
        mesh.join(PAYER, LIGHT_STALL);
        mesh.wait(10);
        // The payer is to deliver nothing herself.
        mesh.drop_routed_queries_from(PAYER);
        let send = mesh.pay(PAYER, LIGHT_STALL, BALANCE + 300);
        mesh.wait(3);
        assert_eq!(mesh.verdict(NODE, &send), None);
        assert_waits_for_backlog(&mut mesh, has_kiosk_heard, &send);
    }
}

#[test]
fn kiosk_disputes_a_send_that_waits_for_its_money() {
    for has_kiosk_heard in [false, true] {
        let mut mesh = payer_back_from_town(has_kiosk_heard);
        let town = mesh[TOWN].lattice();
        let claim = town.winners(town.account(&mesh.address(PAYER)).unwrap()).last().unwrap();
        let (id, block, proof) = (town.id(claim), town.block(claim), town.stored_proof(claim));
        mesh[NODE].admit(|lattice| lattice.insert(&id, &block, proof.as_ref()));
        mesh.join(PAYER, LIGHT_STALL);
        mesh.wait(10);
        let send = mesh.pay(PAYER, LIGHT_STALL, BALANCE + 300);
        mesh.within(10, |mesh| mesh.verdict(NODE, &send) == Some(Verdict::Waiting));
        assert_waits_for_backlog(&mut mesh, has_kiosk_heard, &send);
    }
}

#[test]
fn kiosk_disputes_the_source_of_a_send_that_it_cannot_judge() {
    for has_kiosk_heard in [false, true] {
        let mut mesh = payer_back_from_town(has_kiosk_heard);
        mesh.join(PAYER, FRIEND);
        mesh.wait(10);
        let source = mesh.pay(PAYER, FRIEND, BALANCE + 300);
        mesh.within(10, |mesh| mesh.is_claimed(FRIEND, &source));
        mesh.cut_off(PAYER);
        mesh.join(FRIEND, LIGHT_STALL);
        mesh.wait(10);
        let send = mesh.pay(FRIEND, LIGHT_STALL, BALANCE + 1);
        assert_waits_for_backlog(&mut mesh, has_kiosk_heard, &send);
    }
}

/// The payer has spent all in the town's backlog, which has so many other blocks.
fn kiosk_that_has_heard_of_spent_money(mesh: &mut Mesh, blocks: usize) {
    mesh.town.pay(PAYER, STRANGER, BALANCE);
    give_town_backlog(mesh, blocks);
    meet_town_briefly(mesh);
    mesh.chain(&[NODE, LIGHT_STALL, PAYER]);
    mesh.wait(10);
}

fn disputed_sale(mesh: &mut Mesh) -> BlockId {
    kiosk_that_has_heard_of_spent_money(mesh, 2 * Config::DEFAULT.large_blocks);
    let send = mesh.pay(PAYER, LIGHT_STALL, 49);
    mesh.within(10, |mesh| mesh[LIGHT_STALL].is_in_dispute(&send));
    send
}

#[test]
fn another_kiosk_ends_no_dispute() {
    let mut mesh = Mesh::new(KINDS);
    let send = disputed_sale(&mut mesh);
    mesh.cut(NODE, LIGHT_STALL);
    for _ in 0..2 {
        mesh.join(OTHER_KIOSK, LIGHT_STALL);
        mesh.throughout(150, |mesh| !is_accepted(mesh, LIGHT_STALL, &send));
        assert!(mesh.is_applied(OTHER_KIOSK, &send));
        mesh.cut_power(LIGHT_STALL);
    }
    mesh.join(OTHER_KIOSK, LIGHT_STALL);
    mesh.throughout(Timer::ClaimedCheckpoints.period().as_secs() + 60, |mesh| !is_accepted(mesh, LIGHT_STALL, &send));
    assert_eq!(advice(&mut mesh, LIGHT_STALL, &send), Some(Advice::Risky));
}

/// The kiosk has spoken against the payer's first sale, and the stall has then lost the kiosk. Each of these then happens.
fn after_leaving_the_kiosk(warn_kiosk: fn(&mut Mesh), first_check: Check) -> impl Iterator<Item = Mesh> {
    let changes: [fn(&mut Mesh); 4] = [
        |_| {},
        |mesh| mesh.join(OTHER_KIOSK, LIGHT_STALL),
        |mesh| mesh.cut_power(LIGHT_STALL),
        |mesh| {
            assert!(mesh[LIGHT_STALL].keep_all());
            mesh.change_role(LIGHT_STALL);
            mesh.join(OTHER_KIOSK, LIGHT_STALL);
        },
    ];
    changes.into_iter().map(move |change| {
        let mut mesh = Mesh::new(KINDS);
        warn_kiosk(&mut mesh);
        mesh.chain(&[LIGHT_STALL, NODE, PAYER]);
        mesh.wait(10);
        let first = mesh.pay(PAYER, LIGHT_STALL, 49);
        mesh.within(20, |mesh| mesh.is_applied(LIGHT_STALL, &first));
        mesh.throughout(10, |mesh| !is_accepted(mesh, LIGHT_STALL, &first));
        assert_eq!(mesh.check(LIGHT_STALL, &first), first_check);
        mesh.cut_off(NODE);
        mesh.wait(70);
        change(&mut mesh);
        mesh.join(PAYER, LIGHT_STALL);
        mesh.join(FRIEND, LIGHT_STALL);
        mesh.wait(130);
        mesh
    })
}

fn hear_of_payers_spending(mesh: &mut Mesh) {
    mesh.town.pay(PAYER, STRANGER, BALANCE);
    give_town_backlog(mesh, 2 * Config::DEFAULT.large_blocks);
    meet_town_briefly(mesh);
}

/// Another customer's sale is accepted, and the payer's is not.
#[track_caller]
fn assert_only_payer_is_doubted(mesh: &mut Mesh) {
    let honest = mesh.pay(FRIEND, LIGHT_STALL, 47);
    mesh.within(10, |mesh| is_accepted(mesh, LIGHT_STALL, &honest));
    let next = mesh.pay(PAYER, LIGHT_STALL, 48);
    mesh.throughout(90, |mesh| !is_accepted(mesh, LIGHT_STALL, &next));
    assert_eq!(advice(mesh, LIGHT_STALL, &next), Some(Advice::Risky));
}

#[test]
fn dispute_covers_the_payers_next_sale() {
    for mut mesh in after_leaving_the_kiosk(hear_of_payers_spending, Check::Delayed) {
        assert_only_payer_is_doubted(&mut mesh);
    }
}

/// The kiosk has refused blocks of the payer's under the caps, which may be rivals. It can prove nothing to the stall.
fn refuse_payers_blocks(mesh: &mut Mesh) {
    let payer = mesh.address(PAYER);
    mesh[NODE].admit(|lattice| lattice.note_refusal(&payer));
}

#[test]
fn failed_check_covers_the_payers_next_sale() {
    for mut mesh in after_leaving_the_kiosk(refuse_payers_blocks, Check::Failed) {
        assert_only_payer_is_doubted(&mut mesh);
    }
}

#[test]
fn dispute_covers_money_that_the_payer_passes_through_a_friend() {
    for mut mesh in after_leaving_the_kiosk(hear_of_payers_spending, Check::Delayed).take(3) {
        mesh.join(PAYER, FRIEND);
        let source = mesh.pay(PAYER, FRIEND, 100);
        mesh.within(70, |mesh| mesh.is_claimed(FRIEND, &source));
        let send = mesh.pay(FRIEND, LIGHT_STALL, BALANCE + 1);
        mesh.throughout(90, |mesh| !is_accepted(mesh, LIGHT_STALL, &send));
        assert_eq!(advice(&mut mesh, LIGHT_STALL, &send), Some(Advice::Risky));
    }
}

#[test]
fn dispute_covers_money_that_the_payer_has_given_a_friend_just_before() {
    let give_first = |mesh: &mut Mesh| {
        hear_of_payers_spending(mesh);
        mesh.join(PAYER, FRIEND);
        let source = mesh.pay(PAYER, FRIEND, 100);
        mesh.within(70, |mesh| mesh.is_claimed(FRIEND, &source));
        mesh.cut_off(FRIEND);
    };
    for mut mesh in after_leaving_the_kiosk(give_first, Check::Delayed).take(3) {
        let send = mesh.pay(FRIEND, LIGHT_STALL, BALANCE + 1);
        mesh.throughout(90, |mesh| !is_accepted(mesh, LIGHT_STALL, &send));
        assert_eq!(advice(&mut mesh, LIGHT_STALL, &send), Some(Advice::Risky));
    }
}

/// The link breaks before the heads are named. The payer is honest, and the backlog then comes by another way or not at all.
#[test]
fn backlog_with_unnamed_heads_reaches_no_later_sale_once_all_its_accounts_have_news() {
    for has_come in [true, false] {
        let mut mesh = Mesh::new(KINDS);
        mesh.join(PAYER, TOWN);
        mesh.wait(10);
        let earlier = mesh.pay(PAYER, TOWN, 1);
        mesh.within(30, |mesh| mesh.is_claimed(TOWN, &earlier));
        mesh.cut_off(PAYER);
        give_town_backlog(&mut mesh, Config::DEFAULT.large_blocks + 1);
        mesh.meddle(|from, _, message| match message {
            Message::Session(
                session::Message::Frame(_, session::Frame::Reconcile(_)) | session::Message::Status(_),
            ) => {
                vec![message]
            }
            Message::Session(_) | Message::Gossip(_) | Message::Feed(_) if from == TOWN => Vec::new(),
            _ => vec![message],
        });
        mesh.join(TOWN, NODE);
        mesh.within(10, |mesh| mesh[NODE].lattice().dispute_revision().is_some());
        mesh.cut_off(TOWN);
        mesh.stop_meddling();
        if has_come {
            mesh.join(TOWN, OTHER_KIOSK);
            mesh.wait(60);
            mesh.cut_off(TOWN);
            mesh.join(OTHER_KIOSK, NODE);
        }
        mesh.wait(Timer::ClaimedCheckpoints.period().as_secs() + 130);
        mesh.join(PAYER, NODE);
        let send = mesh.pay(PAYER, NODE, 49);
        mesh.wait(10);
        assert_eq!(advice(&mut mesh, NODE, &send), Some(if has_come { Advice::Accept } else { Advice::Risky }));
    }
}

#[test]
fn next_sale_of_an_honest_payer_is_accepted_once_the_kiosk_has_the_backlog() {
    assert_eq!(accepts_honest_sales_after_the_merge(false), [true, true]);
}

#[test]
fn next_sale_of_an_honest_payer_is_accepted_though_the_kiosk_has_restarted_since() {
    assert!(accepts_honest_sales_after_the_merge(true)[1], "an honest payer stays risky");
}

/// The stall cannot tell that kiosk from one that has only restarted. See docs/known-issues.md.
#[test]
#[should_panic(expected = "the next sale is accepted")]
fn kiosk_on_an_old_disk_does_not_pass_the_next_sale_of_a_payer_whom_it_has_disputed() {
    let mut mesh = Mesh::new(KINDS);
    let old_disk = mesh.backup(NODE);
    disputed_sale(&mut mesh);
    mesh.start_from(NODE, old_disk);
    mesh.chain(&[OTHER_KIOSK, NODE, LIGHT_STALL]);
    mesh.wait(130);
    let next = mesh.pay(PAYER, LIGHT_STALL, 48);
    mesh.wait(30);
    assert!(!is_accepted(&mut mesh, LIGHT_STALL, &next), "the next sale is accepted");
}

/// The disputed sale, and the next.
fn accepts_honest_sales_after_the_merge(restarts_kiosk: bool) -> [bool; 2] {
    let mut mesh = payer_back_from_town(true);
    mesh.join(PAYER, LIGHT_STALL);
    mesh.wait(10);
    let first = mesh.pay(PAYER, LIGHT_STALL, 49);
    mesh.within(10, |mesh| mesh[LIGHT_STALL].is_in_dispute(&first));
    mesh.cut(NODE, LIGHT_STALL);
    mesh.wait(70);
    let next = mesh.pay(PAYER, LIGHT_STALL, 48);
    mesh.throughout(70, |mesh| !is_accepted(mesh, LIGHT_STALL, &next));
    finish_download(&mut mesh);
    mesh.wait(60);
    if restarts_kiosk {
        mesh.cut_power(NODE);
        mesh.join(TOWN, NODE);
    }
    mesh.join(NODE, LIGHT_STALL);
    mesh.wait(60);
    [first, next].map(|send| is_accepted(&mut mesh, LIGHT_STALL, &send))
}

#[test]
fn kiosk_on_an_old_disk_ends_no_dispute() {
    let mut mesh = Mesh::new(KINDS);
    let old_disk = mesh.backup(NODE);
    let send = disputed_sale(&mut mesh);
    mesh.start_from(NODE, old_disk);
    mesh.chain(&[OTHER_KIOSK, NODE, LIGHT_STALL]);
    mesh.throughout(300, |mesh| !is_accepted(mesh, LIGHT_STALL, &send));
    assert!(mesh.is_applied(NODE, &send) && !mesh[NODE].is_in_dispute(&send));
}

#[test]
fn kiosk_resolves_its_dispute_after_a_plain_restart() {
    let mut mesh = payer_back_from_town(true);
    mesh.join(PAYER, LIGHT_STALL);
    mesh.wait(10);
    let send = mesh.pay(PAYER, LIGHT_STALL, 49);
    mesh.within(10, |mesh| mesh[LIGHT_STALL].is_in_dispute(&send));
    mesh.cut_power(NODE);
    mesh.join(NODE, LIGHT_STALL);
    mesh.throughout(90, |mesh| !is_accepted(mesh, LIGHT_STALL, &send));
    finish_download(&mut mesh);
    mesh.within(150, |mesh| is_accepted(mesh, LIGHT_STALL, &send));
}

#[test]
#[should_panic(expected = "it stopped being so")]
fn small_backlog_puts_only_its_accounts_in_dispute() {
    for blocks in [0, Config::DEFAULT.large_blocks / 2] {
        for stall in [NODE, LIGHT_STALL] {
            let mut mesh = Mesh::new(KINDS);
            kiosk_that_has_heard_of_spent_money(&mut mesh, blocks);
            mesh.chain(&[FRIEND, NODE, PAYER]);
            mesh.wait(10);
            let honest = mesh.pay(FRIEND, stall, 49);
            mesh.within(3, |mesh| is_accepted(mesh, stall, &honest));
            let send = mesh.pay(PAYER, stall, 49);
            assert_waits(&mut mesh, stall, &send);
        }
    }
}

#[test]
#[should_panic(expected = "is_in_dispute(&send)")]
fn rival_in_a_small_backlog_disputes_an_earlier_sale() {
    let mut mesh = Mesh::new(KINDS);
    mesh.join(PAYER, NODE);
    mesh.wait(10);
    let send = mesh.pay(PAYER, NODE, 49);
    mesh.within(10, |mesh| is_accepted(mesh, NODE, &send));
    mesh.wait(10);
    mesh.town.pay(PAYER, STRANGER, BALANCE);
    mesh.publish_to(TOWN);
    meet_town_briefly(&mut mesh);
    assert!(mesh[NODE].is_in_dispute(&send) && !is_accepted(&mut mesh, NODE, &send));
}

#[test]
#[should_panic(expected = "is_in_dispute(&send)")]
fn forced_send_in_a_small_backlog_is_disputed() {
    let mut mesh = Mesh::new("LFFF");
    let stranger = 5;
    mesh.is_settling = false;
    mesh.town.pay(stranger, PAYER, 500);
    let send = mesh.town.pay(PAYER, NODE, BALANCE + 500);
    mesh.publish_to(NODE);
    mesh.town.anchor_only([0, PAYER]);
    mesh.publish_to(TOWN);
    assert_eq!(mesh.verdict(TOWN, &send), Some(Verdict::Unfunded));
    meet_town_briefly(&mut mesh);
    assert!(mesh.is_applied(NODE, &send) && mesh[NODE].is_in_dispute(&send));
}

#[test]
fn first_of_two_rivals_to_arrive_does_not_end_the_others_dispute() {
    let mut mesh = Mesh::new(KINDS);
    let open = mesh.town.heads[STRANGER];
    let sends = [1, 2, 3].map(|cents| mesh.town.send(STRANGER, NODE, cents));
    mesh.publish_to(NODE);
    mesh.town.heads[STRANGER] = open;
    let to = mesh.address(TOWN);
    let hash = |body: &Body| mesh.town.fixture.network.id(&Block::after(&open, body.clone())).hash;
    let mut rivals = (0..).map(|minute| Body::send(to, 1.try_into().unwrap(), minute));
    let loser = rivals.find(|body| hash(body) > sends[0].hash).unwrap();
    mesh[NODE].admit(|lattice| {
        let account = lattice.account(&open.account).unwrap();
        for seq in [sends[0].seq, sends[2].seq] {
            lattice.note_dispute(account, Dispute { seq, has_rival: true, checkpoint: 0 });
        }
    });
    mesh.town.sign(STRANGER, loser);
    mesh.publish_to(NODE);
    let lattice = mesh[NODE].lattice();
    assert_eq!(sends.map(|send| lattice.is_in_dispute(lattice.find(&send).unwrap())), [false, false, true]);
}
