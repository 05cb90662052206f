# A decision about a neighbour ended an exclusion
**Found by** an independent test of the operator's tools. An excluded household reported a lost phone, and gave a neighbour's number. An officer told it from the neighbour, and stopped the old phone. The household was then paid.

**Cause.** The decision about a household's latest account outranked those about its earlier ones, whatever it had answered.

**Fix.** A decision to pay that names only another household leaves an earlier account's exclusion in force. A decision that reverses an exclusion names its own account too, so the two can be told apart.

A second independent test had the closing take effect between the drawing of the question and its answer, which then passed for a reversal. The pages now send the status that they showed, and such an answer is refused. A program must send `status` for that.

**Tests.** `clearing_a_neighbour_ends_an_exclusion`, `late_answer_about_a_neighbour…`, and `an_exclusion_that_a_new_phone_inherits_ends_only_when_it_is_reversed`.

**Cost.** An exclusion that version 5 to 8 of the books reversed on an heir, beside a neighbour, must be reversed again. Released books are not affected.
