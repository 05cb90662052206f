#!/usr/bin/env python3
"""A folder that has backups of both the ledger and the books."""

import shutil
from pathlib import Path

from rigs.cases import case, main
from rigs.console import carry_list, register
from rigs.programme import Programme


@case
def restore_makes_a_ledger_in_the_agencys_folder(binary: Path, trigger: bool) -> tuple[bool, str]:
    """The agency loses its disk, and `kestrel restore` runs before its node does. The backups' folder has the
    ledger's backup too, or in the control only the books."""
    with Programme(binary) as office:
        register(office, "household", id_number="70000")
        carry_list(office)
        for source in ("agency", "ledger") if trigger else ("agency",):
            office.ok("backup", "backups", "--data", source)
        office.kill("agency")
        shutil.rmtree(office.dir / "agency")
        ran = office.run("restore", "backups", "--data", "agency")
        has_ledger = (office.dir / "agency/ledger.sqlite").exists()
        said = (ran.stderr if ran.returncode else ran.stdout)[:70]
        return not has_ledger, f"exit {ran.returncode}: {said} The agency's folder has a ledger: {has_ledger}"


if __name__ == "__main__":
    main()
