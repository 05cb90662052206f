# Finding phones on a local network

`mdns-sd` announces and searches. What is ours is whom to dial. These options were weighed on paper, and one was built.

| Rule | Why not |
|---|---|
| Dial all that are found | Links grow with the square of the crowd, and each pair has two. |
| The next few names, in a ring | A small ring dials both ways. A large one has long paths, and a newcomer breaks working links. |
| **Three at random among the names above our own** | Chosen. |

Only the lower name dials, so a pair has one link. All but the highest dial upward, so the mesh is whole, and no working
link is ever given up. The cost is that high names get more callers.

With 30 real nodes in namespaces on one bridge, there were 84 links within 4 s, which is exactly what the rule gives.
A node had 3 to 15. The bridge then saw 2.5 KB/s of broadcasts for all of them. Only the limit of 512 links bounds
callers for certain.

- **A name is a hash of network and account,** not random. After a crash the old announcement stays in caches, and under
  a new name the phone would be dialled twice. A killed node had its links back in 0.7 s.
- **We search again every 15 s while a dial is free.** mDNS backs off to an hour, and a phone that walks back into range
  with the same address announces nothing. The test unplugs a phone until it is given up, and plugs it in again.
- **An announcement proves nothing.** A dial with no link for 10 s moves on, and 64 candidates are kept. Somebody on the
  Wi-Fi who floods false names can still slow discovery, and fill the library's cache, which we do not bound.
