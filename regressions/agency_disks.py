#!/usr/bin/env python3
"""The agency's console on an old or damaged disk."""

import contextlib
import shutil
import sqlite3
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path
from types import SimpleNamespace
from typing import cast

import guards
from agency_cases import close, pay_register
from books_disks import known_at_agency
from decisions import register
from exclusions import status
from rigs.cases import CASES, case, main
from rigs.console import call, done, funded_phones
from rigs.programme import Programme
from rigs.waiting import need, poll
from rigs.world import GRANT, Phone, has, running, settled
from shared_phones import read_list

CASES.clear()  # those of the files above


def flip(office: Programme, table: str, text: bytes, bit: int) -> None:
    """Flips a bit of the last byte of `text` in that table's page, while the agency is stopped."""
    office.stop("agency")
    path = office.dir / "agency/office.sqlite"
    db = sqlite3.connect(path)
    [(page,)] = db.execute("SELECT rootpage FROM sqlite_schema WHERE name = ?", [table])
    db.close()
    books = bytearray(path.read_bytes())
    books[books.index(text, (page - 1) * 4096, page * 4096) + len(text) - 1] ^= bit
    path.write_bytes(books)
    office.start("agency", uplink=True)
    known_at_agency(office)


def snapshot(office: Programme) -> None:
    office.stop("agency")
    shutil.copytree(office.dir / "agency", office.dir / "copy")
    office.start("agency", uplink=True)
    known_at_agency(office)


def go_back(office: Programme, has_uplink: bool, keeps_guard: bool = True) -> None:
    """The data folder goes back to the snapshot."""
    office.kill("agency")
    shutil.rmtree(office.dir / "agency")
    shutil.move(office.dir / "copy", office.dir / "agency")
    if keeps_guard:
        guards._as_stopped.pop(office.dir / "agency")
        guards.note_stop(office.dir / "agency")
    if not has_uplink:
        office.stop("ledger")
    office.start("agency", uplink=True)
    if has_uplink:
        known_at_agency(office)


@case
def bank_file_pays_a_rotten_account_number(binary: Path, trigger: bool) -> tuple[bool, str]:
    """The agency has entered a stall's bank account. With the trigger one bit of it flips between batch and file."""
    with Programme(binary) as office:
        stall = register(office, "stall")
        read_list(office, "stall")
        done(office, f"PUT households/{stall}", {"name": "stall", "members": 1, "bank": "55501234"})
        funded_phones(office, "stall")
        office.pay("stall", "agency", 3000)
        need(lambda: done(office, "GET cash-outs").json()["next"]["cents"], "hand-in")
        [batch] = done(office, "POST cash-outs", done(office, "GET cash-outs").json()["next"]).json()["batches"]
        flip(office, "corrections", b"55501234", trigger)
        file = poll(
            lambda: call(office, f"POST cash-outs/{batch['number']}/file", {"copy": True}), lambda it: it.status != 503
        )
        accounts = [row["account"] for row in file.rows()] if file.status == 200 else []
        backup = office.run("backup", "daily", "--data", "agency").stderr
        return set(accounts) <= {"55501234"}, f"the file gets {file.status}, and pays {accounts}. {backup}"


@case
def old_disk_clears_a_closed_kiosks_households(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A stolen kiosk enrols a ghost and is closed. Its list is read, so the ghost is doubtful, and the books are backed
    up. The agency's disk goes back. The books are restored and, as the command says, the latest lists are read again.
    With the trigger the uplink is down until then."""
    with Programme(binary) as office:
        office.kiosk("stolen")
        known_at_agency(office, "stolen")
        snapshot(office)
        register(office, "ghost", "stolen")
        known_at_agency(office, "ghost")
        latest = done(office, "POST enrolments/list", at="stolen").body
        close(office, "stolen", "kiosk")
        done(office, "POST households", latest)
        assert status(office, "ghost") == "doubtful"
        office.ok("backup", "daily", "--data", "agency")
        go_back(office, has_uplink=not trigger)
        office.ok("restore", "daily", "--data", "agency")
        read, closing = (
            call(office, "POST households", latest),
            call(office, f"GET closings/{office.address('stolen')}"),
        )
        if trigger:
            office.start("ledger")
        known_at_agency(office, "ghost")
        done(office, "POST households", latest)
        register(office, "bilal")
        read_list(office, "bilal")
        paid = pay_register(office, "June")
        seen = f"the list got {read.status}, the closing {closing.status}, and the round paid {paid}"
        return paid == 5000 and closing.status != 404, seen


@case
def old_disk_answers_before_catching_up(binary: Path, trigger: bool) -> tuple[bool, str]:
    """The agency's disk goes back to before a batch. With the trigger its uplink is down."""
    with Programme(binary) as office:
        register(office, "stall", bank="111")
        read_list(office, "stall")
        funded_phones(office, "stall")
        office.pay("stall", "agency", 3000)
        need(lambda: done(office, "GET cash-outs").json()["next"]["cents"], "hand-in")
        snapshot(office)
        done(office, "POST cash-outs", done(office, "GET cash-outs").json()["next"])
        office.pay("stall", "kiosk", 500)
        known_at_agency(office)
        go_back(office, has_uplink=not trigger)
        cash, balances = (call(office, f"GET {path}") for path in ("cash-outs", "export/balances.csv"))
        if trigger:
            return (cash.status, balances.status) == (503, 503), f"it answers {cash} and {balances}"
        return cash.json()["next"]["cents"] == 0, f"it answers {cash}"


@case
def old_disk_shows_its_own_totals_and_lists(binary: Path, trigger: bool) -> tuple[bool, str]:
    """The agency's disk goes back to before a mint and a closing. With the trigger its uplink is down at first."""
    paths = ("closings", "households", "export/grants.csv?each=1", "debtors", "kiosks")
    with Programme(binary) as office:
        for name in ("old", "stolen", "new"):
            register(office, name)
        read_list(office, "new")
        known_at_agency(office, "old", "stolen", "new")
        snapshot(office)
        done(office, "POST mints", {"name": "second appeal", "amount": 700})
        close(office, "old", "new")
        known_at_agency(office)
        go_back(office, has_uplink=not trigger)
        if trigger:
            money = done(office, "GET console").json()["money"]
            answers = [call(office, f"GET {path}").status for path in paths]
            terms = {"key": office.public("old"), "name": "Ford", "quota": 9, "days": 30}
            answers.append(call(office, "POST kiosks", terms).status)
            if money or set(answers) != {503}:
                return False, f"the totals are {money}, and the lists get {answers}"
            order = {"account": office.address("stolen"), "heir": office.address("new")}
            assert done(office, "POST closings", order).json()["state"] == "no-uplink"
            office.start("ledger")
        for path in paths:
            done(office, f"GET {path}")
        money = need(lambda: done(office, "GET console").json()["money"], "totals")
        return money["issued"] == 10**9 + 700, f"the totals are {money}"


def owe_compensation(office: Programme) -> None:
    """A phone has been closed to the agency, and has paid a stall 20.00 since."""
    for name in ("old", "stall", "other", "spare"):
        register(office, name)
    funded_phones(office, "old", "stall")
    office.stop("old", "stall")
    close(office, "old", "agency")
    office.start("stall", "--light")
    office.start("old", "--light", near="stall")
    office.pay("old", "stall", 2000)
    office.stop("old", "stall")
    office.start("stall", "--light", near="kiosk")
    need(lambda: done(office, "POST compensation/check", {}).json()["payable"] == 2000, "debt")
    need(lambda: office.balance("agency") == 10**9 - 5000, "inheritance")
    known_at_agency(office, "other", "spare")


def empty_the_reserve(office: Programme) -> None:
    office.grant(["other"], 10**9 - 5000, "Winter")
    known_at_agency(office)


def await_hand_in(office: Programme) -> None:
    need(lambda: office.balance("agency") == 3000, "hand-in")
    known_at_agency(office)
    need(lambda: office.get("agency", "status").get("may_sign"), "agency that may sign")


def compensate_while_books_are_busy(office: Programme, meanwhile: Callable[[], object]) -> tuple[bool, str]:
    """Another writer has the books, so a call that must record a closing waits. The stall's 30.00 must stay."""
    with ThreadPoolExecutor(1) as pool:
        with contextlib.closing(sqlite3.connect(office.dir / "agency/office.sqlite", timeout=120)) as books:
            books.execute("BEGIN IMMEDIATE")
            paying = pool.submit(call, office, "POST compensation", {})
            wait([paying], timeout=3)  # a call that begins later is refused too
            meanwhile()
            await_hand_in(office)
        first = paying.result()
    again = poll(lambda: call(office, "POST compensation", {}), lambda it: it.status in (200, 422))
    return (first.status != 200 and again.status == 422), f"compensation gets {first}, and then {again}"


@case
def old_disk_compensates_from_a_stalls_cash(binary: Path, trigger: bool) -> tuple[bool, str]:
    """All the reserve is owed to a stall. The agency's disk goes back to before that, and with the trigger it catches
    up during a call that pays compensation."""
    with Programme(binary) as office:
        owe_compensation(office)
        close(office, "spare", "other")
        snapshot(office)
        empty_the_reserve(office)
        office.pay("stall", "agency", 3000)
        await_hand_in(office)
        go_back(office, has_uplink=not trigger, keeps_guard=False)
        if not trigger:
            await_hand_in(office)
        return compensate_while_books_are_busy(office, lambda: office.start("ledger") if trigger else None)


@case
def compensation_spends_cash_that_is_handed_in_meanwhile(binary: Path, trigger: bool) -> tuple[bool, str]:
    """The reserve is empty. A stall hands in 30.00, with the trigger during a call that pays compensation."""
    with Programme(binary) as office:
        owe_compensation(office)
        empty_the_reserve(office)
        close(office, "spare", "other")
        if not trigger:
            office.pay("stall", "agency", 3000)
            await_hand_in(office)
        return compensate_while_books_are_busy(office, lambda: trigger and office.pay("stall", "agency", 3000))


@case
def compensation_pays_a_stolen_phone_whose_closing_waits(binary: Path, trigger: bool) -> tuple[bool, str]:
    """The phone of a stall that is due compensation is ordered closed, with the trigger while the ledger is away."""
    with Programme(binary) as office:
        owe_compensation(office)
        if trigger:
            office.stop("ledger")
            done(office, "POST closings", {"account": office.address("stall"), "heir": office.address("spare")})
            early = poll(lambda: call(office, "POST compensation", {}), lambda it: it.status != 503)
            if early.code() != "closing-waits":
                return False, f"before the closing, compensation gets {early}"
            office.start("ledger")
        close(office, "stall", "spare")
        paid = done(office, "POST compensation", {}).json()
        return paid["payments"] == 1, f"after the closing, compensation gets {paid}"


def order_closing(office: Programme, account: str, heir: str) -> str:
    answer = done(office, "POST closings", {"account": office.address(account), "heir": office.address(heir)})
    return str(answer.json()["state"])


@case
def compensation_pays_a_phone_whose_closing_to_the_agency_waits(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A stall's stolen phone is ordered closed beyond the day's quota. With the trigger its heir is the agency."""
    with Programme(binary) as office:
        owe_compensation(office)
        office.stop("ledger")
        office.start("ledger", "--daily-closings", "1")
        need(lambda: order_closing(office, "stall", "agency" if trigger else "spare") == "over-quota", "refusal")
        paid = poll(lambda: call(office, "POST compensation", {}), lambda it: it.status != 503)
        return paid.code() == "closing-waits", f"compensation gets {paid}"


@case
def lapsed_order_stops_compensation(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A stall is ordered closed to a new phone, with no uplink. With the trigger that phone is then ordered closed too.

    The day's quota has room for only one of the two, so the stall's order lapses.
    """
    with Programme(binary) as office:
        owe_compensation(office)
        office.stop("ledger")
        order_closing(office, "stall", "other")
        if trigger:
            order_closing(office, "other", "spare")
        office.start("ledger", "--daily-closings", "2")
        closing = f"closings/{office.address('stall')}"
        need(lambda: office.get("agency", closing).get("state") in ("closed", "lapsed"), "end of the order")
        paid = poll(lambda: call(office, "POST compensation", {}), lambda it: it.status == 200, 60)
        has_lapsed = office.get("agency", closing)["state"] == "lapsed"
        assert has_lapsed == trigger
        seen = (paid.json().get("payments"), [it["code"] for it in paid.json().get("held", [])])
        return seen == ((0, ["closing-lapsed"]) if has_lapsed else (1, [])), f"compensation gets {paid}"


@case
def registers_file_is_made_from_rotten_books(binary: Path, trigger: bool) -> tuple[bool, str]:
    """With the trigger one bit of a household's members flips, so that two are six."""
    with Programme(binary) as office:
        register(office, "a", members=2, place="Ford")
        read_list(office, "a")
        flip(office, "households", b"Ford\x02", 4 * trigger)
        file = poll(lambda: call(office, "GET export/grants.csv?per_member=1000"), lambda it: it.status != 503)
        seen = file.code() or [row["amount"] for row in file.rows()]
        return seen == ("books-damaged" if trigger else ["20.00"]), f"the file is {seen}"


def export_period(office: Programme) -> int:
    done(office, "POST periods")
    last: int = need(lambda: done(office, "GET periods").json()["periods"], "period")[0]["last"]
    need(lambda: done(office, "GET periods").json()["job"]["state"] == "exported", "end of the export")
    return last


@case
def rotten_period_is_served(binary: Path, trigger: bool) -> tuple[bool, str]:
    """With the trigger one bit of a period's payments flips. The operator does as the refusal says."""
    with Programme(binary) as office:
        register(office, "a")
        known_at_agency(office, "a")
        office.grant(["a"])
        known_at_agency(office)
        last = export_period(office)
        if trigger:
            path = office.dir / f"agency/periods/{last}/payments.csv"
            path.write_bytes(path.read_bytes().replace(b",50.00,", b",70.00,"))
            answers = [call(office, f"GET periods/{last}/{name}").status for name in ("payments.csv", "export.tar")]
            if answers != [507, 507]:
                return False, f"its files get {answers}"
            shutil.move(path.parent, office.dir / "rotten")
            last = export_period(office)
        amounts = [row["amount"] for row in done(office, f"GET periods/{last}/payments.csv").rows()]
        return "50.00" in amounts, f"it has {amounts}"


@case
def grant_signed_again_spends_a_stalls_cash(binary: Path, trigger: bool) -> tuple[bool, str]:
    """The agency has 50.00, and grants it while it is cut off. It is restored, and grants that 50.00 to another. A
    stall hands in 50.00. With the trigger the lost branch then comes back. The stall's cash must stay."""
    with running(binary, "A-fx fx-G y-G s-G") as mesh:
        agency, home, stall, other = mesh["A fx s y"]
        (mesh.folder / "agency").symlink_to(agency.data)
        office = cast(Programme, SimpleNamespace(dir=mesh.folder))

        def grant(payee: Phone, programme: str) -> None:
            (mesh.folder / "grants.csv").write_text(f"address,cents\n{payee.address},5000\n")
            words = ["grants", "grants.csv", "--programme", programme, "--data", agency.data, "--pay"]
            need(lambda: not mesh.run(*words).returncode, "grant")
            has(payee, GRANT + 5000)

        done(office, "POST mints", {"name": "appeal", "amount": 5000})
        settled(agency)
        agency.back_up()
        agency.ready()
        mesh.cut("A-L fx-G")
        grant(home, "May food")
        agency.kill()
        mesh.cut("A-fx")
        mesh.heal("A-L")
        agency.restart("old")
        agency.ready()
        grant(other, "Shelter")
        settled(other)
        stall.pay(agency, 5000)
        need(lambda: done(office, "GET cash-outs").json()["owed"], "debt to the stall")
        if trigger:
            mesh.heal()
        money = poll(lambda: done(office, "GET console").json()["money"], lambda it: it and it["reserve"] < 5000, 30)
        return money["reserve"] >= money["owed"] == 5000, f"the totals are {money}"


if __name__ == "__main__":
    main()
