# Two debts between the same people are repaid round and round

**Found by** an independent test of the core, on full nodes and light wallets. It is open.

**Seen.** A payer paid a stall 50.00, and the stall paid it back from that money. Her old disk then forked, and left her a few cents.
Her wallet repaid those, the stall's passed them back as a top-up, and so on, at two blocks a second. At that rate 50.00 takes about 3,300 blocks and 28 minutes, and 500.00 on one cent takes 200,000 blocks.
No money is lost. She is in arrears meanwhile, and every full node keeps the blocks.

**Cause.** `repay_due` pays any part of a debt at once, and nothing sets two debts off against each other.

**Why it is open.** A pause between parts makes as many blocks, and leaves her in arrears for longer. A smallest part would let her cents lie unpaid for good.
The cure is a set-off, which changes what every node takes to be owed. That was not built.

**Test.** `two_debts_between_the_same_people_come_to_rest` is expected to fail.
