//! The most memory that decoding takes, estimated from counts that a reader knows before it needs that memory.

use crate::{Bodies, Entry};

const AN_ENTRY: usize = 28;
/// More for a send, supposing that no two have one amount.
const A_SEND: usize = 64;
const AN_ACCOUNT: usize = 64;
const A_SEGMENT: usize = 16;
/// Habits and queues hold all of one payer's sends at a time, or all of one payee's.
const A_SEND_AT_ONCE: usize = 96;

/// How large some bodies are.
#[derive(Clone, Copy)]
pub(crate) struct Size {
    pub entries: usize,
    pub sends: usize,
    pub accounts: usize,
    pub segments: usize,
    /// The most sends from one account, and the most to one.
    pub most_sent: usize,
    pub most_paid: usize,
}

impl Size {
    pub fn heap(self) -> usize {
        let at_once = (self.most_sent + self.most_paid) * A_SEND_AT_ONCE;
        self.entries * AN_ENTRY + self.sends * A_SEND + self.accounts * AN_ACCOUNT + self.segments * A_SEGMENT + at_once
    }
}

/// The least `most_heap` with which [`crate::decode_within`] takes these bodies.
pub fn heap(bodies: &Bodies) -> usize {
    let (accounts, mut entries) = (bodies.accounts as usize, bodies.entries.iter());
    let (mut sent, mut paid) = (vec![0u32; accounts], vec![0u32; accounts]);
    for segment in &bodies.segments {
        for entry in entries.by_ref().take(segment.len as usize) {
            if let Entry::Send { to, .. } = entry {
                sent[segment.account as usize] += 1;
                paid[*to as usize] += 1;
            }
        }
    }
    let [most_sent, most_paid] = [&sent, &paid].map(|counts| counts.iter().max().map_or(0, |most| *most as usize));
    let (entries, sends) = (bodies.entries.len(), sent.iter().sum::<u32>() as usize);
    Size { entries, sends, accounts, segments: bodies.segments.len(), most_sent, most_paid }.heap()
}
