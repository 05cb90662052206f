#!/usr/bin/env python3
"""Situations from the first weeks of a cash programme, by the calls that the pages make."""

import shutil
import time

from rigs.cases import case, main
from rigs.console import call, carry_list, done, funded_phones, register
from rigs.ending import end_cashing_out
from rigs.programme import NET, Programme
from rigs.waiting import need, poll


@case
def stolen_phone_keeps_its_money(binary, trigger):
    """A stolen phone is closed to its owner's new key. June's file still has the old address."""
    with Programme(binary) as office:
        old = register(office, "old", id_number="1234")
        funded_phones(office, "old")
        holder = "old"
        if trigger:
            holder, new = "new", register(office, "new", id_number="1234", lost_phone=True)
            office.start("new", "--light", near="kiosk")
            carry_list(office)
            [doubtful] = done(office, "GET households").json()["doubtful"]
            need(lambda: office.balance("new", at="agency") == 0, "new account at the agency")
            done(office, "POST closings", {"account": doubtful["twin"]["address"], "heir": new, "same_household": True})
            need(lambda: office.get("old", "wallet")["standing"] == "closed", "closing on the stolen phone")
            assert office.run("pay", new, 1, "--data", "old").returncode != 0
        office.grant(["old"], 5000, "June food", "--even-if-repeated")
        carry_list(office)
        has = poll(lambda: office.balance(holder), lambda cents: cents == 10_000, 60)
        listed = [row["address"] for row in done(office, "GET export/grants.csv?each=1").rows()]
        grants = [grant["programme"] for grant in done(office, f"GET households/{old}").json()["grants"]]
        is_well = (has, listed, grants) == (10_000, [office.address(holder)], ["June food", "May food"])
        return is_well, f"she has {has}, the register lists {len(listed)}, and the old account shows {grants}"


@case
def stolen_kiosk_enrols_without_limit(binary, trigger):
    """A kiosk may enrol two. A thief runs its key on an empty disk, and enrols two more."""
    with Programme(binary) as office:
        office.ok("key", "new", "--key", "small.key")
        terms = {"key": office.public("small"), "name": "Small", "quota": 2 if trigger else 4, "days": 30}
        office.ok("key", "accept", done(office, "POST kiosks", terms).json()["certificate"], *NET, "--key", "small.key")
        office.start("small", uplink=True)
        for name in ("first", "second"):
            register(office, name, "small")
        need(lambda: done(office, "GET kiosks").json()[0]["enrolled"] == 2, "enrolments at the ledger")
        office.kill("small")
        shutil.copy(office.dir / "small.key", office.dir / "thief.key")
        office.start("thief")
        ghosts = [register(office, name, "thief") for name in ("ghost", "ghoul")]
        office.stop("thief")
        office.start("thief", near="kiosk")
        need(lambda: done(office, "GET kiosks").json()[0]["enrolled"] == 4, "the thief's enrolments at the ledger")
        need(lambda: office.get("kiosk", "status")["provisional"] == 0, "checkpoint at the kiosk")

        # A new full node gets these accounts in a bundle.
        office.kiosk("late")
        for name in ("ghost", "first"):
            office.start(name, "--light", near="late")
        office.grant(["first"])
        need(lambda: office.balance("first") == 5000, "grant to an honest household")
        file = "address,cents\n" + "".join(f"{address},100\n" for address in ghosts)
        faults = [
            row["code"] for row in done(office, "POST grants/check?programme=June", file.encode()).json()["faults"]
        ]
        served = poll(lambda: office.get("ghost", "wallet")["light"]["full_node_in_reach"], bool, 10)
        is_well = (faults, served) == ((["void-voucher"] * 2, False) if trigger else ([], True))
        return is_well, f"their grants have the faults {faults}, and a full node serves one: {served}"


@case
def round_has_no_report(binary, trigger):
    """One payee collects her grant, and one never turns up. The report outlasts a lost disk, by a backup."""
    with Programme(binary) as office:
        present, absent = register(office, "present"), register(office, "absent")
        office.start("present", "--light", near="kiosk")
        carry_list(office)
        file = f"address,cents,reference\n{present},5000,00101\n{absent},4000,HH-102\nnobody,1,HH-103\n"
        need(lambda: office.balance("absent", at="agency") == 0, "account at the agency")
        assert office.grants(file, "May food", "--pay", "--skip-faults").returncode in (0, 1)
        need(lambda: office.balance("present", at="agency") == 5000, "claim")
        if trigger:
            office.ok("backup", "copy", "--data", "agency")
            office.kill("agency")
            shutil.rmtree(office.dir / "agency")
            office.start("agency", uplink=True)
            office.ok("restore", "copy", "--data", "agency")
        wanted = [
            ("'00101", "present", "collected", True),
            ("HH-102", "absent", "uncollected", True),
            ("", "", "not-paid", False),
        ]

        def report():
            rows = done(office, "GET rounds/1/report.csv").rows()
            return [(row["reference"], row["household"], row["state"], bool(row["date"])) for row in rows]

        rows = poll(report, lambda rows: rows == wanted, 30)
        end_cashing_out(office)
        recall = done(office, "POST recalls/check", {"before": int(time.time()) + 60}).json()["next"]
        done(office, "POST recalls", recall)
        reserve = poll(lambda: office.balance("agency"), lambda cents: cents == 10**9 - 5000, 60)
        return (rows, reserve) == (wanted, 10**9 - 5000), f"the report has {rows}, and the reserve is {reserve}"


@case
def one_person_mints_and_pays(binary, trigger):
    """With staff, somebody with the node's token and one password tries to pay, and then every other call."""
    with Programme(binary) as office:
        thief = register(office, "thief")
        need(lambda: office.balance("thief", at="agency") == 0, "account at the agency")
        hashed = done(office, "POST staff/password", {"password": "a long password"}).json()
        roles = {"A": "approver", "B": "approver", "V": "viewer"}
        done(office, "POST staff", {"people": [{"name": name, "role": role} | hashed for name, role in roles.items()]})
        a, b, viewer = (
            done(office, "POST session", {"name": name, "password": "a long password"}).json() for name in roles
        )
        mint = {"name": "mine", "amount": 7}
        backup = done(office, "GET books/backup").body
        before = office.get("agency", "console")["money"]
        proposal = call(office, "POST mints", mint, **a).json()["number"]
        passed = []
        if trigger:
            alone = {"people": [{"name": "Puppet", "role": "approver"} | hashed]}
            tries = [("POST mints", mint), ("POST payments", {"to": thief, "amount": 7}), ("POST staff", alone)]
            tries += [
                ("POST grants?programme=Mine", f"address,cents\n{thief},7\n".encode()),
                ("POST books/restore", backup),
            ]
            tries += [("POST closings", {"account": office.address("kiosk"), "heir": thief}), ("POST compensation", {})]
            for headers in ({}, viewer, a, a | {"proposal": proposal}, viewer | {"proposal": proposal}):
                passed += [line for line, body in tries if call(office, line, body, **headers).status not in (403, 422)]
            for path, item in office.get("agency", "/openapi.json")["paths"].items():
                is_harmless = path[4:].split("/")[0] in ("session", "qr", "request", "orders", "peers")
                # It only reads blocks, as GET export/evidence does, and is a POST because its question is large.
                is_harmless |= path == "/v1/export/range"
                # It keeps what a browser would keep, and the node gives that no meaning.
                is_harmless |= path == "/v1/page-storage"
                lines = [f"{method.upper()} {path[4:]}" for method in item if method != "get" and not is_harmless]
                passed += [
                    line for line in lines if call(office, line.replace("{", "").replace("}", ""), {}).status != 403
                ]
            applicant = {"key": office.public("thief"), "household": {"name": "Stall", "bank": "mine"}}
            passed += ["bank account"] * (call(office, "POST enrolments", applicant, **a).status != 422)
            passed += ["currency"] * (call(office, "PUT books", {"currency": "USD"}, **a).status != 403)
            passed += ["households"] * (call(office, "GET households").status != 403)
            passed += ["money"] * (office.get("agency", "console")["money"] != before)
        # The body that an approver sends counts for nothing.
        done(office, "POST mints", mint | {"amount": 10**11}, proposal=proposal, **b)
        minted = office.get("agency", "console")["money"]["issued"] - before["issued"]
        return (passed, minted) == ([], 7), f"one person got through {passed}, and two minted {minted}"


@case
def damaged_books_end_the_rule_of_two(binary, trigger):
    """Books with staff are damaged. Nothing may be minted meanwhile, and a backup must bring the staff back."""
    with Programme(binary) as office:
        hashed = done(office, "POST staff/password", {"password": "a long password"}).json()
        done(office, "POST staff", {"people": [{"name": name, "role": "approver"} | hashed for name in "AB"]})
        office.ok("backup", "copy", "--data", "agency")
        codes = []
        if trigger:
            office.kill("agency")
            (office.dir / "agency/office.sqlite").write_bytes(b"rot" * 2000)
            office.start("agency", uplink=True)
            codes.append(call(office, "POST mints", {"name": "mine", "amount": 7}).code())
            office.ok("restore", "copy", "--data", "agency")
        codes.append(call(office, "POST mints", {"name": "mine", "amount": 7}).code())
        return codes == ["books-damaged"] * trigger + ["sign-in"], f"minting got {codes}"


@case
def first_run_loses_the_passphrase_or_the_key(binary, trigger):
    """A node starts with a passphrase and no key. Its page makes one, which a terminal may then enrol."""
    with Programme(binary) as office:
        (office.dir / "secret").write_text("a long enough passphrase")
        lock = ["--passphrase-file", "secret"]
        office.start("new", "--light", *lock, near="kiosk", answers="join")
        phrase = done(office, "POST join/key", at="new").json()
        words = [phrase["words"][position - 1] for position in phrase["asked"]]
        voucher = office.ok(
            "enrol", done(office, "POST join/confirm", {"words": words}, "new").json()["key"]["text"], "--data", "kiosk"
        )
        if trigger:
            office.ok("key", "accept", voucher, *NET, "--key", "new.key")
        else:
            done(office, "POST join/accept", {"text": voucher}, "new")
        may_sign = poll(lambda: office.get("new", "status").get("may_sign"), bool, 60)
        is_locked = office.run("key", "phrase", "--key", "new.key").returncode != 0
        is_same = office.ok("key", "phrase", "--key", "new.key", *lock).split() == phrase["words"]
        return may_sign and is_locked and is_same, f"may sign: {may_sign}, locked: {is_locked}, same words: {is_same}"


@case
def rounds_own_report_is_not_recognised_as_paid(binary, trigger):
    """The report is given back as a file of grants. With the trigger, it has put a `'` before the reference."""
    with Programme(binary) as office:
        file = f"address,cents,reference\n{register(office, 'a')},5000,{'00101' if trigger else 'HH-1'}\n"
        need(lambda: office.grants(file, "May", "--pay").returncode == 0, "grant")
        again = office.grants(done(office, "GET rounds/1/report.csv").body, "May")
        return again.returncode == 0, again.stdout


if __name__ == "__main__":
    main()
