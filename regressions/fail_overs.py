#!/usr/bin/env python3
"""Fail-overs under Patroni. They need etcd and root, so cases.txt does not list them."""

import contextlib
import os
import shutil
import signal
import socket
import subprocess
import threading
import time
from pathlib import Path

import rig
from rigs.cases import case, main
from rigs.programme import NET, Programme
from rigs.waiting import need, poll

SERVERS = Path(rig.__file__).resolve().parents[1] / "deploy/postgres/local"


def servers(*words: object) -> str:
    return subprocess.run([SERVERS, *map(str, words)], capture_output=True, text=True).stdout.strip()


class OnPatroni(Programme):
    url = ""

    def start(
        self, name: str, *flags: str, uplink: bool = False, near: str | None = None, answers: str = "status"
    ) -> None:
        if name == "ledger":
            shutil.rmtree(self.dir / "ledger")
            self.ok("create-ledger", *NET, "--database", self.url)
            flags += ("--database", self.url)
        super().start(name, *flags, uplink=uplink, near=near, answers=answers)


@case
def primary_that_is_lost_after_a_fail_over_has_no_successor(binary: Path, trigger: bool) -> tuple[bool, str]:
    """By the recipe of deploy/postgres. The primary reboots, and a standby takes over. That one is lost for good as
    soon as it has made a payment final, or in the control ten seconds later. The other two servers are sound."""
    folder = servers("start")
    assert folder, "the servers did not start"
    try:
        office = OnPatroni(binary)
        office.url = Path(folder, "url").read_text().strip()

        def is_final(payment: str, seconds: float) -> bool:
            return bool(poll(lambda: office.get("agency", f"payments/{payment}").get("final"), bool, seconds))

        with office:
            assert is_final(office.pay("agency", "kiosk", 1), 60)
            first = servers("primary", folder)
            servers("kill", folder, first)
            payment = office.pay("agency", "kiosk", 2)
            servers("revive", folder, first)
            assert is_final(payment, 60), "no first fail-over"
            second = servers("primary", folder)
            time.sleep(0 if trigger else 10)
            servers("kill", folder, second)
            settles = is_final(office.pay("agency", "kiosk", 3), 90)
            state = office.get("ledger", "status").get("settlement")
            return settles, f"a payment is final within 90 s: {settles}. The ledger is {state}"
    finally:
        servers("stop", folder)


def far_away(host: str) -> str:
    """An address at which this server's PostgreSQL is 20 ms away."""
    listener = socket.create_server((rig.HOST, 0))

    def carry(source: socket.socket, target: socket.socket) -> None:
        with contextlib.suppress(OSError):
            while part := source.recv(1 << 20):
                time.sleep(0.01)
                target.sendall(part)
        with contextlib.suppress(OSError):
            target.shutdown(socket.SHUT_RDWR)

    def serve() -> None:
        while True:
            near, _ = listener.accept()
            with contextlib.suppress(OSError):
                far = socket.create_connection((host, 5432))
                for ends in ((near, far), (far, near)):
                    threading.Thread(target=carry, args=ends, daemon=True).start()

    threading.Thread(target=serve, daemon=True).start()
    return f"{rig.HOST}:{listener.getsockname()[1]}"


@case
def ledger_keeps_choosing_a_deposed_primary_that_is_near(binary: Path, trigger: bool) -> tuple[bool, str]:
    """By the recipe of deploy/postgres. The primary's Patroni hangs, its PostgreSQL runs on, and a standby takes
    over. The two standbys are 20 ms from the ledger, or in the control the first primary is."""
    folder = servers("start")
    assert folder, "the servers did not start"
    try:
        office, first = OnPatroni(binary), servers("primary", folder)
        user, hosts = Path(folder, "url").read_text().strip().removesuffix("/kestrel").split("@")
        hosts = ",".join(
            far_away(it) if it.endswith(f".{first}") != trigger else f"{it}:5432" for it in hosts.split(",")
        )
        office.url = f"{user}@{hosts}/kestrel"

        def is_final(payment: str, seconds: float) -> bool:
            return bool(poll(lambda: office.get("agency", f"payments/{payment}").get("final"), bool, seconds))

        def has_successor() -> bool:
            return any("promoted self to leader" in log.read_text() for log in Path(folder).glob("*/patroni.log"))

        with office:
            assert is_final(office.pay("agency", "kiosk", 1), 60) and not has_successor()
            os.kill(int(Path(folder, first, "pids").read_text().split()[-1]), signal.SIGSTOP)
            need(has_successor, "fail-over", 60)
            time.sleep(3)
            began = time.monotonic()
            settles = is_final(office.pay("agency", "kiosk", 2), 100)
            state = office.get("ledger", "status").get("settlement")
            return (
                settles,
                f"{time.monotonic() - began:.0f} s later a payment is final: {settles}. The ledger is {state}",
            )
    finally:
        servers("stop", folder)


if __name__ == "__main__":
    main()
