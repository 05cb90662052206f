# Reading files of grants

**The problem.** Only a bare `address,cents` file was read. A review found semicolons, tabs, UTF-16, a title, a total and `5000.0` all refused, and neither 121's nor the
Stellar Disbursement Platform's layout readable. Renaming their `amount` to `cents` paid a hundredth. Two `cents` columns, a cut-off row and a row 1,000 times the rest passed in silence.

**The layout.** Guessing the separator from counts fails on titles and on decimal commas. Instead, the header is the first line that names a payee and an amount under any of four
separators, which settles both at once. Decoding is one call to `encoding_rs`. Finding the payee by content alone was rejected, since a column of enrolling kiosks has addresses too.
Content only chooses among columns whose titles fit. A plain `id` is not taken as the reference, since a row number would hide every duplicate.

**Numbers.** Each is read with a decimal point and with a decimal comma. The first idea was to drop a reading that is not whole cents. That would pay 1,234.00 for
`1.234`, which a formula can produce. So two readings are a fault, unless other cells show the decimal mark, and then only the reading as thousands is accepted.
An exponent is read, with a warning, since its value is clear although a spreadsheet may have rounded it.

**Totals and notes.** A row that is skipped wrongly is a household left out. So a total needs a label, or must stand alone under at least two rows, and must add up.
Text is a note only outside the table, and gets a warning.

**Warnings do not stop a payment.** An unusual amount or a shared phone is often right, and scripts pay such files today.

**What was tried on it.** Two samples, one in cents and one in units, were rewritten in 127 ways by a generator of spreadsheet variants. None was misread. It found two forms
that were refused needlessly, and both are now read: `5.000E+03`, whose mantissa looked like thousands, and a full-width decimal point. A row of units under the header is still a fault.
