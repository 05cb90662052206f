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

**Attacked.** 2,400 random runs, of which `mixed_faults.rs` is a shorter form, mixed orders and retries with old and empty disks, power cuts, a damaged log, changes of role, overrules and a new ledger key, with a tail and a page of a few blocks.
After each, the wallet had to sign again, no order could have two winning sends, and every verdict had to be the ledger's. They found one fault, and reading found another.
- A retry of a payment to herself was signed again if her receive was in the tail and the send in the gap (`a_retry_of_a_payment_to_herself…`).
- A thief of the old ledger key could show her a leaf at the end of a long made-up chain, and withhold its pages. The new key's leaf dropped his, but the gap stayed, so she could never sign again and could not overrule.
  Her chain is now read again whenever a leaf of hers is dropped (`a_light_wallet_forgets_a_long_chain…` in `stolen_ledger_key.rs`). The made-up sends that she had read stay `waiting` until she signs those sequence numbers.
- The pages of a gap took their turn behind the proofs of old payments, so a wallet with 9,000 receives had read under two thirds after four minutes and 37 MB. The page now goes first in each query (`pages_of_the_gap_do_not_wait…`).

**Tried against it.** The simulation (seed 272 at the time) found one send that the gap did not list: a payment to herself whose claim was among her last 64 blocks, when the send was not.
The claim had made an entry with no payee or amount, and reading the gap left that as it was, so a retry paid again. The gap now fills the entry in (`a_payment_to_herself_is_recognised_…`).
Seed 14812 then reached the same state by way of a damaged log, where the send is read with her last blocks and not in a gap. That reopens the entry too, and has no test but that seed.
