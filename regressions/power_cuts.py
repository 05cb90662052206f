#!/usr/bin/env python3
"""A power cut takes a write that was not synced, or tears one."""

import os
import random
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import rigs
from rigs.cases import case, main
from rigs.quota import restart_under_quota
from rigs.sales import show_request, till
from rigs.waiting import need
from rigs.waived_debts import forget_the_road
from rigs.world import running, settled
from slow_hardware import restart_on_slow_disk

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "bench"))
import lost_writes


def await_growth(file: Path) -> int:
    """Returns the file's length before that."""
    length = file.stat().st_size
    need(lambda: file.stat().st_size > length, f"write to {file.name}", 60)
    return length


class LosesAll(random.Random):
    """With this a power cut takes every write that was not synced."""

    def random(self) -> float:
        return 0


@case
def power_cut_lets_a_wallet_pay_beyond_a_request(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A wallet reads a request for 5.00, and loses power. The control is only killed. Its client then orders 50.00."""
    with running(binary, "p-G s-G p-s", off="p") as mesh:
        payer, stall = mesh["p s"]
        files = [payer.data, Path(f"{payer.flags[3]}*")]
        disk = lost_writes.Disk(lost_writes.build(mesh.folder), str(binary), mesh.folder / "synced", files)
        disk.sync_all()
        payer.binary, payer.keeps_guard = disk.launcher, True
        payer.start()
        payer.ready()
        time.sleep(10)
        name = show_request(stall, payer, "rice", 500)
        time.sleep(2)
        payer.kill()
        if trigger:
            disk.cut_power(LosesAll())
        payer.start()
        payer.ready()
        status, answer = payer.order(stall, 5000, request=name)
        return status == 422, f"5000 for a request of 500 gets {status} {answer.get('code')}"


@case
def torn_write_makes_a_light_stall_disown_her_claim(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A cut-off light stall loses power while her log is syncing the records of a claim. The sale is not served yet.
    With the trigger the disk keeps two thirds of that write, and in the control none of it."""
    with running(binary, "p-s s-G p-G") as mesh:
        payer, stall = mesh["p s"]
        library, delay = mesh.folder / "slow_sync.so", mesh.folder / "delay"
        subprocess.run(
            ["cc", "-shared", "-fPIC", Path(rigs.__file__).with_name("slow_sync.c"), "-o", library], check=True
        )
        launcher = stall.binary.read_text()
        stall.binary.write_text(launcher.replace('LD_PRELOAD="', f'SLOW_SYNC="{delay}" LD_PRELOAD="{library} '))
        forget_the_road(mesh, "s-G p-G")
        time.sleep(20)
        stall.ask("requests/rice?amount=500&will_serve=true", method="PUT")
        name = show_request(stall, payer, "rice", 500)
        # After a start she claims only once she is ready, so nothing else is being written then.
        stall.keeps_guard = True
        stall.restart()
        sale = payer.pay(stall, 500, request=name)
        time.sleep(1.5)
        assert not stall.status()["may_sign"]
        wallet_log, log = (stall.data / f"{kind}-{stall.address}.log" for kind in ("wallet", "light"))
        delay.write_bytes(bytes(1000))
        await_growth(wallet_log)
        synced = await_growth(log)
        stall.kill()
        delay.unlink()
        os.truncate(log, synced + (log.stat().st_size - synced) * 2 // 3 * trigger)
        stall.start()
        stall.ready()
        entry, at_till = stall.advice(sale), till(stall, "rice", 500)["advice"]
        mesh.heal()
        stall.see_final(sale)
        last = stall.advice(sale)["advice"]
        seen = f"the sale is {entry['advice']} ({entry['check']}), her till says {at_till}, and once final it is {last}"
        return (entry["advice"], at_till, last) == ("accept",) * 3, seen


@case
def power_cut_and_a_full_disk_leave_a_payer_waiting_for_good(binary: Path, trigger: bool) -> tuple[bool, str]:
    """The power fails while a send is synced, and the wallet log loses it. Her disk is full when she starts. She
    makes room and restarts, with the trigger only once she has been paid in between."""
    with running(binary, "p-G s-G") as mesh, ThreadPoolExecutor() as pool:
        payer, stall = mesh["p s"]
        full = restart_under_quota(mesh, payer)
        delay = restart_on_slow_disk(mesh, payer)
        payer.pay(stall, 7)
        settled(payer)
        time.sleep(5)
        log = payer.data / f"wallet-{payer.address}.log"
        delay.write_bytes(bytes(3000))
        growth = pool.submit(await_growth, log)
        time.sleep(0.5)
        pool.submit(payer.ask, "payments", {"to": stall.address, "amount": 500}, "rice")
        synced = growth.result()
        time.sleep(1)
        payer.kill()
        delay.unlink()
        os.truncate(log, synced)
        full.touch()
        payer.start()
        need(payer.status, "start")
        time.sleep(5)
        if trigger:
            full.unlink()
        stall.pay(payer, 5)
        time.sleep(10)
        payer.stop()
        full.unlink(missing_ok=True)
        payer.start()
        status, answer = payer.order(stall, 500, "rice", seconds=125)
        return (
            status == 201,
            f"her order gets {status} {answer.get('code')}, and she waits for {payer.status()['waits_for']}",
        )


if __name__ == "__main__":
    main()
