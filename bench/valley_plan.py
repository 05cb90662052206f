"""What every machine of valley.py works out for itself from the seed: who is where, and who pays whom when."""

import itertools
import json
import math
import random
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field
from functools import cached_property
from pathlib import Path
from typing import Any, NamedTuple

from catchment import VALLEY_ACCOUNTS, VALLEY_RATE
from catchment_mesh import FUNDS, IN_VILLAGE, STALLS, TO_STALLS, VILLAGE

# Catchments, by number.
CUT_OFF, LOSES_POWER, CONNECTED = (0, 1), 2, 3
TO_OTHER_CATCHMENT = 0.05
DOUBLE_SPEND_AFTER_S = 20


class Phone(NamedTuple):
    """A cheat's account has a phone in each of two catchments."""

    catchment: int
    account: int


class Order(NamedTuple):
    due: float
    payer: Phone
    payee: Phone
    amount: int
    is_sale: bool = False  # whether it answers a request, which the payer can read only in the payee's village

    @property
    def key(self) -> str:
        return f"{self.payer.account}-{self.payee.account}-{self.amount}"


def option(default: int, help: str) -> Any:
    return field(default=default, metadata={"help": help})


def pair(rng: random.Random, home: Sequence[int], there: Sequence[int]) -> tuple[int, int]:
    payee = rng.choice(there[:STALLS] if rng.random() < TO_STALLS else there)
    return rng.choice([account for account in home if account != payee]), payee


@dataclass(frozen=True)
class Plan:
    """Times are seconds from the first payment."""

    seed: int = option(random.randrange(10**6), "draws the maps and the payments")
    catchments: int = option(6, "of real phones; at least four")
    phones: int = option(6667, "in each")
    gateways: int = option(60, "in all; those with no phones replay their share of the payments")
    accounts: int = option(VALLEY_ACCOUNTS, "in all")
    rate: int = option(VALLEY_RATE, "payments a second in all")
    cheats: int = option(8, "in each catchment that is cut off")
    join: int = option(120, "how long the phones have to join")
    cut: int = option(120, "when two catchments lose their uplinks")
    heal: int = option(210, "when they get them back")
    seconds: int = option(480, "how long people pay")
    settle: int = option(210, "how long after that every phone is asked for its balance and history")
    audit: int = option(90, "how long after that all is stopped")

    @classmethod
    def read(cls, forged: Path) -> "Plan":
        return cls(**json.loads((forged / "plan.json").read_text()))

    @property
    def stop(self) -> int:
        return self.seconds + self.settle + self.audit

    @property
    def residents(self) -> range:
        """The accounts that have phones. Each catchment's first is its gateway."""
        return range(1, self.catchments * self.phones + 1)

    @property
    def replayed(self) -> range:
        """The gateways that have no phones."""
        return range(self.catchments, self.gateways)

    def villages(self, catchment: int) -> list[range]:
        """Those of catchment_mesh.py, without the gateway."""
        accounts, count = self.residents[catchment * self.phones :][: self.phones], round(self.phones / VILLAGE)
        firsts = [math.ceil(village * self.phones / count) for village in range(count + 1)]
        return [accounts[max(1, first) : end] for first, end in itertools.pairwise(firsts)]

    @cached_property
    def double_spends(self) -> list[tuple[Order, Order]]:
        """A cheat pays at home, and with a second phone that is connected or also cut off. Half keep money to repay."""
        rng, due, spends = random.Random(self.seed), self.cut + DOUBLE_SPEND_AFTER_S, []
        for home, other in (CUT_OFF, CUT_OFF[::-1]):
            customers = [(village, account) for village in self.villages(home) for account in village[STALLS:]]
            for n, (village, cheat) in enumerate(rng.sample(customers, self.cheats)):
                away, amount = (CONNECTED, other)[n % 2], (FUNDS, 2500)[n // 2 % 2]
                stall = Phone(away, rng.choice(rng.choice(self.villages(away))[:STALLS]))
                at_home = Order(due + n, Phone(home, cheat), Phone(home, rng.choice(village[:STALLS])), 1500)
                spends.append((at_home, Order(due + n, Phone(away, cheat), stall, amount)))
        return spends

    @cached_property
    def cheaters(self) -> set[int]:
        return {order.payer.account for order, _ in self.double_spends}

    @cached_property
    def orders(self) -> dict[str, Order]:
        """By idempotency key. No two have one payer, payee and amount, so a payee can tell them apart."""
        rng, due = random.Random(self.seed), 0.0
        honest = [
            [[account for account in village if account not in self.cheaters] for village in self.villages(catchment)]
            for catchment in range(self.catchments)
        ]
        orders = {order.key: order for spends in self.double_spends for order in spends}
        while (due := due + rng.expovariate(self.rate * self.catchments / self.gateways)) < self.seconds:
            here, distance = rng.randrange(self.catchments), rng.random()
            away = rng.randrange(self.catchments) if distance > 1 - TO_OTHER_CATCHMENT else here
            home = rng.choice(honest[here])
            payer, payee = pair(rng, home, home if distance < IN_VILLAGE else rng.choice(honest[away]))
            order = Order(due, Phone(here, payer), Phone(away, payee), rng.randrange(100, 2000), distance < IN_VILLAGE)
            orders.setdefault(order.key, order)
        return orders

    def rate_of(self, gateway: int) -> int:
        """A replay takes whole rates, so the remainder is dealt out."""
        total = round(self.rate * len(self.replayed) / self.gateways)
        return len(range(self.replayed.index(gateway), total, len(self.replayed)))

    def accounts_of(self, gateway: int) -> range:
        """The first is the gateway's own."""
        count = (self.accounts - len(self.residents)) // len(self.replayed)
        first = self.residents.stop + self.replayed.index(gateway) * count
        return range(first, first + count)

    def trade_of(self, gateway: int) -> Iterator[tuple[int, int, int]]:
        """The payer, payee and amount of each payment that a gateway replays."""
        rng, accounts = random.Random(self.seed + gateway), self.accounts_of(gateway)[1:]
        villages = [accounts[n : n + VILLAGE] for n in range(0, len(accounts) - VILLAGE + 1, VILLAGE)]
        for _ in range(self.rate_of(gateway) * self.seconds):
            home = rng.choice(villages)
            payer, payee = pair(rng, home, home if rng.random() < IN_VILLAGE else rng.choice(villages))
            yield payer, payee, rng.randrange(100, 2000)
