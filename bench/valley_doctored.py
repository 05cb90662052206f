#!/usr/bin/env python3
"""Doctors a record of valley.py in one place at a time. The judge must report each under the right promise.

valley_doctored.py NET RECORDS
"""

import sys
from collections import Counter
from collections.abc import Iterator
from pathlib import Path
from unittest.mock import patch

from catchment_mesh import Json
from valley_judge import Judge
from valley_plan import CUT_OFF, LOSES_POWER
from valley_record import Record

# A promise, the lie, the parts of the record to change, and their new fields.
Lie = tuple[int, str, list[Json], Json]


def lies(record: Record) -> Iterator[Lie]:
    plan, events, (cut, _) = record.plan, record.events, record.power_cut or (0, 0)
    orders = [call for call in record.answers("order") if call["account"] not in plan.cheaters]
    before = {call["order"]: call for call in orders if call["t"] < cut and call["told"]["saved"]}
    retry = next(call for call in orders if call["order"] in before and call["t"] > cut)
    last = [call for key, call in before.items() if plan.orders[key].payer.catchment == LOSES_POWER][-1]
    in_cut = (call for call in orders if plan.orders[call["order"]].due > plan.cut)
    cut_off = next(call for call in in_cut if plan.orders[call["order"]].payer.catchment in CUT_OFF)
    entries = [call["told"] for call in record.answers("entry") if call["told"].get("direction") == "in"]
    lost = next(entry for entry in entries if entry["verdict"] == "lost" and not entry["can_flip"])
    send, final = record.end[last["told"]["id"]], {"final": True}
    rival = send._replace(id=f"{send.id}0")
    yield 1, "no witness kept a saved payment", events["disk-after-cut"], {"blocks": []}
    yield 2, "a saved payment lost", [record.end], {send.id: send._replace(verdict="lost", moved=0)}
    yield (
        3,
        "a full node's dump differs",
        [next(it for it in events["last-disk"] if not it["light"])],
        {"fingerprint": 1},
    )
    yield 8, "a checkpoint went back", events["checkpoint"][-1:], {"number": 1}
    yield 9, "a loser was final and applied", [lost], {"verdict": "applied", "shown": "applied"}
    yield 10, "final as soon as saved", [call["told"] for call in orders[:10]], final
    yield 10, "final while cut off", [cut_off["told"]], final
    yield 15, "an honest payer forked", [record.end], {rival.id: rival}
    yield 18, "provisional again after the power cut", [retry["told"]], {"final": False}
    yield 19, "unsaved after the power cut", [retry["told"]], {"saved": False}
    yield 21, "a process died", events["stopped"][:1], {"died": ["node-7"]}
    yield 27, "a retry signed again", [retry["told"]], {"id": rival.id}
    yield 34, "a balance was too high", [record.answers("money")[0]["told"]], {"shown": 10**7}
    yield 35, "a last balance is off", [record.answers("last-account")[0]["told"]], {"final_balance": 1}
    yield 44, "a loser was accepted", [lost], {"advice": "accept"}
    yield 47, "histories are empty", [call["told"] for call in record.answers("last-history")], {"payments": []}
    yield 52, "a wallet's verdict differs", events["last-disk"][-1:], {"blocks": [[send.id, "", "lost", "1", "0"]]}
    till = next(call for call in events["till"] if call["told"]["advice"] == "accept")
    yield 131, "a till accepted before the order", [till], {"t": -1}
    yield 45, "a till refused an honest sale", [till["told"]], {"advice": "refuse"}
    seen = [call for call in events["entry"] if call["order"] == till["order"]]
    yield 11, "final too late", seen, {"t": record.last_fault + 301}
    payers_disk = [disk for disk in events["disk-after-cut"] if disk["account"] == last["account"]]
    yield 78, "the payer's disk forgot", payers_disk, {"blocks": [], "light": False}


def main(forged: Path, records: Path) -> bool:
    record, has_missed = Record(forged, records), False

    def broken() -> Counter[int]:
        return Counter(promise for promise, *_ in Judge(record).breaches())

    truly = broken()
    for promise, lie, parts, fields in list(lies(record)):
        for part in parts:
            patch.dict(part, fields).start()
        is_caught = broken()[promise] > truly[promise]
        patch.stopall()
        print("caught" if is_caught else "MISSED", f"P{promise}: {lie}", flush=True)
        has_missed |= not is_caught
    return has_missed


if __name__ == "__main__":
    sys.exit(main(*map(Path, sys.argv[1:])) if len(sys.argv) == 3 else __doc__)
