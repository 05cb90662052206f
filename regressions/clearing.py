#!/usr/bin/env python3
"""Honest owners whose key ends up on two branches, and who must be cleared. Each case runs on light wallets and on
full nodes."""

import time
from concurrent.futures import ThreadPoolExecutor

from rigs.cases import case, main
from rigs.waiting import poll
from rigs.world import GRANT, has, is_cheat, running, settled, told


def is_cleared(mesh, owner, stall, trigger):
    """She was never called a cheat, she has forked exactly if the trigger was pulled, and a month later a stall
    with no uplink accepts her money."""
    was_cheat = is_cheat(mesh, owner)
    settled(owner)
    mesh.pass_hours(24 * 30)
    owner.see_final(stall.pay(owner, 1))
    settled(owner)
    mesh.cut(" ".join(f"{name}-L" for name in mesh.nodes if name[0] == "G"))
    entry = stall.advice(owner.pay(stall, 100))
    seen = [node.call(f"standings/{owner.address}") for node in (mesh.nodes["L"], owner, stall)]
    standings = {(it["standing"], it["forked"]) for it in seen}
    return (
        not was_cheat and standings == {("good", trigger)} and entry.get("advice") == "accept",
        f"cheat={was_cheat}; a month later she is {standings}, and 1.00 of her settled money gets {told(entry)}",
    )


def wipe_a_stall(binary, trigger, stall, first_payer, second_payer):
    """She is paid in a hamlet. Her phone is wiped and restored in town, where she is paid again. She presses
    nothing."""
    hamlet, town = f"{stall}-{first_payer}", f"{stall}-G {second_payer}-{stall}"
    with running(binary, f"{first_payer}-G {hamlet} {town} {second_payer}-G") as mesh:
        owner, first, second = mesh[f"{stall} {first_payer} {second_payer}"]
        mesh.cut(f"{first_payer}-G {town}")
        mesh.pass_hours(1)
        first.pay(owner, 500)
        has(owner, GRANT + 500)
        time.sleep(10)
        mesh.cut(hamlet)
        owner.restart("empty" if trigger else None)
        mesh.heal(town)
        owner.ready()
        owner.see_final(second.pay(owner, 700))
        settled(owner)
        mesh.heal()
        has(owner, GRANT + 1200)
        return is_cleared(mesh, owner, second, trigger)


@case
def wiped_stall_is_a_cheat_though_she_never_paid(binary, trigger):
    """See `wipe_a_stall`."""
    return wipe_a_stall(binary, trigger, "s", "a", "c")


@case
def wiped_full_stall_is_a_cheat_though_she_never_paid(binary, trigger):
    """See `wipe_a_stall`."""
    return wipe_a_stall(binary, trigger, "fs", "fa", "fc")


def switch_an_old_phone_on(binary, trigger, name):
    """She has moved to a new phone. The old one dries out and is switched on in town, with every link up. She pays
    with neither."""
    with running(binary, f"{name}-G {name}'-G2 a-G b-G2 a-{name} b-{name}'", off=f"{name}'") as mesh:
        new, old, a, b, ledger = mesh[f"{name} {name}' a b L"]
        if trigger:
            old.start()
            old.ready()
        with ThreadPoolExecutor(2) as pool:
            for turn in range(1, 6):
                list(pool.map(lambda payer, cents=turn: payer.pay(new, cents), (a, b)))
                has_forked = poll(lambda: ledger.call(f"accounts/{new.address}")["forked"], bool, 8)
        old.kill()
        has(new, GRANT + 30)
        # Whether the two phones' claims collide is a race.
        return is_cleared(mesh, new, a, trigger and has_forked)


@case
def old_phone_is_switched_on(binary, trigger):
    """See `switch_an_old_phone_on`."""
    return switch_an_old_phone_on(binary, trigger, "x")


@case
def old_full_phone_is_switched_on(binary, trigger):
    """See `switch_an_old_phone_on`."""
    return switch_an_old_phone_on(binary, trigger, "fx")


def leave_a_phone_behind(binary, trigger, name, stall_name):
    """She is evacuated, and goes on with a new phone. The old one, which nobody touches, is still on in the cut-off
    village, where a neighbour pays her."""
    with running(binary, f"F-G {name}'-F n-F {name}-G {stall_name}-G", off=name) as mesh:
        new, old, neighbour, stall = mesh[f"{name} {name}' n {stall_name}"]
        mesh.cut("F-G")
        if not trigger:
            old.kill()
        new.start()
        new.ready()
        new.see_final(new.pay(stall, 2000))
        gift = neighbour.pay(old, 500)
        if trigger:
            has(old, GRANT + 500)
        mesh.heal()
        neighbour.see_final(gift)
        has(new, GRANT - 1500)
        settled(new)
        old.kill()
        return is_cleared(mesh, new, stall, trigger)


@case
def phone_left_behind(binary, trigger):
    """See `leave_a_phone_behind`."""
    return leave_a_phone_behind(binary, trigger, "x", "s")


@case
def full_phone_left_behind(binary, trigger):
    """See `leave_a_phone_behind`."""
    return leave_a_phone_behind(binary, trigger, "fx", "fs")


if __name__ == "__main__":
    main()
