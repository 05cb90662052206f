//! What a quorum of notaries holds, for a command that must not go on from less than the ledger has released.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use kestrel_lattice::{Address, Network};
use kestrel_wallet::Identity;

use super::configuration::Configuration;
use super::net::remote::RemoteStore;
use super::{Member, Notary, NotaryError, NotaryStore, Roster, Rosters, SqliteStore};
use crate::{DatabaseError, Entry};

/// A notary that is read from its folder, or over a link.
pub type AnyNotary = Notary<Box<dyn NotaryStore + Send>>;

/// The notaries that could be read.
pub struct Survey {
    running: BTreeMap<Member, AnyNotary>,
    silent: BTreeSet<Member>,
    stopped: Vec<NotaryFolder>,
    named: Option<Rosters>,
}

/// A notary that is not running.
pub struct NotaryFolder {
    /// What it had stored.
    pub notary: AnyNotary,
    /// Unknown if only an earlier release has run in the folder. It then counts towards no quorum.
    owner: Option<Address>,
}

/// Why a released checkpoint may be missing from a survey.
#[derive(Debug, thiserror::Error)]
pub enum SurveyError {
    /// Neither a file nor a notary's folder says who the notaries are.
    #[error("the ledger's notaries must be asked how far it had got: name their roster with --notaries FILE")]
    NoRoster,
    /// A ledger's database has recorded a later roster than any that is known.
    #[error("a side has had later notaries than these: name the agency's last roster with --notaries FILE")]
    OldRoster,
    /// Nothing shows that these notaries have served the ledger, so others may have.
    #[error(
        "these notaries have never served the ledger, or have all lost their disks. Name those that did with \
         --notaries FILE, which `kestrel appoint-notaries` can write again, or give their folders as sides"
    )]
    Strangers,
    /// Too few have answered. It has the hosts of the others.
    #[error(
        "too few notaries answer to say how far the ledger had got. Start these, or stop all and give each folder \
         as a --side: {0}"
    )]
    NoQuorum(String),
}

impl NotaryFolder {
    /// Reads it.
    pub fn open(network: &Network, folder: &Path) -> Result<Self, NotaryError> {
        let store = SqliteStore::open(folder)?;
        Ok(Self { owner: store.owner()?, notary: AnyNotary::read(network, store)? })
    }
}

impl AnyNotary {
    /// A stopped notary, as it was under each earlier ledger key.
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
    pub fn take(network: &Network, identity: &Identity, named: Option<Rosters>, stopped: Vec<NotaryFolder>) -> Self {
        let latest = named.iter().flat_map(|named| named.latest.members()).cloned().collect();
        let mut survey = Self { running: BTreeMap::new(), silent: BTreeSet::new(), stopped, named };
        survey.ask(network, identity, latest);
        loop {
            let mut unasked = BTreeSet::from_iter(survey.possible_rosters().iter().flat_map(Roster::members).cloned());
            unasked.retain(|member| !survey.running.contains_key(member) && !survey.silent.contains(member));
            if unasked.is_empty() {
                return survey;
            }
            survey.ask(network, identity, unasked);
        }
    }

    /// Succeeds if each released checkpoint is in the history of one of [`Survey::notaries`], or is [`Survey::vote`].
    ///
    /// The caller says whether it `knows_later_key` than [`Survey::network`], whether it `has_checkpoints`, and which is the
    /// latest roster that any ledger's database has `recorded`.
    pub fn require_quorum(
        &self,
        knows_later_key: bool,
        has_checkpoints: bool,
        recorded: Option<u64>,
    ) -> Result<(), SurveyError> {
        // A roster takes over only with a quorum of the one before it, unless it begins with a new ledger key.
        let first_named = self.named.iter().flat_map(Rosters::all).next().map(Roster::serial);
        let rosters = match self.running_roster() {
            Some(roster) if !knows_later_key && recorded.max(first_named) <= Some(roster.serial()) => vec![roster],
            _ => self.possible_rosters(),
        };
        if recorded > Some(rosters.last().ok_or(SurveyError::NoRoster)?.serial()) {
            return Err(SurveyError::OldRoster);
        }
        // A vote that only one reports may yet have been chosen, if another has forgotten it and the rest are absent.
        let highest_vote = self.furthest().filter_map(|notary| notary.state().vote()).max().map(|ballot| ballot.hash);
        let needs_all = highest_vote != self.vote().zip(self.network()).map(|(entry, network)| entry.tip(network).hash);
        let is_heard = |roster: &Roster| {
            let needed = if needs_all { roster.members().count() } else { roster.quorum() };
            self.running_members(roster).max(self.stopped_members(roster)) >= needed
        };
        let unheard = BTreeSet::from_iter(rosters.iter().filter(|it| !is_heard(it)).flat_map(Roster::members).cloned());
        if unheard.is_empty() {
            let have_served = self.have_served(&rosters, recorded) && !(has_checkpoints && self.serve_empty_ledger());
            return if have_served { Ok(()) } else { Err(SurveyError::Strangers) };
        }
        let hosts = Vec::from_iter(unheard.intersection(&self.silent).map(|member| member.host.as_str()));
        Err(SurveyError::NoQuorum(hosts.join(", ")))
    }

    /// Whether they have yet to take over, because the ledger has not heard all its gateways since it began with them.
    pub fn awaits_gateways(&self) -> bool {
        self.configuration().is_some_and(|known| known.has_gateways())
    }

    /// All that could be read, those that are furthest first.
    pub fn notaries(&mut self) -> Vec<&mut AnyNotary> {
        let mut notaries =
            Vec::from_iter(self.stopped.iter_mut().map(|it| &mut it.notary).chain(self.running.values_mut()));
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

    /// The serial number of the roster with which a new ledger key can begin, unless the agency appoints a later one.
    pub fn present_roster(&self) -> Option<u64> {
        self.running_roster().or_else(|| self.possible_rosters().pop()).as_ref().map(Roster::serial)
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
        self.stopped.iter().map(|folder| &folder.notary).chain(self.running.values())
    }

    fn furthest(&self) -> impl Iterator<Item = &AnyNotary> {
        let position = |notary: &AnyNotary| (notary.key_serial(), notary.tip().number);
        let furthest = self.all().map(position).max();
        self.all().filter(move |notary| Some(position(notary)) == furthest)
    }

    /// The latest that any of them has stored, under the latest ledger key.
    fn configuration(&self) -> Option<Configuration> {
        let known = || self.all().filter_map(|it| Some((it.key_serial(), it.state().progress.as_ref()?)));
        let latest_key = known().map(|(key, _)| key).max()?;
        let configurations = known().filter(|(key, _)| *key == latest_key).map(|(_, it)| it.configuration.clone());
        configurations.reduce(|joined, next| joined.join(&next))
    }

    /// The roster of which a running quorum says that it is in force alone. A folder may be an old copy, and cannot say that.
    fn running_roster(&self) -> Option<Roster> {
        let configuration = self.configuration()?;
        let [roster] = configuration.rosters()[..] else { return None };
        if self.running_members(roster) >= roster.quorum() { Some(roster.clone()) } else { None }
    }

    /// The rosters that the notaries take to be in force, and all that the agency has appointed since, oldest first.
    fn possible_rosters(&self) -> Vec<Roster> {
        let mut rosters = Vec::from_iter(self.configuration().iter().flat_map(Configuration::rosters).cloned());
        let known = rosters.last().map(Roster::serial);
        rosters.extend(self.named.iter().flat_map(Rosters::all).filter(|named| Some(named.serial()) > known).cloned());
        rosters
    }

    /// A roster that was signed after the files of the earlier ones were lost does not name those. So the word of notaries
    /// that have not taken over counts only if they know the ledger, and no database has recorded any others.
    fn have_served(&self, rosters: &[Roster], recorded: Option<u64>) -> bool {
        let is_recorded = rosters.iter().any(|roster| Some(roster.serial()) == recorded);
        is_recorded || self.configuration().is_some_and(|known| !known.has_gateways() || recorded.is_none())
    }

    /// Whether they know a ledger, and yet have stored no checkpoint. A database that was made anew knows no earlier roster.
    fn serve_empty_ledger(&self) -> bool {
        let is_empty = |notary: &AnyNotary| notary.tip().number == 0 && notary.state().vote().is_none();
        self.configuration().is_some() && self.all().all(is_empty)
    }

    fn stopped_members(&self, roster: &Roster) -> usize {
        roster.members().filter(|member| self.stopped.iter().any(|folder| folder.owner == Some(member.address))).count()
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
