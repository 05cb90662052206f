# B26: lies about routes kept finality away, and switched off checks

## How it showed
One key kept every wallet beyond it from having a route (`seesaw`), and two made seven relays wait for longer than the wallet did (`dawdle`). Those wallets heard of no finality,
and a stall with no route accepted money that was already spent. `seesaw`, `elbow` and `turnstile` also stopped every circuit of a full node. An honest path to the ledger existed throughout.

## Cause
Routes were the only way to ask, and the only evidence that anybody could be asked. Five audits each got past the last one's patches to them.

## Fix
Routes are patched no more. [A floor](../docs/light-wallets.md#the-floor-under-routes) under them reads no route: distances, which a liar can lower and never hide, and flooded queries.

**Invariant.** While an honest path of at most 64 links joins a light wallet to the ledger, the wallet knows that one may exist, and its query is answered. How long that takes depends on how many
enrolled keys are flooding, and on no route. No time-out ends a check, or the look-up of a payee, until a flooded query has had 25 s.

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

**A check's minute.** At first a check was flooded after 60 s of silence, and then had 45 s, so a false distance broke the promise that a check ends within 60 s. The times are now 30 s, up to 5 s of jitter, and 25 s
(`a_check_ends_within_60_s_behind_a_false_distance`). The cost is that a road whose answers take over 30 s floods its checks, and that a flooded answer which takes over 25 s comes too late. `road` has not been run with these times.
The back-off and the wallet's own budget can still make a check longer (`a_check_ends_within_60_s_while_many_others_flood`). To end it unflooded would let a flood get spent money past it.

## Tests
- `seventh_audit.rs`, unchanged: its six expected failures now pass. So do `such_a_relay_is_passed_over…` and `second_phone_of_one_key…`.
  The other tests in `circuits.rs` now drop flooded queries, so that they still test probes.
- `device/tests/light/floor.rs` has finality, checks, payees and restoring with no routes, with random ones, and with every routed query dropped. `floor_attacks.rs` attacks the floor itself.
- The deterministic simulation's liars lie about distances, and drop, replay, alter and make up flooded queries or their answers. The fuzz target is `floor`.
- `reports.rs` forges the floor's answers too, and `retries.rs` withholds flooded requests for pages too. So does `earlier_finality.rs`. Otherwise the true answer would get by their meddlers.
  Two tests in `advice.rs` keep their limits of 60 s for a relay that claims only a route, and a new one has the same minute for one that claims a distance too.

## Cost
- Protocol version 3, with three more messages. No file changed its format.
- One key can make each link carry 0.8 MB at once and then 2.2 MB a day (measured: 0.93 MB in the first half hour, and 2.17 MB a day). With 3.6 links a wallet that is up to 8 MB a day, against the prototype's 90.
  A flapping distance adds 9 KB an hour on a link, in under 2,000 messages.
- A false distance holds up each wallet's first check in a cut-off village for 40 s, or up to 60 s with a false route too. Later ones take 5 s, as before. It also holds up signing for two minutes after a start, as a false route does.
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

Three changes followed: the back-off, a minute's wait after any route, and no flood for a look-up that has been given up. On virtual time, when every route of
120 trading wallets falls silent for four minutes, each receives 0.52 MB of floods, against 2.4 MB with no back-off. With 200 wallets it was 0.45 MB.

### With those changes it still fails, and that is a regression
The same seed, once each. The first two were builds for testing, and ran side by side at a load of 15 to 45. The third was a release build, and had the machine nearly to itself.

| Build | Promises | Saved, of 8,467 | Median wallet's radio | To final: median, p99 |
|---|---|---|---|---|
| 362af27 | All held. It settled in 83 s. | 8,376 | 0.8 MB | 65 s, 152 s |
| db8bbcb, which floods a check after 60 s | It did not settle in 120 s. | 7,876 | 4.1 MB | 92 s, 257 s |
| 16d954f, which floods one after 30 s | It did not settle in 120 s. | 7,797 | 4.2 MB | 79 s, 256 s |

The checker also rejected a few balances of one wallet in each failed run. In the last that was the aid officer, one of whose payments had not reached the ledger, from whose dump the checker takes its bound.

The floor is not the only change between those builds. For each payment a phone received 103 to 115 bytes of floods. Queries rose from 55 to about 90, and other messages
of light wallets from 22 to 66. The causes were [found later](congestion-on-the-road.md), and the floor was not among them. The fixes stay, since without them one key can switch off a stall's checks, and money can be paid to nobody.

### Why look-ups were slow
A model of the road on virtual time had 1,000 phones in 20 villages, links of 20 KB/s and 30 ms with no loss, and 150 orders to strangers in 12 s. It is not in the suite.

| The orders begin | Longest look-up | In the first 6 s, on all links |
|---|---|---|
| 60 s after the links come up, as the gateways go | 3.7 s | 7 MB of queries and reports, of which 0.02 MB ask through every neighbour |
| 10 s after, as the gateways go | 11.6 s, and 10.3 s with no floor | 45 MB and 0.1 MB. With no orders at all it is 45 MB too. |
| 10 s after, and the gateways stay | Over a quarter take more than 10 s. | 8 MB and 0.3 MB |

After a start, and whenever routes come to end at another kind of node, every wallet sends a query and often a head query. A look-up waits behind those on the bridges, so it is
not their cause. Losing the last gateway also costs 190,000 announcements in 9 s while the distances count up, which is little radio but many wake-ups for a machine that runs every phone.
Look-ups have since got [a faster lane, with a budget](congestion-on-the-road.md).

## A second attack
- A flooded head query was not closed, so a restored wallet signed over a block that reached the ledger just after its answer. The node now answers once more, and she then asks afresh.
  That costs one more flooded answer for most such queries, since her own first payment causes it too.
  A review found that she could sign over a second late block, since she was ready while her new query was not yet out, and that she never asked again if the node was a cut-off one. Now a second answer from any kind of node
  makes her compare her chain again and flood at once (`nor_does_she_sign_over_a_second_block…`). That costs her 12 to 120 s for each late block. Only a signed answer with a later block of hers can cause it.
- With 200 others' head queries in the air, which one key can replay, the back-off outlasted an old disk's 120 s, and she signed over her last block. That time no longer counts, so she may wait 10 minutes longer.

## A new full node
A node that had never caught up had no floor, since only a session could make it caught up (`a_new_full_node_catches_up…`). It now counts as starved, and has caught up once it has taken a bundle that it
requested of a gateway, and counts the state root that the gateway named in answer to its query. That answer is now believed, so the query's challenge is secret. The root rules out an old bundle, and the first
part of a long history (`it_says_so_only_once…`). No message changed. The cost is that gateways pack their history for such a node, within the packer's budget. Its owner has [a stand-in](b28-far-behind.md) meanwhile.

## Beyond 64 links
A distance of over 64 is infinite, so a stall beyond that takes herself for cut off if a liar hides her route (`spent_money_is_not_accepted_beyond_64_links…`). A limit of 128 was tried.

| Limit | A row of 70, 120 and 140 wallets accepts spent money | When 120 wallets lose their gateway | A flapping distance, on a link |
|---|---|---|---|
| 64 | yes, yes, yes | 11,857 announcements in 4 s | 9.3 KB an hour |
| 128 | no, no, yes | 25,809 in 7 s | 12.4 KB, which is over its test's limit |

That moves the fault, and doubles what every honest mesh pays at each loss, so it was not kept. No limit can remove it. The stall hears the same in these two runs:
1. She is cut off, and a neighbour claims a distance. Her check must end within 60 s.
2. The distance is true, and the row is so long that no answer can come back in 60 s.

## What remains
- It is a floor for few: see [the threat model](../docs/threat-model.md#what-remains). Eight keys that flood beside each of seven relays added under 2 s. More were tried only on the prototype, where 64 held a check for 16 s.
- Replayed floods took their askers' turns on a link: see [that fix](b26-replayed-floods.md).
- An uncertified full node on the only way was suspected of taking a full node's floor away. An honest one does not (`so_do_they_behind_an_uncertified_full_node`), and a hostile one leaves no honest path.
- Flooded messages of over 8 KB use the bulk lane, which a flood of routed queries can starve on a real radio.
