#!/usr/bin/env python3
"""Where a sale's time goes, hop by hop. It takes the arguments of catchment.py, and adds `stages` to its figures.

    sale.py KESTREL --phones 1300 --trunks 1 --warm --strangers 20000 --elsewhere 226 --phases peak,day

Each payment is also awaited at the full nodes on its way. A stage is the seconds since the stage before it, as a mean
and as [p50, p90, p99, worst]. Its floor is the mean delay of the map's quickest path, with no loss, queue or work.
"""

import asyncio
import functools
import heapq
import itertools
import statistics
from collections.abc import Collection

import catchment
from catchment import Payment
from catchment_mesh import RADIO, Json, Node, now, times

LONGEST_SHORTCUT = 24  # links, as in device/src/device/routing.rs
STAGES = (
    "saved",
    "at the payer's node",
    "at the gateway",
    "at the ledger",
    "final at the ledger",
    "final at the gateway",
    "final at the payee's node",
    "payee",
)


@functools.cache
def paths_from(start: Node) -> dict[Node, tuple[float, int]]:
    """The least delay to each node, and the links of that path."""
    paths: dict[Node, tuple[float, int]] = {}
    queue = [(0.0, 0, id(start), start)]
    while queue:
        delay, links, _, node = heapq.heappop(queue)
        if node not in paths:
            paths[node] = (delay, links)
            for link in node.links:
                other = link.target if link.dialler is node else link.dialler
                heapq.heappush(queue, (delay + RADIO[link.kind][1] / 2, links + 1, id(other), other))
    return paths


class Sale(catchment.Run):
    def node_of(self, phone: Node) -> Node:
        """The full node that most likely serves a phone."""

        def rank(node: Node) -> tuple[bool, int]:
            links = paths_from(node)[phone][1]
            return not (node.is_certified and links <= LONGEST_SHORTCUT), links

        if phone.kind != "light":
            return phone
        return min((node for node in self.mesh.phones if node.kind != "light"), key=rank)

    async def await_at(self, payment: Payment, stage: str, node: Node, until: str) -> None:
        while (status := (await node.call(f"payments/{payment.id}/wait?until={until}&seconds=25"))[0]) != 200:
            await asyncio.sleep(0 if status == 204 else 0.5)
        payment.at[stage] = now()

    async def save(self, payment: Payment) -> None:
        await super().save(payment)
        if payment.id:
            gateway, ledger = self.mesh.gateway, self.mesh.ledger
            nodes = (self.node_of(payment.payer), gateway, ledger, ledger, gateway, self.node_of(payment.payee))
            for stage, node in zip(STAGES[1:-1], nodes, strict=True):
                self.spawn(self.await_at(payment, stage, node, "final" if "final" in stage else "verdict"))

    def floors(self, payment: Payment) -> list[float]:
        gateway, ledger = self.mesh.gateway, self.mesh.ledger
        first, last = self.node_of(payment.payer), self.node_of(payment.payee)
        legs = [(first, payment.payer), (gateway, first), (gateway, ledger), (ledger, ledger), (gateway, ledger)]
        legs += [(gateway, last), (last, payment.payee)]
        return [RADIO["village"][1], *(paths_from(start)[end][0] for start, end in legs)]

    def times(self, payments: Collection[Payment]) -> Json:
        sales = [p for p in payments if p.sale and all(stage in p.at for stage in STAGES)]
        if not sales:
            return super().times(payments)
        # A payment may skip a stage, as when the payee's check overtakes it. That stage then takes no time.
        ends = [list(itertools.accumulate((p.at[stage] for stage in reversed(STAGES)), min))[::-1] for p in sales]
        spans = [[b - a for a, b in itertools.pairwise([p.began, *row])] for p, row in zip(sales, ends, strict=True)]
        floors = [self.floors(p) for p in sales]
        stages = {
            stage: {
                "floor": round(statistics.mean(row[n] for row in floors), 2),
                "mean": round(statistics.mean(row[n] for row in spans), 2),
                "spread": times((row[n] for row in spans), 2),
            }
            for n, stage in enumerate(STAGES)
        }
        return super().times(payments) | {"stages": stages, "floor_s": times(map(sum, floors))}


if __name__ == "__main__":
    catchment.main(Sale)
