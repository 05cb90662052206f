"""Checks the repayments in a dump against the orders that clients made. It uses none of the product's arithmetic."""

import csv
from collections import Counter
from collections.abc import Container, Iterable, Iterator, Mapping
from typing import NamedTuple

import rule

# A payer, a payee, and the amount of an order.
Terms = tuple[str, str, int]


class Repayment(NamedTuple):
    """The send that a repayment names, and the amount of the original order. For a discharge or a waiver that is 0."""

    send: str
    face: int


def read(lines: Iterable[str]) -> dict[str, Repayment]:
    """The repayments, discharges, waivers and rulings in a dump, by id. No client orders any."""
    found = {}
    for row in csv.DictReader(lines):
        if row.get("repays"):
            found[row["id"]] = Repayment(row["repays"], int(row["face"]))
        elif (row.get("name") or "").startswith(("discharge:", "waiver:")):
            found[row["id"]] = Repayment(row["name"].split(":")[1], 0)
        elif (row.get("name") or "").startswith("ruling:"):
            found[row["id"]] = Repayment("", 0)  # It is no payment either, and ends no debt.
    return found


def is_discharge(id: str, repayments: Mapping[str, Repayment]) -> bool:
    return id in repayments and not repayments[id].face


def terms(send: rule.Block, repayments: Mapping[str, Repayment]) -> Terms:
    return send.account, send.to, repayments[send.id].face if send.id in repayments else send.amount


def overpaid(blocks: Mapping[str, rule.Block], repayments: Mapping[str, Repayment]) -> Iterator[str]:
    """Each send that is repaid more than it lacks."""
    repaid: Counter[str] = Counter()
    for send in blocks.values():
        if send.id in repayments and send.verdict != "lost" and not is_discharge(send.id, repayments):
            repaid[repayments[send.id].send] += send.amount
    for id, cents in repaid.items():
        if id in blocks and cents > blocks[id].amount - blocks[id].moved:
            yield f"{cents} cents repay {blocks[id]}"


def paid_twice(
    blocks: Mapping[str, rule.Block], repayments: Mapping[str, Repayment], orders: Mapping[Terms, int]
) -> Iterator[str]:
    """Those, and each kind of order that has moved more than was ordered."""
    yield from overpaid(blocks, repayments)
    moved: Counter[Terms] = Counter()
    repaid_terms = set()
    for send in blocks.values():
        if send.kind != "send" or send.verdict == "lost" or is_discharge(send.id, repayments):
            continue
        moved[terms(send, repayments)] += send.moved
        if send.id in repayments and repayments[send.id].send.startswith(send.account):
            repaid_terms.add(terms(send, repayments))
    for kind in sorted(repaid_terms):
        if moved[kind] > orders.get(kind, 0) * kind[2]:
            yield f"{orders.get(kind, 0)} orders of {kind} moved {moved[kind]} cents"


def for_strangers(
    blocks: Mapping[str, rule.Block], repayments: Mapping[str, Repayment], cheats: Container[str]
) -> Iterator[rule.Block]:
    """Honest payers' repayments of another account's send, unless it exists and the agency or an heir pays."""
    agency = {block.account for block in blocks.values() if (block.kind, block.verdict) == ("mint", "applied")}
    heirs = {block.account: block.to for block in blocks.values() if block.kind == "close" and block.anchored}
    for send in blocks.values():
        if send.id not in repayments or send.account in cheats or repayments[send.id].send.startswith(send.account):
            continue
        if is_discharge(send.id, repayments):
            continue
        named = blocks.get(repayments[send.id].send)
        if not named or named.kind != "send":
            yield send
            continue
        debtors = [named.account]
        while (heir := heirs.get(debtors[-1])) and heir not in debtors:
            debtors.append(heir)
        if send.account not in agency and send.account not in debtors:
            yield send


def is_underpaid(
    kind: Terms, sends: Iterable[rule.Block], repayments: Mapping[str, Repayment], keys: Mapping[str, str]
) -> bool:
    """Whether the winners with these terms are fewer than the orders that are known to have been signed."""
    alike = {send.id: send for send in sends if terms(send, repayments) == kind}
    ordered = [send for send in alike.values() if send.id not in repayments]
    won = {send.id for send in alike.values() if send.verdict != "lost"}
    paid = (won - repayments.keys()) | {repayments[id].send for id in won & repayments.keys()} - won
    return len(paid) < max(1, len({keys[send.id] for send in ordered if send.id in keys}))


def unpaid_losers(
    blocks: Iterable[rule.Block], repayments: Mapping[str, Repayment], keys: Mapping[str, str]
) -> list[rule.Block]:
    """The lost purchases that winners do not repay in full, and that no winner truly discharges.

    `keys` has the idempotency key of each send that a client was told of.
    """
    sends = [block for block in blocks if block.kind == "send"]
    repaid: Counter[str] = Counter()
    discharged = set()
    for send in (send for send in sends if send.id in repayments and send.verdict != "lost"):
        if is_discharge(send.id, repayments):
            discharged.add(repayments[send.id].send)
        else:
            repaid[repayments[send.id].send] += send.amount
    lost = [send for send in sends if send.verdict == "lost" and send.id not in repayments and send.to != send.account]
    return [
        send
        for send in lost
        if repaid[send.id] < send.amount
        and (send.id not in discharged or is_underpaid(terms(send, repayments), sends, repayments, keys))
    ]


def never_repaid(
    blocks: Mapping[str, rule.Block],
    repayments: Mapping[str, Repayment],
    payers: Container[str],
    keys: Mapping[str, str],
) -> Iterator[rule.Block]:
    """The unpaid losers of those payers who have money."""
    balances: Counter[str] = Counter()
    for block in blocks.values():
        balances[block.account] += rule.change(block, block)
    for loser in unpaid_losers(blocks.values(), repayments, keys):
        if loser.account in payers and balances[loser.account]:
            yield loser
