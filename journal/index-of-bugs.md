# The bugs

The reviews of commit 30086d5 found some eighty bugs, which were grouped as B1 to B32. Each entry says how one showed, its cause, its fix, its tests and what
the fix cost. [The known-issues page](../docs/known-issues.md) lists what is still open.

| Bug | Entry |
|---|---|
| B1 | [A replaced ledger key could forge anybody's payment](b01-replaced-ledger-key.md) |
| B1 | [Owners waited for their last signatures](b01-waits-for-a-signature.md) |
| B1 | [A wiped phone took a forged block for its own](b01-wiped-phone.md) |
| B2 | [A wallet with an empty disk signed over its own saved payment](b02-lost-chain.md) |
| B2 | [A wiped phone among light wallets alone could never pay again](b02-among-light-wallets.md) |
| B2 | [A light wallet could not get back a long chain with one signature](b02-one-signature.md) |
| B2 | [A ledger that knew that it might lack anchors still said where a chain ends](b02-ledger-that-lacks-anchors.md) |
| B2 | [An overrule could end a wait of which the owner had not been warned](b02-overrule-of-another-wait.md) |
| B3 | [A wallet with an old disk signed although a node that knew better was in reach](b03-old-disk.md) |
| B3 | [A payer signed over her saved payment while its witness's circuit batched](b03-batched-witness.md) |
| B3 | [A payer signed over her saved payment while a light witness held it back](b03-light-witness.md) |
| B3 | [An owner signed over a block that a neighbour had shown her with a void leaf](b03-answer-with-a-void-leaf.md) |
| B3 | [An owner signed over a block that only the ledger's second process held](b03-second-ledger-process.md) |
| B3 | [A node took itself for a peer](b03-own-address.md) |
| B3 | [A walker never brought back what a full node had lost](b03-carried-bundles.md) |
| B4 | [A light wallet paid a retry twice](b04-retry-paid-twice.md) |
| B4 | [A light witness with no route did not offer its block](b04-witness-offers-late.md) |
| B5 | [The ledger signed a number twice](b05-ledger-signs-twice.md) |
| B5 | [A restored ledger anchored the money for whose loss it had rejected a send](b05-loser-anchored.md) |
| B5 | [A ledger's folder from before a restore halted the mesh](b05-old-folder.md) |
| B5 | [A light gateway did not answer for the checkpoints that it had relayed](b05-light-gateway.md) |
| B5 | [A stale mirror ended a restore's wait for a gateway](b05-stale-mirror.md) |
| B6 | [`replace-ledger` dropped anchors that only the database had](b06-replace-ledger.md) |
| B6 | [A restart after an equivocation undid an anchor](b06-replay-after-equivocation.md) |
| B6 | [Light wallets under a ledger key that voids checkpoints](b06-void-checkpoints-on-light-wallets.md) |
| B6 | [A node dropped all its links when it learnt of a new ledger key](b06-links-dropped.md) |
| B6 | [A full node did not take a new ledger key from a light wallet](b06-key-from-a-light-wallet.md) |
| B7 | [A new ledger key made a light witness drop a saved payment](b07-witness-and-new-ledger-key.md) |
| B7 | [A witness lost saved payments to its own disk handling](b07-witness-disks.md) |
| B8 | [The agency paid a grant or a loss twice](b08-agency-paid-twice.md) |
| B8 | [What was paid for a loss did not stay with that loss](b08-paid-loss-that-moves-on.md) |
| B8 | [After a roll back, the same command minted and paid again](b08-roll-back-paid-again.md) |
| B8 | [A provisional forfeit was paid](b08-provisional-forfeit.md) |
| B8 | [A name that was typed again in capitals paid and minted twice](b08-names-in-capitals.md) |
| B8 | [A name that differed by an invisible character paid and minted twice](b08-invisible-characters.md) |
| B8 | [Keys that were signed without the marker](b08-keys-signed-without-the-marker.md) |
| B8 | [The paying node took the cap and the loss from the file](b08-cap-from-the-file.md) |
| B9 | [An old payment was shown to a light stall as a new one](b09-old-payment-shown-again.md) |
| B9 | [One payment answered two requests](b09-one-payment-two-requests.md) |
| B10 | [The page paid twice, or said "Paid" when nothing was signed](b10-page-pays-twice.md) |
| B11 | [`key new` lost keys](b11-key-files.md) |
| B12 | [The deadline rejected honest payments](b12-deadline.md) |
| B12 | [Forfeited money had no way back](b12-forfeits-paid-out.md) |
| B12 | [Saved payments that never got out with a walker](b12-walkers.md) |
| B13 | [A power cut took back "final"](b13-final-is-durable.md) |
| B13 | [The history said saved, and a retry said not](b13-history-and-retry.md) |
| B13 | [A saved payment was unsaved again if it lost while the disk was full](b13-saved-after-a-flip.md) |
| B14 | [A light wallet showed provisional money as final](b14-provisional-shown-as-final.md) |
| B14 | [A wallet that had missed a ledger key kept what that key had voided](b14-missed-ledger-key.md) |
| B14 | [The history kept "final" for a payment that had lost under a new ledger key](b14-history-after-a-new-key.md) |
| B15 | [An old or empty disk answered before it had caught up](b15-answers-before-catching-up.md) |
| B15 | [A change of role took back "final"](b15-change-of-role.md) |
| B15 | [A change of role made a known cheat's payment "Hand it over"](b15-warnings-after-a-change-of-role.md) |
| B15 | [A change of role dropped a proof that the lattice could not hold yet](b15-proofs-that-were-dropped.md) |
| B15 | [A control passed on a node that told no balance](b15-control-of-the-claimed-payment.md) |
| B15 | [A wallet that could sign would not let its owner pay](b15-may-sign-and-cannot-pay.md) |
| B15 | [A damaged light log passed for a whole one](b15-damaged-light-log.md) |
| B15 | [A flip that was withheld came as an ordinary change](b15-withheld-flip.md) |
| B15 | [A stale certified node took finality back](b15-stale-certified-node.md) |
| B15 | [A full node that knew that it was behind denied an enrolled account](b15-denied-while-behind.md) |
| B15 | [A restored light wallet did not hold the last blocks in its wallet log](b15-unheld-logged-blocks.md) |
| B16 | [A light wallet's final payments stayed provisional, or were not found](b16-final-payments-on-light-wallets.md) |
| B16 | [A light wallet forgot its owner's losses with its disk](b16-losses-after-a-lost-disk.md) |
| B16 | [A light payee's lost payments stayed `waiting` beyond the cheat's anchored head](b16-dead-branch-beyond-the-head.md) |
| B16 | [A light payee kept payments on a dead branch as applied](b16-dead-branch-that-she-holds.md) |
| B16 | [A leaf that came without its blocks left a final payment "Risky"](b16-leaf-without-its-blocks.md) |
| B16 | [A light stall denied a payment to her that was rejected while she was away](b16-rejected-while-away.md) |
| B16 | [Pages of the history missed a payment that was claimed between them](b16-pages-missed-a-payment.md) |
| B17 | [A clean payment failed its check when the ledger came back](b17-check-failed-by-a-late-node.md) |
| B17 | [The stream of changes never took back its advice](b17-stale-advice-in-the-stream.md) |
| B16 | [Hundreds of rejected payments become final slowly on a light wallet](b16-rejected-payments-are-slow.md) |
| B17 | [Wrong advice](b17-wrong-advice.md) |
| B17, B19 | [A pause ended a check, or the look-up of a payee](b17-pause-ended-a-check.md) |
| B17 | [Spending a payment above the limit turned it into "Hand it over"](b17-spent-above-the-limit.md) |
| B17 | [An old write-off hid a new loss](b17-old-write-off.md) |
| B17 | [After a lost disk a stall was shown a loss that she never had](b17-loss-that-she-never-had.md) |
| B17 | [A full node that knew that it was behind said "Hand it over" for spent money](b17-full-node-that-is-behind.md) |
| B17 | [A light wallet that knew of 65,536 cheats took the next one's money for clean](b17-cheats-beyond-the-limit.md) |
| B18 | [Exports that were wrong or incomplete](b18-exports.md) |
| B18 | [Grants were skipped, or called paid](b18-grants-called-paid.md) |
| B18 | [The ledger's commands told the operator wrong](b18-ledger-operator.md) |
| B18 | [A loss was charged to the wrong cheat](b18-loss-charged-to-the-wrong-cheat.md) |
| B18 | [A forced send was charged to an unrelated loss](b18-forced-send-and-an-old-loss.md) |
| B18 | [What was set aside for a forced send was paid to another victim](b18-share-of-what-is-set-aside.md) |
| B18 | [A victim was paid for bad money that she had spent in a waiting send](b18-waiting-send-and-an-old-loss.md) |
| B18 | [The advice on a loss that is set aside led to a wrong payment](b18-advice-on-what-is-set-aside.md) |
| B18 | [The guide's commands ran ahead of its nodes](b18-guide-ran-ahead-of-its-nodes.md) |
| B18 | [An earlier build's true export failed the audit](b18-earlier-exports.md) |
| B18 | [The audit passed a folder with parts missing or repeated](b18-audit-of-a-folder-with-parts-missing.md) |
| B18 | [A forfeit that was all set aside was in no file](b18-forfeit-set-aside.md) |
| B18 | [Grants were paid from a cheat's provisional money](b18-grants-from-provisional-money.md) |
| B18 | [An export failed its own check while the node changed ledger keys](b18-export-during-a-change-of-key.md) |
| B18 | [`replace-ledger` dropped the agency's orders to force a send](b18-forced-orders-and-a-new-key.md) |
| B18 | [`settlement force` at a second process was not carried out](b18-forced-at-another-process.md) |
| B19 | [A light wallet paid an address that nobody had enrolled](b19-unchecked-payees.md) |
| B19 | [After a walker's visit, a light wallet was checking an unknown payee for good](b19-payee-after-a-newer-root.md) |
| B20 | [Commands that misled](b20-commands.md) |
| B20 | [A replacement ledger key that was restored from its phrase linked to nobody](b20-restored-ledger-key.md) |
| B20 | [The page showed a large amount wrongly](b20-large-amounts.md) |
| B21 | [A hidden signature spoiled every bundle that a node packed](b21-hidden-signature.md) |
| B21 | [A large entry was never committed over a slow line](b21-slow-line-to-postgresql.md) |
| B21 | [A fail-over of PostgreSQL took 31 s](b21-failover.md) |
| B22 | [Nodes that never started or signed again](b22-starts-that-failed.md) |
| B23 | [What somebody with no key could do](b23-strangers.md) |
| B24 | [No link over IPv6, or below 1,500 bytes](b24-smaller-datagrams.md) |
| B24 | [With `--discover`, a restored link took up to 11.5 s](b24-discovery-relinks-late.md) |
| B25 | [One key went past its budget, and took 26 MB with 66 bytes](b25-budgets-and-reconciliations.md) |
| B25, B32 | [Claims of invented sends made every later checkpoint dear](b25-claims-of-invented-sends.md) |
| B25 | [Three ways to make a device work for the square of some evidence](b25-work-for-the-square.md) |
| B25 | [Forced sends and a long dead branch made every start slower](b25-forced-sends-and-dead-branches.md) |
| B25 | [A light wallet's wallet log grows with every claim](b25-wallet-log-grows.md) |
| B26 | [Lies about routes kept finality away, and switched off checks](b26-floor-under-routes.md) |
| B26 | [Replayed floods crowded out a check](b26-replayed-floods.md) |
| B27 | [Two keys filled every phone's memory and disk](b27-two-keys.md) |
| B27 | [A walker never brought the refused source of a payment](b27-refused-source-in-a-carried-bundle.md) |
| B27 | [A fork hid behind a relay that had refused the cheat's blocks](b27-fork-behind-a-refusal.md) |
| B28 | [A full node that was new, far behind or out of room did not serve its owner](b28-far-behind.md) |
| B29 | [A first grant never arrived by walker](b29-first-grant-by-walker.md) |
| B29 | [Trade in a hamlet that nobody visits seized up](b29-trade-seizes-up.md) |
| B29 | [After a new ledger key, a saved payment never got out with a walker](b29-walker-after-a-new-key.md) |
| B29 | [A walker whose route was slow never ran an errand](b29-errands-on-a-slow-route.md) |
| B29 | [A light wallet that had been to town could not pay a cut-off full node](b29-cut-off-full-stall.md) |
| B30 | [The checks excused honest forks and lost payments](b30-forks-and-losses-excused.md) |
| B30 | [The history check took a cheat's provisional money for clean](b30-money-from-before-a-fork.md) |
| B31 | [A test's limit was raised to fit](b31-limits-changed-to-fit.md) |
| B32 | [A flood of offers made a test fail](b32-flood-of-offers.md) |
| B32 | [A folder stayed locked after it was dropped](b32-folder-lock.md) |
| B32 | [One suite broke the PostgreSQL server under the others](b32-shared-postgres.md) |
| B32 | [A test of a long dead branch failed in half its runs](b32-stubs.md) |
| B32 | [A test of a start's cost failed on a busy machine](b32-start-cost-timing.md) |
| B32 | [A head query froze a relay in the middle of a merge](b32-head-query-in-a-merge.md) |
| | [A payment that counted just as the last link went was accepted with no wait](check-as-the-last-link-goes.md) |
| | [A payer's newer leaf undid a failed check](check-undone-by-a-newer-leaf.md) |
| | [Closing orders outlived their reasons](replicated-closing-orders.md) |
| N9 | [The upgrade wrote losses off by a guess](write-off-review.md) |
| | [A ledger signed without notaries](ledger-without-notaries.md) |
| | [A lost database and a fresh roster signed numbers again](fresh-roster.md) |
| | [`replace-ledger` dropped what only notaries held](replace-ledger-needs-a-quorum.md) |
| | [Retired notaries passed for a quorum, and held up a new key](retired-notaries.md) |
| | [The ledger stalled when all gateways needed it at once](stampede.md) |
| | [The feed broke in a burst, and sixty gateways each needed a bundle](gateways-after-a-restart.md) |
| | [Repaying a victim got her honest payment forced](repaid-victim-forced.md) |
| B5 | [A gateway that had linked briefly was not awaited](briefly-linked-gateway.md) |
| B6 | [New, empty notaries passed for a quorum](strangers-as-a-quorum.md) |
| N9 | [One amendment of the write-off undid another](two-write-off-amendments.md) |
| | [A recall closes an account whose use the ledger has not heard of](recall-of-unheard-use.md) |
| | [A node hung up on a new ledger key's checkpoint](hang-up-on-a-new-key.md) |
| | [A merge took more memory than a phone is allowed](heap-of-a-merge.md) |
| | [Refilling a ledger, or a notary](refilling-from-notaries.md) |
| | [The agency kept a forfeit, and recalled compensation](money-that-the-agency-kept.md) |
| | [Closing a phone cut off those behind it](closed-relay.md) |
| | [A stall behind a closed relay accepted spent money](closed-relay-to-a-kiosk.md) |
| | [A restored stall's earlier sales were left out of her advice](earlier-sales.md) |
| | [Two failures that had not been traced](two-failures-traced.md) |
| | [A stall that was paid in town could not spend confirmed money at home](paid-in-town.md) |
| | [A stall denied a sale that its guard showed to be lost](lost-batch.md) |
| | [The guard missed finality under a root that the backup held](finality-under-a-held-root.md) |
| | [A light wallet with 7,000 blocks stopped answering](claims-rebuilt-proofs.md) |
| | [Closings in a circle stopped all settlement](closings-in-a-circle.md) |
| | [Gossip asked for one long run again and again](long-run-asked-again.md) |
| | [A balance dipped when the road opened](balance-dips-when-the-road-opens.md) |
| | [Proved payments waited again on an old disk](proofs-after-a-lost-disk.md) |
| | [A history lacked a final income long after the road opened](history-after-a-long-cut.md) |
| | [A full node told balances from incomplete chains](balances-from-incomplete-chains.md) |
| | [Two more denials without evidence](denials-without-evidence.md) |
| | [An old disk that knew no better denied a payment](unaware-old-disk.md) |
| | [A history listed only 32 rejected incomes](rejected-incomes-in-pages.md) |
| | [A wallet whose income never came answered no look-up](look-ups-while-income-is-missing.md) |
| | [An old disk forked over a block that a neighbour could only name](named-block-after-a-new-key.md) |
| | [A cut-off light wallet gave no voucher back](voucher-in-a-cut-off-village.md) |
| | [The checks' excuses hid bugs](narrower-excuses.md) |
| | [What has no cure offline](no-cure-offline.md) |
| | [The fixes congested the road](congestion-on-the-road.md) |
| | [What the fixes cost in all](cost-of-the-fixes.md) |
| | [Clearing an honest owner who has forked](standing.md) |
| | [Work for each flush that grew with a cheat's chain](work-for-each-flush.md) |
| | [Holes in the write-off at the upgrade](upgrade-write-off.md) |
| | [An approval paid what nobody had seen](approvals-bind-payees.md) |
| | [Audits and reports misled](audits-and-reports.md) |
| | [A household was paid twice after a fork or lost books](household-paid-twice.md) |
| | [A kiosk on an empty disk enrolled past its quota](kiosk-forgot-its-count.md) |
| | [A backup replaced the only copy of the books](books-backups.md) |
| | [Duplicates were paid, and recalls closed accounts in use](register-and-recalls-again.md) |
| | [Lost books paid a duplicate, and spent a stall's cash](after-lost-books.md) |
| | [A voided cash-out left the wrong sum owed](voided-cash-outs.md) |
| | [A service stopped scanning or starting, and the reports' other leads](services-and-leads.md) |
| | [Bounds on memory changed the till's answers](bounds-of-the-till.md) |
| | [A QR code has no second round](codes-with-no-second-round.md) |
| | [A restored full stall accepted a served payment again](served-on-another-disk.md) |
| | [A plain restart stranded a paid request](restart-strands-a-paid-request.md) |
| | [A sale that was still waiting became an "Earlier sale"](waiting-sale-called-earlier.md) |
| | [A cut-off full stall refused a QR payment of its printed code](printed-code-of-a-full-stall.md) |
| | [A retry without the PIN did not resend a lost note](retry-without-the-pin.md) |
| | [Why a collapsed catchment stays collapsed](collapse-trace.md) |
| | [A full road looked like a liar](backpressure.md) |
| | [One transport for light wallets, built beside the old one](mesh.md) |
| | [The new transport in the product](mesh-in-the-product.md) |
| | [A payer behind a crowd could not look her payees up](payees-behind-a-crowd.md) |
| | [Honest money was Risky just before it became final](outdated-before-final.md) |
| | [Queries in a dead end passed for an overload](dead-end-crowd.md) |
| | [What was found beside the fixes](finds-beside-the-fixes.md) |
| | [Three finds beside the cheat's hour, the notaries and closed relays](beside-the-ledger.md) |
| | [Android ended the mesh service with the page's renderer](android-renderer.md) |
| | [B8: nobody noticed a missing send that arrived after its grant](b08-late-send-after-its-grant.md) |
| | [The bank's file paid a damaged account number](bank-file-from-damaged-books.md) |
| | [A household with no bank account can cash out](cash-out-with-no-bank-account.md) |
| | [A closed wallet never told its balance after a restart](closed-wallet-after-a-restart.md) |
| | [A closed wallet went on answering from what it last knew](closed-wallet-answers.md) |
| | [The console trusted an old disk before it had met a peer](console-on-an-old-disk.md) |
| | [A replacement phone dropped the agency's corrections](corrections-after-a-replacement.md) |
| | [One damaged record spoiled all of a kiosk's later lists](damaged-record-at-a-kiosk.md) |
| | [Closing a duplicate's duplicate excluded the original](duplicate-closed-past-its-twin.md) |
| | [Grants were paid to accounts that are closed to the agency](grants-that-come-back.md) |
| | [A stall that inherited her customer's account was owed the sale for good](inherited-own-sale.md) |
| | [The last of a line of duplicates was paid again](line-of-duplicates-paid-again.md) |
| | [Look-ups wait behind other people's leaves](look-ups-behind-leaves.md) |
| | [A restored stall's losses, and what she is told of them](losses-after-a-restore.md) |
| | [A decision about a neighbour ended an exclusion](neighbour-ends-an-exclusion.md) |
| | [New notaries that a lagging gateway had filled passed for a quorum](notaries-filled-by-a-gateway.md) |
| | [A customer who had paid was turned away, or was served twice](paid-and-turned-away.md) |
| | [A complete history lacked a rejected income (P47)](rejected-income-left-out.md) |
| | [A replacement phone makes a neighbour doubtful](replacement-with-a-neighbours-number.md) |
| | [A round's report called a paid row unpaid](report-of-a-row-read-later.md) |
| | [A restarted kiosk behind a closed relay could not sign](restart-behind-a-closed-relay.md) |
| | [A ledger retired the notaries that had its only history](retired-too-soon.md) |
| | [The retry of a request's second part was told of the first](retry-of-a-second-part.md) |
| | [A household was paid again under a spouse's record](spouse-on-a-shared-number.md) |
| | [A phone that starts as the uplink fails waits two minutes](start-as-the-uplink-fails.md) |
| | [A node could not start on a disk where no file can grow](start-over-a-quota.md) |
| | [A light wallet does not repay a voided send of its other phone](voided-send-of-another-phone.md) |
| | [Lost books counted a withheld sum as paid](withheld-sum-after-lost-books.md) |
| | [A busy payer's requests to her witness filled her own link](witness-requests-fill-the-link.md) |
| | [The agency's wallet topped up a short send without end](agency-tops-up-without-end.md) |
| | [A neighbour's bundle passed for the delivery of another peer's backlog](backlog-taken-for-delivered.md) |
| | [A short send spared a cheat his hour](cheat-with-a-short-send.md) |
| | [A kiosk's dispute ended when the owner went back from her stand-in](dispute-lost-with-a-stand-in.md) |
| | [A light wallet did not repay a lost send that its nearest node lacked](lost-branch-behind-a-shortcut.md) |
| | [The ledger stopped if it failed just after a change of notaries](fault-after-a-change-of-notaries.md) |
| | [Compensation spent what was owed to a stall](compensation-from-a-stalls-cash.md) |
| | [Damaged data was given out as files](files-from-damaged-data.md) |
| | [A grant that was signed again spent what a stall was owed](grant-signed-again-from-a-stalls-cash.md) |
| | [One function decides every send of the agency's](one-check-of-sends.md) |
| | [Recalls wait for the last day of cashing out](recalls-wait-for-the-last-day.md) |
| | [The agency and the ledger trusted their calendars](date-in-doubt.md) |
| | [The books decided what an officer should have been asked](what-the-officer-was-not-asked.md) |
| | [The agency checked at one time, and signed at another](judged-when-signed.md) |
| | [An approved order ended with its tab](approved-orders.md) |
| | [`--pay` went past warnings of tenfold amounts and repeated files](warnings-that-hold.md) |
| | [A round was paid again after a kiosk had paid it by hand](kiosk-paid-by-hand.md) |
| | [A round paid a stolen phone whose closing waited](grant-to-a-stolen-phone.md) |
| | [Confirming a row overrode holds that nobody had seen](holds-that-were-not-shown.md) |
| | [An old code got no warning, and a paid sale was called unpaid](old-code-and-pointed-out-payment.md) |
| | [One bad bit in the books' backup stopped every later backup](rotten-backup-of-the-books.md) |
| | [The totals counted a short retirement in full](short-retirement-in-the-totals.md) |
| | [The officer says whether a closing joins two households](same-household.md) |
| | [Reports said more than the chain or a person had](reports-that-agree.md) |
| | [A tap went to whatever had moved under the finger](tap-on-a-moving-page.md) |
| | [The till's page was blank for a sale with a repaid part](till-with-a-repaid-part.md) |
| | [One run paid two closed accounts of one heir](two-closed-accounts-of-one-heir.md) |
| | [One damaged page in an old round stopped the books after an upgrade](upgrade-of-damaged-books.md) |
| | [The upgrade took a copy of a bank's file for the first file](upgrade-takes-a-copy.md) |
| | [An unrelated checkpoint ended the dispute of a backlog](checkpoint-taken-for-a-backlog.md) |
| | [Two debts between the same people are repaid round and round](debts-that-go-round.md) |
| | [Honest sales wait when one of two neighbours with the same backlog leaves](equal-backlogs.md) |
| | [After an old disk, a request that is paid in part is called paid](request-read-on-a-lost-disk.md) |
| | [Two purchases at one price in one minute can be one block](two-orders-one-block.md) |
| | [Four cures and limits that had only been argued](four-cures-tried.md) |
| | [What a lost disk took is not known, and is never a default](what-a-lost-disk-took.md) |
| | [A payment's date was only its payer's word](dates-of-payments.md) |
| | [A reinstated loss could go on counting after it was repaid](reinstated-loss-and-a-late-statement.md) |
| | [A test's cheat could hear of his own spending before he signed](replay-that-was-not-signed.md) |
| | [Two tests failed by chance](walkers-first-sample.md) |
| | [The register depended on the order of arrival](derived-register.md) |
| | [A full node's doubts ended with a link or a timer](doubts-that-expired.md) |
| | [The first run had dead ends](first-run-dead-ends.md) |
| | [A word in a title was dropped unread](grant-titles.md) |
| | [A restored data folder forked its account under default settings](guard-by-default.md) |
| | [A kill in mid-payment left the guard behind](guard-behind-the-wallet-log.md) |
| | [Overruling one of the guard's waits ended too much, or too little](guard-overrules.md) |
| | [A wallet waited for good for a receive that had never left it](guard-unsent-receives.md) |
| B23 | [A page's renewal key let another program spend after a restart](b23-page-secrets.md) |
| B23 | [A service worker could read the next link](page-origin.md) |
| | [A kiosk that knew less overruled what a stall held](kiosks-that-knew-less.md) |
| | [A killed backup could not be opened, and `postings` printed a damaged sum](ledger-tools-trusted-the-file.md) |
| | [An old folder raised the limit of a service](limit-of-a-service.md) |
| | [A second restart or restore undid a fix](second-events.md) |
| | [A new link returned to a sale that had been served](served-sale-reopened.md) |
| | [A scan never ended](busy-camera.md) |
| | [The wallet's known issues that had no test](untested-wallet-issues.md) |
| | [Sales that the owner had left](left-sales.md) |
| | [The node records what was shown](served-once.md) |
| | [Notes that did not come, and histories that passed for whole](notes-and-histories.md) |
| | [One request was paid twice](one-request-paid-twice.md) |
| | [Open finds at a973a480](open-finds.md) |
| | [A PIN allowed any order, and some orders needed none](pin-for-one-order.md) |
| | [A renewed quota voided a kiosk's first households](renewed-quota.md) |
| | [Sends at one price were taken for each other](sends-at-one-price.md) |
| | [A payment to an address that nobody has enrolled was lost](unenrolled-payee.md) |
| | [Waiting for finality while the ledger is in reach](waiting-for-finality.md) |
| | [What independent tests found in the fixes](finds-in-the-fixes.md) |
| | [A closing merged two households unasked](closing-merges.md) |
| | [A duplicate that shares only a common number](common-number.md) |
| | [A refused approval barred restoring the books](refused-approval.md) |
| | [One flipped bit dropped other accounts' closing orders](rotten-closing-order.md) |
| | [A backup of an old disk could drop a kiosk's second record](second-record-in-a-backup.md) |
| | [A recall from before the upgrade took a later grant](earlier-recall-takes-a-later-grant.md) |
| | [An exclusion ended, or was bypassed, with no decision](exclusions-that-ended.md) |
| | [A programme paid a household's other account](holds-that-ended.md) |
| | [The ledger could not be restored from a folder that had the books too](two-backups-in-one-folder.md) |
| | [The console hid a twin, an order and a restore](console-leads.md) |
| | [Keeping two records apart lost what was known of one](shared-phones.md) |
| | [A failed write or a damaged file was taken for "all clear"](damage-taken-for-all-clear.md) |
| | [A restart took back what a full disk could not store](news-on-a-full-disk.md) |
| | [What the fixes to full disks and key files had opened, or left open](review-of-the-disk-fixes.md) |
| | [A stand-in deleted a full stall's notes](stand-in-deleted-notes.md) |
| | [What an independent test found in the new features](finds-in-the-new-features.md) |
| | [An agency that had lost its books paid a lost phone](lost-phones-on-the-chain.md) |
| | [The wrong answers that remained, and the tests that had got weaker](remaining-wrong-answers.md) |
| | [Waivers, refunds and heirs were matched by guessing](orders-are-paid-once.md) |
| | [An owner whose repayment was forced stayed in arrears](forced-repayment.md) |
| | [A crowd's head queries end at the nearest certified node](stamped-heads.md) |
| | [A query's debts, and the ledger's waits, cost more than was counted](debts-cost-more-than-counted.md) |
| | [Why a catchment collapsed at 400 phones a core](catchment-recovery.md) |
| | [A gateway that linked late was not asked, and a number was signed twice](late-gateways.md) |
| | [Dollars were paid as shillings, and a household was dropped as a total](misread-rows.md) |
| | [`kestrel boat` replaced the only copy of a kiosk's households](own-boat-file.md) |
| | [A bad mirror stopped a sound ledger, and TLS shut it out of PostgreSQL](spare-mirror.md) |
| | [The ledger kept choosing a deposed primary that was nearer](deposed-primary.md) |
| | [A kiosk with a gap refused every answer, and an old disk undid a confirmed erasure](boat-answers.md) |
| | [Two orders were one payment after a restore](order-tags-after-a-retry.md) |
| | [An old disk took back what its owner had been shown](guard-and-named-winners.md) |
| | [Waiting made more work than working](collapse.md) |
| | [A stall was not told of a dispute, or another word ended it](hidden-disputes.md) |
| | [Evidence against a payment ended with a wait, a link or an overrule](lasting-evidence.md) |
| | [A walker left a lost sale behind](carried-losers.md) |
| | [A word without evidence, leases that filled, and challenges with no budget](stamps-and-their-budgets.md) |
| | [Kiosks fetched a backlog at 8 KB a block](catching-up-by-gossip.md) |
| | [A slow wallet whose client retried answered no call](slow-payer.md) |
| | [A node asked for its next gap five minutes late](gap-filled-another-way.md) |
| | [A light wallet sent a head without the blocks before it](light-head-without-its-chain.md) |
| | [A change of store changed what a stall was told](owner-and-stores.md) |
| | [A wallet paid a debt that its owner had been shown as waived](forgotten-waivers.md) |
| | [What a power cut or a second guard lost](power-cuts-and-guards.md) |
| | [What the fixes to recalls, rounds and calendars broke](regressions-of-the-agencys-fixes.md) |
| | [An order that waited was carried out after its reason had ended](orders-that-wait.md) |
| | [An old disk forgot exclusions, erasures and orders](exclusions-on-the-chain.md) |
| | [Five reports that were false](reports-that-were-false.md) |
| | [An erased household that enrolled the same phone again was never seen](erased-key-enrols-again.md) |
| | [Wallets and reports trusted a calendar](one-date.md) |
| | [What the pages said about days and boat files](pages-at-the-end-of-a-day.md) |
| | [What the records of exclusions and the withholding of orders broke](regressions-of-the-records.md) |
