#!/usr/bin/env python3
"""Holds that a round misses, so that a household is paid twice or a thief is paid, and a till across the upgrade."""

import contextlib
import json
from pathlib import Path

from after_recovery import restart_agency
from agency_cases import close, final_money
from approved_orders import ROUND, ROWS, ended, long_round, send_approval
from books_disks import known_at_agency, paid_by
from recalled_in_use import listed, recall_out_of_reach
from rigs.cases import CASES, case, main
from rigs.console import carry_list, done, faults, register
from rigs.old_release import stopped_mesh
from rigs.programme import Programme
from rigs.rounds import paused
from rigs.sales import till
from rigs.waiting import need, poll

CASES.clear()  # those of the files above


def file_for(office: Programme, *names: str) -> str:
    return "address,cents\n" + "".join(f"{office.address(name)},5000\n" for name in names)


def spent_on(office: Programme, programme: str, *names: str) -> int:
    """Pays the rows that are not held back, and returns what that has cost."""
    known_at_agency(office)
    before = paid_by(office, programme)
    office.grants(file_for(office, *names), programme, "--pay", "--skip-faults").check_returncode()
    return paid_by(office, programme) - before


def leave_float(office: Programme, kiosk: str) -> None:
    known_at_agency(office, kiosk)
    office.grant([kiosk], 100_000, "Float for the valley")
    need(lambda: final_money(office, kiosk) == 100_000, "float")


def pay_by_hand(office: Programme, kiosk: str, name: str, cents: int, final_at: str) -> str:
    send = office.pay(kiosk, name, cents)
    need(lambda: office.get(final_at, f"payments/{send}").get("final"), f"kiosk's payment at {final_at}")
    return send


@case
def returned_grant_is_paid_again(binary: Path, trigger: bool) -> tuple[bool, str]:
    """May's grant is recalled, and May is then paid for the household's new key. With the trigger she had collected
    it, and the agency has given it back. With none she has had nothing, so that row is due."""
    with Programme(binary) as office:
        recall_out_of_reach(office, trigger, 0, "--light")
        if trigger:
            need(lambda: listed(office) == [(0, 0, 5000)], "her row")
            order = {"account": office.address("late"), "heir": office.address("new"), "cents": 5000}
            done(office, "POST returns", order)
        again = spent_on(office, "May food", "new")
        return again == (0 if trigger else 5000), f"May pays her new key {again}"


@case
def repeated_file_pays_an_heir_again(binary: Path, trigger: bool) -> tuple[bool, str]:
    """June's file is paid under a second name. With the trigger one household has replaced its phone meanwhile."""
    with Programme(binary) as office:
        others = ("first", "second", "third")
        for name in ("old", "new", *others):
            office.enrol(name)
        known_at_agency(office, "old", "new", *others)
        assert spent_on(office, "June", "old", *others) == 20_000
        if trigger:
            close(office, "old", "new")
        again = spent_on(office, "Rations", "new" if trigger else "old", *others)
        return again == 0, f"the second name pays {again}"


@case
def round_misses_a_kiosk_that_has_enrolled_nobody(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A kiosk that `kestrel certify` has certified pays June by hand. With no trigger it has enrolled somebody."""
    with Programme(binary) as office:
        office.kiosk("hill")
        register(office, "household", "kiosk" if trigger else "hill")
        known_at_agency(office, "household")
        leave_float(office, "hill")
        pay_by_hand(office, "hill", "household", 5000, final_at="agency")
        again = spent_on(office, "June", "household")
        return again == 0, f"the round pays {again} more"


@case
def resumed_round_misses_a_kiosks_payment(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A kiosk pays a round's last household by hand. With the trigger that is while the agency is down in mid-round,
    and with none before the round is proposed. Six accounts are paid a row each in turn, so a sixth of what is paid
    by then is hers. She must get no more."""
    with Programme(binary) as office:
        address = office.enrol("household")
        known_at_agency(office, "household")
        leave_float(office, "kiosk")
        if not trigger:
            send = pay_by_hand(office, "kiosk", "household", 1, final_at="agency")
        proposal = long_round(office, address, rows_each=ROWS // 5)
        with contextlib.closing(send_approval(office, ROUND, proposal)) as connection:
            connection.getresponse().readline()
            office.kill("agency")
        if trigger:
            send = pay_by_hand(office, "kiosk", "household", 1, final_at="kiosk")
        office.start("agency", uplink=True)
        need(lambda: office.get("agency", f"payments/{send}").get("final"), "kiosk's payment at the agency")
        by_then = paid_by(office, "June")
        ended(office, proposal)
        paid = paid_by(office, "June")
        is_well = ROWS <= paid <= ROWS + (by_then // 6 if trigger else 0)
        return is_well, f"{by_then} rows are paid when the agency has the kiosk's payment, and {paid} in the end"


@case
def running_round_misses_a_kiosks_payment(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A longer round is not restarted, and her rows are its last. With the trigger the kiosk pays her once the first
    rows are signed. The agency is paused meanwhile, so that it does not matter how long the kiosk takes."""
    with Programme(binary) as office:
        names, hers = [f"neighbour{number}" for number in range(20)] + ["household"], ROWS // 5
        addresses = [office.enrol(name) for name in names]
        known_at_agency(office, *names)
        leave_float(office, "kiosk")
        proposal, others = long_round(office, *addresses, rows_each=hers), ROWS + 20 * hers
        with contextlib.closing(send_approval(office, ROUND, proposal)) as connection:
            lines = connection.getresponse()
            while not json.loads(lines.readline()).get("signed"):
                pass
            if trigger:
                with paused(office, "agency"):
                    send = pay_by_hand(office, "kiosk", "household", 1, final_at="kiosk")
                need(lambda: office.get("agency", f"payments/{send}").get("verdict"), "kiosk's payment at the agency")
                by_then = paid_by(office, "June")
                assert 0 < by_then < others, f"the round was not under way: {by_then} rows are paid"
            lines.read()
        paid = paid_by(office, "June") - others
        return paid == (0 if trigger else hers), f"she is paid {paid} of her {hers} rows"


@case
def kiosks_payment_that_arrives_after_its_round_goes_unseen(binary: Path, trigger: bool) -> tuple[bool, str]:
    """June is paid while a kiosk is cut off. With the trigger that has paid the household by hand, so it is paid twice,
    and July's row must wait for a person."""
    with Programme(binary) as office:
        office.enrol("household")
        known_at_agency(office, "household")
        leave_float(office, "kiosk")
        office.stop("kiosk")
        office.start("kiosk")
        office.start("household", near="kiosk")
        if trigger:
            send = office.pay("kiosk", "household", 5000)
        assert spent_on(office, "June", "household") == 5000
        office.stop("kiosk")
        office.start("kiosk", uplink=True)
        if trigger:
            need(lambda: office.get("agency", f"payments/{send}").get("final"), "kiosk's payment at the agency")
        held = faults(office, file_for(office, "household"), "July")
        return held == ({2: "paid-by-kiosk"} if trigger else {}), f"July's holds: {held}"


@case
def emptied_agency_pays_a_phone_that_is_reported_lost(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A replacement's record reports a lost phone. The agency restarts, with the trigger on an empty folder, and pays
    a new round from the office's own file."""
    with Programme(binary) as office:
        register(office, "old", id_number="11111")
        register(office, "new", id_number="11111", lost_phone=True)
        known_at_agency(office, "old", "new")
        carry_list(office)
        assert spent_on(office, "May", "old") == 0
        restart_agency(office, loses_disk=trigger)
        paid = spent_on(office, "June", "old")
        return paid == 0, f"the lost phone is paid {paid}"


@case
def upgrade_calls_a_paid_request_unpaid(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A request for 4.00 was paid before the upgrade. With the trigger the till had not been looked at since."""
    with stopped_mesh(binary, "open-sales-3daae852", 1799551596) as mesh:
        stall, key = mesh.nodes["s"], "unseen" if trigger else "seen"
        for node in mesh["G t s"]:
            node.start()
        stall.ready()
        need(lambda: "paid" in till(stall, key, 400), "till")
        sale = poll(lambda: till(stall, key, 400), lambda it: it.get("paid") == 400, 30)
        return sale["paid"] == 400, f"the till has counted {sale['paid']}, and advises {sale['advice']}"


if __name__ == "__main__":
    main()
