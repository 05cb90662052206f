# A light wallet did not repay a lost send that its nearest node lacked

**Found by** the deterministic simulation, in seeds 144115196495914254 and 1152921513026942206.

**Seen.** A send from an owner's old phone lost. She was flagged and had the money, but her wallet listed no debt, and its payee was not repaid.

**Cause.** The gateway's statement named the branch, and the wallet asked the nearest full node for it. That node lacked it still, or lied. The wallet gave up, and an unchanged statement is not sent again.

**Fix.** It asks once more, and a repeated question goes to the gateway. The test is `her_own_lost_send_is_fetched_from_the_gateway_if_the_nearest_node_lacks_it`.

**Cost.** One more query for each such branch.
