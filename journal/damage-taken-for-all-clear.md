# A failed write or a damaged file was taken for "all clear"
All of these share [one cure](small-files.md).

## One payment answered two requests
**Found by** an independent test of the wallet's API. A payment was counted for one request, and after a restart for another. It took a full disk, or one flipped bit.

**Cause.** The answer was kept only with the notes, in one copy, and a failed append was not reported. That had been safe while a restart made every payment old.

**Fix.** The answer is an entry of the wallet log, and the call gets 507 if there is no room. The first start copies the answers of earlier formats.
It costs about 400 bytes of the wallet log for each counted payment, in place of a second copy of its note, and one sync as before.

**Tests.** `full_disk_lets_one_payment_answer_two_requests`, `flipped_bit_lets_one_payment_answer_two_requests` and `small_files_of_format_11_open_whole`.

## A request that was opened on a full disk was forgotten
**Found by** the same test. The call got 200, and after a restart the till did not count the payment.

**Cause and fix.** The error was swallowed. The request now opens only once it is durable, and the call otherwise gets 507. So a till with a full disk opens no request. It could not record a sale as served either.

**Tests.** `request_opened_on_a_full_disk_is_forgotten`, and `call_of_the_till_is_durable_or_refused_whichever_write_fails`.

## A flipped bit raised a stall's limit
**Found by** an independent test of the operator's tools. Any unknown word in `KEY.limit` meant "chosen".

**Fix.** The file has a checksum, and one from before that must have only known words. Damage gives a limit of 0 until the owner sets it.
The same mistake was in the count of wrong PINs, `KEY.callers`, the page's storage, which has the keys of unanswered orders, `boat-writers`, `kiosk-health`, `gateways-ADDRESS` and a period's `summary.json`.

**Tests.** `flipped_bit_raises_a_stalls_limit`, `damaged_list_of_callers_is_trusted`, and `flipped_bit_in_the_count_of_wrong_pins_allows_no_guess_until_the_phrase_is_given`.

## One bad record dropped every later one
**Found by** the same test, for notes, and by a review of the design, for named winners. The next append then cut the later records off.

**Fix.** A list is read past the damage, and the next write repairs it and sets a copy aside. **Test.** `flipped_bit_takes_one_record_of_a_list_at_most_also_after_the_next_write`.

## A damaged safety file was read as empty
**Found by** that review. One flipped byte in `disputes.log` let a stall accept disputed money. After a full disk and a restart, later payments from a backlog's accounts were not doubted either.

**Fix.** [The table of damage](../docs/disk-format.md#damage) says what each file's loss leads to. Lost disputes put later payments in doubt too, which costs sales until the node has caught up with a peer, or its owner overrules.

**Tests.** `damage_ends_no_dispute`, `damage_ends_no_warning_of_a_stand_in`, `later_payments_are_doubted_too_after_a_full_disk_has_refused_a_dispute`,
`gateway_whose_roster_is_damaged_gives_no_answer_until_it_has_one_again` and `damage_ends_no_wait_of_an_old_disk`.
