#!/usr/bin/env python3
"""A start after weeks of work."""

import os
from pathlib import Path

from rigs.cases import case, main
from rigs.rounds import Valley, file_for, settle

HOUSEHOLDS = 20_000
# The agency is to start in 1 GB after twelve rounds for 400,000 households.
MOST_BYTES_A_GRANT = 10**9 // (12 * 400_000)


# And in 10 s.
MOST_SECONDS_A_GRANT = 10 / (12 * 400_000)


def restart(office: Valley) -> tuple[float, int]:
    """The processor time of a start after a kill, and the bytes of its heap once the node answers."""
    settle(office)
    office.kill("agency")
    office.start("agency", uplink=True)
    ticks = Path(f"/proc/{office.processes['agency'].pid}/stat").read_text().split()[13:15]
    status = Path(f"/proc/{office.processes['agency'].pid}/status").read_text()
    settle(office)
    return sum(map(int, ticks)) / os.sysconf("SC_CLK_TCK"), int(status.split("RssAnon:")[1].split()[0]) * 1024


@case
def weeks_of_rounds_silence_the_agency_at_each_start(binary: Path, trigger: bool) -> tuple[bool, str]:
    """The agency is killed and started after one round, and again: with the trigger after twelve, and else at once.
    At a twentieth of the real size the silence is too short to judge, so this judges what each grant adds."""
    with Valley(binary, HOUSEHOLDS) as office:
        file = file_for(office.people)
        assert office.grants(file, "Week 0", "--pay").returncode == 0
        first_s, first = restart(office)
        for week in range(1, 12 if trigger else 1):
            assert office.grants(file, f"Week {week}", "--pay", "--even-if-repeated").returncode == 0
        last_s, last = restart(office)
        seen = f"its heap was {first // 10**6} MB, and is {last // 10**6} MB. It took {first_s} and {last_s} s"
        grants = 11 * HOUSEHOLDS
        return last - first <= grants * MOST_BYTES_A_GRANT and last_s - first_s <= grants * MOST_SECONDS_A_GRANT, seen


if __name__ == "__main__":
    main()
