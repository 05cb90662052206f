"""The end of a programme, after which uncollected grants can be taken back."""

from rigs.calendars import day
from rigs.console import done
from rigs.programme import Programme


def last_days(from_today: int) -> dict[str, str]:
    """A notice by which selling and cashing out end on that day."""
    days = {"last_selling_day": day(from_today), "last_cash_out_day": day(from_today)}
    return {"currency": "KES", "time_zone": "UTC"} | days


def end_cashing_out(office: Programme) -> None:
    """Sends a notice by which the last day for cashing out was yesterday, unless it is over already."""
    if not (done(office, "GET notice").json()["notice"] or {}).get("cashing_out_has_ended"):
        done(office, "PUT notice", last_days(-1))
