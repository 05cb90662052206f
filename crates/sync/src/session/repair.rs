//! Holding on to a bundle while one of its aggregate signatures is repaired, and answering others who do.
//! [`crate::bundle::RepairRequest`] says how a repair works.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use kestrel_lattice::{Address, BlockStore};

use super::job::{Job, Outcome};
use super::unpack::{Incoming, Origin, Step};
use super::{Context, Message, Output};
use crate::bundle::{Repair, RepairRequest, Unrepaired};
use crate::{Peer, Requests, Timer};

/// The repairs that are open at this end, both ways.
pub(super) struct Repairs {
    salts: blake3::OutputReader,
    cases: BTreeMap<u32, Case>,
    opened: u32,
    /// The peers for whom a job is running. Each gets one at a time.
    serving: BTreeSet<Peer>,
}

/// A bundle that is sound but for some aggregate signatures.
pub(super) struct Case {
    incoming: Incoming,
    bundle: Unrepaired,
    /// Since when there has been somebody to ask, or other work for it to hold up.
    since: Option<Duration>,
    request: Requests<Peer>,
    /// How often each peer has been asked.
    asked: BTreeMap<Peer, u32>,
    /// Those who have answered falsely, or that they do not hold its heads.
    unable: BTreeSet<Peer>,
}

impl Repairs {
    /// `seed` is secret.
    pub fn new(seed: &[u8; 32]) -> Self {
        let salts = blake3::Hasher::new_keyed(seed).update(b"repairs").finalize_xof();
        Self { salts, cases: BTreeMap::new(), opened: 0, serving: BTreeSet::new() }
    }

    pub fn open(&mut self, incoming: Incoming, bundle: Unrepaired) {
        let (asked, unable, request) = (BTreeMap::new(), BTreeSet::new(), Requests::new(Timer::RepairRequest));
        self.insert(Case { incoming, bundle, since: None, request, asked, unable });
    }

    pub fn reopen(&mut self, mut case: Case, liar: Peer) {
        case.unable.insert(liar);
        self.insert(case);
    }

    /// Asks those who hold each bundle's blocks, one at a time. Returns the bundles that are given up.
    ///
    /// A large one has the job permit, so it gives way sooner when `is_permit_wanted`. With nobody to ask it waits for
    /// a later contact, unless `is_duplicate_waiting`: another bundle with its blocks is not fetched while it is here.
    pub fn poll<S: BlockStore>(
        &mut self,
        cx: &mut Context<S>,
        holders: impl Fn(&Origin) -> Vec<Peer>,
        is_permit_wanted: impl Fn() -> bool,
        is_duplicate_waiting: impl Fn() -> bool,
    ) -> Vec<Incoming> {
        let is_hopeless = |number: &u32, case: &mut Case| {
            let (holders, is_small) =
                (holders(&case.incoming.origin), matches!(case.incoming.origin, Origin::Inline(_)));
            case.request.retain(|peer| holders.contains(peer));
            case.request.expired(cx.clock);
            let next =
                holders.iter().filter(|peer| !case.unable.contains(peer)).min_by_key(|peer| case.asked.get(peer));
            if let Some(&peer) = next.filter(|_| case.request.is_empty()) {
                case.request.ask(cx.clock, peer);
                *case.asked.entry(peer).or_default() += 1;
                let mut salt = [0; 8];
                self.salts.fill(&mut salt);
                cx.send(peer, Message::WantRepair(*number, case.bundle.request(u64::from_le_bytes(salt))));
            }
            let timer = match next {
                None if is_small => return true,
                // If all who have its blocks deny these heads, a short name in it was read wrongly here, and waiting
                // would only hold up the sessions that can put that right.
                None if !holders.is_empty() => Timer::RepairRequest,
                _ if is_small || is_permit_wanted() => Timer::ShortRepair,
                Some(_) => Timer::LongRepair,
                None if is_duplicate_waiting() => Timer::ShortRepair,
                None => {
                    case.since = None;
                    return false;
                }
            };
            cx.clock.expired(timer, *case.since.get_or_insert(cx.clock.now()))
        };
        self.cases.extract_if(.., is_hopeless).map(|(_, case)| case.incoming).collect()
    }

    /// Takes a peer's answer, even one that comes after its time-out.
    pub fn hear_repair<S: BlockStore>(&mut self, cx: &mut Context<S>, peer: Peer, number: u32, repair: Option<Repair>) {
        let may_answer = |case: &&mut Case| case.asked.contains_key(&peer) && !case.unable.contains(&peer);
        let Some(case) = self.cases.get_mut(&number).filter(may_answer) else { return };
        case.request.take_all();
        let Some(repair) = repair else {
            case.unable.insert(peer);
            return;
        };
        let mut case = self.cases.remove(&number).expect("it was just found");
        cx.out.push(Output::Run(Job::new(usize::MAX, move || {
            Outcome::Unpack(match case.bundle.repair(repair) {
                Ok(()) => Step::Checked(case.incoming, Ok(case.bundle.review())),
                Err(_) => Step::Unrepaired(case, peer),
            })
        })));
    }

    /// A peer that asks too often is ignored, and its request times out.
    pub fn hear_request<S: BlockStore>(
        &mut self,
        cx: &mut Context<S>,
        (peer, key): (Peer, Address),
        number: u32,
        request: &RepairRequest,
    ) {
        if self.serving.contains(&peer) || !cx.budgets.repairs.take(cx.clock.now(), key) {
            return;
        }
        let Some(job) = request.prepare(cx.lattice) else { return cx.send(peer, Message::Repair(number, None)) };
        self.serving.insert(peer);
        cx.out.push(Output::Run(Job::new(usize::MAX, move || Outcome::Repair(peer, number, job.run()))));
    }

    /// The job for this peer's request has finished.
    pub fn served(&mut self, peer: Peer) {
        self.serving.remove(&peer);
    }

    fn insert(&mut self, case: Case) {
        self.opened = self.opened.wrapping_add(1);
        self.cases.insert(self.opened, case);
    }
}
