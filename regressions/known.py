#!/usr/bin/env python3
"""Faults that the documents admit, on real processes. None needs an attacker.

    known.py KESTREL [CASE...]

Each case runs twice: with its trigger, and as a control without it. Exits 1 while any fault shows.
"""
import contextlib
import os
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "bench"))
import rig

GRANT, ACCOUNTS, STALL, OTHER_STALL = 5000, range(1, 7), 5, 6


class Mesh:
    def __init__(self, binary, folder):
        self.binary, self.folder, self.nodes = binary, folder / "mesh", []
        rows = "".join(f"0,all,0,{n},{GRANT},1\n" for n in ACCOUNTS)
        (folder / "trace.csv").write_text("time,side,payer,payee,amount,received\n" + rows)
        self.addresses = rig.forge(binary, folder / "trace.csv", self.folder, ACCOUNTS, ["--settled-all"], [1, 2])
        self.ledger = rig.Node(binary, self.folder, self.folder / "ledger", "ledger", "ledger")
        self.nodes.append(self.ledger)

    def node(self, account, name=None):
        node = rig.Node(self.binary, self.folder, self.folder / str(name or account), account)
        shutil.copytree(self.folder / "all", node.data)
        self.nodes.append(node)
        return node

    def link(self, dialler, listener, flag="--peer", up=False):
        link = rig.Link(listener, rate=1_000_000, delay_s=0.005)
        dialler.flags += [flag, link.address]
        link.up = up
        return link

    def pay(self, node, payee, cents, key, seconds=30):
        """The answer, or None if the wallet has not signed in time."""
        order = {"to": self.addresses[payee], "amount": cents}
        return within(seconds, lambda: node.call("payments", order, key))

    def run(self, *words):
        subprocess.run([self.binary, *map(str, words)], check=True, capture_output=True)


@contextlib.contextmanager
def mesh_of(binary):
    with tempfile.TemporaryDirectory() as folder:
        mesh = Mesh(binary, Path(folder))
        try:
            yield mesh
        finally:
            for node in mesh.nodes:
                node.kill()


def within(seconds, condition):
    end = time.monotonic() + seconds
    while not (value := condition()) and time.monotonic() < end:
        time.sleep(0.2)
    return value


def final(node, payment):
    told = node.call(f"payments/{payment['id']}")
    return told if told and told["final"] else None


def wiped_phone_signs_over_a_saved_payment(binary, is_control):
    """A full phone loses its disk and meets only an uncertified phone. In the control its witness is in reach too."""
    with mesh_of(binary) as mesh:
        gateway, payer, witness, other = (mesh.node(n) for n in (1, 3, 4, OTHER_STALL))
        mesh.link(gateway, mesh.ledger, "--ledger", up=True)
        to_witness, to_other = mesh.link(payer, witness, up=True), mesh.link(payer, other)
        other_out, witness_out = mesh.link(other, gateway), mesh.link(witness, gateway)
        for node in mesh.nodes:
            node.start()
        saved = mesh.pay(payer, STALL, 700, "first")
        assert saved and within(20, lambda: mesh.pay(payer, STALL, 700, "first")["saved"]), "it was never saved"

        payer.kill()
        shutil.rmtree(payer.data)
        to_witness.up, to_other.up = is_control, True
        payer.start()
        second = mesh.pay(payer, OTHER_STALL, 1, "second", 40)
        other_out.up = True
        within(30, lambda: not second or final(gateway, second))
        to_witness.up = witness_out.up = True
        told = within(60, lambda: final(gateway, saved))
        forked = gateway.call(f"accounts/{mesh.addresses[3]}")["forked"]
        return bool(told) and told["verdict"] == "applied" and not forked, f"the saved payment ends {told and told['verdict']}, forked={forked}"


def ledger_goes_back(binary, go_back, is_late_gateway, is_control):
    """One gateway has the only copy of the last checkpoint, and is cut off for a minute when the ledger comes back."""
    with mesh_of(binary) as mesh:
        ledger, knowing, lagging = mesh.ledger, mesh.node(1), mesh.node(2)
        knowing_up = mesh.link(knowing, ledger, "--ledger", up=not is_late_gateway)
        lagging_up = mesh.link(lagging, ledger, "--ledger", up=True)
        for node in mesh.nodes:
            node.start()
        for gateway in [lagging] if is_late_gateway else [lagging, knowing]:
            payment = mesh.pay(gateway, STALL, 1, "warm")
            assert within(60, lambda: final(gateway, payment)), "nothing settles"
        time.sleep(3)
        ledger.kill()
        lagging_up.up, knowing_up.up = False, True
        finish = go_back(mesh, is_control)
        lagging_up.up = True
        ledger.start()
        assert within(60, lambda: (ledger.status() or {}).get("settlement") == "signing"), "the ledger never heard its gateways"
        lagging_up.up = False
        first = mesh.pay(knowing, STALL, 700, "first", 90)
        assert first and within(90, lambda: final(knowing, first)), "the first payment never became final"

        ledger.kill()
        finish()
        lagging_up.up, knowing_up.up = True, False
        ledger.start()
        second = mesh.pay(lagging, STALL, 800, "second")
        within(60, lambda: second and final(lagging, second))
        knowing_up.up = True
        time.sleep(15)
        third = mesh.pay(knowing, STALL, 1, "third")
        settles = bool(third and within(45, lambda: final(knowing, third)))
        state = (ledger.status() or {}).get("settlement")
        return settles and state == "signing", f"the ledger's state is {state}, and a new payment {'is' if settles else 'is not'} final"


def snapshot(mesh, runs_restore):
    """A disk snapshot keeps each file's identity, so the files are put back in place and the marker is left alone."""
    data = mesh.ledger.data
    files = {file: file.read_bytes() for file in data.rglob("*") if file.is_file() and file.name != "ledger.marker"}

    def put_back():
        for file in [file for file in data.rglob("*") if file.is_file() and file.name != "ledger.marker"]:
            if file not in files:
                file.unlink()
        for file, content in files.items():
            file.write_bytes(content)
        if runs_restore:
            mesh.run("restore", "--data", data, "--no-new-gateways")

    return put_back


def backup(mesh, names_the_gateway):
    folder, data = mesh.folder / "backup", mesh.ledger.data
    mesh.run("backup", folder, "--data", data)

    def restore():
        shutil.rmtree(data)
        if not names_the_gateway:
            with contextlib.suppress(subprocess.CalledProcessError):
                return mesh.run("restore", folder, "--data", data)
            # It has asked whether any gateway is newer than the backup.
        mesh.run("restore", folder, "--data", data, "--gateway", mesh.addresses[1])

    return restore


def ledger_on_an_old_disk_signs_a_number_twice(binary, is_control):
    """The ledger's disk goes back to a snapshot. In the control the operator also runs `kestrel restore`."""
    return ledger_goes_back(binary, snapshot, False, is_control)


def restored_ledger_does_not_wait_for_a_newer_gateway(binary, is_control):
    """The operator restores a backup as the guide says. In the control he also names the gateway that joined since."""
    return ledger_goes_back(binary, backup, True, is_control)


CASES = [
    wiped_phone_signs_over_a_saved_payment,
    ledger_on_an_old_disk_signs_a_number_twice,
    restored_ledger_does_not_wait_for_a_newer_gateway,
]

if __name__ == "__main__":
    if len(sys.argv) < 2 or set(sys.argv[2:]) - {case.__name__ for case in CASES}:
        sys.exit(__doc__ + "\n".join(case.__name__ for case in CASES))
    binary, has_failed = os.path.abspath(sys.argv[1]), False
    for case in [case for case in CASES if case.__name__ in sys.argv[2:] or not sys.argv[2:]]:
        (holds, what), (control, control_what) = case(binary, False), case(binary, True)
        print(f"{case.__name__}: {'held' if holds else 'BUG'}: {what}. Control: {'held' if control else 'FAILED'}: {control_what}", flush=True)
        has_failed |= not (holds and control)
    sys.exit(int(has_failed))
