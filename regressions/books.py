#!/usr/bin/env python3
"""The office's books decide who is paid: after a restore, for a cheat, and when one officer writes in them."""

import shutil

from rigs.cases import case, main
from rigs.console import call, carry_list, done, funded_phones, register
from rigs.programme import Programme
from rigs.waiting import need


def page(office, **headers):
    return done(office, "GET cash-outs", **headers).json()


def hand_in(office, stall, cents):
    office.pay(stall, "agency", cents)
    need(lambda: office.get("agency", "console")["money"]["owed"] == cents, "redemption")


def final_batch(office):
    """Retires what is payable, and returns the call for its file."""
    done(office, "POST cash-outs", page(office)["next"])
    [batch] = need(lambda: [it for it in page(office)["batches"] if it["state"] != "retiring"], "final batch")
    return f"POST cash-outs/{batch['number']}/file"


@case
def lists_read_in_another_order_pay_a_household_twice(binary, trigger):
    """She has enrolled at two kiosks. The round is run again after a restore. The control keeps the lists' order."""
    with Programme(binary) as office:
        office.kiosk("hill")
        kiosks = ["kiosk", "hill"]
        for kiosk in kiosks:
            register(office, f"at-{kiosk}", kiosk, id_number="42001234")
            need(lambda: office.balance(f"at-{kiosk}", at="agency") == 0, "account at the agency")  # noqa: B023
        backup = done(office, "GET books/backup").body
        for order in (kiosks, kiosks[::-1] if trigger else kiosks):
            done(office, "POST books/restore", backup)
            for kiosk in order:
                carry_list(office, kiosk)
            office.grants(done(office, "GET export/grants.csv?each=5000").body, "May food", "--pay", "--skip-faults")
        [programme] = done(office, "GET programmes").json()["programmes"]
        return programme["cents"] == 5000, f"one household was paid {programme['cents']}"


@case
def original_file_has_no_bank_account(binary, trigger):
    """Books from before the stall's enrolment are restored between a batch and its file."""
    with Programme(binary) as office:
        backup = done(office, "GET books/backup").body
        register(office, "stall", bank="111")
        carry_list(office)
        funded_phones(office, "stall")
        hand_in(office, "stall", 1000)
        take_file = final_batch(office)
        if trigger:
            done(office, "POST books/restore", backup)
        file = call(office, take_file, {})
        if file.status != 200:
            carry_list(office)
            file = done(office, take_file, {})
        accounts = [row["account"] for row in file.rows()]
        return accounts == ["111"], f"the only original pays the accounts {accounts}"


@case
def one_officer_names_a_stalls_bank_account(binary, trigger):
    """The register lacks the stall, and an officer enrols its key again. The control corrects the household."""
    with Programme(binary) as office:
        stall = office.enrol("stall")
        funded_phones(office, "stall")
        hand_in(office, "stall", 1000)
        password = {"password": "a long password"}
        hashed = done(office, "POST staff/password", password).json()
        roles = {"A": "approver", "B": "approver", "O": "officer"}
        done(office, "POST staff", {"people": [{"name": name, "role": role} | hashed for name, role in roles.items()]})
        officer = done(office, "POST session", {"name": "O"} | password).json()
        household = {"name": "stall", "members": 1, "bank": "666"}
        if trigger:
            call(office, "POST enrolments", {"key": office.public("stall"), "household": household}, **officer)
        else:
            call(office, f"PUT households/{stall}", household, **officer)
        cents = page(office, **officer)["next"]["cents"]
        return cents == 0, f"the next batch pays {cents} to the account that one officer has named"


@case
def compensated_cheat_is_paid_cash_too(binary, trigger):
    """A stall cashes out all it has, and spends it again. In the control the first payment is to another stall."""
    with Programme(binary) as office:
        cheat = register(office, "cheat", bank="111")
        register(office, "victim")
        carry_list(office)
        funded_phones(office, "cheat", "victim")
        office.stop("cheat", "victim")
        shutil.copytree(office.dir / "cheat", office.dir / "old")
        office.start("cheat", "--light", near="kiosk")
        first = office.pay("cheat", "agency" if trigger else "kiosk", 5000)
        need(lambda: office.get("agency", f"payments/{first}").get("final"), "first payment")
        office.stop("cheat")
        shutil.rmtree(office.dir / "cheat")
        shutil.copytree(office.dir / "old", office.dir / "cheat")
        office.start("victim", "--light")
        office.start("cheat", "--light", near="victim")
        office.pay("cheat", "victim", 5000)
        need(lambda: (office.get("victim", "wallet").get("money") or {}).get("balance") == 10_000, "second payment")
        office.stop("cheat", "victim")
        office.start("victim", "--light", near="kiosk")
        need(lambda: office.get("agency", "debtors").get("count"), "debt at the agency")
        office.ok("close", cheat, "--heir", "agency", "--data", "agency")

        def repaid():
            office.run("compensate", "--pay", "--data", "agency")
            return office.get("agency", "debtors").get("count") == 0

        need(repaid, "compensation")
        cents = page(office)["next"]["cents"]
        return cents == 0, f"the agency has repaid his victim 5000, and the next batch pays him {cents}"


if __name__ == "__main__":
    main()
