# B18: the guide's commands ran ahead of its nodes

**How it showed.** A tester gave the commands of the operator's guide to a shell unchanged. In four runs of five `kestrel enrol` said that no node had run in the kiosk's folder, and all that needed the phone failed after it (P69).

**Cause.** The guide starts nodes in the background and went straight on. Its test waited for each node and retried `kestrel grants`, which the guide did not say to do.

**Fix.** Those waits are now lines of the guide, and the test has none of its own between the commands.

**Test.** `the_operators_guide_works_as_it_is_written` in `crates/kestrel/tests/agency.rs`.

**Cost.** Four `until` loops in the guide. If a node fails to start, its loop has to be ended by hand.
