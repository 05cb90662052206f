# B17, B19: a pause ended a check, or the look-up of a payee

**How it showed.** A tester stopped a light wallet with SIGSTOP, two links from a gateway.
- Paused for 70 s during a check, a stall woke to "Hand it over" for spent money, and claimed it. She did so too if the payment came as she woke, before her route was back.
- Paused for 65 s during a look-up, a payer woke and paid an address that nobody had enrolled.
- Killed during a check, a stall counted the payment as a loss, though she had never been told to accept it.

**Cause.** A time-out was taken for an answer, though the device had not been listening. A pause also ends its links, so it woke with no route and took itself for cut off.
After a start a payment is due to be claimed before any check has begun again, and being due counted as having been relied on.

**Fix.** The invariant is that a wait for an answer counts only time in which the device could have heard one.
- The clock notes when the device has slept through a wake-up by 4 s. Checks and look-ups then begin their waits again, an unanswered flood is repeated, and a full node's wait for its backlog does not count that time.
- An idle device has no wake-up to sleep through. So if the last route goes within a second of such a pause, or of any 10 s in which the device has not run, it waits 10 s for the route to come back.
- A payment that she has not claimed counts as relied on only once she has compared her chain, since she is shown no advice before that.

**Tests.** `device/tests/light/pauses.rs`, and `nor_does_one_that_has_been_paused…` in `behind.rs`.

**Cost.** An idle stall that loses its last route makes a payment of the next 10 s wait for up to 10 s, and a look-up then waits 10 s in place of 5. A device that is paused again and again ends no wait until it has run for that wait's whole length.
A pause that ends less than 4 s after the next wake-up is not noticed. A check has wake-ups each time that its age doubles, so it has then listened for about half its time at least.

**Tried against it.** A second tester found two ways past the fix, on real processes. Both were there before it too.
- A second pause, after too short a run for the route to come back, used up the 10 s. They now begin again after each pause (`Relinking`), and the device wakes each second while they run, so that it notices one.
- A pause ended a full stall's links, and with them her reason to wait for a backlog, so she woke to "Hand it over". That wait now outlasts the same 10 s, and a bundle with no source is not given up for a pause.

The tests are `a_second_pause_does_not_use_up…` and `nor_does_a_pause_that_ends_its_links…`. That tester also measured the cost: a cut-off stall that ran for 4 s in every 10 still showed an honest payment as `pending` after 130 s, where it had accepted it after 24.

**Tried first.** A wait of 10 s after every lost route. Seventeen tests require a village that has just been cut off to trade sooner, so it was narrowed.
