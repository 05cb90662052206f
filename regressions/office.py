#!/usr/bin/env python3
"""The agency's office, set up by the commands of the operator's guide."""

from rigs.cases import case, main
from rigs.programme import Programme
from rigs.waiting import need, poll


@case
def repeated_grants_file_pays_twice(binary, trigger):
    """The agency's node restarts, and the operator pays the same file again."""
    with Programme(binary) as office:
        office.enrol("resident")
        office.start("resident", "--light", near="kiosk")
        office.grant(["resident"], 5000)
        if trigger:
            office.kill("agency")
            office.start("agency", uplink=True)
            office.grant(["resident"], 5000)
        need(lambda: office.balance("resident"), "claim of the grant")
        office.pay("resident", "kiosk", 100)
        granted = 10**9 - need(lambda: office.balance("agency"), "balance at the agency")
        left = poll(lambda: office.balance("resident"), lambda cents: cents == 4900, 30)
        return (granted, left) == (5000, 4900), f"the agency has paid {granted}, and the resident has {left} left"


if __name__ == "__main__":
    main()
