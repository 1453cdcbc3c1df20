"""Notices that pushes wait on their way: in a proxy, or behind the program's own work."""

import math
from collections.abc import Callable

from . import _clock as clock

# How late a push may be, and how long a round trip may take, while groups count as live.
_LATE_MS = 1500
# A probe follows this much text, and this much time, with no sign that messages come promptly.
_UNTIMED_LENGTH = 2048
_UNTIMED_MS = 500


class Delay:
    """A push is late if it took much longer than the quickest so far, going by its `time`.

    The two clocks may be at fault instead, so a probe decides: its answer queues behind the same
    pushes. First snapshots and results tell nothing by their time, so a probe also goes while
    those arrive, but groups stay live until it is overdue. The methods that return a bool say
    whether `is_late` has changed.
    """

    def __init__(self, probe: Callable[[], int]) -> None:
        self.is_late = False
        self._probe = probe
        self._probe_id: int | None = None
        self._probed_at = math.inf
        # The least gaps between a time and its arrival, which are mostly that of the clocks.
        self._usual_gap_ms = self._commit_gap_ms = self._last_gap_ms = math.inf
        self._last_time = self._in_time_at = -math.inf
        self._timed_revision = -1
        self._untimed_length = 0

    def on_push(self, revision: int, time: int, is_news: bool, lags: bool, held_ms: int) -> bool:
        """`is_news` means that a node sends such a push as soon as `held_ms` lets it."""
        gap_ms = clock.now() - time
        # The cluster's time stands still after a leader with a fast clock.
        has_advanced = time > self._last_time
        if has_advanced:
            self._last_time, self._timed_revision = time, revision
        # One commit's pushes may queue behind each other. A slow group's is late by itself.
        is_timed = has_advanced or (revision == self._timed_revision and not lags)
        self._usual_gap_ms = min(self._usual_gap_ms, gap_ms)
        if not is_news or not is_timed:
            return False
        self._last_gap_ms = max(gap_ms - held_ms, self._usual_gap_ms)
        waited_ms = self._last_gap_ms - self._usual_gap_ms
        if waited_ms <= _UNTIMED_MS:
            self.note_in_time()
        return self.on_wait(waited_ms)

    def on_committed(self, time: int) -> None:
        """No push waits behind an answer that is in time."""
        gap_ms = clock.now() - time
        self._commit_gap_ms = min(self._commit_gap_ms, self._usual_gap_ms, gap_ms)
        if gap_ms - self._commit_gap_ms <= _UNTIMED_MS:
            self.note_in_time()

    def on_message(self, length: int) -> bool:
        self._untimed_length += length
        return self.on_wait(clock.now() - max(self._probed_at, self._in_time_at))

    def probe_if_due(self, has_groups: Callable[[], bool]) -> None:
        is_untimed = self._probe_id is None and self._untimed_length >= _UNTIMED_LENGTH
        if is_untimed and clock.now() - self._in_time_at >= _UNTIMED_MS and has_groups():
            self._send()

    def on_wait(self, ms: float) -> bool:
        if self.is_late or ms <= _LATE_MS:
            return False
        self.is_late = True
        if self._probe_id is None:
            self._send()
        return True

    def on_answer(self, request_id: int) -> bool:
        if request_id != self._probe_id:
            return False
        if clock.now() - self._probed_at > _LATE_MS:
            self._send()
            return False
        was_late = self.is_late
        self.reset()
        self.note_in_time()
        self._commit_gap_ms = math.inf
        if was_late:
            self._usual_gap_ms = self._last_gap_ms
        return was_late

    def reset(self) -> None:
        self._probe_id, self._probed_at = None, math.inf
        self.is_late = False
        self._untimed_length = 0

    def note_in_time(self) -> None:
        self._in_time_at = clock.now()
        self._untimed_length = 0

    def _send(self) -> None:
        self._probe_id, self._probed_at = self._probe(), clock.now()
