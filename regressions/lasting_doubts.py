#!/usr/bin/env python3
"""Evidence against a payer that does not reach his next sale, and doubts that outlast their reason."""

import contextlib
import random
import shutil
import time
from collections.abc import Iterator, Mapping, Sequence
from pathlib import Path

import rig
from hidden_disputes import FAST, MANY
from later_disputes import FEW, MORE, PRICE, SLOW, Valleys, judge, meet_briefly, stay_awake
from rigs.cases import case, main
from rigs.sales import pay_by_code, restart_as, scan, sign
from rigs.waiting import need, poll
from rigs.world import GRANT, Mesh, Phone, running, settled, told


def show_newer_leaf(mesh: Mesh, node: str) -> None:
    """`p` spends nearly all in town, and pays `t` from the rest. She shows his leaf to a node that is cut off."""
    payer, gateway, other = mesh["p G t"]
    mesh.cut(f"{node}-G p-t p'-G")
    time.sleep(3)
    for cents in (1, 2, 3, 4, GRANT - 20):
        spent = payer.pay(gateway, cents)
    payer.see_final(spent)
    settled(payer)
    time.sleep(10)
    mesh.cut("p-G")
    for gone in mesh["G L"]:
        gone.kill()
    mesh.pass_hours(1)
    time.sleep(25)
    assert other.advice(pay_by_code(payer, other, 5, None))["advice"] == "accept"
    time.sleep(5)


def refuse_replay(stall: Phone, copy: Phone) -> str:
    first = pay_by_code(copy, stall, PRICE, None)
    entry = stall.advice(first)
    assert entry["advice"] == "risky", told(entry)
    return first


@case
def restarted_full_stall_accepts_the_next_sale_of_a_replayed_state(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A leaf shows a full stall that a sale replays an old state. The trigger is a restart before his next sale."""
    with running(binary, "p-G p'-G p-t t-Fs h-Fs Fs-G") as mesh:
        stall, copy = mesh["Fs p'"]
        show_newer_leaf(mesh, "Fs")
        first = refuse_replay(stall, copy)
        mesh.cut("t-Fs")
        if trigger:
            stall.stop()
            stall.start()
            stall.ready()
        is_well, seen = judge(stall, pay_by_code(copy, stall, PRICE + 1, None), 40)
        return is_well, f"{seen}, and of the first sale {told(stall.entry(first))}"


@case
def light_stall_accepts_the_next_sale_of_a_replayed_state(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A kiosk fails a sale, since a leaf has passed it. The trigger is that the kiosk is away for his next sale."""
    with running(binary, "p-G p'-G p-t t-Fk s-Fk Fk-G") as mesh:
        stall, copy = mesh["s p'"]
        show_newer_leaf(mesh, "Fk")
        first = refuse_replay(stall, copy)
        mesh.cut("s-Fk", up=not trigger)
        time.sleep(15)
        is_well, seen = judge(stall, pay_by_code(copy, stall, PRICE + 1, None), 70)
        return is_well, f"{seen}, and of the first sale {told(stall.entry(first))}"


class PoorFriend(Valleys):
    def _forge(self, trace: Path, keys: Mapping[str, int], grants: Mapping[str, int]) -> dict[int | str, str]:
        return super()._forge(trace, keys, {"q": 1})


@case
def friend_spends_what_a_disputed_payer_gave_him_earlier(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A kiosk disputes a sale, and leaves. A friend then pays with that payer's money. The trigger is that he was given
    it before the disputed sale, and not after."""
    with running(binary, "Fk-G fb-Fk s-Fk p-s p-q q-s", off="fb", kind=PoorFriend) as mesh:
        kiosk, stall, payer, friend, holder = mesh["Fk s p q fb"]
        mesh.cut("fb-Fk q-s p-q")
        for gone in mesh["G L"]:
            gone.kill()
        mesh.pass_hours(1)
        shutil.rmtree(holder.data)
        shutil.copytree(mesh.folder / "b", holder.data)
        holder.start()
        time.sleep(25)
        meet_briefly(mesh, "fb", kiosk)
        gift = sign(payer, friend, PRICE) if trigger else None
        first = payer.pay(stall, PRICE + 1)
        need(lambda: stall.entry(first).get("origin") == "disputed", "dispute")
        mesh.cut("s-Fk p-s")
        time.sleep(15)
        scan(friend, payer, gift or sign(payer, friend, PRICE))
        need(lambda: friend.money().get("balance", 0) > PRICE, "claim")
        is_well, seen = judge(stall, pay_by_code(friend, stall, PRICE, None), 65)
        return is_well, f"{seen}, and of the first sale {told(stall.entry(first))}"


def one_backlog(payments: int) -> type[Mesh]:
    """`fa` and `fb` hold the same honest backlog among 600 accounts, one of which is `fa`'s."""

    class Valleys(Mesh):
        def _forge(self, trace: Path, keys: Mapping[str, int], grants: Mapping[str, int]) -> dict[int | str, str]:
            dice, now, strangers = random.Random(1), int(time.time()), range(20, 620)
            backlog = [(*dice.sample(strangers, 2), dice.randrange(1, 10**12)) for _ in range(payments)]
            sides: dict[str, Sequence[tuple[int, ...]]] = {
                "all": [(0, key, GRANT) for key in keys.values()] + [(0, key, 10**15) for key in strangers],
                "b": [*backlog, (keys["fa"], 20, 7)],
            }
            rows = [f"{now},{side},{row[0]},{row[1]},{row[2]},1\n" for side in sides for row in sides[side]]
            trace.write_text("time,side,payer,payee,amount,received\n" + "".join(rows))
            certified = [key for name, key in keys.items() if name[0] in "GF"]
            return rig.forge(self.binary, trace, self.folder, {0, *keys.values()}, ["--settled-all"], certified)

    return Valleys


@contextlib.contextmanager
def before_the_backlog(binary: Path, node: str, payments: int, more: str = "") -> Iterator[Mesh]:
    """A full node has lost its gateway, and has yet to meet `fa` and `fb`."""
    links = f"{node}-G fa-{node} fb-{node} fa-fb {more}"
    with running(binary, links, off="fa fb", kind=one_backlog(payments)) as mesh:
        mesh.cut(f"fa-{node} fb-{node}")
        for gone in mesh["G L"]:
            gone.kill()
        mesh.pass_hours(1)
        for holder in mesh["fa fb"]:
            shutil.rmtree(holder.data)
            shutil.copytree(mesh.folder / "b", holder.data)
            holder.start()
        mesh.nodes["fa"].ready()
        mesh.cut("fa-fb")
        time.sleep(25)
        yield mesh


def sell_after_the_backlog_has_come(binary: Path, payments: int, meets_passer_by: bool) -> tuple[bool, str]:
    with before_the_backlog(binary, "fs", payments) as mesh:
        stall, payer, passer_by = mesh["fs fa fb"]
        if meets_passer_by:
            meet_briefly(mesh, "fb", stall)
            time.sleep(12)
        mesh.heal("fa-fs")
        need(lambda: rig.agreed([stall, payer, passer_by]), "whole backlog")
        stay_awake(mesh, stall, 32)
        time.sleep(12)
        sale = payer.pay(stall, PRICE)
        entry = poll(lambda: stall.entry(sale), lambda entry: entry.get("advice") == "accept", 40)
        return entry.get("advice") == "accept", f"she holds all that the passer-by does, and is told {told(entry)}"


@case
def passer_by_makes_honest_sales_risky_though_his_small_backlog_has_come(
    binary: Path, trigger: bool
) -> tuple[bool, str]:
    """A neighbour brings a whole backlog, and later buys. The trigger is that another holder of it has passed by."""
    return sell_after_the_backlog_has_come(binary, FEW, trigger)


@case
def passer_by_makes_honest_sales_risky_though_his_large_backlog_has_come(
    binary: Path, trigger: bool
) -> tuple[bool, str]:
    """The same with a large one."""
    return sell_after_the_backlog_has_come(binary, MORE, trigger)


@case
def kiosks_restart_keeps_an_honest_payers_later_sales_risky(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A kiosk disputes an honest sale, and ends its merge while the stall is away. The trigger is its restart."""
    with before_the_backlog(binary, "Fk", MANY, "s-Fk") as mesh:
        kiosk, stall, payer, holder = mesh["Fk s fa fb"]
        mesh.links["fb", "Fk"].rate = SLOW
        mesh.heal("fb-Fk")
        need(lambda: (kiosk.status() or {}).get("merge"), "download")
        first = pay_by_code(payer, stall, PRICE, None)
        need(lambda: stall.entry(first).get("origin") == "disputed", "dispute", 60)
        mesh.cut("s-Fk")
        mesh.links["fb", "Fk"].rate = FAST
        need(lambda: rig.agreed([kiosk, holder]), "whole backlog")
        time.sleep(12)
        if trigger:
            restart_as(kiosk, False)
        mesh.heal("s-Fk")
        time.sleep(20)
        sale = pay_by_code(payer, stall, PRICE + 1, None)
        entry = poll(lambda: stall.entry(sale), lambda entry: entry.get("advice") == "accept", 70)
        seen = f"she is told {told(entry)}, and of the first {told(stall.entry(first))}"
        return entry.get("advice") == "accept", seen


if __name__ == "__main__":
    main()
