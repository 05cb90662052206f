# A stand-in deleted a full stall's notes
**Found by** an independent test of the wallet's API. A full stall with 1,530 notes got ten more while a stand-in served her, and lost 496 for good.

**Cause.** The book keeps 1,024 notes whose payments it does not know, since anybody can sign a note for an invented send. It asked only the store that was serving, and a stand-in lacks her old incomes.
So does a light wallet in a full node's folder, and any store that is being refilled.

**Fix.** A note stays if the wallet log or the lattice knows its payment. Only a light wallet that is ready, in a folder with no block log, still drops the notes of what has left its history.

**Cost.** A light wallet in a full node's folder keeps every note, as the full node did.

**Tests.** `stand_in_deletes_a_full_stalls_notes`, and `full_stall_keeps_her_notes_while_she_runs_as_a_light_wallet`.
