"""For `merge.py`: where does the time go?"""

import time

import rig

LARGE_GAIN = 10_000  # blocks; fork points and live payments are fewer


class Course:
    """When each end admitted a large part, and when the link was less than half full towards it."""

    def __init__(self, ends: list[rig.Node], link: rig.Link, began: float) -> None:
        self.ends, self.link, self.began, self.looked_s = ends, link, began, 0.0
        self.held = [0 for _ in ends]
        self.admitted_s: list[list[int]] = [[] for _ in ends]
        self.sent = [0, 0]
        self.idle_s: list[list[list[int]]] = [[], []]

    def look(self) -> None:
        now_s = time.monotonic() - self.began
        if now_s < self.looked_s + 1:
            return
        for index, end in enumerate(self.ends):
            held = (end.status() or {}).get("blocks", self.held[index])
            if 0 < self.held[index] < held - LARGE_GAIN:
                self.admitted_s[index] = [at for at in self.admitted_s[index] if at < now_s - 4] + [round(now_s)]
            self.held[index] = held
        sent = [self.link.bytes[self.link.near], self.link.bytes[self.link.far]]
        for spans, before, after in zip(self.idle_s, self.sent, sent, strict=True):
            if after - before < self.link.rate * (now_s - self.looked_s) / 2:
                goes_on = spans and spans[-1][1] == round(self.looked_s)
                spans.append([spans.pop()[0] if goes_on else round(self.looked_s), round(now_s)])
        self.sent, self.looked_s = sent, now_s

    def report(self) -> dict[str, object]:
        return {"admitted_s": self.admitted_s, "idle_s": self.idle_s}
