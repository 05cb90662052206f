#!/usr/bin/env python3
"""Sales at one price, either side of a restore."""

import time
from pathlib import Path

from core_cases import back_up, tills_advice
from light_cases import is_accepted
from rigs.cases import CASES, case, main
from rigs.waiting import need
from rigs.world import GRANT, running, settled, told
from stall_answers import ask_for

CASES.clear()  # those of the files above


def say_yes(binary: Path, names: str, is_one_price: bool) -> tuple[bool, str]:
    s, x = names.split()
    with running(binary, f"{s}-G {x}-{s} {x}-G") as mesh:
        stall, payer = mesh[names]
        prices, requests = {"rice": 3000, "oil": 3000 if is_one_price else 3001}, {}
        back_up(payer)
        mesh.cut(f"{s}-G {x}-G")
        mesh.pass_hours(1)
        for key, cents in prices.items():
            requests[key] = ask_for(stall, payer, key, cents)
            payer.pay(stall, cents, key, request=requests[key])
            assert tills_advice(stall, key, cents) == "accept"
        mesh.cut(f"{x}-{s}")
        mesh.pass_hours(1)
        payer.restart("old")
        mesh.heal(f"{x}-G")
        payer.see_final(payer.pay(stall, 3000, "rice", request=requests["rice"]))
        mesh.heal()
        total = sum(prices.values())
        need(lambda: stall.money().get("final") == GRANT + total, "repayment")
        time.sleep(10)
        questions = payer.call("debts")
        for question in questions:
            were_two = list(prices.values()).count(question["optional"]) == 2
            payer.ask(f"debts/{question['id']}/{'pay' if were_two else 'decline'}", {})
        time.sleep(8)
        settled(payer, stall)
        got = stall.money()["final"] - GRANT
        return got == total, f"she is asked {len(questions)} questions; the stall gets {got} for purchases of {total}"


@case
def truthful_yes_pays_two_purchases_three_times(binary: Path, trigger: bool) -> tuple[bool, str]:
    """Two purchases of 30.00, each with its request, lose to an old disk on which her client retries the first. Her
    wallet repays one. Asked "Were there two purchases?", she tells the truth. In the control one costs 30.01."""
    return say_yes(binary, "fs fx", trigger)


@case
def truthful_yes_on_a_light_wallet_pays_two_purchases_three_times(binary: Path, trigger: bool) -> tuple[bool, str]:
    """The same between light wallets."""
    return say_yes(binary, "s x", trigger)


@case
def sales_that_are_paid_in_parts_pass_the_limit(binary: Path, trigger: bool) -> tuple[bool, str]:
    """Three times over, a cheat pays a request of about 72.00 at a cut-off stall, puts his old disk back, pays as much
    in town, and shows that for a second request. With the trigger he pays each in eight parts. Her limit is 100.00."""
    with running(binary, "fs-G fx-fs fx-G") as mesh:
        stall, cheat, ledger = mesh["fs fx L"]
        handed_over, parts = 0, 8 if trigger else 1
        for turn in range(3):
            price, keys = 7200 + 80 * turn, [f"town-{turn}-{part}" for part in range(parts)]
            back_up(cheat)
            mesh.cut("fs-G fx-G")
            mesh.pass_hours(1)
            request = ask_for(stall, cheat, f"first-{turn}", price)
            for _ in keys:
                cheat.pay(stall, price // parts, request=request)
            handed_over += price * (tills_advice(stall, f"first-{turn}", price) == "accept")
            mesh.cut("fx-fs")
            cheat.restart("old")
            mesh.heal("fx-G")
            mesh.pass_hours(1)
            request = ask_for(stall, cheat, f"second-{turn}", price)
            in_town = [cheat.pay(stall, price // parts, key, request=request) for key in keys]
            cheat.see_final(in_town[-1])
            mesh.heal()
            handed_over += price * (tills_advice(stall, f"second-{turn}", price) == "accept")
            time.sleep(10)
            settled(cheat, stall)
        money = stall.money()
        unpaid, standing = handed_over - (money["final"] - GRANT), ledger.call(f"standings/{cheat.address}")["standing"]
        return (
            unpaid <= money["lost"] <= 10_000,
            f"her till accepted {handed_over}; {unpaid} is unpaid; her page has lost {money['lost']}; he is {standing}",
        )


@case
def lost_disk_frees_the_limit_of_an_unpaid_sale(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A cheat has had two sales of 90.00 for one payment, and has no money left. The stall counts that loss against
    her limit of 100.00. She then loses her data folder, or in the control only restarts."""
    with running(binary, "s-G fx-s fx-G h-s h-G") as mesh:
        stall, cheat, honest, gateway = mesh["s fx h G"]
        stall.keeps_guard = True
        back_up(cheat)
        mesh.cut("s-G fx-G h-G")
        mesh.pass_hours(1)
        cheat.pay(stall, 9000, request=ask_for(stall, cheat, "first", 9000))
        assert tills_advice(stall, "first", 9000) == "accept"
        mesh.cut("fx-s")
        cheat.restart("old")
        mesh.heal("fx-G")
        mesh.pass_hours(1)
        cheat.pay(stall, 9000, request=ask_for(stall, cheat, "second", 9000))
        cheat.see_final(cheat.pay(gateway, GRANT - 9000))
        mesh.heal()
        assert tills_advice(stall, "second", 9000) == "accept"
        settled(stall)
        need(lambda: stall.money().get("lost") == 9000, "loss")
        stall.restart("empty" if trigger else None)
        stall.ready()
        settled(stall)
        time.sleep(15)
        lost = stall.money()["lost"]
        mesh.cut("G-L")
        later = stall.advice(honest.pay(stall, 9000))
        return not is_accepted(later), f"her page has lost {lost}; another 90.00 gets {told(later)}"


if __name__ == "__main__":
    main()
