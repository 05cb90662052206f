#!/usr/bin/env python3
"""A valley's week crosses to town in a boat file, and the answer comes back. No link joins them.

    boat.py KESTREL [--seed N] [--scale F] [--villages N] [--days N] [--town PAYMENTS] [--folder DIR]

In one of the economy's 60 villages, 6,667 people make five payments a day each, and a kiosk records every household.
The rest of the 400,000 make --town payments meanwhile. The kiosk writes its file, the agency's node reads and settles
it over an unshaped uplink, and the kiosk reads the answer. Each step is timed, with the longest wait for its node.
Prints one line of JSON; exits 1 on a wrong answer.
With --folder, a first call only forges the network there, and each later call measures a copy of that.
"""

import argparse
import csv
import json
import random
import shutil
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import economy
import merge
import rig
import rule

PAYMENTS_A_DAY = 5


def write_trace(path: Path, args: argparse.Namespace) -> list[int]:
    """Returns the valley's people."""
    world = economy.Economy(max(240, int(400_000 * args.scale)), random.Random(args.seed))
    valley = [who for village in world.villages[: args.villages] for who in village]
    others = [who for village in world.villages[args.villages :] for who in village]
    with open(path, "w", newline="") as file:
        out = csv.writer(file, lineterminator="\n")
        out.writerow(("time", "side", "payer", "payee", "amount", "received"))
        everyone = economy.Side("all", {}, out)
        for who in sorted(world.residents):
            everyone.pay(0, economy.AGENCY, who, economy.GRANT)
        week = (economy.DAY, (1 + args.days) * economy.DAY)
        trades = (("valley", valley, len(valley) * PAYMENTS_A_DAY * args.days), ("town", others, max(1, args.town)))
        for side, people, payments in trades:
            economy.Side(side, everyone.balances, out).trade(world, people, payments, *week)
    return valley


def run(*words: object) -> str:
    return subprocess.run(list(map(str, words)), check=True, stdout=subprocess.PIPE, text=True).stdout.strip()


def record_households(kiosk: rig.Node, keys: Path, people: list[int]) -> None:
    def applicant(who: int) -> dict[str, object]:
        household = {"name": f"Household {who}", "id_number": f"{who:09}", "members": 1 + who % 7}
        return {"key": run(kiosk.binary, "key", "public", "--key", keys / f"{who}.key"), "household": household}

    with ThreadPoolExecutor(8) as pool:
        for body in pool.map(applicant, people):
            rule.require(kiosk.call("enrolments", body), "the kiosk refused a household")


def visit(node: rig.Node, stick: Path) -> dict[str, float]:
    """Runs `kestrel boat`, and asks for the node's status and its progress meanwhile."""
    began, longest, percents = time.monotonic(), 0.0, set()
    with subprocess.Popen([node.binary, "boat", stick, "--data", node.data], stdout=subprocess.DEVNULL) as command:
        while command.poll() is None:
            asked = time.monotonic()
            rule.require(node.status(), "the node stopped answering")
            longest = max(longest, time.monotonic() - asked)
            percents.add(node.call("boat")["percent"])
            time.sleep(0.02)
    rule.require(command.returncode == 0, "kestrel boat failed")
    size = (stick / f"{node.status()['address']}.kestrel-boat").stat().st_size
    seconds = round(time.monotonic() - began, 1)
    figures = {"s": seconds, "longest_wait_s": round(longest, 2), "steps_shown": len(percents), "wrote_bytes": size}
    print("not yet checked:", node.data.name, figures, file=sys.stderr, flush=True)
    return figures


def prepare(args: argparse.Namespace, folder: Path) -> None:
    people = write_trace(folder / "trace.csv", args)
    spare = 1 + max(max(row[1:3]) for row in merge.read_trace(folder / "trace.csv"))
    rig.forge(args.kestrel, folder / "trace.csv", folder / "forged", [spare, *people], ["--settled-all"], [0, spare])
    (folder / "valley.json").write_text(json.dumps([args.seed, spare, people]))


def measure(args: argparse.Namespace, scratch: Path) -> dict[str, object]:
    forged, stick = scratch / "forged", scratch / "stick"
    seed, spare, people = json.loads((scratch / "valley.json").read_text())
    rows, addresses = merge.read_trace(scratch / "trace.csv"), rig.addresses(forged)
    network, key = ("--network", forged / "network.json"), forged / "keys" / f"{spare}.key"
    public = run(args.kestrel, "key", "public", "--key", key)
    certificate = run(args.kestrel, "certify", public, *network, "--key", forged / "keys" / "0.key")
    run(args.kestrel, "key", "accept", certificate, *network, "--key", key)

    ledger = rig.Node(args.kestrel, forged, forged / "ledger", "ledger", role="ledger")
    agency = rig.Node(args.kestrel, forged, forged / "town", economy.AGENCY)
    kiosk = rig.Node(args.kestrel, forged, forged / "valley", spare)
    agency.flags += ["--ledger", f"{rig.HOST}:{ledger.port}"]
    nodes = (ledger, agency, kiosk)
    try:
        for node in nodes:
            node.start()
        rig.wait_for(kiosk.status, 300, "kiosk")
        record_households(kiosk, forged / "keys", people)

        def is_town_settled() -> bool:
            return (rig.agreed([ledger, agency]) or {}).get("provisional") == 0

        rig.wait_for(is_town_settled, 1800, "finality in town")
        stick.mkdir()
        valley = kiosk.status()["provisional"]
        figures: dict[str, object] = {"seed": seed, "people": len(people), "blocks": valley}
        figures["write"] = visit(kiosk, stick)
        figures["read"] = visit(agency, stick)
        began = time.monotonic()
        rig.wait_for(is_town_settled, 1800, "finality of the valley's week")
        figures["then_final_s"] = round(time.monotonic() - began, 1)
        recorded = sum(listed["kiosk"]["households"] for listed in agency.call("kiosks"))
        rule.require(recorded == len(people), "the register lacks households")

        next(stick.glob(f"{addresses[spare]}.*")).unlink()
        figures["write_answer"] = visit(agency, stick)
        figures["read_answer"] = visit(kiosk, stick)
        rule.require(rig.agreed(nodes), "the kiosk and the town differ")
        for node in nodes:
            node.stop()
    finally:
        for node in nodes:
            node.kill()
    rule.require(set(merge.check_dump(rows, addresses, kiosk.export("dump"))) == {"applied"}, "a block is rejected")
    rule.require(merge.fingerprint(kiosk.export("dump")) == merge.fingerprint(ledger.export("dump")), "dumps differ")
    return figures


if __name__ == "__main__":
    cli = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    cli.add_argument("kestrel")
    cli.add_argument("--seed", type=int, default=random.randrange(1 << 30), help="fresh by default")
    cli.add_argument("--scale", type=float, default=1.0, help="of the 400,000 people")
    cli.add_argument("--villages", type=int, default=1, help="with --scale 0.02, 50 have as many people")
    cli.add_argument("--days", type=int, default=7)
    cli.add_argument("--town", type=int, default=100_000)
    cli.add_argument("--folder", type=Path)
    options = cli.parse_args()
    if options.folder and not options.folder.exists():
        options.folder.mkdir()
        prepare(options, options.folder)
        sys.exit()
    with tempfile.TemporaryDirectory(prefix="kestrel-boat-") as folder:
        if options.folder:
            shutil.copytree(options.folder, folder, dirs_exist_ok=True)
        else:
            prepare(options, Path(folder))
        print(json.dumps(measure(options, Path(folder))))
