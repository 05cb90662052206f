"""Which starts of a node keep its default guard.

A plain restart does, as it would for a user. After anything has been done to the data folder, the rigs stage the worst
restore, which takes the guard too, since a guard would hide every other defence. So does each start of a key that has
had two folders.
"""

import itertools
import shutil
from collections.abc import Sequence
from pathlib import Path

_as_stopped: dict[Path, dict[str, int]] = {}
_folders_of_key: dict[Path, set[Path]] = {}


def _change_times(data: Path) -> dict[str, int]:
    return {path.name: path.lstat().st_ctime_ns for path in data.glob("*")}


def _key_and_data(command: Sequence[object], folder: Path) -> list[Path]:
    values = {str(flag): str(value) for flag, value in itertools.pairwise(command)}
    return [folder / values[flag] for flag in ("--key", "--data") if flag in values]


def note_stop(data: Path) -> None:
    """Call it once the node's process has ended."""
    _as_stopped.setdefault(Path(data), _change_times(Path(data)))


def before_start(command: Sequence[object], folder: Path = Path()) -> None:
    """Deletes the guard of the node that this command starts, unless that is a plain restart."""
    paths = _key_and_data(command, folder)
    key, data = paths[0], paths[-1]
    _folders_of_key.setdefault(key, set()).add(data)
    if _as_stopped.pop(data, None) != _change_times(data) or len(_folders_of_key[key]) > 1:
        for path in paths:
            shutil.rmtree(f"{path}.guard", ignore_errors=True)
