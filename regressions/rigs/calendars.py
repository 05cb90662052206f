"""A programme in which each party's calendar can be set while it runs."""

import datetime
import struct
import time
from pathlib import Path

from rigs.programme import Programme
from rigs.world import build_clock

DAY = 86_400


def day(from_today: int) -> str:
    """In UTC."""
    return str(datetime.datetime.now(datetime.UTC).date() + datetime.timedelta(from_today))


class DatedProgramme(Programme):
    def set_calendar(self, seconds_ahead: int, *names: str) -> None:
        for name in names:
            with open(self.clock_of(name), "r+b") as clock:
                clock.write(struct.pack("qq", 0, seconds_ahead))

    def flatten_battery(self, name: str) -> None:
        """Its calendar starts again in 1970."""
        self.set_calendar(600 - int(time.time()), name)

    def clock_of(self, name: str) -> Path:
        clock = self.dir / f"clock-{name}"
        if not clock.exists():
            clock.write_bytes(bytes(16))
        return clock

    def start(
        self, name: str, *flags: str, uplink: bool = False, near: str | None = None, answers: str = "status"
    ) -> None:
        library, launcher, binary = self.dir / "clock.so", self.dir / f"run-{name}", self.binary
        if not library.exists():
            build_clock(self.dir)
        variables = f'CLOCK_FILE="{self.clock_of(name)}" LD_PRELOAD="{library}"'
        launcher.write_text(f'#!/bin/sh\n{variables} exec "{binary}" "$@"\n')
        launcher.chmod(0o755)
        self.binary = str(launcher)
        try:
            super().start(name, *flags, uplink=uplink, near=near, answers=answers)
        finally:
            self.binary = binary
