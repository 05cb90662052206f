//! Cheats and their accomplices try to take goods from a stall, and money from the agency, on real processes.

use std::cmp::Reverse;
use std::fs;

use kestrel_adversary::cheat::{Cheat, minute, send};
use kestrel_adversary::cluster::{Cluster, GRANT, Process, eventually, settle};
use kestrel_lattice::{BlockId, Body};
use serde_json::Value;

const STALL: usize = 2;
const CHEAT: usize = 3;
const FRIEND: usize = 6;
/// Somebody whose phone is off.
const AWAY: usize = 10;

fn cluster() -> Cluster {
    Cluster::new(env!("CARGO_BIN_EXE_kestrel").as_ref())
}

fn on_her_page(stall: &Process, payment: &BlockId) -> Value {
    stall.get(&format!("history/{payment}")).1
}

fn her_money(stall: &Process) -> Value {
    stall.get("wallet").1["money"].take()
}

/// Exports and audits the ledger, and returns the losses for which something is due as (payee, due).
fn audited_losses(cluster: &Cluster) -> Vec<(String, u64)> {
    cluster.command(&["export", "out", "--network", "network.json", "--data", "ledger"]);
    cluster.command(&["audit", "out", "--network", "network.json"]);
    let file = fs::read_to_string(cluster.folder().join("out/losses.csv")).unwrap();
    let rows = file.lines().skip(1).map(|row| row.split(',').collect::<Vec<_>>());
    rows.map(|row| (row[1].into(), row[6].parse().unwrap())).filter(|(_, due)| *due > 0).collect()
}

/// A cheat pays the same 50.00 to a mule ten times, each with a lower hash, and the mule buys with it each time.
#[test]
fn a_known_cheat_cannot_go_on_buying_through_a_mule() {
    let cluster = cluster();
    let (_neighbour, stall) = (cluster.start(1, &[]), cluster.start(STALL, &[1]));
    eventually("she may sign", || stall.status()["may_sign"] == true);
    let (cheat, mule) = (Cheat::new(&cluster, CHEAT), Cheat::new(&cluster, FRIEND));
    let (mut head, own_grant) = mule.sign(&mule.head, vec![send(cluster.addresses[AWAY], GRANT, 0)]);
    mule.give(&stall, [own_grant]);
    let mut rivals: Vec<_> = (0..10).map(|n| cheat.sign(&cheat.head, vec![send(head.account, GRANT, n)])).collect();
    rivals.sort_by_key(|(id, _)| Reverse(id.hash));

    for (round, (source, rival)) in rivals.into_iter().enumerate() {
        cheat.give(&stall, [rival]);
        let (paid, run) =
            mule.sign(&head, vec![Body::Receive { source }, send(cluster.addresses[STALL], GRANT, minute())]);
        mule.give(&stall, [run]);
        head = paid;
        let page = on_her_page(&stall, &paid);
        let (advice, origin) = if round == 0 { ("accept", "clean") } else { ("risky", "arrears") };
        assert_eq!([&page["advice"], &page["origin"]], [advice, origin], "round {round}: {page}");
        assert_eq!(page["covered"], 0);
    }
}

/// Each cheat is unknown when he buys, and undoes his payment afterwards.
#[test]
fn money_lost_to_flips_counts_against_her_limit_across_a_restart() {
    let cluster = cluster();
    let (_neighbour, mut stall) = (cluster.start(1, &[]), cluster.start(STALL, &[1]));
    for (account, advice) in [(CHEAT, "accept"), (4, "risky"), (5, "risky")] {
        eventually("she may sign", || stall.status()["may_sign"] == true);
        let cheat = Cheat::new(&cluster, account);
        let (paid, run) = cheat.sign(&cheat.head, vec![send(cluster.addresses[STALL], GRANT, minute())]);
        cheat.give(&stall, [run]);
        assert_eq!(on_her_page(&stall, &paid)["advice"], advice, "her own grant is provisional too");
        let mut rivals = (0..).map(|n| cheat.sign(&cheat.head, vec![send(cluster.addresses[AWAY], GRANT, n)]));
        cheat.give(&stall, [rivals.find(|(id, _)| id.hash < paid.hash).unwrap().1]);
        assert_eq!(on_her_page(&stall, &paid)["advice"], "refuse");
        if account == CHEAT {
            drop(stall);
            stall = cluster.start(STALL, &[1]);
        }
    }
    assert_eq!(her_money(&stall)["lost"], 3 * GRANT);
}

/// A cheat double spends 0.01 to a friend who has 50.00, and the friend buys goods for 50.01.
#[test]
fn one_bad_cent_costs_a_stall_one_cent() {
    let cluster = cluster();
    let (ledger, gateway) = (cluster.start(0, &[]), cluster.start(1, &[0]));
    let (cheat, friend) = (Cheat::new(&cluster, CHEAT), Cheat::new(&cluster, FRIEND));
    cheat.give(&gateway, [cheat.sign(&cheat.head, vec![send(cluster.addresses[AWAY], 1, minute())]).1]);
    settle(&[&ledger, &gateway]);

    let (neighbour, stall) = (cluster.start(4, &[]), cluster.start(STALL, &[4]));
    eventually("she may sign", || stall.status()["may_sign"] == true);
    let (source, cent) = cheat.sign(&cheat.head, vec![send(friend.head.account, 1, minute())]);
    let goods = vec![Body::Receive { source }, send(cluster.addresses[STALL], GRANT + 1, minute())];
    let (paid, goods) = friend.sign(&friend.head, goods);
    cheat.give(&stall, [cent]);
    friend.give(&stall, [goods]);
    eventually("she has claimed it", || her_money(&stall)["balance"] == 2 * GRANT + 1);

    drop(neighbour);
    let _neighbour = cluster.start(4, &[1]);
    eventually("it is final", || on_her_page(&stall, &paid)["can_flip"] == false);
    settle(&[&ledger, &gateway, &stall]);
    let (page, money) = (on_her_page(&stall, &paid), her_money(&stall));
    assert_eq!((&page["verdict"], &page["moved"]), (&"unfunded".into(), &GRANT.into()));
    assert_eq!([&money["final"], &money["lost"]], [2 * GRANT, 1]);
    assert_eq!(ledger.get(&format!("accounts/{}", friend.head.account)).1["balance"], 0);
    assert!(cluster.command(&["history", "--data", "2"]).contains("50.00 was recovered; that is final"));
    assert_eq!(audited_losses(&cluster), [(friend.head.account.to_string(), 1)]);
    let row = format!("{paid},{},{},{GRANT},0,1,0\n", cluster.addresses[STALL], GRANT + 1);
    assert!(fs::read_to_string(cluster.folder().join("out/losses.csv")).unwrap().contains(&row));
}

/// A cheat whose one grant is spent and final signs 400 rivals that pay it to a friend, who claims them all.
#[test]
fn one_grant_cannot_be_farmed_into_payable_losses() {
    let cluster = cluster();
    let (ledger, gateway) = (cluster.start(0, &[]), cluster.start(1, &[0]));
    let (cheat, friend) = (Cheat::new(&cluster, CHEAT), Cheat::new(&cluster, FRIEND));
    cheat.give(&gateway, [cheat.sign(&cheat.head, vec![send(cluster.addresses[AWAY], GRANT, minute())]).1]);
    settle(&[&ledger, &gateway]);
    let rivals = (0..400).map(|n| cheat.sign(&cheat.head, vec![send(friend.head.account, GRANT, n)]));
    let (sources, rivals): (Vec<_>, Vec<_>) = rivals.unzip();
    cheat.give(&gateway, rivals);
    let claims = sources.into_iter().map(|source| Body::Receive { source }).collect();
    friend.give(&gateway, [friend.sign(&friend.head, claims).1]);
    eventually("the ledger has them all", || ledger.status()["blocks"] == gateway.status()["blocks"]);
    settle(&[&ledger, &gateway]);
    assert_eq!(audited_losses(&cluster), [(friend.head.account.to_string(), GRANT)]);
}

/// The payer shows the ledger his payment without the send that funds it, and has it forced. Only then does he show
/// both to a stall that is cut off. He must gain nothing, and the books must show that the money is owed to the stall.
fn spend_a_forced_send(ledger_flags: &str, is_proven: bool) {
    let cluster = cluster();
    let (ledger, gateway) = (cluster.start_with(0, &[], ledger_flags), cluster.start(1, &[0]));
    let (neighbour, stall) = (cluster.start(4, &[1]), cluster.start(STALL, &[4]));
    settle(&[&ledger, &gateway, &stall]);
    drop(neighbour);
    let neighbour = cluster.start(4, &[]);
    let (cheat, friend) = (Cheat::new(&cluster, CHEAT), Cheat::new(&cluster, FRIEND));
    let (source, funds) = friend.sign(&friend.head, vec![send(cheat.head.account, GRANT, minute())]);
    let (own_grant, goods) = (send(friend.head.account, GRANT, 0), send(cluster.addresses[STALL], GRANT, minute()));
    let (paid, payment) = cheat.sign(&cheat.head, vec![own_grant, Body::Receive { source }, goods]);
    let second_receive = is_proven.then(|| cheat.sign(&paid, vec![Body::Receive { source }]).1);
    cheat.give(&gateway, [payment.clone()].into_iter().chain(second_receive));
    eventually("it is forced", || ledger.get(&format!("payments/{paid}")).1["final"] == true);

    friend.give(&stall, [funds]);
    cheat.give(&stall, [payment]);
    eventually("she has claimed it", || her_money(&stall)["balance"] == 2 * GRANT);
    eventually("she has been cut off for a minute", || on_her_page(&stall, &paid)["awaits_finality"] == false);
    assert_eq!(on_her_page(&stall, &paid)["advice"], "accept");
    drop(neighbour);
    let _neighbour = cluster.start(4, &[1]);
    eventually("it is final", || on_her_page(&stall, &paid)["can_flip"] == false);
    eventually("the ledger has her claim", || ledger.status()["blocks"] == stall.status()["blocks"]);
    settle(&[&ledger, &gateway, &stall]);
    assert_eq!(her_money(&stall)["lost"], GRANT);
    let payer = ledger.get(&format!("accounts/{}", cheat.head.account)).1;
    assert_eq!([&payer["balance"], &payer["final_balance"]], [0, 0]);
    assert_eq!(payer["cheat"], is_proven);
    assert_eq!(ledger.get("console").1["money"]["forfeited"], GRANT);
    assert_eq!(ledger.get("forfeits").1["forfeits"][0]["id"], paid.to_string());

    assert_eq!(audited_losses(&cluster), [], "what a forfeit covers is not also payable under a cap");
    let read = |name: &str| fs::read_to_string(cluster.folder().join("out").join(name)).unwrap();
    let victim = cluster.addresses[STALL];
    assert_eq!(read("forfeits.csv"), format!("send,payee,forfeited,payable\n{paid},{victim},{GRANT},{GRANT}\n"));
    assert!(read("postings.csv").contains(&format!(",{source},-{GRANT},0,{GRANT}\n")));
}

#[test]
fn a_proven_cheat_forfeits_the_money_that_comes_after_his_send_was_forced() {
    spend_a_forced_send("--cheat-deadline 3", true);
}

#[test]
fn a_payer_who_waits_out_the_deadline_gains_nothing() {
    spend_a_forced_send("--deadline 3", false);
}

/// The money for a forced send comes in two parts. The agency pays it out as the operator's guide says.
#[test]
fn a_forfeit_is_paid_out_once_although_it_grows_and_the_agency_loses_its_disk() {
    const AGENCY: usize = 99;
    let cluster = cluster();
    fs::copy(cluster.folder().join("keys/0.key"), cluster.folder().join("keys/99.key")).unwrap();
    let (ledger, gateway) = (cluster.start_with(0, &[], "--cheat-deadline 3"), cluster.start(1, &[0]));
    let agency = cluster.start(AGENCY, &[0]);
    let [cheat, friend, stall] = [CHEAT, FRIEND, STALL].map(|account| Cheat::new(&cluster, account));
    let (first, first_funds) = friend.sign(&friend.head, vec![send(cheat.head.account, 2000, 0)]);
    let (second, second_funds) = friend.sign(&first, vec![send(cheat.head.account, 1000, 0)]);
    let mut bodies = vec![send(cluster.addresses[AWAY], GRANT, 0)];
    bodies.extend([first, second].map(|source| Body::Receive { source }));
    bodies.push(send(stall.head.account, 3000, 0));
    let (paid, payment) = cheat.sign(&cheat.head, bodies);
    cheat.give(&gateway, [payment, cheat.sign(&paid, vec![Body::Receive { source: first }]).1]);
    eventually("it is forced", || ledger.get(&format!("payments/{paid}")).1["final"] == true);
    stall.give(&gateway, [stall.sign(&stall.head, vec![Body::Receive { source: paid }]).1]);

    let run = |line: String| cluster.command(&Vec::from_iter(line.split(' ')));
    let pay = || run("compensate --data 99 --pay".into());
    let reserve = |agency: &Process| agency.get("console").1["money"]["reserve"].take();
    run("mint 10000 --name forfeits --data 99".into());
    for (funds, forfeited) in [(first_funds, 2000), (second_funds, 3000)] {
        friend.give(&gateway, [funds]);
        eventually("it is forfeited", || agency.get("forfeits").1["forfeits"][0]["cents"] == forfeited);
        assert!(pay().contains("Made 1 payments") && pay().contains("Made 0 payments"));
        assert_eq!(reserve(&agency), 10_000 - forfeited);
    }

    settle(&[&ledger, &agency]);
    let data = agency.data.clone();
    drop(agency);
    fs::remove_dir_all(data).unwrap();
    let agency = cluster.start(AGENCY, &[0]);
    let said = pay();
    assert!(said.contains("Made 0 payments"), "{said}");
    assert_eq!(reserve(&agency), 7000);
}
