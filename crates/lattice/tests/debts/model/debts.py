"""Debts, arrears and closed accounts: pure functions of the blocks held, on top of the unchanged rule.

A repayment is a send with a `Note`, and a discharge a send with a `Discharge`. So is a payee's waiver, and the agency's
ruling that a loser is still owed. A refund is an ordinary send that names a sale.
Their hashes cover those. A `close` names the heir in `to`. The rule reads none.
"""

import os
from bisect import insort
from collections import Counter, defaultdict, namedtuple
from functools import cached_property

import rule

AGENCY = "G"
BREAK = os.environ.get("BREAK")  # plants one mistake; fuzz.py lists them
Note = namedtuple("Note", "send face")  # the send that is made good, and the amount of the original order
Discharge = namedtuple("Discharge", "loser retry")  # a lost send, and the sequence number of the winner for its order
WAIVED, UPHELD = "waived", "upheld"  # what a waiver and a ruling have in place of a retry
PaidOrder = namedtuple("PaidOrder", "paid_from by_waiver send price losers")  # see View.paid_orders


class Grant(Note):
    """The agency's dated repayment of a missing send, or of its own short grant. `face` is all that it gives."""


def total(debts):
    return sum(cents for _, cents in debts)


def up_to(most, debts):
    for send, cents in debts:
        if (cents := min(cents, most)) > 0:
            most -= cents
            yield send, cents


class View:
    """What one device holds, judged. Of the agency's sends, `names` has each grant's name, and `forfeits` the
    forced send that a payout is for. `refunds` has each refund's sale."""

    def __init__(self, blocks, notes, names, forfeits, discharges, refunds):
        self.discharges, self.refunds, self.orders = discharges, refunds, {}
        self.blocks, self.notes, self.names, self.forfeits = blocks, notes, names, forfeits
        self.results = rule.decide(blocks)
        self.chain, self.losers, self.heir, self.inbox = defaultdict(list), defaultdict(list), {}, defaultdict(list)
        for block in sorted(blocks.values(), key=lambda block: (block.seq, block.id)):
            result = self.results[block.id]
            (self.losers if result.verdict == "lost" else self.chain)[block.account].append(block)
            if block.kind == "close" and block.anchored:
                self.heir[block.account] = block.to
            if block.kind == "send" and result.moved:
                self.inbox[block.to].append(block)

    @cached_property
    def settled(self):
        """The same, with only the blocks that are anchored or have lost for good."""
        blocks = {id: b for id, b in self.blocks.items() if b.anchored or self.results[id].final}
        if len(blocks) == len(self.blocks):
            return self
        return View(blocks, self.notes, self.names, self.forfeits, self.discharges, self.refunds)

    def balance(self, account):
        return sum(rule.change(b, self.results[b.id]) for b in self.chain[account])

    def unclaimed(self, account):
        claimed = {block.source for block in self.chain[account]}
        return [send for send in self.inbox[account] if send.id not in claimed]

    def is_stopped(self, account):
        return any(b.kind == "send" and self.results[b.id] == rule.WAITING for b in self.chain[account])

    def branch(self, tip):
        blocks = {}
        while tip:
            blocks[tip.id], tip = tip, self.blocks.get(tip.prev)
        return blocks

    def named(self, send):
        return self.notes[send.id].send if send.id in self.notes else ""

    def price(self, send):
        """What a send must share with one that it makes good: the payee, and the face amount or a grant's name."""
        name = self.names.get(send.id) or self.forfeits.get(send.id)
        return send.to, self.notes[send.id].face if send.id in self.notes else name or send.amount

    # What is owed

    def repaid(self, send):
        """What the winners of its account, and of the heirs, have signed to make this send good."""
        blocks = [*self.chain[send.account], *self.heirs_blocks(send.account)]
        granted = sum(self.notes[b.id].face for b in blocks if self.is_grant(b) and self.covers(b, send))
        blocks = [b for b in blocks if self.named(b) == send.id and not self.is_grant(b)]
        return granted + sum(b.amount for b in blocks if self.price(b) == self.price(send))

    def lost_sends(self, account):
        """Her ordinary ones. A lost repayment is no new debt, and the agency signs its named sends again."""
        sends = [b for b in self.losers[account] if b.kind == "send" and b.to != account]
        return [b for b in sends if self.is_ordinary(b) or BREAK == "repay-repayments" and self.named(b)]

    def is_ordinary(self, send):
        return all(send.id not in it for it in (self.notes, self.names, self.forfeits, self.discharges))

    def fork(self, loser):
        return min(b.seq for b in self.branch(loser).values() if self.results[b.id].verdict == "lost")

    def said_of(self, loser, signer):
        """The retries, waivers and rulings in the anchored blocks of another account that name a loser."""
        blocks = self.blocks.values() if BREAK == "anybody-waives" else self.chain.get(signer, ())
        said = [self.discharges[b.id] for b in blocks if b.anchored and b.id in self.discharges]
        return [it.retry for it in said if it.loser == loser.id]

    def is_waived(self, loser):
        return WAIVED in self.said_of(loser, loser.to)

    def is_upheld(self, loser):
        return UPHELD in self.said_of(loser, AGENCY) and BREAK != "no-rulings"

    def paid_orders(self, account, own=False):
        """The orders that are paid: each ordinary winner, each loser that winners repay, and each other waived loser.
        `paid_from` is the sequence number of the first such winner, or else of the waived loser. `losers` are the lost
        sends that were for that order. With `own`, it leaves out her payees' discharges, as her wallet does."""
        if (account, own) in self.orders:
            return self.orders[account, own]
        orders, lost = [], {b.id: b for b in self.lost_sends(account)}
        sends = [b for b in self.chain[account] if b.kind == "send"] if lost else []
        for b in sends:
            named, price = self.named(b), self.price(b)
            if self.is_ordinary(b):
                orders.append(PaidOrder(b.seq, False, b.id, price, []))
            elif (named, price) in [(order.send, order.price) for order in orders]:
                pass
            elif named in lost and self.price(lost[named]) == price:
                orders.append(PaidOrder(b.seq, False, named, price, [lost[named]]))
            elif named.startswith(account + ".") and named not in self.blocks and b.amount == price[1]:
                orders.append(PaidOrder(b.seq, False, named, price, []))
        said = [(b.seq, *self.discharges[b.id]) for b in sends if b.id in self.discharges]
        said = [(seq, lost[id], retry) for seq, id, retry in said if id in lost and retry not in (WAIVED, UPHELD)]
        said = [(seq, loser, retry) for seq, loser, retry in said if not self.is_upheld(loser)]
        for seq, loser, retry in said:
            self.assign(orders, loser, [it for it in orders if it.paid_from == retry < seq])
        for b in lost.values():
            if self.is_waived(b) and all(b not in order.losers for order in orders) and BREAK != "waivers-pay-nothing":
                orders.append(PaidOrder(b.seq, True, b.id, self.price(b), [b]))
        orders.sort()
        for _, loser, retry in said:
            self.assign(orders, loser, [it for it in orders if it.paid_from == retry and it.by_waiver])
        if not own:
            self.add_payees_words(orders, [b for b in lost.values() if not self.is_upheld(b)])
        self.orders[account, own] = orders
        return orders

    def assign(self, orders, loser, named):
        """Takes a loser that has no order for the first of the `named` ones that it may be for."""
        free = [order for order in named if self.may_be_for(loser, order)]
        if free and all(loser not in order.losers for order in orders):
            free[0].losers.append(loser)

    def add_payees_words(self, orders, losers):
        """A payee may say which winner was a loser's retry. The payer's own discharges go by number, so after one of
        those no winner at its price is known to be free."""
        counted = [order for order in orders if any(b.id != order.send for b in order.losers)]
        for loser, retry in [(b, retry) for b in losers for retry in self.said_of(b, b.to)]:
            rivals = [it for it in orders if it.price == self.price(loser) and it.paid_from >= self.fork(loser)]
            if not any(it in counted for it in rivals) or BREAK == "payee-recounts":
                self.assign(orders, loser, [it for it in rivals if not it.losers and it.paid_from == retry])

    def stands_for_waived_order(self, winner):
        """Whether it is the retry or a repayment of an order that is waived. Nothing is then owed for it."""
        send = None if self.is_grant(winner) or BREAK == "bounced-outlives-waiver" else winner
        while send and self.price(send) == self.price(winner):
            if winner.account not in [send.account, *self.heirs(send.account)]:
                break
            if any(it.send == send.id and any(map(self.is_waived, it.losers)) for it in self.paid_orders(send.account)):
                return True
            send = self.blocks.get(self.named(send))
        return False

    def is_paid_since_fork(self, loser, order):
        """A waiver counts from the fork of the send that it names."""
        return (self.fork(self.blocks[order.send]) if order.by_waiver else order.paid_from) >= self.fork(loser)

    def may_be_for(self, loser, order):
        """A wallet refuses to repeat an order that its own branch has paid, so no branch has one order twice."""
        if order.price != self.price(loser) or not self.is_paid_since_fork(loser, order):
            return False
        return BREAK == "one-for-all" or not any(
            loser.id in self.branch(other) or other.id in self.branch(loser) for other in order.losers
        )

    def discharged_by(self, loser, own=False):
        """The id of the send that bears the order of a loser which a discharge names. A name needs none."""
        if loser.id in self.names or loser.id in self.forfeits:
            again = (b for b in self.chain[AGENCY][self.fork(loser) :] if self.price(b) == self.price(loser))
            return next((b.id for b in again), None)
        for order in self.paid_orders(loser.account, own):
            if loser in order.losers and order.send != loser.id:
                return order.send
            if BREAK == "by-price" and not order.losers and self.may_be_for(loser, order):
                return order.send
        return None

    def lost_debts(self, account, own=False):
        """(send, cents) for each lost send that is neither discharged nor waived, less the repayments that name it."""
        sends = [b for b in self.lost_sends(account) if not self.discharged_by(b, own) and not self.is_waived(b)]
        owed = [(b, b.amount - self.repaid(b)) for b in sends]
        return [(b, cents) for b, cents in owed if cents > 0]

    def surely_lost(self, account):
        """The lost debts that are left if all that may be retries are. Nobody can say so for a closed account."""
        orders, sure = [order._replace(losers=[*order.losers]) for order in self.paid_orders(account)], []
        for b in self.lost_sends(account):
            if (self.repaid(b) or self.is_upheld(b)) and all(b not in order.losers for order in orders):
                insort(orders, PaidOrder(float("inf"), False, b.id, self.price(b), [b]))
        for b, cents in self.lost_debts(account):
            if not self.repaid(b) and not self.is_upheld(b):
                if order := next((order for order in orders if self.may_be_for(b, order)), None):
                    order.losers.append(b)
                    continue
                insort(orders, PaidOrder(float("inf"), False, b.id, self.price(b), [b]))
            sure.append((b, cents))
        return sure

    def shortfall(self, send):
        if send.to == send.account or self.is_return(send):
            return 0
        return send.amount - self.results[send.id].moved - self.forfeited(send)

    def paid_out(self, send, to):
        """The agency's payouts to this account of what a send has forfeited."""
        return [b for b in self.inbox[to] if self.forfeits.get(b.id) == send.id]

    def refunded(self, send):
        """What has gone back to its payer for good, who then owes it. See `passable`."""
        forfeited = self.results[send.id].forfeited
        if not forfeited or send.to in (send.account, AGENCY):
            return 0
        return min(forfeited, sum(b.amount for b in self.paid_out(send, send.account) if b.anchored))

    def topped_up(self, send):
        """What its own account has signed to make it good."""
        own = self.chain[send.account]
        return sum(b.amount for b in own if self.named(b) == send.id and self.price(b) == self.price(send))

    def forfeited(self, send):
        return self.results[send.id].forfeited - self.refunded(send)

    def shortfalls(self, account):
        """(send, cents) for winners that have moved too little so far, less what repays them."""
        sends = [b for b in self.chain[account] if b.kind == "send" and self.shortfall(b)]
        sends = [b for b in sends if not self.stands_for_waived_order(b)]
        return [(b, cents) for b in sends if (cents := self.shortfall(b) - self.repaid(b)) > 0]

    def short_debts(self, account):
        """The shortfalls that neither a flip nor the lien can change. Only these may be paid."""
        for b in self.chain[account]:
            if not self.results[b.id].final and BREAK != "early" and not (BREAK == "lien" and b.kind == "receive"):
                return [(send, cents) for send, cents in self.shortfalls(account) if send.seq < b.seq]
        return self.shortfalls(account)

    # What is excused, and what is due

    def stands_in(self, send):
        """Whether this winner has cancelled another debt: it is a repayment, or the retry of a loser."""
        retries = [order.send for order in self.paid_orders(send.account) if order.losers]
        return bool(self.named(send)) or send.id in retries

    def original(self, send):
        """The id of the send that bears its order: past a lost repayment, and then past a discharge."""
        named, losers = self.blocks.get(self.named(send)), self.losers[send.account]
        if send in losers and named in losers and self.price(named) == self.price(send):
            send = named
        return send in losers and self.discharged_by(send) or send.id

    def makes_good(self, send, failed):
        """Whether `send` is a repayment or a retry of `failed`, or pays out its forfeit."""
        if send.id in self.forfeits:
            return self.forfeits[send.id] == failed.id
        if self.is_grant(send):
            return self.covers(send, failed)
        if self.price(send) != self.price(failed):
            return False
        chain = [send.id]
        while chain[-1] in self.blocks and chain[-1] in self.notes:
            chain.append(self.notes[chain[-1]].send)
        return send.id != failed.id and self.original(failed) in chain

    def outstanding(self, failed):
        """What is still owed for a send that moved too little."""
        if self.named(failed) and self.named(failed) not in self.blocks:
            return failed.amount
        debtors = [failed.account, *self.heirs(failed.account)]
        cents = sum(
            cents
            for who in debtors
            for b, cents in self.shortfalls(who)
            if b.id == failed.id or self.makes_good(b, failed)
        )
        for b in (b for who in debtors for b in self.chain[who] if self.results[b.id].forfeited):
            if b.id == failed.id or self.makes_good(b, failed) and not self.stands_for_waived_order(b):
                unrepaid = max(0, b.amount - self.results[b.id].moved - self.topped_up(b))
                cents += max(0, min(self.forfeited(b), unrepaid) - sum(p.amount for p in self.paid_out(b, b.to)))
        for b, owed in self.lost_debts(failed.account):
            if b.id == self.original(failed):
                cents += owed
        if failed in self.losers[AGENCY] and isinstance(self.price(failed)[1], str) and not self.discharged_by(failed):
            cents += failed.amount
        return cents

    def claims(self, account):
        """Her winners, each with the send to her that it is the first to claim, if any."""
        seen = set()
        for block in self.chain[account]:
            source = self.blocks.get(block.source)
            yield (
                block,
                source if source and source.kind == "send" and source.to == account and source.id not in seen else None,
            )
            seen.add(block.source)

    def excused(self, account):
        """For each short send, the cents that it lacks only because somebody still owes them to her."""
        charges = self.charges(account, self.shortfall)
        charges = [it for it in charges if it[0].id not in self.refunds or BREAK == "excuse-refunds"]
        return Counter({b.id: cents for b, _, cents in charges if not self.stands_in(b) or BREAK == "excuse-stand-ins"})

    def charges(self, account, charge):
        """Her sends, each with the parts of `charge(send)` that filled gaps and open gaps cover."""
        still_open, filled, parked = 0, {}, {}
        for block, source in self.claims(account):
            if source:
                moved = self.results[block.id].moved
                for failed, cents in parked.pop(source.id, ()):
                    filled[failed] += cents
                for failed in filled:
                    if self.makes_good(source, failed) and BREAK != "old-gaps":
                        filled[failed] = max(0, filled[failed] - moved)
                waived = [it for it in reversed(filled.items()) if self.is_waived_rival(it[0], source)]
                for failed, cents in up_to(moved, waived):
                    filled[failed] -= cents
                if gap := self.shortfall(source) + self.forfeited(source):
                    owed = min(gap, self.outstanding(source))
                    if BREAK == "waived-gaps" and self.is_waived(source):
                        continue
                    still_open += owed
                    filled[source] = 0 if BREAK == "netting" else gap - owed
            elif block.source and block.source not in self.blocks and BREAK != "unheld-gaps":
                still_open = rule.MOST_MONEY
            elif block.kind == "send" and block.to == account and BREAK != "parking":
                result = self.results[block.id]
                parked[block.id] = list(up_to(block.amount - result.moved - result.forfeited, filled.items()))
                for failed, cents in parked[block.id]:
                    filled[failed] -= cents
            elif block.kind == "send" and (lacks := charge(block)):
                for failed, cents in list(up_to(lacks, filled.items())):
                    filled[failed] -= cents
                    lacks -= cents
                cents = min(lacks, still_open)
                still_open -= cents
                yield block, charge(block) - lacks, cents

    def is_waived_rival(self, failed, winner):
        """Whether no device shows both a waived loser and this winner as applied, which makes no other send good."""
        is_waived = failed in self.lost_sends(winner.account) and self.is_waived(failed)
        return is_waived and self.fork(failed) <= winner.seq and not self.stands_in(winner)

    def passable(self, account):
        """For each short send, the cents that it failed to move because of income that has been made good since,
        or all of a stand-in's. Her wallet tops those up though the lien may yet take them, so the agency never pays
        them to the payee."""
        if account in self.heir:
            return Counter()
        view = self.settled
        charges = view.charges(account, lambda b: view.shortfall(b) + view.forfeited(b))
        whole = [(b, view.shortfall(b) + view.forfeited(b) if view.stands_in(b) else cents) for b, cents, _ in charges]
        return Counter({b.id: cents for b, cents in whole if b.to not in (account, AGENCY)})

    def early_top_ups(self, account):
        """What her wallet pays unasked of her stuck shortfalls."""
        stuck = self.stuck(account)
        passable = self.passable(account) if stuck else {}
        debts = [(send, min(cents, passable[send.id] - self.repaid(send))) for send, cents in stuck]
        return [(send, cents) for send, cents in debts if cents > 0]

    def refund(self, send):
        """All that the agency gives back to a forced send's payer, whether or not it has yet."""
        if send.to in (send.account, AGENCY):
            return 0
        result, signed = self.results[send.id], self.settled.topped_up(send)
        topped_up = signed if BREAK == "race" else max(signed, self.passable(send.account)[send.id])
        left = result.forfeited - sum(b.amount for b in self.paid_out(send, send.to))
        cents = min(left, topped_up - (send.amount - result.moved - result.forfeited))
        return max(cents, sum(b.amount for b in self.paid_out(send, send.account)))

    def due_short(self, account):
        """The short debts that her wallet pays unasked."""
        debts = self.short_debts(account)
        if not debts or BREAK == "all-short":
            return debts
        if BREAK == "forks-only":
            return []
        if BREAK == "pool":
            came = sum(
                self.results[b.id].moved
                for b in self.inbox[account]
                if b.anchored and (self.named(b) or b.id in self.forfeits)
            )
            own = {b.id for b in self.chain[account]}
            return list(
                up_to(came - sum(self.results[b.id].moved for b in self.chain[account] if self.named(b) in own), debts)
            )
        excused = self.settled.excused(account)
        return [(send, cents - excused[send.id]) for send, cents in debts if cents > excused[send.id]]

    def due(self, account):
        return [*self.lost_debts(account), *self.due_short(account), *self.inherited(account)]

    def arrears(self, account):
        """While this is above zero, the account's provisional money is risky."""
        cents = total(self.due(account))
        if BREAK not in ("empty-promises", "all-short", "pool", "forks-only"):
            for send, lacks in self.stuck(account):
                cents += lacks if self.stands_in(send) else min(lacks, self.refunded(send))
        return cents

    def held_back(self, account):
        """What would be due if all that is provisional became final. Her wallet does not let her spend it."""
        if BREAK in ("spend-it", "all-short", "pool") or not (debts := self.shortfalls(account)):
            return 0
        excused = self.excused(account)
        return sum(max(0, cents - excused[send.id]) for send, cents in debts if self.results[send.id] != rule.WAITING)

    def claims_twice(self, account):
        """Whether one branch, winning or not, has two receives of one id."""
        receives = defaultdict(list)
        for b in self.chain[account] + self.losers[account]:
            if b.source:
                receives[b.source].append(b)
        return any(
            a != b and (a.id in self.branch(b) or BREAK == "any-branch")
            for same in receives.values()
            for a in same
            for b in same
        )

    def is_flagged(self, account):
        return account in self.heir or account != AGENCY and self.arrears(account) > 0 or self.claims_twice(account)

    # Closed accounts

    def heirs(self, account):
        while account := self.heir.get(account):
            yield account

    def heirs_blocks(self, account):
        return [block for heir in self.heirs(account) for block in self.chain[heir]]

    def predecessors(self, account):
        """The closed accounts whose last heir she is, the nearest first, and then by the hash of each `open`."""
        found = [] if account in self.heir else [account]
        for heir in found:
            found += [old for old in self.heir if self.heir[old] == heir]
        return sorted(found[1:], key=lambda old: (len([*self.heirs(old)]), self.chain[old][0].id.split(".")[-1]))

    def between(self, old, heir):
        """The closed accounts that money passes on its way to an heir."""
        path = [old, *self.heirs(old)]
        return path[: path.index(heir)]

    def inherited(self, account):
        """The due short debts of the accounts that she is heir to, as far as their money has reached her."""
        predecessors = self.predecessors(account)
        left = {old: self.forwarded(old) + self.settled.balance(old) for old in predecessors}
        for old in predecessors:
            own = {b.id for b in self.chain[old]}
            for b in (b for b in self.heirs_blocks(old) if self.named(b) in own):
                for closed in self.between(old, b.account):
                    left[closed] -= b.amount
        for send, cents in self.covered_by_estates(predecessors):
            path = self.between(send.account, account) if BREAK != "second-heir-pays" else []
            if (cents := min([cents, *(left[closed] for closed in path)])) > 0:
                for closed in path:
                    left[closed] -= cents
                yield send, cents

    def forwarded(self, old):
        after_close = self.chain[old][[b.kind for b in self.chain[old]].index("close") :]
        return sum(self.results[b.id].moved for b in after_close if b.kind == "send")

    def covered_by_estates(self, predecessors):
        """Their due short debts, each up to the final money that its own account had."""
        for old in predecessors:
            if debts := self.due_short(old):
                came, failed, is_closed = 0, [], False
                for block, source in self.claims(old):
                    is_closed |= block.kind == "close"
                    is_final = self.results[block.id].final or BREAK == "heir-pays-early"
                    if is_final and (
                        not is_closed
                        or source
                        and (BREAK == "heir-pays-all" or any(self.makes_good(source, it) for it in failed))
                    ):
                        came += rule.change(block, self.results[block.id])
                    if source and self.results[block.id].moved < source.amount:
                        failed.append(source)
                own = {b.id for b in self.chain[old]}
                yield from up_to(came - sum(b.amount for b in self.heirs_blocks(old) if self.named(b) in own), debts)

    def stuck(self, account):
        """Shortfalls behind a receive that still waits. Beyond `early_top_ups` only the agency may pay these, since
        it can keep a later forfeit."""
        payable = dict(self.short_debts(account))
        return [(send, cents) for send, cents in self.shortfalls(account) if send not in payable]

    def admits_signature(self, prev):
        """The owner's key proves no block after a `close`."""
        return BREAK == "key-lives" or all(b.kind != "close" for b in self.branch(prev).values())

    def estate(self, account):
        """The next blocks that the ledger adds to a closed account, as (kind, to, amount, source)."""
        settled = all(self.results[b.id].final or not self.results[b.id].moved for b in self.chain[account])
        if settled and self.balance(account):
            return [("send", self.heir[account], self.balance(account), "")]
        return [("receive", "", 0, income.id) for income in self.unclaimed(account) if income.anchored]

    # Grants for sends

    def is_grant(self, send):
        return isinstance(self.notes.get(send.id), Grant)

    def is_return(self, send):
        return send.to == AGENCY != send.account and self.named(send).startswith(AGENCY + ".")

    def covers(self, grant, send):
        """A grant goes by the id alone, since nobody may have known the send's amount."""
        return self.named(grant) == send.id and grant.to in [send.to, *self.heirs(send.to)]

    @cached_property
    def without_grants(self):
        """The same, in which those grants name nothing."""
        notes = {id: note for id, note in self.notes.items() if not isinstance(note, Grant)}
        return View(self.blocks, notes, self.names, self.forfeits, self.discharges, self.refunds)

    def lacks(self, send):
        """What its payee has yet to get for it. A waiver has brought her nothing."""
        if send in self.losers[send.account] and self.is_ordinary(send) and self.is_waived(send):
            return max(0, send.amount - self.repaid(send))
        missing = send.amount - self.results[send.id].moved
        return missing and min(missing, self.outstanding(send))

    def excess(self, account):
        """(grant, cents) for what each anchored grant to an account has given beyond what its final send lacks."""
        view, kept = self.settled if BREAK != "return-early" else self, Counter()
        for grant in view.chain[AGENCY]:
            send = view.blocks.get(view.named(grant))
            if view.is_grant(grant) and grant.to == account and send and send.kind == "send":
                given, lacks = view.notes[grant.id].face - view.lacks(grant), 0
                if view.covers(grant, send) and BREAK != "return-at-arrival":
                    lacks = view.without_grants.lacks(send) - kept[send.id]
                kept[send.id] += min(given, lacks)
                yield grant, given - min(given, lacks)

    def returns(self, account):
        """(grant, cents) for what an open account has yet to give back, for itself and for its closed accounts."""
        if account == AGENCY or account in self.heir:
            return []
        debts = []
        for payee in [account, *(old for old in self.heir if [*self.heirs(old)][-1] == account)]:
            blocks = [b for b in [*self.chain[payee], *self.heirs_blocks(payee)] if self.is_return(b)]
            for grant, cents in self.excess(payee):
                for b in (b for b in blocks if self.named(b) == grant.id):
                    result = self.results[b.id]
                    cents -= result.moved if result.final else b.amount
                debts += [(grant, cents)] * (cents > 0)
        return debts

    # A stall's advice

    def needs_finality(self, send):
        """Whether it is a top-up, a forfeit, an heir's repayment, or one that no held loser of its account
        justifies."""
        justified = (
            b.id == self.named(send)
            and not self.named(b)
            and self.price(b) == self.price(send)
            and self.repaid(b) <= b.amount
            for b in self.losers[send.account]
        )
        return send.id in self.forfeits or bool(self.named(send)) and not any(justified)

    def is_clean(self, send, is_flagged):
        """Whether it would still move in full if no provisional top-up, or provisional send of a flagged
        account, moved anything."""
        balance, moved, waits, flags = Counter(), {}, set(), {}
        for b in rule.causal_order({b.id: b for chain in self.chain.values() for b in chain}):
            result = self.results[b.id]
            if b.kind == "send":
                moved[b.id] = result.moved if result.final else min(result.moved, balance[b.account])
                balance[b.account] = max(0, balance[b.account] - b.amount)
                if not result.final:
                    if b.account not in flags:
                        flags[b.account] = is_flagged(b.account)
                    may_wait = b.account in waits and any(
                        self.results[r.id].moved and not self.results[r.source].final
                        for r in self.chain[b.account][: b.seq]
                        if r.source
                    )
                    if flags[b.account] or may_wait or self.needs_finality(b) and BREAK != "trust-top-ups":
                        moved[b.id] = 0
            elif result == rule.WAITING:
                waits.add(b.account)
            else:
                balance[b.account] += min(result.moved, moved.get(b.source, result.moved))
        return moved.get(send.id) == send.amount
