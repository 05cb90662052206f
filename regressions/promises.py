#!/usr/bin/env python3
"""The smallest cases of the promises that history.py finds broken (numbers as in docs/promise-list.md).

    promises.py KESTREL [CASE...]

Each case runs twice on real processes: with its trigger, and without it as a control. The cases run side by side.
Exits 1 while any bug shows, and 2 if a control fails or a case cannot be set up.
"""
import contextlib
import itertools
import json
import os
import pty
import shutil
import subprocess
import sys
import tempfile
import time
import urllib.error
import urllib.request
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "bench"))
import notaries  # noqa: E402
import rig
import rule

GRANT, START_S, CASES = 100_000, 90, {}


class Phone(rig.Node):
    def ask(self, path, body=None, key=None, method=None):
        """The status and the answer, whatever they are."""
        try:
            headers = {"Authorization": "Bearer " + (self.data / "api-token").read_text().strip(), "Content-Type": "application/json"}
            url, data = f"http://{rig.HOST}:{self.api_port}/v1/{path}", body and json.dumps(body).encode()
            with rig.HTTP.open(urllib.request.Request(url, data, headers | ({"Idempotency-Key": key} if key else {}), method=method), timeout=20) as answer:
                return answer.status, json.load(answer)
        except urllib.error.HTTPError as error:
            return error.code, json.load(error)
        except (OSError, ValueError):
            return None, {}

    def order(self, payee, amount, key=None, seconds=START_S):
        """Retries until it is signed or refused. Returns the last status and answer."""
        body = {"to": getattr(payee, "address", payee), "amount": amount}
        return poll(lambda: self.ask("payments", body, key or f"k{amount}"), lambda got: got[0] in (201, 202, 409, 422), seconds)

    def pay(self, payee, amount, key=None):
        """The id of a saved payment."""
        return rig.wait_for(lambda: (got := self.order(payee, amount, key))[0] == 201 and got[1]["id"], START_S, "saved payment")

    def payment(self, id):
        return self.call(f"payments/{id}") or {}

    def see_final(self, id, seconds=START_S):
        return rig.wait_for(lambda: (view := self.payment(id)).get("final") and view, seconds, "final payment")

    def money(self):
        return (self.call("wallet") or {}).get("money")

    def restart(self, disk=None):
        """kill -9, and start again on the same disk, an "empty" one, or the "old" one that `back_up` kept."""
        self.kill()
        if disk:
            shutil.rmtree(self.data)
        if disk == "old":
            shutil.copytree(f"{self.data}.old", self.data)
        self.start()
        rig.wait_for(self.status, START_S, "start")

    def back_up(self):
        self.stop()
        shutil.copytree(self.data, f"{self.data}.old")
        self.start()


def poll(ask, good, seconds):
    """The first good answer, or the last."""
    deadline = time.monotonic() + seconds
    while not good(got := ask()) and time.monotonic() < deadline:
        time.sleep(0.05)
    return got


class Mesh:
    """`links` is like "G-a a-b". A node whose name starts with G is a certified gateway, F a certified full phone,
    f an uncertified one, and any other is a light wallet. Gateways have a link to L, the ledger. `x'` has the key of `x`."""

    def __init__(self, binary, folder, links, grants=(), **shape):
        pairs = [link.split("-") for link in links.split()]
        keys = {name: key for key, name in enumerate(dict.fromkeys(name.rstrip("'") for pair in pairs for name in pair), 1)}
        rows = "".join(f"0,all,0,{key},{dict(grants).get(name, GRANT)},1\n" for name, key in keys.items())
        (folder / "trace.csv").write_text("time,side,payer,payee,amount,received\n" + rows)
        self.binary, self.folder = binary, folder / "mesh"
        addresses = rig.forge(binary, folder / "trace.csv", self.folder, [0, *keys.values()], ["--settled-all"], [keys[n] for n in keys if n[0] in "GF"])
        self.nodes, self.links = {"L": Phone(binary, self.folder, self.folder / "ledger", "ledger", "ledger")}, {}
        for name in dict.fromkeys(itertools.chain(*pairs)):
            node = self.nodes[name] = Phone(binary, self.folder, self.folder / f"node-{name}", keys[name.rstrip("'")])
            node.address = addresses[keys[name.rstrip("'")]]
            if name[0] in "GFf":
                shutil.copytree(self.folder / "all", node.data)
            else:
                node.flags.append("--light")
        for a, b in pairs + [[name, "L"] for name in keys if name[0] == "G"]:
            link = self.links[a, b] = self.links[b, a] = rig.Link(self.nodes[b], **{"rate": 1_000_000, "delay_s": 0.005, **shape})
            self.nodes[a].flags += ["--ledger" if b == "L" else "--peer", link.address]
            link.up = True

    def __getitem__(self, names):
        return [self.nodes[name] for name in names.split()]

    def switch(self, links, up):
        for link in links.split():
            self.links[tuple(link.split("-"))].up = up

    def cut(self, links):
        self.switch(links, False)

    def heal(self, links=None):
        self.switch(links or " ".join(map("-".join, self.links)), True)


@contextlib.contextmanager
def running(binary, links, **more):
    with tempfile.TemporaryDirectory() as folder:
        mesh = Mesh(binary, Path(folder), links, **more)
        try:
            for node in mesh.nodes.values():
                node.start()
            for node in mesh.nodes.values():
                rig.wait_for(lambda: (view := node.status()) and (view["may_sign"] or view["settlement"] == "signing"), START_S, "start")
            yield mesh
        finally:
            for node in mesh.nodes.values():
                node.kill()


def case(function):
    """A case takes the program and whether to pull the trigger. It returns what went wrong, or nothing."""
    CASES[function.__name__] = function
    return function


def fork_shown(mesh, payer, first):
    """After the heal: whether the honest payer has forked, and what became of her first payment."""
    mesh.heal()
    (ledger,) = mesh["L"]
    view = ledger.see_final(first)
    if poll(lambda: ledger.call(f"accounts/{payer.address}") or {}, lambda account: account.get("forked"), 15).get("forked"):
        return f"the honest payer is a cheat, and her saved payment is {view['verdict']} and final"


def witness_out_of_reach(binary, trigger, payer, witness, disk, keeps_guard=False):
    with running(binary, f"{payer}-G {payer}-{witness} {witness}-G") as mesh:
        gateway, a, w = mesh[f"G {payer} {witness}"]
        a.keeps_guard = keeps_guard
        a.back_up()
        rig.wait_for(lambda: (view := a.status()) and view["may_sign"] and view["peers"] == 2, START_S, "links")
        mesh.cut(f"{payer}-G {witness}-G")
        first = a.pay(w, 500)
        a.kill()
        mesh.heal(f"{payer}-G")
        if trigger:
            mesh.cut(f"{payer}-{witness}")
        a.restart(disk)
        status, second = a.order(gateway, 7, seconds=40)
        if status == 201 and trigger:
            gateway.see_final(second["id"])
        return fork_shown(mesh, a, first)


@case
def wiped_wallet_loses_saved_payment(binary, trigger):
    """P2, P16. A light wallet loses its disk, and comes back while the payee, its only witness, is out of range."""
    return witness_out_of_reach(binary, trigger, "a", "w", "empty")


@case
def old_full_phone_loses_saved_payment(binary, trigger):
    """P2, P16. The same with full phones and an old disk."""
    return witness_out_of_reach(binary, trigger, "fa", "fw", "old")


@case
def default_guard_keeps_a_wiped_wallets_saved_payment(binary, trigger):
    """P2, P16. Only the data folder is lost, and the node has no flag for its guard."""
    return witness_out_of_reach(binary, trigger, "a", "w", "empty", keeps_guard=True)


@case
def default_guard_keeps_an_old_full_phones_saved_payment(binary, trigger):
    """P2, P16. The same with full phones and an old data folder."""
    return witness_out_of_reach(binary, trigger, "fa", "fw", "old", keeps_guard=True)


def restored_by_stale_node(binary, trigger, payer, stale, disk):
    with running(binary, f"{payer}-G {payer}-{stale} {stale}-G") as mesh:
        gateway, a = mesh[f"G {payer}"]
        a.back_up()
        rig.wait_for(lambda: (a.status() or {}).get("may_sign"), START_S, "start")
        if trigger:
            mesh.cut(f"{stale}-G {payer}-{stale}")
        first = a.pay(gateway, 500)
        for node in [a] if trigger else [a, *mesh[stale]]:
            node.see_final(first)
        a.kill()
        mesh.cut(f"{payer}-G {stale}-G")
        mesh.heal(f"{payer}-{stale}")
        time.sleep(15)  # until the other has noticed that it is cut off
        a.restart(disk)
        status, second = a.order(mesh[stale][0], 7, seconds=40)
        if fork_shown(mesh, a, first):
            return f"the honest payer is a cheat, and her next payment, answered {status}, is {gateway.see_final(second['id'])['verdict']}"


@case
def wiped_wallet_restored_by_stale_node(binary, trigger):
    """P2, P16. All her payments are final. She loses her disk, and meets only a certified node that has missed the last."""
    return restored_by_stale_node(binary, trigger, "a", "F", "empty")


@case
def wiped_full_phone_restored_by_stale_node(binary, trigger):
    """P2, P16. The same for a full phone, for which any full phone will do."""
    return restored_by_stale_node(binary, trigger, "fa", "fb", "empty")


@case
def retry_pays_twice_after_lost_disk(binary, trigger):
    """P28. A light wallet pays 70 more times and loses its disk. The client then retries the first order."""
    with running(binary, "a-G") as mesh:
        a, gateway = mesh["a G"]
        ids = [a.pay(gateway, amount) for amount in [5000, *range(1, 71 if trigger else 11)]]
        a.see_final(ids[-1])
        a.restart("empty")
        status, again = a.order(gateway, 5000)
        if status in (201, 202) and again["id"] != ids[0]:
            return f"one key paid 50.00 twice: the second is {gateway.see_final(again['id'])['verdict']} and final"


@case
def light_wallet_pays_nobody(binary, trigger):
    """P31. A light wallet that is not next to a gateway pays an address that nobody has enrolled."""
    with running(binary, "a-b b-G") as mesh:
        subprocess.run([binary, "key", "new", "--key", mesh.folder / "nobody.key"], capture_output=True, check=True)
        nobody = subprocess.run([binary, "key", "address", "--key", mesh.folder / "nobody.key"], capture_output=True, text=True).stdout.strip()
        (payer,) = mesh["a" if trigger else "b"]
        status, answer = payer.order(nobody, 5000)
        if status != 422:
            return f"answered {status}; the payment is {payer.see_final(answer['id'])['verdict']} and final, and 50.00 has gone to nobody"


@case
def retry_hides_that_the_payee_is_unchecked(binary, trigger):
    """P31, P84. A light wallet that can ask nobody is told to pay a stranger. Trigger: the answer is lost, and the wallet restarts."""
    with running(binary, "a-w w-G") as mesh:
        subprocess.run([binary, "key", "new", "--key", mesh.folder / "nobody.key"], capture_output=True, check=True)
        nobody = subprocess.run([binary, "key", "address", "--key", mesh.folder / "nobody.key"], capture_output=True, text=True).stdout.strip()
        (payer,) = mesh["a"]
        mesh.cut("w-G")
        time.sleep(20)
        answers = [payer.ask("payments", {"to": nobody, "amount": 500}, "k500")]
        if trigger:
            payer.restart()
            time.sleep(20)
            answers.append(payer.ask("payments", {"to": nobody, "amount": 500}, "k500"))
        if any(answer.get("code") != "unchecked-payee" for _, answer in answers):
            return f"nobody has that address, and it answered {answers}"


def stale_balance(binary, trigger, payer):
    with running(binary, f"{payer}-G") as mesh:
        a, gateway = mesh[f"{payer} G"]
        a.back_up()
        a.see_final(a.pay(gateway, GRANT - 1))
        mesh.cut(f"{payer}-G")
        a.restart("old" if trigger else None)
        if (money := poll(a.money, bool, 5)) and money["balance"] != 1:
            return f"she has 1 cent, and with no peer yet her page shows {money['balance']}, of which {money['final']} final"


@case
def old_disk_tells_stale_balance(binary, trigger):
    """P17. A light wallet comes back on an old disk, and answers before it has met anybody."""
    return stale_balance(binary, trigger, "a")


@case
def old_full_disk_tells_stale_balance(binary, trigger):
    """P17. The same for a full phone."""
    return stale_balance(binary, trigger, "fa")


def signs_before_gateway_answers(binary, disk, payer, relay_restarts):
    with running(binary, f"{payer}-r r-q q-G {payer}-G", delay_s=0.15) as mesh:
        a, relay, gateway = mesh[f"{payer} r G"]
        mesh.cut(f"{payer}-G")
        rig.wait_for(lambda: a.status()["peers"] == 1, START_S, "cut")
        a.see_final(a.pay(gateway, 1))
        a.back_up()
        mesh.cut(f"{payer}-r")  # she walks to the kiosk, pays there, and walks home
        mesh.heal(f"{payer}-G")
        a.see_final(first := a.pay(gateway, 500))
        a.kill()
        mesh.cut(f"{payer}-G")
        mesh.heal(f"{payer}-r")
        if relay_restarts:
            mesh.links["r", "q"].delay_s = 0.7  # so that she always finds the relay before it finds its route
            relay.restart()
        a.restart(disk)
        status, second = a.order(gateway, 7)
        if fork_shown(mesh, a, first):
            return f"the honest payer is a cheat, and her next payment, answered {status}, is {gateway.see_final(second['id'])['verdict']}"


@case
def old_wallet_signs_before_gateway_answers(binary, trigger):
    """P2, P16. All her payments are final, and a gateway is three links away. She starts on an old disk just as her neighbour restarts."""
    return signs_before_gateway_answers(binary, "old" if trigger else "empty", "a", relay_restarts=True)


@case
def old_full_phone_signs_before_gateway_answers(binary, trigger):
    """P2, P16. A full phone needs no second fault: it takes the word of a light neighbour that knows nothing."""
    return signs_before_gateway_answers(binary, "old" if trigger else "empty", "fa", relay_restarts=False)


@case
def ledger_snapshot_makes_double_spend_final(binary, trigger):
    """P8, P9, P59. The ledger's disk is rolled back to a snapshot, and it starts while the gateway that knows better is cut off."""
    with running(binary, "fc-G1 fc'-G2 G1-G2") as mesh:
        ledger, *gateways = mesh["L G1 G2"]
        ledger.back_up()
        rig.wait_for(lambda: (ledger.status() or {}).get("settlement") == "signing", START_S, "start that has heard both gateways")
        mesh.cut("G1-G2 G2-L")
        spends = [phone.pay(gateway, GRANT) for phone, gateway in zip(mesh["fc fc'"], gateways)]
        gateways[0].see_final(spends[0])
        ledger.kill()
        old = {path.name: path.read_bytes() for path in Path(f"{ledger.data}.old").iterdir()}
        for path in ledger.data.iterdir():  # as a snapshot does, leave alone the files that have not changed
            if path.name not in old:
                path.unlink()
            elif path.read_bytes() != old[path.name]:
                path.write_bytes(old[path.name])
        mesh.heal("G2-L")
        mesh.switch("G1-L", up=not trigger)
        ledger.start()
        second = poll(lambda: gateways[1].payment(spends[1]), lambda view: view.get("final"), 60)
        mesh.heal()
        if second.get("final") and second["verdict"] == "applied":
            alarm = poll(lambda: ledger.status()["equivocation"], bool, 30)
            return f"both halves of a double spend were applied and final; checkpoint {alarm} was signed twice, and the ledger has stopped"


@case
def restored_ledger_signs_root_twice(binary, trigger):
    """P59, P61. The ledger's disk is lost when its gateway has had the newest state root, and not yet that checkpoint."""
    with running(binary, "a-G") as mesh:
        ledger, a, gateway = mesh["L a G"]
        subprocess.run([binary, "backup", mesh.folder / "backup", "--data", ledger.data], capture_output=True, check=True)
        with notaries.away(mesh.folder):
            first = gateway.pay(a, 500)
            rig.wait_for(lambda: ledger.payment(first), START_S, "upload")
            mesh.cut("G-L")
        ledger.see_final(first)
        rig.wait_for(lambda: gateway.status()["peers"] == 1, START_S, "cut")
        mesh.links["G", "L"].delay_s, last = 0.5, ledger.status()["checkpoint"]
        mesh.heal()
        rig.wait_for(lambda: gateway.status()["state_root" if trigger else "checkpoint"] == last, START_S, "news")
        mesh.cut("G-L")
        ledger.kill()
        shutil.rmtree(ledger.data)
        subprocess.run([binary, "restore", mesh.folder / "backup", "--data", ledger.data, "--no-new-gateways"], capture_output=True, check=True)
        second = gateway.pay(a, 7)
        ledger.start()
        mesh.heal()
        poll(lambda: gateway.payment(second).get("final"), bool, 60)
        if number := poll(lambda: gateway.status()["false_state_root"] or gateway.status()["equivocation"], bool, 5):
            return f"it heard its gateway and signed number {number} again, so the gateway raises the alarm that the ledger lies"


def pay_often(payer, payee, times):
    with ThreadPoolExecutor(24) as pool:
        for id in list(pool.map(lambda n: payer.pay(payee, 1, f"often{n}"), range(times)))[-24:]:
            payer.see_final(id, 300)


@case
def old_wallets_payment_never_final(binary, trigger):
    """P11, P18. A light wallet's old disk has a provisional payment, after which she has signed 2,500 more blocks."""
    with running(binary, "a-G") as mesh:
        a, gateway = mesh["a G"]
        mesh.cut("G-L")
        first = a.pay(gateway, 500)
        a.back_up()
        mesh.heal()
        pay_often(a, gateway, 2500 if trigger else 500)
        a.see_final(first)
        a.restart("old")
        a.see_final(a.pay(gateway, 7))
        if not poll(lambda: a.payment(first).get("final"), bool, 60):
            return "her new payment is final, but after 60 s the old one, which she had seen as final, is still provisional"


@case
def old_final_payment_waits_again(binary, trigger):
    """P6, P18, P24. No fault at all. After 8,300 more payments, a client of a light wallet repeats its first order."""
    with running(binary, "a-G") as mesh:
        a, gateway = mesh["a G"]
        a.see_final(first := a.pay(gateway, 500))
        pay_often(a, gateway, 8300 if trigger else 500)
        status, again = poll(lambda: a.order(gateway, 500), lambda got: got[1].get("final"), 20)
        if status == 201 and (again["verdict"], again["final"]) != ("applied", True):
            lookup, _ = a.ask(f"payments/{first}")
            return f"it was applied and final, and is now {again['verdict']}, moved {again['moved']}, final {again['final']}; a lookup gets {lookup}"


@case
def old_disk_makes_final_provisional(binary, trigger):
    """P18. A node comes back on an old disk, and answers before it has met anybody."""
    with running(binary, "fa-G") as mesh:
        a, gateway = mesh["fa G"]
        mesh.cut("G-L")
        first = a.pay(gateway, 500)
        a.back_up()
        mesh.heal()
        a.see_final(first)
        mesh.cut("fa-G")
        a.restart("old" if trigger else None)
        if a.payment(first).get("final") is False:
            return "a payment that it had shown as final is provisional"


@case
def wiped_node_denies_final_payment(binary, trigger):
    """P17. A full node comes back with an empty disk, and answers before it has met anybody."""
    with running(binary, "fa-G") as mesh:
        a, gateway = mesh["fa G"]
        a.see_final(first := gateway.pay(a, 500))
        mesh.cut("fa-G")
        a.restart("empty" if trigger else None)
        status, answer = a.ask(f"history/{first}")
        if status == 404:
            return f"404 '{answer['detail']}' for a final payment to its owner, though it has not caught up"


@case
def unchecked_while_route_changes(binary, trigger):
    """P53. One of two gateways stops cleanly. A stall far down the road is paid while the new route is on its way."""
    road = ["s", *(f"r{n}" for n in range(14))]
    with running(binary, " ".join(map("-".join, itertools.pairwise(road))) + " r13-G1 r13-x x-y y-G2 p-s", delay_s=0.02) as mesh:
        payer, stall, near = mesh["p s G1"]
        stall.see_final(payer.pay(stall, 1))
        time.sleep(10)

        def sell(n):
            time.sleep(n * 0.1)
            id = payer.pay(stall, 10 + n)
            return poll(lambda: stall.call(f"history/{id}") or {}, lambda entry: entry.get("advice") not in (None, "wait"), 70)

        if trigger:
            near.stop()
        with ThreadPoolExecutor(40) as pool:
            hasty = [entry for entry in pool.map(sell, range(40)) if (entry.get("advice"), entry.get("check")) == ("accept", "unchecked")]
        if hasty:
            return f"'hand it over' for {len(hasty)} of 40 payments with no check, though a path to a gateway stood throughout"


def wiped_beside_stale_peer(binary, trigger, payer):
    with running(binary, f"{payer}-G {payer}-F F-G") as mesh:
        a, stale, gateway = mesh[f"{payer} F G"]
        mesh.cut("G-L")
        first = a.pay(gateway, 500)
        rig.wait_for(lambda: stale.payment(first), START_S, "gossip")
        mesh.cut(f"{payer}-F F-G")
        mesh.heal("G-L")
        a.see_final(first)
        a.kill()
        mesh.cut(f"{payer}-G")
        mesh.heal(f"{payer}-F")
        a.restart("empty" if trigger else None)
        for path in (f"payments/{first}", f"history/{first}"):
            status, view = poll(lambda: a.ask(path), lambda got: got[0] == 200, 20)
            if status == 200 and (view.get("final") is False or view.get("can_flip")):
                return f"a payment that it had shown as final is provisional, while it says that it waits for the {a.status()['waits_for']}"


@case
def wiped_wallet_makes_final_provisional(binary, trigger):
    """P18. A light wallet knows that it has lost its disk, and answers on the word of a peer that is behind."""
    return wiped_beside_stale_peer(binary, trigger, "a")


@case
def wiped_full_phone_makes_final_provisional(binary, trigger):
    """P18. The same for a full phone."""
    return wiped_beside_stale_peer(binary, trigger, "fa")


@case
def retry_makes_final_provisional(binary, trigger):
    """P18. A wallet comes back on an old disk, and a client repeats an order before it has met anybody."""
    with running(binary, "a-G") as mesh:
        a, gateway = mesh["a G"]
        mesh.cut("G-L")
        first = a.pay(gateway, 500)
        a.back_up()
        mesh.heal()
        a.see_final(first)
        mesh.cut("a-G")
        a.restart("old" if trigger else None)
        status, again = a.order(gateway, 500, seconds=5)
        if status in (201, 202) and not again["final"]:
            return f"answered {status}, and a payment that it had shown as final is {again['verdict']} and provisional"


@case
def old_full_phone_answers_before_its_checkpoints(binary, trigger):
    """P18. A full phone on an old disk gets its owner's chain through light wallets, and its checkpoints only later."""
    with running(binary, "fa-G fa-a a-b b-c c-G", delay_s=0.1) as mesh:
        a, gateway = mesh["fa G"]
        mesh.cut("G-L")
        first = a.pay(gateway, 500)
        a.back_up()
        mesh.heal()
        a.see_final(first)
        a.kill()
        mesh.cut("fa-G")
        mesh.links["fa", "a"].delay_s = 0.7
        a.restart("old" if trigger else None)
        if poll(lambda: a.payment(first), bool, START_S).get("final") is False:
            return "a payment that it had shown as final is provisional, though it has a route to the ledger"


@case
def light_wallet_pays_nobody_over_a_slow_road(binary, trigger):
    """P31. No fault at all. A gateway is four links away, and the round trip takes 2 s."""
    with running(binary, "a-b b-c c-d d-G", delay_s=0.25 if trigger else 0.005) as mesh:
        subprocess.run([binary, "key", "new", "--key", mesh.folder / "nobody.key"], capture_output=True, check=True)
        nobody = subprocess.run([binary, "key", "address", "--key", mesh.folder / "nobody.key"], capture_output=True, text=True).stdout.strip()
        payer, neighbour = mesh["a b"]
        payer.see_final(payer.pay(neighbour, 1))
        status, answer = payer.order(nobody, 5000)
        if status != 422:
            return f"answered {status}; the payment is {payer.see_final(answer['id'])['verdict']} and final, and 50.00 has gone to nobody"


@case
def second_phone_of_one_key_never_catches_up(binary, trigger):
    """P3, P11. Two full phones have one key. One is next to the only gateway, and the other is behind seven light wallets."""
    with running(binary, "fc-a a-b b-c c-d d-e e-g g-h h-G " + ("fc'-G" if trigger else "fd-G")) as mesh:
        far, a, gateway = mesh["fc a G"]
        gateway.see_final(gateway.pay(a, 5))
        last = gateway.status()["checkpoint"]
        if not poll(lambda: far.status()["checkpoint"] >= last, bool, 120):
            return f"after 120 s it still lacks checkpoint {last}, and has {far.status()['circuits']} circuits"


def overrules(binary, trigger, payer):
    with running(binary, f"{payer}-F F-G") as mesh:
        a, near = mesh[f"{payer} F"]
        a.see_final(first := a.pay(near, 500))
        a.call("wallet/overrule", {"confirm": True})  # it is not waiting, so this must do nothing
        mesh.switch("F-G", up=not trigger)
        a.restart("empty")
        if trigger:
            for _ in range(2):  # a restart does not end the wait
                if (status := a.order(near, 7, seconds=20)[0]) != 503 or a.status()["waits_for"] != "ledger":
                    return f"answered {status} on an empty disk, with no word from the ledger"
                a.restart()
            if a.ask("wallet/overrule", {"confirm": True})[0] not in range(200, 300):
                return "the overrule was refused"
        if (status := a.order(near, 7)[0]) not in (201, 202):
            return f"she still cannot pay: {status}"
        if a.order(near, 500)[1].get("id", first) != first:
            return "a retry of her old order was paid again"
        return fork_shown(mesh, a, first)


@case
def wiped_wallet_waits_until_overruled(binary, trigger):
    """P79, P80. A light wallet loses its disk in a valley that is cut off. It waits, until its owner overrules that."""
    return overrules(binary, trigger, "a")


@case
def wiped_full_phone_waits_until_overruled(binary, trigger):
    """P79, P80. The same for a full phone."""
    return overrules(binary, trigger, "fa")


@case
def ledger_waits_until_overruled(binary, trigger):
    """P83, P86. The ledger starts with empty notaries, as at the upgrade, while one gateway stays away. It waits, still answers a wiped wallet, and signs once it is overruled."""
    with running(binary, "a-G1 b-G2") as mesh:
        ledger, a, near, away = mesh["L a G1 G2"]
        a.see_final(a.pay(near, 500))
        mesh.switch("G2-L", up=not trigger)
        ledger.kill()
        notaries.lose_disks(mesh.folder)
        ledger.restart()
        a.restart("empty")
        second = a.pay(near, 7)
        if trigger:
            if poll(lambda: a.payment(second).get("final"), bool, 40) or ledger.status()["settlement"] != "listening":
                return "it did not wait for the gateway"
            if away.address not in json.dumps(ledger.status()["awaited_gateways"]):
                return "it does not say which gateway it waits for"
            subprocess.run([binary, "settlement", "overrule", "--data", ledger.data], capture_output=True, check=True)
        if not poll(lambda: a.payment(second).get("final"), bool, START_S):
            return "it does not sign"


def run_command(mesh, *words):
    subprocess.run([mesh.binary, *map(str, words)], check=True, capture_output=True)


def overrule_ledger(mesh, awaited):
    ledger = mesh.nodes["L"]
    notaries.lose_disks(mesh.folder)
    ledger.start()
    rig.wait_for(lambda: (ledger.status() or {}).get("awaited_gateways") == [awaited.address], START_S, "listening")
    run_command(mesh, "settlement", "overrule", "--data", ledger.data)


def begin_first_side(mesh):
    """The ledger is copied, and signs on for G1 alone."""
    ledger, g2 = mesh["L G2"]
    mesh.cut("G1-G2 G2-L")
    ledger.stop()
    shutil.copytree(ledger.data, mesh.folder / "snapshot")
    overrule_ledger(mesh, g2)


def begin_second_side(mesh):
    """It goes back to that copy, and signs the same numbers for G2."""
    ledger, g1 = mesh["L G1"]
    ledger.stop()
    mesh.cut("G1-L"), mesh.heal("G2-L")
    ledger.data.rename(mesh.folder / "first")
    shutil.copytree(mesh.folder / "snapshot", ledger.data)
    overrule_ledger(mesh, g1)


def replace_ledger(mesh):
    """Starts a ledger with a new key, under which the second side wins."""
    ledger, new = mesh.nodes["L"], mesh.folder / "new"
    run_command(mesh, "replace-ledger", new, "--network", mesh.folder / "network.json", "--key", mesh.folder / "keys/0.key",
                "--side", ledger.data, "--side", mesh.folder / "first")
    shutil.rmtree(ledger.data)
    (new / "ledger").rename(ledger.data)
    ledger.flags[ledger.flags.index("--key") + 1] = new / "ledger.key"
    ledger.start()


def history_entry(node, id):
    return node.call(f"history/{id}") or {}


def history_keeps_lost_payment(stall, sale):
    entry = poll(lambda: history_entry(stall, sale), lambda entry: entry.get("verdict") == "lost", 40)
    if entry.get("verdict") != "lost":
        return f"the payment has lost, and the history says {entry.get('stage')} and {entry.get('advice')}"


@case
def light_history_keeps_final_after_new_key(binary, trigger):
    """P44, P47. A final payment loses under a new ledger key. The stall's claim of it was not anchored."""
    with running(binary, "s-G1 Fc-G1 Fc'-G2 G1-G2") as mesh:
        ledger, stall, g1, g2, cheat, twin = mesh["L s G1 G2 Fc Fc'"]
        mesh.cut("s-G1")
        begin_first_side(mesh)
        sale = cheat.pay(stall, 5000)
        g1.see_final(sale)
        time.sleep(3)
        mesh.switch("G1-L", up=not trigger), mesh.heal("s-G1")
        rig.wait_for(lambda: (it := history_entry(stall, sale)).get("stage") == "final" and it["claimed"], START_S, "claim")
        time.sleep(8)
        history_entry(stall, sale)
        begin_second_side(mesh)
        g2.see_final(twin.pay(g2, 4000))
        ledger.stop()
        replace_ledger(mesh)
        mesh.heal()
        rig.wait_for(lambda: (it := stall.payment(sale)).get("final") and it["verdict"] == "lost", 120, "new verdict")
        return history_keeps_lost_payment(stall, sale)


@case
def full_history_keeps_final_after_new_key(binary, trigger):
    """P44, P47. The same on a full node, whose page is open while it has the new key and lacks the repeats."""
    with running(binary, "fs-G1 Fc-G1 Fc'-G2 G1-G2", delay_s=0.05) as mesh:
        ledger, stall, g2, cheat, twin = mesh["L fs G2 Fc Fc'"]
        begin_first_side(mesh)
        sale = cheat.pay(stall, 5000)
        rig.wait_for(lambda: (stall.call(f"accounts/{stall.address}") or {}).get("final_balance") == GRANT + 5000, START_S, "claim")
        begin_second_side(mesh)
        rival = twin.pay(stall, 4000)
        g2.see_final(rival)
        ledger.stop()
        mesh.heal("G1-G2")
        rig.wait_for(lambda: stall.payment(rival).get("verdict") == "lost", START_S, "rival")
        replace_ledger(mesh)
        mesh.heal()

        def has_switched():
            if trigger:
                stall.call("changes")
            return stall.payment(sale).get("verdict") == "lost"

        rig.wait_for(has_switched, 120, "new verdict")
        return history_keeps_lost_payment(stall, sale)


def changes_keep_old_advice(binary, trigger, stall):
    with running(binary, f"{stall}-G Fm-G Fc-G Fw-G Fc'-Fw", grants=[("Fm", 100)]) as mesh:
        stall, gateway, mule, cheat, twin = mesh[f"{stall} G Fm Fc Fc'"]
        mesh.cut("G-L")
        payer = cheat
        if trigger:
            cheat.pay(mule, 4000)
            rig.wait_for(lambda: mule.money().get("balance") == 4100, START_S, "claim")
            payer = mule
        told = {"cursor": stall.call("changes")["cursor"], "advice": None}
        sale = payer.pay(stall, 4000)

        def follow():
            changes = stall.call(f"changes?since={told['cursor']}")
            told["cursor"] = changes["cursor"]
            if changes["reset"]:
                told["advice"] = history_entry(stall, sale).get("advice")
            for change in changes["changed"]:
                if change["payment"]["id"] == sale:
                    told["advice"] = change["payment"]["advice"]
            return told["advice"]

        rig.wait_for(lambda: follow() == "accept", START_S, "accept")
        # The cheat forks after that payment, so it does not flip.
        rig.wait_for(lambda: twin.payment(sale), START_S, "payment at the cheat's second phone")
        mesh.cut("Fw-G")
        cheat.pay(gateway, 1), twin.pay(gateway, 2)
        follow()
        mesh.heal("Fw-G")
        rig.wait_for(lambda: history_entry(stall, sale).get("advice") == "risky", 120, "news of the cheat")
        if poll(follow, lambda advice: advice == "risky", 20) != "risky":
            return f"the money is a cheat's, and the changes' last word is {told['advice']}"


@case
def full_changes_keep_old_advice(binary, trigger):
    """P44. A payment turns out to rest on a cheat's money, which came through an honest payer."""
    return changes_keep_old_advice(binary, trigger, "fs")


@case
def light_changes_keep_old_advice(binary, trigger):
    """P44. The same on a light wallet."""
    return changes_keep_old_advice(binary, trigger, "s")


@case
def pages_miss_a_payment_that_is_claimed_between_them(binary, trigger):
    """P47. A cheat's payment is withheld, and is claimed once it is final."""
    with running(binary, "fs-G Fc-G Fw-G Fc'-Fw") as mesh:
        stall, gateway, cheat, twin = mesh["fs G Fc Fc'"]
        mesh.cut("G-L Fw-G")
        winner = cheat if cheat.pay(gateway, 1) < twin.pay(gateway, 2) else twin
        mesh.heal("Fw-G")
        rig.wait_for(lambda: stall.call(f"accounts/{cheat.address}")["forked"], START_S, "fork")
        sale = winner.pay(stall, 1000)
        rig.wait_for(lambda: history_entry(stall, sale).get("withheld"), START_S, "withheld payment")
        for cents in range(1, 6):
            stall.pay(gateway, cents)
        page = stall.call("history?limit=3")
        ids = [payment["id"] for payment in page["payments"]]
        if trigger:
            mesh.heal()
            rig.wait_for(lambda: history_entry(stall, sale).get("claimed"), START_S, "claim")
        while page["next"]:
            page = stall.call(f"history?limit=3&before={page['next']}")
            ids += [payment["id"] for payment in page["payments"]]
        if ids.count(sale) != 1:
            return f"the pages list it {ids.count(sale)} times"


@case
def a_withheld_flip_is_told_as_a_payment(binary, trigger):
    """P43. A payment flips while a wiped full phone withholds provisional verdicts, and becomes final before that ends."""
    with running(binary, "fs-F F-G fc-F fc'-F") as mesh:
        stall, kiosk = mesh["fs F"]
        mesh.cut("F-G fc-F fc'-F")
        signed = {mesh.nodes[name].order(stall, cents)[1]["id"]: name for name, cents in (("fc", 1), ("fc'", 2))}
        winner, loser = sorted(signed)
        time.sleep(11)
        stall.restart("empty" if trigger else None)
        rig.wait_for(lambda: (view := stall.status()) and view["may_sign" if not trigger else "caught_up"], START_S, "start")
        told, events = stall.call("changes"), []

        def follow():
            nonlocal told
            told = stall.call(f"changes?since={told['cursor']}")
            rule.require(not told["reset"], "the changes began again")
            events.extend((change["event"], change["payment"]) for change in told["changed"] if change["payment"]["id"] == loser)
            return events and not events[-1][1]["can_flip"]

        for id in (loser, winner):
            blocks = stall.status()["blocks"]
            mesh.heal(f"{signed[id]}-F")
            rig.wait_for(lambda: kiosk.payment(id) and stall.status()["blocks"] > blocks, START_S, "payment")
            poll(follow, bool, 3)
        mesh.cut("fs-F")
        mesh.heal("F-G")
        kiosk.see_final(loser)
        mesh.cut("F-G")
        time.sleep(11)
        mesh.heal("fs-F")
        rig.wait_for(follow, START_S, "final verdict")
        heard = [(event, payment["verdict"]) for event, payment in events]
        return heard.count(("flip", "lost")) != 1 and f"the client was told {heard}"


@case
def old_write_off_hides_a_new_loss(binary, trigger):
    """P49. A stall writes off a loss, and becomes a light wallet, whose history lacks that loss. Then it is cheated again."""
    with running(binary, "fk-G fs-fk fc-fk fd-fk fc'-G fd'-G") as mesh:
        gateway, kiosk, stall = mesh["G fk fs"]

        def lost_to(cheat):
            near, far = mesh[f"{cheat} {cheat}'"]
            mesh.cut("fk-G")
            gateway.see_final(far.pay(gateway, 5000))
            bad = near.pay(stall, 5000)
            rig.wait_for(lambda: (stall.call(f"history/{bad}") or {}).get("claimed"), START_S, "claim")
            near.kill(), far.kill(), mesh.heal("fk-G")
            stall.see_final(bad, 2 * START_S)
            rig.wait_for(lambda: not stall.status()["provisional"] and not kiosk.status()["provisional"], START_S, "settlement")
            return rig.wait_for(stall.money, START_S, "balance")["lost"]

        rule.require(lost_to("fc") == 5000, "the first loss does not count")
        rule.require(stall.ask("wallet/limit", {"limit": 6000}, method="PUT")[1]["money"]["lost"] == 0, "no write-off")
        stall.stop()
        stall.flags += ["--light"] * trigger
        stall.start()
        rig.wait_for(stall.money, START_S, "balance")
        if (lost := lost_to("fd")) != 5000:
            return f"a new loss of 5000 counts as {lost}"


@case
def old_disk_may_sign_and_cannot_pay_at_a_terminal(binary, trigger):
    """P22. Her disk is proved old in a cut-off village, so her history is withheld. `kestrel pay` must still work."""
    with running(binary, "fa-G s-G fa-s") as mesh:
        a, stall = mesh["fa s"]
        a.back_up()
        stall.see_final(a.see_final(a.pay(stall, 700))["id"])
        time.sleep(5)
        mesh.cut("fa-G s-G")
        rig.wait_for(lambda: not stall.status()["route"] or stall.status()["peers"] == 1, START_S, "cut")
        a.pay(stall, 100)
        a.restart("old" if trigger else None)
        rig.wait_for(lambda: a.status()["may_sign"], 2 * START_S, "wallet that may sign")
        keyboard, terminal = pty.openpty()
        os.write(keyboard, b"y\n")
        paid = subprocess.run([binary, "pay", stall.address, "200", "--data", a.data], stdin=terminal, capture_output=True, text=True)
        return paid.returncode and f"she may sign, and is told: {paid.stderr.strip()[-80:]}"


@case
def changes_miss_a_late_claim(binary, trigger):
    """P43. A full phone's payment is final before its payee claims it. In the control it is claimed first."""
    with running(binary, "fa-G fb-G") as mesh:
        a, b = mesh["fa fb"]
        page, cursor = {}, ""

        def follow(seconds):
            nonlocal cursor
            for _ in range(seconds * 4):
                got = a.call(f"changes?since={cursor}")
                cursor = got["cursor"]
                page.update({e["id"]: e for e in (a.call("history")["payments"] if got["reset"] else [c["payment"] for c in got["changed"]])})
                time.sleep(0.25)

        follow(1)
        b.stop() if trigger else mesh.cut("G-L")
        id = a.pay(b, 500)
        follow(5)
        mesh.heal()
        a.see_final(id)
        follow(2)
        if trigger:
            b.start()
        rig.wait_for(lambda: a.call(f"history/{id}")["claimed"], 90, "claim")
        follow(10)
        return not page[id]["claimed"] and "the history says claimed, and the changes never did"


@case
def a_page_of_an_earlier_run_is_continued(binary, trigger):
    """P47. After a restart the payments may be in another order, so a later page could miss one."""
    with running(binary, "fs-G") as mesh:
        stall, gateway = mesh["fs G"]
        for cents in range(1, 6):
            stall.pay(gateway, cents)
        older = stall.call("history?limit=3")["next"]
        if trigger:
            stall.restart()
            rig.wait_for(stall.money, START_S, "balance")
        status, _ = stall.ask(f"history?limit=3&before={older}")
        return status != (422 if trigger else 200) and f"it answers {status}"


@case
def wiped_light_wallet_drops_rejected_payments(binary, trigger):
    """P6, P47, P49. A light stall is paid honestly, then by a cheat whose payment loses, then honestly again. She loses her disk."""
    with running(binary, "x-G x'-F F-G s-F a-F") as mesh:
        x, y, s, a, G, L = mesh["x x' s a G L"]
        claimed = lambda id: rig.wait_for(lambda: (s.call(f"history/{id}") or {}).get("claimed"), 90, "claim") and id
        before = claimed(a.pay(s, 11))
        s.see_final(before)
        mesh.cut("F-G")
        L.see_final(x.pay(G, 900))
        bad = claimed(y.pay(s, 8000))
        mesh.heal()
        rule.require(s.see_final(bad)["verdict"] == "lost", "it did not lose")
        after = claimed(a.pay(s, 12))
        s.see_final(after)
        time.sleep(5)
        was = s.money()["lost"]
        s.restart("empty" if trigger else None)
        rig.wait_for(s.money, 90, "balance")
        listed = lambda: [e["id"] for e in (s.call("history") or {}).get("payments", [])]
        s.see_final(bad)
        got = poll(listed, lambda ids: {before, bad, after} <= set(ids), 30)
        if bad not in got and before in got:
            return f"the history lists the payments before and after, and not the lost one; `lost` was {was} and is {s.money()['lost']}"


@case
def stale_certified_node_takes_finality_back(binary, trigger):
    """P18. A wiped light wallet hears from the ledger, and loses that link before the proofs come. A certified neighbour is behind."""
    with running(binary, "a-F s-F F-G s-G") as mesh:
        s, a, F, G = mesh["s a F G"]
        G.stop()
        mesh.cut("F-G s-G")
        time.sleep(11)
        ids = [s.pay(a, 5)] + [a.pay(s, 10 + i) for i in range(40)]
        rig.wait_for(lambda: all(F.payment(id) and s.payment(id) for id in ids), 60, "payments")
        time.sleep(2)
        mesh.cut("s-F")
        G.start()
        mesh.heal("s-G")
        for id in ids:
            s.see_final(id)
        s.kill()
        mesh.cut("s-G")
        mesh.heal("s-F")
        s.restart("empty")
        time.sleep(11)
        mesh.links["s", "G"].delay_s = 0.4
        mesh.heal("s-G")
        rig.wait_for(lambda: (view := s.status()) and view["waits_for"] != "ledger", 60, "the ledger's answer")
        if trigger:
            mesh.cut("s-G")
        shown = poll(lambda: [id for id in (ids[0], ids[-1]) if s.payment(id).get("final") is False], bool, 15)
        return shown and f"a final payment is provisional again, and the wallet holds state root {s.status()['state_root']}"


@case
def old_disk_denies_a_claimed_payment(binary, trigger):
    """P17. A gateway is paid, claims, and pays. It restarts on an old disk, and its chain comes back from a light witness."""
    with running(binary, "G-p G-w") as mesh:
        G, p, w = mesh["G p w"]
        G.back_up()
        rig.wait_for(G.money, 90, "balance")
        G.see_final(G.pay(w, 1))
        mesh.cut("G-L")
        got = p.pay(G, 272)
        rig.wait_for(lambda: (G.call(f"history/{got}") or {}).get("claimed"), 60, "claim")
        mesh.cut("G-p")
        G.pay(w, 389)
        was = G.money()["balance"]
        G.restart("old" if trigger else None)
        mesh.heal("G-L")

        def wrong_answer():
            now, status = (G.money() or {"balance": was})["balance"], G.ask(f"payments/{got}")[0]
            return (now != was or status == 404) and f"the balance was {was} and is {now}, and her saved income gets {status}"

        # Only the payer has the send, so until it is back in reach the right answer may be none.
        rig.wait_for(lambda: (G.status() or {}).get("may_sign"), 60, "may sign")
        if not trigger:
            rig.wait_for(G.money, 60, "balance during the cut")  # Its own disk has the send.
        if wrong := poll(wrong_answer, bool, 10):
            return wrong
        mesh.heal("G-p")
        rig.wait_for(G.money, 60, "balance")
        if wrong := wrong_answer():
            return wrong
        G.see_final(got)


def attempt(name, binary, trigger):
    rig.HOST = rig.own_host()
    try:
        return CASES[name](binary, trigger)
    except rule.Wrong as wrong:
        return wrong


if __name__ == "__main__":
    if len(sys.argv) < 2 or not set(sys.argv[2:]) <= set(CASES):
        sys.exit(f"{__doc__}\nCases: {' '.join(CASES)}")
    worst = 0
    with ProcessPoolExecutor(12, max_tasks_per_child=1) as pool:
        runs = [(name, *(pool.submit(attempt, name, sys.argv[1], trigger) for trigger in (True, False))) for name in sys.argv[2:] or CASES]
        for name, *futures in runs:
            wrong, control = (future.result() for future in futures)
            code = 2 if control or isinstance(wrong, rule.Wrong) else 1 if wrong else 0
            print(name, ("ok", f"BUG: {wrong}", f"UNSURE: {wrong}; control: {control}")[code], sep=": ", flush=True)
            worst = max(worst, code)
    sys.exit(worst)
