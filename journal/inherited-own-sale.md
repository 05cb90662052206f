# A stall that inherited her customer's account was owed the sale for good

An independent test of the core saw this once in a record with closings, and a second one traced it.

**Seen.** A till counts a sale, and its payer is closed before that is final, with the stall as heir. She confirms the inherited debt, and so repays herself.
The gateway called the sale repaid. Her own wallet called it owed and lost, and counted it against her limit, also after a restart.

**Cause.** A stall checks each discharge against her own history. That looked only at incoming payments, and a payment to oneself is listed as outgoing.

**Fix.** It looks at every payment whose payee is the owner. The cases are `stall_that_inherits_its_own_sale_is_still_owed_it` and its twin on a full node.

**Cost.** While she has a lost sale, each review also reads her outgoing payments up to its price.

The same record had a gateway show a balance that its account's chain never had. That was no bug: the sums matched receives that were anchored before their sends.
