# The promises, checked again

Sixteen runs of `bench/history.py` on a debug build of 489d7fe, with seeds 9201 to 9216 and the mixes of faults of [the first check](promise-check-1.md). Three used the script as at 30086d5. None was repeated.
They made 467,821 calls and 12,183 saved payments. None went missing, none was paid twice, and no final verdict changed. Every run settled, in 6 to 73 s. Five broke no promise.

| Promise | Seeds | What happened |
|---|---|---|
| P2, P16 | 9202, 9204 | A wallet on an old disk forked while its only witness was cut off, and one saved payment was rejected in each. That has [no cure offline](b03-old-disk.md). |
| P18 | 9208 | A full phone on an old disk got its owner's chain back before its checkpoints, and showed two final payments as provisional. It held a newer state root, so it could have known. This is what remains of B15: `old_full_phone_answers_before_its_checkpoints`. |
| P31 | ten | Light wallets paid an unenrolled address 25 times, and each time said that the payee was unchecked. Ten had no path to a certified node, and thirteen a path that had lately been disturbed. Two (9202) had a path of 6 or 7 links that had stood for 30 s, and why no answer came in time is not known. |
| P41 | 9203, 9215 | Nodes dropped working links for a few seconds on learning of a new ledger key. |

No `ledger-restore` fault was drawn, so P61 was not exercised.
