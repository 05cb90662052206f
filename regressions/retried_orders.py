#!/usr/bin/env python3
"""Orders after a retry from an old disk."""

import time
from pathlib import Path

from core_cases import back_up
from rigs.cases import case, main
from rigs.waiting import poll
from rigs.world import GRANT, has, running, settled


def retry_then_buy(binary: Path, trigger: bool, names: str) -> tuple[bool, str]:
    s, x = names.split()
    with running(binary, f"{s}-G {x}-{s} {x}-G") as mesh:
        stall, payer = mesh[names]
        back_up(payer)
        mesh.cut(f"{s}-G {x}-G")
        time.sleep(61 - time.time() % 60)
        payer.pay(stall, 3000, "rice")
        first = payer.pay(stall, 500, "bread-1")
        has(stall, GRANT + 3500)
        mesh.cut(f"{x}-{s}")
        mesh.heal(f"{x}-G")
        payer.restart("old")
        time.sleep(0 if trigger else 61 - time.time() % 60)
        payer.pay(stall, 3000, "rice")
        second = payer.pay(stall, 500, "bread-2")
        payer.see_final(second)
        mesh.heal()
        poll(lambda: stall.money().get("final"), lambda cents: cents == GRANT + 4000, 60)
        settled(stall, payer)
        got, debts = stall.money()["final"] - GRANT, payer.call("debts")
        return (
            first != second and got == 4000,
            f"the two orders of 500, both saved, have {'one id' if first == second else 'two ids'}; "
            f"the stall gets {got} for orders of 4000, and the payer has {len(debts)} debts",
        )


@case
def two_orders_are_one_payment_after_a_true_retry(binary: Path, trigger: bool) -> tuple[bool, str]:
    """After a start, a payer orders rice and then bread at a cut-off stall. On her old disk in town, her client retries
    the rice, and she orders more bread under a new key. With the trigger the retry is in the first order's minute."""
    return retry_then_buy(binary, trigger, "fs fx")


@case
def two_orders_of_a_light_wallet_are_one_payment_after_a_true_retry(binary: Path, trigger: bool) -> tuple[bool, str]:
    """The same between light wallets."""
    return retry_then_buy(binary, trigger, "s x")


if __name__ == "__main__":
    main()
