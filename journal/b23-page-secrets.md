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
