#!/usr/bin/env python3
"""Payments that exist, and that a wallet must not deny. Nobody cheats."""

import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from rigs.cases import case, main
from rigs.waiting import need, poll
from rigs.world import GRANT, has, pay_often, running, settled


@case
def restored_phone_denies_its_owners_rejected_payments(binary, trigger):
    """Three saved payments have lost to her accidental fork, and all is settled. Her phone is then restored once
    more."""
    with running(binary, "s-G t-s t-G") as mesh:
        s, t, gateway = mesh["s t G"]
        mesh.cut("s-G t-G")
        mesh.pass_hours(1)
        ids = [t.pay(s, cents) for cents in (100, 200, 300)]
        has(s, GRANT + 600)
        mesh.cut("t-s")
        t.restart("empty")
        mesh.heal("t-G")
        t.ready()
        pay_often(gateway, t, 5)
        need(lambda: gateway.call(f"accounts/{t.address}")["final_balance"] == GRANT + 5, "anchored claims")
        mesh.heal("s-G")
        verdicts = [s.see_final(payment)["verdict"] for payment in ids]
        time.sleep(20)
        if trigger:
            t.restart("empty")
            t.ready()
        statuses = poll(
            lambda: [t.ask(f"{what}/{payment}")[0] for what in ("payments", "history") for payment in ids],
            lambda it: set(it) == {200},
            90,
        )
        return set(statuses) == {200}, f"they are {verdicts}; her phone answers {statuses} for them"


@case
def payee_away_for_days(binary, trigger):
    """300 payments to her are settled in the three days for which she is out of range. She then has a slow road to
    the gateway."""
    with running(binary, "p-G") as mesh:
        p, gateway = mesh["p G"]
        mesh.cut("p-G")
        ids = pay_often(gateway, p, 300 if trigger else 10)
        settled(gateway)
        mesh.pass_hours(72)
        mesh.links["p", "G"].rate, mesh.links["p", "G"].delay_s = 20_000, 0.6
        mesh.heal()
        need(lambda: p.money().get("balance", 0) > GRANT, "first claim")  # so she holds her new leaf
        with ThreadPoolExecutor(10) as pool:
            statuses = Counter(pool.map(lambda payment: p.ask(f"payments/{payment}")[0], ids[:: len(ids) // 10]))
        money = poll(p.money, lambda it: it.get("final") == GRANT + len(ids), 300)
        return (
            not statuses[404] and money["final"] == GRANT + len(ids),
            f"ten look-ups of final payments get {dict(statuses)}; "
            f"in the end she has {money['final'] - GRANT} of {len(ids)}",
        )


if __name__ == "__main__":
    main()
