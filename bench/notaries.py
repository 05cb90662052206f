"""Four real notaries for a ledger, on loopback (see ../docs/notaries.md)."""

import atexit
import contextlib
import os
import shutil
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path

import rig


class Notary:
    """One `kestrel notary` process, with a new key unless it has one. `member` is its name in a roster."""

    def __init__(self, binary: str | Path, network: Path, data: Path, listen: str = "") -> None:
        key, listen = f"{data}.key", listen or f"{rig.HOST}:{rig.free_port()}"
        verb = "address" if Path(key).exists() else "new"
        made = subprocess.run([binary, "key", verb, "--key", key], capture_output=True, text=True, check=True)
        self.data, self.member = data, f"{made.stdout.strip()}@{listen}"
        self.command = [str(binary), "notary", "--network", str(network), "--key", key, "--data", str(data)]
        self.command += ["--listen", listen]
        self.process: subprocess.Popen[bytes] | None = None

    def start(self) -> None:
        with open(f"{self.data}.log", "a") as log:
            self.process = subprocess.Popen(self.command, stdin=subprocess.DEVNULL, stdout=log, stderr=log)

    def kill(self) -> None:
        if self.process:
            self.process.kill()
            self.process.wait()


def appoint(binary: str | Path, network: Path, agency_key: Path, roster: Path) -> list[Notary]:
    """Writes a roster for `kestrel ledger --notaries`. Its notaries keep their files beside it, and are not started."""
    notaries = [Notary(binary, network, roster.with_name(f"notary{number}")) for number in range(1, 5)]
    members = [notary.member for notary in notaries]
    command = [binary, "appoint-notaries", roster, *members, "--network", network, "--key", agency_key]
    subprocess.run([str(word) for word in command], stdout=subprocess.DEVNULL, check=True)
    return notaries


def provide(command: Sequence[str | Path], folder: str | Path = ".") -> list[str]:
    """The flags that give notaries to a command that starts a ledger, in `folder`, and names none.

    The first call for a network appoints and starts them. They run until its folder is deleted, or this program ends.
    """
    binary, verb, *flags = map(str, command)
    if verb != "ledger" or "--notaries" in flags:
        return []
    network = Path(folder, flags[flags.index("--network") + 1]).resolve()
    roster = network.with_name("notaries.json")
    with _LOCK:
        _dismiss([it for it in _PROVIDED if not it.exists()])
        if not roster.exists():
            if subprocess.run([binary, "notary", "--help"], capture_output=True).returncode:
                return []  # a release from before notaries
            agency_keys = (network.parent / name for name in ("keys/0.key", "agency.key"))
            _PROVIDED[roster] = appoint(binary, network, next(filter(Path.exists, agency_keys)), roster)
            for notary in _PROVIDED[roster]:
                notary.start()
    return ["--notaries", str(roster)]


def provided(folder: Path) -> list[Notary]:
    """The notaries that `provide` has started for the network in this folder."""
    return _PROVIDED[folder.resolve() / "notaries.json"]


def lose_disks(folder: Path) -> None:
    """Restarts all of those on empty disks. Nothing less lets a ledger forget a checkpoint."""
    for notary in provided(folder):
        notary.kill()
        shutil.rmtree(notary.data, ignore_errors=True)
        notary.start()


@contextlib.contextmanager
def away(folder: Path) -> Iterator[None]:
    """Stops two of those for a while, so that nothing becomes final."""
    for notary in provided(folder)[:2]:
        notary.kill()
    yield
    for notary in provided(folder)[:2]:
        notary.start()


def _dismiss(rosters: Iterable[Path]) -> None:
    for roster in list(rosters):
        for notary in _PROVIDED.pop(roster):
            notary.kill()


_LOCK = threading.Lock()
_PROVIDED: dict[Path, list[Notary]] = {}
atexit.register(_dismiss, _PROVIDED)


def _outlast(caller: int, command: Sequence[str]) -> None:
    """For `with-notaries`: returns to the shell at once, and keeps the notaries until that process has ended."""
    rig.HOST = rig.own_host()
    provide(command)
    started = [notary.process.pid for group in _PROVIDED.values() for notary in group if notary.process]
    if started and not os.fork():
        os.closerange(0, 3)
        while Path(f"/proc/{caller}").exists():
            time.sleep(1)
        for pid in started:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)
    os._exit(0)


if __name__ == "__main__":
    _outlast(int(sys.argv[1]), sys.argv[2:])
