# No link over IPv6, or below 1,500 bytes

**Seen.** Two nodes never linked over IPv6 with a 1,500-byte MTU, or over IPv4 with 1,492.

**Cause.** Every handshake was padded to 1,472 bytes, which allows for IPv4's headers alone, and may not be fragmented.

**Fix.** A datagram has at most 1,200 bytes, the least that QUIC allows. The first fix chose 1,232, which gave no link on IPv4 paths of 1,228 to 1,259 bytes.
Each flight of a handshake still fits one datagram. A dialler whose peer answers probes but no handshake now logs a warning. Finding each path's own size would add probes
and a state that loss can fool.

**Tests.** `no_link_over_ipv6`, `no_link_over_the_narrowest_path_that_quic_allows` and `a_path_too_narrow_for_quic_is_not_logged` in `regressions/surface.py`. The link's test rig now refuses any datagram that would not fit 1,280 bytes over IPv6.

**Cost.** By calculation, headers take 4.2% of a full datagram in place of 3.4%. QUIC cannot link over an IPv4 path below 1,228 bytes.

**What remains.** Each has a test in `link/tests/simulated.rs` that is expected to fail.
- RFC 9000 requires a first datagram of 1,200 bytes and forbids fragmenting it, so a narrower path would need a layer of our own under QUIC. Every IPv6 path is wide enough.
- By satellite, a restarted peer took up to 7.7 s to find in 20 runs ([more](link-start.md#time-to-find-a-link-again)). The round trips and their bytes take about 3.9 s, and a lost flight 1.6 s more, so no
  timer can keep 5 s under loss. By calculation, pinging every 1.8 s would keep it without loss, and double an idle uplink's bytes, which are paid for. That was not done.
