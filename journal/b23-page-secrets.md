# B23: a page's renewal key let another program spend after a restart

**Found by** a review of [the first fix](b23-strangers.md). A page that was reloaded while another program had the stopped node's port ran that program's script, which could read the key from which each new token followed.

**Fix.** The renewal key is deleted, and each start draws a random token. The Android app already opens each run's link. A stranger's page leaves more behind:

| It leaves | Cure |
|---|---|
| An open tab that reads `localStorage` | The token is in `sessionStorage`. Unanswered orders stay in `localStorage`, and so survive. |
| Its own page, in the tab where the new link is pasted. A change of fragment loads nothing. | The link has a query that is new with each token. |
| Scripts in the browser's cache | The answer to a link has `Clear-Site-Data: "cache"`. |
| A service worker | **None.** It answers before the node is asked, and reads the link. |

A new host name for each start, under `.localhost`, would defeat a service worker. It was not built: unanswered orders belong to the origin, and would be lost at the very restart that leaves them unanswered.

**Cost.** A browser needs the link after each start, and in each new tab. A locked tab returns to its screen when it gets the link.

**Tests.** `browser/stopped-port.test.js`, and "a retry finds its payment after a restart has changed the token". In the other tests the rig gives open pages the new token.

## Attempts against the service worker
We built each cure as a small server, and ran it in Chromium 156 after an impostor had left a worker beside a stored order.

| Cure | Who gets the link | The order |
|---|---|---|
| The link's answer has `Clear-Site-Data: "storage"`. | The impostor. The node is never asked. | kept |
| The link opens on a fresh port, whose page fetches that header from the usual one. | The node | **lost** |
| A new host name under `.localhost`. A frame of the old address was denied its storage. | The node | **lost** |
| The node answers the browser's check for updates with a worker that removes itself. | The impostor gets the first, and the node the next. | kept |
| The same, set off by a frame on a fresh port, which first clears the cache. Without that, a worker with `updateViaCache: "all"` stayed. | The node, after a pause of 6 s | kept |
| That page goes on once its frame has reached the node. | The impostor, whose worker lets the frame through. | kept |

Only the fifth kept both. But the browser chooses when to update a worker, and the sixth shows that the fresh page cannot tell when that has happened. It also needs a second port, which a forwarded port or a firewall would break.
The two sure cures lose the orders that guard against paying twice. So none was adopted, and the bug is open. The second would do once the orders were kept somewhere else that outlasts the data folder.
