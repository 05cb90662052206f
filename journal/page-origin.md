# A service worker could read the next link

**Problem.** A program on a stopped node's port could leave a service worker, which answered for the origin and read the next token. [Six cures were tried](b23-page-secrets.md), and the two that held lost the browser's unanswered orders.

**Decision.** The link has a new host name for each start, with 64 bits that are derived from the token. What the page stores is kept by the node, in `KEY.page`.

| Option | Why not |
|---|---|
| Clear the old origin from a fresh page, and then send the token there | It deletes the storage too, so the node must keep that anyway. A tab that the other program still has open stays in the origin. |
| Unregister the worker from an `<object>`, which bypasses workers | A worker that still controls an open tab lives on, and can list the addresses of the origin's other tabs. The `<object>` also needs a parent on the same site, and so a fresh port. |
| A fresh port | There are under 65,536, and a page can plant a worker on each through frames. It also breaks a forwarded port. |
| A fresh address in 127.0.0.0/8 | It breaks a forwarded port, and the language could not follow in a cookie. |
| Keep the storage in a frame of a fixed origin | A worker can be left there, and could then forge orders and names for good. |

These five were reasoned about, and not built.

**What the name needs.** A browser may try ::1 first for a name under `localhost`. A node that had only 127.0.0.1 would send its link to any program on ::1, even while it runs. So the node takes the port on both, or else a free port on both.

**The storage.** `localStorage` is still what the page reads, so that no screen has to wait and tabs agree. It is filled from the node once for each origin, and each change is marked until the node has written it.
Only signing waits for that. Another change that a kill overtakes is lost, such as that an order has been seen, and the page then tells of that payment again.
The file is beside the key, because the page's records are what guards against paying or serving twice after a data folder is restored.

**Earlier releases' storage.** A frame of the old address is denied its storage, so the tab goes there once, with no token, and returns with the entries in a fragment. A random ticket ties the answer to the visit. A cookie of `kestrel.localhost` says that this browser has done so.
A worker that is already there can keep the tab, or forge the entries, as it always could. It gets no token, and the link works when it is opened again.

**The screen.** A locked tab, or a till in mid-sale, names its screen in a short-lived cookie as it is left, and the new link returns there. The key with which it was told "Hand it over" does not follow, so a sale that was served shows as an earlier one.

**Not changed.** A page at the API's own address keeps its storage in the browser. The Android app has a browser of its own, which loads no page while the node is down. Browsers allow no worker on a network's address over plain HTTP.

**Cost.** A payment from the page waits for one more synced write. The browser asks for the camera after each start. Browsers on one machine now share their orders and names. A browser that does not resolve names under `localhost` needs the API's address in the link, and has no protection. Only Chromium was tested.

**Tests.** `browser/stopped-port.test.js` and `browser/page-storage.test.js`. The other browser tests open the API's address, so that their pages outlast a restart.
