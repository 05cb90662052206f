"""For `merge.py`: when does each end first warn of the payments that will flip, and when does it reject them?

A payment is *doomed* at a side if it is applied there before the merge, and rejected after it. A first merge
over quick links shows which those are.
"""

import csv
import http.client
import json
import multiprocessing.pool
import random
import shutil
import sys
import time
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any, TypedDict

import rig
import rule

SAMPLE = 200


class Truth(TypedDict):
    """Of one side: the last verdict of every doomed send, and a sample of the provisional sends that stay applied."""

    doomed: dict[str, str]
    sound: list[str]


@contextmanager
def running(nodes: list[rig.Node]) -> Iterator[None]:
    try:
        for node in nodes:
            node.start()
        yield
        for node in nodes:
            node.stop()
    finally:
        for node in nodes:
            node.kill()


def merge_quickly(binary: str, forged: Path, folders: list[Path], keys: Iterable[int], scratch: Path) -> rig.Node:
    """Merges copies of these folders over loopback, and returns the stopped node of the first."""
    nodes: list[rig.Node] = []
    for folder, key in zip(folders, keys, strict=False):
        nodes.append(rig.Node(binary, forged, shutil.copytree(folder, scratch / f"quick.{key}"), key))
        if len(nodes) > 1:
            nodes[-1].flags += ["--peer", f"{rig.HOST}:{nodes[-2].port}"]
    with running(nodes):
        rig.wait_for(lambda: rig.agreed(nodes), 3600, "agreement over loopback")
    for node in nodes[1:]:
        shutil.rmtree(node.data)
    return nodes[0]


def sends(node: rig.Node) -> Iterator[tuple[str, str, bool]]:
    """Each send's id and verdict, and whether that is final."""
    rows = csv.reader(node.export("dump"))
    columns = next(rows)
    kind, verdict, final = (columns.index(name) for name in ("kind", "verdict", "final"))
    return ((row[0], row[verdict], row[final] == "1") for row in rows if row[kind] == "send")


def find_truth(binary: str, forged: Path, sides: list[str], keys: Iterable[int], scratch: Path) -> dict[str, Truth]:
    merged = merge_quickly(binary, forged, [forged / side for side in sides], keys, scratch)
    rejected = {send: verdict for send, verdict, _ in sends(merged) if verdict != "applied"}
    shutil.rmtree(merged.data)
    truth: dict[str, Truth] = {}
    for side in sides:
        held = sends(rig.Node(binary, forged, forged / side, 0))
        applied = [send for send, verdict, is_final in held if verdict == "applied" and not is_final]
        sound = [send for send in applied if send not in rejected]
        doomed = {send: rejected[send] for send in applied if send in rejected}
        truth[side] = {"doomed": doomed, "sound": random.sample(sound, min(len(sound), 5 * SAMPLE))}
    return truth


class Asker:
    """Asks one node about payments, over one connection."""

    def __init__(self, client: rig.Client) -> None:
        self.api = http.client.HTTPConnection(rig.HOST, client.api_port, timeout=60)
        self.headers = {"Authorization": "Bearer " + (client.data / "api-token").read_text().strip()}

    def payment(self, send: str) -> dict[str, Any]:
        """Empty unless the node gives a verdict."""
        self.api.request("GET", f"/v1/payments/{send}", headers=self.headers)
        answer = self.api.getresponse()
        body = json.load(answer)
        return body if answer.status == 200 else {}

    def warns_of(self, send: str) -> bool:
        payment = self.payment(send)
        return payment.get("disputed", False) or payment.get("verdict") in ("lost", "unfunded")


def watch(client: rig.Client, truth: Truth, began: float) -> dict[str, float]:
    """Polls a sample of the doomed sends. Once all of those are warned of, it asks about every other one, once."""
    asker, doomed = Asker(client), truth["doomed"]
    unwarned = unproved = random.sample(sorted(doomed), min(len(doomed), SAMPLE))
    seen: dict[str, float] = {"doomed": len(doomed)}
    while "proved_s" not in seen:
        time.sleep(0.2)
        # One send that still fails is enough, and asking about the rest would only load the node.
        while unwarned and asker.warns_of(unwarned[0]):
            unwarned = unwarned[1:]
        if not unwarned and "warned_s" not in seen:
            seen["warned_s"] = round(time.monotonic() - began, 1)
            seen["unwarned_then"] = sum(not asker.warns_of(send) for send in doomed)
            seen["sound_disputed_percent"] = round(
                100 * sum(map(asker.warns_of, truth["sound"])) / max(1, len(truth["sound"])), 1
            )
            print(client.data.name, json.dumps(seen), file=sys.stderr, flush=True)
        while unproved and asker.payment(unproved[0]).get("verdict") == doomed[unproved[0]]:
            unproved = unproved[1:]
        if not unproved and not unwarned:
            seen["proved_s"] = round(time.monotonic() - began, 1)
    return seen


def pay_stall(payer: rig.Client, stall: rig.Client, address: str) -> dict[str, float]:
    """Pays a cent once the stall's bundle is arriving, and times the stall's advice from the order on."""
    rig.wait_for(lambda: (stall.call("status") or {}).get("merge"), 600, "bundle")
    began = time.monotonic()
    paid = rig.wait_for(lambda: payer.call("payments", {"to": address, "amount": 1}, "stall"), 3600, "payment")

    def advice() -> str | None:
        said = (stall.call(f"history/{paid['id']}") or {}).get("advice")
        return None if said == "wait" else said

    rule.require(rig.wait_for(advice, 3600, "advice") == "accept", "the stall's money is disputed: take another seed")
    return {"accepted_s": round(time.monotonic() - began, 2)}


def pool(watchers: int) -> multiprocessing.pool.Pool:
    """The links are shaped by threads of this process, which polling would hold up."""
    return multiprocessing.get_context("spawn").Pool(watchers)
