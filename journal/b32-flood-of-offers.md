# A flood of offers made a test fail

**How it showed.** `hoard_one_key_leaves_a_stall_room_for_honest_payments` failed in half to all of its runs. The stall hung up on a link whose queue was full.

**Cause.** A light wallet offered a neighbour every payment to her that was new or judged afresh, with no cap: up to 36,000 offers at a time. Only the greeting stopped at 256.

**Fix.** Both stop at 256. Taking the first 256 by id would let a payer with a low address crowd out every other, and a payment whose proof of funds is never offered stays `waiting`.
So the payers take turns, each from its latest send, whose proof serves for those before it.

**Test.** `device/tests/light/offers.rs`: 601 payments make 256 offers, and all reach their payee with no route.

**Cost.** With over 256 payers at once, the others' proofs wait for the next greeting or for a route. No format has changed.
