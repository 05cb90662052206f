#!/usr/bin/env python3
"""What the previous release has paid is not paid again, and what it could not pay is. See fixtures/README.md."""

import contextlib
import shutil
import time
from pathlib import Path

from rigs.cases import case, main
from rigs.waiting import poll
from rigs.world import GRANT, running

FIXTURE = Path(__file__).resolve().parent / "fixtures/compensated-4dd88e3a.tar.xz"
FIXTURE_TIME = 1799408487


@contextlib.contextmanager
def stopped_old_mesh(binary):
    with running(binary, "A-G t-G s-G u-G q-G", off="L A G t s u q") as mesh:
        for folder in ("all", "ledger", "node-A", "node-G", "keys"):
            shutil.rmtree(mesh.folder / folder)
        shutil.unpack_archive(FIXTURE, mesh.folder)
        for node in mesh.nodes.values():
            key = node.flags[node.flags.index("--key") + 1]
            node.address = mesh.run("key", "address", "--key", key).stdout.strip()
            # The fixture's certificates must not expire.
            node.calendar_s = FIXTURE_TIME - int(time.time())
        mesh.pass_hours(2)
        yield mesh


def start(mesh, names):
    for node in mesh[names]:
        node.start()


def is_not_repaid(mesh):
    """Whether `t` leaves alone the loss of `s`, which the agency has made good."""
    payer, stall = mesh["t s"]
    for node in mesh["L t s"]:
        node.ready()
    wanted = [GRANT - 7, GRANT + 3000]
    poll(lambda: stall.money().get("balance", 0) > wanted[1], seconds=20)
    balances = [node.money()["balance"] for node in (payer, stall)]
    return balances == wanted, f"the payer and the stall have {balances}, where {wanted} is right"


@case
def loss_of_a_stall_that_is_cut_off_at_the_upgrade_is_never_paid(binary, trigger):
    """The ledger holds the lost send to `q`, and not her claim. The control looks at `s`, who was in reach."""
    with stopped_old_mesh(binary) as mesh:
        start(mesh, "L A G t s u q")
        (stall,) = mesh["q" if trigger else "s"]
        for node in (stall, *mesh["L u"]):
            node.ready()
        final = poll(lambda: stall.money().get("final"), lambda cents: cents == GRANT + 3000, 45)
        return final == GRANT + 3000, f"the stall has {final - GRANT} of her 3000 cents"


@case
def new_phone_repays_a_loss_that_the_agency_has_paid(binary, trigger):
    """The payer starts on an empty disk, at a kiosk that has been upgraded and has yet to get a write-off."""
    with stopped_old_mesh(binary) as mesh:
        (payer,) = mesh["t"]
        if trigger:
            shutil.rmtree(payer.data)
        start(mesh, "G t s")

        def overrule_and_look():
            payer.overrule()
            return payer.money().get("balance") == GRANT - 3007

        poll(overrule_and_look, seconds=40)
        start(mesh, "L A")
        return is_not_repaid(mesh)


@case
def write_off_of_an_agency_that_is_behind_lets_a_loss_be_paid_again(binary, trigger):
    """The agency is upgraded on a folder that lacks the loser, and its write-off comes before the ledger's."""
    with stopped_old_mesh(binary) as mesh:
        payer, agency = mesh["t A"]
        if trigger:
            shutil.rmtree(agency.data)
            shutil.copytree(mesh.folder / "all", agency.data)
        start(mesh, "A G t s")
        poll(lambda: payer.money().get("balance") == GRANT - 3007, seconds=30)
        start(mesh, "L")
        return is_not_repaid(mesh)


@case
def upgrade_from_a_backup_pays_old_losses_again(binary, trigger):
    """The agency and the payer start empty. With the trigger, the ledger comes from a backup, so nobody writes off."""
    with stopped_old_mesh(binary) as mesh:
        ledger, agency, payer = mesh["L A t"]
        shutil.rmtree(agency.data)
        shutil.rmtree(payer.data)
        if trigger:
            shutil.rmtree(ledger.data)
            mesh.run("restore", "backup", "--data", ledger.data, "--no-new-gateways").check_returncode()
        start(mesh, "L A G t s")
        return is_not_repaid(mesh)


@case
def creating_a_programme_that_exists_ends_the_hold_on_old_rows(binary, trigger):
    """Finishing an old programme puts it in the list. `--create` then answers that there is nothing new."""
    with stopped_old_mesh(binary) as mesh:
        start(mesh, "L A G")
        agency, paid, unpaid = mesh["A s q"]
        agency.ready()

        def pay(payee, *flags):
            (mesh.folder / "retyped.csv").write_text(f"address,cents,reference\n{payee.address},3000,1\n")
            return mesh.run("grants", "retyped.csv", "--programme", "losses", "--data", agency.data, "--pay", *flags)

        pay(unpaid, "--confirm", 2).check_returncode()
        if trigger:
            mesh.run("programmes", "--create", "losses", "--data", agency.data)
        report = pay(paid).stdout
        return "line 2: held back" in report, report


@case
def cash_out_after_the_upgrade_is_held_with_the_earlier_ones(binary, trigger):
    """A stall cashes out before the upgraded agency's first mint. The control mints first."""
    with stopped_old_mesh(binary) as mesh:
        start(mesh, "L A G s")
        agency, stall = mesh["A s"]
        for node in mesh["L A s"]:
            node.ready()
        if not trigger:
            mesh.run("mint", 1, "--name", "a cent", "--data", agency.data).check_returncode()
        stall.pay(agency, 100)
        owed = poll(lambda: agency.ask("cash-outs")[1].get("owed"), seconds=45) or []
        rows = [(row["cents"], row["held"]) for row in owed]
        return rows == [(100, "no-bank")], f"the page lists {rows}"


if __name__ == "__main__":
    main()
