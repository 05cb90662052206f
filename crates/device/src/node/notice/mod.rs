//! The agency's notice to every device: the currency, the first limit, the last days of the programme, and a short text.
//!
//! A device holds the latest notice that it has met, and never goes back to an earlier one. Only the agency's key can sign one, so
//! whoever brings it is trusted with nothing. It changes advice, and never a verdict.
//!
//! Each device offers its notice to its neighbours, and sends it at most once on a link. Nothing is asked of a distant node, so
//! a link carries the same bytes however many phones are behind it.

mod signed;

use std::collections::BTreeMap;

use kestrel_store::{Disk, ValueFile};
use kestrel_sync::Peer;
use kestrel_wallet::Refusal;
use serde::{Deserialize, Serialize};
pub use signed::{LONGEST_TEXT, LastDay, SignedNotice, Terms, Version};

use crate::{Context, Message, Node, NoticeMessage, Offence};

/// The file of the notice in a data folder.
pub const NOTICE_FILE: &str = "notice.log";

/// A clock that is further than this behind the notice's date is taken to have been reset.
const CLOCK_SLACK_MINUTES: u32 = 24 * 60;

/// What is on the disk.
#[derive(Serialize, Deserialize)]
struct Stored {
    notice: SignedNotice,
    /// The latest end of a last day that this device's clock has passed, or 0. A flat battery must not open the market again.
    passed: u32,
}

#[derive(Default)]
pub(crate) struct Notices {
    stored: Option<Stored>,
    is_unsaved: bool,
    /// This device's, in minutes since 1970, once it has been told the time.
    pub clock: Option<u32>,
    links: BTreeMap<Peer, Link>,
}

#[derive(Default)]
struct Link {
    /// What the neighbour has said that it holds.
    theirs: Option<Version>,
    /// What it has been sent.
    supplied: Option<Version>,
}

impl Notices {
    /// A damaged file is no error, since any neighbour gives the notice back.
    pub fn read(disk: &mut impl Disk, network: &kestrel_lattice::Network) -> Self {
        let stored = ValueFile::<Stored>::named(NOTICE_FILE).read(disk).readable();
        Self { stored: stored.filter(|stored| stored.notice.is_authentic(network)), ..Self::default() }
    }

    pub fn is_unsaved(&self) -> bool {
        self.is_unsaved
    }

    pub fn link_down(&mut self, peer: Peer) {
        self.links.remove(&peer);
    }

    fn version(&self) -> Option<Version> {
        self.stored.as_ref().map(|stored| stored.notice.version())
    }
}

/// What it can be asked, and told.
impl<D: Disk> Node<D> {
    /// The latest notice that it has met.
    pub fn notice(&self) -> Option<&SignedNotice> {
        self.notices.stored.as_ref().map(|stored| &stored.notice)
    }

    /// How many of its neighbours have said that they hold the same one.
    pub fn neighbours_with_notice(&self) -> usize {
        let Some(ours) = self.notices.version() else { return 0 };
        self.notices.links.values().filter(|link| link.theirs == Some(ours)).count()
    }

    /// Whether a last day is over, by this device's clock or by the ledger's in a state root.
    pub fn is_over(&self, day: LastDay) -> bool {
        let passed = self.notices.stored.as_ref().map(|stored| stored.passed);
        let times = [passed, self.notices.clock, self.state_root().map(|root| root.minute)];
        times.into_iter().flatten().any(|minute| minute >= day.ends)
    }

    /// The minute in which selling ended, if it has.
    pub(crate) fn end_of_selling(&self) -> Option<u32> {
        let day = self.notice()?.terms().last_selling_day?;
        if self.is_over(day) { Some(day.ends) } else { None }
    }

    /// Keeps and spreads a notice that has come by any means, if it is later than the one held. False if it is later and forged.
    pub fn take_notice(&mut self, cx: &mut Context<D>, notice: SignedNotice) -> bool {
        if Some(notice.version()) <= self.notices.version() {
            return true;
        }
        if !notice.is_authentic(self.network()) {
            return false;
        }
        let passed = self.notices.stored.as_ref().map_or(0, |stored| stored.passed);
        self.notices.stored = Some(Stored { notice, passed });
        (self.notices.is_unsaved, cx.has_news) = (true, true);
        for peer in Vec::from_iter(cx.neighbours.keys().copied().filter(|peer| !peer.is_circuit())) {
            self.offer_notice(cx, peer);
        }
        true
    }

    /// On the agency's node, signs a notice. It does nothing if this serial number has been used or passed.
    pub fn sign_notice(&mut self, cx: &mut Context<D>, serial: u64, terms: Terms, text: String) -> Result<(), Refusal> {
        if self.notice().is_none_or(|held| held.serial() < serial) {
            let (key, minute) = (&cx.identity.key, self.notices.clock.unwrap_or(0));
            if !self.take_notice(cx, SignedNotice::sign(self.network(), key, serial, minute, terms, text)) {
                return Err(Refusal::NotReady);
            }
        }
        Ok(())
    }
}

/// The protocol.
impl<D: Disk> Node<D> {
    pub(crate) fn offer_notice(&self, cx: &mut Context<D>, peer: Peer) {
        if let Some(version) = self.notices.version() {
            cx.send(peer, Message::Notice(NoticeMessage::Have(version)));
        }
    }

    pub(crate) fn hear_notice(
        &mut self,
        cx: &mut Context<D>,
        peer: Peer,
        message: NoticeMessage,
    ) -> Result<(), Offence> {
        let ours = self.notices.version();
        let link = self.notices.links.entry(peer).or_default();
        match message {
            NoticeMessage::Have(theirs) => {
                link.theirs = Some(theirs);
                if link.theirs > ours {
                    cx.send(peer, Message::Notice(NoticeMessage::Want));
                }
            }
            NoticeMessage::Want => {
                if let Some(stored) = &self.notices.stored
                    && link.supplied != ours
                {
                    link.supplied = ours;
                    cx.send(peer, Message::Notice(NoticeMessage::Supply(stored.notice.clone().into())));
                }
            }
            NoticeMessage::Supply(notice) => {
                if !self.take_notice(cx, *notice) {
                    return Err(Offence::Notice);
                }
            }
        }
        Ok(())
    }

    /// Notes which last days the clock has passed, and writes any change.
    pub(crate) fn poll_notice(&mut self, cx: &mut Context<D>) {
        let Some(Stored { notice, passed }) = &mut self.notices.stored else { return };
        // A sound clock also takes back what a wrong one has said.
        if let Some(now) = self.notices.clock
            && now.saturating_add(CLOCK_SLACK_MINUTES) >= notice.minute()
        {
            let days = [notice.terms().last_selling_day, notice.terms().last_cash_out_day];
            let latest = days.into_iter().flatten().map(|day| day.ends).filter(|end| *end <= now).max().unwrap_or(0);
            self.notices.is_unsaved |= *passed != latest;
            *passed = latest;
        }
        if self.notices.is_unsaved
            && let Some(stored) = &self.notices.stored
        {
            let written = ValueFile::named(NOTICE_FILE).write(&mut cx.disk, stored);
            self.notices.is_unsaved = !cx.note_written(written);
        }
    }
}
