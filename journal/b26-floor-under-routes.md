# B26: lies about routes kept finality away, and switched off checks

## How it showed
One key kept every wallet beyond it from having a route (`seesaw`), and two made seven relays wait for longer than the wallet did (`dawdle`). Those wallets heard of no finality,
and a stall with no route accepted money that was already spent. `seesaw`, `elbow` and `turnstile` also stopped every circuit of a full node. An honest path to the ledger existed throughout.

## Cause
Routes were the only way to ask, and the only evidence that anybody could be asked. Five audits each got past the last one's patches to them.

## Fix
Routes are patched no more. [A floor](../docs/light-wallets.md#the-floor-under-routes) under them reads no route: distances, which a liar can lower and never hide, and flooded queries.

**Invariant.** While an honest path of at most 64 links joins a light wallet to the ledger, the wallet knows that one may exist, and its query is answered. How long that takes depends on how many
enrolled keys are flooding, and on no route. No time-out ends a check, or the look-up of a payee, until a flooded query has had 45 s.

| Option | Why not |
|---|---|
| Offers of blocks | They push payments out, and bring no finality back. With no routes, 240 of 240 payments reached the ledger, and none became final on a wallet in an hour. |
| "A state root came lately" as evidence of reach | An idle ledger sends none for hours, and anybody can save roots and drip them. |
| Flooding after 30 s, and a check after 1.5 s | A prototype did. `road` then did not settle, and the median wallet's radio went from 0.9 to 16.1 MB. Slowness is normal on a long road. |

**Full nodes.** One that has made no progress for two minutes floods a query with its owner's blocks, and [asks whoever answers for a carried bundle](../docs/carried-bundles.md#a-starved-node). The prototype let every
advertisement cross 64 wallets wherever the ledger was in reach, and `road` did not settle. Now only a starved node's request goes far, and nobody but its packer acts on it. The flooded query is what marks it, so no advertisement changed its format.

**Two phones with one key.** A gateway refused any circuit from a key to which it had a link, so the far phone never caught up. It now takes a probe, which a node opens only after 90 s with no progress.

What went wrong on the way:
- Counting an idle wallet's quiet as silence made a road with answers after 25 s flood its checks. Silence now runs only while a query waits.
- A budget that only relays enforce would look like silence to the asker, so a thousand one-cent payments would get the next one past its check. The asker stops at half of it, and the check waits.
- A flood has many ways back, so the ledger's answer to a head query can get round a kiosk that knows better. Every certified node answers too, relays keep the latest head beside the
  best node's answer, and the ledger's counts only after 6 s.
- After a loss, a distance counts to infinity for 7 s or more. A wallet that has lately had any route waits a minute before it floods, so an honest loss floods nothing.
- Silence alone is not enough, since congestion silences every route at once. See the second run below. Askers now back off by how many others they hear.

## Tests
- `seventh_audit.rs`, unchanged: its six expected failures now pass. So do `such_a_relay_is_passed_over…` and `second_phone_of_one_key…`.
  The other tests in `circuits.rs` now drop flooded queries, so that they still test probes.
- `device/tests/light/floor.rs` has finality, checks, payees and restoring with no routes, with random ones, and with every routed query dropped. `floor_attacks.rs` attacks the floor itself.
- The deterministic simulation's liars lie about distances, and drop, replay, alter and make up flooded queries or their answers. The fuzz target is `floor`.
- `reports.rs` forges the floor's answers too, and `retries.rs` withholds flooded requests for pages too. So does `earlier_finality.rs`. Otherwise the true answer would get by their meddlers.
  Two tests in `advice.rs` keep their limits of 60 s for a relay that claims only a route, and a new one has the 110 s for one that claims a distance too.

## Cost
- Protocol version 3, with three more messages. No file changed its format.
- One key can make each link carry 0.8 MB at once and then 2.2 MB a day (measured: 0.93 MB in the first half hour, and 2.17 MB a day). With 3.6 links a wallet that is up to 8 MB a day, against the prototype's 90.
  A flapping distance adds 9 KB an hour on a link, in under 2,000 messages.
- A false distance holds up each wallet's first check in a cut-off village for 60 s, or up to 110 s with a false route too. Later ones take 5 s, as before. It also holds up signing for two minutes after a start, as a false route does.
- With every routed query dropped, in a valley of twelve wallets a check takes 15 to 65 s, finality up to three minutes and restoring six. The budget then allows a stall some 30 checks at once, and one in three minutes after that (by calculation).
- With no circuit, a full node's payment is final after 131 s or more. A key that poses as a starved node can add about 1 MB a day to each link, in advertisements, manifests and states (by calculation).

## `road`
`kestrel sim road --seed 12788`, once each, on 32 cores that others were using too. Neither run says what a quiet machine would.

| Build | Load | Promises | Saved, of 8,467 | Median wallet's radio | To final: median, p99 |
|---|---|---|---|---|---|
| 362af27 | 100 to 200 | It did not settle in 120 s. The rest held. | 8,213 | 1.1 MB | 108 s, 218 s |
| With the floor but no back-off, and with the wait for a payee of B19 | 230 to 1,480 | It did not settle, and 357 balances were not those of the unsettled record. The rest held. | 2,536 | 16.7 MB | 266 s, 386 s |

In the second run the median wallet received 5.0 MB of floods and 1.8 MB of routed queries. Most missed payments were refused while the payee was being looked up: a third of those made in the first
12 s, before anything could be flooded, had no answer within the 10 s for which the driver repeats an order.

Three changes followed: the back-off, a minute's wait after any route, and no flood for a look-up that has been given up. **`road` has not been run with them.** On virtual time, when every route of
120 trading wallets falls silent for four minutes, each receives 0.52 MB of floods, against 2.4 MB with no back-off. With 200 wallets it was 0.45 MB.

## What remains
- It is a floor for few: see [the threat model](../docs/threat-model.md#what-remains). Eight keys that flood beside each of seven relays added under 2 s. More were tried only on the prototype, where 64 held a check for 16 s.
- A full node that has never caught up has no floor (`a_new_full_node_catches_up…`). Its owner has one, through [a stand-in](b28-far-behind.md).
- A flooded head query gets one answer, and is not closed if a later block of the asker's then reaches the ledger. Only a routed one tells her of that.
- Flooded messages of over 8 KB use the bulk lane, which a flood of routed queries can starve on a real radio.
