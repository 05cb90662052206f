# Light wallets carry full nodes' bundles

## The problem
Once most phones are light wallets, two full nodes seldom have a link to each other. A session cannot cross the gap: it takes a
dozen round trips, and with a walker one round trip takes hours. Light wallets' own gossip holds 1 MB of evidence, and a
valley's three days are a million blocks. The target was a merge through three wallets in 1.3 times the direct link's time, and
one that ends with only a walker. A resident in a mesh that is being settled was to pay nothing for it.

## The options
Only the last was built. The others were ruled out on paper.

| Option | Why not |
|---|---|
| Tunnel a session through the wallets | It does nothing for a walker, so a second mechanism would be needed anyway. |
| Every full node packs its backlog unasked, and every wallet fetches every bundle | Each resident pays for each full node. A node cannot know which checkpoint its readers count, nor when to stop packing. |
| Nodes advertise, and whoever sees another digest packs | Under load digests never meet, even between nodes that have a link. Ten nodes of one valley would all pack. |
| **Nodes advertise, and the reader requests** | It costs one more one-way trip. |

The reader's request does most of the work. It names the checkpoint to base the bundle on. It chooses one packer of many. A wallet
takes one bundle for each signed request, and deletes it when the request is withdrawn, so a packer alone can make nobody carry
anything. And it says up to where she holds the packer's log, as a version vector would, so a later payment crosses in under
1 KB and the backlog is packed once.

Transfers could already pass requests for pieces on towards a copy. So a wallet on the path relays, and one beside the path gets
only the advertisements and the manifests: under 20 KB in the test. Each relay adds two pieces to the asker's window.

## Figures
Real processes, `bench/merge.py --settled-all`, every hop a standard link, every answer checked. These are single runs of a
debug build, on a machine with a load of 30 to 90.

| Trace | New blocks a side | Direct | Three wallets | Ratio | Bytes on the busiest link |
|---|---|---|---|---|---|
| `ridge` at a tenth | 99,000 | 13.2 s | 21.6 s | 1.64 | 182 KB direct, 179 KB carried |
| 4,000 accounts with random amounts, about the bytes of a full `ridge` | 540,000 | 93.0 s | 100.6 s | 1.08 | 1,629 KB, 1,638 KB |
| The same, with 20% loss on every hop | 540,000 | 112.7 s | 141.8 s | 1.26 | 2,002 KB, 2,045 KB |

On standard links the cost was about 8 s at both sizes: the two advertisements, and the first piece, each cross four links. So the
ratio should be under 1.3 for a merge of over half a minute, and is over it for a small one. Full-size `ridge` was not run.
A wallet's heap was 3 MB.

With one walker (`--light 1 --walk 40`: 40 s at each end in turn, and 40 s between), `ridge` at a tenth ended after 332 s, early in
the fifth contact. That is the fewest possible: an advertisement, a request each way, and a bundle each way.

## One key could stop a merge
An audit of `260dc7c` stopped merges with one enrolled key in two ways. Each turned out to be one of a family. Every row is a test that
fails on that commit, the first four on real processes (`kestrel/tests/carried_attacks.rs`) and the rest on virtual time (`device/tests/merge`).

| Attack | Why it worked |
|---|---|
| `trickle`: a false packer sends a byte a second | The reader asked another packer only when no piece had come for a minute. |
| `junk`: 110,000 unsigned manifests | Each cost a kilobyte of the wallet's one budget for all packers, before its signature was checked. |
| False pieces under an honest bundle's id | They were charged to the honest packer. |
| Asking for an honest manifest again and again | The answers came out of the budget for all packers. |
| Asking for an honest piece again and again | The answers were charged to the honest packer. |
| Three packers that never answer | A reader had three places for requests, and kept each for an hour. |
| A relay that claims the nearest copy | A wallet asked only its nearest route, for ever. |
| An advertisement delivered first, with 200 hops | The first copy's hop count stood. |
| A request that reaches the packer by a side way | A wallet that saw the manifest before the request never asked for it again. |
| The reader's advertisement, echoed to a walker | The walker believed that it had a path again, and fetched nothing. |

There were two mistakes. We let the party that was waited for prolong the wait, and we charged what one key did to a budget that others needed.
[The two invariants](../docs/carried-bundles.md#two-invariants) are their opposites.

| Option | Why not |
|---|---|
| Require a least rate of a packer | A false bundle of 24 MB at 8 KB/s still takes 50 minutes, and an honest walker has no rate. |
| Keep three requests, and rotate them sooner | Withdrawing a request deletes the bundle that a walker is bringing. |
| Ask every packer at once | Ten full nodes of one valley would all pack the same blocks, and a walker would fetch them all. So the wait grows instead. |
| One budget for each neighbour | An honest relay would pay for a false packer behind it, and then carry nothing for honest ones. |
| Keep a budget for all flows together | A few keys use it up, and every merge then stops for days. |

This has a price. An honest merge that takes over a minute now makes a second packer pack, if one is in reach, and with a walker that is away for an hour five may.
A wallet's radio is bounded for each flow and no longer in all. The figures above were measured before this change.

## What is left
- Two readers in one valley who ask at the same moment get two bundles of the same blocks. Each fetches one, but a walker fetches both.
- A stranger who walks only from the packer to the reader carries nothing, since he has not been near her.
- A node that lacks over 24 MB, such as an empty one at full size, gets nothing this way.
- The budgets are on the heap, so a wallet that restarts often can be made to spend more.
- [The threat model](../docs/threat-model.md#carried-bundles) lists what keys can still do. The worst is crowding out an advertisement with sixteen others.
