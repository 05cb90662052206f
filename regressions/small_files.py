#!/usr/bin/env python3
"""A small file is damaged, or its disk refuses a write."""

import subprocess
import time
from pathlib import Path

import rigs
from rigs.cases import case, main
from rigs.console import funded_phones
from rigs.programme import Programme
from rigs.sales import show_request, till, tills_advice
from rigs.waiting import need, poll
from rigs.world import Mesh, Phone, running, settled


def start_under_quota(mesh: Mesh, node: Phone) -> Path:
    """Starts a node whose disk is full for as long as the returned file exists."""
    library, source = mesh.folder / "no_growth.so", Path(rigs.__file__).with_name("no_growth.c")
    subprocess.run(["cc", "-shared", "-fPIC", source, "-o", library, "-ldl"], check=True)
    node.binary.write_text(node.binary.read_text().replace('LD_PRELOAD="', f'LD_PRELOAD="{library} '))
    node.keeps_guard = True
    node.start()
    node.ready()
    need(node.money, "balance")
    return Path(f"{node.data}.full")


@case
def request_opened_on_a_full_disk_is_forgotten(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A stall opens a request, with the trigger while her disk is full for a moment. It is paid during a restart."""
    with running(binary, "p-G s-G p-s", off="s") as mesh:
        payer, stall = mesh["p s"]
        full = start_under_quota(mesh, stall)
        if trigger:
            full.touch()
        status = stall.ask("requests/rice?amount=500", method="PUT")[0]
        full.unlink(missing_ok=True)
        time.sleep(10)
        name = show_request(stall, payer, "rice", 500)
        stall.stop()
        sale = payer.pay(stall, 500, request=name)
        stall.start()
        stall.ready()
        stall.see_final(sale)
        need(lambda: stall.entry(sale).get("note"), "note")
        advice = tills_advice(stall, "rice", 500, 20)
        by_hand = stall.ask("requests/rice/answer", {"id": sale}, method="PUT")[0]
        again = payer.order(stall, 500, request=name)[1].get("code")
        seen = f"opening got {status}, the till says {advice}, counting by hand gets {by_hand}"
        return advice == "accept", f"{seen}, and paying again {again}"


def count_twice(binary: Path, fault: str | None) -> tuple[bool, str]:
    """Two requests are open, and a payment names neither. She counts it for one, and after a restart for the other."""
    with running(binary, "p-G s-G p-s", off="s") as mesh:
        payer, stall = mesh["p s"]
        full = start_under_quota(mesh, stall)
        for key in ("rice", "oil"):
            till(stall, key, 500)
        sale = payer.pay(stall, 500)
        stall.see_final(sale)
        settled(stall)
        time.sleep(3)

        def count_for(key: str) -> tuple[int | None, str | None]:
            status = stall.ask(f"requests/{key}/answer", {"id": sale}, method="PUT")[0]
            return status, tills_advice(stall, key, 500, 10)

        if fault == "full":
            full.touch()
        rice = count_for("rice")
        stall.stop()
        full.unlink(missing_ok=True)
        if fault == "damage":
            notes = stall.data / f"notes-{stall.address}.log"
            damaged = bytearray(notes.read_bytes())
            damaged[-10] ^= 1
            notes.write_bytes(damaged)
        stall.start()
        stall.ready()
        oil = count_for("oil")
        seen = f"rice got {rice}, and oil {oil}. Rice now has {till(stall, 'rice', 500)['paid']} paid"
        return not rice == oil == (200, "accept"), seen


@case
def full_disk_lets_one_payment_answer_two_requests(binary: Path, trigger: bool) -> tuple[bool, str]:
    """With the trigger her disk is full from the first count until the restart."""
    return count_twice(binary, "full" if trigger else None)


@case
def flipped_bit_lets_one_payment_answer_two_requests(binary: Path, trigger: bool) -> tuple[bool, str]:
    """With the trigger one bit of her notes' log flips while the node is stopped."""
    return count_twice(binary, "damage" if trigger else None)


@case
def flipped_bit_raises_a_stalls_limit(binary: Path, trigger: bool) -> tuple[bool, str]:
    """The notice gives every stall a limit of 5.00. One bit of the word `default` flips in her `KEY.limit`. In a
    cut-off village she is then paid 40.00."""
    with Programme(binary) as office:
        office.ok("notice", "--currency", "KES", "--time-zone", "UTC", "--first-limit", 500, "--data", "agency")
        for name in ("payer", "stall"):
            office.enrol(name)
        funded_phones(office, "payer", "stall")
        need(lambda: office.get("stall", "wallet").get("limit") == 500, "limit of the notice")
        office.stop("kiosk", "stall")
        if trigger:
            copy = bytearray((office.dir / "stall.key.limit").read_bytes())
            copy[copy.index(b"default")] ^= 1
            (office.dir / "stall.key.limit").write_bytes(copy)
        office.start("kiosk")
        office.start("stall", "--light", near="kiosk")
        sale = office.pay("payer", "stall", 4000)
        advice = poll(
            lambda: office.get("stall", f"history/{sale}").get("advice"), lambda it: it not in (None, "wait"), 150
        )
        wallet = office.get("stall", "wallet")
        return (
            advice == "risky",
            f"her limit is {wallet['limit']} ({wallet['limit_origin']}), and the advice is {advice}",
        )


if __name__ == "__main__":
    main()
