# An erased household that enrolled the same phone again was never seen
**Found by** an independent test of the pages. The kiosk said that the first details stay, or the agency said "New: 0". The household got nothing, though the page had promised that the agency is asked.

**Cause.** Details for an erased account are dropped, so that no old list brings them back. A new enrolment was dropped in the same way.

| Option | Outcome |
|---|---|
| Let a later record undo the erasure. | Only calendars say which is later, so a fast one would bring erased details back. Tombstones at kiosks and on the chain are final too. |
| Refuse it where the erasure is known, and else tell the agency. | Chosen. A wrong calendar then costs a needless question, or a missing one. |

**Cost.** The household needs a new key. A kiosk that erased the record before this release still says that the first details stay.
**Tests.** `erased_phone_that_enrols_again_is_never_seen`, and `an_erased_key_is_refused_or_listed`.
