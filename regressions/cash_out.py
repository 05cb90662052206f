#!/usr/bin/env python3
"""Stalls cash out while the agency's node is killed, restored and wiped. The bank pays whatever it is given."""

import collections
import re
import shutil
import threading
import time

from rigs.cases import case, main
from rigs.console import call, carry_list, done, funded_phones, register
from rigs.programme import NET, Programme
from rigs.waiting import need, poll


class Clerk:
    """Does what the Cash out page says, and remembers nothing: only the bank's statement lasts."""

    def __init__(self, office):
        self.office, self.statement, self.handed_in = office, [], collections.Counter()

    def hand_in(self, stall, cents):
        self.office.pay(stall, "agency", cents)
        self.handed_in[self.office.address(stall)] += cents
        need(lambda: sum(self.money()[part] for part in ("owed", "redeemed")) == self.handed_in.total(), "redemption")

    def money(self):
        return need(lambda: self.office.get("agency", "console").get("money"), "totals")

    def page(self):
        return done(self.office, "GET cash-outs").json()

    def retire(self):
        if (batch := self.page()["next"])["cents"]:
            done(self.office, "POST cash-outs", batch)

    def send_files(self, mark=True):
        need(lambda: all(batch["state"] != "retiring" for batch in self.page()["batches"]), "final batches")
        for batch in self.page()["batches"]:
            path = f"POST cash-outs/{batch['number']}"
            original = poll(lambda: call(self.office, f"{path}/file", {}), lambda it: it.status != 503)  # noqa: B023
            if original.status == 200:
                self.statement += original.rows()
            elif not any(row["reference"].startswith(f"K{batch['number']}-") for row in self.statement):
                self.statement += done(self.office, f"{path}/file", {"copy": True}).rows()
            if mark:
                done(self.office, f"{path}/paid")

    def verdict(self):
        """Pays all that is left, and compares the bank, the page and the audit with what the stalls handed in."""
        self.retire()
        self.send_files()
        paid = collections.Counter()
        for row in self.statement:
            paid[row["address"]] += int(row["amount"].replace(".", ""))
        need(lambda: self.office.get("ledger", "console")["money"] == self.money(), "the ledger's totals")
        self.office.ok("export", "out", *NET, "--data", "ledger")
        printed = re.findall(r"^(\w+) +([\d,.]+)$", self.office.ok("audit", "out", *NET), re.MULTILINE)
        audited = {part: int(re.sub(r"\D", "", cents)) for part, cents in printed}
        money, total = self.money(), self.handed_in.total()
        adds_up = money == audited | {"owed": 0} and 2 * audited["issued"] == sum(audited.values())
        is_well = paid == self.handed_in and adds_up and (money["redeemed"], money["unclaimed"]) == (total, 0)
        return (
            is_well,
            f"{total} was handed in, the bank paid {paid.total()}, the page has {money}, the audit {audited}",
        )


def market(office, second_bank="222"):
    register(office, "a", bank="111")
    register(office, "b", bank=second_bank)
    carry_list(office)
    funded_phones(office, "a", "b")
    return Clerk(office)


def replace_disk(office, source):
    office.kill("agency")
    shutil.rmtree(office.dir / "agency")
    if source:
        shutil.copytree(office.dir / source, office.dir / "agency")


def snapshot(office, name):
    office.stop("agency")
    shutil.copytree(office.dir / "agency", office.dir / name)
    office.start("agency", uplink=True)


@case
def crash_pays_cash_twice(binary, trigger):
    """The node is killed while it signs a batch, and between a file's going to the bank and its being marked."""
    with Programme(binary) as office:
        clerk = market(office)
        for delay in (0.001, 0.01, 0.1):
            clerk.hand_in("a", 300)
            clerk.hand_in("b", 300)
            signing = threading.Thread(target=call, args=(office, "POST cash-outs", clerk.page()["next"]))
            signing.start()
            time.sleep(delay)
            if trigger:
                office.kill("agency")
                office.start("agency", uplink=True)
            signing.join()
            clerk.retire()
            clerk.send_files(mark=False)
        return clerk.verdict()


@case
def old_or_empty_disk_pays_cash_twice(binary, trigger):
    """After the bank has paid, the node gets back a disk from before the batch, one from before its file, and none."""
    with Programme(binary) as office:
        clerk = market(office)
        clerk.hand_in("a", 1000)
        snapshot(office, "before-batch")
        clerk.retire()
        shutil.copytree(
            office.dir / "agency", office.dir / "before-file", ignore=shutil.ignore_patterns("office.sqlite-*")
        )
        clerk.send_files()
        for disk in ("before-batch", "before-file", None) if trigger else ():
            replace_disk(office, disk)
            office.start("agency", uplink=True)
            need(lambda: office.get("agency", "status")["may_sign"], "readiness")
            carry_list(office)
            clerk.hand_in("b", 200)
            clerk.retire()
            clerk.send_files()
        return clerk.verdict()


@case
def fork_pays_cash_twice(binary, trigger):
    """The node is restored where nobody knows of a paid batch, and retires that money again with more."""
    with Programme(binary) as office:
        clerk = market(office, second_bank="")
        clerk.hand_in("a", 1000)
        clerk.hand_in("b", 700)
        need(
            lambda: office.get("kiosk", "status")["digest"] == office.get("agency", "status")["digest"], "a level kiosk"
        )
        office.stop("kiosk", "a", "b")
        snapshot(office, "old")
        clerk.retire()
        clerk.send_files()
        if trigger:
            replace_disk(office, "old")
            office.start("kiosk")
            office.start("agency", near="kiosk")
        done(office, f"PUT households/{office.address('b')}", {"name": "b", "members": 1, "bank": "222"})
        clerk.retire()
        if trigger:
            [batch] = clerk.page()["batches"]
            assert (batch["cents"], batch["state"]) == (1700, "retiring"), batch
            assert call(office, f"POST cash-outs/{batch['number']}/file", {"copy": True}).status == 503
            office.stop("agency")
            office.start("agency", uplink=True)
            need(
                lambda: [batch["cents"] for batch in clerk.page()["batches"]] == [700, 1000],
                "the lost batch signed again",
            )
        return clerk.verdict()


@case
def closed_stall_or_blank_account_is_paid(binary, trigger):
    """One stall is closed to the agency after it has handed money in, and the other's bank account is blanked."""
    with Programme(binary) as office:
        clerk, a, b = market(office), office.address("a"), office.address("b")
        clerk.hand_in("a", 1000)
        clerk.hand_in("b", 700)
        if not trigger:
            return clerk.verdict()
        done(office, "POST closings", {"account": a, "heir": office.address("agency")})
        [held] = need(lambda: [stall for stall in clerk.page()["owed"] if stall["held"] == "flagged"], "hold")
        clerk.retire()
        done(office, "POST cash-outs", {"through": held["through"], "cents": 1000, "stall": a, "settled": True})
        need(lambda: [batch["state"] for batch in clerk.page()["batches"]] == ["ready", "settled"], "batches")
        ready, settled = (f"POST cash-outs/{batch['number']}" for batch in clerk.page()["batches"])
        done(office, f"PUT households/{b}", {"name": "b", "members": 1})
        refusals = [call(office, line, {}).status for line in (f"{ready}/file", f"{ready}/paid", f"{settled}/file")]
        done(office, f"PUT households/{b}", {"name": "b", "members": 1, "bank": "222"})
        paid = [(row["account"], row["amount"]) for row in done(office, f"{ready}/file", {}).rows()]
        return (refusals, paid) == (
            [422, 422, 404],
            [("222", "7.00")],
        ), f"the calls got {refusals}, and the file {paid}"


if __name__ == "__main__":
    main()
