# A round's report called a paid row unpaid
**Found by** an independent test of the operator's tools. A row was left out because the books had the wrong currency. That was corrected, and the same file paid the row. The report showed it as blank and `not-paid`.

**Cause.** Paying a file again updated only each row's fault.

**Fix.** It also records the payee, the sum and the reference of a row that can now be read, and the round's larger total.

**Test.** `report_calls_a_paid_row_unpaid`.

**Cost.** None.
