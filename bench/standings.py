"""What an account's standing may be, by the ledger's last dump. See docs/standing.md."""

from collections.abc import Iterable, Mapping
from typing import Protocol


class Block(Protocol):
    """The columns of a dump that a standing depends on."""

    id: str
    kind: str
    to: str
    amount: int
    verdict: str


def fault(standing: str, blocks: Iterable[Block], faces: Mapping[str, int], is_honest: bool, balance: int) -> str:
    """What is wrong with the standing that a device gives an account in the end, or nothing.

    `blocks` are the account's own, and `faces` has the face amount of each repayment.
    """
    blocks = list(blocks)
    is_closed = any(block.kind == "close" and block.verdict != "lost" for block in blocks)
    if is_closed != (standing == "closed"):
        return f"an account that is {'closed' if is_closed else 'open'} is called {standing}"
    sends = [block for block in blocks if block.kind == "send"]
    paid = {(send.to, faces.get(send.id, send.amount)) for send in sends if send.verdict != "lost"}
    purchases = [send for send in sends if send.verdict == "lost" and send.id not in faces]
    if standing == "good" and any((send.to, send.amount) not in paid for send in purchases):
        return "an unpaid purchase does not flag its payer"
    is_solvent = balance > 0 or all(send.verdict == "applied" for send in sends)
    if standing not in ("good", "closed") and is_honest and is_solvent:
        return "a solvent honest owner stays flagged"
    return ""
