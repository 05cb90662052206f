//! Files of losses from before discharges, which took any loser that looked retried for paid.

use std::collections::{BTreeMap, BTreeSet};

use kestrel_lattice::debts::Owing;
use kestrel_lattice::{BlockStore, Lattice, Purpose, Verdict};

use crate::{Loss, losses_csv};

/// Whether a file differs from the true losses only as that presumption allows. It must still owe all that is surely lost.
pub(super) fn presumes_retries(lattice: &Lattice<impl BlockStore>, losses: &[Loss], file: &str) -> bool {
    if lattice.refs(0..lattice.len()).any(|at| matches!(lattice.purpose(at), Some(Purpose::Discharges(_)))) {
        return false;
    }
    let has_lost = |loss: &Loss| lattice.find(&loss.send).is_some_and(|at| lattice.status(at).verdict == Verdict::Lost);
    let terms = |loss: &Loss| (loss.send.account, loss.payee, loss.cents);
    let doubtful = losses.iter().filter(|loss| has_lost(loss) && loss.owing.due < loss.owing.owed);
    // By payer, payee and amount, what the file calls due beyond what surely is.
    let mut surplus = BTreeMap::from_iter(doubtful.map(|loss| (terms(loss), 0i128)));
    let payees = BTreeSet::from_iter(surplus.keys().map(|(_, payee, _)| *payee));

    let mut presumed = losses.to_vec();
    for (loss, row) in presumed.iter_mut().zip(file.lines().skip(1)) {
        let Some(stated) = owing_in(row).filter(|it| it.due <= it.owed && it.owed <= loss.owing.owed) else {
            return false;
        };
        if has_lost(loss)
            && let Some(cents) = surplus.get_mut(&terms(loss))
        {
            *cents += i128::from(stated.due) - i128::from(loss.owing.due);
            loss.owing = Owing { repaid: loss.owing.repaid + (loss.owing.owed - stated.owed), ..stated };
        } else if !has_lost(loss) && payees.contains(&loss.send.account) {
            // A loser that was taken for paid excused nothing.
            loss.owing.due = loss.owing.due.max(stated.due);
        }
    }
    surplus.values().all(|cents| *cents >= 0) && losses_csv(&presumed).lines().eq(file.lines())
}

fn owing_in(row: &str) -> Option<Owing> {
    let [.., repaid, owed, due] = Vec::from_iter(row.split(','))[..] else { return None };
    Some(Owing { owed: owed.parse().ok()?, due: due.parse().ok()?, repaid: repaid.parse().ok()? })
}

#[cfg(test)]
mod tests {
    use kestrel_lattice::town::Town;

    use super::*;
    use crate::LossSearch;

    #[test]
    fn one_winner_may_have_been_taken_for_the_retry_of_either_loser_and_not_of_both() {
        let mut town = Town::new(&[100, 0]);
        let first = town.pay(1, 2, 10);
        town.pay(1, 2, 10);
        town.fork(1, &first, true);
        town.pay(1, 2, 10);
        town.anchor();
        let losses = LossSearch::whole(&town.lattice).rejected;
        let passes = |owed: [u64; 2]| {
            let stated =
                |(loss, owed): (&Loss, u64)| Loss { owing: Owing { owed, due: owed, repaid: 10 - owed }, ..*loss };
            presumes_retries(&town.lattice, &losses, &losses_csv(&Vec::from_iter(losses.iter().zip(owed).map(stated))))
        };
        assert_eq!([[10, 0], [0, 10], [0, 0], [9, 0]].map(passes), [true, true, false, false]);
    }
}
