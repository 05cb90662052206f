"""What each phone of catchment.py has waited for since its start, as its log tells.

A phone that may sign while it is cut off waits again when its route comes.
So only the last time that it became ready counts.
"""

import math
import os
import re
import time
from collections import Counter
from collections.abc import Collection, Iterable
from datetime import datetime

from catchment_mesh import Json, Mesh, Node, now

READY = "ready"
STATES = {
    "waiting for a peer that knows": "a first answer",
    "waiting for other peers and routes": "routes and other peers",
    "this device may lack its owner's": "the ledger",
    "fetching the rest of": "own blocks",
    "the owner has signed a later block": "own blocks",
    "this device lacks the blocks before": "own blocks",
    "only the ledger's key vouches": "own blocks",
    "the owner may sign": READY,
}
LINE = re.compile(rf"^(\S+) +[A-Z]+ ({'|'.join(STATES)})", re.MULTILINE)


class Waits:
    def __init__(self, mesh: Mesh) -> None:
        self.mesh = mesh
        self.offsets: Counter[Node] = Counter()
        self.changes: dict[Node, list[tuple[float, str]]] = {phone: [] for phone in mesh.phones}

    def read(self) -> None:
        """Takes in what has been logged since the last call."""
        clock_offset = now() - time.time()
        for phone in self.mesh.phones:
            if not phone.process or os.stat(phone.log).st_size == self.offsets[phone]:
                continue
            with open(phone.log, "rb") as log:
                log.seek(self.offsets[phone])
                lines, newline, _ = log.read().rpartition(b"\n")
            self.offsets[phone] += len(lines + newline)
            for at, words in LINE.findall(lines.decode()):
                self.changes[phone].append((datetime.fromisoformat(at).timestamp() + clock_offset, STATES[words]))

    def since_start(self, phone: Node) -> list[tuple[float, str]]:
        return [(phone.started_at, "its disk"), *(it for it in self.changes[phone] if it[0] > phone.started_at)]

    def ready_at(self, phone: Node) -> float | None:
        at, state = self.since_start(phone)[-1]
        return at if state == READY else None

    def last_change(self, phones: Iterable[Node]) -> float:
        return max(self.since_start(phone)[-1][0] for phone in phones)

    def states(self) -> Counter[str]:
        return Counter(self.since_start(phone)[-1][1] for phone in self.mesh.phones if phone.started_at < math.inf)

    def waited_again(self, phones: Iterable[Node]) -> int:
        return sum(any(state == READY for _, state in self.since_start(phone)[:-1]) for phone in phones)

    def mean_seconds(self, phones: Collection[Node], until: float) -> Json:
        """The seconds that one of these phones has spent on each wait. Time with no path to the gateway is apart."""
        seconds: dict[str, float] = dict.fromkeys(("no path", "its disk", *STATES.values()), 0.0)
        connected_at = self.mesh.connected_at()
        for phone in phones:
            changes = [it for it in self.since_start(phone) if it[0] < until]
            for (began, state), (ended, _) in zip(changes, [*changes[1:], (until, READY)], strict=False):
                path_at = min(ended, max(began, connected_at[phone]))
                seconds["no path"] += path_at - began
                seconds[state] += ended - path_at
        return {state: round(total / len(phones), 1) for state, total in seconds.items() if total and state != READY}
