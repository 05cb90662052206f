# B25: a light wallet's wallet log grows with every claim

**How it showed.** A tester of the clients paid one light wallet a cent 24,000 times. All was settled, and her wallet log had 28.8 MB: 1.2 KB for each receive, and about 5 KB where each is synced alone.
P58 promises that her disk is bounded. Her other log stayed under 5 MB.

**Cause.** The wallet log has every block that its owner has signed, each sync padded to a page, and is never compacted.

**Fix.** A light wallet rewrites the file once it has grown by a quarter, and by 192 KB. The new file has each record three times, a page apart, so any two bad pages still lose nothing.
It drops the padding, receipts that a later one covers, and the BLS half of a settled block's signature. A block then takes **676 bytes**, measured over 150 sends and 150 receives on virtual time.
A log that has lost an entry is never rewritten.

**What remains.** It still grows by that much for good, and a full node's is not compacted. Every block stays: an idempotency key may be retried at any time (P20), a cut-off full node may lack her settled blocks,
and a new ledger key may leave this the only copy of one. Dropping settled receives would save about half, and was not built for the last two reasons.

**Tests.** `a_wallet_log_keeps_every_key_and_receipt_in_under_a_kilobyte_a_block`, and three in `store/tests/recovery.rs`: a power cut at each step, a full disk and two bad pages.
`a_light_wallet_s_disk_does_not_grow…` is still expected to fail. It now compacts as often as it may, since with the default slack it passed by the luck of when it looked.
