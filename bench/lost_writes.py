"""A disk that loses what was not synced, for real processes on one machine.

It keeps to docs/disk-format.md: a synced write stays, a rename is atomic, and any part of the rest may go.
lost_writes.c copies each file and folder as it is synced. A power cut puts those copies back, whole or mixed with what
was written since. Copies are named by inode, so the files must be on a tmpfs, which uses no inode number twice.
"""

import fnmatch
import itertools
import random
import shutil
import subprocess
from collections import Counter
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import NamedTuple

SECTOR = 512


class Entry(NamedTuple):
    inode: int
    is_folder: bool
    name: str


# A file's bytes, or a folder's contents by name.
Tree = bytes | dict[str, "Tree"]


def build(folder: Path) -> Path:
    """Compiles the library."""
    kind = subprocess.run(["stat", "-f", "-c", "%T", folder], capture_output=True, text=True, check=True).stdout
    if kind.strip() != "tmpfs":
        raise SystemExit(f"{folder} must be on a tmpfs, such as /dev/shm")
    library = folder / "lost-writes.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-O1", Path(__file__).with_suffix(".c"), "-o", library], check=True)
    return library


def entries(folder: Path) -> list[Entry]:
    return [Entry(path.stat().st_ino, path.is_dir(), path.name) for path in sorted(folder.iterdir())]


def remove(path: Path) -> None:
    if path.is_dir():
        shutil.rmtree(path)
    else:
        path.unlink()


def write(path: Path, tree: Tree) -> None:
    if isinstance(tree, bytes):
        path.touch(0o600)
        path.write_bytes(tree)
        return
    path.mkdir()
    for name, part in tree.items():
        write(path / name, part)


class Disk:
    """The files of one process. Each of `patterns` is a path whose last part may have a `*`. Run `launcher`."""

    def __init__(self, library: Path, binary: str, synced: Path, patterns: Sequence[Path]) -> None:
        self.synced, self.patterns, self.launcher = synced, patterns, Path(f"{synced}.sh")
        variables = f'SYNCED="{synced}" LD_PRELOAD="{library} $LD_PRELOAD"'
        self.launcher.write_text(f'#!/bin/sh\n{variables} exec "{binary}" "$@"\n')
        self.launcher.chmod(0o755)

    def paths(self) -> Iterator[Path]:
        for pattern in self.patterns:
            for path in pattern.parent.glob(pattern.name):
                yield from (path, *path.rglob("*"))

    def sync_all(self) -> None:
        """Call it while the process is down: before its first start, and after the rig has changed its files."""
        self.synced.mkdir(exist_ok=True)
        for copy in self.synced.iterdir():
            copy.unlink()
        for path in self.paths():
            if path.is_file():
                shutil.copyfile(path, self.copy_of(path.stat().st_ino))
            else:
                self.sync_listing(path, entries(path))
        for parent in {pattern.parent for pattern in self.patterns}:
            self.sync_listing(parent, self.own_entries(parent))

    def own_entries(self, parent: Path) -> list[Entry]:
        """Other processes have files there too."""
        found = (path for pattern in self.patterns if pattern.parent == parent for path in parent.glob(pattern.name))
        return [Entry(path.stat().st_ino, path.is_dir(), path.name) for path in found]

    def copy_of(self, inode: int) -> Path:
        return self.synced / str(inode)

    def sync_listing(self, folder: Path, listing: list[Entry]) -> None:
        lines = (f"{entry.inode} {entry.is_folder:d} {entry.name}\n" for entry in listing)
        self.copy_of(folder.stat().st_ino).write_text("".join(lines))

    def synced_bytes(self, inode: int) -> bytes:
        return self.copy_of(inode).read_bytes() if self.copy_of(inode).exists() else b""

    def synced_listing(self, inode: int) -> list[Entry]:
        rows = (line.split(" ", 2) for line in self.synced_bytes(inode).decode().splitlines())
        return [Entry(int(number), kind == "1", name) for number, kind, name in rows if name not in (".", "..")]

    def cut_power(self, rng: random.Random) -> Counter[str]:
        """Call it once the process is dead. Returns how many files lost writes, or their names, by kind."""
        present, lost = {path.stat().st_ino: path for path in self.paths()}, Counter[str]()
        loses_all = rng.random() < 0.5

        def listing_left(synced: list[Entry], latest: list[Entry]) -> list[Entry]:
            if not loses_all and rng.random() < 0.5:
                return latest
            lost.update(f"name of {entry.name.partition('-kes1')[0]}" for entry in set(synced) ^ set(latest))
            return synced

        def left_of(entry: Entry) -> Tree:
            path = present.get(entry.inode)
            if entry.is_folder:
                synced = self.synced_listing(entry.inode)
                return {it.name: left_of(it) for it in listing_left(synced, entries(path) if path else synced)}
            old = self.synced_bytes(entry.inode)
            if not path or (new := path.read_bytes()) == old:
                return old
            lost[entry.name.partition("-kes1")[0]] += 1
            return old if loses_all else torn(old, new, rng)

        trees: dict[Path, Tree] = {}
        for parent in sorted({pattern.parent for pattern in self.patterns}):
            names = [pattern.name for pattern in self.patterns if pattern.parent == parent]
            listed = self.synced_listing(parent.stat().st_ino)
            own = [it for it in listed if any(fnmatch.fnmatch(it.name, name) for name in names)]
            trees |= {parent / it.name: left_of(it) for it in listing_left(own, self.own_entries(parent))}
        for path in [path for pattern in self.patterns for path in pattern.parent.glob(pattern.name)]:
            remove(path)
        for path, tree in trees.items():
            write(path, tree)
        self.sync_all()
        return lost


def torn(old: bytes, new: bytes, rng: random.Random) -> bytes:
    """Each sector is the synced one or the latest. A file that has grown may have zeros where a sector is missing."""
    length = rng.choice((len(old), len(new), rng.randint(*sorted((len(old), len(new))))))
    versions = old.ljust(length, b"\0"), new + old[len(new) :]
    starts = itertools.takewhile(lambda start: start < length, itertools.count(0, SECTOR))
    return b"".join(rng.choice(versions)[start : start + SECTOR] for start in starts)[:length]
