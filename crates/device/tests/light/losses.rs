//! What the owner of a light wallet has lost comes back into her history after a lost disk, and counts against her limit.

use std::cell::Cell;
use std::rc::Rc;

use kestrel_device::Message;
use kestrel_lattice::fixture::send;
use kestrel_lattice::{Block, BlockId, Body, Hash, Purpose, StoredProof, Verdict};
use kestrel_light::{Item, Message as Light, Want};
use kestrel_proof::{Judgement, Prover};
use kestrel_sync::Config;
use kestrel_wallet::history::Money;
use kestrel_wallet::page::Limit;

use crate::rig::{BALANCE, LEDGER, MINUTE, Mesh};

const GATEWAY: usize = 1;
const CHEAT: usize = 2;
const STALL: usize = 3;
/// This account has no device.
const STRANGER: usize = 4;

fn money(mesh: &mut Mesh) -> Option<Money> {
    while !mesh[STALL].review_history() {}
    mesh[STALL].page(Limit { cents: 10_000, written_off: 0 }).summary().money
}

fn lost(mesh: &mut Mesh) -> Option<u64> {
    Some(money(mesh)?.lost)
}

/// What she has lost, and what she may have lost. Both count against her limit.
fn losses(mesh: &mut Mesh) -> Option<[u64; 2]> {
    let Money { lost, may_have_lost, at_risk, .. } = money(mesh)?;
    assert!(at_risk >= lost + may_have_lost);
    Some([lost, may_have_lost])
}

/// She claims some payments of 50 cents. They lose, and so many honest ones follow.
fn lose(mesh: &mut Mesh, losses: u64, later_payments: u32) -> Vec<BlockId> {
    mesh.join(CHEAT, STALL);
    let losers = Vec::from_iter((0..losses).map(|_| mesh.pay(CHEAT, STALL, 50)));
    mesh.within(100, |mesh| losers.iter().all(|send| mesh.is_claimed(STALL, send)));
    mesh.cut_off(CHEAT);
    mesh.town.send(CHEAT, STRANGER, 1);
    (0..later_payments).for_each(|_| _ = mesh.town.send(STRANGER, STALL, 1));
    mesh.town.anchor();
    mesh.publish_to(LEDGER);
    mesh.chain(&[LEDGER, GATEWAY, STALL]);
    mesh.wait(120);
    assert_eq!(lost(mesh), Some(50 * losses));
    losers
}

#[test]
fn no_balance_is_told_after_a_restore_until_the_losses_count_again() {
    for is_wiped in [true, false] {
        let mut mesh = Mesh::new("LGll");
        let old = if is_wiped { Default::default() } else { mesh.backup(STALL) };
        lose(&mut mesh, 1, 200);
        mesh.start_from(STALL, old);
        mesh.join(GATEWAY, STALL);
        mesh.delay(GATEWAY, STALL, std::time::Duration::from_millis(500));
        mesh.within(200, |mesh| mesh[STALL].has_compared());
        assert_eq!(lost(&mut mesh), Some(50), "wiped: {is_wiped}");
    }
}

#[test]
fn losses_come_back_to_an_empty_or_an_old_disk() {
    let small = Config { light_history: 8, light_page_blocks: 16, ..Config::DEFAULT };
    let cases = [(1, 0, Config::DEFAULT), (1, 200, Config::DEFAULT), (1, 200, small), (40, 200, small)];
    for (is_wiped, (losses, later_payments, config)) in [true, false].into_iter().flat_map(|it| cases.map(|c| (it, c)))
    {
        println!("wiped: {is_wiped}, {losses} losses, {later_payments} later, room for {}", config.light_history);
        let mut mesh = Mesh::new("LGll");
        let old = mesh.backup(STALL);
        let losers = lose(&mut mesh, losses, later_payments);
        mesh.configure(STALL, config);
        if is_wiped {
            mesh.lose_disk(STALL);
        } else {
            mesh.start_from(STALL, old);
        }
        for _ in 0..2 {
            mesh.join(GATEWAY, STALL);
            mesh.within(60, |mesh| lost(mesh) == Some(50 * losses));
            assert!(losers.iter().all(|send| mesh.verdict(STALL, send) == Some(Verdict::Lost)));
            assert!(mesh[STALL].keep_all());
            mesh.cut_power(STALL);
        }
    }
}

/// A payment comes already rejected, and she claims what it has recovered.
fn claim_what_was_recovered(kinds: &str, spent_before: u64, cents: u64) -> Mesh {
    let mut mesh = Mesh::new(kinds);
    mesh.town.pay(STRANGER, CHEAT, spent_before);
    let send = mesh.town.sign(STRANGER, Body::send(mesh.address(STALL), cents.try_into().unwrap(), MINUTE));
    mesh.town.anchor();
    mesh.publish_to(LEDGER);
    mesh.chain(&[LEDGER, GATEWAY, STALL]);
    mesh.wait(60);
    assert!(mesh.is_claimed(STALL, &send) && mesh.verdict(STALL, &send) == Some(Verdict::Unfunded));
    assert_eq!(losses(&mut mesh), Some([0, 0]));
    mesh
}

#[test]
fn a_backdated_payment_that_comes_already_rejected_is_no_loss() {
    let mut mesh = Mesh::new("LGlF");
    mesh.town.pay(STRANGER, CHEAT, BALANCE - 1);
    mesh.town.send(STRANGER, STALL, BALANCE);
    mesh.town.anchor();
    mesh.publish_to(LEDGER);
    mesh.chain(&[LEDGER, GATEWAY, STALL]);
    mesh.wait(60);
    assert_eq!(losses(&mut mesh), Some([0, 0]), "a loss that she never had");
}

/// The payment may be a sale that went with her disk, whatever its payer's calendar says.
#[test]
fn the_date_of_a_rejected_payment_decides_no_loss() {
    let dates = [2, MINUTE / 2, MINUTE, MINUTE + 3 * 24 * 60, u32::MAX - 1];
    for (kinds, has_lost_disk) in [("LGll", true), ("LGlF", true), ("LGll", false), ("LGlF", false)] {
        for (minute, recovered) in dates.into_iter().zip([1, 7, 1, 7, 1]) {
            let mut mesh = Mesh::new(kinds);
            if has_lost_disk {
                lost_after_a_lost_disk(&mut mesh);
                mesh.cut_off(STALL);
            }
            mesh.town.pay(STRANGER, CHEAT, BALANCE - recovered);
            mesh.town.sign(STRANGER, Body::send(mesh.address(STALL), BALANCE.try_into().unwrap(), minute));
            mesh.town.anchor();
            mesh.publish_to(LEDGER);
            mesh.chain(&[LEDGER, GATEWAY, STALL]);
            let possible = if has_lost_disk { BALANCE - recovered } else { 0 };
            for _ in 0..2 {
                mesh.wait(60);
                assert_eq!(losses(&mut mesh), Some([0, possible]), "{kinds}, minute {minute}");
                assert!(mesh[STALL].keep_all());
                mesh.cut_power(STALL);
                mesh.join(GATEWAY, STALL);
            }

            mesh.wait(60);
            money(&mut mesh);
            let mut page = mesh[STALL].page(Limit { cents: 10_000, written_off: 0 });
            page.write_off(&page.final_losses().into_iter().collect());
            assert_eq!(page.summary().money.map(|it| [it.may_have_lost, it.at_risk]), Some([0, 0]));
        }
    }
}

fn lost_after_a_lost_disk(mesh: &mut Mesh) -> Option<[u64; 2]> {
    mesh.lose_disk(STALL);
    mesh.join(GATEWAY, STALL);
    mesh.wait(60);
    losses(mesh)
}

fn drop_the_gateways_tags(mesh: &mut Mesh) {
    mesh.meddle(|from, _, it| if from == GATEWAY && matches!(it, Message::Tags(_)) { Vec::new() } else { vec![it] });
}

#[test]
fn a_lost_disk_adds_no_loss_of_money_that_the_payer_never_had() {
    let mut mesh = claim_what_was_recovered("LGlF", 1, 50 * BALANCE);
    drop_the_gateways_tags(&mut mesh);
    assert_eq!(lost_after_a_lost_disk(&mut mesh), Some([0, 1]));
}

#[test]
fn a_lost_disk_adds_no_loss_of_money_that_the_payer_had_spent() {
    let mut mesh = claim_what_was_recovered("LGlF", BALANCE - 1, BALANCE);
    assert_eq!(lost_after_a_lost_disk(&mut mesh), Some([0, 0]));
}

#[test]
fn a_lost_disk_adds_no_loss_on_a_light_wallet() {
    let mut mesh = claim_what_was_recovered("LGll", 1, 50 * BALANCE);
    assert_eq!(lost_after_a_lost_disk(&mut mesh), Some([0, 0]));
}

#[test]
fn a_loss_that_she_never_had_ends_for_good_when_she_meets_any_neighbour_from_before() {
    for kinds in ["LGll", "LGlF"] {
        let mut mesh = claim_what_was_recovered(kinds, BALANCE - 1, BALANCE);
        mesh.join(CHEAT, STALL);
        mesh.wait(5);
        drop_the_gateways_tags(&mut mesh);
        assert_eq!(lost_after_a_lost_disk(&mut mesh), Some([0, BALANCE - 1]));
        mesh.join(CHEAT, STALL);
        mesh.within(5, |mesh| losses(mesh) == Some([0, 0]));
        mesh.start_from(STALL, mesh.disk(STALL).copy());
        mesh.join(GATEWAY, STALL);
        mesh.wait(60);
        assert_eq!(losses(&mut mesh), Some([0, 0]), "{kinds}");
    }
}

#[test]
fn a_lost_disk_adds_no_loss_though_no_neighbour_has_her_tag() {
    let mut mesh = claim_what_was_recovered("LGll", BALANCE - 1, BALANCE);
    drop_the_gateways_tags(&mut mesh);
    assert_eq!(lost_after_a_lost_disk(&mut mesh), Some([0, BALANCE - 1]), "a loss that she never had");
}

/// The ledger has anchored one block of the cheat's. She has claimed every `spacing`th block of his rival branch, of which
/// the ledger has a signature or none. Returns those payments.
fn lose_beyond_anchored_head(mesh: &mut Mesh, blocks: usize, spacing: usize, is_signed: bool) -> Vec<BlockId> {
    let (mut last, mut branch, mut losers) = (mesh.town.heads[CHEAT], Vec::new(), Vec::new());
    mesh.town.send(CHEAT, STRANGER, 1);
    mesh.town.anchor();
    for place in 1..=blocks {
        let is_hers = place % spacing == 0;
        let block = Block::after(&last, send(mesh.address(if is_hers { STALL } else { STRANGER }), 50));
        last = mesh.town.lattice.network().id(&block);
        let signature = StoredProof::Signed(mesh.town.keys[CHEAT].sign_block(&last));
        branch.push((last, block, Some(signature).filter(|_| is_signed)));
        if is_hers {
            mesh.town.sign(STALL, Body::Receive { source: last });
            losers.push(last);
        }
    }
    mesh.town.anchor();
    for node in [LEDGER, GATEWAY] {
        mesh.publish_to(node);
        mesh[node].admit(|lattice| {
            branch.iter().for_each(|(id, block, proof)| _ = lattice.insert(id, block, proof.as_ref()));
        });
    }
    losers
}

/// A branch that only a void checkpoint had anchored has no signature, and a long one does not fit in a proof.
#[test]
fn payments_beyond_a_cheats_anchored_head_are_lost_though_their_branch_cannot_be_proved() {
    for (blocks, spacing, is_signed) in [(20, 2, true), (20, 2, false), (1500, 100, false), (6000, 1000, true)] {
        println!("{blocks} blocks, signed: {is_signed}");
        let mut mesh = Mesh::new("LGll");
        let losers = lose_beyond_anchored_head(&mut mesh, blocks, spacing, is_signed);
        mesh.lose_disk(STALL);
        mesh.chain(&[LEDGER, GATEWAY, STALL]);
        let all_are_dead = |mesh: &mut Mesh| losers.iter().all(|it| mesh[STALL].payment(it) == Some(Judgement::DEAD));
        mesh.within(90, all_are_dead);
        mesh.within(10, |mesh| lost(mesh) == Some(50 * losers.len() as u64));

        assert!(mesh[STALL].keep_all());
        mesh.cut_power(STALL);
        assert!(all_are_dead(&mut mesh));
        mesh.join(GATEWAY, STALL);
        mesh.within(30, |mesh| mesh[STALL].may_sign());
        let paid = mesh.pay(STALL, GATEWAY, BALANCE);
        mesh.within(10, |mesh| mesh.is_final(STALL, &paid));
        assert!(all_are_dead(&mut mesh));
    }
}

/// The node is silent about a block that it cannot prove, whether that has lost or not.
#[test]
fn a_cheats_payment_that_follows_his_anchored_head_is_not_called_lost() {
    let mut mesh = Mesh::new("LGll");
    let losers = lose_beyond_anchored_head(&mut mesh, 4, 2, false);
    let between = Block::after(&mesh.town.heads[CHEAT], send(mesh.address(STRANGER), 1));
    let network = mesh.town.lattice.network().clone();
    let block = Block::after(&network.id(&between), send(mesh.address(STALL), 7));
    let alive = network.id(&block);
    mesh.town.sign(STALL, Body::Receive { source: alive });
    mesh.town.anchor();
    mesh.is_settling = false;
    for node in [LEDGER, GATEWAY] {
        mesh.publish_to(node);
        mesh[node].admit(|lattice| [&between, &block].map(|block| lattice.insert(&network.id(block), block, None)));
    }
    mesh.lose_disk(STALL);
    mesh.chain(&[LEDGER, GATEWAY, STALL]);
    mesh.throughout(200, |mesh| mesh.verdict(STALL, &alive) != Some(Verdict::Lost));
    assert!(losers.iter().all(|send| mesh[STALL].payment(send) == Some(Judgement::DEAD)));
}

/// A leaf by itself shows 256 of her rejected receives, and 256 of those whose sends are beyond their payer's anchored head.
#[test]
fn more_losses_come_back_than_a_leaf_shows_by_itself() {
    const LOSSES: usize = 1200;
    for (winners, is_signed) in [(LOSSES, true), (0, true), (LOSSES / 2, false)] {
        println!("{winners} later winners, signed: {is_signed}");
        let mut mesh = Mesh::new("LGll");
        let losers = lose_beyond_anchored_head(&mut mesh, LOSSES, 1, is_signed);
        (0..winners).for_each(|_| _ = mesh.town.send(CHEAT, STRANGER, 1));
        (0..300).for_each(|_| _ = mesh.town.pay(STRANGER, STALL, 1));
        mesh.town.anchor();
        mesh.publish();
        mesh.lose_disk(STALL);
        mesh.chain(&[LEDGER, GATEWAY, STALL]);
        mesh.wait(200);
        assert_eq!(lost(&mut mesh), Some(50 * LOSSES as u64));
        assert!(losers.iter().all(|send| mesh[STALL].payment(send) == Some(Judgement::DEAD)));
    }
}

/// She gets her chain back from a walker. The cheat has anchored so many winners more, and her other losses are beyond those.
fn stall_restored_by_a_walker(losses: usize, winners: usize) -> Mesh {
    const WALKER: usize = 5;
    let mut mesh = Mesh::new("LGllll");
    lose_beyond_anchored_head(&mut mesh, losses, 1, true);
    (0..winners).for_each(|_| _ = mesh.town.send(CHEAT, STRANGER, 1));
    (0..300).for_each(|_| _ = mesh.town.pay(STRANGER, STALL, 1));
    mesh.town.anchor();
    mesh.publish();
    mesh.join(LEDGER, GATEWAY);
    mesh.lose_disk(STALL);
    for stop in [STALL, GATEWAY].repeat(8) {
        mesh.join(WALKER, stop);
        mesh.wait(20);
        _ = mesh[STALL].overrule_wait();
        mesh.wait(40);
        mesh.cut_off(WALKER);
        mesh.wait(60);
    }
    assert!(mesh[STALL].may_sign(), "the walker has not brought her chain");
    mesh
}

/// She later reaches a gateway. Returns how many losses she then counts.
fn losses_counted_at_a_gateway(mesh: &mut Mesh) -> u64 {
    mesh.join(GATEWAY, STALL);
    mesh.wait(200);
    lost(mesh).unwrap() / 50
}

#[test]
fn all_losses_come_back_with_pages_that_a_walker_has_brought() {
    for (losses, winners) in [(10, 10), (400, 400), (400, 0), (1200, 600)] {
        let counted = losses_counted_at_a_gateway(&mut stall_restored_by_a_walker(losses, winners));
        assert_eq!(counted, losses as u64, "some losses no longer count, with {winners} winners");
    }
}

#[test]
fn all_losses_come_back_if_she_restarts_before_she_reaches_a_full_node() {
    for light_slack_bytes in [Config::DEFAULT.light_slack_bytes, 0] {
        let mut mesh = stall_restored_by_a_walker(400, 400);
        assert!(mesh[STALL].keep_all());
        mesh.configure(STALL, Config { light_slack_bytes, ..Config::DEFAULT });
        for _ in 0..2 {
            mesh.cut_power(STALL);
            mesh.wait(1);
        }
        assert_eq!(losses_counted_at_a_gateway(&mut mesh), 400);
    }
}

/// Counts the pages of her own chain that the stall asks for from now on.
fn count_page_requests(mesh: &mut Mesh) -> Rc<Cell<usize>> {
    let (count, stall) = (Rc::new(Cell::new(0)), mesh.address(STALL));
    let counter = count.clone();
    mesh.meddle(move |from, _, message| {
        if let (STALL, Message::Light(Light::Query { query, .. })) = (from, &message) {
            let is_page = |want: &&Want| matches!(want.item, Item::Tail(last, _) if last.account == stall);
            counter.set(counter.get() + query.question.wants().iter().filter(is_page).count());
        }
        vec![message]
    });
    count
}

#[test]
fn all_losses_come_back_if_the_first_full_node_lacks_her_chain_and_she_then_stops_asking() {
    const BEHIND: usize = 4;
    let mut mesh = stall_restored_by_a_walker(400, 400);
    mesh.start_as(BEHIND, 'G', kestrel_store::MemoryDisk::default());
    let requests = count_page_requests(&mut mesh);
    mesh.join(BEHIND, STALL);
    mesh.wait(600);
    assert!(requests.get() <= 30, "{} pages", requests.get());
    mesh.cut_off(BEHIND);
    assert_eq!(losses_counted_at_a_gateway(&mut mesh), 400);

    requests.set(0);
    mesh.wait(4000);
    assert_eq!(requests.get(), 0);
}

/// She is shown signed payments along a branch of the cheat's. The ledger anchors `winners` blocks of another branch, and
/// holds hers with no signature, as it does once a new key has voided the checkpoint that anchored it.
fn lose_a_held_branch(winners: usize, is_claim_anchored: bool, restarts: bool) {
    // She would fetch the leaf of a light wallet that she had met, as an errand.
    let mut mesh = Mesh::new("LGFl");
    mesh.join(CHEAT, STALL);
    (0..4).for_each(|_| _ = mesh.pay(CHEAT, STRANGER, 1));
    let losers = [0; 2].map(|_| mesh.pay(CHEAT, STALL, 50));
    mesh.within(30, |mesh| losers.iter().all(|send| mesh.is_claimed(STALL, send)));
    mesh.cut_off(CHEAT);
    let blocks_up_to = |mesh: &Mesh, last: BlockId| {
        let held = mesh[STALL].light_wallet().unwrap().held();
        let mut blocks = Vec::from_iter(held.lineage(last).filter_map(|id| Some((id, held.block(&id)?))));
        blocks.reverse();
        blocks
    };
    let branch = blocks_up_to(&mesh, losers[1]);
    (0..winners).for_each(|_| _ = mesh.town.send(CHEAT, GATEWAY, 1));
    if is_claim_anchored {
        let head = mesh[STALL].view().unwrap().head().unwrap();
        for (_, block) in blocks_up_to(&mesh, head) {
            if block.seq > mesh.town.heads[STALL].seq {
                mesh.town.sign(STALL, block.body);
            }
        }
    }
    mesh.town.anchor();
    for node in [LEDGER, GATEWAY] {
        mesh.publish_to(node);
        mesh[node].admit(|lattice| branch.iter().for_each(|(id, block)| _ = lattice.insert(id, block, None)));
    }
    if restarts {
        assert!(mesh[STALL].keep_all());
        mesh.cut_power(STALL);
    }
    mesh.chain(&[LEDGER, GATEWAY, STALL]);
    mesh.within(90, |mesh| losers.iter().all(|send| mesh[STALL].payment(send) == Some(Judgement::DEAD)));
    mesh.within(10, |mesh| lost(mesh) == Some(100));
}

/// The node says that it lacks those payments, however often she delivers them.
#[test]
fn payments_that_she_holds_as_applied_are_lost_though_no_node_has_their_signature() {
    for (winners, is_claim_anchored) in [(2, true), (2, false), (5, true), (9, true), (9, false)] {
        for restarts in [false, true] {
            println!("{winners} winners, claims anchored: {is_claim_anchored}, restarts: {restarts}");
            lose_a_held_branch(winners, is_claim_anchored, restarts);
        }
    }
}

/// She and a stranger have paid each other 1,400 times in a cut-off valley, and the ledger has now settled that.
/// Returns how many of those payments she does not call final after 300 s at a gateway.
fn payments_left_open_after_a_merge(verdict: Verdict) -> usize {
    let mut mesh = Mesh::new("LGll");
    if verdict == Verdict::Unfunded {
        [STRANGER, STALL].into_iter().for_each(|payer| _ = mesh.town.send(payer, CHEAT, BALANCE));
    }
    let mut sends = Vec::new();
    for (payer, payee) in [(STRANGER, STALL), (STALL, STRANGER)].repeat(700) {
        let source = mesh.town.send(payer, payee, 2);
        mesh.town.sign(payee, Body::Receive { source });
        sends.push(source);
    }
    // She gets her chain from the gateway while it is cut off.
    mesh.publish_to(GATEWAY);
    mesh.lose_disk(STALL);
    mesh.join(GATEWAY, STALL);
    mesh.wait(1);
    _ = mesh[STALL].overrule_wait();
    mesh.wait(60);
    assert!(sends.iter().all(|send| mesh[STALL].payment(send).is_some_and(|it| !it.is_final)));
    mesh.cut_off(STALL);

    mesh.town.anchor();
    mesh.publish();
    assert!(
        sends.iter().all(|send| mesh[GATEWAY].payment(send).is_some_and(|it| it.is_final && it.verdict == verdict))
    );
    mesh.chain(&[LEDGER, GATEWAY, STALL]);
    mesh.limit_rate(GATEWAY, STALL, 100_000);
    mesh.wait(300);
    sends.iter().filter(|send| !mesh[STALL].payment(send).unwrap().is_final).count()
}

#[test]
fn hundreds_of_applied_payments_are_final_within_300_s_of_a_merge() {
    assert_eq!(payments_left_open_after_a_merge(Verdict::Applied), 0);
}

/// Her leaf shows only some, and she asks for each of the others.
#[test]
fn hundreds_of_rejected_payments_are_final_within_300_s_of_a_merge() {
    assert_eq!(payments_left_open_after_a_merge(Verdict::Unfunded), 0, "rejected payments are not final");
}

#[test]
fn her_own_lost_send_is_fetched_from_the_gateway_if_the_nearest_node_lacks_it() {
    let (nearest, owner) = (2, 3);
    let mut mesh = Mesh::new("LGFl");
    let winner = mesh.town.send(owner, STRANGER, 5);
    mesh.town.anchor();
    mesh.publish_to(LEDGER);
    mesh.chain(&[LEDGER, GATEWAY, nearest, owner]);
    mesh.wait(60);
    mesh.meddle(move |_, to, message| match message {
        Message::Session(_) | Message::Gossip(_) | Message::Feed(_) if to == nearest => Vec::new(),
        _ => vec![message],
    });
    let loser = mesh.town.fork(owner, &winner, false);
    mesh.publish_to(GATEWAY);
    mesh.within(300, |mesh| mesh.verdict(owner, &loser) == Some(Verdict::Lost));
}

#[test]
fn a_short_grant_is_no_loss_once_the_rest_is_granted() {
    ["LGll", "LGFF"].into_iter().for_each(top_up_a_short_grant);
}

fn top_up_a_short_grant(kinds: &str) {
    let mut mesh = Mesh::new(kinds);
    let grant = |mesh: &mut Mesh, name: u8, cents: u64| {
        let (to, purpose) = (mesh.address(STALL), Some(Box::new(Purpose::Name(Hash([name; 32])))));
        mesh.town.sign(
            0,
            Body::Send { to, amount: cents.try_into().unwrap(), minute: MINUTE, purpose, tag: None, due: None },
        )
    };
    // A double spend stands in for the new ledger key, which alone can take back money that the agency grants.
    let income = mesh.town.pay(STRANGER, 0, 150);
    let reserve = mesh.town.lattice.balance(mesh.town.account(0));
    let short = grant(&mut mesh, 1, reserve);
    mesh.publish_to(GATEWAY);
    mesh.join(GATEWAY, STALL);
    mesh.within(100, |mesh| mesh.is_claimed(STALL, &short));

    mesh.town.fork(STRANGER, &income, true);
    mesh.town.anchor();
    mesh.publish_to(LEDGER);
    mesh.join(LEDGER, GATEWAY);
    mesh.wait(120);
    assert_eq!(mesh.verdict(STALL, &short), Some(Verdict::Unfunded));
    assert_eq!(lost(&mut mesh), Some(150));

    mesh.town.sign(0, Body::Mint { amount: 150.try_into().unwrap(), purpose: None });
    let rest = kestrel_lattice::debts::GrantForSend { send: short, face: 150.try_into().unwrap() };
    mesh.town.sign(0, rest.body(mesh.address(STALL), rest.face, MINUTE));
    mesh.publish_to(LEDGER);
    mesh.within(120, |mesh| mesh.balance(STALL) == BALANCE + reserve);
    mesh.wait(120);
    assert_eq!(lost(&mut mesh), Some(0), "she has had the whole grant");
}
