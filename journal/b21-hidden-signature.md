# A hidden signature spoiled every bundle that a node packed

**Seen.** A gateway's backlog never reached the ledger, and no new phone could catch up from it.

**Cause.** A block came twice, with its signature and without. The unsigned copy went in first, and a held block cannot be given a proof. That left a
stretch too long for any reader, who refused the whole bundle.

**Fix.** Gossip inserts first the run that is nearest to a proof. A bundle that lists a block twice is refused. A packer leaves out a stretch
that is too long, so a node that already holds one passes on all else.

**Tests.** `a_branch_whose_middle_signature_is_hidden_does_not_cut_a_gateway_off`, `sync/tests/bundle/hidden_proofs.rs`.

**Cost.** A reader looks up each block of the accounts that have several segments in the bundle.

**Review.** The case on real processes fails with the order of insertion and the packer's limit both switched off, and the packer's tests fail without the limit.
A receive of a send in the stretch that is left out still travels (`a_stretch_that_no_reader_would_take_is_left_out_and_spoils_nothing_else`).
The check for a block that is listed twice went by the bundle's own account numbers, so a table that named an account twice got past it. That would also have let
copies of one payment lift a key's budget. It now goes by address (`a_second_name_for_an_account_does_not_let_a_bundle_list_a_block_twice`).
