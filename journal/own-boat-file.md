# `kestrel boat` replaced the only copy of a kiosk's households

**Found by** an independent test of the operator's tools. The third was found by a field test.

**How it showed.** A kiosk lost `office.sqlite`, and the command ran again before the boat left. It replaced the earlier file, and the agency got 0 of 30 households.

**Cause.** The command replaced any file whose hash was in `boat-written`. That says who wrote a file, and not whether the node still has what is in it. The list of hashes outlived the books, and would have outlived a cut of the block log.

**Fix.** The list is deleted. The command reads the node's own earlier file back, which restores any lost blocks, and the node says whether its books lack any of the
file's records or erasures. Only then is the file replaced. A record that a tombstone has replaced does not count as lost, so no erased details are kept for that reason.

Recording the number of records with each hash was the cheaper option. But a kiosk that loses thirty and enrols thirty more has the same number.

**Cost.** The command reads one more file, which takes as long as reading it in town does.

## One bad page stopped every boat
With one zeroed page in the table of enrolments no file was written, though the second copy was sound. Lists and the uplink's pages now come from either copy. If both are
damaged the file has the payments alone, and the command says so and exits with 1. A kiosk's health does not show that damage yet.

## A file that was cut short failed every later crossing
The stump was kept among the files that are read, for an agency that could never read it. A file of the node's own that no node can read now ends in `.unreadable`.
A name that ends in capitals is read too.

**Tests.** `regressions/boat_sticks.py`.
