# A retry without the PIN did not resend a lost note

**Found by** an independent test of the clients.

**It showed as** a till that never counted a payment whose note a crash had lost, though the payer repeated her order. It took a wallet with a PIN.

**Cause.** A locked wallet answered the retry by looking the payment up, and skipped the step that sends the note.

**Fix.** It sends the note too, if that names the request that the wallet log has for the payment.

**Cost.** Whoever has the token and the order's key can add words, without the PIN, to a payment that has no note.

**Test.** `retry_without_the_pin_leaves_a_lost_note_unsent`.
