# Stamps: a word without evidence, leases that filled, and challenges with no budget

All three were **found by** a review of the design, by reading.

## A gateway spoke for the ledger without having asked it
**Cause.** A report took its authority from the node's route when it was written. A head query that had been admitted while the node had no route, or lagged, or had lost its stamp, was then answered in the ledger's name if the route returned first. The owner could sign over her own later block.

**Fix.** A subscription holds a `LedgerWord`, which comes only from a verified response to a challenge that left after the query had come. Without one that is under 45 s old, no node but the ledger says more than "certified".
A gateway takes such a query back and asks the ledger. That replaces the kiosk's special case for becoming a gateway. The two queues of waiting queries now go stale alike, but were not merged.

**Test.** `a_gateway_that_gets_its_route_back_asks_the_ledger_before_it_answers_in_its_name`. A full disk holds the report back.

**Cost.** One more round trip to the ledger for a query that meets such a change.

## Honest retries filled the leases
**Cause.** Each repeat of an asker took a new place for 345 s, so 6,667 phones overflowed 16,384 places in their third round. A refusal then ended the sound lease too.

**Fix.** A repeat renews the lease in place. **Test:** `a_catchment_that_keeps_asking_keeps_its_leases`.

## One neighbour could fill an uplink with challenges
**How it showed.** 1,024 invented askers a second put 7.2 KB/s on the uplink, even from a light wallet.

**Cause.** Each kind of message had to remember to meter itself.

**Fix.** `Message::admission` is one match with no wildcard, which gives each kind its senders and its budget. Challenges come only from full nodes, and a key may name 16,384 askers and then 24 a second.
A challenge beyond that loses its asks but keeps its stamp, or a cheat below an honest kiosk could make that stale. A holder may have 32,768 leases, which is one such budget and a catchment.
For the other kinds the table only records that their handlers have meters. Those were not moved.

**Test.** `one_neighbours_challenges_fill_neither_the_uplink_nor_the_leases`.

**Cost.** A cheat below a kiosk uses up that kiosk's budget at its parent, so the wallets there ask the gateway. Before, it was the whole catchment's.
