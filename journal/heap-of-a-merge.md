# A merge took more memory than a phone is allowed

**Found by** [the final figures](final-figures.md). A merge with a valley that had a gateway took 554 MB, where a phone is allowed 500.

**Cause.** The reader kept the whole decoded bundle until its last block had gone in, while the lattice grew by those same blocks.

**Fix.** Inserted entries are freed sixteen times along the way, and each entry's checkpoint is freed before the first goes in. The peak is now where admission begins.
The test is `a_bundle_that_is_nearly_in_has_freed_a_third_of_its_memory`.

| `merge.py --settled-side a --agree-only`, on `halves` at full size (seed 40417) | Heap |
|---|---|
| [Before](anchored-valley.md#full-size-two-bundles-slices-by-age-or-one-bundle), on a slow link; not run again | 558 MB |
| Entries freed, in two runs | 508 MB in both |
| And their checkpoints, in one run | 494 MB |

The new runs had development builds, four shared cores and a link of 200 KB/s. The two nodes' digests agreed, and no dump was checked against the rule.
The margin is 1%, and the aim of 250 MB is still missed.

**Cost.** Each freeing moves up to 90 MB on the device's thread. That was not timed.
