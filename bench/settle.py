#!/usr/bin/env python3
"""Settlement over satellite uplinks: what it costs in bytes, and how long it takes.

    settle.py KESTREL CASE... [--scale F] [--gateways N] [--crash-every S] [--paying N] [--seed N]

same     every gateway holds the whole three-day backlog (12 million blocks at scale 1)
relayed  the same, but it came to them in bundles, so their folders are half the size
valleys  each holds its own valley's backlog, and the first three quarters of the next valley's
history  a gateway that was away fetches settled history: 23 payments and one checkpoint a second
peak     230 payments a second, from one phone behind each gateway; one payment in 20 is followed until it is final
day      one gateway's uplink for --day seconds, while the rest of the valley pays 23 times a second; use --paying 4

With --paying, two light wallets behind each of so many gateways trade until every gateway has the backlog. In
`day` all are behind the one gateway, and four pairs pay as often as a catchment does.

Enrolments and grants are settled beforehand. "One copy" is what a lone gateway with the whole backlog uploads over a
quick link that loses nothing. Bytes are counted on the wire, headers and acknowledgements included, until every
gateway holds everything as final. Prints one line of JSON a case; exits 1 on a wrong answer.

At scale 1 a gateway takes about 1.6 GB of memory, its folder included, so use --shares on a machine with under 128 GB.
That run takes an hour. If time runs out, SIGUSR1 makes the uplinks ten times as fast.
"""
import argparse
import csv
import json
import multiprocessing
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import busy
import economy
import paying
import rig
import rule
import settled
from gateways import Coordinator, Gateway, Share, copy_folder, has_final
from paying import RADIO

QUICK = {"rate": 2_000_000, "delay_s": 0.005}
RESIDENTS, BACKLOG, PAYMENTS_A_SECOND = 400_000, 6_000_000, 23
PEAK, FOLLOWED, PATIENCE_S, CLIENTS = 230, 20, 120, 7
BACKLOGS = ("same", "relayed", "valleys")
CASES = (*BACKLOGS, "history", "peak", "day")
# A side whose wallets claim in batches claims the rest at its end. Three quarters of a valley would then fork from the whole.
FORGE_FLAGS = {"valleys": ["--exact-minutes"], "history": ["--settled"], "peak": ["--settled"], "day": ["--settled-all"]}
WARM_UP_S = 90
SEGMENT_BLOCKS = 4_000_000 // 3


class Rows(list):
    """Stands in for a CSV writer."""

    writerow = list.append


def wallets(args):
    """The accounts that pay during a backlog. They come after the residents and the gateways."""
    first = args.accounts + 1 + args.gateways
    return range(first, first + 2 * args.paying)


def trade(args, case):
    """The grants, and each side's rows. Side `whole` has every payment."""
    rng, grants = random.Random(args.seed), Rows()
    world = economy.Economy(args.accounts, rng)
    everyone = economy.Side("all", {}, grants)
    for who in [*sorted(world.residents), *wallets(args)]:
        everyone.pay(0, economy.AGENCY, who, economy.GRANT)

    def among(people, payments, seconds, start=1):
        side = economy.Side("", everyone.balances, Rows())
        side.trade(world, people, payments, start, start + seconds)
        return side.out

    if case == "peak":
        return grants, {"whole": []}
    if case == "day":
        seconds = WARM_UP_S + args.day
        return grants, {"whole": among(world.residents, (seconds + 5) * args.elsewhere, seconds, int(time.time()))}
    if case == "history":
        return grants, {"whole": among(world.residents, args.history * PAYMENTS_A_SECOND, args.history)}
    payments, count = int(BACKLOG * args.scale), economy.VALLEYS
    if case in ("same", "relayed"):
        return grants, {"whole": among(world.residents, payments, 3 * economy.DAY)}
    valleys = [among(world.valleys(i, i + 1), payments // count, 3 * economy.DAY) for i in range(count)]
    sides = {f"valley-{i}": rows + valleys[i - 1][: len(rows) * 3 // 4] for i, rows in enumerate(valleys)}
    sides["whole"] = [row for rows in valleys for row in rows]
    return grants, {name: sorted(rows, key=lambda row: row[0]) for name, rows in sides.items()}


class Run:
    """One case, in a folder of its own. The forged network that an earlier run left there is used again."""

    def __init__(self, args, case, folder):
        self.args, self.case, self.folder, self.nodes, self.gateways = args, case, folder / "run", [], []
        self.trace, self.forged, self.paid = folder / "trace.csv", folder / "forged", []
        self.fingerprints = []
        self.uplink = {"rate": args.rate, "delay_s": 0.7, "loss": args.loss}
        self.keys, self.payers = range(args.accounts + 1, args.accounts + 1 + args.gateways), range(1, 1 + args.gateways)
        if args.resume:
            self.paid = json.loads((self.folder / "paid.json").read_text())
        else:
            shutil.rmtree(self.folder, ignore_errors=True)
            self.folder.mkdir(parents=True)
        if not self.forged.exists():
            self.write_trace()
            flags = FORGE_FLAGS.get(case, [])
            keys = [*self.keys, *self.payers]
            rig.forge(args.kestrel, folder / "sides.csv", folder / "forging", [*keys, *wallets(args)], flags, certified=keys)
            (folder / "forging").rename(self.forged)
        self.addresses, self.whole = rig.addresses(self.forged), "relayed" if case == "relayed" else "whole"
        self.sides = [f"valley-{i}" for i in range(economy.VALLEYS)] if case == "valleys" else [self.whole]
        claims = Counter(row[3] for row in settled.traced(self.trace, "whole"))
        self.payments, self.new_blocks = claims[0] + claims[1], claims[0] + 2 * claims[1]

    def write_trace(self):
        grants, sides = trade(self.args, self.case)
        forged = [name for name in sides if name != "whole" or self.case != "valleys" or not self.args.one_copy]
        for path, names in ((self.trace, ["whole"]), (self.trace.with_name("sides.csv"), forged)):
            with open(path, "w", newline="") as file:
                out = csv.writer(file, lineterminator="\n")
                out.writerows([("time", "side", "payer", "payee", "amount", "received"), *grants])
                out.writerows((row[0], name, *row[2:]) for name in names for row in sides[name])

    def start(self, name, source, key, role="node", flags=()):
        node = rig.Node(self.args.kestrel, self.forged, copy_folder(source, self.folder / name), key, role)
        node.flags += flags
        self.nodes.append(node)
        node.start()
        return node

    def star(self, name, folder, sides, shape):
        """A ledger and its gateways, all started, and their uplinks, which are down."""
        ledger = self.start(name, folder, "ledger", "ledger")
        links = [rig.Link(ledger, **shape, seed=self.args.seed + i) for i, _ in enumerate(sides)]
        gateways = [
            self.start(f"{name}-gateway-{i}", self.forged / side, key, flags=["--ledger", link.address])
            for i, (side, key, link) in enumerate(zip(sides, self.keys, links))
        ]
        for node in gateways:
            rig.wait_for(node.status, 600, "start")
        await_signing(ledger)
        return ledger, gateways, links

    def drain(self, ledger, gateways, links, blocks):
        """Raises the links, and waits until so many blocks are final everywhere."""
        began = time.monotonic()
        for link in links:
            link.up = True
        for node in (ledger, *gateways):
            rig.wait_for(lambda: rig.is_settled(node.status(), blocks), self.args.limit, "settlement")
        return {"all_final_s": round(time.monotonic() - began, 1), "up": carried(links, "far"), "down": carried(links, "near")}

    def settle(self, name, folder, side):
        """One gateway and a quick link. Returns the stopped ledger, how many blocks it holds, and the bytes up."""
        ledger, gateways, links = self.star(name, folder, [side], QUICK)
        blocks = gateways[0].status()["blocks"]
        up = self.drain(ledger, gateways, links, blocks)["up"]
        for node in (ledger, *gateways):
            node.stop()
        shutil.rmtree(gateways[0].data)
        return ledger, blocks, up

    def ledger_folder(self, side):
        """A ledger's folder with this side's log, from which it fills its database."""
        folder = shutil.copytree(self.forged / "ledger", self.folder / "filled-ledger")
        return shutil.copytree(self.forged / side, folder, dirs_exist_ok=True)

    def relay(self):
        """Makes the side `relayed`: the whole backlog as a gateway has it after merges, with aggregate signatures only."""
        giver = self.start("giver", self.forged / "whole", self.keys[0])
        getter = self.start("getter", self.forged / "all", self.keys[1], flags=["--peer", f"{rig.HOST}:{giver.port}"])
        rig.wait_for(lambda: rig.agreed([giver, getter]), self.args.limit, "merge")
        for node in (giver, getter):
            node.stop()
        (self.forged / "relayed").mkdir()
        for file in (self.forged / "all").iterdir():
            shutil.move(getter.data / file.name, self.forged / "relayed")
        shutil.rmtree(giver.data)

    def close_segment(self, side):
        """`forge` writes one long segment, which a running node would have closed. Gateways can then share it."""
        node = self.start(f"closing-{side}", self.forged / side, self.keys[0])
        if rig.wait_for(node.status, 600, "start")["blocks"] >= SEGMENT_BLOCKS:
            rig.wait_for((node.data / "lattice.snapshot").exists, 600, "snapshot")
            node.stop()
            for file in node.data.iterdir():
                if file.stem.isdigit() or file.name in ("blocks.log", "lattice.snapshot"):
                    file.replace(self.forged / side / file.name)
        node.kill()
        shutil.rmtree(node.data)

    def prepare(self):
        """Makes what a backlog's run starts from. `before` is a ledger that has settled the enrolments and grants."""
        if self.case in BACKLOGS and not (self.forged / "before").exists():
            if self.sides == ["relayed"]:
                self.relay()
            closing = ThreadPoolExecutor().map(self.close_segment, self.sides)
            ledger, blocks, _ = self.settle("before", self.forged / "ledger", "all")
            list(closing)
            (self.forged / "blocks-before").write_text(str(blocks))
            ledger.data.rename(self.forged / "before")

    def backlog(self):
        args, (host, port) = self.args, self.args.coordinator.split(":")
        before, blocks = self.forged / "before", int((self.forged / "blocks-before").read_text())
        ledger, coordinator = self.start("ledger", before, "ledger", "ledger"), Coordinator((host, int(port)), self.forged)
        links = [rig.Link(ledger, **self.uplink, seed=args.seed + i, host=host) for i in range(args.gateways)]
        signal.signal(signal.SIGUSR1, lambda *_: speed_up(links))
        coordinator.plan = {
            "gateways": [(self.sides[i * len(self.sides) // len(links)], self.keys[i], link.address) for i, link in enumerate(links)],
            "files": {side: [file.name for file in (self.forged / side).iterdir()] for side in self.sides},
            "listen": rig.HOST if host == rig.HOST else "0.0.0.0",
            "blocks": blocks + self.new_blocks,
        } | {"shares": args.shares or 1, "seed": args.seed, "crash_every": args.crash_every}
        if not args.shares:
            share = Share(args.kestrel, "%s:%d" % coordinator.server_address, 0, self.folder / "gateways", self.forged, args.second_disk)
            share.nodes = self.gateways
            threading.Thread(target=share.run, daemon=True).start()
        rig.wait_for(lambda: coordinator.all("started"), args.limit, "start")
        await_signing(ledger)
        self.crowd = crowd = paying.Crowd(ledger, self.start_wallets(coordinator.gateways(), host), args.seed)
        figures = self.watch(ledger, coordinator, links, until=lambda status: has_final(status, coordinator.plan["blocks"]))
        paid_until_drained = len(crowd.payments)
        lone = None if args.one_copy else ThreadPoolExecutor().submit(self.settle, "lone", before, self.whole)
        figures |= self.watch(ledger, coordinator, links, until=lambda _: coordinator.all("caught_up") or self.is_out_of_time())
        crowd.stop()
        if args.watch:
            print("slowest:", json.dumps(crowd.slowest(self.began)), file=sys.stderr, flush=True)
        figures |= {"people": crowd.figures(0), "people_after_the_crashes": crowd.figures(paid_until_drained)}
        self.paid += [(it.payer.number, it.payee.number, it.amount, 1) for it in crowd.payments]
        figures |= {"crashes": sum(coordinator.all("crashes")), "gateway_heap_mb": max(coordinator.all("heap_mb"))}
        if self.is_out_of_time():
            (self.folder / "paid.json").write_text(json.dumps(self.paid))
            figures["interrupted_s"] = figures.pop("all_final_s")
            figures["final_at_gateways"] = sorted(sum(coordinator.all("final"), []))
            sys.exit(f"interrupted: {json.dumps(figures)}")
        if figures["last_rate"] != args.rate:
            figures["sped_up_s"] = figures.pop("all_final_s")
        in_all = coordinator.plan["blocks"] + 2 * len(self.paid)
        rig.wait_for(lambda: rig.is_settled(ledger.status(), in_all), 120, "end of settlement")
        rig.wait_for(lambda: set(coordinator.all("digest") or ()) == {(ledger.status() or {}).get("digest")}, 300, "equal digests")
        coordinator.phase = "over"
        self.fingerprints = sum(rig.wait_for(lambda: coordinator.all("dumps"), args.limit, "dumps"), [])
        one_copy = args.one_copy or lone.result()[2]
        for way in ("up", "up_when_drained"):
            figures[f"copies_{way}"] = round(figures[way] / one_copy, 2)
        return ledger, self.gateways, figures | {"one_copy": one_copy}

    def is_out_of_time(self) -> bool:
        return time.monotonic() - self.began > self.args.interrupt

    def start_wallets(self, gateways, host=rig.HOST):
        people, count = [], self.args.paying
        for i, key in enumerate(wallets(self.args)):
            gateway = gateways[i // 2 * len(gateways) // count]
            radio = rig.Link(gateway, **RADIO, loss=self.args.loss, seed=i, host=host, node_host=gateway.host)
            radio.up = True
            node = rig.Node(self.args.kestrel, self.forged, self.folder / f"wallet-{i}", key)
            node.flags += ["--light", "--peer", radio.address]
            self.nodes.append(node)
            node.start()
            people.append(paying.Person(key, self.addresses[key], node))
        return list(zip(people[::2], people[1::2]))

    def watch(self, ledger, coordinator, links, until):
        """Takes a backlog's run into its next phase, and to the end of that."""
        if coordinator.phase == "starting":
            coordinator.phase, self.began, self.heap_mb = "draining", time.monotonic(), 0
            for link in links:
                link.up = True
        else:
            coordinator.phase = "drained"
        shown_at = 0
        while not until(status := ledger.status()) or not status:
            now, self.heap_mb = time.monotonic() - self.began, max(self.heap_mb, ledger.heap_mb())
            rule.require(now < self.args.limit, f"no settlement in {now:.0f} s")
            has_died = any(report.get("died") for report in list(coordinator.reports.values()))
            rule.require(ledger.process.poll() is None and not has_died, "a node died")
            if self.args.watch and status and now >= shown_at:
                shown_at = now + 10
                print(json.dumps({"s": round(now)} | self.progress(ledger, status, coordinator, links)), file=sys.stderr, flush=True)
            time.sleep(0.1)
        took, up = round(time.monotonic() - self.began, 1), carried(links, "far")
        if coordinator.phase == "draining":
            return {"drained_s": took, "up_when_drained": up}
        figures = {"all_final_s": took, "up": up, "down": carried(links, "near"), "ledger_heard": status["heard_bytes"]}
        return figures | {"last_rate": links[0].rate, "ledger_heap_mb": round(self.heap_mb), "ledger_cpu_s": round(ledger.cpu_s(), 1)}

    def progress(self, ledger: rig.Node, status: dict, coordinator: Coordinator, links: list[rig.Link]) -> dict:
        """The figures so far, so that a run that is cut short still has some."""
        final = sorted(sum(coordinator.all("final"), [])) or [0]
        return {
            "final_at_ledger": status["blocks"] - status["provisional"],
            "final_at_gateways": [final[0], final[len(final) // 2], final[-1]],
            "caught_up": sum(count >= coordinator.plan["blocks"] for count in final),
            "crashes": sum(coordinator.all("crashes")),
            "up": carried(links, "far"),
            "down": carried(links, "near"),
            "rate": links[0].rate,
            "ledger_cpu_s": round(ledger.cpu_s()),
            "people": self.crowd.figures(0),
            "ledger_heard": status["heard_bytes"],
        }

    def close(self, ledger, gateways):
        """Stops the gateways once all agree, and returns them."""
        rig.wait_for(lambda: rig.agreed([ledger, *gateways]), 60, "agreement")
        for node in gateways:
            node.stop()
        return gateways

    def history(self):
        ledger, gateways, links = self.star("ledger", self.ledger_folder("whole"), ["all"], self.uplink)
        figures = self.drain(ledger, gateways, links, ledger.status()["blocks"])
        return ledger, self.close(ledger, gateways), figures

    def day(self):
        ledger, (gateway,), links = self.star("ledger", self.ledger_folder("all"), ["all"], self.uplink)
        blocks, links[0].up = ledger.status()["blocks"], True
        others = rig.Node(self.args.kestrel, self.forged, shutil.copytree(self.forged / "all", self.folder / "others"), self.keys[1], "replay")
        others.flags += [self.forged / "whole", "--ledger", f"{rig.HOST}:{ledger.port}"]
        self.nodes.append(others)
        others.start(stdin=subprocess.PIPE)
        rig.wait_for(lambda: (others.status() or {}).get("peers"), 600, "start")
        crowd = paying.Crowd(ledger, self.start_wallets([Gateway(rig.HOST, gateway.port)]), self.args.seed)
        others.process.stdin.write(f"{self.args.elsewhere}\n".encode())
        others.process.stdin.flush()

        def counts():
            link = links[0]
            return [ledger.status()["blocks"], *(counted[way] for counted in (link.bytes, link.packets) for way in (link.far, link.near))]

        time.sleep(WARM_UP_S)
        before, early = counts(), len(crowd.payments)
        time.sleep(self.args.day)
        new_blocks, up, down, *packets = (late - early for early, late in zip(before, counts()))
        crowd.stop()
        figures = {"people": crowd.figures(early), "up": up, "down": down, "blocks_a_second": round(new_blocks / self.args.day, 1)}
        figures["MB_a_day"] = {way: round(figures[way] * economy.DAY / self.args.day / 1e6, 1) for way in ("up", "down")}
        figures["heard"] = {"ledger": ledger.status()["heard_bytes"], "gateway": gateway.status()["heard_bytes"]}
        figures["packets_a_second"] = [round(count / self.args.day, 2) for count in packets]
        self.paid = [(it.payer.number, it.payee.number, it.amount, 1) for it in crowd.payments]
        self.drain(ledger, [gateway], links, blocks + self.new_blocks + 2 * len(self.paid))
        self.payments = new_blocks // 2
        return ledger, self.close(ledger, [gateway]), figures

    def peak(self):
        sides, loss = ["all"] * self.args.gateways, {"loss": self.args.loss}
        ledger, gateways, links = self.star("ledger", self.ledger_folder("all"), sides, self.uplink)
        radios = [rig.Link(gateway, **RADIO, **loss, seed=i) for i, gateway in enumerate(gateways)]
        phones = [
            self.start(f"phone-{key}", self.forged / "all", key, flags=["--peer", radio.address])
            for key, radio in zip(self.payers, radios)
        ]
        for link in links + radios:
            link.up = True
        for phone in phones:
            rig.wait_for(lambda: (phone.status() or {}).get("may_sign"), 600, "wallet that may sign")
        blocks, before = ledger.status()["blocks"], {way: carried(links, way) for way in ("far", "near")}
        rng, due, orders = random.Random(self.args.seed), 0, []
        weights = [rng.lognormvariate(0, 0.5) for _ in phones]
        while (due := due + rng.expovariate(PEAK)) < self.args.peak:
            (i,), amount = rng.choices(range(len(phones)), weights), rng.randint(1, 15)
            payee = rng.choice([who for who in self.payers if who != self.payers[i]])
            self.paid.append((self.payers[i], payee, amount, 1))
            order = {"to": self.addresses[payee], "amount": amount}
            orders.append((due, phones[i].client(), gateways[i].client(), order, len(orders)))
        # One Python process cannot keep up with so many calls, and would hold up the links' threads too.
        with multiprocessing.get_context("spawn").Pool(CLIENTS) as pool:
            shares = [(time.monotonic() + 3, orders[i::CLIENTS]) for i in range(CLIENTS)]
            waits = sum(pool.starmap(pay_all, shares, chunksize=1), [])
        self.payments, self.new_blocks = len(orders), 2 * len(orders)
        drained = self.drain(ledger, gateways, links, blocks + self.new_blocks)
        figures = {"up": drained["up"] - before["far"], "down": drained["down"] - before["near"], "followed": len(waits)}
        for name, values in zip(("gateway_to_final_s", "pay_to_final_s", "pay_to_saved_s"), zip(*waits)):
            figures[name] = {"p50": busy.quantile(values, 0.5), "p99": busy.quantile(values, 0.99), "max": busy.quantile(values, 1)}
        figures |= {"processes": len(self.nodes), "ledger_heard": ledger.status()["heard_bytes"]}
        return ledger, self.close(ledger, gateways), figures

    def measure(self):
        ledger, stopped, figures = {"history": self.history, "peak": self.peak, "day": self.day}.get(self.case, self.backlog)()
        ledger.stop()
        gateways = 1 if self.case in ("history", "day") else self.args.gateways
        for way in ("up", "down"):
            figures[f"{way}_a_payment"] = round(figures[way] / self.payments, 2)
        figures["down_a_payment_a_gateway"] = round(figures["down"] / self.payments / gateways, 2)
        size = {"accounts": len(self.addresses), "processes": 1 + gateways, "payments": self.payments}
        figures = {"case": self.case} | size | {"blocks": self.new_blocks} | figures
        if self.args.watch:
            print("not yet checked:", json.dumps(figures), file=sys.stderr, flush=True)
        ended = {"ledger": str(ledger.data), "gateways": [str(node.data) for node in stopped]}
        (self.folder / "ended.json").write_text(json.dumps(ended | {"fingerprints": self.fingerprints, "paid": self.paid}))
        if self.args.unchecked:
            return figures | {"dumps_checked": 0}
        return figures | settled.check(self.args.kestrel, self.folder.parent)


def await_signing(ledger):
    """A copied ledger waits for the gateways that it knew, whose links are still down. We know that it is not behind."""
    def signs():
        state = (ledger.status() or {}).get("settlement")
        if state == "listening":  # It may not know yet whom it waits for, so once is not always enough.
            subprocess.run([ledger.binary, "settlement", "overrule", "--data", ledger.data], capture_output=True)
        return state == "signing"

    rig.wait_for(signs, 600, "signing ledger")


def pay_all(began, orders):
    calls, waits = [], []
    for due, phone, gateway, order, number in orders:
        time.sleep(max(0, began + due - time.monotonic()))
        arguments = (phone, gateway, order, str(number), began + due, None if number % FOLLOWED else waits)
        calls.append(threading.Thread(target=pay, args=arguments))
        calls[-1].start()
    for call in calls:
        call.join()
    return waits


def pay(phone, gateway, order, key, due, waits):
    """The gateway is the phone's only witness, so a payment is saved just after it has reached the gateway."""

    def until(ask, field):
        while not ((answer := ask()) and answer[field]) and time.monotonic() < due + PATIENCE_S:
            time.sleep(0.2)
        return answer, time.monotonic()

    saved, saved_at = until(lambda: phone.call("payments", order, key), "saved")
    if waits is not None:
        there, here = (until(lambda: saved and node.call(f"payments/{saved['id']}"), "final")[1] for node in (gateway, phone))
        waits.append((there - saved_at + RADIO["delay_s"] if saved and saved["saved"] else PATIENCE_S, here - due, saved_at - due))


def speed_up(links: list[rig.Link]) -> None:
    for link in links:
        link.rate *= 10


def carried(links, way):
    return sum(link.bytes[getattr(link, way)] for link in links)


if __name__ == "__main__":
    cli = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    cli.add_argument("kestrel")
    cli.add_argument("cases", nargs="+", choices=CASES)
    cli.add_argument("--scale", type=float, default=0.02, help="of the accounts and the backlog")
    cli.add_argument("--history", type=int, default=3600, help="seconds of it")
    cli.add_argument("--peak", type=int, default=120, help="seconds of it")
    cli.add_argument("--day", type=int, default=240, help="seconds of it")
    cli.add_argument("--elsewhere", type=int, default=PAYMENTS_A_SECOND, help="payments a second in `day`")
    cli.add_argument("--gateways", type=int, default=60)
    cli.add_argument("--crash-every", type=float, default=2, help="seconds between kills until the backlog has drained")
    cli.add_argument("--paying", type=int, default=0, help="gateways with people behind them, during a backlog")
    cli.add_argument("--rate", type=float, default=10_000, help="of an uplink, in bytes a second each way")
    cli.add_argument("--loss", type=float, default=0.02)
    cli.add_argument("--seed", type=int, default=1)
    cli.add_argument("--limit", type=float, default=3600, help="give up on any step after this many seconds")
    cli.add_argument("--watch", action="store_true", help="show the figures so far, every 10 s")
    cli.add_argument("--keep", type=Path, help="leave the folders and logs here, and forge only if that was not done")
    cli.add_argument("--forge-only", action="store_true", help="with --keep")
    cli.add_argument("--interrupt", type=float, default=float("inf"), metavar="S", help="with --keep: kill all nodes after so long, once drained")
    cli.add_argument("--resume", action="store_true", help="go on from their folders; the figures are of this part alone")
    cli.add_argument("--unchecked", action="store_true", help="with --keep: leave the check to settled.py")
    cli.add_argument("--one-copy", type=int, metavar="BYTES", help="as an earlier run has measured it, which saves time")
    cli.add_argument("--second-disk", type=Path, metavar="DIR", help="an empty folder for a third of the gateways")
    cli.add_argument("--shares", type=int, help="the backlog's gateways are on so many machines, which run gateways.py")
    cli.add_argument("--coordinator", default=f"{rig.HOST}:0", metavar="IP:PORT", help="where those find this one")
    args = cli.parse_args()
    if "valleys" in args.cases and args.gateways < economy.VALLEYS:
        cli.error(f"each of the {economy.VALLEYS} valleys needs a gateway")
    args.accounts = max(240, int(RESIDENTS * args.scale))
    for case in args.cases:
        with tempfile.TemporaryDirectory() as scratch:
            run = Run(args, case, (args.keep or Path(scratch)) / case)
            try:
                run.prepare()
                if not args.forge_only:
                    print(json.dumps(run.measure()), flush=True)
            except rule.Wrong as wrong:
                sys.exit(f"wrong: {wrong}")
            finally:
                for node in run.nodes + run.gateways:
                    node.kill()
