"""The command line of a file of cases, which prints what `regressions/run` reads."""

import sys
import traceback
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

Case = Callable[[Path, bool], tuple[object, str]]
CASES: dict[str, Case] = {}


def case(function: Case) -> Case:
    """A case takes the program and whether to pull the trigger. It returns whether all is well, and what it saw."""
    CASES[function.__name__] = function
    return function


def attempt(function: Case, binary: Path, trigger: bool) -> str:
    try:
        is_well, seen = function(binary, trigger)
    except Exception as error:
        traceback.print_exc()
        return f"NO RESULT: {error!r}"
    return f"{'held' if is_well else 'BUG'}: {' '.join(seen.split())}"


def main() -> None:
    """Runs each case that is named, or all, beside its control. Exits with 1 unless everything held."""
    if len(sys.argv) < 2 or not set(sys.argv[2:]) <= set(CASES):
        sys.exit(f"usage: {sys.argv[0]} KESTREL [CASE...]\n\nThe cases:\n  " + "\n  ".join(CASES))
    binary, outcomes = Path(sys.argv[1]).resolve(), []
    for name in sys.argv[2:] or CASES:
        with ProcessPoolExecutor(2, max_tasks_per_child=1) as pool:
            attempts = [pool.submit(attempt, CASES[name], binary, trigger) for trigger in (True, False)]
            triggered, control = (future.result() for future in attempts)
        print(f"{name}: {triggered}. Control: {control}", flush=True)
        outcomes += [triggered, control]
    sys.exit(0 if all(outcome.startswith("held") for outcome in outcomes) else 1)
