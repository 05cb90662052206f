#!/usr/bin/env python3
"""idle.py KESTREL CASE: what a light wallet with six links costs while its owner does nothing. It takes four minutes.

CASE is quiet (a gateway and five wallets), cut-off (the gateway has gone), gone (six peers out of range), or
watched (as quiet, but a client calls each of the others every 10 s). The wallet dials three links, and three dial it.
"""

import contextlib
import json
import pathlib
import sys
import tempfile
import time

import rig

WARM_S, SPAN_S = 130, 100
KEYS = range(1, 8)


def counts(wallet: rig.Node, links: list[rig.Link]) -> dict[str, int]:
    """Wake-ups are voluntary context switches, by thread."""
    counted = {
        "packets": sum(sum(link.packets.values()) for link in links),
        "bytes": sum(sum(link.bytes.values()) for link in links),
    }
    for task in pathlib.Path(f"/proc/{wallet.process.pid}/task").iterdir():
        status = dict(line.split(":", 1) for line in (task / "status").read_text().splitlines())
        counted[f"wakes_{status['Name'].strip()[:7]}"] = int(status["voluntary_ctxt_switches"])
    return counted


def connect(dialler: rig.Node, listener: rig.Node, flag: str = "--peer", loss: float = 0.0) -> rig.Link:
    link = rig.Link(listener, rate=100_000, delay_s=0.02, loss=loss)
    link.up = True
    dialler.flags += [flag, link.address]
    return link


def idle(seconds: int, watched: list[rig.Node]) -> None:
    for _ in range(seconds // 10):
        for node in watched:
            node.status()
        time.sleep(10)


def measure(binary: str, case: str, folder: pathlib.Path, cleanup: contextlib.ExitStack) -> dict[str, float]:
    trace, forged = folder / "trace.csv", folder / "forged"
    trace.write_text("time,side,payer,payee,amount,received\n" + "".join(f"0,all,0,{key},5000,1\n" for key in KEYS))
    rig.forge(binary, trace, forged, KEYS, ["--settled-all"], [1])
    ledger = rig.Node(binary, forged, forged / "ledger", "ledger", "ledger")
    gateway = rig.Node(binary, forged, forged / "all", 1)
    wallet, *others = (rig.Node(binary, forged, folder / str(key), key) for key in KEYS[1:])
    connect(gateway, ledger, "--ledger")
    for light in wallet, *others:
        light.flags.append("--light")
    for other in others:
        connect(other, gateway)
    links = [connect(wallet, peer, loss=0.02) for peer in (gateway, *others[:2])]
    links += [connect(peer, wallet, loss=0.02) for peer in others[2:]]
    for node in ledger, gateway, wallet, *others:
        cleanup.callback(node.kill)
        node.start()
    rig.wait_for(lambda: (wallet.status() or {}).get("may_sign"), 90, "readiness")
    if case == "cut-off":
        gateway.kill()
    if case == "gone":
        for link in links:
            link.loss = 1.0

    watched = others if case == "watched" else []
    idle(WARM_S, watched)
    before = counts(wallet, links)
    idle(SPAN_S, watched)
    a_minute = {name: (count - before[name]) * 60 / SPAN_S for name, count in counts(wallet, links).items()}
    wakes = sum(count for name, count in a_minute.items() if name.startswith("wakes"))
    return {"MB_a_day": a_minute["bytes"] * 1440 / 1e6, "wakes_a_minute": wakes, **a_minute}


def main() -> None:
    if len(sys.argv) != 3 or sys.argv[2] not in ("quiet", "cut-off", "gone", "watched"):
        sys.exit(__doc__)
    binary, case = sys.argv[1:]
    rig.HOST = rig.own_host()
    with tempfile.TemporaryDirectory() as folder, contextlib.ExitStack() as cleanup:
        result = measure(binary, case, pathlib.Path(folder), cleanup)
    print(json.dumps({"case": case, **{name: round(value, 1) for name, value in result.items()}}))


if __name__ == "__main__":
    main()
