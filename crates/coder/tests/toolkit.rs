//! The range coder and its small models give back what they were given.

use kestrel_coder::{Bit, Coder, Number, Reader, Writer};
use proptest::prelude::*;

type Row = (bool, u64, i64, u64);

fn code(coder: &mut impl Coder, rows: &[(Row, u64)]) -> Vec<Row> {
    let (mut bit, mut number) = (Bit::default(), Number::default());
    let row = |&((flag, unsigned, signed, below), count): &(Row, u64)| {
        let flag = bit.code(coder, flag);
        (flag, number.code(coder, unsigned), number.code_signed(coder, signed), coder.below(count, below))
    };
    rows.iter().map(row).collect()
}

fn rows() -> impl Strategy<Value = Vec<(Row, u64)>> {
    let row =
        (any::<(bool, u64, i64, u64, u64)>(), 0..64u32, 0..64u32).prop_map(|((flag, a, b, below, count), x, y)| {
            let count = (count >> y).max(1);
            ((flag, a >> x, b >> y, below % count), count)
        });
    prop::collection::vec(row, 0..20)
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(5000))]

    #[test]
    fn what_is_written_is_read(rows in rows()) {
        let mut writer = Writer::new();
        let written = code(&mut writer, &rows);
        prop_assert!(written.iter().eq(rows.iter().map(|(row, _)| row)));
        let bytes = writer.finish();
        let mut reader = Reader::new(&bytes);
        let blank: Vec<_> = rows.iter().map(|&(_, count)| (Row::default(), count)).collect();
        prop_assert_eq!(code(&mut reader, &blank), written);
        prop_assert!(reader.check().is_ok());
    }

    #[test]
    fn any_bytes_give_values_in_range(rows in rows(), bytes: Vec<u8>) {
        for (read, (_, count)) in code(&mut Reader::new(&bytes), &rows).iter().zip(&rows) {
            prop_assert!(read.3 < *count);
        }
    }
}

#[test]
fn reading_off_the_end_fails() {
    let mut reader = Reader::new(&[1, 2, 3]);
    (0..30).for_each(|_| _ = reader.below(256, 0));
    assert!(reader.check().is_err());
}
