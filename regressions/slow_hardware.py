#!/usr/bin/env python3
"""A phone whose disk or radio is slow."""

import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import rig
from rigs.cases import case, main
from rigs.waiting import need, poll
from rigs.world import Mesh, Phone, running


def restart_on_slow_disk(mesh: Mesh, phone: Phone) -> Path:
    """Each of its syncs takes a millisecond for each byte of the file that this returns."""
    library, delay = mesh.folder / "slow_sync.so", mesh.folder / "sync-delay"
    subprocess.run(["cc", "-shared", "-fPIC", Path(__file__).parent / "rigs/slow_sync.c", "-o", library], check=True)
    preload = f'SLOW_SYNC="{delay}" LD_PRELOAD="{library}:'
    phone.binary.write_text(phone.binary.read_text().replace('LD_PRELOAD="', preload))
    phone.restart()
    phone.ready()
    return delay


@case
def slow_sync_ends_a_light_wallets_links(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A wallet's links share its thread. One sync takes 15 s, and a link that is silent for 10 s is given up."""
    with running(binary, "a-G s-a") as mesh, ThreadPoolExecutor() as pool:
        payer, stall, gateway = mesh["a s G"]
        delay = restart_on_slow_disk(mesh, payer)
        need(lambda: stall.status()["peers"] == 1 and gateway.status()["peers"] == 2, "links")
        delay.write_bytes(bytes(15_000 if trigger else 0))
        began, order, fewest = time.monotonic(), pool.submit(payer.pay, stall, 100), 3
        while not order.done():
            fewest = min(fewest, stall.status()["peers"] + gateway.status()["peers"])
            if time.monotonic() > began + 13:
                delay.write_bytes(b"")
            time.sleep(0.05)
        took = time.monotonic() - began
        assert took > 14 or not trigger, "no sync was slow"
        stall.see_final(order.result())
        return fewest == 3, f"{3 - fewest} links ended while a payment took {took:.0f} s"


@case
def burst_of_orders_on_a_slow_disk_gets_no_answer(binary: Path, trigger: bool) -> tuple[bool, str]:
    """Each sync takes 0.6 s, and 250 orders come at once. Each waits for 30 s, as P21 allows."""
    with running(binary, "a-G s-a") as mesh, ThreadPoolExecutor(250) as pool:
        payer, stall = mesh["a s"]
        delay = restart_on_slow_disk(mesh, payer)
        payer.pay(stall, 1)
        delay.write_bytes(bytes(600 if trigger else 0))
        payer.pay(stall, 1)
        began, order = time.monotonic(), {"to": stall.address, "amount": 1}
        statuses = list(pool.map(lambda number: payer.ask("payments", order, f"burst-{number}")[0], range(250)))
        assert set(statuses) <= {201, 202, None}, set(statuses)
        return None not in statuses, f"{statuses.count(None)} had no answer after {time.monotonic() - began:.0f} s"


def settle_over_slow_road(binary: Path, rate: int, queue_s: float) -> tuple[bool, str]:
    """One payment is saved in a cut-off hamlet. Its road then comes up, and stays up."""
    with running(binary, "a-s s-G") as mesh:
        payer, stall, gateway, ledger = mesh["a s G L"]
        road = mesh.links["s", "G"]
        mesh.cut("s-G")
        need(lambda: stall.status()["peers"] == gateway.status()["peers"] == 1, "cut")
        payment = payer.pay(stall, 100)
        road.rate, road.delay_s, rig.QUEUE_S = rate, 0.2, queue_s
        before, began = sum(road.bytes.values()), time.monotonic()
        mesh.heal("s-G")
        is_final = poll(lambda: ledger.payment(payment).get("final"), bool, 150)
        carried = sum(road.bytes.values()) - before
        state = "final" if is_final else "not final"
        return bool(is_final), f"{state} after {time.monotonic() - began:.0f} s and {carried} bytes, at {rate} B/s"


@case
def slow_road_with_a_buffer_carries_no_payment(binary: Path, trigger: bool) -> tuple[bool, str]:
    """The modem buffers 10 s, so each needless repeat holds up all else."""
    return settle_over_slow_road(binary, 300 if trigger else 2000, 10)


@case
def slow_road_with_no_buffer_carries_no_payment(binary: Path, trigger: bool) -> tuple[bool, str]:
    """It drops whatever comes while it is sending a full datagram."""
    return settle_over_slow_road(binary, 300 if trigger else 2000, 1)


if __name__ == "__main__":
    main()
