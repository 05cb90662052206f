//! How a note crosses relays: a small search finds a path to the payee, and the note goes along that, sealed.

use std::collections::VecDeque;
use std::time::Duration;

use kestrel_lattice::{Address, Network};
use kestrel_sync::{Peer, Timer};

use super::link_to;
use crate::{Context, Message, NoteMessage, NoteStep, NoteTag};

/// How many relays a search may cross on the first try, and on later ones.
const FIRST_RELAYS: u8 = 3;
const MOST_RELAYS: u8 = 8;
/// From this try on, every other one avoids a third of all relays. The shortest path may have one that drops the note.
const FIRST_DETOUR: u8 = 4;
const MOST_REMEMBERED: usize = 256;

/// The tries that pass through this device, oldest first.
#[derive(Default)]
pub(super) struct RelayedNotes(VecDeque<Path>);

struct Path {
    tag: NoteTag,
    payee: Address,
    at: Duration,
    to_payer: Peer,
    stage: Stage,
}

/// Each step is passed on once.
#[derive(Clone, Copy)]
enum Stage {
    Searching,
    Found { to_payee: Peer },
    Sent,
    Done,
}

impl NoteTag {
    pub(super) fn new<D>(cx: &Context<D>, subject: &[u8], attempt: u8) -> Self {
        let hash = blake3::derive_key("kestrel 2027 note tag", &[&cx.identity.key.seed(), subject].concat());
        Self { note: *hash.first_chunk().expect("a hash has 32 bytes"), attempt }
    }

    fn avoids(&self, relay: &Address) -> bool {
        let draw = blake3::Hasher::new().update(&self.note).update(&[self.attempt]).update(&relay.0).finalize();
        self.attempt >= FIRST_DETOUR && self.attempt.is_multiple_of(2) && draw.as_bytes()[0].is_multiple_of(3)
    }

    pub(super) fn send<D>(self, cx: &mut Context<D>, peer: Peer, step: NoteStep) {
        if cx.neighbours.contains_key(&peer) {
            cx.send(peer, Message::Note(NoteMessage::Relayed(self, step)));
        }
    }
}

impl RelayedNotes {
    pub fn has_path(&self, tag: NoteTag) -> bool {
        self.0.iter().any(|path| path.tag == tag)
    }

    /// Takes a step of a try between two other devices.
    pub fn hear<D>(&mut self, cx: &mut Context<D>, network: &Network, peer: Peer, tag: NoteTag, step: NoteStep) {
        self.0.retain(|path| cx.clock.now() < path.at + Timer::NotePath.period());
        let Some(path) = self.0.iter_mut().find(|path| path.tag == tag) else {
            if let NoteStep::Search { payee, relays_left: relays_left @ 1.. } = step {
                if self.0.len() == MOST_REMEMBERED {
                    self.0.pop_front();
                }
                self.0.push_back(Path { tag, payee, at: cx.clock.now(), to_payer: peer, stage: Stage::Searching });
                pass_search_on(cx, network, Some(peer), tag, payee, relays_left.min(MOST_RELAYS) - 1);
            }
            return;
        };
        let (next, stage) = match (path.stage, &step) {
            (Stage::Searching, NoteStep::Found(key)) if key.address() == path.payee => {
                (path.to_payer, Stage::Found { to_payee: peer })
            }
            (Stage::Found { to_payee }, NoteStep::Sealed(_) | NoteStep::WantVoucher) if peer == path.to_payer => {
                (to_payee, Stage::Sent)
            }
            (Stage::Sent, NoteStep::Receipt(receipt)) if receipt.is_from(&path.payee) => (path.to_payer, Stage::Done),
            (Stage::Sent, NoteStep::Voucher(it)) if it.key.address() == path.payee => (path.to_payer, Stage::Done),
            _ => return,
        };
        path.stage = stage;
        tag.send(cx, next, step);
    }
}

/// The payer begins a try.
pub(super) fn search<D>(cx: &mut Context<D>, network: &Network, tag: NoteTag, payee: Address) {
    pass_search_on(cx, network, None, tag, payee, if tag.attempt == 0 { FIRST_RELAYS } else { MOST_RELAYS });
}

fn pass_search_on<D>(
    cx: &mut Context<D>,
    network: &Network,
    from: Option<Peer>,
    tag: NoteTag,
    payee: Address,
    relays_left: u8,
) {
    if let Some(link) = link_to(cx, &payee) {
        return tag.send(cx, link, NoteStep::Search { payee, relays_left: 0 });
    }
    if relays_left == 0 {
        return;
    }
    let skipped = [from.map(|peer| cx.address_of(peer)), Some(network.ledger().address())];
    for (peer, address) in Vec::from_iter(cx.neighbours.iter().map(|(peer, it)| (*peer, it.address))) {
        if !skipped.contains(&Some(address)) && !tag.avoids(&address) && link_to(cx, &address) == Some(peer) {
            tag.send(cx, peer, NoteStep::Search { payee, relays_left });
        }
    }
}
