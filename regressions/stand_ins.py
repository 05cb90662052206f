#!/usr/bin/env python3
"""What a stall is told while a stand-in or the other role serves her."""

import random
import shutil
import time
from collections.abc import Mapping
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import rig
from rigs.calendars import DAY, day
from rigs.cases import case, main
from rigs.sales import restart_as, scan, show_request, sign, tills_advice
from rigs.stalls import serve, set_last_day
from rigs.waiting import need, poll
from rigs.world import GRANT, Mesh, Phone, running, settled


class MeshWithValley(Mesh):
    """The gateway `Gv` has 180,000 blocks that nobody else has."""

    def __init__(self, *arguments: Any, **more: Any) -> None:
        super().__init__(*arguments, **more)
        shutil.rmtree(self.nodes["Gv"].data)
        shutil.copytree(self.folder / "valley", self.nodes["Gv"].data)

    def _forge(self, trace: Path, keys: Mapping[str, int], grants: Mapping[str, int]) -> dict[int | str, str]:
        now, rng, others = int(time.time()), random.Random(1), range(100, 900)
        rows = [f"{now},all,0,{key},{GRANT},1" for key in keys.values() if key]
        rows += [f"{now},all,0,{key},10000000,1" for key in others]
        for payer, payee in (rng.sample(others, 2) for _ in range(90_000)):
            rows.append(f"{now},valley,{payer},{payee},{rng.randrange(1, 9999)},1")
        trace.write_text("\n".join(["time,side,payer,payee,amount,received", *rows, ""]))
        certified = [key for name, key in keys.items() if name[0] in "GFA"]
        return rig.forge(self.binary, trace, self.folder, {0, *keys.values()}, ["--settled-all"], certified)

    def bring_backlog(self, to_gateway: str) -> None:
        """It takes the full stall `fs` minutes to get that."""
        for names, link in self.links.items():
            if "fs" in names:
                link.rate = 3000
        self.nodes["Gv"].start()
        need(lambda: (self.nodes[to_gateway].status() or {}).get("blocks", 0) > 100_000, "merge")


def has_stand_in(stall: Phone) -> bool:
    return bool((stall.call("wallet") or {}).get("light"))


@case
def change_of_role_accepts_a_sale_after_the_last_day(binary, trigger):
    """A full stall is paid after the last selling day. She restarts, with the trigger with `--light`."""
    with running(binary, "p-A fs-A p-fs") as mesh:
        payer, stall = mesh["p fs"]
        set_last_day(mesh, stall, day(-1))
        sale = payer.pay(stall, 500, request=show_request(stall, payer, "rice", 500))
        stall.see_final(sale)
        settled(stall)
        assert tills_advice(stall, "rice", 500) == "risky"
        restart_as(stall, is_light=trigger)
        advice, is_late = tills_advice(stall, "rice", 500), stall.entry(sale)["after_last_day"]
        told = serve(stall, "requests/rice", "one", amount=500)
        return advice == "risky", f"`after_last_day` is {is_late}, the till says {advice}, and `served` {told}"


@case
def stand_in_accepts_a_sale_after_the_last_day(binary, trigger):
    """The same with no restart. With the trigger the stall falls behind, and gets a stand-in."""
    with running(binary, "p-A fs-A Gv-A", off="Gv", kind=MeshWithValley) as mesh:
        payer, stall = mesh["p fs"]
        set_last_day(mesh, stall, day(-1))
        sale = payer.pay(stall, 500, request=show_request(stall, payer, "rice", 500))
        stall.see_final(sale)
        settled(stall)
        assert tills_advice(stall, "rice", 500) == "risky"
        if trigger:
            mesh.bring_backlog("A")
        assert poll(lambda: has_stand_in(stall), bool, 200 if trigger else 80) == trigger
        advice, is_late = tills_advice(stall, "rice", 500), stall.entry(sale)["after_last_day"]
        return advice == "risky", f"`after_last_day` is {is_late}, and the till says {advice}"


def notes_in_history(stall: Phone) -> int:
    count, path = 0, "history?limit=500"
    while True:
        page = stall.call(path) or {"payments": [], "next": None}
        count += sum(bool(entry["note"]) for entry in page["payments"])
        if not page["next"]:
            return count
        path = f"history?limit=500&before={page['next']}"


@case
def stand_in_deletes_a_full_stalls_notes(binary, trigger):
    """A full stall has 1,530 payments with notes, and gets ten more, with the trigger while she has a stand-in."""
    names = "p q r t u v"
    near = " ".join(f"{name}-fs" for name in names.split())
    links = f"{near} {near.replace('fs', 'G')} fs-G Gv-G"
    with running(binary, links, off="Gv", kind=MeshWithValley) as mesh:
        payers, (stall,) = mesh[names], mesh["fs"]

        def pay(number: int) -> str:
            return payers[number % len(payers)].pay(stall, 1, words=f"Rent of stall {number}")

        with ThreadPoolExecutor(len(payers)) as pool:
            list(pool.map(pay, range(1530)))
        need(lambda: notes_in_history(stall) == 1530, "notes")
        settled(stall)
        mesh.cut(near)
        if trigger:
            mesh.bring_backlog("G")
            need(lambda: has_stand_in(stall), "stand-in")
        for sale in [pay(number) for number in range(1530, 1540)]:
            need(lambda: stall.entry(sale).get("note"), "note")  # noqa: B023
        for link in mesh.links.values():
            link.rate = 200_000
        need(lambda: not has_stand_in(stall) and stall.money().get("final") == GRANT + 1540, "end of the stand-in")
        kept = poll(lambda: notes_in_history(stall), lambda count: count == 1540, 15)
        return kept == 1540, f"her history has {kept} of the 1540 notes that it has shown"


@case
def full_stall_that_is_behind_refuses_a_code(binary, trigger):
    """A full stall has a route to the ledger, and with the trigger is behind. A customer who has just shopped
    elsewhere, and now has no radio, pays her request by code."""
    with running(binary, "p-G fs-G Gv-G", off="Gv", kind=MeshWithValley) as mesh:
        payer, stall, gateway = mesh["p fs G"]
        if trigger:
            mesh.bring_backlog("G")
        payer.see_final(payer.pay(gateway, 7))
        time.sleep(2)
        mesh.cut("p-G")
        sale = sign(payer, stall, 500, show_request(stall, payer, "rice", 500))
        status, answer = scan(stall, payer, sale)
        advice = tills_advice(stall, "rice", 500, 20)
        return status == 200, f"it is signed, its code gets {status} {answer.get('code')}, and the till says {advice}"


@case
def stand_in_forgets_the_day_that_she_has_offered(binary, trigger):
    """A cut-off full stall offers the day. Her customer pays out of range, and that arrives once the uplink is back.
    With the trigger the stall has a stand-in by then. She never restarts."""
    with running(binary, "p-G fs-G Gv-G", off="Gv", kind=MeshWithValley) as mesh:
        payer, stall, gateway = mesh["p fs G"]
        payer.pay(gateway, 1)  # the first send after a start has the exact minute
        mesh.cut("G-L")
        mesh.pass_hours(((int(time.time()) // DAY + 2.5) * DAY - time.time()) / 3600)
        need(lambda: "day=" in stall.call("request?key=probe&amount=1")["text"], "offer of the day")
        payer.pay(gateway, 1)
        name = show_request(stall, payer, "rice", 500)
        mesh.cut("p-G")
        sale = sign(payer, stall, 500, name)
        mesh.heal("G-L")
        if trigger:
            mesh.bring_backlog("G")
        assert poll(lambda: has_stand_in(stall), bool, 200 if trigger else 80) == trigger
        mesh.heal("p-G")
        stall.see_final(sale)
        need(lambda: stall.entry(sale).get("note"), "note")
        advice, entry = tills_advice(stall, "rice", 500, 20), stall.entry(sale)
        return advice == "accept", f"the till says {advice}, and the final sale is {entry['advice']} ({entry['check']})"


@case
def steady_trade_keeps_the_stand_in_away(binary, trigger):
    """A full stall falls behind. A customer in range pays her every 2 s, or in the control every 20 s."""
    with running(binary, "p-G p-fs fs-G Gv-G", off="Gv", kind=MeshWithValley) as mesh:
        payer, stall = mesh["p fs"]
        stall.see_final(payer.pay(stall, 5))
        mesh.bring_backlog("G")
        began, sales = time.monotonic(), []
        while time.monotonic() < began + 180 and not has_stand_in(stall):
            sales.append(payer.pay(stall, 10 + len(sales)))
            poll(lambda: has_stand_in(stall), bool, 2 if trigger else 20)
        if has_stand_in(stall):
            return True, f"it served her after {time.monotonic() - began:.0f} s"
        advice, paused = stall.entry(sales[0]).get("advice"), time.monotonic()
        need(lambda: has_stand_in(stall), "stand-in", 60)
        seen = f"she has none after 180 s, and her first sale is at {advice}"
        return False, f"{seen}. It came {time.monotonic() - paused:.0f} s after trade had paused"


if __name__ == "__main__":
    main()
