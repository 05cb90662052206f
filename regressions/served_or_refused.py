#!/usr/bin/env python3
"""Which rejected sales a restored stall counts as lost, and which excluded records the register counts as joined."""

import time
from pathlib import Path

from agency_cases import pay_register
from decisions import clear_different_names, doubts, register
from exclusions import decide
from paid_once import close_two_duplicates
from rigs.cases import CASES, case, main
from rigs.lost_sales import serve_doomed_sale, sign_short_payment
from rigs.programme import Programme
from rigs.sales import restart_as
from rigs.waiting import need, poll
from rigs.world import Mesh, running, settled, told
from shared_phones import PHONE, read_list

CASES.clear()  # those of the files above


def market(name: str) -> str:
    return f"p-m m-{name} p-G m-G {name}-G p'-G h-m h-{name}"


def lose_batched_sale(mesh: Mesh, name: str, is_final: bool) -> str:
    """A cut-off stall serves 90.00, all but a cent of which a cheat has also spent in town. She is restored with her
    guard, and claims that cent. Unless `is_final`, the gateway has lost its uplink before it hears of the sale."""
    stall, gateway = mesh[f"{name} G"]
    sale = serve_doomed_sale(mesh, name, mule_has=1)
    if not is_final:
        mesh.cut("G-L")
    mesh.heal(f"p-G m-G {name}-G")
    need(lambda: gateway.payment(sale).get("verdict") == "unfunded", "rejection")
    if is_final:
        gateway.see_final(sale)
    stall.restart("old")
    stall.ready()
    need(lambda: stall.entry(sale).get("claimed"), "claim")
    return sale


def sell_again(mesh: Mesh, name: str, sale: str) -> tuple[bool, str]:
    stall, honest = mesh[f"{name} h"]
    need(stall.money, "balance")
    mesh.cut("G-L")
    mesh.pass_hours(0.1)
    payment = honest.pay(stall, 9000)
    mesh.pass_hours(0.1)
    later = stall.advice(payment)
    seen = f"the first sale is {told(stall.entry(sale))}, `lost` is {stall.money().get('lost')}"
    return later["advice"] != "accept", f"{seen}, and another 90.00 gets {told(later)}"


@case
def provisional_loss_of_a_guarded_sale_frees_the_limit(binary: Path, trigger: bool) -> tuple[bool, str]:
    """With the trigger the rejection of the sale that her guard names is not final yet. Her limit is 100.00."""
    with running(binary, market("fs"), grants={"m": 3}) as mesh:
        return sell_again(mesh, "fs", lose_batched_sale(mesh, "fs", is_final=not trigger))


@case
def provisional_loss_frees_a_light_stalls_limit(binary: Path, trigger: bool) -> tuple[bool, str]:
    with running(binary, market("s"), grants={"m": 3}) as mesh:
        return sell_again(mesh, "s", lose_batched_sale(mesh, "s", is_final=not trigger))


@case
def change_to_a_light_wallet_forgets_the_loss(binary: Path, trigger: bool) -> tuple[bool, str]:
    """That loss is final and counted. She restarts on her own folder, with the trigger with `--light`."""
    with running(binary, market("fs"), grants={"m": 3}) as mesh:
        sale, stall = lose_batched_sale(mesh, "fs", is_final=True), mesh.nodes["fs"]
        need(lambda: stall.money().get("lost") == 8999, "loss")
        settled(stall)
        restart_as(stall, is_light=trigger)
        return sell_again(mesh, "fs", sale)


def drown(binary: Path, name: str, uplink_drops: bool) -> tuple[bool, str]:
    """Her phone drowns, and she is restored at a kiosk. Then the customer comes to town. With the trigger the uplink
    is down at that moment, and returns. Either way the rejection is final before her next sale."""
    with running(binary, market(name), grants={"m": 3}) as mesh:
        mesh.cut(f"h-m h-{name}")
        sale, (stall, gateway) = serve_doomed_sale(mesh, name, 1), mesh[f"{name} G"]
        mesh.cut(f"m-{name}")
        stall.keeps_guard = False
        stall.restart("empty")
        mesh.heal(f"{name}-G")
        stall.ready()
        need(stall.money, "balance")
        mesh.cut("G-L" if uplink_drops else f"{name}-G")
        mesh.heal("p-G m-G")
        if not uplink_drops:
            gateway.see_final(sale)
        mesh.heal(f"{name}-G m-{name}")
        need(lambda: stall.entry(sale).get("claimed"), "claim")
        mesh.heal()
        stall.see_final(sale)
        poll(lambda: stall.money().get("lost"), bool, 15)
        return sell_again(mesh, name, sale)


@case
def a_cent_claimed_early_hides_a_final_loss(binary: Path, trigger: bool) -> tuple[bool, str]:
    return drown(binary, "s", trigger)


@case
def a_cent_claimed_early_hides_it_on_a_full_stall(binary: Path, trigger: bool) -> tuple[bool, str]:
    return drown(binary, "fs", trigger)


@case
def second_restore_forgets_a_counted_loss(binary: Path, trigger: bool) -> tuple[bool, str]:
    """She is restored with her guard, counts the lost batched sale, and pays somebody. With the trigger the same
    backup is put back again."""
    with running(binary, market("s"), grants={"m": 2}) as mesh:
        sale, (stall, gateway) = serve_doomed_sale(mesh, "s", 0), mesh["s G"]
        mesh.heal()
        gateway.see_final(sale)
        stall.restart("old")
        need(lambda: stall.money().get("lost") == 9000, "loss")
        stall.see_final(stall.pay(gateway, 5))
        stall.restart("old" if trigger else None)
        stall.ready()
        poll(lambda: stall.money().get("lost"), bool, 20)
        return sell_again(mesh, "s", sale)


@case
def lost_disk_makes_a_tagged_refusal_a_loss(binary: Path, trigger: bool) -> tuple[bool, str]:
    """She is told to refuse 150.00, and claims the 10.00 that it moved. With the trigger she then loses her disk,
    among the neighbours that have her tag."""
    with running(binary, "p-m m-s p-G m-G s-G p'-G h-G h-s", grants={"m": 1000}) as mesh:
        stall, honest, gateway = mesh["s h G"]
        mesh.cut("p-G m-G m-s")
        mesh.pass_hours(1)
        sale = sign_short_payment(mesh, "s")
        mesh.heal("m-G p-G")
        stall.see_final(sale)
        need(lambda: stall.entry(sale).get("claimed"), "claim")
        settled(stall)
        assert stall.money()["lost"] == 0
        mesh.pass_hours(0.1)
        time.sleep(5)
        stall.restart("empty" if trigger else None)
        stall.ready()
        need(stall.money, "balance")
        stall.see_final(sale)
        time.sleep(10)
        mesh.cut("G-L")
        mesh.pass_hours(0.1)
        later = stall.advice(honest.pay(stall, 100))
        return later["advice"] == "accept", f"`lost` is {stall.money()['lost']}; an honest 1.00 gets {told(later)}"


@case
def closing_two_duplicates_excludes_their_original(binary: Path, trigger: bool) -> tuple[bool, str]:
    """Amal enrols at home, and twice in a camp. Both duplicates are excluded, and each is closed to the record before
    it. With the trigger she had no ID card the third time."""
    return close_two_duplicates(binary, trigger, [("third", "second"), ("second", "first")])


@case
def a_namesake_lets_the_spouses_record_be_paid_again(binary: Path, trigger: bool) -> tuple[bool, str]:
    """Bilal is paid, and his wife's record is let in in place of his. Nobody else gives their phone number. With the
    trigger a paid neighbour with no ID card has her name."""
    with Programme(binary) as office:
        register(office, "other", name="Amal Said" if trigger else "Chidi Obi", place="Ford")
        register(office, "bilal", id_number="111222", phone=PHONE)
        read_list(office, "other", "bilal")
        assert pay_register(office, "May food") == 10_000
        register(office, "amal", name="Amal Said", place="Ford", id_number="333444", phone=PHONE)
        read_list(office, "amal")
        shown = doubts(office)
        decide(office, "bilal", False)
        decide(office, "amal", True)
        shown += clear_different_names(office)
        paid = pay_register(office, "May food")
        return paid == 10_000, f"the page showed {shown}, and one programme has paid two households {paid}"


if __name__ == "__main__":
    main()
