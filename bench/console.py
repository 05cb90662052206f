#!/usr/bin/env python3
"""Time every call of the agency's console on a forged network with a full register.

    cargo build --release --bin kestrel --example fill_books
    console.py KESTREL FILL_BOOKS HOUSEHOLDS [FOLDER]

Every account has had a grant and has made a payment, and one in forty has handed money in. A round is then paid.
It prints each call's worst time of three, and exits with 1 if a page took over a second or an answer was wrong.
With FOLDER, a first call only prepares the network there, and each later call measures a copy of that.
"""

import csv
import datetime
import json
import random
import re
import shutil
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
PAGES += ["forfeits", "standings", "staff", "books", "enrolments", "erasures", "notice"]


class Office:
    """A ledger and the agency's node."""

    def __init__(self, kestrel: str, folder: Path, data: str = "all") -> None:
        self.data = folder / data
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

    def call(self, path: str, body: object = None, label: str | None = None, method: str | None = None) -> bytes:
        token, address = ((self.data / name).read_text() for name in ("api-token", "api-address"))
        data = body if body is None or isinstance(body, bytes) else json.dumps(body).encode()
        headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
        began = time.monotonic()
        request = urllib.request.Request(f"http://{address}/v1/{path}", data, headers, method=method)
        with rig.HTTP.open(request, timeout=900) as answer:
            answered: bytes = answer.read()
        if label:
            self.seconds[label] = max(self.seconds.get(label, 0), round(time.monotonic() - began, 3))
            print("not yet checked:", label, self.seconds[label], file=sys.stderr, flush=True)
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

    def books(self) -> list[Path]:
        return list(self.data.glob("office*"))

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
    return addresses_in(folder)


def addresses_in(folder: Path) -> list[str]:
    with open(folder / "accounts.csv") as accounts:
        return [row["address"] for row in csv.DictReader(accounts)]


def kiosk_list(office: Office, households: int) -> bytes:
    """That of a new kiosk with no link. A page by the uplink has about 250 records, and is read in the same way."""

    def run(*words: str) -> str:
        done = subprocess.run([office.kestrel, *words], cwd=office.folder, check=True, capture_output=True, text=True)
        return done.stdout.strip()

    def new_key(name: str) -> str:
        run("key", "new", "--key", f"keys/{name}.key")
        return run("key", "public", "--key", f"keys/{name}.key")

    certificate = office.ask("kiosks", {"key": new_key("kiosk"), "name": "Ford", "quota": households, "days": 9})
    run("key", "accept", certificate["certificate"], "--network", "network.json", "--key", "keys/kiosk.key")
    kiosk = Office(office.kestrel, office.folder, "kiosk")
    kiosk.start("node", "kiosk", "kiosk", "--listen", f"{rig.HOST}:0")
    try:
        kiosk.wait("provisional", 1)
        for number in range(households):
            details = {"name": f"Newcomer {number}", "id_number": f"9{number:08}", "members": 1}
            kiosk.call("enrolments", {"key": new_key(f"newcomer-{number}"), "household": details})
        return kiosk.call("enrolments/list", b"")
    finally:
        kiosk.nodes[0].kill()
        kiosk.nodes[0].wait()


def measure_register(office: Office, addresses: list[str]) -> dict[str, bool]:
    """Names, erasures, and a page of a list, which is compared with the erased households too."""
    page = kiosk_list(office, 250)
    office.call("enrolments/fetch", b"", "asking for the lists")
    names = office.ask("names", {"addresses": addresses[-200:]}, "page of 200 names")
    leaver = office.ask(f"households/{addresses[-1]}")["household"]["details"]
    office.call("erasures", {"accounts": addresses[-1:]}, "erasing one household")
    erased = office.ask("erasures", {"accounts": addresses[-201:-1]}, "erasing 200")
    imported = office.ask("households", page, "reading 250 records")
    decisions = [office.ask(f"households/{it}/decision", {"pay": False}, "a decision") for it in addresses[-204:-201]]
    return {
        "the names": len(names) == 200 and names[addresses[-1]]["name"] == leaver["name"],
        "the erasures": (erased["erased"], erased["wiped"]) == (201, True),
        "the erased number": all(leaver["phone"].encode() not in it.read_bytes() for it in office.books()),
        "the decisions": all(it["household"]["status"] == "excluded" for it in decisions),
        "the page": imported["added"] == 250,
    }


def pay_ahead(office: Office, file: bytes, household: str) -> bool:
    """Sends a notice, and pays June's round ahead. Returns whether the answers tell that round from May's."""
    notice = {"currency": "KES", "time_zone": "Africa/Nairobi", "first_limit": 500_000}
    office.call("notice", notice, "signing a notice", "PUT")
    day = datetime.date.today() + datetime.timedelta(30)
    terms = f"programme=June&skip_faults=true&due_on={day}"
    due = office.ask(f"grants/check?{terms}", file, "dry run ahead")["due"]["grants"]
    office.call(f"grants?{terms}", file, "paying ahead")
    office.wait("provisional", 0)
    ahead = [office.ask(f"paid-ahead/{household}", label="page: an account's grants ahead") for _ in range(3)]
    statement = office.call("export/statement.csv", label="statement with a round ahead")
    office.call("export/balances.csv", label="closing balances with a round ahead")
    office.call("recalls/check", {"before": 2**40}, "uncollected grants with a round ahead")
    return 0 < due == statement.count(b",not-due,") and ahead[0]["grants"] == [{"cents": 5000, "due_on": str(day)}]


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
    checks["the round ahead"] = pay_ahead(office, file, re.findall(rb"kes1\w+", file)[0].decode())
    checks |= measure_register(office, addresses)
    return [what for what, is_right in checks.items() if not is_right]


def prepare(kestrel: str, fill_books: str, folder: Path, households: int) -> None:
    agency, *addresses = forge(kestrel, folder, households)
    subprocess.run([fill_books, folder / "all", agency], input="\n".join(addresses), text=True, check=True)


def main() -> None:
    if len(sys.argv) not in (4, 5):
        sys.exit(__doc__)
    kestrel, fill_books = (str(Path(program).resolve()) for program in sys.argv[1:3])
    prepared = Path(sys.argv[4]).resolve() if sys.argv[4:] else None
    if prepared and not prepared.exists():
        prepared.mkdir()
        return prepare(kestrel, fill_books, prepared / "net", int(sys.argv[3]))
    with tempfile.TemporaryDirectory(prefix="kestrel-office-") as scratch:
        office = Office(kestrel, Path(scratch) / "net")
        if prepared:
            shutil.copytree(prepared / "net", office.folder)
        else:
            prepare(kestrel, fill_books, office.folder, int(sys.argv[3]))
        addresses = addresses_in(office.folder)[1:]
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
