# B8: keys that were signed without the marker (open)

## How it showed
A tester found it on real processes. The last build without `wallet-keys.log` minted "Große Flut", and paid "Mayıs gıda" and a grant for a send.
The current build then ran on that folder, and wrote no marker. A still older build accepted the folder, and minted and paid all three again.

## Cause
The marker is written only with a mint or a batch of grants that has a key of the newer form. The keys that are already in the wallet log are not looked at.

## Why it is open
No fix was built. The wallet log holds only a key's hash, so a node cannot tell which names are of the newer form. To write the marker in every folder that has paid anything
would also shut out an earlier build that finds all its keys, which `a_key_that_an_earlier_build_would_not_find…` forbids. It takes a downgrade by two builds, against the operator's guide.

## Test
`such_a_key_that_was_signed_without_the_marker_gets_one` in `crates/kestrel/tests/agency.rs` is expected to fail.
