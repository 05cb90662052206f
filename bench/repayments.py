"""Checks the repayments in a dump against the orders that clients made. It uses none of the product's arithmetic."""

import csv
from collections import Counter, defaultdict
from collections.abc import Container, Iterable, Iterator, Mapping
from typing import NamedTuple

import rule

# A payer, a payee, and the amount of an order.
Terms = tuple[str, str, int]


class Repayment(NamedTuple):
    """The send that a repayment names, and the amount of the original order."""

    send: str
    face: int


def read(lines: Iterable[str]) -> dict[str, Repayment]:
    """The repayments in a dump, by id."""
    return {row["id"]: Repayment(row["repays"], int(row["face"])) for row in csv.DictReader(lines) if row.get("repays")}


def terms(send: rule.Block, repayments: Mapping[str, Repayment]) -> Terms:
    return send.account, send.to, repayments[send.id].face if send.id in repayments else send.amount


def overpaid(blocks: Mapping[str, rule.Block], repayments: Mapping[str, Repayment]) -> Iterator[str]:
    """Each send that is repaid more than it lacks."""
    repaid: Counter[str] = Counter()
    for send in blocks.values():
        if send.id in repayments and send.verdict != "lost":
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
        if send.kind != "send" or send.verdict == "lost":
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
        named = blocks.get(repayments[send.id].send)
        if not named or named.kind != "send":
            yield send
            continue
        debtors = [named.account]
        while (heir := heirs.get(debtors[-1])) and heir not in debtors:
            debtors.append(heir)
        if send.account not in agency and send.account not in debtors:
            yield send


def never_repaid(
    blocks: Mapping[str, rule.Block], repayments: Mapping[str, Repayment], payers: Container[str]
) -> Iterator[rule.Block]:
    """The lost sends of those payers who have money, unless repayments or retries since the fork cover them."""
    balances: Counter[str] = Counter()
    winners = defaultdict(list)
    for block in blocks.values():
        balances[block.account] += rule.change(block, block)
        if block.kind == "send" and block.verdict != "lost":
            winners[terms(block, repayments)].append(block)
    for loser in blocks.values():
        is_debt = (loser.kind, loser.verdict) == ("send", "lost") and loser.id not in repayments
        if not is_debt or loser.account not in payers or not balances[loser.account]:
            continue
        branch, kind = [loser], terms(loser, repayments)
        while (earlier := blocks.get(branch[-1].prev)) and earlier.verdict == "lost":
            branch.append(earlier)
        lost = sum(it.amount for it in branch if it.id not in repayments and terms(it, repayments) == kind)
        if sum(send.amount for send in winners[kind] if send.seq >= branch[-1].seq) < lost:
            yield loser
