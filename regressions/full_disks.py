#!/usr/bin/env python3
"""News that comes while a wallet's disk is full."""

import datetime
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from rigs.cases import case, main
from rigs.lost_sales import buy
from rigs.quota import restart_under_quota
from rigs.sales import scan, show_request, sign, till, tills_advice
from rigs.waiting import need, poll
from rigs.waived_debts import DEBT, earn_and_return, forget_the_road, run_into_debt
from rigs.world import GRANT, running, told
from slow_hardware import restart_on_slow_disk


def hear_of_a_rival_and_restart(binary: Path, name: str, is_full: bool) -> tuple[bool, str]:
    with running(binary, f"p-{name} p'-F F-{name} q-{name} {name}-G F-G p-G p'-G q-G") as mesh:
        cheat, copy, kiosk, stall = mesh[f"p p' F {name}"]
        full = restart_under_quota(mesh, stall)
        forget_the_road(mesh, f"{name}-G F-G p-G p'-G q-G F-{name} q-{name}")
        time.sleep(20)
        sale = buy(cheat, stall, "rice", 9000)
        need(lambda: stall.entry(sale).get("claimed") and till(stall, "rice", 9000).get("paid"), "claim")
        cheat.kill()
        copy.pay(kiosk, GRANT)
        if is_full:
            full.touch()
        mesh.heal(f"F-{name}")
        warnings = ("risky", "refuse")
        before = poll(lambda: till(stall, "rice", 9000).get("advice"), lambda it: it in warnings, 50)
        assert before in warnings, "her till gives no warning"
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


@case
def overrule_accepts_the_double_spend_that_was_refused(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A cut-off light stall hears of a sale's rival, with the trigger on a full disk. She restarts, and runs `kestrel
    overrule`, as her status tells her to if she wants to trade."""
    with running(binary, "p-s p'-F F-s q-s s-G F-G p-G p'-G q-G") as mesh:
        cheat, copy, kiosk, stall = mesh["p p' F s"]
        full = restart_under_quota(mesh, stall)
        forget_the_road(mesh, "s-G F-G p-G p'-G q-G F-s q-s")
        time.sleep(20)
        sale = buy(cheat, stall, "rice", 9000)
        need(lambda: stall.entry(sale).get("claimed") and till(stall, "rice", 9000).get("paid"), "claim")
        cheat.kill()
        copy.pay(kiosk, GRANT)
        if trigger:
            full.touch()
        mesh.heal("F-s")
        before = poll(lambda: till(stall, "rice", 9000).get("advice"), lambda it: it in ("risky", "refuse"), 50)
        assert before in ("risky", "refuse")
        mesh.cut("F-s")
        stall.kill()
        full.unlink(missing_ok=True)
        stall.start()
        mesh.heal("q-s")
        stall.ready()
        assert tills_advice(stall, "rice", 9000) != "accept"
        said = mesh.run("overrule", "--data", stall.data)
        after = tills_advice(stall, "rice", 9000)
        return after != "accept", f"the till said {before}, and says {after} after: {said.stderr} {said.stdout}"


@case
def kiosk_that_has_lost_its_warnings_passes_a_double_spend(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A cut-off kiosk is paid all of a cheat's money, with the trigger on a full disk, and restarts. The cheat's other
    phone then buys from a light stall, who asks that kiosk."""
    with running(binary, "p-s p'-F F-s s-G F-G p-G p'-G") as mesh:
        cheat, copy, kiosk, stall = mesh["p p' F s"]
        full = restart_under_quota(mesh, kiosk)
        forget_the_road(mesh, "s-G F-G p-G p'-G F-s p-s")
        time.sleep(20)
        sale = cheat.order(stall, 9000, until=(202,))[1]["id"]
        if trigger:
            full.touch()
        rival = copy.order(kiosk, GRANT, until=(201, 202))[1]["id"]
        need(lambda: kiosk.payment(rival), "rival at the kiosk", 40)
        copy.kill()
        time.sleep(3)
        kiosk.kill()
        full.unlink(missing_ok=True)
        kiosk.start()
        mesh.heal("F-s")
        kiosk.ready()
        time.sleep(10)
        mesh.heal("p-s")
        entry = stall.advice(sale)
        seen = f"lost warnings: {kiosk.status().get('has_lost_warnings')}. She is told {told(entry)}"
        return entry.get("advice") != "accept", seen


@case
def restart_after_a_full_disk_lets_a_debtor_spend_what_is_due(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A cut-off payer owes 30.00, and has nothing. She is paid 50.00, with the trigger on a full disk. She makes room,
    restarts, and then orders a payment of 50.00."""
    with running(binary, "p-s p'-G s-G p-G c-p c-G") as mesh:
        payer, customer = mesh["p c"]
        full = restart_under_quota(mesh, payer)
        run_into_debt(mesh, "p")
        forget_the_road(mesh, "p-G s-G c-G")
        if trigger:
            full.touch()
        customer.order(payer, 5000, until=(201, 202))
        time.sleep(8)
        payer.kill()
        full.unlink(missing_ok=True)
        payer.start()
        payer.ready()
        need(lambda: payer.money().get("balance"), "income")
        time.sleep(10)
        status, _ = payer.order(customer, 5000)
        money = payer.money()
        return status != 201, f"her order gets {status}. She has {money['balance']}, and owes {money['owed']} of {DEBT}"


def kill_during_a_sale(binary: Path, name: str, is_mid_sale: bool) -> tuple[bool, str]:
    with running(binary, f"p-{name} h-p {name}-G p-G") as mesh, ThreadPoolExecutor() as pool:
        payer, stall = mesh[f"p {name}"]
        stall.keeps_guard = True
        restart_on_slow_disk(mesh, stall).write_bytes(bytes(50))
        forget_the_road(mesh, f"{name}-G p-G")
        time.sleep(15)
        sale, deadline = pool.submit(payer.pay, stall, 500), time.monotonic() + 4
        while time.monotonic() < deadline and not (is_mid_sale and (stall.data / "news.unsaved").exists()):
            time.sleep(0.002)
        stall.restart()
        stall.ready()
        sale.result()
        buy(payer, stall, "rice", 800)
        advice, status = tills_advice(stall, "rice", 800), stall.status()
        return advice == "accept", f"the next sale is {advice}, and has_lost_warnings {status.get('has_lost_warnings')}"


@case
def kill_during_a_sale_is_taken_for_a_full_disk(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A cut-off light stall has room, and syncs in 50 ms. She is killed, with the trigger while she stores a sale."""
    return kill_during_a_sale(binary, "s", trigger)


@case
def kill_during_a_full_stalls_sale_is_taken_for_a_full_disk(binary: Path, trigger: bool) -> tuple[bool, str]:
    """The same on a full node."""
    return kill_during_a_sale(binary, "fs", trigger)


if __name__ == "__main__":
    main()
