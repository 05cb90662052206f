#!/usr/bin/env python3
"""The register goes by what people say: shared keys, places, heirs, and the questions of `kestrel close`."""

import contextlib
import os
import pty
import subprocess
import urllib.parse
from pathlib import Path

from agency_cases import household, known_at_agency, pay_register, register
from rigs.cases import CASES, case, main
from rigs.console import carry_list, done, funded_phones
from rigs.programme import Programme
from rigs.waiting import need

CASES.clear()  # those of the file above


@case
def second_household_on_one_key_vanishes(binary: Path, trigger: bool) -> tuple[bool, str]:
    """Two households enrol at two kiosks, of which one is cut off. With the trigger they show one key.
    The agency must find the second, be asked about it, and be able to pay both."""
    with Programme(binary) as office:
        office.kiosk("valley")
        office.stop("valley")
        office.start("valley")
        register(office, "first", id_number="11111", place="Town", members=2)
        office.ok("key", "new", "--key", "second.key")
        details = {"name": "second", "id_number": "22222", "place": "Valley", "members": 7}
        key = office.public("first" if trigger else "second")
        second = done(office, "POST enrolments", {"key": key, "household": details}, "valley").json()["address"]
        office.stop("valley")
        office.start("valley", uplink=True)
        known_at_agency(office, "first")
        need(lambda: office.get("agency", f"accounts/{second}").get("balance") == 0, "second account at the agency")
        for kiosk in ("kiosk", "valley"):
            carry_list(office, kiosk)
        search = done(office, "GET households?find=22222").json()
        for asked in search["doubtful"]:
            decision = {"pay": True, "twin": asked["household"]["twin"]}
            done(office, f"POST households/{asked['household']['address']}/decision", decision)
        seen = (len(search["found"]), len(search["doubtful"]), pay_register(office, "May food", "per_member=1000"))
        return seen == (1, trigger, 9000), f"the records found, the questions and the cents for nine are {seen}"


@case
def round_for_one_place_pays_another(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A round is for "Zone A, Block B". With the trigger another household lives in "Zone B, Block A"."""
    with Programme(binary) as office:
        register(office, "flooded", id_number="11111", place="Zone A, Block B")
        register(office, "dry", id_number="22222", place="Zone B, Block A" if trigger else "Zone C, Block A")
        known_at_agency(office, "flooded", "dry")
        carry_list(office)
        pay_register(office, "Shelter", urllib.parse.urlencode({"each": 5000, "place": "Zone A, Block B"}))
        paid = [(row["household"], row["amount"]) for row in done(office, "GET rounds/1/report.csv").rows()]
        return paid == [("flooded", "50.00")], f"it paid {paid}"


@case
def widow_is_said_to_have_the_same_id_number(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A man dies, and his account is closed to his widow's. With the trigger she has reported a lost phone.
    Each question must have a true reason, and the answer that they are one household must end them all."""
    with Programme(binary) as office:
        husband = register(office, "husband", id_number="11111", members=5)
        widow = register(office, "widow", id_number="22222", members=4, lost_phone=trigger)
        known_at_agency(office, "husband", "widow")
        carry_list(office)
        office.ok("close", husband, "--heir", widow, "--data", "agency")
        asked = done(office, "GET households").json()["doubtful"]
        reasons = [it["household"]["doubt"] for it in asked]
        if "id-number" in reasons or not asked[0]["replacement"]:
            return "id-number" not in reasons, f"the reasons are {reasons}, and no merge is offered"
        done(office, "POST closings", asked[0]["replacement"])
        paid = pay_register(office, "June", "per_member=1000")
        return paid == 4000, f"the reasons were {reasons}, and four people got {paid}"


@case
def closing_to_a_namesake_drops_a_household(binary: Path, trigger: bool) -> tuple[bool, str]:
    """One Amal's account is closed to another's phone. With the trigger they are two households, and the command
    says nothing about that. In the control it says that they are one."""
    with Programme(binary) as office:
        old = register(office, "old", name="Amal", id_number="1234", place="Hill")
        new = register(office, "new", name="Amal", place="Camp")
        known_at_agency(office, "old", "new")
        carry_list(office)
        office.ok("close", old, "--heir", new, *([] if trigger else ["--same-household"]), "--data", "agency")
        status = household(office, "old")["household"]["status"]
        return status == ("doubtful" if trigger else "replaced"), f"the closed record is {status}"


def on_terminal(office: Programme, answers: str, *words: str) -> str:
    """Runs a command on a terminal on which these answers are typed, and returns what it printed."""
    keyboard, terminal = pty.openpty()
    os.write(keyboard, answers.encode())
    command = [office.binary, *words]
    subprocess.run(command, cwd=office.dir, stdin=terminal, stdout=terminal, stderr=terminal, timeout=90)
    os.close(terminal)
    shown = b""
    with contextlib.suppress(OSError):
        while part := os.read(keyboard, 4096):
            shown += part
    os.close(keyboard)
    return shown.decode()


@case
def close_asks_nothing_on_a_terminal(binary: Path, trigger: bool) -> tuple[bool, str]:
    """With the trigger an officer tries a dry run, and then says no to the closing. In the control she says yes."""
    with Programme(binary) as office:
        old, new = register(office, "old", name="Amal Said"), register(office, "new", name="Umm Yusuf")
        carry_list(office)
        funded_phones(office, "old")
        known_at_agency(office, "old", "new")
        need(lambda: office.balance("old", at="agency") == 5000, "claim at the agency")
        command = ("close", old, "--heir", new, "--data", "agency")
        said = [office.run(*command, "--dry-run").stdout] if trigger else []
        said.append(on_terminal(office, "y\nn\n" if trigger else "y\ny\n", *command))
        is_shown = all(word in text for text in said for word in ("Amal Said", "Umm Yusuf", "50.00"))
        orders = len(done(office, "GET closings").json()["closings"])
        seen = (is_shown, orders, household(office, "old")["household"]["status"])
        return seen == ((True, 0, "ok") if trigger else (True, 1, "replaced")), f"{seen}: {said}"


if __name__ == "__main__":
    main()
