#!/usr/bin/env python3
"""Notes, retries and histories, as a stall's and a payer's programs see them."""

import itertools
import json
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from rigs.cases import case, main
from rigs.sales import show_request, tills_advice
from rigs.waiting import need
from rigs.world import Phone, pay_often, running, settled


@case
def crash_before_the_note_leaves_a_paid_sale_uncounted(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A payer is killed once she has signed, with the trigger before her note is on disk. She then looks the order up,
    as the page does."""
    with running(binary, "p-G s-G p-s") as mesh:
        payer, stall = mesh["p s"]
        order = {"to": stall.address, "amount": 500, "request": show_request(stall, payer, "rice", 500)}
        mesh.cut("p-G p-s")
        payer.order(stall, 500, "rice", until=(202,), request=order["request"])
        payer.kill()
        if trigger:
            (payer.data / f"notes-{payer.address}.log").unlink()
        mesh.heal()
        payer.start()
        payer.ready()
        payment = need(lambda: payer.ask("orders/find", order, "rice")[1].get("id"), "payment", 30)
        stall.see_final(payment)
        advice = tills_advice(stall, "rice", 500, 30)
        again = payer.order(stall, 500, request=order["request"])[1].get("code")
        note = stall.entry(payment)["note"]
        return advice == "accept", f"it is final, with the note {note}; the till says {advice}; a new scan gets {again}"


@case
def other_peoples_sales_keep_a_quiet_till_from_counting(binary: Path, trigger: bool) -> tuple[bool, str]:
    """Five payers each pay a stall three links away once a second, with the trigger with a note. After 75 s a quiet
    stall beside their gateway makes three sales to somebody else."""
    with running(binary, "a-G b-G c-G d-G e-G r-G t-r s-G x-G") as mesh, ThreadPoolExecutor(5) as pool:
        busy, stall, customer = mesh["t s x"]
        is_over = threading.Event()

        def shop(payer: Phone) -> None:
            while not is_over.wait(1):
                payer.pay(busy, 10, words="bread" if trigger else "")

        shoppers = [pool.submit(shop, payer) for payer in mesh["a b c d e"]]
        try:
            time.sleep(75)
            seen = []
            for key in "rice", "oil", "salt":
                stall.see_final(customer.pay(stall, 500, request=show_request(stall, customer, key, 500)))
                seen.append(tills_advice(stall, key, 500, 30))
        finally:
            is_over.set()
        for shopper in shoppers:
            shopper.result()
        return seen == ["accept"] * 3, f"30 s after each payment is final there, the till says {seen}"


@case
def retry_of_a_paid_part_gets_422_after_a_lost_disk(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A payer pays 2.00, with the trigger towards a request for 4.00. She loses her disk, and repeats that order."""
    with running(binary, "p-G s-G p-s") as mesh:
        payer, stall = mesh["p s"]
        name = show_request(stall, payer, "rice", 400) if trigger else None
        payer.pay(stall, 200, "half", request=name)
        settled(payer, stall)
        payer.restart("empty")
        payer.ready()
        time.sleep(5)
        status, answer = payer.order(stall, 200, "half", request=name)
        return status in (201, 409), mesh.short(f"the retry gets {status} {answer.get('code')}: {answer.get('detail')}")


@case
def refilling_history_is_called_complete(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A light stall has had 8,400 payments, or 6,000 in the control, and loses her disk."""
    with running(binary, "p-G s-G p-s", rate=5e6) as mesh:
        payer, stall = mesh["p s"]
        pay_often(payer, stall, 8400 if trigger else 6000)
        settled(payer, stall)
        stall.restart("empty")
        stall.ready()
        complete = []
        for _ in range(40):
            pages = [stall.call("history?limit=500")]
            while pages[-1] and pages[-1]["next"]:
                pages.append(stall.call(f"history?limit=500&before={pages[-1]['next']}"))
            if all(page and not page["incomplete"] for page in pages):
                complete.append(sum(len(page["payments"]) for page in pages))
            time.sleep(1)
        lengths = [length for length, _ in itertools.groupby(complete)]
        assert lengths, "the history was never complete"
        return len(lengths) == 1, f"with `incomplete: false` it lists, in turn, {lengths} payments"


@case
def history_command_hides_that_it_is_incomplete(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A light stall with 3,000 payments restarts, with the trigger on an empty disk. She is then cut off."""
    with running(binary, "p-G s-G", rate=5e6) as mesh:
        payer, stall = mesh["p s"]
        pay_often(payer, stall, 3000)
        settled(payer, stall)
        stall.restart("empty" if trigger else None)
        mesh.links["s", "G"].delay_s = 0.2
        stall.ready()
        need(stall.money, "balance")
        mesh.cut("s-G")
        time.sleep(3)
        done = mesh.run("history", "--all", "--json", "--data", stall.data)
        count = len(json.loads(done.stdout))
        return (
            count >= 3000 or done.returncode != 0 or bool(done.stderr),
            f"`history --all` lists {count}, exits with {done.returncode}, and warns {done.stderr!r}; "
            f"the API's `incomplete` is {stall.call('history')['incomplete']}",
        )


if __name__ == "__main__":
    main()
