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

**What remains.** A stranger with 64 addresses looks like 64 honest callers on slow links, who must not displace one another.

## Take the token
While a node was down, a program on its port was sent the token by commands and open pages, and spent with it after the restart. Each start
now makes a new token. So that a stall's page is not locked by every restart, a page keeps a renewal key that it never sends, and works the new
token out from a challenge (`node/src/api/token.rs`). Shown by `token_goes_to_whoever_has_the_port`, and for pages in `browser/wallet.test.js`.

**Cost.** A script must read `api-token` again after a restart. A page that is not on loopback needs a new link then, and so does every page
once after this upgrade.

**What remains.** A page that is *reloaded* from the impostor runs the impostor's script, which can read the renewal key. A browser cannot
tell two programs on one port apart over plain HTTP.
