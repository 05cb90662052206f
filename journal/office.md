# The office: joining, the books, kiosks' terms, cashing out and staff

**The problem.** Tried as a programme's manager would, money could go in and move, but not be reported on, stopped or cashed out. Enrolling one household
took six commands, and one link could mint a billion. Except for the figures at the end, the options below were weighed by reading, and only the chosen ones were built.

## How details reach the agency
| Option | Why not |
|---|---|
| A new message, relayed by the ledger | It needs a mailbox or an acknowledgement, and a budget, in the device. It is the better product, since nobody has to remember a file, and the sealed records would not change. |
| HTTP from the kiosk to the agency | The agency's API is on loopback, and would have to face the internet. |
| **A file with every record, by any means** | A person must send it. The Kiosks page shows accounts on the chain against records received. |

A kiosk seals each record as it is typed, so it cannot show a name again or correct one. That is the price of a stolen kiosk giving nothing away.
The agency's Ed25519 key is converted for X25519, because a second key would need a new `network.json` on every device of an existing network.

## What a quota and an end can bound
The first plan was a serial number in each voucher, checked against the quota at the handshake. It bounds nothing: a thief repeats the number, and dates the voucher as he likes.
Only the ledger's order can say which accounts came first. Refusing the others' blocks would leave an honest payee's receive waiting for ever, and two full nodes unable to agree.
So the lattice counts anchored `open`s, and a key beyond the quota is void and unheard by full nodes. It still links to light wallets, which know no count, and has a link until its `open` is anchored.
A checkpoint has no date, so the end binds only the kiosk and the agency's register. A thief who is quick can use up the quota before a cut-off kiosk's honest households arrive.

## Cashing out
The specification retired each payment at an address named by that payment. Every full node would keep about 200 bytes and a leaf for each, for good.
One address for each stall, with the payment's sequence number as the ordinal of a named send, gets the same once-only rule, and the repeat after a fork, from the code that grants use.

A mark in the books cannot stop a second bank payment, because a snapshot from before the mark looks like an unsent file. A second block on the chain would only move that gap
to between the block and the download. So whether a file is an original is kept in memory alone, and every restart errs towards asking the bank.
A batch number was rejected for a random tag: a restored agency draws the same number, and its extra rows would have joined a batch that was already paid.

## Two people
A proposal is the stored HTTP call, which the approver's request replays through one gate. So no handler knows of approvals, and a call that nobody has listed is refused.
Threshold signatures would bind the holder of the key too, but the agency's key signs every grant on one machine.

## The voucher as a QR code
The first code held the whole voucher, in 81 modules a side, and the fake camera often failed to read it. On clean pictures of random codes at 39 sizes, from 300 to 680 pixels
of a frame of 720, the decoder read that one at 59 to 77% of the sizes. Without the key, which the phone has, it has 69 modules and was read at 90 to 92%. Making the code larger on the screen did not help.

## At 400,000 households
`bench/console.py`, one run of a dev build at low priority, on 32 cores with a load of about 90. So these are upper bounds. 10,000 stalls were owed money, and 4,768 records were doubtful.

| Call | Seconds, worst of three |
|---|---|
| The slowest page: the programmes just after a restart | 0.34 |
| The overview; a search; cashing out; the kiosks | 0.23; 0.22; 0.14; 0.09 |
| One household, and every other page | under 0.01 |

The long jobs ran once each: the register as a file 1.5 s, its dry run 6.9, paying it 120, the round's report 8.4, closing balances 3.0, a backup 2.4, a restore 1.3, and a batch for 10,000 stalls 0.5.
The slowest list of 6,667 households took 9.6 s to enter, without its decryption.

## A wrong name
The books were first called `books.sqlite`. A ledger takes that file for a database of its first format, and refused to start after one enrolment had been tried at its console.

## Whose word names a bank account
The first kiosk to report an account named its bank account, and the agency noticed only if another disagreed. The books now keep each kiosk's word, and the account's `open` says whose counts.
That is looked up when the stall is paid, since a list can arrive before its blocks. The order of the lists no longer matters, and the doubt about two kiosks is deleted.
