# A sale that was still waiting became an "Earlier sale"

**Found by** an independent test of the clients.

**It showed as** "Do not hand over goods for it again" for a sale that had never got past "Wait", after a restart or after "Next customer".

**Cause.** The page took a counted payment for a served one, unless its sale was the tab's current one. A tab also returned to its screen only if a call had been refused first.

**Fix.** The browser keeps each sale as unfinished until a visible tab has shown "Hand it over" or "Risky" (`wallet/unfinished.js`). The history marks its payments, and leads back to it.
A tab that shows such a sale returns to it with the next run's link. The node cannot keep this record, since it does not know whether its answer was seen.

**Cost.** Up to about 250 KB of the browser's storage, for the latest 1,000 unfinished sales. In another browser, or once that storage is lost, a counted payment is an "Earlier sale".

**Tests.** `browser/unfinished-sales.test.js`. The test of a served sale in `browser/sales.test.js` used to leave during "Wait", and now waits for "Hand it over".
