//! The ledger's standings and named winners, on their way from the ledger to every device. Both roles keep all of them, and pass them on.
//!
//! | Module | Is |
//! |---|---|
//! | `issuer` | when the ledger signs a standing |
//! | `unheld` | how it comes to clear a conflict whose blocks it cannot hold |
//! | `gossip` | how neighbours come to hold the same ones |
//! | `file` | how they outlast a restart, and a change of role |
//! | `naming` | when the ledger names a fork's winner |
//! | `winners` | how those names are kept and passed on |

mod file;
mod gossip;
mod issuer;
mod naming;
mod unheld;
mod winners;

use std::collections::BTreeSet;
use std::io;
use std::ops::RangeInclusive;

pub use file::STANDINGS_FILE;
use file::StandingsFile;
use gossip::{Gossip, Key, Table};
use issuer::Issuer;
use kestrel_lattice::Lattice;
use kestrel_lattice::{Address, NamedWinners};
use kestrel_proof::{AccountStanding, Flag, Standings, Verified};
use kestrel_store::Disk;
use kestrel_sync::{Peer, Timer};
use winners::WinnerService;

use crate::message::standing::{BURST, StandingMessage, key_tag};
use crate::node::any_role::AnyRole;
use crate::{Context, Node, Offence, WinnerMessage};

/// A relay passes a message on only once it has all of it. A whole burst in one would cost all that follows a second at each link.
const STANDINGS_A_MESSAGE: usize = 16;

impl Table for Standings {
    type Item = AccountStanding;

    fn range(&self, keys: RangeInclusive<Key>) -> impl Iterator<Item = (Key, &AccountStanding)> {
        self.range(Address(*keys.start())..=Address(*keys.end())).map(|standing| (standing.account().0, standing))
    }

    fn fingerprint(_: &Key, standing: &AccountStanding) -> u64 {
        standing.fingerprint()
    }
}

/// Brings standings and named winners to a role, which holds the tables of them.
pub(crate) struct StandingService<D: Disk> {
    gossip: Gossip,
    file: StandingsFile<D::File>,
    issuer: Issuer,
    winners: WinnerService<D>,
}

impl<D: Disk> StandingService<D> {
    /// Gives the role the standings that are on the disk.
    pub fn open(disk: &mut D, role: &mut AnyRole<D>) -> io::Result<Self> {
        let (file, stored) = StandingsFile::open(disk, key_tag(role.network()));
        for standing in &stored {
            role.add_standing(standing);
        }
        let gossip = Gossip::new(BURST as u32, Timer::StandingRefill);
        Ok(Self { gossip, file, issuer: Issuer::new(), winners: WinnerService::open(disk)? })
    }

    /// Each end first sends its owner's standing.
    pub fn link_up(&mut self, peer: Peer, address: Address, owner: Address) {
        self.gossip.link_up(peer, address, Some(owner.0));
        self.winners.gossip.link_up(peer, address, None);
    }

    pub fn link_down(&mut self, peer: Peer) {
        self.gossip.link_down(peer);
        self.winners.gossip.link_down(peer);
    }

    pub fn hear_winners(&mut self, role: &AnyRole<D>, peer: Peer, message: WinnerMessage) -> Result<(), Offence> {
        self.winners.hear(role, peer, message)
    }

    pub fn hear(&mut self, role: &mut AnyRole<D>, peer: Peer, message: StandingMessage) -> Result<(), Offence> {
        if message.key != key_tag(role.network()) {
            return Ok(());
        }
        for standing in &message.standings {
            if role.standings().is_news(standing) {
                if !standing.is_authentic(role.network()) {
                    return Err(Offence::Standing);
                }
                self.keep(role, standing);
            }
            if role.standings().get(&standing.account()) == Some(standing) {
                self.gossip.note_held(peer, &standing.account().0, standing.finding.checkpoint);
            }
        }
        self.gossip.hear_summaries(peer, message.summaries);
        Ok(())
    }

    /// Whether the disk has had no room for some standing.
    pub fn has_unsaved(&self) -> bool {
        self.file.has_unsaved()
    }

    pub fn poll(&mut self, role: &mut AnyRole<D>, cx: &mut Context<D>) {
        self.winners.poll(role, cx);
        if let AnyRole::Full(full) = role
            && full.may_sign_standings()
            && *full.lattice.network().ledger() == cx.identity.key.public()
        {
            for finding in self.issuer.poll(&cx.clock, &full.lattice, &full.standings) {
                self.keep(role, &AccountStanding::sign(role.network(), &cx.identity.key, finding));
            }
        }
        if !cx.storage_full {
            let synced = self.file.save(&mut cx.disk, role.network(), role.standings());
            cx.note_sync(synced);
        }
        for (peer, part) in self.gossip.poll(&cx.clock, role.standings(), |_| Vec::new()) {
            let mut items = part.items;
            while items.len() > STANDINGS_A_MESSAGE {
                cx.send(peer, StandingMessage::of(role.network(), items.drain(..STANDINGS_A_MESSAGE).collect()));
            }
            cx.send(peer, StandingMessage { summaries: part.summaries, ..StandingMessage::of(role.network(), items) });
        }
    }

    fn keep(&mut self, role: &mut AnyRole<D>, standing: &AccountStanding) {
        if role.add_standing(standing) {
            self.file.note(standing.account());
            self.gossip.announce(&standing.account().0, standing.finding.checkpoint, |_| false);
        }
    }
}

impl<D: Disk> Node<D> {
    /// The latest standing that it has heard of each account.
    pub fn standings(&self) -> &Standings {
        self.role.standings()
    }

    /// The winners that the ledger's present key has named, as far as it has heard.
    pub fn named_winners(&self) -> &NamedWinners {
        self.role.named_winners()
    }

    /// On the ledger, takes note of any conflict that this evidence proves.
    pub(crate) fn note_proved_conflict(&mut self, cx: &Context<D>, evidence: &Verified) {
        if *self.network().ledger() == cx.identity.key.public() {
            self.standings.issuer.unheld.hear(cx.clock.now(), self.role.network(), evidence);
        }
    }

    /// The accounts that have a bad standing, or a conflict that no standing clears. It reads no block, so on a full node it
    /// misses a new fork of an account that is in good standing.
    pub fn flagged_accounts(&self) -> BTreeSet<Address> {
        let full = match &self.role {
            AnyRole::Light(light) => return light.wallet.flagged(),
            AnyRole::Full(full) => full,
        };
        let conflicted = full.lattice.conflicted().map(|account| full.lattice.address(account));
        let conflicted = conflicted.chain(full.lattice.enforced_winners().map(|winner| winner.account));
        conflicted.filter(|account| full.standings.get(account).is_none()).chain(full.standings.flagged()).collect()
    }

    /// Whether an account has forked, even if that is cleared. A light wallet says so of any conflict.
    pub fn is_known_to_have_forked(&self, account: &Address) -> bool {
        let is_shown = match &self.role {
            AnyRole::Light(light) => light.wallet.conflicts().any(|conflict| conflict.account() == *account),
            AnyRole::Full(full) => full.lattice.account(account).is_some_and(|account| full.lattice.is_forked(account)),
        };
        let is_named = self.named_winners().of(*account).next().is_some();
        is_shown || is_named || self.standings().finding(account).is_some_and(|finding| finding.is_forked)
    }

    /// Why an account's provisional money is risky, as far as this device knows.
    pub fn flag(&self, account: &Address) -> Option<Flag> {
        match &self.role {
            AnyRole::Light(light) => light.wallet.flag_of_account(account),
            AnyRole::Full(full) => match full.serving_stand_in() {
                Some(stand_in) => stand_in.wallet.flag_of_account(account),
                None => full.flags().standing_of(account),
            },
        }
    }

    /// Whether this device knows an account to be closed, from its blocks or from a standing. Either carries the agency's order.
    /// A full node treats a key that was enrolled beyond its kiosk's quota in the same way.
    pub fn is_closed(&self, account: &Address) -> bool {
        let is_stopped = |lattice: &Lattice<_>| lattice.is_closed(account) || lattice.is_beyond_quota(account);
        self.standings().is_closed(account) || self.lattice_if_full().is_some_and(is_stopped)
    }
}
