#!/usr/bin/env python3
"""One machine's share of the gateways of `settle.py same` or `settle.py valleys`.

    gateways.py KESTREL HOST:PORT SHARE FOLDER

It copies its gateways' folders from settle.py at HOST:PORT, starts them, and kills one now and then until the ledger
has anchored everything. The uplinks stay with settle.py, which counts their bytes.
"""
import functools
import http.server
import json
import multiprocessing
import os
import random
import shutil
import sys
import threading
import time
from pathlib import Path
from typing import NamedTuple

import rig
import settled

DOWN_S = 3  # how long a crashed gateway stays dead
SURVEY_S = 10


class Gateway(NamedTuple):
    """Where a wallet reaches it."""

    host: str
    port: int


class Coordinator(http.server.ThreadingHTTPServer):
    """settle.py's end: it serves the forged folder, collects reports, and answers each with the run's phase."""

    def __init__(self, address, forged):
        super().__init__(address, functools.partial(Handler, directory=forged))
        self.phase, self.plan, self.reports = "starting", None, {}
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def all(self, field):
        """Each share's last report of this, once all have had one."""
        values = [self.reports.get(share, {}).get(field) for share in range(self.plan["shares"])]
        return all(value is not None for value in values) and values

    def gateways(self) -> list[Gateway]:
        return [Gateway(host, port) for host, ports in zip(self.all("host"), self.all("ports")) for port in ports]


class Handler(http.server.SimpleHTTPRequestHandler):
    def do_POST(self):
        report = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        self.server.reports[report["share"]] = {"host": self.client_address[0]} | report
        self.send_response(200)
        self.end_headers()
        self.wfile.write(json.dumps({"phase": self.server.phase, "plan": self.server.plan}).encode())

    def log_message(self, *_):
        pass


def copy_folder(source, to):
    """Nobody writes to a closed segment, so the two folders can share those. One that is there already is kept."""
    def copy(file, to):
        may_share = Path(file).stem.isdigit() and Path(file).stat().st_dev == Path(to).parent.stat().st_dev
        return os.link(file, to) if may_share else shutil.copy(file, to)

    return to if to.exists() else shutil.copytree(source, to, copy_function=copy)


def has_final(status, blocks):
    return status and status["blocks"] - status["provisional"] >= blocks


class Share:
    def __init__(self, binary, coordinator, share, folder, forged=None, second_disk=None):
        """`forged` is settle.py's folder, if that is on this machine. It then checks the dumps itself."""
        self.forged, self.disks = forged, [second_disk or folder, folder, folder]
        self.binary, self.url, self.folder, self.nodes = binary, f"http://{coordinator}/", folder, []
        self.report = {"share": share, "crashes": 0, "heap_mb": 0, "final": []}

    def tell(self, **news):
        self.report |= news
        while True:
            try:
                with rig.HTTP.open(self.url, json.dumps(self.report).encode(), timeout=30) as answer:
                    return json.load(answer)
            except OSError:
                time.sleep(1)

    def fetch(self, path, to):
        to.parent.mkdir(parents=True, exist_ok=True)
        with rig.HTTP.open(self.url + path) as source, open(to, "wb") as file:
            shutil.copyfileobj(source, file, 1 << 20)

    def start(self, plan):
        count, firsts = len(plan["gateways"]), {}
        self.fetch("network.json", self.folder / "network.json")
        for i, (side, key, uplink) in enumerate(plan["gateways"]):
            if i * plan["shares"] // count == self.report["share"]:
                data = self.disks[i % len(self.disks)] / f"gateway-{i}"
                self.fetch(f"keys/{key}.key", self.folder / "keys" / f"{key}.key")
                if self.forged:
                    copy_folder(self.forged / side, data)
                elif firsts.setdefault(side, data) == data and not data.exists():
                    for name in plan["files"][side]:
                        self.fetch(f"{side}/{name}", data / name)
                else:
                    copy_folder(firsts[side], data)
                self.nodes.append(rig.Node(self.binary, self.folder, data, key, listen=plan["listen"]))
                self.nodes[-1].flags += ["--ledger", uplink]
        for node in self.nodes:
            node.start()
        for node in self.nodes:
            rig.wait_for(node.status, 900, "start")
        self.report["ports"] = [node.port for node in self.nodes]
        if plan["listen"] == rig.HOST:
            self.report["host"] = rig.HOST
        threading.Thread(target=self.survey, daemon=True).start()

    def survey(self) -> None:
        """Keeps count of each gateway's final blocks. A busy gateway answers slowly, so this has its own thread."""
        self.report["final"] = final = [0] * len(self.nodes)
        while True:
            for i, node in enumerate(self.nodes):
                if status := node.status():
                    final[i] = status["blocks"] - status["provisional"]
            time.sleep(SURVEY_S)

    def run(self):
        plan = rig.wait_for(lambda: self.tell()["plan"], 7200, "plan")
        self.start(plan)
        rig.wait_for(lambda: self.tell(started=True)["phase"] != "starting", 3600, "start")
        share, began, dead, behind = self.report["share"], time.monotonic(), {}, list(self.nodes)
        rng, crash_at = random.Random(plan["seed"] + share), plan["crash_every"] * (1 + share)
        while (phase := self.tell()["phase"]) != "over":
            now, alive = time.monotonic() - began, [node for node in self.nodes if node not in dead]
            if any(node.process.poll() is not None for node in alive):
                return self.tell(died=True)
            self.report["heap_mb"] = max([self.report["heap_mb"], *(round(node.heap_mb()) for node in alive)])
            if phase == "draining" and plan["crash_every"] and now >= crash_at and alive:
                victim = rng.choice(alive)
                victim.kill()
                dead[victim], crash_at = now + DOWN_S, now + plan["crash_every"] * plan["shares"]
                self.report["crashes"] += 1
            for node in [node for node, until in dead.items() if now >= until]:
                del dead[node]
                node.start()
            while phase == "drained" and behind and has_final(behind[-1].status(), plan["blocks"]):
                behind.pop()
            if not behind:
                self.report["caught_up"] = True
            if not behind and (view := rig.agreed(self.nodes)):
                self.report["digest"] = view["digest"]
            time.sleep(0.1 * plan["shares"] ** 0.5)
        for node in self.nodes:
            node.process.terminate()
        for node in self.nodes:
            node.process.wait(600)
        folders = [(self.binary, node.data) for node in self.nodes if not self.forged]
        with multiprocessing.get_context("spawn").Pool(min(os.cpu_count(), len(folders) or 1)) as pool:
            self.tell(dumps=pool.starmap(settled.fingerprint, folders, chunksize=1))

    def run_and_clean(self):
        try:
            self.run()
        finally:
            for node in self.nodes:
                node.kill()


if __name__ == "__main__":
    if len(sys.argv) != 5:
        sys.exit(__doc__)
    Share(sys.argv[1], sys.argv[2], int(sys.argv[3]), Path(sys.argv[4])).run_and_clean()
