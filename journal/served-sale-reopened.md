# A new link returned to a sale that had been served

**Found by** CI, where "one payment answers one request, on a full node whose disk was lost" timed out once.

**It showed as** the code of the last sale, with "Not paid yet", in place of the home screen.

**Cause.** The open tab asked the node about its served sale, which the empty disk did not know, and so went back to the code. That screen always asked for the next link to return to it.
The test failed whenever the tab asked before the link was opened.

**Fix.** Only an unfinished sale asks for that. It costs nothing.

**Test.** "the next link does not return to a served sale…" in `browser/unfinished-sales.test.js`.
