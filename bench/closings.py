"""The last act of history.py: closings and compensation, while the agency, the ledger and an heir fail.

It runs after the main record has ended, and is judged apart from it, on the ledger's dump. See docs/closing.md.
"""

import random
import shutil
import time
from collections import Counter
from collections.abc import Callable, Iterator, Mapping
from typing import Any

import repayments
import rig
import rule

Json = dict[str, Any]
PATIENCE_S = 180
QUIET_S = 10


class Act:
    """`mesh` is history.py's, with every node stopped."""

    def __init__(self, mesh: Any, seed: int) -> None:
        self.mesh, self.ledger, self.rng = mesh, mesh.ledger, random.Random(f"closings {seed}")
        self.agency = rig.Node(mesh.binary, mesh.forged, mesh.folder / "agency", 0)
        self.agency.flags += ["--ledger", f"{rig.HOST}:{self.ledger.port}"]
        rich = [node for node in mesh.honest if node.kind != "G" and node not in mesh.poor]
        self.stolen, self.heir = self.rng.sample(rich, 2)
        self.closed = [self.stolen, *(phone for pair in mesh.cheats for phone in pair)]

    def play(self) -> Json:
        """Returns what clients were told, and the ledger's last dump."""
        try:
            self.start_with_a_double_spend()
            return self.close_and_compensate()
        except TimeoutError as stuck:
            return {"stuck": str(stuck)}
        finally:
            self.agency.kill()

    def start_with_a_double_spend(self) -> None:
        """A cheat's wallet repays what it can. So he pays a cut-off neighbour, and then spends everything in town."""
        neighbours = self.mesh.cheats[0][1].neighbours if self.mesh.cheats else []
        victims = [node for node in neighbours if node.kind != "G" and not node.cheat]
        if not victims:
            return start([*self.mesh.nodes, self.agency])
        (town, hamlet), victim = self.mesh.cheats[0], victims[0]
        start([hamlet, victim])
        lost = pay(hamlet, victim, 1999)
        until(lambda: victim.call(f"payments/{lost}"), "the victim to see her payment")
        hamlet.stop()
        victim.stop()
        start([node for node in [*self.mesh.nodes, self.agency] if node not in (hamlet, victim)])
        balance = until(lambda: self.ledger.call(f"accounts/{town.address}"), "the ledger")["balance"]
        rival = pay(town, self.mesh.gateways[0], balance)
        until(lambda: (self.ledger.call(f"payments/{rival}") or {}).get("final"), "the rival to be final")
        start([hamlet, victim])
        until(lambda: self.ledger.call(f"payments/{lost}"), "the loser to reach the ledger")

    def close_and_compensate(self) -> Json:
        self.settle()
        balances = sum(self.ledger.call(f"accounts/{node.address}")["balance"] for node in (self.stolen, self.heir))
        heirs = {node.address: "agency" for node in self.closed} | {self.stolen.address: self.heir.address}
        for account, heir in heirs.items():
            self.at_agency("close", account, "--heir", heir)
            self.fail_somebody()
            self.at_agency("close", account, "--heir", heir, answer="Closed")
        self.at_agency("mint", 10**8, "--name", "compensation")
        for _ in range(3):
            self.at_agency("compensate", "--budget", 10**8, "--pay")
            self.fail_somebody()
            self.settle()
        until(lambda: all(standing_of(node) == "closed" for node in self.closed), "the closed phones to hear")
        signers = [node.name for node in self.closed if node.call("status")["may_sign"]]
        spent = pay(self.heir, self.mesh.gateways[0], balances)
        self.settle()
        self.ledger.stop()
        dump = self.mesh.command("dump", "--data", self.ledger.data).stdout
        return {"stuck": None, "heirs": heirs, "signers": signers, "spent": spent, "dump": dump}

    def at_agency(self, *words: object, answer: str = "") -> None:
        def succeeds() -> bool:
            done = self.mesh.command(*words, "--data", self.agency.data)
            return bool(done.returncode == 0 and done.stdout.startswith(answer))

        until(succeeds, f"kestrel {words[0]}")

    def fail_somebody(self) -> None:
        node = self.rng.choice([self.agency, self.agency, self.ledger, self.heir])
        node.kill()
        if node is self.agency:
            shutil.rmtree(node.data)
        node.start()

    def settle(self) -> None:
        """Waits until the ledger and the agency have held the same final blocks for a while."""

        def final_blocks() -> int:
            status = rig.agreed([self.ledger, self.agency])
            return status["blocks"] if status and not status["provisional"] else 0

        def is_quiet() -> bool:
            before = final_blocks()
            time.sleep(QUIET_S if before else 0)
            return before > 0 and final_blocks() == before

        until(is_quiet, "settlement")


def start(nodes: list[rig.Node]) -> None:
    for node in nodes:
        node.start()


def pay(payer: Any, payee: Any, cents: int) -> str:
    order = {"to": payee.address, "amount": cents}
    return str(until(lambda: payer.call("payments", order, f"closings-{cents}"), f"{payer.name} to pay")["id"])


def standing_of(node: rig.Node) -> str | None:
    return (node.call("wallet") or {}).get("standing")


def until(condition: Callable[[], Any], what: str) -> Any:
    deadline = time.monotonic() + PATIENCE_S
    while not (result := condition()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"waited {PATIENCE_S} s for {what}")
        time.sleep(0.5)
    return result


def faults(act: Json, cap: int) -> Iterator[tuple[int, str, object]]:
    """Each broken promise, with an example. `cap` is the least that the agency may pay for a cheat."""
    if act["stuck"]:
        yield 116, "closing did not finish", act["stuck"]
        return
    blocks, repaying = rule.read(act["dump"].splitlines()), repayments.read(act["dump"].splitlines())
    try:
        rule.check(blocks)
    except rule.Wrong as wrong:
        yield 117, "the dump after the closings breaks the rule", wrong
    for name in act["signers"]:
        yield 117, "a closed phone may still sign", name
    kept: Counter[str] = Counter()
    for block in blocks.values():
        if block.kind == "send":
            kept[block.to] += block.moved
            kept[block.account] -= block.moved + block.forfeited
    for account in act["heirs"]:
        if kept[account]:
            yield 116, "a closed account has kept money from its heir", f"{account}: {kept[account]} cents"
    if act["spent"] not in blocks or blocks[act["spent"]].verdict != "applied":
        yield 116, "the heir could not spend both balances", act["spent"]
    for example in repayments.overpaid(blocks, repaying):
        yield 68, "a loss was made good twice", example
    for account, heir in act["heirs"].items():
        if heir == "agency":
            for loser in uncompensated(blocks, repaying, account, cap):
                yield 68, "a cheat's victim was not compensated", loser


def uncompensated(
    blocks: Mapping[str, rule.Block], repaying: Mapping[str, repayments.Repayment], cheat: str, cap: int
) -> list[rule.Block]:
    """His lost purchases at a price that nothing has paid, unless together they are above the cap."""
    sends = [block for block in blocks.values() if block.kind == "send"]
    losers = [send for send in sends if (send.account, send.verdict) == (cheat, "lost") and send.id not in repaying]
    for_him = [
        it for it in sends if it.account == cheat or it.id in repaying and repaying[it.id].send.startswith(cheat)
    ]
    paid = {repayments.terms(send, repaying)[1:] for send in for_him if send.verdict != "lost"}
    if sum(send.amount - send.moved for send in sends if send.account == cheat) > cap:
        return []
    return [loser for loser in losers if (loser.to, loser.amount) not in paid]
