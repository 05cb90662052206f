# A wallet whose income never came answered no look-up

**Found by** the deterministic simulation, in seeds 90780622, 90010061 and 90783656. We had blamed its owner, who never overrules.

**How it showed.** A receive came back to a wiped phone, and no device had its send. Every unknown id then got 503 until the owner overruled, even beside a gateway, and a forgotten payment's history entry got 503 in place of 410.

**Cause.** One condition guarded both the balance and the look-ups. Only the balance depends on the missing money. The receive names its send, and that one id was never denied in any case.

**Fix.** Look-ups have a condition of their own, which leaves that wait out.

**Cost.** None. The balance still waits until the send comes or she overrules.

**Test.** `she_answers_other_look_ups_while_an_income_never_comes`, for both roles.
