# A renewed quota voided a kiosk's first households

**Found by** an independent test of the agency's tools. A cut-off kiosk enrolled its quota of 10, was renewed for 100, and enrolled 20 more. When its uplink returned, 7 or 8 of the first 10 had void vouchers.

**Cause.** The kiosk's running count was compared with the quota in each account's own voucher, and a backlog is not anchored in the order of enrolment.

**Fix.** An account is void if its own certificate has been used more often than its quota, or if the kiosk's total exceeds the highest quota anchored so far.
The first test alone would give a thief the sum of the quotas. The second alone would let an old certificate be used up to the renewed quota.

No verdict or posting depends on this, so stored checkpoints mean what they did. No valid account becomes void, and those that were voided wrongly become valid.

**Test.** `renewed_quota_voids_the_kiosks_first_households`. **Cost.** The snapshot has a new version, so a full node's first start after the upgrade replays its log.
