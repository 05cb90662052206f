"""What the machines of valley.py have in common: the plan, the clock and a record."""

import argparse
import gzip
import json
import os
import re
import shutil
import socket
import subprocess
import time
from collections import Counter
from collections.abc import Iterable, Mapping
from pathlib import Path
from typing import Any

import rule
import settled
from catchment_mesh import Json, cpu_seconds
from valley_plan import Plan

LEDGER_PORT, API_PORT, NOTARY_PORT = 7400, 7401, 7500
STOP_S = 30
TALLY = {"KESTREL_LOG": "info,tally=debug"}


def megabytes(file: str, name: str) -> int:
    words = Path(file).read_text().partition(f"{name}:")[2].split()
    return int(words[0]) // 1000 if words else 0


def own_ip_towards(host: str) -> str:
    with socket.socket(type=socket.SOCK_DGRAM) as route:
        route.connect((host, LEDGER_PORT))
        return route.getsockname()[0]


def fingerprint(kestrel: str, data: Path) -> Json:
    try:
        return {"fingerprint": settled.fingerprint(kestrel, data)}
    except rule.Wrong as wrong:
        return {"fingerprint": None, "failed": str(wrong)}


class Machine:
    def __init__(self, args: argparse.Namespace) -> None:
        self.args, self.plan = args, Plan.read(args.forged)
        self.number: int = args.number
        self.kestrel: str = args.kestrel
        self.forged: Path = args.forged
        self.data: Path = args.data
        self.ledgers: list[str] = args.servers[:2]
        self.ip = own_ip_towards(self.ledgers[0])
        self.processes: dict[str, subprocess.Popen] = {}
        for folder in (args.data, args.record):
            folder.mkdir(parents=True, exist_ok=True)
        self.path: Path = args.record / f"{args.verb}-{args.number}-{self.ip.replace('.', '_')}.jsonl"
        self.file = open(self.path, "a", buffering=1)

    def now(self) -> float:
        return round(time.time() - self.args.start, 3)

    def until(self, at: float) -> float:
        return max(0, at - self.now())

    def record(self, event: str, **fields: object) -> None:
        self.file.write(json.dumps({"t": self.now(), "event": event} | fields) + "\n")

    def start(self, name: str, command: Iterable[object], **options: Any) -> None:
        with open(self.data / f"{name}.log", "a") as log:
            words = [str(word) for word in command]
            self.processes[name] = subprocess.Popen(words, stdin=subprocess.PIPE, stdout=log, stderr=log, **options)

    def flags(self, name: str, key: object, listen: str) -> list[object]:
        files = ["--network", self.forged / "network.json", "--key", self.forged / "keys" / f"{key}.key"]
        return [*files, "--data", self.data / name, "--listen", listen]

    def record_usage(self) -> None:
        ticks = [int(word) for word in Path("/proc/stat").read_text().split()[1:9]]
        running = {name: process.pid for name, process in self.processes.items() if process.poll() is None}
        self.record(
            "usage",
            busy_s=(sum(ticks) - ticks[3] - ticks[4]) / os.sysconf("SC_CLK_TCK"),
            heap_mb=megabytes("/proc/meminfo", "AnonPages"),
            used_mb=megabytes("/proc/meminfo", "MemTotal") - megabytes("/proc/meminfo", "MemAvailable"),
            disk_mb=shutil.disk_usage(self.data).used // 10**6,
            cpu_s={name: round(cpu_seconds(pid), 2) for name, pid in running.items()},
            heaps_mb={name: megabytes(f"/proc/{pid}/status", "RssAnon") for name, pid in running.items()},
        )

    def stop(self, processes: Mapping[str, subprocess.Popen]) -> None:
        """Records which had died, and which SIGTERM does not stop cleanly."""
        died = [name for name, process in processes.items() if process.poll() is not None]
        for process in processes.values():
            process.terminate()
        deadline = self.now() + STOP_S
        while self.until(deadline) and any(process.poll() is None for process in processes.values()):
            time.sleep(0.2)
        for process in processes.values():
            process.kill()
        unclean = [name for name, process in processes.items() if process.wait() and name not in died]
        self.record("stopped", processes=len(processes), died=died, unclean=unclean)

    def close(self) -> None:
        """Adds the logs' complaints, counted by their wording, and compresses the record."""
        complaints: Counter[str] = Counter()
        for log in self.data.glob("*.log"):
            lines = re.findall(r"(?:WARN|ERROR|panicked).*", log.read_text(errors="replace"))
            complaints.update(re.sub(r"\w*\d\w*", "N", line)[:200] for line in lines)
        self.record("logs", complaints=complaints)
        self.file.close()
        Path(f"{self.path}.gz").write_bytes(gzip.compress(self.path.read_bytes()))
        self.path.unlink()

    def end(self) -> None:
        for process in self.processes.values():
            process.kill()
            process.wait()
