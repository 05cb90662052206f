//! Reading a trace of payments.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use kestrel_lattice::Amount;

const COLUMNS: [&str; 6] = ["time", "side", "payer", "payee", "amount", "received"];

pub struct Row {
    pub second: u64,
    pub minute: u32,
    pub payer: u64,
    pub payee: u64,
    pub amount: Amount,
    pub received: bool,
}

#[derive(Default)]
pub struct Trace {
    /// Everyone's history.
    pub shared: Vec<Row>,
    /// How each side goes on from there.
    pub sides: BTreeMap<String, Vec<Row>>,
}

impl Trace {
    pub fn read(path: &Path) -> Result<Self> {
        let mut reader =
            csv::ReaderBuilder::new().flexible(true).from_path(path).with_context(|| path.display().to_string())?;
        let at_line = |line: u64| format!("{}, line {line}", path.display());
        ensure!(
            reader.headers().is_ok_and(|names| names.iter().eq(COLUMNS)),
            "{}: expected {}",
            at_line(1),
            COLUMNS.join(",")
        );
        let (mut trace, mut record) = (Self::default(), csv::StringRecord::new());
        while reader.read_record(&mut record).with_context(|| path.display().to_string())? {
            trace.add(&record).with_context(|| at_line(record.position().map_or(0, csv::Position::line)))?;
        }
        Ok(trace)
    }

    pub fn rows(&self) -> impl Iterator<Item = &Row> {
        self.shared.iter().chain(self.sides.values().flatten())
    }

    fn add(&mut self, record: &csv::StringRecord) -> Result<()> {
        ensure!(record.len() == COLUMNS.len(), "expected {} fields, found {}", COLUMNS.len(), record.len());
        let number = |column: usize| -> Result<u64> {
            record[column]
                .parse()
                .ok()
                .with_context(|| format!("{} `{}` is not a whole number", COLUMNS[column], &record[column]))
        };
        let row = Row {
            second: number(0)?,
            minute: u32::try_from(number(0)? / 60).ok().context("the time is too far off")?,
            payer: number(2)?,
            payee: number(3)?,
            amount: number(4)?.try_into()?,
            received: match &record[5] {
                "0" => false,
                "1" => true,
                other => bail!("received is 0 or 1, not `{other}`"),
            },
        };
        match (&record[1], self.sides.get_mut(&record[1])) {
            (_, Some(rows)) => rows.push(row),
            ("all", _) => {
                ensure!(self.sides.is_empty(), "the rows of side `all` must come first");
                self.shared.push(row);
            }
            (side, None) => {
                let is_plain = !side.is_empty() && side.chars().all(|c| c.is_alphanumeric() || "-_".contains(c));
                ensure!(is_plain && !["keys", "ledger"].contains(&side), "`{side}` cannot name a side's folder");
                self.sides.insert(side.into(), vec![row]);
            }
        }
        Ok(())
    }
}
