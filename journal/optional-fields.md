# Order tags, due dates and more purposes in a send
**The problem.** Several cures needed a send to say more: which order it is for, that its payee waives a loss, when a grant falls due, and which sale it refunds. An ordinary send had to keep its bytes and its hash.

| Question | Options | Chosen |
|---|---|---|
| Where the tag and the date go | A purpose, or fields | Fields. Any purpose makes a send no order for the debts, and a date inside the name would make a grant that is signed again another grant. |
| In a bundle | With the purposes, which are counted at 256 bytes of memory each, or lists of their own | Lists of spans. With one send in 15 tagged, a tag costs under 3 bytes. A round of 1,500 grants has its date for at most 16 bytes. Bundles without either keep their bytes, so one that a crash has left half admitted still reads. |
| In gossip, evidence and the feed | The whole block, or a short form | A short form for tags, at two bytes. In the feed, one whole block in eight would have turned every delta into a bundle. |
| On disk | A wider record, or the whole block beside it | The whole block. The record's 64 bytes are full. By the layout, a tagged send takes about 140 bytes more in an archive, where a settled block takes 20. If many sends get tags, give the archive's row room for them. |
| Who may date a send | The agency alone, or anybody | Anybody, since the ledger forwards a grant to an heir from the closed account. Whatever honours a date must check who signed it. |
