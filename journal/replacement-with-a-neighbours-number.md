**Fix.** A household is judged with the seniority of its first phone, but files only that phone's details then. The new details of a later phone are compared and filed when that phone's own turn comes.
Its turn goes by its enrolment, and not after all others as a replacement's does, or anybody could stop the household later by giving its new number. A record that is already doubtful because of that household is not held against it.

**Test.** `replacement_stops_the_neighbour_whose_number_it_gives`, and `a_later_phones_number_is_as_senior_as_that_phone`.
