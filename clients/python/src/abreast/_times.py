"""Python's dates, times and durations as the protocol's ISO 8601 text, in both directions."""

import re
from collections.abc import Callable
from contextlib import suppress
from datetime import date, datetime, time, timedelta
from typing import Any, SupportsIndex
from zoneinfo import ZoneInfo

_DURATION = re.compile(r"P(?:(-?\d+)D)?(?:T(?:(-?\d+)H)?(?:(-?\d+)M)?(?:(-?[\d.]+)S)?)?")


class _WithText:
    """Keeps the text that a node sent, so nanoseconds survive a round trip and count in a digest.

    A copy has the text too, but a value that is computed from this one has none.
    """

    iso: str

    def __reduce_ex__(self, protocol: SupportsIndex) -> tuple[Any, ...]:
        # Earlier protocols leave out `fold`.
        return *super().__reduce_ex__(4)[:2], vars(self)


class DateTime(_WithText, datetime):
    pass


class Time(_WithText, time):
    pass


class Duration(_WithText, timedelta):
    pass


def _parse_datetime(text: str) -> datetime:
    moment, _, zone = text.partition("[")
    value = DateTime.fromisoformat(moment)
    if zone:
        # This machine may not know the zone, or have other rules for it. The offset then stays.
        with suppress(KeyError):
            fields = *value.timetuple()[:6], value.microsecond, ZoneInfo(zone[:-1])
            zoned = (DateTime(*fields, fold=fold) for fold in (0, 1))
            value = next((it for it in zoned if it.utcoffset() == value.utcoffset()), value)
    value.iso = text
    return value


def _parse_time(text: str) -> time:
    value = Time.fromisoformat(text)
    value.iso = text
    return value


def _parse_duration(text: str) -> timedelta:
    parts = _DURATION.fullmatch(text)
    if not parts:
        raise ValueError("a timedelta has no months")
    days, hours, minutes, seconds = (float(part or 0) for part in parts.groups())
    value = Duration(days=days, hours=hours, minutes=minutes, seconds=seconds)
    value.iso = text
    return value


PARSERS: dict[str, Callable[[str], object]] = {
    "$date": date.fromisoformat,
    "$datetime": _parse_datetime,
    "$localdatetime": _parse_datetime,
    "$time": _parse_time,
    "$localtime": _parse_time,
    "$duration": _parse_duration,
}


def wrap_time(value: date | time | timedelta) -> dict[str, str]:
    if isinstance(value, timedelta):
        sign, size = ("-", -value) if value < timedelta() else ("", value)
        kind = "$duration"
        text = f"P{sign}{size.days}DT{sign}{size.seconds}.{size.microseconds:06}S"
    elif isinstance(value, datetime):
        kind = "$localdatetime" if value.tzinfo is None else "$datetime"
        zone = value.tzinfo.key if isinstance(value.tzinfo, ZoneInfo) else None
        text = value.isoformat() + (f"[{zone}]" if zone else "")
    elif isinstance(value, time):
        kind, text = "$localtime" if value.tzinfo is None else "$time", value.isoformat()
    else:
        kind, text = "$date", value.isoformat()
    return {kind: getattr(value, "iso", text)}
