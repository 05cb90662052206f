#!/usr/bin/env python3
"""Old, empty, damaged and failing disks, on real processes.

    disks.py KESTREL [CASE...]

Each case runs its steps without the trigger (the control), and then with it. It prints one line: `ok`, `BUG`, or `RIG` if
the control failed or a step timed out. Exits 1 unless all are `ok`. Some cases need a C compiler, for a small library
that makes one system call fail.
"""
import contextlib
import http.client
import json
import os
import random
import resource
import shutil
import signal
import struct
import subprocess
import sys
import tempfile
import threading
import time
import urllib.error
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "bench"))
import guards
import notaries  # noqa: E402
import rig
from printed_codes import printed_code

GRANT, KEYS, GATEWAYS, STRANGER = 1_000_000, range(10), (1, 2), 9
HTTP = urllib.request.build_opener(urllib.request.ProxyHandler({}))
CASES = {}

FAULTS = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <signal.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>
#define REAL(name) ((__typeof__(&name))dlsym(RTLD_NEXT, #name))
static int has_renamed;
static off_t synced_size;
static int is_fault(const char *name) { return !strcmp(getenv("FAULT"), name); }
static int is_file(const char *path) { return strstr(path, getenv("FAULT_FILE")) != NULL; }

static char *path_of(int fd, char path[4096]) {
    char link[64];
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    return readlink(link, memset(path, 0, 4096), 4095), path;
}

/* Leaves a line for the case to read. */
static void note(const char *format, ...) {
    char path[4096];
    va_list rest;
    snprintf(path, sizeof path, "%s.notes", getenv("FAULT_FLAG"));
    FILE *notes = fopen(path, "a");
    va_start(rest, format), vfprintf(notes, format, rest), va_end(rest), fclose(notes);
}

/* The first byte of the unreadable page of this descriptor's file, or -1. */
static off_t bad_page(int fd) {
    char path[4096];
    if (fd < 0 || !is_fault("unreadable") || !is_file(path_of(fd, path))) return -1;
    return access(getenv("FAULT_FLAG"), F_OK) ? -1 : 4096;
}

int rename(const char *from, const char *to) {
    if (is_fault("no-rename") && is_file(to)) return errno = EIO, -1;
    int result = REAL(rename)(from, to);
    if (is_file(to)) has_renamed = 1;
    if (is_fault("kill-after-rename") && has_renamed) raise(SIGKILL);
    return result;
}

int fsync(int fd) {
    struct stat it;
    char path[4096];
    if (is_fault("note-syncs")) note("%s\n", path_of(fd, path));
    if (is_fault("folder-sync") && has_renamed && !fstat(fd, &it) && S_ISDIR(it.st_mode)) return errno = EIO, -1;
    return REAL(fsync)(fd);
}

int open64(const char *path, int flags, ...) {
    va_list rest;
    va_start(rest, flags);
    int mode = va_arg(rest, int);
    va_end(rest);
    if (is_fault("no-reopen") && has_renamed && is_file(path)) return errno = EMFILE, -1;
    return REAL(open64)(path, flags, mode);
}

/* After a failed sync Linux takes the pages for written, so they reach the disk only if they are written again. */
int fdatasync(int fd) {
    struct stat it;
    char path[4096];
    if (!is_fault("failed-sync") || !is_file(path_of(fd, path)) || fstat(fd, &it)) return REAL(fdatasync)(fd);
    if (access(getenv("FAULT_FLAG"), F_OK)) return synced_size = it.st_size, REAL(fdatasync)(fd);
    note("lost %ld %ld\n", synced_size, it.st_size);
    return errno = EIO, -1;
}

/* Linux answers a read of a bad sector with EIO, or with SIGBUS through a map. Writing the sector heals it. */
void *mmap64(void *at, size_t length, int protection, int flags, int fd, off64_t offset) {
    char *map = REAL(mmap64)(at, length, protection, flags, fd, offset);
    if (map != MAP_FAILED && bad_page(fd) >= 0)
        REAL(mmap64)(map + bad_page(fd), 4096, protection, MAP_SHARED | MAP_FIXED, memfd_create("empty", 0), 0);
    return map;
}

ssize_t pread64(int fd, void *bytes, size_t length, off64_t offset) {
    off_t bad = bad_page(fd);
    if (bad >= 0 && offset >= bad && offset < bad + 4096) return errno = EIO, -1;
    return REAL(pread64)(fd, bytes, bad > offset && bad - offset < length ? bad - offset : length, offset);
}

ssize_t pwrite64(int fd, const void *bytes, size_t length, off64_t offset) {
    off_t bad = bad_page(fd);
    char path[4096];
    if (is_fault("failed-sync") && is_file(path_of(fd, path))) note("written %ld %ld\n", offset, offset + length);
    if (bad >= offset && bad + 4096 <= offset + length) unlink(getenv("FAULT_FLAG"));
    return REAL(pwrite64)(fd, bytes, length, offset);
}

int ftruncate64(int fd, off64_t length) {
    if (bad_page(fd) >= length) unlink(getenv("FAULT_FLAG"));
    return REAL(ftruncate64)(fd, length);
}
"""


class Phone(rig.Node):
    def start(self, *peers, light=False, flags=(), env=None, may_stop=False):
        """Each peer is a node or a link to one."""
        command = [self.binary, self.role, "--data", self.data, *self.flags, *flags, *["--light"] * light]
        command += ["--listen", f"{rig.HOST}:{self.port}", "--api", f"{rig.HOST}:{self.api_port}"]
        for peer in peers:
            node = getattr(peer, "node", peer)
            address = peer.address if isinstance(peer, rig.Link) else f"{rig.HOST}:{peer.port}"
            command += ["--ledger" if node.role == "ledger" else "--peer", address]
        with open(f"{self.data}.log", "a") as log:
            # It inherits that SIGXFSZ is ignored, so a limit on the size of its files is a full disk to it.
            env = {**os.environ, **(env or {})}
            guards.before_start(command)
            command += notaries.provide(command)
            self.process = subprocess.Popen(command, stdout=log, stderr=log, env=env, restore_signals=False)
        rig.wait_for(lambda: self.status() or self.process.poll() is not None, 60, "start")
        said = Path(f"{self.data}.log").read_text().strip()
        if self.process.poll() is not None and not may_stop:
            raise RuntimeError(f"a node did not start: {said[-300:]}")
        return self

    def ask(self, path, body=None, key=None):
        """The HTTP status and the JSON."""
        try:
            headers = {"Authorization": f"Bearer {(self.data / 'api-token').read_text().strip()}"}
            headers.update({"Idempotency-Key": key} if key else {})
            url = f"http://{rig.HOST}:{self.api_port}/v1/{path}"
            with HTTP.open(urllib.request.Request(url, body and json.dumps(body).encode(), headers), timeout=10) as answer:
                return answer.status, json.load(answer)
        except urllib.error.HTTPError as error:
            return error.code, json.load(error)
        except (OSError, ValueError, http.client.HTTPException):
            return 0, {}

    def order(self, to, cents, key, seconds=120):
        """Asks again while the wallet may not sign yet, as `kestrel pay` does."""
        def decided():
            answer = self.ask("payments", {"to": to, "amount": cents}, key)
            if answer[1].get("code") == "unchecked-payee":
                self.call("request/read", {"text": printed_code(self.flags[3].parent, to)})
            return answer[0] not in (0, 503) and answer
        return rig.wait_for(decided, seconds, "answer to an order")

    def pay(self, to, cents, key):
        """The id of a saved payment."""
        def saved():
            status, payment = self.order(to, cents, key)
            return status == 201 and payment["id"]
        return rig.wait_for(saved, 60, "saved payment")

    def look(self, payment):
        return self.call(f"payments/{payment}") or {}

    def await_final(self, payment, seconds=60):
        return rig.wait_for(lambda: (it := self.look(payment)).get("final") and it, seconds, "finality")

    def await_ready(self):
        rig.wait_for(lambda: (self.status() or {}).get("may_sign"), 90, "readiness")
        return self

    def stop_waiting(self):
        """The owner of an empty disk, with no ledger in reach, must be waiting for the ledger. She overrules that."""
        assert self.status()["waits_for"] == "ledger"
        self.overrule()
        return self

    def file(self, pattern):
        return next(self.data.glob(pattern))

    def back_up(self):
        self.stop()
        shutil.copytree(self.data, f"{self.data}.old")

    def lose_disk(self, to_backup=False):
        self.kill()
        shutil.rmtree(self.data)
        if to_backup:
            shutil.copytree(f"{self.data}.old", self.data)


class Mesh(contextlib.ExitStack):
    """Everybody has a settled grant. The folder `later` has so many further payments among strangers."""

    def __init__(self, binary, backlog=0):
        super().__init__()
        self.binary, self.folder = binary, Path(self.enter_context(tempfile.TemporaryDirectory()))
        accounts, rng = range(1, 3000 if backlog else 12), random.Random(1)
        rows = [f"0,all,0,{number},{GRANT},1" for number in accounts]
        for row in range(backlog):
            payer, payee = rng.sample(accounts[20:], 2)
            rows.append(f"{1 + row // 50},later,{payer},{payee},{rng.randrange(1, 999)},1")
        (self.folder / "trace.csv").write_text("time,side,payer,payee,amount,received\n" + "\n".join(rows) + "\n")
        self.forged, self.later = self.folder / "forged", "later" if backlog else "all"
        self.address = rig.forge(binary, self.folder / "trace.csv", self.forged, KEYS, ["--settled-all"], GATEWAYS)
        self.stranger = self.address[STRANGER]

    def node(self, key, folder=None):
        node = Phone(self.binary, self.forged, self.folder / str(key), key, "ledger" if key == "ledger" else "node")
        node.account = self.address.get(key)
        if folder:
            shutil.copytree(self.forged / folder, node.data)
        self.callback(node.kill)
        return node

    def ledger(self):
        return self.node("ledger", "ledger").start()

    def link(self, node, up=True, **shape):
        link = rig.Link(node, **shape)
        link.node, link.up = node, up
        return link

    def fault(self, name, file):
        """The environment of a process that meets this fault in the file whose name contains `file`."""
        source, library, flag = self.folder / "faults.c", self.folder / "faults.so", self.folder / "is-faulty"
        source.write_text(FAULTS)
        flag.touch()
        subprocess.run(["cc", "-shared", "-fPIC", "-o", library, source, "-ldl"], check=True)
        return {"LD_PRELOAD": str(library), "FAULT": name, "FAULT_FILE": file, "FAULT_FLAG": str(flag)}


def case(function):
    """`function(binary, trigger)` returns what went wrong, or None."""
    CASES[function.__name__] = function
    return function


def seq(payment):
    return int(payment.split(".")[1])


def fork(judge, first, second, note=""):
    """What came of it, if these two saved payments of one honest wallet have one sequence number."""
    if seq(second) > seq(first):
        return None
    verdicts = lambda: [judge.look(payment).get("verdict") for payment in (first, second)]
    rig.wait_for(lambda: "lost" in verdicts(), 180, "verdict")
    cheat = judge.call(f"accounts/{first.split('.')[0]}")["cheat"]
    return f"two saved payments have sequence number {seq(first)}{note}; they end as {verdicts()}, and cheat={cheat}"


# ---------------------------------------------------------------------------------------------------- paying twice


def retry_after_loss(binary, later_payments, to_backup):
    with Mesh(binary) as mesh:
        gateway = mesh.node(1, "all").start(mesh.ledger())
        stall = mesh.node(3).start(gateway, light=True).await_ready()
        stall.back_up()
        first = stall.start(gateway, light=True).pay(mesh.stranger, 5000, "rent")
        for number in range(later_payments):
            gateway.pay(stall.account, 1, f"sale-{number}")
        settled = GRANT - 5000 + later_payments
        rig.wait_for(lambda: gateway.call(f"accounts/{stall.account}")["final_balance"] == settled, 60, "settlement")
        time.sleep(3)
        stall.lose_disk(to_backup)
        stall.start(mesh.node(4).start(gateway, light=True), light=True)
        time.sleep(3)
        status, retry = stall.order(mesh.stranger, 5000, "rent")
        if status < 300 and retry["id"] != first:
            both = [gateway.await_final(payment)["moved"] for payment in (first, retry["id"])]
            return f"the retry got {status}: one key paid blocks {seq(first)} and {seq(retry['id'])}, both final, moved {both}"


@case
def light_retry_pays_twice_on_empty_disk(binary, trigger):
    """Trigger: the wallet has been paid 70 times since, rather than 10."""
    return retry_after_loss(binary, 70 if trigger else 10, to_backup=False)


@case
def light_retry_pays_twice_on_old_disk(binary, trigger):
    return retry_after_loss(binary, 70 if trigger else 10, to_backup=True)


# ---------------------------------------------------------------------------------------------------- honest forks


@case
def old_light_wallet_signs_before_gateway_answers(binary, trigger):
    """wallet - neighbour - gateway - ledger, all up. Trigger: the gateway is paused for the wallet's first 8 s."""
    with Mesh(binary) as mesh:
        gateway = mesh.node(1, "all").start(mesh.ledger())
        neighbour = mesh.node(4).start(mesh.link(gateway), light=True)
        wallet, at_home = mesh.node(3), mesh.link(neighbour)
        gateway.await_final(wallet.start(at_home, light=True).pay(mesh.stranger, 1, "at-home"))
        wallet.back_up()
        first = wallet.start(gateway, light=True).pay(mesh.stranger, 2, "at-the-market")
        gateway.await_final(first)
        wallet.lose_disk(to_backup=True)
        time.sleep(15)
        if trigger:
            gateway.process.send_signal(signal.SIGSTOP)
            threading.Timer(8, gateway.process.send_signal, [signal.SIGCONT]).start()
        reach = wallet.start(at_home, light=True).await_ready().call("wallet")["light"]
        return fork(gateway, first, wallet.pay(mesh.stranger, 3, "new"), f", signed with {reach}")


@case
def old_full_node_signs_during_its_own_catch_up(binary, trigger):
    """full phone - light wallet - gateway, all up. Trigger: the old disk lacks 60,000 payments of other people too."""
    with Mesh(binary, backlog=60_000 * trigger) as mesh:
        gateway, phone = mesh.node(1, mesh.later).start(), mesh.node(3, mesh.later)
        first = phone.start(gateway).pay(mesh.stranger, 2, "before")
        phone.lose_disk()
        shutil.copytree(mesh.forged / "all", phone.data)
        relay = mesh.node(4).start(mesh.link(gateway), light=True).stop_waiting().await_ready()
        status = phone.start(mesh.link(relay)).await_ready().status()
        second = phone.pay(mesh.stranger, 3, "new")
        return fork(gateway, first, second, f" (circuits={status['circuits']}, merge={status['merge']})")


def wiped_beside_restarted_node(binary, backlog, light, is_waiting):
    with Mesh(binary, backlog) as mesh:
        ledger = mesh.ledger()
        gateway, wallet = mesh.node(1, mesh.later).start(ledger), mesh.node(3, None if light else mesh.later)
        first = wallet.start(gateway, light=light).pay(mesh.stranger, 2, "before")
        gateway.await_final(first, 120)
        wallet.lose_disk()
        # This one was only switched off meanwhile. Its disk is sound, and its uplink works from its first moment.
        restarted = mesh.node(2, "all")
        wallet.start(restarted, light=light)
        time.sleep(13 * is_waiting)
        restarted.start(mesh.link(ledger, rate=8000, delay_s=0.3))
        wallet.await_ready()
        status = restarted.status()
        second = wallet.pay(mesh.stranger, 3, "new")
        note = f" (the gateway had checkpoint {status['checkpoint']} of {ledger.status()['checkpoint']}, merge={status['merge']})"
        return fork(ledger, first, second, note)


@case
def restarted_gateway_vouches_for_wiped_full_node(binary, trigger):
    """wiped phone - restarted gateway - ledger, all up. Trigger: the gateway has missed 60,000 payments."""
    return wiped_beside_restarted_node(binary, 60_000 * trigger, light=False, is_waiting=False)


@case
def restarted_gateway_vouches_for_wiped_light_wallet(binary, trigger):
    """The same with a light wallet. Trigger: she has been waiting for 13 s when the gateway comes back."""
    return wiped_beside_restarted_node(binary, 60_000, light=True, is_waiting=trigger)


@case
def wait_for_neighbours_runs_out_while_alone(binary, trigger):
    """Two neighbours come in range at one instant. Trigger: the wiped phone has been alone for 13 s by then."""
    with Mesh(binary) as mesh:
        knowing, ignorant = mesh.node(4, "all").start(), mesh.node(5, "all").start()
        phone = mesh.node(3, "all")
        first = phone.start(knowing).pay(mesh.stranger, 2, "before")
        phone.lose_disk()
        links = [mesh.link(ignorant, up=False, delay_s=0.02), mesh.link(knowing, up=False, delay_s=0.5)]
        phone.start(*links).stop_waiting()
        time.sleep(13 if trigger else 0)
        for link in links:
            link.up = True
        began = time.monotonic()
        second = phone.pay(mesh.stranger, 3, "new")
        return fork(knowing, first, second, f", the second {time.monotonic() - began:.1f} s after both came in range")


@case
def old_disk_needs_a_person_after_the_ledger_is_rebuilt(binary, trigger):
    """Her last payment is settled, and its gateway has gone. Trigger: the ledger loses its block log, and reads its database."""
    with Mesh(binary) as mesh:
        ledger = mesh.ledger()
        gateway = mesh.node(1, "all").start(ledger)
        wallet = mesh.node(3).start(gateway, light=True)
        wallet.await_final(wallet.pay(mesh.stranger, 1, "before"))
        wallet.back_up()
        wallet.await_final(first := wallet.start(gateway, light=True).pay(mesh.stranger, 2, "forgotten"))
        wallet.lose_disk(to_backup=True)
        gateway.kill(), ledger.stop()
        if trigger:
            for path in list(ledger.data.iterdir()):
                if not path.name.startswith("ledger.sqlite"):
                    shutil.rmtree(path) if path.is_dir() else path.unlink()
        other = mesh.node(2, "all").start(ledger.start())
        other.await_final(first)
        wallet.start(other, light=True)
        deadline = time.monotonic() + 60
        rig.wait_for(lambda: (wallet.status() or {}).get("may_sign") or time.monotonic() > deadline, 90, "status")
        if not wallet.status()["may_sign"]:
            return f"she still waits for {wallet.status()['waits_for']}"
        return fork(other, first, wallet.pay(mesh.stranger, 3, "new"))


@case
def replaced_ledger_misses_the_signature_in_a_backup(binary, trigger):
    """Her last payment is settled, and only a backup has its signature. Trigger: a level gateway is named before the backup."""
    with Mesh(binary) as mesh:
        ledger = mesh.ledger()
        gateway = mesh.node(1, "all").start(ledger)
        wallet = mesh.node(3).start(gateway, light=True)
        wallet.await_final(wallet.pay(mesh.stranger, 1, "before"))
        wallet.back_up()
        wallet.await_final(first := wallet.start(gateway, light=True).pay(mesh.stranger, 2, "forgotten"))
        wallet.lose_disk(to_backup=True)
        gateway.kill()
        other = mesh.node(2, "all").start(ledger)
        other.await_final(first)
        other.stop(), ledger.stop()
        backup, new = mesh.folder / "backup", mesh.folder / "new"
        subprocess.run([binary, "backup", backup, "--data", ledger.data], check=True, capture_output=True)
        sides = [other.data, backup] if trigger else [backup, other.data]
        command = ["replace-ledger", new, "--network", mesh.forged / "network.json", "--key", mesh.forged / "keys/0.key"]
        subprocess.run([binary, *command, "--side", sides[0], "--side", sides[1]], check=True, capture_output=True)
        shutil.rmtree(ledger.data)
        (new / "ledger").rename(ledger.data)
        ledger.flags[ledger.flags.index("--key") + 1] = new / "ledger.key"
        other.start(ledger.start()).await_final(first)
        wallet.start(other, light=True)
        deadline = time.monotonic() + 60
        rig.wait_for(lambda: (wallet.status() or {}).get("may_sign") or time.monotonic() > deadline, 90, "status")
        if not wallet.status()["may_sign"]:
            return f"she still waits for {wallet.status()['waits_for']}"
        return fork(other, first, wallet.pay(mesh.stranger, 3, "new"))


@case
def old_disk_waits_only_for_its_old_neighbours(binary, trigger):
    """Two neighbours are in range from the start. Trigger: the one that knows less was there when the copy was made."""
    with Mesh(binary) as mesh:
        knowing, ignorant = mesh.node(4, "all").start(), mesh.node(5, "all").start()
        phone = mesh.node(3, "all")
        phone.start(ignorant if trigger else knowing).pay(mesh.stranger, 1, "at-home")
        phone.back_up()
        first = phone.start(knowing).pay(mesh.stranger, 2, "at-the-market")
        phone.lose_disk(to_backup=True)
        phone.start(mesh.link(ignorant, delay_s=0.02), mesh.link(knowing, delay_s=0.5))
        began = time.monotonic()
        second = phone.pay(mesh.stranger, 3, "new")
        return fork(knowing, first, second, f", the second {time.monotonic() - began:.1f} s after the start")


@case
def restart_ends_wait_for_better_node(binary, trigger):
    """A wiped light wallet has a newer root than the cut-off kiosk that answers, so she waits. Trigger: a restart."""
    with Mesh(binary) as mesh:
        gateway, kiosk = mesh.node(1, "all").start(mesh.ledger()), mesh.node(2, "all").start()
        wallet = mesh.node(3).start(gateway, light=True)
        wallet.await_final(first := wallet.pay(mesh.stranger, 2, "before"))
        wallet.lose_disk()
        walker = mesh.node(4).start(gateway, light=True).await_ready()
        walker.stop()
        link = mesh.link(walker.start(light=True), up=False)
        wallet.start(kiosk, link, light=True)
        time.sleep(1)
        link.up = True
        time.sleep(20)
        assert wallet.status()["state_root"] > kiosk.status()["checkpoint"] and not wallet.status()["may_sign"]
        if trigger:
            wallet.kill()
            wallet.start(kiosk, link, light=True)
        time.sleep(20)
        if wallet.status()["may_sign"]:
            second = wallet.pay(mesh.stranger, 3, "new")
            kiosk.stop()
            kiosk.start(gateway)
            return fork(gateway, first, second)


# ---------------------------------------------------------------------------------------------------- stale answers


@case
def new_ledger_key_empties_light_history(binary, trigger):
    """A light stall holds provisional money when the agency names a new ledger key. Trigger: she is not restarted."""
    with Mesh(binary) as mesh:
        ledger = mesh.ledger()
        gateway = mesh.node(1, "all").start(ledger)
        stall = mesh.node(3).start(gateway, light=True).await_ready()
        gateway.await_final(stall.pay(mesh.stranger, 1, "bought"))
        customer = mesh.node(4).start(gateway, light=True).await_ready()
        ledger.stop()
        sale = customer.pay(stall.account, 9000, "sold")
        rig.wait_for(lambda: stall.call("wallet")["money"]["provisional"] == 9000, 60, "claim")
        before = len(stall.call("history")["payments"])

        new, network = mesh.folder / "new", ["--network", mesh.forged / "network.json"]
        command = [binary, "replace-ledger", new, *network, "--key", mesh.forged / "keys/0.key", "--side", ledger.data]
        subprocess.run(command, check=True, capture_output=True)
        # Only the new key's first checkpoint gets through, by way of a gateway that has not seen the sale.
        ledger.data, ledger.flags = new / "ledger", [*network, "--key", new / "ledger.key"]
        other = mesh.node(2, "all").start(ledger.start())
        rig.wait_for(lambda: other.status()["ledger"] == ledger.status()["address"], 60, "new key")
        ledger.stop()
        other.stop()
        other.start(gateway)
        rig.wait_for(lambda: stall.status()["ledger"] == other.status()["ledger"], 60, "new key")
        if not trigger:
            stall.stop()
            stall.start(gateway, light=True)
        stall.await_ready()
        time.sleep(5)
        money, history = stall.call("wallet")["money"], stall.call("history")["payments"]
        assert not gateway.look(sale)["final"]
        if money["provisional"] != 9000 or len(history) != before:
            return f"9000 is provisional, and the page says {money}; her history has {len(history)} of {before} payments"


@case
def light_history_hides_voided_payment(binary, trigger):
    """A light stall is paid offline with the money of a friend who has gone. Trigger: a new ledger key voids the friend's leaf."""
    with Mesh(binary) as mesh:
        side = mesh.node("ledger", "ledger")
        shutil.copytree(side.data, mesh.folder / "side")
        ledger = side.start()
        gateway = mesh.node(1, "all").start(ledger)
        stall, customer, friend = (mesh.node(key).start(gateway, light=True).await_ready() for key in (3, 4, 5))
        friend.await_final(friend.pay(mesh.stranger, 1, "bought"))
        time.sleep(3)
        for node in (stall, customer, friend, gateway, ledger):
            node.stop()
        customer.start(light=True)
        friend.start(customer, light=True).await_ready().pay(customer.account, 20, "lent")
        rig.wait_for(lambda: (customer.call("wallet")["money"] or {}).get("balance") == GRANT + 20, 60, "claim")
        friend.stop()
        stall.start(customer, light=True).await_ready()
        sale = customer.pay(stall.account, GRANT + 20, "sold")
        rig.wait_for(lambda: stall.look(sale).get("verdict") == "applied", 60, "sale")
        customer.stop()

        if trigger:
            notaries.lose_disks(mesh.forged)
            new, network = mesh.folder / "new", ["--network", mesh.forged / "network.json"]
            command = [binary, "replace-ledger", new, *network, "--key", mesh.forged / "keys/0.key", "--side", mesh.folder / "side"]
            subprocess.run([*command, "--ignore-notaries"], check=True, capture_output=True)
            ledger.data, ledger.flags = new / "ledger", [*network, "--key", new / "ledger.key"]
        mesh.node(2, "all").start(ledger.start(), stall)
        rig.wait_for(lambda: stall.status()["ledger"] == ledger.status()["address"], 60, "ledger key")
        stall.await_ready()
        page = rig.wait_for(lambda: (it := stall.ask("history"))[0] == 200 and it[1], 90, "history")
        is_listed = sale in [payment["id"] for payment in page["payments"]]
        assert is_listed != trigger, "the payment is listed only while it has a proof"
        if not is_listed and (page.get("undecided") != [sale] or stall.call("wallet").get("undecided") != 1):
            return "the history leaves out a payment that it had listed, and does not say so"


@case
def old_disk_tells_stale_balance(binary, trigger):
    """A phone restarts alone. Trigger: on an old copy of its disk, rather than an empty one."""
    with Mesh(binary) as mesh:
        gateway = mesh.node(1, "all").start(mesh.ledger())
        phone = mesh.node(3, "all").start(gateway)
        phone.back_up()
        phone.await_final(phone.start(gateway).pay(mesh.stranger, GRANT, "everything"))
        phone.lose_disk(to_backup=trigger)
        status, account = phone.start().ask(f"accounts/{phone.account}")
        if status == 200 and account["balance"]:
            money, caught_up = phone.call("wallet")["money"], phone.status()["caught_up"]
            return f"she has 0 for good, and is told {account}, on the page final={money['final']}, caught_up={caught_up}"


@case
def empty_disk_denies_final_payment(binary, trigger):
    """A phone restarts alone. Trigger: its disk is empty, and it knows that it has not caught up."""
    with Mesh(binary) as mesh:
        gateway = mesh.node(1, "all").start(mesh.ledger())
        phone = mesh.node(3, "all").start(gateway)
        phone.await_final(payment := phone.pay(mesh.stranger, 2, "once"))
        phone.lose_disk() if trigger else phone.stop()
        status, answer = phone.start().ask(f"payments/{payment}")
        if status == 404:
            history = phone.ask("history")
            return f"404 {answer['detail']!r}, and history {history}, while caught_up={phone.status()['caught_up']}"


@case
def light_wallet_denies_payment_that_it_has_forgotten(binary, trigger):
    """A stall is asked for its first payments. Trigger: more have come since than its history has room for."""
    with Mesh(binary) as mesh:
        gateway = mesh.node(1, "all").start(mesh.ledger())
        payer, stall = mesh.node(3, "all").start(gateway), mesh.node(4).start(gateway, light=True)
        stall.await_ready()
        stall.await_final(first := payer.pay(stall.account, 1, "first"))
        before = rig.wait_for(lambda: (it := stall.call(f"accounts/{stall.account}"))["balance"] == it["final_balance"]
                              and stall.call(f"history/{first}")["stage"] == "final" and it["balance"], 60, "claim")
        later = 8300 if trigger else 10
        with ThreadPoolExecutor(32) as pool:
            list(pool.map(lambda n: payer.pay(stall.account, 1, f"later {n}"), range(later)))
        rig.wait_for(lambda: stall.call(f"accounts/{stall.account}")["final_balance"] >= before + later, 300, "claims")

        answers = []
        def is_answered():
            answers.append(stall.ask(f"payments/{first}"))
            return answers[-1][0] != 503
        rig.wait_for(is_answered, 60, "answer")
        (status, payment), (listed, _) = answers[-1], stall.ask(f"history/{first}")
        if (status, payment.get("final"), payment.get("moved")) != (200, True, 1) or listed not in (200, 410):
            return f"a final payment gets HTTP {status}, {payment}, and {listed} from the history"


@case
def losing_branch_waits_for_ever_without_light_log(binary, trigger):
    """A light wallet has forked on an old disk, and her witness is gone. Trigger: then her light log is lost."""
    with Mesh(binary) as mesh:
        gateway, witness = mesh.node(1, "all").start(mesh.ledger()), mesh.node(4).start(light=True)
        wallet = mesh.node(3).start(gateway, light=True).await_ready()
        wallet.back_up()
        gateway.await_final(wallet.start(gateway, light=True).pay(mesh.stranger, 1, "winner"))
        wallet.lose_disk(to_backup=True)
        losers = [wallet.start(witness, light=True).pay(mesh.stranger, 2, "loser-0")]
        losers += [wallet.pay(mesh.stranger, 2, f"loser-{number}") for number in range(1, 5)]
        witness.kill()
        wallet.stop()
        if trigger:
            wallet.file("light-*.log").unlink()
        wallet.start(mesh.node(5).start(gateway, light=True), light=True)
        verdicts = lambda node: [node.look(payment).get("verdict") for payment in losers]
        with contextlib.suppress(Exception):
            rig.wait_for(lambda: set(verdicts(wallet)) == {"lost"}, 90, "verdicts")
            return None
        return f"after 90 s with a route, her five saved losers are {verdicts(wallet)}, and at the gateway {verdicts(gateway)}"


def records(log):
    """Where each record of a light wallet's log starts and ends."""
    data, at = log.read_bytes(), 0
    while at < len(data):
        yield at, (at := at + 8 + struct.unpack_from("<I", data, at)[0])


def flip(file, at):
    data = bytearray(file.read_bytes())
    data[at] ^= 1
    file.write_bytes(data)


@case
def damaged_light_log_passes_for_whole(binary, trigger):
    """A light stall is paid, and restarts alone. Trigger: one bit has flipped in the middle of her log."""
    with Mesh(binary) as mesh:
        gateway = mesh.node(1, "all").start(mesh.ledger())
        stall = mesh.node(3).start(gateway, light=True).await_ready()
        before = stall.file("light-*.log").stat().st_size
        gateway.pay(stall.account, 700, "sale")
        stall.await_final(payment := gateway.pay(stall.account, 300, "another"))
        rig.wait_for(lambda: stall.call(f"accounts/{stall.account}")["final_balance"] == GRANT + 1000, 60, "claim")
        stall.stop()
        log, size = stall.file("light-*.log"), stall.file("light-*.log").stat().st_size
        if trigger:
            flip(log, before + 20)
        Path(f"{stall.data}.log").unlink()
        status, account = stall.start(light=True).ask(f"accounts/{stall.account}")
        if status == 200 and account["balance"] != GRANT + 1000:
            told, said = stall.status(), Path(f"{stall.data}.log").read_text()
            return (f"balance {account['balance']} of {GRANT + 1000}, a final payment gets {stall.ask(f'payments/{payment}')[0]}; "
                    f"{size - before} bytes were cut, with caught_up={told['caught_up']}, dropped_bytes={told['dropped_bytes']}, "
                    f"{said.count('WARN') + said.count('ERROR')} warnings")


def final_on_full_disk(binary, trigger, light):
    with Mesh(binary) as mesh:
        ledger = mesh.ledger()
        gateway = mesh.node(1, "all").start(ledger)
        phone = mesh.node(3, None if light else "all").start(gateway, light=light)
        phone.await_final(phone.pay(mesh.stranger, 1, "first"))
        time.sleep(3)
        ledger.process.send_signal(signal.SIGSTOP)
        payment = phone.pay(mesh.stranger, 2, "second")
        time.sleep(1)
        if trigger:
            resource.prlimit(phone.process.pid, resource.RLIMIT_FSIZE, (0, 0))
        ledger.process.send_signal(signal.SIGCONT)
        gateway.await_final(payment)
        time.sleep(5)
        status, retry = phone.ask("payments", {"to": mesh.stranger, "amount": 2}, "second")
        if status not in (201, 503):
            return f"the retry of a paid order got {status}"
        told = [retry.get("final"), phone.ask(f"payments/{payment}")[1].get("final")]
        told.append(phone.ask(f"history/{payment}")[1].get("can_flip") is False)
        phone.kill()
        if any(told) and not phone.start(light=light).look(payment).get("final"):
            return f"a retry, a look-up and the history called it final: {told}; after a crash it is not"


@case
def full_node_calls_final_what_its_full_disk_lacks(binary, trigger):
    """Trigger: the disk fills just before the checkpoint comes."""
    return final_on_full_disk(binary, trigger, light=False)


@case
def light_wallet_calls_final_what_its_full_disk_lacks(binary, trigger):
    return final_on_full_disk(binary, trigger, light=True)


@case
def signed_order_on_a_full_disk_looks_refused(binary, trigger):
    """Trigger: the disk fills just after an order is signed, and that becomes final while the node waits to call it saved."""
    with Mesh(binary) as mesh:
        gateway = mesh.node(1, "all").start(mesh.ledger())
        phone = mesh.node(3, "all").start(mesh.link(gateway, delay_s=0.15))
        phone.await_final(phone.pay(mesh.stranger, 1, "first"))
        time.sleep(3)
        if trigger:
            threading.Timer(0.15, resource.prlimit, [phone.process.pid, resource.RLIMIT_FSIZE, (0, 0)]).start()
        status, answer = phone.ask("payments", {"to": mesh.stranger, "amount": 2}, "second")
        time.sleep(3)
        if status >= 300 and not answer.get("signed") and gateway.call(f"accounts/{phone.account}")["balance"] == GRANT - 3:
            return f"the order was paid, and got {status} {answer.get('code')}, as a refusal does"


# ---------------------------------------------------------------------------------------------------- witnesses


def delivers(gateway, witness, payment, light):
    """Whether a payment reaches the gateway once its witness has been restarted beside that."""
    witness.kill()
    witness.start(gateway, light=light, may_stop=True)
    with contextlib.suppress(Exception):
        return rig.wait_for(lambda: gateway.look(payment), 40, "delivery")


def grow(log, size):
    """Repeats a light log's last record, which changes nothing, in place of some days of trade."""
    data, (start, _) = log.read_bytes(), list(records(log))[-1]
    log.write_bytes(data + data[start:] * ((size - len(data)) // len(data[start:])))


def witness_compacts(binary, fault):
    with Mesh(binary) as mesh:
        gateway = mesh.node(1, "all").start(mesh.ledger())
        payer, witness = mesh.node(3).start(gateway, light=True), mesh.node(4).start(gateway, light=True)
        for phone in (payer, witness):
            phone.await_ready()
            phone.stop()
        grow(witness.file("light-*.log"), 3_200_000)
        witness.start(light=True, env=mesh.fault(fault, "light-"), may_stop=True)
        if witness.process.poll() is not None:
            return None
        payment = payer.start(witness, light=True).pay(mesh.stranger, 2, "once")
        files = [os.readlink(fd) for fd in Path(f"/proc/{witness.process.pid}/fd").iterdir()]
        payer.lose_disk()
        if not delivers(gateway, witness, payment, light=True):
            deleted = any(file.endswith("(deleted)") for file in files)
            return f"201 saved, but the witness's log was a deleted file ({deleted}); after its restart no device has the payment"


@case
def light_witness_writes_to_deleted_log(binary, trigger):
    """A light witness compacts its log. Trigger: the folder's fsync fails from that rename on."""
    return witness_compacts(binary, "folder-sync" if trigger else "none")


@case
def light_witness_cannot_reopen_its_log(binary, trigger):
    """The same. Trigger: it has no descriptor left for that log from the rename on."""
    return witness_compacts(binary, "no-reopen" if trigger else "none")


@case
def witness_trusts_pages_whose_sync_failed(binary, trigger):
    """A light witness restarts, signs a receipt, and loses power. Trigger: its first sync of that payment had failed."""
    with Mesh(binary) as mesh:
        gateway = mesh.node(1, "all").start(mesh.ledger())
        payer, witness = mesh.node(3).start(gateway, light=True), mesh.node(4).start(gateway, light=True)
        for phone in (payer, witness):
            phone.await_ready()
            phone.stop()
        env, flag = mesh.fault("failed-sync", "light-"), mesh.folder / "is-faulty"
        flag.unlink()
        payer.start(witness.start(light=True, env=env), light=True)
        payer.pay(mesh.stranger, 1, "first")
        if trigger:
            flag.touch()
            payer.order(mesh.stranger, 2, "once")
            rig.wait_for(lambda: witness.process.poll() is not None, 60, "stop after a failed sync")
        witness.kill()
        witness.start(light=True)
        payment = payer.pay(mesh.stranger, 2, "once")
        payer.lose_disk()
        witness.kill()

        unwritten, notes = set(), Path(f"{flag}.notes")
        for kind, start, end in map(str.split, notes.read_text().splitlines() if notes.exists() else []):
            (unwritten.update if kind == "lost" else unwritten.difference_update)(range(int(start), int(end)))
        log = witness.file("light-*.log")
        log.write_bytes(bytes(0 if at in unwritten else byte for at, byte in enumerate(log.read_bytes())))
        if not delivers(gateway, witness, payment, light=True):
            return f"201 saved, but {len(unwritten)} bytes never reached the witness's disk, and no device has the payment"


@case
def new_folders_are_not_synced(binary, trigger):
    """A node makes its data folder, whose name is durable once its parent is synced. Trigger: it must make the parents too."""
    with Mesh(binary) as mesh:
        node = mesh.node(3)
        made = [node.data, node.data / "a", node.data / "a" / "b"] if trigger else [node.data]
        command = [binary, "node", "--data", made[-1], *node.flags]
        command += ["--listen", f"{rig.HOST}:{node.port}", "--api", f"{rig.HOST}:{node.api_port}"]
        node.process = subprocess.Popen(command, stderr=subprocess.DEVNULL, env={**os.environ, **mesh.fault("note-syncs", "")})
        rig.wait_for((made[-1] / "api-token").exists, 60, "start")
        synced = (mesh.folder / "is-faulty.notes").read_text().splitlines()
        if unsynced := [folder.name for folder in made if str(folder.resolve().parent) not in synced]:
            return f"a power cut can take the folders {unsynced}, with all that the node has saved in them"


@case
def failed_light_compaction_fills_the_disk(binary, trigger):
    """An idle light wallet compacts its log. Trigger: the rename fails."""
    with Mesh(binary) as mesh:
        gateway = mesh.node(1, "all").start(mesh.ledger())
        wallet = mesh.node(3).start(gateway, light=True)
        for number in range(200):
            wallet.pay(mesh.stranger, 1, f"k{number}")
        wallet.stop()
        grow(wallet.file("light-*.log"), 3_200_000)
        wallet.start(light=True, env=mesh.fault("no-rename" if trigger else "none", "light-"), may_stop=True)
        for _ in range(100):
            time.sleep(0.1)
            wallet.status()
        grown = wallet.file("light-*.log").stat().st_size - 3_200_000
        if grown > 500_000:
            return f"with no peer and no payment, 100 calls of status made the log grow by {grown:,} bytes"


@case
def stray_file_makes_start_delete_the_log(binary, trigger):
    """The payer is destroyed, and her witness restarts. Trigger: its folder has `20270105.log`, rather than `notes.log`."""
    with Mesh(binary) as mesh:
        gateway, witness = mesh.node(1, "all").start(mesh.ledger()), mesh.node(4, "all").start()
        payer = mesh.node(3, "all").start(witness)
        payment = payer.pay(mesh.stranger, 2, "once")
        payer.lose_disk()
        stray = witness.data / ("20270105.log" if trigger else "notes.log")
        stray.write_text("what the operator's script printed today\n")
        if not delivers(gateway, witness, payment, light=False) and witness.process.poll() is None:
            dropped = witness.status()["dropped_bytes"]
            return f"201 saved, and no device has it now: dropped_bytes={dropped}, the stray file exists: {stray.exists()}"


def witness_changes_role(binary, was_light, is_light):
    with Mesh(binary) as mesh:
        gateway = mesh.node(1, "all").start(mesh.ledger())
        payer, witness = mesh.node(3).start(gateway, light=True), mesh.node(4).start(gateway, light=was_light)
        for phone in (payer, witness):
            phone.await_ready()
            phone.stop()
        payment = payer.start(witness.start(light=was_light), light=True).pay(witness.account, 2, "once")
        rig.wait_for(lambda: (witness.call(f"history/{payment}") or {}).get("advice") == "accept", 60, "advice")
        payer.lose_disk()
        if not delivers(gateway, witness, payment, is_light) and witness.process.poll() is None:
            answer = witness.ask(f"payments/{payment}")
            return f"saved and accepted, but after 40 s beside a gateway that has not got it, and the payee says {answer}"


@case
def light_witness_restarted_as_full_drops_saved_payment(binary, trigger):
    """The payee is the witness, and the payer is destroyed. Trigger: the payee's next start leaves out --light."""
    return witness_changes_role(binary, was_light=True, is_light=not trigger)


@case
def full_witness_restarted_as_light_drops_saved_payment(binary, trigger):
    return witness_changes_role(binary, was_light=False, is_light=trigger)


# ---------------------------------------------------------------------------------------------------- starting again


@case
def wallet_log_of_other_network_stops_signing(binary, trigger):
    """A key moves to a new network, and the block log that this refuses is deleted. Trigger: the wallet log is not."""
    with Mesh(binary) as mesh:
        phone = mesh.node(3, "all").start(mesh.node(1, "all").start())
        phone.pay(mesh.stranger, 2, "in-the-trial")
        phone.stop()
        run = lambda *words: subprocess.run([binary, *words], capture_output=True, text=True, check=True).stdout.strip()
        run("create-network", relief := mesh.folder / "relief")
        network, key = ["--network", relief / "network.json"], ["--key", mesh.forged / "keys/3.key"]
        agency = mesh.node(0)
        agency.data, agency.flags, phone.flags = relief / "agency", [*network, "--key", relief / "agency.key"], network + key
        run("key", "accept", run("certify", run("key", "public", *key), *agency.flags), *phone.flags)
        for file in phone.data.glob("*.log"):
            if not (trigger and file.name.startswith("wallet-")):
                file.unlink()
        phone.start(agency.start(), may_stop=True).overrule()  # No ledger is running.
        time.sleep(30)
        if (status := phone.status()) and not status["may_sign"]:
            return f"it starts with no warning, and after 30 s has caught_up={status['caught_up']}, may_sign=False"


@case
def kill_while_closing_segment_forgets_caught_up(binary, trigger):
    """A village's only full node is killed. Trigger: between the two renames that close a segment."""
    with Mesh(binary) as mesh:
        kiosk = mesh.node(1, "all").start()
        wallet = mesh.node(3).start(kiosk, light=True).stop_waiting().await_ready()
        kiosk.kill()
        fault = mesh.fault("kill-after-rename" if trigger else "none", "000000.log")
        kiosk.start(flags=["--segment-blocks", "8"], env=fault, may_stop=True)
        time.sleep(2)
        kiosk.kill()
        kiosk.start()
        with contextlib.suppress(Exception):
            rig.wait_for(lambda: kiosk.status()["may_sign"], 40, "readiness")
            return None
        told = {name: kiosk.status()[name] for name in ("blocks", "dropped_bytes", "peers", "caught_up", "certified", "may_sign")}
        return f"it has lost no block, but after 40 s it says {told}"


@case
def light_phone_gives_no_voucher_back(binary, trigger):
    """A key is restored from its phrase beside a phone that has a gateway in reach. Trigger: that phone is light."""
    with Mesh(binary) as mesh:
        neighbour = mesh.node(4).start(mesh.node(1, "all").start(), light=trigger).stop_waiting().await_ready()
        run = lambda *words, **more: subprocess.run([binary, "key", *words], capture_output=True, text=True, **more)
        phrase = run("phrase", "--key", mesh.forged / "keys/3.key").stdout
        flags = ["--network", mesh.forged / "network.json", "--peer", f"{rig.HOST}:{neighbour.port}", "--wait", "20"]
        restored = run("restore", "--key", mesh.folder / "restored.key", *flags, input=phrase)
        if restored.returncode:
            return restored.stderr.strip()


def unreadable_page(binary, trigger, pattern, name):
    with Mesh(binary) as mesh:
        gateway = mesh.node(1, "all").start()
        phone = mesh.node(3, "all").start(gateway)
        for number in range(20):
            phone.pay(mesh.stranger, 1, f"k{number}")
        phone.stop()
        phone.start(flags=["--segment-blocks", "8"])
        rig.wait_for(lambda: any(phone.data.glob("*.snapshot")), 30, "snapshot")
        phone.stop()
        assert phone.file(pattern).stat().st_size > 8192
        env, ends = mesh.fault("unreadable" if trigger else "none", name), []
        for _ in range(3):
            ends.append(phone.start(gateway, env=env, may_stop=True).process.poll())
            phone.kill()
        if None not in ends:
            return f"three starts in a row ended with {[signal.Signals(-end).name if end < 0 else end for end in ends]}"


@case
def unreadable_page_stops_every_start(binary, trigger):
    """Trigger: one 4 KB page of a closed segment cannot be read, as on worn flash."""
    return unreadable_page(binary, trigger, "000000.*", "000000.")


@case
def unreadable_page_of_wallet_log_stops_every_start(binary, trigger):
    return unreadable_page(binary, trigger, "wallet-*", "wallet-")


def run(binary, name):
    try:
        with ThreadPoolExecutor(2) as pool:
            control, found = pool.map(lambda trigger: CASES[name](binary, trigger), (False, True))
    except (Exception, SystemExit) as error:
        if os.environ.get("TRACE"):
            raise
        return f"RIG {name}: {error!r}"
    return f"RIG {name}: the control failed: {control}" if control else f"BUG {name}: {found}" if found else f"ok  {name}"


if __name__ == "__main__":
    if len(sys.argv) < 2 or not set(sys.argv[2:]) <= set(CASES):
        sys.exit(__doc__ + "\nCases:\n  " + "\n  ".join(CASES))
    is_sound = True
    for name in sys.argv[2:] or CASES:
        print(line := run(str(Path(sys.argv[1]).resolve()), name), flush=True)
        is_sound &= line.startswith("ok")
    sys.exit(not is_sound)
