"""A stall's notice, and her screens."""

from rigs.waiting import need
from rigs.world import Json, Mesh, Phone


def set_last_day(mesh: Mesh, stall: Phone, last: str) -> None:
    """Signs a notice, and waits until the stall has it."""
    words = ["notice", "--data", mesh.nodes["A"].data, "--currency", "USD", "--time-zone", "UTC"]
    need(lambda: mesh.run(*words, "--last-selling-day", last).returncode == 0, "notice")
    need(lambda: ((stall.call("wallet") or {}).get("notice") or {}).get("last_selling_day") == last, "last day")


def serve(stall: Phone, path: str, screen: str, **more: object) -> Json:
    return stall.ask(f"{path}/served", {"screen": screen, **more}, method="PUT")[1]
