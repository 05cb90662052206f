# The agency checked at one time, and signed at another

**Found by** an independent test of the agency's money at its limits. The cases are in `regressions/changed_meanwhile.py` and `repeated_files.py`, and `every_change.py` tries the whole kind.

## A running round ignored closings and the register
A round was judged once. Each batch was then checked only for stopped phones and kiosks' payments, so it paid an account and its new heir, and a household that had just been excluded.

| Option | Outcome |
|---|---|
| Add the register and the closings to the second check. | That is two lists of rules, and the next rule would be missing from one. |
| Hold every change until the round ends. | A thief's phone would stay open for a minute. |
| Call `Round::judge` again in the turn that signs, on fresh facts. | Chosen. The second check is deleted. |

Judging again has one trap: paying a closed account holds back its heir, although a person has confirmed both. So all rows whose money ends at one account are in one batch.
The register is replaced on the device's thread before a change is acknowledged. If the chain has a closing that it lacks, the batch waits for a new reading. An erasure no longer waits for the round.

Every send still passes [`allow_send`](one-check-of-sends.md). Exclusions are not in it, since they concern new grants, and not money that a household is owed.

## A confirmed row paid a phone that was stolen since
Confirming a line overrode whatever held at approval. Putting the reasons into the digest was not enough, since the approver's own dry run renews that, and she could then override a theft that the officer had never seen.
So a proposal stores the reasons that its author was shown, a mandate those that were approved, and any other holds the row back. The dry run lists them, and its digest has them.

## A closing handed a balance to a stolen heir
Closings never asked whether the heir may be paid. They now ask the same stopped phones as every send, in the turn that signs the order.
The ledger closes an account to an heir that has an order of its own only if the quota has room for both, and then closes the heir first of all. Deferring it in every case would have let the first order lapse, and left its thief free.

## A repeated file passed
The search wanted one programme to have paid most of a sample of 100 rows. It now counts every row against all recent programmes together, in slices, and stops once the rest cannot change the outcome.

## Due days
| How it showed | Cause | Fix |
|---|---|---|
| An approved round that was due today failed after a night without power. | Resuming checked the day again. | The mandate keeps the due date. |
| A newcomer was paid ahead for a day after the end of selling. | A programme's own day skipped that check. | It is made for every round that has a row due, and in each turn that signs. |
| A ninth programme was paid ahead. | A programme counted by the day that it had signed last. | It counts by its latest day. |
