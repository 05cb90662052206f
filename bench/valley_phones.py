"""One catchment of valley.py: the map of catchment_mesh.py with uplinks to other machines, and its clients.

The clients keep no state. After a power cut they place every order again with its key, and look each payment up again.
"""

import argparse
import asyncio
import csv
import gc
import hashlib
import itertools
import math
import multiprocessing
import os
import shutil
import socket
import subprocess
from collections.abc import Callable
from functools import partial
from ipaddress import IPv4Address
from pathlib import Path
from typing import Any

import rig
import rule
import settled
from catchment import TILL_S, Run, pause
from catchment_mesh import TRUNKS, Json, Link, Mesh, Meter, Node, now, spread
from valley_machine import LEDGER_PORT, TALLY, Machine, fingerprint
from valley_plan import CUT_OFF, Order, Phone, Plan

PHONES_A_SECOND = 100  # that join, are started again, or are audited
FIRST_ROAD_PORT, FIRST_LINK_PORT = 8100, 8600


class Catchment(Mesh):
    def __init__(self, plan: Plan, number: int, kestrel: str, data: Path, ip: str | None = None) -> None:
        """`ip` is this machine's, if there are others. A loopback address cannot send to those."""
        self.ip = ip
        args = argparse.Namespace(kestrel=kestrel, phones=plan.phones, seed=plan.seed + number, limit=plan.join)
        vars(args).update(full=0.01, certified=0.5, warm=True, join_rate=PHONES_A_SECOND, trunks=TRUNKS, kiosks=False)
        vars(args).update(phases=[], cut="uplink", cheats=0, elsewhere=0, tally=False, verbose=False)
        self.next_ip: str | None = None
        self.link_ports = itertools.count(FIRST_LINK_PORT)
        super().__init__(args, data)
        for phone in self.phones:
            phone.key = int(phone.key) + number * plan.phones
        self.by_account = {int(phone.key): phone for phone in self.phones}
        self.visitors: list[Node] = []
        for _, order in plan.double_spends:
            if order.payer.catchment == number:
                stall = self.by_account[order.payee.account]
                self.visitors.append(Node(self, order.payer.account, "light", stall.village))
                self.by_account[order.payer.account] = self.visitors[-1]
                self.link(self.visitors[-1], stall, "village")

    def new_place(self) -> tuple[IPv4Address, int]:
        ip, port = super().new_place()
        return (IPv4Address(self.next_ip), next(self.link_ports)) if self.next_ip else (ip, port)

    def link(self, dialler: Node, target: Node, kind: str) -> Link:
        self.next_ip = self.ip if kind in ("road", "uplink") else None
        link = super().link(dialler, target, kind)
        self.next_ip = None
        return link

    def keep_share(self, hosts: list[str]) -> None:
        """Deals the villages out to these machines, and keeps this one's. Only roads cross between them.

        The first has only the gateway's village. Among a thousand busy phones a gateway gets a fiftieth of a core.
        """
        ips = [socket.gethostbyname(host) for host in hosts]
        # The others are dealt in order of their full nodes, which take nearly all of the disk.
        ranked = sorted(self.villages[1:], key=lambda village: sum(phone.kind != "light" for phone in village))
        host_of = {village[0].village: ip for village, ip in zip(ranked, itertools.cycle(ips[1:]), strict=False)}
        host_of[self.gateway.village] = ips[0]
        for port, road in enumerate((link for link in self.links if link.kind == "road"), FIRST_ROAD_PORT):
            road.target.ip, road.target.port = IPv4Address(host_of[road.target.village]), port
        self.phones = [phone for phone in self.phones if host_of[phone.village] == self.ip]
        self.visitors = [phone for phone in self.visitors if host_of[phone.village] == self.ip]
        self.by_account = {int(phone.key): phone for phone in self.phones + self.visitors}

    def dial(self, hosts: list[str]) -> None:
        """Replaces the gateway's uplink by one to each host."""
        self.gateway.flags.remove("--ledger")
        self.gateway.flags.remove(f"{self.uplink.ip}:{self.uplink.port}")
        self.cut = []
        for host in hosts:
            self.ledger = Node(self, "ledger", "ledger")
            self.ledger.ip, self.ledger.port = IPv4Address(socket.gethostbyname(host)), LEDGER_PORT
            self.cut.append(self.link(self.gateway, self.ledger, "uplink"))

    def install(self, forged: Path) -> None:
        (self.folder / "keys").mkdir(parents=True)
        shutil.copy(forged / "network.json", self.folder)
        for account, phone in self.by_account.items():
            for name in (f"{account}.key", f"{account}.key.limit"):
                if (forged / "keys" / name).exists():  # the previous release forges no limit
                    shutil.copy(forged / "keys" / name, self.folder / "keys")
            if phone.kind != "light":
                shutil.copytree(forged / "all", phone.data)
        subprocess.run(["sync", "--file-system", self.folder], check=True)


def new_blocks(kestrel: str, accounts: set[str] | None, data: Path) -> Json:
    """What a disk has of these accounts, or of all, beyond their forged blocks."""
    lines = (line.decode() for line in settled.export(kestrel, "dump", data))
    try:
        rows = csv.DictReader(
            line for n, line in enumerate(lines) if not n or not accounts or line.partition(".")[0] in accounts
        )
        columns = ("id", "anchored", "verdict", "final", "moved")
        return {"blocks": [[row[column] for column in columns] for row in rows if int(row["seq"]) > 1]}
    except rule.Wrong as wrong:
        return {"blocks": [], "failed": str(wrong)}


def sale_key(order: Order) -> str:
    return hashlib.sha256(order.key.encode()).hexdigest()[:16]


class Phones(Machine):
    def __init__(self, args: argparse.Namespace) -> None:
        super().__init__(args)
        self.record("boot")
        ip = None if IPv4Address(self.ip).is_loopback else self.ip
        self.mesh = Catchment(self.plan, self.number, self.kestrel, self.data, ip)
        self.mesh.dial(self.ledgers)
        self.everyone = self.mesh.phones
        if args.tally:
            self.mesh.args.tally, self.mesh.environment = True, os.environ | TALLY
        if args.hosts:
            self.mesh.keep_share(args.hosts)
            self.mesh.args.join_rate *= len(self.mesh.phones) / self.plan.phones
        addresses = rig.addresses(self.forged)
        self.mesh.addresses = {account: addresses[account] for account in self.plan.residents}
        self.data, self.joining = self.mesh.folder, Run(self.mesh)
        self.orders = [it for it in self.plan.orders.values() if self.is_here(it.payer) or self.is_here(it.payee)]
        # By key: the id that a payer's phone shows, and when the payee's showed it as final.
        self.ids: dict[str, str] = {}
        self.final_at: dict[str, float] = {}

    def is_here(self, phone: Phone) -> bool:
        return phone.catchment == self.number and phone.account in self.mesh.by_account

    def run(self) -> None:
        is_restart = self.mesh.folder.exists()
        if is_restart:
            ours = {phone.address for phone in self.everyone}
            self.record_disks("disk-after-cut", partial(new_blocks, self.kestrel, ours))
            for phone in self.mesh.phones:
                (phone.data / "api-token").unlink(missing_ok=True)
        else:
            self.mesh.install(self.forged)
        self.mesh.start_shapers()
        asyncio.run(self.live(is_restart))
        self.record_readiness()
        self.stop({node.data.name: node.process for node in self.mesh.nodes if node.process})
        self.record_disks("last-disk", partial(fingerprint, self.kestrel))

    def end(self) -> None:
        self.mesh.end()

    def record_readiness(self) -> None:
        """When each phone last started, and when it last became able to pay."""
        self.joining.waits.read()
        offset = self.now() - now()
        for phone in self.mesh.phones:
            at = self.joining.waits.ready_at(phone)
            started, ready = round(phone.started_at + offset, 1), at and round(at + offset, 1)
            self.record("ready", account=phone.key, kind=phone.kind, started=started, ready=ready)

    def record_disks(self, event: str, read_full: Callable[[Path], Json]) -> None:
        with multiprocessing.get_context("spawn").Pool(min(8, os.cpu_count() or 1)) as pool:
            for is_light, read in ((False, read_full), (True, partial(new_blocks, self.kestrel, None))):
                phones = [phone for phone in self.mesh.by_account.values() if (phone.kind == "light") == is_light]
                for phone, disk in zip(phones, pool.imap(read, [phone.data for phone in phones]), strict=True):
                    self.record(event, account=phone.key, light=is_light, **disk)

    async def live(self, is_restart: bool) -> None:
        gc.freeze()  # A collection that read the whole map would hold up every client.
        work = [self.restart() if is_restart else self.join(), self.meter(), self.audit()]
        work += [self.watch_gateway()] if self.mesh.gateway in self.mesh.phones else []
        work += [self.cut_off()] if self.number in CUT_OFF else []
        work += [self.pay(order) for order in self.orders if self.is_here(order.payer)]
        work += [self.follow(order, "in") for order in self.orders if self.is_here(order.payee)]
        work += [self.follow_till(order) for order in self.orders if order.is_sale and self.is_here(order.payee)]
        try:
            await asyncio.wait_for(asyncio.gather(*work), self.until(self.plan.stop))
        except TimeoutError:
            self.record_usage()

    async def join(self) -> None:
        for phone in self.mesh.phones:
            if phone.kind != "light":
                phone.start()
        await asyncio.sleep(self.until(-self.plan.join))
        asyncio.get_running_loop().call_later(self.until(-10), self.mesh.set_rates, 1)
        for visitor in self.mesh.visitors:
            visitor.start()
        joined = self.joining.spawn(self.joining.join())
        await asyncio.sleep(self.until(0))
        wrong = list(self.joining.wrong)  # From now on a first balance may differ from the grant.
        self.record("joined", **await joined, wrong=wrong)

    async def restart(self) -> None:
        async def boot(after: float, phone: Node) -> float:
            await asyncio.sleep(after)
            await asyncio.to_thread(phone.start)  # A busy disk must not hold up the clients.
            while not (await phone.call("status"))[1].get("may_sign"):
                await pause(phone.started_at, 1)
            return now() - phone.started_at

        self.mesh.set_rates(1)
        self.record("restarting")
        phones = [self.mesh.gateway, *self.mesh.rng.sample(self.everyone[1:], self.plan.phones - 1)]
        after = {phone: n / PHONES_A_SECOND for n, phone in enumerate(phones)}
        boots = [self.joining.spawn(boot(after[phone], phone)) for phone in self.mesh.phones]
        await asyncio.sleep(len(phones) / PHONES_A_SECOND)
        waits = await self.joining.finish(boots)
        started = {phone.key: round(self.now() - (now() - phone.started_at), 1) for phone in self.mesh.phones}
        self.record("restarted", can_pay_s=spread(waits), misses=waits.count(None), started=started)

    async def cut_off(self) -> None:
        for at, is_up in ((self.plan.cut, False), (self.plan.heal, True)):
            await asyncio.sleep(self.until(at))
            self.mesh.switch(self.mesh.cut, is_up)

    async def ask(self, event: str, account: int, path: str, body: Json | None = None, key: str | None = None) -> Any:
        sent = self.now()
        status, told = await self.mesh.by_account[account].call(path, body, key)
        self.record(event, account=account, order=key, sent=sent, status=status, told=told)
        return status, told

    async def until_running(self, phone: Phone, due: float) -> None:
        await asyncio.sleep(self.until(due))
        while not self.mesh.by_account[phone.account].process:
            await asyncio.sleep(0.5)

    async def read_till(self, order: Order) -> Json:
        """The first call opens the request."""
        await self.until_running(order.payee, order.due)
        stall = self.mesh.by_account[order.payee.account]
        return await self.joining.insist(stall, f"requests/{sale_key(order)}?amount={order.amount}", method="PUT")

    async def read_request(self, order: Order) -> str:
        """Returns the name of the payee's request, once the payer has read it."""
        await self.read_till(order)
        payer, stall = (self.mesh.by_account[phone.account] for phone in (order.payer, order.payee))
        code = await self.joining.insist(stall, f"request?key={sale_key(order)}&amount={order.amount}")
        return (await self.joining.insist(payer, "request/read", {"text": code["text"]}))["request"]

    async def follow_till(self, order: Order) -> None:
        """Looks at the till after each change. If no note has come, the payee counts the payment by hand."""
        stall, since, last = self.mesh.by_account[order.payee.account], "", None
        while True:
            sent = max(self.now(), order.due)
            till = await self.read_till(order)
            id = self.ids.get(order.key)
            if any(it["id"] == id and it["is_new"] for it in till["arrivals"]):
                await stall.call(f"requests/{sale_key(order)}/answer", {"id": id}, method="PUT")
                self.record("counted-by-hand", order=order.key)
                till = await self.read_till(order)
            if till["advice"] != last:
                last = till["advice"]
                self.record("till", account=stall.key, order=order.key, sent=sent, status=200, told={"advice": last})
            if last == "accept" or now() > self.final_at.get(order.key, math.inf) + TILL_S:
                return
            since = "&since=" + (await self.joining.insist(stall, f"changes?seconds=2{since}"))["cursor"]

    async def pay(self, order: Order) -> None:
        await self.until_running(order.payer, order.due)
        began, body = now(), {"to": self.mesh.addresses[order.payee.account], "amount": order.amount}
        if order.is_sale:
            body["request"] = await self.read_request(order)
        while True:
            status, told = await self.ask("order", order.payer.account, "payments", body, order.key)
            if "id" in told:
                self.ids[order.key] = told["id"]
            if told.get("saved"):
                return await self.follow(order, "out")
            if status in (409, 422):
                return
            await pause(began)

    async def follow(self, order: Order, direction: str) -> None:
        """Reads the history whenever it changes, as the page does, until the payment is final. This uses no radio."""
        own, other = (order.payer, order.payee) if direction == "out" else (order.payee, order.payer)
        await self.until_running(own, order.due)
        phone, began, since, last = self.mesh.by_account[own.account], now(), "", None
        history = f"history?direction={direction}&with={self.mesh.addresses[other.account]}"
        while True:
            sent = self.now()
            status, changes = await phone.call(f"changes?seconds=20{since}")
            page: Json = {}
            if status == 200:
                since = f"&since={changes['cursor']}"
                if money := changes["wallet"]["money"]:
                    self.record("money", account=own.account, sent=sent, status=status, told=money)
                sent = self.now()
                status, page = await phone.call(history)
            entries = [it for it in page.get("payments", []) if it["amount"] == order.amount and not it["repays"]]
            if last != (status, entries):
                last = status, entries
                for entry in entries or [{}]:
                    self.record("entry", account=own.account, order=order.key, sent=sent, status=status, told=entry)
            if any(not entry["can_flip"] for entry in entries):
                if direction == "in":
                    self.final_at[order.key] = now()
                return
            if status != 200:
                since = ""
                await pause(began, 1)

    async def watch_gateway(self) -> None:
        while True:
            await asyncio.sleep(2)
            await self.ask("status", int(self.mesh.gateway.key), "status")

    async def meter(self) -> None:
        await asyncio.sleep(self.until(0))
        while True:
            meter = Meter(self.mesh)
            self.record_usage()
            await asyncio.sleep(60 - (self.now() + 1) % 60 + 1)
            figures = await meter.read_aside()
            rates = meter.between(meter.samples[0], meter.samples[-1])[0]
            uplinks = [[round(rates[link.index].out), round(rates[link.index].back)] for link in self.mesh.cut]
            self.record("costs", load=figures.pop("machine"), **figures, uplinks_B_s=uplinks)

    async def audit(self) -> None:
        async def ask_all(after: float, account: int, phone: Node) -> None:
            await asyncio.sleep(after)
            await self.ask("last-status", account, "status")
            await self.ask("last-account", account, f"accounts/{phone.address}")
            await self.ask("last-history", account, "history?limit=500")

        await asyncio.sleep(self.until(self.plan.seconds + self.plan.settle))
        phones = enumerate(self.mesh.by_account.items())
        await asyncio.gather(*(ask_all(n / PHONES_A_SECOND, *phone) for n, phone in phones))
