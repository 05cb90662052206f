# A tap went to whatever had moved under the finger

**Found by** a browser test that failed once in CI. It tapped a payment in the history, and the home screen stayed.

**A wrong guess.** We blamed the redrawing of the list, and made that test wait for finality. A second reader tried both in Chromium: a tap survives a redraw, and does not survive a move.

**Cause.** Chromium gives a tap to what is at that point when the finger lifts. The gauge and the notes above the history come and go as a payment settles, so the list moves.
The tap then opened the next payment, or nothing. Over twenty other tests tap a row of the history, and any tap on a wallet's page could go astray in this way.

**Fix.** The wallet's page gives a tap to the link or button that the finger came down on (`followTouches`).

**Test.** "a tap opens the payment that it has touched…" in `browser/left-sales.test.js`. Without the fix it opens the grant in the next row.

**A fault of that fix.** An independent test found that Cancel, touched just as a payment's answer came, took its payer from "Paid" to the home screen. A new screen now ends the hold on a touch.
The test is "a link that she has touched…".

**What remains.** The page can still move just before the finger comes down. A touch on anything but a link or a button, a button that was drawn again during the tap, a mouse and the console are as before.
