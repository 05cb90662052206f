#!/usr/bin/env python3
"""The main job: a valley that was cut off meets one that had a gateway, while people pay on both sides.

    merge_phones.py KESTREL [--scale F] [--phones N] [--keep DIR]

merge_valleys.py has the map. Every wallet is restored from its key, and its page stays open. All times are seconds from
the bridge coming up, and null is a miss: not by --limit.

warned_s, proved_s   The far node knows of every fork, and then rejects the last lost send of each.
agree_s              It counts the checkpoints that the ledger had at the start, and the gateway holds side b's sends.
singles_s            It also has singly each checkpoint that came in a roll-up.
final_s              Side b's sends are final at the far node. Both figures ask about a sample and the last sends.
phones               [p50, p90, p99, last] of when a cheated wallet shows the cheat as flagged and all its payments as
                     lost, and of when a wallet shows all its earlier payments as final.
sales                The same, from each order, for the payer's signature, for the stall's first sight of the payment,
                     for its first advice other than to wait, and for finality.
                     Orders name a bare address, so they include the look-up of a payee. Five cheats keep buying.
                     People trade until every wallet shows its earlier payments as final.
spent_accepted       Their sales that were accepted and lost, though ordered after the far node knew of the fork.
roads                The kilobytes that the busiest road carried away from the far node, in all and in each ten seconds.
shares               Where the time went, until the two nodes agreed and afterwards (merge_meter.py).

A run at full size needs 12 GB of --scratch, most of it for the notaries, 10 GB of --disk, and a core for 100 phones.
Every answer of a wallet is checked against the dumps, and those against the rule. At full size that last step takes
minutes and 10 GB, so --dump leaves it for `rule.py`. The last line is JSON. Exits 1 on a wrong answer, and 2 on a miss.
A wallet that is not restored in time is a miss too.
"""

import argparse
import asyncio
import gc
import json
import math
import os
import random
import resource
import signal
import subprocess
import sys
import tempfile
from collections import Counter
from collections.abc import Callable, Coroutine, Iterable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

import merge_answers
import merge_valleys
import rule
from catchment_mesh import TRUNKS, Json, Node, now, say
from catchment_mesh import times as ranks
from merge_answers import Answer, Pages
from merge_meter import Meter
from merge_valleys import Valleys

PHONES = 3_000
PEAK_A_PHONE, LEAST_RATE = 3.9 / 6_667, 0.5  # sales a second
CHEAT_EVERY_S, JOIN_RATE, REST_S, LAST_SALES_S, FILL_S = 10, 50, 15, 90, 600


@dataclass
class Sale:
    kind: str
    payer: Node
    stall: Node
    began: float
    id: str | None = None
    signed_at: float | None = None


def since(began: float, at: float | None) -> float | None:
    return None if at is None else max(0.0, at - began)


async def shown_balance(node: Node, owner: Node) -> float:
    """Not a number while it has none to show."""
    return (await node.call(f"accounts/{owner.address}"))[1].get("shown", math.nan)


def is_final(answer: Answer) -> bool:
    return answer.is_final


def is_told(answer: Answer) -> bool:
    return answer.advice != "wait"


class Run:
    def __init__(self, mesh: Valleys) -> None:
        self.mesh, self.args, self.rng = mesh, mesh.args, random.Random(mesh.args.seed)
        self.pages, self.began = Pages(), math.inf
        self.tasks: list[asyncio.Task] = []
        self.joined: set[Node] = set()
        self.sales: list[Sale] = []
        self.refusals: Counter[str] = Counter()
        self.reached: dict[str, float] = {}
        self.known_at: dict[Node, float] = {}  # when the far node knew of each cheat's fork
        self.earlier: dict[Node, list[str]] = {}  # each wallet's payments before the bridge came up
        self.lost: dict[Node, list[str]] = {}  # those that cheats made to it
        wallet_at = {phone.address: phone for phone in mesh.honest_of(mesh.phones)}
        for send, payee in mesh.sends["lost"].items():
            if payee in wallet_at:
                self.lost.setdefault(wallet_at[payee], []).append(send)

    def spawn(self, work: Coroutine) -> asyncio.Task:
        self.tasks.append(asyncio.create_task(work))
        return self.tasks[-1]

    async def start_full_nodes(self) -> None:
        ledger = self.mesh.ledger
        for node in self.mesh.full:
            node.start()
        for node in self.mesh.full:
            while (await node.call("status"))[0] != 200:
                rule.require(node.process and node.process.poll() is None, f"the {node.kind} node did not start")
                await asyncio.sleep(0.5)
        # A copied ledger waits for the gateways that it knew.
        while (await ledger.call("status"))[1].get("settlement") != "signing":
            subprocess.run([self.args.kestrel, "settlement", "overrule", "--data", ledger.data], capture_output=True)
            await asyncio.sleep(1)

    async def join(self, phone: Node, after: float) -> None:
        await asyncio.sleep(after)
        phone.start()
        while not (await phone.call("status"))[1].get("may_sign"):
            await phone.call("wallet/overrule", {"confirm": True})
            await asyncio.sleep(2)
        # An owner who has overruled may sign before her chain is back, and would then fork.
        node = self.mesh.gateway if phone in self.mesh.healthy else self.mesh.far
        while await shown_balance(phone, phone) != await shown_balance(node, phone):
            await asyncio.sleep(3)
        self.spawn(self.pages.follow(phone))
        for send in self.lost.get(phone, ()):
            while (await phone.call(f"history/{send}"))[0] != 200:
                await asyncio.sleep(2)
        while (await phone.call("history?limit=1"))[1].get("incomplete", True):
            await asyncio.sleep(2)
        self.joined.add(phone)

    async def say_joined(self) -> None:
        while True:
            await asyncio.sleep(30)
            say("wallets that are ready:", len(self.joined))

    async def join_all(self) -> int:
        """On wide links, nearest first. Returns how many were not ready in time. Those relay, and do not trade."""
        mesh, hops = self.mesh, self.mesh.hops()
        wallets = mesh.healthy + sorted(mesh.phones, key=lambda phone: hops[phone])
        if mesh.visitor:
            mesh.visitor.start()
            while not (await mesh.far.call("status"))[1].get("may_sign"):
                await asyncio.sleep(0.5)
            await mesh.visitor.stop()
            mesh.nodes.remove(mesh.visitor)
            return 0
        joins = [self.spawn(self.join(phone, place / JOIN_RATE)) for place, phone in enumerate(wallets)]
        progress = self.spawn(self.say_joined())
        late = (await asyncio.wait(joins, timeout=len(wallets) / JOIN_RATE + self.args.join_limit))[1]
        for join in (progress, *late):
            join.cancel()
        mesh.absent = set(wallets) - self.joined
        self.lost = {phone: sends for phone, sends in self.lost.items() if phone in self.joined}
        for phones in (mesh.healthy, mesh.line, *mesh.villages):
            for stall in mesh.stalls_of(phones):
                # The limit alone would make every provisional sale risky.
                await stall.call("wallet/limit", {"limit": 10**9}, method="PUT")
        return len(late)

    async def order(self, kind: str, payer: Node, stall: Node) -> None:
        sale = Sale(kind, payer, stall, now())
        self.sales.append(sale)
        key, order = f"sale-{len(self.sales)}", {"to": stall.address, "amount": self.rng.randint(1, 19)}
        while not sale.id:
            status, answer = await payer.call("payments", order, key)
            if status in (409, 422):  # Some have no money left, and an order may be just like an earlier payment.
                self.refusals[answer.get("code", str(status))] += 1
                sale.kind = "refused"
                return
            sale.id = answer.get("id")
            await asyncio.sleep(0 if sale.id else 1)
        sale.signed_at = now()

    async def trade(self, kind: str, markets: list[list[Node]], rate: float) -> None:
        """Open loop: each order is placed on time, and timed from then."""
        markets = [honest for market in markets if len(honest := self.mesh.honest_of(market)) > 1]
        while markets:
            await asyncio.sleep(self.rng.expovariate(rate))
            market = self.rng.choice(markets)
            stall = self.rng.choice(self.mesh.stalls_of(market))
            self.spawn(self.order(kind, self.rng.choice([it for it in market if it is not stall]), stall))

    async def cheat(self, phone: Node) -> None:
        stalls = self.mesh.stalls_of(next(it for it in (*self.mesh.villages, self.mesh.line) if phone in it))
        if phone.address in self.mesh.sends["last_lost"]:
            asking = self.spawn(self.await_forks([phone.address]))
            asking.add_done_callback(lambda _: self.known_at.setdefault(phone, now()))
            await asyncio.sleep(self.rng.uniform(0, CHEAT_EVERY_S))
            while stalls:
                await self.order("cheats", phone, self.rng.choice(stalls))
                await asyncio.sleep(CHEAT_EVERY_S)

    async def await_forks(self, accounts: Iterable[str]) -> float:
        """A node that is behind gives no provisional verdict, and no standing of an account that has been cleared."""
        at, far, last_lost = now(), self.mesh.far, self.mesh.sends["last_lost"]
        for account in accounts:
            while not (await far.call(f"standings/{account}"))[1].get("forked"):
                if (await far.call(f"payments/{last_lost[account]}"))[1].get("verdict") == "lost":
                    break
                await asyncio.sleep(0.3)
                at = now()
        return at

    async def await_all(self, node: Node, ids: Iterable[str], holds: Callable[[Json], bool]) -> float:
        """When the last of them came to hold. Only one is polled at a time, so as not to load the node."""
        at = now()
        for one in ids:
            while not ((reply := await node.call(f"payments/{one}"))[0] == 200 and holds(reply[1])):
                await asyncio.sleep(0.3)
                at = now()
        return at

    async def await_checkpoint(self, meter: Meter, number: int) -> float:
        while meter.statuses["far"].get("checkpoint", 0) < number:
            await asyncio.sleep(0.2)
        return now()

    async def await_singles(self, meter: Meter, number: int) -> float:
        await self.await_checkpoint(meter, number)
        while meter.statuses["far"].get("missing_checkpoints", 0):
            await asyncio.sleep(0.2)
        return now()

    async def reach(self, name: str, waiting: Coroutine) -> None:
        self.reached[name] = round(await waiting - self.began, 1)
        say(name, self.reached[name])

    def all_of(self, phone: Node, sends: list[str], holds: Callable[[Answer], bool]) -> float | None:
        times = [self.pages.first(phone, send, holds) for send in sends]
        return None if None in times else since(self.began, max((it for it in times if it), default=0))

    async def merge(self) -> Meter:
        mesh, forks, probes = self.mesh, self.mesh.sends["last_lost"].values(), self.mesh.sends["probes"]
        checkpoint = (await mesh.ledger.call("status"))[1]["checkpoint"]
        self.earlier = {phone: list(self.pages.said[phone]) for phone in mesh.honest_of(mesh.phones)}
        mesh.switch([mesh.bridge], True)
        self.began = now()
        meter = Meter(mesh, self.began)
        for work in (meter.run(), *map(meter.poll, mesh.full)):
            self.spawn(work)
        trade = [
            self.spawn(
                self.trade("merging", [mesh.line, *mesh.villages], max(LEAST_RATE, PEAK_A_PHONE * self.args.phones))
            ),
            self.spawn(self.trade("healthy", [mesh.healthy], LEAST_RATE)),
            *(self.spawn(self.cheat(phone)) for phone in mesh.cheats if phone in self.joined),
        ]
        goals = {
            "warned_s": self.await_forks(mesh.sends["last_lost"]),
            "proved_s": self.await_all(mesh.far, forks, lambda it: it["verdict"] == "lost"),
            "gateway_has_b_s": self.await_all(mesh.gateway, probes["b"], lambda it: it["verdict"] != "waiting"),
            "far_has_a_s": self.await_checkpoint(meter, checkpoint),
        }
        if not self.args.agree_only:
            goals["final_at_gateway_s"] = self.await_all(mesh.gateway, probes["b"], lambda it: it["final"])
            goals["final_s"] = self.await_all(mesh.far, probes["b"], lambda it: it["final"])
            goals["singles_s"] = self.await_singles(meter, checkpoint)
        await asyncio.wait([self.spawn(self.reach(*goal)) for goal in goals.items()], timeout=self.args.limit)

        def has_open_payments() -> bool:
            return any(self.all_of(phone, sends, is_final) is None for phone, sends in self.earlier.items())

        while not self.args.agree_only and now() < self.began + self.args.limit and has_open_payments():
            await asyncio.sleep(2)
        for task in trade:
            task.cancel()
        ended = now()
        while now() < ended + LAST_SALES_S and any(self.sale_wait(it, is_final) is None for it in self.honest_sales()):
            await asyncio.sleep(1)
        self.reached = dict.fromkeys(goals, math.inf) | self.reached
        return meter

    async def fill_gaps(self) -> None:
        """A dump needs every single checkpoint. Nothing is timed any more, so the rest come on wide links."""
        if (await self.mesh.far.call("status"))[1].get("missing_checkpoints"):
            self.mesh.set_rates(50)
            self.mesh.switch([self.mesh.bridge], True)
        while (await self.mesh.far.call("status"))[1].get("missing_checkpoints"):
            await asyncio.sleep(1)

    def honest_sales(self) -> list[Sale]:
        return [sale for sale in self.sales if sale.kind in ("merging", "healthy")]

    def sale_wait(self, sale: Sale, holds: Callable[[Answer], bool]) -> float | None:
        return since(sale.began, self.pages.first(sale.stall, sale.id, holds))

    def sales_figures(self, kind: str, start: float = 0, end: float = math.inf) -> Json:
        sales = [sale for sale in self.sales if sale.kind == kind and start <= sale.began - self.began < end]
        advice = ([it.advice for it in self.pages.said[sale.stall].get(sale.id or "", ())] for sale in sales)
        return {
            "count": len(sales),
            "first_advice": Counter(next((it for it in each if it != "wait"), "none") for each in advice),
            "signed_s": ranks(since(sale.began, sale.signed_at) for sale in sales),
            "seen_s": ranks(self.sale_wait(sale, lambda _: True) for sale in sales),
            "told_s_p50_by_minute": [
                ranks(self.sale_wait(it, is_told) for it in sales if (it.began - self.began) // 60 == minute)[:1]
                for minute in range(math.ceil(max((sale.began - self.began for sale in sales), default=0) / 60))
            ],
            "told_s": ranks(self.sale_wait(sale, is_told) for sale in sales),
            "final_s": ranks(self.sale_wait(sale, is_final) for sale in sales),
        }

    def phones_figures(self) -> Json:
        hops = self.mesh.hops()
        phases = {
            "flagged_s": (self.lost, lambda it: it.is_payer_flagged or it.shown == "lost"),
            "rejected_s": (self.lost, lambda it: it.shown == "lost"),
            "final_s": (self.earlier, is_final),
        }
        figures: Json = {"cheated": len(self.lost), "hops": ranks(hops.values())}
        for name, (sends, holds) in phases.items():
            times = {phone: self.all_of(phone, ids, holds) for phone, ids in sends.items()}
            last = sorted(times, key=lambda phone: math.inf if times[phone] is None else times[phone] or 0)[-5:]
            figures[name] = ranks(times.values())
            figures[f"{name}_misses"] = list(times.values()).count(None)
            figures[f"{name}_p50_by_ten_hops"] = [
                ranks(time for phone, time in times.items() if (hops[phone] - 1) // 10 == tens)[:1]
                for tens in range(math.ceil(max(hops.values(), default=0) / 10))
            ]
            figures[f"{name}_last"] = [
                {"folder": it.data.name, "hops": hops[it], "payments": len(sends[it]), "s": ranks([times[it]])[0]}
                for it in last
            ]
        return figures

    def figures(self, meter: Meter) -> Json:
        agree_s = max(self.reached["gateway_has_b_s"], self.reached["far_has_a_s"])
        times = self.reached | {"agree_s": agree_s}
        return {
            **{name: None if time == math.inf else time for name, time in times.items()},
            "gateway_behind_s": meter.gateway_behind_s(),
            "phones": self.phones_figures(),
            "sales": {
                "merging, until agreed": self.sales_figures("merging", end=agree_s),
                "merging, afterwards": self.sales_figures("merging", start=agree_s),
                **{kind: self.sales_figures(kind) for kind in ("merging", "healthy", "cheats")},
                "refused": self.refusals,
            },
            "shares": {"until agreed": meter.shares(0, agree_s), "afterwards": meter.shares(agree_s, math.inf)},
            **meter.costs(),
        }

    def check(self) -> Json:
        """The nodes have stopped. The ledger's verdict counts where it has a final one, and else the far node's."""
        mesh, kestrel = self.mesh, self.args.kestrel
        wanted = {send for said in self.pages.said.values() for send in said}
        with ThreadPoolExecutor() as pool:
            far, settled = pool.map(lambda it: merge_answers.read_blocks(kestrel, it, wanted), (mesh.far, mesh.ledger))
        blocks = settled | far | {send: block for send, block in settled.items() if block.final}
        wrong = merge_answers.check(mesh, self.pages, blocks)
        spent = [
            sale
            for sale in self.sales
            if sale.began > self.known_at.get(sale.payer, math.inf)
            and (sale.id not in blocks or blocks[sale.id].verdict == "lost")
            and self.sale_wait(sale, lambda it: it.advice == "accept") is not None
        ]
        wrong += [
            f"account {sale.stall.key} accepted {sale.id}, whose payer was known to have forked" for sale in spent
        ]
        answers = sum(len(answers) for said in self.pages.said.values() for answers in said.values())
        figures = {"answers": answers, "spent_accepted": len(spent), "wrong": len(wrong), "first_wrong": wrong[:5]}
        if self.args.dump:
            with open(self.args.dump, "w") as file:
                subprocess.run([kestrel, "dump", "--data", mesh.far.data], stdout=file, check=True)
            return figures | {"rule": "not checked"}
        gc.disable()  # It would go over millions of blocks again and again, and they form no cycle.
        checked = [len(rule.check(rule.read(merge_valleys.dump(kestrel, it.data)))) for it in (mesh.far, mesh.ledger)]
        return figures | {"rule": checked}

    async def all(self) -> Json:
        mesh, task = self.mesh, asyncio.current_task()
        assert task
        asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, task.cancel)
        say("starting the full nodes")
        await self.start_full_nodes()
        say("joining")
        not_joined = await self.join_all()
        mesh.set_rates(1)
        await asyncio.sleep(REST_S)
        say("the bridge is up; wallets that are not ready:", not_joined)
        meter = await self.merge()
        for task in self.tasks:
            if task.done() and not task.cancelled():
                task.result()
            task.cancel()
        figures = {"scale": self.args.scale, "wallets": self.args.phones, "seed": self.args.seed}
        figures |= {"cores": len(os.sched_getaffinity(0)), "not_joined": not_joined} | self.figures(meter)
        say("before the checks:", json.dumps(figures))
        rule.require(all(node.process and node.process.poll() is None for node in mesh.nodes), "a node died")
        await asyncio.wait_for(self.fill_gaps(), FILL_S)
        await asyncio.gather(*(node.stop() for node in mesh.full))
        mesh.end()
        return figures | self.check()


def options() -> argparse.ArgumentParser:
    cli = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    cli.add_argument("kestrel", type=os.path.abspath)
    cli.add_argument("--scale", type=float, default=1, help="of the economy, and by default of the phones")
    cli.add_argument("--phones", help="light wallets in the valley that was cut off; merges.py takes N,N,...")
    cli.add_argument("--trunks", type=int, default=TRUNKS, help="pairs of roads that lead to the far node's village")
    cli.add_argument("--seed", type=int, default=random.randrange(10**6))
    cli.add_argument("--keep", type=Path, help="forge into this folder, or use what an earlier run has forged there")
    cli.add_argument("--forge-with", help="for a program with no `forge --fill-ledger`: one with the same formats")
    cli.add_argument("--scratch", help="where the data folders go; use a tmpfs, or all phones wait for one disk")
    cli.add_argument("--disk", help="where those of the three full nodes go instead, to count their time on a disk")
    cli.add_argument("--prepare", action="store_true", help="only fill the folder of --keep")
    cli.add_argument("--limit", type=float, default=1800, help="give up so many seconds after the bridge came up")
    cli.add_argument("--join-limit", type=float, default=900, help="the longest wait for the wallets to be restored")
    cli.add_argument("--agree-only", action="store_true", help="end once the two nodes agree")
    cli.add_argument("--dump", type=Path, help="write the far node's dump here, and do not run rule.py")
    cli.add_argument("--logs", type=Path, help="keep the nodes' logs in this folder")
    cli.add_argument("--verbose", action="store_true")
    return cli


def main() -> int:
    args = options().parse_args()
    args.phones = round(PHONES * args.scale) if args.phones is None else int(args.phones)
    args.warm, args.phases = True, []
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with (
        tempfile.TemporaryDirectory(prefix="merge-", dir=args.scratch) as scratch,
        tempfile.TemporaryDirectory(prefix="merge-", dir=args.disk or args.scratch) as disk,
    ):
        forged = args.keep or Path(scratch) / "forged"
        merge_valleys.prepare(args, forged)
        if args.prepare:
            return 0
        mesh = Valleys(args, forged, Path(scratch))
        try:
            mesh.copy_folders(Path(disk))
            mesh.start_shapers()
            figures = asyncio.run(Run(mesh).all())
        finally:
            mesh.end()
            if args.logs:
                mesh.keep_logs(args.logs)
    print(json.dumps(figures))
    if figures["wrong"]:
        return 1
    has_missed = None in figures.values() or figures["not_joined"] or figures["phones"]["rejected_s_misses"]
    return 2 if has_missed or figures["phones"]["final_s_misses"] and not args.agree_only else 0


if __name__ == "__main__":
    try:
        sys.exit(main())
    except rule.Wrong as wrong:
        sys.exit(f"wrong: {wrong}")
