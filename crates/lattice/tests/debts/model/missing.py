#!/usr/bin/env python3
"""The economies of fuzz.py, in which the agency also makes good the claims whose sends the ledger lacks.

    missing.py FIRST_SEED SEEDS

Every such send arrives in the end, and may win, lose, be retried or fall short. BREAK plants one mistake:
    no-returns         no wallet gives a grant back
    return-at-arrival  a grant is given back though its send has lost, and is not repaid
    return-early       a grant is given back for a send that may yet lose
"""

import sys
from collections import Counter, defaultdict
from collections.abc import Callable

from debts import AGENCY, BREAK, Grant, Note, View
from fuzz import Phone, World, report_and_exit

import rule


class GrantingWorld(World):
    def __init__(self, seed: int, seen: Counter[str]) -> None:
        super().__init__(seed, seen, hostile=seed % 3 == 0, restores=seed % 3 == 1)
        # Each send whose grant a wallet has returned, and its verdict at that wallet.
        self.relied_on: list[tuple[str, str]] = []

    def walker(self) -> None:
        """Often only a payee's own chain reaches the ledger, and the agency takes her word for what is missing."""
        if self.rng.random() < 0.3:
            return super().walker()
        payee = self.rng.choice(self.phones)
        self.tend(payee)
        self.carry([b.id for b in self.view(payee.valley).chain[payee.account]], 0, sources=False)
        self.settle()
        view = self.view(self.agency.valley)
        granted = {view.named(b) for b in view.chain[AGENCY] if view.is_grant(b)}
        for source in sorted({b.source for b in view.chain[payee.account]} & self.order_of.keys() - granted):
            if source not in view.blocks:
                cents = max(1, self.made[source].amount + self.rng.choice((0, 0, 0, -1, 1)))
                self.sign(self.agency, "send", payee.account, cents, note=Grant(source, cents))
                self.seen["grants for sends"] += 1

    def debts(self, view: View, account: str, ask: bool) -> list[tuple[rule.Block, int]]:
        return super().debts(view, account, ask) or (view.returns(account) if BREAK != "no-returns" else [])

    def repay(self, phone: Phone, send: rule.Block, cents: int) -> rule.Block:
        if phone.account == AGENCY or not self.view(phone.valley).is_grant(send):
            return super().repay(phone, send, cents)
        self.seen["returns"] += 1
        source = self.notes[send.id].send
        self.relied_on.append((source, self.view(phone.valley).results[source].verdict))
        return self.sign(phone, "send", AGENCY, cents, note=Note(send.id, send.amount))

    def paid(self, view: View, skip: Callable[[rule.Block], bool] = lambda _: False) -> Counter[tuple]:
        """The other checks are of what payers pay."""
        return super().paid(view, lambda b: skip(b) or view.is_grant(b) or view.is_return(b))

    def check_returns(self) -> None:
        """By the rig's own list of orders: a payee keeps what she is short of, and no more if she has money."""
        view, lacking = self.view(0), self.ordered() - self.paid(self.view(0))
        assert all(view.results[id].verdict == verdict for id, verdict in self.relied_on), "a return relied on a flip"
        for grant in filter(view.is_grant, view.chain[AGENCY]):
            send = view.blocks[view.named(grant)]
            sale = self.sale(self.order_of[send.id])
            kept = grant.amount - sum(view.results[b.id].moved for b in view.inbox[AGENCY] if view.named(b) == grant.id)
            assert kept >= 0, "more came back than was granted"
            if sale[-1] is None:
                continue
            assert kept >= min(grant.amount, lacking[sale]), "a payee gave back what she lacks"
            holder = [grant.to, *view.heirs(grant.to)][-1]
            # A closed account signs no discharge, so its retry cannot be told from another purchase.
            is_doubtful = send.account in view.heir and send not in dict(view.surely_lost(send.account))
            is_doubtful &= send in dict(view.lost_debts(send.account))
            # Nor does a waiver say whether its payee was paid, or has had the grant.
            is_doubtful |= view.is_waived(send)
            if holder != AGENCY and holder not in self.gone and view.balance(holder) and not is_doubtful:
                assert kept <= lacking[sale], "a payee has both"
                self.seen["grants that were judged"] += 1
                self.seen["cents rightly kept"] += kept


if __name__ == "__main__":
    seen: Counter[str] = Counter()
    first, count, failed = int(sys.argv[1]), int(sys.argv[2]), defaultdict(list)
    for seed in range(first, first + count):
        try:
            world = GrantingWorld(seed, seen)
            world.run()
            world.check_never_twice(0)
            world.check_returns()
        except (AssertionError, rule.Wrong) as wrong:
            failed[str(wrong)[:60]].append(seed)
    report_and_exit(seen, failed, count)
