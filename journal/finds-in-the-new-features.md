# What an independent test found in the new features

The features of 0.3 were tried on real processes, by the documents alone. Each find is a case in `regressions/new_features.py`, with a control. The first is [fixed](served-once.md#requests-from-before-the-upgrade).

| Find | Case |
|---|---|
| A request was paid before the upgrade, while its till was closed. Afterwards the till counts nothing, and the payer's wallet refuses to pay again. The earlier release counts it from the same folder. | `upgrade_calls_a_paid_request_unpaid` |
| A recalled balance is given back. Its programme still lists the grant as taken back, and pays the new key again. With one ID number, the decision to pay the new record ends the only hold. | `returned_grant_is_paid_again` |
| A round that resumes after a kill pays a household that a kiosk has paid meanwhile, though the agency has that payment. | `resumed_round_misses_a_kiosks_payment` |
| An agency on an empty folder pays a phone that was reported lost, if the kiosks' lists have not been read again. | `emptied_agency_pays_a_phone_that_is_reported_lost` |
| `repeat` does not hold the row of an heir whose closed account was paid. If most rows are heirs, it holds none. | `repeated_file_pays_an_heir_again` |
| `paid-by-kiosk` misses a kiosk that `kestrel certify` has certified, and that has enrolled nobody. | `round_misses_a_kiosk_that_has_enrolled_nobody` |

Two things follow the documents, and may still surprise. A decision to pay a lost phone's replacement frees the lost phone too, so the next round pays both.
And once a screen has shown "Risky", every later one says "No longer risky", however many have said so before.

## What was fixed
- **Heirs.** `repeat` now looks at every account that closings join to a row's. A key that got a recalled balance counts as the recalled account's heir. Reports now call that grant `given-back`, and count it as paid.
- **Kiosks that have enrolled nobody.** `kestrel certify` works offline, so only the kiosk's own `open` shows it. Each check now reads the `open` of every account with three blocks or more, in slices. That cost was not measured on a large network. An index in the lattice would avoid it.
- **Lost phones** are now [on the chain](lost-phones-on-the-chain.md), and paying a replacement frees no phone with its ID number.
- **The resumed round** was a wrong case. A round signs every account's first row before any second one, so the household's only row was paid before the kill. With 4,000 rows for her, the unchanged program passed. But a round that was not interrupted did miss the payment (`running_round_misses_a_kiosks_payment`), so each batch now reads the kiosks' new sends.

## What held
- **Serving once,** at a cut-off light stall and at a full one that batches: twelve screens at once, the till against the history, a sale in two parts, a kill, a change of role, and old and empty disks. No second screen got a fresh "Hand it over".
- **An upgrade from 3daae852** after a kill, with a round half paid, provisional payments and grants, one closing done and one waiting, a hand-in and a chosen limit. Nothing was lost or paid twice, also after the agency then lost its disk. The audit passed.
- **An approved round** of 20,003 rows was killed, finished, and then put back on a disk from mid-round. Each row was paid once.
- **Waivers** of one of two losses at one price, tapped twice, across a kill and old and empty disks. The payer, or compensation, paid just the others.
- **A ruling without proof** was repaid once, by a light payer's tap or by compensation.
- **Lost phones,** by ID or phone number and through an earlier closing, got no grant. `kestrel pay` and the return of a balance refused them too. An undecided replacement that is lost in its turn is held in a round, but `kestrel pay` pays it.
- **`paid-by-kiosk`** followed heirs and duplicates, and outlasted the kiosk's closing and the agency's disk.
- **A chosen limit** outlasted the upgrade, a change of role and an empty folder.

Not tried: the pages in a browser, wrong calendars, a key that is copied alone, forks of the agency's chain, and PostgreSQL.
