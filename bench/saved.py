#!/usr/bin/env python3
"""Time a payment until it is saved, and until the till may say "Hand it over", where every sync is slow.

    saved.py KESTREL --payer full --request --trace

The payer has one neighbour, which is the witness and, unless --relay is given, the stall. Links have no delay.
The hamlet is cut off unless --connected is given. Afterwards every order is repeated, and every payment must settle.
Times are in seconds, as [median, p90, worst]. Prints one line of JSON; exits 1 on a wrong answer.
"""

import argparse
import json
import random
import subprocess
import sys
import tempfile
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import rig
import rule

PAYER, STALL, RELAY, GATEWAY = 1, 2, 3, 4
GRANT = 10_000_000
PATIENCE_S = 300
# After this long with no road, a stall no longer waits for finality.
CUT_OFF_S = 75


@dataclass
class Sale:
    key: str
    order: dict[str, Any]
    id: str = ""
    began: float = 0
    saved: float = 0
    served: float = 0


def spread(values: list[float]) -> list[float]:
    ranked = sorted(values)
    return [round(ranked[min(int(len(ranked) * share), len(ranked) - 1)], 3) for share in (0.5, 0.9, 1)]


def put(node: rig.Node, path: str, body: dict[str, Any] | None = None) -> Any:
    headers = {"Authorization": f"Bearer {(node.data / 'api-token').read_text().strip()}"}
    headers["Content-Type"] = "application/json"
    url = f"http://{rig.HOST}:{node.api_port}/v1/{path}"
    request = urllib.request.Request(url, json.dumps(body or {}).encode(), headers, method="PUT")
    with rig.HTTP.open(request, timeout=PATIENCE_S) as answer:
        return json.load(answer)


class Hamlet:
    def __init__(self, args: argparse.Namespace, folder: Path) -> None:
        self.args, self.folder, self.delay = args, folder, folder / "delay"
        self.sales: list[Sale] = []
        rows = [f"{int(time.time()) - 3600},all,0,{account},{GRANT},1" for account in (PAYER, STALL, RELAY, GATEWAY)]
        (folder / "trace.csv").write_text("\n".join(["time,side,payer,payee,amount,received", *rows, ""]))
        forged, accounts = folder / "forged", [PAYER, STALL, RELAY, GATEWAY]
        self.address = rig.forge(args.kestrel, folder / "trace.csv", forged, accounts, ["--settled-all"], [GATEWAY])
        source = Path(__file__).with_name("slow_syncs.c")
        subprocess.run(["cc", "-shared", "-fPIC", "-O1", source, "-o", folder / "slow_syncs.so"], check=True)

        self.ledger = rig.Node(args.kestrel, forged, forged / "ledger", "ledger", "ledger")
        self.gateway = rig.Node(self.launcher("gateway"), forged, forged / "all", GATEWAY)
        self.gateway.flags += ["--ledger", f"{rig.HOST}:{self.ledger.port}"]
        self.road = rig.Link(self.gateway, rate=1_000_000, delay_s=0)
        self.payer = self.phone("payer", PAYER, args.payer)
        self.stall = self.witness = self.phone("stall", STALL, args.witness)
        if args.relay:
            self.witness = self.phone("relay", RELAY, args.witness)
        self.phones = list(dict.fromkeys([self.payer, self.witness, self.stall]))
        for phone in self.phones:
            phone.flags += ["--peer", self.road.address if phone is self.witness else f"{rig.HOST}:{self.witness.port}"]

    def launcher(self, name: str) -> Path:
        script, queue = self.folder / f"{name}.sh", "SYNCS_QUEUE=1" if self.args.queue else ""
        shim = f"SYNC_DELAY={self.delay} SYNC_LOG={self.folder}/{name}.syncs LD_PRELOAD={self.folder}/slow_syncs.so"
        script.write_text(f'#!/bin/sh\n{shim} {queue} exec "{self.args.kestrel}" "$@"\n')
        script.chmod(0o755)
        return script

    def phone(self, name: str, account: int, role: str) -> rig.Node:
        phone = rig.Node(self.launcher(name), self.folder / "forged", self.folder / name, account)
        phone.flags += ["--light"] if role == "light" else []
        return phone

    def start(self) -> None:
        self.road.up = True
        for node in self.ledger, self.gateway, *self.phones:
            node.start()
        rig.wait_for(lambda: all((it.status() or {}).get("may_sign") for it in self.phones), PATIENCE_S, "readiness")
        printed = self.stall.call("request")["text"]
        rig.wait_for(lambda: self.payer.call("request/read", {"text": printed}), PATIENCE_S, "printed code")
        with ThreadPoolExecutor(8) as pool:
            list(pool.map(self.pay, [self.prepare(False) for _ in range(self.args.history)]))
        self.check()
        if not self.args.connected:
            self.road.up = False
            time.sleep(CUT_OFF_S if self.args.request else 15)
        self.delay.write_bytes(bytes(self.args.sync_ms))

    def prepare(self, has_request: bool) -> Sale:
        sale = Sale(f"sale-{len(self.sales)}", {"to": self.address[STALL], "amount": random.randint(1, 50)})
        self.sales.append(sale)
        if has_request:
            put(self.stall, f"requests/{sale.key}?amount={sale.order['amount']}&will_serve=true")
            text = self.stall.call(f"request?key={sale.key}&amount={sale.order['amount']}")["text"]
            sale.order["request"] = self.payer.call("request/read", {"text": text})["request"]
        return sale

    def pay(self, sale: Sale) -> None:
        sale.began = time.monotonic()
        while not (answer := self.payer.call("payments", sale.order, sale.key, PATIENCE_S) or {}).get("saved"):
            rule.require(time.monotonic() < sale.began + PATIENCE_S, f"{sale.key} is not saved: {answer}")
            time.sleep(0.02)
        sale.id, sale.saved = answer["id"], time.monotonic()

    def serve(self, sale: Sale) -> None:
        """As the stall's page does: it asks after each change, and records an answer before it shows that."""
        path, cursor, deadline = f"requests/{sale.key}", "", time.monotonic() + PATIENCE_S
        while time.monotonic() < deadline:
            cursor = self.stall.call(f"changes?seconds=5{cursor and '&since='}{cursor}")["cursor"]
            if put(self.stall, f"{path}?amount={sale.order['amount']}&will_serve=true")["advice"] not in (None, "wait"):
                break
        serving = put(self.stall, f"{path}/served", {"screen": sale.key})
        sale.served = time.monotonic()
        rule.require(serving == {"advice": "accept", "earlier": None}, f"the till says {serving}")

    def trade(self) -> list[Sale]:
        first = len(self.sales)
        with ThreadPoolExecutor(self.args.burst + 1) as pool:
            for _ in range(self.args.rounds):
                sales = [self.prepare(self.args.request) for _ in range(self.args.burst)]
                till = pool.submit(self.serve, sales[0]) if self.args.request else None
                time.sleep(random.uniform(0.3, 0.6))
                list(pool.map(self.pay, sales))
                if till:
                    till.result()
                time.sleep(random.uniform(0.5, 1.5) * self.args.gap)
        return self.sales[first:]

    def check(self) -> None:
        """Each key has paid exactly once, and each payment is final for both sides."""
        self.delay.write_bytes(b"")
        self.road.up = True
        rule.require(len({sale.id for sale in self.sales}) == len(self.sales), "two orders share a payment")
        for sale in self.sales:
            again = self.payer.call("payments", sale.order, sale.key) or {}
            rule.require(again.get("id") == sale.id and again["saved"], f"{sale.key} is now {again}")
        paid = sum(sale.order["amount"] for sale in self.sales)
        for account, cents in (PAYER, GRANT - paid), (STALL, GRANT + paid):
            for node in self.gateway, self.payer if account == PAYER else self.stall:
                self.await_final_balance(node, account, cents)

    def await_final_balance(self, node: rig.Node, account: int, cents: int) -> None:
        def is_there() -> bool:
            return (node.call(f"accounts/{self.address[account]}") or {}).get("final_balance") == cents

        rig.wait_for(is_there, PATIENCE_S, f"final balance of {cents} for account {account}")

    def syncs_during(self, began: float, ended: float) -> list[tuple[float, str]]:
        """When each began, with its device and its file."""
        syncs = []
        for log in self.folder.glob("*.syncs"):
            for start, end, path in map(str.split, log.read_text().splitlines()):
                if float(end) > began and float(start) < ended:
                    syncs.append((round(float(start) - began, 2), f"{log.stem}:{Path(path).name.split('-kes1')[0]}"))
        return sorted(syncs)


def measure(args: argparse.Namespace, folder: Path) -> dict[str, Any]:
    hamlet = Hamlet(args, folder)
    try:
        hamlet.start()
        sales = hamlet.trade()
        hamlet.check()
    finally:
        for node in hamlet.ledger, hamlet.gateway, *hamlet.phones:
            node.kill()
    firsts = sales[:: args.burst]
    for sale in firsts if args.trace else []:
        syncs = hamlet.syncs_during(sale.began, max(sale.saved, sale.served))
        print(f"{sale.saved - sale.began:.2f}:", *(f"{name}@{at}" for at, name in syncs), file=sys.stderr)
    figures = {"payments": len(sales), "saved_s": spread([sale.saved - sale.began for sale in sales])}
    if args.request:
        figures["served_s"] = spread([sale.served - sale.began for sale in firsts])
    return figures


def main() -> None:
    cli = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    cli.add_argument("kestrel")
    cli.add_argument("--payer", choices=("light", "full"), default="light")
    cli.add_argument("--witness", choices=("light", "full"), default="light", help="the stall's role too")
    cli.add_argument("--relay", action="store_true", help="the witness is a third phone, between payer and stall")
    cli.add_argument("--request", action="store_true", help="each order answers a request at the stall's till")
    cli.add_argument("--connected", action="store_true", help="the witness has a link to a gateway")
    cli.add_argument("--burst", type=int, default=1, help="orders that are sent at once")
    cli.add_argument("--rounds", type=int, default=15, help="how many times")
    cli.add_argument("--gap", type=float, default=2, help="the mean pause between rounds, in seconds")
    cli.add_argument("--history", type=int, default=0, help="payments that the payer has made before")
    cli.add_argument("--sync-ms", type=int, default=100)
    cli.add_argument("--queue", action="store_true", help="each device's disk does one sync at a time")
    cli.add_argument("--trace", action="store_true", help="list each payment's syncs on standard error")
    with tempfile.TemporaryDirectory() as scratch:
        try:
            print(json.dumps(measure(cli.parse_args(), Path(scratch))))
        except rule.Wrong as wrong:
            sys.exit(f"wrong: {wrong}")


if __name__ == "__main__":
    main()
