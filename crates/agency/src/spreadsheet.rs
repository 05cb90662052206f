//! CSV for people: it opens in a spreadsheet in any script, has a row of HXL tags, and runs no formula.

/// A file that is being written.
pub struct Spreadsheet {
    out: csv::Writer<Vec<u8>>,
    is_for_machine: bool,
}

impl Spreadsheet {
    /// Starts one with these titles and tags.
    pub fn new(columns: &[(&str, &str)]) -> Self {
        // Without a byte-order mark, Excel reads UTF-8 as the machine's own encoding.
        let mut sheet = Self { out: csv::Writer::from_writer("\u{feff}".into()), is_for_machine: false };
        sheet.row(columns.iter().map(|(title, _)| title));
        sheet.row(columns.iter().map(|(_, tag)| tag));
        sheet
    }

    /// Starts a later part of one.
    pub fn continued() -> Self {
        Self { out: csv::Writer::from_writer(Vec::new()), is_for_machine: false }
    }

    /// Starts one for another program to read. It has only titles, and account numbers stay as they are.
    pub fn for_machine(titles: &[&str]) -> Self {
        let mut sheet = Self { is_for_machine: true, ..Self::continued() };
        sheet.row(titles);
        sheet
    }

    /// Adds a row. A cell that a spreadsheet would take for a formula, or strip of its zeros, gets a `'` before it.
    pub fn row(&mut self, cells: impl IntoIterator<Item = impl AsRef<str>>) {
        for cell in cells {
            let cell = cell.as_ref();
            let cell = if self.is_for_machine && is_account_number(cell) { cell.into() } else { as_text(cell) };
            self.out.write_field(cell.as_bytes()).expect("memory takes any field");
        }
        self.out.write_record(None::<&[u8]>).expect("each row has every column");
    }

    /// The file.
    pub fn finish(self) -> Vec<u8> {
        self.out.into_inner().expect("memory takes it all")
    }
}

/// Digits in groups, as people write those of a bank account or a phone.
fn is_account_number(cell: &str) -> bool {
    let mut bytes = cell.strip_prefix('+').unwrap_or(cell).bytes();
    !cell.trim_start().starts_with('-') && bytes.all(|byte| byte.is_ascii_digit() || b" -.()".contains(&byte))
}

fn as_text(cell: &str) -> String {
    let is_digits = cell.len() > 1 && cell.bytes().all(|byte| byte.is_ascii_digit());
    // A spreadsheet keeps 15 digits of a number.
    let would_lose_digits = is_digits && (cell.starts_with('0') || cell.len() > 15);
    let mut text = String::from(if would_lose_digits || cell.starts_with(['\t', '\r']) { "'" } else { "" });
    // One that expects another separator does not heed our quotes, so a cell may begin after any of these.
    for part in cell.split_inclusive([';', '\t', '\r', '\n']) {
        if part.trim_start_matches(|next: char| next.is_whitespace() || next == '"').starts_with(['=', '+', '-', '@']) {
            text.push('\'');
        }
        text.push_str(part);
    }
    text
}

/// 1250 as `12.50`.
pub fn amount(cents: u64) -> String {
    format!("{}.{:02}", cents / 100, cents % 100)
}

/// Seconds since 1970, as `2027-05-01T09:30:00Z`.
pub fn date(seconds: u64) -> String {
    let time = i64::try_from(seconds).ok().and_then(|seconds| jiff::Timestamp::from_second(seconds).ok());
    time.map(|time| time.to_string()).unwrap_or_default()
}

/// The same by the clocks of a time zone, with its offset, so that a row has the day under which it was asked for.
pub fn date_in(seconds: u64, zone: &jiff::tz::TimeZone) -> String {
    let time = i64::try_from(seconds).ok().and_then(|seconds| jiff::Timestamp::from_second(seconds).ok());
    match time {
        Some(time) if !zone.to_offset(time).is_zero() => time.display_with_offset(zone.to_offset(time)).to_string(),
        _ => date(seconds),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn text_stays_text() {
        let mut sheet = Spreadsheet::new(&[("a", "#x"), ("b", "#y")]);
        sheet.row(["=1+1", "00101"]);
        sheet.row([" @SUM(A1)", "أمل, \"x\""]);
        sheet.row([amount(5), date(1_800_000_000)]);
        let text = "\u{feff}a,b\n#x,#y\n'=1+1,'00101\n' @SUM(A1),\"أمل, \"\"x\"\"\"\n0.05,2027-01-15T08:00:00Z\n";
        assert_eq!(String::from_utf8(sheet.finish()).unwrap(), text);
    }

    #[test]
    fn the_bank_gets_an_account_number_with_its_spaces() {
        let mut sheet = Spreadsheet::for_machine(&["a", "b", "c"]);
        sheet.row(["+254 712 345 679", "+1 (555) 010-0199", "+1 +A1"]);
        assert_eq!(sheet.finish(), b"a,b,c\n+254 712 345 679,+1 (555) 010-0199,'+1 +A1\n");
    }

    #[test]
    fn no_formula_appears_when_a_row_is_split_at_other_separators() {
        let cells = ["a;=3+3", "a; \"+1\";@b", "a\t-1", "a\r\n=1", "Diallo; Awa-Marie"];
        assert_eq!(cells.map(as_text), ["a;'=3+3", "a;' \"+1\";'@b", "a\t'-1", "a\r\n'=1", "Diallo; Awa-Marie"]);
    }
}
