//! What one account owes for its lost sends. A full node and a light wallet both work that out here.
//!
//! What a branch has *promised* at a price is the sum of its ordinary sends, and of its repayments of the account's other
//! branches. At each price the account owes the most that any branch has promised, less what its winners have. So a retry
//! cancels the loser that it looks like, and a lost repayment is no new debt.

use std::collections::BTreeMap;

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

/// The cents that are owed for each loser. The losers are in order of sequence number and hash. The winners are in order
/// too, and those before the earliest fork may be left out.
pub fn owed<Price: Ord + Copy>(losers: &[Loser<Price>], winners: &[Promise<Price>]) -> Vec<u64> {
    let mut unpaid = unpaid_by_price(losers, &WinnerTotals::new(winners));
    let assign = |loser: &Loser<Price>| {
        let (Role::Ordinary(repaid), Some(left)) = (loser.role, unpaid.get_mut(&loser.price)) else { return 0 };
        let cents = u64::try_from(*left).unwrap_or(u64::MAX).min(loser.cents.saturating_sub(repaid));
        *left -= u128::from(cents);
        cents
    };
    losers.iter().map(assign).collect()
}

/// At each price, the most by which a branch's promises exceed those of the winners since its fork.
///
/// It walks the tree of losers depth first, so that branches which share a trunk do not each read it.
fn unpaid_by_price<Price: Ord + Copy>(losers: &[Loser<Price>], winners: &WinnerTotals<Price>) -> BTreeMap<Price, u128> {
    enum Step {
        Enter(usize),
        Leave(usize, u128),
    }
    let (mut steps, mut children) = (Vec::new(), vec![Vec::new(); losers.len()]);
    for (index, loser) in losers.iter().enumerate() {
        match loser.after {
            After::Loser(parent) => children[parent].push(index),
            After::Fork(_) => steps.push(Step::Enter(index)),
        }
    }

    let (forks, mut is_on_branch) = (forks(losers), vec![false; losers.len()]);
    let (mut promised, mut unpaid) = (BTreeMap::<Price, u128>::new(), BTreeMap::<Price, u128>::new());
    while let Some(step) = steps.pop() {
        match step {
            Step::Enter(index) => {
                let Loser { price, cents, role, .. } = losers[index];
                let is_promise = match role {
                    Role::Ordinary(_) | Role::RepaysUnknown => true,
                    Role::RepaysLoser(named) => !is_on_branch[named],
                    Role::RepaysWinner(seq) => seq >= forks[index],
                    Role::RepaysForeign => false,
                };
                let cents = if is_promise { u128::from(cents) } else { 0 };
                let by_branch = promised.entry(price).or_default();
                *by_branch += cents;
                let most = unpaid.entry(price).or_default();
                *most = by_branch.saturating_sub(winners.since(price, forks[index])).max(*most);
                is_on_branch[index] = true;
                steps.push(Step::Leave(index, cents));
                steps.extend(children[index].iter().copied().map(Step::Enter));
            }
            Step::Leave(index, cents) => {
                is_on_branch[index] = false;
                *promised.entry(losers[index].price).or_default() -= cents;
            }
        }
    }
    unpaid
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
