"""Waiting for a real process."""

import time
from collections.abc import Callable
from typing import TypeVar

T = TypeVar("T")


def poll(ask: Callable[[], T], good: Callable[[T], object] = bool, seconds: float = 120) -> T:
    """Returns the first good answer, or the last one when the time is up."""
    deadline = time.monotonic() + seconds
    while not good(answer := ask()) and time.monotonic() < deadline:
        time.sleep(0.25)
    return answer


def need(ask: Callable[[], T | None], what: str, seconds: float = 180) -> T:
    """Returns the first true answer. Without one, the case has no result."""
    answer = poll(ask, bool, seconds)
    assert answer, f"no {what} in {seconds} s"
    return answer
