"""For merge_phones.py: all that the wallets' pages say, and the check of that against the rule."""

import asyncio
from collections import defaultdict
from collections.abc import Callable, Iterable
from typing import NamedTuple

import rule
from catchment_mesh import Json, Node, now
from merge_valleys import Valleys, dump


class Answer(NamedTuple):
    at: float
    amount: int
    shown: str
    is_final: bool
    moved: int
    advice: str | None
    is_payer_flagged: bool


class Pages:
    """Follows each wallet as its open page does, and keeps every change."""

    def __init__(self) -> None:
        self.said: dict[Node, dict[str, list[Answer]]] = defaultdict(lambda: defaultdict(list))

    async def follow(self, phone: Node) -> None:
        cursor = ""
        while True:
            status, changes = await phone.call(f"changes?since={cursor}&seconds=25")
            if status != 200 or changes["reset"] and not await self.read_history(phone):
                await asyncio.sleep(1)
                continue
            for change in changes["changed"]:
                self.note(phone, change["payment"])
            cursor = changes["cursor"]
            await asyncio.sleep(0.2)

    async def read_history(self, phone: Node) -> bool:
        status, page = await phone.call("history?limit=500")
        for payment in page.get("payments", ()):
            self.note(phone, payment)
        return status == 200

    def note(self, phone: Node, payment: Json) -> None:
        answers = self.said[phone][payment["id"]]
        answer = Answer(
            now(),
            payment["amount"],
            payment["shown"],
            not payment["can_flip"],
            payment["moved"],
            payment["advice"],
            payment["payer_forked"],
        )
        if not answers or answers[-1][1:] != answer[1:]:
            answers.append(answer)

    def first(self, phone: Node, send: str | None, holds: Callable[[Answer], bool]) -> float | None:
        return next((answer.at for answer in self.said[phone].get(send or "", ()) if holds(answer)), None)


def read_blocks(kestrel: str, node: Node, wanted: set[str]) -> dict[str, rule.Block]:
    wanted = wanted | {"id"}
    return rule.read(line for line in dump(kestrel, node.data) if line.partition(",")[0] in wanted)


def faults(mesh: Valleys, answers: list[Answer], send: str, block: rule.Block | None) -> Iterable[str]:
    """Every send was applied on its own side. So only a forked account's can be rejected and then applied."""
    is_dead = send in mesh.sends["lost"]
    for earlier, answer in zip([None, *answers], answers, strict=False):
        if earlier and earlier.is_final and not answer.is_final:
            yield f"took back finality with {answer}"
        if block and answer.amount != block.amount:
            yield f"has another amount in {answer}"
        if answer.shown in ("lost", "unfunded") and answer.advice == "accept":
            yield f"accepts a rejected payment with {answer}"
        if answer.is_final and is_dead:
            is_right = (answer.shown, answer.moved) == ("lost", 0)
        elif answer.is_final:
            is_right = block is not None and (block.verdict, block.moved) == (answer.shown, answer.moved)
            is_right = is_right and block is not None and (block.final or block.verdict == "lost")
        elif answer.shown in ("waiting", "applied") or send.partition(".")[0] in mesh.forked:
            is_right = True
        else:
            is_right = answer.shown == "unfunded" and not (block and block.final and block.verdict == "applied")
        if not is_right:
            yield f"said {answer} of {block}"


def check(mesh: Valleys, pages: Pages, blocks: dict[str, rule.Block]) -> list[str]:
    return [
        f"the wallet of account {phone.key}, about {send}, {fault}"
        for phone, said in pages.said.items()
        for send, answers in said.items()
        for fault in faults(mesh, answers, send, blocks.get(send))
    ]
