#!/usr/bin/env python3
"""What a guard that is kept must show of an old data folder."""

import time
from pathlib import Path

from rigs.cases import case, main
from rigs.sales import till
from rigs.waiting import need, poll
from rigs.world import GRANT, Mesh, Phone, running


def buy(payer: Phone, stall: Phone, key: str, cents: int) -> str:
    """The stall opens a request, and the payer reads and pays it."""
    need(lambda: "paid" in till(stall, key, cents), "open request")
    code = need(lambda: stall.call(f"request?key={key}&amount={cents}"), "code")["text"]
    request = need(lambda: payer.call("request/read", {"text": code}), "reading")["request"]
    return payer.pay(stall, cents, key, request=request)


def sell_and_restore(mesh: Mesh, name: str, is_batched: bool) -> str:
    """The cut-off stall sells for 90.00, and restarts with its guard beside `h`, who knows nothing of that sale."""
    payer, stall, other = mesh[f"p {name} h"]
    stall.keeps_guard = True
    stall.back_up()
    stall.ready()
    mesh.cut(f"{name}-G")
    mesh.pass_hours(26 if is_batched else 2)
    if is_batched:
        need(lambda: "day=" in stall.call("request?key=probe&amount=1")["text"], "offer of the day")
    payer.pay(other, 1)  # the first send after a start has the exact minute
    mesh.cut(f"h-p h-{name}")
    sale = buy(payer, stall, "rice", 9000)
    need(lambda: till(stall, "rice", 9000).get("advice") == "accept", "sale")
    need(lambda: stall.money().get("shown") == GRANT + 9000, "balance")
    mesh.cut(f"p-{name}")
    stall.restart("old")
    mesh.heal(f"h-{name}")
    stall.ready()
    return sale


@case
def guard_lets_a_stall_deny_a_batched_sale(binary: Path, trigger: bool) -> tuple[bool, str]:
    """She has been cut off for a day. In the control it is two hours, so she claims the sale at once."""
    with running(binary, "p-s h-s h-p s-G") as mesh:
        stall, sale = mesh.nodes["s"], sell_and_restore(mesh, "s", is_batched=trigger)
        shown, status = poll(stall.money, bool, 5).get("shown"), stall.ask(f"payments/{sale}")[0]
        advice = stall.advice(buy(mesh.nodes["h"], stall, "oil", 9000))["advice"]
        is_right = shown != GRANT and status != 404 and advice != "accept"
        return is_right, f"she is shown {shown}, her sale gets {status}, and a second 90.00 gets {advice}"


def see_final_after_a_backup(mesh: Mesh, meets_walker: bool) -> str:
    """`p` pays, may meet a walker with a newer root, and is backed up. A cut-off kiosk then shows the payment final."""
    payer, payee, walker, kiosk, gateway = mesh["p x w Fk G"]
    payer.keeps_guard = True
    mesh.cut("x-G p-w p-Fk")
    mesh.pass_hours(1)
    payment = payer.pay(payee, 500)
    mesh.cut("p-x")
    mesh.heal("x-G")
    kiosk.see_final(payment)
    mesh.cut("Fk-G")
    walker.see_final(walker.pay(gateway, 1))
    mesh.cut("w-G")
    mesh.pass_hours(1)
    if meets_walker:
        mesh.heal("p-w")
    time.sleep(12)
    mesh.cut("p-w")
    payer.back_up()
    payer.ready()
    mesh.cut("p-n")
    mesh.heal("p-Fk")
    payer.see_final(payment)
    mesh.cut("p-Fk")
    return payment


@case
def guard_misses_finality_that_follows_a_walkers_root(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A light wallet is backed up, sees its payment final at a cut-off kiosk, and is restored with its guard kept.
    With the trigger a stranger from town has passed by before the backup."""
    with running(binary, "p-x x-G w-G p-w p-n Fk-G p-Fk") as mesh:
        payer, payment = mesh.nodes["p"], see_final_after_a_backup(mesh, meets_walker=trigger)
        payer.restart("old")
        mesh.heal("p-n")
        payer.ready()
        status, view = poll(lambda: payer.ask(f"payments/{payment}"), lambda it: it[0] == 200, 15)
        return view.get("final") is not False, f"the payment that was final gets {status}, final {view.get('final')}"


if __name__ == "__main__":
    main()
