# A replacement phone makes a neighbour doubtful
**Found by** an independent test of the operator's tools. A household's new record gave the phone number of a neighbour who had enrolled later. Once the old phone was stopped, it was the neighbour who waited for a decision.

**Cause.** A household is compared under the details of all its phones, with the seniority of the first.

**Why it stays.** Households are judged one after another, each against the more senior ones. A cure needs a seniority for each detail, and was not tried. No money is lost: the page asks about the pair, and the round can be paid again after one decision.

**Test.** `replacement_stops_the_neighbour_whose_number_it_gives`, which is expected to fail.
