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

**What remains.** An old backup that is restored onto an empty folder has the details until a kiosk's list is read. If the household enrolled at the agency's own desk, no list has its tombstone, and it must be erased again.
Details that a kiosk later records for an erased key are dropped, also if they are another household's.

## Measured
