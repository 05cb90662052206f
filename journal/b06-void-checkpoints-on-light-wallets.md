# B6: light wallets under a ledger key that voids checkpoints

The deterministic simulation had never drawn an equivocation. When it did, it found the first two of these in one such run in four.

| How it showed | Cause | Fix | Test in `device/tests/light/ledger_key.rs` |
|---|---|---|---|
| A payment that had been final was shown as provisional or waiting. | The wallet reopens all that the void checkpoints had settled. It answered again once a certified node had confirmed its owner's chain, which can be long before the repeats reach it. | It says nothing of an earlier payment until that is final again, or a node with a state root of the repeats has reported that it is not. | `a_payment_that_was_final_is_not_shown…` |
| The owner's unsettled block vanished from her wallet until its next start, and an unsaved payment was not delivered. | Signed blocks stayed held when their leaf became void. So the wallet log took hers for delivered, and the next compaction dropped them. | Blocks with no base are dropped at once. Witnessed ones are set aside, and hers are offered again when she has a new leaf. | `an_unsaved_payment_that_rested…` |
| A wiped gateway forked, though a neighbour had proved her later block (seed 8858). | The new key had restarted the link, so the answer was discarded. The neighbour then lost its disk. | An answer from an earlier epoch does not count as one, but its proofs are taken. | `an_answer_that_was_sent_before…` |
| A provisional payment went back to `waiting` and left her balance, and stayed so beside a gateway that had it applied. | She had set its run aside with no base, and yet told the gateway that she held its chain. So the proof left out the blocks before that run. | She names as known only a block that she holds with its chain. | `a_payee_fetches_a_new_proof…` |
| An owner on an old disk forked, though a neighbour had given her later blocks back (seed 24033). | The new key dropped those blocks with their void leaf, and she forgot that they existed. | She goes on knowing of the last, if it had a signature, and waits for it or overrules. | `an_owner_remembers_a_block…` |
| A provisional payment that had been applied was shown as `waiting`. | Its proof rested on a void leaf, and the wallet answered again before it had a new one. | The wallet remembers such payments, across restarts too, and answers 503 for each until it is decided again. | `a_provisional_payment_is_not_shown_as_waiting…` |
| A payment that was final as `lost` was shown as `waiting` (seed 15705). | Its proof went with a void leaf, and a node that had never had the loser did not call it final. The repeats bring back only what was anchored. | A loser is remembered as a provisional payment is. It cannot simply stay `lost`, since the other side's checkpoints may have anchored it. | `a_payment_that_was_final_as_lost…` |
| The history left out such payments to her, and did not say so. A review found this. | The list could not wait for a proof that may never come. | The list names them in `undecided`. The page says how many there are, and `kestrel history` names each on standard error. | `light_history_hides_voided_payment` in `regressions/disks.py` |

Each test fails without its fix.

**Cost.** After such a key, a light wallet answers 503 for its balance and its earlier payments until it has a state root from the last repeat on. It may sign
meanwhile, and shows new payments. It also drops other accounts' unsettled blocks that it only carried, if their leaves are void.

A payment with a void proof gets 503 until its sources reach the wallet or a full node again, which for a forged one, or a loser that nobody else has, is never. So the history only names such a payment to her, and does not wait for it.
It does wait for a send of her own, which the ledger's deadline decides at the latest. Payments that are new since the key are not affected. A light wallet's log has one more kind of record, `VoidedProof`.

**What remains.** The rival checkpoint that the simulation draws anchors nothing, so two sides that conflict are covered only by the directed tests.
