# Overruling one of the guard's waits ended too much, or too little

**Found by** an independent test of the core. The cases are in `regressions/guard.py`, and the directed tests in `device/tests/light/guard_waits.rs`.

| Seen | Cause | Fix |
|---|---|---|
| After an overrule of `own_blocks`, a final payment was shown as provisional. | Every overrule also ended an old disk's wait for finality. | Only that of the ledger's wait does, and never for the guard's checkpoint. |
| Each restart undid the overrule of the guard's checkpoint. | The guard's number never went down. | Unless the device waits for it, the guard follows the data folder, also downwards. |
| A wiped light wallet beside a gateway told no balance for minutes after overruling. | Abandoning the block also forgot that a certified node had reported. | That is remembered. |
| A change of role ended the wait (read). | Each role had its own numbers. | The number is compared with the highest in any log of the folder. |
| A new ledger key ended the wait (read). | The old key's numbers were dropped. | A void number stands for the new key's last repeat. A folder that lacks the guard's key waits for that. |
| A stand-in's finality was not guarded (read). | Only the lattice's checkpoint was written. | The stand-in's root is too. |

**Cost.** The owner of a wiped phone in a cut-off village overrules once more, for her balance.
