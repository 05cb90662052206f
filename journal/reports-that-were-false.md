# Five reports that were false

**Found by** independent tests of a whole programme and of the operator's tools. The cases are in `regressions/false_reports.py` and `boat_sticks.py`.

## The page showed another bank account than the bank paid
A right-to-left override in a pasted number reversed it on the page, and the bank's file dropped the mark. Every reading of a bank account now gives what the bank gets, and so does a proposed correction.
Cleaning it on the way in was rejected: an old list that is read again would then report a second account, and neither would count.

## An erased household of seven counted as one person
Its blank record has 1 to tell it from a stall. The donor's statement now leaves the cell blank.

## A refund was exported as a second payment
`payments.csv` had no kind for it, and none for what the ledger forwards from a closed account. They are now `refund` and `inheritance`. An export's labels say so, so that an earlier one still passes its audit.

## The audit passed a loss that was edited to look repaid
It allowed every export what only versions before discharges did. Now only an export with no dates of settlement may, which no later version writes. Whoever removes those too gets a warning that names the presumption.

## An old stick made a confirmed erasure unconfirmed
The agency took any list with the record for a kiosk on old books. It now remembers the files that it has read, and one that is read again says nothing about its kiosk.
Comparing the lists' times was rejected, since a kiosk with no battery clock goes back in time with its disk. So an old file that was never read still reopens the erasure, until the kiosk's next one.
