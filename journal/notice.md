# A signed notice from the agency
**The problem.** In a trial of six weeks, the agency had no way to tell a phone anything. A new stall's limit was 100.00 in every currency, so its first sale of 350.00 taka was Risky.
A month after the ledger had been switched off, a stall was still told to hand over goods. A donor's statement for "today" in Nairobi lacked a round that was paid at 01:57.

| Question | Options | Chosen |
|---|---|---|
| How it spreads | A field of the ledger's answers; the whole notice on each new link; or a version on each link, and the notice on request | The last. The first grows with the phones, and stops with the uplink. The second would add up to 2 KB to the start of every link, which is what fails on slow radios. |
| Which of two wins | A counter; the clock; or the larger of both | The larger. With a counter alone, an agency on an old disk loses to a notice that only a cut-off valley still holds. With the clock alone, one that starts in 1970 can never replace anything. |
| An approval that is carried out again after a restart | A new serial number, or the first attempt's | The first attempt's, so that it cannot undo a later notice. |
| In the voucher's QR code | All of it, or all but the text | The signature covers a hash of the text. By the layout, 400 Arabic letters would add 1,600 characters to a code of 570. Without them the notice adds 240 (measured, with one last day). |
| Which sales are late | All once the day is over; by the payer's date; or by their arrival | By arrival. The first turns a stall's whole history Risky, and a payer chooses her date. Once selling has ended an arrival is dated no earlier than the end, so a stall in 1970 gains nothing by having its clock set. |
| Whose clock ends the day | The stall's, the ledger's, a kiosk's, or the notice's own date | The stall's or the ledger's. A kiosk must not be able to close a market. The notice's date was dropped: one that is signed on a clock in the future would stop a cut-off valley until the next boat. |
| A clock that goes back | Follow it, or never reopen | Reopen only for a clock that is no more than a day before the notice's date. Following it reopens the market after each flat battery. Never reopening makes one wrong setting permanent. |
| A late payment that is final | Accept, or Risky | Risky. Finality says that the money is hers, and not that anybody will cash it. |

**The voucher's code.** The first version kept it in hex, where the notice took it from 570 characters to 810. That is 81 modules a side in place of 69 (calculated), and [an earlier trial](office.md) had read codes of that size
only 59 to 77% of the time. A code with a notice is now in decimal digits, which a QR code packs better, and the browser test requires at most 73 modules.

**Bytes** (measured in virtual time, `an_uplink_carries_the_same_bytes…`). A notice with a short text costs an uplink under 250 bytes in all, and exactly the same with 1 phone and with 40 behind it.
Each later link costs about 16 bytes each way (calculated). A network with no notice sends nothing.

**Found by an independent test.** With staff, approving a notice that had waited took back a last day that another had set meanwhile. A proposal now keeps the serial number of the notice that it would replace, and is refused if that has changed.

**What is left.** A stall that first hears of the end from its customer's phone may show an answer in the round trip before the notice arrives. Holding advice while a neighbour claims a later notice would let any liar stop a stall.
