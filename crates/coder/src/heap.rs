//! The most memory that decoding takes, reckoned from counts that a reader knows before it needs that memory.

use crate::{Bodies, Step};

const A_STEP: usize = 28;
/// More for a send, supposing that no two have one amount.
const A_SEND: usize = 64;
const AN_ACCOUNT: usize = 64;
const A_LANE: usize = 16;
/// Habits and queues hold all of one payer's sends at a time, or all of one payee's.
const A_SEND_AT_ONCE: usize = 96;

/// How large some bodies are.
#[derive(Clone, Copy)]
pub(crate) struct Size {
    pub steps: usize,
    pub sends: usize,
    pub accounts: usize,
    pub lanes: usize,
    /// The most sends from one account, and the most to one.
    pub most_sent: usize,
    pub most_paid: usize,
}

impl Size {
    pub fn heap(self) -> usize {
        let at_once = (self.most_sent + self.most_paid) * A_SEND_AT_ONCE;
        self.steps * A_STEP + self.sends * A_SEND + self.accounts * AN_ACCOUNT + self.lanes * A_LANE + at_once
    }
}

/// The least `most_heap` with which [`crate::decode_within`] takes these bodies.
pub fn heap(bodies: &Bodies) -> usize {
    let (accounts, mut steps) = (bodies.accounts as usize, bodies.steps.iter());
    let (mut sent, mut paid) = (vec![0u32; accounts], vec![0u32; accounts]);
    for lane in &bodies.lanes {
        for step in steps.by_ref().take(lane.len as usize) {
            if let Step::Send { to, .. } = step {
                sent[lane.account as usize] += 1;
                paid[*to as usize] += 1;
            }
        }
    }
    let [most_sent, most_paid] = [&sent, &paid].map(|counts| counts.iter().max().map_or(0, |most| *most as usize));
    let (steps, sends) = (bodies.steps.len(), sent.iter().sum::<u32>() as usize);
    Size { steps, sends, accounts, lanes: bodies.lanes.len(), most_sent, most_paid }.heap()
}
