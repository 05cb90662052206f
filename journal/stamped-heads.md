# A crowd's head queries end at the nearest certified node

After a power cut, 6,667 phones on 16 cores never all became able to pay: 3,983 still waited after 300 s. This entry says why, and what was changed.
Figures are measured unless they are marked as calculated.

## The benchmark hid it
`bench/catchment.py` counted the first time that a phone could sign. It now reads each phone's log for the last time, and waits until none has changed for 20 s.
It also kept a connection that had got 401, killed phones without dropping their unsynced writes, and paid bare addresses, which shoppers do not.
A preloaded library now marks each file's length at each sync, and the power cut truncates to that.

## Why thousands went back to waiting
Phones start in random order, so for most of a minute the mesh is in pieces. A phone in a piece hears its neighbours and perhaps a kiosk, and may sign.
The pieces join within a few seconds of each other, as in any percolation. Each phone then learns that the ledger is in reach, and must wait for its answer, since it may be on an old disk.
That wait is right. What was wrong was its price: every phone's query and report crossed the trunk, about 25 relays each way, at the moment when processors were scarcest.

## The options
| | Bytes on a trunk of 2,400 phones (calculated) | When a later block stops her |
|---|---|---|
| The gateway answers each (before) | 2,400 × 255 B outward, and about as much inward | After three trips of the route: the closing, her new query and its report |
| A stamp lists every unanchored head, and the kiosk polls (the prototype) | Constant in phones | At the next poll that the ledger answers: up to 6 s, where it was 2 |
| **A stamp covers the askers, and notices revoke it** | 2,400 × 7 B inward | After one trip |

The prototype needed a second mechanism in any case, since over 256 unanchored heads anywhere stopped every kiosk, and cheats can make those. That fallback was to name the askers.
With names of six bytes it is cheap enough to be the only mechanism. It also tells each node on the way whom to watch, so a later block is pushed down and nobody polls.
The trunk's load still grows with the phones behind it, but 17 KB is under a second of it.

Other choices:
- **A notice is unsigned, and revokes the answer at once.** I first meant the kiosk to ask the ledger again and pass on the signed head. That takes three trips of the tree, and a second at each level. Sending her to the route needs no trust, so a false notice costs one routed query.
- **The ledger lists outdated askers, and not their heads.** A head is ten times the size of a name, so any node could have filled the uplink by naming old sequence numbers.
- **Only a crowd takes the shortcut.** A kiosk needs a stamp and its checkpoint's root, which can take 10 s. The route answers a lone phone sooner, with hedges and floods against liars. So that path is rationed, and not removed.
- **She waits during the detour even with no heartbeat.** A healed road brings the route at once, and a heartbeat up to 25 s later. The gateway's answer used to come within the 3 s that she pauses for a new route.
- **The kiosk waits for the stamp's root.** The root in an answer tells an old disk how much had been settled.

One thing differs for a phone in a crowd. The full nodes that check its answer are those on its shortcut and above its kiosk, and no longer those on its route. Mostly they are the same nodes.

## A village that is starting up
Each piece of the mesh acted as if it were cut off, and sent lists of errands and advertisements. A fixed quiet time after every start broke eight tests of lone restarts in the prototype.
So a device says on a new link how lately it has started. Once it knows of three different moments, or a neighbour says that it does, it holds those messages until no such link has come for 30 s.

My first version held only a wallet's own errand, and passed on those of others. That halved the bytes and raised the messages from 16 to 21 a phone, since each late entry changed every list again.
Lost chains are still passed on, because their owners count the time for answers. An owner's own count does not run while she holds her errand back.

## Each change by itself
The question for separate machines: which of these changes brings a catchment through a power cut at 417 phones a core, and what is the next limit? The shared machine was too busy to say.
