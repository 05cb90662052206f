//! Messages on four one-way QUIC streams, one a lane. A message is its length in LEB128, then its bytes.

use std::collections::VecDeque;

use bytes::{Buf, Bytes};
use quinn_proto::{Connection, Dir, ReadError, StreamId, WriteError};

use crate::shares::Shares;
use crate::{DATAGRAM, LANES, Lane, MAX_MESSAGE, MAX_QUEUED, SLOW_RATE};

/// What a waiting message costs beyond its bytes, so that a heap of tiny ones is bounded too.
const BOOKKEEPING: usize = 64;

/// More than the bytes of a datagram that are not a lane's: headers, an acknowledgement and a report.
const OVERHEAD: usize = 100;

/// QUIC sends the lane with the highest first.
const PRIORITIES: [i32; LANES] = [2, 1, 1, 0];

/// The lanes can carry no more: a bound was passed, or the peer broke the protocol.
#[derive(Debug, PartialEq, Eq)]
pub(crate) struct Broken;

/// Messages waiting to be sent.
///
/// QUIC sends what it holds by strict priority, and does not say how much that is. So it is handed only about two datagrams'
/// worth at a time, and the lanes' shares decide whose bytes those are.
pub(crate) struct Outbox {
    lanes: [Waiting; LANES],
    shares: Shares,
    /// An estimate of the bytes that QUIC has yet to send. It errs high, so that QUIC runs dry now and then, which corrects it.
    unsent: usize,
    /// The bytes that QUIC had lost at the last look. It sends those again.
    lost: u64,
}

struct Waiting {
    stream: StreamId,
    messages: VecDeque<Bytes>,
    bytes: usize,
}

impl Outbox {
    pub(crate) fn open(connection: &mut Connection) -> Option<Self> {
        let mut open = || {
            let stream = connection.streams().open(Dir::Uni)?;
            Some(Waiting { stream, messages: VecDeque::new(), bytes: 0 })
        };
        Some(Self { lanes: [open()?, open()?, open()?, open()?], shares: Shares::default(), unsent: 0, lost: 0 })
    }

    pub(crate) fn queued(&self) -> [usize; LANES] {
        self.lanes.each_ref().map(|lane| lane.bytes)
    }

    pub(crate) fn push(&mut self, lane: Lane, message: &[u8]) -> Result<(), Broken> {
        let held: usize = self.lanes.iter().map(|lane| lane.bytes + lane.messages.len() * BOOKKEEPING).sum();
        if message.len() > MAX_MESSAGE || held + message.len() > MAX_QUEUED {
            return Err(Broken);
        }
        let (lane, framed) = (&mut self.lanes[lane as usize], frame(message));
        lane.bytes += framed.len();
        lane.messages.push_back(framed.into());
        Ok(())
    }

    /// Hands QUIC the bytes for its next datagram. It holds about `window` unacknowledged bytes at most.
    pub(crate) fn feed(&mut self, connection: &mut Connection, window: u64, rate: u64) -> Result<(), Broken> {
        let lost = connection.stats().path.lost_bytes;
        self.unsent += (lost - self.lost) as usize;
        self.lost = lost;
        while self.unsent < 2 * DATAGRAM {
            let Some((lane, bytes)) = self.write_next(connection, window, rate)? else { break };
            self.shares.charge_at_rate(lane, bytes, rate);
            self.unsent += bytes;
        }
        Ok(())
    }

    /// QUIC has made a datagram of so many bytes, or of none. If that is not full, it has nothing left to send.
    pub(crate) fn note_sent(&mut self, bytes: usize) {
        if bytes > DATAGRAM - OVERHEAD {
            self.unsent = self.unsent.saturating_sub(DATAGRAM - OVERHEAD);
            return;
        }
        self.unsent = 0;
        if self.queued() == [0; LANES] {
            self.shares = Shares::default();
        }
    }

    /// Writes some bytes of the first lane in turn that can send any. Returns that lane, and their number.
    fn write_next(
        &mut self,
        connection: &mut Connection,
        window: u64,
        rate: u64,
    ) -> Result<Option<(usize, usize)>, Broken> {
        for index in self.shares.order() {
            let lane = &mut self.lanes[index];
            let Some(message) = lane.messages.front_mut() else { continue };
            // The window is shared, so an urgent message gets more of it than the other lanes can use up.
            connection.set_send_window(if index == Lane::Urgent as usize { 2 * window } else { window });
            let mut stream = connection.send_stream(lane.stream);
            // What QUIC holds of a lesser lane waits until it runs dry, which takes half a minute on a slow radio.
            stream.set_priority(if rate < SLOW_RATE { 0 } else { PRIORITIES[index] }).map_err(|_| Broken)?;
            let written = match stream.write(&message[..message.len().min(DATAGRAM)]) {
                Ok(written) => written,
                Err(WriteError::Blocked) => continue,
                Err(_) => return Err(Broken),
            };
            lane.bytes -= written;
            message.advance(written);
            lane.messages.pop_front_if(|message| message.is_empty());
            return Ok(Some((index, written)));
        }
        Ok(None)
    }
}

fn frame(message: &[u8]) -> Vec<u8> {
    let room = Vec::with_capacity(message.len() + 4);
    let mut framed = postcard::to_extend(&message.len(), room).expect("a number always serialises");
    framed.extend_from_slice(message);
    framed
}

/// Messages that are arriving. Nothing is read until it is asked for, so a slow reader holds the peer back.
#[derive(Default)]
pub(crate) struct Inbox {
    lanes: Vec<(StreamId, Partial)>,
    shares: Shares,
}

impl Inbox {
    /// The next whole message, from the first lane in turn that has one.
    pub(crate) fn next(&mut self, connection: &mut Connection) -> Result<Option<Vec<u8>>, Broken> {
        // QUIC admits four streams, and yields them in the order in which they were opened.
        while let Some(stream) = connection.streams().accept(Dir::Uni) {
            self.lanes.push((stream, Partial::default()));
        }
        for lane in self.shares.order() {
            let Some((stream, partial)) = self.lanes.get_mut(lane) else { continue };
            let mut stream = connection.recv_stream(*stream);
            let mut chunks = stream.read(true).map_err(|_| Broken)?;
            loop {
                match chunks.next(partial.wanted()) {
                    Ok(Some(chunk)) => {
                        if let Some(message) = partial.take(&chunk.bytes)? {
                            self.shares.charge(lane, message.len() + BOOKKEEPING);
                            return Ok(Some(message));
                        }
                    }
                    Err(ReadError::Blocked) => break,
                    Ok(None) | Err(ReadError::Reset(_)) => return Err(Broken),
                }
            }
        }
        self.shares = Shares::default();
        Ok(None)
    }
}

/// Its length is read by hand, since it comes a byte at a time and must be refused as soon as it is too large.
#[derive(Default)]
struct Partial {
    length: usize,
    length_bits: u32,
    body: Option<Vec<u8>>,
}

impl Partial {
    fn wanted(&self) -> usize {
        self.body.as_ref().map_or(1, |body| self.length - body.len())
    }

    /// Takes at most the bytes that are wanted, and gives the message if they complete it.
    fn take(&mut self, bytes: &[u8]) -> Result<Option<Vec<u8>>, Broken> {
        if let Some(body) = &mut self.body {
            body.extend_from_slice(bytes);
        } else if let Some(&byte) = bytes.first() {
            self.length |= usize::from(byte & 0x7f) << self.length_bits;
            self.length_bits += 7;
            if self.length > MAX_MESSAGE || self.length_bits > 28 {
                return Err(Broken);
            }
            self.body = (byte < 0x80).then(Vec::new);
        }
        Ok(if self.wanted() == 0 { std::mem::take(self).body } else { None })
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};

    use super::*;

    fn read(bytes: &[u8]) -> Result<Partial, Broken> {
        let mut partial = Partial::default();
        bytes.chunks(1).try_for_each(|byte| partial.take(byte).map(drop))?;
        Ok(partial)
    }

    #[test]
    fn a_length_that_is_too_large_or_never_ends_is_refused() {
        assert!(read(&frame(&vec![0; MAX_MESSAGE + 1])[..4]).is_err());
        assert!(read(&[0x80; 5]).is_err());
    }

    #[test]
    fn any_bytes_in_any_chunks_take_no_more_memory_than_twice_their_number() {
        let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        for _ in 0..10_000 {
            let (mut partial, mut given) = (Partial::default(), 0);
            while given < 1000 {
                let size = partial.wanted().min(random.random_range(1..50));
                let chunk: Vec<u8> = (0..size).map(|_| random.random::<u8>() >> random.random_range(0..2)).collect();
                given += size;
                if partial.take(&chunk).is_err() {
                    break;
                }
                assert!(
                    partial.wanted() > 0 && partial.body.as_ref().is_none_or(|body| body.capacity() <= 2 * given + 8)
                );
            }
        }
    }

    #[test]
    fn a_claimed_length_reserves_no_memory() {
        let partial = read(&frame(&vec![0; MAX_MESSAGE])[..10]).unwrap();
        assert!(partial.body.unwrap().capacity() < 100);
    }
}
