# Two checks that answered wrongly

Both are from [the ninth check of the promises](promise-check-9.md).

## An honest payment was `failed` for 3 s
The gateway's dump shows the cause. The payer's block 6 was a receive, and her block 7 the payment. Block 6 was anchored in checkpoint 11, and its source only in checkpoint 12.
So the payee's query brought the gateway a chain with a receive that waited. The payment did not need that money, but it did need other provisional money, and such a send can be made to wait.
The search therefore called it `untraced`, and the gateway reported every origin but `clean` as a warning. A node that was cut off had an exception for this, and a gateway had none.

We read every path to `failed` (`server/verdict.rs`, `wallet/opinion.rs`).

| The node warned when | Does it know something against the payment? | Now |
|---|---|---|
| a receive of the payer's lacked its source | no | it waits |
| a bundle had brought blocks of the payer or a source, and not yet their signature | no | it waits |
| the search used up its budget | no | it waits |
| the money is a top-up or a forfeit, which counts only once it is final | no | it waits |
| it had refused blocks of a source's account | only that it lacks them | it waits |
| the payer or a source is flagged, it had refused blocks of the payer, or it holds a rival or a leaf that has passed the send | yes | `failed` |
| its verdict is neither `waiting` nor the wallet's | yes | `failed` |

The first five were one condition. That wait ends with the node's next word, with finality, or after 60 s as `unanswered`, which is Risky. So an invented source gains a cheat nothing.
`a_source_that_the_gateway_still_lacks…` has the first row.

## Two gateways each passed half of a double spend
This was not cured, since every cure makes each check slower and none protects the stall.

The halves first meet at the ledger. To wait for its word costs a round trip of the uplink, 0.7 to 1.4 s, where a whole check takes 0.1 to 2.5 s. Challenges could carry that word, since they already name heads,
but they leave once a second. At about 300 bytes each they would add 10 MB a day to an uplink that [is already over its budget](thin-uplink.md).
Giving each account a home gateway does not help, since gateways talk only through the ledger.

Nor would it make "Hand it over" sure. The rival with the lower hash wins until the next checkpoint. So a cheat who signs a rival to his own second key just after the check has passed still takes the goods, even with one gateway.
What the wait would change is how many stalls he can cheat in one second: one, in place of one for each gateway at which he has a phone. Each stall's limit bounds its loss either way, and only finality removes it.
`two_gateways_do_not_each_pass…` is expected to fail. In it the ledger holds the first half and no rival, and that half still loses.
