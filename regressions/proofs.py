#!/usr/bin/env python3
"""What a light wallet believes and shows, on real processes.

    proofs.py KESTREL [CASE...]

Each case first runs its control, which is the same steps without the trigger. It prints one line, and the program exits 1
while any bug shows. A control that fails is reported as such, and exits 2.
"""
import contextlib
import json
import os
import shutil
import sys
import tempfile
import time
import urllib.error
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "bench"))
import rig

GATEWAY, WALLET, PAYER, OTHER, STRANGER = 1, 2, 3, 4, 5
ACCOUNTS = range(1, 6)
GRANT = 1_000_000
PATIENCE_S = 120


class Town:
    """A settled network with a ledger, a certified gateway, and whichever phones a case adds."""

    def __init__(self, binary, folder, rows):
        self.binary, self.mesh, self.nodes = binary, folder / "mesh", []
        trace = folder / "trace.csv"
        grants = [f"0,all,0,{number},{GRANT},1" for number in ACCOUNTS]
        trace.write_text("\n".join(["time,side,payer,payee,amount,received", *grants, *rows]) + "\n")
        with open(os.devnull, "w") as quiet, contextlib.redirect_stdout(quiet):
            self.address = rig.forge(binary, trace, self.mesh, ACCOUNTS, ["--settled-all"], [GATEWAY])
        self.ledger = rig.Node(binary, self.mesh, self.mesh / "ledger", "ledger", "ledger")
        self.nodes.append(self.ledger)
        self.gateway = self.phone(GATEWAY, "--ledger", f"{rig.HOST}:{self.ledger.port}")

    def phone(self, number, *flags):
        node = rig.Node(self.binary, self.mesh, self.mesh / str(number), number)
        node.flags += flags
        node.address = self.address[number]
        if "--light" not in flags:
            shutil.copytree(self.mesh / "all", node.data)
        self.nodes.append(node)
        return node

    def beside(self, neighbour, number, *flags):
        return self.phone(number, "--peer", f"{rig.HOST}:{neighbour.port}", *flags)


@contextlib.contextmanager
def town(binary, rows=()):
    with tempfile.TemporaryDirectory() as folder:
        it = Town(binary, Path(folder), rows)
        try:
            yield it
        finally:
            for node in it.nodes:
                node.kill()


def start(*nodes):
    for node in nodes:
        node.start()
    for node in nodes:
        if node.role == "node":
            rig.wait_for(lambda: (node.status() or {}).get("may_sign"), PATIENCE_S, "readiness to sign")


def start_cut_off(*nodes):
    """For wallets that are set up from bare keys with no ledger in reach, whose owners overrule the wait for it."""
    for node in nodes:
        node.start()
        rig.wait_for(node.overrule, PATIENCE_S, "overrule")
    for node in nodes:
        rig.wait_for(lambda: (node.status() or {}).get("may_sign"), PATIENCE_S, "readiness to sign")


def post(node, to, cents, key):
    """The status and the body of the answer to an order."""
    token = (node.data / "api-token").read_text().strip()
    headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json", "Idempotency-Key": key}
    request = urllib.request.Request(
        f"http://{rig.HOST}:{node.api_port}/v1/payments", json.dumps({"to": to, "amount": cents}).encode(), headers
    )
    try:
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=30) as answer:
            return answer.status, json.load(answer)
    except urllib.error.HTTPError as refusal:
        return refusal.code, json.load(refusal)


def pay(node, to, cents, key):
    order = {"to": to, "amount": cents}
    return rig.wait_for(lambda: node.call("payments", order, key), PATIENCE_S, "accepted order")["id"]


def pay_many(node, to, count, name):
    with ThreadPoolExecutor(32) as pool:
        return list(pool.map(lambda n: pay(node, to, 1, f"{name}-{n}"), range(count)))


def account(node):
    return node.call(f"accounts/{node.address}") or {}


def is_final(node, send):
    return (node.call(f"payments/{send}") or {}).get("final")


def settle(node, cents):
    """Waits until the ledger has anchored all of a phone's blocks, which leave it this much."""
    wanted = {"balance": cents, "final_balance": cents}
    rig.wait_for(lambda: wanted.items() <= account(node).items(), 5 * PATIENCE_S, f"settled balance of {cents}")


def happens(condition, seconds):
    deadline = time.monotonic() + seconds
    while not condition() and time.monotonic() < deadline:
        time.sleep(0.2)
    return bool(condition())


def retry_after_lost_disk_pays_twice(binary, is_trigger):
    """She pays a supplier, is paid by 100 customers (control: 60), loses her disk, and the client retries its key."""
    customers = 100 if is_trigger else 60
    with town(binary) as it:
        wallet = it.beside(it.gateway, WALLET, "--light")
        start(it.ledger, it.gateway, wallet)
        first = pay(wallet, it.address[STRANGER], 5000, "supplier")
        pay_many(it.gateway, wallet.address, customers, "customer")
        settle(wallet, GRANT - 5000 + customers)
        wallet.kill()
        shutil.rmtree(wallet.data)
        start(wallet)
        status, again = post(wallet, it.address[STRANGER], 5000, "supplier")
        if status == 409 or again.get("id") == first:
            return None
        happens(lambda: is_final(it.gateway, again["id"]), 30)
        both = [bool(is_final(it.gateway, send)) for send in (first, again["id"])]
        return f"one key signed two sends of 50.00 (HTTP {status}); final at the gateway: {both}"


def old_disk_leaves_payments_provisional_for_ever(binary, is_trigger):
    """A backup has two provisional payments. She and her payer then sign 2,500 more blocks each (control: 200)."""
    later = 2500 if is_trigger else 200
    with town(binary) as it:
        wallet = it.beside(it.gateway, WALLET, "--light")
        start(it.ledger, it.gateway, wallet)
        it.ledger.stop()
        received = pay(it.gateway, wallet.address, 9000, "in")
        rig.wait_for(lambda: account(wallet).get("balance") == GRANT + 9000, PATIENCE_S, "claim")
        sent = pay(wallet, it.address[STRANGER], 700, "out")
        pay(wallet, it.gateway.address, 1, "small")
        wallet.stop()
        shutil.copytree(wallet.data, it.mesh / "backup")

        start(it.ledger, wallet)
        pay_many(it.gateway, wallet.address, later, "trade")
        cents = GRANT + 9000 - 701 + later
        settle(wallet, cents)
        wallet.stop()
        shutil.rmtree(wallet.data)
        shutil.copytree(it.mesh / "backup", wallet.data)
        start(wallet)
        settle(wallet, cents)
        if happens(lambda: is_final(wallet, sent) and is_final(wallet, received), 150):
            return None
        stuck, at_risk = wallet.status()["provisional"], wallet.call("wallet")["money"]["at_risk"]
        # A new customer pays 20.00, with the ledger out of reach. Nothing of hers is really at risk, and her limit is 100.00.
        it.ledger.stop()
        payer = it.beside(it.gateway, PAYER)
        start(payer)
        sale = pay(payer, wallet.address, 2000, "sale")
        rig.wait_for(lambda: (wallet.call(f"history/{sale}") or {}).get("claimed"), PATIENCE_S, "claim")
        advice = wallet.call(f"history/{sale}")["advice"]
        return f"150 s beside a gateway, {stuck} final payments are provisional; at_risk is {at_risk}; a sale of 20.00 is {advice}"


def limit_ignores_payments_that_come_together(binary, is_trigger):
    """Two customers pay 90.00 each against a limit of 100.00, at one moment (control: two seconds apart).

    The fault lasts for up to half a second, which her page can miss, so it is tried up to five times.
    """
    return next(filter(None, (two_customers(binary, is_trigger) for _ in range(5 if is_trigger else 1))), None)


def two_customers(binary, is_trigger):
    with town(binary) as it:
        radio = rig.Link(it.gateway, rate=200_000, delay_s=0.025)
        radio.up = True
        stall = it.phone(WALLET, "--light", "--peer", radio.address)
        payers = [it.beside(stall, number, "--light") for number in (PAYER, OTHER)]
        start_cut_off(it.gateway, stall, *payers)
        time.sleep(2)

        def buy(index):
            time.sleep(0 if is_trigger else 2 * index)
            return pay(payers[index], stall.address, 9000, "goods")

        # She acts on the first advice that is not to wait, and looks as often as her page does.
        first, together = {}, 0
        with ThreadPoolExecutor(2) as pool:
            orders = pool.map(buy, range(2))
            deadline = time.monotonic() + 30
            while len(first) < 2 and time.monotonic() < deadline:
                rows = [row for row in stall.call("history?direction=in")["payments"] if row["can_flip"]]
                together = max(together, sum(row["amount"] for row in rows if row["advice"] == "accept"))
                for row in rows:
                    if row["advice"] != "wait":
                        first.setdefault(row["id"], row["advice"])
                time.sleep(0.2)
            list(orders)
        rig.rule.require(len(first) == 2 and "accept" in first.values() or is_trigger, f"the advice was {first}")
        accepted = 9000 * list(first.values()).count("accept")
        return f"told to hand over {accepted} cents of provisional money, {together} in one answer; the limit is 10000" if accepted > 10_000 else None


def retry_of_a_forgotten_payment_says_waiting(binary, is_trigger):
    """A payment is final. 8,300 more follow (control: 300), and the client asks again with the first key."""
    later = 8300 if is_trigger else 300
    with town(binary) as it:
        wallet = it.beside(it.gateway, WALLET, "--light")
        start(it.ledger, it.gateway, wallet)
        first = pay(wallet, it.address[STRANGER], 5000, "first")
        rig.wait_for(lambda: is_final(wallet, first), PATIENCE_S, "finality")
        pay_many(wallet, it.address[STRANGER], later, "later")
        settle(wallet, GRANT - 5000 - later)
        time.sleep(3)
        status, again = post(wallet, it.address[STRANGER], 5000, "first")
        if status >= 400 or (again["verdict"], again["final"], again["moved"]) == ("applied", True, 5000):
            return None
        return f"it was applied and final, and with no restart is now HTTP {status}, {again['verdict']}, final {again['final']}, moved {again['moved']}"


def only_32_final_payments_are_found_while_cut_off(binary, is_trigger):
    """100 payments of 1.00 became final while she was away (control: 32). She comes back to a kiosk whose uplink is down."""
    count = 100 if is_trigger else 32
    with town(binary, [f"1,all,{PAYER},{WALLET},100,0"] * count) as it:
        wallet = it.beside(it.gateway, WALLET, "--light")
        start_cut_off(it.gateway, wallet)
        if happens(lambda: account(wallet).get("balance") == GRANT + 100 * count, 150):
            return None
        money = wallet.call("wallet")["money"]
        return f"after 150 s she has {(money['balance'] - GRANT) // 100} of {count} final payments, and `unclaimed` is {money['unclaimed']}"


def bounced_payment_stops_the_gateway(binary, is_trigger):
    """A cheat's dead branch has 100,000 payments (control: 1,000). His payee claimed the last 800, and paid a stall with them.

    The stall and the gateway are honest, and every process is the ordinary program. The stall asks for that payment's proof.
    """
    length = 100_000 if is_trigger else 1000
    rows = [f"1,a,{PAYER},{STRANGER},1,0"]
    rows += [f"1,b,{PAYER},{OTHER},1,{int(n >= length - 800)}" for n in range(length)]
    rows += [f"2,b,{OTHER},{WALLET},{GRANT + 1},0"]
    with town(binary, rows) as it:
        walker = it.beside(it.gateway, STRANGER)
        for node, side in ((it.gateway, "a"), (walker, "b")):
            shutil.rmtree(node.data)
            shutil.copytree(it.mesh / side, node.data)
        start(it.ledger, it.gateway)
        rig.wait_for(lambda: it.gateway.status()["provisional"] == 0, PATIENCE_S, "checkpoint")
        time.sleep(3)
        it.ledger.stop()
        walker.start()
        rig.wait_for(lambda: (it.gateway.status() or {}).get("blocks", 0) > length + 800, PATIENCE_S, "merge")
        time.sleep(5)
        walker.kill()

        stall = it.beside(it.gateway, WALLET, "--light")
        stall.start()
        longest, cpu, deadline = 0, it.gateway.cpu_s(), time.monotonic() + 20
        while time.monotonic() < deadline:
            began = time.monotonic()
            it.gateway.call("status", seconds=600)
            longest = max(longest, time.monotonic() - began)
            time.sleep(0.1)
        cpu = it.gateway.cpu_s() - cpu
        sale = pay(it.gateway, stall.address, 500, "sale")
        start(it.ledger)
        rig.wait_for(lambda: is_final(it.gateway, sale), PATIENCE_S, "finality")
        is_heard = happens(lambda: is_final(stall, sale), 240)
        if cpu < 5 and is_heard:
            return None
        heard = "heard of" if is_heard else "in 240 s beside it did not hear of"
        return f"the gateway answered nothing for {longest:.0f} s ({cpu:.0f} s of CPU), and the stall {heard} a later final payment"


CASES = [
    retry_after_lost_disk_pays_twice,
    limit_ignores_payments_that_come_together,
    old_disk_leaves_payments_provisional_for_ever,
    bounced_payment_stops_the_gateway,
    retry_of_a_forgotten_payment_says_waiting,
    only_32_final_payments_are_found_while_cut_off,
]


def main():
    binary, names = sys.argv[1], sys.argv[2:]
    unknown = set(names) - {case.__name__ for case in CASES}
    if unknown:
        sys.exit(f"no such case: {', '.join(sorted(unknown))}")
    code = 0
    for case in (case for case in CASES if not names or case.__name__ in names):
        if fault := case(binary, False):
            print(f"{case.__name__}: CONTROL FAILED: {fault}", flush=True)
            code = 2
        elif fault := case(binary, True):
            print(f"{case.__name__}: BUG: {fault}", flush=True)
            code = max(code, 1)
        else:
            print(f"{case.__name__}: ok", flush=True)
    sys.exit(code)


if __name__ == "__main__":
    main()
