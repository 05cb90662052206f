# One request was paid twice

**Found by** independent tests of the wallet's pages and of the commands. Back, a second tab, a second scan or a second `kestrel pay` paid one
request again. "This is another" paid the previous request.

**Cause.** Only the page guarded against a repeat, and it compared payee and amount. The wallet never knew what a request asked for.

**Fix.** The wallet log has two new entries, so the folder's format is 10. `Asked` is written when a request is read. `ForSale` goes just before a send's entry.
Signing refuses more than is left. A rejected send counts at face value, since it flips back or is repaid as a debt. The page only shows what is left.

| Option | Why not |
|---|---|
| Sum the owner's notes alone | A note is written after its send, to another file, and only 1,024 are kept. They are counted as well, which covers sends from before the upgrade. |
| Give the amount in the order | Existing programs would not send it. |
| Pack the amount into the request's name | That leaves 32 random bits, or changes every stored note. |

These were weighed, and not built.

**Tests.** `device/tests/sales.rs`, `browser/sales.test.js` and the case `one_wallet_pays_one_request_twice`.

**Cost.** Two more entries in the wallet log for each sale, and no further sync. That was not measured. A request can no longer be overpaid.

**What remains.** A lost disk forgets which request a send paid. `maybe-paid` then catches a repeat at the same price, but not the whole of a request that was paid in parts.

## Smaller faults on the same path
| Fault | Cause | Test |
|---|---|---|
| A stopping node's 503 lacked `signed` | The stop was passed on as it came. | `stopping_node_does_not_say_that_it_has_signed` |
| An order that was abandoned at the PIN "got no answer" | The try was still open while the PIN was asked for. | `sales.test.js` |
| A deleted note was sent | An empty field fell back on the stored note. | the same |
| A fresh payment was an "Earlier sale" | Only opening a new code made a sale the tab's current one. Showing an unpaid code now does too. | the same |
| A double tap opened a till for any amount | "Let them choose" took taps at once. | the same |

## What an independent test of the fix found
- After a restored folder the page overrode `maybe-paid` by itself, since it had shown the earlier payment, and so paid a code again. It now does so only if this browser has tried no order for that request.
- An order for a request was taken for the retry of an unanswered one with no request, and lost its name. It is now always another sale.

`browser/paid-codes.test.js` has both.

An independent test of the core found that the page overrode `maybe-paid` for a short payment that was still owed, which was then paid twice. It now asks (`browser/short-payments.test.js`).
