# A debt's payee can end it, or contest it

**The problem.** Only the payer could settle a loser. So a retried payment stayed owed while its payer stayed away, a false discharge cleared a cheat everywhere but at one stall, and a stall's
loss could end while her payer was still flagged. And a light wallet denied a debt whose send it had no signature for. Each had a failing test.

## Ending a debt
| Option | Assessment |
|---|---|
| One unconditional waiver, signed on a seal or a tap | It can lose the payee money with no act of hers. A payer with no tags answers by number: she may discharge the loser that was a purchase, and mean to repay the one that was retried. The seal then waives the second. |
| **A discharge by the payee on a seal, and a waiver on a tap** | Chosen. The discharge names the retry, so it gives way to the payer's count, and its retry is a stand-in that shrinks the payee's gap. It needed no new format. |
| A waiver removes the payee's gap | A mule waives in advance, spends the money, and is excused by a worthless claim. The planted bug `waived-gaps` does that. |

A waived loser is still taken for any free winner at its price, so that a retry without a seal shrinks the gap too.

**Only anchored declarations count.** Provisional ones would need a second view, as the payer's discharges do, and would again end her loss before his flag. They are indexed when they are anchored,
by debtor and signer, so a stranger who signs a million of them adds nothing to reading a debtor. That deleted the wallet's private list of retried incomes, and the exception for a payer who is in range.

**The payer's wallet ignores the payee's discharge.** A light wallet could not check it, and so one model covers both kinds.

## Contesting a discharge
| Option | Assessment |
|---|---|
| The ruling amends the write-off | A network that began with debts has none, and each amendment sends the whole list over every link. |
| A named send of the agency's | The index of names would take it for a mint. |
| **A block with its own purpose, `Upholds`** | Chosen. It is anchored, audited and restored like any other block, and debts stay a function of the blocks. |
| The notes go to the agency through the mesh | Notes cross no uplink, and a store-and-forward path would need its own caps. Not built: a QR code or a pasted text needs neither. |
| The agency's node rules by itself on two notes | An honest payer may have repaid another loser in this one's place, so two notes alone would let a payee extort. The console counts requests against payments, and a person decides. |

## A loser with no signature
Fetching the signature from other gateways would need a new request, and it may exist nowhere. The owner is asked instead. If the loser may have been retried, she gets the usual question about her purchases.

## The model
It was extended first, with five directed cases and four planted bugs, each of which a case catches. `check_payees_words` is the property: a waived loser is never owed, and no other debt ends unless its payer or payee has named it, or ever after a ruling.
1,200 `restores` economies from seed 1000 passed, and 400 hostile ones from 2000. They had 212 discharges by payees, 53 waivers and 26 rulings.

## Costs, and what remains
- A stall that finds a seal while she is cut off keeps the loss against her limit until her discharge is final. Before, it ended at once.
- She seeks the seal only once her page or a program has read her history.
- A payer who repays before she hears of a waiver has paid twice, if the waiver was for cash. A light wallet hears of it only from a certified node.
- A waived loser with no retry leaves a filled gap for good. A later short send of the payee's is due by up to that amount, where it would have been excused.
- A light payer must tap to pay an upheld debt, since a node's word must not overrule her own discharge.
- Nobody can waive a short send, or a payment to a closed account.
- A contest shows the agency the words of the notes. Without notes, as after a lost disk, the officer has only the stall's word.
