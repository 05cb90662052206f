#!/usr/bin/env python3
"""The load and the judge of history.py, with sales at the till, backups and exports, and disks that lose writes.

    history_trials.py run KESTREL DIR [--stage STAGE] [--seed N] [--faults ...]   record into DIR, and judge
    history_trials.py judge DIR                                                   judge that record again
    history_trials.py doctor DIR                                                  plant lies, which must be caught

The stage `behind` begins with a valley that lacks hours of checkpoints, and `postgres` has two ledger processes on
three database servers. DIR must be on a tmpfs. Each command exits 1 if it finds something wrong.
"""

import argparse
import asyncio
import random
import sys
from collections import Counter
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import history
import history_behind
import history_copies
import history_lies
import history_postgres
import history_power
import history_till

Device = Any
Json = dict[str, Any]


class Load(history_till.Load):
    def writers(self, rate: float) -> list[Any]:
        return [*super().writers(rate), (0.3, history_copies.Operator(self.mesh, self.rng.getrandbits(32)).copy)]


class Faults(history_power.Faults):
    EXTRA = history_power.Faults.EXTRA | {"power-after-served": 8}

    async def fault_power_after_served(self) -> None:
        if not (stall := self.victim()):
            return
        selling = self.load.spawn(self.load.sell(self.load.payee_for(stall), stall))
        await asyncio.wait([selling], timeout=15)
        if selling.done() and selling.result():
            self.note("power-after-served", stall)
            await self.cut_power([stall], [])

    async def cheat_pays(self, phone: Device) -> None:
        stall = self.rng.choice(self.mesh.villages[phone.village])
        self.load.spawn(self.load.sell(phone, stall, self.rng.randint(500, 2_000)))
        await super().cheat_pays(phone)


class BehindFaults(history_behind.Faults, Faults):
    pass


class PostgresFaults(history_postgres.Faults, Faults):
    EXTRA = Faults.EXTRA | history_postgres.WEIGHTS


STAGES = {
    "plain": (history_power.Mesh, Load, Faults),
    "behind": (history_behind.Mesh, Load, BehindFaults),
    "postgres": (history_postgres.Mesh, Load, PostgresFaults),
}


class Judge(history_behind.Judge):
    def __init__(self, record: history.Record) -> None:
        events = record.events + history_till.as_history_calls(record.events)
        super().__init__(history.Record(events, record.dumps, record.postings, record.logs, record.repayments))

    def study_faults(self) -> None:
        super().study_faults()
        self.events["dump"] = [it for it in self.events["dump"] if not history_postgres.had_no_primary(self, it)]

    def signing_checkpoints(self) -> list[tuple[float, int]]:
        return history_postgres.signing_checkpoints(self) if self.events["second"] else super().signing_checkpoints()

    def who(self, name: str) -> str:
        return "second ledger process" if name == "second" else super().who(name)

    def check_till(self) -> Iterator[Any]:
        return history_till.violations(self)

    def check_copies(self) -> Iterator[Any]:
        return history_copies.violations(self)

    def check_postgres(self) -> Iterator[Any]:
        return history_postgres.violations(self)

    def summary(self) -> Json:
        summary = super().summary()
        for part in history_till, history_copies, history_behind, history_postgres:
            summary["reached"] |= part.reached(self)
        cuts = self.events["lost-writes"]
        summary["reached"]["power_cuts"] = len(cuts)
        return summary | {"lost_writes": sum((Counter(cut["files"]) for cut in cuts), Counter[str]())}


def run(args: argparse.Namespace) -> bool:
    history.record(args, *STAGES[args.stage])
    return judge(args)


def judge(args: argparse.Namespace) -> bool:
    return history.judge(args, Judge)


def doctor(args: argparse.Namespace) -> bool:
    return history_lies.are_all_caught(history.Record.read(args.dir), Judge, history_lies.OF_TRIALS)


def main() -> None:
    cli = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    commands = cli.add_subparsers(required=True)
    for command in run, judge, doctor:
        sub = commands.add_parser(command.__name__)
        sub.set_defaults(command=command, loss=0.01, also=[])
        if command is run:
            faults = "power,power-after-saved,power-after-served,ledger-power,blackout,kill,pause,cut,double-spend"
            sub.add_argument("kestrel")
            sub.add_argument("--stage", choices=STAGES, default="plain")
            sub.add_argument("--seed", type=int, default=random.randrange(10**9))
            sub.add_argument("--seconds", type=float, default=120, help="of load and faults")
            sub.add_argument("--mesh", default="llGl,llFll,lflG", help="as for history.py")
            sub.add_argument("--cheats", type=int, default=2)
            sub.add_argument("--faults", type=lambda text: text.split(","), default=faults)
            sub.add_argument("--also", type=lambda text: text.split(","), default=[], help="merge, boat or full-disk")
            sub.add_argument("--gap", type=float, default=3, help="mean seconds between faults")
            sub.add_argument("--rate", type=float, default=4, help="payments a second")
        sub.add_argument("dir", type=Path)
        sub.add_argument("--examples", type=int, default=2, help="to print for each kind of violation")
    args = cli.parse_args()
    sys.exit(not args.command(args))


if __name__ == "__main__":
    main()
