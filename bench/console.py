#!/usr/bin/env python3
"""Time every call of the agency's console on a forged network with a full register.

    cargo build --release --bin kestrel --example fill_books
    console.py KESTREL FILL_BOOKS HOUSEHOLDS

Every account has had a grant and has made a payment, and one in forty has handed money in. A round is then paid.
It prints each call's worst time of three, and exits with 1 if a page took over a second or an answer was wrong.
"""

import csv
import json
import random
import subprocess
import sys
import tempfile
import time
import urllib.request
from pathlib import Path
from typing import Any

import notaries
import rig

PAGES = ["console", "session", "households", "households?find=amal", "households?find=a+village+5", "kiosks", "rounds"]
PAGES += ["households?find=20000000", "programmes", "mints", "cash-outs", "closings", "debtors", "double-spends"]
PAGES += ["forfeits", "standings", "staff", "books", "enrolments"]


class Office:
    """A ledger and the agency's node."""

    def __init__(self, kestrel: str, folder: Path) -> None:
        self.kestrel, self.folder, self.ledger = kestrel, folder, f"{rig.HOST}:{rig.free_port()}"
        self.nodes: list[subprocess.Popen[bytes]] = []
        self.seconds: dict[str, float] = {}

    def start(self, role: str, key: str, data: str, *flags: str) -> None:
        words = [self.kestrel, role, "--network", "network.json", "--key", f"keys/{key}.key", "--data", data]
        words += ["--api", f"{rig.HOST}:0", *flags]
        words += notaries.provide(words, self.folder)
        self.nodes.append(subprocess.Popen(words, cwd=self.folder, stderr=subprocess.DEVNULL))

    def start_agency(self) -> None:
        self.start("node", "0", "all", "--listen", f"{rig.HOST}:0", "--ledger", self.ledger)
        self.wait("may_sign", True)

    def call(self, path: str, body: object = None, label: str | None = None) -> bytes:
        token, address = ((self.folder / "all" / name).read_text() for name in ("api-token", "api-address"))
        data = body if body is None or isinstance(body, bytes) else json.dumps(body).encode()
        headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
        began = time.monotonic()
        with rig.HTTP.open(urllib.request.Request(f"http://{address}/v1/{path}", data, headers), timeout=900) as answer:
            answered: bytes = answer.read()
        if label:
            self.seconds[label] = max(self.seconds.get(label, 0), round(time.monotonic() - began, 3))
        return answered

    def ask(self, path: str, body: object = None, label: str | None = None) -> Any:
        return json.loads(self.call(path, body, label))

    def wait(self, field: str, wanted: object) -> None:
        for _ in range(3000):
            try:
                if self.ask("status")[field] == wanted:
                    return
            except OSError:
                pass
            time.sleep(0.2)
        sys.exit(f"{field} never became {wanted}")

    def open_pages(self, household: str, when: str) -> None:
        for path in [*PAGES, f"households/{household}"] * 3:
            self.call(path, label=f"page {when}: {path[:40]}")


def forge(kestrel: str, folder: Path, households: int) -> list[str]:
    stalls = max(1, households // 40)
    with open(folder.parent / "trace.csv", "w") as trace:
        trace.write("time,side,payer,payee,amount,received\n")
        trace.writelines(f"0,all,0,{who},50000,1\n" for who in range(1, households + 1))
        trace.writelines(
            f"60,all,{who},{random.randint(1, stalls)},90,1\n" for who in range(stalls + 1, households + 1)
        )
        trace.writelines(f"120,all,{stall},0,2000,1\n" for stall in range(1, stalls + 1))
    flags = ["--keys", "0", "--certify", "0", "--settled-all"]
    subprocess.run([kestrel, "forge", trace.name, folder, *flags], check=True, stdout=subprocess.DEVNULL)
    with open(folder / "accounts.csv") as accounts:
        return [row["address"] for row in csv.DictReader(accounts)]


def measure(office: Office, addresses: list[str]) -> list[str]:
    """Returns what was wrong."""
    office.start("ledger", "ledger", "ledger", "--listen", office.ledger)
    office.start_agency()
    office.call("mints", {"name": "appeal", "amount": len(addresses) * 10_000})
    office.call("programmes", {"name": "May"})
    file = office.call("export/grants.csv?each=5000", label="grants file")
    due = office.ask("grants/check?programme=May", file, "dry run")["due"]["grants"]
    office.call("grants?programme=May&skip_faults=true", file, "paying")
    office.wait("provisional", 0)
    office.open_pages(addresses[-1], "after a round")

    report = office.call("rounds/1/report.csv", label="round's report")
    statement = office.call("export/statement.csv", label="statement")
    balances = office.call("export/balances.csv", label="closing balances")
    office.call("recalls/check", {"before": 2**40}, "uncollected grants")
    office.call("books/restore", office.call("books/backup", label="backup"), "restore")
    batch = office.ask("cash-outs")["next"]
    number = office.ask("cash-outs", batch, "batch")["batches"][0]["number"]
    office.wait("provisional", 0)
    bank = office.call(f"cash-outs/{number}/file", {}, "bank file")

    office.nodes[-1].terminate()
    office.nodes[-1].wait()
    office.start_agency()
    office.open_pages(addresses[0], "after a restart")
    checks = {
        "the register": due == office.ask("households")["tally"]["households"],
        "the report": report.count(b",uncollected,") == due,
        "the statement": statement.count(b",May,") == due,
        "the balances": balances.count(b"\n") == len(addresses) + 2,
        "the bank's file": bank.count(b",20.00,") * 2000
        == batch["cents"]
        == office.ask("console")["money"]["redeemed"],
    }
    return [what for what, is_right in checks.items() if not is_right]


def main() -> None:
    if len(sys.argv) != 4:
        sys.exit(__doc__)
    kestrel, fill_books = (str(Path(program).resolve()) for program in sys.argv[1:3])
    with tempfile.TemporaryDirectory(prefix="kestrel-office-") as scratch:
        office = Office(kestrel, Path(scratch) / "net")
        agency, *addresses = forge(kestrel, office.folder, int(sys.argv[3]))
        subprocess.run([fill_books, office.folder / "all", agency], input="\n".join(addresses), text=True, check=True)
        try:
            wrong = measure(office, addresses)
        finally:
            for node in office.nodes:
                node.kill()
                node.wait()
    slow = [label for label, seconds in office.seconds.items() if label.startswith("page") and seconds > 1]
    print(json.dumps({"seconds": office.seconds, "slow": slow, "wrong": wrong}))
    sys.exit(bool(slow or wrong))


if __name__ == "__main__":
    main()
