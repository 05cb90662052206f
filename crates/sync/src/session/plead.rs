//! Holding on to a bundle while an aggregate of it is mended, and answering others who do. See [`crate::bundle::RepairRequest`].

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use kestrel_lattice::{BlockStore, Lattice};

use super::job::{Job, Origin, Work};
use super::talk::{Giving, Stage};
use super::{Merge, Message};
use crate::Peer;
use crate::bundle::{Error, Repair, RepairRequest, Unrepaired};
use crate::transfer::Depot;

/// How long one neighbour's answer is waited for before the next is asked, and the pause once all have declined.
const PATIENCE: Duration = Duration::from_secs(10);
const PAUSE: Duration = Duration::from_secs(2);
/// A bundle is given up when a plea has gone unanswered this long. Fetching a large one again would take longer.
const LARGE_PATIENCE: Duration = Duration::from_secs(180);
const SMALL_PATIENCE: Duration = Duration::from_secs(25);

/// The pleas that are open at this end, both ways.
#[derive(Default)]
pub(super) struct Pleas {
    ours: BTreeMap<u32, Case>,
    opened: u32,
    /// The peers for whom a job is running. Each gets one at a time.
    answering: BTreeSet<Peer>,
}

/// A doubted bundle.
pub(super) struct Case {
    pub origin: Origin,
    pub blocks: usize,
    pub doubted: Unrepaired,
    /// When its current plea was first made, and who has answered that falsely.
    since: Duration,
    liars: BTreeSet<Peer>,
    /// Who has said that they do not hold its heads, though they claimed to have its blocks.
    declined: BTreeSet<Peer>,
    asked: Option<Peer>,
    ask_at: Duration,
}

impl Case {
    pub fn new(now: Duration, origin: Origin, blocks: usize, doubted: Unrepaired) -> Self {
        let (liars, declined) = Default::default();
        Self { origin, blocks, doubted, since: now, liars, declined, asked: None, ask_at: now }
    }
}

impl Pleas {
    pub fn open(&mut self, case: Case) {
        self.opened = self.opened.wrapping_add(1);
        self.ours.insert(self.opened, case);
    }

    pub fn reopen(&mut self, mut case: Case, liar: Peer) {
        case.liars.insert(liar);
        self.open(Case { ask_at: Duration::ZERO, ..case });
    }
}

impl<D: Depot> Merge<D> {
    /// Asks whoever gave each doubted bundle. For a large one, any neighbour will do, so they are asked in turn.
    pub(super) fn plead<S: BlockStore>(&mut self, now: Duration, lattice: &Lattice<S>) {
        // A doubted bundle holds the one place for heavy work, so it gives way when there is other.
        let is_asked = |stage: &Stage| matches!(stage, Stage::Trading(Giving::Asked(offer)) if offer.is_heavy);
        let is_in_the_way = self.swarm.whole() > 1 || self.neighbours.values().any(|them| is_asked(&them.talk.stage));
        let is_hopeless = |_: &u32, case: &mut Case| match case.origin {
            Origin::Inline(ticket, _) => {
                let is_there = self.neighbours.contains_key(&ticket.peer) && case.liars.is_empty();
                !is_there || now > case.since + SMALL_PATIENCE
            }
            // If all who have its blocks deny these heads, a name in it was read wrongly here, and waiting for
            // another answer would only hold up the rounds that can put that right.
            Origin::Swarm(name, _) => {
                let mut servers = self.swarm.servers(name).peekable();
                let is_misread = servers.peek().is_some()
                    && servers.all(|peer| case.declined.contains(&peer) || case.liars.contains(&peer));
                now > case.since
                    + if is_misread {
                        PATIENCE
                    } else if is_in_the_way {
                        SMALL_PATIENCE
                    } else {
                        LARGE_PATIENCE
                    }
            }
        };
        for (_, case) in self.pleas.ours.extract_if(.., is_hopeless).collect::<Vec<_>>() {
            self.refuse(now, lattice, case.origin, Error::Unproved);
        }
        for (&number, case) in &mut self.pleas.ours {
            if self.neighbours.is_empty() {
                case.since = now;
            }
            if now < case.ask_at && case.asked.is_none_or(|peer| self.neighbours.contains_key(&peer)) {
                continue;
            }
            case.asked = match case.origin {
                Origin::Inline(ticket, _) => Some(ticket.peer),
                Origin::Swarm(..) => {
                    self.neighbours.keys().copied().find(|peer| Some(*peer) > case.asked && !case.liars.contains(peer))
                }
            };
            case.ask_at = now + if case.asked.is_some() { PATIENCE } else { PAUSE };
            self.out.extend(case.asked.map(|peer| (peer, Message::RepairRequest(number, case.doubted.request()))));
        }
    }

    pub(super) fn take_mend<S: BlockStore>(
        &mut self,
        now: Duration,
        lattice: &Lattice<S>,
        peer: Peer,
        (number, mend): (u32, Option<Repair>),
    ) {
        let Some(mut case) = self.pleas.ours.remove(&number) else { return };
        let giver = match case.origin {
            Origin::Inline(ticket, _) => ticket.peer == peer,
            Origin::Swarm(name, _) => self.promised.get(&peer).is_some_and(|(promised, _)| *promised == name),
        };
        let may_answer = !case.liars.contains(&peer) && (giver || matches!(case.origin, Origin::Swarm(..)));
        match mend {
            Some(mend) if may_answer => return self.jobs.push(Job(Box::new(Work::Repair(case, peer, mend)))),
            // Its own packer does not hold these heads, so a name in it was read wrongly here.
            None if giver => return self.refuse(now, lattice, case.origin, Error::Unproved),
            None if case.asked == Some(peer) => {
                let serves =
                    matches!(case.origin, Origin::Swarm(name, _) if self.swarm.servers(name).any(|it| it == peer));
                case.declined.extend(serves.then_some(peer));
                case.ask_at = now;
            }
            _ => {}
        }
        self.pleas.ours.insert(number, case);
    }

    pub(super) fn take_plea<S: BlockStore>(
        &mut self,
        now: Duration,
        lattice: &Lattice<S>,
        peer: Peer,
        number: u32,
        plea: &RepairRequest,
    ) {
        if self.pleas.answering.contains(&peer) || !self.budgets.pleas.take(now, self.neighbours[&peer].key) {
            return;
        }
        match plea.prepare(lattice) {
            Some(inquiry) => {
                self.pleas.answering.insert(peer);
                self.jobs.push(Job(Box::new(Work::Inquire(peer, number, inquiry))));
            }
            None => self.out.push((peer, Message::Repair(number, None))),
        }
    }

    pub(super) fn answer_plea(&mut self, peer: Peer, number: u32, mend: Repair) {
        self.pleas.answering.remove(&peer);
        if self.neighbours.contains_key(&peer) {
            self.out.push((peer, Message::Repair(number, Some(mend))));
        }
    }
}
