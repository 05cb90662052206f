"""For `history_stalls.py --days-pass`: every calendar jumps two days under load, past a due date and a last day."""

import asyncio
import datetime
import os
import struct
import sys
from collections import Counter
from collections.abc import Iterator
from pathlib import Path
from typing import Any

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "regressions"))
from rigs.world import build_clock

Finding = tuple[int, str, object]
Judge = Any

JUMP_S = 2 * 86_400


def tomorrow() -> datetime.date:
    return datetime.datetime.now(datetime.UTC).date() + datetime.timedelta(1)


def install(folder: Path) -> None:
    """All processes that start from now on share one clock."""
    (folder / "clock").write_bytes(bytes(16))
    os.environ.update(LD_PRELOAD=str(build_clock(folder)), CLOCK_FILE=str(folder / "clock"))


async def pass_days(mesh: Any, after_s: float) -> None:
    await asyncio.sleep(after_s)
    mesh.note("days-pass")
    with open(mesh.folder / "clock", "r+b") as clock:
        clock.write(struct.pack("qq", 0, JUMP_S))


def findings(court: Judge, grants: dict[str, Any]) -> Iterator[Finding]:
    jumped_at = court.events["days-pass"][0]["t"]
    signed_before = max(call["answer"]["checkpoint"] for call in court.answers("status") if call["t"] < jumped_at)
    claims = [block for block in court.end.values() if block.source in grants]
    for claim in claims:
        if 0 < claim.anchored <= signed_before:
            yield 197, "a grant was claimed before its day", claim
    moved = Counter(claim.source for claim in claims if claim.moved)
    for id in grants:
        if moved[id] != 1:
            yield 198, f"a grant that fell due was claimed {moved[id]} times", id
    for call in court.answers("wallet"):
        notice = call["answer"]["notice"]
        if call.get("last") and call["answer"]["paid_ahead"]:
            yield 198, "a grant is still not due", call
        is_at_the_jump = call["t0"] - 1 <= jumped_at <= call["t"]
        if notice and not is_at_the_jump and notice["selling_has_ended"] != (call["t0"] > jumped_at):
            yield 191, "the wallet is wrong about whether selling has ended", call
    for sale, is_late in sales(court):
        if is_late and sale.entry["advice"] == "accept":
            yield 191, "hand it over, after the last day", sale.call | {"answer": sale.entry}
        if sale.call["t"] < jumped_at and sale.entry["after_last_day"]:
            yield 191, "a sale is called late before the last day", sale.call | {"answer": sale.entry}


def sales(court: Judge) -> Iterator[tuple[Any, bool]]:
    """Each answer about a sale, and whether that was ordered after the last day, at a stall that had the notice."""
    jumped_at, knew_at = court.events["days-pass"][0]["t"], dict[str, float]()
    for call in court.answers("wallet"):
        if call["answer"]["notice"]:
            knew_at.setdefault(call["node"], call["t"])
    for s in court.sightings:
        if s.entry and s.entry["direction"] == "in" and s.id in court.end:
            ordered_at = court.ordered_at(court.end[s.id])
            yield s, ordered_at > jumped_at and knew_at.get(s.node, s.call["t"]) < s.call["t0"]


def reached(court: Judge) -> dict[str, int]:
    return {"late_sales": len({s.id for s, is_late in sales(court) if is_late})} if court.events["days-pass"] else {}
