//! Only evidence removes a doubt. No timer, restart, broken link or claim of the owner's does.

use std::collections::{BTreeMap, BTreeSet};

use kestrel_lattice::{Address, BlockId, BlockStore, Day, Hash, Lattice, Verdict};
use kestrel_node::{Action, Message};
use kestrel_sync::{Peer, gossip, session};
use kestrel_wallet::advice::Basis;
use kestrel_wallet::provenance::Origin;
use kestrel_wallet::{Check, View};

use crate::host::Host;
use crate::light::evidence_in;
use crate::world::World;
use crate::{Checked, Event};

/// So many of an owner's latest payments are watched for new doubts.
const WATCHED: u32 = 8;

/// What one owner holds against payments to her. It outlasts her process.
#[derive(Default)]
pub struct HeldDoubts {
    payments: BTreeMap<BlockId, Doubt>,
    /// What her process has received since its last flush.
    news: News,
    /// Whether heads that it held then were waiting for the end of a merge. `backlogs.rs` judges the disputes that end with that.
    awaited_merge: bool,
    /// A full node's blocks and last checkpoint then. A bundle goes in long after its last byte has come.
    lattice: (u32, u64),
    /// Whether it has worked on a bundle since.
    pub has_bundle: bool,
    /// Whether a bundle went in with that flush. Its disputes end in the next.
    has_admitted: bool,
    /// By link, the session of the last frame of a reconciliation that it has not replied to. Opening frames may wait for their turn.
    unanswered: BTreeMap<Peer, u32>,
}

/// The messages that can end a doubt. Blocks that a lattice takes in are seen there.
#[derive(Default)]
struct News {
    /// A state root, a checkpoint, a standing, or a word on her own chain.
    has_signed_news: bool,
    /// Blocks or leaves, which a light wallet may have taken.
    has_proofs: bool,
    /// A reconciliation or a list of heads, or a circuit's sealed data.
    has_comparison: bool,
    /// A list of heads.
    has_heads: bool,
    has_report: bool,
    /// The blocks that the reports spoke of.
    reported: BTreeSet<BlockId>,
}

impl News {
    fn note(&mut self, message: &Message) {
        use kestrel_light::Message as Light;
        self.has_proofs |= evidence_in(message).is_some_and(|evidence| !evidence.is_empty());
        match message {
            Message::Light(Light::Report(_, report) | Light::FloodedReport(_, report)) => {
                self.has_report = true;
                self.has_signed_news |= report.handover.is_some();
                self.reported.extend(report.signed.confirmation.blocks.iter().map(|standing| standing.id));
            }
            // A short report names its blocks only by their places in an earlier message.
            Message::Light(Light::Root(_) | Light::ShortReport(_))
            | Message::Gossip(gossip::Message::Checkpoints(_))
            | Message::Standings(_)
            | Message::Winners(_)
            | Message::Owner(kestrel_wallet::Message::HeadReply(_)) => self.has_signed_news = true,
            Message::Session(session::Message::Heads(..)) => (self.has_comparison, self.has_heads) = (true, true),
            Message::Session(session::Message::Frame(_, session::Frame::Reconcile(_)))
            | Message::Light(Light::Circuit(..)) => self.has_comparison = true,
            _ => {}
        }
    }

    fn bears_on(&self, send: &BlockId, doubt: &Doubt) -> bool {
        let is_reported = self.reported.contains(send) || self.has_report && doubt.rests_on_other_blocks;
        if doubt.is_of_lattice {
            self.has_signed_news || self.has_comparison && doubt.is_dispute
        } else {
            self.has_signed_news || self.has_proofs || is_reported || self.has_heads && doubt.awaits_backlog
        }
    }
}

#[derive(Clone, Copy, Default)]
struct Doubt {
    /// Whether she read her account from a lattice at the last flush.
    is_of_lattice: bool,
    /// Whether a node's word on a source of the payment, or on her own chain, may end it.
    rests_on_other_blocks: bool,
    /// Whether her page has shown it.
    is_shown: bool,
    /// Whether it is that she may have handed over goods for this payment before, which finality does not answer.
    is_of_earlier_sale: bool,
    /// Whether a backlog is its only cause.
    is_dispute: bool,
    /// Whether a stand-in delays its check while the lattice awaits a peer's backlog. `backlogs.rs` judges the end of that wait.
    awaits_backlog: bool,
    /// How many peers were known to hold that backlog. A reconciliation may add the node that has passed the check.
    holders: usize,
    /// If a stand-in has called its proof outdated: the number of the stand-in's newest state root.
    outdated_at: Option<u64>,
    /// Whether a stand-in served her at the last flush.
    is_of_stand_in: bool,
    /// Whether only her wallet log holds it, and her store has nothing against the payment any more.
    is_only_logged: bool,
    /// What certified nodes had told her stand-in of the payment when the doubt arose. That cannot end it.
    earlier_words: Option<Hash>,
}

/// The session's number, if this is a frame of a reconciliation.
fn reconciliation_of(message: &Message) -> Option<u32> {
    match message {
        Message::Session(session::Message::Frame(session, session::Frame::Reconcile(_))) => Some(*session),
        _ => None,
    }
}

/// The hash of what certified nodes have said of a payment. Her own claim changes its basis, and not this.
fn words_of(basis: Basis) -> Option<Hash> {
    match basis {
        Basis::Words(words) | Basis::AwaitsSource(words) => Some(words),
        Basis::Nothing | Basis::Lattice => None,
    }
}

/// What a full node's lattice has taken in since the last flush.
#[derive(Clone, Copy, Default)]
struct Growth {
    /// A checkpoint, or another account's block.
    has_others: bool,
    /// A block of the owner's. She may have signed it just now.
    has_own: bool,
}

impl Growth {
    fn of(lattice: &Lattice<impl BlockStore>, (blocks, checkpoint): (u32, u64), owner: Address) -> Self {
        let mut growth = Self { has_others: lattice.last_checkpoint().0 > checkpoint, has_own: false };
        for at in lattice.refs(blocks.min(lattice.len())..lattice.len()) {
            let is_own = lattice.address(lattice.fields(at).account) == owner;
            growth.has_own |= is_own;
            growth.has_others |= !is_own;
        }
        growth
    }

    /// Her own chain can only show whether she has claimed a payment before.
    fn bears_on(self, doubt: &Doubt) -> bool {
        self.has_others || self.has_own && doubt.is_of_earlier_sale
    }
}

impl HeldDoubts {
    fn end_admitted_disputes(&mut self) {
        self.payments.retain(|_, doubt| !(doubt.is_dispute && self.has_admitted));
    }

    pub(super) fn note_message(&mut self, peer: Peer, message: &Message) {
        self.news.note(message);
        self.unanswered.extend(reconciliation_of(message).map(|session| (peer, session)));
    }

    /// A reconciliation that has waited for its turn is read in the flush that replies to it.
    pub fn note_actions(&mut self, actions: &[Action]) {
        for action in actions {
            if let Action::Send(peer, message) = action
                && let Some(session) = reconciliation_of(message)
            {
                self.news.has_comparison |= self.unanswered.remove(peer) == Some(session);
            }
        }
    }

    pub fn note_shown(&mut self) {
        self.payments.values_mut().for_each(|doubt| doubt.is_shown = true);
    }
}

impl World {
    /// Call it as a host stops. A flush that has crashed may have acted on evidence, and a power cut may take a doubt that
    /// its owner has not been shown.
    pub fn note_doubts_at_stop(&mut self, host: usize, loses_power: bool) {
        let Host { doubts: held, process, address, .. } = &mut self.hosts[host];
        let lattice = process.as_ref().and_then(|process| process.device.lattice_if_full());
        let growth = lattice.map(|lattice| Growth::of(lattice, held.lattice, *address)).unwrap_or_default();
        let news = std::mem::take(&mut held.news);
        held.payments.retain(|send, doubt| !held.has_bundle && !news.bears_on(send, doubt));
        for _ in held.payments.extract_if(.., |_, doubt| growth.bears_on(doubt)) {
            self.coverage.note(Event::DoubtMetBlocksAtStop);
        }
        held.end_admitted_disputes();
        held.payments.retain(|_, doubt| doubt.is_shown || !loses_power);
        held.has_admitted = false;
        held.unanswered.clear();
    }

    /// Call it after every flush.
    pub fn check_doubts(&mut self, host: usize) -> Checked {
        let host = &mut self.hosts[host];
        let (device, held) = (&host.process.as_ref().expect("it has just flushed").device, &mut host.doubts);
        let (Some(owner), Some(view)) = (device.owner(), device.view()) else { return Ok(()) };
        let lattice = device.lattice_if_full().map_or((0, 0), |it| (it.len(), it.last_checkpoint().0));
        let has_grown = lattice.0 > held.lattice.0 || lattice.1 > held.lattice.1;
        let growth = device.lattice_if_full().map(|it| Growth::of(it, held.lattice, host.address)).unwrap_or_default();
        let had_bundle = held.has_bundle;
        let awaits_merge = device.lattice_if_full().is_some_and(|it| it.disputes().await_end_of_merge());
        let has_merged = held.awaited_merge && !awaits_merge;
        let is_written = !device.is_storage_full() && owner.unlogged_for_advice().is_empty();

        held.end_admitted_disputes();
        let numbers = view.next_number().saturating_sub(WATCHED)..view.next_number();
        let is_open =
            |number: &u32| view.listed(*number).is_some_and(|it| it.payee == host.address && !it.judgement.is_final);
        let mut watched =
            BTreeMap::from_iter(numbers.filter(is_open).map(|number| (view.id_of(number), Doubt::default())));
        let now = HeldDoubts {
            payments: BTreeMap::new(),
            news: News::default(),
            awaited_merge: awaits_merge,
            lattice,
            has_bundle: device.is_admitting(),
            has_admitted: held.has_bundle && has_grown,
            unanswered: std::mem::take(&mut held.unanswered),
        };
        let HeldDoubts { payments: earlier, news, .. } = std::mem::replace(held, now);
        watched.extend(&earlier);
        for (send, mut doubt) in watched {
            let Some(payment) = view.payment(&send) else { continue };
            // A stand-in or a start may bring to light a finality whose evidence came earlier.
            let is_settled = payment.judgement.is_final && !doubt.is_of_earlier_sale;
            // No earlier disk can have accepted a payment of a day that this run offers.
            let day = payment.minute.and_then(Day::of_send);
            let is_new_sale = doubt.is_of_earlier_sale && day.is_some() && day == owner.offered_day();
            if payment.shown().verdict != Verdict::Applied || is_settled || is_new_sale {
                continue;
            }
            let trace = owner.trace(&*view, &send);
            // Her new store may have had its evidence for a while.
            let is_answered = match (doubt.is_of_stand_in, device.has_stand_in()) {
                (true, false) => {
                    doubt.outdated_at.map_or(doubt.is_only_logged && !device.is_behind(), |root| root <= lattice.1)
                }
                // A stand-in checks no payment of hers to herself, since she hands over no goods for that.
                (false, true) => {
                    let words = words_of(view.basis(&send));
                    send.account == host.address || words.is_some() && words != doubt.earlier_words
                }
                _ => false,
            };
            let holders = device.lattice_if_full().map_or(0, |it| it.holders_of_backlog(&send.account).len());
            let has_new_holder = doubt.awaits_backlog && news.has_comparison && holders > doubt.holders;
            doubt.holders = holders;
            let has_evidence = had_bundle || has_new_holder || growth.bears_on(&doubt) || news.bears_on(&send, &doubt);
            let lacks_evidence = earlier.contains_key(&send) && !has_evidence;
            let stands = lacks_evidence && !(has_merged && doubt.is_dispute);
            let was_doubted = stands && (!is_answered || doubt.is_of_earlier_sale);
            let is_clear = trace.check.allows_accepting() && trace.funds.origin == Origin::Clean;
            ensure!(!was_doubted || !is_clear, "{} has dropped its doubt of {send:?} with no new evidence", host.name);
            self.coverage.note_if(stands && is_clear, Event::DoubtEndedByStore);
            self.coverage.note_if(lacks_evidence && !stands && is_clear, Event::DisputeEndedWithMerge);
            let is_doubted = trace.funds.origin == Origin::Disputed
                || !trace.check.allows_accepting() && trace.check != Check::Pending;
            // A stand-in cannot tell what she has claimed. The lattice that takes over has her whole chain.
            let awaits_chain = trace.check == Check::MaybeClaimed && device.has_stand_in();
            if was_doubted || is_doubted && is_written && !awaits_chain {
                if !earlier.contains_key(&send) {
                    trace!(self, "{} doubts {send:?}: {:?}, {:?}", host.name, trace.check, trace.funds.origin);
                    self.coverage.note(Event::Doubted);
                    doubt.earlier_words =
                        device.stand_in_wallet().and_then(|wallet| words_of(wallet.view().basis(&send)));
                }
                let has_other_cause = matches!(trace.check, Check::Failed | Check::Outdated | Check::MaybeClaimed);
                let is_dispute = trace.funds.origin == Origin::Disputed && !has_other_cause;
                let is_of_earlier_sale = trace.check == Check::MaybeClaimed;
                let is_outdated =
                    trace.check == Check::Outdated && trace.funds.origin != Origin::Disputed && device.has_stand_in();
                let root = if is_outdated { device.owners_wallet().and_then(|it| it.root()) } else { None };
                let outdated_at = root.map(|root| root.number);
                let is_of_stand_in = device.has_stand_in();
                let is_only_logged = trace.check == Check::Unanswered && view.trace(&send).check.allows_accepting();
                doubt.is_of_lattice = device.owners_wallet().is_none();
                let has_backlog = device.lattice_if_full().is_some_and(|it| it.disputes().peers().next().is_some());
                doubt.awaits_backlog = is_of_stand_in && has_backlog && trace.check == Check::Delayed;
                doubt.rests_on_other_blocks = matches!(view.basis(&send), Basis::AwaitsSource(_))
                    || matches!(trace.check, Check::Failed | Check::MaybeClaimed);
                held.payments.insert(
                    send,
                    Doubt { is_of_earlier_sale, is_dispute, outdated_at, is_of_stand_in, is_only_logged, ..doubt },
                );
            }
        }
        Ok(())
    }
}
