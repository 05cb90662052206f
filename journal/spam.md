# Holding back one cheat who floods

## The problem
Any enrolled key could sign blocks without end, and every device took them all. `testing/adversary` has a cheat that sends
as fast as loopback carries, to two phones of a chain of three phones, a gateway and the ledger. The phones each pay ten
times a second for ten seconds. A payment is timed from when it was due. Before there were budgets (3323f08):

| Flood | Blocks held | Saved p99 | Heap | |
|---|---|---|---|---|
| Dust | 985,831 | 6.2 s | 162 MB | all that was offered was taken |
| Claims that never connect | 232,763 | 4.3 s | 92 MB | the same |
| Rivals of one block | 64,697 | | 28 MB | unfinished after 210 s; the flooded phone had counted 19 checkpoints |
| False seals | | | 5 MB | unfinished after 210 s |

## Where to charge
**At every device, for every account.** This is the obvious reading of "a budget for each account". I did not build it,
for three reasons. An honest wallet claims the cheat's payment at once, so a device that delays that payment leaves the
honest wallet's whole later chain waiting. A bundle is proved as a whole, and a signature on a head vouches for no
shorter part, so a bundle would have to be cut up, and each round would offer the rest again. And a three-day merge, or
a new phone, must take in minutes what the budget allowed over days.

**At the door.** A key can sign only in its own account. So charge a key for the blocks that it brings of its own
account, and never charge for relaying. Whatever one honest device took, all take. Agreement, dependents, checkpoints and
merges then need no special case, and the rule and the rounds are untouched. A large bundle is charged to its packer,
whoever relays it. I chose this.

The price is that two keys can carry each other's blocks past the door. That needs a way to revoke an enrolment, which
we do not have. The threat model says so.

A million rivals make a round's note too long. At 257 tokens each, a door lets in 510 at once and 1,345 a day. Ten doors
for thirty days come to about 410,000. That is arithmetic: I did not run rounds with so many.

## After
One run each, in a debug build, on a machine with a load of 100 to 170 on 32 cores, so the tails are noisy.
`cargo run -p kestrel-adversary --example floods -- target/debug/kestrel 10` repeats it. Heap is the highest `RssAnon` of
any node. The honest nodes hold 1,019 blocks with no flood.

| Flood | Offered | Blocks held | Saved p50, ms | p99, ms | All final after, s | Heap, MB |
|---|---|---|---|---|---|---|
| None | | 1,019 | 11 | 164 | 1.1 | 3 |
| Rivals, live | 123,584 | 1,533 | 15 | 49 | 1.0 | 4 |
| False signatures | 112,000 | 1,019 | 13 | 60 | 1.0 | 4 |
| False seals | 253 | 1,019 | 24 | 3,595 | 0.9 | 4 |
| Requests | 9,145 | 1,019 | 24 | 91 | 1.6 | 7 |
| New links | 880 | 1,019 | 11 | 115 | 1.0 | 4 |
| Bloated messages | 15 | 1,019 | 11 | 330 | 0.7 | 39 |
| Rivals, in bundles | 12,500 | 1,584 | 12 | 135 | 1.1 | 6 |
| Dust, in bundles | 2,040,000 | 123,519 | 22 | 1,957 | 1.1 | 62 |
| Never connecting, in bundles | 680,000 | 41,019 | 9 | 216 | 1.1 | 72 |
| Never connecting, as witness requests | 151,776 | 132,395 | 64 | 226 | 5.4 | 69 |
| Dust, as witness requests | 915,960 | 134,691 | 6 | 489 | 1.4 | 35 |

Other runs had a p99 of 1.5 to 1.7 s for dust, 1.0 s and 1.6 s for blocks that never connect, 0.9 s for dust in bundles
and 2.8 s for false seals. So a flood can push p99 past a second. Seals were [cured later](false-bundles.md#dear-seals). Nothing here was measured on slow links.

## What failed, and wrong guesses
- **A fair share was not enough.** With only "the key that has had least goes next", false seals gave a p50 of 2,356 ms.
  A turn cannot be cut short, and a payment needs several turns on two phones. Resting a key after 3 s of long turns
  brought that to 21 ms. Those first seconds are the p99 that is left. They are there so that a large round is never slowed.
- **Four links a key was too few.** 14 of 1,000 seeds hung up on an honest peer, whose dead links lingered beside its
  live ones. It is twelve now.
- **The victim of dust pays for it.** Its wallet signs a receive for each payment, which used up its own budget and
  must reach a witness before its next payment is saved. So claims are free, and are paced for each payer.
- **An allowed burst stalled finality for 23 s.** The feed cannot carry so much, and each hop waited ten seconds for a
  round. Now the feed asks for one, and it took 0.9 to 1.4 s.
- **My first floods of bundles proved nothing.** They were over before any round began, and passed. The test now waits
  for a bundle to be refused. One run then timed out on that wait, because the cheat kept dropping its links before its
  own 10 MB bundle was across. Its pauses now grow.

## Found by reading
- Looking up a checkpoint hashes it, and one message could name 690,000. Four are heeded now.
- A short name was looked for among all the rivals at its place, for each of thousands of names in a message or bundle.
- A mint is 2 bytes on a link and about 80 in memory. Lists of blocks, runs and proofs are now bounded as they are read.
- A peer could start any number of unpacking jobs and pleas, by beginning new talks or links.

## Fuzzing
One to eight minutes of libFuzzer for each target found no panic. That is short. Inputs tried: `bundle` 958,057, `coder`
1,627,400, `round` 374,636, `message` 337,702, `cheat` 22,028, `link` 421,758, `folder` 114,746, `file` 260,529, `http`
193,551. `cheat` runs three whole devices, and is slow under instrumentation, so it also had 30,444 random inputs
without. The 11,129 inputs that the fuzzer had kept by half way all stayed within the test's limit on memory. With the
checks of a bundle's signatures and seals switched off, the corpus test fails on a forged block, as it should.
