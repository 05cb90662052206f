# Three ways to make a device work for the square of some evidence

| How it showed | Cause | Fix |
|---|---|---|
| A leaf with 8,000 waiting receives held a light wallet for 45 s, and again at its restart. | The leaf's step began again after each goal that it lacked. | All its goals are reached first. |
| 4,000 lost payments held it for 4 s, and for a second more with each rival. | It made a proof for each, before it dropped all but 16. | It drops them first. |
| One proof held a gateway for 7 s, and left the asker's neighbour in debt for minutes. | For each of 800 sources the prover walked a lost branch of 100,000 blocks. | It remembers where a lost branch starts. A proof is also given up after 2^20 steps. |

**Tests.** The first three of `device/tests/light_beliefs.rs`, and `bounced_payment_stops_the_gateway` in `regressions/proofs.py`.

**Cost.** A payment whose proof takes more steps than that is `waiting` until it is final, as one whose proof is too large. No format has changed.

## Each page of a long chain read the whole chain
**How it showed.** `bounced_payment_stops_the_gateway` allows 5 s of CPU. The debug build used 4.3 s on an idle machine and up to 5.5 s on a busy one, so it could fail CI.

**Cause.** We suspected the proofs of funds, but a profile gave those an eighth of the time. The stall also asks for the chain of one source after another. To find the lowest page that she lacked, the gateway read
each chain back from its end, and walked it once more to find where it had lost. That was 900,000 steps for an answer of 773 bytes, until her budget was used up. An honest chain of any length had the same cost for each page.

**Fix.** The search for a page starts one page above what the asker holds (`Prover::ancestor`). A full node finds that block without a walk if the chain wins, or if it has lost and no other block has that sequence number.
The search for the start of a lost branch skips to the winners' height in the same way. The pages are the same as before.

**Tests.** The two `a_page_...` in `light/tests/hostile.rs`. The first counts steps, and both compare every page with what the walk finds. The case on real processes is unchanged, and now takes 1.2 to 1.3 s on a busy machine.

**Cost.** None. No format has changed.

**What remains.** Where a cheat has another block at that sequence number, a lost branch is walked as before, and the asker's budget pays for it: some seconds of CPU for each key at once, and then about 1% of a core.
