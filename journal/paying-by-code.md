# Paying by QR codes

**Problem.** Two phones with no shared Wi-Fi could not trade. A block already had eight ways to travel, each with its own rules.

**Decision.** A code is a link that lasts one flush. It holds a link's own messages, signed under the credential that a handshake would carry. The reader brings a link up to
its author, hears them, flushes, keeps what the device said on that link, and takes the link down. The device needed 40 lines, and no new rule.

| Question | Chosen | Not built, and why |
|---|---|---|
| What may be in a code | A type with four cases | Any messages, with a filter. A code can be shown again, so a route or a heartbeat in it would be stale, and each new message would need a thought. |
| The proof | What a neighbour gets for `Item::Payment` | The evidence of a request for a receipt, which needs the payee's key and what it holds |
| Frames | UR's fountain code, 300 bytes and 73 modules each, four a second | Binary frames would be 27% smaller, but browsers' detectors return text. |
| The reader's state | None: the page sends all the frames so far | A decoder for each tab, with a lifetime |
| Advice after a scan | None. The page returns to the till. | Showing the payment, which says "Hand it over" for last hour's code too |

A payment from a grant is 6 fragments, so 1.5 s of frames, and its receipt is 3. The limit is 240, or a minute. A proof of funds may be 128 KB on a link, so some payments need one.

**What the issue had not asked for.** After any start a wallet waits for a neighbour, and Android restarts apps often. With no radio it would have waited for ever.
So the head request travels by code too. Its answer must repeat a challenge of this run, or a saved answer would let an old disk fork.

**What failed.**
- The scanner shrank pictures to 720 pixels, which had been enough for a request. A 65-module code in a portrait frame was never read. It now tries 1,280 and 960 in turn.
- The test of the live camera then failed 6 runs in 17 on a denser request. Trying eight sizes did not help. Chromium's fake camera garbles some JPEGs, and with raw frames 12 runs in 12 passed.
- The `ur` crate allocates for as many fragments as a frame claims, up to 2^32, so the count is checked first. It also solves stored mixtures only when a plain fragment comes, so mixtures are fed first.

**Fuzzing.** The target `code` mutates what lies under each frame's checksum. 21,135 random inputs in four minutes found nothing. That run had no coverage guidance.
