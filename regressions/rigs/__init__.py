"""What the cases share. These rigs build on `bench/rig.py`, so importing them puts `bench/` on the path."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "bench"))
