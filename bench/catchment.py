#!/usr/bin/env python3
"""One gateway's whole catchment, as real processes on shaped links. A real one has --phones 6667.

    catchment.py KESTREL [--phones N] [--phases idle,peak,...]

    catchment.py KESTREL --warm --phases peak,aid,cut,morning      300 phones, in about 5 minutes
    catchment.py KESTREL                                           with the cold join and the idle phase, in about 8
    catchment.py KESTREL --phones 6667 --valley                    a real one, among all the valley's accounts and trade

catchment_mesh.py describes the map. The phases are:

join     (always first) every light wallet starts with only its key. Timed until it has its balance and may sign
         for good. They start in random order, so at first a wallet has no path to the gateway.
idle     nobody pays, and nobody is polled.
peak     people pay at --rate, whether or not earlier payments are done. The default is a whole catchment's peak.
         The payee shows a request, and her till is followed until it says "Hand it over". If the payer's note has not
         come, she counts the payment by hand. A share of the payments goes to a bare address, and is reported apart.
patchy   the peak, while the uplink is up for 60 to 180 s and then silent for 20 to 70, in turn.
day      the same at a tenth of that rate, which is the average.
aid      the agency grants every account at once. Timed from the first grant.
cut      the uplink or the busiest trunk is cut while people pay, and cheats spend on both sides. Timed from healing.
morning  a third of the phones restart within a minute, on an ordinary day. Timed until each may sign again.
move     an ordinary day on which a tenth of the phones change all their neighbours every 40 s.
power    every phone is killed at the peak and loses what it has not synced. All start again in random order.
         Timed until each may sign for good.

With --valley the other catchments pay too: at their peak in `peak` and `cut`, not at all in `idle`, and otherwise at a
tenth of it. Each full node then needs about 0.5 GB of --scratch and memory. `ledger_blocks_s` shows the load.

Times are [p50, p90, p99, worst] in seconds, and null is a miss: not done --limit seconds after the phase's load ended.
Other spreads have no p90. Polling makes a time to start up to a tenth too long.
Bytes include IP and UDP headers. A link's rate is that of its busier way, the trunks' rates are [inward, outward],
and a phone's radio is all that it sends and receives.
If `machine` shows little idle time or late packets, or `script_late_s` is long, the run measured the machine.
Wake-ups and heap are those of about 300 light wallets.
Needs Linux, `chrt`, `cc`, a --scratch with extended attributes, and for each phone 2 or 3 threads and about 6 MB.
The last line is JSON, which catchment_table.py sums up. Exits 1 on a wrong answer, and 2 if there were only misses.
"""

import argparse
import asyncio
import csv
import gc
import json
import math
import os
import random
import resource
import shutil
import signal
import subprocess
import sys
import tempfile
from collections import Counter, defaultdict
from collections.abc import Callable, Collection, Coroutine, Iterable
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from catchment_mesh import (
    FUNDS,
    GRANT,
    IN_VILLAGE,
    RADIO,
    STALLS,
    TO_STALLS,
    TRUNKS,
    Json,
    Link,
    Mesh,
    Meter,
    Node,
    now,
    say,
    spread,
    times,
)
from catchment_waits import Waits

MOVE_S = 40
UPLINK_UP_S, UPLINK_SILENT_S = (60, 180), (20, 70)
STEADY_S = 20  # Phones are ready for good once none has waited for so long.
TILL_S = 10  # A till that has not accepted a payment so long after it is final never will.
AWAKE_S = 60  # Links keep their quick pace for so long after the last call.
VALLEY_ACCOUNTS, VALLEY_RATE = 400_000, 230
AVERAGE = 0.1
SHARE_OF_PEAK = {"idle": 0, "peak": 1, "patchy": 1, "cut": 1, "audit": 0}


@dataclass(eq=False)
class Payment:
    payer: Node
    payee: Node
    amount: int
    began: float = field(default_factory=now)
    sale: str | None = None  # the key of the payee's request, unless this goes to a bare address
    id: str | None = None
    is_overdraft: bool = False  # whether it was rightly refused
    # When it was "saved", "told", "counted by hand", called "risky" or to "accept", and final for "payer" and "payee".
    at: dict = field(default_factory=dict)
    said: dict = field(default_factory=dict)  # each phone's last answer
    verdicts: list = field(default_factory=list)  # each (verdict, moved) that a phone called final

    def seconds_to(self, *events: str) -> float | None:
        """Until the first of these."""
        return min((self.at[event] - self.began for event in events if event in self.at), default=None)

    def final_at(self) -> float | None:
        return max(self.at["payer"], self.at["payee"]) if {"payer", "payee"} <= self.at.keys() else None

    def final_after(self, since: float) -> float | None:
        final_at = self.final_at()
        return None if final_at is None else final_at - since


async def pause(since: float, least: float = 0.1) -> None:
    await asyncio.sleep(min(5, max(least, (now() - since) / 10)))


class Run:
    """The phases. Each returns its figures. What a phase has missed goes on in the background."""

    PHASES: tuple[str, ...] = ("idle", "peak", "patchy", "day", "aid", "cut", "morning", "move", "power")
    TOLD = "shown"

    def __init__(self, mesh: Mesh) -> None:
        self.mesh, self.args, self.rng = mesh, mesh.args, random.Random(mesh.args.seed)
        self.payments: list[Payment] = []
        self.tasks: list[asyncio.Task] = []
        self.wrong: list[str] = []
        self.refusals: Counter[str] = Counter()
        self.ready_at: dict[Node, float] = {}
        self.waits = Waits(mesh)
        self.healed = 0.0
        self.funds: dict[int | str, int] = {}  # the first balances that are not FUNDS

    def spawn(self, work: Coroutine) -> asyncio.Task:
        self.tasks.append(asyncio.create_task(work))
        return self.tasks[-1]

    async def finish(self, tasks: Collection[asyncio.Task]) -> list[Any]:
        """Each task's result, or None if it misses the limit."""
        deadline = now() + self.args.limit
        while (left := [task for task in tasks if not task.done()]) and now() < deadline:
            if self.args.verbose:
                say(f"  waiting for {len(left)} of {len(tasks)}")
            await asyncio.wait(left, timeout=min(10, deadline - now()))
        return [task.result() if task.done() else None for task in tasks]

    async def insist(self, phone: Node, path: str, body: Json | None = None, method: str | None = None) -> Json:
        began = now()
        while (reply := await phone.call(path, body, method=method))[0] != 200:
            self.refusals[f"{path.partition('/')[0].partition('?')[0]}: {reply[1].get('code', reply[0])}"] += 1
            await pause(began, 0.5)
        return reply[1]

    async def read_till(self, payment: Payment) -> Json:
        """The first call opens the request."""
        return await self.insist(payment.payee, f"requests/{payment.sale}?amount={payment.amount}", method="PUT")

    async def show_request(self, payment: Payment) -> str:
        """Returns the name of the request, once the payer has read it."""
        await self.read_till(payment)
        code = await self.insist(payment.payee, f"request?key={payment.sale}&amount={payment.amount}")
        return (await self.insist(payment.payer, "request/read", {"text": code["text"]}))["request"]

    async def follow_till(self, payment: Payment) -> None:
        """Looks at the till after each change, as the payee's page does."""
        stall, since = payment.payee, ""
        while payment.sale and now() < payment.at.get("payee", math.inf) + TILL_S:
            since = "&since=" + (await self.insist(stall, f"changes?seconds=2{since}"))["cursor"]
            till = await self.read_till(payment)
            if any(it["id"] == payment.id and it["is_new"] for it in till["arrivals"]):
                payment.at["counted by hand"] = now()
                await stall.call(f"requests/{payment.sale}/answer", {"id": payment.id}, method="PUT")
                till = await self.read_till(payment)
            payment.at.setdefault(till["advice"], now())
            if till["advice"] == "accept":
                return

    async def save(self, payment: Payment) -> None:
        self.payments.append(payment)
        payment.at["placed"] = now()
        key, order = f"order-{len(self.payments)}", {"to": payment.payee.address, "amount": payment.amount}
        if payment.sale:
            order["request"] = await self.show_request(payment)
            payment.at["ordered"] = now()
        codes: set[str] = set()
        while True:
            status, answer = await payment.payer.call("payments", order, key)
            if payment.id and answer.get("id", payment.id) != payment.id:
                self.wrong.append(f"one key signed {payment.id} and {answer['id']}")
            payment.id = answer.get("id", payment.id)
            if answer.get("saved"):
                payment.at["saved"] = now()
                return
            has_waited_out_cut = not payment.id and payment.began < self.healed
            if (
                answer.get("code") == "too-little"
                and has_waited_out_cut
                and self.has_spent_all_elsewhere(payment.payer)
            ):
                payment.is_overdraft = True
                return
            if status in (409, 422):
                self.wrong.append(f"a sound order of account {payment.payer.key} was refused: {answer}")
                return
            self.refusals.update({answer.get("code", str(status))} - codes)
            codes.add(answer.get("code", str(status)))
            await pause(payment.began)

    def has_spent_all_elsewhere(self, phone: Node) -> bool:
        """A cheat's order may wait for its look-up until the cut heals. Her phone then learns of her other spend."""
        twin = self.mesh.twins.get(phone)
        return any(p.payer is twin and p.id for p in self.payments) and all(p.payee is not phone for p in self.payments)

    async def follow(self, payment: Payment, side: str) -> None:
        """Waits for a verdict, and then for a final one. Unlike a look-up, waiting uses no radio."""
        phone, until = getattr(payment, side), self.TOLD if side == "payee" else "final"
        while True:
            status, answer = await phone.call(f"payments/{payment.id}/wait?until={until}&seconds=25")
            said = [status, until, answer.get("verdict", answer.get("code"))]
            payment.said[f"{side} {phone.key} ({phone.kind})"] = said
            if status == 200:
                until = "final"
                if side == "payee":
                    payment.at.setdefault("told", now())
                if answer["final"]:
                    payment.at[side] = now()
                    payment.verdicts.append((answer["verdict"], answer["moved"]))
                    return
            elif status != 204:
                await asyncio.sleep(0.5)

    async def pay(self, payment: Payment) -> None:
        await self.save(payment)
        if "saved" in payment.at:
            sides = (self.follow(payment, side) for side in ("payer", "payee"))
            await asyncio.gather(*sides, self.follow_till(payment))

    async def grant(self, payment: Payment, turn: asyncio.Semaphore) -> None:
        """The agency is asked last, so that it is not kept waiting for every grant at once."""
        async with turn:
            await self.save(payment)
        if "saved" in payment.at:
            await self.follow(payment, "payee")
            await self.follow(payment, "payer")

    async def trade(self, rate: float, seconds: float) -> dict[Payment, asyncio.Task]:
        """Open loop: each order is placed on time, and timed from then."""
        due, end, started = now(), now() + seconds, {}
        while (due := due + self.rng.expovariate(rate)) < end:
            await asyncio.sleep(due - now())
            home = self.rng.choice(self.mesh.honest)
            there = home if self.rng.random() < IN_VILLAGE else self.rng.choice(self.mesh.honest)
            payee = self.rng.choice(there[:STALLS] if self.rng.random() < TO_STALLS else there)
            payment = Payment(
                self.rng.choice([p for p in home if p is not payee]), payee, self.rng.randrange(100, 2000), due
            )
            if self.rng.random() >= self.args.bare:
                payment.sale = f"{self.rng.getrandbits(64):x}"
            started[payment] = self.spawn(self.pay(payment))
        await asyncio.sleep(end - now())
        return started

    def times(self, payments: Collection[Payment]) -> Json:
        refusals, self.refusals = self.refusals, Counter()
        sales, bare = [p for p in payments if p.sale], [p for p in payments if not p.sale]
        slowest = sorted(payments, key=lambda p: p.final_after(p.began) or math.inf)[-1 - len(payments) // 100 :]
        figures: Json = {"last": self.mesh.whereabouts([p.payee for p in slowest])} if payments else {}
        if sales:
            figures["hand_over_s"] = times(p.seconds_to("accept") for p in sales)
            figures["hand_over_or_risky_s"] = times(p.seconds_to("accept", "risky") for p in sales)
            figures["script_late_s"] = times((p.seconds_to("placed") for p in sales), 2)
            figures["request_read_s"] = times((p.seconds_to("ordered") for p in sales), 2)
            figures["counted_by_hand"] = sum("counted by hand" in p.at for p in sales)
            figures["saved_to_bare_address_s"] = times((p.seconds_to("saved") for p in bare), 2)
        return figures | {
            "payments": len(payments),
            "saved_s": times((p.seconds_to("saved") for p in sales or bare), 2),
            "told_s": times(p.seconds_to("told") for p in payments),
            "final_s": times(p.final_after(p.began) for p in payments),
            "unsaved": sum("saved" not in p.at for p in payments),
            "misses": sum(not p.final_at() for p in payments),
            "first_misses": [p.said for p in payments if not p.final_at()][:3],
            "orders_held_up_by": refusals,
        }

    async def boot(self, phone: Node, after: float) -> float:
        """Starts or restarts a phone. Returns the seconds until it first tells its balance and refuses an overdraft."""
        await asyncio.sleep(after)
        is_new = not phone.process
        if not is_new:
            await phone.stop()
        phone.start()
        began, link = now(), next(link for link in phone.links if link.kind != "uplink")
        while (reply := await phone.call(f"accounts/{phone.address}"))[0] != 200:
            await pause(began, 1)
        if is_new and not self.payments and reply[1]["balance"] != FUNDS:
            self.wrong.append(f"account {phone.key} joined with {reply[1]}")
        overdraft = {"to": (link.target if link.dialler is phone else link.dialler).address, "amount": 10**15}
        while (await phone.call("payments", overdraft, "overdraft"))[0] != 422:
            await pause(began, 1)
        self.ready_at[phone] = now()
        return now() - began

    def ready_for_good_at(self, phone: Node) -> float:
        """When it had told its balance and had last become ready. Infinite if it is waiting."""
        told_at, ready_at = self.ready_at.get(phone, -math.inf), self.waits.ready_at(phone)
        return max(told_at, ready_at) if ready_at and told_at > phone.started_at else math.inf

    async def boot_all(self, phones: list[Node], seconds: float) -> Json:
        meter, deadline = Meter(self.mesh), now() + seconds + self.args.limit
        tasks = [self.spawn(self.boot(phone, n * seconds / len(phones))) for n, phone in enumerate(phones)]
        await asyncio.sleep(seconds)
        first_times = await self.finish(tasks)
        self.waits.read()
        while now() < deadline and (
            math.inf in map(self.ready_for_good_at, phones) or now() < self.waits.last_change(phones) + STEADY_S
        ):
            await asyncio.sleep(5)
            self.waits.read()

        ready_at = {phone: self.ready_for_good_at(phone) for phone in phones}
        ranked = sorted(phones, key=ready_at.__getitem__)
        most_ready_at, last = min(now(), ready_at[ranked[len(ranked) * 9 // 10]]), ranked[-1 - len(ranked) // 100 :]
        last_start, connected_at = max(phone.started_at for phone in phones), self.mesh.connected_at()

        def ready_after(since: Callable[[Node], float]) -> list[float | None]:
            return times(max(0, at - since(phone)) if at < math.inf else None for phone, at in ready_at.items())

        return {
            "phones": len(phones),
            "after_last_start_s": ready_after(lambda _: last_start),
            "after_path_s": ready_after(connected_at.__getitem__),
            "can_pay_s": ready_after(lambda phone: phone.started_at),
            "first_could_pay_s": times(first_times),
            "no_path_s": times(connected_at[phone] - phone.started_at for phone in phones),
            "waited_again": self.waits.waited_again(phones),
            "misses": list(ready_at.values()).count(math.inf),
            "waited_s": self.waits.mean_seconds(phones, most_ready_at),
            "last": self.mesh.whereabouts(last) | self.waits.mean_seconds(last, now()),
        } | meter.read(most_ready_at)

    async def rest(self) -> int | None:
        """The seconds until no road is a quarter full. One phase's backlog must not count in the next."""
        meter, began, is_quiet = Meter(self.mesh), now(), False
        meter.sampling.cancel()
        while not is_quiet and now() < began + self.args.rest:
            await asyncio.sleep(3)
            meter.sample()
            is_quiet = meter.between(*meter.samples[-2:])[1]["road"] < RADIO["road"][0] / 4
        return round(now() - began) if is_quiet else None

    async def join(self) -> Json:
        lights = [phone for phone in self.mesh.phones if phone.kind == "light"]
        hops = self.mesh.hops()
        lights.sort(key=lambda phone: hops[phone] if self.args.warm else self.rng.random())
        return await self.boot_all(lights, len(lights) / self.args.join_rate)

    async def idle(self) -> Json:
        await asyncio.sleep(AWAKE_S)
        meter = Meter(self.mesh)
        await asyncio.sleep(self.args.idle)
        return {"misses": 0} | meter.read()

    async def peak(self, share: float = 1) -> Json:
        meter = Meter(self.mesh)
        started = await self.trade(self.args.rate * share, self.args.seconds)
        costs = await meter.read_aside()
        await self.finish(started.values())
        return self.times(started) | costs

    async def patchy(self) -> Json:
        silences = []

        async def fade() -> None:
            while True:
                await asyncio.sleep(self.rng.uniform(*UPLINK_UP_S))
                self.mesh.switch([self.mesh.uplink], False)
                silences.append(self.rng.randint(*UPLINK_SILENT_S))
                await asyncio.sleep(silences[-1])
                self.mesh.switch([self.mesh.uplink], True)

        meter, fading = Meter(self.mesh), self.spawn(fade())
        started = await self.trade(self.args.rate, self.args.patchy)
        costs = await meter.read_aside()
        await self.finish(started.values())
        fading.cancel()
        self.mesh.switch([self.mesh.uplink], True)
        return self.times(started) | costs | {"silences_s": silences}

    async def day(self) -> Json:
        return await self.peak(AVERAGE)

    async def aid(self) -> Json:
        meter, turn = Meter(self.mesh), asyncio.Semaphore(64)
        grants = [Payment(self.mesh.agency, phone, GRANT) for phone in self.mesh.phones]
        await self.finish([self.spawn(self.grant(grant, turn)) for grant in grants])
        return self.times(grants) | meter.read()

    async def cut(self) -> Json:
        mesh, meter = self.mesh, Meter(self.mesh)
        mesh.switch(mesh.cut, False)
        spends = []
        for cheat, twin in mesh.twins.items():
            twin.start()
            spends += [Payment(twin, mesh.agency, FUNDS), Payment(cheat, mesh.honest[cheat.village][0], 1500)]
        started = {spend: self.spawn(self.pay(spend)) for spend in spends}
        started |= await self.trade(self.args.rate, self.args.seconds)
        during, meter, self.healed = meter.read(), Meter(mesh), now()
        mesh.switch(mesh.cut, True)
        await self.finish(started.values())
        started = {payment: task for payment, task in started.items() if not payment.is_overdraft}
        waits = [p.final_after(self.healed) for p in started if (p.final_at() or math.inf) > self.healed]
        lost = sum(("lost", 0) in spend.verdicts for spend in spends)
        return (
            {"heal_to_final_s": times(waits), "shown_lost": lost}
            | self.times(started)
            | meter.read()
            | {"while_cut": during}
        )

    async def morning(self) -> Json:
        trade = self.spawn(self.trade(self.args.rate / 10, 60))
        figures = await self.boot_all(self.rng.sample(self.mesh.phones[1:], self.args.phones // 3), 60)
        return await self.after_restarts(figures, await trade)

    async def power(self) -> Json:
        started = await self.trade(self.args.rate, 10)
        phones = self.rng.sample(self.mesh.phones, self.args.phones)
        for phone in phones:
            assert phone.process
            phone.process.kill()
        lost = sum(phone.lose_unsynced_writes() for phone in phones)
        figures = await self.boot_all(phones, len(phones) / self.args.restart_rate)
        return await self.after_restarts(figures | {"unsynced_bytes_lost": lost}, started)

    async def after_restarts(self, figures: Json, started: dict[Payment, asyncio.Task]) -> Json:
        await self.finish(started.values())
        paid = self.times(started)
        return figures | {"paid": paid, "not_back": figures["misses"], "misses": figures["misses"] + paid["misses"]}

    async def move(self) -> Json:
        async def wander(here: list[Link], there: list[Link]) -> None:
            await asyncio.sleep(self.rng.uniform(0, MOVE_S))
            while True:
                self.mesh.switch(here, False)
                self.mesh.switch(there, True)
                here, there = there, here
                await asyncio.sleep(MOVE_S)

        walks = [self.spawn(wander(*move)) for move in self.mesh.moves]
        figures = await self.day()
        for walk in walks:
            walk.cancel()
        return figures

    async def audit(self) -> Json:
        """Every phone's final balance must become what the ledger's verdicts on our own orders make it."""
        mesh = self.mesh
        expected: dict[int | str, int] = defaultdict(lambda: FUNDS, self.funds)
        for task in self.tasks:
            task.cancel()
        unsure = {node.key for p in self.payments if not (p.verdicts or p.is_overdraft) for node in (p.payer, p.payee)}
        for p in (p for p in self.payments if p.verdicts):
            expected[p.payer.key] -= p.verdicts[0][1]
            expected[p.payee.key] += p.verdicts[0][1]
        for p in (p for p in self.payments if ("lost", 0) in p.verdicts):
            repaid = min(p.amount, expected[p.payer.key])  # A cheat's wallet repays from what a grant has left her.
            expected[p.payer.key] -= repaid
            expected[p.payee.key] += repaid

        async def balance(phone: Node, began: float) -> bool:
            while True:
                answer = (await phone.call(f"accounts/{phone.address}"))[1]
                if answer.get("balance") == answer.get("final_balance") == expected[phone.key]:
                    return True
                # It may be less until she has claimed all.
                if not 0 <= answer.get("balance", 0) <= expected[phone.key]:
                    self.wrong.append(f"account {phone.key} shows {answer}, and should have {expected[phone.key]}")
                    return False
                await pause(began, 2)

        sure = [phone for phone in mesh.phones if phone.key not in unsure]
        right = await self.finish([self.spawn(balance(phone, now())) for phone in sure])
        self.wrong += [f"{node.data.name} died" for node in mesh.nodes if node.process and node.process.poll()]
        await mesh.ledger.stop()
        mesh.end()
        self.check_ledger(
            {phone.address: expected[phone.key] for phone, is_right in zip(sure, right, strict=True) if is_right}
        )
        return {"balances_right": right.count(True), "misses": len(mesh.phones) - right.count(True)}

    def check_ledger(self, balances: dict[str, int]) -> None:
        def export(what: str) -> Iterable[dict[str, str]]:
            command = [self.args.kestrel, what, "--data", self.mesh.ledger.data]
            return csv.DictReader(
                subprocess.run(command, capture_output=True, text=True, check=True).stdout.splitlines()
            )

        posted = set()
        last: dict[str, int] = defaultdict(lambda: -1)
        settled: Counter[str] = Counter()
        ours = {node.address for node in (self.mesh.agency, *self.mesh.phones)}
        blocks = {row["id"]: row for row in export("dump") if row["account"] in ours}
        for row in export("postings"):
            if int(row["seq"]) != last[row["account"]] + 1:
                self.wrong.append(f"{row['id']} was settled twice or out of order")
            posted.add(row["id"])
            last[row["account"]] = int(row["seq"])
            settled[row["account"]] += int(row["change"])
            if row["id"] in blocks:
                settled[blocks[row["id"]]["to"]] += int(row["late"] or 0)
        self.wrong += [
            f"{who} showed {cents}, and has {settled[who]}" for who, cents in balances.items() if settled[who] != cents
        ]
        cheats = {cheat.key for cheat in self.mesh.twins}
        for p in self.payments:
            truth = ("applied", p.amount) if p.id in posted else ("lost", 0) if p.payer.key in cheats else None
            self.wrong += [
                f"{p.id} was shown as final and {told}, but is {truth}" for told in p.verdicts if told != truth
            ]
        orders = Counter((p.payer.address, p.payee.address, str(p.amount)) for p in self.payments if not p.is_overdraft)
        ordered = (row for row in blocks.values() if row["kind"] == "send" and not row["repays"])
        sends = Counter((row["account"], row["to"], row["amount"]) for row in ordered)
        self.wrong += [f"the order {order} was signed too often" for order in orders if sends[order] > orders[order]]

    async def ledger_blocks(self) -> int:
        return (await self.mesh.ledger.call("status"))[1].get("blocks", 0)

    async def phase(self, name: str) -> Json:
        gc.freeze()  # A collection that read the whole map would hold up every client.
        self.mesh.trade_elsewhere(SHARE_OF_PEAK.get(name, AVERAGE))
        if name == "audit":
            return await self.audit()
        began, blocks = now(), await self.ledger_blocks()
        figures = await getattr(self, name)()
        figures["ledger_blocks_s"] = round((await self.ledger_blocks() - blocks) / (now() - began))
        if name != "idle":
            self.mesh.trade_elsewhere(AVERAGE)
            figures["then_busy_s"] = await self.rest()
        return figures

    async def keep_telling_states(self) -> None:
        while True:
            await asyncio.sleep(10)
            self.waits.read()
            say(f"  {dict(self.waits.states())}")

    async def all(self) -> Json:
        mesh, task = self.mesh, asyncio.current_task()
        assert task
        asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, task.cancel)
        figures: Json = {
            "phones": self.args.phones,
            "seed": self.args.seed,
            "rate": self.args.rate,
            "accounts": self.args.phones + self.args.strangers,
            "rate_elsewhere": self.args.elsewhere,
            "links": len(mesh.links),
            "hops_to_gateway": spread(mesh.hops().values()),
            "hops_to_certified_node": spread(mesh.hops_to_certified_node().values()),
            "cores": len(os.sched_getaffinity(0)),
        }
        say(json.dumps(figures))
        if self.args.verbose:
            self.spawn(self.keep_telling_states())
        for node in mesh.nodes:
            if node.kind != "light":
                node.start()
        for node in mesh.nodes:
            while node.process and node.process.poll() is None and (await node.call("status"))[0] != 200:
                await asyncio.sleep(0.5)
        await asyncio.sleep(8)  # A ledger listens before it signs.
        for phase in ("join", *self.args.phases, "audit"):
            say(phase, "begins")
            figures[phase] = await self.phase(phase)
            if phase == "join":
                mesh.set_rates(1)
            say(phase, json.dumps(figures[phase]))
        misses = sum(figures[phase]["misses"] for phase in ("join", *self.args.phases, "audit"))
        return figures | {"misses": misses, "wrong": len(self.wrong), "first_wrong": self.wrong[:5]}


def arguments(phases: Collection[str]) -> argparse.Namespace:
    cli = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    cli.add_argument("kestrel", type=os.path.abspath)
    cli.add_argument("--phones", type=int, default=300)
    cli.add_argument(
        "--phases", type=lambda text: [p for p in text.split(",") if p], default="idle,peak,aid,cut,morning"
    )
    cli.add_argument("--rate", type=float, default=3.9, help="payments a second at the peak, and during the cut")
    cli.add_argument("--seconds", type=float, default=45, help="how long people pay in each phase, and the cut lasts")
    cli.add_argument("--bare", type=float, default=0.2, help="the share of payments that answer no request")
    cli.add_argument("--patchy", type=float, default=300, help="how long people pay in the patchy phase")
    cli.add_argument("--idle", type=float, default=120, help="how long the idle phase lasts")
    cli.add_argument(
        "--rest", type=float, default=90, help="the longest wait between phases for the roads to fall quiet"
    )
    cli.add_argument(
        "--warm",
        action="store_true",
        help="join nearest first on links 50 times as wide, to measure the later phases by themselves",
    )
    cli.add_argument("--limit", type=float, default=120, help="how long to wait after a phase's load")
    cli.add_argument("--join-rate", type=float, default=100, help="wallets started a second")
    cli.add_argument("--restart-rate", type=float, default=100, help="phones started a second after the power cut")
    cli.add_argument("--full", type=float, default=0.01, help="the share of phones that are full nodes")
    cli.add_argument("--certified", type=float, default=0.5, help="the share of those that are certified")
    cli.add_argument("--kiosks", action="store_true", help="also give each village a certified node")
    cli.add_argument("--trunks", type=int, default=TRUNKS, help="with 1, 2,500 phones are the busiest trunk of 6,667")
    cli.add_argument("--cut", choices=("trunk", "uplink"), default="trunk")
    cli.add_argument("--cheats", type=int, default=5)
    cli.add_argument(
        "--strangers", type=int, default=0, help="further accounts with no phone, which make proofs longer"
    )
    cli.add_argument("--elsewhere", type=int, default=0, help="payments a second among those, at the peak")
    cli.add_argument("--valley", action="store_true", help="400,000 accounts and 230 payments a second in all")
    cli.add_argument("--seed", type=int, default=random.randrange(10**6))
    cli.add_argument("--scratch", help="where the data folders go; use a tmpfs, or all phones wait for one disk")
    cli.add_argument("--forged", help="a folder that keeps what is forged, for later runs with the same arguments")
    cli.add_argument("--tally", action="store_true", help="count what the phones send, by kind of message")
    cli.add_argument("--logs", help="a folder for copies of the nodes' logs")
    cli.add_argument("--verbose", action="store_true")
    args = cli.parse_args()
    if unknown := set(args.phases) - set(phases):
        cli.error(f"no such phase: {unknown}")
    if args.valley:
        args.strangers, args.elsewhere = VALLEY_ACCOUNTS - args.phones, round(VALLEY_RATE - args.rate)
    if args.elsewhere and args.strangers < 200:
        cli.error("--elsewhere needs at least 200 --strangers")
    return args


def main(run: type[Run], kind_of_mesh: type[Mesh] = Mesh) -> None:
    args = arguments(run.PHASES)
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    sys.setswitchinterval(0.0002)  # Each system call of a client waits so long for the meters' thread.
    if args.tally:
        os.environ["KESTREL_LOG"] = "info,tally=debug"
    threads = int(Path("/proc/loadavg").read_text().split()[3].split("/")[1])
    if threads + 3 * args.phones > 0.9 * int(Path("/proc/sys/kernel/pid_max").read_text()):
        sys.exit("kernel.pid_max leaves too few threads for so many phones")
    with tempfile.TemporaryDirectory(prefix="catchment-", dir=args.scratch) as scratch:
        mesh = kind_of_mesh(args, Path(scratch))
        try:
            mesh.forge()
            mesh.mark_syncs()
            mesh.start_shapers()
            figures = asyncio.run(run(mesh).all())
        finally:
            mesh.end()
            if args.logs:
                os.makedirs(args.logs, exist_ok=True)
                for node in (node for node in mesh.nodes if node.process):
                    shutil.copy(node.log, Path(args.logs, f"{node.kind}-{node.key}-village-{node.village}.log"))
    print(json.dumps(figures))
    sys.exit(1 if figures["wrong"] else 2 if figures["misses"] else 0)


if __name__ == "__main__":
    main(Run)
