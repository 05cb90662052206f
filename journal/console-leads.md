# The console hid a twin, an order and a restore
**Found by** an independent test of the operator's tools, which had seen the last of these once, and had read the others.

| Seen | Cause | Fix | Test |
|---|---|---|---|
| A household's own page let an officer clear a twin that it never showed. | Only the list of doubts showed twins. | That page shows it too. | `books.test.js` |
| A hundred recalls hid a stolen phone's order from the list of closings. | The list was cut in the order of addresses. | Orders with another heir than the agency come first, and dropped recalls last. | `orders_to_the_agency_hide_a_stolen_phones_order` |
| An approver's restore left no line in the log. | The line was in the books that it replaced. | It is written to the restored books too. | `refused_approval_bars_the_restore` |
| With the agency's node stopped, a ledger could be restored into its folder. The daily backup then reported success, and copied no books. | Only a running node showed whose folder it was. | So do the books in it. | `stopped_agencys_folder_is_taken_for_a_ledgers` |

**Cost.** That page makes one more call. A restore of damaged books still has no line, since they cannot say who is signed in.

One lead was left as it is: a replacement's own record does not inherit the agency's corrections of the old account. It is the household's later statement, and an officer sees both records before the closing.
