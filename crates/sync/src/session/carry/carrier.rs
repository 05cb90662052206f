//! What a light wallet does for full nodes: it floods their advertisements, and moves the bundles that those request.
//!
//! While it has a path to a bundle's reader it only relays, so a piece comes to it only if it is asked for through it.
//! Once it has walked away from that path it fetches the whole bundle, since it may well walk back.

use std::time::Duration;

use kestrel_lattice::{Address, BlockStore};

use super::advert::Flood;
use crate::session::{Context, Message, Sessions};
use crate::transfer::{self, Duty, LARGEST_CARRIED, Label, PieceStore};
use crate::{Clock, Meter, Timer};

/// The kilobytes that a wallet sends and receives for one packer: at once, and then in a day. The first lets the
/// largest bundle come and go. All packers together get twice as much, which leaves room for the other direction.
const PACKER_KB: (u32, u32) = (2 * (LARGEST_CARRIED as u32 >> 10) + 1024, 2 << 10);
/// What stands for all packers in a meter.
const ALL: Address = Address([0; 32]);
/// A bundle that has used up its budget is taken up again when there are so many kilobytes.
const RESERVE_KB: u64 = 64;

pub(super) struct Carrier {
    each: Meter,
    all: Meter,
}

impl Carrier {
    fn new() -> Self {
        let meter = |share: u32| Meter::new(share * PACKER_KB.0, Duration::from_hours(24) / (share * PACKER_KB.1));
        Self { each: meter(1), all: meter(2) }
    }

    /// A bundle that is begun is finished even if its reader's advertisement was lost in a restart.
    pub fn duty_to(&self, clock: &Clock, flood: &Flood, label: &Label, is_begun: bool) -> Option<Duty> {
        if self.each.left(clock.now(), &label.packer).min(self.all.left(clock.now(), &ALL)) < RESERVE_KB {
            clock.wake_after(Timer::OwnAdvertRefill);
            return None;
        }
        match flood.held.get(&label.reader).filter(|_| flood.is_requested(label) == Some(true)) {
            Some(held) if flood.has_path(held) => Some(Duty::Relay),
            Some(held) if !held.path.is_unbroken && !is_begun => Some(Duty::Relay),
            Some(_) => Some(Duty::Fetch),
            None => is_begun.then_some(Duty::Fetch),
        }
    }
}

impl<D: PieceStore> Sessions<D> {
    /// From now on this device is a light wallet: call [`Sessions::poll_carrier`] in the place of [`Sessions::poll`].
    pub fn become_carrier(&mut self) {
        self.carry.carrier = Some(Carrier::new());
        self.transfers.become_carrier();
    }

    /// Does what is due on a light wallet. One whose disk is full drops all that it carries.
    pub fn poll_carrier<S: BlockStore>(&mut self, cx: &mut Context<S>) {
        let (flood, carrier) = (&mut self.carry.flood, self.carry.carrier.as_ref().expect("it is a light wallet"));
        let has_budget = carrier.all.left(cx.clock.now(), &ALL) > 0;
        let mut out = flood.poll(cx.clock, |_| has_budget);
        for it in self.transfers.carried().collect::<Vec<_>>() {
            if flood.is_requested(&it.label) == Some(false) || !cx.health.has_room {
                self.transfers.remove(it.id);
            } else {
                let duty = carrier.duty_to(cx.clock, flood, &it.label, it.is_begun);
                self.transfers.assign(cx.clock, cx.lattice, it.id, duty);
            }
        }
        let transfers = self.transfers.poll(cx.clock, cx.lattice);
        out.extend(transfers.into_iter().map(|(peer, message)| (peer, Message::Transfer(message))));
        for (peer, message) in out {
            self.pay_for(cx.clock, &message);
            cx.send(peer, message);
        }
    }

    /// Charges a light wallet's budgets for a message that comes or goes, unless they are spent.
    pub(super) fn pay_for(&mut self, clock: &Clock, message: &Message) -> bool {
        let Some(Carrier { each, all }) = &mut self.carry.carrier else { return true };
        let (packer, kilobytes) = match message {
            Message::Advert(..) | Message::Transfer(transfer::Message::Manifest(..)) => (None, 1),
            Message::Transfer(transfer::Message::Piece(id, _, bytes)) => match self.transfers.carried_one(*id) {
                Some(it) => (Some(it.label.packer), bytes.len().min(transfer::PIECE).div_ceil(1 << 10) as u64),
                None => return true,
            },
            _ => return true,
        };
        let can_pay = all.left(clock.now(), &ALL) > 0 && packer.is_none_or(|it| each.left(clock.now(), &it) > 0);
        if can_pay {
            all.spend(clock.now(), ALL, kilobytes);
            packer.into_iter().for_each(|packer| each.spend(clock.now(), packer, kilobytes));
        }
        can_pay
    }
}
