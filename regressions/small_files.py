#!/usr/bin/env python3
"""A small file is damaged, or its disk refuses a write."""

import time
from pathlib import Path

from rigs.cases import case, main
from rigs.console import funded_phones
from rigs.old_release import stopped_mesh
from rigs.programme import Programme
from rigs.quota import start_under_quota
from rigs.sales import show_request, till, tills_advice
from rigs.waiting import need, poll
from rigs.world import running, settled

PAGE = 4096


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
        sale = payer.pay(stall, 500, words="Two kilos")
        stall.see_final(sale)
        need(lambda: stall.entry(sale).get("note"), "note")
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
            for log in (stall.data / f"{name}-{stall.address}.log" for name in ("notes", "wallet")):
                damaged = bytearray(log.read_bytes())
                damaged[-10] ^= 1
                log.write_bytes(damaged)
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
    """With the trigger one bit flips in her notes' log, and one in her wallet log, while the node is stopped."""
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


@case
def small_files_of_format_11_open_whole(binary: Path, trigger: bool) -> tuple[bool, str]:
    """None is called damaged. With the trigger the notes, which had the answers, are lost after the first start."""
    with stopped_mesh(binary, "small-files-7fb22dc0", 1799600839) as mesh:
        gateway, stall = mesh["G s"]
        gateway.start()
        stall.start()
        stall.ready()
        (sale,) = need(lambda: till(stall, "rice", 500).get("payments"), "sale")
        stall.stop()
        if trigger:
            (stall.data / f"notes-{stall.address}.log").unlink()
        stall.start()
        stall.ready()
        seen = [
            sale["note"]["words"],
            till(stall, "rice", 500)["paid"],
            stall.ask("requests/oil/answer", {"id": sale["id"]}, method="PUT")[0],
            stall.call("wallet")["limit"],
            stall.call("page-storage")["entries"],
            [stall.ask("wallet/unlock", {"pin": pin})[0] for pin in ("0000", "2468")],
            any("damaged" in Path(f"{node.data}.log").read_text() for node in (gateway, stall)),
            all(Path(f"{stall.keys}/4.key.{it}").read_bytes().startswith(b"checksum") for it in ("limit", "callers")),
        ]
        return seen == ["Two kilos", 500, 409, 700, {"name": "Amina"}, [403, 200], False, True], str(seen)


@case
def bad_page_lets_one_payment_answer_two_requests(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A stall counts a payment, and is killed. With the trigger her wallet log's last page is then zeros."""
    with running(binary, "p-G s-G") as mesh:
        payer, stall = mesh["p s"]
        for key in ("rice", "oil"):
            till(stall, key, 500)
        sale = payer.pay(stall, 500)
        stall.see_final(sale)
        settled(stall)
        time.sleep(5)
        log = stall.data / f"wallet-{stall.address}.log"
        before = log.stat().st_size
        assert stall.ask("requests/rice/answer", {"id": sale}, method="PUT")[0] == 200
        time.sleep(15)
        stall.kill()
        content = log.read_bytes()
        last_page = (len(content) - 1) // PAGE * PAGE
        if trigger:
            log.write_bytes(content[:last_page].ljust(len(content), b"\0"))
        stall.start()
        stall.ready()
        oil = stall.ask("requests/oil/answer", {"id": sale}, method="PUT")[0]
        paid = till(stall, "rice", 500)["paid"]
        return oil == 409, f"the log grew from {before} to {len(content)}. Oil gets {oil}, and rice has {paid} paid"


if __name__ == "__main__":
    main()
