# Forfeited money had no way back

**Seen.** The lien took money for a forced send, `forfeits.csv` named who went short, and no command could pay them.

**Fix.** `kestrel grants` takes `forfeits.csv` as it stands, and the operator's guide runs it. A conversion to `address,cents,reference`
was not enough: a forfeit that grew would be reported as `changed` and never topped up, and one whose bearer spent the money on would be
paid again to each new bearer. So a forfeit is paid as [compensation](b08-agency-paid-twice.md) is, with what the send has forfeited as its cap.
Money that a bearer has sent on is listed under its payee even before she claims it, so a late claim changes nothing.

**Tests.** `a_forfeit_is_paid_out_once_although_it_grows_and_the_agency_loses_its_disk` in `crates/kestrel/tests/fraud.rs`, the guide's
own test, and three in `crates/agency/tests/payout.rs`.

**Cost.** The agency pays from its reserve, so `forfeited` on the console does not fall. An earlier version's export fails this
audit if a bearer had an unclaimed send.
