#!/usr/bin/env python3
"""A new full node does not serve its owner until it has downloaded everybody's history.

    behind.py KESTREL [CASE...]

Its one link is so slow that the download takes ten minutes. In the control the link is fast.
"""
import os
import random
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "bench"))
import rig
import rule

GATEWAY, OWNER, ACCOUNTS, GRANT = 1, 2, 2000, 10_000_000
SERVED_S = 240


def new_full_node_serves_its_owner_during_its_download(binary, is_control):
    rng, rows = random.Random(1), [f"0,all,0,{n},{GRANT},1" for n in range(1, ACCOUNTS)]
    for second in range(1, 150_000):
        payer, payee = rng.sample(range(10, ACCOUNTS), 2)
        rows.append(f"{second},all,{payer},{payee},{rng.randrange(1, 9999)},1")
    with tempfile.TemporaryDirectory() as folder:
        trace, mesh = Path(folder) / "trace.csv", Path(folder) / "mesh"
        trace.write_text("\n".join(["time,side,payer,payee,amount,received", *rows, ""]))
        addresses = rig.forge(binary, trace, mesh, [GATEWAY, OWNER], ["--settled-all"], [GATEWAY])
        ledger = rig.Node(binary, mesh, mesh / "ledger", "ledger", "ledger")
        gateway, phone = rig.Node(binary, mesh, mesh / "all", GATEWAY), rig.Node(binary, mesh, mesh / "new", OWNER)
        radio = rig.Link(gateway, rate=1_000_000 if is_control else 3000)
        radio.up = True
        gateway.flags += ["--ledger", f"{rig.HOST}:{ledger.port}"]
        phone.flags += ["--peer", radio.address]

        def pay(payer, payee, cents, seconds):
            order = {"to": addresses[payee], "amount": cents}
            return rig.wait_for(lambda: payer.call("payments", order, f"key{cents}"), seconds, "payment")["id"]

        def is_final(send):
            return (phone.call(f"payments/{send}") or {}).get("final")

        try:
            for node in (ledger, gateway, phone):
                node.start()
            sends = [pay(phone, GATEWAY, 7, SERVED_S), pay(gateway, OWNER, 20, 60)]
            rig.wait_for(lambda: all(map(is_final, sends)), 60, "finality")
            assert is_control or not phone.status()["caught_up"], "the download was too quick to show anything"

            radio.rate = 1_000_000

            def has_caught_up():
                rule.require(all(map(is_final, sends)), "a final payment was taken back")
                return not list(phone.data.glob("stand-in-*")) and phone.status()["caught_up"]

            rig.wait_for(has_caught_up, 240, "end of the download")
            account = lambda: phone.call(f"accounts/{addresses[OWNER]}") or {}
            rig.wait_for(lambda: account().get("final_balance") == GRANT + 13, 60, "right balance")
            rule.require(not account()["forked"] and not account()["cheat"], "she has forked")
            return True, "she paid, was paid, and saw both final"
        except rule.Wrong as wrong:
            return False, wrong
        finally:
            for node in (ledger, gateway, phone):
                node.kill()


if __name__ == "__main__":
    if len(sys.argv) < 2:
        sys.exit(__doc__)
    case, binary = new_full_node_serves_its_owner_during_its_download, os.path.abspath(sys.argv[1])
    with ThreadPoolExecutor() as pool:
        (holds, what), (control, control_what) = pool.map(lambda is_control: case(binary, is_control), (False, True))
    print(f"{case.__name__}: {'held' if holds else 'BUG'}: {what}. Control: {'held' if control else 'FAILED'}: {control_what}")
    sys.exit(int(not (holds and control)))
