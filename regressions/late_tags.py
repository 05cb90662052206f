#!/usr/bin/env python3
"""Repayments that depend on late or missing order tags, and a restart in the wait for finality."""

import re
import time
from pathlib import Path

from core_cases import back_up
from rigs.cases import CASES, case, main
from rigs.waiting import need
from rigs.world import GRANT, Mesh, Phone, running, settled, told
from stall_answers import ask_for, till

CASES.clear()  # those of the files above


def lose_two_and_retry_one(mesh: Mesh, stall: Phone, payer: Phone) -> None:
    """She buys rice and oil for 30.00 each in a hamlet. On an old disk in town her client retries the rice.
    The stall brings both losers to town, and leaves before they meet."""
    back_up(payer)
    mesh.cut(f"{stall.name}-G {payer.name}-G")
    requests = {key: ask_for(stall, payer, key, 3000) for key in ("rice", "oil")}
    losers = [payer.pay(stall, 3000, key, request=request) for key, request in requests.items()]
    need(lambda: stall.entry(losers[-1]).get("claimed"), "claim")
    mesh.cut(f"{payer.name}-{stall.name}")
    mesh.pass_hours(1)
    payer.restart("old")
    mesh.heal(f"{payer.name}-G")
    payer.see_final(payer.pay(stall, 3000, "rice", request=requests["rice"]))
    mesh.cut(f"{payer.name}-G")
    mesh.heal(f"{stall.name}-G")
    stall.see_final(losers[-1])
    settled(stall)
    mesh.cut(f"{stall.name}-G")
    mesh.heal(f"{payer.name}-G")
    need(lambda: len(payer.call("debts") or ()) == 2, "two questions")


def has_two_purchases(stall: Phone, payer: Phone, what: str) -> tuple[bool, str]:
    need(lambda: stall.money().get("final", 0) >= GRANT + 6000, "repayment")
    time.sleep(20)
    settled(payer, stall)
    got = stall.money()["final"] - GRANT
    return got == 6000, f"{what}; the stall gets {got} for purchases of 6000"


def say_yes_once(binary: Path, trigger: bool, names: str) -> tuple[bool, str]:
    s, x = names.split()
    with running(binary, f"{s}-G {x}-{s} {x}-G") as mesh:
        stall, payer = mesh[names]
        lose_two_and_retry_one(mesh, stall, payer)
        question = payer.call("debts")[0]
        assert question["paid_alike"] == 1, question
        if trigger:
            need(lambda: payer.ask(f"debts/{question['id']}/pay", {})[0] in (200, 201, 202), "answer")
        mesh.heal()
        return has_two_purchases(stall, payer, f"she says Yes {int(trigger)} times")


@case
def one_truthful_yes_and_late_tags_pay_three_times(binary: Path, trigger: bool) -> tuple[bool, str]:
    """Asked whether she made more purchases than the one that went through, she says Yes, once. The stall then comes
    back with the tags. In the control she does not answer."""
    return say_yes_once(binary, trigger, "s x")


@case
def one_truthful_yes_and_late_tags_pay_a_full_node_three_times(binary: Path, trigger: bool) -> tuple[bool, str]:
    """The same between full nodes."""
    return say_yes_once(binary, trigger, "fs fx")


@case
def kestrel_debts_offers_two_repayments_for_one_purchase(binary: Path, trigger: bool) -> tuple[bool, str]:
    """She runs each command that `kestrel debts` prints under a true condition. In the control the tags come first."""
    with running(binary, "s-G x-s x-G") as mesh:
        stall, payer = mesh["s x"]
        lose_two_and_retry_one(mesh, stall, payer)
        if not trigger:
            mesh.heal()
            need(lambda: payer.call("debts") == [], "end of the questions")
        listing = mesh.run("debts", "--data", payer.data).stdout
        for send in re.findall(r"than the 1 that went through.*kestrel repay (\S+)", listing):
            mesh.run("repay", send, "--data", payer.data)
        mesh.heal()
        return has_two_purchases(stall, payer, mesh.short(listing))


@case
def answer_to_an_outdated_count_pays_again(binary: Path, trigger: bool) -> tuple[bool, str]:
    """She says that she made more than one purchase. With the trigger she says so for the other loser too."""
    with running(binary, "s-G x-s x-G") as mesh:
        stall, payer = mesh["s x"]
        lose_two_and_retry_one(mesh, stall, payer)
        first, second = (debt["id"] for debt in payer.call("debts"))
        mesh.run("repay", first, "--more-than", "1", "--data", payer.data)
        status = payer.ask(f"debts/{second}/pay?paid_alike=1", {})[0] if trigger else None
        mesh.heal()
        return has_two_purchases(stall, payer, f"the second answer gets {status}")


def pay_in_halves(binary: Path, trigger: bool, names: str) -> tuple[bool, str]:
    s, x = names.split()
    with running(binary, f"{s}-G {x}-{s} {x}-G") as mesh:
        stall, payer = mesh[names]
        back_up(payer)
        mesh.cut(f"{s}-G {x}-G")
        request = ask_for(stall, payer, "sale", 6000)
        first = payer.pay(stall, 3000, "first-half", request=request)
        need(lambda: stall.entry(first).get("claimed"), "claim")
        mesh.cut(f"{x}-{s}")
        mesh.pass_hours(0.1)
        payer.restart("old")
        mesh.heal(f"{x}-G")
        payer.ready()
        if not trigger:
            assert ask_for(stall, payer, "sale", 6000) == request
        payer.see_final(payer.pay(stall, 3000, "second-half", request=request))
        mesh.heal()
        payer.see_final(first)
        time.sleep(20)
        settled(payer, stall)
        got, lost = stall.money()["final"] - GRANT, stall.payment(first)
        return got + lost["owed"] == 6000, (
            f"of 6000 the stall has {got}, her till {till(stall, 'sale', 6000)['paid']}; the first half has owed "
            f"{lost['owed']} and repaid {lost['repaid']}; the payer is asked {len(payer.call('debts'))} questions"
        )


@case
def second_half_discharges_the_first(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A client reads a request of 60.00 and pays it in halves, under two keys. The wallet's disk is put back between
    them. In the control the client reads the request again."""
    return pay_in_halves(binary, trigger, "s x")


@case
def second_half_discharges_the_first_on_a_full_node(binary: Path, trigger: bool) -> tuple[bool, str]:
    """The same between full nodes."""
    return pay_in_halves(binary, trigger, "fs fx")


def restart_in_the_wait(binary: Path, trigger: bool, s: str) -> tuple[bool, str]:
    with running(binary, f"{s}-G c-G {s}-c' {s}-n") as mesh:
        stall, cheat, copy, gateway = mesh[f"{s} c c' G"]
        stall.keeps_guard = True
        request = ask_for(stall, copy, "sale", 500)
        mesh.cut(f"{s}-G")
        began = time.monotonic()
        gateway.see_final(cheat.pay(gateway, GRANT))
        send = copy.pay(stall, 500, request=request)
        need(lambda: stall.entry(send).get("claimed"), "end of the check")
        assert stall.entry(send)["awaits_finality"], told(stall.entry(send))
        seen = {"wait": round(time.monotonic() - began)}
        if trigger:
            stall.restart()
        while (now := time.monotonic() - began) < 120 and "refuse" not in seen:
            mesh.cut(f"{s}-G", up=now >= 50)
            if advice := stall.entry(send).get("advice"):
                seen.setdefault(advice, round(now))
            if (till(stall, "sale", 500) or {}).get("advice") == "accept":
                seen.setdefault("the till accepts", round(now))
            time.sleep(0.2)
        assert "refuse" in seen, seen
        return "accept" not in seen, f"the advice, by seconds after her link dropped: {seen}"


@case
def restart_ends_the_wait_for_finality(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A full stall's link drops for 50 s. She is paid money that is finally spent, and is told to wait for finality.
    With the trigger her phone then restarts on its own disk."""
    return restart_in_the_wait(binary, trigger, "fs")


@case
def restart_ends_a_light_stalls_wait_for_finality(binary: Path, trigger: bool) -> tuple[bool, str]:
    """The same on a light wallet."""
    return restart_in_the_wait(binary, trigger, "s")


if __name__ == "__main__":
    main()
