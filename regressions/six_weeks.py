#!/usr/bin/env python3
"""A valley is cut off for six weeks, and is served by a boat. The control has no kills and no old disks."""

import shutil
from pathlib import Path

from rigs.calendars import DAY, DatedProgramme, day
from rigs.cases import case, main
from rigs.console import carry_list, done, register
from rigs.programme import NET
from rigs.waiting import need, poll

GRANT, PRICE = 450_000, 35_000


class Valley(DatedProgramme):
    """It keeps count of what each phone should have."""

    def open(self) -> None:
        self.expected: dict[str, int] = {}
        self.days = 0
        (self.dir / "stick").mkdir()

    def switch_on(self, name: str) -> None:
        self.set_calendar(self.days * DAY, name)
        self.start(name, "--light", *(["--peer", self.at("stall")] if name != "stall" else []), near="kiosk")

    def join(self, name: str, **details: object) -> None:
        register(self, name, "kiosk", id_number=str(1000 + 1111 * len(self.expected)), **details)
        self.expected[name] = 0
        self.switch_on(name)

    def go_to_day(self, days: int) -> None:
        self.days = days
        self.set_calendar(days * DAY, *self.processes)

    def households(self) -> list[str]:
        return [name for name in self.expected if name != "stall"]

    def balances(self) -> dict[str, int | None]:
        return {name: (self.get(name, "wallet").get("money") or {}).get("shown") for name in self.expected}

    def check(self, when: str) -> None:
        seen = poll(self.balances, self.expected.__eq__, 180)
        assert seen == self.expected, f"{when}: the phones show {seen}, and should have {self.expected}"

    def sell(self, payer: str) -> str:
        sale = self.pay(payer, "stall", PRICE)
        self.expected[payer] -= PRICE
        self.expected["stall"] += PRICE
        entry = poll(
            lambda: self.get("stall", f"history/{sale}"), lambda it: it.get("advice") not in (None, "wait"), 180
        )
        return str(entry.get("advice"))

    def market_day(self) -> None:
        advice = [self.sell(payer) for payer in self.households()]
        assert set(advice) == {"accept"}, f"on day {self.days} the stall is told {advice}"
        self.check(f"day {self.days}")

    def settle(self) -> None:
        need(lambda: self.get("agency", "status").get("provisional") == 0, "finality in town")

    def boat(self, at: str) -> None:
        """The boatman waits for a node that has just started."""
        need(lambda: self.run("boat", "stick", "--data", at).returncode == 0, f"boat file at {at}")
        self.settle()

    def copy_disk(self, name: str) -> None:
        self.kill(name)
        shutil.copytree(self.dir / name, self.dir / f"{name}.old")

    def put_old_disk_back(self, name: str) -> None:
        self.kill(name)
        shutil.rmtree(self.dir / name)
        (self.dir / f"{name}.old").rename(self.dir / name)

    def pay_round(self, programme: str, *flags: str) -> None:
        self.grant(self.households(), GRANT, programme, *flags)
        self.settle()


@case
def six_weeks_in_a_cut_off_valley_lose_money(binary: Path, trigger: bool) -> tuple[bool, str]:
    with Valley(binary) as valley:
        valley.open()
        notice = ["notice", "--data", "agency"]
        valley.ok(*notice, "--currency", "BDT", "--time-zone", "UTC", "--first-limit", 2 * GRANT)
        valley.join("stall", members=0, bank="111")
        for name in ("amina", "bilal"):
            valley.join(name)
        carry_list(valley)
        valley.pay_round("May")
        valley.pay_round("June", "--due-on", day(21))
        valley.expected |= {"amina": GRANT, "bilal": GRANT}
        valley.check("before the flood")
        need(lambda: all(valley.get(it, "wallet")["paid_ahead"] for it in valley.households()), "June's grants")

        # Week 1: the uplink goes, and a newcomer enrols.
        valley.stop("kiosk")
        valley.start("kiosk")
        valley.go_to_day(3)
        valley.market_day()
        valley.join("chidi")
        if trigger:
            valley.copy_disk("agency")
            valley.start("agency", uplink=True)

        # Week 2: one crossing makes her payable, and the next brings both her grants.
        valley.go_to_day(10)
        valley.boat("kiosk")
        valley.boat("agency")
        valley.pay_round("May")
        valley.pay_round("June")
        valley.boat("agency")
        valley.boat("kiosk")
        valley.expected["chidi"] += GRANT
        valley.check("after the first boat")
        valley.market_day()

        # Week 3: a power cut.
        valley.go_to_day(17)
        if trigger:
            valley.copy_disk("kiosk")
            valley.kill(*valley.expected)
            valley.start("kiosk")
            for name in valley.expected:
                valley.switch_on(name)
        valley.market_day()

        # Week 4: June's round falls due, with no boat.
        valley.go_to_day(22)
        for name in valley.households():
            valley.expected[name] += GRANT
        valley.check("on June's day")
        valley.market_day()

        # Week 5: the agency is restored, pays both rounds again, and announces the end.
        valley.go_to_day(30)
        if trigger:
            valley.put_old_disk_back("agency")
            valley.start("agency", uplink=True)
        valley.boat("kiosk")
        valley.boat("agency")
        valley.pay_round("May")
        valley.pay_round("June")
        valley.ok(*notice, "--last-selling-day", day(38), "--last-cash-out-day", day(50))
        valley.boat("agency")
        valley.boat("kiosk")
        valley.market_day()

        # Week 6: selling has ended, and the kiosk goes back three weeks before its uplink returns.
        valley.go_to_day(40)
        late = valley.sell("amina")
        if trigger:
            valley.put_old_disk_back("kiosk")
        else:
            valley.stop("kiosk")
        valley.start("kiosk", uplink=True)
        takings = valley.expected["stall"]
        need(lambda: (valley.get("stall", "wallet").get("money") or {}).get("final") == takings, "final takings", 300)
        valley.pay("stall", "agency", takings)
        valley.expected["stall"] = 0
        valley.check("at the end")
        need(lambda: valley.get("agency", "console")["money"]["owed"] == takings, "the stall's money at the agency")
        valley.settle()
        valley.ok("export", "out", *NET, "--data", "agency")
        valley.ok("audit", "out", *NET)
        states = [row["state"] for row in done(valley, "GET export/statement.csv").rows()]
        return late == "risky" and states == ["collected"] * 6, f"the late sale is {late}, and the grants are {states}"


if __name__ == "__main__":
    main()
