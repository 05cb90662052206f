#!/usr/bin/env python3
"""A phone's calendar is wrong."""

import csv
import subprocess
import time
from pathlib import Path

from rigs.cases import case, main
from rigs.lost_sales import buy, spend_all_in_town
from rigs.sales import pay_by_code, show_request, tills_advice
from rigs.waiting import need, poll
from rigs.world import running, told

DAY = 86_400


def lose_a_sale(binary: Path, name: str, stalls_error_s: int = 0, payers_error_s: int = 0) -> tuple[bool, str]:
    """A cut-off stall hands over goods for 90.00, which `p` also spends in town. Her phone drowns, and she is restored
    beside the gateway. The rejection becomes final. Her limit is 100.00, so another provisional 90.00 is Risky."""
    with running(binary, f"p-G {name}-G p'-G h-{name}") as mesh:
        cheat, stall, honest, gateway = mesh[f"p {name} h G"]
        mesh.cut(f"p-G {name}-G h-{name}")
        cheat.calendar_s = payers_error_s
        time.sleep(12)
        mesh.pass_hours(2)
        # By QR code, so that no neighbour has her receive.
        sale = pay_by_code(cheat, stall, 9000, show_request(stall, cheat, "rice", 9000))
        assert tills_advice(stall, "rice", 9000) == "accept"
        stall.kill()
        spend_all_in_town(mesh)

        stall.calendar_s = stalls_error_s
        mesh.pass_hours(1)
        stall.restart("empty")
        mesh.heal(f"{name}-G h-{name}")
        stall.ready()
        stall.calendar_s = 0  # it is put right once she has been restored
        mesh.pass_hours(0)
        mesh.heal("p-G")
        gateway.see_final(sale)
        need(lambda: stall.entry(sale).get("advice") == "refuse" and not stall.entry(sale)["can_flip"], "final loss")
        money = poll(stall.money, lambda money: money.get("may_have_lost"), 15)
        losses = [money["lost"], money.get("may_have_lost")]

        mesh.cut("G-L")
        time.sleep(12)
        mesh.pass_hours(2)
        later = stall.advice(buy(honest, stall, "oil", 9000))
        seen = f"her losses are {losses}, and another 90.00 gets {told(later)}"
        return losses == [0, 9000] and later["advice"] == "risky", seen


@case
def slow_calendar_at_a_restore_hides_a_loss(binary: Path, trigger: bool) -> tuple[bool, str]:
    return lose_a_sale(binary, "s", stalls_error_s=-3 * DAY if trigger else 0)


@case
def slow_calendar_hides_a_full_stalls_loss(binary: Path, trigger: bool) -> tuple[bool, str]:
    return lose_a_sale(binary, "fs", stalls_error_s=-3 * DAY if trigger else 0)


@case
def payers_fast_calendar_hides_a_restored_stalls_loss(binary: Path, trigger: bool) -> tuple[bool, str]:
    """Her own calendar is always right."""
    return lose_a_sale(binary, "s", payers_error_s=3 * DAY if trigger else 0)


@case
def sale_is_dated_1970_at_the_stall_and_in_the_export(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A phone whose battery ran flat starts in 1970, and pays a stall whose clock is right."""
    with running(binary, "p-G s-G p-s") as mesh:
        payer, stall, gateway = mesh["p s G"]

        def kestrel(*words: str | Path) -> str:
            return subprocess.run([binary, *words], check=True, capture_output=True, text=True).stdout

        payer.kill()
        payer.calendar_s = 600 - int(time.time()) if trigger else 0
        mesh.pass_hours(0)
        payer.restart()
        payer.ready()
        sale = payer.pay(stall, 700)
        stall.see_final(sale)
        gateway.see_final(sale)
        stall.restart()
        stall.ready()
        history = kestrel("history", "--data", stall.data)
        [line] = [line for line in history.splitlines() if "+7.00" in line]
        network = ["--network", str(mesh.folder / "network.json")]
        kestrel("export", mesh.folder / "out", *network, "--data", gateway.data)
        kestrel("audit", mesh.folder / "out", *network)
        with open(mesh.folder / "out/payments.csv", encoding="utf-8-sig") as file:
            [row] = [row for row in csv.DictReader(file) if row["payment"] == sale]
        year, settled_by = time.strftime("%Y-", time.gmtime()), row.get("settled_by", "")
        has_payers_word = row["date"].startswith("1970-") == ("the payer's clock said" in history) == trigger
        seen = f"the history says {line[:16]}, and payments.csv {row['date']}, settled by {settled_by}"
        return line.startswith(year) and settled_by.startswith(year) and has_payers_word, seen


if __name__ == "__main__":
    main()
