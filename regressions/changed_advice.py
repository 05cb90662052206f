#!/usr/bin/env python3
"""Changes of advice that a client must hear of."""

import time
from pathlib import Path

from rigs.calendars import day
from rigs.cases import case, main
from rigs.stalls import set_last_day
from rigs.world import running, settled


@case
def changes_never_tell_that_older_sales_are_late(binary: Path, trigger: bool) -> tuple[bool, str]:
    """A client follows the changes, and a notice makes a stall's 30 final sales Risky. The control has 10."""
    with running(binary, "p-A s-A p-s") as mesh:
        payer, stall = mesh["p s"]

        def advice_now() -> dict[str, str]:
            return {entry["id"]: entry["advice"] for entry in stall.call("history?limit=500")["payments"]}

        sales = [payer.pay(stall, 10 + number) for number in range(30 if trigger else 10)]
        for sale in sales:
            stall.see_final(sale)
        settled(stall)
        cursor, known = stall.call("changes")["cursor"], advice_now()
        set_last_day(mesh, stall, day(-1))
        deadline = time.monotonic() + 45
        while time.monotonic() < deadline:
            news = stall.call(f"changes?since={cursor}&seconds=2")
            cursor, known = news["cursor"], advice_now() if news["reset"] else known
            known.update({change["payment"]["id"]: change["payment"]["advice"] for change in news["changed"]})
        now = advice_now()
        assert all(now[sale] == "risky" for sale in sales)
        stale = sum(known[sale] == "accept" for sale in sales)
        return stale == 0, f"after 45 s the client still has accept for {stale} of {len(sales)} sales that are risky"


if __name__ == "__main__":
    main()
