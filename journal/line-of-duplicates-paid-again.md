# The last of a line of duplicates was paid again
**Found by** an independent test of the operator's tools. A household had three records, and the third looked only like the second. The first was paid. An officer excluded the first two and let the third in, and the programme paid it too.

**Cause.** A row was held back only if the programme had paid one of its own twins.

**Fix.** The twins of its unpaid twins count too, and so on. Each record keeps the four most senior of those, so the work stays linear.

**Test.** `end_of_a_line_of_duplicates_is_paid_again`.

**Cost.** A few more rows can need a confirmation where households share a number.
