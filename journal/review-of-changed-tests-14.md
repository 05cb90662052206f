# A second reading of the tests that changed after 3118440a
The reader wrote none of these changes.

| Change | As strict? | Why, and any repair |
|---|---|---|
| The control of `asking_for_her_balance…` | Yes | It takes the advice that it judges before it overrules. |
| The narrowing of `check/doubts.rs` | A little too wide | A bundle excused the whole doubt of a disputed payment, even a failed check or an earlier sale. It no longer excuses those. |
| The browser test of a node that hangs | Yes | Its clock starts at the same moment, its limit is the same, and the payment is still awaited. |
| `light/losses.rs` | **No** | Its payment got a later date, which left the backdated one untested. That one counts as a loss. `a_backdated_payment_that_comes_already_rejected…` now shows it, as an expected failure. |
| The audit's `…a_victim_whose_own_send_waits` | Another workload | Its assertions are stricter, but its send became a claimed one. The first workload passes, and is a test again. |
| The agency's other tests | Yes | They follow new signatures, or assert more. The test of flipped bits leaves out the first page, which has only the schema. |
| `same_file_pays_a_duplicate_after_lost_books` | Nearly | It pays the file once more, before the list. A first payment after the list was no longer tried. It is again, and `so_does_it_if_it_is_paid_before_that_list_too` has the longer workload. |
| The other regression cases | Yes | Steps moved into helpers. Two give `--ignore-notaries` to a ledger whose notaries have lost their disks. |

## From 4727a333 to 992a923f
| Change | As strict? | Why |
|---|---|---|
| `restarted_kiosk_behind_a_closed_relay…` and `a_sum_that_a_file_left_out…` | Looser, with reason | Both were expected to fail. They pass with a person's decision, and no longer demand that the node manages alone. |
| `excluded_neighbour_holds_back_a_cleared_latecomer` | Unchanged | It is expected to fail again, since its fix paid a household twice and was undone. |
| Shared steps of the stall's, the ledger's and the agency's tests | Yes | The limits and assertions are the same. The shared `buy` retries two calls that only set a sale up. |
