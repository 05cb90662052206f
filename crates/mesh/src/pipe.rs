//! The credit of one link, and the items that are crossing it.
//!
//! **Invariant.** At most [`CREDIT`] bytes are sent and not credited, and an item is taken from the table only when its first
//! byte can leave. So a slow link's queue stays in the table, where later asks and answers replace earlier ones.

use std::time::Duration;

use crate::planted::Bug;
use crate::timer::Timer;
use crate::wire::{CREDIT, Frame, Item, Offence, Reader, Stream};

/// A stream sends at most so many bytes in its turn.
const TURN_BYTES: usize = 512;
/// A link gets all of [`CREDIT`] only while it carries this much in each [`Timer::FastLink`], and pages never do. A road needs
/// all of it to stay full, but on a slower link it would only keep a look-up waiting.
const SLOW_CREDIT: usize = CREDIT / 2;
/// Credit goes with any frame. It gets a frame of its own, which wakes the neighbour, only when this much is owed.
const OWED_BYTES: usize = CREDIT / 4;

#[derive(Default)]
pub(crate) struct Pipe {
    uncredited: usize,
    owed: usize,
    /// The bytes credited since some recent moment, and until when that shows the link to be fast.
    credited: (usize, Duration),
    fast_until: Duration,
    sending: [Sending; 3],
    readers: [Reader; 3],
    turn: usize,
}

#[derive(Default)]
struct Sending {
    bytes: Vec<u8>,
    sent: usize,
}

impl Pipe {
    /// The items that a frame completes.
    pub fn receive(&mut self, now: Duration, frame: &Frame) -> Result<Vec<(Stream, Item)>, Offence> {
        if frame.stream_bytes() > CREDIT {
            return Err(Offence::TooLarge);
        }
        self.uncredited = self.uncredited.checked_sub(frame.credit as usize).ok_or(Offence::Malformed)?;
        self.measure(now, frame.credit as usize);
        self.owed += frame.stream_bytes();
        let mut items = Vec::new();
        for stream in Stream::ALL {
            let read = self.readers[stream as usize].read(stream, &frame.chunks[stream as usize])?;
            items.extend(read.into_iter().map(|item| (stream, item)));
        }
        Ok(items)
    }

    /// Adds to a frame what the credit allows, and returns it unless it is not worth sending. `next` gives a stream's next
    /// item, and is told whether a frame is leaving in any case.
    pub fn fill(
        &mut self,
        now: Duration,
        mut frame: Frame,
        mut next: impl FnMut(Stream, bool) -> Option<Item>,
    ) -> Option<Frame> {
        let mut is_leaving = frame.distances.is_some() || frame.heartbeat.is_some() || self.owed >= OWED_BYTES;
        let mut idle_turns = 0;
        while idle_turns < Stream::ALL.len() {
            self.turn = (self.turn + 1) % Stream::ALL.len();
            let most = self.credit(now, Stream::ALL[self.turn]).min(TURN_BYTES);
            if most == 0 {
                idle_turns += 1;
                continue;
            }
            let sending = &mut self.sending[self.turn];
            if sending.bytes.is_empty() {
                let Some(item) = next(Stream::ALL[self.turn], is_leaving) else {
                    idle_turns += 1;
                    continue;
                };
                sending.bytes = item.to_bytes();
            }
            self.uncredited += sending.take(most, &mut frame.chunks[self.turn]);
            (is_leaving, idle_turns) = (true, 0);
        }
        if !is_leaving {
            return None;
        }
        frame.credit = u32::try_from(std::mem::take(&mut self.owed)).unwrap_or(u32::MAX);
        Some(frame)
    }

    /// The bytes of the items that have partly crossed.
    pub fn bytes(&self) -> usize {
        let sending: usize = self.sending.iter().map(|sending| sending.bytes.len()).sum();
        sending + self.readers.iter().map(Reader::bytes).sum::<usize>()
    }

    fn measure(&mut self, now: Duration, credit: usize) {
        let (bytes, since) = &mut self.credited;
        if now >= *since + Timer::FastLink.period() {
            (*bytes, *since) = (0, now);
        }
        *bytes += credit;
        if *bytes >= SLOW_CREDIT {
            self.fast_until = now + Timer::FastLink.period();
        }
    }

    fn credit(&self, now: Duration, stream: Stream) -> usize {
        let limit = if now < self.fast_until && stream != Stream::Bulk { CREDIT } else { SLOW_CREDIT };
        if Bug::IgnoresCredit.is_planted() { limit } else { limit.saturating_sub(self.uncredited) }
    }
}

impl Sending {
    /// Moves at most so many bytes to a chunk, and says how many.
    fn take(&mut self, most: usize, chunk: &mut Vec<u8>) -> usize {
        let count = most.min(self.bytes.len() - self.sent);
        chunk.extend_from_slice(&self.bytes[self.sent..self.sent + count]);
        self.sent += count;
        if self.sent == self.bytes.len() {
            *self = Self::default();
        }
        count
    }
}
