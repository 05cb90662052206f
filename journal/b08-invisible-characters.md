# B8: a name that differed by an invisible character paid and minted twice

**How it showed.** Found by a tester. A Persian name with a half-space (U+200C) for its space paid and minted again. So did a Khmer one with U+200B, and an Arabic one pasted with U+200F.

**Cause.** [Folding a name](b08-names-in-capitals.md) kept Unicode's default ignorable code points, which are neither white space nor removed by NFKC.

**Fix.** They are dropped first. For what an earlier build paid, the name is also looked up without them, and with U+200B or U+200C for every space.
The same run showed that "izmir" paid again after an earlier build's "İzmir", so İ is tried for every i, and for each that starts a word.

**Test.** `invisible_characters_do_not_count` in `crates/agency/src/grants.rs`.

**Cost.** Names that differ only in those characters are one name. If an earlier build paid a name with one elsewhere, it is known only when typed with it again.

## What remains
French capitals often drop their accents, and "AIDE FEVRIER" is not "Aide février". A name does not say what language it is in, and in Vietnamese "bé" and "be" are
different words. Dropping Latin accents would leave the second of two such programmes unpaid, and call it paid. `french_capitals_without_their_accents…` is expected to fail.
