//! What a light wallet asks its neighbours to prove: payments to its owner, those that it relays, and payees.

use std::collections::{BTreeMap, BTreeSet};

use kestrel_lattice::{Address, BlockId, Verdict};
use kestrel_proof::{PartialLattice, Prover};
use kestrel_sync::{Clock, Peer, Requests, Timer};
use kestrel_wallet::Refusal;

use crate::{Message, Owner, Purpose, Request};

/// So many payments are asked for at a time.
const PAGE: usize = 8;
/// A link remembers so many payments that were offered, wanted or asked for.
const MOST_REMEMBERED: usize = 16_384;
/// Past this much heap, a wallet fetches no further pages of proofs, nor the proofs of what its owner claimed on another disk.
const PREFETCH_HEAP: usize = 6 << 20;
/// It goes on to this much for the proof of her own payments.
const OWN_HEAP: usize = 48 << 20;

#[derive(Default)]
pub(crate) struct Wants {
    links: BTreeMap<Peer, Link>,
    /// The payee who is being looked up, the full nodes that have yet to answer, and how many have said no.
    payee: Option<(Address, Requests<Peer>, usize)>,
    out: Vec<(Peer, Message)>,
}

struct Link {
    /// What it has offered that is news here, the rejections first.
    offered: BTreeSet<(bool, BlockId)>,
    /// What it has asked for that could not be proved here. It is asked of others, and then offered back.
    relayed: BTreeSet<BlockId>,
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
                let lacking = sends.iter().take(PAGE).filter(|send| held.judge(send).verdict == Verdict::Waiting);
                link.relayed.extend(lacking.take((8 * PAGE).saturating_sub(link.relayed.len())));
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

    /// The requests that are due. `sources` are the peers that may be asked for what they have not offered.
    pub fn poll(
        &mut self,
        clock: &Clock,
        held: &PartialLattice,
        owner: &Owner,
        sources: &[Peer],
    ) -> Vec<(Peer, Message)> {
        for (peer, link) in &mut self.links {
            let proved = link.relayed.extract_if(.., |send| held.judge(send).verdict != Verdict::Waiting);
            let payments: Vec<_> = proved.map(|send| (send, is_rejected(held.judge(&send).verdict))).collect();
            self.out.extend((!payments.is_empty()).then(|| (*peer, Message::Offer { payments, cheats: Vec::new() })));
        }
        let relayed: Vec<BlockId> = self.links.values().flat_map(|link| link.relayed.iter().copied()).collect();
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
                    entry.judgement.verdict == Verdict::Waiting && send.account != owner.address() && is_wanted
                });
                let relayed = relayed.iter().copied().filter(|send| !link.relayed.contains(send));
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
