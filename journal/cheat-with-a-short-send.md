# A short send spared a cheat his hour

**Found by** the deterministic simulation, in seeds 1152921513026882916 and 1152921513026911980.

**Seen.** A cheat had claimed one send twice on a branch that lost, and also had a short send. The ledger never forced his waiting send, so its payee waited for the agency's order.

**Cause.** The flag of an account in arrears is given without reading its losers. `is_only_short` took that flag to mean that there was no second receive.

**Fix.** It looks for one. The test is `a_short_send_does_not_spare_a_cheat_whose_second_receive_has_lost`.

**Cost.** The ledger reads the losers of a forked account that owes only for short sends.
