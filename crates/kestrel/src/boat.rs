//! `kestrel boat`: reads the files on a memory stick into a running node, and writes that node's own.

use std::fs::{self, File, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use kestrel_lattice::Address;
use kestrel_phone::boat::{Error, LARGEST_FILE};
use reqwest::Method;
use serde_json::{Value, json};

use crate::client::api::{Api, code};
use crate::spinner;

const EXTENSION: &str = "kestrel-boat";
/// The refusals that would fail every later crossing, if the file stayed among those that are read.
const UNREADABLE_ANYWHERE: [&str; 4] = ["boat-damaged", "boat-not-a-file", "boat-version", "boat-replaced-key"];
const LONGEST: Duration = Duration::from_secs(6 * 3600);
const PROGRESS_EVERY: Duration = Duration::from_millis(200);

#[derive(clap::Args)]
pub struct Args {
    /// The stick's folder. Other nodes' *.kestrel-boat files in it are read, and this node's earlier file is replaced
    folder: PathBuf,
    /// The node's data folder
    #[arg(long, value_name = "DIR", env = "KESTREL_DATA")]
    data: PathBuf,
    /// Include all that this node lacked when it wrote its last file. By default the agency's node does so for all, and others for none
    #[arg(long = "for", value_name = "ADDRESS")]
    readers: Vec<Address>,
}

pub fn run(Args { folder, data, readers }: &Args) -> Result<()> {
    let api = Api::of(data)?;
    let console = api.get("console").context("boat files are written and read at a kiosk or a gateway")?;
    let own = folder.join(console["address"].as_str().unwrap_or_default()).with_extension(EXTENSION);
    recover_own(&api, &own).with_context(|| format!("cannot check {}", own.display()))?;
    let mut files = files_in(folder).with_context(|| format!("cannot read the folder {}", folder.display()))?;
    files.retain(|path| *path != own);

    // One file may bring the checkpoint that another starts after.
    let (mut postponed, mut refused) = (Vec::new(), 0);
    for path in &files {
        match read(&api, path) {
            Err(error) if code(&error) == Some("boat-gap") => postponed.push(path),
            outcome => refused += report(path, outcome),
        }
    }
    for path in postponed {
        refused += report(path, read(&api, path));
    }
    let (size, lacks_list) =
        write(&api, &own, readers).with_context(|| format!("nothing was written to {}", own.display()))?;
    println!("Wrote {}, of {size} bytes.", own.display());
    ensure!(!lacks_list, "it has the payments, and no households, since this kiosk's books are damaged");
    ensure!(refused == 0, "{refused} of the {} files in {} could not be read whole", files.len(), folder.display());
    Ok(())
}

/// Reads the node's earlier file back, since after a lost or damaged disk it may be the only copy of payments and households.
/// It is renamed unless the node then has all of it. Under its new name it is read like any other, here and in town.
fn recover_own(api: &Api, own: &Path) -> Result<()> {
    if !own.is_file() {
        return Ok(());
    }
    match read(api, own) {
        Ok(news) if news["has_lost_records"] == false => {}
        Err(error) if code(&error).is_some_and(|code| UNREADABLE_ANYWHERE.contains(&code)) => {
            let kept = rename(own, "unreadable")?;
            println!("Moved this node's earlier file to {}, since no node can read it: {error:#}", kept.display());
        }
        _ => {
            let kept = rename(own, EXTENSION)?;
            println!(
                "Kept {}: it may have what this node has lost. Delete it once the agency has read it.",
                kept.display()
            );
        }
    }
    Ok(())
}

fn rename(own: &Path, extension: &str) -> Result<PathBuf> {
    let hash = blake3::Hasher::new().update_reader(File::open(own)?)?.finalize().to_hex();
    let kept = own.with_extension(format!("{}.{extension}", &hash[..16]));
    fs::rename(own, &kept)?;
    Ok(kept)
}

fn files_in(folder: &Path) -> Result<Vec<PathBuf>> {
    let mut paths = fs::read_dir(folder)?.map(|entry| Ok(entry?.path())).collect::<Result<Vec<_>>>()?;
    // A Mac leaves a hidden file with the same extension beside each that it copies.
    let is_hidden = |path: &Path| path.file_name().is_some_and(|name| name.as_encoded_bytes().starts_with(b"."));
    paths.retain(|path| {
        path.extension().is_some_and(|it| it.eq_ignore_ascii_case(EXTENSION)) && path.is_file() && !is_hidden(path)
    });
    paths.sort();
    Ok(paths)
}

fn read(api: &Api, path: &Path) -> Result<Value> {
    ensure!(fs::metadata(path)?.len() <= LARGEST_FILE, Error::TooLarge);
    let request = api.request(Method::POST, "boat/read").timeout(LONGEST).body(File::open(path)?);
    with_progress(api, "reading a file", || api.send(request))
}

/// Says how the reading of a file has ended. Returns 1 if it was refused, or its households were.
fn report(path: &Path, outcome: Result<Value>) -> usize {
    let path = path.display();
    let news = match outcome {
        Ok(news) => news,
        Err(error) => {
            eprintln!("{path}: {error:#}");
            return 1;
        }
    };
    if news["blocks"] == 0 && news["checkpoints"] == 0 {
        println!("{path}: no new payment.");
    } else {
        println!("{path}: {} new blocks, and {} new checkpoints.", news["blocks"], news["checkpoints"]);
    }
    if news["has_notice"] == true {
        println!("  It has brought a new notice from the agency.");
    }
    if news["has_more"] == true {
        println!("  Its writer had more than fits a file. The answer to this node's file has the rest.");
    }
    if let Some(erased @ 1..) = news["erased"].as_u64() {
        println!("  The agency has had {erased} of this kiosk's records erased.");
    }
    if let Some(list) = news["households"].as_object() {
        let [added, doubtful, known, damaged] = ["added", "doubtful", "known", "damaged"].map(|name| &list[name]);
        println!(
            "  Households: {added} new, {doubtful} to decide about, {known} known, {damaged} damaged at the kiosk."
        );
    } else if news["list_left_out"] == true {
        eprintln!(
            "  Its households were left out, since this node has yet to compare its blocks with a peer's. Read it again then."
        );
        return 1;
    } else if news["has_list"] == true {
        println!("  Its list of households is only for the agency, so read it there too.");
    }
    0
}

/// The earlier file stays until this one is whole, and on the stick. Returns its size, and whether it lacks the households.
fn write(api: &Api, path: &Path, readers: &[Address]) -> Result<(u64, bool)> {
    let folder = path.parent().context("a file is in a folder")?;
    let mut draft = tempfile::Builder::new().permissions(Permissions::from_mode(0o644)).tempfile_in(folder)?;
    let order = json!({ "readers": Vec::from_iter(readers.iter().map(Address::to_string)) });
    let request = api.request(Method::POST, "boat/write").timeout(LONGEST).json(&order);
    let mut answer = with_progress(api, "packing this node's file", || api.open(request))?;
    let lacks_list = answer.headers().get("kestrel-list-left-out").is_some_and(|value| value == "true");
    let size = spinner::copy("copying it", &mut answer, &mut draft)?;
    draft.as_file().sync_all()?;
    draft.persist(path)?;
    File::open(folder)?.sync_all()?;
    Ok((size, lacks_list))
}

/// Shows on a terminal how far the node has got, until `call` returns.
fn with_progress<T>(api: &Api, doing: &'static str, call: impl FnOnce() -> Result<T>) -> Result<T> {
    let (running, ended) = mpsc::channel::<()>();
    std::thread::scope(|scope| {
        scope.spawn(move || {
            spinner::measured(doing, |show| {
                while ended.recv_timeout(PROGRESS_EVERY) == Err(RecvTimeoutError::Timeout) {
                    // While the file is on its way to the node, the figure is that of the last task.
                    let percent = api.get("boat").ok().and_then(|status| status["percent"].as_u64());
                    percent.into_iter().filter(|percent| *percent < 100).for_each(|percent| show(percent, 100));
                }
            });
        });
        let _running = running;
        call()
    })
}
