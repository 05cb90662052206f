# A kiosk that knew less overruled what a stall held

**Found by** an independent test of light wallets on real processes.

**How it showed.** A cut-off kiosk warned of a replay, restarted, and then passed it. A stale kiosk also passed a replay that the stall, with the payer's newer leaf,
would have caught alone. Each time Risky became "Hand it over", and the payment ended `lost`.

**Cause.** Any later word of a node replaced its warning, though a restart empties its memory of blocks that it could not take. And a passed check was returned before the wallet looked at its own leaves.

**Fix.** A cut-off node can take a warning back only with a newer state root (`may_have_forgotten` in `light/src/wallet/checks.rs`). Its word passes no payment
against a leaf that is newer than its root. Logging the kiosk's memory was not tried: it would not survive an old disk, and the stall has the signed warning on hers.

**Tests.** `kiosk_restart_turns_a_failed_check_into_hand_it_over` and `stale_kiosk_passes_a_replay_that_the_stall_would_catch_alone`, in `regressions/light_cases.py`.

**Cost against a973a480.** A false warning also stands until a newer root, a gateway's word or finality. A kiosk gives one for an honest traveller's payment that reaches it after the traveller's newer leaf.

**What remains.** A stall that first asks after the kiosk's restart gets no warning.
