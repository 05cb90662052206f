# Forfeited money had no way back

**Seen.** The lien took money for a forced send, `forfeits.csv` named who went short, and no command could pay them.

**Fix.** `kestrel grants` takes `forfeits.csv` as it stands, and the operator's guide runs it. A conversion to `address,cents,reference`
was not enough: a forfeit that grew would be reported as `changed` and never topped up, and one whose bearer spent the money on would be
paid again to each new bearer. So a forfeit is paid as [compensation](b08-agency-paid-twice.md) is, with what the send has forfeited as its cap.

**Tests.** `a_forfeit_is_paid_out_once_although_it_grows_and_the_agency_loses_its_disk` in `crates/kestrel/tests/fraud.rs`, the guide's
own test, and two in `crates/agency/tests/payout.rs`.

**Cost.** The agency pays from its reserve, so `forfeited` on the console does not fall. No format changed.
