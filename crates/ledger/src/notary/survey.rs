//! What a quorum of notaries holds, for a command that must not go on from less than the ledger has released.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use kestrel_lattice::{Address, Network};
use kestrel_wallet::Identity;

use super::net::remote::RemoteStore;
use super::{Member, Notary, NotaryError, NotaryStore, Roster, Rosters, SqliteStore};
use crate::{DatabaseError, Entry};

/// A notary that is read from its folder, or over a link.
pub type AnyNotary = Notary<Box<dyn NotaryStore + Send>>;

/// The notaries that could be read.
pub struct Survey {
    running: BTreeMap<Member, AnyNotary>,
    silent: BTreeSet<Member>,
    /// A folder does not say whose it is, so these cannot be added to the running ones to make a quorum.
    stopped: Vec<AnyNotary>,
    named: Option<Rosters>,
}

/// Why a released checkpoint may be missing from a survey.
#[derive(Debug, thiserror::Error)]
pub enum SurveyError {
    /// Neither a file nor a notary's folder says who the notaries are.
    #[error("the ledger's notaries must be asked how far it had got: name their roster with --notaries FILE")]
    NoRoster,
    /// Too few have answered. It has the hosts of the others.
    #[error(
        "too few notaries answer to say how far the ledger had got. Start these, or stop all and give each folder \
         as a --side: {0}"
    )]
    NoQuorum(String),
}

impl AnyNotary {
    /// Reads a stopped notary.
    pub fn in_folder(network: &Network, folder: &Path) -> Result<Self, NotaryError> {
        Self::read(network, SqliteStore::open(folder)?)
    }

    /// The same, as it was under each earlier ledger key.
    pub fn under_replaced_keys(network: &Network, folder: &Path) -> Result<Vec<Self>, NotaryError> {
        SqliteStore::of_replaced_keys(folder)?.into_iter().map(|store| Self::read(network, store)).collect()
    }

    fn read(network: &Network, store: impl NotaryStore + Send + 'static) -> Result<Self, NotaryError> {
        let notary = Self::open(network, Box::new(store))?;
        let has_true_key = notary.network().handover().is_none_or(|carrier| carrier.is_authentic(network));
        if has_true_key && notary.state().is_authentic(notary.network()) {
            Ok(notary)
        } else {
            Err(NotaryError::Damaged)
        }
    }

    /// Orders the ledger keys that notaries follow.
    fn key_serial(&self) -> Option<u64> {
        Some(self.network().handover()?.handover.as_ref()?.serial)
    }
}

impl Survey {
    /// Asks the notaries that are `named`, and any that have replaced them. `identity` is the agency's or the ledger's.
    pub fn take(network: &Network, identity: &Identity, named: Option<Rosters>, stopped: Vec<AnyNotary>) -> Self {
        let latest = named.iter().flat_map(|named| named.latest.members()).cloned().collect();
        let mut survey = Self { running: BTreeMap::new(), silent: BTreeSet::new(), stopped, named };
        survey.ask(network, identity, latest);
        loop {
            let mut unasked: BTreeSet<Member> =
                survey.rosters().into_iter().flat_map(Roster::members).cloned().collect();
            unasked.retain(|member| !survey.running.contains_key(member) && !survey.silent.contains(member));
            if unasked.is_empty() {
                return survey;
            }
            survey.ask(network, identity, unasked);
        }
    }

    /// Succeeds if each released checkpoint is in the history of one of [`Survey::notaries`], or is [`Survey::vote`].
    pub fn require_quorum(&self) -> Result<(), SurveyError> {
        let rosters = self.rosters();
        if rosters.is_empty() {
            return Err(SurveyError::NoRoster);
        }
        // A vote that only one reports may yet have been chosen, if another has forgotten it and the rest are absent.
        let highest_vote = self.furthest().filter_map(|notary| notary.state().vote()).max().map(|ballot| ballot.hash);
        let needs_all = highest_vote != self.vote().zip(self.network()).map(|(entry, network)| entry.tip(network).hash);
        let is_heard = |roster: &&Roster| {
            let needed = if needs_all { roster.members().count() } else { roster.quorum() };
            self.running_members(roster).max(self.stopped.len()) >= needed
        };
        if rosters.iter().all(is_heard) {
            return Ok(());
        }
        Err(SurveyError::NoQuorum(Vec::from_iter(self.silent.iter().map(|member| member.host.as_str())).join(", ")))
    }

    /// All that could be read, those that are furthest first.
    pub fn notaries(&mut self) -> Vec<&mut AnyNotary> {
        let mut notaries = Vec::from_iter(self.stopped.iter_mut().chain(self.running.values_mut()));
        notaries.sort_by_key(|notary| std::cmp::Reverse((notary.key_serial(), notary.tip().number)));
        notaries
    }

    /// The entry after the last that any of them knows to be released, if that may have been released too. Its
    /// checkpoint has no signature, so it counts only if two notaries report the same.
    pub fn vote(&self) -> Option<&Entry> {
        let votes = Vec::from_iter(self.furthest().filter_map(Notary::vote));
        let seconded = votes.iter().filter(|(_, proposal)| votes.iter().filter(|(_, it)| it == proposal).count() > 1);
        seconded.max_by_key(|(ballot, _)| *ballot).map(|(_, proposal)| proposal.unsigned())
    }

    /// The network, with the latest ledger key that any of them follows.
    pub fn network(&self) -> Option<&Network> {
        self.furthest().next().map(Notary::network)
    }

    /// The serial number of the roster that is in force, if a quorum of it runs.
    pub fn running_roster(&self) -> Option<u64> {
        let [roster] = self.rosters()[..] else { return None };
        if self.running_members(roster) >= roster.quorum() { Some(roster.serial()) } else { None }
    }

    fn ask(&mut self, network: &Network, identity: &Identity, members: BTreeSet<Member>) {
        let read = |member| AnyNotary::read(network, RemoteStore::dial(network, identity, member)?);
        std::thread::scope(|scope| {
            for (member, call) in Vec::from_iter(members.iter().map(|it| (it, scope.spawn(move || read(it))))) {
                match call.join().expect("a panic ends the command") {
                    Ok(notary) => _ = self.running.insert(member.clone(), notary),
                    Err(_) => _ = self.silent.insert(member.clone()),
                }
            }
        });
    }

    fn all(&self) -> impl Iterator<Item = &AnyNotary> {
        self.stopped.iter().chain(self.running.values())
    }

    fn furthest(&self) -> impl Iterator<Item = &AnyNotary> {
        let position = |notary: &AnyNotary| (notary.key_serial(), notary.tip().number);
        let furthest = self.all().map(position).max();
        self.all().filter(move |notary| Some(position(notary)) == furthest)
    }

    /// The rosters that are in force, or if no notary knows which, all that may be.
    fn rosters(&self) -> Vec<&Roster> {
        let known = self.all().filter_map(|it| Some((it.key_serial(), &it.state().progress.as_ref()?.configuration)));
        match known.max_by_key(|(key, configuration)| (*key, configuration.epoch, configuration.outgoing.is_none())) {
            Some((_, configuration)) => configuration.rosters(),
            None => self.named.iter().flat_map(Rosters::all).collect(),
        }
    }

    fn running_members(&self, roster: &Roster) -> usize {
        roster.members().filter(|member| self.running.keys().any(|running| running.address == member.address)).count()
    }
}

impl NotaryStore for Box<dyn NotaryStore + Send> {
    fn record(&mut self) -> Result<Option<Vec<u8>>, DatabaseError> {
        (**self).record()
    }

    fn save(&mut self, record: &[u8], ledger: Address, entries: &[(u64, Vec<u8>)]) -> Result<(), DatabaseError> {
        (**self).save(record, ledger, entries)
    }

    fn entry(&mut self, ledger: Address, number: u64) -> Result<Vec<u8>, DatabaseError> {
        (**self).entry(ledger, number)
    }
}
