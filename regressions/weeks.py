#!/usr/bin/env python3
"""Payments that travel only with a walker, on real processes. Nobody cheats, and no disk fails.

    weeks.py KESTREL [CASE...]

Each case runs twice, side by side: with its trigger, and as a control without it. Exits 1 while any fault shows.
Hours pass by a small preloaded library, which needs `cc`. All the cases together take about seven minutes.
"""
import contextlib
import os
import shutil
import struct
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "bench"))
import rig
from rigs.world import build_clock

GRANT = 10_000
GATEWAY, AID_WORKER, ALICE, BOB, STALL, WALKER = ACCOUNTS = range(1, 7)
CONTACT_S, PARTING_S = 25, 3
# A child that is being started holds the socket with which another thread has just tried a port.
STARTING = threading.Lock()


def within(seconds, condition):
    end = time.monotonic() + seconds
    while not (value := condition()) and time.monotonic() < end:
        time.sleep(0.2)
    return value


class Valley:
    """A ledger and its gateway; a hamlet of three light wallets in a row; a certified full phone; a light walker."""

    def __init__(self, binary, folder):
        self.folder, self.hours, self.nodes, self.links = folder / "mesh", 0, {}, {}
        rows = "".join(f"0,all,0,{n},{GRANT},1\n" for n in ACCOUNTS)
        (folder / "trace.csv").write_text("time,side,payer,payee,amount,received\n" + rows)
        self.addresses = rig.forge(binary, folder / "trace.csv", self.folder, ACCOUNTS, ["--settled-all"], [GATEWAY, AID_WORKER])
        self.clock = folder / "clock"
        self.clock.write_bytes(bytes(8))
        build_clock(folder)
        wrapper = folder / "kestrel"
        wrapper.write_text(f'#!/bin/sh\nCLOCK_FILE="{self.clock}" LD_PRELOAD="{folder}/clock.so" exec "{binary}" "$@"\n')
        wrapper.chmod(0o755)

        self.nodes["ledger"] = rig.Node(wrapper, self.folder, self.folder / "ledger", "ledger", "ledger")
        for account in ACCOUNTS:
            node = self.nodes[account] = rig.Node(wrapper, self.folder, self.folder / str(account), account)
            if account in (GATEWAY, AID_WORKER):
                shutil.copytree(self.folder / "all", node.data)
            else:
                node.flags.append("--light")
        self.nodes[GATEWAY].flags += ["--ledger", f"{rig.HOST}:{self.nodes['ledger'].port}"]
        for pair in [(WALKER, GATEWAY), (WALKER, BOB), (AID_WORKER, GATEWAY), (AID_WORKER, BOB), (BOB, GATEWAY), (ALICE, BOB), (STALL, BOB)]:
            self.links[pair] = rig.Link(self.nodes[pair[1]])
            self.nodes[pair[0]].flags += ["--peer", self.links[pair].address]

    def start(self):
        """Everybody meets the gateway once. Then the towers go down."""
        first = [(WALKER, GATEWAY), (AID_WORKER, GATEWAY), (BOB, GATEWAY)]
        for pair in first + [(ALICE, BOB), (STALL, BOB)]:
            self.links[pair].up = True
        with STARTING:
            for node in self.nodes.values():
                node.start()
        assert within(90, lambda: all(self.balance(account) == GRANT for account in ACCOUNTS)), "the wallets did not start"
        time.sleep(13)
        for pair in first:
            self.links[pair].up = False
        self.pass_hours(1)
        time.sleep(10)

    def pass_hours(self, hours):
        self.hours += hours
        with open(self.clock, "r+b") as file:
            file.write(struct.pack("q", self.hours * 3600))
        time.sleep(PARTING_S)

    def meet(self, *pair):
        self.links[pair].up = True
        time.sleep(CONTACT_S)
        self.links[pair].up = False

    def round_trip(self, hours_each_way, on_the_way_back=lambda: None):
        self.meet(WALKER, BOB)
        self.pass_hours(hours_each_way)
        self.meet(WALKER, GATEWAY)
        on_the_way_back()
        self.pass_hours(hours_each_way)

    def restart_walker(self):
        self.nodes[WALKER].stop()
        self.nodes[WALKER].start()

    def pay(self, payer, payee, cents):
        def saved():
            answer = self.nodes[payer].call("payments", {"to": self.addresses[payee], "amount": cents}, f"to-{payee}")
            return answer and answer["saved"] and answer["id"]

        send = within(60, saved)
        assert send, "a payment was not saved"
        return send

    def balance(self, account):
        return (self.nodes[account].call(f"accounts/{self.addresses[account]}") or {}).get("balance")

    def told(self, account, send):
        answer = self.nodes[account].call(f"payments/{send}")
        return f"{answer['verdict']}, {'final' if answer['final'] else 'provisional'}" if answer else "unknown"


def confirmed_source_stays_behind_and_the_stall_is_not_paid(valley, is_control):
    """An aid worker's certified phone passes through the hamlet once, and goes on to places that are cut off too."""
    source = valley.pay(ALICE, BOB, 6000)
    assert within(30, lambda: valley.balance(BOB) == GRANT + 6000)
    if not is_control:
        valley.meet(AID_WORKER, BOB)
    valley.pass_hours(1)
    time.sleep(15)
    send = valley.pay(BOB, STALL, 15_000)
    assert within(30, lambda: valley.balance(STALL) == GRANT + 15_000)
    for hours_each_way in (6, 6, 7 * 24 + 1):
        valley.round_trip(hours_each_way)
    before = valley.told(GATEWAY, source)
    valley.links[BOB, GATEWAY].up = True
    within(90, lambda: "final" in valley.told(STALL, send) and "final" in valley.told(BOB, source))
    time.sleep(5)
    told, balances = valley.told(STALL, send), [valley.balance(account) for account in (ALICE, BOB, STALL)]
    words = f"after three round trips the source is {before} at the gateway; the stall's payment ends {told}; 30000 cents are now {sum(balances)}"
    return told == "applied, final", words


def leaves_a_hamlet_that_has_a_certified_phone(valley, hours_each_way, on_the_way_back=lambda: None):
    valley.links[AID_WORKER, BOB].up = True
    time.sleep(10)
    send = valley.pay(ALICE, STALL, 700)
    time.sleep(25)
    for trip in range(1, 6):
        valley.round_trip(hours_each_way, on_the_way_back)
        if valley.told(GATEWAY, send) != "unknown":
            return True, f"the gateway has the payment after {trip} round trips"
    return False, f"the gateway does not have the payment after {trip} round trips"


def daily_walker_carries_nothing_for_a_full_node(valley, is_control):
    """The walker's round trip takes 24 hours. In the control it takes 22."""
    return leaves_a_hamlet_that_has_a_certified_phone(valley, 11 if is_control else 12)


def walker_who_restarts_carries_nothing_for_a_full_node(valley, is_control):
    """The walker's phone is switched off and on once on each way back."""
    return leaves_a_hamlet_that_has_a_certified_phone(valley, 3, (lambda: None) if is_control else valley.restart_walker)


def walker_brings_no_payment_into_a_hamlet(valley, is_control):
    """The gateway's owner pays Bob, who signs nothing. In the control he happens to pay a neighbour a cent."""
    send = valley.pay(GATEWAY, BOB, 6000)
    if is_control:
        valley.pay(BOB, ALICE, 1)
    for trip in range(1, 6):
        valley.round_trip(3)
        if valley.told(BOB, send) != "unknown":
            return True, f"the payee has it after {trip} visits"
    return False, f"it is {valley.told(GATEWAY, send)} at the gateway, and unknown to the payee after {trip} visits"


CASES = [
    confirmed_source_stays_behind_and_the_stall_is_not_paid,
    daily_walker_carries_nothing_for_a_full_node,
    walker_who_restarts_carries_nothing_for_a_full_node,
    walker_brings_no_payment_into_a_hamlet,
]


def run(binary, case, is_control):
    with tempfile.TemporaryDirectory() as folder, contextlib.ExitStack() as stack:
        with STARTING:
            valley = Valley(binary, Path(folder))
        for node in valley.nodes.values():
            stack.callback(node.kill)
        try:
            valley.start()
            has_held, words = case(valley, is_control)
        except AssertionError as error:
            return False, f"NO RESULT: {error}"
        return has_held, f"{'held' if has_held else 'BUG'}: {words}"


def main():
    binary, names = str(Path(sys.argv[1]).resolve()), sys.argv[2:]
    cases = [case for case in CASES if not names or case.__name__ in names]
    assert len(cases) == len(names or CASES), "no such case"
    with ThreadPoolExecutor(2 * len(cases)) as pool:
        runs = [[pool.submit(run, binary, case, is_control) for is_control in (False, True)] for case in cases]
        results = [[it.result() for it in pair] for pair in runs]
    for case, (trigger, control) in zip(cases, results):
        print(f"{case.__name__}: {trigger[1]}. Control: {control[1]}")
    return 0 if all(has_held for pair in results for has_held, _ in pair) else 1


if __name__ == "__main__":
    sys.exit(main())
