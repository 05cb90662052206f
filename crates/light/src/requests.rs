//! What a light wallet asks its neighbours to prove: payments to its owner, those that it relays, and payees.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use kestrel_lattice::{Address, BlockId, Verdict};
use kestrel_proof::{Builder, Judgement, PartialLattice, Prover};
use kestrel_sync::{Clock, Peer, Requests, Timer};
use kestrel_wallet::Refusal;

use crate::exchange::update;
use crate::{Message, Owner, PROOF_BYTES, Purpose, Request};

/// So many payments are asked for at a time.
const PAGE: usize = 8;
/// A link remembers so many payments that were offered, wanted or asked for.
const MOST_REMEMBERED: usize = 16_384;
/// Past this much heap, a wallet fetches no further pages of proofs, nor the proofs of what its owner claimed on another disk.
const PREFETCH_HEAP: usize = 6 << 20;
/// It goes on to this much for the proof of her own payments.
const OWN_HEAP: usize = 48 << 20;
/// A payment that is in doubt is asked for again so many times, and then not before there is a new state root.
const RETRIES: u8 = 3;

#[derive(Default)]
pub(crate) struct Wants {
    links: BTreeMap<Peer, Link>,
    /// The payee who is being looked up, the full nodes that have yet to answer, and how many have said no.
    payee: Option<(Address, Requests<Peer>, usize)>,
    /// The state root under which payments in doubt were last asked for again, and how often.
    retried: (u64, u8),
    /// Since when the next time has been waited for.
    in_doubt_since: Option<Duration>,
    out: Vec<(Peer, Message)>,
}

struct Link {
    /// What it has offered that is news here, the rejections first.
    offered: BTreeSet<(bool, BlockId)>,
    /// What it has asked for that is in doubt here, and what was known of each. It is asked of others, and news goes back.
    relayed: BTreeMap<BlockId, Known>,
    asked: BTreeSet<BlockId>,
    open: Requests<()>,
    /// Whether its last answer had another page, and whether all its earlier ones are still held.
    has_more: bool,
    continues: bool,
}

impl Default for Link {
    fn default() -> Self {
        let (offered, relayed, asked) = Default::default();
        Self { offered, relayed, asked, open: Requests::new(Timer::ProofRequest), has_more: false, continues: false }
    }
}

fn is_rejected(verdict: Verdict) -> bool {
    matches!(verdict, Verdict::Lost | Verdict::Unfunded)
}

/// A send's verdict, and the number of its payer's newest leaf.
type Known = (Judgement, u64);

fn known(held: &PartialLattice, send: &BlockId) -> Known {
    (held.judge(send), held.leaves(&send.account).next().map_or(0, |proof| proof.number))
}

/// Whether a send may never be final here unless it is asked for. Leaves come unasked, but settle only the usual case.
fn is_in_doubt(held: &PartialLattice, send: &BlockId, judged: Judgement) -> bool {
    let is_covered = held.leaves(&send.account).next().is_some_and(|proof| send.seq <= proof.leaf.head.seq);
    !judged.is_final && (judged.verdict != Verdict::Applied || is_covered || held.is_cheat(&send.account))
}

impl Wants {
    pub fn link_down(&mut self, peer: Peer) {
        self.links.remove(&peer);
    }

    /// The wallet has dropped evidence. It asks again for what it was in the middle of.
    pub fn forget_pages(&mut self) {
        for link in self.links.values_mut() {
            link.continues = false;
            if link.has_more || !link.open.is_empty() {
                link.asked.clear();
            }
        }
    }

    /// Whether a proof of funds is on its way.
    pub fn is_asking(&self) -> bool {
        self.links.values().any(|link| link.has_more || !link.open.is_empty())
    }

    /// Notes a message whose evidence has been taken.
    pub fn hear(&mut self, peer: Peer, message: &Message, held: &PartialLattice, owner: &Owner) {
        let link = self.links.entry(peer).or_default();
        match message {
            Message::Offer { payments, .. } => {
                for (send, is_said_rejected) in payments.iter().take(MOST_REMEMBERED.saturating_sub(link.offered.len()))
                {
                    let judged = owner.entry(send).map_or_else(|| held.judge(send), |entry| entry.judgement);
                    let differs =
                        judged.verdict == Verdict::Waiting || is_rejected(judged.verdict) != *is_said_rejected;
                    if differs && !judged.is_final {
                        link.offered.insert((!is_said_rejected, *send));
                    }
                }
            }
            Message::Want(Request::Payments { sends, .. }) => {
                let mut new = Vec::new();
                for send in sends.iter().take(PAGE).filter(|send| is_in_doubt(held, send, held.judge(send))) {
                    if link.relayed.len() >= 8 * PAGE && !link.relayed.contains_key(send) {
                        link.relayed.pop_first();
                    }
                    new.extend(link.relayed.insert(*send, known(held, send)).is_none().then_some(send));
                    self.retried.1 = 0;
                }
                self.links.values_mut().for_each(|link| new.iter().for_each(|send| _ = link.asked.remove(send)));
            }
            Message::Update(update) if let Purpose::Payments(has_more) = update.purpose => {
                link.has_more = !link.open.take_all().is_empty() && has_more;
            }
            Message::Update(update) => {
                if let Some((payee, asked, denials)) = &mut self.payee
                    && update.purpose == Purpose::Enrolment(*payee)
                    && asked.contains(&peer)
                {
                    asked.retain(|other| *other != peer);
                    *denials += 1;
                }
            }
            _ => {}
        }
    }

    /// Asks these full nodes whether a payee of whom nothing is held is enrolled. She is taken to be, unless some
    /// answer and none shows that she is. A wallet that is cut off has only the address's checksum to go by.
    pub fn check_payee(&mut self, clock: &Clock, payee: Address, full_nodes: Vec<Peer>) -> Result<(), Refusal> {
        let (_, asked, denials) = match &mut self.payee {
            Some(lookup) if lookup.0 == payee => lookup,
            lookup => {
                let mut asked = Requests::new(Timer::PayeeRequest);
                for peer in full_nodes {
                    asked.ask(clock, peer);
                    self.out.push((peer, Message::Want(Request::Enrolment(payee))));
                }
                lookup.insert((payee, asked, 0))
            }
        };
        asked.expired(clock);
        if !asked.is_empty() {
            return Err(Refusal::Checking);
        }
        let is_denied = *denials > 0;
        self.payee = None;
        if is_denied { Err(Refusal::UnknownPayee) } else { Ok(()) }
    }

    /// Now and then, forgets having asked for the payments that are still in doubt. `root` is the newest one's number.
    pub fn ask_again(&mut self, clock: &Clock, held: &PartialLattice, owner: &Owner, root: u64) {
        self.retried = if self.retried.0 == root { self.retried } else { (root, 0) };
        let has_doubts = self.links.values().any(|link| !link.relayed.is_empty())
            || owner.open_entries().any(|(send, entry)| is_in_doubt(held, send, entry.judgement));
        if self.in_doubt_since.take_if(|since| clock.expired(Timer::ProofRequest, *since)).is_some() {
            self.retried.1 += 1;
            self.links.values_mut().for_each(|link| link.asked.clear());
        }
        if has_doubts && self.retried.1 < RETRIES {
            clock.expired(Timer::ProofRequest, *self.in_doubt_since.get_or_insert(clock.now()));
        }
    }

    /// Tells each link what has become of the payments that it asked for.
    fn answer_relayed(&mut self, held: &PartialLattice) {
        for (peer, link) in &mut self.links {
            let (mut payments, mut builder) = (Vec::new(), Builder::new(held));
            link.relayed.retain(|send, old| {
                let new @ (judged, _) = known(held, send);
                if judged.verdict != old.0.verdict {
                    payments.push((*send, is_rejected(judged.verdict)));
                }
                if std::mem::replace(old, new) != new && (judged.is_final || is_in_doubt(held, send, judged)) {
                    _ = builder.add_settled(send, PROOF_BYTES / PAGE);
                }
                is_in_doubt(held, send, judged)
            });
            self.out.extend((builder.bytes() > 0).then(|| (*peer, update(Purpose::Owners, builder, Vec::new()))));
            self.out.extend((!payments.is_empty()).then(|| (*peer, Message::Offer { payments, cheats: Vec::new() })));
        }
    }

    /// The requests that are due. `sources` are the peers that may be asked for what they have not offered.
    pub fn poll(
        &mut self,
        clock: &Clock,
        held: &PartialLattice,
        owner: &Owner,
        sources: &[Peer],
    ) -> Vec<(Peer, Message)> {
        self.answer_relayed(held);
        let relayed: Vec<BlockId> = self.links.values().flat_map(|link| link.relayed.keys().copied()).collect();
        for peer in sources {
            self.links.entry(*peer).or_default();
        }
        for (peer, link) in &mut self.links {
            link.has_more &= link.open.expired(clock).is_empty();
            if !link.open.is_empty() {
                continue;
            }
            let mut page: Vec<BlockId> =
                std::iter::from_fn(|| link.offered.pop_first()).map(|(_, send)| send).take(PAGE).collect();
            // Her last payment needs all that her earlier ones do, and she cannot sign while it waits.
            let mut waiting = owner.open_entries().filter(|(_, entry)| entry.judgement.verdict == Verdict::Waiting);
            let own = waiting.clone().map(|(send, _)| *send).filter(|send| send.account == owner.address()).last();
            let has_room = held.heap() < if own.is_some() { OWN_HEAP } else { PREFETCH_HEAP };
            link.has_more &= has_room && (waiting.next().is_some() || !relayed.is_empty());
            if sources.contains(peer) && link.asked.len() < MOST_REMEMBERED && !link.has_more {
                let incoming = owner.open_entries().filter(|(send, entry)| {
                    let is_wanted = has_room || entry.claim.is_none() || held.is_cheat(&send.account);
                    let is_own_waiting = send.account == owner.address() && entry.judgement.verdict == Verdict::Waiting;
                    is_in_doubt(held, send, entry.judgement) && !is_own_waiting && is_wanted
                });
                let relayed = relayed.iter().copied().filter(|send| !link.relayed.contains_key(send));
                let wanted = own.into_iter().chain(incoming.map(|(send, _)| *send)).chain(relayed);
                page.extend(wanted.filter(|send| link.asked.insert(*send)).take(PAGE - page.len()));
            }
            if link.has_more || !page.is_empty() {
                link.open.ask(clock, ());
                let continues = std::mem::replace(&mut link.continues, true);
                self.out.push((*peer, Message::Want(Request::Payments { sends: page, head: owner.head, continues })));
            }
        }
        std::mem::take(&mut self.out)
    }
}
