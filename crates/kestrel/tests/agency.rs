//! The agency's commands, against real processes. The console's page is tested in `browser/`.

mod programmes;

use std::collections::BTreeMap;
use std::fs;
use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Command, Stdio};

use serde_json::Value;

use crate::rig::{BINARY, Patience, Process, TRACE_HEADER, own_host};

const PATIENCE: Patience = Patience { seconds: 120, pause_ms: 100 };

/// A folder, a loopback address that no other test has, and the processes that were started there.
struct Machine {
    running: BTreeMap<String, Process>,
    dir: tempfile::TempDir,
    host: String,
}

impl Machine {
    fn new() -> Self {
        Self { dir: tempfile::tempdir().unwrap(), host: own_host().to_string(), running: BTreeMap::new() }
    }

    fn shell(&self, line: &str) -> Command {
        let binaries = Path::new(BINARY).parent().unwrap();
        let mut shell = Command::new("/bin/sh");
        shell.arg("-c").arg(format!("PATH='{}':$PATH; {}", binaries.display(), line.replace("127.0.0.1", &self.host)));
        shell.current_dir(&self.dir).stdin(Stdio::null());
        shell
    }

    /// What a line prints, as `Err` if it fails.
    fn attempt(&self, line: &str) -> Result<String, String> {
        let output = self.shell(line).output().unwrap();
        let said = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        if output.status.success() { Ok(said) } else { Err(said) }
    }

    fn run(&self, line: &str) -> String {
        self.attempt(line).unwrap_or_else(|said| panic!("`{line}`: {said}"))
    }

    fn refuses(&self, line: &str, because: &str) {
        let said = self.attempt(line).expect_err(line);
        assert!(said.contains(because), "`{line}`: {said}");
    }

    /// Starts a node, and waits until it answers.
    fn start(&mut self, line: &str) {
        let data = self.start_without_waiting(line);
        PATIENCE.until(|| self.attempt(&format!("kestrel status --data {data}")).is_ok());
    }

    /// Returns the node's data folder, by which it is known.
    fn start_without_waiting<'a>(&mut self, line: &'a str) -> &'a str {
        let data = line.split_whitespace().skip_while(|word| *word != "--data").nth(1).unwrap();
        self.running.insert(data.into(), Process::start(&mut self.shell(&format!("exec {line}"))));
        data
    }

    fn kill(&mut self, data: &str) {
        drop(self.running.remove(data).unwrap());
    }

    fn request(&self, data: &str, method: &str, path: &str) -> reqwest::blocking::RequestBuilder {
        let (address, token) = kestrel_node::files::read_api(&self.dir.path().join(data)).unwrap();
        let http = reqwest::blocking::Client::builder().no_proxy().build().unwrap();
        http.request(method.parse().unwrap(), format!("http://{address}/v1/{path}")).bearer_auth(token)
    }

    fn get(&self, data: &str, path: &str) -> Value {
        self.request(data, "GET", path).send().unwrap().json().unwrap()
    }

    /// The address of account 1 in a forged network.
    fn cheat(&self) -> String {
        self.read("net/accounts.csv").lines().nth(2).unwrap().split_once(',').unwrap().1.into()
    }

    fn close_cheat(&self) {
        let close = format!("kestrel close {} --heir agency --data net/all", self.cheat());
        PATIENCE.until(|| self.run(&close).starts_with("Closed"));
    }

    fn write(&self, name: &str, text: &str) {
        fs::write(self.dir.path().join(name), text).unwrap();
    }

    fn read(&self, name: &str) -> String {
        fs::read_to_string(self.dir.path().join(name)).unwrap()
    }
}

const LEDGER: &str = "kestrel ledger --network net/network.json --key net/keys/ledger.key --data net/ledger \
                      --listen 127.0.0.1:7701 --api 127.0.0.1:7781";
const AGENCY: &str = "kestrel node --network net/network.json --key net/keys/0.key --data net/all \
                      --listen 127.0.0.1:7702 --api 127.0.0.1:7782 --ledger 127.0.0.1:7701";
const COMPENSATE: &str = "kestrel compensate --budget 5000 --data net/all --pay";

#[test]
fn the_operators_guide_works_as_it_is_written() {
    let (install, audit) = include_str!("../../../docs/operators-guide.md").split_once("\n## 2.").unwrap();
    let guide = [install, include_str!("../../../docs/commands.md"), audit].concat().replace("\\\n", "");
    let mut machine = Machine::new();
    for line in guide.split("```sh\n").skip(1).flat_map(|block| block.split("```").next().unwrap().lines()) {
        if let Some(node) = line.strip_suffix(" &") {
            machine.start_without_waiting(node);
        } else if let Some(awaited) = line.strip_prefix("until ") {
            // The guide's own loop, with a limit.
            PATIENCE.until(|| machine.attempt(awaited.strip_suffix("; do sleep 1; done").unwrap()).is_ok());
        } else {
            machine.run(line);
        }
    }
    PATIENCE.until(|| machine.attempt("kestrel status --data phone").is_ok());
    PATIENCE.until(|| machine.get("relief/ledger", "console")["money"]["settled"] == 5000);
    PATIENCE.until(|| machine.get("phone", "wallet")["money"]["final"] == 5000);
    assert!(machine.run("kestrel mint 100000 --name 'First Appeal' --data relief/agency").contains("Nothing new"));
    assert_eq!(machine.get("relief/agency", "console")["money"]["issued"], 100_000);

    machine.refuses("kestrel mint 5 --name 'first appeal' --data relief/agency", "another amount");
    machine.refuses("kestrel mint 5 --name mine --data kiosk", "only the agency");
    machine.refuses("kestrel enrol phone.txt --data relief/ledger", "not a registrar");
    machine.refuses("kestrel enrol phone.txt --data phone", "is a phone's");
    machine.refuses("kestrel certify phone.txt --network relief/network.json --key kiosk.key", "not the key");
    machine.refuses("kestrel key accept certificate.txt --network relief/network.json --key phone.key", "another key");
    machine.refuses("kestrel create-network relief", "not empty");

    // With the ledger gone a kiosk still enrols, and the agency can pay that phone once they are linked again.
    machine.kill("relief/ledger");
    machine.run("kestrel key new --key late.key && kestrel enrol $(kestrel key public --key late.key) --data kiosk");
    machine.run("echo Badr,$(kestrel key address --key late.key),700 >> may.csv");
    let pay = "kestrel grants may.csv --programme 'May food' --data relief/agency --pay";
    machine.refuses(pay, "line 3: that account is not known");
    machine.start(guide.lines().find(|line| line.starts_with("kestrel ledger")).unwrap().trim_end_matches('&'));
    assert_eq!(machine.get("relief/ledger", "console")["gateways"].as_array().unwrap().len(), 2);
    PATIENCE.until(|| machine.attempt(pay).is_ok());
    PATIENCE.until(|| machine.get("relief/ledger", "console")["money"]["unclaimed"] == 700 + 5000);
    assert!(machine.run("kestrel balance --data phone").contains("not due            50.00"));
}

#[test]
fn grants_are_paid_once_whatever_is_killed_or_lost() {
    const ROWS: usize = 12_000;
    let mut machine = Machine::new();
    machine.write(
        "trace.csv",
        &(1..=20).fold(TRACE_HEADER.into(), |rows: String, n| rows + &format!("0,all,0,{n},1,1\n")),
    );
    machine.run("kestrel forge trace.csv net --keys 0 --certify 0");
    let accounts = machine.read("net/accounts.csv");
    let payees: Vec<&str> = accounts.lines().skip(2).map(|row| row.split_once(',').unwrap().1).collect();
    let rows: Vec<String> = (0..ROWS).map(|n| format!("{},{},{n}\n", payees[n % 20], 100 + n)).collect();
    let (file, total) = (format!("address,cents,reference\n{}", rows.concat()), (100..100 + ROWS).sum::<usize>());
    machine.write("all.csv", &file);
    machine.write("faulty.csv", &format!("{file}{}nobody,5,\n", rows[0]));
    machine.start(LEDGER);
    machine.start(AGENCY);

    let pay = "kestrel grants all.csv --programme May --data net/all --pay";
    machine.refuses(pay, &format!("`kestrel mint {total}`"));
    machine.run(&format!("kestrel mint {} --name appeal --data net/all", 2 * total));
    machine.refuses(
        &pay.replace("all.csv", "faulty.csv"),
        "line 12002: a duplicate of line 2\nline 12003: that is not an address",
    );
    assert!(machine.run(pay.trim_end_matches("--pay")).contains("dry run"));
    assert_eq!(machine.get("net/all", "console")["money"]["unclaimed"], 0);

    // First the client goes away after a batch, and then the node is killed after one.
    let begin = |machine: &Machine| {
        let answer = machine.request("net/all", "POST", "grants?programme=May").body(file.clone()).send().unwrap();
        let mut lines = BufReader::new(answer.error_for_status().unwrap()).lines();
        lines.next().unwrap().unwrap();
        lines
    };
    drop(begin(&machine));
    let listening = begin(&machine);
    machine.kill("net/all");
    drop(listening);
    machine.start(AGENCY);
    machine.write("all.csv", &format!("address,cents,reference\n{}", rows.iter().rev().cloned().collect::<String>()));
    machine.run(pay);
    assert!(machine.run(pay).contains("Paid 0 grants"));
    assert_eq!(machine.get("net/ledger", "console")["money"]["unclaimed"], total);

    machine.kill("net/all");
    machine.run("rm -r net/all");
    machine.start(AGENCY);
    assert!(machine.run(pay).contains("Paid 0 grants"));
    let repeated = machine.run(&format!("kestrel mint {} --name appeal --data net/all", 2 * total));
    assert!(repeated.contains("Nothing new") && !repeated.contains("No other device"), "{repeated}");
    assert!(machine.run(&format!("{pay} --skip-faults")).contains("Paid 0 grants"));
    assert_eq!(machine.get("net/all", "console")["money"]["reserve"], total);
    assert_eq!(machine.get("net/all", "console")["money"]["unclaimed"], total);
}

#[test]
fn a_grant_for_a_send_that_has_moved_its_money_is_refused() {
    let mut machine = Machine::new();
    machine.write("trace.csv", &format!("{TRACE_HEADER}0,all,0,1,900,1\n"));
    machine.run("kestrel forge trace.csv net --keys 0 --certify 0");
    let accounts = machine.read("net/accounts.csv");
    let payee = accounts.lines().nth(2).unwrap().split_once(',').unwrap().1;
    machine.start(LEDGER);
    machine.start(AGENCY);
    machine.run("kestrel mint 1000 --name appeal --data net/all");
    let order = serde_json::json!({ "to": payee, "amount": 50 });
    let request = machine.request("net/all", "POST", "payments").header("Idempotency-Key", "rice").json(&order);
    let send: Value = request.send().unwrap().json().unwrap();
    machine.write("grant.csv", &format!("address,cents,reference\n{payee},50,{}\n", send["id"].as_str().unwrap()));
    machine.refuses("kestrel grants grant.csv --programme missing --data net/all --pay", "that send has arrived");
}

#[test]
fn a_double_spend_is_exported_audited_and_made_good_once() {
    let mut machine = Machine::new();
    let sides = "0,all,0,1,900,1\n1,west,1,2,900,1\n1,east,1,3,900,1\n2,east,3,4,600,1\n";
    machine.write("trace.csv", &format!("{TRACE_HEADER}{sides}"));
    machine.run("kestrel forge trace.csv net --keys 0,2,3 --certify 0,2,3");
    machine.start(LEDGER);
    machine.start(AGENCY);
    for (key, side) in [(2, "west"), (3, "east")] {
        let gateway = AGENCY.replace("0.key", &format!("{key}.key")).replace("net/all", &format!("net/{side}"));
        machine.start(&gateway.replace("7702", &format!("771{key}")).replace("7782", &format!("779{key}")));
        PATIENCE.until(|| machine.get(&format!("net/{side}"), "status")["provisional"] == 0);
    }
    PATIENCE.until(|| machine.get("net/ledger", "debtors")["debtors"][0]["lost"] == 900);

    machine.run("kestrel export out --network net/network.json --data net/ledger");
    let audit = "kestrel audit out --network net/network.json";
    let report = machine.run(audit);
    assert!(report.contains("spent twice at block 2; others lost 9.00"), "{report}");
    let download =
        |name| machine.request("net/ledger", "GET", &format!("export/{name}")).send().unwrap().text().unwrap();
    assert_eq!(download("losses.csv"), machine.read("out/losses.csv"));
    for postings in [download("postings.csv"), machine.run("kestrel postings --data net/ledger")] {
        machine.write("out/postings.csv", &postings);
        machine.run(audit);
    }
    for (name, true_part, false_part) in [
        ("out/postings.csv", ",-900", ",-90"),
        ("out/losses.csv", ",600,", ",6000,"),
        ("out/losses.csv", ",900,", ",9000,"),
    ] {
        let honest = machine.read(name);
        machine.write(name, &honest.replace(true_part, false_part));
        machine.refuses(audit, "FAILED");
        machine.write(name, &honest);
    }

    machine.run("kestrel mint 5000 --name losses --data net/all");
    machine
        .refuses("kestrel grants out/losses.csv --programme losses --data net/all --pay", "cannot be paid as grants");
    PATIENCE.until(|| machine.get("net/all", "debtors")["debtors"][0]["lost"] == 900);
    assert!(machine.run(COMPENSATE).contains("Made 0 payments"));
    machine.close_cheat();
    machine.refuses("kestrel compensate --data net/all --pay", "--budget 900");
    assert!(machine.run(COMPENSATE).contains("Made 1 payments") && machine.run(COMPENSATE).contains("Made 0 payments"));
    assert_eq!(machine.get("net/all", "console")["money"]["reserve"], 4100);

    // Account 3 passes on what it owes, and the console no longer calls anything lost.
    let case = format!("double-spends/{}/2", machine.cheat());
    PATIENCE.until(|| machine.get("net/ledger", &case)["flows"][1]["repaid"] == 600);
    assert_eq!(machine.get("net/ledger", "double-spends")["lost"], 0);
    machine.run("rm -r out && kestrel export out --network net/network.json --data net/ledger");
    assert!(machine.run(audit).contains("and paid 9.00 for it: 0.00 above the cap"));
}

#[test]
fn a_cap_holds_over_all_runs_and_a_lost_disk_and_only_an_approval_pays_more() {
    let mut machine = Machine::new();
    // Account 1 pays its 9.00 to 2, to 3 and to 4. The ledger hears of each in turn.
    machine.write(
        "trace.csv",
        &format!("{TRACE_HEADER}0,all,0,1,900,1\n1,s2,1,2,900,1\n1,s3,1,3,900,1\n1,s4,1,4,900,1\n"),
    );
    machine.run("kestrel forge trace.csv net --keys 0,1,2,3,4 --certify 0,1,2,3,4");
    machine.start(LEDGER);
    machine.start(AGENCY);
    machine.run("kestrel mint 5000 --name losses --data net/all");
    let hear = |machine: &mut Machine, key: u64| {
        let gateway = AGENCY.replace("0.key", &format!("{key}.key")).replace("net/all", &format!("net/s{key}"));
        machine.start(&gateway.replace("7702", &format!("771{key}")).replace("7782", &format!("779{key}")));
        PATIENCE.until(|| machine.get(&format!("net/s{key}"), "status")["provisional"] == 0);
    };
    let await_debt =
        |machine: &Machine| PATIENCE.until(|| machine.get("net/all", "debtors")["debtors"][0]["lost"] == 900);
    hear(&mut machine, 2);
    hear(&mut machine, 3);
    await_debt(&machine);
    machine.close_cheat();
    assert!(machine.run(COMPENSATE).contains("Made 1 payments"));
    PATIENCE.until(|| machine.get("net/all", "debtors")["count"] == 0);
    hear(&mut machine, 4);
    for is_disk_lost in [false, true] {
        if is_disk_lost {
            machine.kill("net/all");
            machine.run("rm -r net/all");
            machine.start(AGENCY);
        }
        await_debt(&machine);
        let said = machine.run(COMPENSATE);
        assert!(said.contains("9.00 more is above the caps") && said.contains("Made 0 payments"), "{said}");
    }
    machine.refuses("kestrel mint 5500 --name losses --data net/all", "another amount");
    assert_eq!(machine.get("net/all", "console")["money"]["reserve"], 4100);

    let case = machine.get("net/all", &format!("double-spends/{}/2", machine.cheat()));
    let [winner, first, second] = [0, 1, 2].map(|index| case["branches"][index]["id"].as_str().unwrap());
    machine.refuses(&format!("{COMPENSATE} --approve {winner}"), "not known here as a rejected payment");
    let approve = format!("{COMPENSATE} --approve {first} --approve {second}");
    machine.refuses(&approve.replace("--budget 5000", "--budget 1799"), "--budget 1800");
    assert!(machine.run(&approve).contains("Made 1 payments"), "account 3 has had all that it lost");
    assert!(machine.run(&approve).contains("Made 0 payments"));
    machine.refuses(&COMPENSATE.replace("net/all", "net/ledger"), "only the agency");
    assert_eq!(machine.get("net/all", "console")["money"]["reserve"], 3200);
    machine.run("kestrel export out --network net/network.json --data net/all");
    assert!(machine.run("kestrel audit out --network net/network.json").contains("9.00 above the cap"));
}

#[test]
fn programmes_with_different_dates_each_pay() {
    let mut machine = Machine::new();
    machine.write("trace.csv", &format!("{TRACE_HEADER}0,all,0,1,900,1\n"));
    machine.run("kestrel forge trace.csv net --keys 0,1 --certify 0");
    machine.run("printf 'address,cents\\n%s,5\\n' $(kestrel key address --key net/keys/1.key) > food.csv");
    machine.start(LEDGER);
    machine.start(AGENCY);
    machine.run("kestrel mint 5000 --name appeal --data net/all");
    for (programme, rows) in
        [("Food 1 11", 1), ("Food 11 1", 1), ("food1  11", 0), ("Große Flut", 1), ("GROSSE FLUT", 0)]
    {
        let flags = "--data net/all --even-if-repeated --pay";
        let said = machine.run(&format!("kestrel grants food.csv --programme '{programme}' {flags}"));
        assert!(said.contains(&format!("Paid {rows} grants")), "{programme}: {said}");
    }
}

#[test]
fn a_mint_that_lost_is_made_again_once() {
    let mut machine = Machine::new();
    // On the other side the agency has signed something else in the place of the mint, and that is anchored first.
    machine.write("trace.csv", &format!("{TRACE_HEADER}0,all,0,1,900,1\n1,other,0,1,5,1\n"));
    machine.run("kestrel forge trace.csv net --keys 0,1,2 --certify 0,1,2 && cp -r net/all kiosk");
    let node = |key: u64, data: &str| {
        let line = AGENCY.replace("0.key", &format!("{key}.key")).replace("net/all", data);
        line.replace("7702", &format!("771{key}")).replace("7782", &format!("779{key}"))
    };
    machine.start(&node(2, "kiosk").replace(" --ledger 127.0.0.1:7701", ""));
    machine.start(&AGENCY.replace("--ledger 127.0.0.1:7701", "--peer 127.0.0.1:7712"));
    let mint = "kestrel mint 5000 --name appeal --data net/all";
    machine.run(mint);
    machine.kill("kiosk");
    machine.kill("net/all");

    machine.start(LEDGER);
    machine.start(&node(1, "net/other"));
    PATIENCE.until(|| machine.get("net/other", "status")["provisional"] == 0);
    machine.start(AGENCY);
    PATIENCE.until(|| machine.get("net/all", "status")["provisional"] == 0);
    PATIENCE.until(|| machine.get("net/ledger", "console")["money"]["reserve"] == 5000);
    assert!(machine.run(mint).contains("Nothing new"));
    assert_eq!(machine.get("net/all", "console")["money"]["reserve"], 5000);
}

#[test]
fn grants_are_not_paid_from_provisional_money() {
    let mut machine = Machine::new();
    machine.write("trace.csv", &format!("{TRACE_HEADER}0,all,0,1,900,1\n1,all,1,0,900,1\n"));
    machine.run("kestrel forge trace.csv net --keys 0,1 --certify 0,1 && cp -r net/all kiosk");
    machine.run("printf 'address,cents\\n%s,500\\n' $(kestrel key address --key net/keys/1.key) > food.csv");
    let kiosk = AGENCY.replace("0.key", "1.key").replace("net/all", "kiosk").replace(" --ledger 127.0.0.1:7701", "");
    machine.start(&kiosk.replace("7702", "7711").replace("7782", "7791"));
    machine.start(&format!("{AGENCY} --peer 127.0.0.1:7711"));
    let pay = "kestrel grants food.csv --programme May --data net/all --pay";
    machine.refuses(pay, "`kestrel mint 500`");
    let direct = machine.request("net/all", "POST", "grants?programme=May").body(machine.read("food.csv"));
    assert_eq!(direct.send().unwrap().status(), 422);
    assert_eq!(machine.get("net/all", "console")["money"]["reserve"], 900);

    machine.start(LEDGER);
    PATIENCE.until(|| machine.get("net/all", "status")["provisional"] == 0);
    // That money is final now, and so it is owed to the stall that handed it in.
    machine.run("kestrel mint 500 --name appeal --data net/all");
    assert!(machine.run(pay).contains("Paid 1 grants"));
}

#[test]
fn a_new_key_never_takes_the_place_of_another() {
    let machine = Machine::new();
    let address = |file: &str| machine.run(&format!("kestrel key address --key {file}"));
    for round in 0..10 {
        let file = format!("{round}.key");
        let make = || machine.shell(&format!("kestrel key new --key {file}")).output().unwrap();
        let outputs =
            std::thread::scope(|scope| [(); 4].map(|()| scope.spawn(make)).map(|maker| maker.join().unwrap()));
        let printed = Vec::from_iter(outputs.into_iter().map(|output| String::from_utf8(output.stdout).unwrap()));
        assert_eq!(printed.concat(), address(&file), "exactly one command makes the file");
    }
    machine.run("kestrel key new --key me.draft && kestrel key new --key me.key.unused");
    let before = ["me.draft", "me.key.unused"].map(address);
    machine.run("kestrel key new --key me.key && kestrel create-network relief");
    machine.run(
        "kestrel certify $(kestrel key public --key me.key) --network relief/network.json --key relief/agency.key > c",
    );
    machine.run("kestrel key accept c --network relief/network.json --key me.key");
    assert_eq!(["me.draft", "me.key.unused"].map(address), before);
}

#[test]
fn answers_that_are_accepted_at_once_and_through_a_link_all_reach_the_key_file() {
    let machine = Machine::new();
    machine.run("kestrel create-network relief && mkdir card");
    for round in 0..5 {
        machine.run(&format!("kestrel key new --key card/{round}.key && ln -s card/{round}.key {round}.key"));
        let network = "--network relief/network.json";
        for command in ["certify", "certify-node"] {
            let public = format!("$(kestrel key public --key {round}.key)");
            machine.run(&format!("kestrel {command} {public} {network} --key relief/agency.key > {command}.txt"));
        }
        let accept = |answer| format!("kestrel key accept {answer}.txt {network} --key {round}.key");
        machine.run(&format!("{} & {} && wait $!", accept("certify"), accept("certify-node")));
        assert!(machine.dir.path().join(format!("{round}.key")).is_symlink());
        let file = kestrel_node::files::KeyFile::read(&machine.dir.path().join(format!("card/{round}.key"))).unwrap();
        assert!(file.enrolment.is_some() && file.node_certificate.is_some());
    }
}

/// It used to say "no payments yet".
#[test]
fn history_refuses_to_list_no_payments() {
    Machine::new().refuses("kestrel history --last 0 --data phone", "--last");
}

fn machine_with_a_ledger() -> Machine {
    let mut machine = Machine::new();
    machine.write("trace.csv", &format!("{TRACE_HEADER}0,all,0,1,900,1\n"));
    machine.run("kestrel forge trace.csv net --keys 0 --certify 0");
    machine.start(&format!("{LEDGER} --mirror mirror"));
    machine
}

#[test]
fn nothing_is_backed_up_or_restored_into_the_mirror_of_a_running_ledger() {
    let machine = machine_with_a_ledger();
    machine.run("kestrel backup copy --data net/ledger");
    machine.refuses("kestrel backup mirror --data net/ledger", "mirror: ");
    machine.refuses("kestrel restore copy --data mirror --no-new-gateways", "mirror: ");
}

#[test]
fn a_new_ledger_whose_database_cannot_be_made_can_be_tried_again() {
    let mut machine = machine_with_a_ledger();
    PATIENCE.until(|| machine.attempt("kestrel export out --network net/network.json --data net/ledger").is_ok());
    machine.kill("net/ledger");
    let replace = "kestrel replace-ledger new --side net/ledger --network net/network.json --key net/keys/0.key";
    assert!(machine.attempt(&format!("{replace} --database postgres://nobody@127.0.0.1:1/none")).is_err());
    machine.run(replace);
}

#[test]
fn an_audit_passes_though_nobody_reads_its_output() {
    let machine = machine_with_a_ledger();
    PATIENCE.until(|| machine.attempt("kestrel export out --network net/network.json --data net/ledger").is_ok());
    let (reader, writer) = std::io::pipe().unwrap();
    drop(reader);
    assert!(machine.shell("kestrel audit out --network net/network.json").stdout(writer).status().unwrap().success());
}
