# B2: an overrule could end a wait of which the owner had not been warned

**Seen.** A review of the code found it. `kestrel overrule` and the page leave out the warning about forks if the owner may sign, since she then waits only for her balance.
If the wallet began a wait for signing before the request arrived, that wait was ended in its place.

**Cause.** The request did not say which wait she had been shown.

**Fix.** It has an optional `wait`, which both clients send. The node compares that with its present wait in the same step in which it overrules, and ends nothing if they differ. A request without it works as before.

**Test.** `an_overrule_that_names_another_wait_ends_none`, on a real process. It sends the stale request itself, and does not race the clients.

**Cost.** In that race she must ask again. A node of an earlier build ignores the field.
