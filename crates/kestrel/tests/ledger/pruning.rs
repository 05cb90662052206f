//! Real phones prune, new and stale ones start from a pruned neighbour, and losers and history pass through it.

use serde_json::json;

use super::*;

/// Six people trade. On the side `away`, the fifth forks near the start of her chain and pays the fourth,
/// and so does the sixth, who pays the second.
fn forge() -> Valley {
    let mut trace = String::from(TRACE_HEADER);
    trace.extend((1..=6).map(|account| format!("0,all,0,{account},10000,1\n")));
    trace.push_str("0,all,2,3,55,1\n0,all,3,1,66,1\n");
    let traders = [1, 2, 3, 5, 6];
    trace.extend(
        (0..200).map(|n| format!("{n},town,{},{},{},1\n", traders[n % 5], traders[(n + 1 + n / 70) % 5], 1 + n)),
    );
    trace.push_str("200,town,6,3,777,0\n1,away,5,4,9000,1\n2,away,6,2,8000,0\n");
    Valley::of(&trace, "1,2,3,4,6,7")
}

impl Valley {
    fn small_phone(&self, key: u16, data: &str, peer: u16) -> Node {
        let line = format!("node --storage-budget 20000 --peer {}:{peer}", self.host);
        self.start(&line, &key.to_string(), data, 9000 + key)
    }

    /// A ledger that stamps every milestone, and the town's gateway.
    fn towers(&self) -> (Node, Node) {
        let gateway = self.start(&format!("node --ledger {}:9000", self.host), "1", "net/town", 9001);
        (self.ledger("--stamp-every 1"), gateway)
    }
}

impl Node {
    fn get(&self, path: &str) -> Value {
        PATIENCE.wait_for(|| self.call(&format!("GET {path}"), "").filter(|answer| answer.get("detail").is_none()))
    }

    fn once(&self, holds: impl Fn(&Value) -> bool) -> Value {
        PATIENCE.wait_for(|| self.status().filter(&holds))
    }

    fn history(&self) -> Vec<Value> {
        let page = self.get("/v1/history?limit=200");
        let facts = |one: &Value| json!([one["id"], one["amount"], one["verdict"], one["claimed"]]);
        page["payments"].as_array().unwrap().iter().map(facts).collect()
    }
}

#[test]
fn phones_prune_and_start_from_each_other_s_snapshots_and_agree_with_a_gateway() {
    let valley = forge();
    let accounts = fs::read_to_string(valley.path("net/accounts.csv")).unwrap();
    let addresses: Vec<&str> = accounts.lines().skip(1).map(|line| line.split_once(',').unwrap().1).collect();
    valley.copy("net/town", "first");
    let first = valley.small_phone(2, "first", 9001);
    let history = first.history();
    assert!(history.len() > 70);

    let _ledger = valley.ledger("--stamp-every 1");
    let gateway = valley.start(&format!("node --ledger {}:9000", valley.host), "1", "net/town", 9001);
    let pruned = first.once(|status| status["pruned"] != 0);
    assert!(2 * pruned["blocks"].as_u64().unwrap() < gateway.get("/v1/status")["blocks"].as_u64().unwrap());
    drop(first);
    let first = valley.small_phone(2, "first", 9001);
    assert_eq!(first.history(), history, "the owner's history outlives a pruning and a kill");
    let ours = |payment: &Value| history.iter().any(|own| own[0] == payment[0]);
    let old = gateway.history().into_iter().rev().find(|payment| !ours(payment)).unwrap();
    let path = format!("/v1/payments/{}", old[0].as_str().unwrap());
    assert_eq!([&first, &gateway].map(|node| node.get(&path)["verdict"].clone()), ["pruned", "applied"]);

    // The third has lost her phone, and has a very old send to claim. The fourth has claimed one of a very old fork.
    let (new, stale) = (valley.small_phone(3, "empty", 9002), valley.small_phone(4, "net/away", 9002));
    let full = valley.start(&format!("node --keep-all --peer {}:9002", valley.host), "7", "full", 9007);
    new.once(|status| status["may_sign"] == true);
    let order = json!({"to": addresses[4], "amount": 5}).to_string();
    let paid = PATIENCE.wait_for(|| new.call("POST /v1/payments", &order).filter(|payment| payment["saved"] == true));
    PATIENCE.wait_for(|| {
        (new.get(&format!("/v1/payments/{}", paid["id"].as_str().unwrap()))["final"] == true).then_some(())
    });
    PATIENCE
        .wait_for(|| (gateway.get(&format!("/v1/accounts/{}", addresses[4]))["final_balance"] == 10_005).then_some(()));

    let nodes = [&gateway, &first, &new, &stale];
    PATIENCE.wait_for(|| {
        let statuses = nodes.map(|node| node.get("/v1/status"));
        statuses
            .iter()
            .all(|status| status["provisional"] == 0 && status["digest"] == statuses[0]["digest"])
            .then_some(())
    });
    assert_eq!(nodes.map(|node| node.get("/v1/status")["pruned"] != 0), [false, true, true, true]);
    for address in &addresses {
        let balances = nodes.map(|node| node.get(&format!("/v1/accounts/{address}"))["balance"].clone());
        assert!(balances.iter().all(|balance| balance.is_u64() && *balance == balances[0]), "{balances:?}");
    }
    assert!(new.history().iter().any(|payment| payment[1] == 777 && payment[3] == true));
    assert!(stale.history().iter().any(|payment| payment[1] == 9000 && payment[2] == "lost"));

    // Only the stale phone held those two, and its only neighbour had pruned their places.
    let is_forked = |address| gateway.get(&format!("/v1/accounts/{address}"))["forked"] == true;
    PATIENCE.wait_for(|| (is_forked(addresses[5]) && is_forked(addresses[6])).then_some(()));
    PATIENCE.wait_for(|| first.history().into_iter().find(|payment| payment[1] == 8000 && payment[2] == "lost"));
    let whole = full.once(|status| status["blocks"] == gateway.get("/v1/status")["blocks"]);
    assert_eq!(whole["pruned"], 0, "it got all history through a pruned neighbour");
}

#[test]
fn an_owner_s_losing_payment_waits_for_its_ruling_and_is_in_the_dump_meanwhile() {
    let valley = forge();
    valley.copy("net/town", "first");
    valley.copy("net/away", "witness");
    let (first, towers) = (valley.small_phone(2, "first", 9001), valley.towers());
    let (payer, witness) = (valley.small_phone(6, "net/away", 9004), valley.small_phone(4, "witness", 9006));
    let order = json!({"to": witness.get("/v1/status")["address"], "amount": 5}).to_string();
    let paid = PATIENCE.wait_for(|| payer.call("POST /v1/payments", &order).filter(|payment| payment["saved"] == true));
    first.once(|status| status["pruned"] != 0);
    drop((payer, witness, towers));

    let (id, payer) = (paid["id"].as_str().unwrap(), valley.small_phone(6, "net/away", 9002));
    payer.once(|status| status["pruned"] != 0 && status["doubtful"] != 0);
    assert_eq!(payer.get(&format!("/v1/payments/{id}"))["verdict"], "waiting");
    drop(payer);
    assert!(valley.output("dump --data net/away").unwrap().lines().any(|row| row.starts_with(id)));

    let (payer, _towers) = (valley.small_phone(6, "net/away", 9002), valley.towers());
    PATIENCE.until(|| payer.get(&format!("/v1/payments/{id}"))["verdict"] == "lost");
}

#[test]
fn an_old_backup_keeps_its_owner_s_payments_through_a_snapshot_and_the_ruling() {
    let valley = forge();
    valley.copy("net/town", "first");
    let before = valley.small_phone(3, "net/all", 9002).history();
    let verdicts = |node: &Node| -> Vec<Value> {
        let now = node.history();
        before.iter().map(|old| now.iter().find(|it| it[0] == old[0]).expect("it is listed")[2].clone()).collect()
    };
    let (first, towers) = (valley.small_phone(2, "first", 9001), valley.towers());
    first.once(|status| status["pruned"] != 0 && status["provisional"] == 0);
    drop(towers);

    let owner = valley.small_phone(3, "net/all", 9002);
    owner.once(|status| status["pruned"] != 0 && status["doubtful"] != 0);
    assert_eq!(verdicts(&owner), ["waiting", "waiting", "applied"], "only the agency has signed nothing since");
    let _towers = valley.towers();
    owner.once(|status| status["doubtful"] == 0);
    drop(owner);
    let owner = valley.small_phone(3, "net/all", 9002);
    assert_eq!(verdicts(&owner), ["applied"; 3]);

    let (mut paged, mut page) = (Vec::new(), owner.get("/v1/history?limit=1"));
    while let Some(next) = page["next"].as_str().map(str::to_owned) {
        page = owner.get(&format!("/v1/history?limit=1&before={next}"));
        paged.push(page["payments"][0].clone());
    }
    let grant = paged.iter().find(|payment| payment["id"] == before[2][0]).expect("the pages reach it");
    assert!(grant["number"].as_i64().unwrap() < 0, "a till must not take it for a new payment");
    assert_eq!(owner.get(&format!("/v1/history/{}", grant["id"].as_str().unwrap()))["stage"], "final");

    let ids: Vec<&str> = before.iter().map(|payment| payment[0].as_str().unwrap()).collect();
    for id in &ids {
        let told = owner.get(&format!("/v1/payments/{id}"));
        assert_eq!((&told["verdict"], &told["final"]), (&json!("applied"), &json!(true)), "{id}");
    }
    drop(owner);
    let dump = valley.output("dump --data net/all").unwrap();
    for id in ids {
        let rows: Vec<&str> = dump.lines().filter(|row| row.starts_with(id)).collect();
        assert!(rows.len() == 1 && rows[0].ends_with(",applied,1"), "{id}: {rows:?}");
    }
}
