//! Paying from a terminal, and keeping a key.

use std::os::unix::fs::PermissionsExt;
use std::time::Duration;

use super::{PATIENCE, Town};

/// A wallet that has lost its disk listens to its neighbours for 12 s.
const LONGER_THAN_LISTENING: Duration = Duration::from_secs(14);

#[test]
fn a_script_pays_once_and_is_told_what_went_wrong() {
    let mut town = Town::new();
    assert!(town.complaint("balance --data nowhere", "").contains("no node has run in nowhere"));
    town.start_both();
    let stall = town.run("key address --key net/keys/2.key");
    let pay = format!("pay --config payer.toml {stall}");

    let paid = town.json(&format!("{pay} 1250 --idempotency-key rice"));
    assert_eq!(town.json(&format!("{pay} 1250 --idempotency-key rice"))["id"], paid["id"].as_str().unwrap());
    town.run(&format!("pay --config payer.toml kestrel:{stall}?amount=50"));
    assert!(town.complaint(&format!("{pay} 12.50"), "").contains("whole cents"));
    assert!(town.complaint(&format!("{pay}x 1"), "").contains("mistyped"));
    assert_eq!(town.json(&format!("{pay} 9999"))["code"], "too-little");

    assert!(town.run("balance --config payer.toml").contains("37.00"));
    PATIENCE.until(|| town.json("balance --data stall")["provisional"] == 1300);
    assert_eq!(town.json("balance --config payer.toml --data stall")["final"], 0, "a flag beats the file");
    let history = town.json("history --data stall");
    assert_eq!((&history[1]["id"], &history[1]["advice"]), (&paid["id"], &"accept".into()));
    assert_eq!(town.run("history --config payer.toml --last 2").matches(&stall).count(), 2);
    assert!(town.run("status --data stall").contains("ready"));
    assert!(town.run("page --data stall").ends_with(&format!("#token={}", town.read("stall/api-token"))));

    drop(town.nodes.remove(0));
    assert!(town.complaint(&format!("{pay} 1"), "").contains("--idempotency-key"));
}

#[test]
fn note_from_the_command_line_reaches_the_payee_and_a_bad_one_pays_nothing() {
    let mut town = Town::new();
    town.start_both();
    let code = format!("kestrel:{}?amount=50&request=00112233445566ff", town.run("key address --key net/keys/2.key"));
    for words in ["x".repeat(101), "\u{1b}[2J".into()] {
        assert_eq!(town.json(&format!("pay --config payer.toml {code} --note {words}"))["code"], "bad-note");
    }
    assert_eq!(town.json(&format!("pay --data stall {code}"))["code"], "own-code");
    town.run(&format!("pay --config payer.toml {code} --note أرز"));
    PATIENCE.until(|| town.json("history --data stall")[0]["note"]["request"] == "00112233445566ff");
    assert!(town.run("history --data stall").contains("the payer's note: أرز"));
    assert_eq!(town.json("balance --config payer.toml")["balance"], 4950);
}

#[test]
fn a_key_in_any_script_pays_once_and_paying_succeeds_with_no_room_for_its_output() {
    let mut town = Town::new();
    town.start_both();
    let pay = format!("pay --config payer.toml {} 100", town.run("key address --key net/keys/2.key"));
    let with_key = format!("{pay} --idempotency-key أرز");
    let full = std::fs::File::create("/dev/full").unwrap();
    let output = town.command(&format!("{with_key} --json")).stdout(full).output().unwrap();
    assert!(output.status.success(), "{output:?}");
    assert!(String::from_utf8(output.stderr).unwrap().contains(town.json(&with_key)["id"].as_str().unwrap()));

    let output = town.command(&pay).args(["--idempotency-key", "two\nlines"]).output().unwrap();
    assert!(String::from_utf8(output.stderr).unwrap().contains("nothing was paid"));
    assert_eq!(town.json("balance --config payer.toml")["balance"], 4900);
}

#[test]
fn a_voucher_comes_back_through_two_light_wallets() {
    let mut town = Town::new();
    town.run("forge trace.csv wide --keys 1,2,3,4 --certify 2");
    std::fs::remove_dir_all(town.dir.path().join("net")).unwrap();
    std::fs::rename(town.dir.path().join("wide"), town.dir.path().join("net")).unwrap();
    let mut peer = town.start("kiosk", "key = 'net/keys/2.key'\ndata = 'net/all'");
    for phone in ["3", "4"] {
        peer = town
            .start(phone, &format!("key = 'net/keys/{phone}.key'\ndata = '{phone}'\nlight = true\npeer = '{peer}'"));
    }
    let restore = format!("key restore --network net/network.json --peer {peer} --key found.key --wait 90");
    let restored = town.feed(&restore, &town.run("key phrase --key net/keys/1.key"));
    assert!(restored.status.success(), "{restored:?}");
    assert!(String::from_utf8_lossy(&restored.stderr).contains("no certificates"), "{restored:?}");
    assert!(kestrel_node::files::KeyFile::read(&town.dir.path().join("found.key")).unwrap().enrolment.is_some());
}

#[test]
fn a_phrase_restores_a_lost_phone_with_its_voucher_and_it_does_not_fork_or_pay_twice() {
    let mut town = Town::new();
    let (_, stall) = town.start_both();
    let pay = format!("pay {} 100", town.run("key address --key net/keys/2.key"));
    let first = town.json(&format!("{pay} --config payer.toml --idempotency-key rice"))["id"].take();
    PATIENCE.until(|| town.json("balance --data stall")["balance"] == 100);
    drop(town.nodes.remove(0));

    town.write("passphrase", "correct horse\n");
    let restore = format!("key restore --network net/network.json --peer {stall} --passphrase-file passphrase");
    let restored = town.feed(&format!("{restore} --key found.key"), &town.run("key phrase --key net/keys/1.key"));
    assert!(restored.status.success(), "{restored:?}");
    town.start(
        "found",
        &format!("key = 'found.key'\npassphrase-file = 'passphrase'\ndata = 'found'\npeer = '{stall}'"),
    );

    let retry = format!("{pay} --config found.toml --idempotency-key rice");
    PATIENCE.until(|| town.json("status --config found.toml")["caught_up"] == true);
    std::thread::sleep(LONGER_THAN_LISTENING);
    assert_eq!(town.json("status --config found.toml")["waits_for"], "ledger");
    assert_eq!(town.json(&retry)["status"], 503, "a neighbour's word is not enough");
    town.run("overrule --config found.toml --yes");
    PATIENCE.until(|| town.json(&retry)["code"] != "not-ready");
    let refusal = town.json(&retry);
    assert_eq!((&refusal["status"], &refusal["earlier"]), (&409.into(), &first), "{refusal}");
    assert!(town.complaint(&retry, "").contains("--distinct-from"));

    let again =
        format!("{pay} --config found.toml --idempotency-key again --distinct-from {}", first.as_str().unwrap());
    PATIENCE.until(|| town.json(&again)["saved"] == true);
    PATIENCE.until(|| town.json("balance --data stall")["balance"] == 200);
    assert_eq!(town.json("history --data stall")[0]["payer_forked"], false);
    let payer = town.json("history --data stall")[0]["with"].as_str().unwrap().to_owned();
    assert_eq!(town.json(&format!("standing {payer} --data stall"))["forked"], false);
    assert!(town.run("standing --data stall").starts_with("good: "));
}

#[test]
fn a_retry_after_an_old_disk_is_refused_even_if_it_says_that_it_is_distinct() {
    let mut town = Town::new();
    let (_, stall) = town.start_both();
    let pay = format!("pay {} 2000 --config payer.toml", town.run("key address --key net/keys/2.key"));
    let (data, backup) = (town.dir.path().join("net/all"), town.dir.path().join("backup"));
    crate::rig::copy(&data, &backup);
    let mut order = format!("{pay} --idempotency-key first");
    for paid in [2000, 4000] {
        let id = town.json(&order)["id"].take();
        PATIENCE.until(|| town.json("balance --data stall")["balance"] == paid);
        drop(town.nodes.remove(usize::from(paid > 2000)));
        std::fs::remove_dir_all(&data).unwrap();
        crate::rig::copy(&backup, &data);
        town.start("payer", &format!("key = 'net/keys/1.key'\ndata = 'net/all'\npeer = '{stall}'"));
        PATIENCE.until(|| town.json(&order)["code"] != "not-ready");
        assert_eq!(town.json(&order)["earlier"], id, "the second time, too little is left to pay it again");
        order = format!("{pay} --idempotency-key second --distinct-from {}", id.as_str().unwrap());
    }
    assert_eq!(town.json("balance --config payer.toml")["balance"], 1000);
}

#[test]
fn a_key_that_was_never_enrolled_gets_no_link_by_saying_that_it_is_returning() {
    let mut town = Town::new();
    let kiosk = town.start("kiosk", "key = 'net/keys/2.key'\ndata = 'net/all'");
    town.run("key new --key stranger.key");
    let phrase = town.run("key phrase --key stranger.key");
    // Long enough to dial three times. An enrolled key is let in at its second.
    let restore = format!("key restore --network net/network.json --key no.key --peer {kiosk} --wait 10");
    std::thread::scope(|scope| {
        let stranger = scope.spawn(|| town.complaint(&restore, &phrase));
        while !stranger.is_finished() {
            assert_eq!(town.json("status --data net/all")["peers"], 0);
            std::thread::sleep(Duration::from_millis(200));
        }
        assert!(stranger.join().unwrap().contains("no peer that knows"));
    });
}

#[test]
fn a_key_is_private_is_never_overwritten_and_opens_only_with_its_passphrase() {
    let town = Town::new();
    town.write("right", "correct horse\n");
    town.write("wrong", "battery staple\n");
    let address = town.run("key new --key a.key --passphrase-file right");
    assert_eq!(town.dir.path().join("a.key").metadata().unwrap().permissions().mode() & 0o777, 0o600);
    assert!(town.complaint("key new --key a.key", "").contains("never overwritten"));
    assert!(town.complaint("key phrase --key a.key", "").contains("--passphrase-file"));
    assert!(town.complaint("key phrase --key a.key --passphrase-file wrong", "").contains("not the passphrase"));

    let phrase = town.run("key phrase --key a.key --passphrase-file right");
    let restore = "key restore --network net/network.json --key b.key";
    assert!(town.complaint(restore, &format!("zzz{phrase}")).contains("word 1"));
    assert!(town.feed(restore, &phrase).status.success());
    assert_eq!(town.run("key address --key b.key"), address);
}

#[test]
fn settings_are_checked_and_the_shipped_ones_are_sound() {
    let town = Town::new();
    town.write("typo.toml", "daat = 'x'");
    assert!(town.complaint("status --config typo.toml", "").contains("typo.toml: `daat` is not a setting"));
    for (command, settings) in [
        ("node", include_str!("../../../../deploy/kiosk.toml")),
        ("ledger", include_str!("../../../../deploy/ledger.toml")),
        ("notary", include_str!("../../../../deploy/notary.toml")),
    ] {
        town.write("shipped.toml", settings);
        let complaint = town.complaint(&format!("{command} --config shipped.toml"), "");
        assert!(complaint.contains("network.json: No such file"), "{complaint}");
    }
    assert!(town.run("node --help").contains("[default: 127.0.0.1:"));
    assert!(town.run("completions bash").contains("--idempotency-key"));
}

#[test]
fn the_shipped_kiosk_keeps_its_guard_on_another_disk_than_its_data() {
    let settings: toml::Table = include_str!("../../../../deploy/kiosk.toml").parse().unwrap();
    let service = include_str!("../../../../deploy/kestrel-kiosk.service");
    let of_service = |name: &str| service.lines().find_map(|line| line.strip_prefix(name)).unwrap();
    let [guard, data] = ["guard", "data"].map(|name| settings[name].as_str().unwrap());
    let disk = of_service("RequiresMountsFor=");
    assert!(guard.starts_with(disk) && !data.starts_with(disk));
    assert_eq!(of_service("ReadWritePaths="), guard);
}

/// The wallet may begin another wait between the status that she is shown and her answer.
#[test]
fn an_overrule_that_names_another_wait_ends_none() {
    let mut town = Town::new();
    let at = town.start("stall", "key = 'net/keys/2.key'\ndata = 'stall'");
    let http = reqwest::blocking::Client::builder().no_proxy().build().unwrap();
    let waits_for = || town.json("status --data stall")["waits_for"].take();
    PATIENCE.until(|| waits_for() == "ledger");
    let overrule = |wait: &str| {
        let request = http.post(format!("http://{at}/v1/wallet/overrule"));
        let request = request.bearer_auth(town.read("stall/api-token").trim());
        let answer = request.json(&serde_json::json!({ "confirm": true, "wait": wait })).send().unwrap();
        answer.error_for_status().unwrap().json::<serde_json::Value>().unwrap()["overruled"].take()
    };
    for shown in ["income", "neighbours", "own_blocks"] {
        assert!(overrule(shown).is_null(), "she was shown the wait for {shown}");
        assert_eq!(waits_for(), "ledger");
    }
    assert_eq!(overrule("ledger"), "ledger");
}

/// A node that is starting still has its last run's token in its folder.
#[test]
fn page_waits_for_a_token_that_the_node_accepts() {
    let mut town = Town::new();
    town.start("payer", "key = 'net/keys/1.key'\ndata = 'net/all'");
    let token = town.read("net/all/api-token");
    town.write("net/all/api-token", &"0".repeat(token.len()));
    let page = town.command("page --data net/all").stdout(std::process::Stdio::piped()).spawn().unwrap();
    std::thread::sleep(std::time::Duration::from_millis(300));
    town.write("net/all/api-token", &token);
    let link = String::from_utf8(page.wait_with_output().unwrap().stdout).unwrap();
    assert!(link.trim().ends_with(&token), "{link}");
}
