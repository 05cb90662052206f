# Every wrong answer, accounted for

**The problem.** The README of 4dd88e3a listed 28 ways to lose money or be told something wrong, and called many impossible. Since then a fork is a debt, sends have purposes, accounts can be closed,
and the ledger has notaries. So each verdict needed a fresh look. M1 to M28 are that table's rows in order. The others were added later. **The arguments are model-labelled.**

| Row | Was | Now | Shown by |
|---|---|---|---|
| M1, B1 | A forged payment becomes a wiped phone's own. | **Fixed** ([its entry](b01-wiped-phone.md)). | `a_victim_whose_disk_is_lost…` |
| M2, B2 and B3 | A restored wallet forks, and is a cheat. | **Harmless.** It still [forks](b03-old-disk.md), but repays once and is cleared. | `a_restored_payer_repays…`; all 3 lost sends in [the travels](advice-on-evidence.md#measured-again) |
| M3, B3 | It forks while its block is on a slow road. | **Fixed** two minutes after a start. Sooner than that it is [narrowed](signed-heads.md#what-remains), and harmless as M2 is. | two `a_block_that_is_still_on_a_slow_road…` |
| M4, B3 | It forks when over 16 phones start at once. | **Fixed** by [live circuits](live-circuits.md). | `a_payer_who_starts_with_many_others…` |
| M5, B3 | It forks over a block that only a second ledger process holds. | **Fixed** ([its entry](b03-second-ledger-process.md)). | `a_block_that_only_the_second_process_holds…` |
| M6, B3 | It forks if its witness has 256 other payers. | **Fixed** by live circuits. | `a_payer_whose_cut_off_witness_has_256…` |
| M7 and M8, B5; N3 | A snapshot or an old folder signs a number twice. A lost checkpoint stops the ledger. | **Fixed** by [notaries](notaries.md). With none, it looks like a crash. | that entry |
| M9, B6 | `replace-ledger` is not given a side. | Notaries prevent the equivocation that makes two sides. Without them **none can work:** an unseen side looks like a thief's forgery. | `a_payment_stays_final_on_a_side…` |
| M10, B8 | A compensated victim had spent the money. | **Fixed:** she [passes it on](compensation.md). | `a_victim_who_had_spent_the_bad_money…` |
| M11, B8 | A missing send arrives after its grant. | **Tried, and open:** [below](#a-missing-send). | `a_missing_send_that_comes_after…` |
| M12 and M13, B18 | A loss is charged to the wrong cheat. | **Gone** with the tracing of losses. | `a_payment_that_two_cheats_made_fall_short…` |
| M14, B18 | A decision is taken out of an export. | **Gone:** an approval is a send in the agency's chain. | `a_thiefs_purchase_is_paid_only_by_an_approval…` |
| M15 and M16, B8 | An earlier build's name pays again. | **Fixed:** such rows are [held back](named-grants.md#payments-of-earlier-versions), and earlier builds refuse the folder. | `nothing_that_an_earlier_version_paid_is_due_again` |
| M17, B8 | A name without its accent pays again. | **Fixed:** a similar name is refused. | `the_chain_alone_shows_a_name_that_differs…` |
| M18, B9 | An old disk accepts an old payment. | **Narrowed** by notes. For the rest **none can work:** [below](#an-old-payment-at-an-old-disk). | `an_old_disk_does_not_accept_a_payment_whose_claim…` |
| M19, B15 | An old disk shows a final payment as provisional. | **Tried, and none can work:** [below](#two-runs-with-the-same-bytes). | `an_old_disk_that_meets_only_a_newer_root…` |
| M20, B16 | A payment that was rejected while she was away is not listed. | **Fixed,** in a history that has [overflowed](denials.md#a-history-that-has-overflowed) too. | `a_payment_that_was_rejected_while…`, `a_history_that_has_overflowed…` |
| M21, B17 | After half an hour of a backlog, spent money is accepted. | **Fixed** while the download [moves](advice-on-evidence.md#a-long-download). For a stalled one **none can work:** [below](#two-runs-with-the-same-bytes). | two `spent_money_is_not_accepted…half_an_hour` |
| M22, B17 | A lost disk adds a loss that she never had. | **Tried, and open.** A cure by format was not built: [below](#a-loss-that-she-never-had). | two `nor_does_it_add…` |
| M23, B23 | A reloaded page gives its key to a program on the node's port. | **None can work** in a browser at one address. No format of ours plays a part. | `wallet.test.js` |
| M24, B26 | Beyond 64 links, spent money is accepted. | **Fixed** by [heartbeats](signed-freshness.md). | `spent_money_is_not_accepted_beyond_64_links…` |
| M25, B27 | A capped cheat's blocks differ for good. | **Fixed** once the agency [closes](closing.md) the account. | `phones_with_different_dead_branches_end_with_one_digest…` |
| M26, B29 | A cheat spends from two leaves around a kiosk. | **Fixed.** | `a_cheat_who_withholds_his_blocks…` |
| M27 | One sale from each cut-off stall, a lying witness, two lost disks, an unknown payee. | **None can work** [offline](no-cure-offline.md), since each needs news from a device that is out of reach. The cheat's sale is now a debt. | `no_cure.rs` |
| M28 | A stolen key cannot be stopped. | **Fixed** by closing. | `a_stolen_key_can_be_stopped…` |
| B17 | Honest money with an old proof is Risky. | **Tried, and open:** [below](#two-runs-with-the-same-bytes). | `honest_money_from_a_place…` |
| N9, N10 | A loss is paid twice at the upgrade. A closed wallet shows money. | **Fixed** ([the write-off](upgrade-write-off.md)). | `upgrade.py`, `overpaid.py` |

## A missing send
A payee claims a send of 50 that is missing, the agency makes it good, and then it arrives. These were run on a lattice, with wallets that pay what is due.

| The agency | The payee ends with | The payer or the heir |
|---|---|---|
| grants 50, as today | 100 | 0 |
| pays 50 by a send that `repays` the missing one | 100 | 0 |
| closes the payer's account first, and does either | 50 | 50 |

A purpose changes nothing, since the rule never reads one and applies the late send. Only a dead id is safe, and the agency can kill one only by closing its payer's account.
That would cost an honest payer her key for every such grant, and leave her the money, so it is not required.

## An old payment at an old disk
The old verdict was "impossible while a send names no request". A send could name one now, for [eight bytes](payment-notes.md) in every bundle, which about doubles a payment's share of a road.
The stall's own minute in the send would cost nothing, and say nearly as much. Neither was built, since neither takes anything from the cheat:

- The failing test has no request. It reads the history, where an old payment and a new one are the same bytes.
- At the till a cheat must sign a new note for the old send. If that stopped working, he would sign a rival of the old send that names the new request. The stall has met nobody who knows the old one,
  so she accepts that too, as in M27. The one difference is that a rival is a debt, which can be proved later.

## Two runs with the same bytes
In each of these the device holds and hears the same in a run that needs one answer and in a run that needs the other. A new format cannot help, since whoever could sign the difference is out of reach.
The other answer was built for the first two, and it cured the expected failure each time.

| Row | The other answer | What it broke |
|---|---|---|
| M19 | Every start waits for the newest root that it has heard of. | Four of the 19 other tests that were run. A village that has only met a walker shows nothing after its phones restart. |
| B17, old proofs | No proof is outdated by its age. | Three of the 32 other tests that were run. Each must refuse an old proof. |
| M21 | Wait for a stalled download for ever. | By reading, `a_bundle_that_never_ends…`, whose node hears the same. Heartbeats cannot tell them apart, since the ledger is out of reach in both. |

For a village with a kiosk, an old proof could come with the kiosk's dated word that it had seen nothing newer. That was not built. It would not help a hamlet, and only one sale in 1,909 was such.

## A loss that she never had
After a lost disk, a claim of a rejected payment counts in full against her limit. Counting only what it moved cured both expected failures, and broke eight of the other 11 tests in `losses.rs`:
every real loss was forgotten with the disk, so a row of cheats could each take a limit's worth.

**This one has a cure.** A receive could state the sum that its signer expected, as a send states its purpose. That changes the hash, the log, the archive, the bundle and the dump,
and `Body::Receive` is named 342 times in 136 files. It was not built. The error is on the cautious side, and the shortfall is now a debt whose repayment ends it.
