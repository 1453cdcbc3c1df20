"""Decides when a client should leave a node that says it lags."""

import math
import random
from collections.abc import Callable

from . import _clock as clock
from ._connection import Connection

_LATE_MS = 1500
_TICK_MS = 50
# After an election, all nodes recover at about the same time, so none is better.
_PROOF_MS = 200
_SCOUT_MS = 1500
_FIRST_REST_MS = 1000
_MOVE_REST_FACTOR = 16
_LONGEST_REST_MS = 32_000


class Lookout:
    """A move is no use if the whole cluster is slow, so an idle connection first finds a well node.

    That connection is the scout.
    """

    def __init__(
        self, dial: Callable[[], Connection | None], follow: Callable[[str, str], None]
    ) -> None:
        self._dial = dial
        self._follow = follow
        self._scout: Connection | None = None
        self._lag_ms = self._scouted_at = self._rest_ms = 0.0
        self._well_since = math.inf
        self._rest_until = -math.inf
        self._timer = clock.Timer()

    @property
    def is_late(self) -> bool:
        return self._lag_ms >= _LATE_MS

    def on_lag(self, ms: float) -> None:
        self._lag_ms = ms
        self._review()

    def on_scout_lag(self, ms: float) -> None:
        self._well_since = clock.now() if ms == 0 else math.inf

    def recall(self) -> None:
        if self._scout:
            self._scout.close()
        self._scout = None
        self._well_since = math.inf

    def _review(self) -> None:
        self._timer.cancel()
        if not self.is_late:
            self.recall()
            return
        now = clock.now()
        if self._scout and now - self._well_since >= _PROOF_MS:
            # If the load that made the node lag moves with its clients, they must not go round.
            self._rest(self._rest_ms * _MOVE_REST_FACTOR)
            reason = f"lagged by {self._lag_ms:.0f} ms, while another node was well"
            self._follow(self._scout.node, reason)
            return
        if now - self._scouted_at >= _SCOUT_MS:
            self.recall()
        if not self._scout and now >= self._rest_until:
            is_new_trouble = now - self._rest_until >= _LONGEST_REST_MS
            self._rest(_FIRST_REST_MS if is_new_trouble else self._rest_ms * 2)
            self._scouted_at = now
            self._scout = self._dial()
        self._timer.set(_TICK_MS if self._scout else self._rest_until - now, self._review)

    def _rest(self, ms: float) -> None:
        self._rest_ms = min(ms, _LONGEST_REST_MS)
        self._rest_until = clock.now() + self._rest_ms * random.uniform(0.5, 1)
