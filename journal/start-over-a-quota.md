# A node could not start on a disk where no file can grow

An independent test of the core found this, with a preloaded library that refuses writes. We have not seen it on a real disk.

**Seen.** The node ended with "api-address: No space left on device", so its owner could not even read her history.

**Cause.** A start emptied `api-address` and `api-token`, and then wrote them. A disk that is over its quota does not give the freed room back.

**Fix.** Both are overwritten in place, and cut to length afterwards. That costs nothing. The case is `node_exits_on_a_disk_where_no_file_can_grow`.

A disk that refuses even an overwrite, as a full copy-on-write one may, still stops the start with that message. The node must not serve with its last token.

An independent test of this fix found that the ledger still ends on such a disk, with SQLite's "disk I/O error". We did not trace that. It could sign nothing there in any case,
and it starts once there is room. `ledger_exits_on_a_disk_where_no_file_can_grow` is expected to fail.
