# A light wallet paid a retry twice

**How it showed.** After an empty or an old disk, one idempotency key signed a second send, and both became final. The first had to be over 64 blocks back.

**Cause.** A restored wallet fetched only its owner's last 64 anchored blocks, and the search for a forgotten payment took "not in my history" for "never paid".
The history also forgot her own sends after 8,192 payments, so losing the wallet log alone did the same.

**Fix.** The invariant: when a light wallet signs, its history lists every send in its owner's chain.
- The blocks that it skips are recorded as a gap, and read in pages of 512 from the top down (`light/src/wallet/gap.rs`). The view has no head until that is done, so orders get 503.
- Her own sends are never forgotten. That deleted two special cases for "the last 64".
- A log from an earlier build has no record of gaps. If that wallet was ever restored or has a full history, it reads her whole chain once.

An owner cannot overrule this wait. It would pay retries twice, and any full node can end it.

**Tests.** `device/tests/light/retries.rs`. The deterministic simulation shrinks the tail and the page along with the history, and checks the invariant at every signature (planted bug `gap-not-read`).

**Cost.** A restored wallet signs nothing, claims included, until it has read the gap: one round trip and at most 37 KB for each 512 blocks. By calculation, each send of hers takes about
150 bytes of the log and 500 of heap for good. The log has two new records, `Gap` and `Anchored`. No message has changed.

**Tried against it.** The simulation (seed 272 at the time) found one send that the gap did not list: a payment to herself whose claim was among her last 64 blocks, when the send was not.
The claim had made an entry with no payee or amount, and reading the gap left that as it was, so a retry paid again. The gap now fills the entry in (`a_payment_to_herself_is_recognised_…`).
Seed 14812 then reached the same state by way of a damaged log, where the send is read with her last blocks and not in a gap. That reopens the entry too, and has no test but that seed.
