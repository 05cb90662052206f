# A customer who had paid was turned away, or was served twice

**Found by** independent tests of the clients. The tests are in `browser/turned-away.test.js`, unless another is named.

## The page forgot a request's checkpoint
**Seen.** A cut-off full stall refused the QR payment of a customer who had shopped in town. [That fix](codes-with-no-second-round.md) worked only through the API.

**Cause.** The page reads a request again by its name alone, which erased its checkpoint.

**Fix.** Only a text with a checkpoint or a voucher says how far the payee has got. A payment to any other carries the payer's blocks, which is up to 4 KB more to scan.

## A restored customer's code lacked her settled blocks
**Seen.** The same refusal, after the customer had lost her data folder.

**Cause.** The blocks came only from her wallet log.

**Fix.** A full node takes them from its lattice. The cases are in `regressions/restored_codes.py`.

**What remains.** A restored light wallet does not keep them, so its payment needs a link. We did not refuse such an order, since the payer cannot tell whether the stall has those blocks, and that would stop sales which work today.

## A sale that was at Wait became "Not paid yet"
**Seen.** After the stall had lost her data folder, the till pointed out nothing, though the payment was final.

**Cause.** The till hides old payments that have been on the screen, and Wait counted as that.

**Fix.** It no longer does.

## Two customers paid one code
**Seen.** A tap on the second one's payment finished the first one's sale, which then showed as "Earlier sale".

**Cause.** The history led to a sale by the payment's note alone.

**Fix.** The page first asks the till, and stays on the payment if others have paid the sale. That costs one more call.

## Two visible tabs both said "Hand it over"
**Seen.** A reading of the page suggested it, and a test that gives both tabs their answers at once showed it.

**Cause.** A tab sees another's write to `localStorage` a moment late, so each found the sale unfinished.

**Fix.** Each records its answer under the sale's key, and only the last record stays. The other tab changes to "Earlier sale" when that write reaches it, so both can still be green for a moment. The test is in `browser/left-sales.test.js`.
