#!/usr/bin/env python3
"""emulate.py KESTREL CLASSES PROGRAM...: the app's own logic, on a desktop JVM, runs an ARM build under qemu.

The phone makes a key, is enrolled, finds a native gateway, is paid, pays, is killed and pays again.
"""

import os
import pathlib
import shlex
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from typing import Any

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent / "bench"))
import rig
import rule

PATIENCE_S = 180


def until(what: str, ask: Callable[[], Any]) -> Any:
    began = time.monotonic()
    answer = rig.wait_for(ask, PATIENCE_S, what)
    print(f"{what}: {time.monotonic() - began:.1f} s", flush=True)
    return answer


def start_town(binary: str, folder: pathlib.Path, nodes: list[rig.Node]) -> None:
    """Adds a ledger, a gateway that has money, and the agency's kiosk."""
    (folder / "trace.csv").write_text("time,side,payer,payee,amount,received\n0,all,0,1,5000,1\n")
    forged = folder / "forged"
    rig.forge(binary, folder / "trace.csv", forged, [0, 1], ["--settled-all"], [1])
    shutil.copytree(forged / "all", folder / "kiosk")
    ledger = rig.Node(binary, forged, forged / "ledger", "ledger", "ledger")
    gateway, kiosk = rig.Node(binary, forged, forged / "all", 1), rig.Node(binary, forged, folder / "kiosk", 0)
    gateway.flags += ["--ledger", f"{rig.HOST}:{ledger.port}"]
    kiosk.flags += ["--peer", f"{rig.HOST}:{gateway.port}"]
    nodes += [ledger, gateway, kiosk]
    for node in nodes:
        node.start()


def enrol(phone: rig.Client, kiosk: rig.Node) -> str:
    phrase = until("first-run page", lambda: phone.call("join/key", {"new": True}))
    key = phone.call("join/confirm", {"words": [phrase["words"][at - 1] for at in phrase["asked"]]})["key"]
    until("kiosk", lambda: (kiosk.status() or {}).get("may_sign"))
    voucher = subprocess.check_output([kiosk.binary, "enrol", "--data", kiosk.data, key["text"]], text=True)
    rule.require(phone.call("join/accept", {"text": voucher.strip()}), "the voucher was refused")
    return str(key["address"])


def pay(payer: rig.Client, payee: rig.Client, cents: int) -> str:
    order = {"to": payee.call("status")["address"], "amount": cents}
    send = until(f"payment of {cents}", lambda: payer.call("payments", order, str(cents)))["id"]
    for node in payer, payee:
        payment = until("final", lambda node=node: node.call(f"payments/{send}/wait?until=final&seconds=5"))  # type: ignore[misc]
        rule.require((payment["verdict"], payment["moved"]) == ("applied", cents), f"it ended as {payment}")
    return str(send)


def check_page(phone: rig.Client) -> None:
    rule.require(phone.call("qr", {"text": phone.call("wallet/code")["frames"][0]})["size"] > 21, "no code was drawn")
    with rig.HTTP.open(f"http://{rig.HOST}:{phone.api_port}/") as page:
        rule.require(b"wallet" in page.read(), "the wallet's page is not served")


def trade(app: subprocess.Popen[str], phone: rig.Client, gateway: rig.Node, kiosk: rig.Node) -> None:
    assert app.stdin and app.stdout
    address = enrol(phone, kiosk)
    name, _, network = app.stdout.readline().split()
    rule.require(network == gateway.call("nearby")["network"], "it announces another network")
    # A phone dials only names above its own.
    print(f"z{name} {gateway.port} {network}", file=app.stdin, flush=True)
    until("link", lambda: (phone.call("status") or {}).get("peers"))
    pay(gateway, phone, 900)
    first = pay(phone, gateway, 250)

    token = (phone.data / "api-token").read_text()
    os.kill(int((phone.data.parent / "pid").read_text()), signal.SIGKILL)
    until("restart", lambda: (phone.data / "api-token").read_text() != token and phone.call("status"))
    rule.require(pay(phone, gateway, 250) == first, "a repeated order paid twice")
    pay(phone, gateway, 100)
    for node in phone, gateway:
        until("balance", lambda node=node: (node.call(f"accounts/{address}") or {}).get("final_balance") == 550)  # type: ignore[misc]
    check_page(phone)


def main() -> None:
    binary, classes, *program = sys.argv[1:]
    nodes: list[rig.Node] = []
    with tempfile.TemporaryDirectory() as name:
        folder = pathlib.Path(name)
        home, wrapper = folder / "phone", folder / "libkestrel.so"
        home.mkdir()
        wrapper.write_text(f'#!/bin/sh\necho $$ > pid\nexec {shlex.join(program)} "$@"\n')
        wrapper.chmod(0o755)
        phone = rig.Client(home / "data", rig.free_port())
        ports = [f"{rig.HOST}:{port}" for port in (rig.free_port(), phone.api_port)]
        command = [
            "java",
            "-cp",
            classes,
            "org.kestrel.core.Desktop",
            wrapper,
            home,
            folder / "forged/network.json",
            *ports,
        ]
        try:
            start_town(binary, folder, nodes)
            with subprocess.Popen(
                list(map(str, command)), stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
            ) as app:
                trade(app, phone, nodes[1], nodes[2])
        except BaseException:
            print((home / "log").read_text() if (home / "log").exists() else "no log", file=sys.stderr)
            raise
        finally:
            for node in nodes:
                node.kill()
    print("1 passed, 0 failed")


if __name__ == "__main__":
    main()
