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
