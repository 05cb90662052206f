# A scan never ended

**Found by** CI, where "a restarted phone catches up…" waited once in vain for its Pay button.

**The cause was not proved.** Those steps passed in 111 further tries under load, and the decoder read all of about 4,000 random requests. Reading left two ways, and both are closed:

| Way | Fix |
|---|---|
| A camera that failed to start was never tried again, and the page only offered a photo. | A busy camera is tried each second. "A camera that is busy at first…" in `browser/codes.test.js` fails without that. |
| The test could film the code of the screen before. | It first waits for the request's text. |

A failing browser test now prints each page's address and text.
