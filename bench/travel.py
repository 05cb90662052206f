#!/usr/bin/env python3
"""Days of honest trade, face to face, in a town, a cut-off village with a certified kiosk, and a cut-off hamlet.

    travel.py KESTREL [--seed N] [--steps N] [--stay-home] [--faults none|restart|old|empty]

Each step is eight hours: travellers move, and then everybody may pay somebody in range. It counts what each payee
was told, and after the roads reopen checks that every saved payment is final, and is whole or repaid exactly once.
`lost` lists the rejected sends, repaid or not. `unpaid` has those that are still owed by a payer who has money,
`insolvent` the others that are owed, and `miscounted` the balances that differ from what the sales add up to.
`--stay-home` is the control for travel, and `restart` that for disks.
Exits 1 if a payee is unpaid or overpaid, a solvent owner is flagged, or an honest payment was not accepted.
"""

import argparse
import itertools
import json
import random
import sys
import time
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "regressions"))
from rigs.waiting import poll
from rigs.world import GRANT, Answer, Json, Phone, running

PLACES = {"town": ["G", "a1", "a2"], "village": ["F", "b1", "b2", "b3"], "hamlet": ["c1", "c2", "c3"]}
TRAVELLERS = {"t1": "village", "t2": "hamlet", "t3": "town"}
RESTORED: set[str] = set()
LAST_KNOWN: list[str] = []  # the sales whose payers could sign, and were shown no current balance


def sale(payer: Phone, payee: Phone, share: float, key: str) -> tuple[str | None, str | None, int]:
    """Returns what the payee is told, and the payment's id and amount."""
    balance = poll(payer.money, bool, 20).get("balance")
    wallet = payer.call("wallet") or {}
    # After a lost or old disk her page shows this, labelled, and lets her pay.
    if balance is None and wallet.get("may_sign") and payer.name in RESTORED:
        balance = wallet["last_known_balance"]
        LAST_KNOWN.append(key)
    if balance is None:
        return "payer has no balance: " + str((payer.status() or {}).get("waits_for")), None, 0
    if (amount := int(balance * share)) < 1:
        return None, None, 0
    status, answer = payer.order(payee, amount, key, 25)
    if status not in (201, 202):
        return f"payer refused: {status} {answer.get('code')}", None, 0
    entry = payee.advice(answer["id"], 25)
    if entry.get("advice") == "risky":  # she waits a little, in case it changes
        entry = poll(lambda: payee.entry(answer["id"]), lambda entry: entry.get("advice") == "accept", 8)
    if not entry:
        told = "payee sees nothing"
    elif entry["advice"] == "accept":
        told = "accept"
    else:
        told = "{advice}: {check}, {origin}, {verdict}".format(**entry)
    return told, answer["id"] if status == 201 else None, amount


def difference(node: Phone, payment: str, end: Json) -> str | None:
    """What a wallet's history says of a payment, if that is not the ledger's final verdict."""

    def agrees(answer: Answer) -> bool:
        entry = answer[1]
        return entry.get("can_flip") is False and all(entry.get(key) == end.get(key) for key in ("verdict", "moved"))

    status, entry = answer = poll(lambda: node.ask(f"history/{payment}"), agrees, 5)
    return None if agrees(answer) else f"{status} {entry.get('code') or entry.get('stage')}, not {end.get('verdict')}"


def flags(owners: list[Phone], devices: list[Phone]) -> list[str]:
    """Each of these owners whom one of these devices does not call good."""
    found = []
    for owner, device in itertools.product(owners, devices):
        standing = (device.call(f"standings/{owner.address}") or {}).get("standing")
        if standing != "good":
            found.append(f"{owner.name} at {device.name}: {standing}")
    return found


def main(args: argparse.Namespace) -> bool:
    rng, homes = random.Random(args.seed), {name: place for place, names in PLACES.items() for name in names}
    where = homes | TRAVELLERS
    pairs = [(b, a) for a, b in itertools.combinations(where, 2) if b in TRAVELLERS or homes[a] == homes[b]]
    with running(args.kestrel, " ".join(map("-".join, pairs)) + " F-G c1-G") as mesh:
        nodes, (ledger,) = mesh.nodes, mesh["L"]
        told: dict[str, Counter[str]] = defaultdict(Counter)
        saved, faults = [], []
        lights = [name for name in where if name[0] not in "GF"]
        ledger.see_final(nodes["G"].pay(nodes["F"], 1))
        time.sleep(15)
        mesh.cut("F-G c1-G")
        victims = [rng.choice(lights if args.faults != "empty" else list(TRAVELLERS)) for _ in range(args.steps + 3)]
        for step in range(args.steps):
            for name in TRAVELLERS:
                if step and rng.random() < args.moves and not args.stay_home:
                    where[name] = rng.choice([place for place in PLACES if place != where[name]])
            for a, b in pairs:
                mesh.links[a, b].up &= where[a] == where[b]
            mesh.pass_hours(8)
            if args.faults == "old":
                if victims[step + 3] not in victims[step : step + 3]:
                    nodes[victims[step + 3]].back_up()  # a day before it is needed
            if args.faults != "none" and step >= 3:
                victim = nodes[victims[step]]
                if args.faults != "old" or victim.data.with_name(victim.data.name + ".old").exists():
                    victim.restart(None if args.faults == "restart" else args.faults)
                    if args.faults != "restart":
                        RESTORED.add(victim.name)
                    faults.append(f"{victim.name}@{where[victim.name]}:{step}")
            for a, b in pairs:
                mesh.links[a, b].up = where[a] == where[b]
            time.sleep(15)
            sales = []
            for name in where:
                nodes[name].ask(
                    "wallet/limit", {"limit": 100 * GRANT}, method="PUT"
                )  # so that no limit makes a payment risky
                near = [other for other in where if other != name and where[other] == where[name]]
                if rng.random() < 0.7:
                    sales.append(
                        (nodes[name], nodes[rng.choice(near)], rng.uniform(0.02, args.share), f"{step}-{name}")
                    )
            with ThreadPoolExecutor(len(where)) as pool:
                for (payer, payee, *_), (word, payment, amount) in zip(
                    sales, pool.map(lambda it: sale(*it), sales), strict=True
                ):
                    if word:
                        told[where[payer.name]][word] += 1
                        print(
                            step,
                            where[payer.name],
                            payer.name,
                            "->",
                            payee.name,
                            amount,
                            word,
                            payment and mesh.short(payment)[:12],
                            file=sys.stderr,
                            flush=True,
                        )
                    if payment:
                        saved.append((payment, payer, payee, amount, word))
        mesh.heal()
        began = time.monotonic()

        def unsettled() -> dict[str, tuple[Json, Json]]:
            books = {
                name: (nodes[name].money(), ledger.call(f"accounts/{nodes[name].address}") or {}) for name in where
            }
            return {
                name: both
                for name, both in books.items()
                if not both[0]
                or both[0]["unclaimed"]
                or (nodes[name].status() or {}).get("provisional")
                or not both[0]["balance"] == both[0]["final"] == both[1].get("balance")
            }

        time.sleep(15)
        stuck, lost, differs = poll(unsettled, lambda found: not found, 300), [], []
        settled_s = round(time.monotonic() - began)
        accounts = {name: ledger.call(f"accounts/{nodes[name].address}") for name in where}
        debts: dict[str, list[str]] = {"repaid": [], "unpaid": [], "insolvent": []}
        # Each balance as the sales alone make it, less what the ledger says is still owed. That checks its figure too.
        expected = dict.fromkeys(where, GRANT) | {"G": GRANT - 1, "F": GRANT + 1}
        for payment, payer, payee, amount, word in saved:
            end = ledger.payment(payment)
            paid = amount - end["owed"] if end else 0
            expected[payer.name] -= paid
            expected[payee.name] += paid
            if (end.get("final"), end.get("moved")) != (True, amount):
                lost.append(
                    f"{mesh.short(payment)[:12]} to {payee.name}, told {word}: {end.get('verdict')}, "
                    f"{end.get('moved')} of {amount}, and {end.get('repaid')} repaid"
                )
                has_money = accounts[payer.name]["balance"] > 0
                debts["repaid" if paid == amount else "unpaid" if has_money else "insolvent"].append(lost[-1])
            for node in (payer, payee):
                if found := difference(node, payment, end):
                    differs.append(f"{node.name} on {mesh.short(payment)[:12]}: {found}")
        cheats = [name for name in where if accounts[name]["cheat"]]
        solvent = [nodes[name] for name in where if accounts[name]["balance"]]
        flagged = poll(lambda: flags(solvent, list(nodes.values())), lambda found: not found, 30)
        miscounted = {name: it["balance"] - expected[name] for name, it in accounts.items()}
        miscounted = {name: cents for name, cents in miscounted.items() if cents}
        print(
            json.dumps(
                {
                    **vars(args),
                    "kestrel": None,
                    "saved": len(saved),
                    "told": told,
                    "from_last_known_balance": len(LAST_KNOWN),
                    "disk_faults": faults,
                    "forked": [name for name in where if accounts[name]["forked"]],
                    "cheats": cheats,
                    "flagged": flagged,
                    "lost": lost,
                    **debts,
                    "repaid": len(debts["repaid"]),
                    "miscounted": miscounted,
                    "settled_s": settled_s,
                    "stuck": stuck,
                    "differs": differs,
                }
            )
        )
        is_wrong = cheats or flagged or debts["unpaid"] or miscounted
        return bool(is_wrong or stuck or differs or any(set(words) - {"accept"} for words in told.values()))


if __name__ == "__main__":
    cli = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    cli.add_argument("kestrel")
    cli.add_argument("--seed", type=int, default=1)
    cli.add_argument("--steps", type=int, default=15)
    cli.add_argument("--moves", type=float, default=0.33, help="the chance that a traveller moves in a step")
    cli.add_argument("--share", type=float, default=0.3, help="the most of her balance that a payer spends at once")
    cli.add_argument("--stay-home", action="store_true")
    cli.add_argument("--faults", choices=["none", "restart", "old", "empty"], default="none")
    sys.exit(main(cli.parse_args()))
