#!/usr/bin/env python3
"""A kiosk has no link, and a boat takes files between it and the agency. In each control the kiosk has its uplink."""

import re
import shutil
from pathlib import Path

from rigs.cases import case, main
from rigs.console import call, carry_list, done, funded_phones, register
from rigs.programme import Programme
from rigs.waiting import need, poll

GUIDE = Path(__file__).resolve().parents[1] / "docs" / "operators-guide.md"


def cut_off(office: Programme) -> None:
    need(lambda: office.get("kiosk", "status").get("checkpoint"), "checkpoint at the kiosk")
    office.stop("kiosk")
    office.start("kiosk")
    (office.dir / "stick").mkdir()


def digest(office: Programme, name: str) -> tuple[int, str]:
    status = office.get(name, "status")
    return status["blocks"], status["digest"]


def settle(office: Programme) -> None:
    need(lambda: office.get("agency", "status").get("provisional") == 0, "finality at the agency")


def final_money(office: Programme, name: str) -> int | None:
    return (office.get(name, "wallet").get("money") or {}).get("final")


@case
def household_on_a_carried_list_cannot_be_paid(binary: Path, trigger: bool) -> tuple[bool, str]:
    """By the guide's commands, one crossing makes her payable and a sale final, and the next delivers her grant."""
    at_kiosk, at_agency = re.findall(r"^kestrel (boat .*)$", GUIDE.read_text().replace("relief/", ""), re.MULTILINE)[:2]
    with Programme(binary) as office:
        for name in ("payer", "stall"):
            office.enrol(name)
        funded_phones(office, "payer", "stall")
        if trigger:
            cut_off(office)
        address = register(office, "newcomer", id_number="11111")
        office.start("newcomer", "--light", near="kiosk")
        sale = office.pay("payer", "stall", 700)
        need(lambda: office.balance("stall", at="kiosk") == 5700, "claim at the kiosk")
        if trigger:
            office.ok(*at_kiosk.split())
            office.ok(*at_agency.split())
        else:
            carry_list(office)
        file = done(office, "GET export/grants.csv?each=5000").body
        check = "POST grants/check?programme=June&even_if_repeated=true"
        faults = poll(lambda: done(office, check, file).json()["faults"], lambda faults: not faults, 20)
        if faults or address.encode() not in file:
            return False, f"her row has the faults {faults}"
        assert office.grants(file, "June", "--pay").returncode == 0
        settle(office)
        is_final = office.get("ledger", f"payments/{sale}").get("final")
        if trigger:
            office.ok(*at_agency.split())
            office.ok(*at_kiosk.split())
        money = poll(lambda: (final_money(office, "newcomer"), final_money(office, "payer")), (5000, 4300).__eq__, 60)
        return is_final and money == (5000, 4300), f"the sale is final: {is_final}; newcomer and payer have {money}"


@case
def bad_boat_file_changes_a_digest(binary: Path, trigger: bool) -> tuple[bool, str]:
    """Each bad file gets its own message, and the sound file beside them is read. The control has only that one."""
    with Programme(binary) as office:
        cut_off(office)
        register(office, "newcomer", id_number="11111")
        office.ok("boat", "stick", "--data", "kiosk")
        [path] = (office.dir / "stick").iterdir()
        sound, expected = path.read_bytes(), []
        if trigger:
            with Programme(binary) as other:
                foreign = done(other, "POST boat/write", {}, at="kiosk").body
            bad = {
                "is damaged or cut short": sound[:-1],
                "damaged or cut short": sound[:200] + bytes([sound[200] ^ 1]) + sound[201:],
                "from another network": foreign,
                "not a boat file": b"",
                "another version": sound.replace(b"file 1", b"file 2", 1),
            }
            before = digest(office, "agency")
            for number, (why, file) in enumerate(bad.items()):
                answer = call(office, "POST boat/read", file)
                assert answer.status == 422 and why in answer.json()["detail"], answer
                (path.parent / f"{number}.kestrel-boat").write_bytes(file)
            with open(path.parent / "huge.kestrel-boat", "wb") as huge:
                huge.truncate((1 << 30) + 1)
            if digest(office, "agency") != before:
                return False, "a refused file changed the digest"
            shutil.copy(path, path.with_name("z-copy.kestrel-boat"))
            expected = [*bad, "at most 1024 MiB", "no new payment", "6 of the 8 files"]
        ran = office.run("boat", "stick", "--data", "agency")
        said = ran.stdout + ran.stderr
        is_told = all(words in said for words in [*expected, "1 new blocks", "Households: 1 new", "Wrote"])
        return is_told and ran.returncode == int(trigger), said


if __name__ == "__main__":
    main()
