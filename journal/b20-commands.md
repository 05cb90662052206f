# Commands that misled

| Seen | Cause | Fix |
|---|---|---|
| With its output on a full disk, `pay` paid and exited with 1. | An error in printing was the command's error. | `pay` and `claim` give the result on standard error, and succeed. |
| An Arabic idempotency key gave "does not answer" and "may have been paid". | The client could not make a header of it, and took that for silence. | It sends the key's bytes. A blank key, or one with a control character, is refused before anything is sent. |
| `key restore` got no voucher beside a light wallet. | Only a full node looked the key up. | A light wallet passes the request along its route, and keeps the last 16 answers (`device/src/vouchers.rs`). |

**Tests.** `pay_fails_after_paying`, `idempotency_key_must_be_ascii` and `restore_fails_beside_a_light_wallet` in `regressions/surface.py`, and two in
`crates/kestrel/tests/wallet/commands.rs`.

**Cost.** No new message: gossip's `Want` and `Runs` now also cross light wallets' links, for one `open` at a time. Any key in range can cause
one such request a second. A restore beside a light wallet takes one more redial, of 4 s, and still needs a route to a full node.

**Tried against it.** A restore through four light wallets in a row took 8 s. Four restores at once beside one light wallet all succeeded, 4 s apart.
Keys with Arabic, outer spaces, a tab or 40,000 characters each paid once when they were sent twice.

**`key restore` and certificates.** A tester noticed that a restored key file has no node certificate, and that only the operator's guide said so. The phrase cannot hold one, so the command now says that it must be accepted again.
`a_voucher_comes_back_through_two_light_wallets` requires those words.

**`history --last 0`.** A tester saw it print "no payments yet" for a wallet that had some, since it asked for none. The command now refuses 0. Shown by `history_refuses_to_list_no_payments` in `crates/kestrel/tests/agency.rs`.

**Three of the operator's commands.** A tester found each. Their tests are `nothing_is_backed_up…`, `a_new_ledger_whose_database…` and `an_audit_passes_though…` in `crates/kestrel/tests/agency.rs`.

| Seen | Cause | Fix |
|---|---|---|
| `backup` and `restore` wrote into the mirror of a running ledger. | Only the data folder was locked. | The ledger locks its mirror too. So two running ledgers can no longer be given one mirror. |
| After `replace-ledger` had been refused its database, it refused its own folder as not empty. | It had written the new log there. | It removes that log. |
| `audit` panicked when its reader had gone, as `head` soon has. | It took that for an error in printing. | It prints as the other commands do. |
