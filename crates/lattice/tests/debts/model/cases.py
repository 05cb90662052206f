#!/usr/bin/env python3
"""Directed cases, each under 20 draws of the hashes. BREAK plants a mistake, as in fuzz.py.

A to E are honest, W to Z are cheats, and G is the agency. The ledger is in the town.
"""

import sys
from collections import Counter

from debts import AGENCY, UPHELD, WAIVED, Discharge, Note
from fuzz import Phone, World
from standing import conflicts, is_risky, standing

TOWN, HAMLET, VILLAGE = range(3)
CASES: list = []


def case(**funds):
    return lambda function: CASES.append((function, funds))


class Story(World):
    def __init__(self, seed, funds):
        super().__init__(seed, Counter(), hostile=False, funds=funds)
        for phone in self.phones:
            phone.valley = HAMLET

    @property
    def ledger(self):
        return self.view(TOWN)

    def phone(self, who, valley=TOWN):
        phone = next(p for p in reversed(self.phones) if p.account[0] == who)
        self.move(phone, valley)
        return phone

    def buy(self, who, valley, to, cents):
        return self.pay(self.phone(who, valley), None, to, cents)

    def drown(self, who):
        self.phones = [p for p in self.phones if p.account != who]

    def wipe(self, who):
        self.drown(who)
        self.phones.append(Phone(who, TOWN))

    def replace_key(self, who):
        self.drown(who)
        self.phones.append(Phone(self.successor(who), TOWN))
        self.close(who, self.phones[-1].account)

    def close(self, who, heir=AGENCY):
        self.closings[who] = heir, TOWN
        self.settle()

    def grant(self, who, cents):
        send = self.sign(self.agency, "send", who, cents)
        self.settle()
        return send

    def meet(self):
        """All blocks reach the ledger, and its checkpoints reach everybody. No wallet acts."""
        self.heal(), self.settle(), self.heal()

    def has(self, *accounts):
        view = self.ledger
        return [view.balance(who) + sum(view.results[b.id].moved for b in view.unclaimed(who)) for who in accounts]

    def forge(self, valley, who, *body, **more):
        return self.add("cheat", valley, who, self.view(valley).chain[who][-1], *body, **more)

    def forge_discharge(self, loser, retry):
        self.discharges[self.forge(TOWN, loser.account, "send", loser.account, 1).id] = Discharge(loser.id, retry.seq)

    def make_good(self, loser, by_retry):
        note = None if by_retry else Note(loser.id, loser.amount)
        again = self.forge(TOWN, loser.account, "send", loser.to, loser.amount, note=note)
        if by_retry:
            self.forge_discharge(loser, again)

    def collect(self, valley, who):
        for send in self.view(valley).unclaimed(who):
            self.forge(valley, who, "receive", source=send.id)

    def defraud(self, victim, cents):
        """X pays her in the hamlet, and has a rival anchored in town."""
        self.collect(HAMLET, "X"), self.collect(TOWN, "X")
        loser = self.forge(HAMLET, "X", "send", victim, cents)
        self.forge(TOWN, "X", "send", "W", cents), self.settle()
        return loser

    def shield(self, valley, who):
        """He claims a worthless send of a key that is given up, so that he is owed money for ever."""
        self.forge(valley, who, "receive", source=self.forge(valley, "W", "send", who, 999).id)


# Rings. Each tries five sprees with the same keys, and must get goods only once.


def ring(w, mules="Y", by_retry=False, claims=True, decoy=False, shield=False):
    sprees = 0
    for _ in range(5):
        w.grant("X", 9), w.collect(TOWN, "X"), w.meet()
        if shield:
            w.shield(HAMLET, "Y")
        if decoy:
            w.forge(HAMLET, "Y", "send", "Z", 8)
        loser = send = w.forge(HAMLET, "X", "send", "Y", 8)
        for mule, payee in zip(mules, mules[1:] + "A", strict=True):
            w.forge(HAMLET, mule, "receive", source=send.id)
            send = w.forge(HAMLET, mule, "send", payee, 8)
        sprees += w.offer(send, HAMLET)
        w.forge(TOWN, "X", "send", "X", 1)
        w.make_good(loser, by_retry), w.settle(), w.meet()
        for mule in mules * claims:
            w.collect(TOWN, mule)
            for owed, cents in [debt for debt in w.ledger.short_debts(mule) if debt[0].to != "A"][:1]:
                w.forge(TOWN, mule, "send", owed.to, cents, note=Note(owed.id, owed.amount))
            if left := w.ledger.balance(mule):
                w.forge(TOWN, mule, "send", "X", left)
            w.meet()
    assert sprees == 1, f"{sprees} sprees"


@case(X=1)
def ring_with_one_mule(w):
    ring(w)


@case(X=1)
def ring_with_a_chain_of_mules(w):
    ring(w, mules="YZYZ")


@case(X=1)
def ring_whose_mule_never_claims(w):
    ring(w, claims=False)


@case(X=1)
def ring_whose_mule_pays_himself(w):
    ring(w, mules="YY")


@case(X=1)
def ring_whose_mule_pays_another_mule_first(w):
    ring(w, decoy=True)


@case(X=1)
def ring_whose_cheat_repays_by_a_retry(w):
    ring(w, by_retry=True)


@case(X=1)
def ring_whose_mule_is_owed_a_fortune(w):
    ring(w, by_retry=True, decoy=True, shield=True)


@case(X=8)
def cheat_repays_from_an_empty_account(w):
    loser = w.defraud("A", 8)
    w.shield(TOWN, "X"), w.make_good(loser, w.rng.random() < 0.5), w.meet()
    assert w.ledger.is_flagged("X")


@case(X=8)
def cheat_repays_behind_an_invented_receive(w):
    loser = w.defraud("A", 8)
    (
        w.forge(TOWN, "X", "receive", source="W.99.invented"),
        w.forge(TOWN, "X", "send", "A", 8, note=Note(loser.id, 8)),
        w.meet(),
    )
    while_waiting = w.ledger.is_flagged("X")
    w.finish()
    assert w.ledger.is_flagged("X") and while_waiting


@case(X=20)
def cheat_names_one_winner_for_two_purchases(w):
    w.collect(TOWN, "X"), w.meet()
    losers, winner = [w.forge(HAMLET, "X", "send", "A", 8) for _ in range(2)], w.forge(TOWN, "X", "send", "A", 8)
    w.settle(), w.meet()
    assert w.ledger.arrears("X") == 16
    for loser in losers:
        w.forge_discharge(loser, winner)
    assert w.ledger.arrears("X") == 8


@case(X=8, Y=8)
def mule_spends_a_send_and_its_top_up(w):
    loser = w.defraud("Y", 8)
    w.collect(HAMLET, "Y")
    w.forge(HAMLET, "Y", "send", "Z", 8, note=Note(w.forge(HAMLET, "Y", "send", "Z", loser.amount).id, 8))
    w.collect(HAMLET, "Z")
    assert not w.offer(w.forge(HAMLET, "Z", "send", "A", 16), HAMLET)


# Victims


def bounce(w):
    """X's 10 go from A through B and C to D, and all of that bounces."""
    for who in "ABC":
        w.phone(who, HAMLET)
    w.defraud("A", 10)
    for payer, payee in "AB", "BC", "CD":
        assert w.buy(payer, HAMLET, payee, 10)
    w.finish()


@case(X=10)
def victims_keep_their_grants_and_their_standing(w):
    bounce(w)
    assert not any(map(w.ledger.is_flagged, "ABCD"))
    w.grant("A", 50), w.grant("B", 50), w.finish()
    assert w.has(*"ABCD") == [50, 50, 0, 0]
    w.close("X"), w.finish()
    assert w.has(*"ABCD") == [50, 50, 0, 10]


@case(X=10)
def a_tap_on_two_phones_pays_once_and_compensation_stops_there(w):
    bounce(w), w.grant("B", 50), w.meet()
    w.tap(Phone("B", HAMLET)), w.tap(Phone("B", VILLAGE)), w.tap(Phone("B", VILLAGE))
    w.close("X"), w.finish()
    assert w.has(*"ABCD") == [0, 50, 0, 10]


@case(X=10)
def compensation_passes_a_lost_key(w):
    bounce(w), w.replace_key("B"), w.grant("B", 50), w.finish()
    assert w.has("B1") == [50]
    w.close("X"), w.run_agency()
    for who in "ABC":
        w.settle(), w.tend(w.phone(who), ask=False)
    assert w.has("B1", "D") == [50, 10]


@case(X=10)
def an_heir_pays_nothing_from_an_income_that_is_not_final(w):
    w.collect(TOWN, "X"), w.forge(TOWN, "A", "send", "B", 7), w.meet()
    late = w.forge(HAMLET, "X", "send", "A", 5)
    w.forge(TOWN, "A", "receive", source=late.id), w.settle(), w.replace_key("A"), w.carry([late.id], TOWN)
    assert w.ledger.arrears("A1") == 0
    w.settle()
    assert w.ledger.arrears("A1") == 5


@case(X=10)
def compensation_passes_an_absentee_only_once_she_is_closed(w):
    bounce(w), w.drown("B"), w.close("X"), w.finish()
    assert w.has(*"BD") == [10, 0] and w.ledger.arrears("B") == 10
    w.close("B"), w.finish()
    assert w.has(*"BD") == [0, 10]


@case(X=10)
def a_node_that_lacks_the_loser_does_not_flag_the_victim(w):
    bounce(w)
    assert not w.judge(w.anchor, len(w.checkpoints)).is_flagged("A")


@case(X=10, E=11)
def an_old_repayment_does_not_make_a_new_bounce_due(w):
    (
        w.buy("E", HAMLET, "A", 10),
        w.tend(w.phone("A", HAMLET)),
        w.wipe("E"),
        w.buy("E", TOWN, "W", 1),
        w.settle(),
        w.finish(),
    )
    w.buy("A", TOWN, "E", 10), w.finish(), w.heal()
    bounce(w)
    assert not w.ledger.is_flagged("A")


@case(E=11)
def a_repayment_that_comes_early_is_kept_for_her_payee(w):
    w.buy("E", HAMLET, "A", 10), w.buy("A", HAMLET, "B", 10)
    w.wipe("E"), w.buy("E", TOWN, "D", 1), w.settle(), w.tend(w.phone("E", HAMLET))
    w.buy("A", HAMLET, "C", 10), w.finish()
    assert w.has("B") == [10] and not w.ledger.is_flagged("A")


# Her own fork


@case(A=10)
def her_receive_was_on_the_losing_branch(w):
    send = w.buy("A", HAMLET, "B", 10)
    w.wipe("A"), w.grant("A", 1), w.tend(w.phone("A")), w.settle(), w.finish()
    assert w.ledger.results[send.id].verdict == "lost" and w.has(*"AB") == [1, 10] and not w.ledger.is_flagged("A")


@case(A=10)
def she_spends_what_she_forgot_spending(w):
    (
        w.buy("A", HAMLET, "B", 10),
        w.buy("B", HAMLET, "D", 10),
        w.wipe("A"),
        w.buy("A", TOWN, "C", 10),
        w.settle(),
        w.finish(),
    )
    assert w.ledger.arrears("A") == 10 and not w.ledger.is_flagged("B")
    w.grant("A", 50), w.finish()
    assert w.has(*"ABCD") == [40, 0, 10, 10] and not w.ledger.is_flagged("A")


@case(A=10)
def her_own_loser_comes_back_to_her_and_she_spends_it(w):
    w.buy("A", HAMLET, "B", 10)
    back = w.buy("B", HAMLET, "A", 10)
    w.wipe("A"), w.tend(phone := w.phone("A")), w.sign(phone, "receive", source=back.id), w.sign(phone, "send", "C", 20)
    w.settle(), w.finish()
    assert w.ledger.arrears("A") == 10
    w.grant("A", 50), w.finish()
    assert w.has(*"ABC") == [40, 0, 20]


@case(A=10, B=10)
def forced_and_then_wiped(w):
    """Her send is forced before its money comes. The lien takes that money, so she must not top the send up too."""
    w.buy("B", HAMLET, "A", 10)
    w.carry([w.buy("A", HAMLET, "C", 20).id], TOWN, sources=False), w.settle(), w.force()
    w.wipe("A"), w.grant("A", 20), w.tap(w.phone("A")), w.finish()
    assert w.has(*"AC") == [20, 20]


@case(X=10)
def a_mule_cannot_launder_by_parking_the_money_in_a_send_to_itself(w):
    """While the money is parked, a worthless send to the cheat is to use up the filled gap."""
    loser = w.defraud("Z", 10)
    w.collect(HAMLET, "Z"), w.forge(HAMLET, "Z", "receive", source=w.forge(HAMLET, "Y", "send", "Z", 999).id)
    parked = w.forge(HAMLET, "Z", "send", "Z", 10)
    w.forge(HAMLET, "Z", "send", "X", 10), w.forge(HAMLET, "Z", "receive", source=parked.id)
    sale = w.forge(HAMLET, "Z", "send", "C", 10)
    w.meet(), w.grant("X", 10), w.collect(TOWN, "X"), w.make_good(loser, False), w.meet()
    assert [(send.id, cents) for send, cents in w.ledger.due_short("Z")] == [(sale.id, 10)]


def force_with_a_missing_and_a_lost_source(w):
    missing = w.buy("B", HAMLET, "A", 10)
    loser = w.buy("D", HAMLET, "A", 20)
    short = w.buy("A", HAMLET, "C", 25)
    w.wipe("D"), w.buy("D", TOWN, "E", 1), w.settle()
    w.carry([short.id, loser.id], TOWN, sources=False), w.settle(), w.force()
    return missing, loser, short


@case(A=1, B=10, D=40)
def a_forfeit_that_an_absent_payer_may_have_topped_up_is_hers(w):
    missing, _, short = force_with_a_missing_and_a_lost_source(w)
    w.tend(w.phone("D")), w.carry([missing.id], TOWN), w.settle()
    assert (w.ledger.forfeited(short), w.ledger.refund(short)) == (10, 6)


@case(A=1, B=10, D=40)
def a_missing_send_keeps_no_repayment_from_being_passed_on(w):
    """A's send is forced while B's is missing, and D's has lost. D's repayment, A's top-up, which may be out of the
    agency's sight, B's late send and the payout of the forfeit then come in any order."""
    missing, loser, short = force_with_a_missing_and_a_lost_source(w)
    steps = [
        lambda: w.tend(w.phone("D")),
        lambda: (w.bring_checkpoints(TOWN, VILLAGE), w.carry([loser.id], VILLAGE), w.tend(Phone("A", VILLAGE))),
        lambda: w.carry([missing.id], TOWN),
        w.run_agency,
    ]
    is_in_order = w.rng.random() < 0.3
    for step in steps if is_in_order else w.rng.choices(steps, k=8):
        step(), w.settle()
    assert not is_in_order or w.view(VILLAGE).repaid(short) == 20
    w.finish()
    assert w.has(*"ABCD") == [6, 0, 25, 19]


@case(A=10)
def repaid_in_parts_and_then_retried(w):
    send = w.buy("A", HAMLET, "C", 10)
    w.wipe("A"), w.buy("A", TOWN, "B", 3), w.settle(), w.carry([send.id], TOWN), w.tend(w.phone("A"))
    w.grant("A", 100), w.pay(w.phone("A"), 0), w.finish()
    assert w.has("C") == [10]


# What a payee, or the agency, says of a loser


def retried(w):
    """A pays C twice in the hamlet, loses her disk, retries the first order in town, and stays away."""
    first, second = w.buy("A", HAMLET, "C", 10), w.buy("A", HAMLET, "C", 10)
    w.wipe("A")
    retry = w.pay(w.phone("A"), 0)
    w.settle(), w.meet()
    return first, second, retry


@case(A=50)
def a_payee_discharges_a_retried_loser_and_one_retry_serves_once(w):
    first, second, retry = retried(w)
    w.say("owner", TOWN, "C", first, retry.seq), w.say("owner", TOWN, "C", second, retry.seq)
    assert w.ledger.arrears("A") == 20
    w.meet()
    assert w.ledger.arrears("A") == 10
    w.finish()
    assert w.has("A", "C") == [30, 20]


@case(A=50)
def a_payees_discharge_gives_way_to_the_payers_count(w):
    first = w.buy("A", HAMLET, "C", 10)
    w.wipe("A")
    retry, other, _ = w.pay(w.phone("A"), 0), w.buy("A", TOWN, "C", 10), w.settle()
    second = w.forge(VILLAGE, "A", "send", "C", 10)
    w.meet(), w.forge_discharge(second, other), w.say("owner", TOWN, "C", first, retry.seq), w.meet()
    assert w.ledger.arrears("A") == 10


@case(A=50)
def only_its_payee_waives_a_loser_and_then_it_is_not_repaid(w):
    loser = w.buy("A", HAMLET, "C", 10)
    w.wipe("A"), w.buy("A", TOWN, "B", 3), w.settle(), w.meet()
    w.say("cheat", TOWN, "A", loser, WAIVED), w.say("cheat", TOWN, "X", loser, WAIVED), w.meet()
    assert w.ledger.arrears("A") == 10
    w.say("owner", TOWN, "C", loser, WAIVED), w.meet(), w.finish()
    assert w.has("A", "C") == [47, 0] and not w.ledger.is_flagged("A")


@case(X=8)
def a_mule_who_waives_his_loss_owes_what_he_spent_of_it(w):
    loser = w.defraud("Y", 8)
    w.shield(HAMLET, "Y"), w.collect(HAMLET, "Y"), w.say("cheat", HAMLET, "Y", loser, WAIVED)
    w.forge(HAMLET, "Y", "send", "A", 9), w.finish()
    assert w.ledger.is_flagged("Y") and not w.ledger.is_flagged("X")


@case(X=20)
def the_agency_overrules_a_false_discharge_and_nobody_else_can(w):
    w.collect(TOWN, "X"), w.meet()
    loser, winner = w.forge(HAMLET, "X", "send", "A", 8), w.forge(TOWN, "X", "send", "A", 8)
    w.settle(), w.meet(), w.forge_discharge(loser, winner), w.say("owner", TOWN, "A", loser, UPHELD), w.meet()
    assert w.ledger.arrears("X") == 0
    w.uphold(), w.meet(), w.forge_discharge(loser, winner), w.meet()
    assert w.ledger.arrears("X") == 8
    w.close("X"), w.finish()
    assert w.has("A") == [16]


def lose_purchase_and_all_money(w):
    """A buys from C for 10 in the hamlet, loses her disk, and spends all of it in town."""
    loser = w.buy("A", HAMLET, "C", 10)
    w.wipe("A"), w.buy("A", TOWN, "B", 10), w.settle(), w.meet()
    return loser


@case(A=10, X=10)
def a_waiver_ends_a_debt_whose_repayment_has_bounced(w):
    loser = lose_purchase_and_all_money(w)
    w.phone("A", HAMLET), w.defraud("A", 10), w.tend(w.phone("A", HAMLET)), w.meet()
    assert w.ledger.arrears("A") == 10
    w.say("owner", TOWN, "C", loser, WAIVED), w.meet(), w.grant("A", 50), w.finish()
    assert w.has("A", "C") == [50, 0] and not w.ledger.is_flagged("A")


@case(A=10, D=10)
def a_forced_repayment_is_paid_again_and_its_forfeit_goes_back(w):
    lose_purchase_and_all_money(w)
    missing = w.buy("D", HAMLET, "A", 10)
    w.tend(w.phone("A", HAMLET))
    w.carry([w.view(HAMLET).chain["A"][-1].id], TOWN, sources=False), w.settle(), w.force()
    w.wipe("A"), w.grant("A", 50), w.tend(w.phone("A")), w.settle()
    assert missing.id not in w.ledger.blocks
    assert w.has("A", "C") == [40, 10] and not w.ledger.is_flagged("A")
    w.finish()
    assert w.has("A", "C") == [50, 10] and not w.ledger.is_flagged("A")


@case(A=10, X=10)
def a_waiver_takes_no_excuse_from_a_later_purchase(w):
    w.say("owner", TOWN, "C", lose_purchase_and_all_money(w), WAIVED), w.meet()
    w.phone("A", HAMLET), w.defraud("A", 10)
    assert w.buy("A", HAMLET, "C", 10)
    w.meet(), w.grant("A", 50), w.finish()
    assert w.has("A", "C") == [50, 0] and not w.ledger.is_flagged("A")


@case(A=50)
def a_waiver_pays_an_order_that_has_lost_twice(w):
    first = w.buy("A", HAMLET, "C", 10)
    w.pay(Phone("A", VILLAGE), 0)
    w.wipe("A"), w.buy("A", TOWN, "B", 3), w.settle(), w.meet()
    w.say("owner", TOWN, "C", first, WAIVED), w.meet(), w.finish()
    assert w.has("A", "C") == [47, 0] and not w.ledger.is_flagged("A")


@case(A=50)
def a_waiver_pays_no_order_of_a_later_fork(w):
    w.buy("A", HAMLET, "B", 2)
    first = w.buy("A", HAMLET, "C", 10)
    w.wipe("A"), w.buy("A", TOWN, "B", 3), w.settle()
    later = w.buy("A", VILLAGE, "C", 10)
    w.wipe("A"), w.buy("A", TOWN, "B", 4), w.settle(), w.meet()
    w.say("owner", TOWN, "C", first, WAIVED), w.meet()
    view = w.ledger
    assert view.fork(first) < view.fork(later) <= first.seq
    assert not any(view.may_be_for(later, order) for order in view.paid_orders("A"))
    w.finish()
    assert w.has("C") == [10] and not w.ledger.is_flagged("A")


@case(A=50)
def a_waived_loser_takes_no_retry_from_another_of_a_closed_account(w):
    first, second = w.buy("A", HAMLET, "C", 10), w.buy("A", HAMLET, "C", 10)
    w.wipe("A"), w.pay(w.phone("A"), 1), w.settle(), w.meet()
    w.say("owner", TOWN, "C", first, WAIVED), w.meet(), w.drown("A"), w.close("A"), w.finish()
    assert w.has("C") == [10] and second in dict(w.ledger.lost_debts("A"))


@case(A=9, X=10)
def a_refund_that_bounces_is_due(w):
    sale = w.buy("A", TOWN, "C", 9)
    w.meet(), w.buy("C", TOWN, "B", 9), w.meet()
    w.phone("C", HAMLET), w.defraud("C", 10), w.refund(w.phone("C", HAMLET)), w.meet()
    assert [*w.refunds.values()] == [sale.id] and w.ledger.arrears("C") == 9
    w.grant("C", 50), w.finish()
    assert w.has("A", "C") == [9, 41]


@case(X=10)
def a_second_heir_pays_only_from_what_has_reached_her(w):
    bounce(w), w.replace_key("A"), w.close("X"), w.run_agency(), w.settle()
    assert w.ledger.arrears("A1") == 10
    w.spend(w.phone("A")), w.settle(), w.grant("A1", 4), w.drown("A"), w.close("A1", "E"), w.grant("E", 50), w.finish()
    assert w.has("E") == [50] and not w.ledger.is_flagged("E")


# Failures seen on real processes


@case(A=100)
def retry_after_a_wipe_and_then_compensation(w):
    w.buy("A", HAMLET, "B", 30), w.buy("B", HAMLET, "C", 30), w.wipe("A"), w.pay(w.phone("A"), 0)
    if w.rng.random() < 0.5:
        w.settle()
    w.finish()
    assert w.has(*"ABC") == [70, 0, 30] and not any(map(w.ledger.is_flagged, "ABC"))
    w.drown("A"), w.close("A"), w.finish()
    assert w.has(*"BC") == [0, 30] and not w.seen["compensations"]


@case(A=100)
def compensation_and_then_a_retry_that_was_cut_off(w):
    first = w.buy("A", HAMLET, "B", 30)
    (
        w.drown("A"),
        w.pay(Phone("A", VILLAGE), 0),
        w.close("A"),
        w.carry([first.id], TOWN),
        w.run_agency(),
        w.settle(),
        w.finish(),
    )
    assert w.has("B") == [30]


@case(A=100, B=100, C=100)
def old_phone_left_on_in_another_village(w):
    w.phones.insert(0, old := Phone("A", VILLAGE))
    for day in range(1, 6):
        w.buy("B", VILLAGE, "A", day), w.tend(old), w.buy("C", HAMLET, "A", day), w.buy("A", HAMLET, "D", 10 + day)
        w.meet(), w.tend(old), w.tend(w.phone("A", HAMLET))
    w.finish()
    view = w.ledger
    assert view.losers["A"] and w.has(*"AD") == [65, 65]
    assert not is_risky(view, view.chain["A"][-1], conflicts(view, "A"), [standing(view, 1, "A")])


@case(E=1)
def agency_restored_while_cut_off(w):
    w.run_agency({("May", "A"), ("May", "B")})
    if w.rng.random() < 0.5:
        w.settle()
    w.agency = Phone(AGENCY, HAMLET)
    w.run_agency({("May", "A"), ("June", "B")}), w.buy("B", HAMLET, "C", 10), w.meet()
    assert not any(map(w.ledger.is_flagged, "BG"))
    w.finish()
    assert w.has(*"ABC") == [10, 10, 10] and not any(map(w.ledger.is_flagged, "ABCG"))


# Light stalls


def harmless_fork(w):
    w.collect(HAMLET, "X"), w.collect(TOWN, "X"), w.settle(), w.heal()
    return conflicts(w.ledger, "X")


@case(X=10)
def both_branches_are_shown_and_a_tail_is_hidden(w):
    pairs = harmless_fork(w)
    w.add("cheat", VILLAGE, "X", w.ledger.losers["X"][-1], "send", "A", 10)
    send = w.forge(HAMLET, "X", "send", "B", 10)
    assert w.view(VILLAGE).arrears("X") and is_risky(w.view(HAMLET), send, pairs, [])


@case(X=10)
def a_cheat_earns_a_good_standing_and_then_cheats(w):
    pairs, good = harmless_fork(w), standing(w.ledger, 1, "X")
    send = w.forge(HAMLET, "X", "send", "A", 10)
    assert not is_risky(w.view(HAMLET), send, pairs, [good]) and is_risky(
        w.ledger, w.ledger.losers["X"][-1], [], [good]
    )
    if w.rng.random() < 0.5:
        w.forge(VILLAGE, "X", "send", "B", 10)
    else:
        w.forge(HAMLET, "X", "receive", source=good.head.source)
    w.heal()
    assert is_risky(w.ledger, send, pairs + conflicts(w.ledger, "X"), [good])


@case(A=10, B=10)
def a_standing_clears_her_though_the_dead_branch_is_longer(w):
    for cents in 1, 2, 3:
        w.buy("B", HAMLET, "A", cents)
    (
        w.tend(w.phone("A", HAMLET)),
        w.wipe("A"),
        w.carry(w.held[HAMLET] - set(w.view(HAMLET).branch(w.view(HAMLET).chain["A"][-1])), TOWN),
    )
    w.sign(w.phone("A"), "receive", source=w.view(HAMLET).chain["A"][-1].source), w.settle(), w.meet()
    view = w.ledger
    assert not is_risky(view, view.chain["A"][-1], conflicts(view, "A"), [standing(view, 1, "A")])


@case(X=10)
def a_second_receive_on_a_losing_branch_still_counts(w):
    w.collect(TOWN, "X"), w.meet()
    w.forge(HAMLET, "X", "receive", source=w.ledger.chain["X"][-1].source)
    w.forge(TOWN, "X", "send", "W", 1), w.settle(), w.meet()
    assert not standing(w.ledger, 1, "X").is_good


@case(X=9)
def only_the_stall_can_stop_a_loser_being_spent_beside_its_repayment(w):
    """Leaves of different ages can show both as good. Afterwards nobody is flagged, so a light stall must
    refuse that proof."""
    w.collect(TOWN, "X"), w.meet()
    loser = w.forge(HAMLET, "X", "send", "Y", 8)
    w.collect(HAMLET, "Y"), w.forge(TOWN, "X", "send", "X", 1)
    repayment = w.forge(TOWN, "X", "send", "Y", 8, note=Note(loser.id, 8))
    w.settle(), w.heal(), w.collect(TOWN, "Y"), w.shield(TOWN, "Y"), w.forge(TOWN, "Y", "send", "A", 16), w.meet()
    assert w.has("A") == [8] and repayment.seq > loser.seq and not any(map(w.ledger.is_flagged, "XY"))


# Closing


@case(A=1)
def a_thief_cannot_draw_on_her_later_grants(w):
    w.forge(TOWN, "A", "send", "W", 999), w.replace_key("A"), w.forge(HAMLET, "A", "send", "X", 999)
    w.grant("A", 50), w.finish()
    assert w.has("A1") == [51] and not w.ledger.is_flagged("A1")


@case(A=50, B=50)
def a_programme_ends_while_one_grant_was_spent_out_of_reach(w):
    before = w.has(AGENCY)[0]
    w.buy("A", HAMLET, "C", 40), w.drown("A"), w.drown("B"), w.close("A"), w.close("B"), w.finish()
    assert w.has("C", AGENCY) == [40, before + 60]


@case(A=50)
def a_redemption_that_loses_arrives_once_as_a_repayment(w):
    send = w.buy("A", HAMLET, AGENCY, 30)
    w.wipe("A"), w.buy("A", TOWN, "B", 1), w.settle(), w.finish()
    assert [(w.ledger.named(b), b.amount) for b in w.ledger.inbox[AGENCY]] == [(send.id, 30)]


if __name__ == "__main__":
    broken = 0
    for function, funds in CASES:
        try:
            for seed in range(20):
                function(Story(seed, funds))
        except AssertionError as wrong:
            broken += 1
            print("BROKEN:", function.__name__, wrong)
    print(f"{len(CASES) - broken} of {len(CASES)} held")
    sys.exit(bool(broken))
