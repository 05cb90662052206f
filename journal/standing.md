# Clearing an honest owner who has forked

## The problem
Any two blocks with one sequence number, or with one source, made an account a cheat for good. On real processes, a wiped stall that had never paid anybody became
a cheat by being paid, and a month later her settled money was still Risky. In four runs of five days' travel with 48 restores or wipes, five honest owners ended as cheats.

A fork cannot be prevented offline. Once a lost send is a debt that its payer repays, a fork that leaves no debt has harmed nobody. What remained was to tell every
device so, without letting a cheat clear himself. [docs/standing.md](../docs/standing.md) describes the result.

## Options
**Who clears a conflict.** An executable model had already shown that the owner cannot, by showing both branches: a cheat who hides a tail shows the same blocks.
So the ledger signs. Full nodes could have gone by that signature alone, but then a node would advise on the ledger's word where its own blocks know better. They use both, and the worse counts.

**How standings travel.**

| Option | Cost of a new link, with 20,000 standings and one that differs | Verdict |
|---|---|---|
| One digest, and an offer of every item if it differs, as proofs of conflicts travel | About 800 KB (computed) | Rejected. Cheats were few, but every restored phone may now earn a standing. That exchange also does not run between two full nodes. |
| Inside proofs of funds, and fetched by errands | Nothing | Rejected. A cheat would leave his bad standing out, so flooding is needed anyway, and this would be a second mechanism. |
| Range-based set reconciliation, with the owner's own sent first | Measured with 2,000 standings: under 400 bytes when equal, and under 4 KB with three differences | Chosen. |

Standings have a file of their own, which both roles read. A record in the light wallet's log would have needed a transfer at each change of role.

**When the ledger signs.** Keeping the standings in its database was the first idea. Comparing the lattice with the standings that it holds needs no table, and makes a restart, a restore
and a new key one case. The price is that a restart begins the hour's grace for short arrears again.

**Which conflicts a good standing clears.** The model counts a later pair with one sequence number if *either* block descends from the standing's head. That flags an honest owner whose dead
branch is the longer at each new block that she signs, which the model never saw because it tests clearing only when all is anchored. Here both must descend from the head, which is the same as
naming a conflict by the last block that its branches share. It also gives one name to all the pairs that one fork makes, so digests agree.

The model also asks a proof to *show* that descent, and a cheat could then sign a chain too long for any proof. Here a fork beyond the head counts unless the standing lists it as dead. It lists up to three,
and a wallet keeps the four latest conflicts of an account, so neither dead nor harmless forks can crowd out a live one. Keeping the *first* four was simpler, but four harmless forks would then have hidden a fifth.

## What was measured
`bench/travel.py` ran with `--faults old` and `--faults empty`, each on seeds 4101 to 4105: 1,283 saved payments and 117 restores or wipes. Three owners forked, and their four lost sends were repaid.
In the end no device flagged any owner. One of them, who went from the cut-off village to the hamlet without passing the town, had four sales called Risky in the meantime.

In the deterministic simulation, 700 seeds ended with 192 honest owners cleared and 368 accounts flagged for an unpaid purchase. A planted bug that clears a debtor was caught by seed 4, and one that never
clears an honest owner by seed 3.

## Wrong guesses
The simulation's new promise about honest owners passed 1,600 seeds at once. A counter then showed that in 600 seeds not one honest owner had needed clearing: the waits before signing make a fork that
reaches the ledger very rare there. So an old phone now turns up with a dead branch, after three runs in ten have settled. Honest forks *during* its faults are still hardly exercised.

The lattice's set of cheats looked as if it could simply stop counting forks. But it never forgot that an account had named a dead id, "since a forked account's owner is a cheat anyway". An honest owner
who claimed one dead send on both branches would have become a cheat when the winner changed. That entry now goes when its receive stops winning.

## A restored ledger
A backup has no losers. A ledger that got back an account's harmless fork, and not yet its unpaid one, cleared the account with a later checkpoint, and that beat the true standing everywhere.

| Option | Verdict |
|---|---|
| Clear nobody until level with a gateway | Rejected. The first gateway may be the one that was cut off. |
| Count the losers in the standing | Rejected. A restored ledger may anchor the other branch, the count then falls for good, and the owner is never cleared. |
| Name the last unpaid loser in a standing for arrears, and clear only while holding it | Chosen. Holding a block never stops being true. It adds about 66 bytes to those standings alone. |
| Order standings by a serial number for each account, and not by checkpoint | Chosen too, for the ledger that has lost its standings as well. What it signs in ignorance has too low a number, and loses. |

## What remains
- An owner whose fork comes to light in a cut-off place is Risky there until somebody has been to the ledger and back.
- For an account with a lost send, even a repaid one, a full node reads all its blocks since the fork whenever it needs its flag. What that costs for a busy stall was not measured.
- Rejections from before the upgrade are no debts, so an account that double spent before it is cleared.

## Tests whose assertions changed
- Six attacks on light wallets, two replay tests, a command test and two regression cases took "is no cheat" to mean "has not forked". They now read `forked` as well, which is the old condition.
- Tests that expected a double spender to be called a cheat now expect his exact flag, `arrears` or `conflict`. The advice that they require is the same.
- The deterministic simulation lets a page accept a payer with a conflict only if the fork is decided, no branch claims twice, and a full node sees no unpaid purchase or a light wallet holds a good standing. The agency's forks are exempt. Its check of the cheat's hour uses the product's own arithmetic of arrears.
