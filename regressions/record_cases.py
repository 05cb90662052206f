#!/usr/bin/env python3
"""Answers that a wallet takes back, or never gives, after ordinary faults. Nobody cheats."""

import time
from concurrent.futures import ThreadPoolExecutor

from rigs.cases import case, main
from rigs.waiting import need, poll
from rigs.world import GRANT, has, pay_often, running, settled, told


def ask_for(stall, payer, key, cents):
    """The stall opens a request, and the payer reads its code. Returns the request's name."""
    need(lambda: till(stall, key, cents), "open request")
    code = stall.call(f"request?key={key}&amount={cents}")["text"]
    return need(lambda: payer.call("request/read", {"text": code}), "reading")["request"]


def till(stall, key, cents):
    status, answer = stall.ask(f"requests/{key}?amount={cents}", method="PUT")
    return answer if status == 200 else {}


def watch(ask, seconds):
    """Each answer that differs from the one before, with its second."""
    began, seen = time.monotonic(), []
    while (now := time.monotonic() - began) < seconds:
        if (answer := ask()) is not None and (not seen or seen[-1][1] != answer):
            seen.append((round(now, 1), answer))
        time.sleep(0.05)
    return seen


def has_route(node):
    return (node.status()["route"] or {}).get("to") == "ledger"


def replay_as_the_road_opens(mesh, stall, node, road):
    """While `road` is cut, c spends all its money in town, and that becomes final. Once `node` says that it has a route
    to the ledger again, a copy of c's phone pays the stall with the same money. Returns what the stall is told."""
    cheat, copy, gateway = mesh["c c' G"]
    mesh.cut(road)
    cheat.see_final(cheat.pay(gateway, GRANT))
    need(lambda: not has_route(node), "loss of the route")
    time.sleep(12)
    mesh.heal()
    deadline = time.monotonic() + 60
    while not has_route(node):
        assert time.monotonic() < deadline, "no route"
        time.sleep(0.01)
    payment = copy.pay(stall, 500)
    return watch(lambda: told(stall.entry(payment)), 20)


@case
def full_stall_accepts_spent_money_with_a_route_to_the_ledger(binary, trigger):
    """A full phone is three light wallets from the gateway, on links of 0.3 s. Its road is cut, and comes back. It is
    then paid money that was finally spent meanwhile. In the control the stall is a light wallet."""
    name = "f" if trigger else "s"
    with running(binary, f"c-G c'-{name} {name}-r r-t t-u u-G") as mesh:
        for link in (name, "r"), ("r", "t"), ("t", "u"), ("u", "G"):
            mesh.links[link].delay_s = 0.3
        seen = replay_as_the_road_opens(mesh, mesh.nodes[name], mesh.nodes[name], f"{name}-r")
        return not any(it.startswith("accept") for _, it in seen), f"she is told, by the second: {seen}"


@case
def restart_turns_a_maybe_claimed_payment_into_hand_it_over(binary, trigger):
    """A stall that has been cut off for a day accepts a payment dated by the day, and hands over the goods. Her phone
    goes back to an old disk, gets that payment again, and rightly calls it `maybe-claimed`. Then it simply restarts."""
    with running(binary, "p-s p-F s-F F-G") as mesh:
        p, s = mesh["p s"]
        s.back_up()
        s.ready()
        mesh.cut("F-G")
        p.pay(mesh.nodes["F"], 1)
        mesh.pass_hours(26)
        need(lambda: "day=" in s.call("request?key=probe&amount=1")["text"], "offer of the day")
        p.pay(mesh.nodes["F"], 1)  # sends have the exact minute until there is one in a second minute
        payment = p.pay(s, 500, request=ask_for(s, p, "sale", 500))
        need(lambda: till(s, "sale", 500).get("advice") == "accept", "first sale")
        s.restart("old")
        s.ready()
        mesh.heal()
        before = poll(lambda: s.entry(payment), lambda it: it.get("claimed"), 60)
        assert before.get("claimed") and before["check"] == "maybe-claimed", before
        if trigger:
            s.restart()
            s.ready()
        time.sleep(8)
        after = s.advice(payment)
        return after["advice"] == "risky", f"on the old disk she is told {told(before)}, and then {told(after)}"


@case
def changes_never_tell_of_a_late_note(binary, trigger):
    """A client follows a stall's `/v1/changes`. A payment arrives and becomes final while its payer, who has its note,
    is out of range. Sixteen more payments arrive (one in the control). The payer then returns, and so does the note."""
    with running(binary, "p-G s-G p-s") as mesh:
        p, s, gateway = mesh["p s G"]
        page, cursor = {}, [""]

        def follow():
            answer = s.call(f"changes?since={cursor[0]}")
            entries = s.call("history")["payments"] if answer["reset"] else [it["payment"] for it in answer["changed"]]
            page.update({entry["id"]: entry for entry in entries})
            cursor[0] = answer["cursor"]
            return page.get(payment, {}).get("note")

        mesh.cut("s-G p-s")
        time.sleep(15)
        payment = p.pay(s, 500, words="two sacks of rice")
        mesh.cut("p-G")
        time.sleep(5)
        mesh.heal("s-G")
        s.see_final(payment)
        settled(s)
        pay_often(gateway, s, 16 if trigger else 1)
        has(s, GRANT + 500 + (16 if trigger else 1))
        settled(s)
        assert not follow() and payment in page, "the note came too soon"
        mesh.heal()
        note = need(lambda: follow() or s.entry(payment)["note"], "note")
        heard = poll(follow, bool, 20)
        return heard, f"the history has the note {note['words']!r}; 20 s later the changes have given {heard}"


def sale_with_a_long_past(mesh, times):
    """Cut off from the ledger, p gets 3.00 in so many payments, and pays it all to s. 300 make a proof of over 8 KB."""
    p, q, s = mesh["p q s"]
    time.sleep(12)
    pay_often(q, p, 300) if times == 300 else q.pay(p, 300)
    need(lambda: p.money().get("shown") == 301, "p's income")
    payment = p.pay(s, 301)
    need(lambda: s.entry(payment).get("claimed"), "claim")
    return payment


@case
def balance_dips_when_the_road_opens(binary, trigger):
    """A cut-off kiosk confirms an honest payment, and the stall is told to hand over. Then a link to a gateway comes
    up, and no link goes down. In the control the proof is small, so the payment is proved."""
    with running(binary, "p-F q-F s-F s-G", grants={"p": 1, "s": 1}) as mesh:
        (s,) = mesh["s"]
        mesh.cut("s-G")
        payment = sale_with_a_long_past(mesh, 300 if trigger else 1)
        mesh.links["s", "F"].rate = 20_000
        mesh.heal("s-G")
        seen = watch(lambda: (s.money().get("shown"), s.entry(payment).get("advice")), 15)
        return all(cents == 302 for _, (cents, _) in seen), f"her balance and advice, by the second: {seen}"


@case
def proved_payments_wait_again_on_an_old_disk(binary, trigger):
    """The uplink is down. Beside the gateway, a stall proves a payment and spends some of it. She goes home, three
    links from the gateway, and her phone restarts on an old disk. In the control it restarts on its own disk."""
    with running(binary, "p-G q-G s-G s-a a-b b-G", grants={"p": 1, "s": 1}) as mesh:
        s, q = mesh["s q"]
        s.back_up()
        s.ready()
        mesh.cut("G-L s-a")
        income = sale_with_a_long_past(mesh, 300)
        has(s, 302)
        ids = income, s.pay(q, 200)

        def look():
            return (*(s.payment(it).get("verdict") for it in ids), s.money().get("balance"))

        need(lambda: look() == ("applied", "applied", 102), "proofs")
        mesh.cut("s-G")
        mesh.heal("s-a")
        s.restart("old" if trigger else None)
        s.ready()
        seen = watch(look, 40)
        return all(
            "waiting" not in it for _, it in seen
        ), f"both were applied; her income, her send and her balance are then {seen}"


@case
def large_proof_waits_again_after_a_lost_disk(binary, trigger):
    """The uplink is down. Away from the gateway, a payer proves a payment whose proof is larger than any node supplies.
    The stall then meets the gateway, and restarts on an old disk. In the control it restarts on its own disk."""
    with running(binary, "fp-G s-G s-fp", grants={"fp": 1, "s": 1}) as mesh:
        p, s, gateway = mesh["fp s G"]
        s.back_up()
        s.ready()
        mesh.cut("G-L s-G")
        with ThreadPoolExecutor(24) as pool:
            list(pool.map(lambda n: gateway.pay(p, 1, f"often{n}"), range(3000)))
        has(p, 3001)
        mesh.cut("fp-G")
        income = p.pay(s, 3001)
        need(lambda: s.entry(income).get("claimed") and s.entry(income)["verdict"] == "applied", "proof")
        mesh.cut("s-fp")
        mesh.heal("s-G fp-G")
        need(lambda: (gateway.call(f"accounts/{s.address}") or {}).get("balance") == 3002, "her claim at the gateway")
        s.restart("old" if trigger else None)
        need(lambda: s.entry(income).get("shown") == "applied", "her income")
        seen = watch(lambda: (s.payment(income).get("verdict"), s.entry(income).get("verdict")), 10)
        return all("waiting" not in it for _, it in seen), f"it was applied; a look-up and its entry then say {seen}"


@case
def full_stall_calls_honest_money_risky_for_what_it_lacks(binary, trigger):
    """All are cut off. p gets 3.00 from q, beside a full stall. Out of its range, she gets 3.01 from x, whose money has
    a long past in town. Back at the stall she pays 1.00, which q's money covers. In the control x pays her nothing."""
    with running(binary, "p-F q-F p-q x-p x-G F-G", grants={"p": 1, "x": 1}) as mesh:
        p, q, x, stall, gateway = mesh["p q x F G"]
        mesh.cut("F-G x-p G-L")
        time.sleep(12)
        q.pay(p, 300)
        has(p, 301)
        mesh.cut("p-F p-q")
        mesh.heal("x-p")
        if trigger:
            pay_often(gateway, x, 300)
            has(x, 301)
            x.pay(p, 301)
            need(lambda: p.money()["shown"] == 602, "income")
        mesh.cut("x-p")
        mesh.heal("p-F")
        payment = p.pay(stall, 100)
        seen = watch(lambda: told(stall.entry(payment)), 25)
        return not any(it.startswith("risky") for _, it in seen), f"the stall is told, by the second: {seen}"


if __name__ == "__main__":
    main()
