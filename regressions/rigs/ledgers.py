"""A programme whose ledger has flags of its own, or a damaged database."""

import contextlib
import shutil
import sqlite3
from pathlib import Path
from typing import Any

from rigs.programme import NET, Programme
from rigs.waiting import poll


def last_line(office: Programme, name: str) -> str:
    return (office.dir / f"{name}.log").read_text().strip().splitlines()[-1].replace(str(office.dir), "")[-260:]


def is_final(office: Programme, payment: str, at: str = "kiosk", seconds: float = 40) -> bool:
    return bool(poll(lambda: office.get(at, f"payments/{payment}").get("final"), bool, seconds))


class WithLedgerFlags(Programme):
    ledger_flags: tuple[str, ...] = ()

    def start(self, name: str, *flags: str, **more: Any) -> None:
        if name == "ledger":
            if "--database" in self.ledger_flags and not (self.dir / "ledger.log").exists():
                shutil.rmtree(self.dir / "ledger")
                (self.dir / "ledger").mkdir()
                self.ok("create-ledger", *NET, *self.ledger_flags[:2])
            flags += self.ledger_flags
        super().start(name, *flags, **more)


def zero_a_page(books: Path, table: str) -> None:
    """Zeroes the first leaf page of a table or an index, in the database of a stopped node."""
    with contextlib.closing(sqlite3.connect(books)) as db:
        db.execute("PRAGMA wal_checkpoint(TRUNCATE)")
        leaves = "SELECT pgoffset, pgsize FROM dbstat WHERE name = ? AND pagetype = 'leaf' ORDER BY path"
        offset, size = db.execute(leaves, [table]).fetchone()
    with open(books, "r+b") as file:
        file.seek(offset)
        file.write(bytes(size))
