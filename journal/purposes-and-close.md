# Purposes, `close` and typed requests

## The problem
Repaying a lost send, naming a grant and stopping a stolen key all need a block to say more than it could. Three things made that hard.
An ordinary payment must cost no more bytes. Stored logs, ledger entries and signed state roots must stay valid. And there was no room:
a log record is 64 bytes, the archive's two bits for a block's kind were used up, and the entropy coder knows four kinds of entry.

## What was chosen
The alternatives were weighed by reading. Only the chosen forms were built.

| Where | Chosen | Not chosen, and why |
|---|---|---|
| `Body` in memory | An optional purpose in `Send` and `Mint` | A variant for repayments. Every place that matches a send would have missed them, with no help from the compiler. |
| `Body` in postcard | Three appended variants | The optional field itself. It adds a byte to each send, and the ledger's signature on an old entry covers the old bytes. |
| Log and archive | The existing attachment for a whole block | A new row format. A named grant would take about 55 bytes in the archive where it now takes about 190, which is about 50 MB more for a round of 400,000. That is worth doing only if rounds are frequent. |
| Bundle | A list of exceptions after everything else, announced by the first byte | A new stream in the coder, which every bundle would pay for. Bundles of ordinary blocks are byte for byte what they were: their golden file did not change. |
| Names in a bundle | Runs of one name | A name for each grant is 32 incompressible bytes, or 12.8 MB a round on every road. So a round shares a name, and a grant is known by its payee and its name. |
| A leaf's bit | The top bit of `minted`, which no sum of money has | A new field changes every digest, so no stored root would match its tree. |

Only a checkpoint proves a `close` or a later block. Gossip, bundles and proofs each refuse an owner's signature there. A lattice also drops such a signature
from a genuine block. Otherwise a thief could sign the ledger's own forwarding send, and an honest node that passed it on would be refused by its peers.

## Requests
A question encoded six requests by sentinels, such as a pause of 255 seconds for a head query. It is now `Request::{Watch, Check, Head}`. A check can no longer
want proofs, so the floor's test for that is gone.
