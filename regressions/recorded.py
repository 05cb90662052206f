#!/usr/bin/env python3
"""Short records of `bench/history.py`, which its judge holds to the list of promises."""

import subprocess
import sys
import tempfile
from pathlib import Path

from rigs.cases import case, main

HISTORY = Path(__file__).resolve().parents[1] / "bench" / "history.py"


@case
def promises_hold_in_a_short_record(binary: Path, trigger: bool) -> tuple[bool, str]:
    """Honest owners trade in two villages, through kills, restarts and cuts. The control has no faults."""
    faults = "kill,restart,pause,cut,uplinks" if trigger else "none"
    flags = f"--seed 1 --mesh lGl,lFl --cheats 0 --seconds 30 --gap 3 --rate 4 --faults {faults}".split()
    with tempfile.TemporaryDirectory() as folder:
        command = [sys.executable, "-B", str(HISTORY), "run", str(binary), f"{folder}/record", *flags]
        done = subprocess.run(command, capture_output=True, text=True, check=False)
    assert '"violations"' in done.stdout, done.stdout + done.stderr
    return done.returncode == 0, done.stdout


if __name__ == "__main__":
    main()
