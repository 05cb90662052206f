#!/usr/bin/env python3
"""Shows where a catchment's time went, as tables in Markdown.

catchment.py KESTREL ... | catchment_table.py
"""

import json
import sys
from collections.abc import Iterable

from catchment_mesh import Json

TIMES = {
    "after_last_start_s": "can pay for good, from the last start",
    "after_path_s": "can pay for good, from having a path",
    "saved_s": "saved",
    "hand_over_s": "Hand it over",
    "final_s": "final on both phones",
}


def row(*cells: object) -> str:
    return "| " + " | ".join("never" if cell is None else str(cell) for cell in cells) + " |"


def head(*cells: str) -> str:
    return f"\n{row(*cells)}\n{'|---' * len(cells)}|"


def listed(figures: Json) -> str:
    return ", ".join(f"{name} {value}" for name, value in figures.items())


def lines(run: Json) -> Iterable[str]:
    phases = {name: phase for name, phase in run.items() if isinstance(phase, dict) and "time_spent" in phase}
    yield listed({name: run[name] for name in ("phones", "cores", "seed", "misses", "wrong")})
    yield head("Phase", "Seconds until", "50%", "90%", "99%", "Last")
    for name, phase in phases.items():
        yield from (row(name, label, *phase[key]) for key, label in TIMES.items() if phase.get(key))
    yield head("Phase", "% of the time of", "Computing", "Waiting for a core", "On disk", "Sending")
    for name, phase in phases.items():
        yield from (row(name, kind, *shares.values()) for kind, shares in phase["time_spent"].items())
    yield head("Phase", "Cores idle", "Busiest road, B/s", "A phone's waits, s", "The last 1%")
    for name, phase in phases.items():
        machine = phase["machine"]
        idle = f"{machine['idle']:.0%}, least {machine['least_idle_10s']:.0%}"
        roads = f"{phase['busiest_B_s']['road']}, most {phase['busiest_10s_B_s']['road']}"
        yield row(name, idle, roads, listed(phase.get("waited_s", {})), listed(phase.get("last", {})))


if __name__ == "__main__":
    print("\n".join(lines(json.loads(sys.stdin.readlines()[-1]))))
