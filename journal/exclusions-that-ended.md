# An exclusion ended, or was bypassed, with no decision
**Found by** an independent test of the operator's tools. In each case a round paid a household that an officer had excluded, or paid one twice. The causes are in `books/statuses.rs`, and the cases in `regressions/exclusions.py`.

| Trigger | Cause | Fix | Test |
|---|---|---|---|
| A household with a replaced phone was excluded before the upgrade. | An exclusion ends when a closing joins it to its twin, and version 4 had kept the old phone as the twin. | A migrated exclusion ends only when its own account is closed to the twin. | `books_of_version_4_keep…` |
| Both its accounts were excluded, and one was closed to the other. | The heir's earlier decision to pay counted again. | Only each account's latest decision counts. | `joining_two_excluded_accounts…` |
| A closing ended an exclusion that named a second twin. | That twin still counted as compared. | It does only while the exclusion is in force. | `an_exclusion_that_a_closing_has_ended…` |
| A paid and excluded duplicate was closed to the agency. | It then counted as replaced, and so as no duplicate. | Its exclusion counts. | `an_excluded_twin_that_is_closed…` |
| A file had its earlier account, which has no record. | Only recorded accounts were held back. | Such an account follows its heir. | `an_excluded_households_earlier_account…` |
| It enrolled again, and had an earlier namesake. | Of the unpaid records with one key, only the very first holder was compared. | So are the first four that are excluded or closed. | `a_paid_namesake_hides_no_record…` |

**Cost.** A record can take up to four more decisions for each key. If an original is closed to a duplicate that was excluded before the upgrade, an officer must reverse that exclusion.
