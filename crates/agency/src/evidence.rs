//! Every checkpoint, block and named winner that a node held at one moment, with what proves them.
//!
//! The file is [`MAGIC`], and then [`Piece`]s in postcard, each after its length as four bytes.

use std::io::Read;

use kestrel_lattice::debts::WriteOff;
use kestrel_lattice::{Acct, Block, BlockStore, Checkpoint, Lattice, Proof, Ref, Signature, WinnerBatch};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

pub(crate) const MAGIC: &[u8] = b"kestrel evidence 1\n";
/// The largest checkpoint is a quarter of this.
const LARGEST_PIECE: usize = 16 << 20;

#[derive(Serialize, Deserialize)]
pub(crate) enum Piece {
    Checkpoint(Checkpoint),
    /// An anchored block needs no proof of its own, but one in a forked account keeps it.
    Block(Block, Option<Box<Proof>>),
    /// So that a file that was cut short is noticed.
    End,
    /// The rejections that are no debts, under the signature of the ledger or the agency.
    WriteOff(WriteOff, Signature),
    /// Winners that the ledger's present key has named.
    Winners(WinnerBatch),
}

/// Writes that file, a part at a time.
pub struct Evidence {
    /// The latest handover, until it has been written.
    handover: Option<Checkpoint>,
    write_off: Option<(WriteOff, Signature)>,
    winners: std::vec::IntoIter<WinnerBatch>,
    /// Where in the store they are. Those that a handover has voided are left out.
    checkpoints: std::vec::IntoIter<u32>,
    blocks: std::ops::Range<u32>,
    /// How many of each account's blocks those checkpoints anchor.
    anchored: Vec<u32>,
    /// How the next part begins. None after the last.
    unwritten: Option<Vec<u8>>,
}

impl Evidence {
    /// Of what is held now.
    pub fn start(lattice: &Lattice<impl BlockStore>) -> Self {
        Self {
            handover: lattice.network().handover().cloned(),
            write_off: None,
            winners: Vec::from_iter(lattice.named_winners().batches().values().cloned()).into_iter(),
            checkpoints: Vec::from_iter(lattice.checkpoints_after(0)).into_iter(),
            blocks: 0..lattice.len(),
            anchored: (0..lattice.store().addresses()).map(|account| lattice.anchored(Acct(account))).collect(),
            unwritten: Some(MAGIC.to_vec()),
        }
    }

    /// The same, for a network that is older than debts.
    pub fn with_write_off(self, write_off: Option<(WriteOff, Signature)>) -> Self {
        Self { write_off, ..self }
    }

    /// About `most` more bytes of it.
    pub fn step(&mut self, lattice: &Lattice<impl BlockStore>, most: usize) -> Option<Vec<u8>> {
        let mut bytes = self.unwritten.take()?;
        while bytes.len() < most {
            let piece = self.next_piece(lattice);
            write_piece(&mut bytes, &piece);
            if matches!(piece, Piece::End) {
                return Some(bytes);
            }
        }
        self.unwritten = Some(Vec::new());
        Some(bytes)
    }

    fn next_piece(&mut self, lattice: &Lattice<impl BlockStore>) -> Piece {
        if let Some(carrier) = self.handover.take() {
            return Piece::Checkpoint(carrier);
        }
        if let Some((write_off, signature)) = self.write_off.take() {
            return Piece::WriteOff(write_off, signature);
        }
        if let Some(batch) = self.winners.next() {
            return Piece::Winners(batch);
        }
        if let Some(index) = self.checkpoints.next() {
            return Piece::Checkpoint(lattice.store().checkpoint(index));
        }
        let Some(at) = self.blocks.by_ref().map(Ref).find(|at| !lattice.is_void(*at)) else { return Piece::End };
        let record = lattice.record(at);
        let needs_proof = record.seq >= self.anchored[record.account.0 as usize] || lattice.is_forked(record.account);
        let mut proof = needs_proof.then(|| lattice.proof(at)).flatten();
        if let Some(Proof::Signed(signed)) = &mut proof {
            // Nobody checks a BLS signature, and every byte of this file should be checked.
            signed.bls = None;
        }
        Piece::Block(lattice.block(at), proof.map(Box::new))
    }
}

/// Whether the file starts as it should.
pub(crate) fn read_magic(file: &mut impl Read, magic: &[u8]) -> bool {
    let mut start = vec![0; magic.len()];
    file.read_exact(&mut start).is_ok() && start == magic
}

pub(crate) fn write_piece(bytes: &mut Vec<u8>, piece: &impl Serialize) {
    let encoded = postcard::to_stdvec(piece).expect("plain data always serialises");
    bytes.extend((encoded.len() as u32).to_le_bytes().into_iter().chain(encoded));
}

pub(crate) fn read_piece<P: DeserializeOwned>(file: &mut impl Read) -> Option<P> {
    let mut length = [0; 4];
    file.read_exact(&mut length).ok()?;
    let mut bytes = vec![0; Some(u32::from_le_bytes(length) as usize).filter(|length| *length <= LARGEST_PIECE)?];
    file.read_exact(&mut bytes).ok()?;
    postcard::take_from_bytes(&bytes).ok().and_then(|(piece, rest)| rest.is_empty().then_some(piece))
}
