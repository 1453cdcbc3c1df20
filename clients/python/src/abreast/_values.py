"""Python's values as the protocol's JSON, in both directions."""

import json
import math
import re
from collections.abc import Mapping
from dataclasses import dataclass
from datetime import date, time, timedelta
from numbers import Integral
from typing import Any, NoReturn

from ._errors import AbreastError, Message
from ._times import PARSERS, wrap_time

# The rest of a request's 16 MiB is for the fields that are added as it is sent.
MOST_GIVEN_BYTES = (16 << 20) - 256
_MOST_DEPTH = 64
_EXACT_IN_A_DOUBLE = 1 << 53

# The texts that a node takes for numbers. It sends any other as part of a map.
_INT = re.compile(r"-?[0-9]{1,19}")
_DOUBLE = re.compile(r"NaN|-?Infinity|-?[0-9]{1,400}(\.[0-9]{1,400})?([eE][-+]?[0-9]{1,4})?")

_Path = tuple[str | int, ...]


@dataclass(frozen=True)
class Point:
    """A point in a plane or in space."""

    x: float
    y: float
    z: float | None = None


@dataclass(frozen=True)
class GeoPoint:
    """A point on the Earth, in degrees, with an optional height in metres."""

    latitude: float
    longitude: float
    height: float | None = None


def wrap(value: object, path: _Path = ()) -> Any:
    """A copy made of JSON's types alone. What JSON would silently change is refused."""
    if value is None or isinstance(value, str | bool):
        return value
    if isinstance(value, float):
        return value if math.isfinite(value) else {"$double": json.dumps(value)}
    if isinstance(value, int | Integral):
        whole = int(value)
        if not -(1 << 63) <= whole < 1 << 63:
            _refuse(path, "does not fit in 64 bits")
        return whole if abs(whole) <= _EXACT_IN_A_DOUBLE else {"$int": str(whole)}
    if len(path) > _MOST_DEPTH:
        _refuse(path[:4], "is nested too deeply, or holds itself")
    if isinstance(value, list | tuple):
        return [wrap(part, (*path, index)) for index, part in enumerate(value)]
    if isinstance(value, Mapping):
        if not all(isinstance(name, str) for name in value):
            _refuse(path, "has a key that is not a string")
        return {name: wrap(part, (*path, name)) for name, part in value.items()}
    if isinstance(value, date | time | timedelta):
        return wrap_time(value)
    if isinstance(value, Point | GeoPoint):
        return {"$point": wrap(present(**vars(value)), path)}
    _refuse(path, f"is a {type(value).__name__}, which a graph cannot hold")


def _refuse(path: _Path, problem: str) -> NoReturn:
    field = "".join(f"[{step}]" if isinstance(step, int) else f".{step}" for step in path)
    raise AbreastError("bad_request", f'"{field[1:]}" {problem}')


def present(**fields: object) -> Message:
    """The fields that are not None."""
    return {name: value for name, value in fields.items() if value is not None}


def dump(wrapped: object) -> str:
    return json.dumps(wrapped, ensure_ascii=False, separators=(",", ":"))


def request(**fields: object) -> str:
    """A request whose values have been wrapped already."""
    return dump(present(**fields))


def check_size(text: str) -> str:
    """Refuses what a caller has given, unless it fits a request with room to spare."""
    try:
        size = len(text.encode())
    except UnicodeEncodeError:
        raise AbreastError("bad_request", "a string has half of a surrogate pair") from None
    if size > MOST_GIVEN_BYTES:
        problem = f"the request has {size} bytes, past the limit of {MOST_GIVEN_BYTES}"
        raise AbreastError("too_large", problem)
    return text


def decode(text: str) -> Message:
    has_wrapped = '"$' in text
    message: Message = json.loads(text, object_hook=_unwrap if has_wrapped else None)
    if has_wrapped and message["op"] == "changed":
        # The keys of a change's "set" are users' names, which may look like a wrapped value's.
        for revision, raw in zip(message["revisions"], json.loads(text)["revisions"], strict=True):
            for change, sent in zip(revision["do"], raw["do"], strict=True):
                if not isinstance(change.get("set", {}), dict):
                    change["set"] = sent["set"]
    return message


def _unwrap(fields: Message) -> object:
    """What Python's types cannot hold, such as a duration of months, stays wrapped."""
    if len(fields) != 1:
        return fields
    [(kind, content)] = fields.items()
    try:
        if kind == "$point" and isinstance(content, dict):
            return GeoPoint(**content) if "latitude" in content else Point(**content)
        if not isinstance(content, str):
            return fields
        if kind in PARSERS:
            return PARSERS[kind](content)
    except (ValueError, OverflowError, TypeError):
        return fields
    if kind == "$double" and _DOUBLE.fullmatch(content):
        return float(content)
    if kind == "$int" and _INT.fullmatch(content) and -(1 << 63) <= int(content) < 1 << 63:
        return int(content)
    return fields
