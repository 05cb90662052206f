# A cut-off full node contradicted a standing that it held

**Found by** an independent test of the core. After a walker's visit, the node called a closed account `good`, and a cleared victim who had never forked `conflict`.

**The causes.** It looked for a flag only if it held the account's blocks. And it took a standing's head that it merely lacked for another branch.

**The fix.** `Flags::standing_of` falls back on the standing, and reports a conflict only if the ledger has seen a fork or this node holds a rival of that head.
Provisional money that does not descend from the head is still risky, since it may replay an old state. The fix costs nothing.

**The test** is `a_cut_off_full_node_tells_the_standing…` in `device/tests/light/standings.rs`, beside the two cases in `core_cases.py`.
