#!/usr/bin/env python3
"""What independent tests found in refunds, and in a stall's takings."""

import shutil
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from functools import partial
from pathlib import Path

import guards
import rig
from rigs.cases import case, main
from rigs.console import call, done, funded_phones
from rigs.programme import Programme
from rigs.waiting import need, poll
from rigs.world import GRANT, Phone, running, settled

DAY = 86_400


def takings_since(days_ago: int) -> str:
    """The path for one period, which ends tomorrow."""
    now = int(time.time()) // 60 * 60
    return f"takings?bounds={now - days_ago * DAY},{now + DAY}"


def refund(stall: Phone, sale: str) -> str:
    status, answer = poll(lambda: stall.ask(f"history/{sale}/refund", {}), lambda it: it[0] not in (None, 503))
    assert status == 200, answer
    return str(answer["id"])


@case
def inheritance_is_refunded_as_a_sale(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A new phone gets 50.00. With the trigger that is the balance of her closed account, and otherwise a grant."""
    with Programme(binary) as office:
        old, new = office.enrol("old"), office.enrol("new")
        funded_phones(office, "old")
        office.stop("old")
        office.start("new", "--light", near="kiosk")
        need(lambda: office.get("new", "status").get("may_sign"), "readiness")
        if trigger:
            office.ok("close", old, "--heir", new, "--yes", "--data", "agency")
        else:
            office.grant(["new"], programme="June")
        need(lambda: (office.get("new", "wallet").get("money") or {}).get("final") == 5000, "money")
        [entry] = done(office, "GET history", at="new").json()["payments"]
        [period] = done(office, f"GET {takings_since(1)}", at="new").json()["periods"]
        line = f"POST history/{entry['id']}/refund"
        answer = poll(lambda: call(office, line, {}, "new"), lambda it: it.status != 503)
        got = (entry["refundable"], period["sales"], answer.status)
        return got == (False, 0, 409), "it is refundable: {}, her sales are {}, and a refund gets {}".format(*got)


@case
def repaid_refund_counts_in_the_customers_takings(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A cut-off stall refunds a sale. With the trigger her second phone has paid in town, so the refund loses."""
    with running(binary, "p-G s-G s'-G s-f f-G", off="s'") as mesh:
        customer, stall, second, gateway = mesh["p s s' G"]
        sale = customer.pay(stall, 1200)
        need(lambda: stall.entry(sale).get("refundable"), "final sale")
        settled(stall)
        mesh.cut("s-G f-G")
        mesh.pass_hours(1)
        refund(stall, sale)
        if trigger:
            second.start()
            second.see_final(second.pay(gateway, 7))
            second.kill()
        mesh.heal()
        need(lambda: customer.money().get("final") == GRANT, "refund")
        [period] = need(lambda: customer.call(takings_since(1)), "takings")["periods"]
        return period["taken"] == 0, f"the customer, who has sold nothing, has taken {period['taken']}"


@contextmanager
def restored_stall(binary: Path, times: list[int]) -> Iterator[tuple[rig.Node, rig.Node, str]]:
    """A light wallet that has fetched its sales of a cent at these times, its gateway, and the wallet's address."""
    rig.HOST = rig.own_host()
    rows = [f"1500000000,all,0,{account},{GRANT},1" for account in range(2, 23)]
    rows += [f"{at},all,{3 + number % 20},1,1,1" for number, at in enumerate(times)]
    with tempfile.TemporaryDirectory() as name, ExitStack() as cleanup:
        trace, forged = Path(name, "trace.csv"), Path(name, "forged")
        trace.write_text("\n".join(["time,side,payer,payee,amount,received", *rows, ""]))
        addresses = rig.forge(binary, trace, forged, [1, 2], ["--settled-all"], [2])
        ledger = rig.Node(binary, forged, forged / "ledger", "ledger", "ledger")
        gateway, stall = rig.Node(binary, forged, forged / "all", 2), rig.Node(binary, forged, forged / "stall", 1)
        gateway.flags += ["--ledger", f"{rig.HOST}:{ledger.port}"]
        stall.flags += ["--light", "--peer", f"{rig.HOST}:{gateway.port}"]
        for node in ledger, gateway, stall:
            node.start()
            cleanup.callback(node.kill)
        need(lambda: (stall.status() or {}).get("may_sign"), "readiness", 300)
        need(lambda: not (stall.call("history") or {}).get("incomplete", True), "history", 300)
        yield stall, gateway, addresses[1]


@case
def one_wrong_clock_hides_that_takings_are_incomplete(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A restored light wallet has more sales than its history holds. With the trigger a late one is dated 2020."""
    began = int(time.time()) - 20 * DAY
    times = [began + 200 * number for number in range(7400)]
    if trigger:
        times[-5] = 1_600_000_000
    with restored_stall(binary, times) as (stall, _, _):
        takings = need(lambda: stall.call(takings_since(21)), "takings")
        taken, due = takings["periods"][0]["taken"], sum(at >= began for at in times)
        return taken == due or takings["incomplete"], f"{taken} of {due}, and incomplete is {takings['incomplete']}"


@case
def restored_history_forgets_its_latest_sales(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A light wallet is restored with a full history. With the trigger it then makes enough sales to forget some."""
    began, more = int(time.time()) // 60 * 60 - 20 * DAY, 1100 if trigger else 10
    times = [began + 200 * number for number in range(7400)]
    with restored_stall(binary, times) as (stall, gateway, address):

        def pay(number: int) -> None:
            need(lambda: gateway.call("payments", {"to": address, "amount": 1}, f"sale{number}"), "payment")

        def has_finally(cents: int) -> bool:
            return ((stall.call("wallet") or {}).get("money") or {}).get("final") == cents

        with ThreadPoolExecutor(12) as pool:
            list(pool.map(pay, range(more)))
        need(partial(has_finally, 7400 + more), "finality", 600)
        # It forgets only after it has closed those sales, which one more final sale shows.
        pay(more)
        more += 1
        need(partial(has_finally, 7400 + more), "finality")
        takings = need(lambda: stall.call(f"takings?bounds={began + 10 * DAY},{began + 22 * DAY}"), "takings")
        taken, due = takings["periods"][0]["taken"], sum(at >= began + 10 * DAY for at in times) + more
        return taken == due or takings["incomplete"], f"{taken} of {due}, and incomplete is {takings['incomplete']}"


@case
def old_disk_hands_over_for_a_refunded_sale(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A stall starts alone on a backup, and has her guard. With the trigger she has refunded a sale since."""
    guards.before_start = lambda *_: None
    advice = []
    for flags in (["--light"], []):
        with Programme(binary) as office:
            office.enrol("payer")
            office.enrol("stall")
            funded_phones(office, "payer")
            office.start("stall", *flags, near="kiosk")
            need(lambda: office.get("stall", "wallet").get("may_sign"), "readiness")
            sale = office.pay("payer", "stall", 900)
            entry = partial(office.get, "stall", f"history/{sale}")
            need(lambda: entry().get("refundable") and entry().get("claimed"), "final sale")  # noqa: B023
            office.stop("stall")
            shutil.copytree(office.dir / "stall", office.dir / "backup")
            if trigger:
                office.start("stall", *flags, near="kiosk")
                done(office, f"POST history/{sale}/refund", at="stall")
                office.stop("stall")
            shutil.rmtree(office.dir / "stall")
            (office.dir / "backup").rename(office.dir / "stall")
            office.start("stall", *flags)
            shown = need(lambda: entry().get("advice") and entry(), "advice")  # noqa: B023
            advice.append((shown["advice"], shown["refundable"]))
    due = ("wait", False) if trigger else ("accept", True)
    return advice == [due, due], f"light and full, the advice and `refundable` are {advice}"


@case
def sales_after_a_flat_battery_are_in_no_days_takings(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A stall in reach of the ledger makes a final sale. With the trigger her calendar is 27 years behind meanwhile."""
    with running(binary, "p-G s-G") as mesh:
        customer, stall = mesh["p s"]
        stall.calendar_s = -27 * 365 * DAY if trigger else 0
        mesh.pass_hours(0)
        stall.see_final(customer.pay(stall, 1200))
        stall.calendar_s = 0
        mesh.pass_hours(0)
        takings = need(lambda: stall.call(takings_since(1)), "takings")
        taken = takings["periods"][0]["taken"]
        return taken == 1200, f"she has taken {taken} of 1200, and incomplete is {takings['incomplete']}"


if __name__ == "__main__":
    main()
