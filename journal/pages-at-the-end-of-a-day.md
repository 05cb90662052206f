# What the pages said about days and boat files

**Found by** an independent test of the pages.

| How it showed | Fix | Test |
|---|---|---|
| A till that was open over the last midnight of selling gave no warning until the money had moved. | The till, the amount and the payer's confirmation say so as soon as the wallet does. A cash-out gets no warning. | `notice.test.js` |
| A day's statement in Auckland dated every row the day before. | The statement and a round's report give times in the agency's zone, with its offset. | the same |
| A grant that was paid ahead for 1 February read 31 January after the first notice. | A due time that is midnight in UTC, and not in the zone, is a day of UTC. The money still comes at that instant. | `a_due_day_from_before_the_first_notice_stays_in_every_zone` |
| A kiosk's own file, and an answer with only a notice, were called "read before". | The page says whose file it is, and what it has brought. | `boat.test.js` |
| An answer that was read twice erased a record again, and put it in no list. | A file's order is obeyed only if it has a record that is not erased yet. | the same |
| The agency saved a file that no valley could read, and files for three kiosks had one name. | The page warns when no valley's file has been read, and a file's name has its reader. | the same |

An old file still sets its writer's row back, since that writer may be on an old disk. The next file for it is then only larger.
