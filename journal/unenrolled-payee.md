# A payment to an address that nobody has enrolled was lost

**Found by** the recorded checks of the promises (P31), in most runs. It was listed as impossible to cure offline.

**Cause.** A light wallet that could ask no certified node paid any address, and only warned of that.

**Fix.** It signs only for a payee whom it can show to be enrolled, and otherwise answers 503 `unchecked-payee`. The evidence is a request's voucher, a link, a proof,
a certified node's word, or an earlier payment in the wallet log that had such evidence.

Refusing alone would have stopped a cut-off village from paying a bare address across relays. So the payer now also asks the payee for her voucher.
That uses the search by which a note finds its payee, with two more steps and no new timer or table at the relays.

**Cost.** A cut-off payer cannot pay the bare address of a stranger who is off, or over eight relays away. She needs that payee's printed code.
The rigs and the simulations did that often, and now read the code when they are refused. A voucher that was only read is forgotten at a restart.

**Tests.** `a_cut_off_wallet_pays_only_a_payee_whose_voucher_it_has_had`, and `a_wallet_that_can_ask_nobody_refuses…`, which was an expected failure.
Seven tests required the unchecked payment. They now require the refusal, within the same times.
