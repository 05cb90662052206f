//! A wallet that can ask no certified node gets a payee's voucher from the payee, along the path that a note would take.

use std::time::Duration;

use kestrel_lattice::{Address, Enrolment, Network};
use kestrel_store::File;
use kestrel_sync::Timer;

use super::{Notes, relay};
use crate::{Context, NoteTag};

const MOST_ENQUIRIES: usize = 16;

pub(super) struct Enquiry {
    payee: Address,
    /// That of the latest try.
    tag: NoteTag,
    next_try: Duration,
}

impl<F: File> Notes<F> {
    /// Searches for a payee, unless it has just done so. Only another call makes another try.
    pub fn enquire<D>(&mut self, cx: &mut Context<D>, network: &Network, payee: Address) {
        let now = cx.clock.now();
        self.enquiries.retain(|enquiry| now < enquiry.next_try + Timer::NotePath.period());
        if self.enquiries.len() < MOST_ENQUIRIES && !self.enquiries.iter().any(|enquiry| enquiry.payee == payee) {
            let tag = NoteTag::new(cx, &[&payee.0[..], &now.as_nanos().to_le_bytes()].concat(), 0);
            self.enquiries.push(Enquiry { payee, tag, next_try: now });
        }
        let Some(enquiry) = self.enquiries.iter_mut().find(|enquiry| enquiry.payee == payee) else { return };
        if now >= enquiry.next_try && !cx.neighbours.is_empty() {
            enquiry.next_try = now + Timer::NoteRetry.backoff(Timer::NotePath, enquiry.tag.attempt.into());
            enquiry.tag.attempt = enquiry.tag.attempt.wrapping_add(1);
            relay::search(cx, network, enquiry.tag, payee);
        }
    }

    /// The payees whose vouchers have come since the last call.
    pub fn take_enrolled(&mut self) -> Vec<Address> {
        std::mem::take(&mut self.enrolled)
    }

    pub(super) fn is_enquiry(&self, tag: NoteTag) -> bool {
        self.enquiries.iter().any(|enquiry| enquiry.tag.note == tag.note)
    }

    pub(super) fn take_voucher(&mut self, network: &Network, voucher: &Enrolment) {
        let Some(index) = self.enquiries.iter().position(|it| it.payee == voucher.key.address()) else { return };
        if network.enrols(voucher) {
            self.enrolled.push(self.enquiries.remove(index).payee);
        }
    }
}
