# A QR code has no second round

**Found by** an independent test of the clients.

- **A stall was told not to count a final payment that she had claimed.** A scan failed whenever it earned no receipt, and a settled block comes without the signature that a witness needs.
  A scan now succeeds if the history lists the payment, and the receipt may be empty. Test: `stall_is_told_not_to_count_a_final_payment_that_it_has_claimed`.
- **A full node's code did not catch up an old disk.** Its head reply proved only the last block, and left the others to a fetch. It now brings up to 64 of those that their owner lacks.
  That costs bytes only when an owner is behind. Test: `full_stalls_code_does_not_catch_up_an_old_disk`.
- **A cut-off full stall refused the code of a customer who had shopped in town.** The code began at her leaf, which a lattice cannot use. Such a stall's request now names its last checkpoint,
  and a payer who has seen a later one adds her last 64 blocks. That is up to about 4 KB more to scan, and nothing in a village that was cut off together.
  A payer with more blocks than that since the cut still needs a link, since only the stall knows where its copy of her chain ends. Test: `full_stall_refuses_the_code_of_a_customer_who_has_shopped_in_town`.
  [A later fix](printed-code-of-a-full-stall.md) covers printed codes and restarts.
