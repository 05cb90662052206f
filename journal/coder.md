# Coding the bodies of a bundle

## The problem
Once signatures are aggregated, the bodies are nearly all of a large bundle, and their bytes are the time to agree.
At 18.5 KB/s, one second of CPU at each end costs as much as 37 KB. `bench/floor.py` puts `halves` at 7.40 MB.
The model must learn from the bodies at hand, use only integers, and cost little for a handful of payments.

## The design: lanes, not time
`floor.py` codes payments in time order and takes credit for the order within a minute. A real coder in time order
must earn that credit, and must keep every payer's habits and every payee's prices in memory at once. We did not build
that. We code one lane at a time. Order among strangers is then never stated, and only one account's habits are live.

| Stream | Says | Bits a payment, `halves` |
|---|---|---|
| shape | lanes, and the sends in each | 0.54 |
| minutes | each lane's minutes, given how many it has | 9.40 |
| payees | fans, communities, then each payer's payees | 9.19 |
| amounts | the amounts that occur, then each payee's takings | 8.24 |
| order | which sends a lane claims, and where among its own | 0.15 |

Three ideas shape the model.
- **Say the totals, then deal without replacement.** Each payee's number of distinct payers (its *fans*) comes first.
  So no escape has to be estimated for "never seen before", and a value that occurs once costs no more than its bits.
- **One model of habit**, used twice: a payer picks payees, and a payee's takings pick amounts.
- **Lifts.** Odds are reasoned as if payments were independent, then multiplied by seen over expected in a small
  context. An economy with no pattern pays almost nothing for this, and a tiny bundle needs no warm-up.

The range coder is `constriction`'s. One trait serves writer and reader, so each model is written once.

## Results
Side `a`, seed 9077, which was not used while building. One core of a busy 32-core machine. Every run is decoded and
compared. To repeat: `RAYON_NUM_THREADS=1 cargo run --release -p kestrel-coder --example trace -- TRACE.csv a`.
Memory is peak heap, and for decode it includes the steps returned (24 bytes each: 91 MB on `halves`).

| Trace | Bytes | Times "bodies alone" | Encode | Decode | Times, at scale 0.02 |
|---|---|---|---|---|---|
| `halves` | 6,534,526 | 0.883 | 2.8 s, 62 MB | 2.3 s, 144 MB | 0.909 |
| `ridge` | 1,634,378 | 0.912 | 0.7 s, 17 MB | 0.6 s, 38 MB | 0.945 |
| `cascade` | 15,599 | 0.458 | 14 ms | 6 ms | 0.761 |
| `trickle` | 2,049 | 0.680 | 2 ms | 1 ms | **1.098** (56 bytes) |
| `forks` | 1,474,299 | 0.953 | 0.7 s, 14 MB | 0.5 s, 30 MB | 0.989 |
| `five` | 692,188 | 0.941 | 0.3 s, 8 MB | 0.2 s, 15 MB | 0.996 |
| `noise` | 2,911,634 | 0.888 | 1.0 s, 45 MB | 0.7 s, 35 MB | 0.899 |
| `seldom` | 519,347 | 0.911 | 0.2 s, 10 MB | 0.1 s, 11 MB | 1.012 |
| `hamlets` | 2,285,652 | 0.683 | 1.1 s, 26 MB | 0.9 s, 61 MB | 0.792 |
| `market` | 1,883,454 | 0.961 | 0.8 s, 27 MB | 0.7 s, 55 MB | 0.956 |
| `grants` | 858,585 | 0.833 | 0.6 s, 80 MB | 0.5 s, 74 MB | 0.772 |
| `chain` | 409,582 | 0.838 | 0.2 s, 6 MB | 0.1 s, 15 MB | 0.791 |
| `clique` | 411,849 | **1.096** | 0.2 s, 7 MB | 0.1 s, 15 MB | 0.950 |

The last nine are from `bench/unlike.py`. On four threads `halves` encodes in 1.0 s (88 MB) and decodes in 1.7 s.
All five sides of `five` in one bundle take 3.48 MB, against 3.66 MB for the five floors. One payment takes 13 bytes,
ten take 46, and a hundred take 389.

Part of the gain is not modelling. `floor.py` names an account among all accounts, and we name it among those in the
bundle, whose roster is paid for elsewhere. That flatters the sparse traces: `cascade`, `trickle` and `seldom`.
Against that, we send the minutes themselves, which `floor.py` leaves out.

## What each idea earns
Bytes added when it alone is switched off, on seed 41.

| Without | `halves` (6,532,703) | `ridge` (1,634,646) | Where it matters most |
|---|---|---|---|
| communities | 578,100 | 57,703 | `hamlets` +27.5% |
| narrow bands of minutes | 74,662 | 21,167 | `market` +1.8% |
| dealing fans without replacement | 53,014 | 12,202 | `seldom` +3.1% |
| learnt lifts for habits (a fixed half instead) | 42,227 | 10,506 | `hamlets` +1.0% |
| of which, lifts by the owner's number of picks | 23,613 | 5,540 | |
| roundness of amounts | 18,415 | 5,045 | |
| tiers of popularity | 8,445 | 1,181 | |
| lifts for minutes (bursts) | 318 | 220 | `hamlets` +11.0% |
| one sender's payments are received in order | 51 | 25 | `clique` +11.8% |
| the same payer pays the same amount | -77 | -52 | `hamlets` +0.3% |

The minutes are done: 9.393 bits, where independent uniform minutes with each lane's count known need 9.379.

## Wrong clocks and late receives
A receive is free only if it comes in the order of its send's minute. With every clock up to a day out, the first
version took 1.150 times the floor of `ridge`. Now the encoder sets each lane's clock by where its sends sit in its
payees' lanes, and sends the skews. The floor here is that of the undisturbed trace.

| `ridge`, seed 41, with | Before | With clocks set |
|---|---|---|
| 5% of clocks up to a day out | 0.940 | 0.915 |
| all clocks up to a day out | 1.150 | 0.973 |
| all clocks up to 3 minutes out | 0.943 | 0.927 |
| wallets that receive once in 8 hours | 0.929 | 0.929 |
| each receive up to 3 minutes late, at random | 0.928 | 0.929 |
| each receive up to 4 hours late, at random | 1.044 | **1.049** |

Random lateness is real information, and it fools the search a little. The search runs only if a sample shows disorder.
It then doubles the time to encode `halves`, to 5.9 s. With all clocks out, `forks` takes 1.039 times its floor.

## What failed, and wrong guesses
- **One resolution for finding communities.** At 1 (plain modularity), `hamlets` lost 2.7% because hamlets merged.
  At 8, `ridge` found no villages and lost 3.5%. The first choice, 3, happened to suit both, but cannot suit two or
  three large communities. Now 6 and then 1 are tried, and whichever saves more bits is kept, or neither.
- **Multiples of a payee's prices.** An offline count put the gain at 0.08 bits a payment on `halves`, which is 20 KB,
  or one second of the link. It needs up to six more candidates for each habit. Not built.
- **The last gap as a context for the next.** It gained 0.09% on `hamlets` and nothing elsewhere. Removed.
- **`clique` misses the aim of 1.05.** When a few accounts pay one another thousands of times a minute, both ends of
  each payment state its place, and one order in time would be cheaper. It costs 1.5 bits a payment. We accept that.
- Not tried: paying back those who paid you, and learning from the history that both ends share.

## Hostile bytes
The count of steps comes first. It is refused above the caller's limit, or above 32 for each byte of input; an honest
encoder pads to that. Every other count is checked against it, and accounts that take no part get no memory.
What decodes is in range, but its receives may form a cycle, which the caller must refuse.
