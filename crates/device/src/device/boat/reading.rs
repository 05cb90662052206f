//! Reading a boat file. Each bundle is checked whole, admitted in slices and made durable before the next is looked at.

use std::io::{Read, Seek};

use kestrel_store::Disk;
use kestrel_sync::bundle::{Checked, Decoded, Resolved, Verified};
use kestrel_sync::session::FilePermit;

use super::format::Section;
use super::statements::Statement;
use super::{BoatFile, Error, refusal};
use crate::Device;

/// A file that is being read. Call [`Device::read_boat_file`] and [`Reading::work`] in turn, until it has ended or one fails.
pub struct Reading<R> {
    file: BoatFile<R>,
    stage: Stage,
    /// The bundle that is on its way in, and how much of the file came before it.
    bundle: Vec<u8>,
    share_before: f32,
    permit: Option<FilePermit>,
    /// Whether the node was waiting for a neighbour's backlog when it began. This file is no substitute for that.
    had_doubts: bool,
    summary: Summary,
}

enum Stage {
    Header,
    NextSection,
    Decoded(Box<Decoded>),
    Resolved(Box<Resolved>),
    Verified(Box<Verified>),
    Admitting,
    Statement(Statement),
    Syncing,
    Ended,
}

/// What a file has brought.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Summary {
    /// The blocks that were new.
    pub blocks: u32,
    /// The checkpoints that were new.
    pub checkpoints: u32,
    /// Whether its writer counted checkpoints that this node still lacks. The answer to this node's next file has those.
    pub has_more: bool,
    /// A kiosk's list of households, as it came.
    pub households: Option<Vec<u8>>,
}

impl<R: Read + Seek> Reading<R> {
    /// Starts on a file.
    pub fn new(file: BoatFile<R>, permit: FilePermit) -> Self {
        let (permit, (bundle, summary)) = (Some(permit), Default::default());
        Self { file, stage: Stage::Header, bundle, share_before: 0.0, permit, had_doubts: false, summary }
    }

    /// Decodes or checks what is next. This is heavy.
    pub fn work(&mut self) -> Result<(), Error> {
        let base = self.file.header.base.0;
        self.stage = match std::mem::replace(&mut self.stage, Stage::Ended) {
            Stage::NextSection => self.next_section()?,
            Stage::Resolved(resolved) => match resolved.verify().map_err(|error| refusal(error, base))? {
                Checked::Verified(verified) => Stage::Verified(Box::new(verified)),
                Checked::Unrepaired(_) => return Err(Error::Forged),
            },
            devices_turn => devices_turn,
        };
        Ok(())
    }

    fn next_section(&mut self) -> Result<Stage, Error> {
        self.share_before = self.file.share_taken();
        Ok(match self.file.next_section()? {
            Some(Section::Bundle(bytes)) => {
                self.bundle = bytes;
                Stage::Decoded(Box::new(Decoded::decode(&self.bundle).map_err(|_| Error::Forged)?))
            }
            Some(Section::Statement(statement)) => Stage::Statement(statement),
            Some(Section::Households(list)) => {
                self.summary.households = Some(list);
                Stage::NextSection
            }
            None => Stage::Syncing,
        })
    }
}

impl<R> Reading<R> {
    /// Whether all of it is in, and durable.
    pub fn has_ended(&self) -> bool {
        matches!(self.stage, Stage::Ended)
    }

    /// How far it has got, from 0 to 1.
    pub fn progress(&self) -> f32 {
        let of_section = match self.stage {
            Stage::Header | Stage::Decoded(_) => 0.0,
            Stage::Resolved(_) => 0.25,
            Stage::Verified(_) | Stage::Admitting => 0.6,
            Stage::NextSection | Stage::Statement(_) | Stage::Syncing | Stage::Ended => 1.0,
        };
        self.share_before + of_section * (self.file.share_taken() - self.share_before)
    }

    /// What it has brought.
    pub fn finish(self) -> Summary {
        self.summary
    }
}

impl<D: Disk> Device<D> {
    /// Does the device's next brief part of the reading. Flush before the next.
    pub fn read_boat_file<R>(&mut self, reading: &mut Reading<R>) -> Result<(), Error> {
        self.cx.has_news = true;
        let stage = std::mem::replace(&mut reading.stage, Stage::Ended);
        let next = self.next_stage(reading, stage);
        self.wallet.note_lattice_head(&mut self.node, &self.cx);
        if let Ok(Stage::Ended) | Err(_) = next {
            reading.permit = None;
        }
        reading.stage = next?;
        Ok(())
    }

    fn next_stage<R>(&mut self, reading: &mut Reading<R>, stage: Stage) -> Result<Stage, Error> {
        let base = reading.file.header.base.0;
        // A bundle's start syncs the log, and a new ledger key may write it.
        self.wallet.sync_signed(&mut self.cx);
        let (full, cx) = (self.node.role.full_mut().ok_or(Error::WrongRole)?, &mut self.cx);
        if !cx.is_sound() {
            reading.permit.take().into_iter().for_each(|permit| full.suspend_file(cx, permit));
            return Err(Error::NoRoom);
        }
        Ok(match stage {
            Stage::Header => {
                reading.had_doubts = full.has_doubts();
                self.take_header(&reading.file)?;
                Stage::NextSection
            }
            Stage::Decoded(decoded) => {
                Stage::Resolved(Box::new(decoded.resolve(&full.lattice).map_err(|error| refusal(error, base))?))
            }
            Stage::Verified(verified) => {
                let (permit, bundle) =
                    (reading.permit.as_ref().ok_or(Error::Busy)?, std::mem::take(&mut reading.bundle));
                full.begin_from_file(cx, permit, *verified, &bundle).map_err(|error| refusal(error, base))?;
                Stage::Admitting
            }
            Stage::Admitting => {
                let admitted = full.advance_from_file(cx, reading.had_doubts).map_err(|error| refusal(error, base))?;
                let Some(admitted) = admitted else { return Ok(Stage::Admitting) };
                reading.summary.blocks += admitted.blocks;
                reading.summary.checkpoints += admitted.checkpoints;
                Stage::NextSection
            }
            Stage::Statement(statement) => {
                self.take_statement(statement);
                Stage::NextSection
            }
            Stage::Syncing => {
                reading.summary.has_more = reading.file.position().checkpoint() > full.lattice.last_checkpoint().0;
                if self.keep_all() { Stage::Ended } else { return Err(Error::NoRoom) }
            }
            others_turn => others_turn,
        })
    }

    /// A new ledger key is followed only if the rest can go in too. Until then the node could prove nothing under it.
    fn take_header<R>(&mut self, file: &BoatFile<R>) -> Result<(), Error> {
        let (number, hash) = file.header.base;
        let counts_base = |device: &Self| match device.lattice().counted_hash(number) {
            Some(counted) => counted == hash,
            // Inside a roll-up's gap no hash is known. The file's own checkpoints must lead to the one at its end.
            None => number < device.lattice().last_checkpoint().0,
        };
        if counts_base(self)
            && let Some(handover) = &file.header.handover
        {
            self.node.role.follow_key_rotation(&mut self.cx, handover);
        }
        // The new key may have voided it.
        if counts_base(self) { Ok(()) } else { Err(Error::Gap(number)) }
    }
}
