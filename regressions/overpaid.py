#!/usr/bin/env python3
"""A programme pays a household more than its file says, or a wallet shows money that it no longer has."""

import contextlib
import time

from rigs.cases import case, main
from rigs.waiting import need, poll
from rigs.world import GRANT, has, running, settled


def at_agency(mesh, *words):
    return mesh.run(*words, "--data", mesh.nodes["A"].data)


@contextlib.contextmanager
def with_reserve(binary, links):
    with running(binary, links) as mesh:
        at_agency(mesh, "mint", GRANT, "--name", "appeal").check_returncode()
        at_agency(mesh, "programmes", "--create", "May food").check_returncode()
        yield mesh


def pay_grants(mesh, *rows):
    (mesh.folder / "may.csv").write_text("\n".join(rows) + "\n")
    return at_agency(mesh, "grants", "may.csv", "--programme", "May food", "--pay")


def close(mesh, account, heir):
    at_agency(mesh, "close", account.address, "--heir", heir.address).check_returncode()
    need(lambda: at_agency(mesh, "closings").stdout.startswith("closed"), "closing")


@case
def programme_pays_a_lost_phone_and_then_its_heir(binary, trigger):
    """A household loses its phone after its grant. With the trigger, the office corrects its address in the file."""
    with with_reserve(binary, "o-A h-A") as mesh:
        agency, old, heir = mesh["A o h"]
        pay_grants(mesh, "address,cents,reference", f"{old.address},700,101").check_returncode()
        has(old, GRANT + 700)
        close(mesh, old, heir)
        pay_grants(mesh, "address,cents,reference", f"{(heir if trigger else old).address},700,101")
        paid = GRANT - agency.money()["balance"]
        return paid == 700, f"the programme has paid {paid} cents for one row of 700"


@case
def programme_pays_the_heir_before_the_closing_has_come_back(binary, trigger):
    """With the trigger, the agency's uplink is down from the order until after the corrected file is paid."""
    with with_reserve(binary, "o-A h-A") as mesh:
        agency, old, heir = mesh["A o h"]
        pay_grants(mesh, "address,cents,reference", f"{old.address},700,101").check_returncode()
        has(old, GRANT + 700)
        if trigger:
            mesh.cut("A-L")
            at_agency(mesh, "close", old.address, "--heir", heir.address)
        else:
            close(mesh, old, heir)
        report = pay_grants(mesh, "address,cents,reference", f"{heir.address},700,101").stdout
        paid = GRANT - agency.money()["balance"]
        return paid == 700 and "held back" in report, f"the programme has paid {paid} cents for one row of 700"


@case
def forked_agency_signs_the_wrong_grant_again(binary, trigger):
    """Three households share a phone. The agency pays them while cut off, is restored, and pays one of them again."""
    with with_reserve(binary, "A-G p-G p-A") as mesh:
        agency, phone = mesh["A p"]
        settled(agency)
        agency.back_up()
        agency.ready()
        mesh.cut("A-G A-L p-G")
        rows = [f"{phone.address},{cents},{reference}" for reference, cents in enumerate((100, 100, 30), 1)]
        pay_grants(mesh, "address,cents,reference", *rows).check_returncode()
        has(phone, GRANT + 230)
        mesh.cut("p-A")
        mesh.pass_hours(1)
        agency.restart("old" if trigger else None)
        mesh.heal("A-G A-L")
        agency.ready()
        pay_grants(mesh, "address,cents,reference", rows[1]).check_returncode()
        settled(agency)
        mesh.heal()
        poll(lambda: phone.money().get("final", 0) >= GRANT + 230, seconds=60)
        time.sleep(8)
        paid = phone.money()["final"] - GRANT
        return paid == 230, f"the phone has got {paid} cents for rows of 100, 100 and 30"


@case
def second_header_is_skipped_and_cents_are_paid_as_units(binary, trigger):
    """Two offices' lists are pasted into one sheet. With the trigger, the second list is in cents."""
    with with_reserve(binary, "a-A b-A") as mesh:
        agency, first, second = mesh["A a b"]
        title, amount = ("cents", 500) if trigger else ("amount", 5)
        pay_grants(mesh, "address,amount", f"{first.address},5", "", f"address,{title}", f"{second.address},{amount}")
        paid = GRANT - agency.money()["balance"]
        return paid == 1000 or (trigger and paid == 0), f"{paid} cents are paid for two grants of 5.00"


@case
def closed_wallet_shows_its_money_as_final(binary, trigger):
    """The old phone has heard that it is closed. Its money must show as final on one phone only."""
    with running(binary, "o-A h-A") as mesh:
        old, heir = mesh["o h"]
        if trigger:
            close(mesh, old, heir)
            has(heir, 2 * GRANT)
            need(lambda: old.ask(f"standings/{old.address}")[1].get("standing") == "closed", "news of the closing")
        settled(heir)
        finals = poll(
            lambda: [node.money().get("final", 0) for node in (old, heir)], lambda cents: sum(cents) == 2 * GRANT, 15
        )
        finals.append(old.ask(f"accounts/{old.address}")[1].get("final_balance", 0))
        is_well = sum(finals[:2]) == 2 * GRANT and finals[2] == finals[0]
        return is_well, f"the two phones and the old one's account show {finals} as final, of {2 * GRANT} cents"


@case
def closed_wallet_tells_no_balance_after_a_restart(binary, trigger):
    """The old phone has heard that it is closed. With the trigger it then restarts, and nobody links to it."""
    with running(binary, "o-A h-A") as mesh:
        old, heir = mesh["o h"]
        close(mesh, old, heir)
        need(lambda: old.call("wallet")["standing"] == "closed", "news of the closing")
        if trigger:
            old.stop()
            old.start()
        shown = poll(old.money, bool, 20).get("shown")
        return shown == 0, f"she is shown {shown}"


if __name__ == "__main__":
    main()
