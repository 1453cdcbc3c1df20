"""What the client gives its caller."""

import hashlib
import re
import struct
from collections.abc import Iterable, Iterator, Mapping
from dataclasses import dataclass, field
from typing import Any, Literal, NamedTuple

from ._errors import AbreastError, Message, error_of
from ._frozen import freeze, thaw
from ._values import wrap

Row = tuple[Any, ...]
Status = Literal["connecting", "connected", "reconnecting", "refused", "closed"]


@dataclass(frozen=True)
class Rows:
    """The result of one query."""

    columns: tuple[str, ...]
    rows: tuple[Row, ...]

    def records(self) -> list[dict[str, Any]]:
        """The rows as dictionaries, keyed by column. They are copies, which you may change."""
        return [dict(zip(self.columns, map(thaw, row), strict=True)) for row in self.rows]


@dataclass(frozen=True)
class Page(Rows):
    """Some consecutive rows of a result that has `total` rows at `revision`."""

    revision: int
    time: int
    total: int


@dataclass(frozen=True)
class State:
    """Every member of a group at one revision. A stale state is still exact at its revision."""

    revision: int
    time: int
    members: Mapping[str, Rows | AbreastError]
    stale_reason: str | None
    _queries: Mapping[str, Message] = field(repr=False)

    @property
    def live(self) -> bool:
        return self.stale_reason is None

    def __getitem__(self, name: str) -> Rows:
        """A member's rows. It raises the error of a query that fails on this revision's data."""
        result = self.members[name]
        if isinstance(result, AbreastError):
            raise AbreastError(result.code, result.message)
        return result

    def unchanged(self, *names: str) -> list[dict[str, Any]]:
        """The guards that hold while these members, or all, still have this state's rows."""
        guards = []
        for name in names or self.members:
            guard = thaw(self._queries[name])
            guard["unchanged"] = guard.pop("query", None) or {"name": guard.pop("name")}
            digest = hashlib.sha256(b"".join(_digested(wrap(self[name].rows))))
            guards.append({**guard, "member": name, "digest": digest.hexdigest()})
        return guards


@dataclass(frozen=True)
class Committed:
    """The answer to a commit. `results` has what each of its Cypher changes returned."""

    revision: int
    time: int
    results: tuple[Rows, ...]


@dataclass(frozen=True)
class Revision:
    """What one commit did. Save `place`, and give it to `changes` to go on from here."""

    revision: int
    time: int
    changes: list[dict[str, Any]]
    place: str
    subject: str | None
    write: str | None
    acting_for: str | None


@dataclass(frozen=True)
class ConnectionState:
    """What the connection is doing, the node in use, and the cause of the last trouble."""

    status: Status
    node: str | None
    cause: str | None


class Place(NamedTuple):
    """A revision, with as much as its text says of the history that it belongs to."""

    cluster: str | None
    revision: int
    mark: int | None


def parse_place(place: int | str) -> Place:
    parts = re.fullmatch(r"(?:(.+):)?(\d{1,15})(?:@(\d{1,15}))?", str(place))
    if not parts:
        raise AbreastError("bad_request", f'"{place}" is neither a revision nor the place of one')
    return Place(parts[1], int(parts[2]), int(parts[3]) if parts[3] else None)


def row_of(values: Iterable[object]) -> Row:
    return tuple(map(freeze, values))


def rows_of(member: Message) -> Rows:
    return Rows(tuple(member["columns"]), tuple(map(row_of, member["rows"])))


def result_of(member: Message) -> Rows | AbreastError:
    return error_of(member["error"]) if "error" in member else rows_of(member)


def _digested(value: object) -> Iterator[bytes]:
    """The bytes that stand for a wrapped value in a digest, as docs/protocol.md lists them."""
    match value:
        case None:
            yield b"n"
        case bool():
            yield b"t" if value else b"f"
        case str():
            yield b"s" + value.encode() + b"\xff"
        case int() | float():
            yield b"d" + struct.pack(">d", value + 0.0)
        case list():
            yield b"["
            for part in value:
                yield from _digested(part)
            yield b"]"
        case dict():
            yield b"{"
            for name in sorted(value, key=lambda name: name.encode("utf-16-be")):
                yield from _digested(name)
                yield from _digested(value[name])
            yield b"}"
