# `key new` lost keys

**Seen.** Of 100 keys made four at a time, as `village.0` to `village.3`, 16 to 31 commands printed an address whose key was in
no file. Making `me.key` deleted a key named `me.draft`. `key accept` replaced a symbolic link with a copy of the secret.

**Cause.** A file was written under its name with the extension replaced by `draft`, after deleting whatever was there, and then
renamed over the target. The check that the target was free came before that, with no lock.

**Fix.** A draft has a random name. A new key is renamed into place only if the name is free, in one system call. A replaced
file is found through its links. `key accept` and `approve-loss` lock what they read, since two at once lost one change. A file named
like the marker `KEY.unused` is neither replaced nor removed unless it is one.

**Tests.** `new_key_file_holds_another_key` and `new_key_deletes_another_key` in `regressions/surface.py`. In `crates/kestrel/tests/agency.rs`,
`a_new_key_never_takes_the_place_of_another` and `answers_that_are_accepted_at_once_and_through_a_link_all_reach_the_key_file`.

**Cost.** A crash during a write can leave a hidden `.draft-*` file, with the mode of its target, which nothing removes.
