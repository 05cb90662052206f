#!/usr/bin/env python3
"""Honest sends that the ledger forces after a cheat's hour."""

import time
from pathlib import Path

from rigs.cases import case, main
from rigs.waiting import need, poll
from rigs.world import GRANT, has, running, told


def force_a_victim(binary: Path, is_repaid: bool, is_damaged: bool) -> tuple[bool, str]:
    """A trader's purchase has bounced on a cheat's money, and she is excused. In her cut-off hamlet she then spends a
    neighbour's honest 20.00. That send reaches the ledger a cheat's hour (here 15 s) before the neighbour's does."""
    links = "x-fv x-G x'-G fv-fs fs-G fv-G fn-fv w-fv w-G"
    with running(binary, links, grants={"fv": 1, "x": 3000}) as mesh:
        cheat, copy, victim, stall, neighbour, gateway, ledger = mesh["x x' fv fs fn G L"]
        ledger.flags += ["--cheat-deadline", "15"]
        ledger.restart()
        mesh.cut("x-G fs-G fv-G w-G w-fv")
        mesh.pass_hours(0.1)
        cheat.pay(victim, 3000)
        has(victim, 3001)
        bounced = victim.pay(stall, 3001)
        copy.see_final(copy.pay(gateway, 3000))
        cheat.kill()
        mesh.heal("fs-G fv-G")
        assert victim.see_final(bounced)["verdict"] == "unfunded"
        time.sleep(8)

        mesh.cut("fs-G fv-G fv-fs")
        mesh.pass_hours(0.1)
        if is_repaid:
            gateway.pay(copy, 3000)  # the cheat's wallet repays her unasked, in town
            need(lambda: gateway.payment(bounced).get("due"), "repayment")
        neighbour.pay(victim, 2000)
        has(victim, 2000)
        mesh.cut("fn-fv")
        mesh.heal("fv-fs" if is_damaged else "w-fv")
        purchase = victim.pay(stall, 2000)
        mesh.cut("w-fv")
        mesh.heal("fv-fs")
        advice = told(stall.advice(purchase))
        if is_damaged:
            mesh.cut("fv-fs")
            victim.kill()
            (victim.data / "blocks.log").unlink()
            victim.start()
        mesh.heal("fv-G" if is_damaged else "w-G")
        first = need(lambda: gateway.payment(purchase), "send in town", 90)
        assert first["verdict"] != "applied", "its source came too"
        poll(lambda: gateway.payment(purchase).get("final"), bool, 35)
        mesh.heal()
        end = stall.see_final(purchase)
        time.sleep(15)
        got, kept = stall.money()["final"] - GRANT, victim.money()["final"]
        owed = stall.payment(purchase)["owed"]
        seen = f"the stall was told {advice}; it ends {end['verdict']}, {owed} owed; she got {got}, the trader {kept}"
        return end["verdict"] == "applied", seen


@case
def repaying_a_victim_gets_her_honest_send_forced(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A passer-by is her witness, and walks to town. With the trigger the cheat has repaid her, unknown to her."""
    return force_a_victim(binary, is_repaid=trigger, is_damaged=False)


@case
def repaying_a_victim_who_has_lost_her_block_log_gets_her_honest_send_forced(
    binary: Path, trigger: bool
) -> tuple[bool, str]:
    return force_a_victim(binary, is_repaid=trigger, is_damaged=True)


if __name__ == "__main__":
    main()
