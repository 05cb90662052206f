#!/usr/bin/env python3
"""The agency's tools: kiosks' quotas, the register, closings, recalls, compensation, cashing out and the books."""

import shutil
import sqlite3
import time
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import rig
from rigs.cases import CASES, case, main
from rigs.console import call, carry_list, done, funded_phones
from rigs.ending import end_cashing_out
from rigs.programme import NET, Programme
from rigs.waiting import need, poll
from upgrade import stopped_old_mesh

# Importing `upgrade` has registered its own cases.
CASES.clear()


def register(office, key, kiosk="kiosk", /, **details):
    """As `rigs.console.register`, but the household's name may differ from its key's."""
    office.ok("key", "new", "--key", f"{key}.key")
    applicant = {"key": office.public(key), "household": {"name": key, "members": 1} | details}
    voucher = done(office, "POST enrolments", applicant, kiosk).json()["voucher"]
    office.ok("key", "accept", voucher, *NET, "--key", f"{key}.key")
    return office.address(key)


def known_at_agency(office, *names):
    for name in names:
        need(lambda: office.balance(name, at="agency") is not None, f"{name} at the agency")  # noqa: B023
    need(lambda: office.get("agency", "status").get("provisional") == 0, "checkpoint at the agency")


def close(office, account, heir, same_household=None):
    order = {"account": office.address(account), "heir": office.address(heir), "reported_lost": True}
    order["same_household"] = same_household
    need(lambda: done(office, "POST closings", order).json()["state"] == "closed", "closing")


def pay_register(office, programme, scale="each=5000"):
    """Pays a round from the register, as the Grants page does, and returns the cents that the programme has paid."""
    file = done(office, f"GET export/grants.csv?{scale}").body
    need(lambda: office.grants(file, programme, "--pay", "--skip-faults").returncode == 0, "round")
    return paid_by(office, programme)


def paid_by(office, programme):
    return sum(it["cents"] for it in done(office, "GET programmes").json()["programmes"] if it["name"] == programme)


def next_recall(office):
    end_cashing_out(office)
    return done(office, "POST recalls/check", {"before": int(time.time()) + 60}).json()["next"]


def household(office, name, **headers):
    return done(office, f"GET households/{office.address(name)}", **headers).json()


def final_money(office, name):
    return (office.get(name, "wallet").get("money") or {}).get("final")


def name_staff(office):
    """Returns the headers of two approvers and an officer."""
    password = {"password": "a long password"}
    hashed = done(office, "POST staff/password", password).json()
    roles = {"A": "approver", "B": "approver", "O": "officer"}
    done(office, "POST staff", {"people": [{"name": name, "role": role} | hashed for name, role in roles.items()]})
    return [done(office, "POST session", {"name": name} | password).json() for name in roles]


@case
def renewed_quota_voids_the_kiosks_first_households(binary, trigger):
    """A kiosk enrols its quota of 10, takes a renewal for 100, and enrols 20 more. All 30 must get their grant.

    With the trigger its uplink is down until the last is enrolled.
    """
    with Programme(binary) as office:
        office.ok("key", "new", "--key", "hill.key")

        def certificate(quota):
            terms = {"key": office.public("hill"), "name": "Hill", "quota": quota, "days": 30}
            return done(office, "POST kiosks", terms).json()

        office.ok("key", "accept", certificate(10)["certificate"], *NET, "--key", "hill.key")
        office.start("hill", uplink=True)
        known_at_agency(office, "hill")
        if trigger:
            office.stop("hill")
            office.start("hill")
        names = [f"h{number}" for number in range(30)]
        for name in names[:10]:
            register(office, name, "hill")
        if not trigger:
            known_at_agency(office, *names[:10])
        done(office, "PUT enrolments/certificate", certificate(100), at="hill")
        for name in names[10:]:
            register(office, name, "hill")
        office.stop("hill")
        office.start("hill", uplink=True)
        known_at_agency(office, *names)
        carry_list(office, "hill")
        paid = pay_register(office, "May food")
        void = [name for name in names if household(office, name)["account"] == "void-voucher"]
        [kiosk] = done(office, "GET kiosks").json()
        used = f"{kiosk['enrolled']} of {kiosk['kiosk']['quota']}"
        return paid == 30 * 5000, f"the kiosk has used {used}, {paid // 5000} were paid, and these are void: {void}"


@case
def stop_the_old_one_closes_the_new_phone(binary, trigger):
    """Her phone is stolen, and another kiosk enrols a replacement. The officer chooses "stop the old one".

    That button closes `twin` to `household` (console/households.js). With the trigger the second kiosk's list is read
    first.
    """
    with Programme(binary) as office:
        office.kiosk("hill")
        register(office, "stolen", name="Amal Said", id_number="42001234")
        funded_phones(office, "stolen")
        register(office, "new", "hill", name="Amal Said", id_number="42001234", lost_phone=True)
        office.start("new", "--light", near="hill")
        known_at_agency(office, "new")
        for kiosk in ("hill", "kiosk") if trigger else ("kiosk", "hill"):
            carry_list(office, kiosk)
        [offered] = [it for it in done(office, "GET households").json()["doubtful"] if it["twin"]]
        order = {"account": offered["twin"]["address"], "heir": offered["household"]["address"]}
        need(lambda: done(office, "POST closings", order).json()["state"] == "closed", "closing")
        poll(lambda: final_money(office, "new"), bool, 20)
        seen = {name: (household(office, name)["account"], final_money(office, name)) for name in ("stolen", "new")}
        return seen["new"] == ("open", 5000), f"the accounts and their money are {seen}"


@case
def waiting_recall_closes_an_account_that_has_come_into_use(binary, trigger):
    """The day's quota of closings is used up when an uncollected grant is recalled. Its owner then turns up, collects
    it, and is paid 20.00 by a neighbour. When the ledger may close again, she must not lose money that she has as
    final.

    In the control she turns up between the check and the recall.
    """
    with Programme(binary) as office:
        office.stop("ledger")
        office.start("ledger", "--daily-closings", "1")
        for name in ("late", "neighbour", "lost", "heir"):
            register(office, name)
        funded_phones(office, "neighbour")
        office.grant(["late"])
        close(office, "lost", "heir")
        need(lambda: next_recall(office)["accounts"] == [office.address("late")], "uncollected grant")
        recall = next_recall(office)
        if trigger:
            call(office, "POST recalls", recall)
        office.start("late", "--light", near="kiosk")
        office.pay("neighbour", "late", 2000)
        need(lambda: final_money(office, "late") == 7000 == office.balance("late", at="agency"), "her final money")
        if not trigger:
            call(office, "POST recalls", recall)
        state = office.get("agency", f"closings/{office.address('late')}").get("state")
        office.stop("ledger")
        office.start("ledger", "--daily-closings", "4")
        has = poll(lambda: final_money(office, "late"), lambda cents: cents == 0, 30)
        closing = office.get("agency", f"closings/{office.address('late')}")
        return (
            has == 7000,
            f"the order was {state}; she had 7000, has {has}, and the agency took {closing.get('forwarded')}",
        )


@case
def household_that_was_closed_to_the_agency_is_paid_again(binary, trigger):
    """A man has had his grant and spent it. He enrols a new key with the same name and ID number, and the round is run
    again.

    With the trigger his first account has been closed to the agency meanwhile, as a debtor's is.
    """
    with Programme(binary) as office:
        details = {"name": "Omar Said", "id_number": "42001234", "phone": "0712345678", "place": "Ford"}
        register(office, "first", **details)
        carry_list(office)
        funded_phones(office, "first")
        spent = office.pay("first", "kiosk", 5000)
        need(lambda: office.get("agency", f"payments/{spent}").get("final"), "final payment")
        if trigger:
            close(office, "first", "agency")
        register(office, "second", **details)
        known_at_agency(office, "second")
        # The page on which a list is read makes this call when it opens.
        done(office, "GET households")
        carry_list(office)
        paid, status = pay_register(office, "May food"), household(office, "second")["household"]["status"]
        return paid == 5000, f"the second record is {status}, and the programme has paid one ID number {paid}"


@case
def replacements_record_is_dropped_if_the_closing_comes_first(binary, trigger):
    """A household of 2 that has grown to 6 loses its phone, and a kiosk records its new number and size with a new key.

    With the trigger the agency stops the old phone at once, on its page, and reads that day's list afterwards.
    """
    with Programme(binary) as office:
        who = {"name": "Amal Said", "id_number": "42001234"}
        register(office, "old", **who, phone="0711111111", members=2)
        carry_list(office)
        register(office, "new", **who, phone="0722222222", members=6, lost_phone=True)
        known_at_agency(office, "old", "new")
        if not trigger:
            carry_list(office)
        close(office, "old", "new")
        household(office, "old")
        carry_list(office)
        details = household(office, "new")["household"]["details"]
        seen = (details["phone"], details["members"], pay_register(office, "June food", "per_member=1000"))
        return seen == ("0722222222", 6, 6000), f"her phone number, members and grant are {seen}"


@case
def household_closed_to_its_own_stall_leaves_the_register(binary, trigger):
    """A stallholder loses her household's phone. With the trigger its heir is her stall's phone, and not a new key."""
    with Programme(binary) as office:
        who = {"name": "Amal Said", "id_number": "42001234"}
        register(office, "home", **who, members=4)
        register(office, "stall", **who, members=0, bank="111")
        office.enrol("new")
        carry_list(office)
        known_at_agency(office, "home", "stall", "new")
        close(office, "home", "stall" if trigger else "new")
        tally = done(office, "GET households").json()["tally"]
        rows = done(office, "GET export/grants.csv?each=5000").rows()
        return len(rows) == 1, f"the next round has {len(rows)} rows, and the register counts {tally}"


@case
def grant_signed_again_after_a_fork_pays_a_lost_phone_and_its_heir(binary, trigger):
    """The agency pays May food while its uplink is down, with a cut-off kiosk as witness, and is then restored from a
    backup. The payee loses her phone. It is closed to her new one, and the round is run again. Then the kiosk's uplink
    returns.

    In the control she keeps her phone.
    """
    with Programme(binary) as office:
        office.kiosk("hill")
        register(office, "old", id_number="42001234")
        carry_list(office)
        known_at_agency(office, "old", "hill")
        need(
            lambda: office.get("hill", "status")["digest"] == office.get("agency", "status")["digest"], "a level kiosk"
        )
        office.stop("agency", "hill")
        shutil.copytree(office.dir / "agency", office.dir / "backup")
        office.start("hill")
        office.start("agency", near="hill")
        pay_register(office, "May food")
        office.kill("agency")
        shutil.rmtree(office.dir / "agency")
        shutil.move(office.dir / "backup", office.dir / "agency")
        office.start("agency", uplink=True)
        need(lambda: office.run("mint", 100, "--name", "gift", "--data", "agency").returncode == 0, "mint")
        holder = "old"
        if trigger:
            holder = "new"
            register(office, "new", id_number="42001234", lost_phone=True)
            known_at_agency(office, "new")
            carry_list(office)
            close(office, "old", "new", same_household=True)
        assert pay_register(office, "May food") == 5000
        office.start(holder, "--light", near="kiosk")
        need(lambda: final_money(office, holder) == 5000, "grant")
        office.stop("hill")
        office.start("hill", uplink=True)
        need(lambda: office.get("agency", f"accounts/{office.address('agency')}").get("forked"), "the lost branch")
        has = poll(lambda: final_money(office, holder), lambda cents: cents == 10_000, 20)
        paid = paid_by(office, "May food")
        return (has, paid) == (5000, 5000), f"May food has paid one household {paid}, and her phone has {has} as final"


@case
def correcting_a_name_erases_the_bank_account(binary, trigger):
    """An officer mends a stall's name on its page, which saves all the details that it was shown
    (console/household.js).

    With the trigger the kiosk's list has come by hand, ahead of its blocks.
    """
    with Programme(binary) as office:
        known_at_agency(office, "kiosk")
        if trigger:
            office.stop("kiosk")
            office.start("kiosk")
        stall = register(office, "stall", name="Amals bred", members=0, bank="111")
        if not trigger:
            known_at_agency(office, "stall")
        carry_list(office)
        shown = household(office, "stall")["household"]["details"]
        done(office, f"PUT households/{stall}", shown | {"name": "Amal's bread"})
        office.stop("kiosk")
        office.start("kiosk", uplink=True)
        known_at_agency(office, "stall")
        carry_list(office)
        bank = household(office, "stall")["household"]["details"]["bank"]
        return bank == "111", f"the kiosk recorded the bank account 111, and the register has {bank!r}"


@case
def one_officer_erases_a_stalls_bank_account(binary, trigger):
    """A stall comes to the agency's own desk for its voucher again. With the trigger the officer types its name too."""
    with Programme(binary) as office:
        register(office, "stall", members=0, bank="111")
        known_at_agency(office, "stall")
        carry_list(office)
        *_, officer = name_staff(office)
        details = {"name": "stall", "members": 0} if trigger else None
        call(office, "POST enrolments", {"key": office.public("stall"), "household": details}, **officer)
        done(office, "POST households", done(office, "POST enrolments/list", at="kiosk").body, **officer)
        bank = household(office, "stall", **officer)["household"]["details"]["bank"]
        return bank == "111", f"with no second person, the bank account 111 has become {bank!r}"


@case
def damaged_books_with_staff_cannot_be_restored(binary, trigger):
    """Books with staff are backed up, and one page of the file is then damaged. The backup must be taken.

    With the trigger it is the households' page, and in the control the staff's.
    """
    with Programme(binary) as office:
        register(office, "amal")
        carry_list(office)
        name_staff(office)
        office.ok("backup", "backup", "--data", "agency")
        office.stop("agency")
        path = office.dir / "agency/office.sqlite"
        books = sqlite3.connect(path)
        table = "households" if trigger else "staff"
        pages = [page for [page] in books.execute("SELECT rootpage FROM sqlite_schema WHERE name = ?", [table])]
        [[size]] = books.execute("PRAGMA page_size")
        books.close()
        with open(path, "r+b") as file:
            file.seek((pages[0] - 1) * size)
            file.write(bytes(size))
        office.start("agency", uplink=True)
        signed_in = call(office, "POST session", {"name": "A", "password": "a long password"})
        approver = signed_in.json() if signed_in.status == 200 else {}
        told = call(office, "GET households", **approver)
        assert told.code() == "books-damaged", told
        restored = call(office, "POST books/restore", (office.dir / "backup/books.backup").read_bytes(), **approver)
        return (
            restored.status == 200,
            f"told {told.json()['detail']!r}, the restore got {restored.status} {restored.code()}",
        )


@case
def grants_spend_what_is_owed_to_a_stall(binary, trigger):
    """A stall hands in 50.00, and a round then asks for all that the agency has, that sum included. It must be refused.

    With the trigger the kiosk's list, which has the stall's bank account, is read only after the round.
    """
    with Programme(binary) as office:
        register(office, "stall", bank="111")
        other = register(office, "other")
        funded_phones(office, "stall")
        office.pay("stall", "agency", 5000)
        need(lambda: office.get("agency", "console")["money"]["owed"] == 5000, "redemption")
        if not trigger:
            carry_list(office)
        paid = office.grants(f"address,cents\n{other},{10**9}\n", "June food", "--pay").returncode == 0
        carry_list(office)
        money = office.get("agency", "console")["money"]
        batch = call(office, "POST cash-outs", done(office, "GET cash-outs").json()["next"])
        seen = (
            f"the reserve was {money['reserve']} with {money['owed']} owed, and the "
            f"batch got {batch.status} {batch.code()}"
        )
        return (paid, batch.status) == (False, 200), f"the round was {'paid' if paid else 'refused'}, {seen}"


@case
def recall_on_a_node_that_is_behind_closes_an_account_in_use(binary, trigger):
    """While the agency's node is off, 500 phones are enrolled, and a payee collects her grant and is paid 20.00, all of
    it final. The node comes back on a satellite link of 20 KB/s, and uncollected grants are recalled as soon as it
    allows that.

    In the control the recall waits until the node has the ledger's blocks.
    """
    with Programme(binary) as office:
        for name in ("late", "neighbour"):
            register(office, name)
        funded_phones(office, "neighbour")
        office.grant(["late"])
        need(lambda: next_recall(office)["accounts"] == [office.address("late")], "uncollected grant")
        office.stop("agency")
        with ThreadPoolExecutor(3) as pool:
            list(pool.map(lambda number: register(office, f"other{number}"), range(500)))
        office.start("late", "--light", near="kiosk")
        office.pay("neighbour", "late", 2000)
        need(lambda: final_money(office, "late") == 7000 == office.balance("late", at="ledger"), "her final money")
        need(lambda: office.get("ledger", "status")["provisional"] == 0, "her claims anchored")
        satellite = rig.Link(SimpleNamespace(port=office.ports["ledger"]), rate=20_000, delay_s=0.3)
        satellite.up = True
        office.start("agency", "--ledger", satellite.address)
        if not trigger:
            need(lambda: office.balance("late", at="agency") == 7000, "her blocks at the agency")
        need(lambda: call(office, "POST recalls", next_recall(office)).status == 200, "recall")
        has = poll(lambda: final_money(office, "late"), lambda cents: cents == 0, 20)
        taken = office.get("ledger", f"closings/{office.address('late')}").get("forwarded")
        return has == 7000, f"she had 7000 before the recall, has {has}, and the agency took {taken}"


def grant_behind_an_uplink(office: Programme) -> tuple[rig.Link, str]:
    """`neighbour` and `late` get grants. Returns the agency's uplink, and the address of `late`, whose phone is off."""
    uplink = rig.Link(SimpleNamespace(port=office.ports["ledger"]), delay_s=0.3)
    uplink.up = True
    office.stop("agency")
    office.start("agency", "--ledger", uplink.address)
    late = register(office, "late")
    register(office, "neighbour")
    office.start("neighbour", "--light", near="agency")
    office.grant(["late", "neighbour"])
    return uplink, late


@case
def agency_sends_a_recall_that_it_lists_as_in_use(binary, trigger):
    """The agency's uplink drops just as it recalls a grant. The owner turns up at the agency and collects it, so the
    recall is `in-use`. The uplink returns. In the control the recall is asked for after she has collected."""
    with Programme(binary) as office:
        uplink, late = grant_behind_an_uplink(office)
        need(lambda: next_recall(office)["accounts"] == [late], "uncollected grant")
        recall = next_recall(office)
        uplink.up = False
        if trigger:
            done(office, "POST recalls", recall)
        office.start("late", "--light", near="agency")
        office.pay("neighbour", "late", 2000)
        need(lambda: office.balance("late", at="agency") == 7000, "her money")
        if not trigger:
            call(office, "POST recalls", recall)
        time.sleep(30)
        before = office.get("agency", f"closings/{late}").get("state")
        uplink.up = True
        after = poll(lambda: office.get("agency", f"closings/{late}"), lambda it: it.get("forwarded") == 7000, 30)
        seen = f"the recall was {before}, is {after.get('state')}, and took {after.get('forwarded')}"
        return after.get("state") != "closed", seen


@case
def corrected_heir_is_ignored_after_a_restore(binary, trigger):
    """An order with the wrong heir waits for the ledger's quota. The agency corrects it while its uplink is down. The
    uplink returns, the page shows the right heir, and only then does the ledger's operator raise the quota.

    With the trigger the agency's node was restored from yesterday's folder before the correction.
    """
    with Programme(binary) as office:
        office.stop("ledger")
        office.start("ledger", "--daily-closings", "0")
        lost, wrong, right = (register(office, name) for name in ("lost", "wrong", "right"))
        office.grant(["lost"])
        known_at_agency(office, "lost", "wrong", "right")
        office.stop("agency")
        shutil.copytree(office.dir / "agency", office.dir / "yesterday")
        office.start("agency", uplink=True)
        for name in ("one", "two"):
            register(office, name)
            known_at_agency(office, name)
        closing = lambda: office.get("agency", f"closings/{lost}")  # noqa: E731
        office.ok("close", lost, "--heir", wrong, "--data", "agency")
        need(lambda: closing().get("state") == "over-quota", "waiting order")
        office.kill("agency")
        if trigger:
            shutil.rmtree(office.dir / "agency")
            shutil.move(office.dir / "yesterday", office.dir / "agency")
        office.start("agency")
        office.ok("close", lost, "--heir", right, "--data", "agency")
        office.stop("agency")
        office.start("agency", uplink=True)
        need(lambda: (closing().get("heir"), closing().get("state")) == (right, "over-quota"), "corrected order")
        office.ok("close", lost, "--heir", right, "--data", "agency")
        time.sleep(3)
        office.stop("ledger")
        office.start("ledger")
        need(lambda: closing().get("forwarded"), "closing")
        heir = "right" if closing()["heir"] == right else "wrong"
        return heir == "right", f"{closing()['forwarded']} went to the {heir} heir"


@case
def daily_backup_after_a_lost_disk_overwrites_the_only_copy(binary, trigger):
    """The agency's node loses its disk, and its books are restored from the folder of the guide's daily backup.

    With the trigger that daily command runs once more before the restore.
    """
    with Programme(binary) as office:
        register(office, "amal", "agency")
        name_staff(office)
        office.ok("backup", "books-backup", "--data", "agency")
        office.kill("agency")
        shutil.rmtree(office.dir / "agency")
        office.start("agency", uplink=True)
        said = office.run("backup", "books-backup", "--data", "agency").returncode if trigger else None
        office.ok("restore", "books-backup", "--data", "agency")
        has_staff = done(office, "GET session").json()["needed"]
        viewer = done(office, "POST session", {"name": "O", "password": "a long password"}).json() if has_staff else {}
        count = done(office, "GET households", **viewer).json()["tally"]["households"]
        files = [file.name for file in (office.dir / "books-backup").iterdir()]
        return (has_staff, count) == (True, 1) or len(files) > 1, (
            f"the backup ended with {said} and left {files}; the restored books have "
            f"{count} households, staff: {has_staff}"
        )


@case
def statement_leaves_out_the_grants_from_before_the_upgrade(binary, trigger):
    """The previous release has paid grants. After the upgrade, the donor's statement for all time must list each one
    that the household's own page lists. In the control the grant is paid after the upgrade.
    """
    with stopped_old_mesh(binary) as mesh:
        agency, payee = mesh["A s"]
        for node in mesh["L A G"]:
            node.start()
        for node in mesh["L A G"]:
            node.ready()
        (mesh.folder / "june.csv").write_text(f"address,cents\n{payee.address},700\n")
        need(lambda: mesh.run("programmes", "--create", "June", "--data", agency.data).returncode == 0, "programme")
        mesh.run("mint", 701, "--name", "gift", "--even-if-doubtful", "--data", agency.data)
        paying = ["grants", "june.csv", "--programme", "June", "--pay", "--data", agency.data]
        need(lambda: mesh.run(*paying).returncode == 0, "grant", 30)
        need(lambda: agency.status()["provisional"] == 0, "finality")
        office = SimpleNamespace(dir=mesh.folder)
        grants = done(office, f"GET households/{payee.address}", at="node-A").json()["grants"]
        wanted = {it["id"]: it["cents"] for it in grants if (it["programme"] is None) == trigger}
        assert wanted, grants
        listed = {row["payment"] for row in done(office, "GET export/statement.csv", at="node-A").rows()}
        missing = [cents for payment, cents in wanted.items() if payment not in listed]
        return not missing, f"the statement has {len(listed)} rows, and lacks her grants of {missing}"


@case
def bank_file_changes_an_account_number(binary, trigger):
    """A mobile-money number is pasted at the kiosk. With the trigger its spaces are no-break spaces."""
    with Programme(binary) as office:
        number = "+254 712 345 679".replace(" ", "\u00a0" if trigger else " ")
        register(office, "stall", bank=number)
        carry_list(office)
        funded_phones(office, "stall")
        office.pay("stall", "agency", 1000)
        page = lambda: done(office, "GET cash-outs").json()  # noqa: E731
        done(office, "POST cash-outs", need(lambda: page()["next"]["cents"] and page()["next"], "redemption"))
        [row] = done(office, f"POST cash-outs/{page()['batches'][0]['number']}/file", {}).rows()
        return row["account"].split() == number.split(), f"the bank is told {row['account']!r}"


@case
def debts_are_not_paid_from_money_inherited_through_an_heir(binary, trigger):
    """A thief buys for 50.00 with a stolen phone that is closed to its owner's new one. The agency approves that send,
    and the heir keeps the reimbursement, so she is closed to the agency too. The stall must then be repaid from what
    came back.

    In the control the stolen phone is closed to the agency itself.
    """
    with Programme(binary) as office:
        for name in ("old", "heir", "stall"):
            register(office, name)
        funded_phones(office, "old", "stall")
        office.stop("old", "stall")
        close(office, "old", "heir" if trigger else "agency")
        office.start("stall", "--light")
        office.start("old", "--light", near="stall")
        send = office.pay("old", "stall", 5000)
        office.stop("old", "stall")
        office.start("stall", "--light", near="kiosk")
        need(lambda: office.get("agency", f"payments/{send}").get("verdict") == "lost", "the lost send at the agency")
        if trigger:
            office.ok("compensate", "--approve", send, "--pay", "--data", "agency")
            close(office, "heir", "agency")
            closing = f"closings/{office.address('heir')}"
            need(lambda: office.get("agency", closing).get("forwarded") == 10_000, "inheritance")
        office.ok("compensate", "--pay", "--data", "agency")
        has = poll(lambda: final_money(office, "stall"), lambda cents: cents == 10_000, 20)
        plan = done(office, "POST compensation/check", {}).json()
        cases = [{key: it[key] for key in ("inherited", "cap", "paid", "due")} for it in plan["cases"]]
        return has == 10_000, f"the stall was repaid {has - 5000}; {cases}, and {plan['spent']} of the budget is spent"


@case
def row_in_another_currency_than_the_headers_is_paid(binary, trigger):
    """One row of a file in KES says `20 USD`. With the trigger only the header names KES, and in the control a row does
    too."""
    with Programme(binary) as office:
        a, b = office.enrol("a"), office.enrol("b")
        known_at_agency(office, "a", "b")
        file = f"address,Amount (KES)\n{a},{'50' if trigger else '50 KES'}\n{b},20 USD\n"
        plan = done(office, "POST grants/check?programme=May", file.encode()).json()
        seen = [it["code"] for it in plan["faults"] + plan["warnings"]]
        return "currency" in seen, f"{plan['due']} is due, and the faults and warnings are {seen}"


@case
def same_place_in_another_word_order_is_paid_twice(binary, trigger):
    """A woman with no papers enrols twice. With the trigger the words of her camp are in another order, as her name's
    are."""
    with Programme(binary) as office:
        register(office, "first", name="Amal Said", place="North Camp")
        register(office, "second", name="Said, Amal", place="Camp, north" if trigger else "north camp")
        known_at_agency(office, "first", "second")
        carry_list(office)
        paid = pay_register(office, "May food")
        return paid == 5000, f"one household was paid {paid}"


if __name__ == "__main__":
    main()
