# B5: a light gateway did not answer for the checkpoints that it had relayed

**How it showed.** A full phone reached the ledger only over a circuit, through a light wallet with an uplink. Asked by a ledger on a snapshot, the wallet named a lower number than the phone
had counted, so the ledger would have signed that number again.

**Cause.** A light wallet holds no checkpoint, and its state root can be ten minutes old. The ledger does not wait for the far end of a circuit, which may never reach it again.

**Fix.** The invariant: some gateway answers for every checkpoint that has left the ledger. The ledger keeps each message for a circuit until the first relay has durably recorded the number
of its last checkpoint (`Record` and `Recorded`). The relay's answer to a listening ledger includes that number.

**Test.** `a_light_gateway_answers_for_every_checkpoint…` in `device/tests/light/gateways.rs`.

**Cost.** Only where a light wallet links to the ledger and relays a circuit: one round trip and one sync before the first message after each checkpoint. There are two new messages, and a small file.
If the far end never got the recorded checkpoint, a ledger on a snapshot waits for a number that nobody holds, until the operator acts.

**What was tried against the fix.** It held when the gateway's record was damaged, and when a new ledger key restarted the link (two more tests in that file). A damaged record is a lost disk, though: the gateway forgets the number.
