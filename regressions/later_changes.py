#!/usr/bin/env python3
"""Each change of `every_change.py`, while an order waits at the ledger, and before the agency loses its disk."""

import shutil
from collections.abc import Callable
from pathlib import Path

from changed_meanwhile import name_staff
from every_change import CHANGES, THEFTS, Desk, Household, wrong
from rigs.cases import CASES, case, main
from rigs.console import call, done, faults
from rigs.ending import end_cashing_out
from rigs.households import await_finality
from rigs.programme import Programme
from rigs.rounds import file_for
from rigs.waiting import need, poll

CASES.clear()  # those of the files above

# With no quota, nothing is closed.
WHILE_WAITING = {name: change for name, change in CHANGES.items() if name != "closed"}


def restart_ledger(office: Programme, quota: int) -> None:
    office.stop("ledger")
    office.start("ledger", "--daily-closings", str(quota))


def state(desk: Desk, account: str) -> str:
    return str(desk.ask(f"GET closings/{account}")["state"])


@case
def waiting_order_ignores_a_change(binary: Path, trigger: bool) -> tuple[bool, str]:
    """The ledger has recorded closings and recalls beyond its quota. After the changes it gets its quota while the
    agency's node is off. In the end each report is declined, or its phone is closed, and the closings must go on."""
    with Programme(binary) as office:
        desk = Desk(office)
        end_cashing_out(office)
        desk.approver, _, desk.officer = name_staff(office)
        heirs, unused = ({name: desk.household() for name in WHILE_WAITING} for _ in range(2))
        donors = {name: desk.enrol() for name in heirs}
        await_finality(office)
        desk.order("POST grants?programme=Unclaimed", file_for([it.address for it in unused.values()]).encode())
        await_finality(office)
        restart_ledger(office, 0)
        need(lambda: not desk.ask("GET console")["halt"], "uplink")
        desk.order("POST recalls", desk.ask("POST recalls/check", {"before": 2**40})["next"])
        for name, heir in heirs.items():
            desk.order("POST closings", {"account": donors[name], "heir": heir.address})
        ordered = {("closing", name): donors[name] for name in heirs}
        ordered |= {("recall", name): it.address for name, it in unused.items()}
        need(lambda: all(state(desk, account) == "over-quota" for account in ordered.values()), "waiting orders")

        made = {}
        for name, change in WHILE_WAITING.items() if trigger else ():
            change(desk, unused[name])
            made[name] = change(desk, heirs[name])
        stopped = [account for (_, name), account in ordered.items() if trigger and name in THEFTS]
        shown = poll(lambda: {state(desk, account) for account in stopped}, lambda it: it <= {"withheld"}, 20)
        office.stop("agency")
        restart_ledger(office, 200)
        need(lambda: office.get("ledger", f"closings/{donors['none']}").get("state"), "closing with no agency")
        office.start("agency", uplink=True)
        desk.approver, desk.officer = (
            done(office, "POST session", {"name": name, "password": "a long password"}).json() for name in "AO"
        )
        need(lambda: state(desk, unused["none"].address) == "closed", "recall")
        await_finality(office)
        outcomes = {key: state(desk, account) == "closed" for key, account in ordered.items()}
        errors = wrong("waiting", outcomes, THEFTS if trigger else ())
        if trigger and not errors:
            done(office, f"DELETE proposals/{made['to be closed']}", **desk.officer)
            desk.close(heirs["replaced"].address, str(made["replaced"]))
            ends = poll(lambda: {state(desk, it) for it in donors.values()}, lambda it: it == {"closed"}, 30)
            errors += [f"with no report, an order is {end}" for end in ends - {"closed"}]
        return not errors and shown <= {"withheld"}, f"wrong: {errors}. The stopped orders are shown as {shown}"


def decisions(*answers: bool) -> Callable[[Desk, Household], object]:
    return lambda desk, it: [desk.ask(f"POST households/{it.address}/decision", {"pay": pay}) for pay in answers]


# What is done before the copy and after it, and the reason for which the household's row is then held back.
BEFORE_A_LOSS = {
    "none": (decisions(), decisions(), None),
    "excluded": (decisions(), decisions(False), "excluded-household"),
    "let in": (decisions(False), decisions(True), None),  # once a person has answered
    "excluded and let in": (decisions(), decisions(False, True), None),
    "excluded again": (decisions(False), decisions(True, False), "excluded-household"),
    "erased": (decisions(), CHANGES["erased"], "excluded-household"),
    "excluded and erased": (decisions(False), CHANGES["erased"], "excluded-household"),
    "replaced": (decisions(), CHANGES["replaced"], "reported-lost"),
}


def after_a_loss(binary: Path, lose: Callable[[Path, Path], object]) -> tuple[bool, str]:
    """One more household enrols after the copy, and is excluded. In the end a person lets in one that was excluded."""
    with Programme(binary) as office:
        desk, folder, copy = Desk(office), office.dir / "agency", office.dir / "last-night"
        households = {name: desk.household() for name in BEFORE_A_LOSS}
        for name, (before, _, _) in BEFORE_A_LOSS.items():
            before(desk, households[name])
        office.stop("agency")
        shutil.copytree(folder, copy)
        office.start("agency", uplink=True)
        households["newcomer"] = desk.household()
        decisions(False)(desk, households["newcomer"])
        for name, (_, after, _) in BEFORE_A_LOSS.items():
            after(desk, households[name])
        await_finality(office)
        assert not desk.ask("GET console").get("unsaved_changes")
        office.stop("agency")
        lose(folder, copy)
        office.start("agency", uplink=True)

        def held() -> dict[str, str | None]:
            by_line = faults(office, file_for([it.address for it in households.values()]), "June")
            return {name: by_line.get(line) for line, name in enumerate(households, 2)}

        held()
        asked = [
            it["household"] for it in desk.ask("GET households")["doubtful"] if it["household"]["doubt"] == "was-let-in"
        ]
        assert {it["address"] for it in asked} <= {households["let in"].address}, asked
        for household in asked:
            desk.ask(f"POST households/{household['address']}/decision", {"pay": True, "status": household["status"]})
        due = {name: reason for name, (_, _, reason) in BEFORE_A_LOSS.items()} | {"newcomer": "excluded-household"}
        errors = {name: reason for name, reason in held().items() if reason != due[name]}
        for name in ("erased", "excluded and erased"):
            if not desk.ask(f"GET households/{households[name].address}")["household"]["erased"]:
                errors[name] = "its details are back"
        decisions(True)(desk, households["excluded"])
        if held()["excluded"]:
            errors["excluded"] = "it cannot be let in"
        return not errors, f"wrong: {errors}"


@case
def old_disk_forgets_a_change(binary: Path, trigger: bool) -> tuple[bool, str]:
    def go_back(folder: Path, copy: Path) -> None:
        if trigger:
            shutil.rmtree(folder)
            shutil.move(copy, folder)

    return after_a_loss(binary, go_back)


@case
def old_books_forget_a_change(binary: Path, trigger: bool) -> tuple[bool, str]:
    def go_back(folder: Path, copy: Path) -> None:
        if trigger:
            for file in folder.glob("office.sqlite*"):
                file.unlink()
            for file in copy.glob("office.sqlite*"):
                shutil.copy(file, folder)

    return after_a_loss(binary, go_back)


@case
def change_that_no_other_device_has_is_shown_as_safe(binary: Path, trigger: bool) -> tuple[bool, str]:
    """With the trigger the ledger is off during an exclusion. It then starts again."""
    with Programme(binary) as office:
        desk = Desk(office)
        household = desk.household()
        await_finality(office)
        if trigger:
            office.stop("ledger")
        decisions(False)(desk, household)
        shown = [call(office, "GET console").json().get("unsaved_changes")]
        if trigger:
            office.start("ledger")
        shown += [poll(lambda: desk.ask("GET console").get("unsaved_changes"), lambda it: not it, 60)]
        return [bool(it) for it in shown] == [trigger, False], f"unsaved_changes is {shown[0]}, and then {shown[1]}"


if __name__ == "__main__":
    main()
