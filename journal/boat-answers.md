# A kiosk with a gap refused every answer, and an old disk undid a confirmed erasure

**Found by** an independent test of the operator's tools. **Tests:** `regressions/boat_answers.py`.

## The gap
A kiosk had caught up by a roll-up, and was cut off before the single checkpoints followed. It refused every file from town with `boat-gap`, and the remedy in that message changed nothing.
The agency starts its file at the earliest checkpoint of all its readers. Another kiosk's lay inside the gap, where this one knows no hash, so it could not tell that it counts the base.

A base inside a gap now counts. The check only spared the reader a file that could not go in: every block and checkpoint of the file is verified anyway. It costs nothing.

## The erasure
A kiosk confirmed an erasure by boat, and then came back on its older disk, with an uplink. It kept the household's encrypted record, and the agency called the erasure done.
Old books are noticed because they lack the record at the uplink's cursor. The file's confirmation had not moved that cursor, so the old books still matched it.

A confirmation now deletes the cursor, unless it came in a page, which sets it anew. **Cost.** After a confirmation by boat, that kiosk's whole list crosses its uplink once more.
