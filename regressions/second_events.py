#!/usr/bin/env python3
"""Where the fixes of the till, of debts and of the guard meet a second ordinary event."""

import time
from pathlib import Path

from kept_guard import see_final_after_a_backup
from rigs.cases import CASES, case, main
from rigs.sales import show_request, sign, till
from rigs.waiting import need, poll
from rigs.world import GRANT, has, running, settled, told

CASES.clear()  # those of `kept_guard`


def repaid_part(binary: Path, trigger: bool, s: str) -> tuple[bool, str]:
    with running(binary, f"p-{s} p-G {s}-G p'-G m-G") as mesh:
        payer, copy, husband, stall, gateway = mesh[f"p p' m {s} G"]
        name = show_request(stall, payer, "rice", 2000)
        show_request(stall, husband, "rice", 2000)
        mesh.cut(f"p-G p-{s}")
        copy.see_final(copy.pay(gateway, 30))
        copy.kill()
        stall.see_final(husband.pay(stall, 1500, request=name))
        sign(payer, stall, 500, name)
        mesh.heal()
        has(stall, GRANT + 2000)
        settled(stall)
        if trigger:
            stall.restart()
            stall.ready()
        sale = poll(lambda: till(stall, "rice", 2000), lambda it: it.get("advice") == "accept", 20)
        repayment = next(it["id"] for it in stall.ask("history")[1]["payments"] if it["repays"])
        by_hand = stall.ask("requests/rice/answer", {"id": repayment}, method="PUT")[0]
        return sale["advice"] == "accept", (
            f"she has 2000, all final; her till says {sale['paid']} and {sale['advice']}, "
            f"points out {len(sale['arrivals'])} arrivals, and counting by hand gets {by_hand}"
        )


@case
def restart_strands_the_repayment_of_a_part(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A request for 20.00 is paid by 15.00, and by 5.00 that loses and is repaid while the till's screen is off. With
    the trigger the stall restarts on its own disk before she looks again."""
    return repaid_part(binary, trigger, "s")


@case
def restart_strands_it_on_a_full_stall(binary: Path, trigger: bool) -> tuple[bool, str]:
    """The same, on a full node."""
    return repaid_part(binary, trigger, "fs")


def retried_part(binary: Path, trigger: bool, s: str) -> tuple[bool, str]:
    with running(binary, f"p-{s} p-G {s}-G p'-G m-G") as mesh:
        payer, copy, husband, stall, gateway = mesh[f"p p' m {s} G"]
        name = [show_request(stall, it, "rice", 2000) for it in (payer, copy, husband)].pop()
        mesh.cut(f"p-G p-{s}")
        if trigger:
            sign(payer, gateway, 7)
        lost = payer.order(stall, 500, "part", until=(202,), request=name)[1]["id"]
        mesh.pass_hours(0.02)
        retry = copy.pay(stall, 500, "part", request=name)
        assert retry != lost
        stall.see_final(retry)
        need(lambda: till(stall, "rice", 2000).get("paid") == 500, "first part")
        copy.kill()
        mesh.heal()
        need(lambda: len(till(stall, "rice", 2000).get("payments", [])) == 2, "loser", 60)
        need(lambda: gateway.payment(lost).get("owed") == 0, "discharge", 90)
        husband.pay(stall, 1500, request=name)
        need(lambda: till(stall, "rice", 2000).get("advice") == "accept", "sale", 60)
        has(stall, GRANT + 2000)
        settled(stall, payer)
        time.sleep(15)
        standing = gateway.ask(f"accounts/{payer.address}")[1]["standing"]
        mesh.cut("G-L")
        entry = stall.advice(payer.pay(stall, 100), 10)
        owed = stall.entry(lost)["owed"]
        return entry["payer_standing"] == "good" and not owed, (
            f"the stall has all 2000, and the gateway calls the payer {standing}; the stall says that {owed} is owed, "
            f"calls her {entry['payer_standing']}, and her next 100 is {told(entry)}"
        )


@case
def retried_part_flags_an_honest_payer(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A part of a sale is signed out of range, and ordered again under the same key on a restored phone. The first
    arrives later, loses, and is truly discharged. With the trigger its branch has one other block before it."""
    return retried_part(binary, trigger, "s")


@case
def retried_part_flags_an_honest_payer_at_a_full_stall(binary: Path, trigger: bool) -> tuple[bool, str]:
    """The same, on a full node."""
    return retried_part(binary, trigger, "fs")


@case
def second_restore_makes_the_guard_forget_finality(binary: Path, trigger: bool) -> tuple[bool, str]:
    """As `guard_misses_finality_that_follows_a_walkers_root`. With the trigger the same backup is then restored once
    more, and in the control the phone only restarts. The guard is kept throughout."""
    with running(binary, "p-x x-G w-G p-w p-n Fk-G p-Fk") as mesh:
        payer, payment = mesh.nodes["p"], see_final_after_a_backup(mesh, meets_walker=True)
        seen = []
        for is_old in True, trigger:
            payer.restart("old" if is_old else None)
            mesh.heal("p-n")
            payer.ready()
            status, view = poll(lambda: payer.ask(f"payments/{payment}"), lambda it: it[0] == 200, 10)
            seen.append((status, view.get("final")))
        return (200, False) not in seen, f"the payment that was final gets (status, final) {seen}"


def inherited_sale(binary: Path, trigger: bool, s: str) -> tuple[bool, str]:
    """A closing rejects a counted sale, and the heir repays it. With the trigger, the stall is the heir."""
    with running(binary, f"a-{s} {s}-G a-G h-G A-G") as mesh:
        payer, stall, other, agency, gateway = mesh[f"a {s} h A G"]
        heir, stall.keeps_guard = stall if trigger else other, True
        mesh.cut(f"a-G {s}-G")
        lost = payer.pay(stall, 500, request=show_request(stall, payer, "sale", 500))
        need(lambda: stall.ask("requests/sale?amount=500", method="PUT")[1].get("payments"), "count", 30)
        need(lambda: stall.entry(lost).get("claimed"), "claim", 80)
        closed = mesh.run("close", payer.address, "--heir", heir.address, "--data", agency.data)
        assert closed.stdout.startswith("Closed"), closed
        mesh.heal()
        assert stall.see_final(lost)["verdict"] == "lost"
        need(lambda: heir.ask(f"debts/{lost}/pay", {})[0] in (200, 201, 202), "repayment", 60)
        need(lambda: gateway.payment(lost).get("repaid") == 500, "repayment at the gateway", 30)
        settled(heir, stall)

        def look() -> list[int | None]:
            entry = stall.entry(lost)
            return [entry.get("owed"), entry.get("repaid"), stall.money().get("lost")]

        right = [0, 500, 0]
        seen = poll(look, lambda it: it == right, 30)
        stall.restart()
        stall.ready()
        later = poll(look, lambda it: it == right, 30)
        return seen == later == right, f"owed, repaid and lost are {seen}, and {later} after a restart"


@case
def stall_that_inherits_its_own_sale_is_still_owed_it(binary: Path, trigger: bool) -> tuple[bool, str]:
    return inherited_sale(binary, trigger, "s")


@case
def full_stall_that_inherits_its_own_sale_is_still_owed_it(binary: Path, trigger: bool) -> tuple[bool, str]:
    return inherited_sale(binary, trigger, "fs")


if __name__ == "__main__":
    main()
