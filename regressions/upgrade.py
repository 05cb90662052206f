#!/usr/bin/env python3
"""What the previous release has paid is not paid again, and what it could not pay is. See fixtures/README.md."""

import re
import shlex
import shutil
import time
from pathlib import Path

from rigs.cases import case, main
from rigs.old_release import stopped_mesh
from rigs.waiting import need, poll
from rigs.world import GRANT, has, settled

HERE = Path(__file__).resolve().parent
FIXTURE_TIME = 1799408487


def stopped_old_mesh(binary, fixture="compensated-4dd88e3a", more_links=""):
    return stopped_mesh(binary, fixture, FIXTURE_TIME, more_links)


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


@case
def lost_disk_of_a_mirrored_ledger_writes_off_a_new_debt(binary, trigger):
    """The network is upgraded, and the agency's node is off. A restored phone forks, and so owes a stall 30.00.

    The ledger, which has a mirror, is killed. With the trigger its first disk is lost. Then the agency's node starts.
    The rejection came after the upgrade, so it is a debt, and the solvent payer must repay it.
    """
    with stopped_old_mesh(binary, more_links="s-t") as mesh:
        payer, stall, other, ledger = mesh["s t G L"]
        ledger.flags += ["--mirror", mesh.folder / "mirror"]
        start(mesh, "L G s t")
        need(lambda: len((ledger.call("settlement") or {}).get("awaited_gateways", [])) == 1, "wait for the agency")
        need(lambda: not mesh.run("settlement", "overrule", "--data", ledger.data).returncode, "overrule")
        other.see_final(payer.pay(other, 1))
        settled(stall)
        wanted = stall.money()["balance"] + 3000
        payer.back_up()
        payer.ready()

        mesh.cut("s-G t-G")
        lost = payer.pay(stall, 3000)
        has(stall, wanted)
        mesh.cut("s-t")
        payer.kill()
        for guard in (mesh.folder / "keys").glob(f"{Path(payer.flags[payer.flags.index('--key') + 1]).stem}.*guard"):
            shutil.rmtree(guard)
        mesh.heal("s-G")
        payer.restart("old")
        other.see_final(payer.pay(other, 7))
        mesh.heal()
        assert ledger.see_final(lost)["verdict"] == "lost"
        settled(stall)
        time.sleep(5)

        ledger.restart("empty" if trigger else None)
        ledger.ready()
        start(mesh, "A")
        final = poll(lambda: stall.money().get("final"), lambda cents: cents == wanted, 60)
        return final == wanted, f"the stall has {final} cents, where {wanted} is right"


def follow_changelog(mesh, unpaid_losses):
    """Runs the commands of the upgrade's first steps. Returns what each printed, by its first word."""
    release = (HERE.parent / "CHANGELOG.md").read_text().split("## 0.2.0\n")[1]
    steps = release.split("### Upgrade steps for operators\n")[1].split("\n\n")[0]
    places = {"relief/ledger": mesh.nodes["L"].data, "relief/agency": mesh.nodes["A"].data}
    printed = {}
    for step in steps.splitlines():
        if "**Start " in step:
            start(mesh, "L A G t s u q")
            for node in mesh["L A"]:
                node.ready()
            need(lambda: mesh.nodes["A"].call("write-off"), "write-off")
        for command in re.findall(r"`kestrel ([^`]* --(?:data|network) [^`]*)`", step):
            for send in unpaid_losses(printed["write-off"]) if "SEND" in command else [None]:
                words = [{**places, "SEND": send}.get(it, it.removeprefix("relief/")) for it in shlex.split(command)]
                done = mesh.run(*words)
                if done.returncode:
                    return {"failure": f"kestrel {command}: {done.stderr}"}
                printed[words[0]] = done.stdout
    return printed


@case
def first_upgrade_step_cannot_be_followed(binary, trigger):
    """The changelog's steps begin with a stopped network of 4dd88e3a, and need that release no more.

    The loss of `s` is listed. With the trigger the operator says that it is still owed, and else that it was paid.
    """
    with stopped_old_mesh(binary) as mesh:
        (stall,) = mesh["s"]

        def unpaid_losses(listed):
            (send,) = re.findall(rf"(\S+) to {stall.address}: lost 30.00, undecided 30.00, granted since 30", listed)
            return [send, send] if trigger else []

        printed = follow_changelog(mesh, unpaid_losses)
        if not {"backup", "write-off", "export", "audit"} <= printed.keys():
            return False, f"the steps gave {printed}"
        if not trigger:
            return is_not_repaid(mesh)
        poll(lambda: stall.money().get("final", 0) >= GRANT + 6000, seconds=60)
        time.sleep(10)
        balances = [node.money()["balance"] for node in mesh["t s"]]
        return balances == [GRANT - 3007, GRANT + 6000], f"the payer and the stall have {balances}"


@case
def upgrade_writes_off_a_loss_that_nobody_has_decided(binary, trigger):
    """With the trigger the operator decides nothing. In the control she says that every loss was made good."""
    with stopped_old_mesh(binary) as mesh:
        stall, agency, ledger = mesh["s A L"]
        start(mesh, "L A G t s")
        losses = need(lambda: agency.call("write-off"), "write-off")["losses"]
        (send,) = (it["send"] for it in losses if it["payee"] == stall.address)
        if not trigger:
            need(lambda: not mesh.run("write-off", "--rest-made-good", "--data", agency.data).returncode, "decision")
        wanted = 3000 if trigger else 0
        is_left_alone, balances = is_not_repaid(mesh)
        told = poll(lambda: stall.entry(send).get("undecided"), lambda cents: cents == wanted, 30)
        mesh.run("export", "upgraded", "--network", "network.json", "--data", ledger.data).check_returncode()
        audit = mesh.run("audit", "upgraded", "--network", "network.json").stdout
        seen = (told, f"lost 30.00 in {send} before the upgrade" in audit)
        return is_left_alone and seen == (wanted, trigger), f"undecided, and named by the audit: {seen}; {balances}"


def reinstate_loss(binary, has_looked, is_light):
    with stopped_old_mesh(binary) as mesh:
        stall, agency = mesh["s A"]
        if not is_light:
            stall.flags.remove("--light")
        start(mesh, "L A G t s" if has_looked else "L A G t")
        losses = need(lambda: agency.call("write-off"), "write-off")["losses"]
        if has_looked:
            time.sleep(10)
            need(lambda: stall.money().get("lost") == 3000, "loss")
        (send,) = (it["send"] for it in losses if it["payee"] == stall.address)
        need(lambda: not mesh.run("write-off", "--still-owed", send, "--data", agency.data).returncode, "decision")
        if not has_looked:
            stall.start()
        need(lambda: stall.money().get("final") == GRANT + 6000, "repayment")
        lost = poll(lambda: stall.money().get("lost"), lambda cents: cents == 0, 60)
        return lost == 0, f"the stall is repaid in full, and has {stall.money()}"


@case
def reinstated_loss_counts_after_it_is_repaid(binary, trigger):
    """The agency says that a light stall's loss is still owed. With the trigger she has seen it written off."""
    return reinstate_loss(binary, trigger, is_light=True)


@case
def full_stalls_reinstated_loss_counts_after_it_is_repaid(binary, trigger):
    """The same on a full node."""
    return reinstate_loss(binary, trigger, is_light=False)


@case
def upgrade_forgets_a_waiting_order_or_the_quota(binary, trigger):
    """The changelog's steps are followed on a network of a973a480, where a corrected order waits for the quota.

    With the trigger the agency's node has lost its orders, so that only the ledger's notes have them.
    """
    with stopped_old_mesh(binary, "closings-a973a480") as mesh:
        old, heir, agency, ledger = mesh["q G A L"]
        mesh.pass_hours(1)
        ledger.flags += ["--daily-closings", "1"]
        if trigger:
            (agency.data / "closing-orders.log").unlink()
        printed = follow_changelog(mesh, lambda _: [])
        if "audit" not in printed:
            return False, f"the steps gave {printed}"
        is_written_off, balances = is_not_repaid(mesh)
        waiting = agency.call(f"closings/{old.address}")
        mesh.pass_hours(25)
        closed = poll(lambda: ledger.call(f"closings/{old.address}"), seconds=60) or {}
        seen = (waiting["state"], closed.get("heir"), closed.get("forwarded"))
        return is_written_off and seen == ("over-quota", heir.address, GRANT + 3000), mesh.short(f"{seen}; {balances}")


if __name__ == "__main__":
    main()
