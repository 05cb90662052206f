//! A running node does what its `/openapi.json` says, and says all that it does.

mod office;

use std::collections::BTreeSet;
use std::io::{BufRead, BufReader};

use reqwest::blocking::{Client, RequestBuilder, Response};
use serde_json::{Value, json};

use super::Town;

/// Makes calls, and holds each answer against the description.
struct Examiner {
    http: Client,
    at: String,
    token: String,
    description: Value,
    /// The operations that have not succeeded yet.
    untried: BTreeSet<String>,
}

impl Examiner {
    fn new(at: String, token: String) -> Self {
        let http = Client::builder().no_proxy().build().unwrap();
        let mut description: Value = http.get(format!("http://{at}/openapi.json")).send().unwrap().json().unwrap();
        for schema in description["components"]["schemas"].as_object_mut().unwrap().values_mut() {
            schema["additionalProperties"] = false.into();
        }
        let paths = description["paths"].as_object().unwrap().iter();
        let untried =
            paths.flat_map(|(path, item)| item.as_object().unwrap().keys().map(move |verb| format!("{verb} {path}")));
        Self { http, at, token, untried: untried.collect(), description }
    }

    fn bare(&self, line: &str) -> RequestBuilder {
        let (verb, path) = line.split_once(' ').unwrap();
        self.http.request(verb.to_uppercase().parse().unwrap(), format!("http://{}{path}", self.at))
    }

    fn request(&self, line: &str) -> RequestBuilder {
        self.bare(line).bearer_auth(&self.token)
    }

    fn get(&mut self, path: &str, status: u16) -> Value {
        self.check(self.request(&format!("get /v1/{path}")), status)
    }

    fn post(&mut self, path: &str, body: Value, status: u16) -> Value {
        self.check(self.request(&format!("post /v1/{path}")).header("Idempotency-Key", "one").json(&body), status)
    }

    fn check(&mut self, request: RequestBuilder, status: u16) -> Value {
        let (response, schema) = self.send(request, status);
        let body = response.json().unwrap();
        self.validate(&schema, &body);
        body
    }

    /// Returns the answer, and the schema that is promised for its status and its media type.
    fn send(&mut self, request: RequestBuilder, status: u16) -> (Response, Value) {
        let request = request.build().unwrap();
        let (verb, path) = (request.method().as_str().to_lowercase(), request.url().path().to_owned());
        let response = self.http.execute(request).unwrap();
        assert_eq!(response.status(), status, "{verb} {path}");
        let fits = |pattern: &str| {
            let (wanted, given) = (pattern.split('/'), path.split('/'));
            wanted.clone().count() == given.clone().count()
                && wanted.zip(given).all(|(wanted, given)| wanted == given || wanted.starts_with('{'))
        };
        let (pattern, item) =
            self.description["paths"].as_object().unwrap().iter().find(|(pattern, _)| fits(pattern)).unwrap();
        let kind = response.headers()["content-type"].to_str().unwrap();
        let schema = &item[&verb]["responses"][status.to_string()]["content"][kind]["schema"];
        assert!(schema.is_object(), "{verb} {path} does not promise {status} as {kind}");
        if status < 300 {
            self.untried.remove(&format!("{verb} {pattern}"));
        }
        (response, schema.clone())
    }

    fn validate(&self, schema: &Value, value: &Value) {
        let (mut schemas, mut compiler) = (boon::Schemas::new(), boon::Compiler::new());
        compiler
            .add_resource("urn:api", json!({ "allOf": [schema], "components": self.description["components"] }))
            .unwrap();
        let schema = compiler.compile("urn:api", &mut schemas).unwrap();
        schemas.validate(value, schema).unwrap_or_else(|error| panic!("{value}: {error:#}"));
    }

    fn validate_as(&self, name: &str, value: &Value) {
        self.validate(&json!({ "$ref": format!("#/components/schemas/{name}") }), value);
    }
}

#[test]
fn the_description_is_true() {
    let mut town = Town::new();
    std::fs::remove_dir_all(town.dir.path().join("net")).unwrap();
    // Account 3 gives money to 4, and then forks.
    let fork = "0,all,0,3,20,1\n0,all,3,4,9,1\n0,a,3,5,1,0\n0,b,3,5,2,0\n";
    town.write("trace.csv", &format!("{}{fork}", town.read("trace.csv")));
    town.run("forge trace.csv net --keys 1,2,4,5 --certify 1,2");
    let (payer, neighbour) = town.start_both();
    let stall = town.run("key address --key net/keys/2.key");
    let mut api = Examiner::new(payer, town.read("net/all/api-token"));
    for operation in api.untried.clone() {
        api.check(api.bare(&operation.replace(['{', '}'], "")), 401);
    }
    let stream = api.send(api.request("get /v1/events"), 200).0;
    let mut lines = BufReader::new(stream).lines().map(Result::unwrap).take(500);
    let mut next_event = |name: &str| {
        lines.find(|line| *line == format!("event: {name}")).unwrap();
        serde_json::from_str::<Value>(lines.next().unwrap().strip_prefix("data: ").unwrap()).unwrap()
    };
    api.validate_as("Wallet", &next_event("wallet"));

    let order = |amount| json!({ "to": stall, "amount": amount });
    api.post("payments", order(0), 422);
    api.check(api.request("post /v1/payments").json(&order(7)), 400);
    super::PATIENCE.until(|| {
        api.request("post /v1/payments").header("Idempotency-Key", "one").json(&order(7)).send().unwrap().status()
            == 201
    });
    let id = api.post("payments", order(7), 201)["id"].as_str().unwrap().to_owned();
    let told = next_event("payment");
    api.validate_as("HistoryEntry", &told);
    assert_eq!(told["id"], id);

    let unheld_own = id.replace(".2.", ".9.");
    let unknown = format!("{stall}.{}", unheld_own.split_once('.').unwrap().1);
    for (path, status) in [(&id, 200), (&unknown, 404), (&unheld_own, 503), (&stall, 422)] {
        api.get(&format!("payments/{path}"), status);
        api.get(&format!("history/{path}"), status);
    }
    assert_eq!(api.get(&format!("payments/{id}/wait"), 200)["verdict"], "applied");
    assert_eq!(api.request(&format!("get /v1/payments/{id}/wait?until=final&seconds=0")).send().unwrap().status(), 204);
    api.get(&format!("payments/{id}/wait?seconds=61"), 422);
    for (path, status) in
        [("status", 200), ("wallet", 200), ("accounts/x", 422), ("history?stage=x", 422), ("request?amount=0", 422)]
    {
        api.get(path, status);
    }
    api.get(&format!("accounts/{stall}"), 200);
    assert_eq!(api.get(&format!("standings/{stall}"), 200)["standing"], "good");
    assert_eq!(api.get("standings", 200)["flagged"], 0);
    api.get("standings/x", 422);
    api.get("standings?after=x", 422);
    let silent = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
    let peer = silent.local_addr().unwrap();
    assert_eq!(api.check(api.request(&format!("put /v1/peers/{peer}")), 200)["peers"], json!([peer]));
    assert_eq!(api.check(api.request(&format!("delete /v1/peers/{peer}")), 200)["peers"], json!([]));
    api.check(api.request("put /v1/peers/nowhere"), 422);
    assert_eq!(api.post(&format!("nearby?name=a&address={peer}&network=b"), Value::Null, 200), api.get("nearby", 200));
    api.check(api.request("put /v1/nearby/networks?networks="), 200);
    api.check(api.request("put /v1/nearby/networks?networks=wlan0"), 422);
    api.get("takings?bounds=0,60", 200);
    for bounds in ["", "60", "60,60", "120,60", "0,61", "0,x", "0,6000000000000"] {
        api.get(&format!("takings?bounds={bounds}"), 422);
    }
    api.post("nearby?name=a&address=nowhere&network=b", Value::Null, 400);
    assert_eq!(api.get("payees", 200)[0]["with"], stall);
    assert_eq!(api.get(&format!("payees/{stall}"), 200)["complete"], true);
    let next = api.get("history?limit=1", 200)["next"].as_str().unwrap().to_owned();
    let last = api.get(&format!("history?limit=1&before={next}"), 200);
    assert_eq!((&last["payments"][0]["amount"], &last["next"]), (&json!(5000), &Value::Null));
    assert_eq!(api.check(api.request("put /v1/wallet/limit").json(&json!({ "limit": 3 })), 200)["limit"], 3);
    assert_eq!(api.post("orders/find", order(7), 200)["id"], id);
    api.check(api.request("post /v1/orders/find").header("Idempotency-Key", "unsent").json(&order(7)), 404);
    let cursor = api.get("changes", 200)["cursor"].as_str().unwrap().to_owned();
    assert_eq!(api.get(&format!("changes?since={cursor}"), 200)["reset"], false);
    assert_eq!(api.get(&format!("changes?since=0{cursor}"), 200)["reset"], true);
    assert_eq!(api.get("wallet/overrule", 200)["last_known_payment"]["id"], id);
    api.post("wallet/overrule", json!({ "confirm": false }), 422);
    assert_eq!(api.post("wallet/overrule", json!({ "confirm": true }), 200)["overruled"], Value::Null);
    let stored = json!({ "entries": { "a": "1" } });
    api.check(api.request("patch /v1/page-storage").json(&stored), 200);
    assert_eq!(api.get("page-storage", 200), stored);
    examine_requests(&mut api);
    office::examine_the_pin(&mut api);
    examine_codes(&mut api, &Examiner::new(neighbour.clone(), town.read("stall/api-token")), &id);
    examine_claims(&mut api, &mut town, &neighbour);
    let untried = &api.untried & &examine_a_debtor().untried;
    let untried = &untried & &examine_a_refund().untried;
    assert_eq!(&untried & &examine_a_loss()[0].untried, BTreeSet::new());
    examine_refusals(&api, &order(1));

    let metrics = api.bare("get /metrics").send().unwrap().text().unwrap();
    assert!(
        metrics.contains("\nkestrel_peers 1\n") && metrics.contains(r#"_count{route="/v1/payments",status="201"} 2"#),
        "{metrics}"
    );
}

/// The owner has made one sale, which is final.
fn examine_a_refund() -> Examiner {
    let mut town = Town::new();
    std::fs::remove_dir_all(town.dir.path().join("net")).unwrap();
    town.write("trace.csv", "time,side,payer,payee,amount,received\n0,all,0,1,50,1\n60,all,1,2,5,1\n");
    town.run("forge trace.csv net --keys 1,2 --certify 1,2 --settled-all");
    crate::rig::copy(&town.dir.path().join("net/all"), &town.dir.path().join("customer"));
    let stall = town.start("stall", "key = 'net/keys/2.key'\ndata = 'net/all'");
    town.start("customer", &format!("key = 'net/keys/1.key'\ndata = 'customer'\npeer = ['{stall}']"));
    let mut api = Examiner::new(stall, town.read("net/all/api-token"));
    super::PATIENCE.until(|| town.json("status --config stall.toml")["may_sign"] == true);

    let sale = api.get("history", 200)["payments"][0]["id"].take();
    let path = format!("history/{}/refund", sale.as_str().unwrap());
    let refund = api.post(&path, json!({}), 200)["id"].take();
    assert_eq!(api.post(&path, json!({}), 409)["earlier"], refund);
    assert_eq!(api.get("history", 200)["payments"][0]["refunds"], sale);
    api.post("history/x/refund", json!({}), 422);
    api
}

/// The owner has forked, and has made the same two payments on each branch. So she is asked about both losers.
fn examine_a_debtor() -> Examiner {
    let mut town = Town::new();
    std::fs::remove_dir_all(town.dir.path().join("net")).unwrap();
    let fork = "0,a,1,2,5,0\n0,a,1,2,6,0\n0,b,1,2,6,0\n0,b,1,2,5,0\n";
    town.write("trace.csv", &format!("time,side,payer,payee,amount,received\n0,all,0,1,50,1\n0,all,0,2,1,1\n{fork}"));
    town.run("forge trace.csv net --keys 1,2 --certify 1,2 --settled-all");
    let owner = town.start("owner", "key = 'net/keys/1.key'\ndata = 'net/a'");
    town.start("stall", &format!("key = 'net/keys/2.key'\ndata = 'net/b'\npeer = ['{owner}']"));
    let mut api = Examiner::new(owner, town.read("net/a/api-token"));
    super::PATIENCE.until(|| town.json("status --config owner.toml")["may_sign"] == true);
    super::PATIENCE.until(|| api.get("wallet", 200)["debts"] == 2);

    let debts = api.get("debts", 200);
    let [paid, declined] = [0, 1].map(|index| debts[index]["id"].as_str().unwrap());
    assert_eq!(api.post(&format!("debts/{paid}/pay"), json!({}), 200)["repays"], paid);
    assert_eq!(api.post(&format!("debts/{declined}/decline"), json!({}), 200), json!([]));
    for verb in ["pay", "decline"] {
        api.post(&format!("debts/{paid}/{verb}"), json!({}), 409);
        api.post(&format!("debts/x/{verb}"), json!({}), 422);
    }
    api
}

/// A payment to the stall has lost for good. Returns the examiners of the stall and of the agency.
fn examine_a_loss() -> [Examiner; 2] {
    let mut town = Town::new();
    std::fs::remove_dir_all(town.dir.path().join("net")).unwrap();
    town.write(
        "trace.csv",
        "time,side,payer,payee,amount,received\n0,all,0,1,9,1\n0,all,0,2,1,1\n1,a,1,3,9,1\n1,b,1,2,9,1\n",
    );
    town.run("forge trace.csv net --keys 0,2 --certify 0,2 --settled-side a");
    let agency = town.start("agency", "key = 'net/keys/0.key'\ndata = 'net/a'");
    let stall = town.start("stall", &format!("key = 'net/keys/2.key'\ndata = 'net/b'\npeer = ['{agency}']"));
    let mut stall = Examiner::new(stall, town.read("net/b/api-token"));
    let mut agency = Examiner::new(agency, town.read("net/a/api-token"));
    super::PATIENCE.until(|| town.json("status --config stall.toml")["may_sign"] == true);
    super::PATIENCE.until(|| stall.get("history?limit=1", 200)["payments"][0]["loss"] == "owed");

    let history = stall.get("history", 200);
    let [lost, grant] = [0, 1].map(|index| history["payments"][index]["id"].as_str().unwrap());
    let order = json!({ "contest": stall.get(&format!("history/{lost}/contest"), 200)["text"] });
    for call in ["contests/check", "contests"] {
        assert_eq!(agency.post(call, order.clone(), 200)["state"], "owed");
        assert_eq!(agency.post(call, json!({ "contest": "kestrel-contest:00" }), 422)["code"], "damaged-contest");
    }
    stall.get(&format!("history/{grant}/contest"), 409);
    stall.post(&format!("history/{grant}/waive"), json!({}), 409);
    assert_eq!(stall.post(&format!("history/{lost}/waive"), json!({}), 200)["loss"], "waived");
    stall.post(&format!("history/{lost}/refund"), json!({}), 409);
    [stall, agency]
}

#[test]
fn the_description_of_the_console_is_true() {
    let mut town = Town::new();
    std::fs::remove_dir_all(town.dir.path().join("net")).unwrap();
    town.write("trace.csv", "time,side,payer,payee,amount,received\n0,all,0,1,9,1\n0,a,1,2,9,1\n0,b,1,3,9,1\n");
    town.run("forge trace.csv net --keys 0,1,2 --certify 0,1,2");
    let agency = town.start("agency", "key = 'net/keys/0.key'\ndata = 'net/a'");
    let phone = town.start("phone", &format!("key = 'net/keys/2.key'\ndata = 'net/b'\npeer = ['{agency}']"));
    let mut api = Examiner::new(agency, town.read("net/a/api-token"));
    api.untried = &api.untried - &Examiner::new(phone, String::new()).untried;
    for operation in api.untried.clone() {
        api.check(api.bare(&operation.replace(['{', '}'], "")), 401);
    }
    super::PATIENCE.until(|| town.json("status --config agency.toml")["may_sign"] == true);
    super::PATIENCE.until(|| api.get("double-spends", 200)["count"] == 1);

    let cheat = town.run("key address --key net/keys/1.key");
    api.get(&format!("double-spends/{cheat}/2"), 200);
    api.get(&format!("double-spends/{cheat}/1"), 404);
    api.get("console", 200);
    api.get("forfeits", 200);
    api.get("debtors", 200);
    assert_eq!(api.get("write-off", 200)["losses"], json!([]));
    assert_eq!(api.post("write-off", json!({ "still_owed": ["x=1.50"] }), 422)["code"], "not-written-off");
    api.post("write-off", json!({ "still_owed": [] }), 200);
    assert_eq!(api.get("overpayments", 200)["grants"], json!([]));
    api.post("overpayments", json!({ "settled": ["x"] }), 422);
    api.post("overpayments", json!({ "ask_back": [] }), 200);
    assert_eq!(api.post("compensation/check", json!({ "budget": 5 }), 200)["budget"], 5);
    assert_eq!(api.post("compensation", json!({}), 200)["payments"], 0);
    let heir = town.run("key address --key net/keys/2.key");
    api.get(&format!("closings/{cheat}"), 404);
    assert_eq!(api.get(&format!("paid-ahead/{cheat}"), 200)["grants"], json!([]));
    assert_eq!(api.post("closings", json!({ "account": cheat, "heir": cheat }), 422)["code"], "bad-heir");
    assert_eq!(api.post("closings", json!({ "account": cheat, "heir": heir }), 200)["state"], "no-uplink");
    assert_eq!(api.get("closings", 200)["closings"][0], api.get(&format!("closings/{cheat}"), 200));
    // The forged history has this payment, and no wallet log knows it.
    assert_eq!(api.post("payments", json!({ "to": cheat, "amount": 9 }), 409)["code"], "maybe-paid");
    api.post("enrolments", json!({ "key": town.run("key public --key net/keys/1.key") }), 200);
    api.post("enrolments", json!({ "key": cheat }), 422);
    api.post("mints", json!({ "name": "one", "amount": 70 }), 200);
    api.post("mints", json!({ "name": " ", "amount": 70 }), 422);
    let notice = |zone| json!({ "currency": "KES", "time_zone": zone, "last_selling_day": "2999-01-01" });
    api.check(api.request("put /v1/notice").json(&notice("Nairobi")), 422);
    let signed = api.check(api.request("put /v1/notice").json(&notice("Africa/Nairobi")), 200);
    assert_eq!(api.get("notice", 200)["notice"], signed["notice"]);
    api.post("programmes", json!({ "name": "May" }), 200);
    api.post("programmes", json!({ "name": "May." }), 422);
    assert_eq!(api.get("programmes", 200)["programmes"][0]["name"], "May");
    assert_eq!(api.get("mints", 200)["mints"][0]["cents"], 70);
    let file = format!("address,cents\n{cheat},5\n{cheat},5\n");
    let grants = |api: &Examiner, rest: &str| api.request(&format!("post /v1/grants{rest}")).body(file.clone());
    api.check(grants(&api, "/check?programme=May"), 200);
    api.check(grants(&api, "?programme=May"), 422);
    let (progress, schema) = api.send(grants(&api, "?programme=May&skip_faults=true"), 200);
    progress.text().unwrap().lines().for_each(|line| api.validate(&schema, &serde_json::from_str(line).unwrap()));
    for name in ["postings.csv", "losses.csv", "forfeits.csv", "evidence.bin"] {
        api.send(api.request(&format!("get /v1/export/{name}")), 200);
    }
    let untried = &api.untried & &examine_a_loss()[1].untried;
    assert_eq!(&untried & &office::examine_an_office(), BTreeSet::new());
}

/// Has account 4 pass a known cheat's money on to the node, through its one neighbour.
fn examine_claims(api: &mut Examiner, town: &mut Town, neighbour: &str) {
    town.start("mule", &format!("key = 'net/keys/4.key'\ndata = 'net/a'\npeer = ['{neighbour}']"));
    town.start("other", &format!("key = 'net/keys/5.key'\ndata = 'net/b'\npeer = ['{neighbour}']"));
    super::PATIENCE.until(|| api.bare("get /metrics").send().unwrap().text().unwrap().contains("known_cheats 1"));
    let owner = town.run("key address --key net/keys/1.key");
    let open = |api: &mut Examiner, key: &str| api.check(api.request(&format!("put /v1/requests/{key}")), 200);
    assert_eq!(["a", "a", "b"].map(|key| open(api, key)["was_open"] == true), [false, true, false]);
    let id = town.json(&format!("pay {owner} 9 --config mule.toml"))["id"].as_str().unwrap().to_owned();
    super::PATIENCE.until(|| api.get("history?limit=1", 200)["payments"][0]["withheld"] == true);
    assert_eq!(api.post(&format!("history/{id}/claim"), Value::Null, 200)["claimed"], true);
    assert_eq!(api.post(&format!("history/{id}/claim"), Value::Null, 422)["code"], "not-claimable");

    // The payment answers one request, and none that was opened after it came.
    assert_eq!(open(api, "b")["arrivals"][0]["id"], id);
    assert_eq!(open(api, "later")["arrivals"], json!([]));
    for (key, status) in [("later", 409), ("b", 200), ("b", 200), ("a", 409), ("unopened", 409)] {
        api.check(api.request(&format!("put /v1/requests/{key}/answer")).json(&json!({ "id": id })), status);
    }

    // Only the first screen is told of no earlier answer.
    let mut serve = |path: &str, screen: &str, status| {
        api.check(api.request(&format!("put /v1/{path}/served")).json(&json!({ "screen": screen })), status)
    };
    assert_eq!(serve("requests/b", "till", 200), json!({ "advice": "risky", "earlier": null }));
    assert_eq!(serve(&format!("history/{id}"), "history", 200)["earlier"]["advice"], "risky");
    serve("requests/b", "", 422);
}

fn examine_codes(api: &mut Examiner, stall: &Examiner, id: &str) {
    api.get("wallet/code", 200);
    api.get(&format!("history/{}/code", id.replace(".2.", ".9.")), 503);
    // An account's first block is never a payment.
    api.get(&format!("history/{}/code", id.replace(".2.", ".0.")), 422);
    let payment = api.get(&format!("history/{id}/code"), 200);
    assert_eq!(api.post("codes", payment.clone(), 422)["code"], "code-not-yours");
    let scanned = api.check(stall.request("post /v1/codes").json(&payment), 200);
    assert_eq!(api.post("codes", json!({ "frames": scanned["reply"] }), 200), json!({ "kind": "receipt", "id": id }));
}

fn examine_requests(api: &mut Examiner) {
    const ZOOM: usize = 4;
    let code = api.get("request?amount=250", 200);
    let (path, width) = (code["path"].as_str().unwrap(), ZOOM * (code["size"].as_u64().unwrap() as usize + 8));
    let is_dark = |x: usize, y: usize| path.contains(&format!("M{} {}h", x.wrapping_sub(4), y.wrapping_sub(4)));
    let pixels = (0..width * width).map(|at| if is_dark(at % width / ZOOM, at / width / ZOOM) { 0 } else { 255 });
    let scan =
        |api: &Examiner, pixels: Vec<u8>| api.request(&format!("post /v1/request/scan?width={width}")).body(pixels);
    let read = api.check(scan(api, pixels.collect()), 200);
    assert_eq!(api.post("request/read", read, 200)["amount"], 250);
    api.check(scan(api, vec![128; 4 * width]), 422);
    assert_eq!(api.post("qr", json!({ "text": "UR:KESTREL" }), 200)["size"], 21);
    api.post("qr", json!({ "text": "x".repeat(3000) }), 422);
    api.post("request/read", json!({ "text": "https://example.org" }), 422);
}

/// What the router and the guard refuse is a problem too.
fn examine_refusals(api: &Examiner, order: &Value) {
    let pay = || api.request("post /v1/payments").header("Idempotency-Key", "theft").json(order);
    for (request, status) in [
        (pay().header("Origin", "http://evil.example"), 403),
        (pay().header("Origin", "null"), 403),
        (pay().header("Host", "evil.example").header("Origin", "http://evil.example"), 403),
        (api.request("get /nothing"), 404),
        (api.request("delete /v1/status"), 405),
        (api.request("get /v1/history?limit=x"), 400),
        (api.request("put /v1/wallet/limit").body("3"), 415),
        (pay().body(vec![b' '; 17 << 10]), 413),
    ] {
        let response = request.send().unwrap();
        assert_eq!(response.status(), status);
        assert_eq!(response.headers()["content-type"], "application/problem+json");
        api.validate_as("Problem", &response.json().unwrap());
    }
}
