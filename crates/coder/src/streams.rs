//! The five streams, their frame, and which may be coded side by side.
//!
//! The bytes are the lengths of all streams but the last (seven bits a byte, least first), the streams, and zeros if
//! the whole would otherwise be too short for its entries. [`WITH_DAYS`] may come before them.

use crate::amounts::{self, Amounts};
use crate::heap::Size;
use crate::range::{Reader, Writer};
use crate::shape::{self, Inboxes, Sends, Shape};
use crate::{Bodies, Entry, Error, minutes, order, payees};

/// The names of the streams, in the order of [`stream_sizes`].
pub const STREAMS: [&str; 5] = ["shape", "minutes", "payees", "amounts", "order"];
/// They follow the lengths of all but the last, as varints.
type Lens = [u32; STREAMS.len() - 1];

/// Starts bodies with many sends that are dated by the day. No others do, since only empty bodies have an empty shape.
const WITH_DAYS: &[u8] = &[0, 1];
/// Every entry costs at least a quarter of a bit, so a few bytes cannot ask for much work.
const MOST_ENTRIES_A_BYTE: usize = 32;
/// Fewer entries than this take less time than waiting for another thread might.
const ENTRIES_WORTH_THREADS: usize = 20_000;

/// Codes `bodies`, to the same bytes on every processor.
///
/// # Panics
/// If the bodies break what their fields promise.
pub fn encode(bodies: &Bodies) -> Vec<u8> {
    let (shape, sends) = Shape::of(bodies);
    let amount_of = |send: u32| match bodies.entries[sends.entries[send as usize] as usize] {
        Entry::Send { amount, .. } => amount,
        _ => unreachable!("only sends are listed"),
    };
    let ((minutes, payees), (amounts, order)) = both(
        &shape,
        || {
            both(
                &shape,
                || write(|writer| minutes::code(writer, &shape, &sends)),
                || write(|writer| payees::code(writer, &shape, &sends.payees)),
            )
        },
        || {
            let inboxes = Inboxes::new(&shape, &sends.payees);
            let amounts = || Amounts::of(inboxes.incoming.iter().map(|arrival| amount_of(arrival.send)));
            both(
                &shape,
                || write(|writer| amounts::code(writer, &inboxes, &amounts())),
                || write(|writer| order::code(writer, &shape, &sends, &inboxes, bodies)),
            )
        },
    );
    let streams = [write(|writer| shape::code(writer, &shape, usize::MAX)), minutes, payees, amounts, order];
    let lens: Lens = std::array::from_fn(|index| u32::try_from(streams[index].len()).expect("a stream is under 4 GiB"));
    let prefix = if shape.has_days { WITH_DAYS.to_vec() } else { Vec::new() };
    let mut bytes = postcard::to_extend(&lens, prefix).expect("numbers always serialise");
    streams.iter().for_each(|stream| bytes.extend(stream));
    bytes.resize(bytes.len().max(shape.entries.div_ceil(MOST_ENTRIES_A_BYTE)), 0);
    bytes
}

/// The inverse of [`encode`]. Whatever the bytes, time and memory are bounded by `most_entries` and by their length.
///
/// What it returns keeps the promises of its fields, but its receives may form a cycle. Corrupt bytes may also decode
/// to other bodies: hashes and signatures find that.
pub fn decode(bytes: &[u8], most_entries: usize) -> Result<Bodies, Error> {
    decode_within(bytes, most_entries, usize::MAX)
}

/// [`decode`], which gives up before it would take more memory than `most_heap`.
pub fn decode_within(bytes: &[u8], most_entries: usize, most_heap: usize) -> Result<Bodies, Error> {
    let [mut shape, mut minutes, mut payees, mut amounts, mut order] = split(bytes)?.map(Reader::new);
    let most_entries = most_entries.min(bytes.len().saturating_mul(MOST_ENTRIES_A_BYTE));
    let blank = Shape { has_days: bytes.starts_with(WITH_DAYS), ..Shape::default() };
    let shape = shape::code(&mut shape, &blank, most_entries)?;
    let most_sent = (0..shape.members.len()).map(|member| shape.sends_of(member).len()).max().unwrap_or(0);
    let fits = |most_paid| {
        let (sends, segments, accounts) = (shape.sends.total(), shape.segments.total(), shape.accounts as usize);
        let size = Size { entries: shape.entries, sends, accounts, segments, most_sent, most_paid };
        if size.heap() <= most_heap { Ok(()) } else { Err(Error::TooLarge) }
    };
    fits(0)?;
    let (minutes, payees) = both(
        &shape,
        || minutes::code(&mut minutes, &shape, &Sends::default()),
        || payees::code(&mut payees, &shape, &[]),
    );
    let (minutes, is_by_day) = minutes?;
    let sends = Sends { entries: Vec::new(), payees: payees?, minutes, is_by_day };
    let inboxes = Inboxes::new(&shape, &sends.payees);
    fits((0..inboxes.spans.len()).map(|payee| inboxes.of(payee).len()).max().unwrap_or(0))?;
    let (amounts, order) = both(
        &shape,
        || amounts::code(&mut amounts, &inboxes, &Amounts::default()),
        || order::code(&mut order, &shape, &sends, &inboxes, &Bodies::default()),
    );
    let (amounts, (mut bodies, send_entries)) = (amounts?, order?);
    for (arrival, &pick) in inboxes.incoming.iter().zip(&amounts.picks) {
        if let Entry::Send { amount, .. } = &mut bodies.entries[send_entries[arrival.send as usize] as usize] {
            *amount = amounts.values[pick as usize];
        }
    }
    Ok(bodies)
}

/// How many of the coded bytes each of the [`STREAMS`] takes.
pub fn stream_sizes(bytes: &[u8]) -> Result<[usize; STREAMS.len()], Error> {
    Ok(split(bytes)?.map(<[u8]>::len))
}

fn split(bytes: &[u8]) -> Result<[&[u8]; STREAMS.len()], Error> {
    let bytes = bytes.strip_prefix(WITH_DAYS).unwrap_or(bytes);
    let (lens, bytes): (Lens, _) = postcard::take_from_bytes(bytes).map_err(|_| Error::Corrupt)?;
    let mut streams = [bytes; STREAMS.len()];
    for (index, len) in lens.into_iter().enumerate() {
        (streams[index], streams[index + 1]) = streams[index].split_at_checked(len as usize).ok_or(Error::Corrupt)?;
    }
    Ok(streams)
}

fn write<T>(code: impl FnOnce(&mut Writer) -> Result<T, Error>) -> Vec<u8> {
    let mut writer = Writer::new();
    code(&mut writer).expect("the bodies keep the promises of their fields");
    writer.finish()
}

fn both<A: Send, B: Send>(shape: &Shape, a: impl FnOnce() -> A + Send, b: impl FnOnce() -> B + Send) -> (A, B) {
    if shape.entries >= ENTRIES_WORTH_THREADS {
        #[cfg(feature = "parallel")]
        return rayon::join(a, b);
    }
    (a(), b())
}
