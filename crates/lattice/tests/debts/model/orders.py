#!/usr/bin/env python3
"""One payer and one stall, at one price, through random spells of lost disks, bad money, waivers, refunds and closings.

    orders.py FIRST_SEED SEEDS

The economies of fuzz.py seldom bring these together. Its checks judge this too, by the orders that were really made,
and it lists the mistakes that BREAK can plant.
"""

import sys
from collections import Counter, defaultdict

from cases import HAMLET, TOWN, VILLAGE, Story
from debts import WAIVED
from fuzz import Phone, report_and_exit

import rule

PAYER, STALL, PRICE = "A", "C", 10


class Misfortunes(Story):
    def __init__(self, seed: int, seen: Counter[str]) -> None:
        super().__init__(seed, {PAYER: 3 * PRICE})
        self.seen = seen

    def account(self, person: str) -> str:
        return self.addresses[person][-1]

    def spend_all(self, person: str) -> None:
        phone = self.phone(person)
        if self.tend(phone) and (cents := self.ledger.balance(phone.account) - self.ledger.held_back(phone.account)):
            self.pay(phone, None, "B", max(1, cents))
        self.settle(), self.meet()

    def lose_purchases(self) -> None:
        """Her client may retry each in another village, where it loses again, and in town."""
        payer, first_key = self.account(PAYER), len(self.orders)
        self.grant(payer, 2 * PRICE), self.tend(self.phone(PAYER)), self.meet()
        for _ in range(self.rng.randint(1, 2)):
            self.buy(PAYER, HAMLET, self.account(STALL), PRICE)
        keys = range(first_key, len(self.orders))
        self.tend(self.phone(STALL, HAMLET))
        self.drown(payer)
        self.phones.append(Phone(payer, TOWN))
        for phone in Phone(payer, VILLAGE), self.phones[-1]:
            for key in (key for key in keys if self.rng.random() < 0.3):
                self.pay(phone, key)
        self.spend_all(PAYER)

    def pay_with_bad_money(self) -> None:
        """The payer repays or buys with it, and the stall refunds a sale."""
        person = self.rng.choice((PAYER, PAYER, STALL))
        self.spend_all(person)
        self.grant("X", PRICE), self.meet()
        phone = self.phone(person, HAMLET)
        self.defraud(phone.account, PRICE)
        if person == STALL:
            self.refund(phone)
        else:
            self.pay(phone, None, self.account(STALL), PRICE)
        self.meet()

    def sell(self) -> None:
        self.grant(self.account(PAYER), PRICE), self.buy(PAYER, TOWN, self.account(STALL), PRICE), self.meet()

    def waive(self) -> None:
        view, stall = self.ledger, self.phone(STALL)
        owed = [b for b in view.lost_sends(self.account(PAYER)) if b.to == stall.account and view.outstanding(b)]
        if owed and self.tend(stall):
            loser = self.rng.choice(owed)
            self.say("owner", TOWN, stall.account, loser, WAIVED), self.meet()
            self.forgiven.add(self.order_of[loser.id])
            self.seen["waivers"] += 1

    def repay_bad_money(self) -> None:
        for loser, _ in self.ledger.lost_debts("X"):
            self.grant("X", PRICE), self.collect(TOWN, "X"), self.make_good(loser, by_retry=False)
        self.meet()

    def lose_phone(self) -> None:
        """Her heir may spend what it inherits before it repays anything, and be lost in its turn."""
        for _ in range(self.rng.randint(1, 3)):
            old = self.account(PAYER)
            self.drown(old)
            self.phones.append(Phone(self.successor(old), TOWN))
            self.close(old, self.account(PAYER))
            if self.rng.random() < 0.5:
                self.repay_bad_money()
                self.spend(self.phone(PAYER))
            self.meet()
            self.check_estates(self.ledger)

    def run(self) -> None:
        spells = [
            self.lose_purchases,
            self.pay_with_bad_money,
            self.waive,
            self.sell,
            self.repay_bad_money,
            self.lose_phone,
        ]
        for spell in self.rng.choices(spells, (4, 5, 5, 2, 1, 2), k=self.rng.randint(4, 10)):
            spell()
            self.check_never_twice(TOWN)
        for person in PAYER, STALL:
            self.grant(self.account(person), 100 * PRICE)
        self.finish()


if __name__ == "__main__":
    seen: Counter[str] = Counter()
    first, count, failed = int(sys.argv[1]), int(sys.argv[2]), defaultdict(list)
    for seed in range(first, first + count):
        try:
            world = Misfortunes(seed, seen)
            world.run()
            world.check_end()
            world.check_made_whole()
        except (AssertionError, rule.Wrong) as wrong:
            failed[str(wrong)[:60]].append(seed)
    report_and_exit(seen, failed, count)
