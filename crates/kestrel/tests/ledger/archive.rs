//! Real processes that archive their settled history, with segments of a hundred blocks.

use std::collections::BTreeMap;
use std::fs;
use std::time::Duration;

use super::{PATIENCE, Valley, settled};
use crate::rig::{Node, TRACE_HEADER};

const SMALL: &str = "--segment-blocks 100";
const DAYS: u16 = 5;

/// Each day is a side of its own, where two accounts pay each other. On the side `late`, account 1 forks.
fn valley() -> Valley {
    let mut trace = String::from(TRACE_HEADER);
    trace.extend((1..=2 * DAYS + 2).map(|account| format!("0,all,0,{account},1000,1\n")));
    for day in 1..=DAYS {
        let pair = [day, day + DAYS];
        trace.extend((0..150).map(|n| format!("{n},s{day},{},{},{},1\n", pair[n % 2], pair[1 - n % 2], 1 + n % 7)));
    }
    trace.push_str("9,late,1,12,999,1\n");
    Valley::of(&trace, "1,2,3,4,5,11,12")
}

fn status(node: &Node, key: &str) -> u64 {
    PATIENCE.wait_for(|| node.status())[key].as_u64().unwrap()
}

/// A stopped node's dump, by id.
fn dump(valley: &Valley, data: &str) -> BTreeMap<String, String> {
    let text = valley.output(&format!("dump --data {data}")).unwrap();
    text.lines().skip(1).map(|line| line.split_once(',').unwrap()).map(|(id, rest)| (id.into(), rest.into())).collect()
}

fn files(valley: &Valley, data: &str) -> BTreeMap<String, Vec<u8>> {
    let files = fs::read_dir(valley.path(data)).unwrap().map(Result::unwrap).filter(|it| it.path().is_file());
    files.map(|it| (it.file_name().into_string().unwrap(), fs::read(it.path()).unwrap())).collect()
}

#[test]
fn an_archive_outlasts_kills_and_damage_and_still_answers_judges_and_serves() {
    let valley = valley();
    let line = format!("node {SMALL} --ledger {}:9000", valley.host);
    let keeper = || valley.start(&line, "11", "net/all", 9011);
    let ledger = valley.ledger(SMALL);
    for day in 1..=DAYS {
        // It is killed wherever it has got to, in taking the day's blocks or in compacting those before.
        let (gateway, node) = (valley.gateway(day), keeper());
        PATIENCE.until(|| status(&node, "blocks") > 300 * u64::from(day));
        std::thread::sleep(Duration::from_millis(40 * u64::from(day)));
        drop(node);
        settled(&[&ledger, &gateway, &keeper()]);
    }
    let node = keeper();
    PATIENCE.until(|| status(&node, "archived") > 1000 && status(&ledger, "archived") > 1000);
    drop((node, ledger));

    // It is the only one that can serve a newcomer, who never archives, and so shows what the answers should be.
    let neighbour = |key, data| valley.start(&format!("node --peer {}:9011", valley.host), key, data, 9012);
    let (node, newcomer) = (keeper(), neighbour("12", "newcomer"));
    settled(&[&node, &newcomer]);
    drop(newcomer);
    let due = dump(&valley, "newcomer");
    assert!(due.len() > 1500);
    for id in due.iter().filter(|(_, row)| row.contains(",send,")).map(|(id, _)| id).step_by(20) {
        let payment = node.call(&format!("GET /v1/payments/{id}"), "").unwrap();
        assert!(payment["verdict"] == "applied" && payment["final"] == true, "{payment}");
    }
    drop(node);
    assert_eq!(dump(&valley, "net/all"), due);

    // A rival of one of its oldest blocks turns up.
    let rival = dump(&valley, "net/late")
        .into_iter()
        .find(|(_, row)| row.contains(",send,") && row.contains(",999,"))
        .unwrap()
        .0;
    let (node, late) = (keeper(), neighbour("2", "net/late"));
    for node in [&node, &late] {
        let payment = || node.call(&format!("GET /v1/payments/{rival}"), "");
        PATIENCE.until(|| payment().is_some_and(|it| it["verdict"] == "lost" && it["final"] == true));
    }
    PATIENCE
        .until(|| status(&node, "blocks") == due.len() as u64 + 2 && status(&late, "blocks") == due.len() as u64 + 2);
    drop((node, late));
    let due = dump(&valley, "net/all");

    let archive = valley.path("net/all/000001.archive");
    let mut bytes = fs::read(&archive).unwrap();
    bytes[100..200].fill(0xff);
    fs::write(&archive, &bytes).unwrap();
    let node = keeper();
    assert_eq!((status(&node, "repaired_files"), status(&node, "blocks")), (1, due.len() as u64));
    drop(node);

    fs::write(&archive, vec![0; bytes.len()]).unwrap();
    let node = keeper();
    assert!(status(&node, "dropped_bytes") > 0 && status(&node, "blocks") < 1000);
    assert_eq!(node.status().unwrap()["caught_up"], false);
    assert!(fs::read_to_string(valley.path("9011.log")).unwrap().contains("000001.archive"));
    let late = neighbour("2", "net/late");
    PATIENCE.until(|| status(&node, "blocks") == due.len() as u64 && node.status().unwrap()["caught_up"] == true);
    PATIENCE.until(|| node.status().unwrap()["digest"] == late.status().unwrap()["digest"]);
    drop((node, late));
    assert_eq!(dump(&valley, "net/all"), due);
}

#[test]
fn a_folder_in_an_older_format_is_refused_and_left_as_it_was() {
    let valley = Valley::of(&format!("{TRACE_HEADER}0,all,0,1,1000,1\n"), "1");
    fs::create_dir(valley.path("old")).unwrap();
    for file in include_str!("../../../store/tests/golden/format-2.txt").split("# ").skip(1) {
        let (name, lines) = file.split_once('\n').unwrap();
        fs::write(valley.path("old").join(name), hex::decode(lines.replace('\n', "")).unwrap()).unwrap();
    }
    let before = files(&valley, "old");
    for line in [format!("node {}", valley.flags("1", "old", 9001)), "dump --data old".into()] {
        let error = valley.output(&line).unwrap_err();
        assert!(error.contains("written in format 2") && error.contains("nothing in it was changed"), "{error}");
        assert!(files(&valley, "old") == before);
    }
}
