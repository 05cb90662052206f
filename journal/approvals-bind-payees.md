# An approval paid what nobody had seen
**Found by** independent tests of the console and of the clients. A round paid 340.00 where its approver saw 70.00. A batch paid another stall with the same sum. A second correction undid the first.

**Cause.** A proposal stored the request, and the plan was made again when it ran. A correction was the whole record.

**Fix.** A dry run returns a digest of its payees and sums, and paying checks it. A round's digest includes the rows already paid, so an interrupted run can finish. The node also remembers each approver's last dry run of a round.
A batch's digest includes the bank accounts. A waiting correction has `null` for what it leaves alone. Treating a detail that is left out as unchanged was tried first, and broke a program that blanks a bank account so.

**Tests.** `browser/books.test.js`, `approved_batch_pays_a_stall_that_nobody_saw` and `second_correction_brings_the_wrong_bank_account_back`.

**The bank's file** read today's register, so a copy could name another account, and one excluded household blocked all. The books now store a batch's accounts before it is signed, and fix each row when it is first in a file.
`copy_of_a_paid_bank_file_names_another_account` and `one_excluded_household_blocks_the_whole_bank_file` show that.

**The pages.** An approver now sees a batch's stalls in a dry run, a mint's real outcome and what a correction erases. Whoever prepares a mint is asked about a similar name. Reports shows what a programme paid, and refuses reversed dates.
A new key clears the enrolment form, and the books keep a kiosk's certificate. Each has a test in `browser/books.test.js` or `corrections.test.js`, except the erasure.
A removed person's proposals are declined (`agency/tests/books.rs`), and an approver can replace the PIN (`agency_with_staff_cannot_replace_its_pin`).

**A review of that fix** found these.

| Gap | Fix | Test |
|---|---|---|
| An approval with no dry run paid whatever was due by then. | A proposal stores its digest. | `approval_with_no_dry_run_pays_a_debt_that_came_later` |
| Compensation was checked only before its first thousand payments. | The first plan bounds each later one. | `an_approved_run_pays_no_debt_that_comes_while_it_lasts` |
| Its approver saw only a total. | The dry run lists the payees. | the first of these |
| A decision that named no twin covered whichever was there, and its retry the next. | The node remembers which it has shown. | `decision_that_names_no_twin_covers_one_that_came_later` |
| Reversing an exclusion covered every twin. | An exclusion counts only until then. | `reversing_an_exclusion_covers_only_the_twin_that_is_shown` |

That costs one dry run for each proposal that comes without a digest.

**What remains.** A program that pays with no `Kestrel-Shown` pays what is due then, and so does one that names no twin after the node has restarted. A proposal is used up before its call runs, so that it never runs twice: after a crash in between, the log rightly says approved, and it must be prepared again.
