# B3: a node took itself for a peer

**How it showed.** A tester gave every phone one list of peers, so each dialled its own address too. On an old disk and out of everybody's range, a phone
then told a stale balance, answered 404 for a final payment, and signed over it.

**Cause.** Nothing refused a link whose two ends were one process. The phone took its own answer to a head query for another device's.

**Fix.** A dialler refuses its own TLS certificate, which is new in each run. Another device with the same account key still links.

**Tests.** `a_node_that_dials_its_own_address_gets_no_link` in `link/tests/sockets.rs`, and `node_takes_itself_for_a_peer` in `regressions/surface.py`.

**Cost.** Such a dial is tried again for ever, as one to a peer that refuses is.
