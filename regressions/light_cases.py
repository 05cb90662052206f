#!/usr/bin/env python3
"""What a light wallet tells its owner beside a cut-off kiosk, and about debts."""

import time

from rigs.cases import case, main
from rigs.waiting import need, poll
from rigs.world import GRANT, has, running, settled, told


def spend_in_town(mesh, cheat, gateway):
    """49.00 of his 50.00 become final at the gateway, and he leaves."""
    cheat.pay(gateway, 2000)
    cheat.see_final(cheat.pay(gateway, 2900))
    settled(cheat)
    mesh.cut(f"{cheat.name}-G")
    mesh.pass_hours(0.1)


def replay_to(mesh, stall):
    """His old disk signs before its link is up, since it would refuse once it had heard of his newer leaf."""
    (old_copy,) = mesh["t'"]
    status, answer = old_copy.order(stall, 5000, "replay", until=(202,))
    assert status == 202, f"the old disk did not sign: {status} {answer}"
    mesh.heal("t'-s")
    return old_copy.pay(stall, 5000, "replay")


def is_accepted(entry):
    return entry.get("advice") == "accept"


@case
def stale_kiosk_passes_a_replay_that_the_stall_would_catch_alone(binary, trigger):
    """A cheat spends his money in town. A stallholder who is there too witnesses his last payment, so she holds his
    newer leaf. Back in her cut-off village, he pays her 50.00 from a copy of his old disk. With the trigger, the
    village's kiosk, whose state is older than that leaf, is in her reach."""
    with running(binary, "F-G s-F s-G t-G t-s t'-G t'-s", grants={"t": 5000}) as mesh:
        gateway, stall, cheat = mesh["G s t"]
        mesh.cut("F-G s-F t-s t'-G t'-s")
        mesh.pass_hours(0.1)
        spend_in_town(mesh, cheat, gateway)
        mesh.heal("t-s")
        cheat.see_final(cheat.pay(gateway, 10))
        need(lambda: not stall.status()["light"]["witnessed"], "release of the witnessed payment")
        mesh.cut("t-s s-G")
        mesh.pass_hours(2)
        if trigger:
            mesh.heal("s-F")
            need(lambda: stall.call("wallet")["light"]["certified_node_in_reach"], "kiosk in reach")
        time.sleep(10)
        replay = replay_to(mesh, stall)
        entry = stall.advice(replay)
        mesh.heal("F-G s-F")
        end = stall.see_final(replay)
        return not is_accepted(
            entry
        ), f"the replay gets {told(entry)}, and ends {end['verdict']} with {end['moved']} moved"


def replay_that_the_kiosk_warns_of(mesh):
    """Returns the cheat's payment from his old disk, and the stall's entry for it."""
    gateway, stall, villager, cheat = mesh["G s b t"]
    spend_in_town(mesh, cheat, gateway)
    mesh.heal("t-b")
    villager.advice(cheat.pay(villager, 10))
    mesh.cut("t-b")
    mesh.pass_hours(1)
    mesh.heal("b-F")
    time.sleep(15)
    replay = replay_to(mesh, stall)
    before = stall.advice(replay)
    assert before.get("check") == "failed", f"the kiosk gave no warning: {told(before)}"
    return replay, before


@case
def kiosk_restart_turns_a_failed_check_into_hand_it_over(binary, trigger):
    """A cheat spends his money in town, and pays a villager 0.10. She shows his newer leaf to the cut-off kiosk. He
    pays the stall 50.00 from a copy of his old disk, and the kiosk warns of it. The kiosk is then restarted on the same
    disk."""
    with running(binary, "F-G s-F b-F t-G t-b t'-G t'-s", grants={"t": 5000}) as mesh:
        kiosk, stall = mesh["F s"]
        mesh.cut("F-G b-F t-b t'-G t'-s")
        mesh.pass_hours(1)
        replay, before = replay_that_the_kiosk_warns_of(mesh)
        if trigger:
            kiosk.restart()
        after = poll(lambda: stall.entry(replay), is_accepted, 40)
        mesh.heal("F-G")
        end = stall.see_final(replay)
        return (
            not is_accepted(after),
            f"the replay gets {told(before)}, then {told(after)}, and ends {end['verdict']} with {end['moved']} moved",
        )


@case
def light_payee_is_owed_a_payment_that_a_retry_has_paid(binary, trigger):
    """A payment is saved in a cut-off hamlet, and with the trigger its payee is out of range. The payer's phone is
    restored in town, and her client retries the order. The retry wins, and all is settled, with a gateway in
    everybody's reach."""
    with running(binary, "a-w w-G a-G s-G s-a") as mesh:
        payer, payee, gateway = mesh["a s G"]
        mesh.cut("w-G a-G s-G s-a" if trigger else "w-G a-G s-G")
        mesh.pass_hours(1)
        loser = payer.pay(payee, 500, key="rice")
        if not trigger:
            has(payee, GRANT + 500)
        mesh.cut("a-w s-a")
        mesh.pass_hours(1)
        payer.restart("empty")
        mesh.heal("a-G")
        payer.see_final(payer.pay(payee, 500, key="rice"))
        mesh.heal()
        gateway.see_final(loser)
        payee.see_final(loser)
        settled(payer, payee)

        def debt(node):
            return {field: node.payment(loser).get(field) for field in ("owed", "due", "repaid")}

        hers = poll(lambda: debt(payee), lambda it: it == debt(gateway), 30)
        return hers == debt(gateway), f"the payee says {hers}, the gateway {debt(gateway)} and the payer {debt(payer)}"


@case
def retried_payments_beyond_32_stay_losses_and_use_up_the_limit(binary, trigger):
    """A stall claims 40 payments in a cut-off hamlet, or 30 in the control. The payer's phone is restored in town, and
    her client retries every order. The retries win, so the stall has all her money. A gateway is in her reach."""
    with running(binary, "a-G s-G s-a") as mesh:
        payer, stall, gateway = mesh["a s G"]
        prices = range(1300, 1340 if trigger else 1330)
        mesh.cut("a-G s-G")
        mesh.pass_hours(1)
        losers = [payer.pay(stall, cents, key=f"order-{cents}") for cents in prices]
        has(stall, GRANT + sum(prices))
        mesh.cut("s-a")
        mesh.pass_hours(1)
        payer.restart("empty")
        mesh.heal("a-G")
        for cents in prices:
            payer.pay(stall, cents, key=f"order-{cents}")
        settled(payer)
        mesh.heal()
        stall.see_final(losers[-1])
        has(stall, GRANT + sum(prices))
        settled(stall)
        money = poll(stall.money, lambda it: it.get("lost") == 0, 30)
        owed = sum(gateway.payment(loser)["owed"] for loser in losers)
        mesh.cut("G-L")
        entry = stall.advice(payer.pay(stall, 1))
        return (
            money["lost"] == owed and is_accepted(entry),
            f"the gateway says that {owed} are owed to her; she shows {money['lost']} lost; a cent gets {told(entry)}",
        )


@case
def history_lacks_a_final_income_long_after_the_road_opens(binary, trigger):
    """A stallholder's other phone claims a payment in town, and brings her settled chain home. Her first phone asks the
    cut-off kiosk for that payment's send, with the trigger for half a day. The road then opens, and an hour passes.
    It is a race, so some runs hold."""
    with running(binary, "F-G s-F s-G c-G s'-G s-s'") as mesh:
        stall, customer, other_phone = mesh["s c s'"]

        def is_listed():
            return payment in [entry["id"] for entry in (stall.call("history") or {}).get("payments", [])]

        mesh.cut("F-G s-G s-s'")
        mesh.pass_hours(1)
        payment = customer.pay(stall, 500)
        has(other_phone, GRANT + 500)
        settled(other_phone)
        mesh.cut("s'-G")
        mesh.pass_hours(1)
        mesh.heal("s-s'")
        time.sleep(12)
        other_phone.kill()
        for hours in (0.1, 0.2, 0.4, 0.8, 1.6, 3, 6) if trigger else ():
            mesh.pass_hours(hours)
            time.sleep(2)
        mesh.heal("F-G")
        in_time = poll(is_listed, bool, 50)
        mesh.pass_hours(1)
        later = poll(is_listed, bool, 15)
        return later, f"listed within 50 s: {in_time}; an hour later: {later}; her route is {stall.status()['route']}"


@case
def kiosk_with_any_newer_root_takes_its_warning_back(binary, trigger):
    """A cut-off kiosk warns of a replay, and is restarted. With the trigger it has meanwhile met a full phone that left
    town a little later than it did, though still before the cheat spent his money there."""
    with running(binary, "F-G s-F b-F t-G t-b t'-G t'-s fo-G fo-F", grants={"t": 5000}) as mesh:
        kiosk, gateway, stall, other = mesh["F G s fo"]
        mesh.cut("F-G b-F t-b t'-G t'-s fo-F")
        mesh.pass_hours(1)
        other.see_final(other.pay(gateway, 1))
        settled(other, gateway)
        time.sleep(3)
        mesh.cut("fo-G")
        replay, before = replay_that_the_kiosk_warns_of(mesh)
        mesh.cut("b-F")
        if trigger:
            mesh.heal("fo-F")
            need(lambda: kiosk.status()["checkpoint"] == other.status()["checkpoint"], "checkpoint")
            time.sleep(5)
        kiosk.restart()
        after = poll(lambda: stall.entry(replay), is_accepted, 40)
        mesh.heal("F-G")
        end = stall.see_final(replay)["verdict"]
        return not is_accepted(after), f"the replay gets {told(before)}, then {told(after)}, and ends {end}"


if __name__ == "__main__":
    main()
