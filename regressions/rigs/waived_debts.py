"""A payer whose purchase has lost, and whose debt the stall waives."""

import time

from rigs.waiting import need, poll
from rigs.world import GRANT, Mesh, Phone, settled

DEBT = 3000


def forget_the_road(mesh: Mesh, links: str) -> None:
    mesh.cut(links)
    time.sleep(15)
    mesh.pass_hours(2)


def run_into_debt(mesh: Mesh, name: str) -> str:
    """Her purchase at `s` loses to her other phone, which spends all her money. Her wallet knows that it is due."""
    payer, other_phone, stall, gateway = mesh[f"{name} {name}' s G"]
    payer.keeps_guard = True
    mesh.cut(f"{name}-G s-G c-G")
    sale = payer.pay(stall, DEBT)
    need(lambda: stall.entry(sale).get("claimed"), "claim")
    other_phone.see_final(other_phone.pay(gateway, GRANT))
    other_phone.kill()
    mesh.heal(f"{name}-G s-G c-G")
    stall.see_final(sale)
    need(lambda: payer.money().get("due") == DEBT, "debt")
    settled(stall)
    return sale


def earn_and_return(mesh: Mesh, payer: Phone) -> tuple[bool, str]:
    """She is paid 50.00 while she is cut off. Then every link returns."""
    stall, customer = mesh["s c"]
    payer.ready()
    income = customer.pay(payer, 5000)
    poll(lambda: payer.entry(income).get("claimed"), bool, 80)
    time.sleep(5)
    mesh.heal()
    payer.see_final(income)
    settled(payer)
    time.sleep(10)
    settled(stall)
    kept, repaid = payer.money()["balance"], stall.money()["balance"] - GRANT
    return (kept, repaid) == (5000, 0), f"she keeps {kept} of 5000, and the stall is repaid {repaid} of a waived debt"
