#!/usr/bin/env python3
"""A payer has been shown that her debt is waived, and then meets a stale kiosk, is restored or changes her role."""

import time
from pathlib import Path

from rigs.cases import case, main
from rigs.waiting import need, poll
from rigs.waived_debts import earn_and_return, forget_the_road, run_into_debt
from rigs.world import Mesh, Phone, running, settled


def waive(mesh: Mesh, payer: Phone, sale: str) -> None:
    """The stall takes cash, and the payer's wallet says that she owes nothing."""
    assert mesh.nodes["s"].ask(f"history/{sale}/waive", {})[0] == 200
    need(lambda: payer.money().get("owed") == 0 and payer.call("debts") == [], "end of the debt")


@case
def cut_off_kiosk_makes_a_light_payer_repay_a_waived_debt(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A payer hears in town that her debt is waived, and walks home to a kiosk that was cut off before that. In the
    control it was cut off afterwards. No node is restarted."""
    with running(binary, "p-s p'-G s-G p-G c-p c-G F-G p-F c-F") as mesh:
        payer, gateway, kiosk = mesh["p G F"]

        def cut_kiosk_off() -> None:
            time.sleep(10)
            need(lambda: kiosk.status()["checkpoint"] == gateway.status()["checkpoint"], "level kiosk")
            mesh.cut("F-G")

        mesh.cut("p-F c-F")
        sale = run_into_debt(mesh, "p")
        if trigger:
            cut_kiosk_off()
        waive(mesh, payer, sale)
        if not trigger:
            cut_kiosk_off()
        mesh.cut("p-G s-G c-G p-s")
        mesh.heal("p-F c-F")
        poll(lambda: payer.money().get("due"), bool, 25)
        return earn_and_return(mesh, payer)


def restore_after_a_waiver(binary: Path, name: str, is_old: bool) -> tuple[bool, str]:
    with running(binary, f"{name}-s {name}'-G s-G {name}-G c-{name} c-G") as mesh:
        payer = mesh.nodes[name]
        sale = run_into_debt(mesh, name)
        payer.back_up()
        payer.ready()
        waive(mesh, payer, sale)
        forget_the_road(mesh, f"{name}-G s-G c-G")
        time.sleep(10)
        payer.restart("old" if is_old else None)
        return earn_and_return(mesh, payer)


@case
def old_disk_repays_a_waived_debt_though_its_guard_knows_better(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A full node has shown that the debt is waived, and is restored with its guard. The control is only restarted."""
    return restore_after_a_waiver(binary, "fp", trigger)


@case
def old_disk_of_a_light_wallet_repays_a_waived_debt(binary: Path, trigger: bool) -> tuple[bool, str]:
    """The same on a light wallet."""
    return restore_after_a_waiver(binary, "p", trigger)


@case
def change_of_role_repays_a_waived_debt(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A full node has shown that the debt is waived. It restarts beside a kiosk that was cut off before that, with the
    trigger as a light wallet."""
    with running(binary, "fp-s fp'-G s-G fp-G c-fp c-G F-G fp-F c-F") as mesh:
        payer, stall = mesh["fp s"]
        mesh.cut("fp-F c-F")
        sale = run_into_debt(mesh, "fp")
        time.sleep(10)
        mesh.cut("F-G")
        waive(mesh, payer, sale)
        settled(stall, payer)
        forget_the_road(mesh, "fp-G s-G c-G fp-s")
        time.sleep(10)
        payer.stop()
        payer.flags += ["--light"] if trigger else []
        payer.start()
        mesh.heal("fp-F c-F")
        return earn_and_return(mesh, payer)


@case
def command_line_calls_a_waived_debt_repaid(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A stall waives a lost sale, and gets no money. In the control she leaves it owed."""
    with running(binary, "p-s p'-G s-G p-G c-G") as mesh:
        payer, stall = mesh["p s"]
        sale = run_into_debt(mesh, "p")
        if trigger:
            waive(mesh, payer, sale)
            need(lambda: stall.entry(sale).get("owed") == 0, "waiver")
        lines = mesh.run("history", "--data", stall.data).stdout.splitlines()
        said = " ".join(line for line in lines if "owed" in line or "waived" in line)
        return "30.00 has been repaid" not in said, f"`kestrel history` says: {said}"


@case
def overrule_that_risks_no_money_repays_a_waived_debt(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A full node has shown that her debt is waived, and is restored with her guard while she is cut off. With the
    trigger she then asks to see her balance, of which the page says "You lose nothing"."""
    with running(binary, "fp-s fp'-G s-G fp-G c-fp c-G") as mesh:
        payer, stall = mesh["fp s"]
        sale = run_into_debt(mesh, "fp")
        payer.back_up()
        payer.ready()
        assert stall.ask(f"history/{sale}/waive", {})[0] == 200
        need(lambda: payer.money().get("owed") == 0 and payer.call("debts") == [], "end of the debt")
        forget_the_road(mesh, "fp-G s-G c-G")
        time.sleep(10)
        payer.restart("old")
        payer.ready()
        time.sleep(3)
        mesh.pass_hours(1)
        need(lambda: payer.status()["can_overrule"], "offer of an overrule")
        if trigger:
            assert payer.ask("wallet/overrule", {"confirm": True, "wait": "income"})[1]["overruled"] == "income"
        return earn_and_return(mesh, payer)


if __name__ == "__main__":
    main()
