#!/usr/bin/env python3
"""Runs a programme on an earlier release, upgrades it as CHANGELOG.md says, and checks that nothing has changed.

    release_upgrade.py OLD_KESTREL NEW_KESTREL

The ledger is on PostgreSQL. At the upgrade a round is half paid, a valley is cut off with unsettled payments and half
of a double spend, a cheat is in arrears, an account is closed, and a stall is owed cash.
It prints a line for each check, and exits with 1 if any fails. Give the old program twice for the control.
"""

import json
import shutil
import subprocess
import sys
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "regressions"))
from operator_cases import postgres
from rigs.console import call, carry_list, done, register
from rigs.programme import NET, Programme
from rigs.waiting import need, poll

# Each phone's kiosk, and whether it is a light wallet.
PHONES = {
    "amina": ("kiosk", True),
    "stall": ("kiosk", False),
    "cheat": ("kiosk", True),
    "honest": ("kiosk", False),
    "heir": ("kiosk", True),
    "bilal": ("hill", True),
    "shop": ("hill", True),
}
LONG_ROUND = 4000
AGENCY_CALLS = ("books", "mints", "programmes", "households", "closings", "cash-outs", "debtors", "double-spends")
WALLET_CALLS = ("wallet", "history", "debts", "wallet/pin")
# CHANGELOG.md says that the first has gone. The second is the age of a proof.
MAY_CHANGE = {"overpaid", "proof_time"}


class Upgraded(Programme):
    database = ""
    failures = 0

    def start(
        self, name: str, *flags: str, uplink: bool = False, near: str | None = None, answers: str = "status"
    ) -> None:
        if name == "ledger":
            if not (self.dir / "ledger.log").exists():
                shutil.rmtree(self.dir / "ledger")
                (self.dir / "ledger").mkdir()
                self.ok("create-ledger", *NET, "--database", self.database)
            flags += ("--database", self.database, "--unreplicated")
        super().start(name, *flags, uplink=uplink, near=near, answers=answers)

    def switch_on(self, name: str, near: str | None = None) -> None:
        kiosk, is_light = PHONES[name]
        self.start(name, *(["--light"] if is_light else []), near=near or kiosk)

    def check(self, what: str, ask: Callable[[], object], expected: object, seconds: float = 120) -> None:
        seen = poll(ask, lambda answer: answer == expected, seconds)
        self.failures += seen != expected
        print(f"ok: {what}" if seen == expected else f"FAILED: {what}: {seen!r}, and not {expected!r}", flush=True)

    def final_money(self, name: str) -> int | None:
        return (self.get(name, "wallet").get("money") or {}).get("final")

    def order(self, payer: str, payee: str, cents: int, key: str) -> str:
        words = ("pay", self.address(payee), cents, "--data", payer, "--json", "--idempotency-key", key)
        return need(lambda: json.loads(self.run(*words).stdout or "{}").get("id"), f"payment by {payer}")

    def settle(self) -> None:
        need(lambda: all(self.get(name, "status").get("provisional") == 0 for name in ("agency", "kiosk")), "finality")

    def paid(self, programme: str) -> int:
        return sum(row["cents"] for row in self.get("agency", "programmes")["programmes"] if row["name"] == programme)


def double_spend(office: Upgraded, name: str, cents: int) -> None:
    """She pays the shop in the cut-off valley, goes back to an old disk, and pays the stall in town."""
    office.stop(name)
    shutil.copytree(office.dir / name, office.dir / f"{name}-old")
    office.switch_on(name, "hill")
    sale = office.order(name, "shop", cents, f"{name} in the valley")
    need(lambda: office.get("shop", f"payments/{sale}").get("shown") == "applied", "sale in the valley")
    office.kill(name)
    shutil.rmtree(office.dir / name)
    (office.dir / f"{name}-old").rename(office.dir / name)
    office.switch_on(name)
    sale = office.order(name, "stall", cents + 1, f"{name} in town")
    need(lambda: office.get("kiosk", f"payments/{sale}").get("final"), "sale in town")


def restart_hill(office: Upgraded, uplink: bool) -> None:
    office.stop("hill")
    office.start("hill", uplink=uplink)


def long_round(office: Upgraded) -> str:
    address = office.address("absent")
    return "address,cents,reference\n" + "".join(f"{address},1,R{row}\n" for row in range(LONG_ROUND))


def run_the_programme(office: Upgraded) -> dict[str, str]:
    """Returns the ids of the orders that are repeated after the upgrade."""
    office.kiosk("hill")
    done(office, "PUT books", {"currency": "KES"})
    for number, (name, (kiosk, _)) in enumerate(PHONES.items()):
        register(office, name, kiosk, id_number=f"1000{number}", place=kiosk, bank=f"00770{number}")
        office.switch_on(name)
    register(office, "lost", id_number="10004")
    register(office, "absent", id_number="20000")
    for kiosk in ("kiosk", "hill"):
        carry_list(office, kiosk)
    done(office, f"POST households/{office.address('lost')}/decision", {"pay": True})
    done(office, f"POST households/{office.address('heir')}/decision", {"pay": True})
    first = ["amina", "stall", "cheat", "honest", "bilal", "shop"]
    office.grant([*first, "lost"], 5000, "April food")
    need(lambda: all(office.final_money(name) == 5000 for name in first), "grants")
    office.ok("close", office.address("lost"), "--heir", office.address("heir"), "--data", "agency")
    done(office, "PUT wallet/limit", {"limit": 77700}, "stall")
    orders = {"amina": office.order("amina", "stall", 300, "amina")}

    office.order("stall", "agency", 1000, "first cash")
    need(lambda: done(office, "GET cash-outs").json()["next"]["cents"] == 1000, "cash that is owed")
    done(office, "POST cash-outs", done(office, "GET cash-outs").json()["next"])
    office.settle()
    [batch] = done(office, "GET cash-outs").json()["batches"]
    done(office, f"POST cash-outs/{batch['number']}/file", {})
    office.order("stall", "agency", 2000, "second cash")

    restart_hill(office, uplink=False)
    double_spend(office, "cheat", 4000)
    restart_hill(office, uplink=True)
    need(lambda: office.final_money("shop") == 5999, "repayment of all that the cheat has left")
    office.settle()
    office.ok("export", "week-1", "--through", "latest", *NET, "--data", "agency")
    office.ok("export", "old-export", *NET, "--data", "ledger")
    office.ok("backup", "old-books", "--data", "agency")
    office.ok("backup", "old-ledger", "--database", office.database)

    restart_hill(office, uplink=False)
    double_spend(office, "honest", 700)
    orders["bilal"] = office.order("bilal", "shop", 400, "bilal")
    office.grant(["amina", "bilal"], 2000, "May food")
    need(lambda: office.final_money("amina") == 6700, "half of a round")
    done(office, "PUT wallet/pin", {"pin": "4321"}, "heir")
    office.settle()
    return orders


def answers(office: Upgraded) -> dict[str, Any]:
    for name in ("agency", *PHONES):
        need(lambda: office.get(name, "status").get("may_sign"), f"readiness of {name}")  # noqa: B023
    calls = [("agency", path) for path in AGENCY_CALLS] + [(name, path) for name in PHONES for path in WALLET_CALLS]
    return {f"{name} {path}": done(office, f"GET {path}", at=name).json() for name, path in calls}


def differences(before: Any, after: Any, place: str = "") -> Iterator[str]:
    """A new field is none. Nor is the `time` of an undated send, which the changelog says is now null in place of 0."""
    if place.endswith("/time") and (before, after) == (0, None):
        return
    if isinstance(before, dict) and isinstance(after, dict):
        for field in before.keys() - MAY_CHANGE:
            yield from differences(before[field], after.get(field, "missing"), f"{place}/{field}")
    elif isinstance(before, list) and isinstance(after, list) and len(before) == len(after):
        for index, (old, new) in enumerate(zip(before, after, strict=True)):
            yield from differences(old, new, f"{place}/{index}")
    elif before != after:
        yield f"{place}: {before} became {after}"


def install(office: Upgraded, binary: str) -> None:
    """No step of the changelog applies but the first, which is to update everything together."""
    office.stop(*office.processes)
    office.binary = binary
    for notary in office.notaries:
        notary.kill()
        notary.command[0] = binary
        notary.start()
    office.start("ledger")
    office.start("agency", uplink=True)
    office.start("kiosk", uplink=True)
    office.start("hill")
    for name in PHONES:
        office.switch_on(name)


def interrupt_a_round(office: Upgraded) -> None:
    (office.dir / "long.csv").write_text(long_round(office))
    blocks = office.get("agency", "status")["blocks"]
    words = [office.binary, "grants", "long.csv", "--programme", "Seeds", "--data", "agency", "--pay"]
    with subprocess.Popen(words, cwd=office.dir, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as paying:
        while office.get("agency", "status")["blocks"] == blocks:
            assert paying.poll() is None, "the round was refused"
        office.kill("agency")
    office.start("agency", uplink=True)
    need(lambda: office.get("agency", "status").get("may_sign"), "readiness")
    office.settle()
    print(f"The kill came after {office.paid('Seeds')} of {LONG_ROUND} rows.", flush=True)


def pay_every_round_again(office: Upgraded, when: str) -> None:
    office.grant(["amina", "stall", "cheat", "honest", "bilal", "shop", "lost"], 5000, "April food")
    office.grant(["shop", "bilal", "amina", "heir"], 2000, "May food")
    need(lambda: office.grants(long_round(office), "Seeds", "--pay").returncode == 0, "long round")
    office.grant(["heir"], 5000, "April food", "--skip-faults")
    office.ok("mint", 10**9, "--name", "appeal", "--data", "agency")
    office.settle()
    spent, owed = 35_000 + 8000 + LONG_ROUND, 2000
    reserve = {"issued": 10**9, "reserve": 10**9 - spent + owed, "owed": owed, "redeemed": 1000}

    def totals() -> dict[str, int | None]:
        money = office.get("agency", "console").get("money") or {}
        return {part: money.get(part) for part in reserve}

    office.check(f"each row and mint is paid once {when}", totals, reserve, 30)


def check_the_upgrade(office: Upgraded, orders: dict[str, str]) -> None:
    repeats = {
        "amina": office.order("amina", "stall", 300, "amina"),
        "bilal": office.order("bilal", "shop", 400, "bilal"),
    }
    office.check("a final and an unsettled order are not signed again", lambda: repeats, orders, 0)
    [batch] = done(office, "GET cash-outs").json()["batches"]
    file = f"POST cash-outs/{batch['number']}/file"
    office.check("a batch has a copy", lambda: call(office, file, {"copy": True}).status, 200)
    office.check("it has no second original", lambda: call(office, file, {}).status // 100, 4, 0)
    office.check("what is owed is in the next", lambda: done(office, "GET cash-outs").json()["next"]["cents"], 2000)
    restart_hill(office, uplink=True)
    pay_every_round_again(office, "after the upgrade")
    expected = {"amina": 6700, "stall": 7002, "cheat": 0, "honest": 3599, "heir": 7000, "bilal": 6600, "shop": 9099}
    office.check("every balance is right", lambda: {name: office.final_money(name) for name in PHONES}, expected)

    office.stop("agency")
    shutil.rmtree(office.dir / "agency")
    office.start("agency", uplink=True)
    need(lambda: office.get("agency", "status").get("may_sign"), "readiness")
    office.ok("restore", "old-books", "--data", "agency")
    pay_every_round_again(office, "on an empty disk with the old books")

    office.ok("close", office.address("cheat"), "--heir", "agency", "--data", "agency")
    for _ in range(2):
        need(lambda: office.run("compensate", "--pay", "--data", "agency").returncode == 0, "compensation")
    expected["shop"] += 3001
    office.check("the cheat's victim is made good once", lambda: office.final_money("shop"), expected["shop"])


def check_backups_and_audits(office: Upgraded, empty_database: str) -> None:
    office.settle()
    office.kill("ledger")
    office.database = empty_database
    shutil.rmtree(office.dir / "ledger")
    (office.dir / "ledger").mkdir()
    office.ok("restore", "old-ledger", "--database", empty_database)
    office.start("ledger")
    sale = office.order("amina", "stall", 1, "after the restore")
    office.check(
        "the old backup of the ledger settles", lambda: office.get("kiosk", f"payments/{sale}").get("final"), True
    )
    office.settle()
    office.ok("backup", "old-ledger", "--database", empty_database)
    office.ok("export", "new-export", *NET, "--data", "ledger")
    office.ok("export", "week-2", "--after", "week-1", "--through", "latest", *NET, "--data", "agency")
    for folders in (["old-export"], ["new-export"], ["week-1", "week-2"]):
        audit = office.run("audit", *folders, *NET)
        office.check(f"the audit of {folders} passes", lambda: audit.returncode and audit.stderr, 0, 0)  # noqa: B023


def main() -> None:
    if len(sys.argv) != 3:
        sys.exit(__doc__)
    old, new = (str(Path(path).resolve()) for path in sys.argv[1:])
    office = Upgraded(old)
    with postgres() as office.database, postgres() as empty_database, office:
        orders = run_the_programme(office)
        interrupt_a_round(office)
        before = answers(office)
        install(office, new)
        office.check("every answer is as before", lambda: list(differences(before, answers(office))), [], 30)
        check_the_upgrade(office, orders)
        check_backups_and_audits(office, empty_database)
    sys.exit(1 if office.failures else 0)


if __name__ == "__main__":
    main()
