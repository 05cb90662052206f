#!/usr/bin/env python3
"""Only the agency's latest order is carried out, after a damaged log of orders, an outage or a new ledger key."""

import time
from pathlib import Path

from agency_cases import final_money, grant_behind_an_uplink, next_recall
from operator_cases import close, heir_of, name_new_key, ok
from rigs.cases import CASES, case, main
from rigs.console import done
from rigs.ending import last_days
from rigs.programme import Programme
from rigs.waiting import need, poll
from rigs.world import Mesh, running, settled

CASES.clear()  # those of the files above


def use_up_quota(mesh: Mesh, quota: int = 1) -> None:
    """One closing also uses up the half of a quota of 2 that recalls may take."""
    agency, gateway, ledger = mesh["A G L"]
    ledger.flags += ["--daily-closings", str(quota)]
    for node in (ledger, agency, gateway):
        node.start()
    agency.ready()
    ledger.ready()
    close(mesh, mesh.nodes["x"], agency)
    need(lambda: heir_of(mesh, agency, mesh.nodes["x"]), "first closing")


@case
def damaged_log_brings_a_corrected_heir_back(binary: Path, trigger: bool) -> tuple[bool, str]:
    """With the ledger down, the agency orders a closing and corrects its heir. With the trigger the correction rots in
    every copy. It gives another order, and restarts. Once the ledger is back, it gives the correction again."""
    with running(binary, "A-G x-G old-G wrong-G right-G", off="x old wrong right") as mesh:
        x, old, wrong, right, agency, ledger = mesh["x old wrong right A L"]
        ledger.stop()
        for heir in (wrong, right):
            assert agency.ask("closings", {"account": old.address, "heir": heir.address}, "once")[0] == 200
        agency.stop()
        for log in (agency.data / "closing-instructions.log", agency.data / "closing-instructions-copy.log"):
            content = bytearray(log.read_bytes())
            content[-20] ^= trigger
            log.write_bytes(content)
        for _ in range(2):
            agency.start()
            need(lambda: agency.ask("closings", {"account": x.address, "heir": right.address}, "x")[0] == 200, "order")
            agency.stop()
        ledger.start()
        agency.start()
        need(lambda: heir_of(mesh, agency, x), "other closing")
        mesh.run("close", old.address, "--heir", right.address, "--data", agency.data)
        heir = need(lambda: heir_of(mesh, ledger, old), "closing")
        return heir == "right", f"the account is closed to `{heir}`"


@case
def new_key_closes_to_the_heir_that_the_agency_has_corrected(binary: Path, trigger: bool) -> tuple[bool, str]:
    """An order waits for the quota, the ledger is backed up, and the agency corrects the order. With the trigger a new
    ledger is made from that backup and a gateway. The day passes while the agency's node is off."""
    with running(binary, "A-G x-G old-G wrong-G right-G", off="L A G x old wrong right", has_notaries=True) as mesh:
        old, wrong, right, agency, gateway, ledger = mesh["old wrong right A G L"]
        use_up_quota(mesh)
        close(mesh, old, wrong)
        ok(mesh, "backup", "backup", "--data", ledger.data)
        close(mesh, old, right)
        agency.stop()
        time.sleep(3)
        need(lambda: gateway.status()["checkpoint"] == ledger.status()["checkpoint"], "gateway that is up to date")
        if trigger:
            gateway.stop()
            name_new_key(mesh, "backup", gateway.data)
            gateway.start()
        mesh.pass_hours(25)
        poll(lambda: heir_of(mesh, ledger, old), bool, 10)
        agency.start()
        heir = need(lambda: heir_of(mesh, ledger, old), "second closing", 90)
        return heir == "right", f"the account is closed to `{heir}`"


@case
def new_key_recalls_an_account_that_has_come_into_use(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A recall waits for the quota, and the agency names a new key. With the trigger a neighbour has paid the account
    meanwhile, so it must stay open. In the control it must be closed."""
    with running(binary, "A-G x-G b-G", off="L A G x b", has_notaries=True) as mesh:
        neighbour, agency, ledger = mesh["b A L"]
        use_up_quota(mesh, 2)
        assert agency.ask("notice", last_days(-1), method="PUT")[0] == 200
        ok(mesh, "key", "new", "--key", "idle.key")
        idle, key = (ok(mesh, "key", part, "--key", "idle.key").strip() for part in ("address", "public"))
        ok(mesh, "enrol", key, "--data", agency.data)
        (mesh.folder / "grants.csv").write_text(f"address,cents\n{idle},500\n")
        grants = ["grants", "grants.csv", "--programme", "May", "--pay", "--data", agency.data]
        need(lambda: mesh.run(*grants).returncode == 0, "grant")
        terms = {"before": int(time.time()) + 3600}
        _, plan = poll(lambda: agency.ask("recalls/check", terms, "once"), lambda it: it[0] == 200 and it[1]["cents"])
        assert agency.ask("recalls", plan["next"], "once")[1]["accounts"] == [idle]
        if trigger:
            neighbour.start()
            neighbour.ready()
            ok(mesh, "pay", idle, "7", "--data", neighbour.data)
            settled(neighbour)
        time.sleep(3)
        name_new_key(mesh)
        mesh.pass_hours(25)
        wanted = "in-use" if trigger else "closed"
        poll(lambda: (agency.call(f"closings/{idle}") or {}).get("state") == "closed", bool, 20 if trigger else 90)
        state = agency.call(f"closings/{idle}")["state"]
        return state == wanted, f"the recall is {state}"


@case
def recall_listed_as_in_use_is_carried_out_after_a_short_outage(binary: Path, trigger: bool) -> tuple[bool, str]:
    """The agency's uplink drops just as it recalls a grant. A neighbour pays the owner there, so the recall is
    `in-use`. With the trigger the uplink returns before the link has timed out."""
    with Programme(binary) as office:
        uplink, late = grant_behind_an_uplink(office)
        need(lambda: next_recall(office)["accounts"] == [late] and final_money(office, "neighbour"), "grants")
        recall, uplink.up = next_recall(office), False
        done(office, "POST recalls", recall)
        office.pay("neighbour", "late", 2000)
        time.sleep(1 if trigger else 30)
        before, uplink.up = office.get("agency", f"closings/{late}").get("state"), True
        after = poll(lambda: office.get("agency", f"closings/{late}"), lambda it: it.get("forwarded") == 7000, 20)
        seen = f"the recall was {before}, is {after.get('state')}, and took {after.get('forwarded')}"
        return after.get("state") != "closed", seen


if __name__ == "__main__":
    main()
