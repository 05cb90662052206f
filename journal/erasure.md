# An erased household leaves a tombstone
**Problem.** A household that asked to be forgotten could only be blanked by a correction. The books keep every record and correction, so its name and numbers stayed on the disk, and in every list and backup.
Deleting its rows would not do either. The next list would bring them back, and a household that enrolled again with a new key would be paid twice.

| Question | Options | Chosen |
|---|---|---|
| Where is an erasure remembered? | On the chain, like a lost phone; beside the key; in the books and at the kiosk. | The last. A block has 24 bytes for a name, and the hashes need about 80. The kiosk's list already refills lost books, so it carries a tombstone in the record's place. |
| How is a new record matched? | Hash every record's keys, and compare only hashes; keep hashes only for the erased. | The second, which changes nothing for the others. A match is stored as a link, and two more kinds of key make the linked records twins by the existing rules. |
| Whose key makes the hashes? | A salt in the books; the agency's. | The agency's. An ID number has so few digits that a salt beside the hash hides nothing. |
| When has a kiosk erased its record? | When it acknowledges; when its list shows the tombstone. | The second. It needs no message of its own, works by boat, and notices a kiosk on an old disk. |
| How do the bytes leave the file? | `secure_delete`; `VACUUM`. | `VACUUM`, with a merge of the search index and an emptied log, since `secure_delete` does nothing for pages that were freed before. A marker in the books lets a restart finish it. |

The options that lost were reasoned about, and not built. A tombstone has a MAC, since anybody can encrypt to the agency, and a stolen kiosk could otherwise erase anybody.

**Found by reading, before any test.** Paying a replacement would have ended the report of its lost phone once that was erased, since a blank record has no ID number to match. And any two blank names counted as one name.

**Found by an independent test.** All three came from treating an erasure as one sweep over the register's own tables.

| Bug | Cause | Fix |
|---|---|---|
| A round's report called a paid row unpaid. | A row finds its payment by a hash of its reference, which the erasure had blanked. | The row keeps those hashes, masked with the agency's key. Matching by amount needs no table, but would give an unpaid row another file's payment. |
| A later round stored the reference again. | Only the erasure removed references. | Recording a round removes them by the same code. A proposal's file had the same gap, so it is wiped when the proposal ends. |
| A kiosk still recognised the ID number. | The tombstone replaced the record, and not the hash beside it. | It removes that too. |

**What remains.** An old backup that is restored onto an empty folder has the details until a kiosk's list is read. If the household enrolled at the agency's own desk, no list has its tombstone, and it must be erased again.
Details that a kiosk later records for an erased key are dropped, also if they are another household's.

## Measured
The calls of `bench/console.py`, in seconds. Each size is one run of a dev build, with its folders in memory, on a machine with a load of 40 to 100. Every answer was right.

| Call | 1,000 households | 400,000 |
|---|---|---|
| The list of kiosks, with one at most | 0.005 | 0.07 |
| Asking for the lists | 0.005 | 0.04 |
| 200 names | 0.009 | 0.006 |
| The erasures' progress | 0.004 | 0.012 |
| Erasing one household, with the rewriting of the file | 0.10 | 17 |
| Erasing 200 | 0.24 | 23 |
| Reading 250 records, as a page by the uplink is read | 0.10 | 10 |
| The Households page; one household; a decision | 0.01; 0.01; 0.09 | **4.7; 9.1; 25 to 31** |

The whole benchmark at 400,000 ran out of its 12 minutes while it filled the books. So that column is from the same folder, filled to the end, with only these calls, and with no round or restore before them.

**The statuses are the cost.** Every call that read the register derived them afresh, and a decision did so about seven times, three of them for [the reports of lost phones](lost-phones-on-the-chain.md).
The index had marked 113,000 of the first 347,000 invented records as possibly alike, and 4,800 of all are doubtful. Judging all the marked ones took about a minute for the Households page, and six further calls had not ended after five minutes.
Now the marked records' keys are hashed first, and only those that are like another are judged. That alone gave the 4.7 s. The run at 1,000 is from before it.
The statuses are [now kept between calls](kept-statuses.md).
