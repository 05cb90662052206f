//! A stand-in for a full node's server. It holds a head until it could have had a stamp, and answers the rest at once.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use kestrel_mesh::{Ask, Asker, Kind, Mesh, Now, Request, Role, Ticket, Tier};

use super::{Conduct, keys};

/// A report with no evidence and no signer, and one with a leaf, as measured on real processes.
pub const REPORT_BYTES: usize = 255;
pub const LEAF_BYTES: usize = 1700;
/// A stamp takes so long at the gateway, and longer for each link from it.
pub const STAMP: Duration = Duration::from_secs(2);
const STAMP_A_LINK: Duration = Duration::from_millis(80);

#[derive(Default)]
pub struct Server {
    pub open: BTreeMap<Ticket, Arc<Ask>>,
    /// The questions that it has been asked, each once however often it came.
    pub questions: BTreeSet<[u8; 32]>,
    due: BTreeSet<(Duration, Ticket, Step)>,
    /// The heads that wait for the ledger to come in reach.
    cut_off: Vec<Ticket>,
    versions: BTreeMap<Asker, u8>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Step {
    Hold,
    Answer,
}

/// The body of a question, which says how large its answer is.
pub fn body(bytes: usize, answer_bytes: usize) -> Vec<u8> {
    let mut body = (answer_bytes as u32).to_le_bytes().to_vec();
    body.resize(bytes, 0);
    body
}

impl Server {
    pub fn due_at(&self) -> Option<Duration> {
        self.due.first().map(|(at, ..)| *at)
    }

    pub fn set_version(&mut self, owner: usize, version: u8) {
        self.versions.insert(keys::asker(owner), version);
    }

    pub fn change(&mut self, now: Duration, owner: Asker) {
        *self.versions.entry(owner).or_default() += 1;
        let hers = self.open.iter().filter(|(_, ask)| ask.question.asker == owner);
        self.due.extend(hers.map(|(ticket, _)| (now, *ticket, Step::Answer)));
    }

    pub fn take_requests(&mut self, now: Duration, mesh: &mut Mesh) {
        for request in mesh.requests() {
            match request {
                Request::Asked { ticket, ask, .. } => {
                    let is_head = ask.question.kind == Kind::Head;
                    self.due.insert((now, ticket, if is_head { Step::Hold } else { Step::Answer }));
                    if is_head {
                        self.cut_off.push(ticket);
                    }
                    self.questions.insert(ask.question.digest());
                    self.open.insert(ticket, ask);
                }
                Request::Ended(ticket) => _ = self.open.remove(&ticket),
            }
        }
        if let Some(links) = mesh.distance(Tier::Ledger) {
            let stamped_at = now + STAMP + STAMP_A_LINK * links.into();
            self.due.extend(self.cut_off.drain(..).map(|ticket| (stamped_at, ticket, Step::Answer)));
        }
    }

    pub fn answer_what_is_due(
        &mut self,
        now: Duration,
        time: Now,
        mesh: &mut Mesh,
        me: usize,
        role: Role,
        conduct: Conduct,
    ) {
        while self.due_at().is_some_and(|at| at <= now)
            && let Some((_, ticket, step)) = self.due.pop_first()
        {
            let Some(question) = self.open.get(&ticket).map(|ask| &ask.question) else { continue };
            let tier = if let Role::Node(tier) = role { tier } else { Tier::Ledger };
            let is_held = step == Step::Hold || conduct == Conduct::NeverAnswers;
            let wanted = u32::from_le_bytes(std::array::from_fn(|index| question.body[index])) as usize;
            let version = self.versions.get(&question.asker).copied().unwrap_or_default();
            let mut answer =
                keys::answer(me, tier, question, is_held, version, if is_held { keys::HELD_BYTES } else { wanted });
            if conduct == Conduct::Forges {
                answer.body[0] ^= 1;
            }
            mesh.answer(time, ticket, answer).expect("it fits");
        }
    }
}
