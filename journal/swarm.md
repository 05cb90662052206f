# Moving a large bundle

## The problem
A bundle of `halves` takes about seven minutes on one link, and the median contact lasts 40 s. So it must resume, on any
link and from any phone. A valley with four links should be done in a quarter of the time.

Figures marked *model* are from `crates/sync/tests/swarm.rs`: 200 pieces, 20,000 B/s, 300 ms round trip, no loss. Time
is a share of what one link needs alone. The others are from real processes on a machine that was heavily loaded.

## Keeping four links out of each other's way
Each phone asks its own link for pieces, and gets the rest from its neighbours. The ideal is 0.25.

| How a link chooses (model) | Four equal bundles | Four near-duplicates |
|---|---|---|
| It walks on until it meets a taken piece, then jumps into the widest gap. No talking. | 0.316 | 0.458 |
| It tells its neighbours what is coming, and takes the next free piece after a random one. | 0.291 | 0.259 |
| **It tells them, and takes any free piece with equal odds.** | **0.266** | **0.259** |

The first is the commit "Move large bundles in verifiable pieces, each link walking its own gap". I expected it to
collide only in the last window. But a link has five pieces asked for that nobody else can see, so every gap ends in
duplicates. The second favours a piece that follows a long taken stretch, and two links then often choose it together.
Telling costs about 20 bytes a piece. The slow links carry 1.05 bundles in all.

Pieces are relayed as they come. Four slow links in a line take 1.03 (model). With five real sides (`unlike.py five`,
scale 0.4) the busiest link was full from second 9 to second 66, of 67.5.

## The window
A link is asked for as many pieces as it delivered in the last 3 s, and two more. That needs no knowledge of its rate.
On `ridge` the link carried 18 to 21 KB in each second that I looked at, once the pieces had begun. I tried no other size.

## Which bundle
With live payments, four packers make four bundles that differ in a few blocks, and so in all their bytes. The manifest
has a sample of 32 blocks, the lowest by a part of their hash. From it a phone sees whether it needs a bundle, and
whether two are nearly the same. Neighbours prefer the one that has got furthest, then the lowest name. The giving
valley's other phones pass requests for it on to its packer, piece by piece.

I did not build the alternatives. Copying every bundle to every phone of the giving valley is simpler, and costs each of
them the whole bundle. Cutting a bundle at a moment that all packers agree on needs a signature at that moment for
every account, which a phone that got its blocks in bulk does not have.

The sample is inside the name. Otherwise a liar could give an honest bundle a sample that says "you have this".

## Waiting without trusting
One bundle holds back its near-duplicates, and a liar can copy a sample. So a bundle holds others back only while it
arrives at 8 KB/s, and only until its packer has failed once. Against a hostile peer with a head start of 10 s and twice
the rate (model), the honest bundle took 1.01 when pieces were forged, 1.23 when they stalled, and 1.45 when the rubbish
came whole and had to be unpacked. A determined key can still cost its victim one bundle's time at 8 KB/s.

## Taking over
| `busy.py`, `halves` at scale 0.1, killed half way | Bytes over an undisturbed run (0.71 MB) |
|---|---|
| The dialling end is killed and restarted | 1.04 |
| The other end is | 1.03 |
| Its neighbour takes over: the way that it was giving | 1.00 |
| The same: the way that it was getting | 1.13 |
| A phone that never met it takes over: the way that it was giving | 1.06 |
| The same: the way that it was getting | 1.65 |

The 1.13 is 93 KB, about one window sent towards a dead phone. The 1.65 cannot be helped: the only phone that had those
pieces is gone. `ridge` at full size, cut every 40 s, took 1.96 MB against 1.94 MB.

**A wrong guess.** Bundles are canonical, so I took it that any phone with the same blocks would pack the same one. But
the fork points cross first. After that the getter lacks 200 blocks fewer, and every byte changes. Now the getter keeps
the mark of the round that asked for a bundle, and runs its round with a new giver as of that mark. It still fails if
the new giver has other blocks, or has admitted the getter's side first.

For a valley that goes on paying, the giver asks one neighbour to keep a spare copy. It gives up on a neighbour that does
not copy twice as fast as the transfer goes, which costs a slow link about 4% of a bundle (model). The price is that this
one neighbour receives two bundles: 1.35 MB, where a phone that came later received 0.66 MB.

## Wiped phones in a busy mesh
In a run of 10,065 processes, 126 phones came back empty to 87,000 blocks. One link needs 100 s for that. Eleven took over
130 s. Eight dropped a whole bundle because it "builds on blocks that are not held here", and one heard under half of one
link's rate with four neighbours. I found two causes on virtual time (`crates/node/tests/merge`).

**A wiped phone is not empty.** It holds its own `open`, its chain and some live news before its first round ends. Its
bundle names those and does not bring them. The sample of the past has only blocks that a lane *follows*, and not payees or
sources, so it is often empty. Another wiped phone then fetches it all, and cannot unpack it. Now a peer that holds under
a 32nd of what it lacks, with an `open` counted as 24 blocks, is packed everything. A fuller sample would also have stopped
the waste, but then two wiped neighbours could share nothing. I did not build that.

The getter counts blocks to see that none was left out, and the extra ones could make up the number. So the giver says
that it is caught up only if such a bundle has every block.

**A far bundle held back a near one.** A bundle is spoken of up to six links from its copy. Through several slow relays a
piece takes longer than the 3 s that the window looks back, so it came at 6 to 16 KB/s. That is mostly brisk, so no
neighbour was asked to pack. The first fix made this worse, because more bundles were usable. Now a phone begins a bundle
on hearsay only if a neighbour is fetching it or a copy is at most two links away.

Seconds until the slowest wiped phone may sign. 201,000 blocks, 866 KB, 20 KB/s links. One link alone takes 46 s.

| | Before | Packed whole | and a piece more in the window for each relay | **Packed whole, and near only** |
|---|---|---|---|---|
| Five in a grid of 21, back over 20 s, 4 payments/s | 87 | 61 | 60 | **42** |
| The same at 44 payments/s | 87 | 57 | 110 | **64** |
| The same five, back at once, 4 payments/s | 57 | 46 | 51 | **44** |
| The later of two, with four links, far from the first | 30 | 72 | 55 | **30** |
| Two side by side | 42 | 42 | 34 | **42** |

Each is one run. "Near only" by itself changed nothing in these. Asking for a copy one link away, not two, gave 39, 57, 44,
30 and 42 s. I kept two, so that a packer's neighbour can still pass its bundle on and need not pack again.

**Still wrong.** Four links give only about 1.5 times one, since a relay is slower than a copy. The last few pieces can take
10 s. At 44 payments/s one phone heard 2.5 bundles' worth, and I did not find why. A phone that holds more than the 32nd is
still packed a bundle that can mislead an emptier one. I did not repeat the large run.

## A series is one answer
Two of 4,000 pruning seeds never settled. In both, a bundle and its sequels were treated as strangers to each other. Every
round then packed the very same series, so whatever went wrong once went wrong for ever.

**The giver dropped its own answer.** It knew 32 bundles already, and each sequel pushed out the oldest of the packer who
had most. That was the first of the series, gone within one round trip. The trace looked like a bundle fetched again and again
through a tunnel, but no piece ever came, and the tunnel only made the round trip long. The getter's side of this had been cured
before. Now a bundle is *awaited* from when it is offered as an answer until the peer says that it has the blocks, for ten minutes
at most. It is then among the last to go. That alone would only move the fault to a series of over 32, so no sequel
is packed while half of the places are awaited. As first written, that was a stall of its own (1 of 4,000 fresh seeds): sequels
that nobody took held back all others. So a new answer releases the last, and a peer that keeps up never waits for the rest.

**The getter took the first bundle for all.** A round may list as lacked some dead blocks that the getter left out as strays.
The first bundle had only those, and was already admitted, so the answer was taken as whole, and the getter even as caught up.
The three new blocks were in the last sequel, with three old ones: too few to be fetched on hearsay.

My first cure insisted on any of that peer's bundles whose sample showed news. One of 6,000 fresh seeds defeated it: the
sequels had no new block at all, only checkpoints. A sample is a hint, and cannot be what progress depends on. Now each sequel
names the bundle before, for 17 bytes. Behind an answer that is already admitted, the getter fetches every one in turn, and
calls the answer whole only when it has admitted the last. The price is that it may fetch a bundle of nothing but strays.
