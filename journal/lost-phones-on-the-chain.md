# Reports of lost phones are on the agency's chain
**Problem.** Only the office's books knew that a phone was reported lost. An agency on an empty folder, or with an old backup, [paid that phone](finds-in-the-new-features.md) until somebody read the kiosks' lists again.
A closing that waited for approval was in no list, so nothing brought that back.

| Option | Outcome |
|---|---|
| Pay nobody after a lost disk, until every kiosk's list is back or a person says so. | One drowned kiosk stops all grants, so the person would always say so. An office that keeps no register would wait for nothing, and an old folder cannot know that it is old. |
| Notice grants on the chain that the books lack. | In the test the earlier round had paid nothing, and a report can come after the last round. |
| Keep the reports beside the key, as the limit is. | A lost laptop takes both. |
| Have the ledger hold them, as it holds closing orders. | It needs new messages and records, and shows the ledger who is reported. |
| **Record each report on the chain** | Chosen. Grants, returns and cash-outs outlast a lost disk in the same way, and a fork already has named payments signed again. |

The first four were reasoned about, and not built.

**How.** A report is a cent from the agency to itself. Its encrypted name holds 15 bytes of the account, and a hash of the report's source: the replacement's address, or the proposal. A withdrawal has the same name and the next ordinal.
We first meant to count reports and withdrawals for each account. But old books that had ended one report would then have withdrawn a later one. So books withdraw only a report whose source they have, and, for a replacement, whose lost phone they have too.

**Cost.** Two blocks for a report, and two for a withdrawal. Anybody can count them, and only the agency can tell whose phones they are. While that cent is not final, the reserve is a cent less.

**What remains.** A report is lost with the disk until another device has its block. An agency with no money at all signs it after its next mint. If the books have lost a false proposal to close, its hold ends only with a closing, and until then each row needs a confirmation.

## Two holds that ended too soon
- A decision to pay a replacement freed the lost phone, so the next round paid both. A phone with the replacement's ID number now stays held. One that shares only a name or a phone number is still freed, since that is how an officer ends a neighbour's false alarm.
- A replacement that was itself replaced was held in rounds, as a doubtful record, but `kestrel pay` paid it. Of several replacements for one phone, all but the latest now count as lost.

## Five more, from an independent tester
The books withdrew any report whose two records they had, unless those still gave it. That took absence for evidence. A report that rested on a correction, or on a reversed exclusion, was withdrawn by books that lacked that change,
and closing the replacement withdrew it too. Each time the next round paid the lost phone.

A report now has a *revision*, which is the time of the last change that a person has made to either record, and takes four of the account's 15 bytes. Books withdraw it only if they have a later change,
or if another phone of that household has been closed to the replacement. A count of changes would not do, since books that are filled again from the lists would need as many again. A report that is upheld after its withdrawal has a new revision, and so is recorded anew.
A decision to pay the replacement no longer frees a phone with the same name, since many households have no ID number. The officer corrects the record instead.

The tester then showed that any later change did that in books that lacked the correction, even the usual decision to pay the replacement. So a change now counts only if some version of the two records
has been alike in those books, or the replacement is excluded or no longer reports a lost phone.

## The books record the act that ends a report
One case was left: old books had an exclusion and lacked its reversal, and an officer then corrected either record. The same held for a correction that had been undone, and for a cleared `lost_phone`.
All three rules above had inferred the reason afterwards, from two facts that need not belong together: the books no longer give the report, and something has changed since it was made.

Now each correction and decision compares the reports that hold before and after it, in its own transaction, and stores those that it has ended with their revision (`ended_reports`). Excluding a replacement, or clearing its `lost_phone`,
ends all its reports, also those that the books lack. Nothing else does, so `have_resembled` and `is_disowned` are gone. We also considered dating each of the three reasons separately. That needs no table, but it would have been a fourth rule of the same sort.

The cost is a second derivation of the statuses for each change. A report that has lapsed by itself, as when a later list brings the true lost phone, stays until that phone is closed or the replacement is disowned.

**A refused decision.** A decision or a correction was written first, and its answer was then read from the chain, which could give 503. Now the chain is read first. Naming a kiosk and marking a batch as paid had the same order.

**Tests.** `regressions/new_mechanisms.py`, `regressions/stolen_phones.py`, `emptied_agency_pays_a_phone_that_is_reported_lost`, and four in `agency/tests/register.rs`. The random test in `device/tests/issuing.rs` used to tell the device all reports before each send. It now tells each once, so lost and old disks must recover them.
