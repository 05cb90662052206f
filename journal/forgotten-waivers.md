# A wallet paid a debt that its owner had been shown as waived

An independent record of clients' requests found all of these. In each, a stall had taken cash and waived 30.00, and the payer's wallet later paid it unasked.

## A kiosk that was behind took the waiver back
**How it showed.** A light payer heard of the waiver in town, and walked home to a kiosk that had been cut off before it. No fault was needed.

**Cause.** Each statement replaced the list of waivers. A statement from an older state root is ignored, but the root was stored only if something else in the statement had changed, and a waiver changes nothing else for its payer.

**Fix.** A waiver cannot be undone, so the list only grows, up to 1,024. The root of every statement that is taken is stored too, which protects its other parts.

| Option | Why not |
|---|---|
| Only store the root | A statement is worked out from the whole lattice, which can be ahead of its node's state root. So two nodes with one root can differ. |
| Empty the list under a new ledger key | A walker's leaf could then make the debt due again, and the payee's wallet signs a rejected waiver again in any case. |

**Tests.** `a_kiosk_that_is_behind_does_not_take_a_waiver_back`, and the first case of `regressions/forgotten_waivers.py`.

**Cost.** An honest node no longer corrects a waiver that a certified node has invented. That payer stays in arrears until she starts as a full node, which repays.

## An old disk, or the other role, repaid while it knew that it was behind
**How it showed.** A restored full node paid the debt while it still withheld its balance. So did a full node that was restarted with `--light`. A restored light wallet did not even notice that its disk was old.

**Cause.** Repaying asked only whether the owner may sign. A light wallet's record of a waiver did not count as finality, so the guard knew nothing of it, and a change of role did not carry waivers over.

**Fix.** While the device lacks finality that it may have had, the owner repays and discharges nothing (`Owner::set_lacks_finality`), also when asked to. Claims and orders go on, but no order spends what is due.
A waiver is a guarded record, and a light wallet takes the block log's waivers at its start.

That was not enough for a light wallet. It hears of a waiver without getting any newer root, so a stale kiosk still ended its wait. So does a walker's leaf, which says nothing of waivers.
The guard therefore has the number of waivers, and the root of the node that told of the last. Repayments wait until as many are back, or a certified node with a later root has reported. A full node waits for that root's checkpoint.

The only other thing that a device signs unasked, besides claims, is the agency's repeat of a rejected grant. That depends on its own chain alone.

**Tests.** The rest of `device/tests/waivers.rs` and of `regressions/forgotten_waivers.py`.

**Cost.** A restored payer who is cut off repays a true debt only once she has caught up, and cannot spend that much meanwhile. An overrule of the wait for finality ends this too, except the wait for waivers. Each waiver costs its light payer one sync and one write of the guard.

## The command line called a waived debt repaid
`kestrel history` printed the field `repaid`, which includes what is waived. It now says "you have waived this debt" on the device that did, and "repaid or waived" elsewhere. The case is `command_line_calls_a_waived_debt_repaid`.
