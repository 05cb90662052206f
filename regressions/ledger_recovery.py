#!/usr/bin/env python3
"""The operator's tools, on a ledger that has notaries."""

import contextlib
import csv
import io
import json
import shutil
import sqlite3
import time
import urllib.request
from types import SimpleNamespace

from rigs.cases import case, main
from rigs.waiting import need, poll
from rigs.world import running, settled

# isort: split
# These are in bench/, which importing the rigs puts on the path.
import notaries
import rig

NET = ["--network", "network.json"]


def ok(mesh, *words):
    done = mesh.run(*words)
    assert not done.returncode, f"kestrel {words[0]}: {done.stdout}{done.stderr}"
    return done.stdout


def start(*nodes):
    for node in nodes:
        node.start()
    for node in nodes:
        node.ready()


def new_notaries(mesh, count=4):
    """Running notaries, each behind a `link` that can be cut or slowed."""
    made = []
    for _ in range(count):
        notary = notaries.Notary(
            mesh.binary, mesh.folder / "network.json", mesh.folder / f"witness{len(mesh.witnesses)}"
        )
        address, host = notary.member.split("@")
        notary.link = rig.Link(SimpleNamespace(port=int(host.split(":")[1])), rate=10**7, delay_s=0.001)
        notary.link.up = True
        notary.member = f"{address}@{notary.link.address}"
        notary.start()
        mesh.witnesses.append(notary)
        made.append(notary)
    return made


def appoint(mesh, members):
    ok(mesh, "appoint-notaries", "notaries.json", *members, *NET, "--key", "keys/0.key")


@contextlib.contextmanager
def notarised(binary, links, off="", flags=()):
    """As `running`, with the notaries at hand in `mesh.witnesses`."""
    with running(binary, links, off="L " + links.replace("-", " ")) as mesh:
        mesh.witnesses = []
        try:
            appoint(mesh, [notary.member for notary in new_notaries(mesh)])
            mesh.nodes["L"].flags += ["--notaries", mesh.folder / "notaries.json", *flags]
            start(*(node for name, node in mesh.nodes.items() if name not in off.split()))
            need(lambda: notaries_have_all(mesh.nodes["L"]), "whole notaries")
            yield mesh
        finally:
            for notary in mesh.witnesses:
                notary.kill()


def notaries_have_all(ledger):
    listed = [it for it in (ledger.call("settlement") or {}).get("notaries", []) if it["in_force"]] or [{}]
    number = (ledger.status() or {}).get("checkpoint")
    return all((it.get("checkpoint"), it.get("missing_entries")) == (number, 0) for it in listed)


def close(mesh, account, heir):
    return ok(mesh, "close", account.address, "--heir", heir.address, "--data", mesh.nodes["A"].data)


def heir_of(mesh, node, account):
    closing = node.call(f"closings/{account.address}") or {}
    return mesh.short(closing["heir"]) if closing.get("state") == "closed" else None


def copy_site(mesh, source, target, nodes="L"):
    """Stops these nodes and all notaries, copies each one's folder from one suffix to another, and starts them."""
    parts = [*mesh[nodes], *mesh.witnesses]
    for part in parts:
        part.kill()
    for part in parts:
        shutil.rmtree(f"{part.data}{target}", ignore_errors=True)
        shutil.copytree(f"{part.data}{source}", f"{part.data}{target}")
    for part in parts:
        part.start()
    for node in mesh[nodes]:
        node.ready()


def name_new_key(mesh, *sides, flags=()):
    """Follows docs/ledger.md with these nodes or notaries as sides. Returns the rows of conflicts.csv."""
    (ledger,) = mesh["L"]
    for part in (ledger, *sides):
        part.kill()
    named = [word for side in sides for word in ("--side", side.data)]
    ok(mesh, "replace-ledger", "next", *named, *flags, *NET, "--key", "keys/0.key")
    conflicts = list(csv.DictReader(io.StringIO((mesh.folder / "next/conflicts.csv").read_text())))
    shutil.rmtree(ledger.data)
    shutil.move(mesh.folder / "next/ledger", ledger.data)
    shutil.move(mesh.folder / "next/ledger.key", mesh.folder / "keys/ledger.key")
    shutil.rmtree(mesh.folder / "next")
    for part in dict.fromkeys((*sides, ledger)):
        part.start()
    ledger.ready()
    return conflicts


def follow_new_key(mesh, *nodes):
    key = mesh.nodes["L"].status()["ledger"]
    for node in nodes:
        need(
            lambda node=node: (it := node.status() or {}).get("ledger") == key and not it["switching_ledger"],
            "change of key",
        )


def download(node, path):
    headers = {"Authorization": f"Bearer {(node.data / 'api-token').read_text().strip()}"}
    return rig.HTTP.open(urllib.request.Request(f"http://{rig.HOST}:{node.api_port}/v1/{path}", headers=headers))


def lose_database(mesh):
    """The ledger's disk is lost, and the operator follows docs/notaries.md."""
    (ledger,) = mesh["L"]
    ledger.kill()
    shutil.rmtree(ledger.data)
    ok(mesh, "create-ledger", *NET, "--data", ledger.data)
    ledger.start()


@case
def new_roster_and_lost_database_sign_numbers_again(binary, trigger):
    """The notaries move to four new machines, and the ledger's disk is lost while the gateway that is furthest is cut
    off.

    With the trigger the ledger has died before it reads the new roster. All eight notaries are sound, and run.
    """
    with notarised(binary, "a-G b-G c-G2 d-G2") as mesh:
        a, b, c, d, ledger, gateway = mesh["a b c d L G"]
        mesh.cut("G2-L")
        a.see_final(a.pay(b, 500))
        need(lambda: notaries_have_all(ledger), "whole notaries")
        mesh.cut("G-L")
        if trigger:
            ledger.kill()
        appoint(mesh, [notary.member for notary in new_notaries(mesh)])
        time.sleep(10)
        lose_database(mesh)
        time.sleep(15)
        mesh.heal("G2-L")
        second = c.pay(d, 7)
        poll(lambda: c.payment(second).get("final"), seconds=60)
        mesh.heal()

        def alarm():
            return (ledger.status() or {}).get("equivocation")

        poll(lambda: alarm() or gateway.payment(second).get("final"), seconds=60)
        return not alarm(), f"the number signed twice: {alarm()}. The ledger is {ledger.status()['settlement']}"


@case
def empty_ledger_denies_final_payments_while_its_notaries_are_cut_off(binary, trigger):
    """The ledger's disk is lost, and it starts on an empty database. Its gateway is cut off, and with the trigger its
    notaries."""
    with notarised(binary, "a-G b-G") as mesh:
        a, b, ledger = mesh["a b L"]
        payment = a.pay(b, 500)
        a.see_final(payment)
        need(lambda: notaries_have_all(ledger), "whole notaries")
        mesh.cut("G-L")
        for notary in mesh.witnesses:
            notary.link.up = not trigger
        lose_database(mesh)
        time.sleep(15)
        answers = [ledger.ask(path)[0] for path in (f"payments/{payment}", f"accounts/{a.address}")]
        seen = f"the payment and its payer get {answers}"
        if 404 in answers:
            seen += f". Export: {mesh.run('export', 'out', *NET, '--data', ledger.data).stdout}"
        return 404 not in answers, seen


@case
def correction_during_an_outage_of_notaries_is_ignored(binary, trigger):
    """Two notaries are cut off. The agency orders a closing, sees that it is not done, and corrects the heir.

    With the trigger the first order comes just after the cut, before the ledger has noticed it.
    """
    with notarised(binary, "A-G old-G wrong-G right-G", off="old wrong right") as mesh:
        old, wrong, right, agency, ledger = mesh["old wrong right A L"]
        time.sleep(3)
        for notary in mesh.witnesses[:2]:
            notary.link.up = False
        time.sleep(0 if trigger else 15)
        close(mesh, old, wrong)
        time.sleep(15)
        said = mesh.run("close", old.address, "--heir", right.address, "--data", agency.data)
        time.sleep(15)
        assert not heir_of(mesh, ledger, old)
        for notary in mesh.witnesses:
            notary.link.up = True
        heir = need(lambda: heir_of(mesh, ledger, old), "closing")
        return heir == "right" or said.returncode, mesh.short(f"closed to `{heir}`. The correction got: {said.stdout}")


def equivocate(mesh, on_first, on_second, site="L", uplinks="G2-L"):
    """Makes two sides, G and G2, by putting back a snapshot of the ledger's site together with all its notaries."""
    time.sleep(3)
    mesh.cut(uplinks)
    copy_site(mesh, "", ".snapshot", site)
    first = on_first()
    need(lambda: rig.agreed(mesh["G L"]), "agreement")
    mesh.cut("G-L")
    copy_site(mesh, ".snapshot", "", site)
    mesh.heal(uplinks)
    second = on_second()
    need(lambda: rig.agreed(mesh["G2 L"]), "agreement")
    return first, second


def pay_finally(payer, payee, cents):
    payment = payer.pay(payee, cents)
    payer.see_final(payment)
    return payment


@case
def voided_hand_in_fails_every_later_export(binary, trigger):
    """On the second side of an equivocation a stall cashes out. With the trigger she has also paid on the first, which
    wins."""
    with notarised(binary, "s-G b-G s'-G2 A-G2", off="s'") as mesh:
        stall, twin, b, agency, gateway, ledger = mesh["s s' b A G L"]

        def cash_out():
            start(twin)
            pay_finally(twin, agency, 3000)
            need(lambda: agency.call("console")["money"]["owed"] == 3000, "hand-in")
            (owed,) = need(lambda: (agency.call("cash-outs") or {}).get("owed"), "row on the page")
            batch = {"through": owed["through"], "cents": 3000, "stall": stall.address, "settled": True}
            status, answer = poll(lambda: agency.ask("cash-outs", batch, "once"), lambda it: it[0] == 200, 30)
            assert status == 200, answer
            need(
                lambda: ledger.call("console")["money"]["redeemed"] == 3000 and not ledger.status()["provisional"],
                "retirement",
            )

        equivocate(
            mesh, lambda: pay_finally(*((stall, b) if trigger else (b, gateway)), 500), cash_out, uplinks="G2-L A-L"
        )
        name_new_key(mesh, gateway, ledger)
        mesh.heal()
        follow_new_key(mesh, gateway, b)
        pay_finally(b, gateway, 1)
        runs = [
            mesh.run("export", *words, *NET, "--data", ledger.data)
            for words in (["whole"], ["range", "--through", "latest"])
        ]
        return not any(it.returncode for it in runs), str([(it.returncode, it.stderr) for it in runs])


@case
def closings_in_a_circle_stop_all_settlement(binary, trigger):
    """One side of an equivocation closes x to y. The other closes y, with the trigger to x, and else to z."""
    with notarised(binary, "a-G b-G x-G y-G z-G2 A-q", off="x y z q") as mesh:
        a, b, x, y, z, gateway, ledger = mesh["a b x y z G L"]

        def close_finally(account, heir):
            close(mesh, account, heir)
            need(lambda: heir_of(mesh, ledger, account), "closing")

        equivocate(mesh, lambda: close_finally(x, y), lambda: close_finally(y, x if trigger else z), site="L A")
        conflicts = name_new_key(mesh, gateway, ledger)
        mesh.heal()
        payment = a.pay(b, 1)
        is_final = poll(lambda: ledger.payment(payment).get("final"), seconds=60)
        seen = f"the payment is {ledger.payment(payment).get('verdict')}, final: {is_final}"
        return (
            is_final,
            f"{len(conflicts)} conflicts listed; {seen}; the ledger is at checkpoint {ledger.status()['checkpoint']}",
        )


def export_period(node):
    assert node.ask("periods", {})[0] == 200
    page = poll(lambda: node.call("periods"), lambda it: it["job"]["state"] in ("exported", "failed"))
    assert page["job"]["state"] == "exported", page["job"]
    return page["periods"]


@case
def voided_period_is_still_offered(binary, trigger):
    """The agency exports a period on the losing side of an equivocation (the trigger), and another under the new key.

    The periods that Reports offers must have each final payment once, and no other, and must audit together.
    """
    with notarised(binary, "s-G b-G s'-G2 c-G2 A-G2", off="s'") as mesh:
        cheat, twin, b, c, agency, gateway, ledger = mesh["s s' b c A G L"]

        def second():
            start(twin)
            lost = pay_finally(twin, c, 3000)
            agency.see_final(pay_finally(c, b, 11))
            if trigger:
                export_period(agency)
            return lost

        _, lost = equivocate(mesh, lambda: pay_finally(cheat, b, 500), second, uplinks="G2-L A-L")
        for node in (cheat, twin):
            node.kill()
        name_new_key(mesh, gateway, ledger)
        mesh.heal()
        follow_new_key(mesh, agency, gateway, b)
        agency.see_final(b.pay(c, 1))
        periods = [it for it in export_period(agency) if it["has_files"]]
        texts = [download(agency, f"periods/{it['last']}/payments.csv").read().decode("utf-8-sig") for it in periods]
        ids = [row["payment"] for text in texts for row in list(csv.DictReader(io.StringIO(text)))[1:]]
        audit = mesh.run("audit", *(agency.data / f"periods/{it['last']}" for it in periods), *NET)
        seen = f"periods {[(it['first'], it['last']) for it in periods]} list {len(ids) - len(set(ids))} payments twice"
        seen += f", the rejected one {ids.count(lost)} times; the audit exits with {audit.returncode} {audit.stderr}"
        return len(ids) == len(set(ids)) and lost not in ids and not audit.returncode, seen


@case
def notaries_as_sides_drop_a_released_checkpoint(binary, trigger):
    """The ledger's machine and key are lost, and all four notaries are the sides. The gateway is cut off.

    With the trigger the ledger died just after it released a checkpoint, which the notaries have only as their vote.
    The payer then spends the same number at another gateway.
    """
    with notarised(binary, "s-G b-G s'-G2 c-G2", off="b") as mesh:
        payer, twin, b, c, gateway, ledger = mesh["s s' b c G L"]
        mesh.cut("G2-L")
        for notary in mesh.witnesses:
            notary.link.delay_s = 0.8
        payment = payer.pay(b, 3000)
        assert gateway.call(f"payments/{payment}/wait?until=final&seconds=60", seconds=70)["final"]
        time.sleep(0 if trigger else 8)
        ledger.kill()
        for notary in mesh.witnesses:
            notary.kill()
            notary.link.delay_s = 0.001
        payer.see_final(payment)
        mesh.cut("G-L")
        time.sleep(2)
        conflicts = name_new_key(mesh, *mesh.witnesses)
        rival = twin.pay(c, 4000)
        mesh.heal("G2-L")
        ledger.see_final(rival)
        mesh.heal()
        follow_new_key(mesh, gateway)
        verdict = gateway.see_final(payment)["verdict"]
        return verdict == "applied", f"the final payment is now {verdict}; conflicts.csv has {len(conflicts)} rows"


@case
def empty_database_beside_a_later_keys_mirror_is_refused(binary, trigger):
    """A mirrored ledger gets an empty database from `create-ledger`. With the trigger its key is not the first."""
    with notarised(binary, "a-G") as mesh:
        a, gateway, ledger = mesh["a G L"]
        if trigger:
            name_new_key(mesh, ledger, flags=["--trust-notaries"])
        ledger.flags += ["--mirror", mesh.folder / "mirror"]
        ledger.restart()
        a.see_final(a.pay(gateway, 1))
        lose_database(mesh)
        payment = a.pay(gateway, 2)
        poll(lambda: ledger.process.poll() or a.payment(payment).get("final"), seconds=60)
        return a.payment(payment).get("final"), f"the ledger's exit status is {ledger.process.poll()}"


@case
def missed_notary_gives_nothing_once_the_new_ledger_has_linked(binary, trigger):
    """A lost ledger is replaced from its last backup, and the operator then repeats that with a notary as the missed
    side.

    With the trigger that notary has been running, so the new ledger has linked to it.
    """
    with notarised(binary, "a-G b-G") as mesh:
        a, b, ledger = mesh["a b L"]
        ok(mesh, "backup", "hourly", "--data", ledger.data)
        payment = pay_finally(a, b, 3000)
        settled(b)
        need(lambda: notaries_have_all(ledger), "whole notaries")
        mesh.cut("G-L")
        ledger.kill()
        shutil.rmtree(ledger.data)
        shutil.copytree(mesh.folder / "hourly", ledger.data)
        missed = mesh.witnesses[0]
        if not trigger:
            missed.kill()
        name_new_key(mesh, ledger, flags=["--ignore-notaries"])
        time.sleep(3)
        name_new_key(mesh, ledger, missed, flags=["--trust-replaced-key"])
        status, view = poll(lambda: ledger.ask(f"payments/{payment}"), lambda answer: answer[0] != 503)
        return view.get("final"), f"the ledger answers {status} about the final payment"


@case
def audit_passes_doctored_tables(binary, trigger):
    """With the trigger an export loses payments.csv with its labels, or both name another currency."""
    with notarised(binary, "a-G b-G") as mesh:
        a, b, ledger = mesh["a b L"]
        pay_finally(a, b, 3000)
        passed = []
        for name, words in {"whole": [], "range": ["--through", "latest"]}.items():
            for doctoring in ("deleted", "currency"):
                out = mesh.folder / f"{name}-{doctoring}"
                ok(mesh, "export", out, *words, *NET, "--data", ledger.data)
                payments, labels = out / "payments.csv", out / "labels.json"
                if trigger and doctoring == "deleted":
                    payments.unlink()
                    labels.unlink()
                elif trigger:
                    labels.write_text(json.dumps(json.loads(labels.read_text()) | {"currency": "USD"}))
                    lines = payments.read_bytes().splitlines(keepends=True)
                    payments.write_bytes(b"".join(lines[:2] + [b",USD,".join(it.rsplit(b",,", 1)) for it in lines[2:]]))
                audit = mesh.run("audit", out, *NET)
                if not audit.returncode and "Warning" not in audit.stdout and "USD" not in audit.stdout:
                    passed.append(out.name)
        return len(passed) == (0 if trigger else 4), f"passed without a word: {passed}"


@case
def ranged_backup_shortens_a_rotten_one(binary, trigger):
    """`backup --through N` is run on a backup that has more. With the trigger one bit of its last entry has flipped."""
    with notarised(binary, "a-G b-G") as mesh:
        a, b, ledger = mesh["a b L"]
        for _ in range(3):
            pay_finally(a, b, 1)
        before = ok(mesh, "backup", "hourly", "--data", ledger.data)
        file = mesh.folder / "hourly/ledger.sqlite"
        if trigger:
            with contextlib.closing(sqlite3.connect(file)) as database:
                (entry,) = database.execute("SELECT entry FROM checkpoints ORDER BY number DESC").fetchone()
            content = bytearray(file.read_bytes())
            content[content.index(entry) + len(entry) // 2] ^= 1
            file.write_bytes(content)
        after = ok(mesh, "backup", "hourly", "--through", 2, "--data", ledger.data)

        def number(text):
            return int(text.split()[-1].rstrip("."))

        return number(after) >= number(before), f"it had {number(before)} checkpoints, and has {number(after)}"


if __name__ == "__main__":
    main()
