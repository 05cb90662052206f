#!/usr/bin/env python3
"""News that comes while a wallet's disk is full."""

import datetime
import time
from pathlib import Path

from rigs.cases import case, main
from rigs.lost_sales import buy
from rigs.quota import restart_under_quota
from rigs.sales import scan, show_request, sign, till, tills_advice
from rigs.waiting import need, poll
from rigs.waived_debts import earn_and_return, forget_the_road, run_into_debt
from rigs.world import GRANT, running


def hear_of_a_rival_and_restart(binary: Path, name: str, is_full: bool) -> tuple[bool, str]:
    with running(binary, f"p-{name} p'-F F-{name} q-{name} {name}-G F-G p-G p'-G q-G") as mesh:
        cheat, copy, kiosk, stall = mesh[f"p p' F {name}"]
        full = restart_under_quota(mesh, stall)
        forget_the_road(mesh, f"{name}-G F-G p-G p'-G q-G F-{name} q-{name}")
        time.sleep(20)
        sale = buy(cheat, stall, "rice", 9000)
        need(lambda: stall.entry(sale).get("claimed"), "claim")
        cheat.kill()
        copy.pay(kiosk, GRANT)
        if is_full:
            full.touch()
        mesh.heal(f"F-{name}")
        warnings = ("risky", "refuse")
        before = poll(lambda: till(stall, "rice", 9000).get("advice"), lambda it: it in warnings, 50)
        if before not in warnings:
            assert is_full
            return True, "her till gives no warning that her disk has no room for"
        mesh.cut(f"F-{name}")
        stall.kill()
        full.unlink(missing_ok=True)
        stall.start()
        mesh.heal(f"q-{name}")
        stall.ready()
        after = tills_advice(stall, "rice", 9000)
        return after != "accept", f"the till said {before} of a double spend, and says {after} after a restart"


@case
def restart_after_a_full_disk_accepts_a_double_spend(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A cut-off full stall hears of a sale's rival, with the trigger while her disk is full. She is restarted."""
    return hear_of_a_rival_and_restart(binary, "fs", trigger)


@case
def restart_after_a_full_disk_forgets_a_failed_check(binary: Path, trigger: bool) -> tuple[bool, str]:
    """The same on a light stall, whom a kiosk has warned."""
    return hear_of_a_rival_and_restart(binary, "s", trigger)


@case
def restart_after_a_full_disk_takes_the_notice_back(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A stall is shown that selling has ended, with the trigger while her disk is full. She restarts, cut off."""
    with running(binary, "s-A p-A p-s") as mesh:
        payer, stall, agency = mesh["p s A"]
        quotas = restart_under_quota(mesh, stall), Path(f"{stall.keys}.full")
        mesh.cut("p-A p-s")
        time.sleep(5)
        for quota in quotas if trigger else ():
            quota.touch()
        yesterday = datetime.datetime.now(datetime.UTC).date() - datetime.timedelta(1)
        words = ["notice", "--data", agency.data, "--currency", "USD", "--time-zone", "UTC"]
        need(lambda: mesh.run(*words, "--last-selling-day", yesterday).returncode == 0, "notice")
        if not poll(lambda: (stall.call("wallet") or {}).get("notice"), bool, 30):
            assert trigger
            return True, "she is not shown a notice that her disk has no room for"
        forget_the_road(mesh, "s-A")
        time.sleep(10)
        stall.kill()
        for quota in quotas:
            quota.unlink(missing_ok=True)
        stall.start()
        mesh.heal("p-s")
        stall.ready()
        advice = stall.advice(payer.pay(stall, 900), 100)["advice"]
        return advice != "accept", f"she has a notice: {bool(stall.call('wallet')['notice'])}, and a sale is {advice}"


@case
def waiver_that_was_shown_on_a_full_disk_is_repaid(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A light wallet shows that the debt is waived while its disk is full. It gets room while it is restarted."""
    with running(binary, "p-s p'-G s-G p-G c-p c-G") as mesh:
        payer = mesh.nodes["p"]
        full = restart_under_quota(mesh, payer)
        sale = run_into_debt(mesh, "p")
        time.sleep(5)
        if trigger:
            full.touch()
        assert mesh.nodes["s"].ask(f"history/{sale}/waive", {})[0] == 200
        if poll(lambda: payer.money().get("owed"), lambda owed: owed == 0, 40) != 0:
            assert trigger
            return True, "she is not shown a waiver that her disk has no room for"
        forget_the_road(mesh, "p-G s-G c-G")
        time.sleep(10)
        payer.kill()
        full.unlink(missing_ok=True)
        payer.start()
        return earn_and_return(mesh, payer)


@case
def full_disk_calls_a_sound_receipt_damaged(binary: Path, trigger: bool) -> tuple[bool, str]:
    """With no radio, a payer scans the stall's receipt. With the trigger her disk has just filled."""
    with running(binary, "p-G s-G") as mesh:
        payer, stall = mesh["p s"]
        full = restart_under_quota(mesh, payer)
        forget_the_road(mesh, "p-G s-G")
        sale = sign(payer, stall, 500, show_request(stall, payer, "rice", 500))
        receipt = scan(stall, payer, sale)[1]["reply"]
        if trigger:
            full.touch()
        status, answer = payer.ask("codes", {"frames": receipt})
        return status in (200, 507), f"the receipt gets {status} {answer.get('code')}"


@case
def full_disk_calls_an_honest_code_unpaid(binary: Path, trigger: bool) -> tuple[bool, str]:
    """With no radio, a full stall scans two customers' payments. With the trigger her disk is full."""
    with running(binary, "p-G q-G fs-G") as mesh:
        first, second, stall = mesh["p q fs"]
        full = restart_under_quota(mesh, stall)
        forget_the_road(mesh, "p-G q-G fs-G")
        sales = {it: sign(it, stall, 500, show_request(stall, it, it.name, 500)) for it in (first, second)}
        if trigger:
            full.touch()
        scan(stall, first, sales[first])
        status, answer = scan(stall, second, sales[second])
        return status in (200, 507), f"the second code gets {status} {answer.get('code')}: {answer.get('detail')}"


if __name__ == "__main__":
    main()
