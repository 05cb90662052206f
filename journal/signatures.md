# Taking the signatures off the slow link

**Problem.** With one Ed25519 signature a head, a `halves` bundle is 19.5 MB, and about 65% of that is signatures. Where
people pay seldom it is over 90%. The goal was `halves` within 600 s, with no trust in the packer.

**Chosen: BLS seals, beside Ed25519.** It is the only candidate that meets the goal. It costs nine times the CPU to check
a bundle, a third more disk, and about 900 lines. The format is in `docs/bundles.md`.

## Candidates
| | Commit |
|---|---|
| **Ed25519**, one signature a head | bd852f7 "Add bundles: many blocks in few bytes..." |
| **Half-aggregated** Ed25519 (Chalkias et al., 2021), 64 heads at a time | 3f7f4b9, removed in 82403f9 |
| **BLS** seals of 64 heads (`blst`, signatures in G1) | 8ac9dd5, d864716 |

To compare like with like, all three were built on d864716 and run on one forged network; "Ed25519" there is that commit
with sealing and shares turned off. Traces have seed 4711. The 32 cores were shared, at a load of 50 to 150, so trust the
bytes and the CPU seconds more than the wall times. Each figure is from one run.

## Time to agree
`bench/merge.py` at its defaults, with every verdict checked.

| | Ed25519 | Half-aggregated | **BLS** |
|---|---|---|---|
| `halves`: seconds | 1,084 | 797 | **420** |
| bytes on the link | 21.2 MB | 14.5 MB | **7.7 MB** |
| CPU seconds a node (limit 120) | 30 | 29 | 88 |
| `ridge`: seconds | 218 | 164 | **106** |
| bytes on the link | 4.19 MB | 3.07 MB | **1.94 MB** |
| CPU seconds a node (limit 30) | 8 | 8 | 17 |

The figures below are from `crates/store/examples/bundles.rs`: a bundle's bytes, and the CPU seconds to verify it.

| | Ed25519 | Half-aggregated | BLS |
|---|---|---|---|
| `unlike.py seldom` | 8.70 MB, 2.7 s | 4.73 MB, 3.6 s | 0.72 MB, 41.5 s |

Checking uses all cores. On one core, `halves` would wait about 70 s more for it, and still be 300 s ahead.

## An aggregate cannot be taken apart
One seal for a whole bundle would be smallest, but passing on any head would then mean naming and checking all 200,000.

| Heads a seal, on `ridge` | 16 | **64** | 128 |
|---|---|---|---|
| bundle | 1,813,015 B | 1,737,555 B | 1,724,915 B |
| to check one seal | 5.6 ms | 20 ms | 40 ms |

Going from 64 to 128 saves 0.7%, and doubles the cost of everything below.

**Passing on to a peer that has some.** The holder sends the seal, and points at the heads that the peer has.

| | Ed25519 | Half-aggregated | BLS |
|---|---|---|---|
| the peer lacks the last 1% of `ridge`, so a few heads of nearly every seal | 431 KB, 0.1 s | 1,172 KB, 1.0 s | 112 KB, 10.7 s |

That is the worst side of seals: fewer bytes, but a hundred times the CPU, because the peer checks every head again.
Half-aggregation is worse than no aggregation here, since all 64 commitments must cross. For one head alone, a BLS bundle
is 195 bytes and 20 ms. So a bundle of under 64 heads is never sealed, and sealed heads are not announced as live news.

**Five valleys** (`unlike.py five`, 100,000 heads). The sum of all bundles until all five agree.

| Order of meeting | Ed25519 | Half-aggregated | BLS |
|---|---|---|---|
| along a line and back, 8 bundles | 39.9 MB, 13 s | 27.4 MB, 15 s | 14.8 MB, 131 s |
| through one hub, 8 bundles | 39.9 MB, 13 s | 27.4 MB, 15 s | 14.7 MB, 132 s |
| changing pairs, a quarter of the trade before each turn, 20 bundles | 72.6 MB, 23 s | 46.0 MB, 30 s | 17.1 MB, 293 s |
| the same, with 90%, 5%, 4% and 1% of the trade | 56.7 MB, 17 s | 40.3 MB, 25 s | 16.0 MB, 251 s |

I feared that half-overtaken seals would pile up. In the last row they raise BLS's CPU from 10 times Ed25519's to 15, and
hardly show in the bytes.

**A fork's proof.** The heads of an account that is known to be forked are never sealed. A branch of an `open` and one
block is then 411 bytes, and needs nothing else. If the fork is found after a head was sealed, that branch is 4,506 bytes,
and its reader needs the opens of the seal's 64 accounts.

**One bad signature.** Checking shares on arrival would cost 1.1 ms a block, and checking them before packing would double
a merge's CPU. So only the reader checks. It pleads for the seals that fail, and the giver halves them. No body crosses again.

| Garbled shares on `ridge` (33,000 heads) | Round trips | Plea and mend | CPU, both ends |
|---|---|---|---|
| one | 1 | 1,099 + 243 B | 0.1 s |
| 0.1% | 2 | 47 + 11 KB | 3 s |
| 2% | 12 | 418 + 113 KB | 33 s |
| all | 17 | 572 + 2,201 KB | 55 s |

So a relay that garbles everything can take us back to about Ed25519's bytes, and past the CPU limit. It changes no
verdict. The search stops at four pairings a head; unbounded, 2% took 41 s. The giver does not remember what it found, so
each new bundle with that head costs another plea.

## The rest of the bill
| One core | Ed25519 | With BLS |
|---|---|---|
| sign a block | 19 µs | 201 µs |
| check a live block | 49 µs | 49 µs (its share would be 1,117 µs) |
| check a head in a bundle of `ridge` | 36 µs | 330 µs (both with the hashing) |
| make a key | | 223 µs |
| check a key at enrolment | | 102 µs |

- **CPU a day.** A phone that hears 4 million blocks live checks only Ed25519: 200 s by the table, as before. BLS alone
  would be 4,500 s, which is why blocks are signed both ways.
- **Saved, and phones a machine.** `kestrel sim` with 20 phones, at bd852f7 and at 8ac9dd5: p99 to saved 0.107 s and
  0.112 s; CPU of the whole run 23.2 s and 21.8 s; largest process 31 MB both times. I did not look for the most phones
  that a machine can run.
- **Live bytes.** Each signed block carries 48 bytes more, and each `open` 96. In that run all links together carried 23.0 KB
  and 25.3 KB a payment. Settled history needs no share and no seal, so a gateway's download is unchanged.
- **Disk.** A forged log went from 156 to 207 bytes a block. A sealed head takes 69 bytes in its seal, and 16 beside its block.
- **Forge.** 1,798 CPU seconds for the 8.8M blocks of `halves`, so about 32 s for 5M on 32 free cores. It was a ninth of that.
  On the loaded machine it took 205 s. This is the cost that I underrated: every full-size benchmark pays it.
- **Restart** reads no seal and no key. I saw 2.0 to 4.4 s on the loaded machine, alike for all three.
- **Code,** without tests: about 900 lines, of which 330 are for garbled shares. Half-aggregation was 70 lines on top of the
  same seals, and would need no mending.
- **Maturity.** `blst` is audited, and Ethereum's consensus rests on it, though with signatures in the other group. The
  scheme is the IETF draft's basic one. It needs no proof of possession, because a seal's messages all differ.
  Half-aggregated Ed25519 has a paper and no kept library, so its 55 lines of curve arithmetic were our own.

A block now counts if either scheme vouches for it, so a break of either would let blocks be forged.
