# B25: a light wallet's wallet log grows with every claim

**How it showed.** A tester of the clients paid one light wallet a cent 24,000 times. All was settled, and her wallet log had 28.8 MB: 1.2 KB for each receive, and about 5 KB where each is synced alone.
P58 promises that her disk is bounded. Her other log stayed under 5 MB.

**Cause.** The wallet log has every block that its owner has signed, each sync padded to a page, and is never compacted.

**Open.** No fix was tried. The idempotency keys of her sends must stay for good (P20), so it cannot be bounded, but settled receives and the padding could go.
That would rewrite the one file that no peer can give back, and the rules on signing read it. Only a payer who really pays her can make it grow.

**Test.** `a_light_wallet_s_disk_does_not_grow…` in `device/tests/light/no_cure.rs` is expected to fail.
