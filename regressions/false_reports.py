#!/usr/bin/env python3
"""Reports, exports and audits that must say what happened."""

import contextlib
import subprocess
import tempfile
import time
from pathlib import Path

import rig
from rigs.cases import case, main
from rigs.console import Answer, carry_list, done, funded_phones, register
from rigs.households import (
    absent_household,
    await_finality,
    market,
    refund,
)
from rigs.programme import NET, Programme
from rigs.waiting import need


@case
def erasure_makes_seven_people_one(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A household of seven is paid, and with the trigger erased. A blank would be true too."""
    with Programme(binary) as office:
        address = absent_household(office, "household", members=7)
        office.grant(["household"])
        await_finality(office)
        if trigger:
            office.ok("erase", address, "--yes", "--data", "agency")
        [row] = done(office, "GET export/statement.csv").rows()
        return row["people"] in ("7", ""), f"the donor's statement says that it reached {row['people']} people"


def shown_and_paid(binary: Path, typed: str) -> tuple[bool, str]:
    """Compares a stall's bank account in the dry run of a batch and in the bank's file. To refuse it at the kiosk is
    right too."""
    with Programme(binary) as office:
        done(office, "PUT books", {"currency": "KES"})
        try:
            register(office, "stall", bank=typed)
        except AssertionError as refusal:
            return not typed.isascii(), f"it is refused: {refusal}"
        carry_list(office)
        funded_phones(office, "stall")
        office.pay("stall", "agency", 1000)
        need(lambda: done(office, "GET cash-outs").json()["next"]["cents"], "debt to the stall")
        batch = done(office, "GET cash-outs").json()["next"]
        [stall] = done(office, "POST cash-outs/check", batch).json()["stalls"]
        number = done(office, "POST cash-outs", batch).json()["batches"][0]["number"]
        need(lambda: done(office, "GET cash-outs").json()["batches"][0]["state"] == "ready", "file")
        [row] = done(office, f"POST cash-outs/{number}/file", {}).rows()
        return stall["bank"] == row["account"], f"the page gets {stall['bank']!a}, and the bank {row['account']!a}"


@case
def direction_mark_shows_another_account_than_the_bank_pays(binary: Path, trigger: bool) -> tuple[bool, str]:
    """With the trigger the number was pasted with a right-to-left override, so the page draws it as 9876543210."""
    return shown_and_paid(binary, "\u202e0123456789" if trigger else "0123456789")


def exported_payments(office: Programme) -> list[dict[str, str]]:
    office.ok("export", "export", "--network", "network.json", "--data", "agency")
    return Answer(200, (office.dir / "export" / "payments.csv").read_bytes()).rows()


@case
def export_counts_a_refund_as_a_second_payment(binary: Path, trigger: bool) -> tuple[bool, str]:
    """There is one sale of 12.00, which with the trigger is refunded."""
    with Programme(binary) as office:
        market(office)
        last = office.pay("payer", "stall", 1200)
        if trigger:
            last = refund(office, last)
        need(lambda: office.get("agency", f"payments/{last}").get("final"), "finality")
        trade = [row["amount"] for row in exported_payments(office) if row["kind"] == "payment"]
        return trade == ["12.00"], f"the rows of the kind `payment` are {trade}"


@case
def audit_passes_a_loss_that_is_marked_as_repaid(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A cheat has bought from one stall for 5.00 on both sides of a cut. The export's `losses.csv` is edited to say
    that the lost payment was repaid. In the control the other purchase was for 5.01."""
    rig.HOST = rig.own_host()
    with tempfile.TemporaryDirectory() as scratch, contextlib.ExitStack() as cleanup:
        trace, folder, now = Path(scratch, "trace.csv"), Path(scratch, "mesh"), int(time.time())
        rows = [
            f"{now - 9000},all,0,1,600,1",
            f"{now - 7000},a,1,2,{500 if trigger else 501},0",
            f"{now - 3000},b,1,2,500,1",
        ]
        trace.write_text("time,side,payer,payee,amount,received\n" + "\n".join(rows) + "\n")
        rig.forge(binary, trace, folder, [3, 4], ["--settled-side", "a"])
        gateway, other = rig.Node(binary, folder, folder / "a", 3), rig.Node(binary, folder, folder / "b", 4)
        gateway.flags += ["--ledger", f"{rig.HOST}:{rig.free_port()}", "--peer", f"{rig.HOST}:{other.port}"]
        for node in (other, gateway):
            node.start()
            cleanup.callback(node.kill)
        need(lambda: rig.agreed([gateway, other]), "merge")

        def run(*words: str) -> subprocess.CompletedProcess[str]:
            return subprocess.run([binary, *words, *NET], cwd=folder, capture_output=True, text=True)

        run("export", "export", "--data", "a").check_returncode()
        losses = folder / "export/losses.csv"
        header, row = losses.read_text().splitlines()
        send, payee, *true_sums = row.split(",")
        losses.write_text(f"{header}\n{send},{payee},500,0,500,0,0\n")
        audit = run("audit", "export")
        said = (
            audit.stderr.replace("FAILED: ", "")
            or f"{audit.stdout.splitlines()[0]} Warnings: {audit.stdout.count('Warning')}"
        )
        return (
            audit.returncode != 0 and "FAILED: the losses" in audit.stderr,
            f"amount,recovered,repaid,owed,due {','.join(true_sums)} became 500,0,500,0,0. {said[:70]}",
        )


if __name__ == "__main__":
    main()
