# A programme's name is encrypted in its grants
**The problem.** A grant's name was a plain hash of its programme's. Any resident with a full node could pay a cent under a guessed name, such as "Survivors of violence", in a network of her own, and so list that programme's members (`resident_cannot_confirm_a_programmes_name` fails at 3daae852).
The same name is what stops a second payment after a lost disk, so the secret must outlast every disk, and grants from before the change must go on counting.

| Option | Why not, or why |
|---|---|
| A keyed hash, with two look-ups for each programme | Eight places compare a name's series with the chain's: the catalogue, look-alikes, totals, rounds, households and reports. Each would need the secret and both names, and one that was forgotten would pay twice. |
| One name for each payee | 13 MB more for a round of 400,000, which is a visible run of the agency's chain anyway. |
| **Encrypt the series, and decrypt it as the chain is indexed** | Old and new grants fall into one series before anything reads them. Only the index, the statement and an export's labels know of the key. |

A series has 23 free bytes and no room for a nonce, so the cipher is a Feistel network of four rounds over keyed BLAKE3. It also hides which names look alike, while the agency still sees that.

**A wrong guess.** At first every grant was to be encrypted. But a payee's wallet sees that a lost grant is made good by the same name on a winner, so a grant that was lost in the clear is signed again in the clear. It shows nothing that the loser had not.

**Costs.**
- No bytes. Four hashes for each grant that is indexed or signed.
- An export's `labels.json` now says which name belongs to which grants, and an auditor cannot check that. Before, a false name labelled nothing.
- A member still sees her round's other addresses, and grants of earlier versions stay guessable for good.
- If a grant in the clear turns up as a loser only after its encrypted twin was signed, its payee is paid once, but sees a loss until she saves her limit.
- The fixture's ledger calls its notaries at their old address, so its cases run one at a time.
