#!/usr/bin/env python3
"""What a phone that is restored from an old disk says about the past."""

import contextlib
import os
import shutil
import time
from collections.abc import Iterator
from pathlib import Path

from core_cases import back_up, see_rejected_for_good
from rigs.calendars import day
from rigs.cases import case, main
from rigs.lost_sales import buy, spend_all_in_town
from rigs.sales import tills_advice
from rigs.stalls import set_last_day
from rigs.waiting import need, poll
from rigs.waived_debts import forget_the_road
from rigs.world import GRANT, Mesh, Phone, has, pay_often, running, settled, told


@contextlib.contextmanager
def as_a_service(mesh: Mesh, stall: Phone, is_read_only: bool) -> Iterator[None]:
    """Starts her with her key in a folder of its own, as when that is installed in /etc/kestrel."""
    etc = mesh.folder / "etc"
    etc.mkdir()
    stall.flags[3], stall.keeps_guard = shutil.move(stall.flags[3], etc), True
    if os.geteuid() == 0:  # root ignores a folder's mode
        launcher = stall.binary.read_text()
        stall.binary.write_text(launcher.replace("exec ", "exec setpriv --bounding-set -dac_override "))
    etc.chmod(0o555 if is_read_only else 0o755)
    try:
        stall.start()
        stall.ready()
        yield
    finally:
        etc.chmod(0o755)


@case
def pin_of_a_service_outlasts_an_old_folder(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A stall sets a PIN, and her folder is then restored. With the trigger she cannot write beside her key."""
    with running(binary, "s-G", off="s") as mesh, as_a_service(mesh, stall := mesh.nodes["s"], trigger):
        back_up(stall)
        was_set, _ = stall.ask("wallet/pin", {"pin": "4711"}, method="PUT")
        stall.restart("old")
        stall.ready()
        status, _ = stall.order(mesh.nodes["G"], 100, until=(201, 403))
        return status == 403, f"setting the PIN gets {was_set}, and a payment without it then gets {status}"


@case
def old_folder_takes_the_notice_from_a_service(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A stall has heard that selling has ended. Her folder is then restored while she is cut off. With the trigger she
    cannot write beside her key, as when that is installed in /etc/kestrel."""
    with running(binary, "s-A p-A p-s", off="s") as mesh, as_a_service(mesh, mesh.nodes["s"], trigger):
        payer, stall = mesh["p s"]
        assert stall.ask("wallet/limit", {"limit": 10_000}, method="PUT")[0] == 200
        stall.back_up()
        mesh.cut("p-A p-s")
        set_last_day(mesh, stall, day(-1))
        mesh.cut("s-A")
        stall.restart("old")
        mesh.heal("p-s")
        stall.ready()
        advice = stall.advice(payer.pay(stall, 900), 100)["advice"]
        last = (stall.call("wallet")["notice"] or {}).get("last_selling_day")
        return advice != "accept", f"her last selling day is {last}, and the advice on a new sale is {advice}"


@case
def guard_misses_a_rejection_by_a_named_winner(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A cut-off full stall sells for 90.00, and is backed up. That sale loses in town. She is shown it rejected and
    final: with the trigger by the name that a walker brings, and otherwise by checkpoints. Her backup is then restored
    with her guard kept, beside a neighbour who has heard nothing."""
    with running(binary, "fs-G fx-fs fx-G fx'-G w-G w-fs fn-fs fn-G") as mesh:
        stall, cheat, twin, walker, gateway = mesh["fs fx fx' w G"]
        stall.keeps_guard = True
        mesh.cut("fs-G fx-G w-fs fn-G")
        sale = cheat.pay(stall, 9000)
        has(stall, GRANT + 9000)
        mesh.cut("fx-fs")
        back_up(stall)
        mesh.cut("fn-fs")
        gateway.see_final(twin.pay(gateway, GRANT))
        mesh.heal("fx-G")
        see_rejected_for_good(gateway, sale)
        need(lambda: (walker.call(f"standings/{cheat.address}") or {}).get("forked"), "news at the walker")
        time.sleep(5)
        mesh.cut("w-G")
        mesh.heal("w-fs" if trigger else "fs-G")
        see_rejected_for_good(stall, sale)
        has(stall, GRANT)
        if not trigger:
            settled(stall)
        mesh.cut("w-fs fs-G")
        stall.restart("old")
        mesh.heal("fn-fs")
        stall.ready()
        status, view = poll(lambda: stall.ask(f"payments/{sale}"), lambda it: it[0] == 200, 20)
        balance, advice = stall.money().get("balance"), stall.advice(sale, 130) if status == 200 else {}
        return (
            view.get("final") is not False and balance in (None, GRANT),
            f"the sale that had lost for good gets {status}, {view.get('verdict')}, final {view.get('final')}; "
            f"her balance, which was {GRANT}, is {balance}; the advice is {told(advice)}",
        )


def slow(mesh: Mesh, links: str, rate: int, delay_s: float) -> None:
    for name in links.split():
        link = mesh.links[tuple(name.split("-"))]
        link.rate, link.delay_s = rate, delay_s


@case
def restored_stall_forgets_its_loss_and_risks_its_limit_again(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A light stall with a limit of 100.00 has lost 90.00. It is restored with its guard, and its road fails as soon
    as it shows its balance. The control is restarted on its own disk, and loses its road at the same point."""
    with running(binary, "s-G p-s p'-G c-s c-G") as mesh:
        stall, cheat, customer = mesh["s p c"]
        stall.keeps_guard = True
        stall.back_up()
        stall.ready()
        mesh.cut("s-G c-G")
        first = cheat.pay(stall, 9000)
        need(lambda: stall.entry(first).get("claimed"), "claim")
        spend_all_in_town(mesh)
        cheat.kill()
        mesh.heal()
        need(lambda: stall.money().get("lost") == 9000, "loss")
        pay_often(customer, stall, 700)
        settled(stall, customer)

        slow(mesh, "s-G c-G", 2500, 0.3)
        stall.restart("old" if trigger else None)
        deadline = time.monotonic() + 150
        while not stall.money() and time.monotonic() < deadline:
            time.sleep(0.05)
        mesh.cut("s-G c-G")
        buy(customer, stall, "rice", 9000)
        advice, money = tills_advice(stall, "rice", 9000, 150), stall.money()
        seen = f"a provisional sale of 9000 is {advice}, with lost={money['lost']}"
        seen += f" and may_have_lost={money['may_have_lost']}"
        return advice != "accept", f"{seen}, though she has lost 9000 of a limit of 10000"


@case
def old_disk_calls_its_history_complete_though_its_guard_knows_better(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A wallet is restored with its guard, and has no neighbour yet. The control is restarted on its own disk."""
    with running(binary, "s-G c-G") as mesh:
        owner, shop = mesh["s c"]
        owner.keeps_guard = True
        settled(owner)
        owner.back_up()
        owner.ready()
        payment = owner.pay(shop, 5000)
        owner.see_final(payment)
        mesh.cut("s-G")
        owner.restart("old" if trigger else None)
        time.sleep(20)
        status, page = owner.ask("history")
        is_listed = payment in [entry["id"] for entry in page.get("payments", ())]
        seen = (
            f"history gets {status} with incomplete={page.get('incomplete')}, and lists her final payment: {is_listed}"
        )
        return status != 200 or is_listed or page["incomplete"], seen


@case
def old_disk_calls_a_flagged_account_good(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A stall has shown that an account is in arrears. She is restored with her guard, and has met nobody yet."""
    with running(binary, "p-h p'-G s-G h-G") as mesh:
        debtor, copy, stall, victim, gateway = mesh["p p' s h G"]
        stall.keeps_guard = True
        stall.back_up()
        stall.ready()
        mesh.cut("h-G")
        debtor.pay(victim, 3000)
        copy.see_final(copy.pay(gateway, GRANT))
        copy.kill()
        mesh.heal("h-G")
        path = f"standings/{debtor.address}"
        need(lambda: stall.ask(path)[1].get("standing") == "arrears", "flag")
        stall.see_final(stall.pay(gateway, 1))
        mesh.cut("s-G")
        stall.restart("old" if trigger else None)
        time.sleep(5)
        status, answer = stall.ask(path)
        flagged = stall.ask("standings")[1].get("flagged")
        seen = f"the standing gets {status} {answer.get('standing')}, and the list has {flagged} accounts"
        return answer.get("standing") != "good" and flagged != 0, seen


def move_data_to_a_volume(mesh: Mesh, stall: Phone) -> Path:
    volume = mesh.folder / "volume"
    volume.mkdir()
    stall.data = volume / "data"
    return volume


@case
def old_volume_raises_the_limit_of_a_service(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A service has `--guard` on another disk. She lowers her limit, and the volume with her data folder is restored.

    With the trigger the node has made the guard's folder itself, and in the control that existed before.
    """
    with running(binary, "s-G p-G p-s", off="s") as mesh:
        payer, stall = mesh["p s"]
        volume, guard = move_data_to_a_volume(mesh, stall), mesh.folder / "guard"
        stall.flags += ["--guard", str(guard)]
        if not trigger:
            guard.mkdir()
        with as_a_service(mesh, stall, is_read_only=True):
            assert stall.ask("wallet/limit", {"limit": 50_000}, method="PUT")[0] == 200
            stall.stop()
            shutil.copytree(volume, mesh.folder / "snapshot")
            stall.start()
            stall.ready()
            assert stall.ask("wallet/limit", {"limit": 1000}, method="PUT")[0] == 200
            forget_the_road(mesh, "s-G p-G")
            stall.stop()
            shutil.rmtree(volume)
            shutil.copytree(mesh.folder / "snapshot", volume)
            stall.start()
            stall.ready()
        advice, limit = stall.advice(payer.pay(stall, 40_000), 100)["advice"], stall.call("wallet")["limit"]
        return limit <= 1000, f"her limit of 1000 is {limit}, and a provisional sale of 40000 is {advice}"


@case
def read_only_folder_takes_the_pin_of_a_service(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A service sets a PIN, and restarts. With the trigger the folder above her data folder is read-only by then."""
    with running(binary, "s-G", off="s") as mesh:
        stall = mesh.nodes["s"]
        volume = move_data_to_a_volume(mesh, stall)
        with as_a_service(mesh, stall, is_read_only=True):
            assert stall.ask("wallet/pin", {"pin": "4711"}, method="PUT")[0] == 200
            stall.stop()
            volume.chmod(0o555 if trigger else 0o755)
            stall.start()
            stall.ready()
            status, _ = stall.order(mesh.nodes["G"], 100, until=(201, 403))
        volume.chmod(0o755)
        return status == 403, f"a payment without the PIN gets {status}"


if __name__ == "__main__":
    main()
