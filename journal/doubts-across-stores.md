# Doubts and verdicts that ended, or never ended, with a change of store

## A kiosk's dispute
A full node never hears that a kiosk's dispute has ended. So a payment that a stand-in or a light wallet [handed on](dispute-lost-with-a-stand-in.md) stayed Risky until it was final.
The owner now stays with the stand-in while a payment waits for a kiosk's backlog. A light wallet that is restarted as a full node during that wait goes on as the stand-in, in its own log.

| Option | Why not |
|---|---|
| The full node goes on asking the kiosk | A second asker, with its own retries, beside the light wallet that does just that. |
| Refuse the change of role | A phone would not start for up to half an hour. |
| Copy the light wallet's log | The original would bring the dispute back at every start. |
| Stay for an unanswered or merely delayed check too | One payment could keep a full node's owner on a light wallet for days. Those are handed on as before. |

So a payment that is still disputed after half an hour stays Risky until it is final. The stand-in also no longer hands the lattice's own doubts back to it, where only finality could end them.
A cut-off kiosk's word still outweighs the dispute of a stand-in's own lattice, as it does for any light wallet.

## Four seeds
They were traced from their logs. New messages have since dealt them afresh, so each has a directed test.

| Seed | Cause | Cure |
|---|---|---|
| 8420074301 | The backlog had come, and its dispute ended later, when an older bundle was given up. | It [ends with its blocks](named-heads.md). |
| 144115196495913960 | A check was delayed for a kiosk's word on a source, and the owner claimed the payment by hand. That doubt was logged, but a claimed payment awaits no source, so her own claim looked like news. The lost link was a coincidence. | The doubt is logged with the basis that it has once claimed. Logging every delayed check would not have helped, and costs a sync. |
| 8420102453 | The disk had no room for `disputes.log`, and the power failed. | An empty file, which takes no room, says so. The next start doubts every provisional payment that it holds. Later payments from the backlog's accounts are not covered. |
| 8420050997 | The stand-in's history had forgotten a loser, which the lattice lacked. | The warnings file keeps such losers. Waiting for the lattice would be for ever if no node has the block. |

## Two seeds that are back in the tests
Neither shows a wrong answer, so both are expected failures.

| Seed | At 3daae852 |
|---|---|
| 5449078041564 | In a line of 29 with a lying relay, a link's queue reaches 67 s, and a restarted wallet has not caught up after 300 s. |
| 91005322 | A cheat visits the ledger just after its restart, and is then on its list of gateways. The ledger awaits its gateways, and signs nothing in 300 s. |
