# Phones that move

## The problem
In the `move` phase of `bench/catchment.py`, a tenth of the phones change all their neighbours every 40 s. With 1,000 phones, 10 of 15 payments were not final 40 s after the last order.
Three of ten full nodes counted no checkpoint for 90 s.

Virtual time had hidden this, since a link there ends at once. A real link takes 8 s or more to be found dead, and a route of 30 links has about three movers on it.
Two mechanisms then made it worse:
- Each circuit that broke doubled the pause before the next, up to a minute.
- Each time a route blinked, its nodes took that for a heal, and held their wallets' watches for 45 s more.

## Decision
A phone that loses nearly all its neighbours together names itself twelve more times in the paths that it announces, for ten minutes (`light/src/mobility.rs`).
A new route ends a circuit's back-off. A gap of under 20 s is no heal.

| Weighed | Why not |
|---|---|
| Each device prefers its older links | Local preferences can oscillate, and a morning of restarts would change every route. |
| Links are given up sooner | Heavy loss, or a phone that is short of processor time, would then break routes that work. |

With the three changes all 15 payments were final, in 46 s at the median and 73 s at worst (seed 811, one run each). They were not measured apart.

## What remains
Nothing foretells a phone's first move, and in that phase every mover makes hers in the first 40 s. No full node had a gap in its checkpoints after the 74th second, in the 17 s that were left.
One order took 25 s to be saved.
