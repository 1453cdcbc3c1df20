"""A group's modifies that have no outcome yet, in the order of the calls."""

import asyncio
import math
from dataclasses import dataclass, field

from ._errors import AbreastError, Message, settle
from ._results import State

_MOST_SKIPPED = 1000


@dataclass
class Change:
    """What `calls` calls do together. `skipped` has the members that a later one has replaced."""

    set: dict[str, Message] = field(default_factory=dict)
    drop: list[str] = field(default_factory=list)
    skipped: list[Message] = field(default_factory=list)
    calls: int = 0

    def applied_to(self, members: dict[str, Message]) -> dict[str, Message]:
        return {name: it for name, it in members.items() if name not in self.drop} | self.set

    def merge(self, later: "Change") -> bool:
        """Merges, unless that would keep from the node a query or a drop that may be faulty."""
        replaced = [name for name in later.set if name in self.set]
        if (
            any(name in self.set or name in self.drop for name in later.drop)
            or any(name in self.drop for name in later.set)
            or any(_query_of(self.set[name]) != _query_of(later.set[name]) for name in replaced)
            or len(self.skipped) + len(replaced) > _MOST_SKIPPED
        ):
            return False
        self.skipped += [self.set[name] for name in replaced]
        self.drop += dict.fromkeys(later.drop)
        self.set |= later.set
        self.calls += 1
        return True


def _query_of(member: Message) -> Message:
    return {**member, "params": None}


class Modifies:
    """One change is under way at a time, because a refusal does not say which one it means.

    Those that wait go as one. A refused one is halved until the call at fault stands alone.
    """

    def __init__(self) -> None:
        self.under_way: Change | None = None
        self.open: list[tuple[Change, asyncio.Future[State]]] = []
        self._most_merged = math.inf

    def add(self, change: Change, outcome: asyncio.Future[State]) -> None:
        if not self.open:
            self._most_merged = math.inf
        self.open.append((change, outcome))

    def begin(self) -> Change | None:
        """Gives the next change to send, unless one is under way or none waits."""
        if self.under_way or not self.open:
            return None
        merged = self.under_way = Change()
        for change, _ in self.open:
            if merged.calls >= self._most_merged or not merged.merge(change):
                break
        return merged

    def took_effect(self, state: State) -> None:
        self._most_merged *= 2
        self._finish(self._end(), state)

    def refused(self, error: AbreastError) -> None:
        calls = self._end()
        self._most_merged = max(1, calls // 2)
        if calls == 1:
            self._finish(1, error)

    def fail_all(self, error: AbreastError) -> None:
        self._finish(len(self.open), error)

    def _end(self) -> int:
        ended, self.under_way = self.under_way, None
        return ended.calls if ended else 0

    def _finish(self, calls: int, outcome: State | AbreastError) -> None:
        finished, self.open = self.open[:calls], self.open[calls:]
        for _, future in finished:
            settle(future, outcome)
