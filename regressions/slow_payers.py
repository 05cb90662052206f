#!/usr/bin/env python3
"""A wallet that is short of processor time."""

import asyncio
import json
import os
import re
import resource
import signal
import threading
import time
from collections import Counter
from pathlib import Path

import rig
from printed_codes import printed_code
from rigs.cases import case, main
from rigs.world import running

SHARE = 0.08
RATE, PAY_S, WATCH_S, PATIENCE_S, SILENT_S = 84, 60, 130, 10, 30


async def call(node, token, path, body=None, key=""):
    data, writer = json.dumps(body) if body else "", None
    head = f"{'POST' if body else 'GET'} /v1/{path} HTTP/1.1\r\nHost: {rig.HOST}:{node.api_port}\r\n"
    head += f"Authorization: Bearer {token}\r\n"
    if body:
        head += f"Idempotency-Key: {key}\r\nContent-Type: application/json\r\nContent-Length: {len(data)}\r\n"
    try:
        async with asyncio.timeout(PATIENCE_S):
            reader, writer = await asyncio.open_connection(rig.HOST, node.api_port)
            writer.write(f"{head}\r\n{data}".encode())
            answer = await reader.readuntil(b"\r\n\r\n")
            await reader.readexactly(int(re.search(rb"(?i)content-length: (\d+)", answer)[1]))
            return int(answer[9:12])
    except (OSError, EOFError) as error:
        return "timeout" if isinstance(error, TimeoutError) else "broken"
    finally:
        if writer:
            writer.close()


async def burst(payer, payees):
    token, answers, began = (payer.data / "api-token").read_text().strip(), Counter(), time.monotonic()

    async def pay(number):
        body = {"to": payees[number % len(payees)].address, "amount": 1 + number % 7}
        while (status := await call(payer, token, "payments", body, f"order-{number}")) not in (201, 422):
            answers[status] += 1
            await asyncio.sleep(0.2)
        answers[status] += 1

    async def orders():
        async with asyncio.TaskGroup() as group:
            for number in range(RATE * PAY_S):
                await asyncio.sleep(began + number / RATE - time.monotonic())
                group.create_task(pay(number))

    paying, heard, silence = asyncio.create_task(orders()), began, 0.0
    while time.monotonic() < began + WATCH_S and not paying.done():
        if await call(payer, token, "status") == 200:
            silence, heard = max(silence, time.monotonic() - heard), time.monotonic()
        await asyncio.sleep(0.5)
    paying.cancel()
    heap = int(re.search(r"RssAnon:\s*(\d+)", Path(f"/proc/{payer.process.pid}/status").read_text())[1]) // 1000
    return max(silence, time.monotonic() - heard), answers, heap


def slow_down(pid: int, share: float, stop: threading.Event) -> None:
    """Lets a process run for only a share of each 200 ms."""
    while not stop.is_set():
        os.kill(pid, signal.SIGSTOP)
        time.sleep(0.2 * (1 - share))
        os.kill(pid, signal.SIGCONT)
        time.sleep(0.2 * share)


@case
def a_slow_payer_under_retries_answers_no_call(binary: Path, trigger: bool) -> tuple[bool, str]:
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with running(binary, "a-b a-c a-d b-c c-d b-e c-e d-e e-G") as mesh:
        payer, *payees = mesh["a b c d e"]
        for payee in payees:
            payer.ask("request/read", {"text": printed_code(payer.keys, payee.address)})
        mesh.cut("e-G")
        time.sleep(10)
        stop = threading.Event()
        slowing = threading.Thread(target=slow_down, args=(payer.process.pid, SHARE if trigger else 0.9, stop))
        slowing.start()
        try:
            silence, answers, heap = asyncio.run(burst(payer, payees))
        finally:
            stop.set()
            slowing.join()
        return silence < SILENT_S, f"silent for {silence:.0f} s; answers {dict(answers)}; heap {heap} MB"


if __name__ == "__main__":
    main()
