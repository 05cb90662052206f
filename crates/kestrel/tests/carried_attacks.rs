//! One enrolled key tries to keep two full nodes from merging through a light wallet, on real processes.
//!
//! `journal/carried-bundles.md` says what each attack once did. Those that need several keys or minutes of waiting run
//! on virtual time, in `crates/device/tests/merge/carried_attacks.rs`.

use std::sync::mpsc;
use std::time::{Duration, Instant};

use kestrel_adversary::cheat::{Cheat, hello, minute, send};
use kestrel_adversary::cluster::{Cluster, Member, Process, eventually};
use kestrel_lattice::{Address, Domain, Enrolment, Signature};
use kestrel_link::{Event, LinkId, Links};
use kestrel_node::Message;
use kestrel_sync::session;
use kestrel_sync::transfer::{self, BundleId, Manifest, PIECE, Pieces, Sketch};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

/// The full node that holds a payment, the light wallet, and the full node that lacks the payment.
const PACKER: usize = 3;
const WALLET: usize = 4;
const READER: usize = 5;
/// Accounts that no node runs.
const ATTACKER: usize = 10;
const PAYER: usize = 11;

// The messages keep their fields private, so the attacker has types of its own with the same encoding.

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Mark {
    incarnation: u64,
    blocks: u32,
}

#[derive(Serialize, Deserialize)]
struct Request {
    number: u64,
    packer: Address,
    since: Option<Mark>,
    failures: u8,
}

#[derive(Default, Serialize, Deserialize)]
struct AdvertBody {
    serial: u64,
    is_cut_off: bool,
    digest: [u8; 8],
    checkpoint: u64,
    mark: Mark,
    samples: Vec<([u8; 4], u32, u64)>,
    requests: Vec<Request>,
}

#[derive(Serialize, Deserialize)]
struct Advert {
    body: AdvertBody,
    origin: Enrolment,
    signature: Signature,
}

#[derive(Serialize)]
struct Label {
    packer: Address,
    reader: Address,
    request: u64,
    mark: Mark,
}

/// The part of a manifest that its id covers.
#[derive(Default, Serialize)]
struct Description {
    size: u32,
    piece: u32,
    index: [u8; 16],
    sketch: Sketch,
    label: Option<Label>,
}

fn reinterpret<T: DeserializeOwned>(value: &impl Serialize) -> T {
    postcard::from_bytes(&postcard::to_stdvec(value).unwrap()).unwrap()
}

fn half_hash(bytes: &[u8]) -> [u8; 16] {
    *blake3::hash(bytes).as_bytes().first_chunk().unwrap()
}

fn about_bundle(message: transfer::Message) -> Message {
    Message::Session(session::Message::Transfer(message))
}

/// Says that the sender has all of a bundle to give.
fn offer(manifest: Manifest) -> Message {
    let (serves, distance, wants_spare) = (2u8, Some(0u8), false);
    let state = reinterpret(&(serves, distance, wants_spare));
    about_bundle(transfer::Message::Manifest(manifest.into(), state, Pieces::default()))
}

/// An enrolled key that has linked to one node as a light wallet.
struct Attacker {
    member: Member,
    links: Links,
    link: LinkId,
    /// The messages about advertisements and bundles that have come.
    inbox: mpsc::Receiver<session::Message>,
    runtime: tokio::runtime::Runtime,
}

impl Attacker {
    fn dial(cluster: &Cluster, node: &Process) -> Self {
        let member = cluster.member(ATTACKER);
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
        let (links, link, mut events) = runtime.block_on(async {
            let (links, mut events) = Links::start(([127, 0, 0, 1], 0).into(), member.clone()).unwrap();
            links.dial(node.address.clone());
            let Some(Event::Up { link, .. }) = events.recv().await else { panic!("the link never came up") };
            (links, link, events)
        });
        // The link is read all the time, since a node hangs up on a peer whose answers pile up.
        let (arrivals, inbox) = mpsc::channel();
        runtime.spawn(async move {
            while let Some(Event::Message { bytes, .. }) = events.recv().await {
                if let Some(Message::Session(message)) = Message::decode(&bytes) {
                    _ = arrivals.send(message);
                }
            }
        });
        let attacker = Self { member, links, link, inbox, runtime };
        let before = heard(node, "light");
        attacker.send(&hello());
        eventually("the node reads the greeting", || heard(node, "light") > before);
        attacker
    }

    fn send(&self, message: &Message) {
        self.links.send(self.link, kestrel_node::lane(message), message.encode());
    }

    /// Discards messages until `pick` makes something of one.
    #[track_caller]
    fn wait_for<T>(&self, what: &str, pick: impl Fn(session::Message) -> Option<T>) -> T {
        let mut picked = None;
        eventually(what, || {
            picked = self.inbox.try_iter().find_map(&pick);
            picked.is_some()
        });
        picked.unwrap()
    }

    /// Waits for an advertisement with a request to this packer, and returns the request's number.
    #[track_caller]
    fn wait_for_request(&self, packer: Address) -> u64 {
        self.wait_for("the reader makes a request", |message| {
            let session::Message::Advert(advert, _) = message else { return None };
            let requests = reinterpret::<Advert>(&advert).body.requests;
            Some(requests.iter().find(|request| request.packer == packer)?.number)
        })
    }

    /// Sends a message at least so many times, in batches that the link can queue, and waits until all are read.
    fn repeat(&self, node: &Process, message: &Message, times: usize) {
        let size = message.encode().len();
        let batch = (100_000 / size).clamp(50, 1000);
        for _ in 0..times.div_ceil(batch) {
            let due = heard(node, message.purpose()) + (batch * size) as u64;
            (0..batch).for_each(|_| self.send(message));
            eventually("the node reads the flood", || heard(node, message.purpose()) >= due);
        }
    }

    fn advertise(&self, body: AdvertBody) {
        let Member { network, identity } = &self.member;
        let signature = identity.key.sign(Domain::Advert, &network.subject(&postcard::to_stdvec(&body).unwrap()));
        let advert = Advert { body, origin: identity.enrolment.clone().unwrap(), signature };
        let (hops, is_unbroken) = (0u8, true);
        self.send(&Message::Session(session::Message::Advert(reinterpret(&advert), reinterpret(&(hops, is_unbroken)))));
    }

    fn sign(&self, description: Description) -> Manifest {
        let Member { network, identity } = &self.member;
        let id = half_hash(&postcard::to_stdvec(&description).unwrap());
        reinterpret(&(description, &identity.enrolment, identity.key.sign(Domain::Bundle, &network.subject(&id))))
    }
}

impl Drop for Attacker {
    fn drop(&mut self) {
        self.runtime.block_on(self.links.shutdown());
    }
}

fn cluster() -> Cluster {
    Cluster::new(env!("CARGO_BIN_EXE_kestrel").as_ref())
}

fn heard(node: &Process, purpose: &str) -> u64 {
    node.status()["heard_bytes"][purpose].as_u64().unwrap_or(0)
}

fn start_wallet(cluster: &Cluster) -> Process {
    cluster.start_with(WALLET, &[PACKER, READER], "--light")
}

/// Starts the packer with a payment that concerns none of the three devices, so that no query brings it. Returns
/// its digest then.
fn start_packer(cluster: &Cluster) -> (Process, String) {
    let (packer, payer) = (cluster.start(PACKER, &[]), Cheat::new(cluster, PAYER));
    let (_, run) = payer.sign(&payer.head, vec![send(cluster.addresses[PAYER + 1], 1, minute())]);
    let before = digest(&packer);
    payer.give(&packer, [run]);
    eventually("the packer holds the payment", || digest(&packer) != before);
    let with_payment = digest(&packer);
    (packer, with_payment)
}

fn digest(node: &Process) -> String {
    node.status()["digest"].as_str().unwrap().to_owned()
}

/// The attacker advertises a checkpoint that does not exist, and answers the request with a byte a second.
/// A circuit can bring the payment here, so the test of the same name on virtual time drops all circuits.
#[test]
fn trickle_a_bundle_that_never_ends_does_not_keep_the_reader_from_asking_another_packer() {
    const BYTES: u32 = 10_000;
    let cluster = cluster();
    let (reader, _wallet) = (cluster.start(READER, &[]), start_wallet(&cluster));
    let (attacker, packer) = (Attacker::dial(&cluster, &reader), cluster.addresses[ATTACKER]);
    attacker.advertise(AdvertBody { serial: 1, is_cut_off: true, checkpoint: 1_000_000, ..AdvertBody::default() });
    let request = attacker.wait_for_request(packer);

    let index = half_hash(&[0]).repeat(BYTES as usize);
    let label = Some(Label { packer, reader: cluster.addresses[READER], request, mark: Mark::default() });
    let manifest =
        attacker.sign(Description { size: BYTES, piece: 1, index: half_hash(&index), label, ..Description::default() });
    let id = manifest.id();
    attacker.send(&offer(manifest));
    let wanted = |message| match message {
        session::Message::Transfer(transfer::Message::Want(wanted, piece)) if wanted == id => Some(piece),
        _ => None,
    };
    attacker.wait_for("the reader asks for a piece", wanted);
    attacker.send(&about_bundle(transfer::Message::Piece(id, 0, index)));

    let (_packer, with_payment) = start_packer(&cluster);
    let (began, mut sent) = (Instant::now(), 0);
    eventually("the honest packer's payment reaches the reader", || {
        if began.elapsed().as_secs() > u64::from(sent) {
            sent += 1;
            attacker.send(&about_bundle(transfer::Message::Piece(id, sent, vec![0])));
        }
        digest(&reader) == with_payment
    });
}

/// The wallet meets the packer and the reader in turn, as a walker does, so no circuit can bring the payment. The attacker
/// does `first` before the wallet is asked for any bundle, and `later` once the wallet has spoken of the packer's.
fn attack_a_walker(first: impl Fn(&Attacker, &Process), later: impl Fn(&Attacker, &Process, BundleId)) {
    let cluster = cluster();
    let (packer, with_payment) = start_packer(&cluster);
    let wallet = start_wallet(&cluster);
    let attacker = Attacker::dial(&cluster, &wallet);
    attacker.wait_for("the packer advertises", |message| match message {
        session::Message::Advert(advert, _) => Some(advert),
        _ => None,
    });
    first(&attacker, &wallet);
    drop(packer);

    let reader = cluster.start(READER, &[]);
    attacker.wait_for_request(cluster.addresses[PACKER]);
    drop(reader);
    eventually("only the attacker is left", || wallet.status()["peers"] == 1);

    let packer = cluster.start(PACKER, &[]);
    let id = attacker.wait_for("the wallet speaks of the bundle", |message| match message {
        session::Message::Transfer(transfer::Message::State(id, ..)) => Some(id),
        _ => None,
    });
    later(&attacker, &wallet, id);
    // A contact lasts 40 seconds, and this bundle needs far less.
    std::thread::sleep(Duration::from_secs(10));
    drop(packer);

    let reader = cluster.start(READER, &[]);
    eventually("the payment reaches the reader", || digest(&reader) == with_payment);
}

/// The attacker sends the wallet 110,000 manifests that nobody has signed.
#[test]
fn junk_manifests_do_not_use_up_what_a_wallet_gives_to_others() {
    let unsigned = offer(reinterpret(&(Description::default(), None::<Enrolment>, Signature::default())));
    attack_a_walker(|attacker, wallet| attacker.repeat(wallet, &unsigned, 110_000), |_, _, _| {});
}

/// While the wallet holds the bundle, the attacker sends it a message about that bundle so many times.
fn flood_a_walker(message: fn(BundleId) -> transfer::Message, times: usize) {
    attack_a_walker(|_, _| {}, |attacker, wallet, id| attacker.repeat(wallet, &about_bundle(message(id)), times));
}

#[test]
fn junk_pieces_under_an_honest_bundle_s_id_are_charged_to_their_sender() {
    flood_a_walker(|id| transfer::Message::Piece(id, 1, vec![0; PIECE]), 4_000);
}

#[test]
fn junk_requests_for_an_honest_bundle_s_manifest_are_charged_to_their_sender() {
    flood_a_walker(transfer::Message::WantManifest, 110_000);
}
