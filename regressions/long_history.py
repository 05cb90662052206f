#!/usr/bin/env python3
"""A start after weeks of work."""

import time
from pathlib import Path

from rigs.cases import case, main
from rigs.rounds import Valley, file_for, settle

HOUSEHOLDS = 20_000
# The agency is to start in 1 GB after twelve rounds for 400,000 households.
MOST_BYTES_A_GRANT = 10**9 // (12 * 400_000)


def restart(office: Valley) -> tuple[float, int]:
    """The seconds of silence after a kill, and the bytes of the heap once the node answers."""
    settle(office)
    office.kill("agency")
    began = time.monotonic()
    office.start("agency", uplink=True)
    silence = time.monotonic() - began
    status = Path(f"/proc/{office.processes['agency'].pid}/status").read_text()
    settle(office)
    return silence, int(status.split("RssAnon:")[1].split()[0]) * 1024


@case
def weeks_of_rounds_silence_the_agency_at_each_start(binary: Path, trigger: bool) -> tuple[bool, str]:
    """The agency is killed and started after one round, and again: with the trigger after twelve, and else at once.
    At a twentieth of the real size the silence is too short to judge, so this judges what the start has loaded."""
    with Valley(binary, HOUSEHOLDS) as office:
        file = file_for(office.people)
        assert office.grants(file, "Week 0", "--pay").returncode == 0
        _, first = restart(office)
        for week in range(1, 12 if trigger else 1):
            assert office.grants(file, f"Week {week}", "--pay", "--even-if-repeated").returncode == 0
        silence, last = restart(office)
        seen = f"its heap was {first // 10**6} MB, and is {last // 10**6} MB after a silence of {silence:.0f} s"
        return last - first <= 11 * HOUSEHOLDS * MOST_BYTES_A_GRANT and silence < 30, seen


if __name__ == "__main__":
    main()
