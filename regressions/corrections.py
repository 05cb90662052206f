#!/usr/bin/env python3
"""Clients and connectors: the bank's file, approvals, reports, retries, the limit and the first run."""

import time

from rigs.cases import case, main
from rigs.console import call, carry_list, done, funded_phones, register
from rigs.programme import Programme
from rigs.waiting import need, poll
from rigs.world import GRANT, has, running, told


def name_staff(office):
    """Returns the headers of two approvers and an officer."""
    password = {"password": "a long password"}
    hashed = done(office, "POST staff/password", password).json()
    roles = {"A": "approver", "B": "approver", "O": "officer"}
    done(office, "POST staff", {"people": [{"name": name, "role": role} | hashed for name, role in roles.items()]})
    return [done(office, "POST session", {"name": name} | password).json() for name in roles]


def close(office, account, heir):
    order = {"account": office.address(account), "heir": office.address(heir)}
    need(lambda: done(office, "POST closings", order).json()["state"] == "closed", "closing")


def two_stalls_cash_out(office):
    """`a` banks at 111 and hands in 10.00, and `b` banks at 222 and hands in 20.00."""
    register(office, "a", bank="111")
    register(office, "b", bank="222")
    carry_list(office)
    funded_phones(office, "a", "b")
    office.pay("a", "agency", 1000)
    office.pay("b", "agency", 2000)
    need(lambda: done(office, "GET cash-outs").json()["next"]["cents"] == 3000, "both cash-outs")


def details_of(office, name, **headers):
    return done(office, f"GET households/{office.address(name)}", **headers).json()["household"]["details"]


def propose(office, line, body, who):
    assert call(office, line, body, **who).code() == "proposed"
    return done(office, "GET staff", **who).json()["proposals"][-1]["id"]


def make_batch(office):
    """Returns the call that takes its file."""
    batches = done(office, "POST cash-outs", done(office, "GET cash-outs").json()["next"]).json()["batches"]
    return f"POST cash-outs/{batches[0]['number']}/file"


def transfers(file):
    return sorted((row["name"], row["account"], row["amount"]) for row in file.rows())


@case
def second_correction_brings_the_wrong_bank_account_back(binary, trigger):
    """With staff, one person corrects a stall's bank account, and another its number of people. Each sends what the
    page sends: the record as it is shown, with one field changed. In the control the first is approved before the
    second is made."""
    with Programme(binary) as office:
        two_stalls_cash_out(office)
        first, second, officer = name_staff(office)
        line = f"PUT households/{office.address('a')}"
        bank = propose(office, line, details_of(office, "a", **officer) | {"bank": "999"}, officer)
        if not trigger:
            done(office, line, proposal=bank, **first)
        people = propose(office, line, details_of(office, "a", **second) | {"members": 4}, second)
        if trigger:
            done(office, line, proposal=bank, **first)
        status = call(office, line, proposal=people, **first).status
        batch = propose(office, "POST cash-outs", done(office, "GET cash-outs", **officer).json()["next"], officer)
        number = done(office, "POST cash-outs", proposal=batch, **first).json()["batches"][0]["number"]
        paid = transfers(done(office, f"POST cash-outs/{number}/file", {}, **officer))
        return (
            "a",
            "999",
            "10.00",
        ) in paid, f"999 was approved, the other correction got {status}, and the bank pays {paid}"


@case
def copy_of_a_paid_bank_file_names_another_account(binary, trigger):
    """A batch's file is taken and marked as paid. The stall then changes its bank. A copy must be what the bank was
    given."""
    with Programme(binary) as office:
        two_stalls_cash_out(office)
        take = make_batch(office)
        original = done(office, take, {})
        done(office, take.replace("/file", "/paid"))
        if trigger:
            done(office, f"PUT households/{office.address('a')}", details_of(office, "a") | {"bank": "999"})
        copy = done(office, take, {"copy": True})
        return (
            copy.rows() == original.rows(),
            f"the original had {transfers(original)}, and its copy has {transfers(copy)}",
        )


@case
def one_excluded_household_blocks_the_whole_bank_file(binary, trigger):
    """After a batch is retired, an officer decides that one of its households gets no grants. The other must still be
    paid."""
    with Programme(binary) as office:
        two_stalls_cash_out(office)
        take = make_batch(office)
        if trigger:
            done(office, f"POST households/{office.address('a')}/decision", {"pay": False})
        file = poll(lambda: call(office, take, {}), lambda it: it.status != 503)
        is_well = file.status == 200 or office.address("a").encode() in file.body
        answer = file.json()["detail"] if file.code() else transfers(file)
        return is_well, f"30.00 is retired, and its file gets {file.status}: {answer}"


@case
def approved_batch_pays_a_stall_that_nobody_saw(binary, trigger):
    """A batch for `a` and `c` waits for approval, while `b`, which has handed in as much as `a`, is excluded. One
    officer then reverses that: she excludes `a` and clears `b`. The approval must pay whom it was prepared for, or be
    refused."""
    with Programme(binary) as office:
        for name, bank in zip("abc", ("111", "222", "333"), strict=True):
            register(office, name, bank=bank)
        carry_list(office)
        funded_phones(office, *"abc")
        for count, name in enumerate("abc", 1):
            office.pay(name, "agency", 5000)
            need(lambda count=count: done(office, "GET cash-outs").json()["stalls"] == count, "cash-out")
        approver, _, officer = name_staff(office)

        def decide(name, pay):
            return done(office, f"POST households/{office.address(name)}/decision", {"pay": pay}, **officer)

        decide("b", False)
        batch = propose(office, "POST cash-outs", done(office, "GET cash-outs", **approver).json()["next"], officer)
        if trigger:
            decide("a", False)
            decide("b", True)
        answer = call(office, "POST cash-outs", proposal=batch, **approver)
        if answer.status != 200:
            return trigger, f"the approval gets {answer.code()}"
        paid = transfers(done(office, f"POST cash-outs/{answer.json()['batches'][0]['number']}/file", {}, **officer))
        return [it[0] for it in paid] == ["a", "c"], f"the approver saw a and c, and the bank pays {paid}"


@case
def closing_balances_leave_out_final_money(binary, trigger):
    """A stall is paid 20.00 and an heir inherits 50.00, both finally, while their phones are off. The closing balances
    must account for the 100.00 that was granted. In the control those phones are on."""
    with Programme(binary) as office:
        for name in ("payer", "old", "stall", "heir"):
            register(office, name)
        carry_list(office)
        funded_phones(office, "payer", "old")
        if not trigger:
            for name in ("stall", "heir"):
                office.start(name, "--light", near="kiosk")
        send = office.pay("payer", "stall", 2000)
        need(lambda: office.get("agency", f"payments/{send}").get("final"), "final payment")
        close(office, "old", "heir")
        need(lambda: office.get("agency", f"closings/{office.address('old')}").get("forwarded") == 5000, "inheritance")

        def cents(row):
            return sum(int(it.replace(".", "")) for it in row.values() if it[-3:-2] == "." and it[-2:].isdigit())

        def report():
            return {row["address"]: cents(row) for row in done(office, "GET export/balances.csv").rows()}

        listed = poll(report, lambda it: sum(it.values()) == 10_000, 20)
        each = {name: listed[office.address(name)] for name in ("payer", "old", "stall", "heir")}
        return sum(listed.values()) == 10_000, f"of 10000 cents, the closing balances list {each}"


@case
def first_run_page_dies_by_sigterm(binary, trigger):
    """SIGTERM must stop a node cleanly. In the control it is enrolled."""
    with Programme(binary) as office:
        if not trigger:
            office.enrol("phone")
        office.start("phone", "--light", near="kiosk", answers="join" if trigger else "status")
        process = office.processes["phone"]
        time.sleep(2)
        office.stop("phone")
        return process.returncode == 0, f"it ends with {process.returncode}"


def till(stall, key, cents):
    return stall.ask(f"requests/{key}?amount={cents}", method="PUT")[1]


def show_request(stall, payer, key, cents):
    till(stall, key, cents)
    text = stall.call(f"request?key={key}&amount={cents}")["text"]
    return payer.call("request/read", {"text": text})["request"]


@case
def key_reused_for_another_request_is_called_paid(binary, trigger):
    """A key that has paid one request is used for the stall's next, at the same price. That is another order, so it
    must get 422. In the control the price differs."""
    with running(binary, "p-G s-G p-s") as mesh:
        p, s = mesh["p s"]
        first = p.pay(s, 500, "key", request=show_request(s, p, "one", 500))
        s.see_final(first)
        cents = 500 if trigger else 501
        status, answer = p.order(s, cents, "key", request=show_request(s, p, "two", cents))
        time.sleep(3)
        paid = till(s, "two", cents)["paid"]
        return status == 422, f"{status}, the first payment: {answer.get('id') == first}; the second till has {paid}"


@case
def refused_limit_counts_after_a_restart(binary, trigger):
    """The key's folder is away for a moment, as on a card that is not mounted, when she raises her limit from 100.00 to
    900.00. She is told that the old limit stands. After a restart a cut-off 300.00 must be Risky. The control does not
    restart."""
    with running(binary, "p-G s-G p-s") as mesh:
        p, s = mesh["p s"]
        keys = mesh.folder / "keys"
        keys.rename(mesh.folder / "away")
        status, answer = s.ask("wallet/limit", {"limit": 90_000}, method="PUT")
        (mesh.folder / "away").rename(keys)
        if trigger:
            s.restart()
            s.ready()
        has(p, GRANT)
        mesh.cut("p-G s-G")
        need(lambda: all(it.call("wallet")["peers"] == 1 for it in (p, s)), "end of the links")
        entry = s.advice(p.pay(s, 30_000))
        return status == 200 or entry[
            "advice"
        ] == "risky", f"she was told {status} {answer.get('detail')}; 300.00 is {told(entry)}"


if __name__ == "__main__":
    main()
