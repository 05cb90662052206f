#!/usr/bin/env python3
"""A phone whose disk is slow."""

import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from rigs.cases import case, main
from rigs.waiting import need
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


if __name__ == "__main__":
    main()
