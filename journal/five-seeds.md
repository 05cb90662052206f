# Five failing seeds

Any change in what devices say gives a seed another meaning, so the first three passed on later code with nothing fixed. Each was traced on the commit at which it had failed.
The last two are all that failed of 9,000 fresh seeds, from 71000000. None is a wrong answer.

| Seed | Cause | Now |
|---|---|---|
| 590629099 | That of [seed 445](advice-on-evidence.md#other-seeds): the rig's old phone named no checkpoint. | It passes on the old commit with only that fix of the rig. |
| 44800456 | A light log stores large evidence as several records. A flipped bit can take the signers' enrolments, while the later record with the run is kept for a witness's sake. The earlier guess, the wallet log, was wrong. | Such a run is not read back, and the seed passes on the old commit. |
| 8800034 | A look-up needed a page of the owner's chain, and pages always took the shortcut. Its uncertified node lied, but answered promptly, so it was never avoided. | A page that was asked for in vain goes to the gateway. A directed test shows that; the seed was not run again. |
| 71003202 | A gateway's last block was settled, and the ledger asked for its signature in vain. | Not changed. It looks like [the known wait](b01-wiped-phone.md#costs-and-what-remains) for a signature that nobody has. |
| 71004182 | In a long line with a lying relay, hedged copies of queries filled a link, whose queue reached 51 s. A settled balance was behind after five minutes. | Open, with the symptom of seed 5449078041564. |
