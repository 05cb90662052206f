# An old folder raised the limit of a service

**Found by** an independent test of the clients. A node that could not write beside its key got its higher limit back with an old data folder.

**Cause.** It kept no copy of the limit.

**Fix.** The copy then goes in the guard's folder, or else beside the data folder. The case is `old_folder_raises_the_limit_of_a_service`. It costs one small file.

**What remains.** A node that can write in none of those places has no copy. A key that is moved without `KEY.limit` starts at 100.00 on an empty folder.
The untried cure for that is to write the copy at a new key's first start, and to take a missing one for 0.00.
