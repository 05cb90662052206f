#!/usr/bin/env python3
"""What a phone does to a process, and a server does not: it sleeps, and it forbids some system calls."""

import contextlib
import json
import os
import re
import signal
import struct
import subprocess
import time
import urllib.request
from pathlib import Path

from rigs.cases import case, main
from rigs.waiting import need, poll
from rigs.world import GRANT, rig, running, told

# Links rest a minute after the last call or payment.
UNTIL_REST_S = 65


def sleep(phone, seconds, stops_clock):
    """SIGSTOP. With `stops_clock` the monotonic clock stands still meanwhile, as it does while a phone is suspended."""
    phone.process.send_signal(signal.SIGSTOP)
    time.sleep(seconds + 0.2)
    if stops_clock:
        with open(phone.clock, "r+b") as file:
            every_clock, calendar = struct.unpack("qq", file.read())
            file.seek(0)
            file.write(struct.pack("qq", every_clock - seconds, calendar + seconds))
    phone.process.send_signal(signal.SIGCONT)


def restart_as_on_android(mesh, phone):
    subprocess.run(["cc", Path(__file__).parent / "rigs" / "android.c", "-o", mesh.folder / "android"], check=True)
    phone.binary.write_text(phone.binary.read_text().replace(" exec ", f' exec "{mesh.folder}/android" '))
    phone.restart()


@case
def waking_stall_accepts_spent_money(binary, trigger):
    """A stall with its page open sleeps for 30 s, and is shown spent money as it wakes. Its relay's route returns 7 s
    later. In the control the process is only stopped, so its clock runs on."""
    with running(binary, "r-G s-r w-G c-G c-w c-s") as mesh:
        stall, cheat, gateway = mesh["s c G"]
        mesh.cut("w-G c-w c-s")
        cheat.back_up()
        gateway.see_final(cheat.pay(gateway, GRANT))
        cheat.kill()
        mesh.cut("c-G")
        time.sleep(12)
        mesh.heal("c-w")
        cheat.restart("old")
        send = cheat.pay(stall, 500)
        mesh.cut("c-w")
        for _ in range(10):
            stall.status()
            time.sleep(0.3)

        mesh.cut("s-r r-G")
        sleep(stall, 30, stops_clock=trigger)
        mesh.heal("s-r c-s")
        woke, seen = time.monotonic(), {}
        while (now := time.monotonic() - woke) < 90 and "refuse" not in seen:
            mesh.cut("r-G", up=now >= 7)
            if advice := stall.entry(send).get("advice"):
                seen.setdefault(advice, round(now, 1))
            time.sleep(0.1)
        assert "refuse" in seen, f"the stall never learnt that the money was spent: {seen}"
        return "accept" not in seen, f"the advice, by seconds after waking: {seen}"


@case
def resting_stall_accepts_spent_money(binary, trigger):
    """A stall and its relay rest, so neither notices that their link has gone. She opens her page and is shown spent
    money. The link returns 12 s later. In the control her page has been open all along."""
    with running(binary, "r-G s-r w-G c-G c-w c-s") as mesh:
        stall, cheat, gateway = mesh["s c G"]
        mesh.cut("w-G c-w c-s")
        cheat.back_up()
        gateway.see_final(cheat.pay(gateway, GRANT))
        cheat.kill()
        mesh.cut("c-G")
        time.sleep(12)
        mesh.heal("c-w")
        cheat.restart("old")
        send = cheat.pay(stall, 500)
        mesh.cut("c-w")
        for _ in range(UNTIL_REST_S - 12):
            trigger or stall.status()
            time.sleep(1)

        mesh.cut("s-r")
        mesh.heal("c-s")
        began, seen = time.monotonic(), {}
        while (now := time.monotonic() - began) < 90 and "refuse" not in seen:
            mesh.cut("s-r", up=now >= 12)
            if advice := stall.entry(send).get("advice"):
                seen.setdefault(advice, round(now, 1))
            time.sleep(0.1)
        assert "refuse" in seen, f"the stall never learnt that the money was spent: {seen}"
        return "accept" not in seen, f"the advice, by seconds after she opened her page: {seen}"


def restart_beside_witness(binary, rests, loses_callers):
    """Only a wallet that has dialled the owner has her last payment. She restarts on an old disk just after its ping,
    and another neighbour answers at once."""
    with running(binary, "w-o o-i o-G w-G i-G") as mesh:
        owner, witness, other = mesh["o w i"]
        owner.back_up()
        owner.ready()
        mesh.cut("o-i o-G w-G i-G")
        first = owner.pay(witness, 500)
        for _ in range(UNTIL_REST_S):
            rests or witness.status()
            time.sleep(1)
        link = mesh.links["w", "o"]
        packets = link.packets[link.far]
        poll(lambda: link.packets[link.far], lambda now: now > packets, 40)
        time.sleep(1)

        mesh.heal("o-i")
        if loses_callers:
            owner.kill()
            (mesh.folder / "keys/2.key.callers").unlink()
        owner.restart("old")
        second = owner.pay(other, 300)
        numbers = [int(send.split(".")[1]) for send in (first, second)]
        return numbers[0] < numbers[1], f"the two payments have the sequence numbers {numbers}"


@case
def old_disk_forks_beside_a_resting_witness(binary, trigger):
    """In the control the witness is kept awake."""
    return restart_beside_witness(binary, rests=trigger, loses_callers=False)


@case
def old_disk_with_no_list_of_callers_forks(binary, trigger):
    """She has lost the list of those who had dialled her too. In the control the witness is kept awake."""
    return restart_beside_witness(binary, rests=trigger, loses_callers=True)


@case
def power_cut_takes_the_list_of_callers(binary, trigger):
    """The list keeps only what was synced. Without it the owner would wait 40 s. In the control she is only killed."""
    with running(binary, "w-o o-G") as mesh:
        owner, library = mesh.nodes["o"], mesh.folder / "synced_callers.so"
        callers, synced = (mesh.folder / f"keys/2.key.callers{ending}" for ending in ("", ".synced"))
        source = Path(__file__).parent / "rigs/synced_callers.c"
        subprocess.run(["cc", "-shared", "-fPIC", source, "-o", library], check=True)
        owner.binary.write_text(owner.binary.read_text().replace('LD_PRELOAD="', f'LD_PRELOAD="{library} '))
        owner.kill()
        callers.unlink()
        owner.restart("empty")
        need(lambda: (owner.status() or {}).get("peers") == 2, "links")
        owner.kill()
        if trigger:
            os.truncate(callers, synced.stat().st_size if synced.exists() else 0)
        owner.restart()
        owner.ready()
        log = Path(f"{owner.data}.log").read_text()
        return "the list of callers cannot be read" not in log, f"her log ends: {log[-300:]}"


@case
def napping_stall_never_ends_a_check(binary, trigger):
    """A stall wakes to find itself cut off, and is paid honestly. It then runs for 4 s in every 10. In the control it
    stays awake."""
    with running(binary, "s-G b-s") as mesh:
        stall, buyer = mesh["s b"]
        stall.see_final(buyer.pay(stall, 1))
        mesh.cut("s-G")
        sleep(stall, 15, stops_clock=True)
        send, began = buyer.pay(stall, 500), time.monotonic()
        for _ in range(13):
            entry = poll(lambda: stall.entry(send), lambda entry: entry.get("advice") == "accept", 4)
            if entry.get("advice") == "accept":
                break
            if trigger:
                sleep(stall, 6, stops_clock=True)
        if entry.get("check") == "unchecked":
            # The check has ended in time. The ledger was in reach, so the advice also waits up to 60 s for finality.
            entry = stall.advice(send, max(0, began + 62 - time.monotonic()))
        assert entry, f"the stall does not list the payment: {stall.ask(f'history/{send}')}"
        return entry.get("advice") == "accept", f"after {time.monotonic() - began:.0f} s the advice is {told(entry)}"


@case
def scanning_a_code_kills_the_node_on_android(binary, trigger):
    """A wallet scans its own request."""
    with running(binary, "s-G") as mesh:
        (stall,) = mesh["s"]
        if trigger:
            restart_as_on_android(mesh, stall)
        code = stall.call("request?amount=250")
        dark = {(int(x), int(y)) for x, y in re.findall(r"M(\d+) (\d+)", code["path"])}
        modules = [pixel // 4 - 4 for pixel in range(4 * (code["size"] + 8))]
        picture = bytes(0 if (x, y) in dark else 255 for y in modules for x in modules)
        url = f"http://{rig.HOST}:{stall.api_port}/v1/request/scan?width={len(modules)}"
        headers = {"Authorization": f"Bearer {(stall.data / 'api-token').read_text()}"}
        text = None
        with contextlib.suppress(OSError):
            text = json.load(rig.HTTP.open(urllib.request.Request(url, picture, headers), timeout=30))["text"]
        return text == code["text"], f"it read {text}, and the node {'runs' if stall.status() else 'has died'}"


@case
def discovery_fails_silently_on_android(binary, trigger):
    """A wallet that may not list its network interfaces must say so, and its app must be able to name a peer."""
    with running(binary, "a-G b-G") as mesh:
        a, b = mesh["a b"]
        mesh.cut("a-G")
        a.flags.append("--discover")
        if trigger:
            restart_as_on_android(mesh, a)
        else:
            a.restart()
        has_warned = "no phones will be found nearby" in Path(f"{a.data}.log").read_text()
        if not trigger:
            return not has_warned, f"warned={has_warned}"

        def has_peers(count, method):
            status, _ = a.ask(f"peers/{rig.HOST}:{b.port}", method=method)
            return status == 200 and poll(lambda: a.status()["peers"] == count, bool, 30)

        follows = has_warned and has_peers(1, "PUT") and has_peers(0, "DELETE")
        return follows, f"warned={has_warned}, and a peer could be added and removed={follows}"


def start_where_no_file_can_grow(binary, trigger, name):
    """As over a quota, room that is freed cannot be had again."""
    with running(binary, "a-G") as mesh:
        (phone,), library = mesh[name], mesh.folder / "no_growth.so"
        source = Path(__file__).parent / "rigs/no_growth.c"
        subprocess.run(["cc", "-shared", "-fPIC", "-o", library, source, "-ldl"], check=True)
        phone.kill()
        phone.binary.write_text(phone.binary.read_text().replace('LD_PRELOAD="', f'LD_PRELOAD="{library} '))
        if trigger:
            Path(f"{phone.data}.full").touch()
        phone.start()
        status = poll(phone.status, bool, 30)
        return bool(status), Path(f"{phone.data}.log").read_text().splitlines()[-1]


@case
def node_exits_on_a_disk_where_no_file_can_grow(binary, trigger):
    return start_where_no_file_can_grow(binary, trigger, "a")


@case
def ledger_exits_on_a_disk_where_no_file_can_grow(binary, trigger):
    return start_where_no_file_can_grow(binary, trigger, "L")


if __name__ == "__main__":
    main()
