# B8: a name that was typed again in capitals paid and minted twice

**How it showed.** Found by a tester. "Mayıs gıda" and then "MAYIS GIDA" each paid everybody, and each minted. So did Greek and German names, and "décembre" in its two encodings.

**Cause.** The idempotency key was made from the name in lower case. That is not case folding, and nothing normalised the name.

**Fix.** The name is put in NFKC and folded through upper case. The dot that Turkish capitals add to an i does not count, and nor do the Greek accent and diaeresis.
The keys of both earlier forms are looked up first. Most names fold to what they were before, and keep their keys.

**Tests.** `capitals_and_encoding_do_not_count_in_any_script` and `a_name_that_the_last_version_paid_is_still_known` in `crates/agency/src/grants.rs`, and
`programmes_with_different_dates_each_pay` in `crates/kestrel/tests/agency.rs`.

**Cost.** Names that differ only in those marks, in ı and i, or in ß and ss are now one name. An earlier build does not know the new key of such a name.

**What remains.** The wallet log has only a hash of each name. So for what an earlier build paid, the name is looked up as typed, and in its usual other spellings:
in capitals, in lower case, with Turkish i's, with ß for every ss, and composed or decomposed. A name that such a build paid, and that is now typed in a spelling
from which none of those leads back (Greek capitals without their accents, or only one of two ss for ß), pays once more, as it did before.
