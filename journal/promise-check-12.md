# The promises at 3118440a

An independent test of the core recorded five runs under faults, with about 4,500 payments, on an overloaded machine. Each settled within 15 s of its last fault.
Two were of `bench/history.py run --seconds 200 --mesh llGl,lfl,lFlG --cheats 1`: seed 9101 with `--keep-guard`, and seed 9102 without. In the second, clients gave up 28% of their orders after a 503.
Three used the test's own load and checker, in which no lie was planted.

## Broke
| Promises | How | State |
|---|---|---|
| P49, P225 | A receive that the guard restored did not count against the limit. | Fixed |
| P17, P19, P98 | A restored stall denied a batched sale, though her guard showed that it was lost. | Fixed |
| P18 | A restored light wallet showed a final payment as provisional, since its backup held a newer root. | Fixed, except on a stand-in |
| P2, P16, P98 | A gateway on an old disk with no guard forked. Its three losing sends were repaid. | Known: B2, B3 |

The judge's one P160 looks like a false alarm, by reading: it was an owner's own send of money that had been confirmed earlier.
Its P132 also fires for a stall that is merely over her limit (seed 479161553). Neither check was changed.

## Held
P1, P3, P4, P5, P7, P8, P9, P10, P11, P15, P20, P21, P22, P23, P24, P25, P26, P27, P28, P29, P30, P31, P32, P33, P34, P35, P36, P37, P38, P39, P40, P44, P45, P46, P47, P48, P53, P54, P59, P67, P75, P84, P85, P89, P110, P111, P112, P113, P160, P161, P162, P164, P206.
Thin: P28 and P110 to P113 rest on one honest fork in these runs, with no discharge and no short send. P34 was judged in only two runs.

## Exercised in part
P6, P14, P52, P61, P71, P83, P120, P121, P122, P214. No other promise was shown to be exercised.
