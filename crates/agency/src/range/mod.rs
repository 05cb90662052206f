//! Exporting and auditing a range of checkpoints, in time that grows with the range and memory that grows with the accounts.
//!
//! A range opens with the settled state that the one before it closed with. An audit gives that state's hash, and the audit of
//! the next range requires it. So consecutive audits check all that one audit from the first checkpoint would.
//! Debts depend on blocks that no checkpoint anchors, so only a whole export lists them.
//!
//! | Module | Is |
//! |---|---|
//! | `evidence` | what a node writes |
//! | `state` | what is carried from one range to the next |
//! | `replay` | the rule on that state |

mod evidence;
mod replay;
mod state;

use std::collections::BTreeMap;
use std::io::{self, Read, Write};
use std::path::Path;

use evidence::{MAGIC, Piece};
pub use evidence::{NoRange, RangeEvidence, RangeRequest};
use kestrel_lattice::{Chain, Checkpoint, Hash, Network};
use state::SettledState;

use crate::audit::files::{self, EVIDENCE, Progress};
use crate::audit::{Failure, Finding, TableCheck, TableWriter, Tables};
use crate::evidence::{read_magic, read_piece};
use crate::{Labels, Money};

/// The state before the range.
pub const OPENING: &str = "opening.bin";
/// The state after it, which is all that the next export needs.
pub const CLOSING: &str = "closing.bin";

/// The figures of a range that has passed.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct RangeSummary {
    /// The number of its first checkpoint.
    pub first: u64,
    /// The number and hash of its last.
    pub last: (u64, Hash),
    /// How many blocks it has.
    pub postings: usize,
    /// The hash of the state that it closes with.
    pub closing: Hash,
    /// Where the money is then.
    pub money: Money,
    /// The cents that retirements have moved by then beyond what was handed in. Only a new ledger key can excuse any.
    pub voided: u64,
}

/// Whether a folder has the export of a range, and not a whole one.
pub fn is_range(dir: &Path) -> bool {
    files::open(dir, EVIDENCE).is_ok_and(|mut file| read_magic(&mut file, MAGIC))
}

/// What to ask a node for, if the range is to follow the one in `previous`.
pub fn request(previous: Option<&Path>, last: Option<u64>) -> Result<RangeRequest, Failure> {
    let state = SettledState::decode(&closing_of(previous)?).ok_or(Finding::State(CLOSING))?;
    Ok(RangeRequest { after: state.checkpoint, heights: state.heights(), last })
}

/// Checks the evidence that a node has given for such a request, and writes the folder's other files.
pub fn export(
    dir: &Path,
    previous: Option<&Path>,
    network: &Network,
    labels: &Labels,
    progress: Progress,
) -> Result<RangeSummary, Failure> {
    let (opening, mut tables) = (closing_of(previous)?, TableWriter::create(dir, network, labels)?);
    let (summary, closing) = replay(&opening, network, files::open_evidence(dir, progress)?, &mut tables)?;
    for (name, state) in [(OPENING, opening), (CLOSING, closing)] {
        let mut file = files::create(dir, name)?;
        file.write_all(&state)?;
        file.sync_all()?;
    }
    Ok(summary)
}

/// Checks every file of a range. `after` is [`RangeSummary::closing`] from the audit of the range before, unless this is the first.
pub fn audit(dir: &Path, after: Option<Hash>, network: &Network, progress: Progress) -> Result<RangeSummary, Failure> {
    let opening = read(dir, OPENING)?;
    if hash(&opening) != after.unwrap_or(hash(&closing_of(None)?)) {
        return Err(Finding::Opening.into());
    }
    let mut tables = TableCheck::open(dir, network, false)?;
    let (summary, closing) = replay(&opening, network, files::open_evidence(dir, progress)?, &mut tables)?;
    let file = read(dir, CLOSING)?;
    // Ranges that version 0.2 exported lack `unmoved`. That can only add to a later range's warning.
    let as_before = |state| SettledState { unmoved: BTreeMap::new(), ..state }.encode();
    if closing != file && SettledState::decode(&closing).map(as_before).as_ref() != Some(&file) {
        return Err(Finding::State(CLOSING).into());
    }
    Ok(RangeSummary { closing: hash(&file), ..summary })
}

/// Takes a state through a range's evidence, and gives each checkpoint's postings to `tables`. Returns the closing state too.
fn replay(
    opening: &[u8],
    network: &Network,
    mut file: impl Read,
    tables: &mut dyn Tables,
) -> Result<(RangeSummary, Vec<u8>), Failure> {
    let mut state = SettledState::decode(opening).ok_or(Finding::State(OPENING))?;
    let network = read_start(&mut file, network, state.handover.take())?;
    state.handover = network.handover().cloned();

    let (first, mut chain) = (state.checkpoint.0 + 1, Chain::default());
    let (mut blocks, mut skipped, mut postings) = (Vec::new(), BTreeMap::new(), 0);
    loop {
        match read_piece(&mut file).ok_or(Finding::Garbled)? {
            Piece::Block(block) => blocks.push(block),
            Piece::Skipped(block) => _ = skipped.insert(network.id(&block), block),
            Piece::Checkpoint(checkpoint) => {
                let hash = add_to_chain(&mut chain, &network, &checkpoint)?;
                if (checkpoint.number.wrapping_sub(1), checkpoint.prev) != state.checkpoint {
                    return Err(Finding::NotContinued(checkpoint.number).into());
                }
                let posted = replay::apply(&mut state, &network, &checkpoint, std::mem::take(&mut blocks), &skipped)?;
                tables.add(&posted)?;
                (state.checkpoint, postings) = ((checkpoint.number, hash), postings + posted.len());
            }
            Piece::Later(checkpoint) => _ = add_to_chain(&mut chain, &network, &checkpoint)?,
            Piece::End => break,
        }
    }
    let last = state.checkpoint;
    if !blocks.is_empty() || last.0 < first || file.read(&mut [0])? > 0 {
        return Err(Finding::Garbled.into());
    }
    if !chain.is_closed() {
        return Err(Finding::Forged(last.0).into());
    }
    if network.is_before_handover(last.0) {
        return Err(Finding::ReplacedKey(last.0).into());
    }
    tables.finish()?;
    let closing = state.encode();
    Ok((
        RangeSummary {
            first,
            last,
            postings,
            closing: hash(&closing),
            money: state.money(&network),
            voided: state.moved_beyond_hand_ins(),
        },
        closing,
    ))
}

/// Returns the network with the latest handover, the evidence's or one that is `known`. That says which key may sign which number.
fn read_start(file: &mut impl Read, network: &Network, known: Option<Checkpoint>) -> Result<Network, Finding> {
    if !read_magic(file, MAGIC) {
        return Err(Finding::Garbled);
    }
    let mut network = network.clone();
    for carrier in [known, read_piece(file).ok_or(Finding::Garbled)?].into_iter().flatten() {
        if !carrier.is_authentic(&network) {
            return Err(Finding::Forged(carrier.number));
        }
        if carrier.handover.as_ref().is_some_and(|handover| handover.replaces(&network)) {
            network = network.with_handover(Some(&carrier));
        }
    }
    Ok(network)
}

/// Checks a checkpoint's signature, if it has one, and returns its hash.
fn add_to_chain(chain: &mut Chain, network: &Network, checkpoint: &Checkpoint) -> Result<Hash, Finding> {
    if checkpoint.is_forged(network) {
        return Err(Finding::Forged(checkpoint.number));
    }
    if checkpoint.handover.as_ref().is_some_and(|handover| handover.replaces(network)) {
        return Err(Finding::Garbled);
    }
    let hash = checkpoint.hash(network);
    chain.add(checkpoint, hash);
    Ok(hash)
}

fn closing_of(dir: Option<&Path>) -> io::Result<Vec<u8>> {
    dir.map_or_else(|| Ok(SettledState::default().encode()), |dir| read(dir, CLOSING))
}

fn read(dir: &Path, name: &str) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    files::open(dir, name)?.read_to_end(&mut bytes)?;
    Ok(bytes)
}

fn hash(state: &[u8]) -> Hash {
    Hash(blake3::hash(state).into())
}
