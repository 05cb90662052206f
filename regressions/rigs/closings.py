"""Orders to close an account."""

from rigs.console import done
from rigs.programme import Programme


def closing_state(office: Programme, account: str) -> str:
    return str(done(office, f"GET closings/{account}").json()["state"])
