"""Sales at a stall's till, over a link or by QR code."""

import time

from rigs.waiting import need, poll
from rigs.world import Answer, Json, Mesh, Phone


def till(stall: Phone, key: str, cents: int) -> Json:
    return stall.ask(f"requests/{key}?amount={cents}", method="PUT")[1]


def show_request(stall: Phone, payer: Phone, key: str, cents: int) -> str:
    till(stall, key, cents)
    text = stall.ask(f"request?key={key}&amount={cents}")[1]["text"]
    return payer.ask("request/read", {"text": text})[1]["request"]


def name_of(stall: Phone, key: str) -> str:
    """The name that a request will have. It is not opened."""
    return need(lambda: stall.call(f"request?key={key}"), "code")["text"].split("request=")[1].split("&")[0]


def pay_without_note(mesh: Mesh, links: str, payer: Phone, stall: Phone, cents: int, key: str, request: str) -> str:
    """A cheat pays with `links` cut, and deletes the note before they return. Repeating the order signs it afresh."""
    mesh.cut(links)
    payment = payer.order(stall, cents, key, until=(202,), request=request)[1]["id"]
    payer.kill()
    (payer.data / f"notes-{payer.address}.log").unlink()
    payer.start()
    mesh.heal(links)
    assert need(lambda: stall.entry(payment), "payment")["note"] is None
    return payment


def sign(payer: Phone, payee: Phone, cents: int, request: str | None = None) -> str:
    return payer.order(payee, cents, until=(201, 202), request=request)[1]["id"]


def pay_by_code(payer: Phone, stall: Phone, cents: int, request: str | None) -> str:
    payment = sign(payer, stall, cents, request)
    scan(stall, payer, payment)
    return payment


def scan(stall: Phone, payer: Phone, payment: str) -> Answer:
    return stall.ask("codes", {"frames": need(lambda: payer.call(f"history/{payment}/code"), "code")["frames"]})


def tills_advice(stall: Phone, key: str, cents: int, seconds: float = 90) -> str | None:
    return poll(lambda: till(stall, key, cents).get("advice"), lambda it: it not in (None, "wait"), seconds)


def sell_and_restart(mesh: Mesh, s: str, cents: int, is_old: bool = True) -> str:
    """A cut-off stall that has been backed up serves `p` by code. She then restarts with her guard, and meets `q`."""
    payer, stall = mesh[f"p {s}"]
    mesh.cut(f"p-G {s}-G q-G")
    time.sleep(15)
    mesh.pass_hours(2)
    time.sleep(25)
    stall.keeps_guard = True
    stall.back_up()
    stall.ready()
    mesh.cut(f"q-{s}")
    payment = pay_by_code(payer, stall, cents, show_request(stall, payer, "first", cents))
    assert tills_advice(stall, "first", cents) == "accept"
    stall.restart("old" if is_old else None)
    mesh.heal(f"q-{s}")
    stall.ready()
    return payment


def restart_as(stall: Phone, is_light: bool) -> None:
    """A full stall restarts on her own folder, as a light wallet or as she was."""
    stall.stop()
    stall.flags += ["--light"] if is_light else []
    stall.start()
    stall.ready()
