# B26: replayed floods crowded out a check

**How it showed.** A tester silenced a stall's routes, and played back the flooded queries of 600 people beside her. Her flooded check timed out behind them, and she was told to accept spent money.
Replayed head queries also made a wallet that had just started back off for up to ten minutes. A review suspected that a stall's own old checks could spend her budget at the relays, and they could.

**Cause.** A flooded query did not say when it was made, so a replay took its asker's turn and budget. Checks also shared a queue with head queries, which come in hundreds after a power cut.

**Fix.** The asker signs the minute too. A query that is over five minutes from a device's calendar is stale there. Each purpose has its own queue, and an asker's numbers follow its calendar.

**Invariant.** A stale query never delays a fresh one, spends its budget, takes its room or makes an asker back off.

| Option | Why not |
|---|---|
| Turns by incoming link | A relay cannot tell the replayer's link from an honest one that brings a village. Each relay that he is beside would halve the stall's share, and the answers would still queue at the gateway. |
| Dropping stale queries, or sending them last | A wrong calendar would then cost a wallet its floor, or let one key starve it. |
| A nonce from the certified node | It would have to be flooded all the time. |

**Tests.** `replayed_floods_do_not_crowd_out_a_check`, the two `nor_do_…` after it, and `old_floods_do_not_hold_up_a_start`, in `device/tests/light/floor_attacks.rs`.

**Cost.**
- A flooded query is about 8 bytes longer. No message was added.
- A link has eight queues of 2 KB a second, where it had three. One key can make it carry 1.6 MB at once, where it was 0.8, by calculation. The daily rate is the same.
- A wallet with a wrong calendar does not back off, and is not counted by those who do. It, and the wallets behind it, are as open to replays as before.

## What remains
**Hundreds of fresh floods** still crowd out a check (`hundreds_of_fresh_floods…`), whether their askers are here or somebody brings them within five minutes. The stall cannot tell these runs apart:
1. Her village is cut off. A neighbour claims a distance, and passes nothing on. Her check must end within 60 s, or one key could stop all trade.
2. Her neighbour is honest, and a relay further on has over a minute of authentic, fresh checks ahead of hers.

She hears nothing in either. If honest relays said that they were busy, the liar would say so too.

**Many fresh head queries** still hold up a start (`hearsay_holds_up_a_start…`). They are what a whole village sends after a power cut. If all of those went at once, the last answers would come after the two minutes,
so she can only wait longer or risk a fork on an old disk. She waits.
