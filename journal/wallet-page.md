# The wallet's page

A stallholder hands over rice on what this page shows. So the aim was one answer to a screen, and never more safety
than is true. Figures are from a build at opt-level 2, on a machine whose load average was over 100.

## A history with no index
The lattice knows each account's chain, but not who was paid. Her chain alone misses what matters most: payments to her
that are unclaimed or rejected.

An index by payee in the lattice would cost every phone memory, and most phones in a test are never looked at. So
`History` is built at the first request, 20,000 blocks to a turn of the device's thread. After that it reads only new
blocks, and a few bytes for each payment that can still change. I did not build the index to compare.

| 5,006,002 blocks, of which 100,001 are one merchant's payments, all provisional | |
|---|---|
| First look | 291 ms |
| `status` meanwhile, median and worst | 1.1 ms, 10.4 ms |
| Heap for her history | 7.2 MB |
| Each later look, on the device's thread | 1.1 ms; 2.4 ms with a filter that matches nothing |
| That thread with an event stream open | 9.3 ms a second |
| A small phone that nobody looks at | 2.0 MB of heap; 14.7 MB resident, with the binary's shared pages |

A look still grows with her payments that are not final. At 100,000 that was too cheap to be worth slicing.

**Wrong guess: order of arrival.** A browser test of a restored phone found the grant above the 25 payments that it had
funded: a restored phone gets its own chain first. The payer's clock is no better, since a phone whose battery died
would bury its payment in 1970. The history now follows her own chain, which has her sends and receives in the order
that she lived them.

## "Saved" has two meanings
The payer's *saved* is a receipt from any witness. That may be a passer-by, and the payee's copy may have come by gossip,
which is not synced. Her page therefore syncs the log before it reports a new payment to her, and says *sending* if the
disk is full. The payer's half needs no message: a block is durable before it leaves her.

A restored phone has no receipts for its old payments. It says *provisional* with `saved: null`, and does not guess.

## What is "final" money
`final_balance` is the balance at the last checkpoint. After she has spent offline it is more than she has. The page
shows instead what is left whichever of her payments flip. That includes her own rejected send, which may come back.

## Flips are found, not sent
An event is lost if the page is closed or the node restarts, and a flip is the one thing that she must not miss. So the
page compares the rejected payments with those that she has tapped away. The stream only says when to look. It has no
queue either: each client has a version number, and asks for what is newer five times a second.

## The QR decoder can end the process
Few browsers have `BarcodeDetector`, so the node decodes pictures, with `rqrr`. Its source has assertions on geometry. I
gave it 3,976 made-up pictures of a request (turned, skewed, noisy, some tiled). It read 1,053 and **panicked on 2**; the
slowest took 0.54 s. Releases abort on a panic, and the camera sends four frames a second of whatever a stranger holds
up. The first version ran it on a thread ("Add the wallet's page, its calls and commands"). It now runs in a child
process, with a time limit. The page sends grey pixels, so no JPEG parser is needed. No real camera has been tried.

## A phrase holds no voucher
Twenty-four words are the key. A link needs a voucher too, and that was on the lost phone.

| Option | Why not |
|---|---|
| Put it in the phrase | The signature alone is 48 more words. |
| Enrol again at a kiosk | It works, and stays as the fallback. But the kiosk may be across the river. |
| Let any key link, to ask | Strangers would get links. |
| **Turn the key away once, look it up, and let it in when it redials** | Chosen. It takes 4 s. A key with no `open` here never gets a link. |

## Paying once
The idempotency key is made when the confirm screen opens, and is that screen's address. Two taps, a reload and the Back
button are then one payment. An order that got no answer is remembered, and the same payee and amount reuse its key.
The button is dead for 0.6 s, so a double tap on the screen before cannot sign.

At first that address held the payee and the amount too. Then any site could have linked to a payment that was one tap
from signed. They are now in storage.

## What the screenshots showed
- The payer's screen said "Provisional" under an hourglass, which reads as "not paid". It now says "Paid", and a track below has the stage.
- With one large tick, that looked like the stall's "Hand it over". It now has the double tick, on blue.
- Most payers' pictures came out green, the colour of "safe". They now avoid green, yellow and red.
- A restored phone said "No payments yet" before it knew.

None of this has been tried on a person who reads little.

## Settings
The configuration file has no struct of its own. Each setting becomes the default of the flag with its name, so a new
flag is a setting at once, and a mistyped name is an error.
