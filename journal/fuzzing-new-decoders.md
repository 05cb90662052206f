# Fuzzing the decoders that are new since 4dd88e3a

Each target ran under libFuzzer for 4 to 16 minutes on a busy machine. CI runs every target's seeds and corpus, and 50 mutants of the seeds.

| Decoder | Target | Inputs |
|---|---|---|
| Blocks with purposes, closes, typed requests, notes and sealed notes, standings, write-offs, closing orders, disputes, and a sample of every message | `statements` | 11,847 |
| Bundles with purposes, days and batches | `purposes` | 532,350 |
| Slices | `slices` | 609,874 |
| Packed proofs | `packed` | 613,297 |
| Feed deltas, heartbeats and the ledger's stamps | `uplink` | 12,179 |
| Notaries' requests and answers | `notaries` | 4,006 |
| Confirmations and the other records of a light log | `light-records` | 638,638 |
| The wallet log, and the files of notes, standings, write-offs and orders | `records` | 53,899 |
| QR payloads | `code` | 10,667 |
| Requests, enrolment texts and rosters | `text` | 265,994 |
| The phone library's calls, through the API | `http` | 227,190 |
| Grant files, kiosks' lists and an export's evidence | `office-file` | 52,218 |
| A range's request, evidence and state | `range` | 118,305 |

**One find, which is fixed.** A light log with a claim numbered zero, under a sound checksum, made the wallet panic.

**A wrong guess.** The first `slices` was a merge of two devices with small slices. Its messages showed that it never sliced, since that merge has a checkpoint.

**Thin or missing.** Confirmations in reports that a certified liar signs (`stolen-key`) had only 69 inputs. The four small files of `records` have no real record as a seed.
`http` skips the calls that dial.

**Five later targets** had only blind mutants of their seeds, with no libFuzzer, for up to four minutes each. None panicked.

| Decoder | Target | Inputs |
|---|---|---|
| A record inside a kiosk's list, and its import | `household` | 29,208 |
| The books' backup, changed before or after it is sealed | `books-backup` | 4,404 |
| The console's forms, except those with a password | `console` | 165,793 |
| The guard's file | `guard` | 30,939 |
| The notaries' framing | `notary-pieces` | 200,024 |
