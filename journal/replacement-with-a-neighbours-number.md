# A replacement phone makes a neighbour doubtful
**Found by** an independent test of the operator's tools. A household's new record gave the phone number of a neighbour who had enrolled later. Once the old phone was stopped, it was the neighbour who waited for a decision.

**Cause.** A household is compared under the details of all its phones, with the seniority of the first.

**Fix.** A household is judged with the seniority of its first phone, but files only that phone's details then. The new details of a later phone are compared and filed when that phone's own turn comes.
Its turn goes by its enrolment, and not after all others as a replacement's does, or anybody could stop the household later by giving its new number. A record that is already doubtful because of that household is not held against it.

**Test.** `replacement_stops_the_neighbour_whose_number_it_gives`, and `a_later_phones_number_is_as_senior_as_that_phone`.
