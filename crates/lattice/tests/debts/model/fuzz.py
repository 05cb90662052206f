#!/usr/bin/env python3
"""Three valleys, wallets that never wait, lost and old disks, twin phones, retries, cheats, mules and thieves.

    fuzz.py FIRST_SEED SEEDS [honest | restores]

With `restores` nobody cheats, there are two prices and two payees, and disks are lost all the time.

BREAK plants one mistake, which must fail here, in cases.py or in orders.py:
    all-short         every short debt is due, so victims are flagged
    forks-only        no short debt is due
    pool              short debts are due up to the repayments that came, less those passed on
    netting           short debts are excused by any open gap, though a filled one would cover them
    old-gaps          a filled gap still counts after she has claimed what filled it
    parking           a filled gap stays in the account while its money is in a send to that account
    unheld-gaps       a claim of a send that is not held leaves no gap
    excuse-stand-ins  a repayment or a retry that bounces can be excused
    empty-promises    one that waits, or follows a waiting receive, clears arrears
    trust-top-ups     a provisional top-up is clean money
    spend-it          the wallet lets her spend what is about to be due
    heir-pays-all     an heir pays short debts from all that the closed account forwards
    heir-pays-early   an heir pays short debts from an income of the closed account that is not final
    any-branch        one send claimed on two rival branches makes a cheat
    show-both         a light stall clears her by the branches that she shows
    by-height         a good standing clears the conflicts at or below its head, and no others
    first-proof       a light stall keeps only an account's first conflict
    every-loser       a loser is repaid though it may have been retried
    no-spares         late tags repay a loser though her answer has repaid another in its place
    by-price          a winner at a loser's price settles it, with no discharge
    one-for-all       one winner can discharge several losers of one branch
    anybody-waives    a waiver, or a ruling, counts whoever has signed it
    waived-gaps       a waived loser leaves no gap
    waivers-pay-nothing      a waived loser is no paid order, so another send for that order is repaid
    bounced-outlives-waiver  a repayment or a retry that has bounced is still owed once its order is waived
    excuse-refunds    a refund that bounces can be excused
    second-heir-pays  an heir pays a debt from money that an earlier heir has spent
    payee-recounts    a payee's discharge counts though the payer has discharged another loser at that price
    no-rulings        a discharge counts though the agency has ruled that the loser is still owed
    repay-repayments  a lost repayment is a debt
    early, lien       a shortfall is topped up while a flip, or the lien, can change it
    race              the agency pays a payee the forfeit that an unseen top-up may have paid
    by-amount         a retry is matched by the amount sent, and not by the face amount
    key-lives         the old key signs after `close`
    lists-only        a lost grant is paid again only if its list is run again
    unnamed           grants carry no name
"""

import random
import sys
from collections import Counter, defaultdict
from itertools import pairwise

from debts import AGENCY, BREAK, UPHELD, WAIVED, Discharge, Note, View, total, up_to
from standing import conflicts, is_risky, standing

import rule

CAP, PRICES = 15, (2, 3, 5, 8, 13)


class Phone:
    def __init__(self, account, valley, disk=(), keys=()):
        self.account, self.valley, self.disk, self.keys = account, valley, set(disk), dict(keys)


class World:
    def __init__(self, seed, seen, hostile=True, funds=None, restores=False):
        self.rng, self.seen, self.hostile, self.cap = random.Random(seed), seen, hostile, CAP
        self.made, self.notes, self.names, self.by, self.anchor, self.knew = {}, {}, {}, {}, {}, {}
        self.held, self.counted, self.views = [set(), set(), set()], [0, 0, 0], [None] * 3  # the ledger is in valley 0
        self.checkpoints, self.forced, self.sales, self.tapped, self.gone = [], set(), [], set(), set()
        self.orders, self.backups, self.granted = [], defaultdict(list), set()
        self.closings, self.stolen, self.forfeits = {}, set(), {}
        self.restores, self.discharges, self.order_of, self.tagged = restores, {}, {}, set()
        self.tags_kept = self.rng.choice((0, 0.7, 1, 1))  # the share of order tags that a witness can give back
        self.waits_for_tags = self.tags_kept == 1 and seed % 2 == 0  # she answers no question
        self.asked = set()  # the payer, payee and amount of each question that has been answered
        self.refunds = {}  # each refund's sale
        self.forgiven = set()  # the orders of the losers that honest payees have waived
        self.cheats = list("WXYZ") if funds or self.hostile and self.rng.random() < 0.7 else []
        self.forces = self.hostile and self.rng.random() < 0.3
        self.addresses = {who: [who] for who in "ABCDE"}
        for account in [AGENCY, *self.addresses, *self.cheats]:
            self.enrol(account)
        self.phones = [Phone(who, self.rng.randrange(3)) for who in self.addresses]
        self.agency = Phone(AGENCY, 0)
        self.sign(self.agency, "mint", amount=10**9)
        for account in funds or [*self.addresses, *self.cheats]:
            self.sign(
                self.agency,
                "send",
                account,
                funds[account] if funds else self.rng.choice((3, 8, 20) if self.forces else (10, 30, 60)),
            )
        self.settle()
        self.heal()

    def view(self, valley):
        key = len(self.held[valley]), self.counted[valley]
        if not self.views[valley] or self.views[valley][0] != key:
            self.views[valley] = key, self.judge(self.held[valley], key[1])
        return self.views[valley][1]

    def judge(self, ids, counted):
        anchor = self.anchor
        blocks = {id: anchor[id] if id in anchor and anchor[id].anchored <= counted else self.made[id] for id in ids}
        return View(blocks, self.notes, self.names, self.forfeits, self.discharges, self.refunds)

    def add(self, by, valley, account, prev, kind, to="", amount=0, source="", note=None):
        seq = prev.seq + 1 if prev else 0
        id = f"{account}.{seq}.{self.rng.getrandbits(48):012x}"
        self.made[id] = rule.Block(id, account, seq, prev.id if prev else "", kind, to, amount, source, 0, "", 0, 0)
        self.by[id], self.knew[id] = by, self.counted[valley]
        self.held[valley].add(id)
        if note:
            self.notes[id] = note
        return self.made[id]

    def enrol(self, account):
        id = self.add("owner", 0, account, None, "open").id
        for held in self.held:
            held.add(id)

    def sign(self, phone, *body, **more):
        head = self.view(phone.valley).chain[phone.account][-1]
        block = self.add("owner", phone.valley, phone.account, head, *body, **more)
        phone.disk.add(block.id)
        return block

    # The network

    def carry(self, ids, valley, sources=True):
        ids, done = list(ids), set()
        while ids:
            if (id := ids.pop()) in self.made and id not in done:
                done.add(id)
                ids += [self.made[id].prev, self.made[id].source if sources else ""]
        self.held[valley] |= done

    def bring_checkpoints(self, source, valley):
        for ids in self.checkpoints[self.counted[valley] : self.counted[source]]:
            self.held[valley] |= set(ids)
        self.counted[valley] = max(self.counted[valley], self.counted[source])

    def walker(self):
        source, valley = self.rng.sample(range(3), 2)
        whole = not self.hostile or self.rng.random() < 0.5
        self.carry([id for id in sorted(self.held[source]) if whole or self.rng.random() < 0.2], valley, sources=False)
        if whole:
            self.bring_checkpoints(source, valley)

    def heal(self):
        self.held, self.counted = [set(self.made) for _ in range(3)], [len(self.checkpoints)] * 3

    # The ledger

    def checkpoint(self, ids):
        if ids:
            self.checkpoints.append(ids)
            self.counted[0] = len(self.checkpoints)
            self.anchor |= {id: self.made[id]._replace(anchored=self.counted[0]) for id in ids}
        return bool(ids)

    def propose(self):
        view, stopped, unsure, chosen = self.view(0), set(), set(), {}
        for b in rule.causal_order({b.id: b for account in sorted(view.chain) for b in view.chain[account]}):
            source, verdict = view.results.get(b.source), view.results[b.id].verdict
            if source and not source.final and b.source not in chosen:
                unsure.add(b.account)
                if source.moved and view.results[b.id].moved:
                    stopped.add(b.account)
            if not b.anchored:
                if b.kind == "send" and (verdict == "waiting" or verdict == "unfunded" and b.account in unsure):
                    stopped.add(b.account)
                if b.account not in stopped:
                    chosen[b.id] = None
        return list(chosen)

    def force(self):
        view = self.view(0)
        order = rule.causal_order({b.id: b for account in sorted(view.chain) for b in view.chain[account]})
        ids = [b.id for b in order if not b.anchored][:1]
        self.forced |= set(ids)
        return self.checkpoint(ids)

    def impatience(self):
        """One account's chain reaches the ledger without its sources, and the agency forces its waiting send."""
        for account in self.rng.sample(sorted(self.addresses), 5):
            self.carry([id for id, b in self.made.items() if b.account == account], 0, sources=False)
            self.settle()
            view = self.view(0)
            for b in [b for b in view.chain[account] if not b.anchored][:1]:
                if b.kind == "send" and view.results[b.id] == rule.WAITING:
                    self.forced.add(b.id)
                    return self.checkpoint([b.id])

    def settle(self):
        while self.checkpoint(self.propose()):
            pass
        for account, (heir, valley) in list(self.closings.items()):
            if valley == 0 or self.counted[valley] == self.counted[0] or self.rng.random() < 0.3:
                del self.closings[account]
                last_heir = [heir, *self.view(0).heirs(heir)][-1]
                self.execute(account, [("close", last_heir, 0, "", None)])
                self.seen["closings"] += 1
        for account in list(self.view(0).heir):
            while steps := self.view(0).estate(account):
                self.execute(account, steps)

    def execute(self, account, steps):
        head, ids = [b for b in self.view(0).chain[account] if b.anchored][-1], []
        for step in steps:
            head = self.add("ledger", 0, account, head, *step)
            ids.append(head.id)
        self.checkpoint(ids)

    # An honest wallet

    def is_paid(self, view, known, loser, orders, unmatched=()):
        """Whether one of these orders, or of the `unmatched` losers, was a loser's. None if her tags do not tell."""
        orders = [it for it in orders if view.is_paid_since_fork(loser, it)]
        others = [view.blocks.get(it.send) or self.made[it.send] for it in orders]
        others = [b for b in others if b.id not in view.branch(loser) and loser.id not in view.branch(b)]
        answers = {
            self.order_of[loser.id] == self.order_of[b.id] if {loser.id, b.id} <= known else None
            for b in [*others, *unmatched]
        }
        return True if True in answers else None if None in answers else False

    def spare_payments(self, view, known, loser, alike):
        """The fewest and the most payments that repeat an order, and that no other loser is discharged for.
        Then the losers that are known to be discharged for such a payment."""
        fewest, most, last_repeat, unmatched = 0, 0, -1, []
        for index, order in enumerate(alike):
            for b in order.losers:
                if b.id != order.send:
                    is_paid = self.is_paid(view, known, b, alike, unmatched)
                    fewest, most = fewest - (not is_paid), most - (is_paid is False)
                    unmatched += [b] * (is_paid is False)
                elif order.by_waiver:
                    pass
                elif (
                    repeats := self.is_paid(view, known, b, [it for it in alike[:index] if not it.by_waiver])
                ) is not False:
                    fewest, most, last_repeat = fewest + bool(repeats), most + 1, order.paid_from
        if last_repeat < view.fork(loser) or BREAK == "no-spares":
            return 0, 0, unmatched
        return fewest, most, unmatched

    def retry_of(self, phone, loser, ask):
        """The paid order for which to discharge a loser, False if it is unpaid, or None if she must be asked."""
        view = self.view(phone.valley)
        alike = [order for order in view.paid_orders(phone.account, own=True) if order.price == view.price(loser)]
        free = [order for order in alike if view.may_be_for(loser, order)]
        if view.repaid(loser) or view.is_upheld(loser) or not free or BREAK == "every-loser":
            return False
        in_reach = 1 if phone.valley == 0 else self.rng.choice((0, 0.5, 1))
        known = {*phone.keys.values(), *(id for id in sorted(self.tagged) if self.rng.random() < in_reach)}
        order = min(free, key=lambda it: (True, None, False).index(self.is_paid(view, known, loser, [it])))
        fewest, most, unmatched = self.spare_payments(view, known, loser, alike)
        is_paid = self.is_paid(view, known, loser, alike, unmatched)
        if is_paid or fewest > 0:
            self.seen["discharges for a spare payment"] += not is_paid
            return order
        if is_paid is False and most <= 0:
            return False
        if not ask or self.waits_for_tags and phone.account not in self.stolen:
            return None
        # She knows how many purchases she made, and not which send was for which.
        self.seen["questions"] += 1
        self.asked.add((phone.account[0], *view.price(loser)))
        lost = [b.id for b in view.lost_sends(phone.account) if view.price(b) == view.price(loser)]
        purchases = {self.order_of[id] for id in [*lost, *(it.send for it in alike)]}
        # She also knows which waivers were only for a purchase that she had paid again.
        payments = [self.order_of[it.send] for it in alike if not it.by_waiver]
        waivers = {self.order_of[it.send] for it in alike if it.by_waiver} - set(payments)
        return len(purchases) <= len(payments) + len(waivers) and order

    def discharge(self, phone, loser, order):
        self.discharges[self.sign(phone, "send", phone.account, 1).id] = Discharge(loser.id, order.paid_from)
        self.seen["discharges"] += 1

    def say(self, by, valley, signer, loser, retry):
        head = self.view(valley).chain[signer][-1]
        block = self.add(by, valley, signer, head, "send", signer, 1)
        self.discharges[block.id] = Discharge(loser.id, retry)
        return block

    def end_loss(self, phone):
        """A payee discharges a loser whose retry has a seal. Or now and then she waives one."""
        if not self.tend(phone):
            return
        view = self.view(phone.valley)
        losers = [b for who in self.addresses for b in view.lost_sends(who) if b.to == phone.account]
        losers = [b for b in losers if view.outstanding(b)]
        for loser in (b for b in losers if b.id in self.order_of and view.results[b.id].final):
            winners = [b for b in view.chain[loser.account] if b.anchored and view.results[b.id].verdict == "applied"]
            retries = [b.seq for b in winners if self.order_of.get(b.id) == self.order_of[loser.id]]
            retries = retries if loser in dict(view.lost_debts(loser.account)) else []
            if retries or self.rng.random() < 0.1:
                phone.disk.add(self.say("owner", phone.valley, phone.account, loser, [*retries, WAIVED][0]).id)
                self.seen["discharges by payees" if retries else "waivers"] += 1
                self.forgiven |= set() if retries else {self.order_of[loser.id]}

    def uphold(self):
        """An honest payee shows the agency that a cheat's discharge is false."""
        if self.tend(self.agency):
            view = self.view(self.agency.valley)
            for loser in (b for who in self.cheats for b in view.lost_sends(who) if b.to in self.addresses):
                if view.discharged_by(loser):
                    self.say("owner", self.agency.valley, AGENCY, loser, UPHELD)
                    self.seen["rulings"] += 1

    def debts(self, view, account, ask):
        """What is due beside her lost sends. Then, if she is there to ask, the late payments of her closed accounts."""
        if (debts := [*view.due_short(account), *view.early_top_ups(account), *view.inherited(account)]) or not ask:
            return debts
        known = self.addresses[account[0]]
        for old in reversed(known[: known.index(account)]):
            if old not in view.heir:
                break
            sends = view.chain[old] + view.heirs_blocks(old)
            paid = {self.order_of.get(self.original(b).id) for b in sends}
            lost = [it for it in view.lost_debts(old) if view.repaid(it[0]) or self.order_of.get(it[0].id) not in paid]
            debts += [(send, cents) for send, cents in lost + view.due_short(old) if self.by[send.id] == "owner"]
        return debts

    def repay(self, phone, send, cents):
        self.check_repayment(phone, send)
        return self.sign(phone, "send", send.to, cents, note=Note(send.id, self.view(phone.valley).price(send)[1]))

    def tend(self, phone, ask=False):
        """Claims, and then repays. Returns whether she may go on to pay."""
        account, view = phone.account, self.view(phone.valley)
        if not view.admits_signature(view.chain[account][-1]):
            return False
        head = view.chain[account][-1]
        for send in view.unclaimed(account):
            if send.anchored or not view.needs_finality(send):
                head = self.add("owner", phone.valley, account, head, "receive", source=send.id)
                phone.disk.add(head.id)
        while not (view := self.view(phone.valley)).is_stopped(account):
            if account == AGENCY:
                return True
            lost = [(b, cents, self.retry_of(phone, b, ask)) for b, cents in view.lost_debts(account, own=True)]
            if retried := [(send, order) for send, _, order in lost if order]:
                self.discharge(phone, *retried[0])
                continue
            debts = [(send, cents) for send, cents, order in lost if order is False] or self.debts(view, account, ask)
            if not view.balance(account) or not debts:
                return True
            send, cents = debts[0]
            self.repay(phone, send, min(cents, view.balance(account)))
            self.seen["repayments"] += 1
        return False

    def tap(self, phone):
        """She chooses to pay an excused debt. Only final money may, so that the repayment cannot bounce."""
        if self.tend(phone):
            view = self.view(phone.valley)
            sure = view.balance(phone.account) - sum(
                view.results[b.id].moved
                for b in view.chain[phone.account]
                if b.source and not view.results.get(b.source, rule.WAITING).final
            )
            for send, cents in list(up_to(sure, view.short_debts(phone.account)))[:1]:
                self.tapped.add(self.repay(phone, send, cents).id)
                self.seen["taps"] += 1

    def pay(self, phone, key=None, to=None, amount=None):
        """Signs a retry of the order `key`, or the new order given, or a random one. Returns the send, if any."""
        account, retry = phone.account, key is not None
        if retry:
            _, to, amount = self.orders[key]
        elif not to and self.restores:
            to, amount = self.rng.choice([who for who in "AB" if who != account]), self.rng.choice(PRICES[:2])
        elif not to:
            person = self.rng.choice([who for who in [*self.addresses, *self.cheats] if who != account[0]])
            known = self.addresses.get(person, [person])
            to, amount = self.rng.choice(known) if self.hostile else known[-1], self.rng.choice(PRICES)
        if key in phone.keys or not self.tend(phone, self.rng.random() < 0.3):
            return
        view = self.view(phone.valley)
        if retry:
            earlier = [
                b
                for b in view.chain[account] + view.losers[account]
                if b.kind == "send" and view.price(b) == (to, amount)
            ]
            if BREAK == "by-amount":
                earlier = [b for b in view.chain[account] if (b.to, b.amount) == (to, amount)]
            if any(b.id not in phone.keys.values() for b in earlier):
                self.seen["retries refused as maybe paid"] += 1
                return
        if amount > view.balance(account) - view.held_back(account):
            self.seen["orders refused"] += not retry
            return
        if not retry:
            key = len(self.orders)
            self.orders.append((account, to, amount))
        self.seen["retries signed again" if retry else "orders"] += 1
        phone.keys[key] = self.sign(phone, "send", to, amount).id
        self.order_of[phone.keys[key]] = key
        if self.rng.random() < self.tags_kept:
            self.tagged.add(phone.keys[key])
        return self.made[phone.keys[key]]

    def spend(self, phone):
        """A light heir, whose wallet repays a closed account's debt only at a tap, cashes out what she inherits."""
        view = self.view(phone.valley)
        if view.admits_signature(view.chain[phone.account][-1]) and not view.is_stopped(phone.account):
            for send in (b for b in view.unclaimed(phone.account) if b.anchored and b.account in view.heir):
                self.sign(phone, "receive", source=send.id)
                self.sign(phone, "send", AGENCY, send.amount)

    def refund(self, phone):
        """She gives back a final sale from whatever she has. The sale is the order's key, so it needs no tag."""
        view = self.view(phone.valley)
        sales = [b for b in view.inbox[phone.account] if b.id in self.order_of and b.id not in self.refunds]
        sales = [b for b in sales if b.anchored and view.results[b.id].verdict == "applied"]
        sales = [b for b in sales if b.id not in self.refunds.values() and b.account != phone.account]
        for sale in sales[-1:]:
            if refund := self.pay(phone, None, sale.account, sale.amount):
                self.refunds[refund.id] = sale.id
                self.tagged.add(refund.id)
                self.views = [None] * 3
                self.seen["refunds"] += 1

    def move(self, phone, valley):
        source, phone.valley = phone.valley, valley
        self.carry(phone.disk, valley)
        self.bring_checkpoints(source, valley)

    def fault(self, phone):
        """She comes back among strangers with an empty or an old disk, and the client retries its last orders."""
        rng, old = self.rng, phone.account
        disk, keys = rng.choice([((), ()), *self.backups[old]])
        new = Phone(old, rng.randrange(3), disk, keys)
        if not self.hostile or rng.random() < 0.8:
            self.phones.remove(phone)
        self.phones.append(new)
        self.carry(new.disk, new.valley)
        self.seen["lost disks"] += 1
        for key in [key for key, order in enumerate(self.orders) if order[0] == old][-2:]:
            if rng.random() < 0.3:
                self.pay(new, key)

    def successor(self, old):
        known = self.addresses[old[0]]
        known.append(f"{old[0]}{len(known)}")
        self.enrol(known[-1])
        return known[-1]

    def lose_key(self, phone):
        old, valley = phone.account, self.rng.randrange(3)
        self.phones = [p for p in self.phones if p.account != old] + [Phone(self.successor(old), valley)]
        self.closings[old] = self.phones[-1].account, valley
        if self.rng.random() < 0.6:
            self.stolen.add(old)

    def vanish(self, phone):
        """She never comes back."""
        if len({p.account for p in self.phones}) > 3:
            self.phones = [p for p in self.phones if p.account != phone.account]
            self.gone.add(phone.account)

    # The agency, whose folder gets lost too

    def allowance(self, view, old):
        """The most that the agency pays for a closed account: what that has forwarded, and the cap."""
        return self.cap + sum(
            b.amount for b in view.chain[old] if self.by[b.id] == "ledger" and AGENCY in view.heirs(old)
        )

    def run_agency(self, grants=frozenset()):
        """Pays these grants, and those of its own that have lost. Then it compensates, and pays out forfeits."""
        phone = self.agency
        if not self.tend(phone):
            return
        self.granted |= grants
        lost = {
            (self.names[b.id], b.to)
            for b in self.view(phone.valley).losers[AGENCY]
            if b.id in self.names and BREAK != "lists-only"
        }
        for name, to in sorted(grants | lost):
            chain = self.view(phone.valley).chain[AGENCY]
            if (name, to) not in (phone.keys if BREAK == "unnamed" else {(self.names.get(b.id), b.to) for b in chain}):
                phone.keys[name, to] = self.sign(phone, "send", to, 10).id
                self.names[phone.keys[name, to]] = name
        for old in list(self.view(phone.valley).heir):
            view = self.view(phone.valley)
            paid = [b for b in view.chain[AGENCY] if view.named(b).startswith(old + ".")]
            debts = []
            if [*view.heirs(old)][-1] == AGENCY:
                debts = view.surely_lost(old) + view.due_short(old) + view.stuck(old)
            if old in self.stolen and AGENCY not in view.heirs(
                old
            ):  # a person's decision, on sends that the heir has disowned
                debts = [
                    (b, b.amount)
                    for b in view.losers[old]
                    if self.by[b.id] == "cheat" and b.kind == "send" and b.id not in map(view.named, paid)
                ]
            for send, cents in up_to(self.allowance(view, old) - sum(b.amount for b in paid), debts):
                self.repay(phone, send, cents)
                self.seen["compensations"] += 1
        view = self.view(phone.valley)
        for id in sorted(id for id, result in view.results.items() if result.forfeited):
            send = view.blocks[id]
            if all(
                view.results[b.id].final or not view.results[b.id].moved for b in view.chain[send.account][: send.seq]
            ):
                result, refund = view.results[id], view.refund(send)
                lacking = min(result.forfeited - refund, send.amount - result.moved - view.repaid(send))
                for to, whole in ({send.account: refund} | {send.to: lacking}).items():
                    if (cents := whole - sum(b.amount for b in view.paid_out(send, to))) > 0:
                        self.forfeits[self.sign(phone, "send", to, cents).id] = id
                        self.seen["forfeits paid out" if to == send.to else "forfeits refunded"] += 1

    # Cheats, their mules, and thieves

    def cheat(self):
        rng = self.rng
        account, valley = rng.choice(self.cheats + sorted(self.stolen)), rng.randrange(3)
        view = self.view(valley)
        own = view.chain[account] + view.losers[account]
        prev, roll = rng.choice(own) if rng.random() < 0.3 else view.chain[account][-1], rng.random()
        if not view.admits_signature(prev):
            self.seen["blocks refused after a close"] += 1
            return
        for send in view.unclaimed(account):
            prev = self.add("cheat", valley, account, prev, "receive", source=send.id)
        sends, anyone = [b for b in own if b.kind == "send"], [*self.addresses, *self.cheats]
        if roll < 0.1:
            source = rng.choice([f"Y.99.invented{len(self.made)}", *(b.id for b in view.inbox[account])])
            self.add("cheat", valley, account, prev, "receive", source=source)
        elif roll < 0.2 and sends and account in self.cheats:
            self.discharges[self.add("cheat", valley, account, prev, "send", account, 1).id] = Discharge(
                rng.choice(sends).id, rng.choice(sends).seq
            )
        elif roll < 0.27 and (losers := [b for who in anyone for b in view.lost_sends(who)]) and account in self.cheats:
            loser = rng.choice([b for b in losers if b.to == account and b.account in self.cheats] or losers)
            if loser.to != account or loser.account in self.cheats:
                retry = rng.choice((WAIVED, UPHELD, rng.choice(view.chain[loser.account]).seq))
                block = self.add("cheat", valley, account, prev, "send", account, 1)
                self.discharges[block.id] = Discharge(loser.id, retry)
        elif roll < 0.45 and sends and account in self.cheats:
            send = rng.choice(sends)
            to, cents = rng.choice((send.to, send.to, rng.choice(anyone))), rng.choice((1, send.amount))
            self.add(
                "cheat",
                valley,
                account,
                prev,
                "send",
                to,
                cents,
                note=Note(send.id, rng.choice((send.amount, send.amount, 5))),
            )
        else:
            self.offer(self.add("cheat", valley, account, prev, "send", rng.choice(anyone), rng.choice(PRICES)), valley)

    def offer(self, send, valley):
        """An honest payee hands over goods if her node calls the money clean."""
        view = self.view(valley)
        if sold := send.to in self.addresses and view.is_clean(send, view.is_flagged):
            self.sales.append((send, view))
        return sold

    def cascade(self):
        """A cheat's losing send passes through honest hands, each of which spends nearly all that it has."""
        rng, valley, cheat = self.rng, self.rng.choice((1, 2)), self.rng.choice(self.cheats)
        hands = rng.choices(self.phones, k=rng.randint(2, 5))
        for phone in hands:
            self.move(phone, valley)
        head, cents = self.view(valley).chain[cheat][-1], self.view(valley).balance(cheat)
        if not cents or cheat in self.view(0).heir:
            return
        self.offer(self.add("cheat", valley, cheat, head, "send", hands[0].account, cents), valley)
        for payer, payee in pairwise(hands):
            if payer.account != payee.account and self.tend(payer):
                self.pay(
                    payer, None, payee.account, max(1, self.view(valley).balance(payer.account) - rng.randrange(3))
                )
        self.carry([self.add("cheat", 0, cheat, head, "send", cheat, 1).id], 0)
        self.settle(), self.carry(self.held[valley], 0), self.settle()
        for phone in hands:
            if rng.random() < 0.3:
                self.bring_checkpoints(0, phone.valley), self.tap(phone)

    def ring(self):
        """X's money goes through mules to a stall, on a branch that will lose. Then they try to get everybody cleared.

        W is a key that they have given up. Its worthless sends make the others look like victims.
        """
        rng, valley, cents = self.rng, self.rng.choice((1, 2)), self.rng.choice(PRICES)
        if set(self.cheats) & set(self.view(0).heir):
            return
        self.bring_checkpoints(0, valley)
        heads = {who: self.view(0).chain[who][-1] for who in self.cheats}

        def sign(where, who, *body, **more):
            heads[who] = self.add("cheat", where, who, heads[who], *body, **more)
            self.carry([heads[who].id], where)
            return heads[who]

        def trick(where, who):
            for roll in rng.choices(range(10), k=2):
                if roll < 3:
                    sign(where, who, "receive", source=sign(where, "W", "send", who, 99).id)
                elif roll == 5:
                    sign(where, who, "receive", source=f"W.0.dead{len(self.made)}")
                elif roll == 3:
                    sign(where, who, "send", rng.choice(self.cheats), cents)
                elif roll == 4 and rng.random() < 0.2:
                    sign(where, who, "receive", source=f"W.999.invented{len(self.made)}")

        def empty(where, who):
            if left := self.view(where).balance(who):
                sign(where, who, "send", "X", left)

        for send in self.view(0).unclaimed("X"):
            sign(0, "X", "receive", source=send.id)
        for who in "WYZ":
            empty(0, who)
        fork, path = heads["X"], ["X", *rng.choices("YZ", k=rng.randrange(4)), rng.choice(list(self.addresses))]
        for payer, payee in pairwise(path):
            fake = Note(heads[payer].id, cents) if payee in self.cheats and rng.random() < 0.1 else None
            send = sign(valley, payer, "send", payee, cents, note=fake)
            if payee in self.cheats:
                trick(valley, payee), sign(valley, payee, "receive", source=send.id), trick(valley, payee)
        self.offer(send, valley)
        loser, heads["X"] = heads["X"], fork
        sign(0, "X", "send", "X", rng.choice((1, 1, self.view(0).balance("X") or 1)))
        trick(0, "X")
        if loser.to in self.cheats and rng.random() < 0.3:
            self.discharges[sign(valley, loser.to, "send", loser.to, 1).id] = Discharge(loser.id, WAIVED)
        else:
            again = sign(0, "X", "send", loser.to, cents, note=rng.choice((None, Note(loser.id, cents))))
            if again.id not in self.notes:
                self.discharges[sign(0, "X", "send", "X", 1).id] = Discharge(loser.id, again.seq)
        self.settle(), self.carry([head.id for head in heads.values()], 0), self.settle()
        for mule in path[1:-1]:
            view = self.view(0)
            heads[mule] = view.chain[mule][-1]
            if mule not in view.heir and rng.random() < 0.8:
                for send in view.unclaimed(mule):
                    sign(0, mule, "receive", source=send.id)
                for send, owed in view.short_debts(mule):
                    if send.to not in self.cheats:
                        if rng.random() < 0.7:
                            continue
                        empty(0, mule)
                    sign(0, mule, "send", send.to, owed, note=Note(send.id, view.price(send)[1]))
                self.settle()

    def run(self):
        rng = self.rng
        events = {
            "pay": 40,
            "tend": 8,
            "move": 4,
            "walker": 7,
            "settle": 8,
            "backup": 4,
            "fault": 7 if self.hostile else 3,
            "retry": 3,
            "end_loss": 5,
        }
        if self.restores:
            events |= {"fault": 20, "backup": 10, "retry": 15, "end_loss": 15}
        if self.hostile:
            events |= {
                "cheat": 14,
                "lose key": 1.5,
                "agency": 5,
                "impatience": 6 * self.forces,
                "close cheat": 0.7,
                "ring": 4 * bool(self.cheats),
                "cascade": 2 * bool(self.cheats),
                "tap": 3,
                "uphold": 3,
                "vanish": 0.7,
            }
            events["cheat"] = rng.choice((0, 14, 14))  # a careful ring makes no noise
        for event in rng.choices(list(events), list(events.values()), k=rng.randint(30, 110)):
            phone = rng.choice(self.phones)
            if event == "pay":
                self.pay(phone)
            elif event == "tend":
                self.tend(phone, True)
            elif event == "move":
                self.move(phone, rng.randrange(3))
            elif event == "backup":
                self.backups[phone.account].append((set(phone.disk), dict(phone.keys)))
            elif event == "fault":
                self.fault(phone)
            elif event == "retry" and (keys := [k for k, order in enumerate(self.orders) if order[0] == phone.account]):
                self.pay(phone, rng.choice(keys))
            elif event == "cheat" and (self.cheats or self.stolen):
                self.cheat()
            elif event == "lose key":
                self.lose_key(phone)
            elif event in ("tap", "vanish", "end_loss"):
                getattr(self, event)(phone)
            elif event == "close cheat" and self.cheats and "X" not in self.view(0).heir:
                self.closings["X"] = AGENCY, 0
            elif event == "agency":
                if rng.random() < 0.4:
                    self.agency = Phone(AGENCY, rng.randrange(3))
                self.run_agency({(rng.choice("pq"), who) for who in rng.sample(list(self.addresses), 2)})
            elif event in ("walker", "settle", "impatience", "ring", "cascade", "uphold"):
                getattr(self, event)()
            if self.hostile or self.restores:
                self.check_never_twice(phone.valley)
        self.finish()

    def finish(self):
        self.heal()
        self.closings = {account: (heir, 0) for account, (heir, _) in self.closings.items()}
        for phone in [*self.phones, self.agency]:
            phone.valley = 0
        for _ in range(300):
            before = len(self.made), len(self.checkpoints)
            self.settle()
            self.run_agency()
            for phone in self.phones:
                self.tend(phone, True)
            if before == (len(self.made), len(self.checkpoints)) and not self.force():
                return
        raise AssertionError("it never comes to rest")

    # The checks. They use the rig's own list of orders, and the rule's results, to judge what debts.py says.

    def original(self, send):
        send = self.made[self.forfeits.get(send.id, send.id)]
        while send.id in self.notes:
            send = self.made[self.notes[send.id].send]
        return send

    def paid(self, view, skip=lambda block: False):
        """For each sale: what has moved for it, from the payer, her heirs and the agency."""
        paid = Counter()
        for b in view.blocks.values():
            if b.kind == "send" and (cents := view.results[b.id].moved) and not skip(b):
                first = self.original(b)
                if first.id in self.order_of and (b.id not in self.forfeits or b.to == first.to):
                    paid[self.sale(self.order_of[first.id])] += cents
        return paid

    def sale(self, key):
        """Each order is judged by itself, until its payer has answered a question about that price. A person cannot
        say which of two like payments was which, and nor can the agency for a closed account."""
        account, to, amount = self.orders[key]
        price = account[0], to, amount
        return *price, None if price in self.asked or account in self.gone else key

    def ordered(self):
        ordered = Counter()
        for key, (_, _, amount) in enumerate(self.orders):
            ordered[self.sale(key)] += amount
        return ordered

    def unpaid(self, view):
        """For each sale, the cents that its payee has neither had nor waived."""
        forgiven = Counter()
        for key in self.forgiven:
            forgiven[self.sale(key)] += self.orders[key][2]
        return self.ordered() - forgiven - self.paid(view)

    def check_repayment(self, phone, send):
        """By the true orders: no wallet pays for an order that it knows to be waived, nor unasked beyond an estate."""
        view, first = self.view(phone.valley), self.original(send)
        if first.id in self.order_of and self.sale(self.order_of[first.id])[-1] is not None:
            lost = view.lost_sends(first.account)
            same = [b for b in lost if self.order_of.get(b.id) == self.order_of[first.id] and view.is_waived(b)]
            # A waiver has no place in the payer's chain, so it cannot stand for a branch that forks after its loser.
            # Nor does it say that a winner is the retry, which is owed if it bounces until a discharge has named it.
            same = [b for b in same if first in lost and view.fork(first) <= b.seq]
            assert not same or phone.account != first.account, "a waived order was paid again"
        self.seen["repayments that were judged"] += 1

    def check_estates(self, view):
        for heir in {[*view.heirs(old)][-1] for old in view.heir} - {AGENCY}:
            came = sum(view.results[b.id].moved for b in view.inbox[heir] if self.by[b.id] == "ledger")
            came += sum(view.settled.balance(old) for old in view.predecessors(heir))  # the ledger forwards that next
            assert total(view.inherited(heir)) <= came, "an heir owes more than she has inherited"
            self.seen["second heirs"] += len(view.predecessors(heir)) > 1

    def check_refunds(self, view):
        """Whoever has money at the end has given back all that she promised to."""
        unpaid = self.unpaid(view)
        for id in self.refunds:
            refund, sale = self.made[id], self.sale(self.order_of[id])
            is_open = refund.account not in view.heir and refund.account not in self.gone
            if is_open and view.balance(refund.account) and sale[-1] is not None:
                assert not unpaid[sale], "a refund is unpaid though its payer has money"
                self.seen["refunds that bounced"] += view.results[id].verdict == "unfunded"

    def check_payees_words(self, view):
        """A debt's payee can end it or contest it, and nobody else can."""
        said = {(view.blocks[id].account, *it) for id, it in self.discharges.items() if view.blocks[id].anchored}
        for account in [*self.addresses, *self.cheats]:
            owed = dict(view.lost_debts(account))
            for b in view.lost_sends(account):
                is_named = any(signer in (account, b.to) and loser == b.id for signer, loser, _ in said)
                if (b.to, b.id, WAIVED) in said:
                    assert b not in owed, "a waived loser is owed"
                elif (AGENCY, b.id, UPHELD) in said or not is_named:
                    assert owed.get(b, 0) == max(0, b.amount - view.repaid(b)), "a debt ended with no right"

    def needs_finality(self, block):
        """Whether it makes good a send that is not on a rival branch: a top-up, a forfeit or an heir's repayment."""
        named = self.made.get(self.notes[block.id].send if block.id in self.notes else self.forfeits.get(block.id))
        if named and named.account == block.account:
            while block and block.id != named.id:
                block = self.made.get(block.prev)
        return bool(named and block)

    def check_never_twice(self, valley):
        view = self.view(valley)
        self.check_estates(view)
        if self.paid(view) - self.ordered():
            # The one allowance: a node that lacks the checkpoint which rejected a send provisionally shows both.
            def is_early(b):
                return self.knew[b.id] > self.counted[valley] and self.needs_finality(b)

            assert not self.paid(view, is_early) - self.ordered(), "an order was paid twice"
            self.seen["stale views that provisionally showed both"] += 1
        grants = Counter((self.names[b.id], b.to) for b in view.chain[AGENCY] if b.id in self.names)
        assert max(grants.values(), default=0) <= 1, "a grant was paid twice"

    def losses(self, view, accounts):
        """What the claims of these accounts failed to bring, and what other sends have moved at the same prices."""

        def order(send):
            first = self.original(send)
            return first.account, send.to, self.notes[send.id].face if send.id in self.notes else first.amount

        claimed = {self.made[b.source] for who in accounts for b in view.chain[who] if b.source in self.made}
        failed = {b.id: b for b in claimed if view.results[b.id].moved < b.amount}
        orders = Counter(map(order, failed.values()))
        came = sum(
            view.results[b.id].moved for who in accounts for b in view.inbox[who] if orders[order(b)] > (b.id in failed)
        )
        return sum(b.amount - view.results[id].moved for id, b in failed.items()), came

    def unpaid_sales(self, view):
        for send, then in self.sales:
            price, branch = view.price(send), view.branch(send)
            bought = sum(b.amount for b, _ in self.sales if b.id in branch and view.price(b) == price)
            sends = [
                b
                for b in view.chain[send.account] + view.heirs_blocks(send.account)
                if b.kind == "send" and view.price(b) == price
            ]
            if send.id in {b.id for b in sends}:
                bought, sends = send.amount, [b for b in sends if self.original(b).id == send.id]
            if bought > -sum(rule.change(b, view.results[b.id]) for b in sends):
                yield send, then

    def check_end(self):
        view, seen = self.view(0), self.seen
        self.check_never_twice(0)
        assert {(self.names[b.id], b.to) for b in view.chain[AGENCY] if b.id in self.names} == self.granted, (
            "a grant was not paid"
        )
        rule.check({id: b._replace(**view.results[id]._asdict()) for id, b in view.blocks.items()})
        self.check_payees_words(view)
        self.check_refunds(view)
        unpaid = self.unpaid(view)
        seen["cents ordered"] += self.ordered().total()
        seen["cents unpaid"] += unpaid.total()
        seen["orders judged by price"] += sum(self.sale(key)[-1] is None for key in range(len(self.orders)))
        seen["sales to cheats"] += len(self.sales)
        wronged = 0
        for who, known in self.addresses.items():
            account, (failed, came) = known[-1], self.losses(view, known)
            if view.balance(account) and account not in self.gone:
                assert sum(cents for order, cents in unpaid.items() if order[0] == who) <= failed, (
                    "a payee lacks money that the payer has"
                )
                assert not view.is_flagged(account), "a solvent honest owner is flagged"
            if account not in self.gone and view.losers[account]:
                seen["owners who forked"] += 1
                seen["owners who forked, left in arrears"] += view.arrears(account) > 0
                pairs = conflicts(view, account)
                seen["owners who forked, and claimed one send on both branches"] += any(
                    a.source and a.source == b.source for a, b in pairs
                )
                last = standing(view, self.counted[0], account)
                assert not last.is_good or not is_risky(view, view.chain[account][-1], pairs, [last]), (
                    "a good standing does not clear her"
                )
            if (
                known == [who]
                and not view.losers[who]
                and any(view.shortfall(b) for b in view.chain[who] if b.kind == "send")
            ):
                taken = view.arrears(who) + sum(
                    view.results[b.id].moved for b in view.chain[who] if b.id in self.notes and b.id not in self.tapped
                )
                seen["victims who never forked"] += 1
                came += sum(b.amount for b in view.blocks.values() if b.to == who and view.is_waived(b))
                came += sum(b.amount for b in view.chain[who] if b.id in self.refunds)  # each gives back a final sale
                wronged += taken > came + sum(view.refunded(b) for b in view.chain[who])
        seen["victims charged more than came back"] += wronged
        for old in view.heir:
            assert not view.balance(old) and not view.unclaimed(old), "money is stuck in a closed account"
            kinds = [b.kind for b in view.chain[old]]
            assert all(self.by[b.id] == "ledger" for b in view.chain[old][kinds.index("close") :]), "a closed key spent"
            assert sum(b.amount for b in view.chain[AGENCY] if view.named(b).startswith(old + ".")) <= self.allowance(
                view, old
            ), "over the cap"
        for send, then in self.unpaid_sales(view):
            seen["sales to cheats, unpaid"] += 1
            assert not then.is_clean(send, view.is_flagged), "goods were taken, and it cost no key"
        assert not wronged, "a victim was charged more than came back to her"

    def check_made_whole(self):
        """With no tap, everybody is paid once the agency has closed all cheats and absentees, and paid what
        is due from them."""
        has_absent_forks = any(self.view(0).losers[old] for who in self.gone for old in self.addresses[who[0]])
        seen, self.seen, self.cap = self.seen, Counter(), 10**6
        self.closings = {who: (AGENCY, 0) for who in [*self.cheats, *sorted(self.gone)] if who not in self.view(0).heir}
        for known in self.addresses.values():
            self.sign(self.agency, "send", known[-1], 1000)
        self.finish()
        needs_approval = bool(self.unpaid(self.view(0)))
        if needs_approval:
            self.approve_look_alikes()
        self.seen = seen
        self.check_never_twice(0)
        if (self.stolen or has_absent_forks) and self.unpaid(self.view(0)):
            seen["worlds left to a person"] += 1  # for disowned sends, and an absent owner's look-alikes
            return
        seen["worlds that needed an approval"] += needs_approval
        assert not self.unpaid(self.view(0)), "compensation did not reach the last bearer"
        seen["worlds made whole"] += 1

    def approve_look_alikes(self):
        """A closed cheat's loser that looks retried is repaid only by `kestrel compensate --approve`."""
        view = self.view(0)
        for cheat in self.cheats:
            sends = [b for b in view.chain[cheat] + view.losers[cheat] if b.kind == "send"]
            for loser, cents in view.lost_debts(cheat):
                alike = [b for b in sends if view.price(b) == view.price(loser)]
                if any(b.id not in view.branch(loser) and loser.id not in view.branch(b) for b in alike):
                    self.repay(self.agency, loser, cents)
        self.finish()

    def check_any_order(self):
        """A stranger gets all blocks and checkpoints in a random order."""
        rng, end, places, may_flip = self.rng, self.view(0).results, Counter(map(rule.place, self.made)), set()
        for b in self.made.values():
            if places[rule.place(b.id)] > 1 or b.id in self.forced or {b.prev, b.source} & may_flip:
                may_flip.add(b.id)
        spread = rng.choice((5, 30, 1000))
        arrival = [id for _, id in sorted((n + rng.gauss(0, spread), id) for n, id in enumerate(self.made))]
        before, counted = {}, 0
        for count in sorted(rng.choices(range(len(arrival)), k=8)) + [len(arrival)]:
            held = set(arrival[:count])
            while (
                counted < len(self.checkpoints)
                and held >= set(self.checkpoints[counted])
                and (count == len(arrival) or rng.random() < 0.9)
            ):
                counted += 1
            view = self.judge(arrival[:count], counted)
            results, money = view.results, 0
            assert self.judge(rng.sample(arrival[:count], count), counted).results == results, "order matters"
            for chain in view.chain.values():
                balance, decided = 0, [b.seq for b in chain if results[b.id] != rule.WAITING]
                assert len(decided) == len(set(decided)), "two winners"
                for b in chain:
                    balance += rule.change(b, results[b.id])
                    assert balance >= 0, "negative"
                    assert not (b.source and results[b.id].moved) or results[b.source].verdict != "lost", (
                        "a loser was received"
                    )
                money += balance
            claimed = {b.source for b in view.blocks.values() if results[b.id].moved}
            money += sum(
                results[b.id].forfeited + results[b.id].moved * (b.id not in claimed)
                for b in view.blocks.values()
                if b.kind == "send"
            )
            assert money == sum(results[b.id].moved for b in view.blocks.values() if b.kind == "mint"), (
                "money was made or lost"
            )
            for id, result in results.items():
                assert not result.final or result[:3] == end[id][:3], "final was undone"
                assert (
                    id in may_flip or before.get(id, rule.WAITING) == rule.WAITING or before[id][::2] == result[::2]
                ), "a flip with no rival"
            before = results
        assert before == end, "two nodes differ"


def report_and_exit(seen, failed, count):
    print(BREAK or "checked", dict(sorted(seen.items())))
    for what, seeds in failed.items():
        print(f"BROKEN in {len(seeds)} of {count}: {what}", seeds[:6])
    sys.exit(bool(failed))


if __name__ == "__main__":
    seen: Counter[str] = Counter()
    first, count, failed = int(sys.argv[1]), int(sys.argv[2]), defaultdict(list)
    for seed in range(first, first + count):
        try:
            world = World(seed, seen, hostile=len(sys.argv) == 3, restores="restores" in sys.argv)
            world.run()
            world.check_end()
            world.check_any_order()
            world.check_made_whole()
            seen["blocks"] += len(world.made)
            seen["forced"] += len(world.forced)
        except (AssertionError, rule.Wrong) as wrong:
            failed[str(wrong)[:60]].append(seed)
    report_and_exit(seen, failed, count)
