# Three ways to make a device work for the square of some evidence

| How it showed | Cause | Fix |
|---|---|---|
| A leaf with 8,000 waiting receives held a light wallet for 45 s, and again at its restart. | The leaf's step began again after each goal that it lacked. | All its goals are reached first. |
| 4,000 lost payments held it for 4 s, and for a second more with each rival. | It made a proof for each, before it dropped all but 16. | It drops them first. |
| One proof held a gateway for 7 s, and left the asker's neighbour in debt for minutes. | For each of 800 sources the prover walked a lost branch of 100,000 blocks. | It remembers where a lost branch starts. A proof is also given up after 2^20 steps. |

**Tests.** The first three of `device/tests/light_beliefs.rs`, and `bounced_payment_stops_the_gateway` in `regressions/proofs.py`.

**Cost.** A payment whose proof takes more steps than that is `waiting` until it is final, as one whose proof is too large. No format has changed.
