"""A small programme of real processes on loopback, set up as docs/operators-guide.md says."""

import json
import subprocess
import tempfile
import time
import urllib.request
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Any, Self, TypeVar

import guards
import notaries
import rig
from rigs.waiting import poll

T = TypeVar("T")
Finished = subprocess.CompletedProcess[str]

NET = ["--network", "network.json"]


def wait(condition: Callable[[], T], seconds: float = 120) -> T | None:
    """The condition's first true value, or None."""
    return poll(condition, bool, seconds) or None


class Programme:
    """Each party NAME has the key NAME.key and the folder NAME. It starts with `ledger`, `agency` and `kiosk`."""

    def __init__(self, binary: Path | str) -> None:
        rig.HOST = rig.own_host()
        self.binary, self.host = str(Path(binary).resolve()), rig.HOST
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.ports: dict[str, int] = {}
        self.notaries: list[notaries.Notary] = []

    def __enter__(self) -> Self:
        self.scratch = tempfile.TemporaryDirectory(prefix="kestrel-programme-")
        self.dir = Path(self.scratch.name)
        try:
            self.ok("create-network", ".")
            self.certify("agency", "certify-node")
            files = (self.dir / name for name in ("network.json", "agency.key", "notaries.json"))
            self.notaries = notaries.appoint(self.binary, *files)
            for notary in self.notaries:
                notary.start()
            self.start("ledger")
            self.start("agency", uplink=True)
            self.kiosk("kiosk")
            self.ok("mint", 10**9, "--name", "appeal", "--data", "agency")
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_: object) -> None:
        self.kill(*self.processes)
        for notary in self.notaries:
            notary.kill()
        self.scratch.cleanup()

    def run(self, *words: object, stdin: str = "") -> Finished:
        command = [self.binary, *map(str, words)]
        return subprocess.run(command, cwd=self.dir, input=stdin, capture_output=True, text=True)

    def ok(self, *words: object, stdin: str = "") -> str:
        """Runs a command that must succeed, and returns what it printed."""
        done = self.run(*words, stdin=stdin)
        assert done.returncode == 0, f"kestrel {words[0]}: {done.stdout}{done.stderr}"
        return done.stdout.strip()

    def at(self, name: str) -> str:
        """Where a party listens for links."""
        if name not in self.ports:
            self.ports[name] = rig.free_port()
        return f"{self.host}:{self.ports[name]}"

    def start(
        self, name: str, *flags: str, uplink: bool = False, near: str | None = None, answers: str = "status"
    ) -> None:
        words = [self.binary, "ledger" if name == "ledger" else "node", *NET, "--key", f"{name}.key", "--data", name]
        words += ["--listen", self.at(name), "--api", f"{self.host}:0", *flags]
        if name == "ledger":
            words += ["--notaries", "notaries.json"]
        if uplink:
            words += ["--ledger", self.at("ledger")]
        if near:
            words += ["--peer", self.at(near)]
        guards.before_start(words, self.dir)
        with open(self.dir / f"{name}.log", "a") as log:
            process = subprocess.Popen(words, cwd=self.dir, stdin=subprocess.DEVNULL, stdout=log, stderr=log)
        self.processes[name] = process
        wait(lambda: self.get(name, answers) or process.poll() is not None)
        assert process.poll() is None, (self.dir / f"{name}.log").read_text()[-400:]

    def stop(self, *names: str) -> None:
        for name in names:
            self.processes[name].terminate()
        for name in names:
            self.processes.pop(name).wait()
            guards.note_stop(self.dir / name)

    def kill(self, *names: str) -> None:
        for name in names:
            self.processes[name].kill()
            self.processes.pop(name).wait()
            guards.note_stop(self.dir / name)

    def get(self, name: str, path: str) -> Any:
        """The JSON of a 2xx answer, or {}. A path with no leading slash is below /v1/."""
        try:
            token, address = ((self.dir / name / file).read_text().strip() for file in ("api-token", "api-address"))
            url = f"http://{address}{path if path.startswith('/') else '/v1/' + path}"
            request = urllib.request.Request(url, headers={"Authorization": f"Bearer {token}"})
            with rig.HTTP.open(request, timeout=30) as answer:
                return json.load(answer)
        except (OSError, ValueError):
            return {}

    def address(self, name: str) -> str:
        return self.ok("key", "address", "--key", f"{name}.key")

    def public(self, name: str) -> str:
        return self.ok("key", "public", "--key", f"{name}.key")

    def certify(self, name: str, how: str) -> None:
        certificate = self.ok(how, self.public(name), *NET, "--key", "agency.key")
        self.ok("key", "accept", certificate, *NET, "--key", f"{name}.key")

    def kiosk(self, name: str) -> None:
        self.ok("key", "new", "--key", f"{name}.key")
        self.certify(name, "certify")
        self.certify(name, "certify-node")
        self.start(name, uplink=True)

    def enrol(self, name: str, kiosk: str = "kiosk") -> str:
        self.ok("key", "new", "--key", f"{name}.key")
        voucher = self.ok("enrol", self.public(name), "--data", kiosk)
        self.ok("key", "accept", voucher, *NET, "--key", f"{name}.key")
        return self.address(name)

    def restore(self, old: str, new: str, near: str = "kiosk") -> None:
        phrase = self.ok("key", "phrase", "--key", f"{old}.key")
        self.ok("key", "restore", "--key", f"{new}.key", *NET, "--peer", self.at(near), stdin=phrase)

    def grants(self, file: str | bytes, programme: str, *flags: str) -> Finished:
        (self.dir / "grants.csv").write_bytes(file if isinstance(file, bytes) else file.encode())
        return self.run("grants", "grants.csv", "--programme", programme, "--data", "agency", *flags)

    def grant(self, names: Iterable[str], cents: int = 5000, programme: str = "May food", *flags: str) -> None:
        file = "address,cents\n" + "".join(f"{self.address(name)},{cents}\n" for name in names)
        assert wait(lambda: self.grants(file, programme, "--pay", *flags).returncode == 0), "the grants were not paid"

    def balance(self, name: str, at: str | None = None) -> int | None:
        return self.get(at or name, f"accounts/{self.address(name)}").get("balance")

    def pay(self, payer: str, payee: str, cents: int) -> str:
        words = ["pay", self.address(payee), cents, "--data", payer, "--json", "--idempotency-key", time.time()]
        done = poll(lambda: self.run(*words), lambda done: done.returncode == 0)
        assert done.returncode == 0, f"{payer} could not pay: {done.stderr}"
        return json.loads(done.stdout)["id"]
