# Why sales stopped again after the nodes had agreed

## The problem
In [one run with 1,000 phones](merge-on-the-roads.md#with-the-checks-meter-and-roll-ups), 255 of the 457 sales that followed agreement had no answer.
We guessed that every wallet asks about all its blocks when the backlog ends. The same entry lists other missed figures, and this one has a second attempt at two of them.

The questions for borrowed machines were what fills the roads once the far node has caught up, and where its time goes after the last byte. On the shared machine both would measure the scheduler.
Unless it says otherwise, each figure is one run of `bench/merge_phones.py` on a virtual machine of 8 cores. Variants had release builds without link-time optimisation.

## What a trace showed
A temporary build logged every message of 730 wallets behind one pair of roads, at 0.15 of the economy. **The guess was wrong: the wallets hardly asked. The far node pushed.**
Whenever the ledger anchors part of a wallet's chain, her leaf changes, and the node sends the new one on her open watch. That began at agreement, before the backlog had ended.
A leaf takes 1.2 KB. For 100 s they were four fifths of what a road delivered, and a stall saw a new payment only after 87 s at the median.

Nothing held those reports back. A relay's window counts only first answers, and the node's budget for a neighbour is 64 KB/s, which is three times a road.

## Options
`halves` at a fifth, seed 7311, 730 wallets behind one pair of roads, with the sales of 3,000. The nodes agree after 100 s, and the far node has all final after 180 to 200 s. Every answer was right in each run.

| Each row adds to the one before | A stall sees a sale: worst half minute's median | The same for all sales: 90%, 99% | A phone shows its old payments as final: 50%, last |
|---|---|---|---|
| 07bc53bf | 81 s | 72, 99 s | 200, 295 s |
| No newer leaf in a backlog. Six wallets for each neighbour are then told at a time that it is over. | 12 s | 17, 53 s | 295 s, and **220 phones not by 500 s** |
| A wallet that is told always asks again, and the window is eight. | 11 s | 18, 62 s | 232, 421 s |
| Newer leaves at 4 KB/s during the backlog. **Chosen.** | 11 s | 16, 50 s | 222, 434 s |

A wallet's next query frees its place in the window, so the pace follows the road, whatever that carries. The price is that the last phone shows finality over two minutes later.

- **The second row's mistake.** Most wallets had nothing left to ask once they had the leaf, so each place was freed only by its timeout of 20 s. The first directed test missed that, since its wallets had witnessed blocks to ask about.
- **Why the last row.** At full size the ledger anchors six slices over ten minutes. With 1,000 wallets and a third of those sales, 07bc53bf did not stall at all, and its median phone was final after 623 s.
  The second row's was after 1,189 s. So a node should use the road meanwhile.
- **A fault that the second row had.** In that run one sale of 537 was never seen. We infer that it was anchored before the node had reported it, so that only the stall's leaf showed it. Such a leaf now goes at once.
  That, and a burst of 4 KB in place of 12, came after the last row was measured.

| Not built | Why |
|---|---|
| Each wallet waits a random time | It knows neither the size of the crowd nor the road's rate. |
| A lane of their own for the reports of a sale | A wallet has one watch, whose reports must keep their order. |

The tests are in `light::bridge_sales`. With the cure switched off, the sale of `a_sale_goes_on_while_a_crowd…` took 25 s in an earlier form of that test, against 11 s.

## A cheated phone's rejection
A phone that holds only a confirmation must ask the far node whether the named winner has killed its payment. That question was its next watch, so it waited for the answer to the last one, and then queued on the road itself.
It now goes as a small check on the urgent lane, within the budget of payee queries. The answer can overtake an older report, so a node's provisional word no longer replaces its final rejection.

| Full size, 1,000 wallets on one trunk, seed 5120, 87 cheated phones: 50%, 90%, last | The cheat is flagged | The rejection shows |
|---|---|---|
| 07bc53bf | 32, 44, 50 s | 32, 65, 79 s |
| With the urgent check | 22, 31, 44 s | 22, 42, 62 s |

The flags also came 6 to 13 s sooner, which this change cannot cause. So its own gain is **about 10 s**: the gap between the columns fell from 21 to 11 s at 90%, and from 29 to 18 s for the last.
Both machines were short of processors in the first minute.

## The time after the last byte
A profile of 07bc53bf at full size with no phones, which agreed in 459 s:

| After the last byte | Seconds | Most samples |
|---|---|---|
| Decoding | 6 | The coder, and page faults |
| Hashing 3.8 million blocks | 4 | One thread's walk |
| Inserting them | 8 | Cache misses in the bundle's graph |
| Counting 63 roll-ups | 16 | Cache misses on the log's records, and two B-trees of 50,000 accounts |

Anchoring now reads its blocks in batches of 128, and looks accounts up in hash tables. With a bridge of 1 MB/s, run in turn, the far node had counted everything after 64.1 and 64.2 s, against 69.4 and 66.6 s. So that gains **about 4 s**.
[Counting all roll-ups as one](roll-ups.md#a-second-attempt-consecutive-roll-ups-counted-as-one) was the other design.

## A wrong guess about a seed
The watch's new byte dealt the simulation's seeds afresh. In seed 9530686371765 the ledger then stayed busy for good, waiting for the endorsement of a forwarded bundle.
We had the gateway withdraw its endorsement of a bundle that it would never admit. The seed still failed, and that change was taken back. The cause was that the gateway had packed the same bundle itself (05a17cbe).
Seed 12323 became one more slow line with a lying relay, in which no wallet awaits a backlog. Later commits dealt it afresh, and it is a passing test again. [A control](last-sweep.md#has-a-lying-relay-become-worse) found such lines no slower than before.

