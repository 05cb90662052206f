//! What one account owes for its lost sends. A full node and a light wallet both work that out here.
//!
//! What a branch has *promised* at a price is the sum of its ordinary sends, and of its repayments of the account's other
//! branches. At each price the account owes the most that any branch has promised, less what its winners have. So a retry
//! cancels the loser that it looks like, and a lost repayment is no new debt.
//!
//! Only this module compares ordinary sends by price. It names each loser's retry, and the other modules go by that.

use std::collections::{BTreeMap, BTreeSet};

/// A lost send.
pub struct Loser<Price> {
    /// Its payee, and its face amount or name.
    pub price: Price,
    /// Its amount.
    pub cents: u64,
    /// What comes before it on its branch.
    pub after: After,
    /// Whether it repays anything.
    pub role: Role,
}

/// See [`Loser::after`].
#[derive(Clone, Copy)]
pub enum After {
    /// The loser with this index, which is the lower one, is the last send before it.
    Loser(usize),
    /// It is the first send on a branch that leaves the winners at this sequence number.
    Fork(u32),
}

/// See [`Loser::role`].
#[derive(Clone, Copy)]
pub enum Role {
    /// It is an ordinary send, of which winners have signed to repay so many cents.
    Ordinary(u64),
    /// It repays the loser with this index.
    RepaysLoser(usize),
    /// It repays the winner with this sequence number.
    RepaysWinner(u32),
    /// It repays some other id in its own account.
    RepaysUnknown,
    /// It repays a send of another account, or names a block that is no send.
    RepaysForeign,
}

/// What one winner has promised. An heir's repayment comes after every winner.
pub struct Promise<Price> {
    /// Its payee, and its face amount or name.
    pub price: Price,
    /// Its sequence number.
    pub seq: u32,
    /// Its amount.
    pub cents: u64,
    /// Whether it is a repayment.
    pub repays: bool,
}

/// How one loser stands.
#[derive(Clone, Copy, Default)]
pub struct Assessment {
    /// The cents that are owed for it.
    pub owed: u64,
    /// The sequence number of the winner that is taken for its retry.
    pub retry: Option<u32>,
}

/// For each loser, the sequence number at which its branch leaves the winners.
pub fn forks<Price>(losers: &[Loser<Price>]) -> Vec<u32> {
    let mut forks = Vec::with_capacity(losers.len());
    for loser in losers {
        forks.push(match loser.after {
            After::Loser(index) => forks[index],
            After::Fork(seq) => seq,
        });
    }
    forks
}

/// How each loser stands. The losers are in order of sequence number and hash. The winners are in order too, and those
/// before the earliest fork may be left out.
pub fn assess<Price: Ord + Copy>(losers: &[Loser<Price>], winners: &[Promise<Price>]) -> Vec<Assessment> {
    let forks = forks(losers);
    let branches = Branches { losers, links: links(losers, &forks), forks, totals: WinnerTotals::new(winners) };
    let owed = branches.owed();
    let retries = branches.retries(winners, &owed);
    owed.into_iter().zip(retries).map(|(owed, retry)| Assessment { owed, retry }).collect()
}

struct Branches<'a, Price> {
    losers: &'a [Loser<Price>],
    forks: Vec<u32>,
    links: Vec<Link>,
    totals: WinnerTotals<Price>,
}

/// One loser among the sends at its price on its branch.
#[derive(Clone, Copy, Default)]
struct Link {
    /// The one before it.
    previous: Option<usize>,
    /// The loser whose order it was to pay: itself, or the one on another branch that it repays.
    order: Option<usize>,
    /// What the branch has promised at that price, up to and including it.
    promised: u128,
}

impl<Price> Loser<Price> {
    fn unrepaid(&self) -> u64 {
        if let Role::Ordinary(repaid) = self.role { self.cents.saturating_sub(repaid) } else { 0 }
    }
}

impl<Price: Ord + Copy> Branches<'_, Price> {
    /// The debt at each price goes first to the orders of the branch that is owed the most.
    fn owed(&self) -> Vec<u64> {
        let (mut unpaid, mut tips) = (BTreeMap::<Price, u128>::new(), BTreeMap::new());
        for (index, loser) in self.losers.iter().enumerate() {
            let cents = self.links[index].promised.saturating_sub(self.totals.since(loser.price, self.forks[index]));
            let most = unpaid.entry(loser.price).or_default();
            if cents > *most {
                *most = cents;
                tips.insert(loser.price, index);
            }
        }
        let branch = |tip| std::iter::successors(Some(tip), |index: &usize| self.links[*index].previous);
        let first = BTreeSet::from_iter(tips.into_values().flat_map(branch).filter_map(|it| self.links[it].order));
        let others = (0..self.losers.len()).filter(|index| !first.contains(index));

        let mut owed = vec![0; self.losers.len()];
        for index in first.iter().copied().chain(others) {
            let loser = &self.losers[index];
            let left = unpaid.entry(loser.price).or_default();
            owed[index] = u64::try_from(*left).unwrap_or(u64::MAX).min(loser.unrepaid());
            *left -= u128::from(owed[index]);
        }
        owed
    }

    /// The losers of a branch that are neither repaid nor owed take the ordinary winners since its fork, one each and in
    /// order. A winner that comes after all the branch's promises were kept is a new purchase.
    fn retries(&self, winners: &[Promise<Price>], owed: &[u64]) -> Vec<Option<u32>> {
        let (mut ordinary, mut most_promised) = (BTreeMap::<Price, Vec<_>>::new(), BTreeMap::<_, u128>::new());
        for winner in winners.iter().filter(|winner| !winner.repays) {
            ordinary.entry(winner.price).or_default().push(winner);
        }
        for (index, loser) in self.losers.iter().enumerate() {
            let most = most_promised.entry((loser.price, self.forks[index])).or_default();
            *most = self.links[index].promised.max(*most);
        }

        let cancelled = |index: usize| self.losers[index].unrepaid() - owed[index];
        let (mut retries, mut cancelled_on_branch) = (vec![None; self.losers.len()], Vec::<u64>::new());
        for (index, loser) in self.losers.iter().enumerate() {
            let (Link { previous, order, .. }, price, fork) = (self.links[index], loser.price, self.forks[index]);
            let earlier = previous.map_or(0, |previous| cancelled_on_branch[previous]);
            cancelled_on_branch.push(earlier.saturating_add(order.map_or(0, cancelled).min(loser.cents)));
            if cancelled(index) == 0 {
                continue;
            }
            let Some(alike) = ordinary.get(&price) else { continue };
            let rivals = &alike[alike.partition_point(|winner| winner.seq < fork)..];
            let taken = usize::try_from(earlier / alike[0].cents).unwrap_or(usize::MAX);
            let Some(rival) = rivals.get(taken) else { continue };
            let paid_before = self.totals.since(price, fork) - self.totals.since(price, rival.seq);
            if paid_before < most_promised[&(price, fork)] {
                retries[index] = Some(rival.seq);
            }
        }
        retries
    }
}

/// Walks the tree of losers depth first, so that branches which share a trunk do not each read it.
fn links<Price: Ord + Copy>(losers: &[Loser<Price>], forks: &[u32]) -> Vec<Link> {
    enum Step {
        Enter(usize),
        Leave(usize),
    }
    let (mut steps, mut children) = (Vec::new(), vec![Vec::new(); losers.len()]);
    for (index, loser) in losers.iter().enumerate() {
        match loser.after {
            After::Loser(parent) => children[parent].push(index),
            After::Fork(_) => steps.push(Step::Enter(index)),
        }
    }

    let (mut links, mut is_on_branch) = (vec![Link::default(); losers.len()], vec![false; losers.len()]);
    let mut latest = BTreeMap::<Price, Option<usize>>::new();
    while let Some(step) = steps.pop() {
        match step {
            Step::Enter(index) => {
                let Loser { price, cents, role, .. } = losers[index];
                let order = match role {
                    Role::Ordinary(_) | Role::RepaysUnknown => Some(index),
                    Role::RepaysLoser(named) if !is_on_branch[named] => Some(named),
                    Role::RepaysWinner(seq) if seq >= forks[index] => Some(index),
                    Role::RepaysLoser(_) | Role::RepaysWinner(_) | Role::RepaysForeign => None,
                };
                let previous = latest.insert(price, Some(index)).flatten();
                let earlier = previous.map_or(0, |previous| links[previous].promised);
                let promised = earlier + if order.is_some() { u128::from(cents) } else { 0 };
                links[index] = Link { previous, order, promised };
                is_on_branch[index] = true;
                steps.push(Step::Leave(index));
                steps.extend(children[index].iter().copied().map(Step::Enter));
            }
            Step::Leave(index) => {
                is_on_branch[index] = false;
                latest.insert(losers[index].price, links[index].previous);
            }
        }
    }
    links
}

/// By price and sequence number, what the winners from there on have promised.
struct WinnerTotals<Price>(BTreeMap<(Price, u32), u128>);

impl<Price: Ord + Copy> WinnerTotals<Price> {
    fn new(winners: &[Promise<Price>]) -> Self {
        let mut totals = Self(BTreeMap::new());
        for winner in winners.iter().rev() {
            let cents = totals.since(winner.price, winner.seq) + u128::from(winner.cents);
            totals.0.insert((winner.price, winner.seq), cents);
        }
        totals
    }

    fn since(&self, price: Price, seq: u32) -> u128 {
        self.0.range((price, seq)..=(price, u32::MAX)).next().map_or(0, |(_, cents)| *cents)
    }
}
