#!/usr/bin/env python3
"""Exclusions and holds that a closing, a recall or a damaged disk must not end, and a folder with two backups."""

import time
from pathlib import Path

from agency_cases import close, final_money, next_recall, paid_by, pay_register
from books_disks import known_at_agency
from decisions import doubts, register
from rigs.cases import CASES, case, main
from rigs.console import call, carry_list, done, funded_phones
from rigs.programme import Programme
from rigs.waiting import need, poll

CASES.clear()  # those of the files above
AMAL = {"name": "Amal Said", "place": "Ford", "id_number": "333444"}


def status(office: Programme, name: str) -> str:
    return str(done(office, f"GET households/{office.address(name)}").json()["household"]["status"])


def decide(office: Programme, name: str, pay: bool) -> None:
    """As the household's page does."""
    path = f"households/{office.address(name)}"
    twin = done(office, f"GET {path}").json()["household"]["twin"]
    done(office, f"POST {path}/decision", {"pay": pay, "twin": twin or ""})


def restart_ledger(office: Programme, quota: int) -> None:
    office.stop("ledger")
    office.start("ledger", "--daily-closings", str(quota))


def closing(office: Programme, name: str) -> str:
    return str(done(office, f"GET closings/{office.address(name)}").json()["state"])


def recall_over_quota(office: Programme, name: str) -> None:
    """A quota of 0 stands for a day on which 200 accounts have been closed."""
    need(lambda: office.address(name) in next_recall(office)["accounts"], "uncollected grant")
    done(office, "POST recalls", next_recall(office))
    need(lambda: closing(office, name) == "over-quota", "waiting recall")


def amal_with_a_new_phone(office: Programme) -> None:
    """An officer lets her replacement be paid. Bilal is another household."""
    register(office, "bilal")
    register(office, "old", **AMAL)
    register(office, "new", lost_phone=True, **AMAL)
    known_at_agency(office, "bilal", "old", "new")
    carry_list(office)
    decide(office, "new", True)


@case
def closing_lifts_the_exclusion_of_both_accounts(binary: Path, trigger: bool) -> tuple[bool, str]:
    """Both of Amal's accounts are excluded. The old is closed to the new: with the trigger after that, else before."""
    with Programme(binary) as office:
        amal_with_a_new_phone(office)
        decide(office, "old", False)
        if not trigger:
            close(office, "old", "new")
        decide(office, "new", False)
        assert status(office, "new") == "excluded"
        close(office, "old", "new")
        after, asked, paid = status(office, "new"), doubts(office), pay_register(office, "June")
        return paid == 5000, f"she is {after}, the page asks about {asked}, and a round for one household paid {paid}"


@case
def lapsed_exclusion_still_clears_another_twin(binary: Path, trigger: bool) -> tuple[bool, str]:
    """Amal has enrolled at home, and in a camp with her ID card. The replacement of her first phone has that ID number,
    and the first is closed to it. With the trigger an officer has first chosen "do not pay" for the replacement."""
    with Programme(binary) as office:
        register(office, "home", name="Amal Said", place="Ford")
        register(office, "camp", **AMAL | {"place": "Hill camp"})
        register(office, "new", lost_phone=True, **AMAL)
        known_at_agency(office, "home", "camp", "new")
        carry_list(office)
        if trigger:
            decide(office, "new", False)
        close(office, "home", "new")
        asked, paid = doubts(office), pay_register(office, "June")
        return paid == 5000, f"the page asks about {asked}, and one name with one ID number got {paid}"


@case
def closing_a_paid_duplicate_to_the_agency_ends_the_hold(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A programme has paid Amal's first account, which she has spent. It is excluded, her second is kept, and the round
    is run again for latecomers. With the trigger the first has also been closed to the agency."""
    with Programme(binary) as office:
        register(office, "first", **AMAL)
        known_at_agency(office, "first")
        carry_list(office)
        spend_may_food(office, "first")
        register(office, "second", **AMAL)
        known_at_agency(office, "second")
        carry_list(office)
        decide(office, "first", False)
        decide(office, "second", True)
        if trigger:
            close(office, "first", "agency")
        paid = pay_register(office, "May food")
        return paid == 5000, f"one household got {paid}"


def spend_may_food(office: Programme, name: str) -> None:
    funded_phones(office, name)
    payment = office.pay(name, "kiosk", 5000)
    need(lambda: office.get("agency", f"payments/{payment}").get("final") and not final_money(office, name), "sale")


@case
def waiting_recall_lets_a_programme_pay_an_heir_again(binary: Path, trigger: bool) -> tuple[bool, str]:
    """Amal has spent her food grant, and her lost phone is closed to a new one, which has yet to collect another grant.
    The food round is run again for latecomers. With the trigger a recall of the new account waits for the quota."""
    with Programme(binary) as office:
        restart_ledger(office, 1)
        register(office, "old", **AMAL)
        known_at_agency(office, "old")
        spend_may_food(office, "old")
        register(office, "new", lost_phone=True, **AMAL)
        known_at_agency(office, "new")
        carry_list(office)
        close(office, "old", "new")
        pay_register(office, "Shelter", "each=700")
        if trigger:
            recall_over_quota(office, "new")
        paid = pay_register(office, "May food")
        office.start("new", "--light", near="kiosk")
        has = poll(lambda: final_money(office, "new"), lambda cents: cents == paid - 4300, 60)
        return paid == 5000, f"the food programme paid one household {paid}, and her new phone has {has}"


@case
def recall_closes_an_account_that_is_used_out_of_reach(binary: Path, trigger: bool) -> tuple[bool, str]:
    """An officer takes back uncollected grants while the programme runs, and also closes an unused account by hand. Its
    owner collects her grant and pays. With the trigger her kiosk is cut off meanwhile."""
    with Programme(binary) as office:
        late = register(office, "late")
        known_at_agency(office, "late")
        office.grant(["late"])
        terms = {"before": int(time.time()) + 60}
        need(lambda: done(office, "POST recalls/check", terms).json()["accounts"], "uncollected grant")
        [grant] = done(office, f"GET households/{late}").json()["grants"]
        need(lambda: office.get("kiosk", f"payments/{grant['id']}").get("final"), "grant at the kiosk")
        office.stop("kiosk")
        office.start("kiosk", uplink=not trigger)
        office.start("late", near="kiosk")
        need(lambda: office.balance("late", at="kiosk" if trigger else "ledger") == 5000, "claim", 90)
        payment = office.pay("late", "kiosk", 2000)
        answers = [call(office, "POST recalls", terms | {"accounts": [late], "cents": 5000})]
        if trigger:
            answers.append(call(office, "POST closings", {"account": late, "heir": office.address("agency")}))
        poll(lambda: done(office, "GET closings").json()["closed"], bool, 15)
        office.stop("kiosk")
        office.start("kiosk", uplink=True)
        end = poll(lambda: office.get("agency", f"payments/{payment}"), lambda it: it.get("final"), 60)
        codes = [it.code() for it in answers]
        is_applied = end.get("final") and end["verdict"] == "applied"
        return is_applied and set(codes) == {
            "too-early"
        }, f"the calls get {codes}, and her payment is {end.get('verdict')}"


@case
def recall_after_the_last_day_closes_an_account_in_use(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A recall waits for the quota, and its owner collects the grant. With the trigger her kiosk is cut off until the
    ledger may close accounts again."""
    with Programme(binary) as office:
        restart_ledger(office, 0)
        register(office, "late")
        known_at_agency(office, "late")
        office.grant(["late"])
        recall_over_quota(office, "late")
        [grant] = done(office, f"GET households/{office.address('late')}").json()["grants"]
        need(lambda: office.get("kiosk", f"payments/{grant['id']}").get("final"), "grant at the kiosk")
        office.stop("kiosk")
        office.start("kiosk", uplink=not trigger)
        office.start("late", near="kiosk")
        need(lambda: office.balance("late", at="kiosk" if trigger else "ledger") == 5000, "claim", 90)
        restart_ledger(office, 200)
        state = poll(lambda: closing(office, "late"), lambda it: it == "closed", 15)
        return state != "closed", f"she has collected the grant, and the recall is {state}"


@case
def excluded_household_is_paid_through_an_account_with_no_record(binary: Path, trigger: bool) -> tuple[bool, str]:
    """Amal's lost phone is closed to a new one, and she is then excluded. The office's file has her old address.
    With the trigger that was enrolled with no details, as `kestrel enrol` and all of 0.1 do."""
    with Programme(binary) as office:
        old = office.enrol("old") if trigger else register(office, "old", **AMAL)
        register(office, "new", lost_phone=True, **AMAL)
        known_at_agency(office, "old", "new")
        carry_list(office)
        close(office, "old", "new")
        decide(office, "new", False)
        office.grants(f"address,cents\n{old},5000\n", "June", "--pay")
        paid = paid_by(office, "June")
        got = poll(lambda: done(office, f"GET closings/{old}").json()["forwarded"], lambda cents: cents == paid)
        return not paid, f"she is {status(office, 'new')}, the round paid {paid}, and {got} went on to her new phone"


@case
def excluded_household_hides_behind_an_earlier_namesake(binary: Path, trigger: bool) -> tuple[bool, str]:
    """An excluded man enrols again, with the same name and place and without his card. With the trigger a namesake
    with a larger household has enrolled before him. The officer tells the two apart by their members."""
    with Programme(binary) as office:
        register(office, "other", name="Mohamed Ali" if trigger else "Bilal", place="Ford", id_number="111", members=7)
        register(office, "first", name="Mohamed Ali", place="Ford", id_number="222", members=2)
        carry_list(office)
        decide(office, "first", False)
        register(office, "again", name="Mohamed Ali", place="Ford", members=2)
        known_at_agency(office, "other", "first", "again")
        carry_list(office)
        shown = []
        while listed := done(office, "GET households").json()["doubtful"]:
            shown.append(listed[0]["twin"]["details"]["members"])
            decide(office, "again", shown[-1] != 2)
        paid = pay_register(office, "June")
        return paid == 5000, f"he was shown beside households of {shown}, and a round for one household paid {paid}"


@case
def ledger_is_not_restored_from_a_folder_that_has_the_books_too(binary: Path, trigger: bool) -> tuple[bool, str]:
    """The ledger and the books are backed up, with the trigger into one folder, and both are restored."""
    with Programme(binary) as office:
        office.ok("backup", "stick", "--data", "ledger")
        office.ok("backup", "stick" if trigger else "books", "--data", "agency")
        assert "books are restored" in office.run("restore", "stick" if trigger else "books", "--data", "agency").stdout
        restore = office.run("restore", "stick", "--data", "restored")
        return not restore.returncode, restore.stdout or restore.stderr


@case
def round_pays_a_duplicate_from_books_that_the_backup_calls_damaged(binary: Path, trigger: bool) -> tuple[bool, str]:
    """Amal has enrolled twice with one ID number. With the trigger one bit of that number flips on the disk.
    If the round is refused for that, the agency restores its books and pays it."""
    with Programme(binary) as office:
        for name in ("first", "second"):
            register(office, name, **AMAL)
        known_at_agency(office, "first", "second")
        carry_list(office)
        office.ok("backup", "daily", "--data", "agency")
        file = done(office, "GET export/grants.csv?each=5000").body
        office.stop("agency")
        path = office.dir / "agency/office.sqlite"
        books = bytearray(path.read_bytes())
        # The row of `households`, in which the number's key follows the details.
        books[books.index(b"333444Ford333444")] ^= trigger
        path.write_bytes(books)
        office.start("agency", uplink=True)
        need(lambda: office.get("agency", "status")["may_sign"], "readiness")
        refusal = call(office, "POST grants?programme=June&skip_faults=true", file).code()
        if refusal == "books-damaged":
            office.ok("restore", "daily", "--data", "agency")
        paid = pay_register(office, "June")
        return paid == 5000, f"the round's refusal is {refusal}, and one household got {paid}"


@case
def stopped_agencys_folder_is_taken_for_a_ledgers(binary: Path, trigger: bool) -> tuple[bool, str]:
    """The ledger's backup is restored into the agency's folder by mistake, and the books are then backed up. With the
    trigger the agency's node is stopped."""
    with Programme(binary) as office:
        carry_list(office)
        office.ok("backup", "stick", "--data", "ledger")
        if trigger:
            office.stop("agency")
        restore = office.run("restore", "stick", "--data", "agency")
        backup = office.run("backup", "daily", "--data", "agency")
        is_truthful = (office.dir / "daily/books.backup").exists() == (backup.returncode == 0)
        is_well = restore.returncode != 0 and is_truthful and "create-ledger" not in backup.stderr
        return is_well, f"the restore: {restore.stdout}{restore.stderr}; the backup: {backup.stdout}{backup.stderr}"


@case
def orders_to_the_agency_hide_a_stolen_phones_order(binary: Path, trigger: bool) -> tuple[bool, str]:
    """Orders to close accounts to the agency wait for the ledger: 100 with the trigger, and else 3. So does another."""
    with Programme(binary) as office:
        names = [f"phone{at}" for at in range(102 if trigger else 5)]
        accounts = [office.enrol(name) for name in names]
        known_at_agency(office, *names)
        heir, agency = accounts.pop(), office.address("agency")
        office.stop("ledger")
        for account in accounts:
            done(office, "POST closings", {"account": account, "heir": agency, "reported_lost": True})

        def listed() -> list[str]:
            return [it["account"] for it in done(office, "GET closings").json()["closings"]]

        stolen = (set(accounts) - set(listed()) or set(accounts)).pop()
        done(office, "POST closings", {"account": stolen, "heir": heir})
        return stolen in listed(), f"of {len(accounts)} orders, {len(listed())} are listed"


if __name__ == "__main__":
    main()
