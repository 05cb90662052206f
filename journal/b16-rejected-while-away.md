# B16: a light stall denied a payment to her that was rejected while she was away

**How it showed.** A tester's honest shopper paid a stall that was out of range, with a cheat's money. The payment was settled as `unfunded`, with nothing recovered. Back at a gateway, the stall answered 404 for it, and her history lacked it (P47).

**Cause.** No leaf lists a send that has moved nothing. A wallet that had forgotten nothing took its history to be whole, and made no look-up.

**Fix.** With a working route, such a wallet makes the [look-up](../docs/light-wallets.md#payments-that-the-history-lacks) too, and lists a rejected payment that this proves.
Most questions about an unknown id are about a payment that is on its way. So it answers 404 after the node's first answer, or after a second, unless the node has shown a final payment to her. The look-up goes on until the payment arrives.

**Tests.** `a_payment_that_was_rejected_while_she_was_away_is_found_and_listed_when_she_asks`, for `lost` and `unfunded`, and `a_whole_history_holds_up_the_denial…`.

**Cost.** A question about an unknown id costs a query, and its first 404 takes a round trip, of a second at most. That is repeated every two minutes while a client asks. The node learns the id.

## What remains
Both of these were taken up [later](denials.md).
- Her history lacks the payment until somebody asks for its id (`…is_listed_unasked`, expected to fail). Listing it unasked was not tried: leaves or reports would have to name such sends, which changes the protocol.
- With no route she still answers 404 at once, since nothing tells that id from one that was never signed. So she does on a route that takes over a second, until the node's answer has come.

## Asking about a payment hid it
**How it showed.** `old_write_off_hides_a_new_loss` failed with this fix, and a tester found the same. A client asked a light stall for a payment's id just before it reached her cut-off node. She then did not see it for two minutes, or for as long as the client went on asking.

**Cause.** A node does not list a payment as incoming if the query names it, and a look-up names it and fetches only a final one. That was already so for a wallet whose history is not whole, and this fix made it so for all.

**Fix.** A payment that is being looked up, and that the node holds as provisional, is taken as listed. The tests are `asking_about_a_payment_does_not_keep_it_from_her` and `nor_does_it_if_her_history_is_not_whole`. It costs nothing. No tester has tried to break it.
