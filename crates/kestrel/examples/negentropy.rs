//! A peer to measure against: the `negentropy` crate finds the difference, and blocks cross whole, each with its own
//! signature. It has Kestrel's store, rule and links, so only the way of agreeing differs.
//!
//!     cargo build --release --bins --example negentropy
//!     bench/merge.py target/release/examples/negentropy TRACE.csv
//!
//! It has just enough of the contract for that, with one link. Other commands go to the `kestrel` beside its folder.

use std::collections::{HashMap, VecDeque};
use std::net::SocketAddr;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::sync::{Arc, Mutex};

use anyhow::{Context, Result, ensure};
use clap::Parser;
use kestrel_lattice::{Batch, Block, Domain, Lattice, LocalBody, Ref, Signature, Signed, StoredProof};
use kestrel_link::{Event, Gate, Lane, LinkId, Links};
use kestrel_store::{Folder, Log, MappedFile};
use negentropy::{Id, Negentropy, NegentropyStorageVector};
use serde::{Deserialize, Serialize};

const FRAME: u64 = 1 << 20;
const BLOCKS_A_MESSAGE: usize = 96;
const MESSAGES_IN_FLIGHT: usize = 6;

type Blocks = Lattice<Log<MappedFile>>;

#[derive(Parser)]
struct Args {
    #[arg(long)]
    network: PathBuf,
    #[arg(long)]
    key: PathBuf,
    #[arg(long)]
    data: PathBuf,
    #[arg(long)]
    listen: SocketAddr,
    #[arg(long)]
    api: SocketAddr,
    #[arg(long)]
    peer: Option<String>,
}

/// Each end asks for itself and then pushes what the other lacks, which loads both directions alike.
#[derive(Serialize, Deserialize)]
enum Message {
    Question(Vec<u8>),
    Answer(Vec<u8>),
    Blocks(Vec<(Block, Signature)>),
    More,
}

struct Anybody;

impl Gate for Anybody {
    type Peer = ();

    fn prove(&self, link_key: &[u8; 32]) -> Vec<u8> {
        link_key.to_vec()
    }

    fn check(&self, _: &[u8; 32], _: &[u8]) -> Option<()> {
        Some(())
    }

    fn versions(&self) -> kestrel_link::Versions {
        kestrel_link::Versions::only(1)
    }
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    if std::env::args().nth(1).as_deref() != Some("node") {
        let kestrel = std::env::current_exe()?.with_file_name("../kestrel");
        return Err(std::process::Command::new(kestrel).args(std::env::args().skip(1)).exec().into());
    }
    let args = Args::parse_from(std::env::args().skip(1));
    let (network, mut folder) = (kestrel_node::files::read_network(&args.network)?, Folder::lock(&args.data)?);
    let mut lattice = Lattice::new(network.clone(), Log::open(&mut folder, &network)?);
    let (mut storage, mut places) = (NegentropyStorageVector::new(), HashMap::new());
    for at in (0..lattice.len()).map(Ref) {
        let id = Id::from_byte_array(lattice.record(at).hash.0);
        storage.insert(minute(&lattice, at).into(), id)?;
        places.insert(id, at);
    }
    storage.seal()?;

    let status = Arc::new(Mutex::new(describe(&lattice)));
    std::fs::write(args.data.join("api-token"), "none")?;
    let shown = status.clone();
    let api = axum::Router::new().fallback(async move || shown.lock().expect("no panic is survived").clone());
    tokio::spawn(axum::serve(tokio::net::TcpListener::bind(args.api).await?, api).into_future());

    let (links, mut events) = Links::start(args.listen, Anybody)?;
    args.peer.into_iter().for_each(|peer| _ = links.dial(peer));
    let send = |link: LinkId, message: Message| -> Result<()> {
        let lane = if let Message::Blocks(_) = message { Lane::Bulk } else { Lane::News };
        links.send(link, lane, postcard::to_stdvec(&message)?);
        Ok(())
    };
    let (mut asker, mut answerer) = (Negentropy::borrowed(&storage, FRAME)?, Negentropy::borrowed(&storage, FRAME)?);
    let (mut only_ours, mut unsent) = (Vec::new(), VecDeque::new());
    while let Some(event) = events.recv().await {
        let (link, message) = match event {
            Event::Up { link, .. } => {
                send(link, Message::Question(asker.initiate()?))?;
                continue;
            }
            Event::Message { link, bytes } => (link, postcard::from_bytes(&bytes)?),
            Event::Down { .. } | Event::Incompatible { .. } => continue,
        };
        let mut room = 0;
        match message {
            Message::Question(question) => send(link, Message::Answer(answerer.reconcile(&question)?))?,
            Message::Answer(answer) => match asker.reconcile_with_ids(&answer, &mut only_ours, &mut Vec::new())? {
                Some(question) => send(link, Message::Question(question))?,
                None => {
                    unsent = only_ours.iter().map(|id| places[id]).collect();
                    unsent.make_contiguous().sort_unstable();
                    room = MESSAGES_IN_FLIGHT;
                }
            },
            Message::Blocks(blocks) => {
                send(link, Message::More)?;
                admit(&mut lattice, &blocks)?;
                *status.lock().expect("no panic is survived") = describe(&lattice);
            }
            Message::More => room = 1,
        }
        for _ in 0..room.min(unsent.len().div_ceil(BLOCKS_A_MESSAGE)) {
            let signed = |at| Some((lattice.block(at), lattice.signed(at)?.signature));
            let blocks = unsent.drain(..unsent.len().min(BLOCKS_A_MESSAGE)).map(signed).collect::<Option<_>>();
            send(link, Message::Blocks(blocks.context("a forged trace signs every new block")?))?;
        }
    }
    Ok(())
}

/// Negentropy does best when the differences are together in time, so a receive takes its send's.
fn minute(lattice: &Blocks, at: Ref) -> u32 {
    let record = lattice.record(at);
    match lattice.source(at, &record).map_or(record, |send| lattice.record(send)).body {
        LocalBody::Send { minute, .. } => minute,
        _ => 0,
    }
}

fn admit(lattice: &mut Blocks, blocks: &[(Block, Signature)]) -> Result<()> {
    let mut batch = Batch::default();
    for (block, signature) in blocks {
        let enrolment = lattice.account(&block.account).and_then(|account| lattice.enrolment(account));
        batch.add(&enrolment.context("not enrolled")?.key, Domain::Block, &lattice.network().id(block).hash, signature);
    }
    ensure!(batch.holds(), "a bad signature");
    for (block, signature) in blocks {
        let proof = StoredProof::Signed(Signed { signature: *signature, bls: None });
        lattice.insert(&lattice.network().id(block), block, Some(&proof));
    }
    lattice.update();
    Ok(lattice.store_mut().commit()?)
}

fn describe(lattice: &Blocks) -> String {
    serde_json::json!({ "blocks": lattice.len(), "digest": lattice.digest().to_string() }).to_string()
}
