#!/usr/bin/env python3
"""What a stall is advised after ordinary faults and journeys. Nobody cheats."""

import time

from rigs.cases import case, main
from rigs.waiting import poll
from rigs.world import GRANT, has, pay_often, running, settled, told


@case
def restored_stall_calls_new_payments_old(binary, trigger):
    """A stall with 400 past sales is restored in town. All is settled. She goes back to her hamlet, and a neighbour
    pays her."""
    with running(binary, "a-G s-a s-G") as mesh:
        a, s, gateway = mesh["a s G"]
        pay_often(gateway, s, 400)
        has(s, GRANT + 400)
        settled(s)
        mesh.cut("a-G s-a")
        s.restart("empty" if trigger else None)
        s.ready()
        has(s, GRANT + 400)
        time.sleep(20)
        mesh.cut("s-G")
        mesh.pass_hours(1)
        mesh.heal("s-a")
        payment = a.pay(s, 500)
        entry = poll(lambda: s.entry(payment), lambda entry: entry.get("advice") == "accept", 90)
        time.sleep(2)
        return entry.get(
            "advice"
        ) == "accept", f"a new payment of settled money gets {told(entry)}; claimed={s.entry(payment).get('claimed')}"


@case
def restored_stall_beside_a_gateway_with_no_satellite(binary, trigger):
    """As restored_stall_calls_new_payments_old, but she stays beside the gateway, whose uplink then goes down."""
    with running(binary, "a-G s-a s-G") as mesh:
        a, s, gateway = mesh["a s G"]
        pay_often(gateway, s, 400)
        has(s, GRANT + 400)
        settled(s)
        s.restart("empty" if trigger else None)
        s.ready()
        has(s, GRANT + 400)
        mesh.cut("G-L")
        time.sleep(20)
        payment = a.pay(s, 500)
        entry = poll(lambda: s.entry(payment), lambda entry: entry.get("advice") == "accept", 90)
        return entry.get("advice") == "accept", f"a new payment of settled money gets {told(entry)}"


@case
def busy_stall_accepts_a_rival_of_a_payment_that_it_lists_as_final(binary, trigger):
    """The payer's backup is put back. Only the stall that she last paid is in range, and it has compacted its log."""
    with running(binary, "a-G s-a s-G") as mesh:
        a, s, gateway = mesh["a s G"]
        a.back_up()
        s.see_final(first := a.pay(s, 500))
        settled(a, s)
        mesh.cut("a-G s-a")
        log, sales = next(s.data.glob("light-*.log")), 0
        file = log.stat().st_ino
        while not sales or trigger and log.stat().st_ino == file:
            sales += len(pay_often(gateway, s, 48))
            has(s, GRANT + 500 + sales)
        settled(s)
        mesh.cut("s-G")
        mesh.pass_hours(1)
        a.restart("old")
        mesh.heal("s-a")
        second = a.pay(s, 700)
        entry, listed = s.advice(second), s.entry(first).get("stage")
        mesh.heal()
        end = s.see_final(second)
        return (
            end["moved"] == 700,
            f"after {sales} sales the stall lists her number {first.split('.')[1]} as {listed}; "
            f"for her number {second.split('.')[1]} it says {told(entry)}, which ends {end['verdict']}",
        )


@case
def wipe_raises_the_stalls_limit(binary, trigger):
    """She will bear 10.00 of provisional money. Her phone is wiped and restored."""
    with running(binary, "a-G s-a s-G") as mesh:
        a, s = mesh["a s"]
        s.ask("wallet/limit", {"limit": 1000}, method="PUT")
        s.restart("empty" if trigger else None)
        s.ready()
        mesh.cut("G-L")
        entry = s.advice(a.pay(s, 9000))
        return entry.get("advice") == "risky", f"her limit is {s.call('wallet')['limit']}, and 9000 gets {told(entry)}"


@case
def flat_battery_resets_the_calendar(binary, trigger):
    """The payer and the stall both start again in 2015, with no tower to tell them the time."""
    with running(binary, "a-G s-a s-G") as mesh:
        a, s = mesh["a s"]
        for node in (a, s):
            node.kill()
            node.calendar_s = -12 * 365 * 86400 * trigger
        mesh.pass_hours(1)
        a.restart()
        s.restart()
        s.ready()
        entry = s.advice(payment := a.pay(s, 500))
        return entry.get("advice") == "accept" and s.see_final(payment)[
            "moved"
        ] == 500, f"the API says {told(entry)}, dated {time.gmtime(entry['time']).tm_year}"


@case
def returning_traveller_spoils_her_own_earlier_payment(binary, trigger):
    """She pays a hamlet's stall, trades in town, and is back within hours. The stall then spends that money."""
    with running(binary, "s-G t-s t-b b-s t-G", grants={"s": 100}) as mesh:
        s, t, b, gateway = mesh["s t b G"]
        mesh.cut("s-G t-G")
        mesh.pass_hours(1)
        first = t.pay(s, 3000)
        has(s, 3100)
        time.sleep(5)
        mesh.cut("t-s t-b")
        mesh.pass_hours(2)
        mesh.heal("t-G")
        t.see_final(first)
        pay_often(t, gateway, 100 if trigger else 0)
        settled(t)
        mesh.cut("t-G")
        mesh.pass_hours(2)
        mesh.heal("t-s t-b")
        second = s.advice(t.pay(s, 10))
        time.sleep(15)
        entry = b.advice(s.pay(b, 2500))
        return (
            entry.get("advice") == second.get("advice") == "accept",
            f"her first payment is now {told(s.entry(first))}; her second gets {told(second)}; "
            f"the stall's gets {told(entry)}",
        )


@case
def visitor_makes_all_the_hamlets_money_risky(binary, trigger):
    """A hamlet has been cut off for two days. Somebody from town walks through, and pays nobody."""
    with running(binary, "a-G s-a v-G v-a") as mesh:
        a, s, v, gateway = mesh["a s v G"]
        mesh.cut("a-G v-a")
        v.restart("empty")  # so that she has never met the hamlet
        v.ready()
        mesh.pass_hours(48)
        v.see_final(gateway.pay(v, 1))
        mesh.cut("v-G")
        mesh.pass_hours(2)
        if trigger:
            mesh.heal("v-a")
        time.sleep(20)
        mesh.cut("v-a")
        mesh.pass_hours(24)
        payment = a.pay(s, 100)
        entry = poll(lambda: s.entry(payment), lambda entry: entry.get("advice") == "accept", 60)
        time.sleep(2)
        return (
            entry.get("advice") == "accept",
            f"a day later 1.00 between neighbours gets {told(entry)}; claimed={s.entry(payment).get('claimed')}",
        )


@case
def visitor_makes_the_kiosks_own_payments_risky(binary, trigger):
    """The same in a village with a certified kiosk, which checks everybody's payments but its own."""
    with running(binary, "F-G a-F s-F s-a v-G v-a") as mesh:
        a, s, v, kiosk, gateway = mesh["a s v F G"]
        mesh.cut("F-G v-a")
        mesh.pass_hours(48)
        v.see_final(gateway.pay(v, 1))
        mesh.cut("v-G")
        mesh.pass_hours(2)
        if trigger:
            mesh.heal("v-a")
        time.sleep(20)
        mesh.cut("v-a")
        mesh.pass_hours(24)
        neighbours, payment = s.advice(a.pay(s, 100)), kiosk.pay(s, 100)
        entry = poll(lambda: s.entry(payment), lambda entry: entry.get("advice") == "accept", 60)
        return entry.get(
            "advice"
        ) == "accept", f"a neighbour's 1.00 gets {told(neighbours)}, and the kiosk's {told(entry)}"


@case
def payee_away_and_payer_drowned(binary, trigger):
    """She is away when she is paid in a hamlet. The payer's phone drowns, the witness restarts, and she comes by
    four days later."""
    with running(binary, "w-G a-w p-w p-G") as mesh:
        a, w, p, ledger = mesh["a w p L"]
        mesh.cut("w-G p-w p-G")
        mesh.pass_hours(1)
        payment = a.pay(p, 500)
        if trigger:
            a.kill()
            w.restart()
        mesh.pass_hours(96)
        mesh.heal("p-w")
        entry = p.advice(payment, 60)
        mesh.cut("p-w")
        mesh.pass_hours(5)
        mesh.heal("p-G")
        end = poll(lambda: ledger.payment(payment), lambda it: it.get("final"), 90)
        return entry.get("advice") == "accept" and end.get(
            "moved"
        ) == 500, f"she is told {told(entry)}; after her walk to town the ledger has {end.get('verdict')}"


if __name__ == "__main__":
    main()
