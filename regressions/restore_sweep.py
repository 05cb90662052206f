#!/usr/bin/env python3
"""A stall is backed up after each step of a mixed script, and each backup is restored with the guard of a later step.

Her only neighbour is put back to the same step, so no peer knows better. Every GET of the API's description must then
give the answer that she was last shown, or say that it does not know.
"""

import json
import shutil
import signal
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, NamedTuple

import rig
from core_cases import see_rejected_for_good
from rigs.cases import case, main
from rigs.waiting import need, poll
from rigs.world import GRANT, Json, Mesh, Phone, running, settled

# What an answer says of the past, by subject. A subject that it leaves out is not known.
Facts = dict[str, Any]
# A flag that has been cleared since is out of date, but only cautious.
FLAGGED = "flagged"


def pick(answer: Json, fields: str) -> Facts:
    return {field: answer[field] for field in fields.split()}


def of_payment(payment: Json) -> Facts:
    """A provisional verdict may change, but a final one may not, and the payment may not be denied."""
    if "stage" not in payment:
        return {payment["id"]: pick(payment, "verdict moved") if payment["final"] else "provisional"}
    if payment["stage"] not in ("final", "rejected") or payment["can_flip"]:
        return {payment["id"]: "provisional"}
    facts: Facts = {payment["id"]: pick(payment, "verdict moved")}
    if payment["refund"] or payment["refundable"]:
        facts[f"refund of {payment['id']}"] = payment["refund"]
    if payment["loss"]:
        facts[f"loss of {payment['id']}"] = payment["loss"]
    return facts


def of_list(payments: list[Json], is_complete: bool) -> Facts:
    facts = {subject: fact for payment in payments for subject, fact in of_payment(payment).items()}
    return facts | ({"the list": sorted(payment["id"] for payment in payments)} if is_complete else {})


def of_wallet(wallet: Json) -> Facts:
    facts = pick(wallet, "address limit notice")
    if money := wallet["money"]:
        facts |= pick(money, "shown final owed") | {"losses": money["lost"] + money["may_have_lost"]}
    return facts


READERS: dict[str, Callable[[Any], Facts]] = {
    "accounts/{address}": lambda it: pick(it, "shown final_balance"),
    "changes": lambda it: of_wallet(it["wallet"]) | of_list([each["payment"] for each in it["changed"]], False),
    "debts": lambda it: {"the list": sorted((debt["id"], debt["kind"]) for debt in it)},
    "history": lambda it: of_list(it["payments"], is_complete=not it["incomplete"]),
    "history/{id}": of_payment,
    "history/{id}/contest": lambda _: {},
    "payees": lambda it: {"the list": sorted(payment["id"] for payment in it)},
    "payees/{address}": lambda it: (
        {"the list": [payment["id"] for payment in it["payments"]]} if it["complete"] else {}
    ),
    "payments/{id}": of_payment,
    "payments/{id}/wait": of_payment,
    "standings/{address}": lambda it: {"the account": "good" if it["standing"] == "good" else FLAGGED},
    "takings": lambda it: {} if it["incomplete"] else pick(it["periods"][0], "sales taken refunds refunded"),
    "wallet": of_wallet,
    "wallet/pin": lambda it: dict(it),
}
# These tell of the device as it is now, or of what it holds, and promise nothing about the owner's past.
ABOUT_THE_PRESENT = [
    *"events history/{id}/code nearby page-storage request standings status wallet/code wallet/overrule".split()
]


def described_gets(phone: Phone) -> set[str]:
    with rig.HTTP.open(f"http://{rig.HOST}:{phone.api_port}/openapi.json", timeout=30) as answer:
        paths = json.load(answer)["paths"]
    return {path.removeprefix("/v1/") for path, calls in paths.items() if "get" in calls}


class Subjects(NamedTuple):
    """What the calls are about."""

    payments: list[str]
    addresses: list[str]
    began_at: int

    def calls(self, path: str) -> list[str]:
        if "{id}" in path:
            query = "?until=shown&seconds=0" if path.endswith("wait") else ""
            return [path.format(id=payment) + query for payment in self.payments]
        if "{address}" in path:
            # Other accounts' balances change without her, and a light wallet does not tell them.
            addresses = self.addresses[:1] if path.startswith("accounts") else self.addresses
            return [path.format(address=address) for address in addresses]
        day = 24 * 3600
        return [path + (f"?bounds={self.began_at - day},{self.began_at + day}" if path == "takings" else "")]


def read_all(phone: Phone, subjects: Subjects) -> dict[str, Facts]:
    """What each call says. One that answers 503, or whose wait runs out, says nothing."""
    said = {}
    for path, reader in READERS.items():
        for call in subjects.calls(path):
            status, answer = phone.ask(call)
            assert status in (200, 204, 404, 409, 503), f"{call} gets {status} {answer}"
            if status not in (204, 503):
                said[call] = {"the status": status} | (reader(answer) if status == 200 else {})
    return said


def contradictions(shown: dict[str, Facts], said: dict[str, Facts]) -> Iterator[str]:
    for call, facts in said.items():
        for subject, fact in facts.items():
            if (before := shown.get(call, {}).get(subject, fact)) != fact and fact != FLAGGED:
                yield f"{call} says that {subject} is {fact}, and had said {before}"


class Snapshot(NamedTuple):
    """The disks of the stall and her neighbour after a step, the files beside their keys, and what she was shown."""

    step: str
    folder: Path
    subjects: Subjects
    shown: dict[str, Facts]


def take_snapshot(mesh: Mesh, step: str, phones: list[Phone], subjects: Subjects) -> Snapshot:
    """Both are paused for the copy, once her answers have come to rest and are the same before and after it."""
    folder, stall = mesh.folder / step.replace(" ", "-"), phones[0]
    subjects = subjects._replace(payments=list(subjects.payments))

    def copy_at_rest() -> dict[str, Facts] | None:
        shown = read_all(stall, subjects)
        time.sleep(2)
        shutil.rmtree(folder, ignore_errors=True)
        for phone in phones:
            phone.process.send_signal(signal.SIGSTOP)
        for phone in phones:
            shutil.copytree(phone.data, folder / phone.name)
            key = Path(phone.flags[3])
            (folder / "keys").mkdir(exist_ok=True)
            for file in key.parent.glob(f"{key.name}*"):
                (shutil.copytree if file.is_dir() else shutil.copy)(file, folder / "keys" / file.name)
        for phone in phones:
            phone.process.send_signal(signal.SIGCONT)
        return shown if shown == read_all(stall, subjects) else None

    return Snapshot(step, folder, subjects, need(copy_at_rest, f"rest after {step}"))


def play(mesh: Mesh, s: str, payments: list[str]) -> Iterator[str]:
    """Names each step once it is done, and adds its payment to the list."""
    stall, customer, cheat, twin, walker, gateway = mesh[f"{s} p x x' w G"]
    mesh.cut(f"w-{s}")
    settled(stall)
    yield "the start"
    payments.append(sale := customer.pay(stall, 900))
    stall.see_final(sale)
    settled(stall)
    yield "a final sale"
    payments.append(need(lambda: stall.ask(f"history/{sale}/refund", {})[1].get("id"), "refund"))
    settled(stall)
    yield "its refund"
    assert stall.ask("wallet/limit", {"limit": 9500}, method="PUT")[0] == 200
    yield "a lower limit"
    mesh.cut(f"{s}-G p-G")
    payments.append(stall.pay(customer, 300))
    yield "a purchase while cut off"
    mesh.heal(f"{s}-G p-G")
    settled(stall, customer)
    yield "its finality"
    mesh.cut(f"{s}-G p-G x-G")
    mesh.heal(f"x-{s}")
    payments.append(doomed := cheat.pay(stall, 9000))
    need(lambda: stall.money().get("shown") == GRANT + 8700, "claim")
    mesh.cut(f"x-{s}")
    yield "a doomed sale"
    payments.append(onward := stall.pay(customer, GRANT + 5000))
    yield "a purchase with its money"
    gateway.see_final(twin.pay(gateway, GRANT))
    mesh.heal("x-G")
    see_rejected_for_good(gateway, doomed)
    need(lambda: (walker.call(f"standings/{cheat.address}") or {}).get("forked"), "news at the walker")
    time.sleep(5)
    mesh.cut("w-G x-G")
    mesh.heal(f"w-{s}")
    see_rejected_for_good(stall, doomed)
    yield "its rejection by name"
    mesh.heal(f"{s}-G")
    see_rejected_for_good(stall, onward)
    yield "the checkpoints"
    need(lambda: stall.ask(f"history/{doomed}/waive", {})[0] in (200, 201, 204), "waiver")
    need(lambda: stall.entry(doomed).get("owed") == 0, "end of the debt")
    yield "a waiver"


def restore(mesh: Mesh, names: list[str], backup: Snapshot, later: Snapshot) -> list[str]:
    """Starts both on the disks of `backup`. The stall has the guard of `later`. Returns what she takes back."""
    folder, phones = backup.folder.with_name(f"{backup.folder.name}+{later.folder.name}"), []
    shutil.copytree(backup.folder, folder)
    shutil.copytree(later.folder / "keys", folder / "later-keys")
    for name, keys in zip(names, ("later-keys", "keys"), strict=True):
        key = Path(mesh.nodes[name].flags[3])
        phone = Phone(mesh, f"{name}-{folder.name}", folder / name, key.stem)
        phone.flags[3], phone.keeps_guard = folder / keys / key.name, True
        phone.flags += [flag for flag in mesh.nodes[name].flags if flag == "--light"]
        phones.append(phone)
    stall, neighbour = phones
    neighbour.flags += ["--peer", f"{rig.HOST}:{stall.port}"]
    wrong: set[str] = set()

    def is_done_waiting() -> bool:
        time.sleep(2)
        wallet = stall.call("wallet")
        wrong.update(contradictions(later.shown, read_all(stall, later.subjects)))
        return bool(wallet and (wallet["may_sign"] or wallet["can_overrule"]))

    try:
        stall.start()
        need(stall.status, "start")
        is_done_waiting()
        neighbour.start()
        need(is_done_waiting, f"end of the wait after {backup.step}", 300)
        poll(is_done_waiting, lambda _: False, 10)
        if backup is later:
            need(stall.money, f"balance on the current disk after {backup.step}")
    finally:
        stall.kill()
        neighbour.kill()
    return [f"after {later.step}, on the disk of {backup.step}, {mesh.short(text)}" for text in sorted(wrong)]


def sweep(binary: Path, trigger: bool, s: str, n: str) -> tuple[bool, str]:
    with running(binary, f"{s}-G {n}-{s} p-{s} p-G x-{s} x-G x'-G w-G w-{s}") as mesh:
        phones = mesh[f"{s} {n}"]
        unread = described_gets(phones[0]) ^ {*READERS, *ABOUT_THE_PRESENT}
        assert not unread, f"the sweep and the API's description differ in {unread}"
        subjects = Subjects([], [phone.address for phone in mesh[f"{s} p x"]], int(time.time()) // 60 * 60)
        taken = [take_snapshot(mesh, step, phones, subjects) for step in play(mesh, s, subjects.payments)]
        for node in mesh.nodes.values():
            node.kill()
        # The next step's guard has the least to go by.
        pairs = (
            [*zip(taken, taken[1:], strict=False), (taken[0], taken[-1])] if trigger else zip(taken, taken, strict=True)
        )
        with ThreadPoolExecutor(len(taken)) as pool:
            found = list(pool.map(lambda pair: restore(mesh, [s, n], *pair), pairs))
        wrong = [text for texts in found for text in texts]
        return not wrong, "; ".join(wrong) or f"{len(found)} restores take no answer back"


@case
def restored_full_stall_takes_no_answer_back(binary: Path, trigger: bool) -> tuple[bool, str]:
    """The control starts each disk with the guard of its own step."""
    return sweep(binary, trigger, "fs", "fn")


@case
def restored_light_stall_takes_no_answer_back(binary: Path, trigger: bool) -> tuple[bool, str]:
    """The same on light wallets."""
    return sweep(binary, trigger, "s", "n")


if __name__ == "__main__":
    main()
