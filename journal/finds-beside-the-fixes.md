# What was found beside the fixes

## A duplicate was still paid after lost books
CI found this, as a case that failed now and then. Which of a household's two accounts is paid depends on their addresses.
If only the paid account's list came again, the books seemed whole, and the other account was paid as a stranger.

A programme that has relied on the register, and whose round the books lack, now holds a file back while any of its accounts is unregistered.
`same_file_pays_a_duplicate_after_lost_books` and `so_does_it_after_only_the_paid_accounts_list` each choose their list by who was paid.

## Open at first
These have since been fixed, and the weakened assertion below is restored. [The index](README.md) has their entries.

An independent test of the fixes to the books, the notaries and closed relays found these. Its causes were read. The cases are in `regressions/beside_the_fixes.py`.

| Seen | Cause |
|---|---|
| A stall behind a closed relay accepted spent money. | `review_closed_route` counted only routes to the ledger. [Fixed](closed-relay-to-a-kiosk.md). |
| New, empty notaries passed for a quorum. | `require_quorum` ignores an earlier roster that the backup records. That is [fixed](strangers-as-a-quorum.md). |
| A closing merged two of six households with one number. | `MOST_COMPARED` never shows that pair, so no decision sets them apart. |
| A closing merged a stranger into one who had once lost a phone. | `may_be_own` takes any account that no decision has set apart. |
| A refused approval barred a restore. | `are_behind` counts approvals whose calls failed. |
| Rot in one order dropped another account's. | That is by design, but `kestrel closings` does not say so. |

## Seen in CI, and not traced
All are from 7bfab5ed, or builds just before it.
- In `a_provisional_forfeit_is_paid` an assertion failed in 4 of 6 runs, and in none of 4 at 3118440a. It is most likely that the ledger still waits for its kiosk, though 16 further tries of that step all held.
  That has since been [traced and fixed](briefly-linked-gateway.md), and the case has its assertion again.
- Seed 1000000015 left a settled balance too low in a mesh of 28 wallets. It has since been [traced and fixed](dead-end-crowd.md).
- The restarted phone in `codes.test.js` [timed out once](busy-camera.md).

## Changed checks that need a second reader
They [have since been read](second-reading-of-the-checks.md).
- A backup no longer compares the values of bank accounts before it replaces another.
- Two tests of attacks expect 503 where they expected 404. `bench/history.py` skips a null verdict, and one test of confirmations reads `shown` and not `balance`.
- The simulation's payouts and the model's fuzzer allow a refund to a payer. The simulation judges a late entry by what the ledger held when it signed.
- `the_check_sees_a_real_loss` wipes its disks after "saved", and not after 5 s.
- The control of `full_stall_accepts_again…` once had no entry for 75 s, which was not traced. It now passes on a 503.
- The narrow join's road was [widened](backpressure.md#fix) after it had failed, before the test was first merged.
