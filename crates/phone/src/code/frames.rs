//! A code's bytes as the frames of a Uniform Resource (BCR-2020-005), whose fountain code makes up for frames that are missed.

use minicbor::bytes::ByteSlice;

use super::BadCode;

const TYPE: &str = "kestrel";
/// Upper case, which a QR code holds in 5.5 bits a letter.
const PREFIX: &str = "UR:KESTREL/";
/// A frame of this much is a QR code of 73 by 73 modules.
const FRAGMENT_BYTES: usize = 300;
/// About a minute of frames.
const MOST_FRAGMENTS: usize = 240;
const LONGEST_FRAME: usize = 2 * FRAGMENT_BYTES + 100;

/// How far the reading of a code has got.
#[derive(Debug, PartialEq, Eq)]
pub enum Assembled {
    /// It has so many of its fragments.
    Partly {
        read: usize,
        of: usize,
    },
    Whole(Vec<u8>),
}

/// Each fragment, and then as many mixtures of them.
pub fn split(bytes: &[u8]) -> Result<Vec<String>, BadCode> {
    let cbor = minicbor::to_vec(<&ByteSlice>::from(bytes)).expect("a vector takes any write");
    let mut encoder =
        ur::Encoder::new(&cbor, FRAGMENT_BYTES, TYPE).expect("the type is valid, and CBOR is never empty");
    let count = match encoder.fragment_count() {
        1 => 1,
        count if count <= MOST_FRAGMENTS => 2 * count,
        _ => return Err(BadCode::TooLarge),
    };
    Ok(Vec::from_iter((0..count).map(|_| encoder.next_part().expect("a vector takes any write").to_uppercase())))
}

/// Reads the code that the last frame belongs to. The frames of any other are passed over.
pub fn assemble(frames: &[String]) -> Result<Assembled, BadCode> {
    if frames.len() > 4 * MOST_FRAGMENTS {
        return Err(BadCode::TooLarge);
    }
    let (last, earlier) = frames.split_last().ok_or(BadCode::NotACode)?;
    let mut decoder = ur::Decoder::default();
    number_of(last)?;
    decoder.receive(last).map_err(|_| BadCode::Damaged)?;
    // The decoder solves the mixtures that it holds only when a plain fragment comes, and those have the lowest numbers.
    let mut earlier = Vec::from_iter(earlier.iter().filter_map(|frame| Some((number_of(frame).ok()?, frame))));
    earlier.sort_unstable();
    for (_, frame) in earlier.into_iter().rev() {
        _ = decoder.receive(frame);
    }
    let Some(cbor) = decoder.message().map_err(|_| BadCode::Damaged)? else {
        return Ok(Assembled::Partly {
            read: decoder.resolved_fragment_count().unwrap_or(0),
            of: decoder.fragment_count(),
        });
    };
    let bytes: &ByteSlice = minicbor::decode(&cbor).map_err(|_| BadCode::Damaged)?;
    Ok(Assembled::Whole(bytes.to_vec()))
}

/// Checks the bounds too, since the decoder allocates for as many fragments as a frame claims.
fn number_of(frame: &str) -> Result<u32, BadCode> {
    let (prefix, rest) = frame.split_at_checked(PREFIX.len()).ok_or(BadCode::NotACode)?;
    if !prefix.eq_ignore_ascii_case(PREFIX) {
        return Err(BadCode::NotACode);
    }
    let numbers = rest.split_once('/').and_then(|(numbers, _)| numbers.split_once('-'));
    let Some((Ok(number), Ok(count))) = numbers.map(|(number, count)| (number.parse(), count.parse::<u64>())) else {
        return Err(BadCode::Damaged);
    };
    if count > MOST_FRAGMENTS as u64 || frame.len() > LONGEST_FRAME {
        return Err(BadCode::TooLarge);
    }
    Ok(number)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_largest_code_is_read_from_any_order_with_gaps_and_strays() {
        let bytes = Vec::from_iter((0..MOST_FRAGMENTS * FRAGMENT_BYTES - 5).map(|at| (at * at / 7) as u8));
        let mut frames = split(&bytes).unwrap();
        assert!(frames.iter().all(|frame| frame.len() <= 667), "a frame needs over 73 modules");
        assert_eq!(assemble(&frames[..3]), Ok(Assembled::Partly { read: 3, of: MOST_FRAGMENTS }));
        frames.retain(|frame| !number_of(frame).unwrap().is_multiple_of(5));
        frames.extend(split(&[7; 900]).unwrap());
        frames.reverse();
        assert_eq!(assemble(&frames), Ok(Assembled::Whole(bytes)));
        assert_eq!(split(&vec![0; MOST_FRAGMENTS * FRAGMENT_BYTES]), Err(BadCode::TooLarge));
    }
}
