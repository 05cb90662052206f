# `--pay` went past warnings of tenfold amounts and repeated files
**The problem.** `kestrel grants --pay` printed its warnings and paid in the same breath, and a grant cannot be taken back. A programme of an earlier version that was created as a new one, with new references, was [paid twice](household-paid-twice.md).

| Option | Outcome |
|---|---|
| The command stops at those warnings. | The console and other programs still pay with one click. |
| The node refuses the whole file. | One large household holds up the round, and one word lets every mistake through. |
| The node holds the rows back. | Chosen. It is the mechanism that every other doubt uses. |

A row with a tenth of the median was held back too at first. That held a twentieth of the `grants` scenario's rows, whose amounts are spread evenly. It stays a warning, since too little can be topped up, and a hold leaves the household with nothing.

A repeat has a switch of its own. Confirming all 80,000 lines of a weekly round would also override the holds on stolen phones and on paid rows.

The old warning needed a programme that had paid nothing. As a hold that would have ended once `--skip-faults` had paid one newcomer, so the whole file is now compared, paid rows included.

**Cost.** A programme that pays equal amounts less than a week apart must say so each time, and so must tests, which pay a month in a minute. A file in which every amount is tenfold is not noticed. Nor is an old programme that is repeated after more than a week.

**Tests.** `regressions/mistaken_rounds.py`, and three tests at the end of `agency/tests/rounds.rs`.
