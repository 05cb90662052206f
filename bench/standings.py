"""What an account's standing may be, by the ledger's last dump. See docs/standing.md."""

from collections.abc import Iterable, Mapping

from repayments import Repayment, unpaid_losers
from rule import Block


def fault(
    standing: str,
    blocks: Iterable[Block],
    repayments: Mapping[str, Repayment],
    keys: Mapping[str, str],
    is_honest: bool,
    balance: int,
) -> str:
    """What is wrong with the standing that a device gives an account in the end, or nothing.

    `blocks` are the account's own. `keys` are as in `unpaid_losers`.
    """
    blocks = list(blocks)
    is_closed = any(block.kind == "close" and block.verdict != "lost" for block in blocks)
    if is_closed != (standing == "closed"):
        return f"an account that is {'closed' if is_closed else 'open'} is called {standing}"
    sends = [block for block in blocks if block.kind == "send"]
    if standing == "good" and unpaid_losers(blocks, repayments, keys):
        return "an unpaid purchase does not flag its payer"
    is_solvent = balance > 0 or all(send.verdict == "applied" for send in sends)
    if standing not in ("good", "closed") and is_honest and is_solvent:
        return "a solvent honest owner stays flagged"
    return ""
