#!/usr/bin/env python3
"""Checks, losses, debts and notes after restarts, lost disks and cuts."""

import time

from rigs.cases import case, main
from rigs.waiting import need, poll
from rigs.world import GRANT, has, running, settled, told


def watch(ask, seconds):
    """Each answer that differs from the one before, with its second."""
    began, seen = time.monotonic(), []
    while (now := time.monotonic() - began) < seconds:
        if (answer := ask()) is not None and (not seen or seen[-1][1] != answer):
            seen.append((round(now, 1), answer))
        time.sleep(0.05)
    return seen


def was_told(advice, seen):
    return any(answer.startswith(advice) for _, answer in seen)


def till(stall, key, cents):
    status, answer = stall.ask(f"requests/{key}?amount={cents}", method="PUT")
    return answer if status == 200 else {}


def ask_for(stall, payer, key, cents):
    """The stall opens a request, and the payer reads its code. Returns the request's name."""
    need(lambda: till(stall, key, cents), "open request")
    code = stall.call(f"request?key={key}&amount={cents}")["text"]
    return need(lambda: payer.call("request/read", {"text": code}), "reading")["request"]


def lose_a_sale_and_a_disk(binary, name, is_batched, disk="empty"):
    with running(binary, f"p-{name} p-G {name}-G p'-G h-p h-{name}") as mesh:
        cheat, copy, stall, honest, gateway = mesh[f"p p' {name} h G"]
        mesh.cut(f"p-G {name}-G")
        cheat.pay(honest, 1)
        mesh.pass_hours(26 if is_batched else 2)
        if is_batched:
            need(lambda: "day=" in stall.call("request?key=probe&amount=1")["text"], "offer of the day")
        cheat.pay(honest, 1)  # sends have the exact minute until there is one in a second minute
        sale = cheat.pay(stall, 9000, request=ask_for(stall, cheat, "sale", 9000))
        need(lambda: till(stall, "sale", 9000).get("advice") == "accept", "sale")
        time.sleep(8)
        copy.see_final(copy.pay(gateway, GRANT))
        copy.kill()
        stall.kill()
        mesh.heal()
        gateway.see_final(sale)
        stall.restart(disk)
        stall.ready()
        stall.see_final(sale)
        # Nothing shows that she has served it if she signed no receive, or no neighbour gives that back.
        is_unknown = disk is not None and (is_batched or name == "fs")
        field, other = ("may_have_lost", "lost") if is_unknown else ("lost", "may_have_lost")
        money = poll(stall.money, lambda money: money.get(field) == 9000, 30)
        lost = money[field]
        mesh.cut("G-L")
        later = stall.advice(honest.pay(stall, 9000))
        return (
            (lost, money[other], later["advice"]) == (9000, 0, "risky"),
            f"she is owed {stall.entry(sale)['owed']}, and her page has lost {lost}; another 90.00 gets {told(later)}",
        )


@case
def lost_disk_frees_the_limit_of_a_batched_sale_that_has_lost(binary, trigger):
    """A light stall that has been cut off for a day hands over goods for 90.00, dated by the day. The payer has spent
    that money in town. The stall's disk is lost, and she catches up. Her limit is 100.00. In the control she has been
    cut off for two hours, so she claims the sale at once."""
    return lose_a_sale_and_a_disk(binary, "s", is_batched=trigger)


@case
def restart_in_mid_check_accepts_spent_money(binary, trigger):
    """A light stall is two slow links from the gateway, and neither goes down. She is paid money that is finally spent,
    and is told to wait. With the trigger her phone then restarts on its own disk."""
    with running(binary, "c-G c'-s s-r r-G") as mesh:
        stall, cheat, copy, gateway = mesh["s c c' G"]
        mesh.cut("c'-s")
        cheat.see_final(cheat.pay(gateway, GRANT))
        mesh.cut("c-G")
        for delay_s in 0.3, 0.6, 1, 1.5, 2, 2.5:
            mesh.links["r", "G"].delay_s = mesh.links["r", "s"].delay_s = delay_s
            time.sleep(4)
        payment = copy.order(stall, 500, until=(201, 202), request=ask_for(stall, copy, "sale", 500))[1]["id"]
        mesh.heal("c'-s")
        before = need(lambda: stall.entry(payment), "payment")
        assert before["advice"] == "wait", told(before)
        if trigger:
            stall.restart()
        seen = watch(lambda: told(stall.entry(payment)), 45)
        return not was_told("accept", seen), f"she is told {told(before)}, and then, by the second: {seen}"


@case
def kiosk_warns_of_an_honest_travellers_earlier_payment(binary, trigger):
    """An honest traveller pays a stall that is out of her kiosk's range, and goes to town, where that payment becomes
    final. With the trigger he comes back, and pays a villager who shows his new leaf to the cut-off kiosk. The stall
    then meets it."""
    with running(binary, "F-G s-F b-F t-G t-b t-s") as mesh:
        gateway, stall, villager, traveller = mesh["G s b t"]
        mesh.cut("F-G b-F t-b s-F t-G")
        mesh.pass_hours(1)
        sale = traveller.pay(stall, 500)
        first = stall.advice(sale)
        mesh.cut("t-s")
        mesh.heal("t-G")
        traveller.see_final(traveller.pay(gateway, 20))
        settled(traveller)
        mesh.cut("t-G")
        mesh.pass_hours(0.1)
        if trigger:
            mesh.heal("t-b")
            villager.advice(traveller.pay(villager, 10))
            mesh.cut("t-b")
        mesh.pass_hours(1)
        mesh.heal("b-F")
        time.sleep(15)
        mesh.heal("s-F")
        seen = watch(lambda: told(stall.entry(sale)), 30)
        return (
            not was_told("risky", seen),
            f"she was told {told(first)}; in town it is finally "
            f"{gateway.see_final(sale)['verdict']}; she is now told {seen}",
        )


@case
def notes_behind_32_undelivered_ones_never_arrive(binary, trigger):
    """A payer makes 40 payments with notes to a payee who is out of range, or 32 in the control. They then meet for an
    hour."""
    with running(binary, "p-G s-G p-s") as mesh:
        payer, payee = mesh["p s"]
        mesh.cut("s-G p-s")
        time.sleep(12)
        payments = [payer.pay(payee, cents, words=f"sack {cents}") for cents in range(1, 41 if trigger else 33)]
        mesh.heal()
        payee.see_final(payments[-1])

        def without_note():
            return sum(not payee.entry(payment).get("note") for payment in payments)

        poll(without_note, lambda count: count == 0, 30)
        mesh.pass_hours(1)
        missing = poll(without_note, lambda count: count == 0, 20)
        return missing == 0, f"{missing} of {len(payments)} final payments have no note at the payee"


@case
def lost_disk_frees_a_full_stalls_limit_with_no_batch(binary, trigger):
    """A full stall among light wallets claims that sale at once, and forgets the loss all the same. In the control she
    restarts on her own disk."""
    return lose_a_sale_and_a_disk(binary, "fs", is_batched=False, disk="empty" if trigger else None)


def back_up(node):
    node.back_up()
    node.ready()


def fork_in_town(mesh, payer, cents):
    """Puts the payer's old disk back beside the gateway, where he pays. He then leaves."""
    payer.restart("old")
    mesh.heal(f"{payer.name}-G")
    payer.see_final(payer.pay(mesh.nodes["G"], cents))
    mesh.cut(f"{payer.name}-G")


@case
def light_payer_calls_a_loser_repaid_though_its_retry_bounced(binary, trigger):
    """A payment of 5.00 loses to an accidental fork. Its retry is paid with a cheat's money, and moves nothing. All is
    final, with a gateway in reach. With the trigger the payer is a light wallet."""
    name = "a" if trigger else "fa"
    with running(binary, f"{name}-fs fs-G {name}-G fx-{name} fx-G", grants={name: 500}) as mesh:
        payer, stall, cheat, gateway = mesh[f"{name} fs fx G"]
        back_up(payer)
        back_up(cheat)
        mesh.cut(f"fs-G {name}-G fx-{name}")
        mesh.pass_hours(0.1)
        loser = payer.pay(stall, 500, key="rice")
        has(stall, GRANT + 500)
        mesh.cut(f"{name}-fs")
        fork_in_town(mesh, payer, 500)
        time.sleep(5)
        mesh.cut("fx-G")
        mesh.pass_hours(0.1)
        mesh.heal(f"fx-{name}")
        cheat.pay(payer, 500)
        has(payer, 500)
        retry = payer.pay(stall, 500, key="rice")
        mesh.cut(f"fx-{name}")
        fork_in_town(mesh, cheat, GRANT)
        mesh.heal()
        for payment in loser, retry:
            payer.see_final(payment)
            gateway.see_final(payment)

        def debt(node):
            return {field: node.payment(loser).get(field) for field in ("owed", "due", "repaid")}

        hers = poll(lambda: debt(payer), lambda it: it == debt(gateway), 30)
        return hers == debt(gateway), f"the payer says {hers}, and the gateway {debt(gateway)}"


@case
def full_node_tells_a_balance_that_the_account_never_had(binary, trigger):
    """An account has 5.00, gets 3.01 from a traveller, and pays a cut-off kiosk 1.00. With the trigger the traveller's
    money was settled after the cut, so the kiosk holds the claim and cannot take its send."""
    with running(binary, "p-F x-p x-G F-G", grants={"p": 500, "x": 1}) as mesh:
        owner, traveller, kiosk, gateway = mesh["p x F G"]
        mesh.cut("F-G x-p p-F" if trigger else "x-p p-F")
        gateway.pay(traveller, 300)
        has(traveller, 301)
        settled(traveller)
        time.sleep(3)
        mesh.cut("x-G F-G")
        mesh.pass_hours(0.1)
        mesh.heal("x-p")
        traveller.pay(owner, 301)
        has(owner, 801)
        mesh.cut("x-p")
        mesh.heal("p-F")
        payment = owner.pay(kiosk, 100)
        need(lambda: kiosk.payment(payment), "payment")
        seen = watch(lambda: kiosk.ask(f"accounts/{owner.address}")[1].get("balance"), 20)
        return {cents for _, cents in seen} <= {500, 801, 701}, f"it has had 500, 801 and 701; the kiosk says {seen}"


@case
def one_missing_cent_keeps_a_repayment_from_being_passed_on(binary, trigger):
    """A trader claims a cent from a neighbour who stays cut off. With the trigger his block log is damaged, so the
    ledger gets the claim without the send. Later a customer's accidental fork leaves his 25.00 to a stall short. The
    customer repays. The ledger has a `--deadline`, so his send is forced."""
    with running(binary, "fs-G ft-fs fx-ft fx-G fn-ft fn-G", grants={"ft": 1}) as mesh:
        stall, trader, customer, neighbour, gateway = mesh["fs ft fx fn G"]
        mesh.nodes["L"].flags += ["--deadline", "15"]
        mesh.nodes["L"].restart()
        mesh.cut("fn-G ft-fs fx-ft")
        neighbour.pay(trader, 1)
        has(trader, 2)
        mesh.cut("fn-ft")
        trader.kill()
        if trigger:
            with open(trader.data / "blocks.log", "r+b") as log:
                log.seek(1000)
                log.write(b"damage")
        trader.start()
        mesh.heal("ft-fs fx-ft")
        trader.ready()
        time.sleep(5)
        back_up(customer)
        mesh.cut("fs-G fx-G")
        income = customer.pay(trader, 3000)
        need(lambda: trader.entry(income).get("claimed"), "claim")
        purchase = trader.pay(stall, 2500)
        need(lambda: stall.entry(purchase), "purchase")
        mesh.cut("fx-ft")
        fork_in_town(mesh, customer, 7)
        mesh.heal("fs-G fx-G fx-ft")
        need(lambda: gateway.call(f"accounts/{customer.address}")["final_balance"] == GRANT - 3007, "repayment")
        for hours in 0, 48:
            mesh.pass_hours(hours)
            got = poll(stall.money, lambda money: money.get("final") == GRANT + 2500, 20)["final"] - GRANT
        view, his = gateway.payment(purchase), gateway.call(f"accounts/{trader.address}")["final_balance"]
        tap, order = trader.ask(f"debts/{purchase}/pay", {}), trader.order(gateway, 1000, seconds=5)
        return (
            got == 2500,
            f"two days later the stall has {got} of 2500 (owed {view['owed']}, due "
            f"{view['due']}); the trader has {his} final; "
            f"his tap gets {tap[0]}, and an order for 10.00 gets {order[0]} {order[1].get('detail')}",
        )


if __name__ == "__main__":
    main()
