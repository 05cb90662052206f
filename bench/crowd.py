#!/usr/bin/env python3
"""What a whole mesh costs its machine: runs `kestrel sim`, and watches its processes through Linux's /proc.

    crowd.py KESTREL SCENARIO [FLAGS OF sim]

Prints one line of JSON: the report of `sim`, the phones' memory once the mesh is ready, and for each half minute
of the load the cores that the whole machine kept busy and the datagrams that it carried. Use an otherwise quiet machine.
"""
import json
import os
import statistics
import subprocess
import sys
import threading
import time
from pathlib import Path

SPAN_S = 30


def phone_memory(sim):
    """The median and the most, in kB."""
    sizes = {"VmRSS": [], "RssAnon": []}
    for children in Path(f"/proc/{sim}/task").glob("*/children"):
        for child in children.read_text().split():
            if "phone-" in Path(f"/proc/{child}/cmdline").read_text():
                status = dict(line.split(":", 1) for line in Path(f"/proc/{child}/status").read_text().splitlines())
                for name, found in sizes.items():
                    found.append(int(status[name].split()[0]))
    return {name: [statistics.median_low(found), max(found)] for name, found in sizes.items()}


def counters():
    """The time, the machine's busy seconds, and its datagrams. Each is sent twice: by a node, and by its link."""
    user, nice, system, _, _, irq, softirq = map(int, Path("/proc/stat").read_text().split()[1:8])
    names, values = (line.split() for line in Path("/proc/net/snmp").read_text().splitlines() if line.startswith("Udp:"))
    busy = (user + nice + system + irq + softirq) / os.sysconf("SC_CLK_TCK")
    return time.monotonic(), busy, int(values[names.index("OutDatagrams")]) / 2


def watch(figures, seconds):
    before = counters()
    for _ in range(int(seconds // SPAN_S)):
        time.sleep(SPAN_S)
        now = counters()
        took, busy, datagrams = (late - early for late, early in zip(now, before))
        figures["busy_cores"].append(round(busy / took, 1))
        figures["datagrams_a_second"].append(round(datagrams / took))
        before = now


if len(sys.argv) < 3:
    sys.exit(__doc__)
figures = {"busy_cores": [], "datagrams_a_second": []}
with subprocess.Popen([sys.argv[1], "sim", "--json", *sys.argv[2:]], stdout=subprocess.PIPE, text=True) as sim:
    for line in sim.stdout:
        words = line.split()
        if line.startswith("Scenario"):
            figures["seed"] = int(words[words.index("seed") + 1].rstrip(":"))
        elif "Paying for" in line:
            figures["phone_kb"] = phone_memory(sim.pid)
            threading.Thread(target=watch, args=(figures, float(words[-2])), daemon=True).start()
        elif line.startswith("Settled"):
            figures["settled_s"] = float(words[1])
        elif line.startswith("{"):
            figures.update(json.loads(line))
print(json.dumps(figures, separators=(",", ":")))
sys.exit(sim.returncode)
