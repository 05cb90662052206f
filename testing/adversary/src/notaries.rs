//! Four real notaries for each network in which a test starts a ledger.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::Mutex;

use crate::cluster::own_host;

/// Where `kestrel ledger` looks for the roster, beside the network's file.
const ROSTER: &str = "notaries.json";
/// Runs its arguments until its input is closed, as it is when the test's process ends.
const UNTIL_INPUT_ENDS: &str = r#""$0" "$@" & read -r line; kill -KILL $!; wait"#;

/// By the folder of the network's file.
static RUNNING: Mutex<BTreeMap<PathBuf, Vec<Notary>>> = Mutex::new(BTreeMap::new());

struct Notary {
    command: Command,
    data: PathBuf,
    process: Child,
}

/// If these arguments start a ledger whose network has no roster, appoints four notaries and starts them.
pub fn provide(binary: &Path, folder: &Path, arguments: &[&str]) {
    let mut before_flags = arguments.iter().take_while(|word| !word.starts_with("--"));
    if !before_flags.any(|word| *word == "ledger") || arguments.contains(&"--notaries") {
        return;
    }
    if let Some(flag) = arguments.windows(2).find(|pair| pair[0] == "--network") {
        appoint(binary, folder.join(flag[1]).parent().unwrap());
    }
}

/// Appoints and starts four notaries for the network in this folder, unless it has a roster.
pub fn appoint(binary: &Path, net: &Path) {
    if net.join(ROSTER).exists() {
        return;
    }
    let run = |line: String| {
        let output = Command::new(binary).current_dir(net).args(line.split_whitespace()).output().unwrap();
        assert!(output.status.success(), "`{line}` failed: {output:?}");
        String::from_utf8(output.stdout).unwrap()
    };
    let (host, mut members, mut notaries) = (own_host(), String::new(), Vec::new());
    for number in 1..=4 {
        let (name, listen) = (format!("notary{number}"), format!("{host}:{}", 9200 + number));
        members += &format!(" {}@{listen}", run(format!("key new --key {name}.key")).trim());
        let line = format!("notary --network network.json --key {name}.key --data {name} --listen {listen}");
        let mut command = Command::new("sh");
        command.current_dir(net).args(["-c", UNTIL_INPUT_ENDS]).arg(binary).args(line.split_whitespace());
        let log = fs::File::create(net.join(format!("{name}.log"))).unwrap();
        let process = command.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(log).spawn().unwrap();
        notaries.push(Notary { command, data: net.join(name), process });
    }
    let agency = if net.join("agency.key").exists() { "agency.key" } else { "keys/0.key" };
    run(format!("appoint-notaries {ROSTER} {members} --network network.json --key {agency}"));
    RUNNING.lock().unwrap().insert(net.canonicalize().unwrap(), notaries);
}

/// Restarts all notaries of the network in this folder on empty disks. Nothing less lets a ledger forget a checkpoint.
pub fn lose_disks(net: &Path) {
    for notary in RUNNING.lock().unwrap().get_mut(&net.canonicalize().unwrap()).unwrap() {
        // This closes its input first.
        notary.process.wait().unwrap();
        _ = fs::remove_dir_all(&notary.data);
        notary.process = notary.command.spawn().unwrap();
    }
}
