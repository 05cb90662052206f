# A cut-off full stall refused a QR payment of its printed code

**Found by** an independent test of the clients.

**It showed as** 422 `code-not-kept` for a signed payment of a customer who had shopped in town. It also did if she had restarted, or had read another stall's request, before she showed her code.

**Cause.** The payer added her settled blocks only while she remembered that the payee needed them.

**Fix.** She leaves them out only while she remembers that the payee does not: for the till's request that she read last. A light payee ignores them.

**Cost.** Up to about 4 KB more to scan for a QR payment to a printed code or an address, or after a restart.

**Tests.** `full_stall_refuses_a_payment_of_its_printed_code` and `full_stall_refuses_the_code_of_a_restarted_payer`.
