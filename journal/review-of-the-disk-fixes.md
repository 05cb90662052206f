# What the fixes to full disks and key files had opened, or left open
**Found by** an independent test of those fixes, which read them and then ran a case with a control for each doubt.

## A plain kill during a sale was taken for a full disk
A cut-off stall that was killed while she stored a sale called every provisional sale Risky, until the ledger was back or she overruled.

**Cause.** Every commit made `news.unsaved` if any news was unwritten, even news that only waited for its turn. A claim commits before it logs the arrival, so each sale made and removed the file.

**Fix.** The file is made only after a refused write, or at the point of a flush where all have been tried. A sale no longer pays for its syncs.

**Tests.** `kill_during_a_sale_is_taken_for_a_full_disk`, and the same on a full stall. They kill her as soon as the file appears.

## A debtor could spend what was due
After a start that found that file she repaid nothing, but nothing was held back either. Lost news now counts as lacking finality, which does both.
The cost is that what is due stays unspendable until the wait ends. The test is `restart_after_a_full_disk_lets_a_debtor_spend_what_is_due`.

## An old volume raised a service's limit
With a read-only key folder, the first start chose the place of the limit's copy before the folder of `--guard` existed. The copy then stayed beside the data, and was restored with it.
The guard's folder is now made first, and the limit's copy always takes the best place. The test is `old_volume_raises_the_limit_of_a_service`.
A notice, a PIN or a list of callers that is already beside the data is not moved when `--guard` is added later.

## A service's PIN vanished with a read-only folder
Places that could not be written were dropped before the file was looked for. A PIN in any of the places now locks the wallet. The test is `read_only_folder_takes_the_pin_of_a_service`.

## One bad page let a payment answer two requests
An answer was synced without its copy on another page. It now gets a whole sync, which costs up to a page of the wallet log for each answer until the next compaction.
The test is `bad_page_lets_one_payment_answer_two_requests`.

## Two cases passed without reaching their fix
`restart_after_a_full_disk_accepts_a_double_spend` and `restart_after_a_full_disk_forgets_a_failed_check` filled the disk before the till had counted the sale. It then gave no warning, and they passed before the restart.
They now ask the till first, and fail if no warning comes.

## Still open
These were left open at first, and have [since been cured](lasting-evidence.md#warnings-that-a-full-disk-took).

| Case | What happens | Cause |
|---|---|---|
| `overrule_that_risks_no_money_repays_a_waived_debt` | A restored full payer overrules the wait for income, and repays a waived debt. | The guard records only a light wallet's waivers. |
| `kiosk_that_has_lost_its_warnings_passes_a_double_spend` | A kiosk that was restarted after a full disk passes a light stall's check. | Lost news counts for its owner's page, but not in its answers. |
| `overrule_accepts_the_double_spend_that_was_refused` | A light stall's overrule turns a Risky sale into "Hand it over", and the command does not warn. | It also clears the doubt of payments that came before the start. |
