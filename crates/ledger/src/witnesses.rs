//! The ledger's witnesses: those who remember which checkpoints it has released, when it may have forgotten.
//!
//! A disk snapshot that is put back looks exactly like a crash. So a checkpoint is released only once enough witnesses
//! have stored it, and after every start the ledger *listens* until so many have answered that one of those is among them.
//!
//! | Witnesses | Must store | Must answer |
//! |---|---|---|
//! | four notaries | three | three |
//! | the gateways, until the first roster has taken over from them | none in advance, since each stores a checkpoint before it passes that on | all |
//!
//! A database that began empty lists no gateway, and silence proves nothing. So it first needs a certified gateway that holds a
//! checkpoint and a list, which names the others. Only the agency's original folder can show that the network is new.
//!
//! From 6 s after a start, a listening ledger answers from what it holds. It signs the state root of its last checkpoint with the
//! date of the root before, and none if it has lost them all. It tells no owner where her chain ends while it knows that it has gone
//! back in time, or cannot reach its notaries. One that holds a later checkpoint itself cannot be overruled.

use std::collections::BTreeMap;
use std::time::Duration;

use kestrel_lattice::Address;
use kestrel_node::{GatewayAnswer, NotaryReport};

use crate::database::{BEGAN_EMPTY, Note, NoteCache, awaited_version, gateways, is_given_up};
use crate::notary::Proposer;

/// Another gateway's word raises the version of a gateway's note by at most this, so that a liar cannot use them up.
const MOST_HEARD_VERSIONS: u64 = 1 << 10;

/// Some witnesses, with their write quorum and their read quorum.
pub(crate) struct WitnessSet<W> {
    members: Vec<W>,
    pub must_store: usize,
    must_answer: usize,
}

impl<W> WitnessSet<W> {
    /// Any one gateway may hold the only copy of a checkpoint.
    fn of_gateways(members: impl Iterator<Item = W>) -> Self {
        let members = Vec::from_iter(members);
        Self { must_store: 0, must_answer: members.len(), members }
    }

    /// Any two quorums share two members, so one of them may have lost its disk. A plain majority shares only one.
    pub fn of_notaries(members: impl Iterator<Item = W>) -> Self {
        let members = Vec::from_iter(members);
        let quorum = (members.len() + 2).div_ceil(2);
        Self { must_store: quorum, must_answer: quorum, members }
    }

    pub fn have_stored(&self, has_stored: impl Fn(&W) -> bool) -> bool {
        self.members.iter().filter(|member| has_stored(member)).count() >= self.must_store
    }

    /// Those that have said nothing, or that hold a later number than `tip`. None are awaited once enough others have
    /// answered.
    pub fn awaited(self, tip: u64, highest_held: impl Fn(&W) -> Option<u64>) -> Vec<W> {
        let is_level = |member: &W| highest_held(member).is_some_and(|highest| highest <= tip);
        let (answered, awaited): (Vec<W>, Vec<W>) = self.members.into_iter().partition(is_level);
        if answered.len() >= self.must_answer { Vec::new() } else { awaited }
    }
}

/// Who the witnesses are, and whether the ledger still listens for them.
pub(crate) struct Witnesses {
    pub notaries: Proposer,
    agency: Address,
    started: Duration,
    listening: Option<Listening>,
}

struct Listening {
    since: Duration,
    /// The highest number that each gateway has said it holds, since then.
    gateway_claims: BTreeMap<Address, u64>,
    /// Whether a gateway has answered that knows the network's past, or that it has none.
    has_heard_past: bool,
}

impl Listening {
    fn since(since: Duration) -> Self {
        Self { since, gateway_claims: BTreeMap::new(), has_heard_past: false }
    }
}

impl Witnesses {
    pub fn new(notaries: Proposer, agency: Address, now: Duration) -> Self {
        Self { notaries, agency, started: now, listening: Some(Listening::since(now)) }
    }

    pub fn is_listening(&self) -> bool {
        self.listening.is_some()
    }

    /// Begins to listen afresh.
    pub fn listen(&mut self, now: Duration) {
        self.listening = Some(Listening::since(now));
    }

    pub fn stop_listening(&mut self) {
        self.listening = None;
    }

    /// Whether every gateway in reach has had this much time to link, even one that the database does not list.
    pub fn has_paused(&self, pause: Duration, now: Duration) -> bool {
        if !self.include_gateways() {
            return now - self.started >= pause;
        }
        self.listening.as_ref().is_none_or(|listening| now - listening.since >= pause)
    }

    /// Whether the ledger may go on from this tip.
    pub fn have_answered(&self, cache: &NoteCache, tip: u64) -> bool {
        self.awaited_gateways(cache, tip).is_empty() && !self.awaits_any_gateway(cache) && !self.awaits_notaries(tip)
    }

    pub fn awaits_any_gateway(&self, cache: &NoteCache) -> bool {
        let began_empty = cache.notes.get(&Note::Restored) == Some(&BEGAN_EMPTY);
        began_empty && self.include_gateways() && self.listening.as_ref().is_some_and(|it| !it.has_heard_past)
    }

    pub fn awaited_gateways(&self, cache: &NoteCache, tip: u64) -> Vec<Address> {
        if !self.is_listening() || !self.include_gateways() {
            return Vec::new();
        }
        WitnessSet::of_gateways(gateways(&cache.notes)).awaited(tip, |gateway| self.claim_of(gateway))
    }

    pub fn awaits_notaries(&self, tip: u64) -> bool {
        // Once it has listened, a later number is another process's proposal, which the ballots deal with.
        let tip = if self.is_listening() { tip } else { u64::MAX };
        !self.notaries.awaited(tip).is_empty()
    }

    pub fn notary_reports(&self, tip: u64) -> Vec<NotaryReport> {
        let listening_at = if self.is_listening() { Some(tip) } else { None };
        self.notaries.report(listening_at)
    }

    pub fn claim_of(&self, gateway: &Address) -> Option<u64> {
        self.listening.as_ref()?.gateway_claims.get(gateway).copied()
    }

    /// Lists a gateway that is linked, and takes its answer if it has given one.
    pub fn hear_gateway(&mut self, cache: &mut NoteCache, gateway: Address, answer: Option<&GatewayAnswer>) {
        cache.set(Note::Gateway(gateway), awaited_version(&cache.notes, gateway));
        let (Some(listening), Some(answer)) = (&mut self.listening, answer) else { return };
        let earlier_claim = listening.gateway_claims.get(&gateway).copied();
        listening.gateway_claims.insert(gateway, answer.highest.max(earlier_claim.unwrap_or(0)));
        // A liar could bring a new list on every link.
        if earlier_claim.is_some() {
            return;
        }
        // A new kiosk may have checkpoints from a neighbour, but only a ledger gives it a list.
        let knows_past = answer.is_certified && answer.highest > 0 && !answer.list.is_empty();
        let is_new_network = gateway == self.agency && answer.is_caught_up && answer.highest == 0;
        listening.has_heard_past |= knows_past || is_new_network;
        // A gateway's word can add to those that are waited for, and only the operator's can take one away.
        for (other, version) in &answer.list {
            if !is_given_up(*version) {
                let most = awaited_version(&cache.notes, *other) + MOST_HEARD_VERSIONS;
                cache.raise(Note::Gateway(*other), most.min((*version).into()));
            }
        }
    }

    /// Whether the gateways are witnesses.
    pub fn include_gateways(&self) -> bool {
        self.notaries.is_replacing_gateways()
    }
}
