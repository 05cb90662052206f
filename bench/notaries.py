"""Four real notaries for a ledger, on loopback (see ../docs/notaries.md)."""

import subprocess
from pathlib import Path

import rig


class Notary:
    """One `kestrel notary` process, with a new key. `member` is its name in a roster."""

    def __init__(self, binary: str | Path, network: Path, data: Path) -> None:
        key, listen = f"{data}.key", f"{rig.HOST}:{rig.free_port()}"
        made = subprocess.run([binary, "key", "new", "--key", key], capture_output=True, text=True, check=True)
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
