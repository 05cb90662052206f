#!/usr/bin/env python3
"""resident.py on each economy, side by side. It needs about 16 cores, and 12 minutes with `full` or 5 without.

    economies.py KESTREL [rich poor fortnight month full]

Prints a line of JSON for each as it ends, and exits 1 if any has given a wrong answer.
"""

import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

ECONOMIES = {
    "rich": "--scale 0.1",
    "poor": "--scale 0.1 --grant 5000",
    "fortnight": "--scale 0.02 --days 14",
    "month": "--scale 0.01 --days 30",
    "full": "--grant 5000",
}


def measure(kestrel: str, name: str) -> int:
    folder = Path(__file__).parent
    with tempfile.NamedTemporaryFile(suffix=".csv") as trace:
        write = [sys.executable, str(folder / "economy.py"), "halves", trace.name, *ECONOMIES[name].split()]
        subprocess.run(write, check=True)
        command = [sys.executable, str(folder / "resident.py"), kestrel, trace.name, "--limit", "90"]
        run = subprocess.run(command, stdout=subprocess.PIPE, text=True, check=False)
    print(f'{{"{name}": {run.stdout.strip() or "null"}}}', flush=True)
    return run.returncode


if __name__ == "__main__":
    names = sys.argv[2:] or list(ECONOMIES)
    if len(sys.argv) < 2 or not set(names) <= set(ECONOMIES):
        sys.exit(__doc__)
    with ThreadPoolExecutor(len(names)) as pool:
        codes = list(pool.map(lambda name: measure(sys.argv[1], name), names))
    sys.exit(1 if any(codes) else 0)
