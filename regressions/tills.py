#!/usr/bin/env python3
"""The till across restarts, old disks and repayments."""

import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from rigs.cases import case, main
from rigs.sales import name_of, pay_without_note, show_request, sign, till
from rigs.waiting import need, poll
from rigs.world import GRANT, Mesh, Phone, has, running


@case
def restart_lets_an_old_payment_answer_a_new_request(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A cheat pays a cut-off stall 5.00, dated by the day and with no note, and gets his goods. Later she shows
    him a request, and a copy of his wallet signs a note for the same send. With the trigger her phone then restarts on
    its own disk."""
    with running(binary, "p-G p'-G s-G p-s p'-s") as mesh:
        cheat, copy, stall = mesh["p p' s"]
        mesh.cut("p-G p'-G s-G p-s p'-s")
        # Sends have the exact minute until there is one in a second minute.
        for key in ("first", "second"):
            mesh.pass_hours(12.5)
            need(lambda: time.time() % 60 < 45, "start of a minute")
            with ThreadPoolExecutor() as pool:
                orders = [pool.submit(it.order, stall, 1, key, until=(201, 202)) for it in (cheat, copy)]
                assert len({order.result()[1]["id"] for order in orders}) == 1
        need(lambda: "day=" in stall.ask("request?key=probe&amount=1")[1]["text"], "offer of the day")
        old = sign(cheat, stall, 500, show_request(stall, cheat, "any", 500))
        cheat.stop()
        (cheat.data / f"notes-{cheat.address}.log").unlink()
        cheat.start()
        mesh.heal("p-s")
        first = stall.advice(old)
        assert (first["advice"], first["note"]) == ("accept", None), first
        assert sign(copy, stall, 500, show_request(stall, copy, "oil", 500)) == old
        mesh.heal("p'-s")
        need(lambda: stall.entry(old).get("note"), "new note")
        assert till(stall, "oil", 500)["paid"] == 0
        if trigger:
            stall.restart()
        sale = poll(lambda: till(stall, "oil", 500), lambda it: it.get("advice") == "accept", 40)
        return not sale["paid"], f"the second sale has paid {sale['paid']}, and advice {sale['advice']}"


def pay_first_part(mesh: Mesh, copy: Phone, forks: bool) -> str:
    """`p` pays 5.00 of a request for 20.00, which the stall has after a heal. With `forks`, `copy` has paid in town
    before that. Returns the request's name."""
    payer, stall, gateway = mesh["p s G"]
    name = show_request(stall, payer, "rice", 2000)
    part = payer.pay(stall, 500, request=name)
    need(lambda: till(stall, "rice", 2000)["paid"] == 500, "first part")
    if forks:
        copy.see_final(copy.pay(gateway, 30))
    copy.kill()
    mesh.heal()
    stall.see_final(part)
    has(stall, GRANT + 500)
    return name


@case
def repaid_part_leaves_a_sale_that_cannot_be_finished(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A customer pays 5.00 of a request for 20.00, and later the other 15.00. With the trigger the first part loses
    to a send of her other disk, and her wallet repays it."""
    with running(binary, "p-s p-G s-G p'-G") as mesh:
        payer, copy, stall = mesh["p p' s"]
        mesh.cut("p-G s-G")
        name = pay_first_part(mesh, copy, forks=trigger)
        payer.pay(stall, 1500, request=name)
        has(stall, GRANT + 2000)
        sale = poll(lambda: till(stall, "rice", 2000), lambda it: it.get("advice") == "accept", 20)
        status, rest = payer.order(stall, 500, request=name)
        seen = f"the stall has 2000, her till says {sale['paid']} and {sale['advice']}; more gets {rest.get('code')}"
        return sale["advice"] is not None or status == 201, seen


@case
def recovered_part_leaves_a_sale_that_cannot_be_finished(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A customer pays 5.00 of a request for 20.00, and later the other 15.00. With the trigger 2.00 of the first part
    came from a send that loses, so 3.00 is recovered, and her wallet tops up the rest."""
    with running(binary, "p-s p-G s-G x-p x'-G", grants={"p": 300}) as mesh:
        payer, stall, funder, copy, gateway = mesh["p s x x' G"]
        mesh.cut("p-G s-G")
        income = funder.pay(payer, 200)
        need(lambda: payer.entry(income).get("claimed"), "claim")
        name = pay_first_part(mesh, copy, forks=trigger)
        payer.see_final(gateway.pay(payer, 1500))
        has(payer, 1500)
        payer.pay(stall, 1500, request=name)
        has(stall, GRANT + 2000)
        sale = poll(lambda: till(stall, "rice", 2000), lambda it: it.get("advice") == "accept", 20)
        seen = f"the stall has 2000, and her till says {sale['paid']} and {sale['advice']}"
        return (sale["paid"], sale["advice"]) == (2000, "accept"), seen


@case
def withheld_repayment_completes_a_sale(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A customer's first part of 5.00 loses, and her other 15.00 is final. Her wallet then repays the first.
    With the trigger the ledger is down by then, so the stall withholds that."""
    with running(binary, "p-s p-G s-G p'-G p'-s") as mesh:
        payer, copy, stall, gateway = mesh["p p' s G"]
        mesh.cut("p-G s-G p'-s")
        name = show_request(stall, payer, "rice", 2000)
        part = payer.pay(stall, 500, request=name)
        need(lambda: till(stall, "rice", 2000)["paid"] == 500 and stall.entry(part).get("claimed"), "first part")
        payer.kill()
        rest = copy.pay(stall, 1500, request=name)
        copy.see_final(rest)
        mesh.cut("p'-G")
        mesh.heal("s-G")
        stall.see_final(part)
        need(lambda: gateway.payment(part).get("verdict") == "lost", "loser in town")
        if trigger:
            mesh.nodes["L"].kill()
        mesh.heal()
        need(lambda: till(stall, "rice", 2000).get("paid") == 2000, "repayment")
        advice = poll(lambda: till(stall, "rice", 2000), lambda it: it["advice"] == "accept", 20)["advice"]
        lost = stall.money()["lost"]
        return (advice, lost) == (("wait", 500) if trigger else ("accept", 0)), f"her till says {advice}; lost {lost}"


@case
def full_stall_counts_an_old_payment_that_came_while_it_caught_up(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A cut-off full stall has served a payment with no note, and restarts. Its payer repeats his order with her new
    request, and shows its code before she is ready. With the trigger her disk is an old one."""
    with running(binary, "p-G fs-G p-fs w-G w-fs") as mesh:
        cheat, stall = mesh["p fs"]
        stall.back_up()
        stall.ready()
        mesh.cut("p-G fs-G w-G")
        old = pay_without_note(mesh, "p-fs", cheat, stall, 500, "old", name_of(stall, "oil"))
        assert stall.advice(old)["advice"] == "accept"
        has(stall, GRANT + 500)
        time.sleep(3)
        mesh.cut("p-fs w-fs")
        stall.restart("old" if trigger else None)
        assert cheat.pay(stall, 500, "old", request=show_request(stall, cheat, "oil", 500)) == old
        frames = need(lambda: cheat.call(f"history/{old}/code"), "code")["frames"]
        stall.ask("codes", {"frames": frames})
        mesh.heal("p-fs w-fs")
        sale = poll(lambda: till(stall, "oil", 500), lambda it: it.get("advice") == "accept", 30)
        return not sale["paid"], f"the second sale has paid {sale['paid']}, and advice {sale['advice']}"


if __name__ == "__main__":
    main()
