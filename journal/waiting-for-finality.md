# Waiting for finality while the ledger is in reach

**This is not in the product.** The code is on the branch `wait-for-finality`.

**Problem.** A stall is told "Hand it over" for spent money when its link drops for 12 s, just as its road returns, or while a rival is on its way to another gateway. No check can see those rivals.

**Design.** While the ledger is in reach, or was in the last minute, the advice on a new payment is Wait until it is final, for at most 60 s. Then the checks decide.
The owner keeps those waits, so one piece of code serves full nodes and light wallets. Claims are not delayed.

**How far it got.** Of the 334 device tests that concern advice, 26 failed with it, each where it expects a provisional payment to be accepted.
They were not ported, and the simulations, the browser tests and `bench/travel.py` were not run.

**Still to do.**
- Port those tests. Many share a setup that cuts the ledger off less than a minute before a sale.
- A payment that is claimed during this wait is exempt from a later wait for a backlog, though it has not been accepted yet.
- A restart forgets that the ledger was in reach, and that a check was pending. An entry in the wallet log for each payment in doubt would cure that,
  the [disputes that a restart forgets](doubts-that-expired.md), and the `maybe-claimed` that it forgets. The advice can then be one function of that log and the evidence.
