# B8: after a roll back of the agency's node, the same command minted and paid again

**How it showed.** A tester minted "Große Flut", paid "Mayıs gıda" and a grant for a send, started the previous build on the folder, and repeated the commands. All were signed again (P66).

**Cause.** The idempotency keys of [such names](b08-names-in-capitals.md) and [such grants](b18-advice-on-what-is-set-aside.md) had changed, and the folder's format had not.
The earlier build found every payment recorded, so nothing was doubtful, and found none under its own keys.

**Fix.** Before it signs under such a key, the node writes `wallet-keys.log`, which an earlier build takes for a wallet log of format 8 and refuses. No other folder changes.

**Test.** `a_key_that_an_earlier_build_would_not_find…` in `crates/kestrel/tests/agency.rs` checks the file. The refusal itself was seen with the earlier build's binary.

**Cost.** Such a folder cannot be rolled back at all, even to a build that knows the keys and not the file. One more sync for each batch that has such a key. The next format must be 9.
A folder in which one of those builds has already signed such a key has no marker until this build signs another, or repeats that mint.
