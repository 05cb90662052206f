# Owners waited for their last signatures
An owner signs only after a block [that is shown to be hers](b01-replaced-ledger-key.md#the-thief-answered-as-the-ledger). A tester of that fix found these hold-ups, on real processes.

## `replace-ledger` dropped last signatures
**How it showed.** The first side was a gateway that had got her last block settled. After the new key, her old disk needed an overrule, though the second side had her signature.

**Cause.** The sides are copied in order, and a block that is held never gains a proof.

**Fix.** A block that is its account's last on any side goes in with the proof of any side that has one. Test: `a_new_ledger_has_each_last_signature…` in `kestrel/tests/ledger/equivocation.rs`.

**Cost.** The command reads each side once more, and keeps about 100 bytes for each account. That was not measured.
