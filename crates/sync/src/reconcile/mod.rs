//! Set reconciliation: two devices find out which of its blocks the other is missing. `docs/protocol.md` has the steps.
//!
//! Two logs that were once in step begin with nearly the same blocks. So there are three parts.
//!
//! 1. `cut`: count sketches find a length of log below which the two hardly differ. Each end's *base* is its blocks
//!    below the cut, and as a rule every `open`.
//! 2. `iblt`: a rateless IBLT finds the few accounts whose base differs after all. `heights`: a flag says which have
//!    changed above the cut. That settles every account that changed at one end only. The rest are *suspects*.
//! 3. `forks`: range-based set reconciliation finds where the suspects have forked.
//!
//! A bad cut costs bytes, never a wrong answer: last of all, both ends compare a keyed digest of what they believe
//! that they share (`findings`). `states` is the state machine, and `view` is what it sees of the lattice.

mod account_list;
mod cut;
mod findings;
mod forks;
mod frame;
mod heights;
mod iblt;
mod states;
mod view;

pub use frame::Message;
use frame::Reassembly;
use kestrel_lattice::{Acct, BlockStore, Lattice, Ref};
use serde::{Deserialize, Serialize};
use states::{Context, Opening, State};

use crate::MissingSet;

/// So many frames are kept while the archive is read. An honest peer sends two.
const MOST_UNREAD: usize = 3;

/// Keys every fingerprint. It must be fresh and secret, so that nobody can have prepared collisions.
pub type Key = [u8; 16];

/// Who asks which accounts have changed. Answering takes more bytes, since a reply is coded against the answer.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Asker {
    /// Each asks about half, which fills both directions of the link and so is quickest.
    Both,
    /// The leader, which then sends least.
    Leader,
    /// The follower, which then sends least.
    Follower,
}

/// Why a reconciliation failed. Start another, with a new key.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// A message was lost or repeated, or belongs to another reconciliation.
    #[error("a message came out of turn")]
    OutOfTurn,
    /// No honest peer sends these bytes.
    #[error("a message is malformed")]
    Malformed,
    /// The peer asks for more work than any honest reconciliation needs.
    #[error("the reconciliation goes on too long")]
    TooLong,
    /// The peer lied, or two fingerprints collided.
    #[error("the two ends disagree about what they share")]
    Disagreement,
}

impl From<kestrel_coder::Error> for Error {
    fn from(_: kestrel_coder::Error) -> Self {
        Self::Malformed
    }
}

/// What a reconciliation found out.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Outcome {
    /// What the peer is missing.
    pub missing: MissingSet,
    /// How many of the peer's blocks are not known to be held here. That is more than it will send if it has
    /// [deferred](MissingSet::deferred) some, and another reconciliation is then needed.
    pub wanted: u32,
    /// The first block of each branch that the peer is missing, where it holds a rival. These show it the double
    /// spends.
    pub fork_points: Vec<Ref>,
    /// By account number, whether the peer is known to have no block of that account that we lack. It is empty if the two
    /// ends are level.
    pub is_untouched: Vec<bool>,
    /// How many blocks the peer holds.
    pub peer_blocks: u32,
    /// The reconciliation's key.
    pub key: Key,
    /// The accounts of which the peer lacks blocks, in order of address.
    pub our_leads: Vec<Lead>,
    /// Those of the peer's [`Outcome::our_leads`] that have a height.
    pub their_leads: Vec<Lead>,
}

/// An account of which one end has blocks that the other lacks.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Lead {
    /// Its number at this end.
    pub account: Acct,
    /// Its height at the end that lacks them, if the flags and heights have shown the lead to both ends. Otherwise 0.
    pub height: u32,
    /// Whether it also stands for another account with the same prefix.
    pub has_twin: bool,
}

/// One end of a reconciliation. It is about the blocks below a mark, so the lattice may grow meanwhile.
pub struct Reconciliation {
    mark: u32,
    slice: usize,
    incoming: Reassembly,
    /// A follower has none until the first frame.
    context: Option<Box<Context>>,
    /// None once it has failed, or its outcome was taken.
    state: Option<State>,
}

impl Reconciliation {
    /// Starts one, and returns its first messages. One end leads and the other follows.
    pub fn lead(lattice: &Lattice<impl BlockStore>, mark: u32, key: Key, asker: Asker) -> (Self, Vec<Message>) {
        Self::lead_in_slices(lattice, mark, key, asker, usize::MAX)
    }

    /// The same, [in slices](Reconciliation::in_slices_of) from the first step on. There may then be no message yet.
    pub fn lead_in_slices(
        lattice: &Lattice<impl BlockStore>,
        mark: u32,
        key: Key,
        asker: Asker,
        slice: usize,
    ) -> (Self, Vec<Message>) {
        Self::lead_with(lattice, mark, Opening { key, asker, cut: None }, slice)
    }

    /// Starts one at a given cut, for tests and measurements: 0 sends every height, and `u32::MAX` uses only the IBLT.
    pub fn lead_at(lattice: &Lattice<impl BlockStore>, key: Key, cut: u32) -> (Self, Vec<Message>) {
        Self::lead_with(lattice, lattice.len(), Opening { key, asker: Asker::Both, cut: Some(cut) }, usize::MAX)
    }

    /// Joins one whose first message is about to be given to [`Reconciliation::receive`].
    pub fn follow(mark: u32) -> Self {
        Self { mark, slice: usize::MAX, incoming: Reassembly::default(), context: None, state: Some(State::Open) }
    }

    /// The same, but it reads only about so many archived blocks at a time. Call [`Reconciliation::advance`] for the rest.
    pub fn in_slices_of(self, slice: usize) -> Self {
        Self { slice, ..self }
    }

    /// Takes the peer's next message, and returns ours, which must all be sent in order even if there is an outcome.
    /// An error ends the reconciliation.
    pub fn receive(&mut self, lattice: &Lattice<impl BlockStore>, message: Message) -> Result<Vec<Message>, Error> {
        let mut state = self.state.take().ok_or(Error::OutOfTurn)?;
        match (self.incoming.push(message)?, &mut self.context) {
            (None, _) => {}
            (Some(_), Some(context)) if context.unread.len() == MOST_UNREAD => return Err(Error::OutOfTurn),
            (Some(frame), Some(context)) => context.unread.push_back(frame),
            (Some(frame), None) => {
                let (context, first) = Context::follow(lattice, self.mark, frame, self.slice)?;
                (self.context, state) = (Some(context), first);
            }
        }
        self.state = Some(state);
        if self.is_reading() { Ok(Vec::new()) } else { self.advance(lattice) }
    }

    /// Whether it has more of the archive to read before it can go on.
    pub fn is_reading(&self) -> bool {
        matches!(self.state, Some(State::Reading(_)))
    }

    /// Reads the next slice, and returns what [`Reconciliation::receive`] would.
    pub fn advance(&mut self, lattice: &Lattice<impl BlockStore>) -> Result<Vec<Message>, Error> {
        if let Some(context) = &mut self.context {
            let state = self.state.take().ok_or(Error::OutOfTurn)?;
            self.state = Some(context.advance(lattice, state, self.slice)?);
        }
        Ok(self.take_messages())
    }

    /// What the outcome will be, unless the ends disagree, but for the peer's rivals. It is known half a round trip earlier.
    pub fn forecast(&mut self) -> Option<&mut Outcome> {
        match self.state.as_mut()? {
            State::Confirm(_, outcome) | State::Done(outcome) => Some(outcome),
            _ => None,
        }
    }

    /// The outcome, once, when there is one.
    pub fn take_outcome(&mut self) -> Option<Outcome> {
        match self.state.take_if(|state| matches!(state, State::Done(_)))? {
            State::Done(outcome) => Some(outcome),
            _ => None,
        }
    }

    fn lead_with(
        lattice: &Lattice<impl BlockStore>,
        mark: u32,
        opening: Opening,
        slice: usize,
    ) -> (Self, Vec<Message>) {
        let (context, state) = Context::lead(lattice, mark, opening, slice);
        let mut leader = Self { context: Some(context), state: Some(state), slice, ..Self::follow(mark) };
        let messages = leader.take_messages();
        (leader, messages)
    }

    fn take_messages(&mut self) -> Vec<Message> {
        self.context.iter_mut().flat_map(|context| context.out.drain(..)).flat_map(|frame| frame.split()).collect()
    }
}
