#!/usr/bin/env python3
"""The whole valley on many machines: catchments of real phones, the other gateways, and the ledger with its notaries.

    valley.py KESTREL forge NET [--seed N ...]              once; copy NET to every machine
    RUN="NET --start UNIX_TIME --servers A,B,C --notaries D,E,F,G --data DIR --record DIR"
    valley.py KESTREL server N $RUN                         on A, B and C, with N from 0
    valley.py KESTREL notary N $RUN                         on D to G
    valley.py KESTREL gateways N $RUN --shares 2            on two more
    valley.py KESTREL catchment N $RUN                      on each of a catchment's machines, with --hosts
    valley_judge.py NET RECORDS                             with every --record folder somewhere below RECORDS

The machines share only the seed and the clock. Payments begin at --start, which should be about four minutes ahead.
Catchments 0 and 1 cut their own uplinks. The other two faults are yours, while people pay: cut the power of catchment 2
and run its command again, and destroy server 0. Put --data where the power cut acts, and --record where it does not.

A catchment's --hosts lists its machines. The first has the gateway's village, and the others share the rest.
../docs/performance.md says how many cores those need.

The servers need PostgreSQL, `etcd`, and a Python with Patroni (../deploy/postgres). Use a private network.
"""

import argparse
import json
import os
import resource
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from dataclasses import asdict, fields
from pathlib import Path

from catchment_mesh import FUNDS
from valley_phones import Catchment, Phones
from valley_plan import Plan
from valley_servers import Gateways, Notary, Server

MACHINES: dict[str, type[Phones | Gateways | Notary | Server]] = {
    "catchment": Phones,
    "gateways": Gateways,
    "notary": Notary,
    "server": Server,
}
NOTARIES = 4
KEYS_IN_ARGUMENT = 10_000


def write_trace(plan: Plan, path: Path) -> None:
    with open(path, "w") as trace:
        trace.write("time,side,payer,payee,amount,received\n")
        trace.writelines(f"0,all,0,{account},{FUNDS},1\n" for account in range(1, plan.accounts + 1))
        for gateway in plan.replayed:
            for payer, payee, amount in plan.trade_of(gateway):
                trace.write(f"{int(time.time())},side-{gateway},{payer},{payee},{amount},1\n")


def forge(kestrel: str, plan: Plan, folder: Path) -> None:
    gateways = [plan.accounts_of(gateway)[0] for gateway in plan.replayed]
    keys, certified = [0, *plan.residents, *gateways], list(gateways)
    for number in range(plan.catchments):
        certified += [int(phone.key) for phone in Catchment(plan, number, kestrel, folder).phones if phone.is_certified]
    flags = ["--settled-all", "--certify", ",".join(map(str, certified))]
    for first in range(0, len(keys), KEYS_IN_ARGUMENT):
        flags += ["--keys", ",".join(map(str, keys[first : first + KEYS_IN_ARGUMENT]))]
    with tempfile.NamedTemporaryFile(suffix=".csv") as trace:
        write_trace(plan, Path(trace.name))
        subprocess.run([kestrel, "forge", trace.name, folder, *flags], check=True)
    for gateway in plan.replayed:  # Each side's log begins with the shared one, which need not be copied 44 times.
        with open(folder / f"side-{gateway}" / "blocks.log", "rb") as log:
            log.seek((folder / "all" / "blocks.log").stat().st_size)
            (folder / f"side-{gateway}.tail").write_bytes(log.read())
        shutil.rmtree(folder / f"side-{gateway}")
    with open(folder / "notaries.txt", "w") as addresses:
        for number in range(NOTARIES):
            key = folder / "keys" / f"notary-{number}.key"
            subprocess.run([kestrel, "key", "new", "--key", key], stdout=addresses, check=True)
    (folder / "plan.json").write_text(json.dumps(asdict(plan)))


def arguments() -> argparse.Namespace:
    cli = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    cli.add_argument("kestrel", type=os.path.abspath)
    verbs = cli.add_subparsers(dest="verb", required=True)
    forging = verbs.add_parser("forge", formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    forging.add_argument("forged", type=Path)
    for field in fields(Plan):
        forging.add_argument(f"--{field.name}", type=int, default=field.default, help=field.metadata["help"])
    for verb in MACHINES:
        machine = verbs.add_parser(verb)
        machine.add_argument("number", type=int)
        machine.add_argument("forged", type=Path)
        machine.add_argument("--start", type=float, required=True)
        for hosts in ("--servers", "--notaries"):
            machine.add_argument(hosts, type=lambda text: text.split(","), required=True)
        for folder in ("--data", "--record"):
            machine.add_argument(folder, type=lambda text: Path(text).absolute(), required=True)
        if verb == "catchment":
            machine.add_argument("--hosts", type=lambda text: text.split(","))
            machine.add_argument("--tally", action="store_true", help="count what the phones send, by kind of message")
        if verb == "gateways":
            machine.add_argument("--shares", type=int, default=1)
        if verb == "server":
            machine.add_argument("--patroni-python", default="/usr/bin/python3")
    return cli.parse_args()


def main() -> None:
    args = arguments()
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    if args.verb == "forge":
        forge(args.kestrel, Plan(**{field.name: getattr(args, field.name) for field in fields(Plan)}), args.forged)
        return
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("stopped"))
    machine = MACHINES[args.verb](args)
    try:
        machine.run()
        machine.close()
    finally:
        machine.end()


if __name__ == "__main__":
    main()
