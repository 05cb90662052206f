# The nearest full node serves the wallet

## The problem
Every wallet's watch went to the gateway, up to 40 links away. A payment cost the trunk roads over 5 KB outward, in about seven reports, where the floor is 7 bytes of feed.
So a cold join, a morning of restarts or a healed cut filled the roads, and delay was then taken for a partition.

## Decision
A second instance of the router finds the nearest full node, and a watch follows that *shortcut* ([the manual](../docs/light-wallets.md#shortcuts)). It brings the router's loop freedom, hedges and penalties at no cost in new logic.

**The node never speaks in the ledger's name.** Its word is that of any certified or uncertified node, which the wallet already knew how to weigh. Freshness only decides where news is fetched, so none of the four rules of
[signed freshness](signed-freshness.md) rests on it. A check goes to the gateway by itself, and finality needs a leaf. This deleted the kiosk's right to answer settled watches in the gateway's place.

| Weighed | Why not |
|---|---|
| A fresh kiosk signs as the ledger, and calls each provisional payment `waiting` | Its later reports would overwrite the gateway's verdict, and its statements are stored with that name. |
| Following the circuits' branches backwards | It needs no announcements. But the circuits are down exactly when a road heals, which is when the watches must stay at home. |
| A distance vector, as in the floor | It counts to infinity, loops meanwhile, and would need its own defence against liars. |
| One table of open requests in place of routes, hedges and the floor | It is not needed for these figures, and would have to learn again what 244 tests pin down. It was not built. |
