//! Who lost how much.
//!
//! Whoever took a rejected payment is short by what was not recovered. But if she spent that money on, her own payment
//! fell short too, and she got goods for it. So a loss moves on with the money, and stays with whoever held it last.
//! Making good every rejected payment instead would pay one loss once for each hand it touched.
//!
//! A phone spends bad money only until it learns of the loss, and the blocks do not say when that was. So a payment that
//! falls short is charged to its payer's latest loss first, and last to one that the agency has made good.
//!
//! A send that waits for money, or was forced while its payer still awaited some, is charged to nobody until that money is final.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use kestrel_lattice::{Address, BlockId};

use crate::Forfeit;
use crate::compensation::{self, Loss};
use crate::search::{Found, Step};

/// All the damage that is known.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Losses {
    /// By account and sequence number.
    pub double_spends: Vec<DoubleSpend>,
    /// The final losses of people who have not cheated, by cheat and victim.
    pub claims: Vec<Loss>,
    /// By payer and sequence number. What these explain is in neither of the other lists.
    pub forfeits: Vec<Forfeit>,
    /// For each of those, the flow of its send and those of the payments that fell short with it.
    pub(crate) forfeit_flows: Vec<Vec<Flow>>,
    /// The same for each forced send whose money is still missing, and for any shortfall that nothing else explains. No export lists these.
    pub(crate) unexplained_flows: Vec<Vec<Flow>>,
    /// The sends that those forced sends still await, each with the account that claimed it.
    pub(crate) awaited: BTreeSet<(BlockId, Address)>,
}

/// One place where an account signed twice, and all the payments that fell with it.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct DoubleSpend {
    /// Who signed twice.
    pub account: Address,
    /// The sequence number.
    pub seq: u32,
    /// Whether the ledger has chosen the winner.
    pub is_final: bool,
    /// A flow's parent comes before it.
    pub flows: Vec<Flow>,
}

/// One rejected payment. If several double spends made it fall short, each has a flow for its own part.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Flow {
    /// The send.
    pub id: BlockId,
    /// Its payee.
    pub to: Address,
    /// Its amount.
    pub cents: u64,
    /// What it moved all the same.
    pub recovered: u64,
    /// How much more than that the payee's phone could have shown, because of this double spend.
    pub exposed: u64,
    /// The flow that brought its payer the bad money. None if the cheat signed it.
    pub parent: Option<usize>,
    /// Whether it misled its payee.
    pub fate: Fate,
    /// How much of `exposed` she took and did not spend on.
    pub lost: u64,
    /// How much of `lost` she has sent on in payments that are not claimed, or may have sent on in payments that wait or
    /// were forced. That part can still move to their payees.
    pub sent_on: u64,
    /// Whether all that this figure rests on is final.
    pub is_final: bool,
    /// Whether it is a final loss of somebody who has not cheated, other than the agency. The cap still applies.
    pub is_payable: bool,
}

/// What a rejected payment did to its payee.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Fate {
    /// Her phone claimed it.
    Taken,
    /// No claim of hers is known.
    Unclaimed,
    /// Even on the losing branch the payer had no more than was recovered.
    Uncovered,
}

impl DoubleSpend {
    /// All that was lost, in cents.
    pub fn lost(&self) -> u64 {
        self.flows.iter().fold(0, |sum, flow| sum.saturating_add(flow.lost))
    }
}

impl Flow {
    pub(crate) fn exposed_to(self, exposed: u64) -> Self {
        Self { exposed, fate: if exposed > 0 { Fate::Unclaimed } else { Fate::Uncovered }, ..self }
    }

    /// How much of `exposed` its payee has not sent on, whether or not she has claimed it.
    pub(crate) fn kept(&self) -> u64 {
        if self.fate == Fate::Taken { self.lost - self.sent_on } else { self.exposed }
    }

    /// How much of an unfunded send's shortfall no forfeit explains.
    fn unexplained(&self) -> u64 {
        self.cents - self.recovered - self.exposed
    }
}

/// A double spend, and one of its flows.
type Place = (usize, usize);

/// Replays the rejected winners, each claim after its send.
#[derive(Default)]
struct Replay {
    spends: Vec<DoubleSpend>,
    /// The flows of each send that has been replayed.
    places: BTreeMap<BlockId, Vec<Place>>,
    /// Each account's losses that it has not sent on, in the order in which they are drawn on.
    held: BTreeMap<Address, VecDeque<Place>>,
    /// Those of `spends` that are the rest of a shortfall which no loss explains, as in a cheat's forced send.
    remainders: BTreeSet<usize>,
    /// Each account's losses to those. They are drawn on after all of `held`, so they change no export.
    held_remainders: BTreeMap<Address, VecDeque<Place>>,
    /// The accounts that may yet turn out to have passed a loss on, or not to have.
    undecided: BTreeSet<Address>,
    /// Each victim and cheat, if the agency seems to have paid for that loss.
    made_good: BTreeSet<(Address, Address)>,
}

/// How losses are worked out.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Method {
    Current,
    /// Only to audit an earlier build's export. It set nothing aside for a waiting or a forced send, and shared a cap
    /// by what each victim had kept.
    Earlier,
}

pub(crate) fn follow(Found { forks, forfeits, mut steps, awaited, caps, agency }: Found, method: Method) -> Losses {
    if method == Method::Earlier {
        for steps in steps.values_mut() {
            steps.retain(|step| !matches!(step, Step::Waiting(_)));
            for step in steps {
                if let Step::Forced(send) = *step {
                    *step = Step::Unfunded(send);
                }
            }
        }
    }
    let fork_count = forks.len();
    let mut spends: Vec<DoubleSpend> = forks.into_values().collect();
    // A forfeit's shortfall moves on just as a double spend's does, so the replay treats it as one.
    for (BlockId { account, seq, .. }, flow) in forfeits {
        spends.push(DoubleSpend { account, seq, is_final: true, flows: vec![flow] });
    }
    let explained_count = spends.len();
    let mut places = BTreeMap::new();
    for (fork, spend) in spends.iter().enumerate() {
        places.extend(spend.flows.iter().enumerate().map(|(index, flow)| (flow.id, vec![(fork, index)])));
    }
    let (mut claimed, mut unreplayed) = (BTreeMap::new(), BTreeSet::new());
    for (account, step) in steps.iter().flat_map(|(account, steps)| steps.iter().map(move |step| (*account, step))) {
        match step {
            Step::Claim { source, is_final } => _ = claimed.entry((account, *source)).or_insert(*is_final),
            Step::Unfunded(send) | Step::Forced(send) => _ = unreplayed.insert((send.to, send.id)),
            Step::Waiting(_) | Step::FromAgency { .. } => {}
        }
    }

    let mut replay = Replay { spends, places, ..Replay::default() };
    let mut due: Vec<Address> = steps.keys().copied().collect();
    while let Some(account) = due.pop() {
        let Some(steps) = steps.get_mut(&account) else { continue };
        while let Some(step) = steps.pop_front() {
            match step {
                Step::Claim { source, .. } if unreplayed.contains(&(account, source)) => {
                    steps.push_front(step);
                    break;
                }
                Step::Claim { source, is_final } => replay.claim(account, &source, is_final),
                Step::FromAgency { cents } => replay.made_good(account, cents),
                Step::Unfunded(send) => {
                    replay.fall_short(send, claimed.get(&(send.to, send.id)).copied());
                    unreplayed.remove(&(send.to, send.id));
                    due.push(send.to);
                }
                Step::Waiting(send) => _ = replay.draw(&send, None),
                Step::Forced(send) => {
                    replay.leave_unexplained(send);
                    unreplayed.remove(&(send.to, send.id));
                    due.push(send.to);
                }
            }
        }
    }

    let mut double_spends = replay.spends;
    let unexplained_flows = double_spends.split_off(explained_count).into_iter().map(|spend| spend.flows).collect();
    let forfeit_flows = Vec::from_iter(double_spends.split_off(fork_count).into_iter().map(|spend| spend.flows));
    let forfeits = forfeit_flows.iter().map(|flows| Forfeit::of(flows)).collect();
    for flow in double_spends.iter_mut().flat_map(|spend| &mut spend.flows).filter(|flow| flow.lost > 0) {
        flow.is_final &= !replay.undecided.contains(&flow.to);
        flow.is_payable = flow.is_final && flow.to != agency && !caps.contains_key(&flow.to);
    }
    let claims = compensation::share_out(&double_spends, &caps, method);
    Losses { claims, double_spends, forfeits, forfeit_flows, unexplained_flows, awaited }
}

impl Replay {
    fn claim(&mut self, account: Address, source: &BlockId, is_final: bool) {
        for &(fork, index) in self.places.get(source).into_iter().flatten() {
            let flow = &mut self.spends[fork].flows[index];
            if flow.to == account && flow.fate == Fate::Unclaimed {
                (flow.fate, flow.lost, flow.is_final) = (Fate::Taken, flow.exposed, flow.is_final && is_final);
                let held = if self.remainders.contains(&fork) { &mut self.held_remainders } else { &mut self.held };
                held.entry(account).or_default().push_front((fork, index));
            }
        }
    }

    /// If the agency's payment is just what one cause still costs this account, those losses are drawn on after the rest.
    fn made_good(&mut self, account: Address, cents: u64) {
        let Some(held) = self.held.get_mut(&account) else { return };
        let mut by_cause: BTreeMap<Address, u64> = BTreeMap::new();
        for &(fork, index) in held.iter() {
            let (spend, flow) = (&self.spends[fork], &self.spends[fork].flows[index]);
            let sum = by_cause.entry(spend.account).or_default();
            *sum = sum.saturating_add(flow.lost - flow.sent_on);
        }
        // Of several such causes, take the one that would be drawn on last and has not been made good already.
        let causes = held.iter().rev().map(|(fork, _)| self.spends[*fork].account);
        let mut causes = causes.filter(|cause| by_cause[cause] == cents);
        let Some(cause) = causes.find(|cause| !self.made_good.contains(&(account, *cause))) else { return };
        self.made_good.insert((account, cause));
        // It may have been an ordinary grant, so these stay ahead of those that were made good before.
        let is_made_good = |(fork, _): &Place| self.made_good.contains(&(account, self.spends[*fork].account));
        held.make_contiguous().sort_by_key(is_made_good);
    }

    /// Explains an unfunded send by its payer's losses, which pass to its payee if she has claimed it.
    /// `claim` says whether that claim is final. An unclaimed send uses up its part of those losses all the same, so
    /// that a late claim never changes which double spend a later send is charged to.
    fn fall_short(&mut self, send: Flow, claim: Option<bool>) {
        let holds_a_loss = self.held.get(&send.id.account).is_some_and(|held| !held.is_empty());
        if holds_a_loss && (!send.is_final || claim == Some(false)) {
            self.undecided.insert(send.id.account);
        }
        let mut rest = send.unexplained();
        for (fork, (parent, cents)) in self.draw(&send, claim) {
            rest -= cents;
            self.places.entry(send.id).or_default().push((fork, self.spends[fork].flows.len()));
            self.spends[fork].flows.push(Flow { parent: Some(parent), ..send.exposed_to(cents) });
        }
        if rest > 0 && send.is_final {
            self.remainders.insert(self.spends.len());
            self.add_unexplained(send, rest);
        }
    }

    /// Sets aside as much of its payer's losses as a forced send may turn out to have spent. Its shortfall moves on as
    /// a cause of its own, which is never listed, so that its payee's payments are not charged to other losses either.
    fn leave_unexplained(&mut self, send: Flow) {
        self.draw(&send, None);
        self.add_unexplained(send, send.unexplained());
    }

    fn add_unexplained(&mut self, send: Flow, cents: u64) {
        let BlockId { account, seq, .. } = send.id;
        self.places.entry(send.id).or_default().push((self.spends.len(), 0));
        let flows = vec![send.exposed_to(cents)];
        self.spends.push(DoubleSpend { account, seq, is_final: false, flows });
    }

    /// Takes a send's shortfall from its payer's losses. Returns, by double spend, the first flow that it drew on and
    /// how much of that double spend's money it had.
    fn draw(&mut self, send: &Flow, claim: Option<bool>) -> BTreeMap<usize, (usize, u64)> {
        let mut parts: BTreeMap<usize, (usize, u64)> = BTreeMap::new();
        let mut short = send.unexplained();
        let queues = [&mut self.held, &mut self.held_remainders];
        for held in queues.into_iter().filter_map(|held| held.get_mut(&send.id.account)) {
            while let Some(&(fork, parent)) = held.front().filter(|_| short > 0) {
                let flow = &mut self.spends[fork].flows[parent];
                let part = short.min(flow.lost - flow.sent_on);
                parts.entry(fork).or_insert((parent, 0)).1 += part;
                short -= part;
                match claim {
                    Some(_) => flow.lost -= part,
                    None => flow.sent_on += part,
                }
                if flow.lost == flow.sent_on {
                    held.pop_front();
                }
            }
        }
        parts
    }
}
