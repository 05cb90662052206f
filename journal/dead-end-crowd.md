# Queries in a dead end passed for an overload

**Found by** seed 1000000015 of the deterministic simulation, in CI at 7bfab5ed.

**How it showed.** In a line of 28 with a lying relay, a wallet's settled balance was still too low 300 s after the last fault.

**Cause.** The relay announced a shortcut that it did not have, so 16 owners' watches waited there with nowhere to go. [Backpressure](backpressure.md) took any such watch for one that a kiosk holds
while it catches up. So the relay's own, unaltered code told of an overload until 230 s, on idle roads. An overloaded wallet leaves its watch on a shortcut for up to 150 s and not 30, which kept the crowd there.
That cost this wallet 107 s. Two hedges round the liar then took 28 s each, and her leaf was five links away when the time ran out.

**Fix.** Watches that have not been passed on count only at a node that is holding them.

**Test.** `a_crowd_in_the_dead_end_of_a_false_shortcut_is_no_overload`.

**Cost.** None is known. No catchment was run with it.

**What remains.** A liar who sends the notice on purpose still keeps a watch on its false shortcut for 150 s, after which the wallet avoids shortcuts for five minutes.
