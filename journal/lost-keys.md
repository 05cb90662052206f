# A retry after a lost or old disk

## The problem
An idempotency key is in the wallet log alone. After the disk is lost or put back, peers return the chain but not the keys.
At `aa378f8` a client that then retried paid a second time, with a 201. The agency's grants already guarded against
this, but only on the console's own path.

## The options
Only the last was built. The others were reasoned about.

| Option | Why not |
|---|---|
| Put a hash of the key in the send | It is exact, but random bytes do not compress, and a bundle spends only a few bytes on a whole payment. |
| Hide it in the signature's nonce | Bundles and the archive drop nearly all signatures. |
| Have the witness keep it | The chain may come back from a peer that was not the witness, so the last option would be needed as well. |
| Pay, and flag the answer | The money is gone by then, and a client that knows nothing of the flag is told nothing. |
| Match only recent payments | A phone that has lost its disk may have lost its clock too. |
| **Refuse an unknown key that matches a forgotten payment by payee and amount** | Chosen. It costs no byte on any link, and a client that knows nothing of it fails safely. |

## Details that mattered
- **Only winners are matched.** A new send extends the winning chain, so it can never count together with a loser.
- **The override names the earlier payment.** A plain flag would be sent again with the next retry, and pay twice after a second loss.
  With an id, the overriding payment is itself the latest match next time, and the retry is refused.
- **The check comes before the balance.** Otherwise a retry of a payment that emptied the account is told "too little money", which reads as "not paid".
- Grants and mints now use the same index, and the console's own scan is gone.

## The cost
A restored wallet refuses a truly new payment once if it repeats a forgotten payee and amount, until the client names the earlier
one. The page hides that, since it knows when a key is new. A forged history counts as forgotten too.
