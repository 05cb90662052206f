# A round was paid again after a kiosk had paid it by hand
**The problem.** A cut-off kiosk cannot pay a round, so the agency left it a float, and it paid June with `kestrel pay`. The agency then paid June again, with no warning. A kiosk's send names no programme, and its note reaches only the payee.

**The hold.** Any winning send of a kiosk holds back the rows of its payee, of the accounts that share its money, and of its twins. Matching the amount was rejected, since a float that runs short pays a part. Kiosks are the chain's registrars and those in the books.

| The hold could end | Why not |
|---|---|
| after some weeks | That compares a kiosk's calendar with the agency's, and a cut can last as long. |
| at the payee's next grant | That grant may be signed before the kiosk is heard. And June's file, run again after July, would pay. |
| when a row is skipped | `--skip-faults` is no decision. |
| when a row is confirmed, for the programmes that are created after that | Chosen. Lost books bring the question back, and never a payment. |

**Cost.** Each plan reads every kiosk's chain. A kiosk that also trades, and gives a refund, causes one question. Each row needs its own tick.

**What remains.** A round that is paid before the kiosk's blocks have come pays twice, and nothing offline can show that. So does a programme that is created only after its row was confirmed in another.

**Tests.** `round_from_a_kiosks_float_is_paid_again` and `kiosks_payment_is_asked_about_for_ever`.
