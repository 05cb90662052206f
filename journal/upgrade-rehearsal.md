# A rehearsal of the upgrade, and a second try at the new features

An independent test used the release builds of 3daae852 and 07bc53bf on real processes, by their documents alone. The tester read none of the product's code.
No money was lost, and nobody was paid twice. It found five wrong answers and three lesser faults, none of them in the upgrade.

## The upgrade
[`bench/release_upgrade.py`](../bench/release_upgrade.py) takes both programs, and runs for about two minutes. The old one runs a ledger on PostgreSQL, four notaries, two kiosks and seven phones.
At the upgrade a round has been killed half way, a valley is cut off with an unsettled sale and half of a double spend, a cheat is in arrears, an account is closed, and a stall is owed cash.

It compares every field of 36 answers before and after. It then repeats every order, round and mint, also on an empty disk with the old books, and checks each balance.
Last it compensates the cheat's victim, runs the ledger from its old backup, and audits an old export, a new one, and an old range with a new one.

| Run on 07bc53bf | Result |
|---|---|
| First | Two checks failed, by the script's mistake: it left the 20.00 that is owed to a stall out of the reserve, which [the books](../docs/books.md#cashing-out) count in. |
| Second, which also compares `advice` and `check` | All 13 checks passed. |
| The control, with 3daae852 on both sides | All 13 passed. |

These were tried by hand, and held:
- **Staff.** Eight proposals waited across a kill and the upgrade. Six were carried out. A repeated file and a change of currency were refused, as the changelog says.
- **The office first,** while the kiosk and the phones traded on the old release. That payment settled once they had the new one.
- **Empty disks, and disks of the old release, after the upgrade.** An old order got `maybe-paid`, a refund was made once, a round paid only its newcomer, and chosen limits stayed.
- **The old program on a new folder** refused it with a clear message.
- **The commands and `/openapi.json` of both.** No command, flag or call has gone. The only field that has gone is `overpaid`, which the changelog names.
- **The old release's own cases,** as programs that follow its documents. Of the 51 in seven of its files, 48 passed on the new program. One pays a file twice in a week, which now needs `--even-if-repeated`.
  One needs two copies of a wallet to sign the same block for different keys. One lists every call that a lone officer may make, and lacks the new `PATCH /v1/page-storage`.

## Found
The first six are cases in `regressions/parts_and_dates.py`. The pages are in `browser/notice-text.test.js`. All are [fixed](#fixes).

| What | Test |
|---|---|
| A request for 9.00 was paid as 1.00 and 8.00, and the 8.00 was refunded. The till counted 9.00, and got a fresh "Hand it over". | `sale_with_a_refunded_part_is_handed_over` |
| A wholly refunded sale was `refuse` in the history, and only `risky` at the till. | `till_calls_a_refunded_sale_only_risky` |
| An officer ran a round again to correct its day. The command succeeded, and said that the grants could be spent from the new day. | `repeated_round_names_a_day_that_its_grants_lack` |
| A send with no date was "dated 1970 by its payer", in the history and on the page. | `history_dates_an_inheritance_in_1970` |
| A kiosk's refund counted as a grant by hand, and held the customer's row. | `kiosks_refund_holds_back_a_households_grant` |
| Asking for the lists ten times a second fetched none in 170 s. At four times a second they came. | `asking_for_the_lists_again_and_again_fetches_none` |
| With no staff, an open Notice page took back another officer's last day. Two `kestrel notice` commands at once lost one change, three times of three. | the pages |
| A web address in the notice made the first screen wider than the phone. | the pages |

## Fixes
**The till** added up a request in two places, once to choose its payments and once to advise, and neither knew of refunds. The first fix left refunds out of the second sum alone.
That cured both cases, but a till whose two customers had paid one code would still have kept the refunded payment and left the other uncounted. Both sums are now `Till::paid_by`.
We rejected ending a sale at its first refund, since a stall also refunds an excess, and the rest is then the right price.

The cases in `regressions/refunded_parts.py` all fail on 07bc53bf. One is a further wrong answer: `served` with no `amount` took 1.00 as the whole of a sale for 9.00. It now uses the amount that the sale was opened with.
From reading the code alone, and with no test: after a change of role, the till called an `earlier` payment good even while a block that could be its refund had not come back. It now waits.

| Fault | Cause | Fix |
|---|---|---|
| The day of a repeated round | The dry run gave only the day that was asked for. | It also gives the days of the signed grants. Paying is refused if the day would reach no grant, which also covers two officers who pay at once. The dry run is not refused, since it must list the rows that are held back. |
| The lost change of a notice | Only proposals named the notice that they replaced. | The page and the command name it too. The command starts again if it has lost the race, and the page keeps the fields that were not edited. |
| 1970 | The ledger marks a forwarded send with minute 0, and the wallet passed that on as a time. | `time` is `null`, so no client needs to know of the mark. |
| The held grant | Every send of a kiosk's counted as a grant by hand. | A refund does not. |
| The lists that never came | Each call began a round of health queries, and a kiosk with an open query is asked for no page. | Pages are asked for first. |

## Held
| Area | Tried |
|---|---|
| Text | Markup, placeholders, a right-to-left override, 399 accents on one letter and 199 lines, in the notice in three languages. The first of those in names of households, places and a kiosk, on the console in English. |
| The notice | Bad days, zones and limits, unknown fields, control characters and 401 characters were refused clearly. |
| Paying ahead | Two officers at once, with two days or two names. An approval with the day left out, or after the day. An early claim. Closings to an heir and to the agency. The same file under a new name once the day had come, also on an empty disk. |
| Files of grants | 67 variants of one file. None was misread: 57 gave its result, and the others a fault, a refusal or no rows. |
| Refunds | Of a cash-out from either end, of a payment to oneself, by an heir, to a closed payer, with too little money, under kills, and with a PIN that was given for another sale. |
| Serving | Empty and huge keys, a wrong amount, a request that was never opened, and the till and the history at once. |
| Erasure | Either twin, a lost phone's replacement, a closed account, an account that is closed afterwards, a list with one unknown address, and an erasure beside a round of 3,000 rows, which left no reference on the disk. |
| Boat files | Two kiosks on one stick, copies and a desktop's own files, kills while reading 30,000 blocks, calendars in 1970 and 200 days ahead, and an old disk. |

## Seen, with no case
- Both builds call themselves 0.2.0, so the Kiosks page could not show which were upgraded.
- A change of the notice's time zone can move `due_on` by a day in the reports. The moment when the grants fall due stays.
- `kestrel boat` passes over a file whose ending is in capitals, and says nothing. Two such commands at once make one blame "a large merge".
- An erased stall's later cash-out has no bank account, and none can be added. The manual now says so.
- The till points out what a closing has forwarded, even a grant that is not due, and lets the owner count that as a customer's.
- An agency whose calendar is in 1970 signs a last selling day that is long over, and only then says that it is. That takes a flat battery and a mistyped year together.
- One name of 190 letters with no space pushes the sums out of sight in the Cash out table.

## Not tried
Replicated PostgreSQL or TLS across the upgrade, an upgrade from 0.1, a grant for a missing send across it, the systemd units, the Android app, full disks, and load.

## Again on 4dc918ef
That build calls itself 0.3.0. The first run failed one check: an inheritance's `time` had gone from 0 to `null`, which is the fix for the date of 1970 and is in the changelog. The script now allows exactly that change, and its second run passed all 13 checks.
The same product, installed from a clean clone by the README's command, passed `kestrel sim` in 35 s.
