# One damaged record spoiled all of a kiosk's later lists
**Found by** an independent test of the operator's tools. One bit flipped in a kiosk's books. The agency refused that kiosk's every list as incomplete, so no later household reached the register.

**Cause.** Each list has all the records, and one that did not decrypt failed the whole list.

**Fix.** The books already keep each record twice. Where the copies differ, the list has both. The agency leaves out what does not decrypt in a list whose signature is good, and the answer and the page say how many (`damaged`).

An independent test found that our first form lost a record whose row number had flipped, and still failed on a flipped type. The copies are now compared by their bytes alone.

**Tests.** `one_rotten_record_spoils_every_later_list`, and two `rotten_row_…`.

**Cost, and what remains.** Making a list reads the records twice. The kiosk's own page does not show the damage. A record that is damaged in both copies before any list has brought it must be entered at the agency.
