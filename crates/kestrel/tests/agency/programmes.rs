//! Programmes and mints across retyped names, lost disks, forks and upgrades.

use super::{AGENCY, LEDGER, Machine, PATIENCE, TRACE_HEADER};

/// A forged network in which accounts 1 to 3 have a cent each.
fn forged() -> Machine {
    let machine = Machine::new();
    machine.write("trace.csv", &format!("{TRACE_HEADER}0,all,0,1,1,1\n0,all,0,2,1,1\n0,all,0,3,1,1\n"));
    machine.run("kestrel forge trace.csv net --keys 0,4 --certify 0,4");
    machine
}

fn at_agency(command: &str) -> String {
    format!("kestrel {command} --data net/all")
}

impl Machine {
    fn address(&self, account: usize) -> String {
        self.read("net/accounts.csv").lines().nth(1 + account).unwrap().split_once(',').unwrap().1.to_owned()
    }

    /// Writes a file of accounts, cents and references, and returns the command that pays it.
    fn round(&self, programme: &str, rows: &[(usize, u64, &str)]) -> String {
        let rows =
            rows.iter().map(|(account, cents, reference)| format!("{},{cents},{reference}\n", self.address(*account)));
        self.write("round.csv", &format!("address,cents,reference\n{}", Vec::from_iter(rows).concat()));
        at_agency(&format!("grants round.csv --programme '{programme}' --pay"))
    }

    fn wipe_agency(&mut self) {
        self.kill("net/all");
        self.run("rm -r net/all");
        self.start(AGENCY);
    }

    /// Stops the ledger once all is settled, and returns the grants above a cent that accounts 1 to 3 have had.
    fn final_grants(&mut self) -> [Vec<u64>; 3] {
        PATIENCE.until(|| self.get("net/all", "status")["provisional"] == 0);
        self.kill("net/ledger");
        let dump = self.run("kestrel dump --data net/ledger");
        [1, 2, 3].map(|account| {
            let (address, rows) = (self.address(account), dump.lines().map(|row| Vec::from_iter(row.split(','))));
            let sends = rows.filter(|row| row.get(5) == Some(&address.as_str()) && row[9] == "applied");
            let mut cents: Vec<u64> = sends.map(|row| row[6].parse().unwrap()).filter(|cents| *cents > 1).collect();
            cents.sort();
            cents
        })
    }
}

#[test]
fn a_retyped_name_or_reference_pays_nothing_even_after_a_lost_disk() {
    let mut machine = forged();
    machine.start(LEDGER);
    machine.start(AGENCY);
    machine.run(&at_agency("mint 9000 --name 'Don de décembre'"));
    machine.run(&at_agency("programmes --create 'Aide février'"));
    machine.run(&machine.round("Aide février", &[(1, 50, "00101"), (2, 50, "00102")]));

    let corrected = machine.round("aide février", &[(1, 50, "101"), (2, 50, "102"), (2, 70, "103")]);
    machine.refuses(&corrected, "line 2: held back, since this programme has already paid that account 0.50");
    machine.refuses(&format!("{corrected} --confirm four"), "by their numbers");
    for paid in ["Paid 1 grants", "Paid 0 grants"] {
        assert!(machine.run(&format!("{corrected} --skip-faults --confirm 4")).contains(paid));
    }
    machine.refuses(&machine.round("Aide févier", &[(1, 50, "")]), "looks like the earlier \"Aide février\"");

    for is_wiped in [false, true] {
        if is_wiped {
            machine.wipe_agency();
        }
        machine.refuses(&machine.round("AIDE FEVRIER", &[(1, 50, "00101")]), "looks like");
        machine.refuses(&at_agency("programmes --create 'Aide février.'"), "looks like");
        machine.refuses(&at_agency("mint 9000 --name 'DON DE DECEMBRE'"), "looks like");
        let lists = machine.run(&at_agency("programmes")) + &machine.run(&at_agency("mints"));
        assert!(lists.contains(" 1.70 ") && lists.contains(" 90.00 "), "{lists}");
        assert_eq!([lists.contains("Aide février"), lists.contains("Don de décembre")], [!is_wiped; 2], "{lists}");
    }
    assert!(machine.run(&at_agency("programmes --create 'Aide février'")).contains("Nothing new"));
    assert_eq!(machine.get("net/all", "programmes")["programmes"][0]["name"], "Aide février");

    machine.run(&at_agency("programmes --create 'Aide fevrier' --even-if-similar"));
    let repeat = machine.round("Aide fevrier", &[(1, 50, "")]);
    machine.refuses(&repeat, "line 2: held back, since another programme");
    machine.run(&format!("{repeat} --even-if-repeated"));
    assert_eq!(machine.final_grants(), [vec![50, 50], vec![50, 70], vec![]]);
}

#[test]
fn an_agency_that_is_restored_while_the_ledger_is_away_pays_each_grant_once() {
    let mut machine = forged();
    let kiosk =
        AGENCY.replace("0.key", "4.key").replace("net/all", "kiosk").replace("7702", "7714").replace("7782", "7794");
    machine.run("cp -r net/all kiosk");
    for node in [LEDGER, AGENCY, &kiosk] {
        machine.start(node);
    }
    machine.run(&at_agency("mint 100 --name appeal"));
    PATIENCE.until(|| machine.get("kiosk", "console")["money"]["reserve"] == 100);
    machine.kill("kiosk");
    machine.kill("net/all");
    machine.run("cp -r net/all backup");
    machine.start(AGENCY);
    machine.run(&machine.round("May", &[(1, 50, "001")]));
    PATIENCE.until(|| machine.get("net/all", "status")["provisional"] == 0);
    machine.kill("net/all");

    // Neither the backup nor the kiosk knows of that grant, so all that the agency signs now will lose.
    machine.run("rm -r net/all && mv backup net/all");
    machine.start(&kiosk.replace(" --ledger 127.0.0.1:7701", ""));
    machine.start(&AGENCY.replace("--ledger 127.0.0.1:7701", "--peer 127.0.0.1:7714"));
    machine.run(&at_agency("mint 1000 --name donor"));
    let rounds = [("May", [(1, 50, "1"), (2, 50, "2")]), ("June", [(1, 60, ""), (3, 60, "")])];
    for (programme, rows) in &rounds {
        assert!(machine.run(&machine.round(programme, rows)).contains("Paid 2 grants"));
    }
    machine.kill("kiosk");

    // The agency loses that disk too, and so hears of its losers from the kiosk alone. Nobody runs a command.
    machine.wipe_agency();
    machine.start(&kiosk);
    PATIENCE.until(|| machine.get("net/ledger", "console")["money"]["unclaimed"] == 220);
    for (programme, rows) in &rounds {
        assert!(machine.run(&machine.round(programme, rows)).contains("Paid 0 grants"));
    }
    assert!(machine.run(&at_agency("mint 1000 --name donor")).contains("Nothing new"));
    assert_eq!(machine.get("net/all", "console")["money"]["reserve"], 880);
    assert_eq!(machine.final_grants(), [vec![50, 60], vec![50], vec![60]]);
}

/// `format-7/README.md` has the commands that made the folder.
#[test]
fn nothing_that_a_version_without_names_paid_is_paid_again() {
    let mut machine = Machine::new();
    machine.run(&format!("cp -r '{}/tests/agency/format-7' net", env!("CARGO_MANIFEST_DIR")));
    machine.start(LEDGER);
    machine.start(AGENCY);
    assert!(machine.run(&at_agency("mint 9000 --name 'don de décembre'")).contains("Nothing new"));
    let rest_of_may = [(1, 50, "00101"), (2, 50, "00102"), (3, 50, "00103")];
    assert!(machine.run(&machine.round("may food", &rest_of_may)).contains("Paid 1 grants"));
    assert!(machine.run(&machine.round("Ρύζι", &[(1, 20, "")])).contains("Paid 0 grants"));

    for is_wiped in [false, true] {
        if is_wiped {
            machine.wipe_agency();
            machine.refuses(&machine.round("May food", &rest_of_may), "held back");
        }
        machine.refuses(&at_agency("mint 9000 --name 'DON DE DECEMBRE'"), "--even-if-doubtful");
        machine.refuses(&at_agency("mint 9000 --name 'December gift'"), "--even-if-doubtful");
        machine.refuses(&machine.round("Ρύζι", &[(1, 20, "H1")]), "held back");
        machine.run(&at_agency("programmes --create 'May food' --began-before-upgrade"));
        machine.run(&at_agency("programmes --create 'May food'"));
        machine.refuses(&machine.round("May food", &[(1, 50, "101")]), "held back");
    }
    machine.refuses(&machine.round("June food", &[(1, 60, "")]), "kestrel programmes --create");
    machine.run(&at_agency("programmes --create 'June food'"));
    machine.run(&machine.round("June food", &[(1, 60, "")]));
    assert_eq!(machine.get("net/all", "console")["money"]["issued"], 9003);
    assert_eq!(machine.final_grants(), [vec![20, 50, 60], vec![50], vec![50]]);
}
