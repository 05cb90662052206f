//! The losses from before the upgrade, for a person to decide.
//!
//! No block shows whether an earlier version made one good. So it is neither repaid nor written off until the agency says which.

use std::collections::{BTreeMap, BTreeSet};

use kestrel_lattice::debts::{WriteOff, earlier_grants};
use kestrel_lattice::{Address, BlockId, BlockStore, Lattice};

use crate::{Loss, sum};

/// A rejected send of which some cents are no debt.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct WrittenOff {
    /// The send.
    pub send: BlockId,
    /// Its payee.
    pub payee: Address,
    /// The cents that it failed to move.
    pub lost: u64,
    /// The part of those that is no debt.
    pub written_off: u64,
    /// Whether that part still awaits a person's decision.
    pub is_undecided: bool,
    /// What an earlier version has sent the payee since this node got the send, for whatever reason.
    pub granted_since: u64,
}

/// Why a decision changes nothing.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    /// It names some other block.
    #[error("{0} is not known here as a rejected payment from before the upgrade")]
    NotListed(BlockId),
    /// Its sum is too high.
    #[error("{0} lacks only {1} cents")]
    TooMuch(BlockId, u64),
    /// A victim would have to pay from their own money.
    #[error("{0} was itself paid with {1}, which is written off too: say how much of that is still owed, even if 0")]
    SourceUndecided(Address, BlockId),
}

impl WrittenOff {
    /// Those among the rejected payments.
    pub fn all(lattice: &Lattice<impl BlockStore>, rejected: &[Loss]) -> Vec<Self> {
        let mut all = Vec::from_iter(rejected.iter().filter_map(|loss| Self::of(lattice, loss)));
        let grants = earlier_grants(lattice, &all.iter().filter_map(|it| lattice.account(&it.payee)).collect());
        for loss in &mut all {
            // The order of arrival decides, since the send's date is by its payer's calendar.
            let since = lattice.find(&loss.send);
            let to_payee = lattice.account(&loss.payee).and_then(|payee| grants.get(&payee)).into_iter().flatten();
            loss.granted_since = sum(to_payee.filter(|at| Some(**at) > since).map(|at| lattice.moved(*at)));
        }
        all
    }

    fn of(lattice: &Lattice<impl BlockStore>, loss: &Loss) -> Option<Self> {
        let written_off = lattice.write_off().cents_of(lattice, lattice.find(&loss.send)?);
        if written_off == 0 {
            return None;
        }
        let lost = loss.cents - loss.recovered;
        let is_undecided = lattice.write_off().is_undecided(&loss.send);
        Some(Self { send: loss.send, payee: loss.payee, lost, written_off, is_undecided, granted_since: 0 })
    }

    /// Those among the rejected payments that await a decision. Their `granted_since` is left out.
    pub fn undecided<'a>(lattice: &'a Lattice<impl BlockStore>, rejected: &'a [Loss]) -> impl Iterator<Item = Self> {
        rejected
            .iter()
            .filter(|loss| lattice.write_off().is_undecided(&loss.send))
            .filter_map(|it| Self::of(lattice, it))
    }
}

/// The write-off in which so many cents of each of these sends are a debt, or all if none are given, and the rest is written off.
/// No debt shrinks, so a decision can be repeated.
pub fn still_owed(
    lattice: &Lattice<impl BlockStore>,
    rejected: &[Loss],
    decisions: &BTreeMap<BlockId, Option<u64>>,
) -> Result<WriteOff, Refusal> {
    let (mut amended, mut short_payers) = (lattice.write_off().clone(), BTreeSet::new());
    for (send, cents) in decisions {
        let loss = rejected.iter().find(|loss| loss.send == *send);
        let (loss, at) = loss.zip(lattice.find(send)).ok_or(Refusal::NotListed(*send))?;
        let lost = loss.cents - loss.recovered;
        if cents.is_some_and(|cents| cents > lost) {
            return Err(Refusal::TooMuch(*send, lost));
        }
        if !amended.reinstate(lattice, at, cents.unwrap_or(lost)) {
            return Err(Refusal::NotListed(*send));
        }
        if lattice.is_winner(at) && *cents != Some(0) {
            short_payers.insert(send.account);
        }
    }
    let sources = rejected.iter().filter(|loss| short_payers.contains(&loss.payee));
    let mut undecided = sources.filter(|loss| !decisions.contains_key(&loss.send));
    match undecided.find_map(|loss| WrittenOff::of(lattice, loss)) {
        Some(source) => Err(Refusal::SourceUndecided(source.payee, source.send)),
        None => Ok(amended),
    }
}
