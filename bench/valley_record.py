"""Reads what the machines of valley.py have recorded, and works out its figures."""

import gzip
import itertools
import json
import math
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable
from functools import cached_property
from pathlib import Path
from statistics import fmean

import repayments
import rig
import rule
from catchment_mesh import Json, spread, times
from valley_plan import CUT_OFF, LOSES_POWER, Order, Plan

# A fault's payments are those that are due while it lasts, or within so long of its end.
AFTERMATH_S = 60
SPENT = ("computing", "waiting_for_core", "sending")


class Record:
    def __init__(self, forged: Path, folder: Path) -> None:
        self.plan, self.addresses = Plan.read(forged), rig.addresses(forged)
        self.events: dict[str, list[Json]] = defaultdict(list)
        for path in sorted(folder.rglob("*.jsonl*")):
            text = gzip.decompress(path.read_bytes()) if path.suffix == ".gz" else path.read_bytes()
            for event in map(json.loads, text.splitlines()):
                self.events[event["event"]].append(event | {"machine": path.name.partition(".")[0]})
        for events in self.events.values():
            events.sort(key=lambda event: event["t"])
        with gzip.open(next(folder.rglob("residents.csv.gz")), "rt") as file:
            lines = file.readlines()
        self.end: dict[str, rule.Block] = rule.read(lines)
        self.repayments = repayments.read(lines)

    def answers(self, *kinds: str) -> list[Json]:
        """The calls of these kinds that succeeded, in order of time."""
        calls = (call for kind in kinds for call in self.events[kind] if 200 <= call["status"] < 300)
        return sorted(calls, key=lambda call: call["t"])

    @cached_property
    def power_cut(self) -> tuple[float, float] | None:
        """From the last line before the cut until the last phone was started again."""
        if not self.events["restarted"]:
            return None
        started = {it["machine"]: max(it["started"].values()) for it in self.events["restarted"]}
        own = [it for events in self.events.values() for it in events if it["machine"] in started]
        booted = min(event["t"] for event in own if event["event"] == "boot" and event["t"] > 0)
        return max(event["t"] for event in own if event["t"] < booted), max(started.values())

    @cached_property
    def ledger_lost(self) -> tuple[float, float] | None:
        """From the first ledger's last answer until the end of the longest pause in checkpoints that followed."""
        lost = max(seen["t"] for seen in self.events["checkpoint"] if seen["ledger"] == 0)
        if lost > self.plan.seconds:
            return None
        signed = [lost, *(t for t in self.checkpoint_times() if lost < t < self.plan.seconds), self.plan.seconds]
        return lost, max(itertools.pairwise(signed), key=lambda pair: pair[1] - pair[0])[1]

    @cached_property
    def last_fault(self) -> float:
        """When the uplinks were back, every phone was started again, and the ledger's machine was lost."""
        return max(self.plan.heal, (self.power_cut or (0, 0))[1], (self.ledger_lost or (0, 0))[0])

    def checkpoint_times(self) -> list[float]:
        return sorted({seen["number"]: seen["t"] for seen in reversed(self.events["checkpoint"])}.values())


class Figures:
    """Times are [p50, p99, worst] in seconds from when the order was due, and null is never. Four also have p90."""

    def __init__(self, record: Record) -> None:
        self.record, self.plan, self.orders = record, record.plan, list(record.plan.orders.values())
        self.saved = self.first("order", lambda told: told["saved"])
        self.shown = self.first("entry", lambda told: told["shown"] != "waiting")
        self.accepted = self.first("till", lambda told: told["advice"] == "accept")
        self.final = self.first("entry", lambda told: not told["can_flip"])

    def first(self, kind: str, is_so: Callable[[Json], bool]) -> dict[tuple[str, int], float]:
        calls = (call for call in reversed(self.record.answers(kind)) if call["told"] and is_so(call["told"]))
        return defaultdict(lambda: math.inf, {(call["order"], call["account"]): call["t"] for call in calls})

    def final_at(self, order: Order) -> float:
        return max(self.final[order.key, phone.account] for phone in (order.payer, order.payee))

    def times(self, orders: list[Order]) -> Json:
        saved = [self.saved[it.key, it.payer.account] - it.due for it in orders]
        return {
            "payments": len(orders),
            "saved_s": waits(saved),
            "sale_saved_s": waits(wait for wait, it in zip(saved, orders, strict=True) if it.is_sale),
            "hand_over_s": waits(self.accepted[it.key, it.payee.account] - it.due for it in orders if it.is_sale),
            "over_1_s": sum(wait > 1 for wait in saved),
            "shown_s": waits(self.shown[it.key, it.payee.account] - it.due for it in orders),
            "final_s": waits(self.final_at(it) - it.due for it in orders),
        }

    def fault(self, began: float, ended: float, catchments: Iterable[int]) -> Json:
        hit = [it for it in self.orders if {it.payer.catchment, it.payee.catchment}.intersection(catchments)]
        open_then = [self.final_at(it) - ended for it in hit if it.due < ended < self.final_at(it)]
        figures = {"from": began, "to": ended, "last_verdict_after_s": waits(open_then, (0.5, 0.9, 0.99, 1))}
        return figures | self.times([it for it in hit if began - 1 < it.due < ended + AFTERMATH_S])

    def machines(self) -> Json:
        """Each machine's cores on average and in its busiest span while people pay, and its most memory and disk."""
        samples = defaultdict(list)
        for sample in self.record.events["usage"]:
            if -1 < sample["t"] < self.plan.seconds + 5:
                samples[sample["machine"]].append(sample)
        figures: Json = {}
        for machine, its in sorted(samples.items()):
            cores = [(b["busy_s"] - a["busy_s"]) / (b["t"] - a["t"]) for a, b in itertools.pairwise(its)]
            used = [(cpu - its[0]["cpu_s"].get(name, 0), name) for name, cpu in its[-1]["cpu_s"].items()]
            figures[machine] = {"cores": [round(sum(cores) / len(cores), 2), round(max(cores), 2)]}
            figures[machine] |= {name: max(it[name] for it in its) for name in ("heap_mb", "used_mb", "disk_mb")}
            for cpu, name in sorted(used)[-1:]:
                heap = max(it["heaps_mb"].get(name, 0) for it in its)
                figures[machine][name] = {"cores": round(cpu / (its[-1]["t"] - its[0]["t"]), 3), "heap_mb": heap}
        return figures

    def readiness(self) -> Json:
        """Until each catchment's phones could pay for good, from its last start: p50, p90, p99 and the worst."""
        catchments = defaultdict(list)
        for phone in self.record.events["ready"]:
            catchments[(phone["account"] - 1) // self.plan.phones].append(phone)
        figures = {}
        for number, phones in sorted(catchments.items()):
            last = max(phone["started"] for phone in phones)
            after = times(None if it["ready"] is None else max(0, it["ready"] - last) for it in phones)
            figures[f"catchment {number} ready"] = {"last_start": last, "after_s": after}
        return figures

    def time_spent(self) -> Json:
        """For each catchment and minute: its cores in use, its busiest road, and the percent of the time that each kind
        of node spends computing, waiting for a core and sending. The rest goes on waiting for others."""
        minutes = defaultdict(list)
        for costs in self.record.events["costs"]:
            minutes[int(costs["machine"].split("-")[1]), round(costs["t"] / 60)].append(costs)
        figures: Json = defaultdict(dict)
        for (catchment, minute), its in sorted(minutes.items()):
            row: Json = {"cores": round(sum(sum(it["load"]["cores_used_by"].values()) for it in its), 1)}
            row["road_B_s"] = max(it["busiest_B_s"]["road"] for it in its)
            for kind in ("gateway", "full", "light"):
                if spent := [it["time_spent"][kind] for it in its if kind in it["time_spent"]]:
                    row[kind] = [round(fmean(it[name] for it in spent), 1) for name in SPENT]
            figures[f"catchment {catchment} spent"][minute] = row
        return figures

    def uplinks(self) -> Json:
        """Each minute's mean bytes a second, up and down, on both uplinks of a gateway, with phones or without."""
        real, replayed = defaultdict(list), defaultdict(list)
        for costs in self.record.events["costs"]:
            rates = [sum(way) for way in zip(*costs["uplinks_B_s"], strict=True)]
            if any(rates) and int(costs["machine"].split("-")[1]) not in (*CUT_OFF, LOSES_POWER):
                real[round(costs["t"] / 60)].append(rates)
        samples = defaultdict(list)
        for sample in self.record.events["uplinks"]:
            samples[sample["gateway"], int(sample["t"] // 60) + 1].append(sample)
        for (_, minute), its in samples.items():
            if len(its) > 1:
                first, last = ([sum(way) for way in zip(*it["bytes"], strict=True)] for it in (its[0], its[-1]))
                replayed[minute].append(
                    [(b - a) / (its[-1]["t"] - its[0]["t"]) for a, b in zip(first, last, strict=True)]
                )
        return {
            f"uplinks {name}": {
                minute: [round(fmean(way)) for way in zip(*its[minute], strict=True)] for minute in sorted(its)
            }
            for name, its in (("with phones", real), ("replayed", replayed))
        }

    def all(self) -> Json:
        record, plan, figures = self.record, self.plan, {}
        for event in record.events["joined"] + record.events["restarted"]:
            figures[f"{event['machine']} {event['event']}"] = {name: event[name] for name in ("can_pay_s", "misses")}
        power_cut, ledger_lost = record.power_cut, record.ledger_lost
        off, on = power_cut or (0, 0)
        for minute in range(math.ceil(plan.seconds / 60)):
            due = [it for it in self.orders if it.due // 60 == minute]
            running = [it for it in due if it.payer.catchment != LOSES_POWER or not off - 1 < it.due < on]
            unhurt = [it for it in due if it.payer.catchment not in (*CUT_OFF, LOSES_POWER)]
            figures[f"minute {minute + 1}"] = self.times(running) | {"unhurt_saved_s": self.times(unhurt)["saved_s"]}
        figures["cut"] = self.fault(plan.cut, plan.heal, CUT_OFF)
        if power_cut:
            figures["power cut"] = self.fault(*power_cut, [LOSES_POWER])
        if ledger_lost:
            figures["ledger lost"] = self.fault(*ledger_lost, range(plan.catchments))
        ends = (self.final_at(order) - record.last_fault for order in self.orders)
        figures["last fault"] = {"at": record.last_fault, "last_verdict_after_s": waits(ends)[-1]}
        figures |= self.readiness() | self.time_spent() | self.uplinks()
        figures["complaints"] = sum((Counter(logs["complaints"]) for logs in record.events["logs"]), Counter())
        return figures | self.machines()


def waits(seconds: Iterable[float], shares: tuple[float, ...] = (0.5, 0.99, 1)) -> list[float | None]:
    return spread((None if wait == math.inf else wait for wait in seconds), 2, shares)
