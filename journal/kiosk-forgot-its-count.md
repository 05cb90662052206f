# A kiosk on an empty disk enrolled past its quota
**Found by** an independent test of the operator's tools. With no uplink it showed 0 of 3 used, and the household that it enrolled was void.

**Cause.** It counted only the accounts in its data folder.

**Fix.** It also lists them in `KEY.enrolled`. Refusing to enrol until it has caught up would stop a new kiosk that is cut off.

**Test.** `kiosk_on_an_empty_disk_enrols_beyond_its_quota`.

**Cost.** One more sync, and 32 bytes, for each enrolment. The file lacks enrolments from before this version, and shows nothing if it is lost too or cannot be written.
