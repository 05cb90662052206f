//! `kestrel ledger`, `kestrel create-ledger` and `kestrel postings`.

use std::io::{BufWriter, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use kestrel_ledger::{Books, Posting, Sqlite};
use kestrel_node::files;
use kestrel_store::Folder;

use crate::DeviceArgs;

const PAGE: u32 = 50_000;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    device: DeviceArgs,
    /// Keep a second copy of the books in this folder, which should be on another disk
    #[arg(long, value_name = "DIR")]
    mirror: Option<PathBuf>,
}

pub fn run(Args { device, mirror }: Args) -> Result<()> {
    let (network, key) = (files::read_network(&device.network)?, files::read_identity(&device.key)?.key);
    ensure!(key.public() == *network.ledger(), "{} is not the key of this network's ledger", device.key.display());
    // Opening the books may repair them, which must not happen under a process that is using them.
    if device.data.exists() {
        Folder::lock(&device.data).with_context(|| device.data.display().to_string())?;
    }
    let (books, pace) = kestrel_ledger::open(&device.data, mirror.as_deref(), &network)?;
    Ok(kestrel_ledger::run(&device.config(Vec::new()), key, books, pace)?)
}

pub fn create(network: &Path, data: &Path) -> Result<()> {
    Ok(kestrel_ledger::create(data, &files::read_network(network)?)?)
}

pub fn postings(data: &Path) -> Result<()> {
    let mut books = Sqlite::in_folder(data)?;
    let mut out = BufWriter::with_capacity(1 << 16, std::io::stdout().lock());
    writeln!(out, "checkpoint,account,seq,id,change")?;
    let mut printed = 0;
    while let page @ [_, ..] = &books.postings(printed, PAGE)?[..] {
        for Posting { checkpoint, id, change } in page {
            let (account, seq, hash) = (id.account.to_string(), id.seq, id.hash);
            writeln!(out, "{checkpoint},{account},{seq},{account}.{seq}.{hash},{change}")?;
        }
        printed += page.len() as u64;
    }
    Ok(out.flush()?)
}
