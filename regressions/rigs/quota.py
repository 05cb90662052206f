"""A disk that is full for a while."""

import subprocess
from pathlib import Path

from rigs.waiting import need
from rigs.world import Mesh, Phone


def start_under_quota(mesh: Mesh, node: Phone) -> Path:
    """Starts a node whose disk is full for as long as the returned file exists."""
    library, source = mesh.folder / "no_growth.so", Path(__file__).with_name("no_growth.c")
    subprocess.run(["cc", "-shared", "-fPIC", source, "-o", library, "-ldl"], check=True)
    node.binary.write_text(node.binary.read_text().replace('LD_PRELOAD="', f'LD_PRELOAD="{library} '))
    node.keeps_guard = True
    node.start()
    node.ready()
    need(node.money, "balance")
    return Path(f"{node.data}.full")


def restart_under_quota(mesh: Mesh, node: Phone) -> Path:
    """The same for a node that is running."""
    node.kill()
    return start_under_quota(mesh, node)
