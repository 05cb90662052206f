//! Finding the voucher of a key that is being restored from its recovery phrase.
//!
//! The voucher is in the account's `open`, which the restoring phone asks for as gossip would. Light wallets take no other
//! part in gossip, and hold few accounts. So they pass that one request along their route, and its answer back.
//! For the times when there is no route, they keep the vouchers of the phones that they have met, and ask each other.

mod book;

use std::collections::BTreeMap;
use std::time::Duration;

use kestrel_lattice::{Address, Body, Certificate, Enrolment, Run, Signature};
use kestrel_store::{Disk, File};
use kestrel_sync::gossip::{Answer, Form, Message, Name, Want};
use kestrel_sync::{Peer, Timer};

pub use self::book::VOUCHERS_FILE;
use self::book::VoucherBook;
use crate::{Context, Node};

pub(crate) struct Vouchers<F> {
    book: VoucherBook<F>,
    /// The last look-up that was passed on for each link, or with None for a key at this device's own gate, and when.
    asked: BTreeMap<Option<Peer>, (Address, Duration)>,
}

impl<F: File> Vouchers<F> {
    pub fn read(disk: &mut impl Disk<File = F>) -> Self {
        Self { book: VoucherBook::read(disk), asked: BTreeMap::new() }
    }
}

impl<D: Disk> Node<D> {
    /// Keeps a voucher that the caller has checked, in case its owner loses her phone. A full node has her `open` instead.
    pub fn keep_voucher(&mut self, cx: &mut Context<D>, voucher: Enrolment) {
        if self.full().is_none() {
            let kept = self.vouchers.book.keep(&mut cx.disk, voucher);
            cx.note_sync(kept);
        }
    }

    /// An account's enrolment. If a light wallet lacks it, it asks for it, so that a later call may find it.
    pub fn look_up_voucher(&mut self, cx: &mut Context<D>, account: &Address) -> Option<Enrolment> {
        let voucher = self.voucher_of(account);
        if voucher.is_none() {
            self.forward_look_up(cx, None, *account);
        }
        voucher
    }

    /// Takes a payee's voucher, as her request for payment shows it. If it is true, a light wallet need not look her up.
    pub fn note_voucher(&mut self, payee: Address, registrar: Option<&Certificate>, voucher: &Signature) {
        if self.network().enrols_address(&payee, registrar, voucher)
            && let Some(wallet) = self.role.wallet_mut()
        {
            wallet.note_enrolled(payee);
        }
    }

    /// Whether this is such a request or answer, on a link that carries no gossip.
    pub(crate) fn is_voucher_look_up(&self, cx: &Context<D>, peer: Peer, message: &Message) -> bool {
        let is_light = self.full().is_none();
        match message {
            Message::Want(wants) => (is_light || cx.is_light(peer)) && self.wanted_account(wants).is_some(),
            Message::Runs(_) => is_light,
            _ => false,
        }
    }

    pub(crate) fn hear_voucher_look_up(&mut self, cx: &mut Context<D>, peer: Peer, message: Message) {
        match message {
            Message::Want(wants) => {
                let Some(account) = self.wanted_account(&wants) else { return };
                match self.voucher_of(&account) {
                    Some(voucher) => self.send_voucher(cx, peer, voucher),
                    None => self.forward_look_up(cx, Some(peer), account),
                }
            }
            Message::Runs(mut answers) => {
                if let Some((_, Answer::Full(mut run))) = answers.pop()
                    && let Some(Body::Open(voucher)) = run.bodies.pop()
                {
                    self.hear_voucher(cx, *voucher);
                }
            }
            _ => {}
        }
    }

    fn wanted_account(&self, wants: &[Want]) -> Option<Address> {
        match wants {
            [Want { name: Name::Whole(id), .. }] if *id == self.network().open_id(id.account) => Some(id.account),
            _ => None,
        }
    }

    fn voucher_of(&self, account: &Address) -> Option<Enrolment> {
        match self.full() {
            Some(full) => full.lattice.enrolment(full.lattice.account(account)?),
            None => self.vouchers.book.get(account).cloned(),
        }
    }

    /// Each asker is served once in a [`Timer::Retry`], which also stops a request that goes round a loop.
    fn forward_look_up(&mut self, cx: &mut Context<D>, asker: Option<Peer>, account: Address) {
        // Only the first wallet asks all its neighbours, so that a stranger's key cannot start a flood.
        let peers = match asker {
            Some(_) => Vec::from_iter(cx.transport.router.next_hop()),
            None => Vec::from_iter(cx.neighbours.keys().copied()),
        };
        if peers.is_empty() || self.full().is_some() {
            return;
        }
        let (clock, asked) = (&cx.clock, &mut self.vouchers.asked);
        if asked.get(&asker).is_some_and(|(_, at)| clock.now() < *at + Timer::Retry.period()) {
            return;
        }
        asked.retain(|asker, _| asker.is_none_or(|peer| cx.neighbours.contains_key(&peer)));
        asked.insert(asker, (account, clock.now()));
        let name = Name::Whole(self.network().open_id(account));
        for peer in peers {
            cx.send(peer, Message::Want(vec![Want { name, from: 0, form: Form::Full }]));
        }
        cx.has_news = true;
    }

    fn hear_voucher(&mut self, cx: &mut Context<D>, voucher: Enrolment) {
        let account = voucher.key.address();
        let askers = self.vouchers.asked.iter().filter(|(_, (wanted, _))| *wanted == account);
        let askers = Vec::from_iter(askers.map(|(asker, _)| *asker));
        if askers.is_empty() || self.voucher_of(&account).is_some() || !self.network().enrols(&voucher) {
            return;
        }
        self.keep_voucher(cx, voucher.clone());
        for peer in askers.into_iter().flatten() {
            if cx.neighbours.contains_key(&peer) {
                self.send_voucher(cx, peer, voucher.clone());
            }
        }
    }

    fn send_voucher(&self, cx: &mut Context<D>, peer: Peer, voucher: Enrolment) {
        let account = voucher.key.address();
        let name = Name::Whole(self.network().open_id(account));
        let run =
            Run { account, seq: 0, prev: Default::default(), bodies: vec![Body::Open(voucher.into())], proof: None };
        cx.send(peer, Message::Runs(vec![(name, Answer::Full(run))]));
    }
}
