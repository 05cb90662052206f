# B5: a ledger's folder from before a restore halted the mesh

**How it showed.** A ledger was restored, and used some numbers again that no living gateway had got. Its old folder, database and log, was then started by mistake.
The gateways saw two checkpoints with one number, and nothing became final until the agency named a new key.

**Cause.** A listening ledger signed nothing, but it told every link its last checkpoint, and served any that was asked for.

**Fix.** Each new link of a ledger that has not yet signed is unchecked at first (`device/src/tip_check.rs`). The ledger keeps what it hears there, and only asks for the gateway's checkpoint
if that may be a rival. An authentic rival stops the ledger with advice, and is recorded, so that later starts stop too. A gateway that has the ledger's last checkpoint opens all links.
One that is behind is served only 6 s after the first link, by when every gateway in reach has linked.

**What no rule can cure.** Take two runs, in each of which the only gateway in reach is behind the ledger, and the others are silent.
1. The folder is old, and the silent gateways have the restored ledger's checkpoints.
2. The ledger has merely crashed, and the silent gateways have drowned.

The folder and that gateway have the same bytes in both. In the second the ledger must let the gateway catch up, or no wallet behind it could get a lost chain back. So it does in the first too.
The same goes for a gateway whose only newer checkpoints are two or more beyond the ledger's last, or that has only a state root. Those name no checkpoint of the ledger's, and are also what it would hold if the ledger had merely lost its last checkpoints.

**Tests.** `a_whole_folder_from_before_a_restore_raises_no_alarm` on real processes, and `device/tests/light/tip_check.rs`, where the case with no cure is expected to fail.
`the_agency_names_a_new_key…` raised its alarm by starting a ledger beside the other side's gateway, which now stops the ledger. It first overrules the ledger's wait, and asserts all that it did.

**Cost.** After a start, links wait for one message from a gateway that has the last checkpoint. If none has, they wait until 6 s after the first link, so signing resumes up to 5 s later than before.
No message has changed.

## What was tried against the fix
**A listening ledger refused every circuit** until some gateway had shown its last checkpoint, which a light wallet cannot do. With only such gateways it could not get lost checkpoints back from
a full node behind them, and so waited for ever. A circuit is now checked as a link is. Its far end is never listed as a gateway, and cannot restart it.
The tests are `a_listening_ledger_and_a_full_node…` and `the_far_end_of_an_unchecked_circuit…`.

A new ledger key that restarts an unchecked link, with a flooded query on its way, did no harm (`a_wiped_wallet_s_flooded_query…`).

**A rival that a gateway held and did not count yet was not found,** as a review of the fix showed. The ledger asked only a gateway whose last counted checkpoint was not its own, and gateways served only those that count.
It now asks every gateway that is behind it for the checkpoint after its own last. A node that does not count that one answers with the last that it holds up to it, and the ledger compares both that checkpoint and the
one before it, which it names by hash. `an_old_folder_stops_at_a_rival_that…` failed before. The cost is one round trip and one whole checkpoint from each gateway that is behind, until one is found that is not. No message's bytes have changed.
