"""Sales that a stall loses, with a disk or to a double spend."""

from rigs.sales import till
from rigs.waiting import need, poll
from rigs.world import GRANT, Mesh, Phone, has


def buy(payer: Phone, stall: Phone, key: str, cents: int) -> str:
    """The stall opens a request, and the payer reads and pays it."""
    need(lambda: "paid" in till(stall, key, cents), "open request")
    code = need(lambda: stall.call(f"request?key={key}&amount={cents}"), "code")["text"]
    request = need(lambda: payer.call("request/read", {"text": code}), "reading")["request"]
    return payer.pay(stall, cents, key, request=request)


def back_up_and_cut(mesh: Mesh, name: str, payer: Phone, links: str, is_batched: bool) -> None:
    """The stall is backed up, and then cut off. With `is_batched` it is for so long that she batches her sales."""
    stall, other = mesh[f"{name} h"]
    stall.keeps_guard = True
    stall.back_up()
    stall.ready()
    mesh.cut(links)
    payer.pay(other, 1)
    mesh.pass_hours(26 if is_batched else 2)
    if is_batched:
        need(lambda: "day=" in stall.call("request?key=probe&amount=1")["text"], "offer of the day")
    payer.pay(other, 1)  # sends have the exact minute until there is one in a second minute


def sell_rice(payer: Phone, stall: Phone) -> str:
    sale = buy(payer, stall, "rice", 9000)
    need(lambda: till(stall, "rice", 9000).get("advice") == "accept", "sale")
    return sale


def spend_all_in_town(mesh: Mesh) -> None:
    copy, gateway = mesh["p' G"]
    copy.see_final(copy.pay(gateway, GRANT))
    copy.kill()


def sell_and_restore(mesh: Mesh, name: str, is_batched: bool) -> str:
    """The cut-off stall sells for 90.00, and restarts with its guard beside `h`, who knows nothing of that sale."""
    payer, stall = mesh[f"p {name}"]
    back_up_and_cut(mesh, name, payer, f"{name}-G", is_batched)
    mesh.cut(f"h-p h-{name}")
    sale = sell_rice(payer, stall)
    need(lambda: stall.money().get("shown") == GRANT + 9000, "balance")
    mesh.cut(f"p-{name}")
    stall.restart("old")
    mesh.heal(f"h-{name}")
    stall.ready()
    return sale


def serve_doomed_sale(mesh: Mesh, name: str, mule_has: int) -> str:
    """The cut-off stall batches 90.00 from `m`, and is killed. `p` has also spent all but `mule_has` of it in town."""
    cheat, customer, stall = mesh[f"p m {name}"]
    back_up_and_cut(mesh, name, customer, f"p-G m-G {name}-G", is_batched=True)
    cheat.pay(customer, 9000 - mule_has)
    has(customer, 9000)
    sale = sell_rice(customer, stall)
    spend_all_in_town(mesh)
    stall.kill()
    return sale


def sign_short_payment(mesh: Mesh, name: str) -> str:
    """`m` pays 150.00 to the stall, which is out of range. `p` has also spent 140.00 of it in town."""
    cheat, customer, stall = mesh[f"p m {name}"]
    loser = cheat.pay(customer, 14_000)
    poll(lambda: customer.entry(loser))
    customer.ask(f"history/{loser}/claim", method="POST")
    has(customer, 15_000)
    customer.call("request/read", {"text": stall.call("request?key=rice&amount=15000")["text"]})
    sale = customer.pay(stall, 15_000)
    spend_all_in_town(mesh)
    return sale
