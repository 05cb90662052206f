"""People who pay all through a backlog's run of settle.py, behind gateways that crash and are far behind."""

import random
import threading
import time
from dataclasses import dataclass, field

import busy
import rig

RADIO = {"rate": 20_000, "delay_s": 0.025}
EVERY_S, POLL_S, PATIENCE_S = 10, 0.25, 600


@dataclass
class Person:
    number: int
    address: str
    node: rig.Node


@dataclass
class Payment:
    payer: Person
    payee: Person
    amount: int
    ordered_at: float = field(default_factory=time.monotonic)
    final_at: dict[str, float] = field(default_factory=dict)

    def follow(self, ledger: rig.Node) -> None:
        order, signed = {"to": self.payee.address, "amount": self.amount}, None
        places = {"ledger": ledger, "payer": self.payer.node, "payee": self.payee.node}
        while places and time.monotonic() < self.ordered_at + PATIENCE_S:
            signed = signed or self.payer.node.call("payments", order, str(self.ordered_at))
            for name, node in list(places.items()):
                if signed and (node.call(f"payments/{signed['id']}", seconds=2) or {}).get("final"):
                    self.final_at[name] = time.monotonic()
                    del places[name]
            time.sleep(POLL_S)

    def time_of(self, *places: str) -> float:
        """When it was final in all of them. A payment that is not yet counts with its wait so far."""
        so_far = min(time.monotonic(), self.ordered_at + PATIENCE_S)
        return max(self.final_at.get(place, so_far) for place in places)


class Crowd:
    """Once both may sign, each pair's first pays its second at random times, and waits for no earlier payment."""

    def __init__(self, ledger: rig.Node, pairs: list[tuple[Person, Person]], seed: int) -> None:
        self.ledger, self.is_over = ledger, threading.Event()
        self.payments: list[Payment] = []
        self.followers: list[threading.Thread] = []
        self.payers = [
            threading.Thread(target=self.pay, args=(*pair, random.Random(seed + i)), daemon=True)
            for i, pair in enumerate(pairs)
        ]
        for thread in self.payers:
            thread.start()

    def pay(self, payer: Person, payee: Person, rng: random.Random) -> None:
        while not all((person.node.status() or {}).get("may_sign") for person in (payer, payee)):
            if self.is_over.wait(1):
                return
        amount = 0
        while not self.is_over.wait(rng.expovariate(1 / EVERY_S)):
            amount += 1
            payment = Payment(payer, payee, amount)
            follower = threading.Thread(target=payment.follow, args=(self.ledger,), daemon=True)
            follower.start()
            self.payments.append(payment)
            self.followers.append(follower)

    def stop(self) -> None:
        """Waits for every payment."""
        self.is_over.set()
        for thread in self.payers:
            thread.join()
        for thread in self.followers:
            thread.join()

    def slowest(self, began: float) -> list[dict[str, float]]:
        """When the ten slowest payments were ordered, and how much later each was final in each place."""
        slow = sorted(self.payments, key=lambda it: it.time_of("ledger") - it.time_of("payer", "payee"))[:10]
        return [
            {"account": it.payer.number, "at": round(it.ordered_at - began)}
            | {place: round(at - it.ordered_at) for place, at in it.final_at.items()}
            for it in slow
        ]

    def figures(self, skipped: int) -> dict[str, object]:
        """Of all payments but the first so many: [p50, p99, worst] in seconds, until each is final on both phones."""

        def spread(times: list[float]) -> list[float]:
            return [busy.quantile(times, share) for share in (0.5, 0.99, 1)] if times else []

        timed = self.payments[skipped:]
        return {
            "payments": len(timed),
            "anchored_to_final_s": spread([it.time_of("payer", "payee") - it.time_of("ledger") for it in timed]),
            "pay_to_final_s": spread([it.time_of("payer", "payee") - it.ordered_at for it in timed]),
        }
