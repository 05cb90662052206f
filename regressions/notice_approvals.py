#!/usr/bin/env python3
"""What independent tests found in notices that take two people."""

from pathlib import Path

from agency_cases import name_staff
from approved_orders import propose, sign_in
from notices import ZONE, day
from rigs.cases import CASES, case, main
from rigs.console import call, done
from rigs.programme import Programme

CASES.clear()  # those of the files above


@case
def earlier_proposal_takes_back_the_last_day(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A new text and a last day are proposed. With the trigger the text is prepared first, and approved last."""
    with Programme(binary) as office:
        terms = {"currency": "BDT", "time_zone": ZONE}
        done(office, "PUT notice", terms)
        name_staff(office)
        approver = sign_in(office)
        text = propose(office, "PUT notice", terms | {"text": "Rice on Friday"})
        if not trigger:
            done(office, "PUT notice", proposal=text, **approver)
        end = propose(office, "PUT notice", terms | {"last_selling_day": (last := day(2))})
        done(office, "PUT notice", proposal=end, **approver)
        status = call(office, "PUT notice", proposal=text, **approver).status
        held = done(office, "GET notice", **approver).json()["notice"]["last_selling_day"]
        return held == last, f"approving the text gets {status}, and the last day is then {held}"


if __name__ == "__main__":
    main()
