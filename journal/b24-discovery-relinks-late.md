# B24: with `--discover`, a restored link took up to 11.5 s

**How it showed.** A tester of the clients took two phones' network down for 33 to 55 s. In 5 of 15 outages they needed over the promised 5 s to link again. With `--peer` it took 0.2 s.

**Cause.** A dial gave up its phone after 10 s with no link, and the next search could be 15 s away.

**Fix.** A dial that has had a link goes on knocking, as one for `--peer` does, until another phone needs it. One that has never linked still gives up, so a false announcement gains nothing.
Test: `a_phone_that_was_linked_is_dialled_until…` in `node/src/shell/nearby/choice.rs`.

**Cost.** Up to three dials keep knocking at phones that have left. A phone that comes back with another address is still found only by its announcement or the next search.
