# A restored full stall accepted a served payment again

**Found by** an independent test of the clients.

**It showed as** "Hand it over" when a customer showed an old code to a full stall that had been restored, though the guard or a gateway had given her receive back. A light wallet said `maybe-claimed`.

**Cause.** On a full node, nothing told a receive of this disk from one that had come back.

**Fix.** The owner knows which sends her wallet log has claimed (`owner/own_claims.rs`). In both roles, any other claimed payment of a customer's is `maybe-claimed`.
The wallet log copies returned blocks before the next one is signed, so it now records the doubt ahead of each such receive.

**Cost.** About 60 bytes of memory for each claim. A full node whose folder was imported, copied or made by `kestrel forge` calls the sales that were already claimed `maybe-claimed`, as a light wallet does.
For that reason the stall in the test of flips in `browser/last-inch.test.js` now claims its payment itself.

**Tests.** `full_stall_accepts_again_what_it_knows_it_has_claimed`, `restored_full_stall_forgets_whose_receive_it_was`, and the last of `browser/unfinished-sales.test.js`.
