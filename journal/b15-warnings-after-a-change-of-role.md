# B15: a change of role made a known cheat's payment "Hand it over"

## How it showed
A tester found it on real processes, with no fault (P44, P50). A light stall held the proof of a payer's fork, and withheld that payer's payment as risky. It was started without `--light`,
beside a node that had not heard of the fork. The payment at once became clean, accepted and claimed. That was new with [the import of the light log's proofs](b15-change-of-role.md#the-balance-was-then-withheld-for-good).

Reading the code suggested the variants: a failed check, an outdated proof, a cheat's later payment, a light wallet after a full node, and both changes between a lattice and a stand-in.

## Cause
Each store advised by what it held itself. A lattice cannot hold a cheat's proof that does not chain back, and has no place for a certified node's word.

## Fix
**Invariant.** A change of role or of store never makes the advice on a payment less wary than what the other store knew.

A full node's view of its owner's account now has `Warnings`: cheats, failed checks and outdated proofs. It takes them from the light log at each start, and from a stand-in on going back.
The search for a payment's origin counts those cheats too. A failed check stands until the payment is final. An outdated proof stands until the lattice has the newer checkpoint, and so sees a replay itself.
A light wallet takes the block log's cheats with their proofs, and a new stand-in takes the inherited ones. A stand-in's log is deleted, so its warnings go to `warnings-ADDRESS.log` first.

Importing the cheats' proofs into the lattice would cover only those that chain back, and no check.

## Test
`device/tests/light/warnings.rs`, across power cuts. The cheat whom only a stand-in knows is planted in its log. The deterministic simulation does not check the invariant.

## Cost
- One more file, which earlier builds ignore. The protocol and the folder's version are unchanged.
- An honest payment whose check had failed for the moment stays risky until it is final. The owner can claim it anyway.
- A node with any warning traces each payment to its owner. One with no room for the file stays with its stand-in.
- The warnings are for the owner alone. `accounts/ADDRESS` and the node's answers to others still say only what its blocks prove.
- A stand-in takes no inherited check, since it starts only within reach of a certified node, and asks that itself.

## A stand-in was not told
**How it showed.** A reviewer noticed that `StandIn::resume` did not pass on the known cheats, and a test reproduced it. A node with a stand-in ran as a light wallet, learnt of a cheat, and became a full node again. The stand-in resumed, and accepted the cheat's payment.
A second test showed that no stand-in was told of a failed check, so a certified node that knew less could pass that payment.

**Fix.** A stand-in takes the cheats and the failed checks both when it starts and when it resumes (`StandIn::heed`).

**Tests.** `a_stand_in_that_resumes_knows_the_cheats_of_the_light_log` and `a_failed_check_stays_failed_on_a_stand_in`.

**Cost.** Such a check stands until the payment is final, as it does on the lattice.

## A light wallet was not told of a stand-in's failed checks
**How it showed.** A tester noticed it in the code, and a test reproduced it. A payment that counts stops the change of role, but one that is `waiting` and that only the stand-in holds does not.
Its check had failed there. On the light wallet its source came, a certified node that knew less passed it, and she was told to accept it.

**Fix.** A start as a light wallet saves the stand-in's failed checks with its cheats, and every such start reads both (`Light::heed`).

**Test.** `a_stand_in_s_failed_check_stays_failed_on_a_light_wallet`.

**Cost.** Such a check stands until the payment is final.
