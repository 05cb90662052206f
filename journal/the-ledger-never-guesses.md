# The ledger never guesses

Five wrong answers had one cause: the ledger acted on what was likely, and not on what it had been shown.

## The cheat's hour
**Problem.** Any account in arrears for a lost send had its waiting sends forced after an hour. An honest owner with an old disk has the same blocks, and her money may be days away, so her purchase was rejected for good.
[Three exceptions](repaid-victim-forced.md) had each left another case, the last an heir who confirms a purchase.

| Option | Result |
|---|---|
| A fourth exception, for the heir | Leaves the owner with an old disk, who cannot be told from a cheat. |
| The hour for any undecided fork | Would give it to an honest owner whose rivals are only receives, who never had it. No payee waits for that fork. |
| The hour for the whole account while a double spend is undecided | After the grace, all that waits is forced at once. With a fork 30 sends deep, that takes honest sends beyond the fork too. |
| **The hour only up to the last undecided fork,** and for a second receive or a closing | Chosen. It is the least that gives a victim her final verdict. |

**Cost.** A cheat whose fork is decided can hold up his later payees until somebody acts. So the console lists overdue payers, and one order takes a whole account.
An order used to force one send a checkpoint, so 200 sends would have taken 200 s. An order for an account now has the same ten intervals of grace as the hour, and then forces the rest together.

**What remains.** An honest owner's send that waits *before* her own undecided fork is still forced after an hour, since that alone can end her other payee's wait.

**Tests that were replaced.** `a_cheat_who_is_exposed_after_his_hour_still_has_the_grace` demanded the hour for a decided fork. It has two successors with the same blocks: one exposes the cheat by a second receive,
and the other shows that the order ends the wait, with the grace. `huge_overdrafts_spare_a_cheat_his_hour` now demands the warning, and that one order ends the wait.
The simulation's check no longer follows the product's exceptions. It works out the last undecided fork from the blocks, and has a planted bug, `arrears-give-the-hour`.

## A lost roster
**Problem.** [New notaries took over from a lagging gateway](notaries-filled-by-a-gateway.md#what-remains), since nothing in reach named the old ones.

**Fix.** The ledger gives each gateway the roster in force, and a gateway returns it with its answer. Until the first roster has taken over, the ledger waits for a quorum of each such roster.
If they know the ledger, the existing join of configurations does the rest, so no operator is needed. `--forget-earlier` had left no trace in the file, and so looked just like a lost file. It now records a serial number.

**What remains.** A gateway's disk from before the roster cannot help. The two older cases delete the gateways' copy, so that they still reach the refusal in `replace-ledger`.

## A second process that denied a payment
It reads the shared database once a second, so it lacks what the first has just made final. A pause of the process shows that at will, and no change of notaries is needed.
Answering 503 only while it knows that it is behind would not do, since a process that has just woken does not know. So before a denial it asks a quorum of notaries, as it does for the end of a chain.
A 404 from a ledger now takes up to an interval, and ends at once if the payment arrives.

## A backup of a replaced key
A running ledger read such a backup's entries under its own key, and called them corrupt. It now compares the database's key whenever the tip has changed.
`restore` refuses the backup if the folder's database or block log knows the later key. In an empty place nothing can know, and the start is refused with the remedy, as before.

## The database's settings
The driver parses neither `verify-full` nor `sslrootcert`, and reads no environment, so those two settings are taken out of the URL first. `require` goes on checking the certificate, which is stricter than PostgreSQL's own client, as documented before.
`fsync` can change while the server runs, so each commit asks for it, at one more round trip.

## A closed pipe
`println!` panics when its reader has gone, and a release build aborts on that. The case passed only because a debug build unwinds.
Restoring the default for SIGPIPE would let a closed log pipe kill a node, so the print macros are now those of `anstream`, which ignore that error. Every build now aborts on a panic, so the cases on real processes see what a release does.
