//! A round: two devices find out exactly which of its blocks the other lacks.
//!
//! Two logs that were once in step begin with nearly the same blocks. So a round has three parts.
//!
//! 1. `cut`: agree on a place in the logs below which they hardly differ. Each end's *base* is its blocks below the
//!    cut, and as a rule every `open`.
//! 2. `rateless`: find the few accounts whose base differs after all. `heights`: say which accounts have changed above
//!    the cut. That settles every account that changed at one end only. The rest are *suspects*, and their heights are
//!    exchanged.
//! 3. `rows`: compare the suspects' blocks at chosen sequence numbers, until each fork is found.
//!
//! A cut at the end of the logs is plain rateless reconciliation of heads, and a cut at the start is plain packed
//! heights. A bad cut costs bytes, never a wrong answer: last of all, both ends compare a keyed digest of what they
//! believe that they share.

mod cut;
mod dialogue;
mod findings;
mod heights;
mod note;
mod rateless;
mod roster;
mod rows;
mod view;

use dialogue::{Awaited, Dialogue};
use kestrel_lattice::{BlockStore, Lattice, Ref};
pub use note::Message;
use note::Post;
use serde::{Deserialize, Serialize};

use crate::Lack;

/// Keys every short name in a round. It must be fresh and secret, so that no one can have prepared collisions.
pub type Key = [u8; 16];

/// Who asks which accounts have changed. Answering takes the more bytes, since a reply can lean on the answer.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Asker {
    /// Each about half, which fills both directions of the link and so is quickest.
    Both,
    /// It then sends least.
    Leader,
    /// Likewise.
    Follower,
}

/// Why a round failed. Start another, with a new key.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// A message was lost or repeated, or belongs to another round.
    #[error("a message came out of turn")]
    OutOfTurn,
    /// No honest peer sends these bytes.
    #[error("a message is malformed")]
    Malformed,
    /// The peer asks for more work than any honest round needs.
    #[error("the round goes on too long")]
    TooLong,
    /// The peer lied, or two short names collided.
    #[error("the two ends disagree about what they share")]
    Disagreement,
}

impl From<kestrel_coder::Error> for Error {
    fn from(_: kestrel_coder::Error) -> Self {
        Self::Malformed
    }
}

/// What a round found out.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Outcome {
    /// What the peer lacks.
    pub lack: Lack,
    /// How many of the peer's blocks we lack.
    pub wanted: u32,
    /// See [`Round::fork_points`].
    pub fork_points: Vec<Ref>,
}

/// One end of a round. It speaks of the blocks that were held when it began; the lattice may grow meanwhile.
pub struct Round {
    mark: u32,
    post: Post,
    stage: Stage,
    fork_points: Vec<Ref>,
}

enum Stage {
    /// The follower, before the first message.
    Idle,
    Busy(Box<Dialogue>, Box<Awaited>),
    Done(Outcome),
    /// It failed, or its outcome was taken.
    Over,
}

impl Round {
    /// Starts a round, and returns its first messages. One end leads and the other follows.
    pub fn lead<S: BlockStore>(lattice: &Lattice<S>, key: Key) -> (Self, Vec<Message>) {
        Self::lead_below(lattice, lattice.len(), key, Asker::Both)
    }

    /// [`Round::lead`], as if only the blocks below `mark` were held.
    pub fn lead_below<S: BlockStore>(lattice: &Lattice<S>, mark: u32, key: Key, asker: Asker) -> (Self, Vec<Message>) {
        Self::lead_with(lattice, mark, key, None, asker)
    }

    /// [`Round::lead`] with the cut given, for tests and measurements: 0 is packed heights and `u32::MAX` is rateless.
    pub fn lead_at<S: BlockStore>(lattice: &Lattice<S>, key: Key, cut: u32) -> (Self, Vec<Message>) {
        Self::lead_with(lattice, lattice.len(), key, Some(cut), Asker::Both)
    }

    /// Joins a round whose first message is about to be given to [`Round::receive`].
    pub fn follow<S: BlockStore>(lattice: &Lattice<S>) -> Self {
        Self::follow_below(lattice.len())
    }

    /// [`Round::follow`], as if only the blocks below `mark` were held.
    pub fn follow_below(mark: u32) -> Self {
        Self { mark, post: Post::default(), stage: Stage::Idle, fork_points: Vec::new() }
    }

    /// Takes the peer's next message, and returns ours, which must all be sent, in order, even if the round is done.
    /// An error ends the round.
    pub fn receive<S: BlockStore>(&mut self, lattice: &Lattice<S>, message: Message) -> Result<Vec<Message>, Error> {
        let stage = std::mem::replace(&mut self.stage, Stage::Over);
        let (dialogue, awaited) = match (stage, self.post.receive(message)?) {
            (Stage::Idle, Some(note)) => Dialogue::follow(lattice, self.mark, note)?,
            (Stage::Busy(mut dialogue, awaited), Some(note)) => {
                let awaited = dialogue.hear(lattice, *awaited, note)?;
                (dialogue, awaited)
            }
            (stage @ (Stage::Idle | Stage::Busy(..)), None) => {
                self.stage = stage;
                return Ok(Vec::new());
            }
            _ => return Err(Error::OutOfTurn),
        };
        Ok(self.go_on(dialogue, awaited))
    }

    /// The first block of each branch that the peer lacks, where it holds a rival: these show it the double spends.
    /// They are known, though not yet confirmed, up to a round trip before the outcome. Until then there are none.
    pub fn fork_points(&self) -> &[Ref] {
        &self.fork_points
    }

    /// What [`Outcome::wanted`] will be, unless the round fails. It is known half a round trip before the outcome.
    pub fn wanted(&self) -> Option<u32> {
        match &self.stage {
            Stage::Busy(dialogue, awaited) => match &**awaited {
                Awaited::Confirm(_, ours) => Some(dialogue.wanted(ours)),
                _ => None,
            },
            Stage::Done(outcome) => Some(outcome.wanted),
            Stage::Idle | Stage::Over => None,
        }
    }

    /// The outcome, once, when the round is done.
    pub fn take_outcome(&mut self) -> Option<Outcome> {
        match std::mem::replace(&mut self.stage, Stage::Over) {
            Stage::Done(outcome) => Some(outcome),
            stage => {
                self.stage = stage;
                None
            }
        }
    }

    fn lead_with<S: BlockStore>(
        lattice: &Lattice<S>,
        mark: u32,
        key: Key,
        cut: Option<u32>,
        asker: Asker,
    ) -> (Self, Vec<Message>) {
        let (mut round, (dialogue, awaited)) =
            (Self::follow_below(mark), Dialogue::lead(lattice, mark, key, cut, asker));
        let messages = round.go_on(dialogue, awaited);
        (round, messages)
    }

    fn go_on(&mut self, mut dialogue: Box<Dialogue>, awaited: Awaited) -> Vec<Message> {
        let messages = dialogue.out.drain(..).flat_map(|note| self.post.send(&note)).collect();
        match &awaited {
            Awaited::Confirm(_, ours) => self.fork_points.clone_from(&ours.fork_points),
            Awaited::Nothing(outcome) => self.fork_points.clone_from(&outcome.fork_points),
            _ => {}
        }
        self.stage = match awaited {
            Awaited::Nothing(outcome) => Stage::Done(outcome),
            awaited => Stage::Busy(dialogue, Box::new(awaited)),
        };
        messages
    }
}
