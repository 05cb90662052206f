//! The calls of the PIN, and of the office's books, do what their description says.

use serde_json::{Value, json};

use super::Examiner;
use crate::rig::{Process, own_host};
use crate::wallet::{PATIENCE, Town};

impl Examiner {
    fn put(&mut self, path: &str, body: Value, status: u16) -> Value {
        self.check(self.request(&format!("put /v1/{path}")).json(&body), status)
    }

    /// A call that answers with a file.
    fn file(&mut self, line: &str, body: Value) -> Vec<u8> {
        self.send(self.request(line).json(&body), 200).0.bytes().unwrap().into()
    }
}

pub(super) fn examine_the_pin(api: &mut Examiner) {
    assert_eq!(api.put("wallet/pin", json!({ "pin": "2468" }), 200)["set"], true);
    api.post("wallet/unlock", json!({ "pin": "1111" }), 403);
    api.post("wallet/unlock", json!({ "pin": "2468" }), 200);
    api.put("wallet/pin", json!({ "pin": "12", "present": "2468" }), 422);
    api.put("wallet/pin", json!({ "present": "2468" }), 200);
    assert_eq!(api.get("wallet/pin", 200)["set"], false);
}

/// On a network with a ledger, where account 1 has handed money in. Returns the operations that neither node has tried.
pub(super) fn examine_an_office() -> std::collections::BTreeSet<String> {
    let mut town = Town::new();
    std::fs::remove_dir_all(town.dir.path().join("net")).unwrap();
    town.write(
        "trace.csv",
        "time,side,payer,payee,amount,received\n0,all,0,1,9,1\n0,all,1,0,4,1\n0,all,0,2,6,0\n0,far,2,1,1,0\n",
    );
    town.run("forge trace.csv net --keys 0,1,3 --certify 0");
    let ledger = format!("{}:{}", own_host(), rand::random_range(20_000..30_000));
    let files = "--network net/network.json --key net/keys/ledger.key --data net/ledger";
    town.nodes.push(Process::start(&mut town.command(&format!("ledger {files} --listen {ledger} --api {ledger}"))));
    let agency = town.start("agency", &format!("key = 'net/keys/0.key'\ndata = 'net/all'\nledger = ['{ledger}']"));
    let (mut api, stall) =
        (Examiner::new(agency.clone(), town.read("net/all/api-token")), town.run("key address --key net/keys/1.key"));
    PATIENCE.until(|| town.json("status --config agency.toml")["may_sign"] == true);

    let address = town.run("key new --key kiosk.key");
    let terms = json!({ "key": town.run("key public --key kiosk.key"), "name": "One", "quota": 5, "days": 5 });
    let certificate = api.post("kiosks", terms, 200);
    api.put(&format!("kiosks/{address}"), json!({ "name": "Two" }), 200);
    assert_eq!(api.get("kiosks", 200)[0]["kiosk"]["name"], "Two");
    town.run(&format!(
        "key accept {} --network net/network.json --key kiosk.key",
        certificate["certificate"].as_str().unwrap()
    ));
    let mut kiosk =
        Examiner::new(town.start("kiosk", "key = 'kiosk.key'\ndata = 'kiosk'"), town.read("kiosk/api-token"));
    kiosk.put("enrolments/certificate", certificate, 200);
    let applicant = json!({ "key": town.run("key public --key net/keys/1.key"), "household": { "name": "Badr" } });
    kiosk.post("enrolments", applicant, 200);
    assert_eq!(kiosk.get("enrolments", 200)["desk"]["unsent"], 1);
    examine_a_boat_file(&mut kiosk);
    let list = kiosk.file("post /v1/enrolments/list", json!({}));
    assert_eq!(api.check(api.request("post /v1/households").body(list), 200)["added"], 1);
    assert_eq!(api.get("households?find=bad", 200)["found"][0]["address"], stall);
    api.put(&format!("households/{stall}"), json!({ "name": "Badr", "members": 1, "bank": "1" }), 200);
    api.post(&format!("households/{stall}/decision"), json!({ "pay": true }), 200);

    PATIENCE.until(|| api.get("cash-outs", 200)["next"]["cents"] == 4);
    let next = api.get("cash-outs", 200)["next"].take();
    assert_eq!(api.post("cash-outs/check", next.clone(), 200)["stalls"][0]["bank"], "1");
    let number = api.post("cash-outs", next.clone(), 200)["batches"][0]["number"].take();
    api.post("cash-outs", next, 422);
    PATIENCE.until(|| api.get("cash-outs", 200)["batches"][0]["state"] == "ready");
    api.file(&format!("post /v1/cash-outs/{number}/file"), json!({}));
    api.post(&format!("cash-outs/{number}/file"), json!({}), 409);
    api.post(&format!("cash-outs/{number}/paid"), json!({}), 200);

    api.post("mints", json!({ "name": "one", "amount": 70 }), 200);
    assert_eq!(api.get("places?place=", 200)[0]["households"], 1);
    let grants = api.file("get /v1/export/grants.csv?each=5", json!({}));
    api.send(api.request("post /v1/grants?programme=May").body(grants), 200).0.text().unwrap();
    assert_eq!(api.get(&format!("households/{stall}"), 200)["grants"][0]["cents"], 5);
    assert_eq!(api.get("rounds", 200)[0]["rows"], 1);
    api.file("get /v1/rounds/1/report.csv", json!({}));
    api.file("get /v1/export/statement.csv", json!({}));
    api.get("export/statement.csv?from=9&until=5", 422);
    api.file("get /v1/export/balances.csv", json!({}));
    examine_a_recall(&mut api, &mut town, &agency, &stall);
    api.put("books", json!({ "currency": "kes" }), 200);
    let backup = api.send(api.request("get /v1/books/backup"), 200).0.bytes().unwrap().to_vec();
    api.send(api.request("get /v1/books/backup").body(backup.clone()), 200);
    api.check(api.request("get /v1/books/backup").body("no backup"), 422);
    api.check(api.request("post /v1/books/restore").body(backup), 200);
    assert_eq!(api.get("books", 200)["currency"], "KES");

    api.post("enrolments/fetch", json!({}), 200);
    let most = Vec::from_iter(std::iter::repeat_n(&stall, 200));
    assert_eq!(api.post("names", json!({ "addresses": most }), 200)[&stall]["name"], "Badr");
    api.post("erasures", json!({ "accounts": [stall, address] }), 404);
    assert_eq!(api.post("erasures", json!({ "accounts": most }), 422)["code"], "money-left");
    assert_eq!(api.post("erasures", json!({ "accounts": most, "even_if_money_left": true }), 200)["erased"], 1);
    assert_eq!(api.get("erasures", 200)["kiosks"][0]["address"], address);

    examine_periods(&mut api, &town);
    examine_the_staff(&mut api);
    &api.untried & &kiosk.untried
}

/// Account 2 has not collected its grant, and has paid a cent on a side that comes in reach only afterwards.
fn examine_a_recall(api: &mut Examiner, town: &mut Town, agency: &str, heir: &str) {
    api.post("recalls", json!({ "before": 1, "accounts": [], "cents": 0 }), 422);
    let yesterday = &kestrel_agency::spreadsheet::date(u64::from(kestrel_node::api::minute() - 24 * 60) * 60)[..10];
    let notice =
        json!({ "currency": "KES", "time_zone": "UTC", "last_selling_day": yesterday, "last_cash_out_day": yesterday });
    api.put("notice", notice, 200);
    let recall = api.post("recalls/check", json!({ "before": u32::MAX }), 200)["next"].take();
    let account = api.post("recalls", recall, 200)["accounts"][0].take();
    PATIENCE.until(|| api.get("closings", 200)["closings"][0]["forwarded"] == 6);
    let order = json!({ "account": account, "heir": heir, "cents": 5 });
    api.post("returns", order.clone(), 422);
    town.start("far", &format!("key = 'net/keys/3.key'\ndata = 'net/far'\npeer = ['{agency}']"));
    PATIENCE.until(|| {
        let listed = api.request("get /v1/returns").send().unwrap();
        listed.json::<Value>().unwrap()["count"] == 1
    });
    assert_eq!(api.get("returns", 200)["accounts"][0]["balance"], 5);
    assert_eq!(api.post("returns", order, 200)["new"], true);
}

fn examine_periods(api: &mut Examiner, town: &Town) {
    assert_eq!(api.get("export/labels", 200)["programmes"], json!(["May"]));
    api.check(api.request("post /v1/export/range").body("nonsense"), 422);
    let from_the_start = kestrel_agency::range::RangeRequest::default().encode();
    api.send(api.request("post /v1/export/range").body(from_the_start), 200);

    PATIENCE.until(|| town.json("status --config agency.toml")["provisional"] == 0);
    api.post("periods", json!({}), 200);
    PATIENCE.until(|| api.get("periods", 200)["job"]["state"] == "exported");
    let last = api.get("periods", 200)["periods"][0]["last"].take();
    let payments = String::from_utf8(api.file(&format!("get /v1/periods/{last}/payments.csv"), json!({}))).unwrap();
    assert!(payments.lines().any(|row| row.contains("Z,grant,May,") && row.contains(",0.05,0.05,KES,")), "{payments}");
    api.file(&format!("get /v1/periods/{last}/export.tar"), json!({}));
    assert_eq!(api.check(api.request(&format!("delete /v1/periods/{last}")), 200)["periods"][0]["has_files"], false);
    api.get(&format!("periods/{last}/payments.csv"), 404);
}

fn examine_the_staff(api: &mut Examiner) {
    let hash = api.post("staff/password", json!({ "password": "a long password" }), 200)["password_hash"].take();
    let people = ["A", "B"].map(|name| json!({ "name": name, "role": "approver", "password_hash": hash }));
    api.post("staff", json!({ "people": people }), 200);
    api.get("staff", 403);
    api.post("session", json!({ "name": "A", "password": "another password" }), 403);
    let session = api.post("session", json!({ "name": "A", "password": "a long password" }), 200)["session"].take();
    let signed_in = |api: &Examiner, line: &str| api.request(line).header("Kestrel-Session", session.as_str().unwrap());
    let id = api.check(signed_in(api, "post /v1/staff").json(&json!({ "people": people })), 403)["number"].take();
    assert!(!api.check(signed_in(api, "get /v1/staff"), 200).to_string().contains("argon2"));
    api.check(signed_in(api, &format!("get /v1/proposals/{id}")), 422);
    let round = api.check(signed_in(api, "post /v1/grants?programme=June").body("a file"), 403)["number"].take();
    assert_eq!(api.send(signed_in(api, &format!("get /v1/proposals/{round}")), 200).0.text().unwrap(), "a file");
    api.check(signed_in(api, &format!("delete /v1/proposals/{id}")), 200);
    api.send(signed_in(api, "get /v1/export/log.csv"), 200);
    assert_eq!(api.check(signed_in(api, "get /v1/session"), 200)["member"]["name"], "A");
    api.check(signed_in(api, "delete /v1/session"), 200);
    api.check(signed_in(api, "get /v1/staff"), 403);
}

/// The kiosk reads its own file, which changes nothing.
fn examine_a_boat_file(kiosk: &mut Examiner) {
    let file = kiosk.file("post /v1/boat/write", json!({}));
    assert_eq!(kiosk.check(kiosk.request("post /v1/boat/read").body(file), 200)["blocks"], 0);
    assert_eq!(kiosk.check(kiosk.request("post /v1/boat/read").body("x"), 422)["code"], "boat-not-a-file");
    assert_eq!(kiosk.get("boat", 200)["writers"], json!([]));
}
