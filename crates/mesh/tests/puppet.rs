//! A neighbour that says what a test writes, with any number of enrolled keys.

use std::time::Duration;

use kestrel_mesh::wire::{CREDIT, Frame, Item, Key, Search, Stream};
use kestrel_mesh::{Ask, Kind, Question, Tier};

use crate::sim::{Conduct, EPOCH, REPORT_BYTES, Sim, body, keys};

pub struct Puppet {
    me: usize,
    victim: usize,
    next_label: u64,
}

/// The key of the fourth round of every ask below.
const WIDEST: Key = [9; 16];

/// An ask that key number `key` signed at some time of the simulation.
pub fn signed(key: usize, kind: Kind, at: Duration) -> Ask {
    signed_for(key, kind, EPOCH + at, body(80, REPORT_BYTES))
}

pub fn signed_for(key: usize, kind: Kind, calendar: Duration, body: Vec<u8>) -> Ask {
    let question = Question { asker: keys::asker(key), kind, needs: Tier::Certified, challenge: [0; 16], body };
    let anchor = (0..4).fold(WIDEST, |key, _| std::array::from_fn(|index| blake3::hash(&key).as_bytes()[index]));
    let ask = Ask { question, serial: calendar.as_millis() as u64, anchor, seal: Vec::new() };
    Ask { seal: keys::seal(ask.question.asker, &ask.subject()), ..ask }
}

impl Puppet {
    pub fn beside(sim: &mut Sim, me: usize, victim: usize) -> Self {
        sim.set_conduct(me, Conduct::Puppet);
        sim.chain(&[me, victim]);
        Self { me, victim, next_label: 0 }
    }

    pub fn ask(&mut self, sim: &mut Sim, ask: Ask) {
        self.send_ask(sim, ask, None);
    }

    /// The same with the greatest radius.
    pub fn flood(&mut self, sim: &mut Sim, ask: Ask) {
        self.send_ask(sim, ask, Some(Search { round: 4, key: WIDEST, radius: 63 }));
    }

    pub fn cancel_last(&self, sim: &mut Sim, stream: Stream) {
        self.say(sim, stream, &Item::Cancel(self.next_label).to_bytes());
    }

    pub fn say(&self, sim: &mut Sim, stream: Stream, bytes: &[u8]) {
        for chunk in bytes.chunks(CREDIT) {
            let mut frame = Frame::default();
            frame.chunks[stream as usize] = chunk.to_vec();
            if self.is_linked(sim) {
                sim.say(self.me, self.victim, frame);
            }
        }
    }

    pub fn is_linked(&self, sim: &Sim) -> bool {
        sim.neighbours(self.me).contains(&self.victim)
    }

    fn send_ask(&mut self, sim: &mut Sim, ask: Ask, search: Option<Search>) {
        self.next_label += 1;
        let stream = ask.question.kind.stream();
        self.say(sim, stream, &Item::Ask { label: self.next_label, links: 0, idle_seconds: 0, ask, search }.to_bytes());
    }
}
