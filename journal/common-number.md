# A duplicate that shares only a common number
**Found by** the developer who bounded the register's comparisons. A household enrols twice under two names, with no ID number, and with a phone number that four earlier households have given too. The two records are never shown together, and both are paid.

**Cause.** A record is compared with the first four that are paid and have its number, and with any that has its name too.

**Why it stays.** The second record looks just like another neighbour's. Without the bound the test passes, but every pair then takes a decision: 4,950 for a village of 100 with one phone, where the bound takes 390. Each household's grant waits for its decisions.
A household that gives another number, or none, goes unnoticed either way.

**Test.** `a_duplicate_under_another_name_is_found_by_a_number_that_many_share`, which is expected to fail.
