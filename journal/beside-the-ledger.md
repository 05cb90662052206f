# Three finds beside the cheat's hour, the notaries and closed relays

**Found by** an independent test of those fixes. Its cases are in `regressions/beside_the_ledger.py`.

## Huge overdrafts spared a cheat his hour
**How it showed.** A cheat owed for a lost send, and for three overdrafts of 2^63 − 1 cents. The ledger never forced his waiting send.

**Cause.** An account that [owes only for short sends](repaid-victim-forced.md) has no cheat's hour. `is_only_short` compared two sums, and both had saturated.

**Fix.** A saturated sum excuses nobody. The simulation's check had called that same function, and now adds the debts up by itself, in 128 bits.

**Test.** `huge_overdrafts_spare_a_cheat_his_hour`.

## An empty ledger made new notaries a quorum
**How it showed.** The ledger and the roster's files were lost. The agency appointed new notaries, and started an empty ledger with them. `replace-ledger` then went on from a lagging gateway, and a final payment was gone.

**Cause.** Notaries [counted if they had taken over](strangers-as-a-quorum.md), and an empty ledger that knows no gateway lets them do so at once.

**Fix.** If a side has a checkpoint, notaries that know a ledger and have stored none are refused.

**Cost.** If only a thief or a second ledger has ever signed a checkpoint, the command needs `--ignore-notaries`. The notaries then have nothing to lose.

**What remained.** If the empty ledger meets the lagging gateway, the new notaries get its checkpoints and pass. That has [its own entry](notaries-filled-by-a-gateway.md).

**Test.** `an_empty_ledger_makes_new_notaries_a_quorum`.

## A restarted kiosk behind a closed relay cannot sign
That has [its own entry](restart-behind-a-closed-relay.md).
