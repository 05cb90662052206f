#!/usr/bin/env python3
"""Every file in a stall's data folder and beside her key is damaged in turn, and each folder refuses her settings."""

import shutil
from collections.abc import Callable
from pathlib import Path

from rigs.cases import case, main
from rigs.quota import start_under_quota
from rigs.sales import till
from rigs.waiting import need, poll
from rigs.world import Json, Mesh, Phone, running, settled

PIN = "2468"
STORED = {"order": "the key of an unanswered order"}


def flip(data: bytes) -> bytes:
    at = len(data) * 2 // 3
    return data[:at] + bytes([data[at] ^ 1]) + data[at + 1 :]


def cut_short(data: bytes) -> bytes:
    return data[: -max(1, len(data) // 10)]


class Stall:
    """She has served a sale, set a limit and a PIN, and then been paid more than that limit while cut off."""

    def __init__(self, mesh: Mesh, name: str) -> None:
        self.payer, self.node = payer, node = mesh[f"p {name}"]
        node.keeps_guard = payer.keeps_guard = True
        for key in ("rice", "oil"):
            till(node, key, 500)
        self.served = payer.pay(node, 500, words="Two kilos")
        node.see_final(self.served)
        settled(node, payer)
        assert node.ask("requests/rice/answer", {"id": self.served}, method="PUT")[0] == 200
        assert node.ask("requests/rice/served", {"screen": "first", "amount": 500}, method="PUT")[0] == 200
        assert node.ask("page-storage", {"entries": STORED}, method="PATCH")[0] == 200
        assert node.ask("wallet/limit", {"limit": 700}, method="PUT")[0] == 200
        assert node.ask("wallet/pin", {"pin": PIN}, method="PUT")[0] == 200
        for other in mesh["G L"]:
            other.stop()
        self.large = payer.pay(node, 4000)
        assert node.advice(self.large, 120)["advice"] == "risky"
        node.stop()
        payer.stop()
        self.key = Path(node.flags[node.flags.index("--key") + 1])
        self.folders = [node.data, payer.data, self.key.parent]
        for folder in self.folders:
            shutil.copytree(folder, f"{folder}.sound")

    def files(self) -> list[Path]:
        """Those that hold anything."""
        tops = [self.node.data, *self.key.parent.glob(f"{self.key.name}*")]
        paths = [path for top in tops for path in (top, *top.rglob("*"))]
        return sorted(path for path in paths if path.is_file() and path.stat().st_size)

    def put_back(self) -> None:
        self.node.kill()
        self.payer.kill()
        for folder in self.folders:
            shutil.rmtree(folder)
            shutil.copytree(f"{folder}.sound", folder)

    def start(self) -> bool:
        """Says whether her node runs. It gets 15 s to become ready, since some damage rightly makes it wait."""
        self.log = Path(f"{self.node.data}.log")
        self.log.unlink()
        self.node.start()
        self.payer.start()
        need(lambda: self.node.status() or self.node.process.poll(), "start or refusal")
        if self.node.process.poll():
            return False
        poll(lambda: (self.node.status() or {}).get("may_sign"), seconds=15)
        return True

    def answers(self) -> Json:
        node = self.node
        till(node, "oil", 500)
        serving = node.ask(f"history/{self.served}/served", {"screen": "second"}, method="PUT")[1]
        order = node.ask("payments", {"to": self.payer.address, "amount": 1}, "unlocked")[0]
        return {
            "limit": node.call("wallet")["limit"],
            "page": node.call("page-storage")["entries"],
            "note": (node.entry(self.served).get("note") or {}).get("words"),
            "rice": till(node, "rice", 500).get("paid"),
            "accepts": node.advice(self.large, 3).get("advice") == "accept",
            "counts twice": node.ask("requests/oil/answer", {"id": self.served}, method="PUT")[0] == 200,
            "serves twice": serving.get("advice") == "accept" and not serving["earlier"],
            "pays unlocked": order in (201, 202),
        }


def sweep(binary: Path, trigger: bool, name: str, damage: Callable[[bytes], bytes]) -> tuple[bool, str]:
    """An answer may differ from the twin's only by being zero, empty or missing, and the node must then say why."""
    with running(binary, f"p-G {name}-G p-{name}") as mesh:
        stall = Stall(mesh, name)
        files, faults = stall.files(), []
        assert stall.start()
        twin = stall.answers()
        assert list(twin.values()) == [700, STORED, "Two kilos", 500, False, False, False, False], twin
        for file in files if trigger else files[:1]:
            stall.put_back()
            if trigger:
                file.write_bytes(damage(file.read_bytes()))
            if not stall.start():
                if file != stall.key or "key" not in stall.log.read_text():
                    faults.append(f"{file.name} stops the start")
                continue
            changed = {what: answer for what, answer in stall.answers().items() if answer != twin[what]}
            says_why = any(word in stall.log.read_text() for word in ("damaged", "corrupt", "torn"))
            says_why = says_why or stall.node.status()["dropped_bytes"] > 0
            if any(changed.values()) or changed and not says_why:
                faults.append(f"{file.name} gives {changed}")
        return not faults, mesh.short(f"of {len(files)} files, these matter: {faults}")


@case
def flipped_bit_makes_a_light_stall_bolder(binary: Path, trigger: bool) -> tuple[bool, str]:
    return sweep(binary, trigger, "s", flip)


@case
def flipped_bit_makes_a_full_stall_bolder(binary: Path, trigger: bool) -> tuple[bool, str]:
    return sweep(binary, trigger, "fs", flip)


@case
def flipped_bit_makes_a_gateway_bolder(binary: Path, trigger: bool) -> tuple[bool, str]:
    return sweep(binary, trigger, "Gs", flip)


@case
def flipped_bit_makes_the_agencys_node_bolder(binary: Path, trigger: bool) -> tuple[bool, str]:
    return sweep(binary, trigger, "A", flip)


@case
def short_file_makes_a_light_stall_bolder(binary: Path, trigger: bool) -> tuple[bool, str]:
    return sweep(binary, trigger, "s", cut_short)


@case
def short_file_makes_a_full_stall_bolder(binary: Path, trigger: bool) -> tuple[bool, str]:
    return sweep(binary, trigger, "fs", cut_short)


def settings(stall: Phone) -> list[object]:
    return [
        stall.call("wallet")["limit"] == 700,
        stall.call("page-storage")["entries"] == STORED,
        stall.ask("wallet/unlock", {"pin": "0000"})[0] == 403,
    ]


@case
def refused_setting_is_acknowledged(binary: Path, trigger: bool) -> tuple[bool, str]:
    """With the trigger each folder is full in turn. A setting outlasts a restart if and only if it got 200."""
    seen: list[tuple[int | None, object]] = []
    for is_beside_key in (False, True):
        with running(binary, "s-G", off="s") as mesh:
            stall = mesh.nodes["s"]
            full = start_under_quota(mesh, stall)
            if is_beside_key:
                full = Path(f"{stall.keys}.full")
            if trigger:
                full.touch()
            statuses = [
                stall.ask("wallet/limit", {"limit": 700}, method="PUT")[0],
                stall.ask("page-storage", {"entries": STORED}, method="PATCH")[0],
                stall.ask("wallet/pin", {"pin": PIN}, method="PUT")[0],
            ]
            stall.kill()
            full.unlink(missing_ok=True)
            stall.start()
            stall.ready()
            seen += zip(statuses, settings(stall), strict=True)
    return set(seen) <= {(200, True), (507, False)}, f"the statuses, and whether each setting is kept: {seen}"


if __name__ == "__main__":
    main()
