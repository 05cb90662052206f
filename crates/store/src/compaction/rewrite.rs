//! Copying one closed segment to an archive file, without what it no longer needs.
//!
//! A segment is rewritten at most twice. Soon after it closes, it loses the signatures that later ones of the same
//! accounts supersede. Once it is settled, it loses those of all anchored blocks, and most hashes. The ledger and
//! certified nodes keep that of each account's last block.
//!
//! The blocks of an account with a conflict keep their signatures, and so does any block that is not anchored when its
//! segment settles. A segment of more than twice the usual size, as a large bundle makes, is rewritten only once.

use std::collections::BTreeSet;
use std::io;

use kestrel_lattice::{Acct, BlockStore, Fields, Lattice, LocalBody, Record, Ref, StoredProof};
use kestrel_sync::bundle::LONGEST_SEGMENT;

use crate::archive::page::{self, Row};
use crate::archive::{Footer, Writer};
use crate::format::{List, StoredCheckpoint};
use crate::log::cost_if_left_out;
use crate::{Disk, File, Log};

/// A rewrite under way. The lattice is used and grows between its steps.
pub struct Rewrite<F> {
    footer: Footer,
    writer: Writer<F>,
    /// The index of the list at hand, and the number of its next item.
    list: usize,
    next: u32,
    /// For each block so far, how many hashes it will take to recompute its own.
    costs: Vec<u8>,
    /// The aggregates that the blocks so far still name. An aggregate is always in the segment of its blocks.
    aggregates: BTreeSet<u32>,
    keeps_last_signatures: bool,
}

impl<F: File> Rewrite<F> {
    /// Segments become settled in order. Otherwise a later one could count on hashes that an earlier one then drops.
    pub fn begin(
        disk: &mut impl Disk<File = F>,
        log: &Log<F>,
        id: usize,
        is_settled: bool,
        keeps_last_signatures: bool,
    ) -> io::Result<Self> {
        assert!(!is_settled || id == log.settled_segments(), "segments settle in order");
        let footer = Footer { header: log.closed()[id].header(), next: log.closed()[id].next_header(), is_settled };
        let (writer, next) = (Writer::create(disk)?, footer.header.first(List::ALL[0]));
        Ok(Self {
            footer,
            writer,
            list: 0,
            next,
            costs: Vec::new(),
            aggregates: BTreeSet::new(),
            keeps_last_signatures,
        })
    }

    /// Does about as much work as copying so many blocks. True once all is copied.
    pub fn step(&mut self, lattice: &Lattice<Log<F>>, blocks: usize) -> io::Result<bool> {
        let mut work = 0;
        while let Some(&list) = List::ALL.get(self.list) {
            if self.next == self.footer.next.first(list) {
                self.list += 1;
                self.next = List::ALL.get(self.list).map_or(0, |list| self.footer.header.first(*list));
            } else if work >= blocks {
                return Ok(false);
            } else {
                work += self.copy_next(lattice, list)?;
            }
        }
        Ok(true)
    }

    /// Makes the draft durable, and returns the id of its segment.
    pub fn finish(self) -> io::Result<u32> {
        self.writer.finish(self.footer).map(|()| self.footer.header.id)
    }

    /// Returns about how much work that was.
    fn copy_next(&mut self, lattice: &Lattice<Log<F>>, list: List) -> io::Result<usize> {
        let (log, number) = (lattice.store(), self.next);
        self.next += 1;
        match list {
            List::Addresses => self.writer.push_address(&log.address(Acct(number))).map(|()| 1),
            List::Blocks => {
                self.next = number.saturating_add(page::BLOCKS).min(self.end());
                let rows: Vec<Row> = (number..self.next).map(|at| self.row(lattice, Ref(at))).collect();
                self.writer.push_page(Ref(number), &rows).map(|()| rows.len())
            }
            List::Checkpoints => {
                let stored = log.stored_checkpoint(number);
                let work = 1 + stored.checkpoint.heads.len();
                if stored.checkpoint.is_roll_up() {
                    let item = (log.blocks_before(number), stored, log.roll_up(number));
                    return self.writer.push_value(list, &item).map(|()| work);
                }
                let item = (log.blocks_before(number), self.shorten(lattice, stored));
                self.writer.push_value(list, &item).map(|()| work)
            }
            List::Aggregates => {
                let aggregate = self.aggregates.contains(&number).then(|| log.aggregate(number));
                self.writer.push_value(list, &aggregate).map(|()| aggregate.map_or(1, |it| it.heads.len()))
            }
        }
    }

    fn row(&mut self, lattice: &Lattice<Log<F>>, at: Ref) -> Row {
        let (log, first) = (lattice.store(), self.footer.header.first(List::Blocks));
        let record = log.record(at);
        let fields = record.fields();
        let proof = log.stored_proof(at).filter(|_| self.needs_proof(lattice, at, &record));
        if let Some(StoredProof::Aggregated(index)) = proof {
            self.aggregates.insert(index);
        }
        // The hash of a provisional block is read often, so it stays.
        let cost = |input: Ref| match input.0.checked_sub(first) {
            Some(index) => self.costs[index as usize],
            None => log.hashing_cost(input),
        };
        let whole = log.whole(at);
        let may_drop_hash = self.footer.is_settled && lattice.status(at).is_final && whole.is_none();
        let cost = may_drop_hash.then(|| cost_if_left_out(&fields, cost)).flatten();
        debug_assert!(cost.is_none() || log.hash_of(&fields) == record.hash);
        self.costs.push(cost.unwrap_or(0));
        let hash = cost.is_none().then_some(record.hash);
        Row { fields, hash, attachments: (whole, proof), is_claim: is_claim(log, &fields) }
    }

    /// An account with a conflict keeps all its signatures, since they are the proof of that.
    fn needs_proof(&self, lattice: &Lattice<Log<F>>, at: Ref, record: &Record) -> bool {
        if self.keeps_last_signatures && lattice.winners(record.account).last() == Some(at) {
            return true;
        }
        if lattice.has_conflict(record.account) || self.footer.is_settled {
            return lattice.has_conflict(record.account) || !lattice.is_anchored(at);
        }
        // A bundle may have only so many blocks of an account under one proof.
        if lattice.height(record.account) > LONGEST_SEGMENT {
            return true;
        }
        // Only a block of this segment supersedes it. So every head had its proof when the segment closed, and a
        // bundle can end there; and the segment stays provable if later ones are lost.
        let next = lattice.winner(record.account, record.seq.saturating_add(1));
        !next.is_some_and(|next| at < next && next.0 < self.end())
    }

    /// Names a checkpoint's heads by number, if they came after it but within this segment.
    fn shorten(&self, lattice: &Lattice<Log<F>>, stored: StoredCheckpoint) -> StoredCheckpoint {
        let heads = stored.checkpoint.heads.iter().map(|head| lattice.find(head).filter(|at| at.0 < self.end()));
        match heads.collect::<Option<Vec<Ref>>>() {
            Some(heads) if !heads.is_empty() => StoredCheckpoint::new(&stored.checkpoint, Some(&heads)),
            _ => stored,
        }
    }

    fn end(&self) -> u32 {
        self.footer.next.first(List::Blocks)
    }
}

fn is_claim(log: &impl BlockStore, fields: &Fields) -> bool {
    let LocalBody::Receive { source: Some(source), offered } = fields.body else { return false };
    matches!(log.fields(source).body, LocalBody::Send { to, amount, .. } if to == fields.account && amount.cents() == offered)
}
