#!/usr/bin/env python3
"""Refunds, takings, notices and grants that are paid ahead, under the load and the faults of history.py.

    history_stalls.py run KESTREL DIR [--seed N] [--seconds S] [--mesh ...] [--faults ...]   record into DIR, and judge
    history_stalls.py judge DIR                                                              judge that record again
    history_stalls.py doctor DIR                                                             plant lies, to be caught

The agency runs too, and is killed, loses power, and is given old and empty disks. Of history.py's checks it makes those
that need no list of orders: the ledger, the dumps, forks and processes. DIR must be on a tmpfs.
Each command exits 1 if it finds something wrong.
"""

import argparse
import asyncio
import contextlib
import csv
import dataclasses
import datetime
import functools
import itertools
import json
import random
import shutil
import signal
import sys
import time
from collections import Counter, defaultdict
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import history
import history_calendar
import history_lies
import history_power
import rig

Json = dict[str, Any]
Finding = tuple[int, str, object]

FIRST_LIMITS = 100_000  # above any limit that a client chooses
ROUNDS, GRANTS = 6, 7_000  # a round's grants are of GRANTS plus its number
DAY_S = 86_400
TODAY = int(time.time()) // DAY_S * DAY_S
TAKINGS = f"takings?bounds={TODAY - DAY_S},{TODAY + 4 * DAY_S}"


class Stalls(history.Load):
    """Clients who also refund sales, add up their takings, and send notices."""

    def __init__(self, mesh: Any, seed: int, days_pass: bool) -> None:
        super().__init__(mesh, seed)
        # If days pass, every round falls due on the last day for selling.
        self.last_day = str(history_calendar.tomorrow()) if days_pass else None
        self.refunded: dict[Any, list[str]] = defaultdict(list)
        self.has_refunded: asyncio.Queue[Any] = asyncio.Queue()

    async def refund_a_sale(self) -> None:
        """Some are not final yet, and some are tapped thrice."""
        sales = [order for order in self.orders[-self.rng.choice((20, 100)) :] if order.id]
        if not sales:
            return
        sale = self.rng.choice(sales)
        self.refunded[sale.payee].append(sale.id)
        answers = await asyncio.gather(*(self.refund(sale.payee, sale.id) for _ in range(self.rng.choice((1, 1, 3)))))
        for status, refund in answers:
            if status == 200:
                self.has_refunded.put_nowait(sale.payee)
                await asyncio.sleep(self.rng.uniform(0, 10))
                await self.mesh.get(sale.payer, f"history/{refund['id']}")
                await self.refund(sale.payer, refund["id"])

    async def refund(self, stall: Any, sale: str) -> Any:
        return await self.mesh.call(stall, f"history/{sale}/refund", method="POST")

    async def welcome_back(self, node: Any) -> None:
        """After a start she also taps each recent refund again, until her wallet answers."""
        self.spawn(super().welcome_back(node))
        life = node.life
        for _ in range(60):
            await asyncio.sleep(0.4)
            if node.life != life:
                return
            await self.mesh.get(node, TAKINGS)
            if sales := self.refunded[node][-self.rng.choice((2, 50)) :]:
                await self.mesh.get(node, f"history/{self.rng.choice(sales)}")
                self.spawn(self.refund(node, self.rng.choice(sales)))

    async def add_up(self) -> None:
        await self.mesh.get(self.rng.choice(self.mesh.honest), TAKINGS)

    async def announce(self, agency: Any) -> None:
        number = next(self.keys)
        terms = {"currency": "KES", "time_zone": "UTC", "first_limit": FIRST_LIMITS + number, "text": f"<b>{number}"}
        terms |= {"last_selling_day": self.last_day}
        await self.mesh.call(agency, "notice", terms, method="PUT")

    async def pay_ahead(self, agency: Any) -> None:
        """Each round is run again and again, for other people too."""
        number, file = self.rng.randrange(ROUNDS), self.mesh.folder / f"round-{next(self.keys)}.csv"
        payees = self.rng.sample(self.mesh.honest, 3)
        file.write_text("address,cents\n" + "".join(f"{node.address},{GRANTS + number}\n" for node in payees))
        due = self.last_day or datetime.date.today() + datetime.timedelta(30 * (number + 1))
        words = ["grants", file, "--programme", f"Round {number}", "--due-on", due, "--pay", "--data", agency.data]
        done = await asyncio.to_thread(self.mesh.command, *words)
        names = [node.name for node in payees]
        self.mesh.note("round", cents=GRANTS + number, payees=names, error=done.returncode and done.stderr)


async def cut_power_after_refunds(faults: Any) -> None:
    while not faults.over.is_set():
        await faults.wait(3, 12)
        faults.load.has_refunded = asyncio.Queue()
        with contextlib.suppress(TimeoutError):
            stall = await asyncio.wait_for(faults.load.has_refunded.get(), 10)
            faults.note("power-after-a-refund", stall)
            await faults.cut_power([stall], [])


async def harm_agency(faults: Any, agency: Any) -> None:
    """An old or empty disk takes the notice's copy with it."""
    while not faults.over.is_set():
        await faults.wait(10, 30)
        how = faults.rng.choice(("kill", "power", "old", "empty"))
        faults.note(f"agency-{how}")
        if how == "power":
            faults.mesh.unpowered.add(agency)
        faults.mesh.kill(agency)
        if how in ("kill", "power"):
            faults.keep_old_disk(agency)
        else:
            agency.disk += 1
            shutil.rmtree(agency.data)
            (faults.mesh.forged / "keys" / "0.key.notice").unlink(missing_ok=True)
        if how == "old":
            shutil.copytree(agency.old_disk, agency.data)
        faults.mesh.start(agency)


async def play(mesh: Any, agency: Any, args: argparse.Namespace) -> None:
    load = Stalls(mesh, args.seed, args.days_pass)
    faults = history_power.Faults(mesh, load, args.seed)
    for notary in mesh.notaries:
        notary.start()
    faults.keep_old_disk(agency)
    mesh.start(agency)
    for node in mesh.nodes:
        with faults.out(node, "new"):
            mesh.start(node)
    if await history.settle(mesh, load, "start", history.SETTLE_S):
        return
    await asyncio.gather(*(faults.freeze(node, 0, 0, copy_disk=True) for node in mesh.nodes))
    mesh.command("mint", 10**7, "--name", "appeal", "--data", agency.data).check_returncode()
    clients = [(args.rate, load.shop), (args.rate * 4, load.browse), (args.rate / 2, load.refund_a_sale)]
    clients += [(args.rate, load.add_up), (0.1, load.set_limit), (0.3, lambda: load.announce(agency))]
    clients += [(0.3, lambda: load.pay_ahead(agency))]
    running = [load.spawn(load.every(*client)) for client in clients]
    aimed = [harm_agency(faults, agency)] + ([cut_power_after_refunds(faults)] if "power" in args.faults else [])
    if args.days_pass:
        aimed.append(history_calendar.pass_days(mesh, args.seconds * 0.6))
    await asyncio.gather(faults.rage(args.faults, args.seconds, args.gap), *aimed)
    for client in running:
        client.cancel()
    await asyncio.sleep(25)  # for the taps that follow the last start
    await history.settle(mesh, load, "healed", history.SETTLE_S)
    for task in list(load.tasks):
        if not task.cancel() and not task.cancelled():
            task.result()
    await asyncio.gather(*(history.last_look(mesh, load, node) for node in mesh.nodes))
    for node, path in itertools.product(mesh.honest, (TAKINGS, "wallet")):
        await mesh.get(node, path, last=True)
    mesh.note("end", largest_datagram=mesh.radio.largest.value)
    await asyncio.gather(*map(mesh.stop, mesh.nodes))
    for node in mesh.nodes:
        await mesh.dump(node, last=True)
    (mesh.folder / "postings.csv").write_text(mesh.command("postings", "--data", mesh.ledger.data).stdout)


class Judge:
    """The truth is the ledger's last dump, which history.py holds to the rule."""

    def __init__(self, folder: Path, record: history.Record) -> None:
        taps = [event for event in record.events if event.get("path", "").endswith("/refund")]
        others = [event for event in record.events if not event.get("path", "").endswith("/refund")]
        self.court: Any = history.Judge(dataclasses.replace(record, events=others))
        self.honest = {
            name: it["address"] for name, it in self.court.nodes.items() if it["address"] and not it["cheat"]
        }
        self.calls = [call for call in self.court.calls if call["node"] in self.honest]
        last = next(dump for dump in self.court.events["dump"] if dump["last"] and dump["node"] == "ledger")
        with (folder / "dumps" / last["file"]).open() as file:
            rows = list(csv.DictReader(file))
        self.sale_of = {row["id"]: row["name"].split(":")[1] for row in rows if row["name"].startswith("refund:")}
        self.repaid = {row["id"]: row["repays"] for row in rows if row["repays"]}
        self.taps = [call for call in taps if call["node"] in self.honest]
        # By sale, the first answer that called its refund saved.
        self.saved: dict[str, Json] = {}
        for call in self.taps:
            if call["status"] == 200 and call["answer"]["saved"]:
                self.saved.setdefault(call["path"].split("/")[1], call)

    def original(self, send: str) -> str:
        return self.original(self.repaid[send]) if send in self.repaid else send

    def was_refunded(self, sale: str, call: Json) -> bool:
        first = self.saved.get(sale)
        return first is not None and first["node"] == call["node"] and first["t"] < call["t0"]

    def answers(self, path: str) -> list[Json]:
        return [call for call in self.calls if call["status"] == 200 and call["path"].startswith(path)]

    def check_refunded_money(self) -> Iterator[Finding]:
        returned: Counter[str] = Counter()
        for send in self.court.sends:
            if sale := self.sale_of.get(self.original(send.id)):
                returned[sale] += send.moved
        for refund, sale in self.sale_of.items():
            block, sold = self.court.end[refund], self.court.end.get(sale)
            if not sold or (sold.account, sold.to, sold.amount) != (block.to, block.account, block.amount):
                yield 181, "a refund does not match its sale", block
            elif sold.verdict != "applied" or sale in self.sale_of:
                yield 181, "a rejected sale or a refund was refunded", block
            elif returned[sale] > sold.amount and block.account in self.honest.values():
                yield 180, "more than the price went back", block
        for sale, call in self.saved.items():
            if returned[sale] < self.court.end[sale].amount:
                yield 180, "a saved refund was not paid in full", call

    def check_taps(self) -> Iterator[Finding]:
        for call in self.taps:
            sale, answer = call["path"].split("/")[1], call["answer"]
            if call["status"] == 200 and self.was_refunded(sale, call):
                yield 180, "a second tap was taken", call
            if call["status"] == 500:
                yield 21, "a tap failed", call
            if call["status"] in (404, 422) and self.was_refunded(sale, call):
                yield 180, "a second tap was not told of the first", call
            is_repeat = call["status"] == 409 and answer["code"] == "already-refunded"
            if is_repeat and self.sale_of.get(answer["earlier"], sale) != sale:
                yield 180, "another sale's refund is named", call
            if is_repeat and answer["earlier"] not in self.sale_of and call["disk"] == self.last_disk(call["node"]):
                yield 180, "a refund is named that never settled", call

    def last_disk(self, node: str) -> int:
        return len(self.court.losses[node])

    def check_pages(self) -> Iterator[Finding]:
        for call in self.answers("history"):
            for entry in call["answer"].get("payments", [call["answer"]]):
                is_refund = entry["id"] in self.sale_of
                if is_refund and (entry.get("advice") or entry["refundable"] or not entry["refunds"]):
                    yield 182, "a refund is shown as a sale", call | {"answer": entry}
                if self.was_refunded(entry["id"], call) and (entry["refundable"] or entry["advice"] == "accept"):
                    yield 182, "a refunded sale is offered again", call | {"answer": entry}

    def takings_of(self, owner: str) -> Json:
        income = [it for it in self.court.sends if it.to == owner and self.original(it.id) not in self.sale_of]
        refunds = {sale: self.court.end[it].amount for it, sale in self.sale_of.items() if it.startswith(owner)}
        sales = len({self.original(it.id) for it in income if it.verdict == "applied" and it.amount > 0})
        taken, refunded = sum(it.moved for it in income), sum(refunds.values())
        return {"sales": sales, "taken": taken, "provisional": 0, "refunds": len(refunds), "refunded": refunded}

    def check_takings(self) -> Iterator[Finding]:
        truth = {name: self.takings_of(address) for name, address in self.honest.items()}
        most: dict[str, Json] = {}
        for call in self.answers("takings"):
            [period], node = call["answer"]["periods"], call["node"]
            final, earlier = period["taken"] - period["provisional"], most.get(node)
            if not 0 <= final <= truth[node]["taken"]:
                yield 183, "the final part is more than came", call
            if call.get("last") and not truth[node].items() <= period.items():
                yield 183, "the last takings are not the ledger's", (truth[node], call)
            if call["answer"]["incomplete"]:
                continue
            if period["refunds"] < sum(self.was_refunded(sale, call) for sale in self.saved):
                yield 184, "complete takings lack a saved refund", call
            if earlier and earlier["t"] < call["t0"] and final < earlier["final"]:
                disk = "the same" if earlier["disk"] == call["disk"] else "a lost"
                yield 184, f"complete takings have a lower final part, on {disk} disk", (earlier, call)
            if not earlier or final > earlier["final"]:
                most[node] = call | {"final": final}

    def check_notices(self) -> Iterator[Finding]:
        sent = [call for call in self.court.calls if call["path"] == "notice"]
        texts = {call["body"]["first_limit"]: call["body"]["text"] for call in sent}
        signed = [call["answer"]["notice"] for call in sent if call["status"] == 200]
        newest: dict[str, Json] = {}
        for call in self.calls:
            if call["path"] != "wallet" or call["status"] != 200:
                continue
            wallet, earlier = call["answer"], newest.get(call["node"])
            notice = wallet["notice"] or {"serial": 0, "first_limit": None, "text": None}
            if notice["text"] != texts.get(notice["first_limit"]):
                yield 185, "a notice that nobody sent", call
            if earlier and earlier["t"] < call["t0"] and notice["serial"] < earlier["serial"]:
                yield 185, "a device has gone back to an earlier notice", (earlier["serial"], call)
            if not earlier or notice["serial"] > earlier["serial"]:
                newest[call["node"]] = {"t": call["t"], "serial": notice["serial"]}
            if call.get("last") and signed and notice["serial"] < max(it["serial"] for it in signed):
                yield 186, "the last notice has not come", call
            follows = wallet["limit_origin"] == "default" and notice["first_limit"] is not None
            if wallet["limit"] != notice["first_limit"] if follows else wallet["limit"] >= FIRST_LIMITS:
                yield 187, "the limit is not the owner's, or else the notice's", call
        for earlier, later in itertools.pairwise(signed):
            if later["serial"] == earlier["serial"] or later["serial"] < earlier["serial"] - 1:
                yield 186, "the agency's serial number did not rise", (earlier, later)

    def check_grants(self) -> Iterator[Finding]:
        sends = [it for it in self.court.end.values() if it.kind == "send" and it.account not in self.court.owner]
        grants = {it.id: it for it in sends if GRANTS <= it.amount < GRANTS + ROUNDS and it.verdict == "applied"}
        paid = Counter((self.court.owner[grant.to], grant.amount) for grant in grants.values())
        rounds = [event for event in self.court.events["round"] if not event["error"]]
        for due in {(payee, event["cents"]) for event in rounds for payee in event["payees"]} | paid.keys():
            if paid[due] != 1:
                yield 196, f"a round paid an account {paid[due]} times", due
        if self.court.events["days-pass"]:
            yield from history_calendar.findings(self.court, grants)
            return
        for block in self.court.end.values():
            if block.source in grants:
                yield 197, "a grant was claimed before its day", block
        for call in self.answers("wallet"):
            listed = Counter((call["node"], grant["amount"]) for grant in call["answer"].get("paid_ahead", []))
            theirs = Counter({due: times for due, times in paid.items() if due[0] == call["node"]})
            if listed != theirs if call.get("last") else listed - theirs:
                yield 197, "a wallet lists other grants than the ledger", (theirs, call)

    def violations(self) -> Iterator[Finding]:
        for name in ("ledger", "dumps", "forks", "processes"):
            yield from getattr(self.court, f"check_{name}")()
        for event in self.court.events["settled"]:
            if event["complaints"]:
                yield 11, "the mesh did not settle", event
        for name in dir(self):
            if name.startswith("check_"):
                yield from getattr(self, name)()

    def summary(self) -> Json:
        def outcome(call: Json) -> str:
            return f"{call['status']} {(call['answer'] or {}).get('code', '')}".strip()

        repeats = [call for call in self.taps if self.was_refunded(call["path"].split("/")[1], call)]
        after_loss = [call for call in repeats if call["disk"] > self.saved[call["path"].split("/")[1]]["disk"]]
        return {
            "refunds": len(self.sale_of),
            "taps": Counter(map(outcome, self.taps)),
            "repeats_after_a_lost_disk": Counter(map(outcome, after_loss)),
            "takings": len(self.answers("takings")),
            "notices": Counter(outcome(call) for call in self.court.calls if call["path"] == "notice"),
            "rounds": Counter("failed" if event["error"] else "paid" for event in self.court.events["round"]),
            "days": history_calendar.reached(self.court),
            "power_cuts": len(self.court.events["lost-writes"]),
            "limits": Counter(call["answer"].get("limit_origin") for call in self.answers("wallet")),
            "faults": Counter(event["kind"] for event in self.court.events["fault"]),
        }


def judge(args: argparse.Namespace) -> bool:
    court, kinds = Judge(args.dir, history.Record.read(args.dir)), defaultdict(list)
    for promise, what, example in court.violations():
        kinds[f"P{promise} {what}"].append(example)
    for what, examples in sorted(kinds.items()):
        print(f"{what} ({len(examples)} times)", *(str(example)[:1500] for example in examples[:2]), sep="\n      ")
    print(json.dumps(court.summary() | {"violations": {what: len(examples) for what, examples in kinds.items()}}))
    return not kinds


def doctor(args: argparse.Namespace) -> bool:
    judge_type = functools.partial(Judge, args.dir)
    return history_lies.are_all_caught(history.Record.read(args.dir), judge_type, [history_lies.stall_lies])


def run(args: argparse.Namespace) -> bool:
    rig.HOST = rig.own_host()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    mesh: Any = history_power.Mesh(args)
    agency = history.Device(mesh, "agency", "F", 0)
    agency.flags += ["--ledger", f"{rig.HOST}:{mesh.ledger.port}"]
    shutil.copytree(mesh.forged / "all", agency.data)
    mesh.give_disk(agency)
    if args.days_pass:
        history_calendar.install(mesh.folder)
    mesh.radio.start()
    try:
        asyncio.run(play(mesh, agency, args))
    finally:
        for node in [*mesh.nodes, *mesh.notaries, agency]:
            node.kill()
        mesh.radio.process.kill()
        mesh.record.close()
    return judge(args)


def main() -> None:
    cli = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    commands = cli.add_subparsers(required=True)
    running, judging, doctoring = map(commands.add_parser, ("run", "judge", "doctor"))
    doctoring.set_defaults(command=doctor)
    running.set_defaults(command=run, loss=0.01)
    judging.set_defaults(command=judge)
    running.add_argument("kestrel")
    for command in running, judging, doctoring:
        command.add_argument("dir", type=Path)
    running.add_argument("--seed", type=int, default=random.randrange(10**9))
    running.add_argument("--seconds", type=float, default=120, help="of load and faults")
    running.add_argument("--mesh", default="llGl,llFll,lflG", help="as for history.py")
    running.add_argument("--cheats", type=int, default=2)
    faults = "power,kill,restart,pause,cut,village,uplinks,empty,old,double-spend,ledger-kill"
    running.add_argument("--faults", type=lambda text: text.split(","), default=faults)
    running.add_argument("--days-pass", action="store_true", help="grants fall due, and the last day for selling ends")
    running.add_argument("--gap", type=float, default=2, help="mean seconds between faults")
    running.add_argument("--rate", type=float, default=4, help="payments a second")
    args = cli.parse_args()
    sys.exit(not args.command(args))


if __name__ == "__main__":
    main()
