//! Only evidence removes a doubt. No timer, restart, broken link or claim of the owner's does.

use std::collections::BTreeMap;

use kestrel_lattice::{BlockId, Verdict};
use kestrel_wallet::Check;
use kestrel_wallet::provenance::Origin;

use crate::world::World;
use crate::{Checked, Event};

/// So many of an owner's latest payments are watched for new doubts.
const WATCHED: u32 = 8;
/// The purposes of the messages that say nothing of any payment.
const NO_EVIDENCE: [&str; 3] = ["routes", "notes", "news"];

/// What one owner holds against payments to her. It outlasts her process.
#[derive(Default)]
pub struct HeldDoubts {
    /// Each such payment, and whether her page has shown the doubt.
    payments: BTreeMap<BlockId, bool>,
    /// The bytes of possible evidence that her process had received at its last flush.
    evidence_bytes: u64,
    /// A full node's blocks and last checkpoint then. A bundle goes in long after its last byte has come.
    lattice: (u32, u64),
    /// Whether it has worked on a bundle since.
    pub has_bundle: bool,
}

impl HeldDoubts {
    pub fn note_shown(&mut self) {
        self.payments.values_mut().for_each(|is_shown| *is_shown = true);
    }

    /// A power cut may take a doubt that she has not been shown.
    pub fn note_stop(&mut self, loses_power: bool) {
        self.payments.retain(|_, is_shown| *is_shown || !loses_power);
        self.evidence_bytes = 0;
    }
}

impl World {
    /// Call it after every flush.
    pub fn check_doubts(&mut self, host: usize) -> Checked {
        let host = &mut self.hosts[host];
        let (device, held) = (&host.process.as_ref().expect("it has just flushed").device, &mut host.doubts);
        let (Some(owner), Some(view)) = (device.owner(), device.view()) else { return Ok(()) };
        let heard = device.heard().iter().filter(|(purpose, _)| !NO_EVIDENCE.contains(purpose));
        let evidence_bytes = heard.map(|(_, bytes)| bytes).sum();
        let lattice = device.lattice_if_full().map_or((0, 0), |it| (it.len(), it.last_checkpoint().0));
        let has_grown = lattice.0 > held.lattice.0 || lattice.1 > held.lattice.1;
        let has_evidence = held.evidence_bytes != evidence_bytes || has_grown || held.has_bundle;
        let is_written = !device.is_storage_full() && owner.unlogged_for_advice().is_empty();

        let numbers = view.next_number().saturating_sub(WATCHED)..view.next_number();
        let is_open =
            |number: &u32| view.listed(*number).is_some_and(|it| it.payee == host.address && !it.judgement.is_final);
        let mut watched = BTreeMap::from_iter(numbers.filter(is_open).map(|number| (view.id_of(number), false)));
        let now = HeldDoubts { payments: BTreeMap::new(), evidence_bytes, lattice, has_bundle: device.is_admitting() };
        let earlier = std::mem::replace(held, now).payments;
        watched.extend(&earlier);
        for (send, is_shown) in watched {
            if view.payment(&send).is_none_or(|payment| payment.shown().verdict != Verdict::Applied) {
                continue;
            }
            let trace = owner.trace(&*view, &send);
            let was_doubted = earlier.contains_key(&send) && !has_evidence;
            let is_clear = trace.check.allows_accepting() && trace.funds.origin == Origin::Clean;
            ensure!(!was_doubted || !is_clear, "{} has dropped its doubt of {send:?} with no new evidence", host.name);
            let is_doubted = trace.funds.origin == Origin::Disputed
                || !trace.check.allows_accepting() && trace.check != Check::Pending;
            if was_doubted || is_doubted && is_written {
                self.coverage.note_if(!earlier.contains_key(&send), Event::Doubted);
                held.payments.insert(send, is_shown);
            }
        }
        Ok(())
    }
}
