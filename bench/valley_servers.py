"""The machines of valley.py that have no phones: the ledger's three servers, its notaries, and the other gateways."""

import gc
import gzip
import os
import re
import shutil
import signal
import socket
import string
import subprocess
import threading
import time
from collections import Counter, defaultdict
from collections.abc import Mapping
from concurrent.futures import ProcessPoolExecutor
from contextlib import suppress
from datetime import datetime
from functools import partial
from http.client import HTTPException
from multiprocessing import get_context
from pathlib import Path
from types import SimpleNamespace
from typing import Any

import rig
import rule
from catchment_mesh import RADIO
from valley_machine import API_PORT, LEDGER_PORT, NOTARY_PORT, TALLY, Machine, fingerprint

RECIPE = Path(__file__).parent.parent / "deploy" / "postgres"
SURVIVOR, OBSERVER = 1, 2
PASSWORD = "valley"


class Watched(Machine):
    def watch(self, clients: Mapping[str, rig.Client], end: float) -> None:
        while self.until(end):
            self.record_usage()
            for name, client in clients.items():
                sent, told = self.now(), client.call("status")
                self.record("status", account=name, sent=sent, status=200 if told else 0, told=told or {})
            time.sleep(min(5, self.until(end)))


class Notary(Watched):
    def run(self) -> None:
        listen = f"{socket.gethostbyname(self.args.notaries[self.number])}:{NOTARY_PORT}"
        self.start("notary", [self.kestrel, "notary", *self.flags("notary", f"notary-{self.number}", listen)])
        self.watch({}, self.plan.stop + 5)
        self.stop(self.processes)


class Gateways(Watched):
    """This machine's share of the gateways that replay their catchments' trade, each on shaped uplinks."""

    def run(self) -> None:
        self.uplinks: dict[int, list[rig.Link]] = defaultdict(list)
        gateways = {f"gateway-{n}": n for n in self.plan.replayed[self.number :: self.args.shares]}
        clients = {name: self.start_gateway(name, gateway) for name, gateway in gateways.items()}
        self.watch(clients, 0)
        for name, gateway in gateways.items():
            rates = self.processes[name].stdin
            assert rates
            os.write(rates.fileno(), f"{self.plan.rate_of(gateway)}\n".encode())
        self.watch(clients, self.plan.stop)
        self.stop(self.processes)
        with ProcessPoolExecutor(8, get_context("spawn")) as pool:
            disks = pool.map(partial(fingerprint, self.kestrel), [self.data / name for name in gateways])
            for name, disk in zip(gateways, disks, strict=True):
                self.record("last-disk", account=name, light=False, **disk)

    def start_gateway(self, name: str, gateway: int) -> rig.Client:
        side, port = self.data / f"side-{gateway}", rig.free_port()
        for folder in (side, self.data / name):
            shutil.copytree(self.forged / "all", folder)
        with open(side / "blocks.log", "ab") as log:
            log.write((self.forged / f"side-{gateway}.tail").read_bytes())
        flags = self.flags(name, self.plan.accounts_of(gateway)[0], f"0.0.0.0:{port}")
        for host in self.ledgers:
            flags += ["--ledger", self.uplink(host, gateway)]
        self.start(name, [self.kestrel, "replay", side, *flags, "--api", f"{rig.HOST}:{port}"])
        return rig.Client(self.data / name, port)

    def uplink(self, host: str, gateway: int) -> str:
        rate, round_trip, loss = RADIO["uplink"]
        ledger = SimpleNamespace(port=LEDGER_PORT)
        link = rig.Link(ledger, rate, round_trip / 2, loss, gateway, self.ip, socket.gethostbyname(host))
        link.up = True
        self.uplinks[gateway].append(link)
        return link.address

    def record_usage(self) -> None:
        super().record_usage()
        for gateway, links in self.uplinks.items():
            sent = [[link.bytes[link.far], link.bytes[link.near]] for link in links]
            self.record("uplinks", gateway=gateway, bytes=sent)


class Server(Watched):
    """One of the three servers of deploy/postgres. The first two also run the ledger, and the third watches those.

    The first is the primary, and its ledger starts first, so that is the machine to destroy.
    """

    def run(self) -> None:
        self.ips = [socket.gethostbyname(host) for host in self.args.servers]
        url = f"postgres://kestrel:{PASSWORD}@{','.join(self.ips)}/kestrel"
        (self.data / "kestrel.toml").write_text(f'database = "{url}"\n')
        self.start_database()
        if self.number == 0:
            self.fill_database(url)
        os.environ["KESTREL_CONFIG"] = str(self.data / "kestrel.toml")
        if self.number == OBSERVER:
            for ledger in range(len(self.ledgers)):
                threading.Thread(target=self.observe, args=(ledger,), daemon=True).start()
            self.watch({}, self.plan.stop)
            rig.wait_for(lambda: self.has_database("dumped"), 600, "dump")
            return
        rig.wait_for(lambda: self.has_database("filled"), 600, "ledger")
        time.sleep(10 * self.number)
        self.start_ledger()
        self.watch({"ledger": rig.Client(self.data / "ledger", API_PORT)}, self.plan.stop)
        self.stop({"ledger": self.processes["ledger"]})
        self.record_tallies()
        if self.number == SURVIVOR:
            self.check_ledger()

    def start_database(self) -> None:
        folder, ip = self.data / "postgres", self.ips[self.number]
        folder.mkdir()
        programs = max(Path("/usr/lib/postgresql").glob("*/bin"))
        settings = string.Template((RECIPE / "patroni.yml").read_text()).safe_substitute(
            NAME=f"server{self.number}",
            ADDRESS=ip,
            ETCD_HOSTS=",".join(f"{ip}:2379" for ip in self.ips),
            SUBNET=f"{ip.partition('.')[0]}.0.0.0/8",
            FOLDER=folder,
            POSTGRES_BIN=programs,
            ADMIN_PASSWORD=PASSWORD,
        )
        (folder / "patroni.yml").write_text(settings)
        owner: dict[str, Any] = {"cwd": folder}
        if os.getuid() == 0:  # PostgreSQL refuses to run as root.
            owner["user"] = "postgres"
            shutil.chown(folder, "postgres")
        etcd = ["etcd", "--name", self.number, "--data-dir", folder / "etcd", "--initial-cluster"]
        etcd += [",".join(f"{n}=http://{ip}:2380" for n, ip in enumerate(self.ips))]
        etcd += [f"--{flag}-client-urls=http://{ip}:2379" for flag in ("listen", "advertise")]
        etcd += [f"--{flag}-peer-urls=http://{ip}:2380" for flag in ("listen", "initial-advertise")]
        self.start("etcd", etcd, **owner)
        if self.number:
            rig.wait_for(lambda: self.has_database("postgres"), 600, "primary")
        patroni = shutil.copy(RECIPE / "fenced_patroni.py", folder)
        self.start("patroni", [self.args.patroni_python, patroni, folder / "patroni.yml"], **owner)

    def sql(self, query: str) -> str:
        primary = f"host={','.join(self.ips)} user=postgres password={PASSWORD} target_session_attrs=read-write"
        command = ["psql", "-Atc", query, f"{primary} connect_timeout=2"]
        return subprocess.run(command, capture_output=True, text=True).stdout.strip()

    def has_database(self, name: str) -> bool:
        """An empty database tells the other servers that a step is done."""
        time.sleep(1)
        return bool(self.sql(f"SELECT 1 FROM pg_database WHERE datname = '{name}'"))

    def fill_database(self, url: str) -> None:
        rig.wait_for(lambda: self.sql("SELECT 1 FROM pg_stat_replication WHERE sync_state = 'sync'"), 600, "standby")
        self.sql(f"CREATE ROLE kestrel LOGIN PASSWORD '{PASSWORD}' IN ROLE pg_read_all_stats")
        self.sql("CREATE DATABASE kestrel OWNER kestrel")
        restore = [self.kestrel, "restore", str(self.forged / "ledger"), "--database", url]
        subprocess.run([*restore, "--gateway", rig.addresses(self.forged)[self.plan.residents[0]]], check=True)
        self.sql("CREATE DATABASE filled")

    def start_ledger(self) -> None:
        rig.HOST, roster = self.ips[self.number], self.data / "notaries.json"
        notaries = zip((self.forged / "notaries.txt").read_text().split(), self.args.notaries, strict=True)
        appoint: list[str | Path] = [self.kestrel, "appoint-notaries", roster]
        appoint += [f"{address}@{host}:{NOTARY_PORT}" for address, host in notaries]
        appoint += ["--network", self.forged / "network.json", "--key", self.forged / "keys/0.key"]
        subprocess.run(appoint, check=True)
        flags = self.flags("ledger", "ledger", f"{rig.HOST}:{LEDGER_PORT}")
        flags += ["--api", f"{rig.HOST}:{API_PORT}", "--notaries", roster]
        self.start("ledger", [self.kestrel, "ledger", *flags], env=os.environ | TALLY)

    def record_tallies(self) -> None:
        """The messages and bytes that the ledger has sent in each minute, by kind."""
        messages: dict[int, Counter[str]] = defaultdict(Counter)
        sizes: dict[int, Counter[str]] = defaultdict(Counter)
        for at, line in re.findall(r"(?m)^(\S+) +DEBUG sent(.*)", (self.data / "ledger.log").read_text()):
            minute = int((datetime.fromisoformat(at).timestamp() - self.args.start) // 60) + 1
            for kind, count, size in re.findall(r" ([\w.]+)=(\d+)/(\d+)", line):
                messages[minute][kind] += int(count)
                sizes[minute][kind] += int(size)
        for minute, counts in messages.items():
            self.record("sent", minute=minute, messages=counts, bytes=sizes[minute])

    def observe(self, ledger: int) -> None:
        while self.until(self.plan.stop - 2):
            sent = self.now()
            try:
                with rig.HTTP.open(f"http://{self.ips[ledger]}:{API_PORT}/metrics", timeout=1) as answer:
                    numbers = re.findall(rb"\nkestrel_checkpoint (\d+)", answer.read())
            except (OSError, HTTPException):
                numbers = []
            for number in numbers:
                self.record("checkpoint", ledger=ledger, sent=sent, number=int(number))
            time.sleep(0.25)

    def check_ledger(self) -> None:
        """The whole dump is too large to send, so it is checked here. The judge gets the residents' blocks."""
        gc.disable()
        for what, flags in (("dump", ["--data", str(self.data / "ledger")]), ("postings", [])):
            with open(self.data / f"{what}.csv", "wb") as file:
                subprocess.run([self.kestrel, what, *flags], stdout=file, check=True)
        self.record("ledger-disk", **fingerprint(self.kestrel, self.data / "ledger"))
        self.sql("CREATE DATABASE dumped")
        addresses = rig.addresses(self.forged)
        residents = {addresses[account] for account in self.plan.residents}
        with open(self.data / "dump.csv") as dump, gzip.open(self.args.record / "residents.csv.gz", "wt", 3) as kept:
            kept.write(next(dump))
            kept.writelines(line for line in dump if residents.intersection(line.split(",")))
        wanted = Counter(
            (addresses[payer], addresses[payee], amount)
            for gateway in self.plan.replayed
            for payer, payee, amount in self.plan.trade_of(gateway)
        )
        with open(self.data / "dump.csv") as dump, open(self.data / "postings.csv") as postings:
            try:
                blocks = rule.read(dump)
                rule.check_postings(blocks, rule.check(blocks), postings)
                check_replayed(blocks, residents | {addresses[0]}, wanted)
                self.record("rule", blocks=len(blocks), replayed=wanted.total(), wrong=None)
            except rule.Wrong as wrong:
                self.record("rule", wrong=str(wrong))

    def end(self) -> None:
        super().end()
        with suppress(OSError):
            os.kill(int((self.data / "postgres/data/postmaster.pid").read_text().split()[0]), signal.SIGQUIT)


def check_replayed(blocks: Mapping[str, rule.Block], others: set[str], wanted: Counter[tuple[str, str, int]]) -> None:
    for kind in ("send", "receive"):
        sends = (blocks[it.source or it.id] for it in blocks.values() if it.kind == kind and it.final)
        held = Counter((send.account, send.to, send.moved) for send in sends if send.account not in others)
        missing, extra = (wanted - held).total(), (held - wanted).total()
        rule.require(held == wanted, f"of the replayed {kind} blocks, {missing} are not final and {extra} are extra")
