#!/usr/bin/env python3
"""Faults of the outer surface: the wallet's calls, links, the API's port, and the command line.

    surface.py KESTREL [CASE...]

Prints one line for each case, and exits 1 while any bug shows. Each case first runs its control, the same steps
without the trigger. All traffic stays on loopback.
"""
import contextlib
import os
import resource
import select
import shutil
import socket
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "bench"))
import rig

KESTREL = None
CASES = {}


def case(function):
    CASES[function.__name__] = function
    return function


class Market(contextlib.ExitStack):
    """A network in which accounts 1 to 3 have 50.00 each. Whatever it starts ends with it."""

    def __init__(self):
        super().__init__()
        self.dir = Path(self.enter_context(tempfile.TemporaryDirectory(prefix="kestrel-surface-")))
        self.net, self.folders = self.dir / "net", 0
        rows = "".join(f"{int(time.time())},all,0,{account},5000,1\n" for account in (1, 2, 3))
        (self.dir / "trace.csv").write_text("time,side,payer,payee,amount,received\n" + rows)
        self.address = rig.forge(KESTREL, self.dir / "trace.csv", self.net, (0, 1, 2, 3), certified=(1, 2))

    def phone(self, account, *flags, host=rig.HOST):
        self.folders += 1
        node = rig.Node(KESTREL, self.net, self.dir / f"phone-{self.folders}", account)
        if "--light" not in flags:
            shutil.copytree(self.net / "all", node.data)
        node.flags += flags
        node.at = f"{host}:{node.port}"
        self.callback(node.kill)
        return self.start(node)

    def start(self, node):
        command = [KESTREL, "node", "--data", node.data, "--listen", node.at, "--api", f"{rig.HOST}:{node.api_port}"]
        node.process = subprocess.Popen([*command, *node.flags], stderr=subprocess.DEVNULL)
        rig.wait_for(node.status, 30, "status")
        return node

    def pair(self):
        stall = self.phone(2)
        payer = self.phone(1, "--peer", stall.at)
        ready(payer)
        return payer, stall

    def run(self, *words, **options):
        options = {"input": "", "stdout": subprocess.PIPE, "stderr": subprocess.PIPE, **options}
        return subprocess.run([KESTREL, *map(str, words)], text=True, cwd=self.dir, timeout=120, **options)

    def relay(self, node, passes, host=rig.HOST, source=None):
        """An address that leads to `node`, for the datagrams that `passes(datagram, is_from_node)`."""
        family, ip = (socket.AF_INET6, host[1:-1]) if host.startswith("[") else (socket.AF_INET, host)
        near, far = (self.enter_context(socket.socket(family, socket.SOCK_DGRAM)) for _ in range(2))
        near.bind((ip, 0))
        far.bind((source or ip, 0))
        stop = threading.Event()

        def carry():
            dialler = None
            while not stop.is_set():
                for end in select.select([near, far], [], [], 0.1)[0]:
                    datagram, sender = end.recvfrom(65_535)
                    dialler = sender if end is near else dialler
                    if passes(datagram, end is far):
                        (near if end is far else far).sendto(datagram, dialler if end is far else (ip, node.port))

        thread = threading.Thread(target=carry)
        thread.start()
        self.callback(thread.join)
        self.callback(stop.set)
        return f"{host}:{near.getsockname()[1]}"


def ready(node):
    rig.wait_for(lambda: (node.status() or {}).get("may_sign"), 60, "wallet that may sign")


def seconds_to_link(node, most):
    began = time.monotonic()
    while time.monotonic() - began < most:
        if (node.status() or {}).get("peers"):
            return time.monotonic() - began
        time.sleep(0.1)
    return None


def paid_out(node):
    return [payment["amount"] for payment in node.call("history?direction=out")["payments"]]


def control(holds, what):
    if not holds:
        raise RuntimeError(f"the control failed: {what}")


@case
def new_ledger_key_empties_a_light_wallets_history():
    """She holds a provisional 7.00 when the agency's new ledger key reaches her. A full node is the control."""

    def told(*flags):
        with Market() as market:
            ledger = rig.Node(KESTREL, market.net, market.net / "ledger", "ledger", "ledger")
            market.callback(ledger.kill)
            ledger.start()
            uplink = ["--ledger", f"{rig.HOST}:{ledger.port}"]
            gateway = market.phone(2, *uplink)
            payer, stall = market.phone(1, "--peer", gateway.at), market.phone(3, "--peer", gateway.at, *flags)
            money = lambda: (stall.call("wallet") or {}).get("money") or {}
            rig.wait_for(lambda: money().get("final") == 5000 and payer.status()["provisional"] == 0, 60, "final grant")
            ledger.stop()
            ready(payer)
            paid = payer.call("payments", {"to": market.address[3], "amount": 700}, "key")["id"]
            rig.wait_for(lambda: money().get("provisional") == 700, 90, "claim")

            # The new ledger meets only a carrier, who then walks to the village. So the 7.00 is never anchored.
            keys = ["--network", "net/network.json", "--key", "net/keys/0.key"]
            control(market.run("replace-ledger", "new", "--side", ledger.data, *keys).returncode == 0, "no new ledger")
            ledger.data, ledger.port = market.dir / "new/ledger", rig.free_port()
            ledger.flags[3] = market.dir / "new/ledger.key"
            ledger.start()
            new_key = rig.wait_for(ledger.status, 30, "new ledger")["address"]
            carrier = market.phone(0, "--ledger", f"{rig.HOST}:{ledger.port}")
            has_followed = lambda node: (it := node.status()) and it["ledger"] == new_key and not it["switching_ledger"]
            rig.wait_for(lambda: has_followed(carrier), 60, "new key at the carrier")
            time.sleep(3)
            ledger.stop()
            carrier.stop()
            carrier.flags += ["--peer", gateway.at]
            market.start(carrier)
            rig.wait_for(lambda: has_followed(stall) and money().get("balance") == 5700, 90, "new key at the stall")
            ready(stall)
            control(not stall.call(f"payments/{paid}")["final"], "the payment became final")
            return money()["final"], money()["at_risk"], len(stall.call("history")["payments"])

    control(told() == (5000, 700, 2), "a full node's page is wrong too")
    final, at_risk, listed = told("--light")
    wrong = f"the page has {final} final of 5700, where 700 is provisional; at risk {at_risk}; {listed} of 2 payments listed"
    return (final, at_risk, listed) != (5000, 700, 2) and wrong


@case
def no_link_over_ipv6():
    """A path with a 1,500-byte MTU. IPv6 and UDP take 48 bytes of it, where IPv4 and UDP take 28."""

    def link(host, headers):
        with Market() as market:
            largest = [0]

            def fits(datagram, _):
                largest[0] = max(largest[0], len(datagram) + headers)
                return len(datagram) + headers <= 1500

            way = market.relay(market.phone(2, host=host), fits, host)
            return seconds_to_link(market.phone(1, "--peer", way, host=host), 25), largest[0]

    control(link("127.0.0.1", 28)[0] is not None, "no link over IPv4")
    took, largest = link("[::1]", 48)
    return (took is None or largest > 1500) and f"packets of {largest} bytes; linked within 25 s: {took is not None}"


def link_over_ipv4(mtu):
    """Whether a phone links over a path with this MTU, and whether it logs that the handshake goes unanswered."""
    with Market() as market:
        way = market.relay(market.phone(2), lambda datagram, _: len(datagram) + 28 <= mtu)
        phone = rig.Node(KESTREL, market.net, market.dir / "dialler", 1)
        phone.flags += ["--peer", way]
        market.callback(phone.kill)
        phone.start()
        rig.wait_for(phone.status, 30, "status")
        is_linked = seconds_to_link(phone, 25) is not None
        return is_linked, "MTU" in Path(f"{phone.data}.log").read_text()


@case
def no_link_over_the_narrowest_path_that_quic_allows():
    """QUIC needs 1,200 bytes of payload, which is 1,228 with the headers of IPv4 and UDP."""
    control(link_over_ipv4(1500)[0], "no link at 1,500 bytes")
    return not link_over_ipv4(1228)[0] and "no link in 25 s at an MTU of 1,228 bytes"


@case
def a_path_too_narrow_for_quic_is_not_logged():
    control(link_over_ipv4(1500) == (True, False), "no link at 1,500 bytes, or a false warning")
    return link_over_ipv4(1000) == (False, False) and "no link in 25 s, and nothing in the log"


@case
def stranger_holds_every_handshake_place():
    """A key of another network, on one address, starts handshakes and never finishes them."""

    def link(is_attacked):
        with Market() as market, Market() as other:
            listener, sent = market.phone(2), []

            def passes(datagram, is_from_listener):
                if is_from_listener:
                    # A probe's answer, or QUIC's Retry. The stranger never hears the handshake itself.
                    return len(datagram) == 9 or datagram[0] & 0xF0 == 0xF0
                sent.append(len(datagram))
                return True

            if is_attacked:
                other.phone(1, *["--peer", other.relay(listener, passes, source="127.0.0.2")] * 200)
                time.sleep(3)
            return seconds_to_link(market.phone(1, "--peer", listener.at), 60), len(sent) / 63

    control((link(False)[0] or 99) < 5, "no link without the stranger")
    took, rate = link(True)
    outcome = "no link in 60 s" if took is None else f"a link only after {took:.0f} s"
    return (took is None or took > 5) and f"{outcome}, against {rate:.0f} datagrams a second from one address"


@case
def token_goes_to_whoever_has_the_port():
    """While the node is stopped another program listens on its port. It cannot read the data folder."""
    with Market() as market:
        payer, _ = market.pair()

        def steal(token):
            order = f'{{"to":"{market.address[3]}","amount":5000}}'
            head = f"POST /v1/payments HTTP/1.0\r\n{token}\r\nIdempotency-Key: theft\r\nContent-Length: {len(order)}"
            with socket.create_connection((rig.HOST, payer.api_port)) as connection:
                connection.sendall(f"{head}\r\n\r\n{order}".encode())
                return connection.recv(100).split()[1].decode()

        control(steal("Authorization: Bearer guess") == "401", "a guess was not refused")
        payer.stop()
        heard = ""
        with socket.create_server((rig.HOST, payer.api_port)) as squatter:
            squatter.settimeout(5)
            with subprocess.Popen([KESTREL, "balance", "--data", payer.data], stderr=subprocess.DEVNULL):
                with contextlib.suppress(TimeoutError), squatter.accept()[0] as connection:
                    heard = connection.recv(4096).decode()
        ready(market.start(payer))
        token = next((line for line in heard.split("\r\n") if line.lower().startswith("authorization")), "X: none")
        status = steal(token)
        return paid_out(payer) and f"it heard the token from `kestrel balance`, and after the restart paid {paid_out(payer)} ({status})"


@case
def new_token_goes_to_the_old_port():
    """Another program has taken a stopped node's port, so the node is started on another while a command looks for it."""

    def is_token_heard(is_command_slow):
        with Market() as market:
            node, heard = market.phone(1), ""
            node.stop()
            squatter = market.enter_context(socket.create_server((rig.HOST, node.api_port)))
            file, node.api_port = node.data / "api-address", rig.free_port()
            old_address = file.read_text()
            # A pipe holds the command up in the middle of reading that file.
            file.unlink()
            os.mkfifo(file)
            with subprocess.Popen([KESTREL, "balance", "--data", node.data], stderr=subprocess.DEVNULL):
                with open(file, "w") as pipe:
                    file.unlink()
                    pipe.write(old_address)
                    if is_command_slow:
                        market.start(node)
                squatter.settimeout(30)
                with squatter.accept()[0] as connection:
                    heard = connection.recv(4096).decode()
            if not is_command_slow:
                market.start(node)
            return (node.data / "api-token").read_text() in heard

    control(not is_token_heard(False), "a command that ended before the start gave the new token away")
    return is_token_heard(True) and "`kestrel balance` sent the running node's token to the program on its old port"


@case
def idle_connections_take_the_api_and_the_memory():
    """Requests with no token that are never finished, against the usual limit of 1,024 descriptors."""
    _, most = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (min(most, 4096), most))

    def hold(count):
        with Market() as market:
            payer, _ = market.pair()
            resource.prlimit(payer.process.pid, resource.RLIMIT_NOFILE, (1024, 1024))
            for number in range(count):
                with contextlib.suppress(OSError):
                    connection = market.enter_context(socket.create_connection((rig.HOST, payer.api_port), 1))
                    connection.sendall(b"GET / HTTP/1.1\r\nX: " + b"a" * (400_000 if number < 1000 else 1))
            time.sleep(2)
            heap = payer.heap_mb()
            time.sleep(40 if count > 100 else 0)
            return heap, payer.call("payments", {"to": market.address[2], "amount": 1}, "key") is not None

    heap, is_paid = hold(10)
    control(heap < 100 and is_paid, "ten connections were too many")
    heap, is_paid = hold(1030)
    return (heap > 100 or not is_paid) and f"heap {heap:.0f} MB; the owner can pay 40 s later: {is_paid}"


@case
def new_key_file_holds_another_key():
    """Several `kestrel key new` at once, for files whose names differ only after the last dot."""

    def wrong(name):
        with Market() as market:
            count = 0
            for turn in range(25):
                names = [name.format(turn, phone) for phone in range(4)]
                options = {"cwd": market.dir, "stdout": subprocess.PIPE, "stderr": subprocess.DEVNULL, "text": True}
                makers = [subprocess.Popen([KESTREL, "key", "new", "--key", it], **options) for it in names]
                for it, maker, printed in [(it, maker, maker.communicate()[0]) for it, maker in zip(names, makers)]:
                    count += maker.returncode == 0 and printed != market.run("key", "address", "--key", it).stdout
            return count

    control(wrong("village{}-{}.key") == 0, "keys with names of their own went wrong")
    count = wrong("village{}.{}")
    return count and f"{count} of 100 commands succeeded, and printed an address whose key is not in their file"


@case
def new_key_deletes_another_key():
    """`me.draft` is a key, and `me.key` is made beside it."""
    with Market() as market:
        for name in ["me.old", "me.draft", "me.key"]:
            control(market.run("key", "new", "--key", name).returncode == 0, f"{name} was not made")
        control((market.dir / "me.old").exists(), "me.old is gone")
        return not (market.dir / "me.draft").exists() and "making me.key deleted the key in me.draft"


@case
def restore_fails_beside_a_light_wallet():
    """docs/running-a-node.md: `restore` gets the key's voucher back from any phone or kiosk in range."""
    with Market() as market:
        full = market.phone(2)
        light = market.phone(3, "--peer", full.at, "--light")
        light.overrule()  # It starts from a bare key, and no ledger runs.
        ready(light)
        phrase = market.run("key", "phrase", "--key", "net/keys/1.key").stdout
        flags = ["--network", "net/network.json", "--wait", 20]
        restore = lambda name, peer: market.run("key", "restore", "--key", name, "--peer", peer.at, *flags, input=phrase)
        control(restore("first.key", full).returncode == 0, "a full node did not give the voucher back")
        return restore("second.key", light).returncode != 0 and "no voucher in 20 s, though that phone is linked to a full node"


@case
def dump_cuts_a_light_wallets_log():
    """One bit has flipped in the log of a stopped node. `kestrel dump` should only read, and should say so."""

    def dump(pattern, *flags):
        with Market() as market:
            payer, stall = market.pair()
            node = market.phone(3, "--peer", stall.at, *flags)
            node.overrule()  # A light wallet starts from a bare key, and no ledger runs.
            ready(node)
            for number in range(5):
                payer.call("payments", {"to": market.address[3], "amount": 1}, f"key {number}")
            rig.wait_for(lambda: node.call("wallet")["money"]["balance"] == 5005, 30, "claim")
            node.stop()
            log = next(path for path in node.data.glob(pattern) if not path.name.startswith("wallet-"))
            damaged = bytearray(log.read_bytes())
            damaged[len(damaged) * 3 // 4] ^= 1
            log.write_bytes(damaged)
            ran = market.run("dump", "--data", node.data)
            return len(damaged) - log.stat().st_size, len(damaged), ran.returncode != 0 or ran.stderr != ""

    cut, _, has_warned = dump("blocks.log")
    control(not cut and has_warned, "a full node's log was cut, or there was no warning")
    cut, size, has_warned = dump("light-*.log", "--light")
    return (cut or not has_warned) and f"it deleted {cut} of the log's {size} bytes; warned: {has_warned}"


@case
def pay_fails_after_paying():
    """Its output goes to a file on a full disk. docs/running-a-node.md: `pay` succeeds once the payment is signed."""
    with Market() as market, open("/dev/full", "w") as full:
        payer, _ = market.pair()
        control(market.run("pay", market.address[2], 1, "--data", payer.data).returncode == 0, "it did not pay")
        ran = market.run("pay", market.address[2], 7, "--data", payer.data, stdout=full)
        return ran.returncode != 0 and 7 in paid_out(payer) and f"it paid, and exited {ran.returncode} with only: {ran.stderr.strip()}"


@case
def idempotency_key_must_be_ascii():
    """`kestrel pay --help`: any text that names this payment."""
    with Market() as market:
        payer, _ = market.pair()
        pay = lambda key: market.run("pay", market.address[2], 1, "--data", payer.data, "--idempotency-key", key)
        control(pay("cafe").returncode == 0, "it did not pay")
        ran = pay("caf\u00e9")
        return "does not answer" in ran.stderr and "it says that the running node does not answer, and that it may have been paid"


@case
def node_takes_itself_for_a_peer():
    """One list of peers for every phone names each phone itself. Alone after a restart, its disk may be an old one."""

    def may_sign_alone(names_itself):
        with Market() as market:
            payer, stall = market.pair()
            payer.kill(), stall.kill()
            payer.flags += ["--peer", payer.at] * names_itself
            market.start(payer)
            time.sleep(15)
            return payer.status()["may_sign"] or payer.status()["peers"] > 0

    control(not may_sign_alone(False), "it may sign though it has met nobody")
    return may_sign_alone(True) and "it is its own peer"


def main():
    global KESTREL
    if len(sys.argv) < 2 or not set(sys.argv[2:]) <= set(CASES):
        sys.exit(f"{__doc__}\nThe cases: {' '.join(CASES)}")
    KESTREL, bugs = str(Path(sys.argv[1]).resolve()), 0
    for name in sys.argv[2:] or CASES:
        try:
            bug = CASES[name]()
            print(f"BUG    {name}: {bug}" if bug else f"ok     {name}", flush=True)
        except Exception as error:
            bug = True
            print(f"ERROR  {name}: {error!r}", flush=True)
        bugs += bool(bug)
    sys.exit(1 if bugs else 0)


if __name__ == "__main__":
    main()
