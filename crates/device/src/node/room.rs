//! A light wallet gives a payment a verdict only if it can keep its proof of funds. Where the ledger is out of reach, a payment
//! without one would stay `waiting` for days. So a payer whose proof is large asks the payee first, if that is a neighbour.
//!
//! A full node can do nothing with a leaf. If it is cut off, it may lack the settled blocks that a light payer's proof starts
//! from, and would never see the payment. So she asks that payee too.

use std::collections::BTreeMap;
use std::time::Duration;

use kestrel_lattice::{Address, BlockId, BlockStore, Body, Lattice, Run, Verdict};
use kestrel_light::{Destination, LightWallet, Message, Room};
use kestrel_proof::{BLOCK_BYTES, Builder, Evidence, PartialLattice, Prover, Span};
use kestrel_store::Disk;
use kestrel_sync::{Config, Peer, Timer};
use kestrel_wallet::{Keep, Order, Refusal};

use crate::{Context, Node};

/// A payer may take a quarter of a payee's free room. While half is free, a proof of this fraction of the room always fits.
const SURE_FRACTION: usize = 8;

/// A full payee looks at so many of each account's blocks for a receive whose money it lacks.
const MOST_SEARCHED: usize = 1024;

/// What has been said of room on one link.
#[derive(Default)]
pub(crate) struct RoomExchange {
    is_theirs_low: bool,
    is_ours_low: bool,
    /// By amount: when the neighbour was asked or has answered, and its answer.
    questions: BTreeMap<u64, (Duration, Option<bool>)>,
    /// The owner's balance at her last order to a full payee. Its answers do not hold once she has paid.
    asked_with: u64,
    /// The owner's head that a full payee was asked to fetch because it had said no, and when.
    shown_head: Option<(BlockId, Duration)>,
    /// The sequence number after which that node was last given her settled blocks.
    pub given_after: Option<u32>,
}

impl RoomExchange {
    /// A payee that now holds her chain may answer otherwise.
    pub fn note_receipt(&mut self, id: &BlockId) {
        if self.shown_head.is_some_and(|(head, _)| head == *id) {
            self.questions.clear();
        }
    }
}

/// The payer's side.
impl<D: Disk> Node<D> {
    /// Refuses an order if its payee says that she has no room for the proof, or is too far behind to use it.
    /// A light payee's silence stops no payment. Any other's answer is awaited for as long as its link lasts, since a slow
    /// no looks like silence, and a payee can hold up only payments to itself.
    pub(crate) fn check_room(&self, cx: &mut Context<D>, order: &Order) -> Result<(), Refusal> {
        let route = cx.transport.router.route();
        if cx.transport.router.is_working() && route.is_some_and(|route| route.destination == Destination::Ledger) {
            return Ok(());
        }
        let has_leaves = self.role.wallet().is_some_and(|wallet| wallet.held().last_root() > 0);
        // A neighbour that has said nothing yet may be a full node that is cut off.
        let may_lack_proof = |peer: Peer| cx.is_light(peer) || has_leaves && cx.may_be_cut_off(peer);
        // A dead link lingers for some seconds, so the newest is asked.
        let mut neighbours = cx.neighbours.iter().rev();
        let Some((&peer, _)) = neighbours.find(|(peer, it)| it.address == order.to && may_lack_proof(**peer)) else {
            return Ok(());
        };
        let payee = cx.neighbours.get_mut(&peer).expect("it was just found");
        let (clock, cents) = (&cx.clock, order.amount.cents());
        let is_awaited = |answer: Option<bool>| answer.is_none() && !payee.is_light;
        let is_recent = |at: Duration| clock.now() < at + Timer::RoomAnswer.period();
        payee.room.questions.retain(|_, (at, answer)| is_awaited(*answer) || is_recent(*at));
        if !payee.is_light {
            let balance = self.role.view().balance().cents;
            if balance < payee.room.asked_with {
                payee.room.questions.clear();
            }
            payee.room.asked_with = balance;
        }
        match payee.room.questions.get(&cents) {
            Some((_, Some(false))) if payee.is_light => return Err(Refusal::PayeeHasNoRoom),
            Some((_, Some(false))) => return Err(self.show_chain(cx, peer)),
            Some((_, None)) if !payee.is_light => return Err(Refusal::Checking),
            Some((at, None)) if !clock.expired(Timer::RoomQuestion, *at) => return Err(Refusal::Checking),
            Some(_) => return Ok(()),
            None => {}
        }
        let is_unsure = payee.room.is_theirs_low || !payee.is_light;
        let sure_bytes = if is_unsure { 0 } else { cx.config.light_proved_bytes / SURE_FRACTION };
        let Some(head) = self.role.view().head() else { return Ok(()) };
        let Some(mut spans) = self.role.proof_spans(&cx.config, head, cents, sure_bytes) else { return Ok(()) };
        if let (Some(wallet), false) = (self.role.wallet(), cx.is_light(peer)) {
            require_settled_sources(wallet, &mut spans);
        }

        let now = cx.clock.now();
        cx.neighbour(peer).room.questions.insert(cents, (now, None));
        cx.send(peer, Message::Room(Room::Question(cents, spans)));
        cx.has_news = true;
        Err(Refusal::Checking)
    }

    /// Asks a full payee that has said no for a receipt of her last block, so that it fetches her chain. Returns why she
    /// may not pay yet.
    fn show_chain(&self, cx: &mut Context<D>, peer: Peer) -> Refusal {
        let Some(head) = self.role.view().head() else { return Refusal::NotReady };
        if let Some((shown, at)) = cx.neighbour(peer).room.shown_head
            && shown == head
        {
            let has_had_time = cx.clock.expired(Timer::RoomQuestion, at);
            return if has_had_time { Refusal::PayeeIsBehind } else { Refusal::Checking };
        }
        cx.neighbour(peer).room.shown_head = Some((head, cx.clock.now()));
        cx.send(peer, kestrel_wallet::Message::Keep(Keep { id: head, evidence: Evidence::default() }));
        cx.has_news = true;
        Refusal::Checking
    }
}

/// A leaf can prove a settled send that a block of the proof claims. A full node must hold that send itself, so this makes
/// the span of its account start after it.
fn require_settled_sources(wallet: &LightWallet, spans: &mut Vec<Span>) {
    let (held, mut settled) = (wallet.held(), Vec::new());
    for span in spans.iter() {
        for (id, body) in held.blocks_of(span.account) {
            if let Body::Receive { source } = body
                && (span.first..=span.last).contains(&id.seq)
                && held.judge_payment(&span.account, source).is_final
            {
                settled.push(*source);
            }
        }
    }
    for source in settled {
        let first = source.seq.saturating_add(1);
        match spans.iter_mut().find(|span| span.account == source.account) {
            Some(span) => (span.first, span.last) = (span.first.max(first), span.last.max(first)),
            None => spans.push(Span { account: source.account, first, last: first }),
        }
    }
    spans.truncate(Room::MOST_SPANS);
}

/// Whether a full node could give a verdict to a payer's next send, whose proof has these blocks.
fn could_judge(lattice: &Lattice<impl BlockStore>, payer: &Address, cents: u64, spans: &[Span]) -> bool {
    let is_funded_here = |span: &Span| {
        let Some(account) = lattice.account(payer).filter(|_| span.account == *payer) else { return false };
        lattice.height(account) >= span.last && lattice.balance(account) >= cents && !lattice.has_waiting_send(account)
    };
    // The proof starts at leaves. It must hold the blocks that each stands for, with the money that they have claimed.
    let has_start = |span: &Span| {
        let Some(account) = lattice.account(&span.account) else { return span.first <= 1 };
        let count = span.first.saturating_sub(lattice.anchored(account)) as usize;
        let mut earlier = lattice.unanchored(account).iter().take(count).rev().take(MOST_SEARCHED);
        lattice.height(account) >= span.first && earlier.all(|at| lattice.status(*at).verdict != Verdict::Waiting)
    };
    // A question that names one account many times must not multiply the work.
    let accounts = BTreeMap::from_iter(spans.iter().map(|span| (span.account, span)));
    spans.iter().any(is_funded_here) || accounts.into_values().all(has_start)
}

/// The size of a proof with all that a light wallet holds, and one more block after `head`. It spares a payer with a long
/// chain from building her proof before each payment.
pub(crate) fn most_proof_bytes(held: &PartialLattice, head: BlockId) -> usize {
    let an_account = Span { account: head.account, first: 1, last: 1 }.bytes_after(None);
    let pages = held.blocks() / Run::PAGE as usize;
    (held.addresses().count() + pages) * an_account + held.blocks() * BLOCK_BYTES
}

/// The blocks in the proof of a send of so many cents after `head`, unless that takes no more than `sure_bytes`. The prover
/// holds `unsettled` blocks that could be in it.
pub(crate) fn proof_spans(
    (prover, unsettled): (&impl Prover, usize),
    config: &Config,
    head: BlockId,
    cents: u64,
    sure_bytes: usize,
) -> Option<Vec<Span>> {
    let next = Span { account: head.account, first: head.seq + 1, last: head.seq + 1 };
    // At worst each block is of another account. Most payments end here, and no proof is made for them.
    if (unsettled + 1) * next.bytes_after(None) <= sure_bytes {
        return None;
    }
    let mut builder = Builder::new(prover, config.light_proved_bytes.saturating_mul(4));
    // What it has of a proof that is even larger is enough to ask about.
    _ = builder.add_funds_after(&head, cents);
    if builder.bytes() + BLOCK_BYTES <= sure_bytes {
        return None;
    }
    let mut spans = builder.spans();
    match spans.iter_mut().find(|span| span.account == head.account) {
        Some(own) => own.last = next.last,
        None => spans.push(next),
    }
    spans.sort_by_key(|span| std::cmp::Reverse(span.last - span.first));
    spans.truncate(Room::MOST_SPANS);
    Some(spans)
}

/// Either side.
impl<D: Disk> Node<D> {
    pub(crate) fn hear_room(&self, cx: &mut Context<D>, peer: Peer, room: Room) {
        match room {
            Room::IsLow(is_low) => cx.neighbour(peer).room.is_theirs_low = is_low,
            Room::Question(cents, spans) => {
                let payer = cx.address_of(peer);
                let has_room = match self.role.wallet() {
                    Some(wallet) => wallet.has_room_for(&payer, &spans),
                    None => could_judge(self.lattice(), &payer, cents, &spans),
                };
                cx.send(peer, Message::Room(Room::Answer(cents, has_room)));
            }
            Room::Answer(cents, has_room) => {
                let now = cx.clock.now();
                if let Some(question) = cx.neighbour(peer).room.questions.get_mut(&cents) {
                    *question = (now, Some(has_room));
                }
            }
        }
    }

    /// A light wallet tells its neighbours when its room becomes low, and when it no longer is.
    pub(crate) fn tell_room(&self, cx: &mut Context<D>) {
        let Some(wallet) = self.light_wallet() else { return };
        let is_low = wallet.usage().proved > cx.config.light_proved_bytes / 2;
        let untold = cx.neighbours.iter().filter(|(_, it)| it.room.is_ours_low != is_low).map(|(peer, _)| *peer);
        for peer in Vec::from_iter(untold) {
            cx.neighbour(peer).room.is_ours_low = is_low;
            cx.send(peer, Message::Room(Room::IsLow(is_low)));
        }
    }
}
