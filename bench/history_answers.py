"""Checks of `history.py` that hold each answer to the exact course of the ledger, where its judge has only bounds.

Each takes the judge, which has read the record, and yields violations.
"""

import bisect
import csv
from collections import Counter, defaultdict
from collections.abc import Iterator
from typing import Any

Judge = Any
Violation = tuple[int, str, str]

ROAD_S = 5  # a stall has found a road to the ledger that has been whole for this long
RECOVERY_S = 150  # the longest documented wait before a wallet signs, after a fault
ROUTE_S = 30  # a node has a route to the ledger if the road has been whole for this long
FINALITY_WAIT_S = 60
LOOK_UP_S = 60  # for a payee
READING_S = 2  # for a page to show that a wait has ended


def violations(court: Judge) -> Iterator[Violation]:
    yield from balances_existed(court)
    yield from final_balances_advance(court)
    yield from acceptances_are_checked(court)
    yield from honest_money_is_not_risky(court)
    yield from orders_are_served(court)
    yield from verdicts_are_known(court)
    yield from sales_wait_for_finality(court)
    yield from payees_are_checked(court)
    yield from boats_deliver(court)


def touched_by_forks(court: Judge) -> set[str]:
    """The accounts whose provisional balances a fork may have changed."""
    blocks = [court.end[id] for id in court.tainted]
    return {block.account for block in blocks} | {block.to for block in blocks} | court.cheats


def balances_existed(court: Judge) -> Iterator[Violation]:
    """Where no fork reaches, a shown balance is one that some block of the chain left, and nothing is lost or owed."""
    touched = touched_by_forks(court)
    # An unsaved block may go with its disk. The balances that followed it existed, and are in no dump.
    lost_at = {court.nodes[name]["address"]: losses[-1]["t"] for name, losses in court.losses.items() if losses}
    for call in court.answers("accounts/") + court.answers("wallet"):
        answer, own = call["answer"], court.nodes[call["node"]]["address"]
        account = call["path"].partition("accounts/")[2] or own
        money = answer if call["path"].startswith("accounts/") else answer.get("money")
        if not money or account in touched:
            continue
        if money.get("lost") or money.get("may_have_lost") or money.get("owed"):
            yield court.told(49, "a loss or a debt with no fork behind it", call, money)
        if money["shown"] in {step.most for step in court.chain[account]}:
            continue
        if court.excused(34, "a balance may follow a block that was lost unsaved", call["t"] < lost_at.get(account, 0)):
            continue
        is_late = account != own and has_late_money(court, account)
        if not court.excused(34, "the ledger anchored a receive before its send", is_late):
            yield court.told(34, "a balance that the account never had", call, money)


def has_late_money(court: Judge, account: str) -> bool:
    receives = (block for block in court.end.values() if block.account == account and block.source in court.end)
    return any(block.anchored < court.end[block.source].anchored for block in receives)


def final_balances_advance(court: Judge) -> Iterator[Violation]:
    """A node never goes back to the final balance of an earlier checkpoint."""
    sums: Counter[str] = Counter()
    left: dict[str, dict[int, int]] = defaultdict(dict)
    for row in csv.DictReader(court.record.postings):
        payee = court.end[row["id"]].to if row["id"] in court.end else ""
        for account, cents in (row["account"], row["change"]), (payee, row["late"]):
            sums[account] += int(cents or 0)
            left[account][int(row["checkpoint"])] = sums[account]
    reached: dict[tuple[str, str], list[tuple[float, int, int]]] = defaultdict(lambda: [(0, 0, 0)])
    for call in court.answers("accounts/"):
        account = call["path"].partition("/")[2]
        steps = reached[call["node"], account]
        _, least, disk = steps[bisect.bisect(steps, (call["t0"],)) - 1]
        numbers = [number for number, cents in left[account].items() if cents == call["answer"]["final_balance"]]
        if later := [number for number in numbers if number >= least]:
            steps.append((call["t"], max(steps[-1][1], min(later)), call["disk"]))
        elif numbers:
            is_anothers = account != court.nodes[call["node"]]["address"]
            if not (is_anothers and disk != call["disk"] and court.is_unaware(18, call)):
                yield court.told(18, "a final balance went back to an earlier checkpoint's", call)


def sales(court: Judge) -> list[Any]:
    """Each answer that gives advice on a payment."""
    return [s for s in court.sightings if s.entry and s.entry["direction"] == "in" and not s.entry["repays"]]


def acceptances_are_checked(court: Judge) -> Iterator[Violation]:
    """While a road to the ledger is whole, no advice turns to "Hand it over" unchecked, or for finally spent money."""
    anchors = {(block.account, block.seq): block.anchored for block in court.end.values() if block.anchored}
    statuses = court.answers("status")
    accepted, waited_at = set(), {}
    for s in sales(court):
        block, key = court.end.get(s.id), (s.node, s.id)
        if not block or s.final or key in accepted:
            continue
        if s.entry["advice"] != "accept":
            waited_at[key] = s.call["t0"]
            continue
        accepted.add(key)
        since = waited_at.get(key, court.ordered_at(block))
        if "ledger" not in court.in_reach(s.node, since - ROAD_S, s.call["t"]):
            continue
        if s.entry["check"] == "unchecked":
            yield court.told(53, "hand it over, unchecked, with the ledger in reach", s.call, s.entry)
        signed = max((call["answer"]["checkpoint"] for call in statuses if call["t"] < since - ROAD_S), default=0)
        if block.verdict == "lost" and anchors.get((block.account, block.seq), signed + 1) <= signed:
            yield court.told(75, "hand it over, for money that is finally spent", s.call, s.entry)


def honest_money_is_not_risky(court: Judge) -> Iterator[Violation]:
    """Risky rests on evidence. The limit is a reason too, and so is a payment that a lost disk may have claimed."""
    for s in sales(court):
        entry, block = s.entry, court.end.get(s.id)
        if entry["advice"] != "risky" or not block or block.account not in court.owner or court.has_cheat_behind(s.id):
            continue
        is_old = entry["check"] == "maybe-claimed" and not s.call["disk"] and not court.nodes[s.node]["cheat"]
        is_untraced = entry["origin"] == "untraced" and not court.excused(
            132, "untraced money is Risky at a stall that is over her limit", is_over_limit(court, s)
        )
        if is_old or entry["check"] in ("failed", "outdated") or is_untraced:
            yield court.told(132, f"honest money is Risky ({entry['check']}, {entry['origin']})", s.call, entry)


def is_over_limit(court: Judge, sale: Any) -> bool:
    """Whether the stall's wallet, when it was read last before or first after this answer, had no room for the sale."""
    calls = [call for call in court.answers("wallet") if call["node"] == sale.node and call["answer"].get("money")]
    at = bisect.bisect(calls, sale.call["t"], key=lambda call: call["t"])
    wallets = [call["answer"] for call in calls[max(0, at - 1) : at + 1]]
    return any(wallet["money"]["at_risk"] + sale.entry["amount"] > wallet["limit"] for wallet in wallets)


def verdicts_are_known(court: Judge) -> Iterator[Violation]:
    """An entry lacks its verdict only while it is confirmed, and if a lost disk can have had its proof."""
    for s in court.sightings:
        if not s.entry or s.entry["verdict"] is not None:
            continue
        ordered = court.ordered_at(court.end[s.id]) if s.id in court.end else 0
        was_lost = any(ordered < loss["t"] for loss in court.losses[s.node][: s.call["disk"]])
        is_allowed = was_lost and s.entry["confirmed"] is not None and not s.final
        if not court.excused(160, "a confirmed payment from before a lost disk has no verdict", is_allowed):
            yield court.told(160, "an entry has no verdict, and no lost disk explains that", s.call, s.entry)


def sales_wait_for_finality(court: Judge) -> Iterator[Violation]:
    """While a road to the ledger is whole, a provisional payment waits for a minute, and no longer."""
    waiting_since: dict[tuple[str, int, str], float] = {}
    for s in sales(court):
        if s.final or s.id not in court.end:
            continue
        since, now = court.ordered_at(court.end[s.id]), s.call["t"]
        if s.entry["advice"] == "accept" and now < since + FINALITY_WAIT_S:
            if "ledger" in court.in_reach(s.node, since - ROUTE_S, now):
                yield court.told(168, "hand it over, with no wait for finality", s.call, s.entry)
        elif s.entry["awaits_finality"]:
            since = waiting_since.setdefault((s.node, s.call["life"], s.id), now)
            is_overdue = s.call["t0"] > since + FINALITY_WAIT_S + READING_S
            if is_overdue and "ledger" in court.in_reach(s.node, since - ROUTE_S, now):
                yield court.told(168, "a wait for finality lasts over a minute", s.call, s.entry)


def payees_are_checked(court: Judge) -> Iterator[Violation]:
    """An enrolled payee is `unchecked-payee` only if this disk has never paid her, and could ask nobody."""
    paid_at: dict[tuple[str, int, str], float] = {}
    for call in court.calls:
        if call["path"] != "payments" or call["intent"] != "good":
            continue
        key = call["node"], call["disk"], call["body"]["to"]
        if call["status"] in (201, 202):
            paid_at.setdefault(key, call["t"])
        elif call["status"] == 503 and call["answer"].get("code") == "unchecked-payee":
            reached = court.in_reach(call["node"], call["t0"] - LOOK_UP_S - ROUTE_S, call["t"])
            could_ask = any(court.nodes[name]["kind"] in "GF" for name in reached)
            is_needless = could_ask or paid_at.get(key, call["t"]) < call["t0"]
            if not court.excused(84, "a cut-off payer has to read a new payee's code", not is_needless):
                yield court.told(84, "an enrolled payee is needlessly called unchecked", call)


def orders_are_served(court: Judge) -> Iterator[Violation]:
    """A client gives up on a 503 only near a fault."""
    for tries in court.given_up():
        last = tries[-1]
        if last["answer"].get("code") == "waiting" and court.nodes[last["node"]]["address"] in touched_by_forks(court):
            court.excused(22, "an order was given up behind a send that waits for a cheat's money")
        elif "ledger" in court.in_reach(last["node"], last["t"] - RECOVERY_S, last["t"]):
            yield court.told(22, "an order was given up, long after the last fault on its road", last)


def boats_deliver(court: Judge) -> Iterator[Violation]:
    """The disk that has read a file has every payment that its writer had shown as applied."""
    for visit in court.events["boat"]:
        if visit["code"] or not (writer := visit.get("brought")):
            continue
        shown = (s for s in court.sightings if (s.node, s.call["life"]) == (writer["node"], writer["life"]))
        due = {s.id for s in shown if s.verdict == "applied" and s.call["t"] < writer["t0"]}
        for dump in court.events["dump"]:
            if (dump["node"], dump["disk"]) == (visit["node"], visit["disk"]) and dump["t0"] > visit["t"]:
                for id in due - court.record.dumps[dump["file"]].keys():
                    yield court.found(173, "a disk lacks a payment of a boat file", f"{dump['file']}: {id}")


def reached(court: Judge) -> dict[str, int]:
    """How often the run got to the states that few runs get to."""
    statuses = defaultdict(list)
    for call in court.answers("status"):
        statuses[call["node"], call["life"]].append(call)
    rejections = [s for s in court.sightings if s.final and s.verdict == "lost" and s.id in court.end]
    early = {
        (s.node, s.id)
        for s in rejections
        if court.nodes[s.node]["kind"] != "l"
        for call in statuses[s.node, s.call["life"]]
        if call["t0"] >= s.call["t"] and call["answer"]["checkpoint"] < court.decided_by(s.id)
    }
    return {
        "rejections_before_their_checkpoints": len(early),
        "dumps_with_names": sum(any(b.winners for b in dump.values()) for dump in court.record.dumps.values()),
        "statuses_in_a_merge": sum(bool(call["answer"].get("merge")) for call in court.answers("status")),
        "boat_files_read": sum(not visit["code"] and bool(visit.get("brought")) for visit in court.events["boat"]),
    }
