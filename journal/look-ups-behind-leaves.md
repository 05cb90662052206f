# Look-ups wait behind other people's leaves

This is open. It is why `kestrel sim long-outage` often fails: on the settled mesh, some look-ups answer 503 `looking-up` after their 4 s. No answer is wrong.

## Cause
We logged every query of seed 521080904, at 4727a333 on a shared machine. 48 of about 1,000 look-ups failed, all in the last three villages.

Each wallet has carried blocks of other accounts during the outage. Once those are final, it fetches their accounts' leaves, to take back to cut-off neighbours.
It puts that off while its route is very slow, so all begin just as the backlog ends, which is also when the scenario calls the mesh settled.
Those 150 wallets fetched 1.9 MB of leaves in that minute, in reports of up to 17 KB.

A look-up waits for its own wallet's open query, and then behind the others' reports. The five that we read had their answers after 4.1 to 5.5 s.
`a_look_up_takes_under_4_s_just_after_a_backlog` shows it with one wallet on a narrow link, and is expected to fail.

## Why it is not fixed
None of these was built.
- Fewer leaves in a query would only prolong the queue, since wallets go on asking until an answer takes 6.5 s.
- A lower threshold would keep a wallet on a long route from ever fetching them.
- A query of its own for look-ups, with a budget in the urgent lane as payees have, should work. That is a new mechanism.

The scenario's check is unchanged.
