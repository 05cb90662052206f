# The books decided what an officer should have been asked

**Found by** independent tests of the agency's money and of the pages, and a review of the limits. The tests are in `regressions/changed_meanwhile.py`, `repeated_files.py` and `browser/officers-slips.test.js`.

## Erasures
| How it showed | Cause | Fix |
|---|---|---|
| A cash-out that was not final had no bank account afterwards. | Only final payments counted as due. | So does every held payment to the agency. |
| A stall that held money was erased with no question. | Nothing looked at her balance. | It is refused if she has a bank account, until the officer insists. |
| A household that came back with a new phone was excluded for good, in silence. | An erasure is stored as an exclusion, which the merged record inherited. | A successor inherits only the decision before it, so erasing still ends no real exclusion. |

## Replacement phones
**The numbers and the bank account were lost** if the replacement was enrolled without them. They are now read from the household's earlier phones, each by the rule for its own kiosk. A correction that erases one still stands.

**A closing with no answer merged two households** that shared an ID number, if the heir had reported a lost phone. [Two cures had been tried](four-cures-tried.md), and the narrower is now kept: with no answer, only records with one ID number and one name are merged.
A respelt replacement waits for a decision, which the page's button and `--same-household` give with the closing. The upgrade rebuilds the register's index.

**A lost proposal held a household for good.** Its report was on the chain, and only the books that had the proposal could end it. Declining a proposal to close that account now ends every report of it that the books have no reason for.
A decision to pay does not, since it may be about a duplicate, by an officer who has not heard of the theft.

## Rounds and notices
| How it showed | Fix | Cost |
|---|---|---|
| An old file was paid again under a new name after a week. | A round with the same number of rows and the same sum counts as a repeat at any age. A hash of the file would miss a sorted copy. | One confirmation for each round that equals the last. |
| A notice ended selling before a round that was paid ahead. | It is refused until the officer insists, since a programme may have to end early. | |
| 6,667 confirmed lines did not fit a request's head, and the command said that the node was down. | The command sends them before the file. | |

## Pages
| How it showed | Fix |
|---|---|
| A late answer offered to pay a round that the form no longer showed. | Any edit drops the check, and the result names its programme. |
| An approved closing was green while the account was still open. | The approval, the job and the household's page show the order's present state. |
| The approver of a notice did not see that it removed the last days. | Each field that it lacks is listed. |

## What remains
`regressions/unsaved_books.py` shows these, and no cure has been built. An old disk forgets exclusions and erasures, and with no route also orders to close. A kiosk's new records are paid with nobody looking. An erased phone that enrols again is dropped unseen.
