#!/usr/bin/env python3
"""month.py KESTREL [DAYS]: the disk, radio and writes of a light wallet over a month's payments.

She has a gateway and five other wallets in range. Each of the six makes five payments a day, each as soon as
the last is final. Add idle.py's bytes for the rest of the day.
Use a real disk as TMPDIR, since a tmpfs counts no writes.
"""

import contextlib
import json
import pathlib
import random
import sys
import tempfile

import rig
from idle import KEYS, connect

PAYMENTS_A_DAY = 5


def counts(wallet: rig.Node, links: list[rig.Link]) -> dict[str, int]:
    io = dict(line.split(": ") for line in pathlib.Path(f"/proc/{wallet.process.pid}/io").read_text().splitlines())
    return {"radio": sum(sum(link.bytes.values()) for link in links), "writes": int(io["write_bytes"])}


def pay(payer: rig.Node, payee: rig.Node, address: str, key: str) -> None:
    paid = rig.wait_for(lambda: payer.call("payments", {"to": address, "amount": 100}, key), 60, "payment")
    rig.wait_for(lambda: (payee.call(f"payments/{paid['id']}") or {}).get("final"), 120, "finality")


def measure(binary: str, days: int, folder: pathlib.Path, cleanup: contextlib.ExitStack) -> dict[str, float]:
    trace, forged, rng = folder / "trace.csv", folder / "forged", random.Random()
    trace.write_text("time,side,payer,payee,amount,received\n" + "".join(f"0,all,0,{key},50000,1\n" for key in KEYS))
    addresses = rig.forge(binary, trace, forged, KEYS, ["--settled-all"], [1])
    ledger = rig.Node(binary, forged, forged / "ledger", "ledger", "ledger")
    gateway = rig.Node(binary, forged, forged / "all", 1)
    wallets = {key: rig.Node(binary, forged, folder / str(key), key) for key in KEYS[1:]}
    wallet, *others = wallets.values()
    connect(gateway, ledger, "--ledger")
    for other in others:
        connect(other, gateway)
    links = [connect(wallet, peer, loss=0.02) for peer in (gateway, *others)]
    for node in ledger, gateway, wallet, *others:
        node.flags += ["--light"] * (node in wallets.values())
        cleanup.callback(node.kill)
        node.start()
    rig.wait_for(lambda: (wallet.status() or {}).get("may_sign"), 90, "readiness")

    before = counts(wallet, links)
    for turn in range(days * PAYMENTS_A_DAY):
        for key, payer in wallets.items():
            payee = rng.choice([other for other in wallets if other != key])
            pay(payer, wallets[payee], addresses[payee], str(turn))
    spent = {f"{name}_mb_a_day": (count - before[name]) / days / 1e6 for name, count in counts(wallet, links).items()}
    return spent | {"disk_mb": sum(file.stat().st_size for file in wallet.data.rglob("*") if file.is_file()) / 1e6}


def main() -> None:
    if len(sys.argv) not in (2, 3):
        sys.exit(__doc__)
    rig.HOST, days = rig.own_host(), int(sys.argv[2]) if sys.argv[2:] else 30
    with tempfile.TemporaryDirectory() as folder, contextlib.ExitStack() as cleanup:
        result = measure(sys.argv[1], days, pathlib.Path(folder), cleanup)
    print(json.dumps({"days": days, **{name: round(value, 2) for name, value in result.items()}}))


if __name__ == "__main__":
    main()
