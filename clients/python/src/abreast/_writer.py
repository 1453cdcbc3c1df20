"""Names a client's commits, and keeps those that are open in the order in which they apply.

Commits are pipelined. Each attempt names the open commit before it, and the log turns it away with
`out_of_order` until that one has an outcome. One refusal thus wastes every attempt behind it. So
it narrows the line to a window at its front, which each answer widens by one.
"""

import itertools
import math
import secrets

from ._doubts import Doubts
from ._session import Operation

_FIRST_WINDOW = 4


class Writer:
    def __init__(self) -> None:
        # Nodes know a name of this form as one that nobody can guess.
        self.name = f"w-{secrets.token_hex(12)}"
        self.next_seq = itertools.count(1).__next__
        self.next_attempt = itertools.count(1).__next__
        self.doubts = Doubts()
        self.first: Turn | None = None
        self.last: Turn | None = None
        # How far past the first open commit's `seq` others may be sent.
        self.window = math.inf
        # The first commit that the window has held back since it last moved.
        self.held: Turn | None = None


class Turn:
    """One commit's place in the line."""

    def __init__(self, writer: Writer, seq: int, operation: Operation) -> None:
        self.seq = seq
        self.operation = operation
        self.before = writer.last
        self.after: Turn | None = None
        self._writer = writer
        self._in_flight = self._was_early = False
        self._attempt = 0
        if self.before:
            self.before.after = self
        else:
            writer.first = self
        writer.last = self

    def take(self) -> bool:
        """Begins an attempt, unless the log would only turn it away, and says whether it did."""
        before, writer = self.before, self._writer
        if before and not before._in_flight:
            return False
        if before and self._was_early and before._attempt < self._attempt:
            return False
        if self.seq - (writer.first or self).seq >= writer.window:
            if not writer.held or self.seq < writer.held.seq:
                writer.held = self
            return False
        self._in_flight = True
        self._attempt = writer.next_attempt()
        return True

    def refused(self, was_early: bool) -> None:
        self._in_flight, self._was_early = False, was_early
        self._writer.window = _FIRST_WINDOW

    def disconnected(self) -> None:
        self._in_flight = self._was_early = False

    def leave(self, answered: bool) -> Operation | None:
        """Gives the commit that was waiting for the window to move."""
        writer = self._writer
        if self.before:
            self.before.after = self.after
        else:
            writer.first = self.after
        if self.after:
            self.after.before = self.before
        else:
            writer.last = self.before
        writer.window = writer.window + answered if writer.first else math.inf
        held, writer.held = writer.held, None
        return held.operation if held else None
