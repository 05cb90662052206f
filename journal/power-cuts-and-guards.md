# What a power cut or a second guard lost

An independent record of clients' requests found all of these.

## A torn write made a light stall disown her claim
**How it showed.** Power failed while the light log was syncing a claim. The honest sale was then Risky, and "Received earlier" once it was final.

**Cause.** The receive and its entry in the history are two records. The log was designed so that any prefix is sound, but a receive with no entry is just what a lost disk's receive looks like.

**Fix.** A crash now keeps all of one append or none (`store/src/record_log.rs`). Every record of an append but the last has its CRC inverted, so earlier files read as they did. The wallet log then gives the receive back as the owner's own.

| Option | Why not |
|---|---|
| Let the wallet log decide this one question | It leaves every other pair of records that a tear can part, in every file of this kind. |
| Keep only what comes before a sync mark | The mark is not synced itself, so that would drop records that were acknowledged. |
| A flag in the length | The CRC does not cover the length, so a flipped flag would pass for sound. |

**Tests.** `a_torn_append_leaves_none_of_its_records` tries every cut. `torn_write_makes_a_light_stall_disown_her_claim` is the reported case.

**Cost.** No bytes and no syncs.

## A wallet paid a request beyond its amount
**How it showed.** A wallet read a request for 5.00 and lost power. An order of 50.00 for that request then got 201.

**Cause.** The request's amount was synced only with the first payment towards it.

**Fix.** It is synced before the client is answered. Of the wallet log's other entries that a client's call writes, each has its own sync or is followed by a signed block.

**Tests.** `a_power_cut_does_not_take_the_amount_of_a_request_that_was_read` and `power_cut_lets_a_wallet_pay_beyond_a_request`.

**Cost.** One sync of the wallet log when a request is first read.

## A guard that was read-only for one run forgot the batch
**How it showed.** A stall batched a sale while she used `DATA.guard`, and was restored when `KEY.guard` was writable again. Her balance lacked the sale, and she accepted a second one past her limit.

**Cause.** A start took another guard's batch only if that guard had a later block, and never took its last batched send. A batch signs no block.

**Fix.** Guards with the same block give the union of their batches, and a later guard gives its last batched send too. An earlier guard's batch is still left out, since it may be months old and would begin a false wait.

**Tests.** `a_batch_that_only_a_guard_in_another_folder_names_is_waited_for` and `guard_that_was_read_only_for_one_run_forgets_the_batch`.

## An old disk called a flagged account good
The single standing was cured with [the other answers of an old disk](guard-and-named-winners.md). The list of flagged accounts had the same fault, and was empty. It now gets 503 while look-ups wait, so also for the first seconds after any start.
`old_disk_calls_a_flagged_account_good` asks for both.
