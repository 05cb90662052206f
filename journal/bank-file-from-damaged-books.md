# The bank's file paid a damaged account number
**Found by** an independent test of the operator's tools. A bit flipped in a corrected bank account between a batch and its file, and the file paid the wrong account.

**Cause.** Making a file checked only the tables of transfers and withheld sums, though it also reads corrections, reported accounts and the currency.

**Fix.** It checks those too, and is refused as `books-damaged` until a backup is restored.

**Test.** `bank_file_pays_a_rotten_account_number`.

**Cost.** Each file reads three more tables.
