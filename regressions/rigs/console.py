"""The calls that the console's pages make, for a programme of real processes."""

import csv
import io
import json
import urllib.error
import urllib.request
from typing import Any, NamedTuple

import rig
from rigs.programme import NET, Programme
from rigs.waiting import need


class Answer(NamedTuple):
    """A status of 0 is no answer at all."""

    status: int
    body: bytes

    def json(self) -> Any:
        return json.loads(self.body or b"{}")

    def code(self) -> str | None:
        return self.json().get("code") if self.status >= 400 else None

    def rows(self) -> list[dict[str, str]]:
        """Those of a CSV file, without its HXL tags."""
        rows = csv.DictReader(io.StringIO(self.body.decode("utf-8-sig")))
        return [row for row in rows if not next(iter(row.values())).startswith("#")]


def call(office: Programme, line: str, body: object = None, at: str = "agency", **headers: object) -> Answer:
    """`line` is a method and a path below /v1/. A header `session` is sent as `Kestrel-Session`."""
    method, path = line.split()
    token, address = ((office.dir / at / file).read_text().strip() for file in ("api-token", "api-address"))
    sent = {f"Kestrel-{name}": str(value) for name, value in headers.items()}
    sent |= {"Authorization": f"Bearer {token}", "Content-Type": "application/json", "Idempotency-Key": "once"}
    data = body if body is None or isinstance(body, bytes) else json.dumps(body).encode()
    try:
        with rig.HTTP.open(
            urllib.request.Request(f"http://{address}/v1/{path}", data, sent, method=method), timeout=60
        ) as it:
            return Answer(it.status, it.read())
    except urllib.error.HTTPError as error:
        return Answer(error.code, error.read())
    except OSError:
        return Answer(0, b"")


def done(office: Programme, line: str, body: object = None, at: str = "agency", **headers: object) -> Answer:
    """The same for a call that must succeed, once the node is ready."""

    def attempt() -> list[Answer]:
        answer = call(office, line, body, at, **headers)
        assert answer.status in (0, 200, 401, 503), f"{line}: {answer}"
        return [answer] if answer.status == 200 else []

    return need(attempt, f"answer to {line}")[0]


def register(office: Programme, name: str, kiosk: str = "kiosk", **details: object) -> str:
    """Enrols a new key with its household's details, and returns its address."""
    office.ok("key", "new", "--key", f"{name}.key")
    applicant = {"key": office.public(name), "household": {"name": name, "members": 1} | details}
    voucher = done(office, "POST enrolments", applicant, kiosk).json()["voucher"]
    office.ok("key", "accept", voucher, *NET, "--key", f"{name}.key")
    return office.address(name)


def carry_list(office: Programme, kiosk: str = "kiosk") -> None:
    done(office, "POST households", done(office, "POST enrolments/list", at=kiosk).body)


def faults(office: Programme, file: str, programme: str) -> dict[int, str]:
    """By line, the first reason for which a dry run would not pay a row of a new round."""
    plan = done(office, f"POST grants/check?programme={programme}&even_if_repeated=true", file.encode()).json()
    return {fault["line"]: fault["code"] for fault in plan["faults"]}


def funded_phones(office: Programme, *names: str) -> None:
    """Starts these enrolled phones, and waits until each has a final grant of 50.00."""
    for name in names:
        office.start(name, "--light", near="kiosk")
    office.grant(names)
    need(lambda: all((office.get(name, "wallet").get("money") or {}).get("final") == 5000 for name in names), "grants")
