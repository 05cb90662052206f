# B30: the checks excused honest forks and lost payments

**How it showed.** All of 5,000 seeds passed, yet an honest wallet forked in 1,049 of them, and a saved payment ended `lost` in 194.
`kestrel sim` was as lenient.

**Cause.** The checks asked what the wallet had been told, and not what it could have found out.

| Excuse | What it allowed | What is left of it |
|---|---|---|
| E1 | Any fork, unless an answer that named a later block had arrived in that run. After a first fork, even then. | A fork of a block whose holders were out of reach. On a wiped disk the ledger must also have answered, and lacked the block. |
| E1b | A saved payment that ended `lost`, uncounted. | Only after such a fork. |
| E2 | One key on two branches, and two keys for one block. | Only after such a fork, or in place of one. |
| E4 | A restart for a wallet that could not sign, and skipping one that still could not. | Its owner overrules, only if she has been shown a block whose past no honest disk holds. The wallet must then pay. |
| E7 | Any saved payment could vanish after any two lost disks, or one and a forger. | The payer lost that block, and a device that signed for it lost it too or is hostile. |
| E8 | "Saved" if any device had ever held the block. | That device signed for it, and has since lost it or is hostile. |

**The fix.** `check/forks.rs` in each simulation judges a fork from what the rig knows. [promises.md](../docs/promises.md#forks-and-losses-that-have-no-cure)
has the rules, and each allowance is counted. The deterministic simulation also has a new fault: a busy wallet comes back among strangers, on an
empty or old disk. `kestrel sim` records each node's path to the ledger, and has the scenario `stale-valleys`.

It keeps 20 s between lost disks, and aimed faults still spare the neighbours of a node that is recovering (E14). Those leave out just the two
cases with no cure, two disks at once and a witness that is away, and such a run allows no fork at all. Chaos does strike the neighbours.

**Tests.** On the code from before [the rule for signing](../docs/wallet.md), 27 of the seeds 0 to 999 fail the new check: 17 sign on a wiped disk with no word from the
ledger, 7 forget a proved block at a restart, 2 sign while a holder is in reach, and 1 while its question is open. With the rule, none does.
Four new planted bugs undo the rule piece by piece, and each is caught: `lost-chain-not-noticed`, `restored-by-a-cut-off-node`,
`later-block-forgotten-at-restart` and `first-answer-is-enough`. `crates/sim/src/check/tests.rs` doctors a record for each rule of `kestrel sim`.

The `seeds` test then found two bugs, which are fixed. In seeds 153 and 330 a wiped full node waited minutes for the ledger, and then 120 s more for a
forger's bundle that had long been overdue; a bundle now gets one wait. In seed 272 a restored light wallet read its claim of a payment to itself before the
send, closed that entry without its payee and amount, and could not have recognised a retry.

Seed 6800035470 was a fault of the check. A wallet's wait for a certified node begins when a route is claimed, and the check began its own clock
only once a route was taken. It now starts at the claim too.

**Cost.** Every start now listens for 6 s after the first answer, which halved the payments in a seed. So the simulation moves a wallet's clock
over that wait, but only if the wallet holds every block that its owner has signed. Seeds with the new fault have 15 s more of faults.
A seed now signs 12 payments, where it signed 15. Tests that restore a wallet with no ledger in reach take 14 s longer, since they first require the wait.
