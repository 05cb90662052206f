"""A mesh on the folders that an earlier release left. See ../fixtures/README.md."""

import contextlib
import shutil
import socket
import time
from collections.abc import Iterator
from pathlib import Path

import notaries
from rigs.waiting import need
from rigs.world import Mesh, running

FIXTURES = Path(__file__).resolve().parents[1] / "fixtures"
# On loopback, as the fixture's roster has them. The ports go up from the first.
NOTARIES_HOST, FIRST_NOTARY_PORT = "127.21.50.82", 25619


@contextlib.contextmanager
def stopped_mesh(binary: Path, fixture: str, made_at: int, more_links: str = "") -> Iterator[Mesh]:
    """`made_at` is in seconds since 1970. The mesh's calendars go on from then, so that no certificate expires."""
    with running(binary, f"A-G t-G s-G u-G q-G {more_links}", off="L A G t s u q") as mesh:
        for folder in ("all", "ledger", "node-A", "node-G", "keys"):
            shutil.rmtree(mesh.folder / folder)
        shutil.unpack_archive(FIXTURES / f"{fixture}.tar.xz", mesh.folder)
        for node in mesh.nodes.values():
            key = node.flags[node.flags.index("--key") + 1]
            node.address = mesh.run("key", "address", "--key", key).stdout.strip()
            node.calendar_s = made_at - int(time.time())
        mesh.pass_hours(2)
        yield mesh


def stopped_mesh_of_3daae852(binary: Path) -> contextlib.AbstractContextManager[Mesh]:
    return stopped_mesh_with_notaries(binary, "mid-round-3daae852", 1799547015)


@contextlib.contextmanager
def stopped_mesh_with_notaries(binary: Path, fixture: str, made_at: int) -> Iterator[Mesh]:
    """Its notaries are running. The ledger calls them where they were, so only one such mesh runs at a time."""
    with contextlib.ExitStack() as cleanup:
        lock = cleanup.enter_context(socket.socket())
        need(lambda: is_bound(lock, (NOTARIES_HOST, FIRST_NOTARY_PORT - 1)), "turn at the notaries' address", 900)
        mesh = cleanup.enter_context(stopped_mesh(binary, fixture, made_at))
        network, roster = mesh.folder / "network.json", mesh.folder / "notaries.json"
        members = []
        for index in range(4):
            listen = f"{NOTARIES_HOST}:{FIRST_NOTARY_PORT + index}"
            notary = notaries.Notary(binary, network, mesh.folder / f"notary{index + 1}", listen)
            notary.start()
            cleanup.callback(notary.kill)
            members.append(notary.member)
        mesh.run("appoint-notaries", roster, *members, "--network", network, "--key", "keys/0.key").check_returncode()
        yield mesh


def is_bound(lock: socket.socket, address: tuple[str, int]) -> bool:
    try:
        lock.bind(address)
    except OSError:
        return False
    return True
