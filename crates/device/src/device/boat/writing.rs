//! Writing a boat file, of what the node held when it began.

use std::io::Write;

use kestrel_lattice::{Network, SecretKey};
use kestrel_store::Disk;
use kestrel_sync::bundle::Draft;
use kestrel_sync::series::{Packing, Series};
use kestrel_sync::session::FilePermit;

use super::format::{Header, LARGEST_FILE, Output, Section};
use super::statements::Statement;
use super::{Error, Position};
use crate::{CompactionPause, Device};

/// No bundle is begun once less than this is left of [`LARGEST_FILE`]. The last one and the other sections must fit.
const RESERVE: u64 = kestrel_sync::transfer::LARGEST as u64 + (64 << 20);

/// A file that is being written. Call [`Device::write_boat_file`] and [`Writing::work`] in turn until it has ended.
pub struct Writing<W> {
    output: Output<W>,
    network: Network,
    key: SecretKey,
    /// Until it is written.
    header: Option<Header>,
    statements: Vec<Statement>,
    series: Series,
    draft: Option<Draft>,
    /// How many blocks have been copied out of the lattice, and how many have been written.
    copied: usize,
    written: usize,
    /// The lattice's count of resets when it began.
    resets: u32,
    /// Until the last bundle has been copied.
    holds: Option<(FilePermit, Option<CompactionPause>)>,
}

impl<D: Disk> Device<D> {
    /// Begins a file that all these nodes can read, and any node that counts this one's last checkpoint.
    pub fn begin_boat_file<W: Write>(&self, readers: &[Position], out: W) -> Result<Writing<W>, Error> {
        let holds = Some((self.permit_for_file()?, self.pause_compaction()));
        let (lattice, identity) = (self.lattice(), &self.cx.identity);
        let shared = readers.iter().map(|reader| reader.last_shared(lattice));
        // A reader may count the other side of an equivocation.
        let undisputed = lattice.equivocation().map(|number| number.saturating_sub(1));
        let base = shared.chain(undisputed).fold(lattice.last_checkpoint().0, u64::min);
        // A file has single checkpoints, since its reader may have nobody to ask for them.
        if !lattice.counts_singly(&(base + 1..=lattice.last_checkpoint().0)) {
            return Err(Error::LacksCheckpoints);
        }
        let header = Header {
            network: lattice.network().name(),
            writer: identity.enrolment.clone().ok_or(Error::WrongRole)?,
            position: Position::of(lattice),
            base: (base, lattice.counted_hash(base).expect("it is no later than the last")),
            handover: lattice.network().handover().cloned(),
        };
        Ok(Writing {
            output: Output::new(out),
            network: lattice.network().clone(),
            key: identity.key.clone(),
            header: Some(header),
            statements: self.statements(),
            series: Series::new(lattice, base, self.cx.config),
            draft: None,
            copied: 0,
            written: 0,
            resets: lattice.verdict_resets(),
            holds,
        })
    }

    /// Copies a slice out of the lattice. Flush before the next [`Writing::work`], so that nothing leaves unsynced.
    pub fn write_boat_file<W: Write>(&mut self, writing: &mut Writing<W>) -> Result<(), Error> {
        self.cx.has_news = true;
        if self.lattice().verdict_resets() != writing.resets {
            writing.holds = None;
            return Err(Error::Busy);
        }
        let is_full = writing.output.bytes() + RESERVE > LARGEST_FILE;
        match if is_full { Packing::Ended } else { writing.series.advance(self.lattice()) } {
            Packing::Unfinished => {}
            Packing::Draft(draft) => {
                writing.copied += draft.blocks();
                writing.draft = Some(draft);
            }
            Packing::Ended => writing.holds = None,
        }
        Ok(())
    }
}

impl<W: Write> Writing<W> {
    /// Codes and writes what has been copied.
    pub fn work(&mut self) -> Result<(), Error> {
        if let Some(header) = self.header.take() {
            self.output.begin(&header)?;
        }
        if let Some(draft) = self.draft.take() {
            self.output.push(&Section::Bundle(self.series.encode(draft)))?;
            self.written = self.copied;
        }
        Ok(())
    }

    /// Whether only [`Writing::finish`] is left.
    pub fn has_ended(&self) -> bool {
        self.holds.is_none()
    }

    /// How far it has got, from 0 to 1.
    pub fn progress(&self) -> f32 {
        ((self.copied + self.written) as f32 / (2 * self.series.blocks()).max(1) as f32).min(1.0)
    }

    /// Adds the rest, with a kiosk's list of households if there is one, and signs the file.
    pub fn finish(mut self, households: Option<Vec<u8>>) -> Result<W, Error> {
        self.work()?;
        for section in self.statements.into_iter().map(Section::Statement).chain(households.map(Section::Households)) {
            self.output.push(&section)?;
        }
        Ok(self.output.finish(&self.network, &self.key)?)
    }
}
