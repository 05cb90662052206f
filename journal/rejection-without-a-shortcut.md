# Why a cheated phone showed its rejection after 77 s

## The problem
In [one run at full size](sales-after-agreement.md#why-the-last-were-last), a tenth of the cheated phones showed their rejection between 74 and 77 s, though the last had flagged the cheat at 33 s. The last five were 32 to 39 links away.

## What was measured
**The cluster did not come again, so its cause is inferred and not shown.**

| Run | The last flag | The last rejection |
|---|---|---|
| 5875254e at full size, seed 410771 | 32 s | 46 s |
| The same with [deferred leaves](finality-on-the-phones.md) and other work on the merge | 37 s | 50 s, and one phone 28 links away at **89 s** |
| Four runs at 0.15 with 730 wallets, on two maps | 23 to 33 s | 29 to 44 s |

The last phones were nearly all in the line of 30. Such a phone holds only a confirmation, so after the name it needs one round trip, which takes 9 s there.

A temporary build logged each wallet's queries, and had one wallet in 25 send the same urgent check when the first name came. All were answered, after 2 to 14 s. On one link the far node took 0.2 to 2.2 s of that.
The cores were full, so the rest is not explained. In those runs at most one wallet lost its shortcut.

## What the code showed
A wallet dropped the urgent check unless it had a shortcut. Its watch then went along the route, and waited at the far node for the bridge's ration.

Behind a bridge a shortcut is kept only if it is as short as the route's own way to the far node. So one detour takes it from all who are further out, and the farthest are most exposed.
Three timers of 60 s can end that: a demotion, the announcement of a shorter route, and the avoidance of a node. Any that began at 15 s would give the cluster at 75 s.

## Options
| Option | Verdict |
|---|---|
| **Send the check by whichever way leads to a certified node** | **Built, and reverted** since it came too late for the round's checks. It removes a condition. The far node answers a check itself if it knows that the payer has cheated. |
| Make that check urgent on the route too | Not built. It needs a new kind of request, or every repeated check would pass the ration. Without it the check still waits if 256 watches fill a relay's window. |
| The node sends its verdict on a rejected income unasked | Not built. It would save the round trip, so about 9 s in the line. Today's report only lists the payment, and the wallet then asks. |

With that change the rejection took under 2 s on virtual time with no shortcut, and its test failed without it. No gain was measured on real processes, and the phone at 89 s was not traced.
