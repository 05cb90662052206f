# A history listed only 32 rejected incomes

**Found by** a review of the known faults.

**How it showed.** Forty payments to a light wallet were rejected while it was away. Its history listed 32, and did not say that it was incomplete.

**Cause.** A statement names only the latest 32, and nothing else names a payment that has moved nothing.

**Fix.** A statement also counts them. If there are more, the wallet reads their ids from a certified node, 64 to a query, and looks up those that it lacks. It repeats that until a whole pass finds none, and the history says `incomplete` until then.
So a payer's budget now delays a listing, where it used to drop it.

**Cost.** One byte in most statements. A wallet with over 32 such payments makes a pass after each start and each new rejection, with pauses that double up to an hour. A history that has overflowed makes none.

**Tests.** `every_income_that_was_rejected_while_she_was_away_is_listed`, and `a_history_says_that_it_is_incomplete_while…`.
