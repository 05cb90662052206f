#!/usr/bin/env python3
"""A wiped light wallet forks on the ledger's word, though the gateway on her route holds her last payment.

    backlog.py KESTREL [CASE...]

A gateway with a backlog passes queries on (`keeps_up` in device/src/node/full/serving.rs). The ledger lacks that backlog, and
its answer ends her wait (`has_best_answer` in light/src/wallet/own_head.rs). In the control the uplink stays down.
"""
import os
import random
import sys
import tempfile
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "bench"))
import rig

GATEWAY, RELAY, OWNER, ACCOUNTS = 1, 2, 3, 2000


def wiped_wallet_forks_behind_a_gateway_with_a_backlog(binary, is_control):
    rng, rows = random.Random(1), [f"0,all,0,{n},10000000,1" for n in range(1, ACCOUNTS)] + [f"1,a,{OWNER},10,777,1"]
    for second in range(2, 60_002):
        payer, payee = rng.sample(range(10, ACCOUNTS), 2)
        rows.append(f"{second},a,{payer},{payee},{rng.randrange(1, 9999)},1")
    rows.append(f"70000,a,11,{GATEWAY},5,0")  # Its claim is a new block that the ledger cannot anchor yet.
    with tempfile.TemporaryDirectory() as folder:
        trace, mesh = Path(folder) / "trace.csv", Path(folder) / "mesh"
        trace.write_text("\n".join(["time,side,payer,payee,amount,received", *rows, ""]))
        addresses = rig.forge(binary, trace, mesh, [GATEWAY, RELAY, OWNER], ["--settled-all"], [GATEWAY])
        ledger = rig.Node(binary, mesh, mesh / "ledger", "ledger", "ledger")
        gateway, relay, wallet = (rig.Node(binary, mesh, mesh / name, key) for name, key in zip("arw", (GATEWAY, RELAY, OWNER)))
        uplink = rig.Link(ledger, rate=3000, delay_s=0.3)
        uplink.up = not is_control
        gateway.flags += ["--ledger", uplink.address]
        relay.flags += ["--light", "--peer", f"{rig.HOST}:{gateway.port}"]
        wallet.flags += ["--light", "--peer", f"{rig.HOST}:{relay.port}"]
        try:
            for node, seconds in ((ledger, 8), (gateway, 0), (relay, 45), (wallet, 0)):
                node.start()
                time.sleep(seconds)
            if is_control:
                time.sleep(20)
                assert not wallet.status()["may_sign"], "with no uplink she must wait until she overrules"
                wallet.overrule()
            paid = rig.wait_for(lambda: wallet.call("payments", {"to": addresses[RELAY], "amount": 5}, "key"), 600, "payment")
            number = int(paid["id"].split(".")[1])
            time.sleep(3)
            return number == 3, f"her last block was 2, and she signs {number}; cheat={gateway.call(f'accounts/{addresses[OWNER]}')['cheat']}"
        finally:
            for node in (ledger, gateway, relay, wallet):
                node.kill()


if __name__ == "__main__":
    if len(sys.argv) < 2:
        sys.exit(__doc__)
    case = wiped_wallet_forks_behind_a_gateway_with_a_backlog
    (holds, what), (control, control_what) = (case(os.path.abspath(sys.argv[1]), is_control) for is_control in (False, True))
    print(f"{case.__name__}: {'held' if holds else 'BUG'}: {what}. Control: {'held' if control else 'FAILED'}: {control_what}")
    sys.exit(int(not (holds and control)))
