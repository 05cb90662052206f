#!/usr/bin/env python3
"""What the code assumes about SQLite, files and processes, against what those do."""

import json
import os
import shutil
import signal
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from rigs.cases import case, main
from rigs.console import call
from rigs.programme import NET, Programme, wait
from rigs.waiting import need


def killed_at_journal(office: Programme, *words: str) -> None:
    """Runs a command, which dies at the last step of its first commit that has a rollback journal."""
    library = office.dir / "die.so"
    subprocess.run(
        ["cc", "-shared", "-fPIC", "-o", library, Path(__file__).parent / "rigs/die_at_journal.c"], check=True
    )
    environment = os.environ | {"LD_PRELOAD": str(library)}
    died = subprocess.run([office.binary, *words], cwd=office.dir, env=environment, capture_output=True, timeout=30)
    assert died.returncode == -signal.SIGKILL, died


@case
def killed_backup_can_be_neither_restored_nor_updated(binary: Path, trigger: bool) -> tuple[object, str]:
    """Back the ledger up. The next hourly backup is killed as it opens that folder. Restore from it, and back up
    again."""
    with Programme(binary) as office:
        need(lambda: office.get("ledger", "console").get("checkpoint"), "checkpoint")
        backup = ("backup", "hourly", "--data", "ledger")
        office.ok(*backup)
        if trigger:
            killed_at_journal(office, *backup)
        results = [office.run("restore", "hourly", "--data", "restored"), office.run(*backup)]
        return all(it.returncode == 0 for it in results), str([(it.returncode, it.stderr[-150:]) for it in results])


@case
def kill_while_adopting_a_backup_as_mirror_stops_every_start(binary: Path, trigger: bool) -> tuple[object, str]:
    """A mirror is filled by `kestrel backup`. The first start with it is killed. Start again: the first disk is
    sound."""
    with Programme(binary) as office:
        need(lambda: office.get("ledger", "console").get("checkpoint"), "checkpoint")
        office.stop("ledger")
        office.ok("backup", "mirror", "--data", "ledger")
        if trigger:
            words = ["ledger", *NET, "--key", "ledger.key", "--data", "ledger", "--notaries", "notaries.json"]
            places = ["--listen", office.at("ledger"), "--api", f"{office.host}:0"]
            killed_at_journal(office, *words, *places, "--mirror", "mirror")
        try:
            office.start("ledger", "--mirror", "mirror")
        except AssertionError as log:
            return False, str(log)[-120:]
        return True, "it runs"


@case
def installing_an_update_stops_a_running_kiosk_scanning(binary: Path, trigger: bool) -> tuple[object, str]:
    """Run the documented `install` again while the kiosk runs, and scan a blank picture, which should get 422."""
    with tempfile.TemporaryDirectory() as folder:
        install = ["install", str(binary), f"{folder}/kestrel"]
        subprocess.run(install, check=True)
        with Programme(install[-1]) as office:
            if trigger:
                subprocess.run(install, check=True)
            answer = call(office, "POST request/scan?width=64", bytes(64 * 64), at="kiosk")
            return answer.status == 422, str(answer)


@case
def accepting_a_certificate_as_root_takes_the_key_from_the_service(binary: Path, trigger: bool) -> tuple[object, str]:
    """A key belongs to the service's user. Root renews its certificate; in the control that user does. Needs root."""
    with Programme(binary) as office:
        as_service = ["setpriv", "--reuid=65534", "--regid=65534", "--clear-groups"]
        state = office.dir / "state"
        state.mkdir()
        office.dir.chmod(0o755)
        for path in (state, shutil.copy(office.dir / "kiosk.key", state)):
            os.chown(path, 65534, 65534)
        certificate = office.ok("certify-node", office.public("kiosk"), *NET, "--key", "agency.key")
        accept = [office.binary, "key", "accept", certificate, *NET, "--key", "state/kiosk.key"]
        subprocess.run(accept if trigger else as_service + accept, cwd=office.dir, check=True, capture_output=True)
        words = [*as_service, office.binary, "node", *NET, "--key", "state/kiosk.key", "--data", "state/data"]
        words += ["--listen", office.at("service"), "--api", f"{office.host}:0"]
        node = office.processes["service"] = subprocess.Popen(words, cwd=office.dir, stderr=subprocess.PIPE)
        wait(lambda: office.get("state/data", "status") or node.poll() is not None, 30)
        return node.poll() is None, "it runs" if node.poll() is None else node.communicate()[1].decode()


@case
def new_books_refuse_calls_that_come_together(binary: Path, trigger: bool) -> tuple[object, str]:
    """Four reads reach an agency that has no books yet, at once or, in the control, in turn. That is tried 60 times."""
    with Programme(binary) as office, ThreadPoolExecutor(4 if trigger else 1) as pool:
        refused = []
        for _ in range(60):
            for file in (office.dir / "agency").glob("office.sqlite*"):
                file.unlink()
            answers = list(pool.map(lambda it: call(office, f"GET {it}"), ("session", "books", "kiosks", "rounds")))
            refused += [answer for answer in answers if answer.status != 200][:1]
        return not refused, f"{len(refused)} of 60 had a refusal {refused[:1]}"


@case
def commands_abort_when_their_reader_has_gone(binary: Path, trigger: bool) -> tuple[object, str]:
    """Pipe commands into a reader that has ended, as `head` does. None should abort, which may dump a core with a
    key."""
    with Programme(binary) as office:
        ends = {}
        for line in (
            "status --data agency",
            "history --data agency",
            "key phrase --key agency.key",
            "completions bash",
            "key address --key agency.key",
            "programmes --data agency",
            "no-such-command",
        ):
            reader, writer = os.pipe()
            os.close(reader)
            out = writer if trigger else subprocess.DEVNULL
            ends[line] = subprocess.run([binary, *line.split()], cwd=office.dir, stdout=out, stderr=out).returncode
            os.close(writer)
        # A panic ends a debug build of an earlier release with 101.
        return not {-signal.SIGABRT, 101} & set(ends.values()), json.dumps(ends)


if __name__ == "__main__":
    main()
