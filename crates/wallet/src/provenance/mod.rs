//! Where a payment's money comes from.
//!
//! The question is what a send would still move if the flagged accounts' sends moved nothing. Money that merely lay in
//! one account with a cheat's does not count against it: after three days of trade that is nearly all money.
//!
//! A send that needs a cheat's money can also be made to wait, and with it every later send of its account. So those
//! are not clean either, until it is final. Nor is a send that needs provisional money and follows a waiting receive: if
//! that receive's source was invented, a fork upstream makes the send wait for the ledger's deadline.
//!
//! The search goes backwards. It replays the payer's chain, and follows a receive to its source only when a send needs
//! that money. It takes the largest first, so that a cent with an endless past, sent to everybody, misleads no search
//! that can do without it. Each block is replayed once, however many payments rest on it.

mod full;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap};

pub use full::{FullChains, Horizon, Provenance};
use kestrel_proof::Flag;

/// The blocks that one search for an owner may read. `journal/provenance.md` has what trade needs.
pub const TRACE_BUDGET: u32 = 200_000;

/// What is known of the money of one send.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Funds {
    /// The cents that the payer's settled money covers, after all her earlier sends.
    pub settled: u64,
    /// The cents that are shown not to depend on a flagged account.
    pub clean: u64,
    /// What holds for the rest.
    pub origin: Origin,
    /// On a light wallet, the date of the oldest proof that it rests on, in minutes since 1970.
    pub proof_date: Option<u32>,
    /// Whether it needs the money of a send for which [`Chains::is_superseded`] holds.
    pub has_superseded_source: bool,
}

/// Where the money of a send comes from. The worst comes last.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Origin {
    /// All of it is clean, and this device could prove every block that it rests on to a peer.
    Clean,
    /// Some of it can be made to wait, could not be followed within the budget, or rests on blocks whose signature is
    /// not held yet.
    Untraced,
    /// Some of it is provisional money of an account that is flagged.
    Flagged(Flag),
    /// Some of it is provisional money that a peer's backlog may reject. Only that backlog will tell.
    Disputed,
}

/// The blocks that a search reads: a full node's lattice, or a light wallet's evidence.
pub trait Chains {
    /// Names a send.
    type Send: Copy + Ord;
    /// Names an account's state from which its later blocks are replayed.
    type Start: Copy + Ord;

    /// What is known of a send with no replay, or else where its replay starts.
    fn look_up(&self, send: Self::Send) -> Lookup<Self::Start>;

    /// The money that a replay starts with. It has at most `most` late receives.
    fn opening(&self, start: Self::Start, most: usize) -> Opening<Self::Send>;

    /// What the winner at this sequence number does.
    fn step(&self, start: Self::Start, seq: u32) -> Step<Self::Send>;

    /// [`Funds::proof_date`] for one replayed send, its sources aside.
    fn proof_date(&self, _send: Self::Send, _start: Self::Start) -> Option<u32> {
        None
    }

    /// Whether later settled blocks of its payer speak against a provisional source, though they prove no verdict.
    fn is_superseded(&self, _source: Self::Send) -> bool {
        false
    }

    /// Whether all provisional money is clean, wherever it comes from. It is asked when the budget has run out.
    fn has_nothing_to_find(&self) -> bool {
        false
    }

    /// Whether the sends that it replays can still be made to wait.
    fn can_wait(&self) -> bool {
        true
    }

    /// A send's sequence number, and the cents that it moved.
    fn terms(&self, send: Self::Send) -> (u32, u64);
}

/// What looking up a send finds.
pub enum Lookup<S> {
    /// Its money is known.
    Known(Funds),
    /// Its payer's chain must be replayed from this start.
    ReplayFrom(S),
}

/// An account at the start of a replay.
pub struct Opening<S> {
    /// The first sequence number to replay.
    pub next_seq: u32,
    /// Its settled balance.
    pub settled: u64,
    /// Its earlier receives whose money is not in that balance, with their sequence numbers.
    pub late: Vec<(u32, Step<S>)>,
}

/// What one block does to its account's money, in cents.
#[derive(Clone, Copy)]
pub enum Step<S> {
    /// It is this send.
    Pay(S, u64),
    /// It brings money that cannot flip, or none.
    Settled(u64),
    /// It brings this much of the money of this send, which must be traced if it is needed. That is less than the send
    /// moved if the lien may take the rest.
    Receive(S, u64),
    /// It is a receive that waits, though no evidence has been left out.
    Waiting,
}

/// A search in one state of some chains. Its budget is shared by all the sends that it is asked about.
pub struct Search<C: Chains> {
    chains: C,
    budget: u32,
    replays: BTreeMap<C::Start, Replay<C::Send>>,
    sends: BTreeMap<C::Send, Funds>,
    drawn_on: BTreeSet<C::Send>,
}

/// What a search has learnt, so that it can go on in a later turn. That is sound only if it reads final blocks alone.
pub struct Learnt<Start, Send> {
    replays: BTreeMap<Start, Replay<Send>>,
    sends: BTreeMap<Send, Funds>,
}

impl<Start, Send> Default for Learnt<Start, Send> {
    fn default() -> Self {
        Self { replays: BTreeMap::new(), sends: BTreeMap::new() }
    }
}

/// One account, as far as it has been replayed.
struct Replay<S> {
    next_seq: u32,
    settled: u64,
    clean: u64,
    /// The receives that no send has needed yet: each one's cents, its sequence number and its source.
    spare: BinaryHeap<(u64, Reverse<u32>, S)>,
    /// Whether it has had a send that `clean` did not cover.
    was_short: bool,
    has_waiting_receive: bool,
    /// What to say of a send that `clean` does not cover.
    shortfall: Origin,
    /// [`Funds::proof_date`] of the receives that it has drawn on.
    proof_date: Option<u32>,
    has_superseded_source: bool,
}

impl<C: Chains> Search<C> {
    /// A search that may take `budget` steps, each of which reads one block.
    pub fn through(chains: C, budget: u32) -> Self {
        Self { chains, budget, replays: BTreeMap::new(), sends: BTreeMap::new(), drawn_on: BTreeSet::new() }
    }

    /// The sources whose money the sends followed so far have needed.
    pub fn sources(&self) -> &BTreeSet<C::Send> {
        &self.drawn_on
    }

    /// The steps that are left.
    pub fn budget(&self) -> u32 {
        self.budget
    }

    /// Goes on from what an earlier search learnt.
    pub fn resume(self, Learnt { replays, sends }: Learnt<C::Start, C::Send>) -> Self {
        Self { replays, sends, ..self }
    }

    /// What [`Search::resume`] needs.
    pub fn suspend(self) -> Learnt<C::Start, C::Send> {
        Learnt { replays: self.replays, sends: self.sends }
    }

    /// Follows the money that a send moved.
    pub fn of(&mut self, send: C::Send) -> Funds {
        self.trace(&mut vec![send]);
        match self.known(send) {
            Lookup::Known(funds) => funds,
            Lookup::ReplayFrom(start) => self.give_up(send, start),
        }
    }

    /// Follows a stack of sends, and those that they need, until none is left or the budget has run out.
    pub fn trace(&mut self, needed: &mut Vec<C::Send>) {
        // A block's sources were signed before it, so no account is ever needed beyond the send at which it waits.
        while let Some(&top) = needed.last() {
            match self.known(top) {
                Lookup::Known(_) => _ = needed.pop(),
                Lookup::ReplayFrom(_) if self.budget == 0 => break,
                Lookup::ReplayFrom(start) => {
                    self.budget -= 1;
                    needed.extend(self.advance(start));
                }
            }
        }
    }

    /// What can still be said of a send when the budget has run out.
    fn give_up(&self, send: C::Send, start: C::Start) -> Funds {
        let (seq, moved) = self.chains.terms(send);
        let replay = self.replays.get(&start).filter(|replay| replay.next_seq == seq);
        let (settled, proof_date) = (replay.map_or(0, |it| it.settled.min(moved)), self.chains.proof_date(send, start));
        match self.chains.has_nothing_to_find() {
            true => Funds { settled, proof_date, ..Funds::granted(moved) },
            false => Funds { settled, clean: settled, proof_date, ..Funds::none(Origin::Untraced) },
        }
    }

    fn known(&self, send: C::Send) -> Lookup<C::Start> {
        let start = match self.chains.look_up(send) {
            Lookup::Known(funds) => return Lookup::Known(funds),
            Lookup::ReplayFrom(start) => start,
        };
        let Some(funds) = self.sends.get(&send) else { return Lookup::ReplayFrom(start) };
        Lookup::Known(Funds { proof_date: oldest(funds.proof_date, self.chains.proof_date(send, start)), ..*funds })
    }

    /// Takes one step in an account. Returns a send that must be traced first, if there is one.
    fn advance(&mut self, start: C::Start) -> Option<C::Send> {
        let replay = self.replays.entry(start).or_insert_with(|| {
            let opening = self.chains.opening(start, self.budget as usize);
            self.budget -= opening.late.len() as u32;
            Replay::new(opening)
        });
        match self.chains.step(start, replay.next_seq) {
            Step::Pay(send, moved) => {
                if replay.clean < moved
                    && let Some(&(cents, _, source)) = replay.spare.peek()
                {
                    let Lookup::Known(mut funds) = self.known(source) else { return Some(source) };
                    funds.has_superseded_source |= self.chains.is_superseded(source);
                    self.drawn_on.insert(source);
                    let (_, sent) = self.chains.terms(source);
                    self.replays.entry(start).and_modify(|replay| replay.draw_on(funds, sent.saturating_sub(cents)));
                    return None;
                }
                replay.was_short |= replay.has_waiting_receive && replay.settled < moved;
                let may_wait = replay.was_short && self.chains.can_wait();
                self.sends.insert(send, replay.pay(moved, may_wait));
            }
            receive => replay.receive(replay.next_seq, receive),
        }
        replay.next_seq += 1;
        None
    }
}

fn oldest(one: Option<u32>, other: Option<u32>) -> Option<u32> {
    one.into_iter().chain(other).min()
}

impl Funds {
    /// Of a send that cannot flip.
    pub fn settled(cents: u64) -> Self {
        Self { settled: cents, ..Self::granted(cents) }
    }

    /// Of a provisional send of the agency's. It is trusted to mint, and its chain has a send for every resident.
    pub fn granted(cents: u64) -> Self {
        Self { clean: cents, ..Self::none(Origin::Clean) }
    }

    /// Of a send that has no clean money.
    pub fn none(origin: Origin) -> Self {
        Self { settled: 0, clean: 0, origin, proof_date: None, has_superseded_source: false }
    }
}

impl<S: Ord> Replay<S> {
    fn new(Opening { next_seq, settled, late }: Opening<S>) -> Self {
        let (spare, shortfall) = (BinaryHeap::new(), Origin::Untraced);
        let mut replay = Self {
            next_seq,
            settled,
            clean: settled,
            spare,
            was_short: false,
            has_waiting_receive: false,
            shortfall,
            proof_date: None,
            has_superseded_source: false,
        };
        late.into_iter().for_each(|(seq, step)| replay.receive(seq, step));
        replay
    }

    fn receive(&mut self, seq: u32, step: Step<S>) {
        match step {
            Step::Settled(cents) => {
                (self.settled, self.clean) = (self.settled.saturating_add(cents), self.clean.saturating_add(cents))
            }
            Step::Receive(source, cents) => self.spare.push((cents, Reverse(seq), source)),
            Step::Waiting => self.has_waiting_receive = true,
            Step::Pay(..) => {}
        }
    }

    /// Takes in what the largest spare receive turned out to be worth. The lien takes its clean cents first.
    fn draw_on(&mut self, funds: Funds, lien: u64) {
        self.spare.pop();
        self.clean = self.clean.saturating_add(funds.clean.saturating_sub(lien));
        self.shortfall = self.shortfall.max(funds.origin);
        self.proof_date = oldest(self.proof_date, funds.proof_date);
        self.has_superseded_source |= funds.has_superseded_source;
    }

    fn pay(&mut self, cents: u64, may_wait: bool) -> Funds {
        let (settled, clean) = (cents.min(self.settled), cents.min(self.clean));
        (self.settled, self.clean) = (self.settled - settled, self.clean - clean);
        self.was_short |= clean < cents;
        let clean = if may_wait { 0 } else { clean };
        let origin = if clean == cents { Origin::Clean } else { self.shortfall };
        Funds { settled, clean, origin, proof_date: self.proof_date, has_superseded_source: self.has_superseded_source }
    }
}
