# B32: a folder stayed locked after it was dropped

**How it showed.** The test of a cheat's deadline waited 120 s in vain, once in 52 runs of its suite and never by itself. With 16 copies of the three deadline tests on a busy machine,
one of 192 runs failed in that way, and its gateway had logged "the data folder is in use by another process".

**Cause.** The test writes blocks into the gateway's folder, drops the folder, and starts the gateway. Dropping only closed the directory. A child that another test's thread had just
forked shared that open file until its exec, and with it the lock. On a busy machine that lasted up to 20 ms, which is long enough for the gateway to start and give up.

**Fix.** `Folder` unlocks the directory when it is dropped.

**Test.** `a_folder_is_free_once_it_is_dropped…` in `store/tests/recovery.rs`, which failed within a second before. The deadline tests are unchanged.

**Cost.** None.
