//! Bytes as decimal digits. A QR code takes 8.1 bits for a byte that is written so, and 11 for one in hex.

/// How many digits stand for 0 to 7 bytes. Seven at a time waste the least.
const WIDTHS: [usize; 8] = [0, 3, 5, 8, 10, 13, 15, 17];

pub fn encode(bytes: &[u8]) -> String {
    let group = |bytes: &[u8]| {
        let number = bytes.iter().fold(0, |number, byte| number << 8 | u64::from(*byte));
        format!("{number:0width$}", width = WIDTHS[bytes.len()])
    };
    bytes.chunks(7).map(group).collect()
}

pub fn decode(digits: &str) -> Option<Vec<u8>> {
    let mut bytes = Vec::new();
    for group in digits.as_bytes().chunks(WIDTHS[7]) {
        let length = WIDTHS.iter().position(|width| *width == group.len())?;
        let number: u64 = str::from_utf8(group).ok()?.parse().ok()?;
        if number >> (8 * length) != 0 {
            return None;
        }
        bytes.extend(&number.to_be_bytes()[8 - length..]);
    }
    Some(bytes)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bytes_of_any_length_read_back_and_other_text_is_refused() {
        for length in 0..16 {
            for bytes in [vec![0; length], vec![255; length], Vec::from_iter(1..=length as u8)] {
                assert_eq!(decode(&encode(&bytes)), Some(bytes));
            }
        }
        assert_eq!(["256", "12", "12a", "1é", "99999999999999999"].map(decode), [const { None }; 5]);
    }
}
