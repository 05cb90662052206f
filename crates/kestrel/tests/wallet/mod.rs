//! The wallet's commands and its API, against real processes. The page is tested in `browser/`.

mod api;
mod app;
mod commands;
mod light;

use std::io::Write;
use std::process::{Command, Output, Stdio};

use serde_json::Value;

use crate::rig::{Patience, Process, TRACE_HEADER, kestrel, own_host};

const PATIENCE: Patience = Patience { seconds: 90, pause_ms: 100 };

/// A network in which account 1 has 50.00, and the nodes that a test starts in it.
struct Town {
    nodes: Vec<Process>,
    dir: tempfile::TempDir,
}

impl Town {
    fn new() -> Self {
        let town = Self { dir: tempfile::tempdir().unwrap(), nodes: Vec::new() };
        town.write("trace.csv", &format!("{TRACE_HEADER}0,all,0,1,5000,1\n"));
        town.run("forge trace.csv net --keys 1,2 --certify 1,2");
        town
    }

    fn write(&self, name: &str, text: &str) {
        std::fs::write(self.dir.path().join(name), text).unwrap();
    }

    fn read(&self, name: &str) -> String {
        std::fs::read_to_string(self.dir.path().join(name)).unwrap()
    }

    fn command(&self, words: &str) -> Command {
        let mut command = kestrel(self.dir.path(), words);
        command.env_clear();
        command
    }

    fn feed(&self, words: &str, input: &str) -> Output {
        let mut command = self.command(words);
        let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
        _ = child.stdin.take().unwrap().write_all(input.as_bytes());
        child.wait_with_output().unwrap()
    }

    fn run(&self, words: &str) -> String {
        let output = self.feed(words, "");
        assert!(output.status.success(), "`{words}`: {}", String::from_utf8_lossy(&output.stderr));
        String::from_utf8(output.stdout).unwrap().trim().into()
    }

    fn complaint(&self, words: &str, input: &str) -> String {
        let output = self.feed(words, input);
        assert!(!output.status.success(), "`{words}` should fail");
        String::from_utf8(output.stderr).unwrap()
    }

    /// What a command prints with `--json`, whether or not it fails.
    fn json(&self, words: &str) -> Value {
        serde_json::from_slice(&self.feed(&format!("{words} --json"), "").stdout).unwrap()
    }

    /// Starts a node from the file `NAME.toml`, which it writes with these further settings. Returns its address.
    fn start(&mut self, name: &str, settings: &str) -> String {
        let at = format!("{}:{}", own_host(), rand::random_range(20_000..30_000));
        let file = format!("{name}.toml");
        self.write(&file, &format!("network = 'net/network.json'\nlisten = '{at}'\napi = '{at}'\n{settings}"));
        self.nodes.push(Process::start(&mut self.command(&format!("node --config {file}"))));
        PATIENCE.until(|| self.json(&format!("status --config {file}"))["address"].is_string());
        at
    }

    /// Starts `payer` on the forged blocks and `stall` on none, and returns their addresses once the payer may sign.
    /// There is no ledger, so the stall's owner does not wait for one.
    fn start_both(&mut self) -> (String, String) {
        let payer = self.start("payer", "key = 'net/keys/1.key'\ndata = 'net/all'");
        let stall = self.start("stall", &format!("key = 'net/keys/2.key'\ndata = 'stall'\npeer = ['{payer}']"));
        self.run("overrule --data stall --yes");
        PATIENCE.until(|| self.json("status --config payer.toml")["may_sign"] == true);
        (payer, stall)
    }
}
