"""Keeps a query that may have killed a node from being carried straight to the next."""

from typing import NamedTuple

from . import _clock as clock

# Exhausting a node takes time. A request that it had for less may merely have been in flight.
_LONG_WORK_MS = 500
# Long enough for a supervisor to start a node again.
_FIRST_HOLD_MS = 10_000
_MOST_DOUBLINGS = 5


class Loss(NamedTuple):
    """The end of a connection that the client did not choose."""

    node_name: str
    heard_at: float
    is_draining: bool


class Quarantine:
    def __init__(self) -> None:
        self.answered()

    def started(self) -> None:
        self._working_since: float | None = clock.now()

    def answered(self) -> None:
        self._working_since = None
        self._losses = 0
        self._held_until = 0.0
        # The last node that was lost with the queries, and the last that died or fell silent.
        self._lost_node: str | None = None
        self._failed_node: str | None = None

    def disconnected(self, loss: Loss | None) -> None:
        if loss and self._working_since is not None:
            is_repeat = not loss.is_draining and self._failed_node not in (None, loss.node_name)
            if loss.heard_at - self._working_since >= _LONG_WORK_MS or is_repeat:
                hold_ms = _FIRST_HOLD_MS << min(self._losses, _MOST_DOUBLINGS)
                self._held_until = clock.now() + hold_ms
                self._losses += 1
            self._lost_node = loss.node_name
            if not loss.is_draining:
                self._failed_node = loss.node_name
        self._working_since = None

    def hold_ms(self, node_name: str) -> float:
        """How long the queries must wait before they go to this node."""
        return 0 if node_name == self._lost_node else max(0, self._held_until - clock.now())
