"""A small mesh of real processes whose links can be switched and whose clocks can be moved."""

import contextlib
import itertools
import json
import os
import shutil
import struct
import subprocess
import sys
import tempfile
import time
import urllib.error
import urllib.request
from collections.abc import Container, Iterator, Mapping
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any, Literal

import rig
from printed_codes import printed_code
from rigs.waiting import need, poll

Json = dict[str, Any]
# The HTTP status, or None if the node gave no answer, and the body.
Answer = tuple[int | None, Json]

# The settled cents with which an account starts.
GRANT = 100_000
CLOCK_SOURCE = Path(__file__).resolve().parents[2] / "crates/sim/src/mesh/clock.c"
SERIALS = itertools.count()


def build_clock(folder: Path) -> Path:
    """Compiles the library that moves a process's clocks."""
    library = folder / "clock.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-O1", CLOCK_SOURCE, "-o", library], check=True)
    return library


class Phone(rig.Node):
    """A wallet, a gateway or the ledger, with a clock of its own."""

    def __init__(self, mesh: "Mesh", name: str, data: Path, key: int | str, role: str = "node") -> None:
        launcher = mesh.folder / f"run-{name}"
        super().__init__(launcher, mesh.folder, data, key, role)
        self.name = name
        self.keys = mesh.folder / "keys"
        self.address: str = mesh.addresses.get(key, "")
        # How far its calendar is wrong, from the next `Mesh.pass_hours` on.
        self.calendar_s = 0
        self.clock = mesh.folder / f"clock-{name}"
        self.clock.write_bytes(bytes(16))
        variables = f'CLOCK_FILE="{self.clock}" LD_PRELOAD="{mesh.clock_library}"'
        launcher.write_text(f'#!/bin/sh\n{variables} exec "{mesh.binary}" "$@"\n')
        launcher.chmod(0o755)

    def ask(self, path: str, body: Json | None = None, key: str | None = None, method: str | None = None) -> Answer:
        try:
            token = (self.data / "api-token").read_text().strip()
            headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
            if key:
                headers["Idempotency-Key"] = key
            url = f"http://{rig.HOST}:{self.api_port}/v1/{path}"
            data = None if body is None else json.dumps(body).encode()
            with rig.HTTP.open(urllib.request.Request(url, data, headers, method=method), timeout=30) as answer:
                return answer.status, json.loads(answer.read() or "{}")
        except urllib.error.HTTPError as error:
            return error.code, json.load(error)
        except (OSError, ValueError):
            return None, {}

    def order(
        self,
        payee: "Phone | str",
        amount: int,
        key: str | None = None,
        seconds: float = 150,
        until: Container[int | None] = (201, 409, 422),
        **more: Any,
    ) -> Answer:
        """Repeats one order until its status is among `until`. `more` adds fields to its body."""
        key = key or f"k{next(SERIALS)}"
        body = {"to": payee if isinstance(payee, str) else payee.address, "amount": amount, **more}

        def try_once() -> Answer:
            answer = self.ask("payments", body, key)
            if answer[1].get("code") != "unchecked-payee":
                return answer
            self.ask("request/read", {"text": printed_code(self.keys, str(body["to"]))})
            return self.ask("payments", body, key)

        return poll(try_once, lambda answer: answer[0] in until, seconds)

    def pay(self, payee: "Phone | str", amount: int, key: str | None = None, **more: Any) -> str:
        """Returns the payment's id once it is saved."""
        status, answer = self.order(payee, amount, key, **more)
        assert status == 201, f"{self.name} could not pay: {status} {answer}"
        return answer["id"]

    def payment(self, payment: str) -> Json:
        return self.call(f"payments/{payment}") or {}

    def entry(self, payment: str) -> Json:
        return self.call(f"history/{payment}") or {}

    def advice(self, payment: str, seconds: float = 75) -> Json:
        """The first history entry that does not say to wait."""
        return poll(lambda: self.entry(payment), lambda entry: entry.get("advice") not in (None, "wait"), seconds)

    def see_final(self, payment: str, seconds: float = 180) -> Json:
        view = poll(lambda: self.payment(payment), lambda view: view.get("final"), seconds)
        assert view.get("final"), f"no final payment at {self.name} in {seconds} s"
        return view

    def money(self) -> Json:
        return (self.call("wallet") or {}).get("money") or {}

    def ready(self, seconds: float = 180) -> None:
        def is_ready() -> bool:
            status = self.status()
            return bool(status and (status["may_sign"] or status["settlement"] == "signing"))

        need(is_ready, f"readiness of {self.name}", seconds)

    def restart(self, disk: Literal["empty", "old"] | None = None) -> None:
        """Kills it, and starts it on the same disk, an empty one, or the old one that `back_up` kept."""
        self.kill()
        if disk:
            shutil.rmtree(self.data)
        if disk == "old":
            shutil.copytree(f"{self.data}.old", self.data)
        self.start()
        need(self.status, "start")

    def back_up(self) -> None:
        self.stop()
        shutil.rmtree(f"{self.data}.old", ignore_errors=True)
        shutil.copytree(self.data, f"{self.data}.old")
        self.start()


class Mesh:
    """Devices and links, from a text such as "a-G a-b".

    A name's first letter gives its kind: G is a certified gateway, A the agency's gateway, F a certified full phone,
    f an uncertified one, and any other a light wallet. Gateways have a link to L, the ledger. `x'` has the key of `x`.
    `grants` replaces GRANT for the accounts that it names, and `shape` goes to every `rig.Link`.
    """

    def __init__(
        self, binary: Path, folder: Path, links: str, grants: Mapping[str, int] | None = None, **shape: float
    ) -> None:
        pairs = [link.split("-") for link in links.split()]
        names = list(dict.fromkeys(itertools.chain(*pairs)))
        owners = dict.fromkeys(name.rstrip("'") for name in names)
        keys = {owner: 0 if owner == "A" else key for key, owner in enumerate(owners, 1)}

        self.binary, self.folder, self.hours = binary, folder / "mesh", 0.0
        self.clock_library = build_clock(folder)
        self.addresses = self._forge(folder / "trace.csv", keys, grants or {})
        self.nodes: dict[str, Phone] = {"L": Phone(self, "L", self.folder / "ledger", "ledger", "ledger")}
        for name in names:
            node = self.nodes[name] = Phone(self, name, self.folder / f"node-{name}", keys[name.rstrip("'")])
            if name[0] in "GFfA":
                shutil.copytree(self.folder / "all", node.data)
            else:
                node.flags.append("--light")

        self.links: dict[tuple[str, ...], rig.Link] = {}
        uplinks = [[name, "L"] for name in keys if name[0] in "GA"]
        for dialler, listener in pairs + uplinks:
            link = rig.Link(self.nodes[listener], **{"rate": 200_000, "delay_s": 0.01, **shape})
            link.up = True
            self.links[dialler, listener] = self.links[listener, dialler] = link
            self.nodes[dialler].flags += ["--ledger" if listener == "L" else "--peer", link.address]

    def _forge(self, trace: Path, keys: Mapping[str, int], grants: Mapping[str, int]) -> dict[int | str, str]:
        rows = [f"{int(time.time())},all,0,{key},{grants.get(name, GRANT)},1\n" for name, key in keys.items() if key]
        trace.write_text("time,side,payer,payee,amount,received\n" + "".join(rows))
        certified = [key for name, key in keys.items() if name[0] in "GFA"]
        return rig.forge(self.binary, trace, self.folder, {0, *keys.values()}, ["--settled-all"], certified)

    def __getitem__(self, names: str) -> list[Phone]:
        return [self.nodes[name] for name in names.split()]

    def cut(self, links: str, up: bool = False) -> None:
        for link in links.split():
            self.links[tuple(link.split("-"))].up = up

    def heal(self, links: str | None = None) -> None:
        """Brings these links up, or all of them."""
        self.cut(links or " ".join(map("-".join, self.links)), up=True)

    def pass_hours(self, hours: float) -> None:
        self.hours += hours
        for node in self.nodes.values():
            with open(node.clock, "r+b") as file:
                file.write(struct.pack("qq", int(self.hours * 3600), node.calendar_s))
        time.sleep(3)

    def run(self, *words: object) -> subprocess.CompletedProcess[str]:
        """Runs a `kestrel` command in the mesh's folder."""
        command = [str(word) for word in (self.binary, *words)]
        return subprocess.run(command, cwd=self.folder, capture_output=True, text=True, timeout=300)

    def short(self, text: str) -> str:
        """Puts names in place of addresses."""
        for name, node in self.nodes.items():
            if node.address:
                text = text.replace(node.address, name)
        return text


@contextlib.contextmanager
def running(
    binary: Path | str, links: str, off: str = "", has_notaries: bool = True, kind: type[Mesh] = Mesh, **more: Any
) -> Iterator[Mesh]:
    """A mesh whose devices are ready, except those named in `off`. With KEEP=1 its folder is not deleted.

    Only an earlier release runs without notaries.
    """
    rig.HOST = rig.own_host()
    with contextlib.ExitStack() as cleanup:
        folder = Path(tempfile.mkdtemp(prefix="kestrel-world."))
        if os.environ.get("KEEP"):
            print("keeping", folder, file=sys.stderr)
        else:
            cleanup.callback(shutil.rmtree, folder)
        mesh = kind(Path(binary).resolve(), folder, links, **more)
        mesh.nodes["L"].has_notaries = has_notaries
        try:
            nodes = [node for name, node in mesh.nodes.items() if name not in off.split()]
            for node in nodes:
                node.start()
            for node in nodes:
                node.ready()
            yield mesh
        finally:
            for node in mesh.nodes.values():
                node.kill()


def told(entry: Json) -> str:
    """A history entry's advice, with its grounds."""
    return "{advice} ({check}, {origin}, {verdict})".format(**entry) if entry else "nothing"


def has(node: Phone, balance: int) -> None:
    """Waits for a wallet to show this balance."""
    need(lambda: node.money().get("balance") == balance, f"balance of {balance} at {node.name}")


def is_settled(node: Phone) -> bool:
    money = node.money()
    if not money or money["balance"] != money["final"] or money["unclaimed"]:
        return False
    return not node.status()["provisional"]


def settled(*nodes: Phone) -> None:
    """Waits until these wallets have claimed everything, and all of it is final."""
    for node in nodes:
        need(partial(is_settled, node), f"settlement at {node.name}", 300)


def pay_often(payer: Phone, payee: Phone, times: int) -> list[str]:
    """Makes so many payments of a cent."""
    with ThreadPoolExecutor(12) as pool:
        return list(pool.map(lambda _: payer.pay(payee, 1), range(times)))


def is_cheat(mesh: Mesh, node: Phone, seconds: float = 30) -> bool:
    """Whether the ledger calls an account a cheat within this time."""
    return bool(poll(lambda: (mesh.nodes["L"].call(f"accounts/{node.address}") or {}).get("cheat"), bool, seconds))
