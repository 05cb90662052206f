# Dollars were paid as shillings, and a household was dropped as a total

**Found by** an independent field test of the agency's files. The third was found by a test of the pages.

## Another currency
A row with `USD` under `Payment currency` was paid in the books' shillings, with no fault or warning. Only six exact titles were known.

More titles would only move the bug. So a column now counts as the rows' currency if most of its cells name one, under any title, and every such column is
checked. A line above the header that speaks of the amounts and names one currency counts as the title of the amounts does. A remark that names another currency, and a title that
speaks of thousands or of two currencies, get the warning `other-unit`: "funded in EUR" is as likely there as "pay in EUR", and the row's own cells are clear.

I first took any single cell that is a code for its row's currency. A column of three-letter village codes would then have had faults at random, so the column's
majority decides. Codes that are ordinary words, such as ALL and BOB, count only under a title that says "currency".

## A total
A household with no address, whose flood damage was `total`, was skipped in silence if its amount equalled the sum above it. That holds for every second row of a flat grant.
Any cell with such a word made a label.

A row is now a total only if it has nothing that could name a household: beside its label it may repeat the cell above, count the rows, or add up a column.
Words that are also names, such as Suma, are a label only by themselves. Anything else has the fault `address`. The code is `grants/totals.rs`.

**What remains.** A row with only the word and an amount, which is the sum of two or more rows above it, is a total. Nothing in it tells a household.

## An older encoding
`1 250,00` with the no-break space of Windows-1252 was "not a number above zero". It now has the fault `encoding`, which says how to save the sheet. The file is still decoded by one call.

## What a tester of the fix found
A village named Pound Hill, or a clerk named Franc in the title, refused every row. A cell must now be a currency's whole name, and a title must speak of the amounts.
A unit in a total row, in HXL tags, in small letters or as '000 passed in silence. A second row that lacked a phone too was still dropped, so after one row a label must stand alone.

**Tests.** `regressions/misread_rows.py`, and five tests in `crates/agency/tests/grant_files.rs`, which try 288 titles and spellings, and 90 layouts and words.

**Cost.** One more pass over the file. A file that has a column of another currency which is not the rows', such as the donor's, must lose that column.
