//! The ledger's standings on their way from the ledger to every device. Both roles keep all of them, and pass them on.
//!
//! | Module | Is |
//! |---|---|
//! | `issuer` | when the ledger signs one |
//! | `unheld` | how it comes to clear a conflict whose blocks it cannot hold |
//! | `gossip` | how neighbours come to hold the same ones |
//! | `file` | how they outlast a restart, and a change of role |

mod file;
mod gossip;
mod issuer;
mod unheld;

use std::collections::BTreeSet;

pub use file::STANDINGS_FILE;
use file::StandingsFile;
use gossip::StandingGossip;
use issuer::Issuer;
use kestrel_lattice::{Address, Network};
use kestrel_proof::{AccountStanding, Flag, Standings, Verified};
use kestrel_store::Disk;
use kestrel_sync::Peer;

use crate::any_role::AnyRole;
use crate::message::standing::{KeyTag, StandingMessage};
use crate::{Context, Device, Offence};

fn key_tag(network: &Network) -> KeyTag {
    network.ledger().address().prefix()
}

/// Brings standings to a role, which holds the table of them.
pub(crate) struct StandingService<D: Disk> {
    pub gossip: StandingGossip,
    file: StandingsFile<D::File>,
    issuer: Issuer,
}

impl<D: Disk> StandingService<D> {
    /// Gives the role the standings that are on the disk.
    pub fn open(disk: &mut D, role: &mut AnyRole<D>) -> Self {
        let (file, stored) = StandingsFile::open(disk, key_tag(role.network()));
        for standing in &stored {
            role.add_standing(standing);
        }
        Self { gossip: StandingGossip::new(), file, issuer: Issuer::new() }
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
        }
        self.gossip.hear(role.standings(), peer, message);
        Ok(())
    }

    pub fn poll(&mut self, role: &mut AnyRole<D>, cx: &mut Context<D>) {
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
        let messages = self.gossip.poll(&cx.clock, role.network(), role.standings());
        cx.send_all(messages);
    }

    fn keep(&mut self, role: &mut AnyRole<D>, standing: &AccountStanding) {
        if role.add_standing(standing) {
            self.file.note(standing.account());
            self.gossip.announce(standing);
        }
    }
}

impl<D: Disk> Device<D> {
    /// The latest standing that it has heard of each account.
    pub fn standings(&self) -> &Standings {
        self.role.standings()
    }

    /// On the ledger, takes note of any conflict that this evidence proves.
    pub(crate) fn note_proved_conflict(&mut self, evidence: &Verified) {
        if *self.network().ledger() == self.cx.identity.key.public() {
            self.standings.issuer.unheld.hear(self.cx.clock.now(), self.role.network(), evidence);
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
        conflicted.filter(|account| full.standings.get(account).is_none()).chain(full.standings.flagged()).collect()
    }

    /// Whether an account has forked, even if that is cleared. A light wallet says so of any conflict.
    pub fn is_known_to_have_forked(&self, account: &Address) -> bool {
        let is_shown = match &self.role {
            AnyRole::Light(light) => light.wallet.conflicts().any(|conflict| conflict.account() == *account),
            AnyRole::Full(full) => full.lattice.account(account).is_some_and(|account| full.lattice.is_forked(account)),
        };
        is_shown || self.standings().finding(account).is_some_and(|finding| finding.is_forked)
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
}
