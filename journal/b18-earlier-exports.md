# B18: an earlier build's true export failed the audit

**How it showed.** Found by a tester. An export with a forced send passed the audit of the build that made it. After [the fix for forced sends](b18-forced-send-and-an-old-loss.md) it failed, as if it were doctored.

**Cause.** The way in which losses are worked out had changed, and the audit knew only the new one.

**Fix.** If the losses and the forfeits are not what this build gives, the audit works them out as earlier builds did. If both files are exactly that, it passes, and warns that
the export should be made again before anything is paid. `approve-loss` refuses such an export. A version mark would add nothing, since whoever can edit the files can remove it.

**Test.** `an_earlier_builds_export_passes_as_such…` in `crates/agency/tests/losses.rs`.

**Cost.** A second search when the files differ. Somebody can swap a new export's two files for what an earlier build would have written, and the audit then only warns.
The paying node still pays no more than it finds itself. An earlier build's audit fails a new export in which the two methods differ.
