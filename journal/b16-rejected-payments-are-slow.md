# B16: hundreds of rejected payments become final slowly on a light wallet

**How it showed.** A tester merged two valleys of about 2,700 blocks each, with one cheat, on real processes (P11). The ledger had nothing provisional after 40 s. Two light wallets still had hundreds of `unfunded` payments that were not final,
and settled one or two a second, for some 40 KB each. Six of ten runs took over 300 s, at 7ae947d as well as later, on a loaded machine. After a new ledger key, or an old or empty disk, such a wallet tells no balance meanwhile. No answer was wrong.

**Cause.** It is not known. The tester's guess is that each needs a proof of its own, and that few fit in a report.

**Fix.** None was tried. It was found late.
