//! Node certificates from the agency's command to a running node, and a new key's first start.

use std::fs;
use std::net::Ipv4Addr;
use std::path::PathBuf;

use kestrel_lattice::{Network, NodeCertificate};
use kestrel_node::api::minute;
use kestrel_node::files::{self, KeyFile};
use kestrel_phone::enrolment::EnrolmentText;

use crate::rig::{Node, Patience, Process, TRACE_HEADER, kestrel, own_host};

const PATIENCE: Patience = Patience { seconds: 90, pause_ms: 50 };
const DAY: u32 = 24 * 60;
const NETWORK: &str = "--network net/network.json";
const FIRST_START: &str = "first start of a new key";

/// A forged network with keys for accounts 0 to 3, of which only 1 is certified.
struct Site {
    dir: crate::rig::Folder,
    host: Ipv4Addr,
}

impl Site {
    fn new() -> Self {
        let site = Self { dir: crate::rig::Folder::new(), host: own_host() };
        fs::write(site.path("trace.csv"), format!("{TRACE_HEADER}0,all,0,1,5000,1\n")).unwrap();
        site.run("forge trace.csv net --keys 0,1,2,3 --certify 1");
        site
    }

    fn path(&self, name: &str) -> PathBuf {
        self.dir.path().join(name)
    }

    fn run(&self, words: &str) -> String {
        let output = kestrel(self.dir.path(), words).output().unwrap();
        assert!(output.status.success(), "`{words}`: {output:?}");
        String::from_utf8(output.stdout).unwrap()
    }

    fn refuses(&self, words: &str, because: &str) {
        let output = kestrel(self.dir.path(), words).output().unwrap();
        assert!(!output.status.success(), "`{words}` should fail");
        assert!(String::from_utf8_lossy(&output.stderr).contains(because), "`{words}`: {output:?}");
    }

    fn network(&self) -> Network {
        files::read_network(&self.path("net/network.json")).unwrap()
    }

    fn key_file(&self, account: u32) -> KeyFile {
        KeyFile::read(&self.path(&format!("net/keys/{account}.key"))).unwrap()
    }

    /// Puts a certificate into a key file, with none of the checks of `kestrel key accept`.
    fn plant(&self, account: u32, certificate: NodeCertificate) {
        let mut file = self.key_file(account);
        file.node_certificate = Some(certificate);
        file.write(&self.path(&format!("net/keys/{account}.key"))).unwrap();
    }

    fn expired_certificate(&self, account: u32) -> NodeCertificate {
        let (agency, node) = (self.key_file(0).open("").unwrap().key, self.key_file(account).public.address());
        NodeCertificate::sign(&self.network(), &agency, &node, minute() - 1)
    }

    /// Makes `me.key` with `kestrel key new`, and enrols it.
    fn new_key(&self) {
        self.run("key new --key me.key");
        self.enrol();
    }

    fn enrol(&self) {
        let (agency, key) =
            (self.key_file(0).open("").unwrap().key, KeyFile::read(&self.path("me.key")).unwrap().public);
        let voucher = EnrolmentText::Voucher(self.network().enrol(&agency, None, key).into());
        self.run(&format!("key accept {voucher} {NETWORK} --key me.key"));
    }

    fn node_command(&self, port: u16, flags: &str) -> String {
        format!("node {NETWORK} --data {port} --listen {0}:{port} --api {0}:{port} {flags}", self.host)
    }

    /// Starts a node whose data folder is named after its port.
    fn start(&self, port: u16, flags: &str) -> Node {
        let mut command = kestrel(self.dir.path(), &self.node_command(port, flags));
        command.env("KESTREL_LOG", "info").stderr(fs::File::create(self.path(&format!("{port}.log"))).unwrap());
        let (data, address) = (self.path(&port.to_string()), format!("{}:{port}", self.host));
        let node = Node { process: Process::start(&mut command), data, address };
        PATIENCE.until(|| node.status().is_some_and(|status| status["address"].is_string()));
        node
    }

    /// What a node logs when it starts on an empty disk.
    fn log_of_start(&self, flags: &str) -> String {
        let data = self.start(9000, flags).data;
        fs::remove_dir_all(data).unwrap();
        fs::read_to_string(self.path("9000.log")).unwrap()
    }
}

#[test]
fn forge_certifies_only_the_keys_that_it_is_told_to() {
    let site = Site::new();
    let certified = site.key_file(1);
    assert!(certified.node_certificate.unwrap().certifies(&site.network(), &certified.public.address(), minute()));
    assert_eq!(site.key_file(2).node_certificate, None);
    site.refuses("forge trace.csv other --keys 1 --certify 2", "add it to --keys");
}

#[test]
fn a_gateway_warns_until_the_agency_has_certified_it() {
    let site = Site::new();
    let gateway = format!("--key net/keys/2.key --ledger {}:9100", site.host);
    assert!(site.log_of_start(&gateway).contains("kestrel certify-node"));

    let certify = format!("certify-node {} {NETWORK}", site.run("key public --key net/keys/2.key"));
    site.refuses(&format!("{certify} --key net/keys/1.key"), "not the key of this network's agency");
    for (flag, days) in [("", 365), ("--days 45", 45)] {
        let earliest = minute() + days * DAY;
        let accept = format!("key accept {} {NETWORK}", site.run(&format!("{certify} --key net/keys/0.key {flag}")));
        site.refuses(&format!("{accept} --key net/keys/3.key"), "another key");
        site.run(&format!("{accept} --key net/keys/2.key"));
        assert!((earliest..=minute() + days * DAY).contains(&site.key_file(2).node_certificate.unwrap().expires));
    }
    let log = site.log_of_start(&gateway);
    assert!(log.contains("this is a certified node") && !log.contains("kestrel certify-node"), "{log}");
}

#[test]
fn an_expired_certificate_is_not_installed_and_a_node_that_has_one_warns() {
    let site = Site::new();
    let expired = site.expired_certificate(2);
    let text = EnrolmentText::NodeCertificate(expired);
    site.refuses(&format!("key accept {text} {NETWORK} --key net/keys/2.key"), "has expired");
    site.plant(2, expired);
    assert!(site.log_of_start("--key net/keys/2.key").contains("certificate has expired"));
}

#[test]
fn another_keys_certificate_stops_a_full_node_and_is_ignored_by_a_light_wallet() {
    let site = Site::new();
    site.plant(2, site.key_file(1).node_certificate.unwrap());
    site.refuses(&site.node_command(9000, "--key net/keys/2.key"), "did not sign that node certificate");
    for key in [1, 2] {
        assert!(!site.log_of_start(&format!("--light --key net/keys/{key}.key")).contains("certifi"));
    }
}

#[test]
fn a_key_is_new_at_its_first_start_only_whether_that_is_light_or_full() {
    for first in ["--light", ""] {
        let site = Site::new();
        site.new_key();
        let taken = std::net::TcpListener::bind((site.host, 9001)).unwrap();
        site.refuses(&site.node_command(9001, "--key me.key"), "cannot listen");
        drop(taken);
        assert!(site.log_of_start(&format!("--key me.key {first}")).contains(FIRST_START));
        site.enrol();
        assert!(!site.log_of_start("--key me.key --light").contains(FIRST_START));
    }
}

#[test]
fn a_forged_or_restored_key_is_never_new() {
    let site = Site::new();
    assert!(!site.log_of_start("--key net/keys/2.key --light").contains(FIRST_START));

    // The lost key's marker is still there when the key is restored under the same name.
    site.new_key();
    fs::write(site.path("phrase"), site.run("key phrase --key me.key")).unwrap();
    fs::remove_file(site.path("me.key")).unwrap();
    let mut restore = kestrel(site.dir.path(), &format!("key restore {NETWORK} --key me.key"));
    assert!(restore.stdin(fs::File::open(site.path("phrase")).unwrap()).output().unwrap().status.success());
    site.enrol();
    assert!(!site.log_of_start("--key me.key --light").contains(FIRST_START));
}

#[test]
fn with_no_certified_node_in_reach_a_new_light_wallet_may_sign_and_one_with_a_lost_disk_may_not() {
    let site = Site::new();
    site.new_key();
    let may_sign = |node: &Node| node.status().unwrap()["may_sign"] == true;
    let lost_disk = site.start(9001, "--light --key net/keys/2.key");
    let flags = format!("--light --key me.key --peer {}", lost_disk.address);
    for _first_start_and_restart in 0..2 {
        let new = site.start(9002, &flags);
        PATIENCE.until(|| may_sign(&new));
    }
    assert!(!may_sign(&lost_disk));
}
