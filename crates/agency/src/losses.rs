//! Who lost how much.
//!
//! Whoever took a rejected payment gave goods for nothing. But if she spent that money on, her own payment was
//! rejected too, and she got goods for nothing. So a loss moves on with the money, oldest first, and stays with
//! whoever held it last. Making good every rejected payment instead would pay one loss once for each hand it touched.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::fmt::Write;

use kestrel_lattice::{Address, BlockId};

use crate::trail::{Found, Step};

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

/// One rejected payment.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Flow {
    /// The send.
    pub id: BlockId,
    /// Its payee.
    pub to: Address,
    /// Its amount.
    pub cents: u64,
    /// The flow that brought its payer the bad money. None if the cheat signed it.
    pub parent: Option<usize>,
    /// Whether it misled its payee.
    pub fate: Fate,
    /// How much of it she did not spend on.
    pub lost: u64,
    /// Whether the ledger has anchored all that this figure rests on.
    pub is_final: bool,
    /// Whether it is a final loss of somebody who has never forked, other than the agency.
    pub is_payable: bool,
}

/// What a rejected payment did to its payee.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Fate {
    /// Her phone claimed it.
    Taken,
    /// No claim of hers is known.
    Unclaimed,
    /// The payer did not have that much even on the losing branch.
    Uncovered,
}

impl DoubleSpend {
    /// All that was lost, in cents.
    pub fn lost(&self) -> u64 {
        self.flows.iter().fold(0, |sum, flow| sum.saturating_add(flow.lost))
    }
}

/// The payable losses, as a file of grants. Each is named by its payment, so a later file pays only what is new.
pub fn losses_csv(spends: &[DoubleSpend]) -> String {
    let flows = spends.iter().flat_map(|spend| spend.flows.iter().map(move |flow| (spend, flow)));
    let mut rows: Vec<_> = flows.filter(|(_, flow)| flow.is_payable).collect();
    rows.sort_by_key(|(_, flow)| (flow.to, flow.id));
    let mut file = String::from("address,cents,reference,double_spender,seq\n");
    for (spend, flow) in rows {
        _ = writeln!(file, "{},{},{},{},{}", flow.to, flow.lost, flow.id, spend.account, spend.seq);
    }
    file
}

/// A double spend, and one of its flows.
type Place = (usize, usize);

/// The bad money that one account holds.
#[derive(Default)]
struct Purse {
    flows: VecDeque<Place>,
    cents: u128,
    has_provisional: bool,
}

pub(crate) fn follow(Found { forks, mut steps, unpayable }: Found) -> Vec<DoubleSpend> {
    let mut spends: Vec<DoubleSpend> = forks.into_values().collect();
    let mut places: BTreeMap<BlockId, Place> = BTreeMap::new();
    for (fork, spend) in spends.iter().enumerate() {
        places.extend(spend.flows.iter().enumerate().map(|(index, flow)| (flow.id, (fork, index))));
    }
    let claim = |step: &Step| match step {
        Step::Claim { account, source, .. } => Some((*account, *source)),
        Step::Unfunded { .. } => None,
    };
    let claimed: BTreeSet<(Address, BlockId)> = steps.values().flatten().filter_map(claim).collect();

    // Any causal order keeps each account's own, which is all that the result depends on.
    let unfunded = |step: &Step| if let Step::Unfunded { send, .. } = step { Some(send.id) } else { None };
    let mut to_come: BTreeSet<BlockId> = steps.values().flatten().filter_map(unfunded).collect();
    let (mut ordered, mut blocked, mut ready) =
        (Vec::new(), BTreeMap::<_, Vec<_>>::new(), Vec::from_iter(steps.keys().copied()));
    while let Some(account) = ready.pop() {
        let Some(steps) = steps.get_mut(&account) else { continue };
        while let Some(step) =
            steps.pop_front_if(|step| claim(step).is_none_or(|(_, source)| !to_come.contains(&source)))
        {
            ready.extend(
                unfunded(&step)
                    .filter(|id| to_come.remove(id))
                    .and_then(|id| blocked.remove(&id))
                    .into_iter()
                    .flatten(),
            );
            ordered.push(step);
        }
        if let Some((_, source)) = steps.front().and_then(claim) {
            blocked.entry(source).or_default().push(account);
        }
    }
    let mut purses: BTreeMap<Address, Purse> = BTreeMap::new();
    for step in ordered {
        match step {
            Step::Claim { account, source, is_final } => {
                let Some(&(fork, index)) = places.get(&source) else { continue };
                let flow = &mut spends[fork].flows[index];
                if flow.to == account && flow.fate == Fate::Unclaimed {
                    (flow.fate, flow.lost, flow.is_final) = (Fate::Taken, flow.cents, flow.is_final && is_final);
                    let purse = purses.entry(account).or_default();
                    purse.flows.push_back((fork, index));
                    purse.cents += u128::from(flow.cents);
                }
            }
            Step::Unfunded { mut send, balance } => {
                let Some(purse) = purses.get_mut(&send.id.account) else { continue };
                let Some(&(fork, parent)) = purse.flows.front() else { continue };
                purse.has_provisional |= !send.is_final;
                if u128::from(send.cents) <= u128::from(balance) + purse.cents {
                    send.fate = Fate::Unclaimed;
                    if claimed.contains(&(send.to, send.id)) {
                        purse.spend(send.cents, &mut spends);
                    }
                }
                places.insert(send.id, (fork, spends[fork].flows.len()));
                spends[fork].flows.push(Flow { parent: Some(parent), ..send });
            }
        }
    }
    for flow in spends.iter_mut().flat_map(|spend| &mut spend.flows).filter(|flow| flow.lost > 0) {
        flow.is_final &= !purses[&flow.to].has_provisional;
        flow.is_payable = flow.is_final && !unpayable.contains(&flow.to);
    }
    spends
}

impl Purse {
    fn spend(&mut self, mut cents: u64, spends: &mut [DoubleSpend]) {
        while let Some(&(fork, index)) = self.flows.front().filter(|_| cents > 0) {
            let lost = &mut spends[fork].flows[index].lost;
            let moved = cents.min(*lost);
            (*lost, cents, self.cents) = (*lost - moved, cents - moved, self.cents - u128::from(moved));
            if *lost == 0 {
                self.flows.pop_front();
            }
        }
    }
}
