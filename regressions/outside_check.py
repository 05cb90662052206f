#!/usr/bin/env python3
"""What the recorded runs of bench/history_all.py have found."""

import shutil
import subprocess
import tempfile
from pathlib import Path

import notaries
import rig
from rigs.cases import case, main
from rigs.waiting import need, poll
from rigs.world import GRANT, pay_often, running, settled


@case
def old_gateway_tells_anothers_stale_balance(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A gateway restarts beside a light wallet, and its uplink is a satellite's. A client asks at once for the balance
    of a payer. With the trigger the gateway's disk and guard are from before her final payment."""
    with running(binary, "p-G s-G") as mesh:
        payer, stall, gateway = mesh["p s G"]
        gateway.back_up()
        gateway.ready()
        gateway.see_final(payer.pay(stall, 500))
        payer.stop()
        mesh.links["G", "L"].delay_s = 0.6
        gateway.restart("old" if trigger else None)
        told = need(lambda: gateway.call(f"accounts/{payer.address}"), "balance")["final_balance"]
        return told == GRANT - 500, f"its first answer has a final balance of {told}"


@case
def empty_mirror_is_refilled_with_a_sync_for_each_checkpoint(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A ledger has 1,000 checkpoints, and answers nothing until its mirror has them too. With the trigger that is
    empty, as after a restore. Each sync of a database takes a byte off the file `fuse`."""
    rig.HOST = rig.own_host()
    with tempfile.TemporaryDirectory() as scratch:
        folder = Path(scratch)
        rows = ["time,side,payer,payee,amount,received", "0,all,0,1,1000,1", "0,all,0,2,1000,1"]
        (folder / "trace.csv").write_text("\n".join(rows + [f"{second},all,1,2,1,1" for second in range(1, 1000)]))
        rig.forge(binary, folder / "trace.csv", folder / "mesh", [1], ["--settled-all"])
        if not trigger:
            shutil.copytree(folder / "mesh/ledger", folder / "mirror")
        source, launcher = Path(__file__).parent / "rigs/die_at_sync.c", folder / "launcher"
        subprocess.run(["cc", "-shared", "-fPIC", source, "-o", folder / "count.so"], check=True)
        launcher.write_text(f'#!/bin/sh\ncd "{folder}" && LD_PRELOAD=./count.so exec "{binary}" "$@"\n')
        launcher.chmod(0o755)
        (folder / "fuse").write_bytes(bytes(10_000))
        ledger = rig.Node(launcher, folder / "mesh", folder / "mesh/ledger", "ledger", "ledger")
        ledger.flags += ["--mirror", folder / "mirror", "--notaries", folder / "notaries.json"]
        notaries.appoint(binary, folder / "mesh/network.json", folder / "mesh/keys/0.key", folder / "notaries.json")
        ledger.start()
        try:
            need(ledger.status, "answer", 600)
        finally:
            ledger.kill()
        syncs = 10_000 - (folder / "fuse").stat().st_size
        return syncs < 200, f"{syncs} syncs came before its first answer"


@case
def damaged_list_of_callers_is_trusted(binary: Path, trigger: bool) -> tuple[bool, str]:
    """`KEY.callers` is damaged. With the trigger its last three bytes are zeros. In the control they are missing."""
    with running(binary, "p-s s-G") as mesh:
        stall = mesh.nodes["s"]
        callers = Path(f"{stall.flags[stall.flags.index('--key') + 1]}.callers")
        need(lambda: len(callers.read_bytes()) > 3, "list of callers")
        stall.stop()
        callers.write_bytes(callers.read_bytes()[:-3] + bytes(3 if trigger else 0))
        log = Path(f"{stall.data}.log")
        log.unlink()
        stall.start()
        need(lambda: (stall.status() or {}).get("peers"), "link")
        is_noticed = "the list of callers cannot be read" in log.read_text()
        return is_noticed, f"the wallet {'notices' if is_noticed else 'does not notice'} the damage"


@case
def confirmed_refund_is_shown_as_a_sale(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A stall refunds a sale while the uplink is down. With the trigger she has made so many payments since the cut
    that her customer's light wallet gets a confirmation in place of the proof."""
    with running(binary, "c-r r-G s-G") as mesh:
        customer, stall, gateway = mesh["c s G"]
        sale = customer.pay(stall, 500)
        stall.see_final(sale)
        settled(customer, stall)
        mesh.cut("G-L")
        pay_often(stall, gateway, 400 if trigger else 1)
        refund = need(lambda: stall.ask(f"history/{sale}/refund", method="POST")[1].get("id"), "refund")
        counted_by = "shown" if trigger else "verdict"
        entry = poll(lambda: customer.entry(refund), lambda it: it.get(counted_by) == "applied")
        assert entry.get(counted_by) == "applied", "the refund did not arrive"
        is_refund = entry["refunds"] == sale and not entry["advice"]
        return is_refund, f"it is shown as a {'refund' if is_refund else 'sale'}, with the advice {entry['advice']}"


if __name__ == "__main__":
    main()
