"""Lies for the `doctor` of history_trials.py and history_stalls.py. Each changes one event, and must be reported."""

import copy
import dataclasses
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from typing import Any

import history
import history_calendar

Json = dict[str, Any]
# The promise under which it must be reported, what it is, the events that it could change, and the change.
Lie = tuple[int, str, list[Json], Callable[[Json], object]]


def answering(**facts: Any) -> Callable[[Json], object]:
    return lambda event: event["answer"].update(facts)


def setting(**facts: Any) -> Callable[[Json], object]:
    return lambda event: event.update(facts)


def till_lies(court: Any) -> Iterator[Lie]:
    shown = [it for it in court.events["served"] if it["status"] == 200 and it["answer"]["advice"] == "accept"]
    first = {it["sale"]: it for it in reversed(shown) if not it["answer"]["earlier"]}
    last = [it for it in shown if it["body"]["screen"] == "last" and it["sale"] in first]
    told = [it for it in last if it["disk"] == first[it["sale"]]["disk"] and it["answer"]["earlier"]]
    yield 210, "a second screen is told nothing", told, answering(earlier=None)
    yield 210, "it is told only of Risky", told, answering(earlier={"advice": "risky"})
    opening = {it["sale"]: it for it in sorted(court.events["served"], key=lambda it: -it["t0"])}
    alone = [it for it in first.values() if it is opening[it["sale"]] and not it["disk"]]
    yield 211, "a first screen is told of another", alone, answering(earlier={"advice": "accept"})
    yield 131, "hand it over, before the order", list(first.values()), setting(t0=0, t=0.1)

    tills = [it for it in court.events["till"] if it["status"] == 200]
    paid = [it for it in tills if it.get("last") and it["answer"]["advice"] == "accept" and it["sale"] in first]
    paid = [it for it in paid if not it["disk"]]
    yield 213, "a paid request is unpaid", paid, answering(payments=[], paid=0, advice=None)
    yield 131, "an unpaid request is accepted", tills[:1], answering(advice="accept")
    if len(paid) > 1:
        yield 89, "a payment counts twice", paid[1:], answering(payments=paid[0]["answer"]["payments"])
        unsafe = paid[0]["answer"]["payments"][0] | {"can_flip": True, "saved": False}
        yield 44, "the till accepts an unsaved payment", paid[:1], answering(payments=[unsafe])
    refused = [it for it in court.events["second-order"] if it["status"] == 422]
    yield 212, "a request is paid again", refused, setting(status=201)


def copy_lies(court: Any) -> Iterator[Lie]:
    for kind, promise in ("backup", 220), ("export", 221), ("range", 221):
        made = [it for it in court.events["copy"] if it["kind"] == kind and not it["refusal"]]
        yield promise, f"the {kind} has other postings", made, setting(digest="0")
        yield promise, f"the {kind} fails its check", made, setting(error="wrong")
        late = court.events["end"][0]["t"] + 1_000
        steady = [it for it in made[:3] if not court.losses[it["node"]]]
        yield promise, f"the {kind} is stale", steady, setting(t0=late, t=late)
        yield promise, f"the {kind} is refused", made, setting(t0=late, t=late, refusal="no")


def behind_lies(court: Any) -> Iterator[Lie]:
    balances = [it for it in court.events["bystander"] if it["status"] == 200]
    yield 200, "a roll-up leaves another balance", balances[::-1], answering(final_balance=1)
    if balances:
        same = [it for it in balances if it["path"] == balances[-1]["path"] and it["answer"] != balances[-1]["answer"]]
        stale = [it["answer"]["final_balance"] for it in same]
        yield 200, "a stale balance", balances[-1:] if stale else [], answering(final_balance=stale and stale[0])
    yield 201, "an export from a gap is wrong", court.events["gap-export"], setting(error="wrong")
    yield 201, "a gap stays", court.answers("status")[-1:], answering(missing_checkpoints=64)
    gaps = [it for it in court.answers("status") if it["answer"]["missing_checkpoints"]]
    asked = [it for it in court.answers("payments/") if gaps and it["node"] == gaps[0]["node"]]
    final = {it["path"]: it for it in reversed(asked) if it["answer"]["final"]}
    again = [it for it in asked if it["path"] in final and it["life"] > final[it["path"]]["life"]]
    yield 18, "a power cut takes back finality", again, answering(final=False)


def postgres_lies(court: Any) -> Iterator[Lie]:
    final = [it for it in court.events["second"] if it["status"] == 200 and it["answer"].get("final")]
    applied = [it for it in final if it["answer"]["verdict"] == "applied"]
    yield 222, "the second process denies a payment", applied[::-1], setting(status=404, t0=10**6)
    yield 222, "it has another sum", applied, answering(moved=1)
    yield 8, "both have lost a checkpoint", court.events["both"][-1:], setting(checkpoint=3)
    yield 62, "settlement stands still", court.events["fail-over"][:1], setting(t0=-100)


def stall_lies(stalls: Any) -> Iterator[Lie]:
    court, wallets = stalls.court, stalls.answers("wallet")[::-1]
    repeats = [it for it in stalls.taps if stalls.was_refunded(it["path"].split("/")[1], it) and it["status"] == 409]
    yield 180, "a second tap is taken", repeats, setting(status=200, answer={"saved": True})
    yield 180, "a refund is forgotten", repeats, setting(status=404)
    refunded = [it for it in stalls.answers("history/") if stalls.was_refunded(it["answer"]["id"], it)]
    yield 182, "a refunded sale is accepted", refunded, answering(advice="accept")
    takings = [it for it in stalls.answers("takings")[::-1] if it["answer"]["periods"][0]["taken"]]
    yield 183, "a cent too much", takings, lambda it: it["answer"]["periods"][0].update(taken=10**9)
    yield 184, "complete takings fall", takings, lambda it: it["answer"]["periods"][0].update(taken=0)
    yield 185, "a notice is lost", wallets, answering(notice=None)
    yield 185, "a notice is invented", wallets, lambda it: it["answer"]["notice"].update(text="")
    yield 187, "another limit", wallets, answering(limit=10**9)
    paid = [it for it in court.events["round"] if not it["error"]]
    yield 196, "a round was not paid", paid, setting(cents=1)
    if not court.events["days-pass"]:
        yield (
            197,
            "a grant is not listed",
            [it for it in wallets if it["answer"]["paid_ahead"]],
            answering(paid_ahead=[]),
        )
        return
    yield 197, "a grant is claimed early", court.events["days-pass"], setting(t=10**6)
    yield 198, "a grant is never due", wallets, answering(paid_ahead=[{"amount": 1}])
    late = [sale.call for sale, is_late in history_calendar.sales(court) if is_late and "id" in sale.call["answer"]]
    yield 191, "a late sale is accepted", late, answering(advice="accept")
    yield 191, "selling goes on", wallets, lambda it: it["answer"]["notice"].update(selling_has_ended=False)


OF_TRIALS = till_lies, copy_lies, behind_lies, postgres_lies


def are_all_caught(record: history.Record, judge_type: Any, kinds: Sequence[Callable[[Any], Iterator[Lie]]]) -> bool:
    court = judge_type(record)
    known, missed = Counter(promise for promise, *_ in court.violations()), 0
    for lies in kinds:
        for promise, what, events, change in lies(court):
            if not events:
                print(f"no such event: P{promise} {what}")
                continue
            change(changed := copy.deepcopy(events[0]))
            doctored = [changed if event is events[0] else event for event in record.events]
            found = judge_type(dataclasses.replace(record, events=doctored)).violations()
            is_caught = sum(number == promise for number, *_ in found) > known[promise]
            print("caught" if is_caught else "MISSED", f"P{promise} {what}", flush=True)
            missed += not is_caught
    return not missed
