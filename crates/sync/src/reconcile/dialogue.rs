//! The order of a round: what each note leads to.

use kestrel_lattice::{BlockStore, Lattice};

use super::cut::{Choice, Cut, Ladder, Log, first_cuts};
use super::findings::Shared;
use super::heights::{Asks, Changed, Heights};
use super::note::{Confirm, Hello, Note};
use super::rateless::Rateless;
use super::rows::Search;
use super::view::View;
use super::{Asker, Error, Key, Outcome, roster};
use crate::Lack;

/// What is kept from the first note to the last.
pub(super) struct Dialogue {
    view: View,
    /// What we ask about, unless the cut is brief.
    asks: Asks,
    peer: Hello,
    /// The peer's last word, if its search ended before ours.
    confirmed: Option<Confirm>,
    /// Notes to send.
    pub out: Vec<Note>,
}

/// The note that must come next, and what is kept for it.
pub(super) enum Awaited {
    Hello(Log, u64),
    Ladder(Log),
    Roster,
    Strangers,
    Changed(Heights, Rateless),
    Base(Heights, Rateless, Changed),
    Answer(Heights),
    Reply(Heights),
    Sift(Search, Rateless),
    Rows(Search),
    Confirm(Search, Shared),
    Nothing(Outcome),
}

impl Dialogue {
    pub fn lead<S: BlockStore>(
        lattice: &Lattice<S>,
        mark: u32,
        key: Key,
        cut: Option<u32>,
        asker: Asker,
    ) -> (Box<Self>, Awaited) {
        let (cuts, mut dialogue) = (first_cuts(mark), Self::new(lattice, key, mark, Asks::of(asker, true)));
        let (digest, log) = (dialogue.view.digest(lattice, |_| true), Log::new(lattice, &dialogue.view));
        let ladder = cut.map_or_else(|| log.ladder_about(cuts), |cut| log.ladder(&[cut]));
        dialogue.out.push(Note::Open { key, asker, digest, hello: dialogue.hello(lattice), ladder });
        (dialogue, Awaited::Hello(log, digest))
    }

    pub fn follow<S: BlockStore>(lattice: &Lattice<S>, mark: u32, first: Note) -> Result<(Box<Self>, Awaited), Error> {
        let Note::Open { key, asker, digest, hello, ladder } = first else { return Err(Error::OutOfTurn) };
        let mut dialogue = Self::new(lattice, key, mark, Asks::of(asker, false));
        let ours = (hello.blocks == dialogue.view.mark).then(|| dialogue.view.digest(lattice, |_| true));
        dialogue.peer = hello;
        dialogue.out.push(Note::Hello(dialogue.hello(lattice), ours));
        let awaited = match dialogue.without_a_cut(ours == Some(digest)) {
            Some(awaited) => awaited,
            None => dialogue.climb(lattice, Log::new(lattice, &dialogue.view), &ladder)?,
        };
        Ok((dialogue, awaited))
    }

    /// Takes each note after the first.
    pub fn hear<S: BlockStore>(
        &mut self,
        lattice: &Lattice<S>,
        awaited: Awaited,
        note: Note,
    ) -> Result<Awaited, Error> {
        Ok(match (awaited, note) {
            (Awaited::Hello(log, ours), Note::Hello(hello, digest)) => {
                self.peer = hello;
                self.without_a_cut(digest == Some(ours)).unwrap_or(Awaited::Ladder(log))
            }
            (Awaited::Ladder(log), Note::Ladder(ladder)) => self.climb(lattice, log, &ladder)?,
            (Awaited::Ladder(log), Note::Cut(cut)) => self.cut_at(lattice, log, cut, Asks::Nothing),
            (Awaited::Roster, Note::Roster(roster)) => {
                let (overlap, strangers) = roster::compare(&self.view, &roster)?;
                self.out.push(Note::Strangers(strangers));
                self.answer(lattice, Heights::without_base(lattice, &self.view, self.asks, overlap))?
            }
            (Awaited::Strangers, Note::Strangers(strangers)) => {
                let overlap = roster::read(&self.view, &strangers)?;
                self.answer(lattice, Heights::without_base(lattice, &self.view, self.asks, overlap))?
            }
            (Awaited::Changed(heights, rateless), Note::Changed(changed)) => Awaited::Base(heights, rateless, changed),
            (Awaited::Base(mut heights, mut rateless, changed), Note::Cells(cells)) => {
                match rateless.receive(&cells)? {
                    Some(found) => {
                        heights.learn(&self.view, found, &changed)?;
                        self.answer(lattice, heights)?
                    }
                    None if rateless.cells() > 2 * (self.view.len() + self.peer.slots as usize) + 1024 => {
                        return Err(Error::TooLong);
                    }
                    None => {
                        self.out.push(Note::Cells(rateless.more()));
                        Awaited::Base(heights, rateless, changed)
                    }
                }
            }
            (Awaited::Answer(mut heights), Note::Answer(answer)) => {
                self.out.extend(heights.reply(&self.view, &answer)?.map(Note::Reply));
                self.await_reply(lattice, heights)?
            }
            (Awaited::Reply(mut heights), Note::Reply(reply)) => {
                heights.read_reply(&self.view, &reply)?;
                self.sift(lattice, heights)?
            }
            (Awaited::Sift(search, mut rateless), Note::Cells(cells)) => match rateless.receive(&cells)? {
                None if search.is_worth_sifting(rateless.cells()) => {
                    self.out.push(Note::Cells(rateless.more()));
                    Awaited::Sift(search, rateless)
                }
                found => self.begin_search(lattice, search, found.as_ref().map(|found| &found.different[..]))?,
            },
            (Awaited::Rows(mut search), Note::Rows(rows)) => {
                search.read(lattice, &self.view, &rows)?;
                self.search(lattice, search)?
            }
            (Awaited::Confirm(mut search, ours), Note::Rows(rows)) => {
                search.read(lattice, &self.view, &rows)?;
                self.out.extend(search.write(lattice, &self.view).map(Note::Rows));
                Awaited::Confirm(search, ours)
            }
            (Awaited::Rows(search), Note::Confirm(theirs)) if self.confirmed.is_none() => {
                self.confirmed = Some(theirs);
                Awaited::Rows(search)
            }
            (Awaited::Confirm(search, ours), Note::Confirm(theirs)) => self.conclude(lattice, search, ours, &theirs)?,
            _ => return Err(Error::OutOfTurn),
        })
    }

    /// How many of the peer's blocks we lack, if it agrees with what we believe that both hold.
    pub fn wanted(&self, ours: &Shared) -> u32 {
        self.peer.blocks.saturating_sub(ours.confirm.blocks)
    }

    fn new<S: BlockStore>(lattice: &Lattice<S>, key: Key, mark: u32, asks: Asks) -> Box<Self> {
        Box::new(Self {
            view: View::new(lattice, key, mark),
            asks,
            peer: Hello::default(),
            confirmed: None,
            out: Vec::new(),
        })
    }

    fn hello<S: BlockStore>(&self, lattice: &Lattice<S>) -> Hello {
        Hello { blocks: self.view.mark, slots: self.view.len() as u32, checkpoint: lattice.last_checkpoint().0 }
    }

    /// The cases that both ends can tell from the first exchange.
    fn without_a_cut(&mut self, same: bool) -> Option<Awaited> {
        let (ours, theirs) = (self.view.len(), self.peer.slots as usize);
        if same {
            let lack = Lack { mark: self.view.mark, checkpoint: self.peer.checkpoint, ..Lack::default() };
            Some(Awaited::Nothing(Outcome { lack, wanted: 0, fork_points: Vec::new() }))
        } else if roster::is_far_smaller(ours, theirs) {
            self.out.push(Note::Roster(roster::list(&self.view)));
            Some(Awaited::Strangers)
        } else {
            roster::is_far_smaller(theirs, ours).then_some(Awaited::Roster)
        }
    }

    fn climb<S: BlockStore>(&mut self, lattice: &Lattice<S>, mut log: Log, ladder: &Ladder) -> Result<Awaited, Error> {
        Ok(match log.choose(ladder, &self.peer)? {
            Choice::Closer(ladder) => {
                self.out.push(Note::Ladder(ladder));
                Awaited::Ladder(log)
            }
            Choice::Cut(cut) => {
                self.out.push(Note::Cut(cut));
                self.cut_at(lattice, log, cut, Asks::All)
            }
        })
    }

    /// `if_brief` is what we ask about if the cut is brief.
    fn cut_at<S: BlockStore>(&mut self, lattice: &Lattice<S>, log: Log, cut: Cut, if_brief: Asks) -> Awaited {
        // It is a byte a block, and memory is about to peak.
        drop(log);
        let asks = if cut.is_brief { if_brief } else { self.asks };
        let (heights, base) = Heights::above(lattice, &self.view, asks, cut);
        let mut rateless = Rateless::new(self.view.salt(), base, cut.distance);
        self.out.extend([Note::Changed(heights.changed(&self.view)), Note::Cells(rateless.more())]);
        Awaited::Changed(heights, rateless)
    }

    fn answer<S: BlockStore>(&mut self, lattice: &Lattice<S>, heights: Heights) -> Result<Awaited, Error> {
        self.out.extend(heights.answer(&self.view).map(Note::Answer));
        if heights.awaits_answer() { Ok(Awaited::Answer(heights)) } else { self.await_reply(lattice, heights) }
    }

    fn await_reply<S: BlockStore>(&mut self, lattice: &Lattice<S>, heights: Heights) -> Result<Awaited, Error> {
        if heights.awaits_reply(&self.view) { Ok(Awaited::Reply(heights)) } else { self.sift(lattice, heights) }
    }

    fn sift<S: BlockStore>(&mut self, lattice: &Lattice<S>, heights: Heights) -> Result<Awaited, Error> {
        let search = Search::new(heights.conclude(lattice, &self.view));
        let Some(mut rateless) = search.sieve(lattice, &self.view) else {
            return self.begin_search(lattice, search, None);
        };
        self.out.push(Note::Cells(rateless.more()));
        Ok(Awaited::Sift(search, rateless))
    }

    fn begin_search<S: BlockStore>(
        &mut self,
        lattice: &Lattice<S>,
        mut search: Search,
        sifted: Option<&[u64]>,
    ) -> Result<Awaited, Error> {
        search.begin(lattice, &self.view, sifted);
        self.search(lattice, search)
    }

    fn search<S: BlockStore>(&mut self, lattice: &Lattice<S>, mut search: Search) -> Result<Awaited, Error> {
        self.out.extend(search.write(lattice, &self.view).map(Note::Rows));
        if !search.is_over() {
            return Ok(Awaited::Rows(search));
        }
        let ours = Shared::new(lattice, &self.view, &mut search.findings, &search.suspects);
        self.out.push(Note::Confirm(ours.confirm.clone()));
        match self.confirmed.take() {
            Some(theirs) => self.conclude(lattice, search, ours, &theirs),
            None => Ok(Awaited::Confirm(search, ours)),
        }
    }

    fn conclude<S: BlockStore>(
        &self,
        lattice: &Lattice<S>,
        search: Search,
        ours: Shared,
        theirs: &Confirm,
    ) -> Result<Awaited, Error> {
        ours.conclude(lattice, &self.view, search.findings, &self.peer, theirs).map(Awaited::Nothing)
    }
}
