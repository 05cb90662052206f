#!/usr/bin/env python3
"""Fails the database of deploy/postgres over to a standby that has less of the log than the other standby.

    rewound_standby.py          about a minute; needs what deploy/postgres/local needs

The other is then rewound, and replays the log from where the last checkpoint began. Until then no commit is confirmed.
Here that is 180 MB back, as after a few minutes at the valley's peak. Exits 1 if commits do not resume.
"""

import os
import re
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import rig

LOCAL = Path(__file__).parent.parent / "deploy" / "postgres" / "local"
LIMIT_S = 60


def local(*words: object) -> str:
    return subprocess.run([LOCAL, *map(str, words)], stdout=subprocess.PIPE, text=True, check=True).stdout.strip()


def log_of(megabytes: int) -> str:
    """A query that writes so much log, and changes no page."""
    return f"SELECT count(pg_logical_emit_message(true, '', repeat('x', 1000000))) FROM generate_series(1, {megabytes})"


def process_of(server: Path, name: str) -> int:
    postmaster = (server / "data" / "postmaster.pid").read_text().split()[0]
    return int(subprocess.check_output(["pgrep", "--parent", postmaster, "--full", name]))


def fail_over(folder: Path) -> float:
    settings = dict(re.findall(r'(\w+)="(.*)"', (folder / "settings").read_text()))
    hosts = ",".join(f"{settings['net']}.{n}" for n in (1, 2, 3))
    primary = f"host={hosts} user=postgres password={settings['admin']} target_session_attrs=read-write"

    def sql(query: str, seconds: int = LIMIT_S) -> str:
        command = ["timeout", str(seconds), "psql", "-qAtc", query, f"{primary} connect_timeout=2"]
        return subprocess.run(command, capture_output=True, text=True).stdout.strip()

    first = local("primary", folder)
    standby = sql("SELECT application_name FROM pg_stat_replication WHERE sync_state = 'sync'").removeprefix("server")
    checkpointer, receiver = process_of(folder / first, "checkpointer"), process_of(folder / standby, "walreceiver")

    # A backup begins with a checkpoint that is spread out. The log grows while that is under way.
    sql("CHECKPOINT")
    sql("CREATE TABLE filler AS SELECT generate_series(1, 10000)")
    with ThreadPoolExecutor() as pool:
        pool.submit(sql, "SELECT pg_backup_start('')")
        time.sleep(2)
        os.kill(checkpointer, signal.SIGSTOP)
        sql(log_of(180))
        os.kill(checkpointer, signal.SIGCONT)

    os.kill(receiver, signal.SIGSTOP)
    sql(f"SET synchronous_commit = local; {log_of(60)}")  # more than its socket holds
    time.sleep(3)  # The primary tells etcd how far its log goes.
    local("kill", folder, first)
    began = time.monotonic()
    os.kill(receiver, signal.SIGCONT)
    rig.wait_for(lambda: sql("INSERT INTO filler VALUES (1) RETURNING 1", 3), LIMIT_S, "commit")
    assert any("running pg_rewind" in log.read_text() for log in folder.glob("*/patroni.log")), "nobody was rewound"
    return time.monotonic() - began


def main() -> None:
    folder = Path(local("start"))
    try:
        print(f"Commits resumed after {fail_over(folder):.0f} s.")
    finally:
        local("stop", folder)


if __name__ == "__main__":
    main()
