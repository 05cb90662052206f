# What somebody with no key could do

## Take the API and 400 MB
A thousand unfinished requests each held a descriptor and a buffer of 400 KB. A buffer is now 32 KB, and beyond 256 connections that have
shown no token the oldest is closed. There is no time limit, since one would race with clients that reuse an idle connection.
Shown by `idle_connections_take_the_api_and_the_memory`.

**Cost.** A request's head may have 32 KB. A client that opens over 256 connections before it uses any loses the oldest.

## Keep every new link out
One address could hold all 64 places for handshakes. Two fixes went by addresses: a newcomer displaced the host that had most handshakes, and then the one that had
left most unfinished. A stranger who never uses an address twice got past both, since that looks like a crowd of honest callers on slow links. Only an enrolled key tells them apart.

So a listener whose 64 places are taken now answers with a challenge, and keeps nothing. The dialler responds with its credential, signed over a cookie of its address, and repeats its flight.
That gets it one of 64 further places, which no stranger can take (`link/src/pass.rs`). Among those, a newcomer displaces the oldest of the key that has most, or else of the host.
The count of unfinished handshakes and the comparison of ports are gone.

Shown by `stranger_holds_every_handshake_place`, and in `link/tests/simulated.rs` by the three `a_stranger_..._does_not_keep_a_peer_out` and the three tests from `a_peer_links_while_...` on.

**Cost.** While the places are taken, a link needs one more round trip and two more full datagrams: in all 1.7 s on the standard link, and 7.1 s by satellite. Otherwise nothing changes.
There are two new kinds of datagram, which an older node ignores, so an older dialler gets no reserved place. The response is not encrypted, and shows an eavesdropper who is dialling.

**What remains.** 64 enrolled keys on as many hosts can hold the reserved places.

The first cookie was the same for an address for the whole run, so whoever overheard a response and shared that address could replay it for ever. A cookie now has the time in it, lasts 30 s, and comes back
in the response, and a key must answer a later one each time (`an_overheard_response_is_no_use_at_the_same_address_either`). A stranger whom an honest node dials can still relay that node's challenges, as any router on its path could, for one pass each.

## Take the token
While a node was down, a program on its port was sent the token by commands and open pages, and spent with it after the restart. Each start
now makes a new token. So that a stall's page is not locked by every restart, a page keeps a renewal key that it never sends, and works the new
token out from a challenge (`node/src/api/token.rs`). Shown by `token_goes_to_whoever_has_the_port`, and for pages in `browser/wallet.test.js`.

A command could still pair the old `api-address` with the new token, if the node was started on another port just then. A start now writes the address
first, and a command reads it last. Shown by `new_token_goes_to_the_old_port`.

**Cost.** A script must read `api-token` again after a restart. A page that is not on loopback needs a new link then, and so does every page
once after this upgrade.

**What remains.** A page that is *reloaded* from the impostor runs the impostor's script, which can read the renewal key. A browser cannot
tell two programs on one port apart over plain HTTP. A key that cannot be exported is no cure, since that script stays in the tab and can use it after
the restart. Nor is a service worker, which the impostor can replace. `browser/wallet.test.js` has a test that is expected to fail.
