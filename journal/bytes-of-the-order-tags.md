# What the order tags cost a merge

## The problem
[Tags of 64 bits](order-tags-after-a-retry.md) cured two orders that became one payment. At full size with 3,000 phones, the two nodes then agreed in 581 s and not 509, and the valley was final in 1,056 s and not 862.
Those were single runs on different seeds. The aims are 450 s and about 830 s.

## The fixes' cost by itself
`halves` at a fifth, seed 4411, with side a anchored. Each version forged its own folders from the one trace. A temporary build printed each part's size.

| KB | a, 7fb22dc0 | a, 5875254e | b, 7fb22dc0 | b, 5875254e |
|---|---|---|---|---|
| Tags and their positions | 117 | 385 | 118 | 387 |
| Minutes, and the order of claims | 436 | 436 | 157 | 210 |
| All else | 829 | 829 | 896 | 896 |
| **The bundle** | 1,382 | **1,650** | 1,171 | **1,493** |

So the width of a tag is nearly all of the cost. Tagging for the whole first minute adds 0.1% more tags. The further send with an exact minute costs 53 KB, and only in the valley that dates by the day.

| `merge_phones.py --scale 0.2 --phones 0`, two cores of a busy machine | Agreed | Final | Single checkpoints |
|---|---|---|---|
| 7fb22dc0 | 98.6 s | 183.3 s | 169.7 s |
| 5875254e, beside that run | 113.2 s | 210.0 s | 176.9 s |
| 5875254e again | 109.1 s | 202.4 s | 163.7 s |
| With this entry's change and [the others](uplink-and-the-last-byte.md), beside that run | 108.0 s | 196.3 s | 140.8 s |

## Why the values cannot be compressed
Two disks that know nothing of each other must sign different blocks for two orders that agree in head, payee, amount and minute. If they may fail once in 2^64, the blocks have 64 bits of entropy given all that.
A reader needs those bits to compute the hash. So the only ways are to tag fewer sends, or to fail more often. At full size a side has 227,000 tags, or 1.82 MB: 99 s of the bridge and 197 s of the uplink.

| Option | Would save, calculated | Why not |
|---|---|---|
| 32 bits | 50 s to agree, 99 s to final | It fails more often. |
| 64 bits only in the minute of the start, or with a calendar in doubt, and else 16 | 74 s, 148 s | It is as strong after any restore of one phone. But two live phones with one key, each making its first payment, would again meet once in 65,536. |
| The tag covers the exact minute, and the tagged send is dated by the day | 0 s, 29 s | Two orders are told apart just as well. But the offer of the day is lost with a disk, so a true retry in the same minute would fork its payer. |
| The send after the tagged one is dated by the day | 0 s, 29 s | Two live phones, or a calendar that repeats its minutes unnoticed, could then sign the same block on one day. |
| A stall that offers the day numbers its requests, and that number is the tag | 0 s, about 190 s | A number is unique for certain, so it needs two bits or so. But it changes the request and its name, and two orders for one request would be one block. It is the most promising, and was not built. |
| **Predict the positions** | Measured below | **Chosen.** It changes no block. |

## The positions
A position was a gap between entries. Each send now has a flag, with the share of tags that are left as its first guess (`sync/src/bundle/tags.rs`).
The guess is refined by the segment's earlier tags, the pause before the send, the number of later sends, and which of the neighbouring sends are dated by the day. Those follow from the wallet's rule for tags, and not from any economy.

| Full size, seed 4411 | Bits a position | Bundle | Gain, calculated |
|---|---|---|---|
| Side a, all exact | 5.0, then 2.7 | 8,673,055, then 8,607,106 bytes | 3.6 s of the bridge |
| Side b, by the day | 5.0, then 0.6 | 7,964,132, then 7,837,965 bytes | 13.7 s of the uplink |

Only bundles of version 5 change, and no release has stored one. The test is `the_position_of_a_tag_is_nearly_free_if_the_dates_show_the_start`.

## Other economies
`merge.py --agree-only` on `unlike.py`'s economies at a tenth, seed 7719. The three versions ran side by side on four cores, twice, with other losses. Every dump passed the rule. The bytes are the second run's.

| | 7fb22dc0, s | 5875254e, s | Now, s | KB, in that order |
|---|---|---|---|---|
| forks | 22.4, 21.5 | 26.0, 25.2 | 26.0, 25.0 | 355, 403, 397 |
| five | 23.4, 23.4 | 24.1, 24.0 | 24.1, 23.8 | 296, 376, 363 |
| noise | 21.4, 19.7 | 23.9, 23.3 | 24.2, 23.3 | 313, 358, 354 |
| seldom | 11.9, 12.6 | 20.1, 18.4 | 20.5, 18.5 | 131, 194, 193 |
| hamlets | 21.6, 20.5 | 31.1, 29.9 | 30.9, 29.3 | 309, 441, 431 |
| market | 11.8, 11.9 | 13.5, 13.0 | 13.8, 13.0 | 164, 180, 176 |
| chain | 6.1, 4.4 | 9.1, 7.7 | 8.0, 7.8 | 42, 110, 110 |
| clique | 4.9, 4.5 | 6.3, 4.7 | 6.3, 4.7 | 46, 48, 48 |

No run is over 0.4 s slower than at 5875254e, and the bytes are up to 3% fewer. **All are still slower than at 7fb22dc0.**
`chain` grew most. We infer that the longer use of tags is the cause there, since all its payments are in one minute.

## What stands in the way
**The floors have moved past both aims.** Side a's bundle needs 468 s of the bridge, so agreement cannot come before 476 s. Side b's needs 848 s of the uplink, so finality cannot come before 888 s, with no sale on it.

| Side b at full size | KB | What might be gained, by estimate |
|---|---|---|
| Payees | 2,106 | Little: see [the coder](coder.md). |
| Amounts | 1,969 | The same |
| Tags | 1,840 | See above. |
| Minutes | 959 | 100, if an exact minute were coded within the day that its neighbours show. Stored bundles would need the old model too. |
| Sources in other slices | 285 | Only with fewer slices, which a phone has no memory for |
| Account tables | 279 | 125, with ranks in place of prefixes. The ledger reads a bundle that was packed for the gateway, and any account that only it holds would shift every rank. |
| Shape, order, proofs and aggregates | 400 | |

## Wrong guesses
- We took the longer use of tags for a large part of the cost. In `halves` it is a thousandth of the tags.
- We hoped for 1% from the link. Headers and loss alone leave 93.5% of it, and the uplink delivers 92.4%. Datagrams of 1,472 bytes would add 0.8%, and [do not fit every path](b24-smaller-datagrams.md).
