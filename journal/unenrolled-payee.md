# A payment to an address that nobody has enrolled (open)

A light wallet that can ask nobody pays any address, with `payee_unchecked`, and the money is lost if nobody has it. No fix has been tried yet.

The plan is to let `Payees::may_pay` allow only an address that is known to be enrolled, and to refuse the others once nobody can be asked, with the advice to scan the payee's code.
A request's voucher and a link to the payee already count. Earlier payees must count after a restart too. `LogEntry::UncheckedPayee` then only needs to be read.

Tests and the simulation's clients pay distant payees by their bare address while cut off. They must first read a voucher.
