# No link over IPv6, or below 1,500 bytes

**Seen.** Two nodes never linked over IPv6 with a 1,500-byte MTU, or over IPv4 with 1,492.

**Cause.** Every handshake was padded to 1,472 bytes, which allows for IPv4's headers alone, and may not be fragmented.

**Fix.** A datagram has at most 1,232 bytes, which fits the least MTU that IPv6 allows. Finding each path's own size would add probes
and a state that loss can fool.

**Tests.** `no_link_over_ipv6` in `regressions/surface.py`. The link's test rig now refuses any datagram that would not fit 1,280 bytes over IPv6.

**Cost.** By calculation, headers take 4.1% of a full datagram in place of 3.4%. An IPv4 path below 1,260 bytes still gives no link.
