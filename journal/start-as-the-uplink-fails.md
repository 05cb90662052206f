# A phone that starts as the uplink fails waits two minutes

This is open.

**Found by** runs of `kestrel sim road`. Light wallets that restarted just after their gateway was killed answered `not-ready` for 120 s, with a certified kiosk in reach.

**Cause.** A dead link is noticed only after 10 s, or 43 s if it rests. Until then the neighbours claim a route to the ledger, and [a claim stands](b03-old-disk.md) for 120 s even if it is withdrawn.

We first suspected distances that count to infinity. On virtual time, in catchments of 200 and 700 phones whose uplink's end was noticed at once, all 90 phones that restarted in the next minute could sign after 7.1 s.
A silent uplink gives the full wait with a single relay. The runs of `road` were not traced, so a slow count may add to it there.

**Why it is not fixed.** The wait could end once the route is withdrawn, the distance is infinite and a kiosk has answered. But an old disk with an old guard sees just the same, if its last block reached the ledger by another gateway.
Today that phone gets its block back if the uplink returns within two minutes, as a patchy one often does. With a shorter wait it would fork. A guard that agrees proves nothing, since it may have been restored too.

**Tests.** In `device/tests/light/waits.rs`, `a_sound_disk_that_starts_as_the_uplink_fails_can_pay_within_a_minute` is expected to fail.
`an_old_disk_that_starts_as_the_uplink_fails_does_not_fork_if_that_is_back_in_100_s` passes, and shows what the wait is for.
