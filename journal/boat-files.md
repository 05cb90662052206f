# A file for the boat

## The problem
In a trial of six weeks, a valley with no uplink traded well, but the office could not reach it. A newcomer was paid after three crossings if the boat had a full node, and after nine if it had
an ordinary phone that met only the kiosk. The kiosk's list of households opened no account, so nobody on it could be paid. The only way to use a memory stick was to stop the kiosk and run a copy of its
folder in town: 155 MB for a week of 6,667 people, final in 69 s.

The aims were a week under 10 MB, written in 30 s and read in 60 s, while the node runs.

## Options
Only the last of each group was built, so the others have no measurements.

| Question | Option | Why not, or why |
|---|---|---|
| What does the reader lack? | Remember what earlier files took, as carried bundles do | A lost stick would spoil every later file, and an old disk at either end would too. |
| | Everything after a checkpoint | Chosen. A kiosk sends its unsettled weeks again until it has an answer, which costs a few megabytes on a stick of gigabytes. |
| Which checkpoint? | The number in the reader's last file | A new ledger key may have voided it. |
| | Numbers and hashes at doubling distances | Chosen. The writer takes the last that it counts too. |
| How are held blocks named? | Short guesses, and aggregate signatures | A wrong guess or one garbled BLS signature fails a bundle. On a link that costs a round trip, and here a week. A cheat could arrange it for every boat. |
| | Whole hashes, long prefixes and no new aggregates | Chosen. By calculation it costs 40 bytes for each account in each bundle, and 112 for each unanchored head. |
| How does a bundle go in? | All at once, on the device's thread | The node would answer nothing meanwhile, and a full disk would leave millions of blocks in memory. |
| | As a transfer from an invented peer | It would be judged by its sketch, charged to a key's budget, and count towards catching up. |
| | In slices, under the sessions' job permit, with the usual copy against a crash | Chosen. |

## What being stale changes
A bundle from a link tells the node that the backlog which it waited for has come, and a new checkpoint that it keeps up. A file does neither. But its admission is a large merge, and so begins a short wait of its own.
So a file ends the node's doubts only if it had none when the reading began.

A checkpoint that the writer holds and does not count is left out, and so is a later state root. Either would leave the kiosk waiting for blocks until the next boat.
The ledger reads no file, since it anchors a bundle as that goes in, and would make final whichever half of a fork came first.

## Wrong guesses
- I gave the benchmark a time limit without having run it at its full size.
- I took a shared checkpoint to be a safe base after a new ledger key. If the kiosk had parted from the true chain before the handover, it forgets all its checkpoints when it hears of the key, the base too. The writer now starts from
  nothing when it sees such a parting. If that lies between two of the listed checkpoints, it costs one more crossing.

## Measured
One run of `bench/boat.py --scale 0.02 --villages 50 --town 1000`, with seed 180199260: 6,670 people and their households, 466,112 blocks, in a network of 8,000 accounts.
It was a debug build on a machine with a load of over 100 on 32 cores, and the folders were in memory. The kiosk's dump passed the rule and equalled the ledger's.

| Step | Seconds | Longest wait for the node | Bytes |
|---|---|---|---|
| The kiosk writes | 2.4 | 0.16 s | 2,292,430 |
| The agency reads, takes the list, and writes its own file | 19.4 | 0.38 s | |
| Until all is final, over an unshaped uplink | 41.8 more | | |
| The agency writes the answer | 2.8 | 0.15 s | 841,424 |
| The kiosk reads it, and writes its next | 5.7 | 0.66 s | |

Three runs of a release build among 400,000 accounts, on 32 quiet cores, gave nothing. Each reached a limit of 230 s that I had guessed, and the script then printed nothing until its end.
So it is not known whether the time went on the setup, the steps or the checks. It now prints each step.

It was the setup and the checks: forging took five minutes, and checking the dumps nearly three. With the network forged beforehand (`--folder`), seed 47990726 ran twice among 400,000 accounts, in release builds on a busy machine.
On 07bc53bf the four steps took 1.0, 6.3, 2.6 and 8.1 s. [The figures of 4dc918ef](../docs/performance.md#the-agencys-calls) are from the same folders, and no call waited over 0.62 s for its node.

## Not done
An ordinary phone that meets only the kiosk still takes nothing out on its first trip, since a carried bundle is packed only for a reader's request. It needs a bundle that is addressed to any gateway,
with a budget of its own on each wallet. `a_phone_that_meets_only_the_kiosk…` is the expected failure.

### A second attempt: a bundle that is offered to all
A full node that had been cut off for a minute, and had heard of no other, put a request to itself in its advertisement, and packed again each hour. A wallet in range fetched that bundle, and any full node took it.
That needed no new message, and about 25 lines. The expected failure then passed. It is in the history, and was taken out again.

| Measured, in virtual time | Result |
|---|---|
| Pieces to a resident in range, over eight hours of 200 payments each | 5,582 bytes in eight bundles, where one file of it all has 1,498 |
| A wallet two links away | 30,510 requests for a manifest reached the wallet between, with 580 KB. That loop is a fault of the trial, and was not traced. |
| 109 tests of walkers, boats and carried bundles | 107 passed. In one a walker needed more trips than its control. The other had not ended when the run was stopped. |

The first row is the design's own cost. No wallet can tell whether it will go to town, so each in range fetches the whole backlog each time. By calculation, a week that ends at 2.3 MB costs a neighbour about 190 MB if it is packed hourly, and more than its budget of 16 MB a day from the fifth day.
Packing daily costs 9 MB, and leaves up to a day's payments behind. Any enrolled key could also have wallets and gateways fetch a bundle that nobody has asked for, which [the reader's request](carried-bundles.md#the-options) was chosen to prevent.

A standing request of the gateway's to any packer would spare the residents, but only a phone that starts from town has it. That was not built.
A switch on the boatman's phone, with which it asks the kiosk itself, has neither fault. It needs a message and a screen of its own, and is what to try next.

### Not measured
The answer is as large as the whole network's trade, and finding its base reads every earlier checkpoint. Neither was measured with weeks of the full load.
