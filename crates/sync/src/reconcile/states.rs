//! The state machine: what each frame leads to.

use std::collections::VecDeque;

use kestrel_lattice::{BlockStore, Lattice};

use super::cut::{Choice, Cut, Log, Sketches, first_cuts};
use super::findings::Listing;
use super::forks::Search;
use super::frame::{Confirm, Frame, Hello};
use super::heights::{Asks, Changed, Heights};
use super::iblt::{Found, Iblt};
use super::view::View;
use super::{Asker, Error, Key, Outcome, account_list};
use crate::MissingSet;

/// What is kept from the first frame to the last.
pub(super) struct Context {
    view: View,
    /// What we ask about, unless the cut is brief.
    asks: Asks,
    peer: Hello,
    /// How many archived blocks it reads at a time.
    slice: usize,
    /// Frames that have come, and wait for a [`State::Reading`] to end.
    pub unread: VecDeque<Frame>,
    /// Frames to send.
    pub out: Vec<Frame>,
}

/// Each state is named after the frame that must come next, and holds what is kept for it.
pub(super) enum State {
    Open,
    Hello(Log, u64),
    SketchesOrCut(Log),
    List,
    ListReply,
    Changed(Heights, Iblt),
    BaseCells(Heights, Iblt, Changed),
    Answer(Heights),
    Reply(Heights),
    SuspectCells(Search, Iblt),
    Ranges(Search),
    /// Our own, and the outcome if the peer's is the same.
    Confirm(Confirm, Outcome),
    Done(Outcome),
    /// No frame can be taken yet.
    Reading(Reading),
}

/// The steps that read the archive. For a peer that is a month behind they take seconds, so they go in slices.
pub(super) enum Reading {
    /// Every account's head, before the first frame.
    LeadersTips(Opening),
    /// The same, before the answer to the leader's digest and sketches.
    FollowersTips(u64, Sketches),
    /// The suspects' fingerprints.
    Filter(Search),
    /// The blocks of those that may have forked.
    Suspects(Search, Option<Found>),
    /// What the peer is missing. Our `Confirm` waits for this, so that the peer cannot finish long before us.
    Missing(Listing, u32, Confirm, Outcome),
}

/// What the leader has chosen.
pub(super) struct Opening {
    pub key: Key,
    pub asker: Asker,
    pub cut: Option<u32>,
}

impl Context {
    pub fn lead(lattice: &Lattice<impl BlockStore>, mark: u32, opening: Opening, slice: usize) -> (Box<Self>, State) {
        let mut context = Self::new(lattice, opening.key, mark, Asks::of(opening.asker, true), slice);
        let state = context.open(lattice, opening);
        (context, state)
    }

    pub fn follow(
        lattice: &Lattice<impl BlockStore>,
        mark: u32,
        first: Frame,
        slice: usize,
    ) -> Result<(Box<Self>, State), Error> {
        let Frame::Open { key, asker, digest, hello, sketches } = first else { return Err(Error::OutOfTurn) };
        let mut context = Self::new(lattice, key, mark, Asks::of(asker, false), slice);
        context.peer = hello;
        let state = context.answer_opening(lattice, digest, sketches)?;
        Ok((context, state))
    }

    fn open(&mut self, lattice: &Lattice<impl BlockStore>, opening: Opening) -> State {
        if !self.view.hash_tips(lattice, self.slice) {
            return State::Reading(Reading::LeadersTips(opening));
        }
        let Opening { key, asker, cut } = opening;
        let (digest, log) = (self.view.digest(lattice, |_| true), Log::new(lattice, &self.view));
        let sketches = cut.map_or_else(|| log.sketches_about(first_cuts(self.view.mark)), |cut| log.sketches(&[cut]));
        self.out.push(Frame::Open { key, asker, digest, hello: self.hello(lattice), sketches });
        State::Hello(log, digest)
    }

    fn answer_opening(
        &mut self,
        lattice: &Lattice<impl BlockStore>,
        digest: u64,
        sketches: Sketches,
    ) -> Result<State, Error> {
        if !self.view.hash_tips(lattice, self.slice) {
            return Ok(State::Reading(Reading::FollowersTips(digest, sketches)));
        }
        let ours = (self.peer.blocks == self.view.blocks).then(|| self.view.digest(lattice, |_| true));
        self.out.push(Frame::Hello(self.hello(lattice), ours));
        match self.without_a_cut(ours == Some(digest)) {
            Some(state) => Ok(state),
            None => self.choose_cut(lattice, Log::new(lattice, &self.view), &sketches),
        }
    }

    /// Reads a slice of the archive if that is due, and takes the frames that it then can.
    pub fn advance(
        &mut self,
        lattice: &Lattice<impl BlockStore>,
        mut state: State,
        slice: usize,
    ) -> Result<State, Error> {
        self.slice = slice;
        if let State::Reading(reading) = state {
            state = self.read(lattice, reading)?;
        }
        while !matches!(state, State::Reading(_))
            && let Some(frame) = self.unread.pop_front()
        {
            state = self.step(lattice, state, frame)?;
        }
        Ok(state)
    }

    fn step(&mut self, lattice: &Lattice<impl BlockStore>, state: State, frame: Frame) -> Result<State, Error> {
        Ok(match (state, frame) {
            (State::Hello(log, ours), Frame::Hello(hello, digest)) => {
                self.peer = hello;
                self.without_a_cut(digest == Some(ours)).unwrap_or(State::SketchesOrCut(log))
            }
            (State::SketchesOrCut(log), Frame::Sketches(sketches)) => self.choose_cut(lattice, log, &sketches)?,
            (State::SketchesOrCut(log), Frame::Cut(cut)) => self.cut_at(lattice, log, cut, Asks::Nothing),
            (State::List, Frame::List(list)) => {
                let (found, reply) = account_list::compare(&self.view, &list)?;
                self.out.push(Frame::ListReply(reply));
                self.answer(lattice, Heights::without_base(lattice, &self.view, self.asks, found))?
            }
            (State::ListReply, Frame::ListReply(reply)) => {
                let found = account_list::read(&self.view, &reply)?;
                self.answer(lattice, Heights::without_base(lattice, &self.view, self.asks, found))?
            }
            (State::Changed(heights, iblt), Frame::Changed(changed)) => State::BaseCells(heights, iblt, changed),
            (State::BaseCells(mut heights, mut iblt, changed), Frame::Cells(cells)) => match iblt.receive(&cells)? {
                Some(found) => {
                    heights.learn(&self.view, found, &changed)?;
                    self.answer(lattice, heights)?
                }
                None if iblt.cells() > 2 * (self.view.len() + self.peer.slots as usize) + 1024 => Err(Error::TooLong)?,
                None => State::BaseCells(heights, self.send_cells(iblt), changed),
            },
            (State::Answer(mut heights), Frame::Answer(answer)) => {
                self.out.extend(heights.reply(&self.view, &answer)?.map(Frame::Reply));
                self.await_reply(lattice, heights)?
            }
            (State::Reply(mut heights), Frame::Reply(reply)) => {
                heights.read_reply(&self.view, &reply)?;
                self.filter_suspects(lattice, heights)?
            }
            (State::SuspectCells(search, mut iblt), Frame::Cells(cells)) => match iblt.receive(&cells)? {
                None if search.is_worth_filtering(iblt.cells()) => State::SuspectCells(search, self.send_cells(iblt)),
                found => self.read(lattice, Reading::Suspects(search, found))?,
            },
            (State::Ranges(mut search), Frame::Ranges(step, ranges)) if step == search.steps => {
                search.read(&ranges)?;
                self.search(lattice, search)?
            }
            // An end with nothing left in any range confirms at once, in place of its half of the step.
            (State::Ranges(mut search), frame @ Frame::Confirm(steps, _)) if steps == search.steps - 1 => {
                search.decide_all();
                self.unread.push_front(frame);
                self.search(lattice, search)?
            }
            (state @ State::Confirm(..), Frame::Ranges(..)) => state,
            (State::Confirm(ours, mut outcome), Frame::Confirm(_, theirs)) => {
                ours.check(&theirs, lattice, &self.view, &mut outcome)?;
                State::Done(outcome)
            }
            _ => return Err(Error::OutOfTurn),
        })
    }

    fn new(lattice: &Lattice<impl BlockStore>, key: Key, mark: u32, asks: Asks, slice: usize) -> Box<Self> {
        let (view, (peer, unread, out)) = (View::new(lattice, key, mark), Default::default());
        Box::new(Self { view, asks, peer, slice, unread, out })
    }

    fn hello(&self, lattice: &Lattice<impl BlockStore>) -> Hello {
        Hello { blocks: self.view.blocks, slots: self.view.len() as u32, checkpoint: lattice.last_checkpoint().0 }
    }

    /// The cases that both ends can tell from the first exchange.
    fn without_a_cut(&mut self, is_same: bool) -> Option<State> {
        let (ours, theirs) = (self.view.len(), self.peer.slots as usize);
        if is_same {
            let missing = MissingSet { mark: self.view.mark, checkpoint: self.peer.checkpoint, ..Default::default() };
            Some(State::Done(Outcome { missing, peer_blocks: self.peer.blocks, ..Outcome::default() }))
        } else if account_list::is_far_smaller(ours, theirs) {
            self.out.push(Frame::List(account_list::list(&self.view)));
            Some(State::ListReply)
        } else {
            account_list::is_far_smaller(theirs, ours).then_some(State::List)
        }
    }

    fn choose_cut(
        &mut self,
        lattice: &Lattice<impl BlockStore>,
        mut log: Log,
        theirs: &Sketches,
    ) -> Result<State, Error> {
        Ok(match log.choose(theirs, &self.peer)? {
            Choice::Finer(sketches) => {
                self.out.push(Frame::Sketches(sketches));
                State::SketchesOrCut(log)
            }
            Choice::Cut(cut) => {
                self.out.push(Frame::Cut(cut));
                self.cut_at(lattice, log, cut, Asks::All)
            }
        })
    }

    /// `if_brief` is what we ask about if the cut is brief.
    fn cut_at(&mut self, lattice: &Lattice<impl BlockStore>, log: Log, cut: Cut, if_brief: Asks) -> State {
        // It is a byte a block, and memory is about to peak.
        drop(log);
        let (heights, base) = Heights::above(lattice, &self.view, if cut.is_brief { if_brief } else { self.asks }, cut);
        self.out.push(Frame::Changed(heights.changed(&self.view)));
        State::Changed(heights, self.send_cells(Iblt::new(self.view.salt(), base, cut.distance)))
    }

    fn send_cells(&mut self, mut iblt: Iblt) -> Iblt {
        self.out.push(Frame::Cells(iblt.more()));
        iblt
    }

    fn answer(&mut self, lattice: &Lattice<impl BlockStore>, heights: Heights) -> Result<State, Error> {
        self.out.extend(heights.answer(&self.view).map(Frame::Answer));
        if heights.awaits_answer() { Ok(State::Answer(heights)) } else { self.await_reply(lattice, heights) }
    }

    fn await_reply(&mut self, lattice: &Lattice<impl BlockStore>, heights: Heights) -> Result<State, Error> {
        if heights.awaits_reply(&self.view) {
            Ok(State::Reply(heights))
        } else {
            self.filter_suspects(lattice, heights)
        }
    }

    fn filter_suspects(&mut self, lattice: &Lattice<impl BlockStore>, heights: Heights) -> Result<State, Error> {
        let search = Search::new(heights.conclude(lattice, &self.view));
        self.read(
            lattice,
            if search.needs_filter() { Reading::Filter(search) } else { Reading::Suspects(search, None) },
        )
    }

    fn read(&mut self, lattice: &Lattice<impl BlockStore>, reading: Reading) -> Result<State, Error> {
        Ok(match reading {
            Reading::LeadersTips(opening) => self.open(lattice, opening),
            Reading::FollowersTips(digest, sketches) => self.answer_opening(lattice, digest, sketches)?,
            Reading::Filter(mut search) => match search.filter(lattice, &self.view, self.slice) {
                Some(iblt) => State::SuspectCells(search, self.send_cells(iblt)),
                None => State::Reading(Reading::Filter(search)),
            },
            Reading::Suspects(mut search, found) => {
                if search.begin(lattice, &self.view, found.as_ref(), self.slice)? {
                    return self.search(lattice, search);
                }
                State::Reading(Reading::Suspects(search, found))
            }
            Reading::Missing(mut listing, steps, confirm, mut outcome) => {
                if listing.advance(lattice, &mut outcome.missing, self.slice) {
                    return Ok(self.confirm(steps, confirm, outcome));
                }
                State::Reading(Reading::Missing(listing, steps, confirm, outcome))
            }
        })
    }

    fn search(&mut self, lattice: &Lattice<impl BlockStore>, mut search: Search) -> Result<State, Error> {
        if let Some(ranges) = search.write() {
            self.out.push(Frame::Ranges(search.steps, ranges));
            return Ok(State::Ranges(search));
        }
        let steps = search.steps;
        match search.finish().conclude(lattice, &self.view, &self.peer) {
            (confirm, outcome, Some(listing)) => self.read(lattice, Reading::Missing(listing, steps, confirm, outcome)),
            (confirm, outcome, None) => Ok(self.confirm(steps, confirm, outcome)),
        }
    }

    fn confirm(&mut self, steps: u32, confirm: Confirm, outcome: Outcome) -> State {
        self.out.push(Frame::Confirm(steps, confirm.clone()));
        State::Confirm(confirm, outcome)
    }
}
