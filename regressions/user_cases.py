#!/usr/bin/env python3
"""Files and households as offices really type them, a request that is paid again, and an early audit."""

from rigs.cases import case, main
from rigs.console import call, carry_list, done
from rigs.programme import NET, Programme
from rigs.waiting import need
from rigs.world import GRANT, running


def register(office, key, /, **details):
    """Enrols a household, and waits until the agency knows its account."""
    office.ok("key", "new", "--key", f"{key}.key")
    applicant = {"key": office.public(key), "household": {"name": key, "members": 1} | details}
    voucher = done(office, "POST enrolments", applicant, "kiosk").json()["voucher"]
    office.ok("key", "accept", voucher, *NET, "--key", f"{key}.key")
    need(lambda: office.balance(key, at="agency") is not None, f"{key} at the agency")
    return office.address(key)


def paid_in_a_round(binary, first, second):
    """Enrols two records, pays a round of 50.00 from the register, and returns the cents paid."""
    with Programme(binary) as office:
        register(office, "first", **first)
        register(office, "second", **second)
        carry_list(office)
        file = done(office, "GET export/grants.csv?each=5000").body
        need(lambda: office.grants(file, "May food", "--pay", "--skip-faults").returncode == 0, "round")
        return sum(it["cents"] for it in done(office, "GET programmes").json()["programmes"])


def is_paid_once(binary, first, second):
    paid = paid_in_a_round(binary, first, second)
    return paid == 5000, f"one household was paid {paid} cents"


@case
def column_of_cts_is_paid_a_hundred_times_over(binary, trigger):
    """A file has 5000 under `Montant (cts)`. It must pay 50.00, or nothing. The control spells out `centimes`."""
    with Programme(binary) as office:
        file = f"Adresse;Montant ({'cts' if trigger else 'centimes'})\n{register(office, 'a')};5000\n"
        plan = call(office, "POST grants/check?programme=May", file.encode()).json()
        office.grants(file, "May", "--pay")
        paid = sum(it["cents"] for it in done(office, "GET programmes").json()["programmes"])
        return paid == 5000 or (
            trigger and not paid
        ), f"{paid} cents were paid, with the warnings {plan.get('warnings')}"


@case
def country_prefix_hides_a_duplicate_of_eight_digits(binary, trigger):
    """Two members of a household give one phone number, once with its country's prefix. The control's has nine
    digits."""
    prefix, number = ("+227", "90 12 34 56") if trigger else ("+254", "712 345 678")
    return is_paid_once(binary, {"name": "A", "phone": f"{prefix} {number}"}, {"name": "B", "phone": number})


@case
def other_keyboard_hides_a_duplicate_name(binary, trigger):
    """A man with no papers enrols twice in one camp. With the trigger, the second keyboard is Persian: its yeh and kaf
    look the same inside a word, and have other code points.
    """
    name = "\u0643\u0631\u064a\u0645 \u062d\u0633\u064a\u0646"
    again = name.translate({0x643: 0x6A9, 0x64A: 0x6CC}) if trigger else name
    return is_paid_once(binary, {"name": name, "place": "Hill"}, {"name": again, "place": "Hill"})


@case
def vowel_signs_are_dropped_so_two_names_are_one(binary, trigger):
    """Kamal and Komal of one village have no papers. Both must be paid. With the trigger they are written in
    Devanagari."""
    names = ("\u0915\u092e\u0932", "\u0915\u094b\u092e\u0932") if trigger else ("Kamal", "Komal")
    paid = paid_in_a_round(binary, *({"name": name, "place": "Hill"} for name in names))
    return paid == 10000, f"two households were paid {paid} cents"


@case
def one_wallet_pays_one_request_twice(binary, trigger):
    """A customer pays a request for 5.00 in full, and gives its code to `kestrel pay` again. She must be refused or
    told.

    In the control she pays once.
    """
    with running(binary, "a-G s-G") as mesh:
        customer, stall = mesh["a s"]
        stall.ask("requests/rice?amount=500", method="PUT")
        code = stall.ask("request?key=rice&amount=500")[1]["text"]
        last = [mesh.run("pay", code, "--data", customer.data) for _ in range(1 + trigger)][-1]
        spent, said = GRANT - customer.money()["balance"], last.stderr + last.stdout
        return spent == 500 or "already" in said, f"she spent {spent}, and was told {said.splitlines()[0]!r}"


@case
def audit_counts_a_mint_that_no_checkpoint_has(binary, trigger):
    """The agency mints, with the trigger while two notaries are away. The guide's two audits end at the same
    checkpoint, so they must agree on what is issued, or show that something is provisional.
    """
    with Programme(binary) as office:

        def settle():
            need(lambda: office.get("agency", "status").get("provisional") == 0, "checkpoint")

        def audit(folder, *flags):
            office.ok("export", folder, *flags, *NET, "--data", "agency")
            return dict(line.split(maxsplit=1) for line in office.ok("audit", folder, *NET).splitlines())

        settle()
        for notary in office.notaries[: 2 * trigger]:
            notary.kill()
        office.ok("mint", 700_000, "--name", "second gift", "--data", "agency")
        if not trigger:
            settle()
        whole, period = audit("whole"), audit("period", "--through", "latest")
        seen = f"issued is {whole['issued']} and {period['issued']}, provisional {whole['provisional']}"
        is_well = whole["issued"] == period["issued"] or whole["provisional"] != "0.00" or whole["It"] != period["It"]
        return is_well, f"{seen}, and the first {whole['It'][:22]}"


if __name__ == "__main__":
    main()
