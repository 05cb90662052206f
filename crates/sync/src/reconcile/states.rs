//! The state machine: what each frame leads to.

use kestrel_lattice::{BlockStore, Lattice};

use super::cut::{Choice, Cut, Log, Sketches, first_cuts};
use super::forks::Search;
use super::frame::{Confirm, Frame, Hello};
use super::heights::{Asks, Changed, Heights};
use super::iblt::Iblt;
use super::view::View;
use super::{Asker, Error, Key, Outcome, account_list};
use crate::MissingSet;

/// What is kept from the first frame to the last.
pub(super) struct Context {
    view: View,
    /// What we ask about, unless the cut is brief.
    asks: Asks,
    peer: Hello,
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
}

impl Context {
    pub fn lead(
        lattice: &Lattice<impl BlockStore>,
        mark: u32,
        key: Key,
        asker: Asker,
        cut: Option<u32>,
    ) -> (Box<Self>, State) {
        let mut context = Self::new(lattice, key, mark, Asks::of(asker, true));
        let (digest, log) = (context.view.digest(lattice, |_| true), Log::new(lattice, &context.view));
        let sketches = cut.map_or_else(|| log.sketches_about(first_cuts(mark)), |cut| log.sketches(&[cut]));
        context.out.push(Frame::Open { key, asker, digest, hello: context.hello(lattice), sketches });
        (context, State::Hello(log, digest))
    }

    pub fn follow(lattice: &Lattice<impl BlockStore>, mark: u32, first: Frame) -> Result<(Box<Self>, State), Error> {
        let Frame::Open { key, asker, digest, hello, sketches } = first else { return Err(Error::OutOfTurn) };
        let mut context = Self::new(lattice, key, mark, Asks::of(asker, false));
        let ours = (hello.blocks == context.view.blocks).then(|| context.view.digest(lattice, |_| true));
        context.peer = hello;
        context.out.push(Frame::Hello(context.hello(lattice), ours));
        let state = match context.without_a_cut(ours == Some(digest)) {
            Some(state) => state,
            None => context.choose_cut(lattice, Log::new(lattice, &context.view), &sketches)?,
        };
        Ok((context, state))
    }

    /// Takes each frame after the first.
    pub fn step(&mut self, lattice: &Lattice<impl BlockStore>, state: State, frame: Frame) -> Result<State, Error> {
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
                found => self.search(lattice, search.begin(lattice, &self.view, found)?),
            },
            (State::Ranges(mut search), Frame::Ranges(step, ranges)) if step == search.steps => {
                search.read(&ranges)?;
                self.search(lattice, search)
            }
            // An end with nothing left in any range confirms at once, in place of its half of the step.
            (State::Ranges(mut search), frame @ Frame::Confirm(steps, _)) if steps == search.steps - 1 => {
                search.decide_all();
                let state = self.search(lattice, search);
                self.step(lattice, state, frame)?
            }
            (state @ State::Confirm(..), Frame::Ranges(..)) => state,
            (State::Confirm(ours, mut outcome), Frame::Confirm(_, theirs)) => {
                ours.check(&theirs, lattice, &self.view, &mut outcome)?;
                State::Done(outcome)
            }
            _ => return Err(Error::OutOfTurn),
        })
    }

    fn new(lattice: &Lattice<impl BlockStore>, key: Key, mark: u32, asks: Asks) -> Box<Self> {
        Box::new(Self { view: View::new(lattice, key, mark), asks, peer: Hello::default(), out: Vec::new() })
    }

    fn hello(&self, lattice: &Lattice<impl BlockStore>) -> Hello {
        Hello { blocks: self.view.blocks, slots: self.view.len() as u32, checkpoint: lattice.last_checkpoint().0 }
    }

    /// The cases that both ends can tell from the first exchange.
    fn without_a_cut(&mut self, is_same: bool) -> Option<State> {
        let (ours, theirs) = (self.view.len(), self.peer.slots as usize);
        if is_same {
            let missing = MissingSet { mark: self.view.mark, checkpoint: self.peer.checkpoint, ..Default::default() };
            Some(State::Done(Outcome { missing, ..Outcome::default() }))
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
        let mut search = Search::new(heights.conclude(lattice, &self.view));
        Ok(match search.filter(lattice, &self.view) {
            Some(iblt) => State::SuspectCells(search, self.send_cells(iblt)),
            None => self.search(lattice, search.begin(lattice, &self.view, None)?),
        })
    }

    fn search(&mut self, lattice: &Lattice<impl BlockStore>, mut search: Search) -> State {
        if let Some(ranges) = search.write() {
            self.out.push(Frame::Ranges(search.steps, ranges));
            return State::Ranges(search);
        }
        let steps = search.steps;
        let (confirm, outcome) = search.finish().conclude(lattice, &self.view, &self.peer);
        self.out.push(Frame::Confirm(steps, confirm.clone()));
        State::Confirm(confirm, outcome)
    }
}
