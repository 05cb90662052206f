# A hidden signature spoiled every bundle that a node packed

**Seen.** A gateway's backlog never reached the ledger, and no new phone could catch up from it.

**Cause.** A block came twice, with its signature and without. The unsigned copy went in first, and a held block cannot be given a proof. That left a
stretch too long for any reader, who refused the whole bundle.

**Fix.** Gossip inserts first the run that is nearest to a proof. A bundle that lists a block twice is refused. A packer leaves out a stretch
that is too long, so a node that already holds one passes on all else.

**Tests.** `a_branch_whose_middle_signature_is_hidden_does_not_cut_a_gateway_off`, `sync/tests/bundle/hidden_proofs.rs`.

**Cost.** A reader looks up each block of the accounts that have several segments in the bundle.
