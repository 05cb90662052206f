# The simulation checks that only evidence removes a doubt

After every flush, `testing/deterministic-sim/src/check/doubts.rs` notes which provisional payments among an owner's last eight are in doubt. It fails if one is clear at a later flush,
and her device has meanwhile received no message that could bear on a payment, and taken in no block. The doubts outlast her process. A power cut may take only one that her page has not shown.

It found [that a new link ended a doubt](second-link.md). In these seeds the check itself was wrong:

| Seeds | What it did not know |
|---|---|
| 58, 863 | A payment was final in the lattice and provisional in the stand-in, or the other way round, when the owner went over from one to the other. Finality ends every doubt but `maybe-claimed`. |
| 1000000110, 1000000160 | A payment that is dated by the day is `maybe-claimed` only until this run offers that day. The simulation shortens the 24 hours before that to seconds. |

Seeds 271090388 and 144115195385860219 failed it since a bundle's disputes end one flush after it has gone in. The check now lets a dispute end in that flush. A second reader had found our first allowance, of any doubt after any job, too wide.

**Planted bugs.** Seed 1161 catches `restart-forgets-disputes`. `restart-forgets-doubts` was **not caught** by seeds 0 to 2,999, nor by 400 from 1,500,000,000, so only directed tests guard the doubts in the wallet log.

**Its limit.** It takes any bytes but those of routes, notes and news for evidence, without reading them. So it sees a timer, a restart or a lost link end a doubt only in a flush that has had no other message.
