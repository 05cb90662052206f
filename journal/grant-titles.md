# A word in a title was dropped unread
**Found by** independent tests of a newcomer's week and of the agency's tools. 5000 under `Montant (cts)` paid 5,000.00, and `20 USD` under `Amount (KES)` was paid. O1 was known.

**Cause.** Any last word of three letters passed for a currency, and was then forgotten. Signs such as `%` and `¢` were never looked at. In O1, the `'` of `'00101` counted as part of the reference.

**Fix.** Every word and sign must be understood. A currency is a code of ISO 4217, a customary one such as `CFA`, a sign, or the books' own. The title, the rows and the books must agree.
ISO 4217 alone was not enough, since `ALL` and `TOP` are codes.

**Tests.** The last three of `agency/tests/grant_files.rs`, and the reported cases.

**Cost.** A file in another currency than the books' is now faulty. `Montant (€)` in an encoding older than UTF-8 is refused, since its sign cannot be told from `¢`.

**A second independent test** found that a word such as `Kshs` was never compared with the books, and that `$` in a title let USD and LRD both pass. Each label must now agree with all earlier ones, and with the books by its code, sign or English name.
A name in another language is a fault once the books have a currency.
