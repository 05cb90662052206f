#!/usr/bin/env python3
"""The ledger and its database: TLS, unsynced commits, backups of a replaced key, and a second process."""

import os
import shutil
import signal
import subprocess
import tempfile
import time
from pathlib import Path
from urllib.parse import urlsplit

from after_recovery import AS_AGENCY, start_next_ledger
from ledger_recovery import NET, notaries_have_all, notarised, ok, start
from operator_cases import add_second_process, postgres
from rigs.cases import CASES, case, main
from rigs.waiting import need, poll
from rigs.world import Mesh, running

CASES.clear()  # those of the files above


def sql(url: str, statement: str) -> subprocess.CompletedProcess[str]:
    psql = max(Path("/usr/lib/postgresql").glob("*/bin/psql"))
    return subprocess.run([str(psql), url, "-Atc", statement], capture_output=True, text=True)


def configure(url: str, setting: str, value: str) -> None:
    for statement in (f"ALTER SYSTEM SET {setting} = '{value}'", "SELECT pg_reload_conf()"):
        assert sql(url, statement).returncode == 0
    need(lambda: sql(url, f"SHOW {setting}").stdout.strip() == value, "new setting")


def certify(folder: Path, name: str, *more: str) -> None:
    key = ["-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes", "-keyout", f"{name}.key"]
    command = ["openssl", "req", "-x509", "-subj", f"/CN={name}", *key, "-out", f"{name}.crt", *more]
    subprocess.run(command, cwd=folder, capture_output=True, check=True)


def turn_on_tls(url: str, folder: Path, address: str) -> None:
    """Leaves the server's authority in `authority.crt`, and another in `stranger.crt`."""
    certify(folder, "authority")
    certify(folder, "stranger")
    extensions = ["-addext", f"subjectAltName=IP:{address}", "-addext", "basicConstraints=CA:FALSE"]
    certify(folder, "server", "-CA", "authority.crt", "-CAkey", "authority.key", *extensions)
    data = Path(sql(url, "SHOW data_directory").stdout.strip())
    for name in ("server.crt", "server.key"):
        shutil.copy(folder / name, data)
        os.chown(data / name, data.stat().st_uid, data.stat().st_gid)
    configure(url, "ssl", "on")


def reads(binary: Path, url: str, **variables: str) -> bool:
    command = [str(binary), "postings", "--database", url]
    return subprocess.run(command, env=os.environ | variables, capture_output=True).returncode == 0


@case
def pgsslmode_is_ignored(binary: Path, trigger: bool) -> tuple[bool, str]:
    """The server has no TLS. With the trigger the environment asks for it, and in the control the URL does."""
    with postgres() as url, running(binary, "a-G", off="L a G") as mesh:
        ok(mesh, "create-ledger", *NET, "--database", url)
        assert reads(binary, url)
        has_read = reads(binary, url, PGSSLMODE="require") if trigger else reads(binary, f"{url}?sslmode=require")
        return not has_read, f"it {'has read in the clear' if has_read else 'refuses'}"


@case
def sslmode_verify_full_is_refused(binary: Path, trigger: bool) -> tuple[bool, str]:
    """Each mode must take a server whose certificate is good enough for it, and no other. The control has `require`."""
    with postgres() as url, running(binary, "a-G", off="L a G") as mesh, tempfile.TemporaryDirectory() as scratch:
        ok(mesh, "create-ledger", *NET, "--database", url)
        server = urlsplit(url)
        turn_on_tls(url, Path(scratch), str(server.hostname))
        trusted, stranger = f"{scratch}/authority.crt", f"{scratch}/stranger.crt"
        if not trigger:
            seen = [reads(binary, f"{url}?sslmode=require", SSL_CERT_FILE=it) for it in (trusted, stranger)]
            return seen == [True, False], str(seen)
        misnamed = f"host=elsewhere hostaddr={server.hostname} port={server.port} user=kestrel dbname=postgres"
        # From here on the server takes no connection in the clear.
        Path(sql(url, "SHOW hba_file").stdout.strip()).write_text("hostssl all all all trust\n")
        sql(url, "SELECT pg_reload_conf()")
        need(lambda: sql(f"{url}?sslmode=disable", "SELECT").returncode, "refusal")
        wanted = {
            url: True,
            f"{url}?sslmode=disable": False,
            f"{url}?sslmode=verify-full&sslrootcert={trusted}": True,
            f"{url}?sslmode=verify-full&sslrootcert={stranger}": False,
            f"{url}?sslmode=verify-full": False,
            f"{misnamed} sslmode=verify-full sslrootcert={trusted}": False,
            f"{misnamed} sslmode=verify-ca sslrootcert={trusted}": True,
            f"{misnamed} sslmode=verify-ca sslrootcert={stranger}": False,
        }
        wrong = [it for it, is_taken in wanted.items() if reads(binary, it) != is_taken]
        if not reads(binary, url, PGSSLMODE="verify-full", PGSSLROOTCERT=trusted):
            wrong.append("PGSSLROOTCERT")
        return not wrong, f"wrong for {wrong}"


@case
def ledger_takes_a_database_that_does_not_sync(binary: Path, trigger: bool) -> tuple[bool, str]:
    """With the trigger the server has `fsync=off`: first when the ledger is made, and later while that runs."""
    with postgres() as url, running(binary, "a-G", off="L a G") as mesh:
        payer, payee, ledger = mesh["a G L"]
        ok(mesh, "backup", "moved", "--data", ledger.data)
        if trigger:
            configure(url, "fsync", "off")
            made = mesh.run("create-ledger", *NET, "--database", url)
            if "fsync" not in made.stderr:
                return False, "the ledger is made"
            configure(url, "fsync", "on")
        ok(mesh, "restore", "moved", "--database", url, "--gateway", payee.address)
        shutil.rmtree(ledger.data)
        ledger.flags += ["--database", url, "--unreplicated"]
        start(ledger, payer, payee)
        payee.see_final(payer.pay(payee, 1))
        configure(url, "fsync", "off" if trigger else "on")
        payment = payer.pay(payee, 2)
        is_final = bool(poll(lambda: payee.payment(payment).get("final"), bool, 10 if trigger else 120))
        configure(url, "fsync", "on")
        payee.see_final(payment)
        return is_final != trigger, f"a payment is {'final' if is_final else 'provisional'} meanwhile"


def name_next_key(mesh: Mesh, *more: str) -> None:
    """Leaves a backup of the first key in `before`, and one of the second in `after`."""
    payer, payee, ledger = mesh["a G L"]
    payee.see_final(payer.pay(payee, 1))
    ok(mesh, "backup", "before", "--data", ledger.data)
    ledger.stop()
    ok(mesh, "replace-ledger", "next", "--side", ledger.data, "--trust-notaries", *more, *AS_AGENCY)
    ledger.flags += [*more, "--unreplicated"] if more else []
    assert start_next_ledger(mesh) == "signing"
    payee.see_final(payer.pay(payee, 2))
    need(lambda: notaries_have_all(ledger), "whole notaries")
    ok(mesh, "backup", "after", *(more or ("--data", str(ledger.data))))


@case
def restore_takes_a_backup_of_a_replaced_key(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A ledger with a new key loses its database. With the trigger the operator first tries too old a backup."""
    with notarised(binary, "a-G") as mesh:
        payer, payee, ledger = mesh["a G L"]
        name_next_key(mesh)
        ledger.stop()
        for file in ledger.data.glob("ledger.sqlite*"):
            file.unlink()
        if trigger and "replaced" not in mesh.run("restore", "before", "--data", ledger.data).stderr:
            return False, "it is restored"
        ok(mesh, "restore", "after", "--data", ledger.data)
        start(ledger)
        payee.see_final(payer.pay(payee, 3))
        return True, "the later backup is restored, and the ledger signs"


@case
def running_ledger_calls_a_sound_backup_corrupt(binary: Path, trigger: bool) -> tuple[bool, str]:
    """Its database in PostgreSQL is emptied and restored while it is paused, with the trigger from the key before."""
    with postgres() as url, notarised(binary, "a-G") as mesh:
        payer, payee, ledger = mesh["a G L"]
        name_next_key(mesh, "--database", url)

        def restore(backup: str) -> None:
            ledger.process.send_signal(signal.SIGSTOP)
            need(lambda: not sql(url, "DROP SCHEMA public CASCADE; CREATE SCHEMA public").returncode, "empty database")
            ok(mesh, "restore", backup, "--database", url)
            ledger.process.send_signal(signal.SIGCONT)

        log = Path(f"{ledger.data}.log")
        if trigger:
            restore("before")
            said = poll(log.read_text, lambda it: "another of this network's ledger keys" in it, 20)
            if "corrupt" in said or "ledger keys" not in said:
                return False, said[-300:]
        restore("after")
        payee.see_final(payer.pay(payee, 3))
        return "corrupt" not in log.read_text(), "it goes on from the later backup"


@case
def second_process_denies_a_final_payment(binary: Path, trigger: bool) -> tuple[bool, str]:
    """The gateway reaches only the first of two processes. With the trigger the second is paused while each payment
    becomes final, and is asked as soon as it wakes."""
    with postgres() as url, running(binary, "a-G", off="L a G") as mesh:
        payer, payee, first = mesh["a G L"]
        second = add_second_process(mesh, url, [payee])
        start(first, second, payer, payee)
        second.see_final(payer.pay(payee, 1))
        mesh.cut("G-L2")
        statuses = []
        for cents in range(2, 7):
            if trigger:
                second.process.send_signal(signal.SIGSTOP)
            payment = payer.pay(payee, cents)
            payee.see_final(payment)
            time.sleep(0 if trigger else 5)
            second.process.send_signal(signal.SIGCONT)
            statuses.append(second.ask(f"payments/{payment}")[0])
        unknown = payment[:-4] + ("0000" if payment[-4:] != "0000" else "1111")
        denial = poll(lambda: second.ask(f"payments/{unknown}")[0], lambda status: status != 503, 30)
        return 404 not in statuses and denial == 404, f"it answers {statuses}, and {denial} for an invented id"


if __name__ == "__main__":
    main()
