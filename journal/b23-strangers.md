# What somebody with no key could do

## Take the API and 400 MB
A thousand unfinished requests each held a descriptor and a buffer of 400 KB. A buffer is now 32 KB, and beyond 256 connections that have
shown no token the oldest is closed. There is no time limit, since one would race with clients that reuse an idle connection.
Shown by `idle_connections_take_the_api_and_the_memory`.

**Cost.** A request's head may have 32 KB. A client that opens over 256 connections before it uses any loses the oldest.

## Keep every new link out
One address could hold all 64 places for handshakes. A newcomer who has proved its address now displaces the oldest handshake of the host that
has most, or of the port that has most on its own host. Shown by `stranger_holds_every_handshake_place` and
`a_stranger_who_finishes_no_handshake_does_not_keep_a_peer_out`.

A stranger with 64 addresses got past that, with one handshake from each. So a listener also remembers the hosts of its last 4,096 handshakes that
gave no link, and a newcomer displaces a host that has two more of those than it has. That gives the stranger the first 10 s.
Shown by `a_stranger_with_more_addresses_than_there_are_places_does_not_keep_a_peer_out`.

**What remains.** A stranger who never uses an address twice looks like a crowd of honest callers on slow links, who must not displace one another.
`a_stranger_with_a_new_address_for_every_handshake_does_not_keep_a_peer_out` is expected to fail.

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
