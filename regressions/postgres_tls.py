#!/usr/bin/env python3
"""The ledger and a PostgreSQL server that has TLS."""

import contextlib
import glob
import os
import shutil
import subprocess
import tempfile
from collections.abc import Iterator
from pathlib import Path

import rig
from rigs.cases import case, main
from rigs.ledgers import WithLedgerFlags, is_final, last_line


@contextlib.contextmanager
def postgres_with_tls(certificate: str, hba: str = "host", settings: str = "") -> Iterator[tuple[str, Path]]:
    """A server with `ssl=on`. `certificate` is a shell command that makes server.crt and server.key, for $HOST."""
    programs = Path(sorted(glob.glob("/usr/lib/postgresql/*/bin"))[-1])
    owner = ["setpriv", "--reuid", "postgres", "--regid", "postgres", "--init-groups"] if os.getuid() == 0 else []
    host, port = rig.HOST, rig.free_port()
    with tempfile.TemporaryDirectory(prefix="kestrel-postgres.") as folder:

        def run(*words: object) -> None:
            subprocess.run([*owner, *map(str, words)], cwd=folder, capture_output=True, check=True)

        if owner:
            shutil.chown(folder, "postgres")
        run(programs / "initdb", "-D", "data", "-U", "kestrel", "-A", "trust", "--locale", "C", "--no-sync")
        run("sh", "-ec", f"HOST={host}; cd data; {certificate}; chmod 600 server.key")
        Path(folder, "data/pg_hba.conf").write_text(f"{hba} all all 127.0.0.0/8 trust\n")
        options = f"-h {host} -p {port} -k {folder} -c ssl=on {settings}"
        run(programs / "pg_ctl", "start", "-D", "data", "-l", "log", "-o", options)
        try:
            yield f"postgres://kestrel@{host}:{port}/postgres", Path(folder, "data")
        finally:
            run(programs / "pg_ctl", "stop", "-D", "data", "-m", "immediate")


# Both are from PostgreSQL's manual, "Creating Certificates".
SELF_SIGNED = "openssl req -new -x509 -days 365 -nodes -text -out server.crt -keyout server.key -subj /CN=$HOST"


UNDER_A_ROOT = """openssl req -new -nodes -text -out root.csr -keyout root.key -subj /CN=root
openssl x509 -req -in root.csr -text -days 3650 -extfile /etc/ssl/openssl.cnf -extensions v3_ca \
    -signkey root.key -out root.crt
openssl req -new -nodes -text -out server.csr -keyout server.key -subj /CN=$HOST
openssl x509 -req -in server.csr -text -days 365 -CA root.crt -CAkey root.key -CAcreateserial -out server.crt"""


def upgrade_beside(binary: Path, hba: str, settings: str) -> tuple[bool, str]:
    """Version 0.2 used no TLS with a plain URL. The network starts so, and then runs with the plain URL."""
    office = WithLedgerFlags(binary)
    with postgres_with_tls(SELF_SIGNED, hba, settings) as (url, _):
        office.ledger_flags = ("--database", f"{url}?sslmode=disable", "--unreplicated")
        with office:
            assert is_final(office, office.pay("agency", "kiosk", 5)), "it did not settle without TLS"
            office.stop("ledger")
            office.ledger_flags = ("--database", url, "--unreplicated")
            try:
                office.start("ledger")
            except AssertionError:
                return False, f"with the plain URL the ledger exits: {last_line(office, 'ledger')}"
            settles = is_final(office, office.pay("agency", "kiosk", 6))
            return settles, f"a payment is then final: {settles}"


@case
def upgraded_ledger_is_shut_out_by_hostnossl(binary: Path, trigger: bool) -> tuple[bool, str]:
    """The server has TLS on, and lets the ledger's network in by a `hostnossl` line. The control's line is `host`."""
    return upgrade_beside(binary, "hostnossl" if trigger else "host", "")


@case
def upgraded_ledger_is_shut_out_by_a_curve(binary: Path, trigger: bool) -> tuple[bool, str]:
    """The server has `ssl_ecdh_curve=secp521r1`, and does not demand TLS. The control has the default curve."""
    return upgrade_beside(binary, "host", "-c ssl_ecdh_curve=secp521r1" if trigger else "")


@case
def verify_ca_refuses_the_certificates_of_postgresqls_manual(binary: Path, trigger: bool) -> tuple[bool, str]:
    """psql takes each with the same URL. The control's certificate has version 3, and an alternative name."""
    rig.HOST, seen = rig.own_host(), []
    modern = f"echo subjectAltName=IP:$HOST > ext; {UNDER_A_ROOT} -extfile ext"
    for recipe in [f"{SELF_SIGNED}; cp server.crt root.crt", UNDER_A_ROOT] if trigger else [modern]:
        with postgres_with_tls(recipe) as (url, data), tempfile.TemporaryDirectory() as folder:
            subprocess.run([binary, "create-network", folder], capture_output=True, check=True)
            words = [str(binary), "create-ledger", "--network", f"{folder}/network.json", "--database", url]
            subprocess.run(words, capture_output=True, check=True)
            for mode in ("verify-ca", "verify-full"):
                checked = f"{url}?sslmode={mode}&sslrootcert={data}/root.crt"
                subprocess.run(["psql", checked, "-c", "SELECT 1"], capture_output=True, check=True)
                ran = subprocess.run([binary, "postings", "--database", checked], capture_output=True, text=True)
                seen += [f"{mode}: {ran.stderr.strip()[-60:]}"] if ran.returncode else []
    return not seen, "; ".join(seen) or "both modes connect"


if __name__ == "__main__":
    main()
