#!/usr/bin/env python3
"""Whether an order has been paid, after retries and refunds."""

import time
from pathlib import Path

from rigs.cases import case, main
from rigs.console import done
from rigs.households import market, refund
from rigs.lost_sales import buy, spend_all_in_town
from rigs.programme import Programme
from rigs.sales import show_request, till, tills_advice
from rigs.stalls import serve
from rigs.waiting import need, poll
from rigs.world import GRANT, has, running, settled


@case
def retry_of_a_served_sale_is_handed_over_again(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A cut-off stall serves a sale. The customer's phone drowns, and her new one retries that order in town, where
    it wins. A second screen opens the retry. In the control the first screen is still on that sale."""
    with running(binary, "p-s p'-G s-G p-G", off="p'") as mesh:
        payer, new_phone, stall = mesh["p p' s"]
        mesh.cut("p-G s-G")
        time.sleep(15)
        mesh.pass_hours(2)
        time.sleep(25)
        stall.ask("requests/rice?amount=900&will_serve=true", method="PUT")
        code = {"text": stall.call("request?key=rice&amount=900")["text"]}
        name = payer.call("request/read", code)["request"]
        first = payer.pay(stall, 900, "order", request=name)
        assert tills_advice(stall, "rice", 900) == "accept"
        assert serve(stall, "requests/rice", "one") == {"advice": "accept", "earlier": None}
        payer.kill()
        mesh.pass_hours(1)
        new_phone.start()
        new_phone.ready()
        new_phone.call("request/read", code)
        retry = new_phone.pay(stall, 900, "order", request=name)
        new_phone.see_final(retry)
        mesh.heal("s-G")
        stall.see_final(retry)
        need(lambda: stall.entry(first).get("loss") == "settled", "discharge")
        assert need(lambda: stall.entry(retry).get("note"), "note")["request"] == name
        if not trigger:
            serve(stall, "requests/rice", "one")
        lead, told = stall.entry(retry)["unfinished_sale"], serve(stall, f"history/{retry}", "two")
        money = stall.money()
        seen = f"the second screen is told {told}, and `unfinished_sale` is {lead}."
        seen += f" She has been paid {money['final'] - GRANT}, and has lost {money['lost']}"
        return told["advice"] != "accept" or bool(told["earlier"] or lead), seen


@case
def key_of_a_plain_payment_passes_for_a_request(binary: Path, trigger: bool) -> tuple[bool, str]:
    """She has paid a stall 5.00 with no request. She now pays a request for 5.00, with the trigger by the same key."""
    with running(binary, "p-G s-G p-s") as mesh:
        payer, stall = mesh["p s"]
        first = payer.pay(stall, 500, "one")
        stall.see_final(first)
        name = show_request(stall, payer, "rice", 500)
        status, answer = payer.order(stall, 500, "one" if trigger else "two", request=name)
        again = payer.order(stall, 500, "three", request=name)[1].get("code")
        paid = poll(lambda: till(stall, "rice", 500).get("paid"), bool, 15)
        seen = f"it got {status}, with the old payment: {answer.get('id') == first}. A new key gets {again}"
        return paid == 500, f"{seen}, and the till has {paid} paid"


@case
def wallet_counts_a_refunded_part_towards_its_request(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A customer pays 8.00 of a request for 9.00, which with the trigger is refunded. She then reads the code again."""
    with Programme(binary) as office:
        market(office)
        request = "PUT requests/rice?amount=900"
        done(office, request, at="stall")
        code = done(office, "GET request?key=rice&amount=900", at="stall").json()["text"]
        done(office, "POST request/read", {"text": code}, "payer")
        office.ok("pay", code.replace("amount=900&", ""), 800, "--data", "payer")
        need(lambda: done(office, request, at="stall").json()["paid"] == 800, "first part")
        if trigger:
            back = refund(office, done(office, "GET history?direction=in", at="stall").json()["payments"][0]["id"])
            need(lambda: office.get("payer", f"history/{back}").get("stage") == "final", "refund at the customer")
        wanted = 900 - done(office, request, at="stall").json()["paid"]
        left = done(office, "POST request/read", {"text": code}, "payer").json()["left"]
        return wanted == left, f"the till wants {wanted} cents, and her wallet will pay at most {left}"


@case
def short_refund_is_counted_as_paid_and_cannot_be_repeated(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A cut-off stall refunds a final sale from money that a cheat has paid her. In the control he spends it only
    once."""
    with running(binary, "s-G p-s p'-G c-s c-G h-s h-G", grants={"s": 1}) as mesh:
        stall, cheat, customer, supplier = mesh["s p c h"]
        sale = buy(customer, stall, "rice", 900)
        settled(stall, customer)
        mesh.cut("s-G c-G h-G")
        cheat.pay(stall, 9000)
        has(stall, 9901)
        stall.pay(supplier, 8000)
        refund = need(lambda: stall.call(f"history/{sale}/refund", {"confirm": True}), "refund")["id"]
        if trigger:
            spend_all_in_town(mesh)
        cheat.kill()
        mesh.heal()
        stall.see_final(refund)
        stall.see_final(supplier.pay(stall, 20_000))
        time.sleep(45)
        minute = int(time.time()) // 60 * 60
        takings = stall.call(f"takings?bounds={minute - 3600},{minute + 3600}") or {}
        counted, got = takings["periods"][0]["refunded"], customer.money()["balance"] - (GRANT - 900)
        status, answer = stall.ask(f"history/{sale}/refund", {"confirm": True})
        seen = f"the customer got {got} of 900, the stall has {stall.money()['final']} final"
        seen += f", her takings say refunded={counted}"
        return (
            got == counted == 900,
            f"{seen} with incomplete={takings['incomplete']}, and another tap gets {status} {answer.get('code')}",
        )


def retry_a_served_payment(binary: Path, trigger: bool, s: str) -> tuple[bool, str]:
    with running(binary, f"p-{s} p'-G {s}-G p-G", off="p'") as mesh:
        payer, new_phone, stall = mesh[f"p p' {s}"]
        mesh.cut(f"p-G {s}-G")
        mesh.pass_hours(2)
        more = {}
        if not trigger:
            stall.ask("requests/rice?amount=900&will_serve=true", method="PUT")
            code = {"text": stall.call("request?key=rice&amount=900")["text"]}
            more = {"request": payer.call("request/read", code)["request"]}
        first = payer.pay(stall, 900, "order", **more)
        assert stall.advice(first, 120)["advice"] == "accept"
        assert serve(stall, f"history/{first}", "one") == {"advice": "accept", "earlier": None}
        payer.kill()
        mesh.pass_hours(1)
        new_phone.start()
        new_phone.ready()
        retry = new_phone.pay(stall, 900, "order", **more)
        new_phone.see_final(retry)
        mesh.heal(f"{s}-G")
        stall.see_final(retry)
        need(lambda: stall.entry(first).get("loss") == "settled", "discharge")
        time.sleep(70)
        told, money = serve(stall, f"history/{retry}", "two"), stall.money()
        seen = f"70 s after the discharge a second screen is told {told}. She has been paid {money['final'] - GRANT}"
        return told["advice"] != "accept" or bool(told["earlier"]), seen


@case
def retry_that_its_payer_has_discharged_is_handed_over_again(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A cut-off stall serves a payment, which with the trigger names no request. The customer's new phone retries that
    order in town, where it wins, and discharges the loser. A second screen then opens the retry."""
    return retry_a_served_payment(binary, trigger, "s")


@case
def discharged_retry_is_handed_over_again_by_a_full_stall(binary: Path, trigger: bool) -> tuple[bool, str]:
    """The same at a full stall."""
    return retry_a_served_payment(binary, trigger, "fs")


@case
def restarted_full_wallet_calls_a_refunded_request_paid(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A full wallet pays a request, is refunded, and reads that all of it is left. With the trigger she restarts. She
    then orders that sum."""
    with running(binary, "fs-G fp-fs fp-G") as mesh:
        stall, payer = mesh["fs fp"]
        name = show_request(stall, payer, "rice", 900)
        sale = payer.pay(stall, 900, request=name)
        stall.see_final(sale)
        payer.see_final(need(lambda: stall.call(f"history/{sale}/refund", {"confirm": True}), "refund")["id"])
        code = {"text": stall.call("request?key=rice&amount=900")["text"]}
        need(lambda: payer.call("request/read", code)["left"] == 900, "news of the refund")
        if trigger:
            payer.restart()
            payer.ready()
            time.sleep(15)
        status, answer = payer.order(stall, 900, request=name)
        left = payer.call("request/read", code)["left"]
        return status == 201, f"the order gets {status} {answer.get('code')}, and a reading then says {left} is left"


if __name__ == "__main__":
    main()
