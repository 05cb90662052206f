//! Only evidence removes a doubt. No timer, restart, broken link or claim of the owner's does.

use std::collections::BTreeMap;

use kestrel_lattice::{BlockId, Day, Verdict};
use kestrel_wallet::advice::Basis;
use kestrel_wallet::provenance::Origin;
use kestrel_wallet::{Check, View};

use crate::world::World;
use crate::{Checked, Event};

/// So many of an owner's latest payments are watched for new doubts.
const WATCHED: u32 = 8;
/// The purposes of the messages that say nothing of any payment.
const NO_EVIDENCE: [&str; 3] = ["routes", "notes", "news"];

/// What one owner holds against payments to her. It outlasts her process.
#[derive(Default)]
pub struct HeldDoubts {
    payments: BTreeMap<BlockId, Doubt>,
    /// The bytes of possible evidence that her process had received at its last flush.
    evidence_bytes: u64,
    /// A full node's blocks and last checkpoint then. A bundle goes in long after its last byte has come.
    lattice: (u32, u64),
    /// Whether it has worked on a bundle since.
    pub has_bundle: bool,
    /// Whether a bundle went in with that flush. Its disputes end in the next.
    has_admitted: bool,
}

#[derive(Clone, Copy, Default)]
struct Doubt {
    /// Whether her page has shown it.
    is_shown: bool,
    /// Whether it is that she may have handed over goods for this payment before, which finality does not answer.
    is_of_earlier_sale: bool,
    /// Whether a backlog is its only cause.
    is_dispute: bool,
    /// If a stand-in has called its proof outdated: the number of the stand-in's newest state root.
    outdated_at: Option<u64>,
    /// Whether a stand-in served her at the last flush.
    is_of_stand_in: bool,
    /// Whether only her wallet log holds it, and her store has nothing against the payment any more.
    is_only_logged: bool,
    /// What certified nodes had told her stand-in of the payment when the doubt arose. That cannot end it.
    earlier_words: Option<Basis>,
}

impl HeldDoubts {
    fn end_admitted_disputes(&mut self) {
        self.payments.retain(|_, doubt| !(doubt.is_dispute && self.has_admitted));
    }

    pub fn note_shown(&mut self) {
        self.payments.values_mut().for_each(|doubt| doubt.is_shown = true);
    }
}

impl World {
    fn evidence_bytes(&self, host: usize) -> u64 {
        let heard = self.hosts[host].process.iter().flat_map(|process| process.device.heard());
        heard.filter(|(purpose, _)| !NO_EVIDENCE.contains(purpose)).map(|(_, bytes)| bytes).sum()
    }

    /// Call it as a host stops. A flush that has crashed may have acted on evidence, and a power cut may take a doubt that
    /// its owner has not been shown.
    pub fn note_doubts_at_stop(&mut self, host: usize, loses_power: bool) {
        let (evidence_bytes, held) = (self.evidence_bytes(host), &mut self.hosts[host].doubts);
        if held.evidence_bytes != evidence_bytes || held.has_bundle {
            held.payments.clear();
        }
        held.end_admitted_disputes();
        held.payments.retain(|_, doubt| doubt.is_shown || !loses_power);
        (held.evidence_bytes, held.has_admitted) = (0, false);
    }

    /// Call it after every flush.
    pub fn check_doubts(&mut self, host: usize) -> Checked {
        let (evidence_bytes, host) = (self.evidence_bytes(host), &mut self.hosts[host]);
        let (device, held) = (&host.process.as_ref().expect("it has just flushed").device, &mut host.doubts);
        let (Some(owner), Some(view)) = (device.owner(), device.view()) else { return Ok(()) };
        let lattice = device.lattice_if_full().map_or((0, 0), |it| (it.len(), it.last_checkpoint().0));
        let has_grown = lattice.0 > held.lattice.0 || lattice.1 > held.lattice.1;
        let has_evidence = held.evidence_bytes != evidence_bytes || has_grown || held.has_bundle;
        let is_written = !device.is_storage_full() && owner.unlogged_for_advice().is_empty();

        held.end_admitted_disputes();
        let numbers = view.next_number().saturating_sub(WATCHED)..view.next_number();
        let is_open =
            |number: &u32| view.listed(*number).is_some_and(|it| it.payee == host.address && !it.judgement.is_final);
        let mut watched =
            BTreeMap::from_iter(numbers.filter(is_open).map(|number| (view.id_of(number), Doubt::default())));
        let now = HeldDoubts {
            payments: BTreeMap::new(),
            evidence_bytes,
            lattice,
            has_bundle: device.is_admitting(),
            has_admitted: held.has_bundle && has_grown,
        };
        let earlier = std::mem::replace(held, now).payments;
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
                    let basis = view.basis(&send);
                    send.account == host.address
                        || matches!(basis, Basis::Words(_) | Basis::AwaitsSource(_))
                            && Some(basis) != doubt.earlier_words
                }
                _ => false,
            };
            let stands = earlier.contains_key(&send) && !has_evidence;
            let was_doubted = stands && (!is_answered || doubt.is_of_earlier_sale);
            let is_clear = trace.check.allows_accepting() && trace.funds.origin == Origin::Clean;
            ensure!(!was_doubted || !is_clear, "{} has dropped its doubt of {send:?} with no new evidence", host.name);
            self.coverage.note_if(stands && is_clear, Event::DoubtEndedByStore);
            let is_doubted = trace.funds.origin == Origin::Disputed
                || !trace.check.allows_accepting() && trace.check != Check::Pending;
            // A stand-in cannot tell what she has claimed. The lattice that takes over has her whole chain.
            let awaits_chain = trace.check == Check::MaybeClaimed && device.has_stand_in();
            if was_doubted || is_doubted && is_written && !awaits_chain {
                if !earlier.contains_key(&send) {
                    self.coverage.note(Event::Doubted);
                    doubt.earlier_words = device.stand_in_wallet().map(|wallet| wallet.view().basis(&send));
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
                held.payments.insert(
                    send,
                    Doubt { is_of_earlier_sale, is_dispute, outdated_at, is_of_stand_in, is_only_logged, ..doubt },
                );
            }
        }
        Ok(())
    }
}
