//! An honest owner who has forked is cleared, on light wallets and on full nodes, and a cheat is not.

use kestrel_device::{Message, STANDINGS_FILE, StandingMessage};
use kestrel_lattice::town::Town;
use kestrel_lattice::{BlockId, Body, Purpose};
use kestrel_light::Record;
use kestrel_proof::{AccountStanding, Builder, Conflict, ConflictingPair, Evidence, Finding, Flag, FullProver};
use kestrel_store::{Disk, RecordLog};
use kestrel_wallet::history::Advice;
use kestrel_wallet::page::Limit;
use kestrel_wallet::provenance::Origin;

use super::ledger_key::replace_ledger;
use crate::rig::{BALANCE, LEDGER, MINUTE, Mesh};

const AGENCY: usize = 0;
const GATEWAY: usize = 1;
const STALL: usize = 2;
const WALKER: usize = 3;
/// These two accounts have no device.
const PAYER: usize = 4;
const BAKER: usize = 5;

fn advice(mesh: &mut Mesh, node: usize, send: &BlockId) -> Option<(Advice, Origin)> {
    while !mesh[node].review_history() {}
    let page = mesh[node].page(Limit { cents: 1_000_000, written_off: 0 });
    let (trace, advice) = page.row(page.number_of(send)?).advice?;
    Some((advice, trace.funds.origin))
}

fn flag(mesh: &Mesh, node: usize, account: usize) -> Option<Flag> {
    mesh[node].flag(&mesh.address(account))
}

fn finding(mesh: &Mesh, node: usize, account: usize) -> Option<&Finding> {
    mesh[node].standings().finding(&mesh.address(account))
}

/// Gives the ledger all that the town has signed, anchored, and lets its standings spread.
fn settle(mesh: &mut Mesh) {
    mesh.town.anchor();
    mesh.publish_to(LEDGER);
    mesh.publish_to(GATEWAY);
    mesh.wait(3);
}

/// A stall of this kind behind a gateway. The ledger anchors only what [`settle`] gives it.
fn town(stall: char) -> Mesh {
    let mut mesh = Mesh::new(&format!("LG{stall}l"));
    mesh.is_settling = false;
    mesh.chain(&[LEDGER, GATEWAY, STALL]);
    mesh.wait(1);
    mesh
}

/// The account pays the baker, and that send loses to a rival.
fn lose_a_send(mesh: &mut Mesh, account: usize, cents: u64) -> BlockId {
    let lost = mesh.town.send(account, BAKER, cents);
    mesh.town.fork(account, &lost, true);
    lost
}

fn repay(mesh: &mut Mesh, send: BlockId, cents: u64) -> BlockId {
    let (to, amount) = (mesh.address(BAKER), cents.try_into().unwrap());
    let purpose = Some(Box::new(Purpose::Repays { send, face: amount }));
    mesh.town.sign(PAYER, Body::Send { to, amount, minute: MINUTE, purpose, tag: None, due: None })
}

/// What the stall is told of a new provisional payment from this account.
fn advice_on_new_payment(mesh: &mut Mesh, payer: usize) -> (Advice, Origin) {
    let send = mesh.town.send(payer, STALL, 7);
    mesh.publish_to(GATEWAY);
    mesh.publish_to(STALL);
    mesh.within(60, |mesh| mesh.is_applied(STALL, &send) && mesh.check(STALL, &send) != kestrel_wallet::Check::Pending);
    // This ledger signs nothing, so the wait for finality runs out.
    mesh.within(61, |mesh| advice(mesh, STALL, &send).unwrap().0 != Advice::Wait);
    mesh.wait(2);
    advice(mesh, STALL, &send).unwrap()
}

const ACCEPTED: (Advice, Origin) = (Advice::Accept, Origin::Clean);

fn risky(flag: Flag) -> (Advice, Origin) {
    (Advice::Risky, Origin::Flagged(flag))
}

fn cleared_payer(stall: char) -> Mesh {
    let mut mesh = town(stall);
    let lost = lose_a_send(&mut mesh, PAYER, 300);
    repay(&mut mesh, lost, 300);
    settle(&mut mesh);
    assert_eq!(finding(&mesh, STALL, PAYER).map(|it| it.flag), Some(None));
    mesh
}

#[test]
fn a_payer_whose_send_has_lost_is_risky_until_her_repayment_is_final() {
    for stall in ['l', 'F'] {
        let mut mesh = town(stall);
        let lost = lose_a_send(&mut mesh, PAYER, 300);
        settle(&mut mesh);
        assert_eq!(advice_on_new_payment(&mut mesh, PAYER), risky(Flag::Arrears));
        repay(&mut mesh, lost, 300);
        assert_eq!(advice_on_new_payment(&mut mesh, PAYER), risky(Flag::Arrears));
        settle(&mut mesh);
        assert_eq!(advice_on_new_payment(&mut mesh, PAYER), ACCEPTED);

        mesh.cut_power(STALL);
        assert_eq!(flag(&mesh, STALL, PAYER), None);
    }
}

#[test]
fn a_cut_off_full_node_tells_the_standing_that_it_holds_of_an_account_whose_blocks_it_lacks() {
    let mut mesh = Mesh::new("LGFl");
    let (fixture, later) = (mesh.town.fixture.clone(), mesh.town.send(PAYER, BAKER, 5));
    let findings = [(later, None), (fixture.network.id(&fixture.open(999)), Some(Flag::Arrears))];
    let sign = |(head, flag)| AccountStanding::sign(&fixture.network, &fixture.ledger, Finding::new(head, 9, flag));
    let mut brought = Some(StandingMessage::of(&fixture.network, findings.map(sign).to_vec()));
    mesh.meddle(move |from, _, message| {
        let added = if from == WALKER { brought.take() } else { None };
        [message].into_iter().chain(added.map(Message::from)).collect()
    });
    mesh.join(STALL, WALKER);
    for (head, flag) in findings {
        mesh.within(10, |mesh| mesh[STALL].standings().finding(&head.account).is_some());
        assert_eq!(mesh[STALL].flag(&head.account), flag);
    }
}

#[test]
fn a_repayment_behind_an_invented_receive_clears_nobody() {
    let mut mesh = town('l');
    let lost = lose_a_send(&mut mesh, PAYER, BALANCE);
    mesh.town.send(PAYER, WALKER, BALANCE - 1);
    settle(&mut mesh);
    let invented = BlockId { seq: 99, ..mesh.town.heads[BAKER] };
    mesh.town.sign(PAYER, Body::Receive { source: invented });
    repay(&mut mesh, lost, BALANCE);
    mesh.publish();
    mesh.throughout(3, |mesh| [LEDGER, STALL].map(|node| flag(mesh, node, PAYER)) == [Some(Flag::Arrears); 2]);
    settle(&mut mesh);
    assert_eq!([LEDGER, STALL].map(|node| flag(&mesh, node, PAYER)), [Some(Flag::Arrears); 2]);
}

#[test]
fn a_wiped_stall_that_forks_by_being_paid_is_cleared_and_carries_her_standing_to_a_hamlet() {
    for kind in ['l', 'F'] {
        const NEIGHBOUR: usize = WALKER;
        let mut mesh = Mesh::new(&format!("LG{kind}{kind}"));
        mesh.join(STALL, NEIGHBOUR);
        let first = mesh.pay(NEIGHBOUR, STALL, 500);
        mesh.within(60, |mesh| mesh.is_claimed(STALL, &first));
        mesh.wait(15);

        mesh.lose_disk(STALL);
        mesh.chain(&[LEDGER, GATEWAY, STALL]);
        let second = mesh.pay(GATEWAY, STALL, 700);
        mesh.within(120, |mesh| mesh.is_claimed(STALL, &second));
        mesh.wait(5);
        // The neighbour delivers the losing receive, and leaves before any standing can reach her.
        mesh.meddle(|_, to, message| match message {
            Message::Standings(_) if to == NEIGHBOUR => Vec::new(),
            _ => vec![message],
        });
        mesh.join(GATEWAY, NEIGHBOUR);
        mesh.within(120, |mesh| mesh.balance(STALL) == BALANCE + 1200 && finding(mesh, STALL, STALL).is_some());
        mesh.wait(5);
        mesh.cut_off(GATEWAY);
        mesh.stop_meddling();
        // A full node needs no standing to clear her.
        assert_eq!(flag(&mesh, NEIGHBOUR, STALL), if kind == 'l' { Some(Flag::Conflict) } else { None });

        mesh.wait(60);
        mesh.join(STALL, NEIGHBOUR);
        let send = mesh.pay(STALL, NEIGHBOUR, 100);
        mesh.within(60, |mesh| advice(mesh, NEIGHBOUR, &send) == Some(ACCEPTED));
        let view = mesh[STALL].view().unwrap();
        assert_eq!((view.is_forked(), view.own_flag()), (true, None));
    }
}

#[test]
fn a_walker_brings_a_cut_off_stall_the_latest_standing() {
    let mut mesh = town('l');
    let lost = lose_a_send(&mut mesh, PAYER, 300);
    settle(&mut mesh);
    mesh.cut_off(STALL);
    mesh.join(GATEWAY, WALKER);
    repay(&mut mesh, lost, 300);
    settle(&mut mesh);
    mesh.cut_power(WALKER);
    assert_eq!(flag(&mesh, STALL, PAYER), Some(Flag::Arrears));

    mesh.join(WALKER, STALL);
    mesh.wait(1);
    assert_eq!([STALL, WALKER].map(|node| flag(&mesh, node, PAYER)), [None; 2]);
}

#[test]
fn a_harmless_fork_does_not_hide_a_later_one_that_the_ledger_has_not_seen() {
    for stall in ['l', 'F'] {
        let mut mesh = town(stall);
        mesh.cut(LEDGER, GATEWAY);
        let lost = lose_a_send(&mut mesh, PAYER, 300);
        repay(&mut mesh, lost, 300);
        settle(&mut mesh);
        lose_a_send(&mut mesh, PAYER, 9000);
        mesh.publish_to(GATEWAY);
        mesh.publish_to(STALL);
        mesh.wait(3);

        mesh.cut_off(STALL);
        mesh.join(LEDGER, WALKER);
        mesh.wait(1);
        mesh.cut_off(WALKER);
        mesh.join(WALKER, STALL);
        mesh.wait(3);
        assert_eq!(finding(&mesh, STALL, PAYER).map(|it| it.flag), Some(None));
        assert_eq!(flag(&mesh, WALKER, PAYER), Some(Flag::Conflict));
        mesh[STALL].sync().unwrap();
        mesh.cut_power(STALL);
        assert!(flag(&mesh, STALL, PAYER).is_some());
    }
}

#[test]
fn a_dead_branch_that_is_the_longer_and_forks_again_leaves_its_owner_cleared() {
    for stall in ['l', 'F'] {
        let mut mesh = town(stall);
        let gifts = [1, 2, 3, 4].map(|cents| mesh.town.send(BAKER, PAYER, cents));
        let receives = gifts.map(|source| mesh.town.sign(PAYER, Body::Receive { source }));
        mesh.town.heads[PAYER] = receives[1];
        mesh.town.sign(PAYER, Body::Receive { source: gifts[3] });
        mesh.town.fork(PAYER, &receives[0], true);
        mesh.publish();
        mesh.within(10, |mesh| flag(mesh, STALL, PAYER) == Some(Flag::Conflict));
        settle(&mut mesh);
        // Each of her new blocks has the sequence number or the source of a dead one.
        for source in gifts.into_iter().rev().take(2) {
            mesh.town.sign(PAYER, Body::Receive { source });
            assert_eq!(advice_on_new_payment(&mut mesh, PAYER), ACCEPTED);
        }
    }
}

#[test]
fn a_good_standing_does_not_cover_a_payment_on_a_branch_that_the_ledger_did_not_choose() {
    for stall in ['l', 'F'] {
        let mut mesh = town(stall);
        mesh.cut(LEDGER, GATEWAY);
        mesh.wait(70);
        let replayed = mesh.town.send(PAYER, STALL, 300);
        mesh.publish_to(GATEWAY);
        mesh.publish_to(STALL);
        mesh.within(60, |mesh| advice(mesh, STALL, &replayed) == Some(ACCEPTED));

        let head = mesh.town.fork(PAYER, &replayed, true);
        let good = Finding { is_forked: true, ..Finding::new(head, 2, None) };
        let network = mesh.town.fixture.network.clone();
        let good = AccountStanding::sign(&network, &mesh.town.fixture.ledger, good);
        mesh.meddle(move |_, _, message| vec![message, StandingMessage::of(&network, vec![good.clone()]).into()]);
        mesh.join(WALKER, STALL);
        mesh.within(5, |mesh| advice(mesh, STALL, &replayed) == Some(risky(Flag::Conflict)));
    }
}

#[test]
fn two_receives_on_one_branch_make_a_cheat_for_good_even_if_that_branch_loses() {
    for (stall, loses) in [('l', false), ('l', true), ('F', false), ('F', true)] {
        let mut mesh = town(stall);
        let source = mesh.town.pay(BAKER, PAYER, 5);
        let second = mesh.town.sign(PAYER, Body::Receive { source });
        if loses {
            mesh.town.fork(PAYER, &second, true);
        }
        mesh.cut(LEDGER, GATEWAY);
        assert_eq!(advice_on_new_payment(&mut mesh, PAYER), risky(Flag::Cheat));
        mesh.join(LEDGER, GATEWAY);
        settle(&mut mesh);
        assert_eq!(finding(&mesh, STALL, PAYER).and_then(|it| it.flag), Some(Flag::Cheat));
        assert_eq!(advice_on_new_payment(&mut mesh, PAYER), risky(Flag::Cheat));
    }
}

#[test]
fn a_fork_of_the_agency_never_makes_its_grants_risky() {
    for stall in ['l', 'F'] {
        let mut mesh = town(stall);
        lose_a_send(&mut mesh, AGENCY, 300);
        assert_eq!(advice_on_new_payment(&mut mesh, AGENCY), ACCEPTED);
        settle(&mut mesh);
        assert_eq!(advice_on_new_payment(&mut mesh, AGENCY), ACCEPTED);
    }
}

#[test]
fn a_short_payer_is_flagged_after_an_hour_and_the_victim_of_a_cheat_never() {
    let mut mesh = Mesh::new("LGl");
    let (overspender, cheat, victim) = (GATEWAY, 3, 4);
    mesh.is_settling = false;
    let lost = mesh.town.pay(cheat, victim, BALANCE);
    mesh.town.send(victim, STALL, 2 * BALANCE);
    mesh.town.fork(cheat, &lost, true);
    mesh.town.send(overspender, STALL, BALANCE + 1);
    mesh.town.anchor();
    mesh.publish_to(LEDGER);

    let signed = |mesh: &Mesh| [cheat, victim, overspender].map(|it| finding(mesh, LEDGER, it).map(|it| it.flag));
    let in_arrears = Some(Some(Flag::Arrears));
    mesh.wait(3590);
    assert_eq!(signed(&mesh), [in_arrears, None, None]);
    assert_eq!([victim, overspender].map(|account| flag(&mesh, LEDGER, account)), [None, Some(Flag::Arrears)]);
    mesh.wait(20);
    assert_eq!(signed(&mesh), [in_arrears, None, in_arrears]);
}

#[test]
fn a_ledger_signs_no_standing_again_after_a_restart_and_all_of_them_after_a_restore() {
    let mut mesh = cleared_payer('l');
    lose_a_send(&mut mesh, WALKER, 300);
    settle(&mut mesh);
    mesh.town.send(BAKER, STALL, 1);
    settle(&mut mesh);
    let signed = |mesh: &Mesh| [PAYER, WALKER].map(|it| finding(mesh, LEDGER, it).map(|it| (it.flag, it.checkpoint)));

    mesh[LEDGER].sync().unwrap();
    mesh.cut_power(LEDGER);
    mesh.wait(2);
    assert_eq!(signed(&mesh), [Some((None, 2)), Some((Some(Flag::Arrears), 3))]);

    let mut restored = mesh.backup(LEDGER);
    restored.remove(STANDINGS_FILE);
    mesh.start_from(LEDGER, restored);
    mesh.wait(2);
    assert_eq!(signed(&mesh), [Some((None, 4)), Some((Some(Flag::Arrears), 4))]);
}

/// The payer has a harmless fork, and then a debt that only a walker and the stall know of. The ledger is restored.
/// A ledger that lacks the loser cannot tell this from the next test's cheat.
#[test]
#[should_panic(expected = "the payer is still in arrears")]
fn repayment_clears_a_payer_whose_loser_is_on_no_disk() {
    let mut mesh = town('l');
    let winner = mesh.town.send(PAYER, STALL, 1);
    settle(&mut mesh);
    let (lost, fixture) = (BlockId { hash: Default::default(), ..winner }, &mesh.town.fixture);
    let arrears = Finding::new(winner, mesh.town.lattice.last_checkpoint().0, Some(Flag::Arrears));
    let arrears = Finding { is_forked: true, unpaid: Some(Box::new(lost)), ..arrears };
    let standing = AccountStanding::sign(&fixture.network, &fixture.ledger, arrears);
    let message = Message::from(StandingMessage::of(&fixture.network, vec![standing]));
    let (peer, now) = (mesh.link_between(LEDGER, GATEWAY), mesh.uptime(GATEWAY));
    mesh[GATEWAY].receive(peer, &message.encode(), now);
    let now = mesh.uptime(LEDGER);
    mesh[LEDGER].receive(peer, &message.encode(), now);
    mesh.within(5, |mesh| [LEDGER, STALL].map(|node| flag(mesh, node, PAYER)) == [Some(Flag::Arrears); 2]);

    let repayment = repay(&mut mesh, lost, 300);
    settle(&mut mesh);
    assert!(mesh.is_final(LEDGER, &repayment));
    mesh.wait(300);
    assert!(flag(&mesh, STALL, PAYER).is_none(), "the payer is still in arrears");
}

#[test]
fn a_restored_ledger_that_lacks_a_loser_does_not_clear_its_payer() {
    for has_standings in [true, false] {
        let mut mesh = town('l');
        let harmless = lose_a_send(&mut mesh, PAYER, 5);
        repay(&mut mesh, harmless, 5);
        let fork = mesh.town.heads[PAYER];
        mesh.town.send(PAYER, STALL, 1);
        settle(&mut mesh);
        mesh[LEDGER].sync().unwrap();
        let mut restored = mesh.backup(LEDGER);

        let head = std::mem::replace(&mut mesh.town.heads[PAYER], fork);
        let lost = mesh.town.send(PAYER, BAKER, 300);
        mesh.town.heads[PAYER] = head;
        mesh.cut(LEDGER, GATEWAY);
        mesh.chain(&[LEDGER, WALKER, STALL]);
        mesh.publish_to(LEDGER);
        mesh.within(30, |mesh| flag(mesh, STALL, PAYER) == Some(Flag::Arrears));
        mesh.cut_off(GATEWAY);

        if !has_standings {
            restored.remove(STANDINGS_FILE);
        }
        mesh.start_from(LEDGER, restored);
        mesh.is_settling = true;
        mesh.join(LEDGER, GATEWAY);
        let later = mesh.pay(GATEWAY, STALL, 1);
        mesh.within(30, |mesh| mesh.is_final(LEDGER, &later));
        mesh.join(LEDGER, WALKER);
        mesh.wait(5);
        assert!(mesh.verdict(LEDGER, &lost).is_none(), "the loser must still be away");
        mesh.throughout(90, |mesh| flag(mesh, STALL, PAYER) == Some(Flag::Arrears));
    }
}

#[test]
fn a_new_ledger_key_voids_what_a_thief_of_the_old_one_signed_and_repeats_the_true_standings() {
    for stall in ['l', 'F'] {
        let mut mesh = town(stall);
        lose_a_send(&mut mesh, PAYER, 300);
        settle(&mut mesh);
        let network = mesh.town.fixture.network.clone();
        let lies = [(PAYER, None), (BAKER, Some(Flag::Cheat))].map(|(account, flag)| {
            let head = mesh.town.heads[account];
            let lie = Finding { serial: u32::MAX, is_forked: true, ..Finding::new(head, u64::MAX, flag) };
            AccountStanding::sign(&network, &mesh.town.fixture.ledger, lie)
        });
        mesh.meddle(move |_, _, message| vec![message, StandingMessage::of(&network, lies.to_vec()).into()]);
        mesh.join(WALKER, STALL);
        let flags = |mesh: &Mesh| [PAYER, BAKER].map(|account| flag(mesh, WALKER, account));
        mesh.within(5, |mesh| flags(mesh) == [None, Some(Flag::Cheat)]);

        replace_ledger(&mut mesh);
        mesh.join(LEDGER, GATEWAY);
        mesh.within(60, |mesh| flags(mesh) == [Some(Flag::Arrears), None]);
        mesh[WALKER].sync().unwrap();
        mesh.cut_power(WALKER);
        assert_eq!((flags(&mesh), flag(&mesh, STALL, BAKER)), ([Some(Flag::Arrears), None], None));
    }
}

#[test]
fn a_standing_that_the_ledger_did_not_sign_clears_nobody() {
    let mut mesh = town('l');
    lose_a_send(&mut mesh, PAYER, 300);
    settle(&mut mesh);
    let network = mesh.town.fixture.network.clone();
    let good = Finding { flag: None, checkpoint: 99, serial: 99, ..finding(&mesh, STALL, PAYER).unwrap().clone() };
    let mut forged =
        Some(StandingMessage::of(&network, vec![AccountStanding::sign(&network, &mesh.town.keys[PAYER], good)]));
    mesh.meddle(move |from, _, message| {
        let added = if from == WALKER { forged.take() } else { None };
        added.map(Message::from).into_iter().chain([message]).collect()
    });
    mesh.redials = true;
    mesh.join(WALKER, STALL);
    mesh.throughout(1, |mesh| flag(mesh, STALL, PAYER) == Some(Flag::Arrears));
    assert_eq!(mesh[STALL].peers().len(), 1, "the forger is banned");
}

#[test]
fn an_account_that_forks_again_and_again_is_cleared_only_so_often() {
    let mut mesh = town('l');
    for round in 1..=17 {
        let lost = lose_a_send(&mut mesh, PAYER, 100 + round);
        repay(&mut mesh, lost, 100 + round);
        settle(&mut mesh);
        assert_eq!(flag(&mesh, STALL, PAYER), if round <= 16 { None } else { Some(Flag::Conflict) });
    }
}

/// The stall has the second block of a losing branch, and every copy of the first is gone.
#[test]
fn a_fork_whose_losing_branch_no_full_node_can_hold_is_cleared_once_the_ledger_has_chosen() {
    let mut mesh = Mesh::new("LGll");
    mesh.is_settling = false;
    let fork = mesh.town.heads[PAYER];
    mesh.town.send(PAYER, BAKER, 1);
    let winner = mesh.town.send(PAYER, BAKER, 2);
    mesh.publish();
    let mut elsewhere = Town::new(&[BALANCE; 5]);
    assert_eq!(elsewhere.heads[PAYER], fork);
    elsewhere.send(PAYER, BAKER, 3);
    let loser = elsewhere.send(PAYER, STALL, 4);
    let alone = |town: &Town, id| {
        let prover = FullProver::new(&town.lattice, None);
        let mut builder = Builder::new(&prover, Evidence::MOST_BYTES);
        builder.add_alone(&id).unwrap();
        builder.finish_message()
    };
    let mut proof = alone(&mesh.town, winner);
    proof.runs.extend(alone(&elsewhere, loser).runs);
    let mut disk = mesh.backup(STALL);
    let (mut log, _) = RecordLog::open::<Record>(&mut disk, format!("light-{}.log", mesh.address(STALL))).unwrap();
    log.append(&[Record::Conflict(Conflict::somewhere_in(fork.account), proof)]).unwrap();
    mesh.start_from(STALL, disk);

    mesh.chain(&[LEDGER, GATEWAY, STALL, WALKER]);
    mesh.wait(130);
    assert_eq!([STALL, WALKER].map(|node| flag(&mesh, node, PAYER)), [Some(Flag::Conflict); 2]);
    mesh.is_settling = true;
    mesh.wait(65);
    assert_eq!([STALL, WALKER].map(|node| flag(&mesh, node, PAYER)), [None; 2]);
    assert_eq!(mesh.verdict(LEDGER, &loser), None);
}

#[test]
fn a_proof_that_an_earlier_version_stored_is_a_conflict_until_the_ledger_clears_it() {
    let mut mesh = town('l');
    let lost = lose_a_send(&mut mesh, PAYER, 300);
    let pair = ConflictingPair::in_lattice(&mesh.town.lattice, mesh.town.account(PAYER))[0];
    let stored = Record::Cheat(lost.account, pair.evidence(&FullProver::new(&mesh.town.lattice, None)));
    let mut disk = mesh.backup(STALL);
    let (mut log, _) = RecordLog::open::<Record>(&mut disk, format!("light-{}.log", mesh.address(STALL))).unwrap();
    log.append(&[stored]).unwrap();
    mesh.start_from(STALL, disk);
    mesh.join(STALL, WALKER);
    mesh.within(5, |mesh| flag(mesh, WALKER, PAYER) == Some(Flag::Conflict));
    assert!(mesh[STALL].light_wallet().unwrap().conflicts().eq([pair.conflict]));

    repay(&mut mesh, lost, 300);
    mesh.join(GATEWAY, STALL);
    settle(&mut mesh);
    assert_eq!([STALL, WALKER].map(|node| flag(&mesh, node, PAYER)), [None; 2]);
}
