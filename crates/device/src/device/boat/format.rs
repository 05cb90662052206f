//! The bytes of a boat file. No section of one is looked at until its checksum and its signature hold.
//!
//! ```text
//! "kestrel boat file 1\n" | header | section ... | checksum | signature
//! ```
//! The header and each section are in postcard, after their length in four bytes. The checksum is BLAKE3 of all before it, and
//! the writer signs that.

use std::io::{self, Read, Seek, SeekFrom, Write};

use kestrel_lattice::{Address, Checkpoint, Domain, Enrolment, Hash, Network, SecretKey, Signature};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::statements::Statement;
use super::{Error, Position};

const MAGIC: &[u8] = b"kestrel boat file ";
const VERSION: &[u8] = b"1\n";
const TRAILER: u64 = 32 + 64;

/// The most bytes in a file. A writer stops short of it, and its next file goes on from there.
pub const LARGEST_FILE: u64 = 1 << 30;
/// A section is held in memory. A bundle is the largest.
const LARGEST_SECTION: u64 = kestrel_sync::transfer::LARGEST as u64;

#[derive(Serialize, Deserialize)]
pub(super) struct Header {
    /// The network's name.
    pub network: Hash,
    pub writer: Enrolment,
    /// Where the writer stands, so that the answer can start there.
    pub position: Position,
    /// The file has all that this checkpoint does not anchor.
    pub base: (u64, Hash),
    /// The checkpoint that names the ledger's key, if that has been replaced.
    pub handover: Option<Checkpoint>,
}

#[derive(Serialize, Deserialize)]
pub(super) enum Section {
    Bundle(Vec<u8>),
    Statement(Statement),
    /// A kiosk's list of households, whose records only the agency's key opens.
    Households(Vec<u8>),
}

/// A file that is being written.
pub(super) struct Output<W> {
    out: W,
    checksum: blake3::Hasher,
}

impl<W: Write> Output<W> {
    pub fn new(out: W) -> Self {
        Self { out, checksum: blake3::Hasher::new() }
    }

    pub fn bytes(&self) -> u64 {
        self.checksum.count()
    }

    pub fn begin(&mut self, header: &Header) -> io::Result<()> {
        self.write(&[MAGIC, VERSION].concat())?;
        self.push(header)
    }

    pub fn push(&mut self, section: &impl Serialize) -> io::Result<()> {
        let bytes = postcard::to_stdvec(section).expect("plain data always serialises");
        self.write(&(bytes.len() as u32).to_le_bytes())?;
        self.write(&bytes)
    }

    pub fn finish(mut self, network: &Network, key: &SecretKey) -> io::Result<W> {
        let checksum = *self.checksum.finalize().as_bytes();
        self.write(&checksum)?;
        self.write(&key.sign(Domain::Bundle, &network.subject(&checksum)).0)?;
        self.out.flush()?;
        Ok(self.out)
    }

    fn write(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.checksum.update(bytes);
        self.out.write_all(bytes)
    }
}

/// Ends any bytes with a checksum and a signature, so that a test's changes get past those.
pub fn seal(network: &Network, key: &SecretKey, bytes: &[u8]) -> Vec<u8> {
    let mut output = Output::new(Vec::new());
    output.write(bytes).and_then(|()| output.finish(network, key)).expect("memory takes any write")
}

/// A file that is whole, and that an enrolled key of this network has signed.
pub struct BoatFile<R> {
    pub(super) header: Header,
    /// The sections that are left.
    sections: io::Take<R>,
    size: u64,
}

impl<R: Read + Seek> BoatFile<R> {
    /// Checks a file, which must not change from now on.
    pub fn open(mut file: R, network: &Network) -> Result<Self, Error> {
        let size = file.seek(SeekFrom::End(0))?;
        if size > LARGEST_FILE {
            return Err(Error::TooLarge);
        }
        let (mut start, first_line) = (Vec::new(), (MAGIC.len() + VERSION.len()) as u64);
        file.rewind()?;
        file.by_ref().take(first_line).read_to_end(&mut start)?;
        let version = start.strip_prefix(MAGIC).ok_or(Error::NotABoatFile)?;
        let body = size.checked_sub(first_line + TRAILER).ok_or(Error::Damaged)?;
        if version != VERSION {
            return Err(Error::OtherVersion);
        }

        let (mut checksum, mut signature) = ([0; 32], Signature::default());
        let actual = blake3::Hasher::new().update(&start).update_reader(file.by_ref().take(body))?.finalize();
        file.read_exact(&mut checksum)?;
        file.read_exact(&mut signature.0)?;
        if actual != checksum {
            return Err(Error::Damaged);
        }

        file.seek(SeekFrom::Start(first_line))?;
        let mut sections = file.take(body);
        let header: Header = take(&mut sections)?;
        if header.network != network.name() {
            return Err(Error::OtherNetwork);
        }
        // The checksum does not cover the signature.
        if !header.writer.key.signed(Domain::Bundle, &network.subject(&checksum), &signature) {
            return Err(Error::Damaged);
        }
        if !network.enrols(&header.writer) {
            return Err(Error::Forged);
        }
        Ok(Self { header, sections, size })
    }

    pub(super) fn next_section(&mut self) -> Result<Option<Section>, Error> {
        if self.sections.limit() == 0 { Ok(None) } else { take(&mut self.sections).map(Some) }
    }
}

impl<R> BoatFile<R> {
    /// Who wrote it.
    pub fn writer(&self) -> Address {
        self.header.writer.key.address()
    }

    /// Which checkpoints counted there.
    pub fn position(&self) -> &Position {
        &self.header.position
    }

    /// How much of it has been taken out, from 0 to 1.
    pub(super) fn share_taken(&self) -> f32 {
        1.0 - self.sections.limit() as f32 / self.size as f32
    }
}

fn take<T: DeserializeOwned>(sections: &mut io::Take<impl Read>) -> Result<T, Error> {
    let mut length = [0; 4];
    if sections.limit() < length.len() as u64 {
        return Err(Error::Forged);
    }
    sections.read_exact(&mut length)?;
    let length = u32::from_le_bytes(length);
    if u64::from(length) > sections.limit().min(LARGEST_SECTION) {
        return Err(Error::Forged);
    }
    let mut bytes = vec![0; length as usize];
    sections.read_exact(&mut bytes)?;
    postcard::from_bytes(&bytes).map_err(|_| Error::Forged)
}
