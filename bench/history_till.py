"""Sales at the till for `history_trials.py`: requests, their payments, and the call `served` from several screens."""

import asyncio
from collections import Counter, defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from typing import Any

import history

Device = Any
Json = dict[str, Any]
Judge = Any

ANSWERS = ("accept", "risky")


@dataclass
class Sale:
    key: str
    order: history.Order


class Load(history.Load):
    def __init__(self, mesh: Any, seed: int) -> None:
        super().__init__(mesh, seed)
        self.sales: list[Sale] = []

    def writers(self, rate: float) -> list[Any]:
        return [*super().writers(rate), (rate / 3, self.sell), (rate / 3, self.revisit)]

    async def till(self, sale: Sale, **facts: Any) -> Json:
        path = f"requests/{sale.key}?amount={sale.order.body['amount']}&will_serve=true"
        return await self.mesh.get(sale.order.payee, path, method="PUT", event="till", sale=sale.key, **facts) or {}

    async def serve(self, sale: Sale, screen: str) -> Json:
        """A screen names the request, or else its payment."""
        path, body = f"requests/{sale.key}/served", {"screen": screen, "amount": sale.order.body["amount"]}
        if screen != "first" and sale.order.id and self.rng.random() < 0.4:
            path, body = f"history/{sale.order.id}/served", {"screen": screen}
        facts = {"body": body, "method": "PUT", "event": "served", "sale": sale.key}
        return await self.mesh.get(sale.order.payee, path, **facts) or {}

    async def sell(self, payer: Device = None, stall: Device = None, amount: int | None = None) -> Sale | None:
        """Returns the sale as soon as a screen has been given an answer."""
        mesh = self.mesh
        order = self.order(payer or self.rng.choice(mesh.honest), stall, amount)
        sale = Sale(f"sale{next(self.keys)}", order)
        if not await self.till(sale):
            return None
        code = await mesh.get(order.payee, f"request?key={sale.key}&amount={order.body['amount']}", event="code")
        read = code and await mesh.get(order.payer, "request/read", body={"text": code["text"]}, event="code")
        if not read:
            return None
        order.body["request"] = read["request"]
        mesh.note("sale", sale=sale.key, order=order.key, stall=order.payee.name, payer=order.payer.name, **order.body)
        self.sales.append(sale)
        self.spawn(self.pay(order))
        for pause in [0.3] * 20 + [2] * 35:
            await asyncio.sleep(pause)
            if (await self.till(sale)).get("advice") in ANSWERS:
                screens = self.rng.choice((["first"], ["first"], ["first", "second"]))
                if any(await asyncio.gather(*(self.serve(sale, screen) for screen in screens))):
                    return sale
        return None

    async def revisit(self, sale: Sale | None = None) -> None:
        """The first screen or a new one asks again, and the customer's other tab orders again."""
        if not self.sales:
            return
        sale = sale or self.rng.choice(self.sales[-self.rng.choice((10, 1000)) :])
        await self.till(sale)
        await self.serve(sale, self.rng.choice(("first", f"screen{next(self.keys)}")))
        order = sale.order
        if order.id and order.disk == order.payer.disk and not order.payer.busy:
            await self.mesh.call(order.payer, "payments", order.body, f"k{next(self.keys)}", event="second-order")

    async def welcome_back(self, node: Device) -> None:
        self.spawn(super().welcome_back(node))
        life, own = node.life, [sale for sale in self.sales if node in (sale.order.payee, sale.order.payer)]
        for _ in range(20 if own else 0):
            await asyncio.sleep(0.7)
            if node.life == life:
                await self.revisit(self.rng.choice(own[-3:]))

    async def look_back(self) -> None:
        for sale in self.sales:
            await self.till(sale, last=True)
            await self.serve(sale, "last")


def as_history_calls(events: list[Json]) -> list[Json]:
    """The till's entries as pages of a history, so that they are held to all that those are."""
    tills = (it for it in events if it["event"] == "till" and it["status"] == 200 and it["answer"]["payments"])
    return [it | {"event": "call", "method": "GET", "path": "history?till", "last": False} for it in tills]


def by_sale(court: Judge, event: str) -> dict[str, list[Json]]:
    calls = defaultdict(list)
    for call in court.events[event]:
        calls[call["sale"]].append(call)
    return calls


def violations(court: Judge) -> Iterator[Any]:
    sales = {sale["sale"]: sale for sale in court.events["sale"]}
    tills, servings = by_sale(court, "till"), by_sale(court, "served")
    counted_for: dict[str, str] = {}
    for key, sale in sales.items():
        answered = [call for call in tills[key] if call["status"] == 200]
        yield from counts_its_own_payment(court, sale, answered)
        yield from keeps_count(court, sale, answered)
        yield from is_served_once(court, servings[key], tills[key][0]["disk"])
        for call in answered:
            for entry in call["answer"]["payments"]:
                if counted_for.setdefault(entry["id"], key) != key:
                    yield court.told(89, "one payment counts for two requests", call)
        for call in servings[key]:
            if call["status"] == 200 and call["answer"].get("advice") == "accept" and not is_paid(court, sale, call):
                yield court.told(131, "hand it over, for a sale that was not paid", call)
    for call in court.events["second-order"]:
        if history.may_have_signed(call["status"], call["answer"]) and call["answer"]:
            yield court.told(212, "a request was paid again", call)
    for call in court.events["till"] + court.events["served"] + court.events["second-order"]:
        if call["status"] == 500:
            yield court.told(21, "the till failed", call)
    for call in court.answers("payments/"):
        if "until=final" in call["path"] and not call["answer"]["final"]:
            yield court.told(143, "a wait for finality ended without it", call)


def is_paid(court: Judge, sale: Json, call: Json) -> bool:
    """Whether its order had been made, and reached the ledger, and lost only to a fork."""
    tries = court.tries[sale["order"]]
    sends = court.signed[court.nodes[sale["payer"]]["address"], sale["to"], sale["amount"]]
    is_good = any(send.verdict == "applied" or send.id in court.tainted for send in sends)
    return is_good and any(it["t0"] < call["t"] for it in tries)


def counts_its_own_payment(court: Judge, sale: Json, calls: list[Json]) -> Iterator[Any]:
    for call in calls:
        answer = call["answer"]
        for entry in answer["payments"]:
            if (entry["with"], entry["amount"]) != (court.nodes[sale["payer"]]["address"], sale["amount"]):
                yield court.told(131, "the till counts another sale's payment", call)
        is_good = answer["paid"] == sale["amount"] and any(it["advice"] == "accept" for it in answer["payments"])
        if answer["advice"] == "accept" and not is_good:
            yield court.told(131, "the till accepts a request that no accepted payment covers", call)


def keeps_count(court: Judge, sale: Json, calls: list[Json]) -> Iterator[Any]:
    """A payment that has counted stays counted on that disk. In the end no payment of a sale is passed over."""
    first: dict[int, Json] = {}
    for call in calls:
        answer, earlier = call["answer"], first.get(call["disk"])
        if answer["payments"]:
            first.setdefault(call["disk"], call)
        elif earlier and earlier["t"] < call["t0"] and not answer["unchecked"]:
            yield court.told(213, f"a paid request is unpaid {court.since(earlier, call)}", call)
        elif call.get("last") and call["disk"] == calls[0]["disk"]:
            sends = court.signed[court.nodes[sale["payer"]]["address"], sale["to"], sale["amount"]]
            listed = [arrival["id"] for arrival in answer["arrivals"]]
            if any(send.verdict == "applied" and send.id not in listed for send in sends):
                yield court.told(213, "a sale's payment is neither counted nor pointed out", call, sale)


def is_served_once(court: Judge, calls: list[Json], first_disk: int) -> Iterator[Any]:
    shown = [call for call in calls if call["status"] == 200 and call["answer"].get("advice") in ANSWERS]
    for call in shown:
        screen, earlier = call["body"]["screen"], call["answer"].get("earlier")
        # A repeat gets the present advice, so only a screen's first answer must name the others'.
        is_repeat = any(it["body"]["screen"] == screen and it is not call and it["t0"] < call["t"] for it in calls)
        others = [it for it in shown if it["body"]["screen"] != screen]
        before = [it for it in others if it["t"] < call["t0"]]
        due = {it["answer"]["advice"] for it in before if it["disk"] == call["disk"] and not it["answer"]["earlier"]}
        if not is_repeat and due and (not earlier or "accept" in due and earlier["advice"] != "accept"):
            yield court.told(210, f"a second screen is not told of the first {court.since(before[-1], call)}", call)
        elif before and not earlier and not is_repeat:
            court.excused(210, "a lost disk has forgotten that it served a sale")
        is_alone = not any(it["body"]["screen"] != screen and it["t0"] < call["t"] for it in calls)
        if earlier and is_alone and call["disk"] == first_disk:
            yield court.told(211, "the only screen is told of an earlier answer", call)
    fresh = [call for call in shown if (call["answer"]["advice"], call["answer"]["earlier"]) == ("accept", None)]
    for disk, screens in Counter(disk for disk, _ in {(it["disk"], it["body"]["screen"]) for it in fresh}).items():
        if screens > 1:
            yield court.told(
                210, "two screens are told to hand it over", [it for it in fresh if it["disk"] == disk][-1]
            )


def reached(court: Judge) -> dict[str, int]:
    shown = [it for it in court.events["served"] if it["status"] == 200 and it["answer"].get("advice") in ANSWERS]
    first = {it["sale"]: it for it in reversed(shown)}
    again = [it for it in shown if it["disk"] == first[it["sale"]]["disk"] and it["life"] > first[it["sale"]]["life"]]
    return {
        "sales": len(court.events["sale"]),
        "sales_served": len(first),
        "screens_told_after_a_restart": sum(bool(call["answer"]["earlier"]) for call in again),
        "servings_refused_on_a_full_disk": sum(call["status"] == 507 for call in court.events["served"]),
        "second_orders_refused": sum(call["status"] == 422 for call in court.events["second-order"]),
    }
