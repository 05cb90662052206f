//! An export's two large tables, which are written, or checked, a checkpoint at a time.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, BufRead, BufReader, BufWriter, Lines, Read, Write};
use std::ops::RangeInclusive;
use std::path::Path;

use kestrel_lattice::{Address, Block, BlockId, Network, Posting};
use rayon::prelude::*;

use super::files::{self, LABELS, PAYMENTS, POSTINGS};
use super::{Failure, Finding};
use crate::{Labels, PaymentTable};

/// Fewer rows than this are not worth another thread.
pub(crate) const ROWS_A_THREAD: usize = 256;

/// Where the blocks of each checkpoint go, with their postings.
pub trait Tables {
    /// Takes the next checkpoint's, in an order to apply them in.
    fn add(&mut self, blocks: &[(Block, Posting)]) -> Result<(), Failure>;

    /// Says that there are no more.
    fn finish(&mut self) -> Result<(), Failure>;
}

/// Writes both tables.
pub struct TableWriter {
    postings: BufWriter<File>,
    payments: BufWriter<File>,
    table: PaymentTable,
    /// Their file is written last, with the dates of only the checkpoints that were added.
    labels: (Labels, File),
    checkpoints: Option<RangeInclusive<u64>>,
}

/// Requires both tables to be what the blocks give.
pub struct TableCheck {
    postings: PostingCheck<BufReader<File>>,
    /// An earlier version's export has no such table.
    payments: Option<(PaymentTable, BufReader<File>)>,
}

/// Requires one row for each anchored block, checkpoint by checkpoint and in each account's order. Accounts may be
/// interleaved in any way, so the ledger's own postings pass too.
pub struct PostingCheck<R> {
    rows: Lines<R>,
    line: usize,
}

impl TableWriter {
    /// Starts them in a folder, with the file of their labels.
    pub fn create(dir: &Path, network: &Network, labels: &Labels) -> Result<Self, Failure> {
        let labels = Labels { tells_refunds: true, ..labels.clone() };
        let (table, labels) = (PaymentTable::new(network, &labels), (labels, files::create(dir, LABELS)?));
        let (mut postings, mut payments) = (files::create(dir, POSTINGS)?, files::create(dir, PAYMENTS)?);
        writeln!(postings, "{}", Posting::HEADER)?;
        payments.write_all(&table.header())?;
        let [postings, payments] = [postings, payments].map(|file| BufWriter::with_capacity(1 << 16, file));
        Ok(Self { postings, payments, table, labels, checkpoints: None })
    }
}

impl Tables for TableWriter {
    fn add(&mut self, blocks: &[(Block, Posting)]) -> Result<(), Failure> {
        if let Some((_, Posting { checkpoint, .. })) = blocks.first() {
            self.checkpoints = Some(self.checkpoints.as_ref().map_or(*checkpoint, |it| *it.start())..=*checkpoint);
        }
        for row in posting_rows(blocks) {
            writeln!(self.postings, "{row}")?;
        }
        Ok(self.payments.write_all(&self.table.lines(blocks))?)
    }

    fn finish(&mut self) -> Result<(), Failure> {
        for file in [&mut self.postings, &mut self.payments] {
            file.flush()?;
            file.get_ref().sync_all()?;
        }
        let (labels, file) = &mut self.labels;
        labels.keep_dates_of(self.checkpoints.as_ref().unwrap_or(&(0..=0)));
        file.write_all(&serde_json::to_vec_pretty(labels).map_err(io::Error::from)?)?;
        Ok(file.sync_all()?)
    }
}

impl TableCheck {
    /// Opens those of a folder. `is_earlier` says that an earlier version made it, which wrote no table of payments.
    pub fn open(dir: &Path, network: &Network, is_earlier: bool) -> Result<Self, Failure> {
        let postings = PostingCheck::start(files::open(dir, POSTINGS)?)?;
        if is_earlier && !dir.join(PAYMENTS).exists() && !dir.join(LABELS).exists() {
            return Ok(Self { postings, payments: None });
        }
        let table = PaymentTable::new(network, &read_labels(dir)?);
        let mut payments = files::open(dir, PAYMENTS)?;
        expect(&mut payments, &table.header())?;
        Ok(Self { postings, payments: Some((table, payments)) })
    }
}

impl Tables for TableCheck {
    fn add(&mut self, blocks: &[(Block, Posting)]) -> Result<(), Failure> {
        self.postings.add(blocks)?;
        let Some((table, file)) = &mut self.payments else { return Ok(()) };
        expect(file, &table.lines(blocks))
    }

    fn finish(&mut self) -> Result<(), Failure> {
        self.postings.finish()?;
        match &mut self.payments {
            Some((_, file)) => match file.fill_buf()? {
                [] => Ok(()),
                _ => Err(Finding::Payment("no more".into()).into()),
            },
            None => Ok(()),
        }
    }
}

impl<R: BufRead> PostingCheck<R> {
    /// Reads the header.
    pub fn start(file: R) -> Result<Self, Finding> {
        let mut check = Self { rows: file.lines(), line: 0 };
        if check.next_row().as_deref() != Some(Posting::HEADER) {
            return Err(check.wrong(format!("it should be `{}`", Posting::HEADER)));
        }
        Ok(check)
    }

    fn next_row(&mut self) -> Option<String> {
        self.line += 1;
        self.rows.next().map(Result::unwrap_or_default)
    }

    fn wrong(&self, why: String) -> Finding {
        Finding::Posting { line: self.line, why }
    }
}

impl<R: BufRead> Tables for PostingCheck<R> {
    fn add(&mut self, blocks: &[(Block, Posting)]) -> Result<(), Failure> {
        let texts = posting_rows(blocks);
        let mut left: BTreeMap<&str, BlockId> =
            texts.iter().map(String::as_str).zip(blocks.iter().map(|(_, posting)| posting.id)).collect();
        let mut last: BTreeMap<Address, u32> = BTreeMap::new();
        while !left.is_empty() {
            let row = self.next_row().unwrap_or_default();
            let Some(id) = left.remove(row.as_str()) else {
                let about = |text: &&&str| text.split(',').nth(3) == row.split(',').nth(3);
                let instead = left.keys().find(about).or(left.keys().next()).copied().unwrap_or_default();
                return Err(self.wrong(format!("it has `{row}`, but the blocks give `{instead}`")).into());
            };
            if last.insert(id.account, id.seq).is_some_and(|before| before > id.seq) {
                return Err(self.wrong("it is out of its account's order".into()).into());
            }
        }
        Ok(())
    }

    fn finish(&mut self) -> Result<(), Failure> {
        match self.next_row() {
            Some(_) => Err(self.wrong("no checkpoint that the evidence bears out anchors that".into()).into()),
            None => Ok(()),
        }
    }
}

/// The labels in an export's folder. No block shows their currency, so an auditor must be told it.
pub fn read_labels(dir: &Path) -> Result<Labels, Failure> {
    Ok(serde_json::from_reader(files::open(dir, LABELS)?).map_err(|_| Finding::Labels)?)
}

fn posting_rows(blocks: &[(Block, Posting)]) -> Vec<String> {
    blocks.par_iter().with_min_len(ROWS_A_THREAD).map(|(_, posting)| posting.to_string()).collect()
}

/// Requires the table of payments to go on with these lines.
fn expect(file: &mut impl Read, lines: &[u8]) -> Result<(), Failure> {
    let mut found = Vec::with_capacity(lines.len());
    file.take(lines.len() as u64).read_to_end(&mut found)?;
    if found == lines {
        return Ok(());
    }
    let (due, found) = (String::from_utf8_lossy(lines), String::from_utf8_lossy(&found));
    Err(Finding::Payment(super::first_difference(&due, &found).map_or(due.to_string(), |(_, line)| line)).into())
}
