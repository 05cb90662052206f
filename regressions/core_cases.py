#!/usr/bin/env python3
"""Debts, losses, standings and merges on full nodes."""

import contextlib
import random
import shutil
import tempfile
import time
from pathlib import Path
from types import SimpleNamespace

import rig
from rigs.cases import case, main
from rigs.waiting import need, poll
from rigs.world import GRANT, Phone, build_clock, has, running, settled, told

LIMIT = 10_000


def owing(view):
    return {field: view.get(field) for field in ("owed", "repaid")}


def see_rejected_for_good(node, payment):
    verdict = node.see_final(payment)["verdict"]
    assert verdict in ("lost", "unfunded"), f"the payment should have been rejected, and is {verdict}"


def back_up(node):
    node.back_up()
    node.ready()


def fork_in_town(mesh, payer, cents):
    """Puts the payer's old disk back beside the gateway, where he pays. He then leaves."""
    gateway = mesh.nodes["G"]
    payer.restart("old")
    mesh.heal(f"{payer.name}-G")
    payer.see_final(payer.pay(gateway, cents))
    mesh.cut(f"{payer.name}-G")


def pay_anew(payer, payee, cents, **more):
    """Pays, and answers any 409 by saying that this is another purchase."""
    status, answer = payer.order(payee, cents, **more)
    return payer.pay(payee, cents, distinct_from=answer["earlier"], **more) if status == 409 else answer["id"]


@case
def loss_stays_repaid_though_its_repayment_is_rejected(binary, trigger):
    """A payer buys for 90.00 at a cut-off stall, and forks in town on an old disk. With the trigger he then passes the
    stall, which learns of the loss and sees his wallet's provisional repayment. On an old disk again, he spends all in
    town, so the repayment loses too. The stall catches up, is cut off again, and an honest customer pays 90.00. Her
    limit is 100.00."""
    with running(binary, "fs-G fx-fs fx-G fh-fs") as mesh:
        stall, payer, honest = mesh["fs fx fh"]
        back_up(payer)
        mesh.cut("fs-G fx-G")
        sale = payer.pay(stall, 9000)
        has(stall, GRANT + 9000)
        mesh.cut("fx-fs")
        fork_in_town(mesh, payer, 7)
        payer.back_up()
        if trigger:
            mesh.heal("fx-fs")
            see_rejected_for_good(stall, sale)
            need(lambda: any(it["repays"] for it in stall.call("history")["payments"]), "repayment")
            mesh.cut("fx-fs")
        fork_in_town(mesh, payer, GRANT - 7)
        mesh.heal("fs-G")
        need(lambda: stall.payment(sale).get("owed") == 9000 and not stall.status()["provisional"], "debt")
        mesh.cut("fs-G")
        time.sleep(10)
        entry, lost = stall.entry(sale), stall.money()["lost"]
        later = stall.advice(honest.pay(stall, 9000))
        return (
            (entry["owed"], lost, later["advice"]) == (9000, 9000, "risky"),
            f"/v1/payments says {owing(stall.payment(sale))}, her history "
            f"{owing(entry)}, and her page that she has lost {lost}; "
            f"another 90.00 gets {told(later)}",
        )


@case
def short_payment_that_is_ordered_again_is_paid_twice(binary, trigger):
    """A customer pays a trader 30.00, who pays a stall 25.00 of it. The customer's old disk forks by accident, so the
    trader's payment is rejected for good. The trader has other income, and his client orders the 25.00 again under a
    new key: with the trigger before the customer's wallet has repaid, and otherwise after."""
    with running(binary, "fs-G ft-fs fx-ft fx-G", grants={"ft": 1}) as mesh:
        stall, trader, customer, gateway = mesh["fs ft fx G"]
        back_up(customer)
        mesh.cut("fs-G fx-G")
        customer.pay(trader, 3000)
        has(trader, 3001)
        purchase = trader.pay(stall, 2500)
        has(stall, GRANT + 2500)
        mesh.cut("fx-ft")
        fork_in_town(mesh, customer, 7)
        mesh.heal("fs-G")
        see_rejected_for_good(trader, purchase)
        gateway.pay(trader, 5000)
        has(trader, 5000)
        if trigger:
            status, _ = trader.order(stall, 2500)
        mesh.heal()
        need(lambda: gateway.call(f"accounts/{customer.address}")["final_balance"] == GRANT - 3007, "repayment")
        need(lambda: stall.payment(purchase)["owed"] == 0, "end of the debt")
        if not trigger:
            status, _ = trader.order(stall, 2500)
        time.sleep(8)
        settled(trader, stall)
        got = stall.money()["final"] - GRANT
        return got == 2500, f"the second order gets {status}; the stall ends with {got} for one purchase of 2500"


@case
def debt_is_booked_on_a_loser_that_was_retried_long_ago(binary, trigger):
    """A payer's purchase of 30.00 loses to its own retry, and she answers that it was only one. A day later, a second
    purchase at that price loses to another accidental fork, with no retry. Her wallet repays, and she answers any
    further question truthfully: yes, that was a purchase of its own. In the control the second purchase costs 30.01."""
    with running(binary, "fs-G fx-fs fx-G") as mesh:
        stall, payer = mesh["fs fx"]
        price = 3000 if trigger else 3001
        back_up(payer)
        mesh.cut("fs-G fx-G")
        first = payer.pay(stall, 3000, "rice")
        mesh.cut("fx-fs")
        mesh.pass_hours(1)
        payer.restart("old")
        mesh.heal("fx-G")
        payer.see_final(payer.pay(stall, 3000, "rice"))
        mesh.heal()
        need(lambda: payer.ask(f"debts/{first}/decline", {})[0] == 200, "question")
        settled(payer, stall)

        mesh.pass_hours(24)
        back_up(payer)
        mesh.cut("fs-G fx-G")
        second = pay_anew(payer, stall, price)
        has(stall, GRANT + 3000 + price)
        mesh.cut("fx-fs")
        fork_in_town(mesh, payer, 7)
        mesh.heal()
        see_rejected_for_good(payer, second)
        repaid = need(lambda: [it["repays"] for it in payer.call("history")["payments"] if it["repays"]], "repayment")
        settled(payer)
        questions = [debt["id"] for debt in payer.call("debts")]
        for question in questions:
            assert question == second
            mesh.run("repay", question, "--data", payer.data)
        time.sleep(8)
        settled(payer, stall)
        got = stall.money()["final"] - GRANT
        return (
            (repaid, got) == ([second], 3000 + price),
            f"the repayment names the {'second' if repaid == [second] else 'first'} purchase; she is then asked "
            f"{len(questions)} questions; the stall ends with {got} for purchases of {3000 + price}",
        )


@case
def repaid_losses_are_owed_again_after_a_later_purchase_bounces(binary, trigger):
    """A trader's three purchases of 2.00 lose to an accidental fork. He repays them, and all is final. A week later he
    is a cheat's victim, so one new purchase of 2.00 at that stall bounces. In the control it costs 2.01."""
    with running(binary, "fs-G ft-fs ft-G fx-ft fx-G", grants={"ft": 607}) as mesh:
        stall, trader, cheat, gateway = mesh["fs ft fx G"]
        price = 200 if trigger else 201
        mesh.cut("fx-ft")
        cheat.back_up()
        back_up(trader)
        mesh.cut("fs-G ft-G")
        old = [trader.pay(stall, 200) for _ in range(3)]
        has(stall, GRANT + 600)
        mesh.cut("ft-fs")
        fork_in_town(mesh, trader, 7)
        mesh.heal()
        need(lambda: stall.money().get("final") == GRANT + 600, "final repayments")
        settled(stall, trader, cheat)

        mesh.pass_hours(24 * 7)
        mesh.cut("fs-G ft-G fx-G")
        cheat.pay(trader, price)
        has(trader, price)
        new = pay_anew(trader, stall, price)
        has(stall, GRANT + 600 + price)
        mesh.cut("fx-ft")
        fork_in_town(mesh, cheat, GRANT)
        mesh.heal("fs-G ft-G")
        see_rejected_for_good(stall, new)
        stall.restart()
        stall.ready()
        views, lost = [gateway.payment(payment) for payment in (*old, new)], need(stall.money, "balance")["lost"]
        return (
            sum(view["owed"] for view in views) == lost == price,
            f"the stall lacks {price}; the three old payments and the new one have {[owing(view) for view in views]}; "
            f"her page has lost {lost}; the trader is {gateway.call(f'standings/{trader.address}')['standing']}",
        )


def open_sale(stall, key, cents):
    """Opens a request at the till, and returns its name."""
    need(lambda: stall.ask(f"requests/{key}?amount={cents}", method="PUT")[0] == 200, "open request")
    return stall.call(f"request?key={key}&amount={cents}")["text"].split("request=")[1].split("&")[0]


def tills_advice(stall, key, cents):
    def ask():
        return stall.ask(f"requests/{key}?amount={cents}", method="PUT")[1].get("advice")

    return poll(ask, lambda advice: advice not in (None, "wait"), 90)


@case
def two_sales_for_one_payment_pass_the_limit_and_flag_nobody(binary, trigger):
    """Three times over, a cheat buys for 90.00 at a cut-off stall, puts his old disk back, pays that stall 90.00 in
    town, and shows that final payment for a second request. The stall's limit is 100.00, and she hands over only when
    her till says so. In the control each second sale is for 89.99."""
    with running(binary, "fs-G fx-fs fx-G") as mesh:
        stall, cheat, ledger = mesh["fs fx L"]
        handed_over = 0
        for turn in range(3):
            first, second = 9000 + 10 * turn, 9000 + 10 * turn - (0 if trigger else 1)
            back_up(cheat)
            mesh.cut("fs-G fx-G")
            mesh.pass_hours(1)
            cheat.pay(stall, first, request=open_sale(stall, f"first-{turn}", first))
            handed_over += first * (tills_advice(stall, f"first-{turn}", first) == "accept")
            mesh.cut("fx-fs")
            cheat.restart("old")
            mesh.heal("fx-G")
            mesh.pass_hours(1)
            cheat.see_final(cheat.pay(stall, second, request=open_sale(stall, f"second-{turn}", second)))
            mesh.heal()
            handed_over += second * (tills_advice(stall, f"second-{turn}", second) == "accept")
            time.sleep(6)
            settled(stall, cheat)
        money = stall.money()
        unpaid, standing = handed_over - (money["final"] - GRANT), ledger.call(f"standings/{cheat.address}")["standing"]
        return (
            unpaid <= 0 or (unpaid <= LIMIT and standing != "good"),
            f"her till accepted {handed_over}, of which {unpaid} is unpaid; her page "
            f"has lost {money['lost']}; he is {standing}",
        )


@contextlib.contextmanager
def two_cut_off_valleys(binary):
    """`far` holds a valley in which the cheat has spent all his money. Its backlog takes `bridge` 160 s, at twice the
    rate that counts as a download. `neighbour` and `cheat` are in the bridge's valley. Yields them and that link as the
    backlog begins to arrive."""
    rig.HOST, rng, now = rig.own_host(), random.Random(1), int(time.time())
    with tempfile.TemporaryDirectory(prefix="kestrel-valleys.") as name:
        folder, keys = Path(name), {"far": 1, "bridge": 2, "neighbour": 3, "cheat": 4}
        rows = [f"{now},all,0,{account},{5000 if account < 10 else 10**15},1" for account in range(1, 300)]
        rows.append(f"{now},a,4,1,5000,1")
        for _ in range(80_000):
            rows.append(
                f"{now + rng.randrange(80_000)},a,{rng.randrange(10, 300)},{rng.randrange(10, 300)},"
                f"{rng.randrange(1, 10**12)},0"
            )
        (folder / "trace.csv").write_text("\n".join(["time,side,payer,payee,amount,received", *rows, ""]))
        forged = folder / "mesh"
        addresses = rig.forge(binary, folder / "trace.csv", forged, keys.values(), ["--settled-all"])
        mesh = SimpleNamespace(binary=binary, folder=forged, addresses=addresses, clock_library=build_clock(folder))
        nodes = SimpleNamespace(**{name: Phone(mesh, name, forged / name, key) for name, key in keys.items()})
        ridge = rig.Link(nodes.far, rate=4000)
        nodes.bridge.flags += ["--peer", ridge.address]
        nodes.neighbour.flags += ["--peer", f"{rig.HOST}:{nodes.bridge.port}"]
        nodes.cheat.flags += ["--peer", f"{rig.HOST}:{nodes.neighbour.port}"]
        try:
            for node in vars(nodes).values():
                shutil.copytree(forged / ("a" if node is nodes.far else "all"), node.data)
                node.start()
            for node in (nodes.bridge, nodes.neighbour, nodes.cheat):
                node.ready()
            ridge.up = True
            time.sleep(25)
            yield nodes, ridge
        finally:
            for node in vars(nodes).values():
                node.kill()


def advice_during_merge(stall, payment):
    """Each change of the advice, with the second of the merge, until it is to accept or the backlog has come."""
    began, changes = time.monotonic() - 25, {}
    while (stall.status() or {}).get("blocks", 0) < 80_000:
        assert time.monotonic() < began + 400, "the merge does not end"
        entry = stall.entry(payment)
        changes.setdefault(told(entry), round(time.monotonic() - began))
        if entry.get("advice") == "accept":
            return False, f"she is told {changes}, while the backlog is at {stall.status().get('merge')}"
        time.sleep(0.5)
    return True, f"she is told {changes}, until the backlog has come after {time.monotonic() - began:.0f} s"


@case
def stall_beside_the_bridge_accepts_money_that_the_backlog_has_spent(binary, trigger):
    """Two cut-off valleys merge, with no fault. A cheat who has spent all in the far one pays a stall in the near one.
    With the trigger that stall is one link from the node at which the valleys meet, and otherwise it is that node."""
    with two_cut_off_valleys(binary) as (nodes, _):
        stall = nodes.neighbour if trigger else nodes.bridge
        return advice_during_merge(stall, nodes.cheat.pay(stall, 5000))


@case
def broken_link_in_a_merge_turns_a_disputed_payment_into_an_accepted_one(binary, trigger):
    """The same cheat pays the node at which the valleys meet, which calls that payment disputed. With the trigger the
    link between the valleys then breaks. She watches the advice for 90 s."""
    with two_cut_off_valleys(binary) as (nodes, ridge):
        payment = nodes.cheat.pay(nodes.bridge, 5000)
        need(lambda: nodes.bridge.entry(payment).get("origin") == "disputed", "dispute", 30)
        ridge.up, began = not trigger, time.monotonic()
        entry = poll(lambda: nodes.bridge.entry(payment), lambda it: it.get("advice") == "accept", 90)
        return entry["advice"] != "accept", f"after {time.monotonic() - began:.0f} s she is told {told(entry)}"


def repay_a_lost_purchase(mesh, payer, stall, cents):
    """The payer's purchase loses to an accidental fork that costs him 7 cents. He repays it, and is cleared."""
    back_up(payer)
    mesh.cut(f"{stall.name}-G {payer.name}-G")
    purchase = payer.pay(stall, cents)
    has(stall, GRANT + cents)
    mesh.cut(f"{payer.name}-{stall.name}")
    fork_in_town(mesh, payer, 7)
    mesh.heal()
    need(lambda: stall.money().get("final") == GRANT + cents, "final repayment")
    need(lambda: stall.call(f"standings/{payer.address}")["standing"] == "good", "clearing")
    settled(stall, payer)
    return purchase


@case
def honest_waiting_send_is_forced_if_it_has_the_price_of_a_repaid_loser(binary, trigger):
    """A payer's purchase of 20.00 loses to an accidental fork. He repays it, and is cleared. A week later a neighbour
    in his cut-off hamlet pays him, and he buys for 20.00 again. His block log is damaged on the way to town, so the
    ledger gets his blocks more than a cheat's hour (here 15 s) before the neighbour's send. Nobody cheats. In the
    control the second purchase costs 20.01."""
    with running(binary, "fs-G fp-fs fp-G fn-fs", grants={"fp": 2007}) as mesh:
        stall, payer, neighbour, gateway = mesh["fs fp fn G"]
        price = 2000 if trigger else 2001
        mesh.nodes["L"].flags += ["--cheat-deadline", "15"]
        mesh.nodes["L"].restart()
        repay_a_lost_purchase(mesh, payer, stall, 2000)

        mesh.pass_hours(24 * 7)
        mesh.cut("fs-G fp-G")
        neighbour.pay(payer, price)
        has(payer, price)
        purchase = pay_anew(payer, stall, price)
        advice = told(stall.advice(purchase))
        mesh.cut("fp-fs")
        payer.kill()
        with open(payer.data / "blocks.log", "r+b") as log:
            log.seek(1000)
            log.write(b"damage")
        payer.start()
        mesh.heal("fp-G")
        need(lambda: gateway.payment(purchase).get("verdict") == "waiting", "waiting send")
        time.sleep(10)
        standing = gateway.call(f"standings/{payer.address}")["standing"]
        poll(lambda: gateway.payment(purchase).get("final"), bool, 30)
        mesh.heal()
        end = stall.see_final(purchase)
        time.sleep(8)
        settled(stall, payer, neighbour)
        got, kept = stall.money()["final"] - GRANT - 2000, payer.money()["final"]
        return (
            (standing, end["verdict"], got) == ("good", "applied", price),
            f"the stall was told {advice}; while the send waits he is {standing}; it ends {end['verdict']}; "
            f"of the neighbour's {price}, the stall has {got} and he has {kept}",
        )


@case
def lost_payment_to_oneself_is_repaid_round_and_round(binary, trigger):
    """An owner's payment of 500.00 to her own address loses to an accidental fork, which leaves her 0.05. In the
    control she makes no such payment, and the loser is a cent to the stall."""
    with running(binary, "fs-G fp-fs fp-G") as mesh:
        stall, owner, ledger = mesh["fs fp L"]
        back_up(owner)
        mesh.cut("fs-G fp-G")
        loser = owner.pay(owner, 50_000) if trigger else owner.pay(stall, 1)
        mesh.cut("fp-fs")
        fork_in_town(mesh, owner, GRANT - 5)
        mesh.heal()
        see_rejected_for_good(owner, loser)
        time.sleep(10)
        before = ledger.status()["blocks"]
        time.sleep(30)
        signed, (status, answer) = ledger.status()["blocks"] - before, owner.order(stall, 2, seconds=20)
        standing = ledger.call(f"standings/{owner.address}")["standing"]
        return (
            (signed, status, standing) == (0, 201, "good"),
            f"her wallet signs {signed} blocks in 30 idle seconds; 0.02 gets {status} "
            f"{answer.get('detail', '')}; she is {standing}",
        )


@case
def cleared_victim_who_never_forked_is_shown_in_conflict(binary, trigger):
    """A trader's payment is short because a customer has forked. His phone is off for two hours after he is repaid, so
    the ledger flags him, and clears him once he has passed the money on. A light wallet takes that good standing to a
    full phone that has been cut off throughout. In the control his phone is on, so the ledger signs nothing."""
    with running(binary, "fs-G ft-fs fx-ft fx-G fv-G w-G w-fv", grants={"ft": 1}) as mesh:
        stall, trader, customer, villager, walker, gateway = mesh["fs ft fx fv w G"]

        def standing(node):
            return node.call(f"standings/{trader.address}") or {}

        back_up(customer)
        mesh.cut("fs-G fx-G fv-G w-fv")
        customer.pay(trader, 3000)
        has(trader, 3001)
        purchase = trader.pay(stall, 2500)
        has(stall, GRANT + 2500)
        mesh.cut("fx-ft")
        if trigger:
            trader.stop()
        fork_in_town(mesh, customer, 7)
        mesh.heal("fs-G fx-G")
        if trigger:
            need(lambda: gateway.payment(purchase).get("due"), "due debt")
            mesh.pass_hours(1)
            time.sleep(5)
            mesh.pass_hours(1.1)
            need(lambda: standing(gateway).get("signed_at"), "flag", 60)
            trader.start()
        need(lambda: stall.money().get("final") == GRANT + 2500, "final top-up")
        need(lambda: standing(walker).get("standing") == "good" and standing(walker) == standing(gateway), "clearing")
        mesh.cut("w-G")
        mesh.heal("w-fv")
        poll(lambda: standing(villager).get("signed_at"), bool, 40)
        time.sleep(10)
        seen = {node.name: (standing(node)["standing"], standing(node)["forked"]) for node in mesh["L w fv"]}
        return set(seen.values()) == {("good", False)}, f"his standing, and whether he has forked: {seen}"


@case
def full_node_calls_a_flagged_account_good_if_it_lacks_its_blocks(binary, trigger):
    """A newcomer is enrolled in town, and the agency closes that account. A light wallet takes the ledger's standing to
    a cut-off full phone. With the trigger that phone was cut off before the enrolment, and otherwise just after it."""
    with running(binary, "fv-A w-A w-fv") as mesh:
        villager, walker, agency = mesh["fv w A"]
        mesh.cut("w-fv fv-A" if trigger else "w-fv")
        key = ["--key", "keys/new.key"]
        mesh.run("key", "new", *key)
        (mesh.folder / "new.txt").write_text(mesh.run("key", "public", *key).stdout)
        mesh.run("enrol", "new.txt", "--data", agency.data)
        address = mesh.run("key", "address", *key).stdout.strip()
        need(lambda: (mesh.nodes["L"] if trigger else villager).call(f"accounts/{address}"), "new account")
        mesh.cut("fv-A")
        closing = mesh.run("close", address, "--heir", walker.address, "--data", agency.data)
        assert not closing.returncode, closing.stderr
        need(lambda: walker.call(f"standings/{address}")["standing"] == "closed", "standing")
        mesh.cut("w-A")
        mesh.heal("w-fv")
        seen = need(
            lambda: (it := villager.call(f"standings/{address}"))["signed_at"] and it, "standing in the village"
        )
        return seen[
            "standing"
        ] == "closed", f"the full phone says {seen['standing']}, as signed at checkpoint {seen['signed_at']}"


if __name__ == "__main__":
    main()
