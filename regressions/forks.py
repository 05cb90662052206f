#!/usr/bin/env python3
"""Honest owners whose restored or second phone forks their chain. Nobody cheats."""

import time
from concurrent.futures import ThreadPoolExecutor

from rigs.cases import case, main
from rigs.waiting import need, poll
from rigs.world import GRANT, is_cheat, running, settled, told


@case
def drowned_travellers_saved_payment_is_taken_from_the_stall(binary, trigger):
    """She pays in a hamlet. Her phone drowns on the road, and she restores it in town. The next payment TO her
    forks her."""
    with running(binary, "s-G t-s t-G") as mesh:
        s, t, gateway = mesh["s t G"]
        mesh.cut("s-G t-G")
        mesh.pass_hours(1)
        entry = s.advice(first := t.pay(s, 3000))
        mesh.cut("t-s")
        t.restart("empty" if trigger else None)
        mesh.heal("t-G")
        t.ready()
        shown = need(t.money, "balance")
        gateway.pay(t, 5000)
        need(lambda: gateway.call(f"accounts/{t.address}")["final_balance"] > GRANT, "anchored claim")
        mesh.heal()
        end = s.see_final(first)
        settled(s, t)
        poll(t.money, lambda money: money.get("balance") == GRANT + 2000, 20)
        return end["moved"] == 3000, (
            f"the stall was told {told(entry)}, and ends with {end['verdict']}, {end['moved']} of 3000; "
            f"the payer was shown {shown['final']} "
            f"as final, and ends with {t.money()['balance']} where {GRANT + 2000} is right"
        )


@case
def retry_after_a_wipe_is_paid_again_by_the_agency(binary, trigger):
    """She pays in a hamlet, her phone is wiped, and in town her client retries the order with its key."""
    with running(binary, "s-A t-s t-A") as mesh:
        s, t, agency = mesh["s t A"]
        assert not mesh.run("mint", 100_000, "--name", "appeal", "--data", agency.data).returncode
        mesh.cut("s-A t-A")
        mesh.pass_hours(1)
        s.advice(first := t.pay(s, 3000, "rice"))
        mesh.cut("t-s")
        mesh.pass_hours(3)
        t.restart("empty" if trigger else None)
        mesh.heal("t-A")
        t.see_final(second := t.pay(s, 3000, "rice"))
        mesh.heal()
        s.see_final(first)
        s.see_final(second)
        time.sleep(5)
        settled(s, t, agency)
        mesh.run("export", "may", "--network", "network.json", "--data", mesh.nodes["L"].data)
        mesh.run("grants", "may/losses.csv", "--programme", "losses", "--data", agency.data, "--pay")
        assert mesh.run("close", t.address, "--heir", "agency", "--data", agency.data).stdout.startswith("Closed")
        assert not mesh.run("compensate", "--budget", 100_000, "--data", agency.data, "--pay").returncode
        time.sleep(15)
        settled(s)
        got = s.money()["final"] - GRANT
        return got == 3000, f"one key got {len({first, second})} ids; for one sale of 3000 the stall has had {got}"


@case
def retry_after_a_crash_and_then_a_restore(binary, trigger):
    """She pays one price three times. The last answer is lost in a crash, the disk goes back, and the client
    retries all three."""
    with running(binary, "a-G s-a s-G") as mesh:
        a, s = mesh["a s"]
        a.pay(s, 500, "one")
        a.back_up()
        a.pay(s, 500, "two")
        with ThreadPoolExecutor(1) as pool:
            pool.submit(a.ask, "payments", {"to": s.address, "amount": 500}, "three")
            time.sleep(0.02)
            a.restart("old" if trigger else None)
        answers = {key: a.order(s, 500, key)[0] for key in ("one", "two", "three")}
        time.sleep(10)
        settled(a, s)
        paid = s.money()["balance"] - GRANT
        has_conflict = is_cheat(mesh, a, 3) or mesh.nodes["L"].call(f"accounts/{a.address}")["forked"]
        return paid <= 1500 and not has_conflict, f"retries get {answers}; the stall has had {paid}"


@case
def agency_backup_while_the_ledger_is_away(binary, trigger):
    """The agency's folder is put back from before its last run, beside a kiosk that has been cut off since."""
    with running(binary, "A-F r-F q-G") as mesh:
        agency, r, q = mesh["A r q"]

        def grant(payee, programme):
            (mesh.folder / "grants.csv").write_text(f"address,cents\n{payee.address},5000\n")
            words = ["grants", "grants.csv", "--programme", programme, "--data", agency.data, "--even-if-repeated"]
            need(lambda: not mesh.run(*words, "--pay").returncode, "grant")
            return need(lambda: agency.call("history?direction=out&limit=1"), "history")["payments"][0]["id"]

        assert not mesh.run("mint", 100_000, "--name", "appeal", "--data", agency.data).returncode
        settled(agency)
        before = [need(node.money, "balance")["final"] for node in (agency, r, q)]
        expected = [before[0] - 10_000, before[1] + 5000, before[2] + 5000]
        time.sleep(5)
        mesh.cut("A-F")
        agency.back_up()
        q.see_final(grant(q, "May"))
        mesh.cut("A-L")
        agency.restart("old" if trigger else None)
        if not trigger:
            mesh.heal("A-L")
        mesh.heal("A-F")
        entry = r.advice(june := grant(r, "June"))
        mesh.heal()
        end = r.see_final(june)
        poll(r.money, lambda money: money.get("final") == expected[1], 60)
        settled(agency)
        after = [node.money().get("final") for node in (agency, r, q)]
        mesh.cut("A-L")
        later = r.advice(grant(r, "July"))
        return (
            after == expected,
            f"the agency and the residents end with {after}, where {expected} is right; "
            f"the resident is told {told(entry)}, and it ends {end['verdict']}; "
            f"the agency is a cheat: {is_cheat(mesh, agency, 1)}; its next grant gets {told(later)}, "
            f"withheld={later.get('withheld')}",
        )


@case
def restored_agency_loses_no_grant(binary, trigger):
    """Only the agency's data folder is put back, while the ledger is away. The node has no flag for its guard."""
    with running(binary, "A-F r-F q-G") as mesh:
        agency, r, q = mesh["A r q"]
        agency.keeps_guard = True
        assert not mesh.run("mint", 100_000, "--name", "appeal", "--data", agency.data).returncode
        settled(agency)
        time.sleep(5)
        mesh.cut("A-F")
        agency.back_up()
        q.see_final(agency.pay(q, 5000))
        mesh.cut("A-L")
        agency.restart("old" if trigger else None)
        mesh.heal("A-F")
        status, _ = agency.order(r, 4000, "June", seconds=40)
        assert trigger or status == 201, "a plain restart must not stop offline grants"
        mesh.heal()
        end = r.see_final(agency.pay(r, 4000, "June"))
        return end["moved"] == 4000, f"while cut off the grant gets {status}, and it ends {end['verdict']}"


if __name__ == "__main__":
    main()
