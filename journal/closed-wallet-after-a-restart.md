# A closed wallet never told its balance after a restart

**Found by** a reading of the clients, and then seen on real processes.

**How it showed.** `GET /v1/wallet` had `money: null` for good, and `kestrel balance` said that the wallet had not caught up.

**Cause.** A start withholds the balance until a peer has answered, and nobody links to a closed wallet.

**Fix.** A wallet that knows of its closing says at once that it has nothing. `GET /v1/accounts` still answers 503 there. The case is `closed_wallet_tells_no_balance_after_a_restart`.

**`forked`** is true if the closing block has beaten an unsettled block of the owner's. The ledger says the same, and it is what is promised: two blocks with one sequence number. Only the field's description was wrong.
