//! The ledger's side of the notaries' protocol. No IO: answers and the time go in, requests and chosen entries come out.
//!
//! It keeps nothing across a restart, and neither its memory nor its clock matters to safety.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use kestrel_lattice::{Domain, Network, SecretKey};
use kestrel_node::{EncodedRoster, NotaryReport};

use super::configuration::{Configuration, Outgoing};
use super::contact::{AWAY_AFTER, Contact, Heard, Need, Sent};
use super::message::{Accept, Ballot, NotaryState, Prepare, Progress, Signed, Step};
use super::{Member, NotaryAnswer, NotaryRequest, Roster, Rosters};
use crate::entry::Proposal;
use crate::{Entry, Tip};

/// A ledger whose ballot is overtaken waits for one interval, doubled for each round up to this many.
const MOST_DOUBLINGS: u64 = 3;

/// The ledger's dealings with its notaries. After each event, send what [`Proposer::poll`] returns.
pub struct Proposer {
    network: Network,
    key: SecretKey,
    interval: Duration,
    started: Duration,
    now: Duration,
    /// The rosters that the operator has supplied. The notaries say which is in force.
    file: Rosters,
    /// Those that a gateway says have served this ledger key. The operator's file may have been written after they were lost.
    remembered: Vec<Roster>,
    progress: Option<Signed<Progress>>,
    /// Rosters that have been replaced, until a quorum has stored that. A ledger that restarts before then needs them.
    retiring: Vec<Roster>,
    ledger: Option<LedgerView>,
    contacts: BTreeMap<Member, Contact>,
    attempt: Attempt,
    /// Entries that follow the database's tip, and that a quorum has stored.
    chosen: Vec<Entry>,
    /// How many questions the ledger has been asked, and whether a notary has answered for more of them.
    questions: u64,
    has_confirmation: bool,
    /// Whether it has heard of a later tip than the database's since it was last asked.
    has_news: bool,
    contradicted: Option<u64>,
}

/// What the proposer needs to know of the rest of the ledger.
#[derive(Clone, Copy)]
pub(crate) struct LedgerView {
    /// The database's tip.
    pub tip: Tip,
    /// Whether the database is known to lack released entries, as opposed to not having been read lately.
    pub is_behind: bool,
    /// The serial number of the last roster that the database knows to have taken over.
    pub recorded_roster: Option<u64>,
    /// That of the first. Each later one has taken over from its predecessor.
    pub first_roster: Option<u64>,
    /// That of the earliest roster that may serve this ledger key.
    pub earliest_roster: Option<u64>,
    /// Whether it has heard its witnesses since it started.
    pub has_listened: bool,
}

/// How far the ledger has got with the number after the database's tip.
enum Attempt {
    Idle,
    /// Another ledger has a higher ballot, and is left time to finish.
    BackingOff {
        until: Duration,
    },
    /// A notary has accepted a proposal under this ballot. It may have been released, so it is fetched and proposed again.
    Recovering(Ballot),
    Preparing(Signed<Prepare>, Entry),
    Accepting(Signed<Accept>, Entry),
}

/// For whoever carries the messages.
impl Proposer {
    /// The notaries to keep links to.
    pub fn members(&self) -> impl Iterator<Item = &Member> {
        self.contacts.keys()
    }

    /// Takes a roster that the agency has signed. A later one than is in force takes over once its new members answer.
    pub fn appoint(&mut self, rosters: Rosters) {
        self.file = rosters;
        self.review_contacts();
    }

    /// A link to this notary has come up. It must deliver every message, in order, until it goes down.
    pub fn link_up(&mut self, member: &Member) {
        if let Some(contact) = self.contacts.get_mut(member) {
            *contact = Contact::linked();
        }
    }

    /// That link has gone down.
    pub fn link_down(&mut self, member: &Member) {
        if let Some(contact) = self.contacts.get_mut(member) {
            *contact = Contact::default();
        }
    }

    /// False also once it has given up on a link whose notary broke the protocol. The caller should then dial again.
    pub fn is_linked(&self, member: &Member) -> bool {
        self.contacts.get(member).is_some_and(|contact| contact.is_linked)
    }

    /// Whether [`crate::Settlement::prepare`] has something to do before it is due.
    pub fn has_work_for_database(&self) -> bool {
        self.has_news || self.has_confirmation || !self.chosen.is_empty() || self.wanted_backfill().is_some()
    }

    /// The requests that are due.
    pub fn poll(&mut self, now: Duration) -> Vec<(Member, NotaryRequest)> {
        self.now = self.now.max(now);
        let members = Vec::from_iter(self.contacts.keys().cloned());
        members.into_iter().filter_map(|member| self.request_for(&member).map(|request| (member, request))).collect()
    }

    /// Takes a notary's answer.
    pub fn hear(&mut self, member: &Member, answer: NotaryAnswer, now: Duration) {
        self.now = self.now.max(now);
        let Some(request) = self.contacts.get(member).and_then(Contact::open_request) else { return };
        let NotaryAnswer { state, last_gap, missing, proposal, entries, .. } = answer;
        let recovered = proposal.and_then(|proposal| self.complete(proposal, state.vote()?));
        let withholds_proposal = request.need == Need::Proposal && state.vote().is_some() && recovered.is_none();
        if withholds_proposal || !state.is_authentic(&self.network) {
            tracing::error!(notary = %member, "a notary reports what this ledger never sent, so it counts as away");
            return self.link_down(member);
        }

        tracing::debug!(notary = member.host, need = ?request.need, took = ?(self.now - request.at), "answered");
        let progress = state.progress.clone();
        let contact = self.contacts.get_mut(member).expect("it has an open request");
        // An answer about a proposal is followed by a commit, which wakes the settlement anyway.
        self.has_confirmation |=
            request.need == Need::Report && contact.heard().is_none_or(|heard| heard.questions < request.questions);
        contact.note_answer(Heard { state, last_gap, missing, questions: request.questions });
        if let Need::Entries(first) = request.need {
            contact.lacks_entry = if entries.is_empty() { Some(first) } else { None };
            self.pass_on(&entries);
            self.take_released(entries);
        }
        if let Some(progress) = progress {
            self.has_news |= progress.tip.number > self.released();
            self.learn(&progress.configuration, progress.tip);
            // A predecessor may have been replaced in its turn, by a roster that is unknown too.
            if self.predecessors().iter().any(|roster| roster.contains(member)) {
                self.remember(&progress.configuration.roster);
            }
        }
        if let (Attempt::Recovering(vote), Some(entry)) = (&self.attempt, recovered)
            && entry.tip(&self.network).hash == vote.hash
        {
            self.propose(entry);
        }
        self.advance_attempt();
        self.advance_configuration();
    }
}

/// For the settlement.
impl Proposer {
    pub(crate) fn new(network: Network, key: SecretKey, rosters: Rosters, interval: Duration, now: Duration) -> Self {
        Self {
            network,
            key,
            interval,
            started: now,
            now,
            contacts: rosters.all().flat_map(Roster::members).map(|it| (it.clone(), Contact::default())).collect(),
            file: rosters,
            remembered: Vec::new(),
            progress: None,
            retiring: Vec::new(),
            ledger: None,
            attempt: Attempt::Idle,
            chosen: Vec::new(),
            questions: 0,
            has_confirmation: false,
            has_news: false,
            contradicted: None,
        }
    }

    pub(crate) fn set_time(&mut self, now: Duration) {
        self.now = self.now.max(now);
    }

    /// Call this whenever the view may have changed.
    pub(crate) fn follow(&mut self, view: LedgerView) {
        if self.ledger.is_some_and(|known| known.tip != view.tip) {
            self.attempt = Attempt::Idle;
            self.chosen.clear();
        }
        let known_earliest = self.ledger.replace(view).and_then(|known| known.earliest_roster);
        if known_earliest != view.earliest_roster && self.configuration().is_some() {
            self.review_contacts();
        }
        if let Some(configuration) = self.configuration().cloned() {
            self.learn(&configuration, view.tip);
        }
        self.advance_configuration();
    }

    /// Call this once an interval. It takes up a proposal that another ledger, or an earlier run, has left unfinished.
    pub(crate) fn recover(&mut self) {
        let is_free = match self.attempt {
            Attempt::Idle | Attempt::Recovering(_) => true,
            Attempt::BackingOff { until } => self.now >= until,
            Attempt::Preparing(..) | Attempt::Accepting(..) => false,
        };
        if is_free && self.is_at_tip() && self.chosen.is_empty() {
            let present = self.contacts.values().filter_map(|contact| contact.present_state(self.now));
            let open_votes = present.filter_map(NotaryState::vote).filter(|vote| vote.number == self.released() + 1);
            self.attempt = open_votes.max().map_or(Attempt::Idle, Attempt::Recovering);
        }
    }

    pub(crate) fn may_propose(&self) -> bool {
        matches!(self.attempt, Attempt::Idle) && self.is_at_tip() && self.chosen.is_empty()
    }

    /// Begins phase 1 for an entry that follows the tip, under a higher ballot than any that it has heard of.
    pub(crate) fn propose(&mut self, entry: Entry) {
        let Tip { number, hash } = entry.tip(&self.network);
        let epoch = self.configuration().expect("only a ledger that knows its notaries proposes").epoch;
        let rivals = self.states().filter_map(NotaryState::highest_ballot).filter(|rival| rival.number == number);
        let round = rivals.map(|rival| rival.round + 1).max().unwrap_or(0);
        let prepare = Prepare { ballot: Ballot { number, epoch, round, hash } };
        self.attempt = Attempt::Preparing(Signed::new(&self.network, &self.key, prepare), entry);
    }

    /// The entry that is in phase 1. No notary has been asked to accept it under this ballot.
    pub(crate) fn preparing(&self) -> Option<&Entry> {
        if let Attempt::Preparing(_, entry) = &self.attempt { Some(entry) } else { None }
    }

    /// Gives up the present ballot, as a crash would.
    pub(crate) fn withdraw(&mut self) {
        self.attempt = Attempt::Idle;
    }

    /// The entries that may now be committed and released.
    pub(crate) fn take_chosen(&mut self) -> Vec<Entry> {
        std::mem::take(&mut self.chosen)
    }

    /// Whether it awaits promises or votes.
    pub(crate) fn has_open_ballot(&self) -> bool {
        matches!(self.attempt, Attempt::Preparing(..) | Attempt::Accepting(..))
    }

    pub(crate) fn has_chosen(&self) -> bool {
        !self.chosen.is_empty()
    }

    pub(crate) fn take_news(&mut self) -> bool {
        std::mem::take(&mut self.has_news)
    }

    /// A notary that lacks released entries, and their numbers.
    pub(crate) fn wanted_backfill(&self) -> Option<(Member, Range<u64>)> {
        let tip = self.ledger?.tip.number;
        let mut contacts = self.contacts.iter();
        contacts.find_map(|(member, contact)| contact.wanted_backfill(tip, self.now).map(|gap| (member.clone(), gap)))
    }

    pub(crate) fn backfill(&mut self, member: &Member, entries: Vec<Entry>) {
        if let Some(contact) = self.contacts.get_mut(member) {
            contact.set_backfill(entries, self.now);
        }
    }

    /// The highest number that any ledger is known to have committed.
    pub(crate) fn released(&self) -> u64 {
        self.progress.as_ref().map_or(0, |progress| progress.tip.number)
    }

    /// The number at which the notaries have another checkpoint than the database.
    pub(crate) fn contradicted(&self) -> Option<u64> {
        self.contradicted
    }

    /// Whether some notary may yet send the entry with this number.
    pub(crate) fn may_supply(&self, number: u64) -> bool {
        self.contacts.values().any(|contact| match contact.present_state(self.now) {
            Some(_) => contact.lacks_entry != Some(number),
            None => self.now < self.started + AWAY_AFTER,
        })
    }

    /// Whether the gateways are witnesses too, because the first roster has yet to take over from them.
    pub(crate) fn is_replacing_gateways(&self) -> bool {
        self.configuration().is_some_and(Configuration::has_gateways)
    }

    /// The serial number of the roster that is in force alone.
    pub(crate) fn established_roster(&self) -> Option<u64> {
        let configuration = self.configuration()?;
        if configuration.outgoing.is_none() { Some(configuration.roster.serial()) } else { None }
    }

    /// That roster, for the gateways to keep. Until an earlier one has been heard, they must keep that.
    pub(crate) fn encoded_roster(&self) -> Option<EncodedRoster> {
        if !self.predecessors().is_empty() {
            return None;
        }
        self.established_roster().and(self.configuration()).map(|configuration| configuration.roster.encode())
    }

    /// Takes the roster that a gateway has kept. Nothing is signed until a quorum of one that is unknown has answered.
    pub(crate) fn hear_of_roster(&mut self, encoded: &EncodedRoster) {
        if let Some(roster) = Roster::decode(&self.network, encoded) {
            self.remember(&roster);
        }
    }

    /// The serial number of the last such roster, once the database has all that they have stored.
    pub(crate) fn last_heard_predecessor(&self) -> Option<u64> {
        if self.established_roster().is_none() || !self.is_at_tip() || !self.unheard_predecessors().is_empty() {
            return None;
        }
        self.predecessors().into_iter().map(Roster::serial).max()
    }

    /// Whether a later roster than the operator's is in force, so that the operator's changes nothing.
    pub(crate) fn has_outdated_file(&self) -> bool {
        let earliest = self.ledger.and_then(|ledger| ledger.earliest_roster);
        self.established_roster().max(earliest) > Some(self.file.latest.serial())
    }

    /// The notaries that are away or hold a later number than `tip`, unless enough others have answered.
    pub(crate) fn awaited(&self, tip: u64) -> BTreeSet<&Member> {
        let Some(configuration) = self.configuration() else {
            return self.file.latest.members().chain(self.unheard_predecessors()).collect();
        };
        let highest =
            |member: &&Member| self.contacts[*member].present_state(self.now).map(NotaryState::highest_number);
        let in_force = configuration.rosters().into_iter().flat_map(|roster| roster.witnesses().awaited(tip, highest));
        in_force.chain(self.unheard_predecessors()).collect()
    }

    /// Has each notary asked afresh, if more questions have come.
    pub(crate) fn set_questions(&mut self, questions: u64) {
        self.questions = questions;
    }

    /// How many questions had come before a quorum was asked, and said that no number after `tip` is released.
    pub(crate) fn take_confirmed(&mut self, tip: u64) -> u64 {
        self.has_confirmation = false;
        // Answers from before a new roster took over can make a quorum of it, and know nothing of the old one's last numbers.
        if self.released() > tip {
            return 0;
        }
        let is_confirmed = |questions: &u64| {
            self.has_quorum(|heard| heard.state.highest_number() <= tip && heard.questions >= *questions)
        };
        let heard = self.contacts.values().filter_map(Contact::heard);
        heard.map(|heard| heard.questions).filter(is_confirmed).max().unwrap_or(0)
    }

    /// Each notary's health. While the ledger listens, `listening_at` is its tip.
    pub(crate) fn report(&self, listening_at: Option<u64>) -> Vec<NotaryReport> {
        let awaited = listening_at.map(|tip| self.awaited(tip)).unwrap_or_default();
        let rosters = self.possible_rosters();
        let report = |(member, contact): (&Member, &Contact)| NotaryReport {
            address: member.address,
            host: member.host.clone(),
            is_in_force: rosters.iter().any(|roster| roster.contains(member)),
            is_present: contact.present_state(self.now).is_some(),
            is_awaited: awaited.contains(member),
            checkpoint: contact.state().map(|state| state.tip().number),
            missing_entries: contact.heard().map(|heard| heard.missing),
        };
        self.contacts.iter().map(report).collect()
    }
}

/// Ballots.
impl Proposer {
    fn advance_attempt(&mut self) {
        self.attempt = match std::mem::replace(&mut self.attempt, Attempt::Idle) {
            Attempt::Preparing(prepare, entry) if self.is_promised(prepare.ballot) => {
                let ballot = prepare.ballot;
                let promisers = self.states().filter(|state| state.highest_ballot() == Some(ballot));
                match promisers.filter_map(NotaryState::vote).max() {
                    Some(latest_vote) if latest_vote.hash != ballot.hash => Attempt::Recovering(latest_vote),
                    _ => Attempt::Accepting(Signed::new(&self.network, &self.key, Accept { ballot }), entry),
                }
            }
            Attempt::Accepting(accept, entry) if self.is_chosen(accept.ballot) => {
                self.chosen = vec![entry];
                Attempt::Idle
            }
            Attempt::Preparing(prepare, _) if self.is_overtaken(prepare.ballot) => self.back_off(prepare.ballot),
            Attempt::Accepting(accept, _) if self.is_overtaken(accept.ballot) => self.back_off(accept.ballot),
            unchanged => unchanged,
        };
    }

    fn is_promised(&self, ballot: Ballot) -> bool {
        self.has_quorum(|heard| heard.state.highest_ballot() == Some(ballot))
    }

    fn is_chosen(&self, ballot: Ballot) -> bool {
        self.has_quorum(|heard| heard.state.vote() == Some(ballot))
    }

    fn is_overtaken(&self, ballot: Ballot) -> bool {
        self.states()
            .filter_map(NotaryState::highest_ballot)
            .any(|rival| rival.number == ballot.number && rival > ballot)
    }

    fn back_off(&self, ballot: Ballot) -> Attempt {
        Attempt::BackingOff { until: self.now + self.interval * (1 << ballot.round.min(MOST_DOUBLINGS)) }
    }

    /// Whether in every roster that is in force, enough notaries have given such an answer.
    fn has_quorum(&self, agrees: impl Fn(&Heard) -> bool) -> bool {
        let Some(configuration) = self.configuration() else { return false };
        let has_agreed = |member: &&Member| self.contacts[*member].heard().is_some_and(&agrees);
        configuration.rosters().into_iter().all(|roster| roster.witnesses().have_stored(has_agreed))
    }

    fn states(&self) -> impl Iterator<Item = &NotaryState> {
        self.contacts.values().filter_map(Contact::state)
    }

    fn is_at_tip(&self) -> bool {
        self.progress.as_ref().zip(self.ledger).is_some_and(|(progress, ledger)| progress.tip == ledger.tip)
    }

    fn complete(&self, proposal: Proposal, vote: Ballot) -> Option<Entry> {
        proposal.complete(&self.network, self.key.sign(Domain::Checkpoint, &vote.hash))
    }

    /// Gives one notary's entry to those that lack it, if the database's copy is damaged.
    fn pass_on(&mut self, entries: &[Entry]) {
        let Some(entry) = entries.first() else { return };
        for contact in self.contacts.values_mut() {
            if contact.unsupplied_entry(self.now) == Some(entry.checkpoint().number)
                && entry.is_authentic(&self.network)
            {
                contact.set_backfill(vec![entry.clone()], self.now);
            }
        }
    }

    /// A checkpoint's signature leaves the ledger only once it is chosen, so an authentic entry needs no quorum.
    fn take_released(&mut self, entries: Vec<Entry>) {
        let (Some(ledger), Some(first)) = (self.ledger, entries.first()) else { return };
        let is_wanted = self.chosen.is_empty() && first.checkpoint().number == ledger.tip.number + 1;
        if !is_wanted || !first.is_authentic(&self.network) {
            return;
        }
        if first.checkpoint().prev == ledger.tip.hash {
            self.chosen = entries.into_iter().take_while(|entry| entry.is_authentic(&self.network)).collect();
        } else {
            self.contradicted = Some(ledger.tip.number);
        }
    }
}

/// Progress, and changes of the roster.
impl Proposer {
    fn configuration(&self) -> Option<&Configuration> {
        Some(&self.progress.as_ref()?.configuration)
    }

    /// The rosters that are in force or retiring, or until a notary has said which, all that may be.
    fn possible_rosters(&self) -> Vec<&Roster> {
        match self.configuration() {
            Some(configuration) => {
                self.retiring.iter().chain(configuration.rosters()).chain(self.predecessors()).collect()
            }
            None => self.predecessors().into_iter().chain([&self.file.latest]).collect(),
        }
    }

    /// The other rosters that may have served, except those that the database knows to have been replaced. A notary that
    /// has served says which is in force, so until one has, these are the operator's earlier ones, and then the gateways'.
    fn predecessors(&self) -> Vec<&Roster> {
        let earliest = self.ledger.and_then(|ledger| ledger.earliest_roster);
        let recorded = self.ledger.and_then(|ledger| ledger.recorded_roster).max(earliest);
        let (rosters, oldest) = match self.configuration() {
            None => (Vec::from_iter(&self.file.earlier), recorded),
            Some(configuration) if configuration.has_gateways() => {
                (Vec::from_iter(&self.remembered), recorded.max(self.file.forgotten_before))
            }
            // The first roster has heard the operator's earlier ones, and a late gateway may know of another.
            Some(configuration) => {
                let first = self.ledger.and_then(|ledger| ledger.first_roster);
                let first = first.unwrap_or(configuration.rosters()[0].serial());
                let is_unknown = |it: &&Roster| it.serial() < first && !self.file.earlier.contains(it);
                (self.remembered.iter().filter(is_unknown).collect(), earliest.max(self.file.forgotten_before))
            }
        };
        rosters.into_iter().filter(|roster| Some(roster.serial()) >= oldest).collect()
    }

    /// The members of each of those that are awaited, unless a quorum has answered. A key may have moved to another host.
    fn unheard_predecessors(&self) -> Vec<&Member> {
        // Until the first roster has taken over, one that has served joins the configuration, which sees to its entries.
        let has_taken_over = self.configuration().is_some_and(|it| !it.has_gateways());
        let tip = if has_taken_over { self.ledger.map_or(0, |ledger| ledger.tip.number) } else { u64::MAX };
        let highest = |member: &&Member| {
            let contacts = self.contacts.iter().filter(|(other, _)| other.address == member.address);
            contacts.filter_map(|(_, contact)| contact.present_state(self.now)).map(NotaryState::highest_number).max()
        };
        self.predecessors().into_iter().flat_map(|roster| roster.witnesses().awaited(tip, highest)).collect()
    }

    fn remember(&mut self, roster: &Roster) {
        if !self.remembered.contains(roster) {
            self.remembered.push(roster.clone());
            self.review_contacts();
        }
    }

    /// Keeps the later of two configurations, and the latest of the tips.
    fn learn(&mut self, configuration: &Configuration, mut tip: Tip) {
        let known_tips = [self.progress.as_ref().map(|known| known.tip), self.ledger.map(|ledger| ledger.tip)];
        for known in known_tips.into_iter().flatten() {
            if known.number == tip.number && known.hash != tip.hash {
                self.contradicted = Some(tip.number);
            }
            if known.number >= tip.number {
                tip = known;
            }
        }
        let configuration = self.configuration().unwrap_or(configuration).join(configuration);
        let mut voids_attempt = true;
        if let Some(known) = &self.progress {
            if known.tip == tip && known.configuration == configuration {
                return;
            }
            voids_attempt = known.tip != tip || known.configuration.epoch != configuration.epoch;
            let replaced = known.configuration.rosters().into_iter().filter(|it| !configuration.rosters().contains(it));
            self.retiring.extend(replaced.cloned());
        }
        let tip_signature = self.key.sign(Domain::Checkpoint, &tip.hash);
        let progress = Progress { configuration, tip, tip_signature };
        self.progress = Some(Signed::new(&self.network, &self.key, progress));
        if voids_attempt {
            self.attempt = Attempt::Idle;
        }
        self.review_contacts();
    }

    fn advance_configuration(&mut self) {
        let Some(ledger) = self.ledger else { return };
        if let Some(next) = self.next_configuration(ledger) {
            self.learn(&next, ledger.tip);
        }
        let has_configuration =
            |heard: &Heard| heard.state.progress.as_ref().map(|it| &it.configuration) == self.configuration();
        if !self.retiring.is_empty() && self.has_quorum(has_configuration) {
            self.retiring.clear();
            self.review_contacts();
        }
    }

    fn next_configuration(&self, ledger: LedgerView) -> Option<Configuration> {
        let is_present = |member: &&Member| {
            self.contacts.get(*member).is_some_and(|contact| contact.present_state(self.now).is_some())
        };
        let can_take_over = self.file.latest.witnesses().have_stored(is_present);
        let Some(current) = self.configuration() else {
            // Notaries that know nothing prove that nothing was released only if no other roster can be in force.
            let is_named = |serial| self.possible_rosters().iter().any(|roster| roster.serial() == serial);
            let is_first = ledger.recorded_roster.is_none_or(is_named)
                && !self.has_outdated_file()
                && self.unheard_predecessors().is_empty();
            let first =
                Configuration { epoch: 1, roster: self.file.latest.clone(), outgoing: Some(Outgoing::Gateways) };
            return if is_first && can_take_over { Some(first) } else { None };
        };
        if current.outgoing.is_some() {
            let awaits_gateways = current.has_gateways() && !ledger.has_listened;
            // The outgoing notaries have then chosen nothing after this tip, and will choose nothing by themselves.
            let is_handed_over =
                self.has_quorum(|heard| heard.state.progress == self.progress && heard.state.vote().is_none());
            let alone = Configuration { outgoing: None, ..current.clone() };
            // They are not asked once they are retired, so the database and their successors must have their entries.
            let is_copied = self.is_at_tip()
                && (current.rosters().len() == 1 || current.roster.witnesses().have_stored(|it| self.is_filled(it)));
            return if is_handed_over && !awaits_gateways && is_copied { Some(alone) } else { None };
        }
        // A mistyped host must not replace a notary that works.
        let mut newcomers = self.file.latest.members().filter(|member| !current.roster.contains(member));
        let is_due = self.file.latest.serial() > current.roster.serial() && newcomers.all(|member| is_present(&member));
        // An earlier run may have begun another change, and two together need all the notaries of both.
        let is_current = self.has_quorum(|_| true);
        if !is_due || !can_take_over || !is_current {
            return None;
        }
        let outgoing = Some(Outgoing::Notaries(current.roster.clone()));
        Some(Configuration { epoch: current.epoch + 1, roster: self.file.latest.clone(), outgoing })
    }

    /// Whether it has every released entry, or all back to one that neither the database nor any notary can supply.
    fn is_filled(&self, member: &Member) -> bool {
        let contact = &self.contacts[member];
        let Some(heard) = contact.heard() else { return false };
        let is_stuck = contact.unsupplied_entry(self.now).is_some_and(|number| !self.may_supply(number));
        heard.state.tip().number == self.released() && (heard.missing == 0 || is_stuck)
    }

    fn review_contacts(&mut self) {
        let mut rosters = self.possible_rosters();
        if rosters.iter().all(|roster| roster.serial() < self.file.latest.serial()) {
            rosters.push(&self.file.latest);
        }
        let members: BTreeSet<Member> = rosters.into_iter().flat_map(Roster::members).cloned().collect();
        self.contacts.retain(|member, _| members.contains(member));
        for member in members {
            self.contacts.entry(member).or_default();
        }
    }
}

/// Requests.
impl Proposer {
    fn need_of(&self, contact: &Contact) -> Need {
        let Some(state) = contact.state() else { return Need::Report };
        match (&self.attempt, self.ledger) {
            (Attempt::Preparing(prepare, _), _) if state.highest_ballot() != Some(prepare.ballot) => {
                Need::Promise(prepare.ballot)
            }
            (Attempt::Accepting(accept, _), _) if state.vote() != Some(accept.ballot) => Need::Vote(accept.ballot),
            (Attempt::Preparing(..), _) => Need::Report,
            (Attempt::Recovering(vote), _) if state.vote().is_some_and(|own| own.hash == vote.hash) => Need::Proposal,
            (_, Some(ledger)) if ledger.is_behind && self.chosen.is_empty() => Need::Entries(ledger.tip.number + 1),
            _ if contact.has_backfill() => Need::Backfill,
            _ => {
                let mut unsupplied = self.contacts.values().filter_map(|other| other.unsupplied_entry(self.now));
                unsupplied.find(|number| contact.lacks_entry != Some(*number)).map_or(Need::Report, Need::Entries)
            }
        }
    }

    fn request_for(&mut self, member: &Member) -> Option<NotaryRequest> {
        let need = self.need_of(&self.contacts[member]);
        let progress = self.progress.as_ref().map(|progress| progress.signature);
        let request = Sent { need, progress, questions: self.questions, at: self.now };
        let contact = self.contacts.get_mut(member)?;
        if !contact.is_due(request, self.interval / 2) {
            return None;
        }
        contact.note_sent(request);
        let step = match (need, &self.attempt) {
            (Need::Promise(_), Attempt::Preparing(prepare, _)) => Step::Prepare(prepare.clone()),
            (Need::Vote(_), Attempt::Accepting(accept, entry)) => Step::Accept(accept.clone(), entry.proposal().into()),
            (Need::Proposal, _) => Step::SendProposal,
            (Need::Entries(first), _) => Step::SendEntries(first),
            (Need::Backfill, _) => Step::Backfill(contact.take_backfill()),
            _ => Step::Report,
        };
        let handover = if contact.heard().is_none() { self.network.handover().cloned() } else { None };
        Some(NotaryRequest { handover, progress: self.progress.clone(), step })
    }
}
