#!/usr/bin/env python3
"""Only money that a stall has kept pays for a sale, on a light wallet and on a full node."""

import shutil
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

from rigs.cases import case, main
from rigs.console import done, funded_phones
from rigs.programme import Programme
from rigs.waiting import need, poll


class Sale:
    """A request for 9.00, and two customers who have its code."""

    def __init__(self, office: Programme) -> None:
        self.office = office
        self.till()
        code = done(office, "GET request?key=rice&amount=900", at="stall").json()["text"]
        self.code = code.replace("amount=900&", "")
        for payer in ("ana", "ben"):
            done(office, "POST request/read", {"text": code}, payer)

    def till(self) -> Any:
        return done(self.office, "PUT requests/rice?amount=900&will_serve=true", at="stall").json()

    def pay(self, payer: str, cents: int) -> str:
        """Returns once the payment is final, and the till has seen it."""
        before = self.incomes()
        self.office.ok("pay", self.code, cents, "--data", payer)
        [send] = need(lambda: self.incomes() - before, "payment")
        need(lambda: (entry := self.entry(send)).get("refundable") and entry["note"], "final payment")
        self.till()
        return send

    def incomes(self) -> set[str]:
        return {
            payment["id"] for payment in done(self.office, "GET history?direction=in", at="stall").json()["payments"]
        }

    def entry(self, send: str) -> Any:
        return self.office.get("stall", f"history/{send}")

    def refund(self, send: str) -> None:
        self.office.ok("refund", send, "--yes", "--data", "stall")

    def serve(self, **fields: int) -> str | None:
        advice: str | None = done(self.office, "PUT requests/rice/served", {"screen": "till"} | fields, "stall").json()[
            "advice"
        ]
        return advice


@contextmanager
def open_sale(binary: Path, *role: str) -> Iterator[Sale]:
    with Programme(binary) as office:
        for name in ("ana", "ben", "stall"):
            office.enrol(name)
        office.start("stall", *role, near="kiosk")
        funded_phones(office, "ana", "ben")
        need(lambda: office.get("stall", "status").get("may_sign"), "readiness")
        yield Sale(office)


def after_an_old_disk(binary: Path, refunds: bool, *role: str) -> tuple[bool, str]:
    """The sale is paid in parts. The stall may refund one, and then goes back to a disk from before that."""
    with open_sale(binary, *role) as sale:
        office, parts = sale.office, [sale.pay("ana", 100), sale.pay("ana", 800)]
        office.stop("stall")
        shutil.copytree(office.dir / "stall", office.dir / "old")
        office.start("stall", *role, near="kiosk")
        if refunds:
            sale.refund(parts[0])
            need(lambda: office.get("ana", "wallet")["money"]["final"] == 4200, "refund")
        office.kill("stall")
        shutil.rmtree(office.dir / "stall")
        (office.dir / "old").rename(office.dir / "stall")
        office.start("stall", *role, near="kiosk")
        first = poll(lambda: sale.serve(amount=900), lambda advice: advice != "wait")
        seen = (first, sale.serve(), sale.till()["paid"])
        return seen == (("refuse", "refuse", 800) if refunds else ("accept", "accept", 900)), f"the till has {seen}"


@case
def light_stall_on_an_old_disk_serves_a_refunded_part(binary: Path, trigger: bool) -> tuple[bool, str]:
    return after_an_old_disk(binary, trigger, "--light")


@case
def full_stall_on_an_old_disk_serves_a_refunded_part(binary: Path, trigger: bool) -> tuple[bool, str]:
    return after_an_old_disk(binary, trigger)


@case
def refunded_excess_keeps_a_sale_risky(binary: Path, trigger: bool) -> tuple[bool, str]:
    """One customer pays 5.00 and the other 9.00. With the trigger the stall refunds the 5.00."""
    with open_sale(binary, "--light") as sale:
        excess = sale.pay("ana", 500)
        sale.pay("ben", 900)
        if trigger:
            sale.refund(excess)
        seen = (sale.serve(amount=900), sale.till()["paid"])
        return seen == (("accept", 900) if trigger else ("risky", 1400)), f"the till has {seen}"


@case
def till_keeps_the_refunded_one_of_two_payments(binary: Path, trigger: bool) -> tuple[bool, str]:
    """Both customers pay the whole price. The stall refunds the second, or with the trigger the first."""
    with open_sale(binary, "--light") as sale:
        sends = [sale.pay("ana", 900), sale.pay("ben", 900)]
        sale.refund(sends.pop(0 if trigger else 1))
        till = sale.till()
        kept = [payment["id"] for payment in till["payments"] if not payment["refund"]]
        seen = (till["advice"], till["paid"], kept == sends, till["arrivals"])
        return seen == ("accept", 900, True, []), f"the till has {seen}"


@case
def part_is_served_as_the_whole_if_no_amount_is_repeated(binary: Path, trigger: bool) -> tuple[bool, str]:
    """Only 1.00 is paid. With the trigger the screen leaves the amount out when it asks to serve the sale."""
    with open_sale(binary, "--light") as sale:
        sale.pay("ana", 100)
        advice = sale.serve() if trigger else sale.serve(amount=900)
        return advice is None, f"the advice is {advice}"


if __name__ == "__main__":
    main()
