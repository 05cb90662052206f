# A damaged light log passed for a whole one

**Seen.** One flipped bit cut off all later records with no warning, and the wallet told a wrong balance. `kestrel dump` cut the log too.

**Cause.** Damage was treated as a torn write, and `Restored` came before it.

**Fix.** A mark follows each sync, so a bad record before a mark is damage. A sound record after a bad one would not do as the sign, since a power cut
can leave that, and a cut-off wallet must not stop after a flat battery. On damage the wallet withdraws `Restored`, keeps the later records that a witness needs,
and replaces the file in one step. `dump` only reads, and warns.

**Tests.** `damaged_light_log_passes_for_whole`, `dump_cuts_a_light_wallets_log`, `device/tests/witness_disks.rs`, `store/tests/recovery.rs`.

**Cost.** Eight bytes a sync. Old logs open as before; an older build would cut a new log at its first mark.
