# The promises under protocol 6

An independent test made these runs. Their build is taken to be d80f8fd1, since it lacks `kestrel overpayments`. So they do not cover grants for sends, encrypted names, or any later fix.
The machine's load was 90 to 550, on 32 cores. No seed was run twice.

## The record
`bench/history.py` ran with its judge unchanged. The last three runs had `--mesh lllGll,llfll,llFlGl,lllll,llFlG --rate 5`.

| Seed | Faults | Processes | Calls | Saved | Faults drawn | Settled in | Broke |
|---|---|---|---|---|---|---|---|
| 816101 | The default, for 150 s | 54 | 41,137 | 1,283 | 104 | 19 s | P2, P16 |
| 816202 | The same, with `--keep-guard` | 32 | 26,288 | 805 | 85 | 12 s | Nothing |
| 816303 | `--also notary,two-notaries,damage,role,walker`, for 120 s | 32 | 29,406 | 666 | 52 | 14 s | P2, P16, P21 |
| 816404 | `--keep-guard --faults kill,cut,uplinks,empty,old,after-saved,stale,hidden,double-spend,replay`, for 150 s | 32 | 28,677 | 548 | 60 | 8 s | Nothing |

- **P2 and P16, and so P52.** Twice a light wallet came back with an old disk and no guard, while the witness of its last block was cut off. It forked, which is [the known limit](b03-old-disk.md). Six saved payments were rejected. Four were repaid, and two were discharged, since a winner had paid the same order.
- **P21.** One light wallet left 150 calls unanswered for 30 s, nearly all in a burst of orders. It went on answering others, with delays of up to 30 s, and other nodes took up to 27 s. That was at about the highest load, so it is taken for a starved process. It was not tried on a quiet machine.
- Clients gave up 233 of 3,989 orders on a 503, nearly all `not-ready`.

The judge found nothing against the other promises of [its part of the list](../docs/promise-list.md#checked-by-benchhistorypy).
No run had a full disk, a new ledger key or a needless overrule (P64, P77, P80, P97). The promises that the list checks elsewhere were not exercised, nor were P67 and P68.

## New promises
The list has no numbers for these yet. The first four were counted in the same records.

| Promise | Result |
|---|---|
| An id of the owner's own account never gets 404. | Held, in 7,982 answers, of which 1,871 were 503. |
| `at_risk` includes `lost` and `may_have_lost`, and only a lost disk gives the second. | Held, in 9,825 readings. Only 7 had such a loss. |
| `advice` is `earlier` only for a final income. | Held, 5 times. |
| `money` has `stale` and `undelivered`. | The first was set 196 times, and was not judged. The second was always 0. |
| The ledger names an overdue payer, and `settlement force ADDRESS` ends the wait. | Held, in `huge_overdrafts_hide_a_waiting_cheat…`. |
| A ledger that has lost its database and roster waits for the notaries that a gateway names. | Held, in `new_notaries_take_over_from_a_gateway…`. |
| "Hand it over" is shown once for a payment. A payee can waive or contest. A key with no copy of its limit starts at 0. An unread request gets `request-unread`. Two equal orders are two payments. A dispute ends with its named head. Naps end no check. A closed phone gives no provisional verdict. | Not exercised on purpose |
| All that the changelog says of grants, the books, approvals, write-offs, guard folders, PostgreSQL and a second ledger process | Not exercised |

## The judge
Its `doctor` caught 119 of 120 lies in the record of 816202. It missed `p168_that_wait_never_ends`.
The judge times a wait only if the road has been whole since 30 s before its first sighting, and that payment had first waited soon after a fault. The same lie is flagged in the record of 816404.

It is behind these deliberate changes, and none made it report anything here:
- Nothing bounds a wait for finality once a cut road has returned, though P168 now allows one more minute.
- P54 and the judge allow a check 60 s, though a check now begins again with the road.
- P49 forbids `lost` with no fork behind it, but does not read `may_have_lost`, which used to be part of that. So it has become weaker.
- P160 allows no `null` verdict on a closed phone.

## Offline trade
`bench/travel.py` accepted 299 of 300 cut-off sales, and all 125 in town. Every balance was right afterwards.

| Seed | Cut-off sales | Accepted |
|---|---|---|
| 816411 | 97 | 96 |
| 816523 | 99 | 99 |
| 816637 | 104 | 104 |

Seed 816411 exits 1, and alone is just under 99 in 100. A traveller's order to the village's kiosk still got 503 `payee-behind` after 25 s, and nothing was paid. The contract allows that answer. It was not traced.
