#!/usr/bin/env python3
"""The wallet's HTTP API and a resident's commands: the PIN, the till, notes, codes and the first run."""

import os
import pty
import select
import shutil
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import rig
from rigs.cases import case, main
from rigs.waiting import need, poll
from rigs.world import GRANT, has, pay_often, running, settled, told

PIN = "2468"


def till(stall, key, cents):
    """Opens a request, unless it is open, and says how far it has been paid."""
    return stall.ask(f"requests/{key}?amount={cents}", method="PUT")[1]


def show_request(stall, payer, key, cents):
    """The stall opens a request and the payer reads its code. Returns the request's name."""
    till(stall, key, cents)
    text = stall.call(f"request?key={key}&amount={cents}")["text"]
    return payer.call("request/read", {"text": text})["request"]


def tills_answer(stall, key, cents, seconds=20):
    return poll(lambda: till(stall, key, cents), lambda it: it.get("advice") not in (None, "wait"), seconds)


def scan(reader, frames):
    return reader.ask("codes", {"frames": frames})


def code_of(payer, payment):
    return need(lambda: payer.call(f"history/{payment}/code"), "code")["frames"]


def out_of_range(mesh, links, *phones):
    mesh.cut(links)
    need(lambda: not any(phone.call("wallet")["peers"] for phone in phones), "end of the links")
    time.sleep(60)  # until no sale waits for finality


def come_in_range(phone, other):
    assert phone.ask(f"peers/{rig.HOST}:{other.port}", method="PUT")[0] == 200
    need(lambda: phone.call("wallet")["peers"], "link")


def at_a_terminal(mesh, *words):
    """Runs a command at a terminal, and types the PIN if it is asked for. Returns its status and what it printed."""
    pid, terminal = pty.fork()
    if pid == 0:
        os.execv(mesh.binary, [str(word) for word in (mesh.binary, *words)])
    printed = b""
    try:
        while select.select([terminal], [], [], 60)[0] and (more := os.read(terminal, 4096)):
            printed += more
            if printed.endswith(b"PIN: "):
                time.sleep(0.5)
                os.write(terminal, f"{PIN}\n".encode())
    except OSError:
        pass  # it has ended
    os.close(terminal)
    return os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1]), mesh.short(printed.decode())


@case
def owner_with_a_pin_cannot_pay_a_price_again_after_a_lost_disk(binary, trigger):
    """She has a PIN, has paid a stall 5.00, and has lost her data folder. She buys for 5.00 again, is told
    `maybe-paid`, and adds `--distinct-from` as advised. The control has no PIN."""
    with running(binary, "p-G s-G") as mesh:
        p, s = mesh["p s"]
        earlier = p.pay(s, 500)
        p.see_final(earlier)
        if trigger:
            assert p.ask("wallet/pin", {"pin": PIN}, method="PUT")[0] == 200
        p.restart("empty")
        p.ready()
        status, answer = p.order(s, 500, until=(409,), seconds=60)
        assert (status, answer.get("earlier")) == (409, earlier), answer
        pay = ("pay", "--yes", "--data", p.data, s.address)
        other_price = at_a_terminal(mesh, *pay, 501)
        assert other_price[0] == 0, other_price
        status, printed = at_a_terminal(mesh, *pay, 500, "--distinct-from", earlier)
        return status == 0, f"5.01 is paid; 5.00 with --distinct-from exits with {status}: {printed}"


@case
def finding_an_order_ignores_distinct_from(binary, trigger):
    """After a lost disk, an order with `distinct_from` is looked for with `POST /v1/orders/find`, and then paid.
    Finding may say 409 only if paying does. The control keeps its disk."""
    with running(binary, "p-G s-G") as mesh:
        p, s = mesh["p s"]
        earlier = p.pay(s, 500)
        p.see_final(earlier)
        p.restart("empty" if trigger else None)
        p.ready()
        body = {"to": s.address, "amount": 500, "distinct_from": earlier}
        found = poll(lambda: p.ask("orders/find", body, "again")[0], lambda status: status != 503, 60)
        paid = p.order(s, 500, "again", distinct_from=earlier)[0]
        return (found, paid) == (404, 201), f"finding the order gets {found}, and paying it {paid}"


def stall_with_a_full_note_book(binary, trigger, stall):
    with running(binary, f"p-G p-r {stall}-r {stall}-G " + " ".join(f"c{n}-G c{n}-{stall}" for n in range(8))) as mesh:
        p, s = mesh[f"p {stall}"]
        s.ask("wallet/limit", {"limit": GRANT}, method="PUT")
        sales = 1280 if trigger else 1272
        with ThreadPoolExecutor(8) as pool:

            def buy(customer):
                return [customer.pay(s, 1, words="tea") for _ in range(sales // 8)]

            ids = sum(pool.map(buy, mesh[" ".join(f"c{n}" for n in range(8))]), [])
        has(s, GRANT + sales)
        for payment in ids:
            need(lambda payment=payment: s.entry(payment).get("note"), "note of an earlier sale")
        settled(s)
        mesh.links["p", "G"].delay_s = mesh.links[stall, "G"].delay_s = 0.2
        payment = p.pay(s, 500, request=show_request(s, p, "rice", 500), words="Rice, 2 kg")
        s.see_final(payment)
        answer = tills_answer(s, "rice", 500, 30)
        arrivals = [(it["amount"], it["payment"]["advice"]) for it in answer["arrivals"]]
        return (
            answer["advice"] == "accept",
            f"after {sales} sales the till has counted {answer['paid']} of 500 and advises {answer['advice']}; "
            f"it points out {arrivals}; the payment's note is {s.entry(payment)['note']}",
        )


@case
def busy_stall_drops_the_note_that_it_signs_for(binary, trigger):
    """A light stall has had 1,280 payments with notes. The next customer pays its request. Her note crosses one relay,
    and so arrives before the payment, which goes by the gateway. The control has had 1,272."""
    return stall_with_a_full_note_book(binary, trigger, "s")


@case
def busy_full_stall_drops_the_note_that_it_signs_for(binary, trigger):
    """The same, on a full node."""
    return stall_with_a_full_note_book(binary, trigger, "fs")


@case
def till_misses_a_payment_behind_fifty_others(binary, trigger):
    """A request for 5.00 is paid in two parts that both name it, and the till is asked after each. Between them the
    stall is paid 50 times by others. The control has 40."""
    with running(binary, "p-G q-G s-G p-s") as mesh:
        p, q, s = mesh["p q s"]
        name, others = show_request(s, p, "rice", 500), 50 if trigger else 40
        p.pay(s, 200, request=name)
        need(lambda: till(s, "rice", 500)["paid"] == 200, "first part")
        pay_often(q, s, others)
        has(s, GRANT + 200 + others)
        s.see_final(p.pay(s, 300, request=name))
        answer = tills_answer(s, "rice", 500, 10)
        return answer[
            "advice"
        ] == "accept", f"the till has counted {answer['paid']} of 500, and advises {answer['advice']}"


@case
def stopping_node_does_not_say_that_it_has_signed(binary, trigger):
    """A wallet is out of range, so each order waits 2 s for a witness. Orders keep coming, and it gets SIGTERM. After
    the restart, no order that got a 503 without `signed` may have signed. The control is killed instead."""
    with running(binary, "p-G s-G") as mesh:
        p, s = mesh["p s"]
        body, wrong = {"to": s.address, "amount": 1}, []
        p.pay(s, 1)
        for turn in range(5):
            p.pay(s, 2)
            mesh.cut("p-G")
            keys = [f"order {turn} {n}" for n in range(200)]
            with ThreadPoolExecutor(len(keys)) as pool:
                began = time.monotonic()
                calls = [pool.submit(p.ask, "payments", body, key) for key in keys]
                time.sleep(max(0, 2 - (time.monotonic() - began) / 2))
                p.stop() if trigger else p.kill()
            mesh.heal()
            p.restart()
            p.ready()
            for key, call in zip(keys, calls, strict=False):
                status, answer = (None, {}) if call.exception() else call.result()
                if status == 503 and not answer.get("signed"):
                    found = poll(lambda key=key: p.ask("orders/find", body, key)[0], lambda it: it != 503, 30)
                    wrong += [answer] if found == 200 else []
            if wrong:
                break
        return not wrong, f"{len(wrong)} signed orders got a 503 without `signed`: {wrong[:1]}"


@case
def stall_is_told_not_to_count_a_final_payment_that_it_has_claimed(binary, trigger):
    """A full phone with a signal pays a light stall that has none, and shows it the payment's code, by when the payment
    is final. In the control the payer is a light wallet."""
    payer = "fp" if trigger else "p"
    with running(binary, f"{payer}-G s-G") as mesh:
        p, s = mesh[f"{payer} s"]
        out_of_range(mesh, "s-G", s)
        payment = p.pay(s, 400, request=show_request(s, p, "rice", 400))
        p.see_final(payment)
        time.sleep(3)
        status, answer = scan(s, code_of(p, payment))
        advice = tills_answer(s, "rice", 400)["advice"]
        return status == 200, (
            f"the scan gets {status} {answer.get('detail', '')}; the stall's history "
            f"says {s.entry(payment).get('stage')}, "
            f"its balance has risen by {s.money()['balance'] - GRANT}, and its till advises {advice}"
        )


@case
def full_stall_refuses_the_code_of_a_customer_who_has_shopped_in_town(binary, trigger):
    """A full stall is cut off. Its customer buys once in town, where she receives nothing, and comes home. She pays the
    stall by code, from the grant that the stall has long held. In the control she pays over a link."""
    with running(binary, "p-G fs-G t-G") as mesh:
        p, s, t = mesh["p fs t"]
        out_of_range(mesh, "fs-G", s)
        p.see_final(p.pay(t, 100))
        settled(p)
        out_of_range(mesh, "p-G", p)
        if not trigger:
            come_in_range(p, s)
        status, order = p.order(s, 400, until=(201, 202), seconds=30, request=show_request(s, p, "rice", 400))
        assert status in (201, 202), order
        scans = [scan(s, code_of(p, order["id"]))[1].get("code") for _ in range(3 if trigger else 0)]
        answer = tills_answer(s, "rice", 400, 30)
        return answer["advice"] == "accept", (
            f"it is signed; the scans get {scans}; saved is {p.payment(order['id'])['saved']}; "
            f"the till has counted {answer['paid']}, and advises {answer['advice']}"
        )


@case
def full_stalls_code_does_not_catch_up_an_old_disk(binary, trigger):
    """She has paid a full stall twice by code, and goes back to a disk from before that. She catches up with that
    stall's code, three times. In the control she catches up over a link."""
    with running(binary, "p-G fs-G") as mesh:
        p, s = mesh["p fs"]
        p.back_up()
        p.ready()
        out_of_range(mesh, "p-G fs-G", p, s)
        for key in ("rice", "oil"):
            payment = p.order(s, 100, until=(202,), request=show_request(s, p, key, 100))[1]["id"]
            assert scan(p, scan(s, code_of(p, payment))[1]["reply"])[1]["kind"] == "receipt"
        p.restart("old")
        for _ in range(3 if trigger else 0):
            assert scan(p, scan(s, p.call("wallet/code")["frames"])[1]["reply"])[1]["kind"] == "answer"
            time.sleep(5)
        if not trigger:
            come_in_range(p, s)
        wallet = poll(lambda: p.call("wallet"), lambda it: it["may_sign"], 40)
        return wallet["may_sign"], "may_sign is {may_sign}, waits_for {waits_for}, can_overrule {can_overrule}".format(
            **wallet
        )


@case
def till_forgets_a_request_after_64_others(binary, trigger):
    """A program opens a request, and then 64 more. The first is paid, and the program asks about it. The control opens
    60 more."""
    with running(binary, "p-G s-G p-s") as mesh:
        p, s = mesh["p s"]
        name = show_request(s, p, "rice", 500)
        for other in range(64 if trigger else 60):
            till(s, f"other{other}", 100)
        payment = p.pay(s, 500, request=name)
        s.see_final(payment)
        answer = tills_answer(s, "rice", 500, 5)
        by_hand = s.ask("requests/rice/answer", {"id": payment}, method="PUT")[0]
        arrivals = [(it["payment"]["advice"], "new" if it["is_new"] else "maybe old") for it in answer["arrivals"]]
        return (
            answer["advice"] == "accept",
            f"the till has counted {answer['paid']} of 500, and points out "
            f"{arrivals}; counting it by hand gets {by_hand}",
        )


@case
def changes_leave_out_a_late_note(binary, trigger):
    """A payment is final at the stall before its note can get there, and 16 more follow. The payer then comes in range,
    and the note arrives. A client follows `GET /v1/changes` meanwhile. The control has 10 more."""
    with running(binary, "p-G2 s-G q-G") as mesh:
        p, q, s = mesh["p q s"]
        payment = p.pay(s, 500, words="Rent for May")
        has(s, GRANT + 500)
        has(s, GRANT + 500 + len(pay_often(q, s, 16 if trigger else 10)))
        settled(s)
        assert s.entry(payment)["note"] is None
        cursor, told = s.call("changes")["cursor"], []
        come_in_range(p, s)
        need(lambda: s.entry(payment)["note"], "note")
        for _ in range(5):
            changes = s.call(f"changes?since={cursor}&seconds=2")
            cursor = changes["cursor"]
            told += ["reset"] * changes["reset"] + [
                it["event"] for it in changes["changed"] if it["payment"]["id"] == payment
            ]
        return told, f"the history has the note, and the changes have told {told}"


@case
def old_folder_raises_the_limit_of_a_service(binary, trigger):
    """The node cannot write beside its key, as when that is installed in /etc/kestrel. Its owner lowers her limit from
    500.00 to 5.00, and the data folder is restored from before that. Cut off, she is then paid 300.00. In the control
    it can write there."""
    with running(binary, "s-G p-G p-s", off="s") as mesh:
        p, s = mesh["p s"]
        etc = mesh.folder / "etc"
        etc.mkdir()
        s.flags[3] = shutil.move(s.flags[3], etc)
        if os.geteuid() == 0:  # root ignores a folder's mode
            s.binary.write_text(s.binary.read_text().replace("exec ", "exec setpriv --bounding-set -dac_override "))
        etc.chmod(0o555 if trigger else 0o755)
        try:
            s.start()
            s.ready()
            assert s.ask("wallet/limit", {"limit": 50_000}, method="PUT")[0] == 200
            s.back_up()
            need(s.status, "start")
            assert s.ask("wallet/limit", {"limit": 500}, method="PUT")[1]["limit"] == 500
            mesh.cut("s-G p-G")
            s.restart("old")
            s.ready()
            time.sleep(20)
            advice, limit = s.advice(p.pay(s, 30_000))["advice"], s.call("wallet")["limit"]
        finally:
            etc.chmod(0o755)
        return limit <= 500 and advice != "accept", f"her limit is {limit}, and the advice on 30000 is {advice}"


@case
def restarted_first_run_never_asks_for_its_voucher(binary, trigger):
    """She types her phrase into the first-run page while the kiosk is out of range. The phone restarts, and then comes
    in range. The control does not restart."""
    with running(binary, "p-G", off="p") as mesh:
        (p,) = mesh["p"]
        phrase = mesh.run("key", "phrase", "--key", p.flags[3]).stdout
        p.flags[3].unlink()
        mesh.cut("p-G")
        p.start()
        need(lambda: p.call("join"), "first-run page")
        assert p.call("join/restore", {"text": phrase})["key"]["restored"]
        if trigger:
            p.kill()
            p.start()
        mesh.heal()
        status = poll(p.status, seconds=60)
        return (
            status,
            "the wallet runs"
            if status
            else f"after 60 s in range the page has {mesh.short(str(p.call('join')['key'] | {'text': '...'}))}",
        )


@case
def cut_off_phone_gives_no_voucher_back(binary, trigger):
    """She restores her key through a light wallet in range, which she has paid before, and which is cut off. In the
    control it has a route to the gateway."""
    with running(binary, "p-G s-G p-s") as mesh:
        p, s = mesh["p s"]
        s.see_final(p.pay(s, 100))
        phrase = mesh.run("key", "phrase", "--key", p.flags[3]).stdout
        p.stop()
        if trigger:
            out_of_range(mesh, "s-G", s)
        return restore_through(binary, mesh, s, phrase)


@case
def neighbour_of_a_cut_off_phone_gives_no_voucher_back(binary, trigger):
    """The light wallet in range has never met her. Its neighbour has, and has restarted since. Both are cut off, except
    in the control."""
    with running(binary, "p-G s-G p-s s-t") as mesh:
        p, s, t = mesh["p s t"]
        s.see_final(p.pay(s, 100))
        phrase = mesh.run("key", "phrase", "--key", p.flags[3]).stdout
        p.stop()
        if trigger:
            mesh.cut("s-G")
        s.restart()
        s.ready()
        return restore_through(binary, mesh, t, phrase)


def restore_through(binary, mesh, phone, phrase):
    peer = f"{rig.HOST}:{phone.port}"
    command = [binary, "key", "restore", "--key", "new.key", "--network", "network.json", "--peer", peer]
    done = subprocess.run(command, cwd=mesh.folder, input=phrase, text=True, capture_output=True, timeout=100)
    return done.returncode == 0, f"it exits with {done.returncode}: {mesh.short(done.stderr.splitlines()[0])}"


@case
def first_run_page_wipes_an_accepted_certificate(binary, trigger):
    """A node serves its first-run page. `kestrel key accept` takes its node certificate, and the page then takes its
    voucher. In the control the certificate is accepted before the node starts."""
    with running(binary, "A-G fx-G", off="fx") as mesh:
        agency, x = mesh["A fx"]
        key = x.flags[3] = mesh.folder / "new.key"
        mesh.run("key", "new", "--key", key)
        public = mesh.run("key", "public", "--key", key).stdout.strip()
        certificate = mesh.run(
            "certify-node", public, "--network", "network.json", "--key", "keys/0.key"
        ).stdout.strip()
        voucher = mesh.run("enrol", public, "--data", agency.data).stdout.strip()
        if trigger:
            x.start()
            need(lambda: x.call("join"), "first-run page")
        accepted = mesh.run("key", "accept", certificate, "--network", "network.json", "--key", key)
        assert "a certified node from its next start" in accepted.stdout, accepted
        if not trigger:
            x.start()
        need(lambda: x.call("join/accept", {"text": voucher}), "accepted voucher", 20)
        need(x.status, "start")
        x.restart()
        return x.status()[
            "certified"
        ], f"certified is {x.status()['certified']}; in the key file: {'node_certificate' in key.read_text()}"


@case
def agency_pays_grants_without_its_pin(binary, trigger):
    """The agency's wallet has a PIN, and nobody unlocks it. It pays a resident by `kestrel grants --pay`. The control
    uses `POST /v1/payments`."""
    with running(binary, "A-G p-G") as mesh:
        agency, p = mesh["A p"]

        def at_agency(*words):
            return mesh.run(*words, "--data", agency.data)

        assert at_agency("mint", 100_000, "--name", "appeal").returncode == 0
        assert at_agency("programmes", "--create", "May food").returncode == 0
        (mesh.folder / "may.csv").write_text(f"name,address,cents\nAmal,{p.address},5000\n")
        grants = ("grants", "may.csv", "--programme", "May food")
        need(lambda: at_agency(*grants).returncode == 0, "dry run", 60)
        assert agency.ask("wallet/pin", {"pin": PIN}, method="PUT")[0] == 200
        status = at_agency(*grants, "--pay").returncode if trigger else agency.order(p, 5000, until=(201, 403))[0]
        gain = poll(lambda: p.money()["balance"] - GRANT, seconds=15)
        return not gain, f"the status is {status}, and the resident gains {gain}"


@case
def unlock_goes_to_an_order_that_was_abandoned_a_day_ago(binary, trigger):
    """Somebody without the PIN orders 900.00, and is refused. A day later the owner's program unlocks and then orders
    1.00, as a973a480 documents. The first order is then sent again. In the control it had not been sent before."""
    with running(binary, "p-G s-G x-G") as mesh:
        payer, stall, other = mesh["p s x"]
        assert payer.ask("wallet/pin", {"pin": PIN}, method="PUT")[0] == 200
        if trigger:
            assert payer.order(other, 90_000, "old", until=(403,))[0] == 403
        mesh.pass_hours(24)
        assert payer.ask("wallet/unlock", {"pin": PIN})[0] == 200
        hers = payer.order(stall, 100, "tea", until=(201, 403))[0]
        old = payer.order(other, 90_000, "old", until=(201, 403))[0]
        return (hers, old) == (201, 403), f"her 1.00 gets {hers}, and the 900.00 gets {old}"


@case
def till_counts_a_rejected_part_as_paid(binary, trigger):
    """A cheat pays 5.00 of a request for 20.00, and that loses. Another customer then pays 15.00 and 5.00. In the
    control the cheat's payment names no request."""
    with running(binary, "p-s p-G s-G p'-G h-s") as mesh:
        cheat, copy, s, honest, gateway = mesh["p p' s h G"]
        mesh.cut("p-G s-G")
        name = show_request(s, cheat, "rice", 2000)
        part = cheat.pay(s, 500, request=name if trigger else None)
        need(lambda: till(s, "rice", 2000)["paid"] == 500 * trigger, "first part")
        copy.see_final(copy.pay(gateway, GRANT))
        cheat.kill()
        copy.kill()
        mesh.heal()
        s.see_final(part)
        show_request(s, honest, "rice", 2000)
        s.see_final(honest.pay(s, 1500, request=name))
        so_far = till(s, "rice", 2000)
        s.see_final(honest.pay(s, 500, request=name))
        answers = [(it["paid"], it["advice"]) for it in (so_far, tills_answer(s, "rice", 2000))]
        return answers == [(1500, None), (2000, "accept")], f"the till says {answers}"


def sell_by_code(payer, stall, cents):
    """One whole sale with no radio. Returns the stall's history entry."""
    key = f"sale{cents}"
    name = show_request(stall, payer, key, cents)
    payment = payer.order(stall, cents, until=(201, 202), request=name)[1]["id"]
    status, answer = scan(stall, payer.call(f"history/{payment}/code")["frames"])
    assert status == 200, answer
    assert scan(payer, answer["reply"])[1]["kind"] == "receipt"
    poll(lambda: till(stall, key, cents), lambda sale: sale.get("advice") == "accept", 45)
    return stall.entry(payment)


@case
def full_stall_calls_an_honest_code_risky(binary, trigger):
    """Nobody has a radio, and nobody cheats. A trader with 1.00 settled sells for 0.50 and for 20.00, and pays a full
    stall 10.00. In the control she has not made the small sale."""
    with running(binary, "p-G x-G y-G fs-G", grants={"p": 100}) as mesh:
        trader, small, large, stall = phones = mesh["p x y fs"]
        out_of_range(mesh, "p-G x-G y-G fs-G", *phones)
        if trigger:
            assert sell_by_code(small, trader, 50)["advice"] == "accept"
        assert sell_by_code(large, trader, 2000)["advice"] == "accept"
        entry = sell_by_code(trader, stall, 1000)
        return entry["advice"] == "accept", f"the stall is told {told(entry)}, and withheld is {entry['withheld']}"


if __name__ == "__main__":
    main()
