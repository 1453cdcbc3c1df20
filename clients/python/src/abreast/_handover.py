"""Takes a client from a node that is stopping, or is outside its zone, to another."""

from typing import TYPE_CHECKING

from . import _clock as clock
from ._connection import Connection
from ._errors import Message
from ._values import request

if TYPE_CHECKING:
    from ._link import Link

# After the client has left, the forerunner keeps the views in use for this long.
_OVERLAP_MS = 1000
# How long the first node has to greet, if there is another to try. Each later one has longer.
_GREETING_MS = 1000
_MOST_REDIALS = 8


class Handover:
    """A second connection, the forerunner, first opens the same groups on the other node.

    The client then takes that connection, and resumes its groups on views that are ready.
    """

    def __init__(self, link: "Link") -> None:
        self._link = link
        self._forerunner: Connection | None = None
        # The node that has greeted the forerunner, until the client leaves for it.
        self._destination: str | None = None
        # Its greeting and the time of that.
        self._greeted: tuple[Message, float] | None = None
        self._ids: list[int] = []
        # The forerunner's groups whose snapshots have yet to arrive.
        self._unready: set[int] = set()
        self._is_taken = self._is_waiting = False
        self._overlap = clock.Timer()
        self._greeting = clock.Timer()

    def begin(
        self, here: str, groups: dict[int, str], offered: str | None = None, redials: int = 0
    ) -> None:
        """`groups` has the requests that start them anew. With `offered`, the client may stay."""
        self.close()
        self._is_waiting = True
        unready = self._unready = set(groups)

        def dial_again() -> None:
            if offered:
                self.close()
            else:
                self.begin(here, groups if redials < _MOST_REDIALS else {}, None, redials + 1)

        def on_hello(hello: Message, forerunner: Connection) -> None:
            self._greeting.cancel()
            if hello.get("shared_by") and hello["node"] == here:
                dial_again()
                return
            self._greeted = hello, clock.now()
            self._ids = list(groups)
            self._destination = forerunner.node
            for subscribe in groups.values():
                forerunner.send(subscribe)
            if not groups:
                self._end_wait()

        def on_message(message: Message, forerunner: Connection) -> None:
            if message["op"] == "hello":
                on_hello(message, forerunner)
            elif message["op"] == "node_lag" and offered and self._is_waiting:
                on_lost()
            elif message["op"] == "snapshot" and message["id"] in unready:
                unready.remove(message["id"])
                if not unready:
                    self._end_wait()
            elif message["op"] == "stopping":
                self._destination = None
                forerunner.end("is stopping")

        def on_lost() -> None:
            # A node that has gone stays in the hints for a while.
            if self._is_waiting and not self._destination:
                dial_again()
                return
            self.close()
            self._is_waiting &= not offered
            self._end_wait()

        node = offered or (self._choose(is_redial=redials > 0) if groups else None)
        if not node:
            self._end_wait()
            return
        self._forerunner = self._link.dial_aside(node, on_message, on_lost)

        def on_silence() -> None:
            self._link.nodes.failed(node)
            if self._choose(is_redial=True):
                dial_again()

        if not offered:
            self._greeting.set(_GREETING_MS * (redials + 1), on_silence)

    def on_left(self) -> str | None:
        """The client has left its node. Returns where it should go, if a forerunner is there."""
        if self._is_overlapping:
            return None
        to, self._destination = self._destination, None
        self._is_waiting = False
        if to:
            self._overlap.set(_OVERLAP_MS, self.release)
        else:
            self.close()
        return to

    def take(self) -> tuple[Connection, Message, float] | None:
        """The forerunner, its greeting and the age of that, if the client has left for it.

        Its answers would wait behind snapshots that have yet to arrive, so it then dials, if a
        dial is sure to reach that node.
        """
        if not (self._forerunner and self._is_overlapping and self._greeted):
            return None
        if self._unready and not self._greeted[0].get("shared_by"):
            return None
        taken, self._forerunner = self._forerunner, None
        self._is_taken = True
        return taken, self._greeted[0], clock.now() - self._greeted[1]

    def give_way(self) -> bool:
        """The client has found no room. Says whether a forerunner held some, which is now free."""
        held_room = self._is_overlapping or self._is_taken
        if held_room:
            self.close()
        return held_room

    def release(self) -> None:
        """Ends the forerunner's groups, also if they are on the client's own connection."""
        for group in self._ids if self._is_taken else []:
            self._link.send(request(op="unsubscribe", id=group))
        self.close()

    def close(self) -> None:
        self._overlap.cancel()
        self._greeting.cancel()
        if self._forerunner:
            self._forerunner.close()
        self._forerunner = self._destination = self._greeted = None
        self._is_taken = False

    def _choose(self, is_redial: bool) -> str | None:
        link = self._link
        return (
            link.nodes.besides(link.node, best_hints=1)
            or (link.node if link.shared_by > 1 else None)
            or (link.nodes.hint_besides(link.node) if is_redial else None)
        )

    @property
    def _is_overlapping(self) -> bool:
        return self._forerunner is not None and self._overlap.is_set

    def _end_wait(self) -> None:
        if self._is_waiting:
            self._link.send(request(op="leave"))
        self._is_waiting = False
