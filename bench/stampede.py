#!/usr/bin/env python3
"""Whether a ledger at the peak recovers when all its gateways reconcile with it at once. There are no phones.

    stampede.py KESTREL FOLDER FAULT [--seconds N] [--accounts N] [--gateways N] [--ledger-share F]

cut      every uplink is down for so many seconds
half     every second uplink is
restart  as `cut`, and 40 s later the ledger and all gateways are killed and started
crash    the ledger is killed, and started after so many seconds
pause    the ledger's process is suspended for so many seconds

Each gateway replays its share of the payments throughout. The ledger has recovered once no gateway has been more than
20 s behind for half a minute. Payments then end, and all nodes must hold the same blocks as final. Prints a line of
JSON every 10 s and one at the end; exits 1 if recovery takes over 300 s.

FOLDER keeps the forged network for the next run. At 400,000 accounts that takes 23 GB of disk and 10 GB of memory.
"""

import argparse
import csv
import json
import random
import shutil
import signal
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import rig
import rule
from catchment_mesh import IN_VILLAGE, VILLAGE
from economy import GRANT
from settle import PEAK, RESIDENTS, await_signing, carried
from valley_plan import pair

UPLINK: dict[str, Any] = {"rate": 10_000, "delay_s": 0.7, "loss": 0.02}
WARM_UP_S, RECOVER_WITHIN_S, STEADY_S, SURVEY_S, TRADE_S = 30, 300, 30, 10, 800
MOST_LAG_S, RESTART_AFTER_S = 20, 40


def forge(args: argparse.Namespace, forged: Path) -> None:
    """Accounts 1 to `gateways` are the gateways' own. Each side is the trade of one catchment."""
    rng, trace = random.Random(args.seed), args.folder / "trace.csv"
    residents = range(args.gateways + 1, args.accounts + 1)
    with open(trace, "w", newline="") as file:
        out = csv.writer(file, lineterminator="\n")
        out.writerow(("time", "side", "payer", "payee", "amount", "received"))
        out.writerows((who // 5000, "all", 0, who, GRANT, 1) for who in range(1, args.accounts + 1))
        for gateway in range(args.gateways):
            accounts = residents[gateway :: args.gateways]
            villages = [accounts[n : n + VILLAGE] for n in range(0, len(accounts) - VILLAGE + 1, VILLAGE)]
            for n in range(rate_of(args, gateway) * TRADE_S):
                home = rng.choice(villages)
                payer, payee = pair(rng, home, home if rng.random() < IN_VILLAGE else rng.choice(villages))
                second = 1000 + n // rate_of(args, gateway)
                out.writerow((second, f"side-{gateway}", payer, payee, rng.randrange(100, 2000), 1))
    keys = range(1, args.gateways + 1)
    shutil.rmtree(args.folder / "forging", ignore_errors=True)
    rig.forge(args.kestrel, trace, args.folder / "forging", keys, ["--settled-all", "--exact-minutes"], certified=keys)
    for gateway in range(args.gateways):
        keep_tail(args.folder / "forging", gateway)
    (args.folder / "forging").rename(forged)


def keep_tail(forged: Path, gateway: int) -> None:
    """Each side's log begins with the shared one, which need not be kept sixty times."""
    with open(forged / f"side-{gateway}/blocks.log", "rb") as log:
        log.seek((forged / "all/blocks.log").stat().st_size)
        (forged / f"side-{gateway}.tail").write_bytes(log.read())
    shutil.rmtree(forged / f"side-{gateway}")


def rate_of(args: argparse.Namespace, gateway: int) -> int:
    """A replay takes whole rates, so the remainder is dealt out."""
    return len(range(gateway, PEAK, args.gateways))


def spread(values: list[int]) -> list[int]:
    """The least, the median and the most."""
    return [min(values), sorted(values)[len(values) // 2], max(values)] if values else []


class Star:
    """A ledger, and gateways that are linked to nothing else."""

    def __init__(self, args: argparse.Namespace, forged: Path, folder: Path) -> None:
        self.args, self.forged, self.folder = args, forged, folder
        self.began, self.trade_began, self.heap_mb = time.monotonic(), 0.0, 0.0
        # Notaries and guards keep their files beside these, and each run needs its own.
        shutil.copy(forged / "network.json", folder)
        shutil.copytree(forged / "keys", folder / "keys")
        data = shutil.copytree(
            forged / "all", shutil.copytree(forged / "ledger", folder / "ledger"), dirs_exist_ok=True
        )
        self.ledger = rig.Node(args.kestrel, folder, data, "ledger", "ledger")
        self.links = [rig.Link(self.ledger, **UPLINK, seed=args.seed + n) for n in range(args.gateways)]
        self.gateways: list[rig.Node] = []
        for n, link in enumerate(self.links):
            data = shutil.copytree(forged / "all", folder / f"gateway-{n}")
            self.gateways.append(rig.Node(args.kestrel, folder, data, n + 1, "replay"))
            self.gateways[-1].flags += [folder / f"side-{n}", "--ledger", link.address]

    def start_gateway(self, n: int) -> None:
        """It has read its side once it answers."""
        side = shutil.copytree(self.forged / "all", self.folder / f"side-{n}")
        with open(side / "blocks.log", "ab") as log:
            log.write((self.forged / f"side-{n}.tail").read_bytes())
        self.gateways[n].start(stdin=subprocess.PIPE)
        rig.wait_for(self.gateways[n].status, 900, "start")
        shutil.rmtree(side)

    def start_nodes(self) -> None:
        self.ledger.start()
        with ThreadPoolExecutor(12) as pool:
            list(pool.map(self.start_gateway, range(len(self.gateways))))

    def restart_in_backlog(self) -> None:
        """A replay begins again at its first payment, so each is hurried to where it would be by now."""
        self.set_links(up=True)
        time.sleep(RESTART_AFTER_S)
        self.survey()
        self.set_links(up=False)
        for node in (self.ledger, *self.gateways):
            node.kill()
        traded_s = round(time.monotonic() - self.trade_began)
        self.start_nodes()
        self.set_trade(speed=traded_s // 5)
        time.sleep(5)
        self.set_trade(speed=1)
        self.set_links(up=True)

    def start(self) -> None:
        self.start_nodes()
        await_signing(self.ledger)
        self.set_links(up=True)
        rig.wait_for(lambda: all((it.status() or {}).get("may_sign") for it in self.gateways), 300, "uplinks")

    def set_links(self, up: bool, every: int = 1) -> None:
        for link in self.links[::every]:
            link.up = up

    def set_trade(self, speed: int) -> None:
        for n, gateway in enumerate(self.gateways):
            gateway.process.stdin.write(f"{rate_of(self.args, n) * speed}\n".encode())
            gateway.process.stdin.flush()

    def throttle(self, stop: threading.Event) -> None:
        """Stands in for a slower machine: the ledger runs for only its share of each 50 ms."""
        while self.args.ledger_share < 1 and not stop.wait(0.05 * self.args.ledger_share):
            self.ledger.process.send_signal(signal.SIGSTOP)
            time.sleep(0.05 * (1 - self.args.ledger_share))
            self.ledger.process.send_signal(signal.SIGCONT)

    def inject_fault(self) -> None:
        begin, end = {
            "cut": (lambda: self.set_links(up=False), lambda: self.set_links(up=True)),
            "half": (lambda: self.set_links(up=False, every=2), lambda: self.set_links(up=True)),
            "restart": (lambda: self.set_links(up=False), self.restart_in_backlog),
            "crash": (self.ledger.kill, self.ledger.start),
            "pause": (
                lambda: self.ledger.process.send_signal(signal.SIGSTOP),
                lambda: self.ledger.process.send_signal(signal.SIGCONT),
            ),
        }[self.args.fault]
        begin()
        time.sleep(self.args.seconds)
        end()

    def survey(self) -> bool:
        """Prints how far behind the gateways are. Returns whether all are level."""
        nodes = [self.ledger, *self.gateways]
        rule.require(all(node.process.poll() is None for node in nodes), "a node died")
        with ThreadPoolExecutor(len(nodes)) as pool:
            ledger, *gateways = pool.map(rig.Node.status, nodes)
        self.heap_mb = max(self.heap_mb, self.ledger.heap_mb())
        answers = [(n, status) for n, status in enumerate(gateways) if status]
        unsettled_s = [status["provisional"] // (2 * rate_of(self.args, n)) for n, status in answers]
        lags = [ledger["checkpoint"] - status["checkpoint"] for _, status in answers if ledger]
        level = sum(max(both) <= MOST_LAG_S for both in zip(unsettled_s, lags, strict=False))
        figures = {
            "s": round(time.monotonic() - self.began),
            "level": level,
            "unsettled_s": spread(unsettled_s),
            "checkpoints_behind": spread(lags),
            "checkpoint": ledger and ledger["checkpoint"],
            "ledger_cpu_s": round(self.ledger.cpu_s(), 1),
            "ledger_heap_mb": round(self.ledger.heap_mb()),
            "up_mb": round(carried(self.links, "far") / 1e6, 1),
            "down_mb": round(carried(self.links, "near") / 1e6, 1),
        }
        print(json.dumps(figures), flush=True)
        return level == len(self.gateways)

    def await_level(self, within_s: float, steady_s: float) -> float:
        """How long it took until all gateways were level, and then stayed so."""
        self.began, level_at = time.monotonic(), None
        while level_at is None or time.monotonic() - self.began < level_at + steady_s:
            time.sleep(SURVEY_S - (time.monotonic() - self.began) % SURVEY_S)
            is_level, now = self.survey(), time.monotonic() - self.began
            level_at = (level_at or now) if is_level else None
            rule.require((level_at or now) <= within_s, f"no recovery in {within_s} s")
        return level_at

    def measure(self) -> dict[str, float]:
        self.start()
        self.set_trade(speed=1)
        self.trade_began = time.monotonic()
        self.await_level(RECOVER_WITHIN_S, WARM_UP_S - SURVEY_S)
        heap_before_mb = self.heap_mb
        self.inject_fault()
        stop = threading.Event()
        threading.Thread(target=self.throttle, args=[stop], daemon=True).start()
        recovered_s = self.await_level(RECOVER_WITHIN_S, STEADY_S)
        stop.set()
        self.set_trade(speed=0)
        nodes = [self.ledger, *self.gateways]
        rig.wait_for(lambda: (rig.agreed(nodes) or {}).get("provisional") == 0, 120, "agreement")
        return {
            "recovered_s": round(recovered_s),
            "heap_before_mb": round(heap_before_mb),
            "heap_mb": round(self.heap_mb),
        }


def main() -> None:
    cli = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    cli.add_argument("kestrel")
    cli.add_argument("folder", type=Path)
    cli.add_argument("fault", choices=("cut", "half", "restart", "crash", "pause"))
    cli.add_argument("--seconds", type=float, default=15, help="how long the fault lasts")
    cli.add_argument("--accounts", type=int, default=RESIDENTS)
    cli.add_argument("--gateways", type=int, default=60)
    cli.add_argument(
        "--ledger-share", type=float, default=1, help="of the time in which the ledger runs, after the fault"
    )
    cli.add_argument("--seed", type=int, default=1)
    args = cli.parse_args()
    forged, folder = args.folder / "forged", args.folder / "run"
    shutil.rmtree(folder, ignore_errors=True)
    folder.mkdir(parents=True)
    if not forged.exists():
        forge(args, forged)
    star = Star(args, forged, folder)
    try:
        print(json.dumps(star.measure()))
    except rule.Wrong as wrong:
        sys.exit(f"wrong: {wrong}")
    finally:
        for node in (star.ledger, *star.gateways):
            node.kill()


if __name__ == "__main__":
    main()
