# A cut-off light wallet gave no voucher back

**Found by** an independent test of the clients.

**How it showed.** An owner restored her key from its phrase beside a stall that she had paid before. The village was cut off, and `kestrel key restore` failed, so she could not even link.

**Cause.** A light wallet knew a voucher only by asking along its route, though every link begins with one.

**Fix.** It keeps the vouchers that its neighbours show, in `vouchers.log`. The wallet that the restored key dials asks all its neighbours, and each of those asks along its own route.

**Cost.** Up to 512 vouchers in memory and on disk. A key that no wallet within two links has met still needs a full node.

**Tests.** The cases `cut_off_phone_gives_no_voucher_back` and `neighbour_of_a_cut_off_phone_gives_no_voucher_back`, and `the_latest_vouchers_outlast_a_restart`.
