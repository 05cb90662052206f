# Closing an account

## The problem
A stolen key could spend for ever, and the money of a lost key was stranded. The `close` block existed ([formats](purposes-and-close.md)), but nothing made one.

## Where the ledger's own blocks live before they count
The options were weighed by reading. Only the last was built.

| Option | Why not |
|---|---|
| Insert the `close` in the lattice, and let the ordinary policy anchor it | It has no proof until its checkpoint is released. A proposal can lose to another process's, which would leave an unprovable block in an append-only log, where it may beat the owner's real block by its hash. |
| Mix the blocks into an ordinary checkpoint | Their postings would depend on that checkpoint's late credits and liens, so the prediction of sends would need a second version for blocks that are not held. |
| A checkpoint of their own, whose blocks enter the lattice at release | Chosen. It costs one more checkpoint in a second in which a closed account is paid. |

One posting is not trivial. A forwarding send has minute 0, so a closing that a new ledger key repeats has the same id, and the heir's claim of it may be anchored
already. The send then carries a late credit. Later forwarding sends keep their ids only if the same payments are batched together again.

## How the order travels
The agency's node keeps the order and offers it on each new link, so nothing depends on an acknowledgement. The ledger also keeps it as a note, for the case
in which the quota holds it up and the agency's node is gone. A note is checked again when it is read: one `close` that nodes refuse would stop all finality.

The quota is a note for each of the day's closings. Counting them from the chain would survive a restore, but checkpoints carry no time. So a restore from a backup
can renew the quota once, and only the ledger's operator can cause that.

## What a closed key loses
A `closed` standing first had only the ledger's signature. Once links ended on it, a thief of the ledger's key could have cut every gateway off, and with them the
news of a new ledger key. So the standing carries the agency's order, which adds about 100 bytes.

A kiosk's vouchers were the hard part, because they have no date. An honest resident of a cut-off valley looks just like a thief's sham.

| Option | Why not |
|---|---|
| Refuse every `open` of a closed kiosk that is not anchored | Nodes that had taken one would hold different blocks for good, and that valley's payments would never be final. |
| Refuse the links of such accounts | A light wallet cannot tell when an account was anchored, and the honest ones could not even hand in their payments. |
| Admit their blocks, and give them none of the agency's money | Chosen. Whether an `open` was anchored after the `close` follows from the checkpoints, so all full nodes agree on it. |

So a thief can still make keys that use links and disk, until each is closed. Ending that needs a date in each voucher.

## Tests that changed
These were expected failures, for want of a way to close an account. Each now closes it, and must pass.
- `a_stolen_key_can_be_stopped…`, which has moved to `crates/device/tests/closing.rs`.
- `two_keys_cannot_grow_the_history…`.
- `phones_with_different_dead_branches_end_with_one_digest`, which compares only digests, since the dead branches may still differ.

In the test of a thief of the ledger's key who signs standings, he now calls his victim a cheat, as he can no longer call her closed.

The deterministic simulation used to refuse any repayment of another account's send. It now allows an heir's, of an anchored send, up to what she has inherited.
It also lets a light heir of a short send stay flagged, since no client there taps to pay.
It does not expect a closing if faults have destroyed the `open` of the account or of its heir.
It closes only cheats and accomplices, so the closing of an honest host's key is tested only in `crates/device/tests` and `regressions/closing.py`.

## A delayed check that was called failed

At a38102ed, seeds 1712 and 10627 failed with "has failed its check on no certified node's word". Closings were suspected at first.
When an owner changed store, a check that was only delayed or unanswered was saved as failed, though no node had said anything against the payment.
It is now saved as unanswered, which also keeps the payment from being accepted or claimed until it is final. No check of the simulation changed.
Both seeds had already stopped failing after other changes, so the cause was read from their traces and the code. `a_delayed_check_is_not_called_failed…` guards the fix.

Seed 385 then failed with the same message, for another cause. A payment that waited both in the wallet and on the node failed its check for a source that it no longer rested on.
34c42ab5 had cured that in passing, and its revert brought it back. That one rule is restored.
