# A light wallet does not repay a voided send of its other phone

This is open.

**Found by** a test of voided cash-outs in the agency's books.

**How it showed.** Two phones with one key each made a final payment, on the two sides of an equivocation. A new ledger key voided the second. The first phone was then in `arrears`, said that it owed nothing, and did not repay.

**Cause.** A light wallet repays a lost send that it has never seen only if that comes with its owner's signature, since a certified node could otherwise invent debts. A gateway that has had the send only under a checkpoint has no signature to give.
That was read, and agrees with the control: beside the gateway that first took the send, the wallet repays at once.

**No fix was tried.** The gateway would have to fetch a loser's signature from the ledger or from other gateways. Today only the ledger asks for signatures, and only for an owner's last block.

**Test.** `light_wallet_never_repays_a_voided_send_of_its_other_phone`, which is expected to fail.
