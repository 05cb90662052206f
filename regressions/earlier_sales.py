#!/usr/bin/env python3
"""What an owner is told of her earlier payments after a restore, a change of role or a lower limit."""

import time
from pathlib import Path

from rigs.cases import case, main
from rigs.lost_sales import buy, sell_and_restore, serve_doomed_sale
from rigs.sales import name_of, pay_without_note, restart_as, show_request, till, tills_advice
from rigs.waiting import need, poll
from rigs.world import GRANT, Phone, has, pay_often, running, settled, told


@case
def asking_for_her_balance_frees_the_limit(binary: Path, trigger: bool) -> tuple[bool, str]:
    """The guard has given back her receive of 90.00, and its send is away. Her limit is 100.00. With the trigger she
    ends the wait for her balance before the next sale, and else after it. Saving her limit writes the first off."""
    with running(binary, "p-s h-s h-p s-G") as mesh:
        stall, other = mesh["s h"]
        sell_and_restore(mesh, "s", is_batched=False)
        need(lambda: (stall.call("wallet") or {}).get("can_overrule"), "offer to overrule")
        entry = None if trigger else stall.advice(buy(other, stall, "oil", 9000))
        assert stall.ask("wallet/overrule", {"confirm": True, "wait": "income"})[0] == 200
        entry = entry or stall.advice(buy(other, stall, "oil", 9000))
        assert stall.ask("wallet/limit", {"limit": 10_000}, method="PUT")[0] == 200
        need(lambda: stall.entry(entry["id"])["advice"] == "accept", "acceptance after the write-off")
        return entry["advice"] != "accept", f"a second 90.00 gets {told(entry)}"


@case
def second_restore_forgets_the_guarded_batch(binary: Path, trigger: bool) -> tuple[bool, str]:
    """She has lost a batched sale of 90.00, and her guard names it. With the trigger the backup is put back again."""
    with running(binary, "p-fs h-fs h-p fs-G") as mesh:
        stall, other = mesh["fs h"]
        sell_and_restore(mesh, "fs", is_batched=True)
        stall.restart("old" if trigger else None)
        stall.ready()
        shown = poll(stall.money, bool, 5).get("shown")
        entry = stall.advice(buy(other, stall, "oil", 9000))
        is_right = shown != GRANT and entry["advice"] != "accept"
        return is_right, f"she is shown {shown}, and a second 90.00 gets {told(entry)}"


def sell_twice(binary: Path, name: str, forks: bool) -> tuple[bool, str]:
    """A cut-off stall serves a sale, and is restored with no guard. With `forks` she pays in town before her receive
    comes back. Once she holds that receive, the customer repeats his old order, naming her new request."""
    with running(binary, f"fp-{name} {name}-G fp-G") as mesh:
        customer, stall, gateway = mesh[f"fp {name} G"]
        stall.back_up()
        stall.ready()
        mesh.cut(f"{name}-G fp-G")
        mesh.pass_hours(1)
        sale = pay_without_note(mesh, f"fp-{name}", customer, stall, 5000, "rice", name_of(stall, "oil"))
        assert stall.advice(sale)["advice"] == "accept"
        change = stall.pay(customer, 7)
        mesh.cut(f"fp-{name}")
        stall.restart("old")
        mesh.heal(f"{name}-G")
        stall.ready()
        if forks:
            stall.see_final(stall.pay(gateway, 300))
        need(lambda: "paid" in till(stall, "oil", 5000), "open request")
        mesh.heal()
        stall.see_final(change)
        stall.see_final(sale)
        stall.ready()
        time.sleep(10)
        code = stall.call("request?key=oil&amount=5000")["text"]
        request = customer.call("request/read", {"text": code})["request"]
        assert customer.pay(stall, 5000, "rice", request=request) == sale
        at_till = poll(lambda: till(stall, "oil", 5000).get("advice"), lambda it: it == "accept", 15)
        entry = stall.entry(sale)
        return "accept" not in (at_till, entry["advice"]), f"the till says {at_till}, and the history {told(entry)}"


@case
def served_sale_is_new_again_once_its_receive_has_lost(binary: Path, trigger: bool) -> tuple[bool, str]:
    return sell_twice(binary, "fs", forks=trigger)


@case
def served_sale_is_new_again_on_a_light_stall(binary: Path, trigger: bool) -> tuple[bool, str]:
    return sell_twice(binary, "s", forks=trigger)


def lose_a_sale(binary: Path, name: str, mule_has: int) -> tuple[bool, str]:
    """A cut-off stall sells to an honest customer for 90.00, nearly all of which a cheat has also spent in town. Her
    folder goes back, with the guard kept, and she catches up. Her limit is 100.00."""
    links = f"p-m m-{name} p-G m-G {name}-G p'-G h-m h-{name}"
    with running(binary, links, grants={"m": mule_has + 2}) as mesh:
        stall, honest, gateway = mesh[f"{name} h G"]
        sale = serve_doomed_sale(mesh, name, mule_has)
        mesh.heal()
        gateway.see_final(sale)
        stall.restart("old")
        stall.ready()
        stall.see_final(sale)
        lost = poll(stall.money, lambda money: money.get("lost"), 30)["lost"]
        mesh.cut("G-L")
        mesh.pass_hours(0.1)
        later = stall.advice(honest.pay(stall, 9000))
        seen = f"she is owed {stall.entry(sale)['owed']}, `lost` is {lost}, and another 90.00 gets {told(later)}"
        return later["advice"] == "risky", seen


@case
def one_recovered_cent_hides_a_lost_batched_sale(binary: Path, trigger: bool) -> tuple[bool, str]:
    """With the trigger the customer had one cent of her own."""
    return lose_a_sale(binary, "s", mule_has=int(trigger))


@case
def one_cent_hides_it_on_a_full_stall(binary: Path, trigger: bool) -> tuple[bool, str]:
    return lose_a_sale(binary, "fs", mule_has=int(trigger))


@case
def change_to_a_light_wallet_makes_a_half_paid_sale_risky(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A full stall has counted half of a sale. She restarts on her own folder, with the trigger with `--light`."""
    with running(binary, "p-G fs-G p-fs") as mesh:
        payer, stall = mesh["p fs"]
        name = show_request(stall, payer, "rice", 500)
        half = payer.pay(stall, 200, request=name)
        need(lambda: till(stall, "rice", 500).get("paid"), "part")
        settled(payer, stall)
        restart_as(stall, is_light=trigger)
        stall.see_final(payer.pay(stall, 300, request=name))
        advice = tills_advice(stall, "rice", 500, 30)
        return advice == "accept", f"all is final; the till says {advice}, and the first half {told(stall.entry(half))}"


@case
def change_to_a_light_wallet_calls_an_earlier_income_maybe_claimed(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A full stall's income is settled. She restarts on her own folder, with the trigger with `--light`."""
    with running(binary, "p-G fs-G p-fs") as mesh:
        payer, stall = mesh["p fs"]
        income = payer.pay(stall, 200)
        has(stall, GRANT + 200)
        settled(payer, stall)
        restart_as(stall, is_light=trigger)
        entry = stall.advice(income)
        is_right = entry["check"] != "maybe-claimed" and entry["advice"] == ("earlier" if trigger else "accept")
        return is_right, f"the history says {told(entry)}"


def follow_changes(stall: Phone, cursor: str, seconds: float) -> tuple[str, set[str] | None]:
    """Returns the next cursor, and the payments that have changed in so long. After a reset any may have."""
    changed: set[str] = set()
    is_reset, deadline = False, time.monotonic() + seconds
    while time.monotonic() < deadline:
        news = stall.ask(f"changes?since={cursor}&seconds=1")[1]
        cursor, is_reset = news["cursor"], is_reset or news["reset"]
        changed |= {it["payment"]["id"] for it in news["changed"]}
    return cursor, None if is_reset else changed


@case
def changes_leave_a_withdrawn_acceptance_standing(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A cut-off stall holds 1,000 provisional payments, or 16 in the control. She lowers her limit to nothing."""
    with running(binary, "fp-G fs-G fp-fs") as mesh:
        payer, stall = mesh["fp fs"]
        mesh.cut("fp-G fs-G")
        mesh.pass_hours(0.2)
        payments = pay_often(payer, stall, 1000 if trigger else 16)
        need(lambda: stall.entry(payments[-1]).get("advice") == "accept", "acceptance")
        cursor, _ = follow_changes(stall, "", 40)
        assert stall.ask("wallet/limit", {"limit": 0}, method="PUT")[0] == 200
        assert stall.entry(payments[0])["advice"] == "risky"
        _, changed = follow_changes(stall, cursor, 10)
        untold = set() if changed is None else set(payments) - changed
        return not untold, f"10 s after all {len(payments)} became risky, the changes have not told of {len(untold)}"


@case
def changes_are_slow_to_tell_of_one_older_payment(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A cut-off stall has been paid 50.00, and has spent it. Then come 1,000 payments of a cent, or 15 in the control.
    She moves her limit to and fro, which changes only the advice on the first."""
    with running(binary, "fp-G fs-G fp-fs") as mesh:
        payer, stall = mesh["fp fs"]
        mesh.cut("fp-G fs-G")
        mesh.pass_hours(0.2)
        large = payer.pay(stall, 5000)
        has(stall, GRANT + 5000)
        stall.pay(payer, GRANT + 5000)
        last = pay_often(payer, stall, 1000 if trigger else 15)[-1]
        need(lambda: stall.entry(last).get("advice") == "accept", "acceptance")
        cursor, _ = follow_changes(stall, "", 40)
        untold = []
        for limit, advice in (2000, "risky"), (10_000, "accept"):
            assert stall.ask("wallet/limit", {"limit": limit}, method="PUT")[0] == 200
            assert [stall.entry(it)["advice"] for it in (large, last)] == [advice, "accept"]
            cursor, changed = follow_changes(stall, cursor, 8)
            if changed is not None and large not in changed:
                untold.append(advice)
        return not untold, f"after 8 s the changes had not told that it had become {untold}"


@case
def longer_rival_branch_makes_the_guard_deny_its_block(binary: Path, trigger: bool) -> tuple[bool, str]:
    """She pays a cut-off stall, and is restored with her guard. With the trigger her other phone has paid in town."""
    with running(binary, "p-s p-G p'-G s-G") as mesh:
        payer, other_phone, stall, gateway = mesh["p p' s G"]
        payer.keeps_guard = True
        payer.flags += ["--guard", mesh.folder / "own.guard"]
        payer.back_up()
        payer.ready()
        mesh.cut("p-G s-G")
        mesh.pass_hours(0.1)
        payment = payer.pay(stall, 500)
        mesh.cut("p-s")
        if trigger:
            other_phone.pay(gateway, 1)
            other_phone.see_final(other_phone.pay(gateway, 2))
        payer.restart("old")
        mesh.heal("p-G")
        status = poll(lambda: payer.ask(f"payments/{payment}")[0], lambda it: it == 404, 30)
        return status != 404, f"her saved payment, which the guard names, gets {status}"


if __name__ == "__main__":
    main()
