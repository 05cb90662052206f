# An old disk forgot exclusions, erasures and orders

**Found by** a review of the known limits. After an old disk an excluded household was paid, erased details were back, and with no route to the ledger a phone was paid that had been ordered closed.

**Cause.** Only the agency's disk had those changes. Reports of lost phones were on the chain already, so the same record now carries the rest.

| Question | Options | Choice |
|---|---|---|
| What is recorded? | Each decision, or each account's status. | The status. A duplicate's exclusion ends when it is joined to its original, so a restored decision would have excluded the original too. |
| Which side is behind? | Compare the times of decisions, or count steps. | Steps. The books number a step before it is signed, so a higher one on the chain is one that they have lost. No calendar is read. |
| Where does a lost step take effect? | As a second list beside the register, or in the books. | In the books, so every page and report agrees. Only an account whose record is lost too is held back from the chain's list. |
| How does an old disk learn of an order? | Pay nobody after any start until the ledger has answered, or record the order as a report. | The record. The other way stops every round after a restart in a cut. |

A first try failed for an order that was given just after a start: the call answered before the agency could sign. It now waits for the record. Ten seconds were too few, since a start takes eleven, so it waits for twenty at most.
It also took a flipped bit in a decision for the end of an exclusion, and recorded that, so the restore of a sound backup let the household in. `flipped_bit_in_a_decision_pays_an_excluded_household` showed it. The tables are now checked before a step is numbered.

**Cost.** Two blocks for each step and each closing, and a cent that is out of the reserve until they are final. A decision answers once a neighbour has its record. The first start after the upgrade records the existing ones.
Every start reads the agency's chain into its index, which the first round or report did before.
Three rounds of 100,000 with 2,000 exclusions took 14.4 to 15.4 s of the agency's processor time, and 15.4 to 16.6 s before (debug builds, side by side on a busy machine). The first start took 9 s with those 2,000 records, and 7 s before.
**What remains.** A record that no other device has yet goes with the disk, and the console says so until then. Corrections are not on the chain, since they are personal details.
A later test [found more](regressions-of-the-records.md).

**Tests.** The three `old_disk_` cases of `unsaved_books.py`, and `later_changes.py`, which tries each order of changes on an old disk and on old books.
