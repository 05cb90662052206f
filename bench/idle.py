#!/usr/bin/env python3
"""What a contact costs when nothing differs: two copies of a trace's shared history meet on the standard link.

    idle.py KESTREL TRACE.csv

Prints the bytes each way, headers and handshake included, after ten seconds and after a minute.
"""
import json
import shutil
import sys
import tempfile
import time
from pathlib import Path

import merge
import rig

if len(sys.argv) != 3:
    sys.exit(__doc__)
binary, trace = sys.argv[1:]
with tempfile.TemporaryDirectory() as scratch:
    folder, keys = Path(scratch) / "mesh", (10**9, 10**9 + 1)
    rig.forge(binary, trace, folder, keys)
    nodes = [rig.Node(binary, folder, shutil.copytree(folder / "all", folder / str(key)), key) for key in keys]
    link = rig.Link(nodes[1], delay_s=merge.DELAY_S, loss=0.02)
    nodes[0].flags += ["--peer", link.address]
    try:
        for node in nodes:
            node.start()
        rig.wait_for(lambda: rig.agreed(nodes), 600, "start")
        link.up = True
        for seconds, pause in ((10, 10), (60, 50)):
            time.sleep(pause)
            views = [node.status() for node in nodes]
            compared = all("rounds" in view["heard_bytes"] and view["peers"] == 1 for view in views)
            print(json.dumps({"after_s": seconds, "compared": compared, "link_bytes": list(link.bytes.values())}))
    finally:
        for node in nodes:
            node.kill()
