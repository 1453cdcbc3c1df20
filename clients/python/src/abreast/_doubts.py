"""Whether a commit may have applied, and so whether it may be sent again."""

import math
from typing import NamedTuple

from ._users import User

# A cluster forgets a writer that has been idle for 24 hours. The rest allows for its clocks.
_RESEND_MS = 20 * 3_600_000
_CLOCK_ALLOWANCE_MS = 4 * 3_600_000
_MOST_REMEMBERED = 100_000

Key = tuple[str, int | None]


class Occasion(NamedTuple):
    """When and as whom an attempt is made. Either local clock may stand still in a sleep."""

    monotonic_time: float
    unix_time: float
    cluster_time: float
    revision_time: float
    writers: str | None


class Doubt:
    """What is known of the attempts with one writer and `seq`."""

    def __init__(self, is_assumed: bool = False) -> None:
        self.calls = 0
        # The latest that any attempt has had.
        self.last_deadline: float = 0
        # Whether there may be an attempt of which this client knows nothing.
        self.is_assumed = is_assumed
        # That of the first call that assumed an attempt, which is taken to be that user's.
        self.assumed_user: User | None = None
        self._may_have_applied = False
        self._in_flight = 0
        self._first: Occasion | None = None

    @property
    def may_apply(self) -> bool:
        return self.is_assumed or self.may_own_apply

    @property
    def may_own_apply(self) -> bool:
        return self._may_have_applied or self._in_flight > 0

    def has_changed_scope(self, now: Occasion, user: User) -> bool:
        """Whether the cluster would look for the key among another subject's writers."""
        if self.assumed_user and self.assumed_user.subject != user.subject:
            return True
        return self._first_or(now).writers != now.writers

    def is_old(self, now: Occasion) -> bool:
        """Whether the cluster may have forgotten the writer. One time of day could be wrong."""
        first = self._first_or(now)
        return now.monotonic_time - first.monotonic_time >= _RESEND_MS or (
            now.unix_time - first.unix_time >= _RESEND_MS and self.is_overdue(now)
        )

    def is_overdue(self, now: Occasion) -> bool:
        return now.cluster_time - self._first_or(now).cluster_time >= _RESEND_MS

    def has_expired(self, now: Occasion) -> bool:
        """Whether every attempt is too late to apply."""
        last = self.last_deadline
        return now.revision_time > last or now.cluster_time - _CLOCK_ALLOWANCE_MS > last

    def deadline(self, now: Occasion) -> float:
        """It passes before the cluster can forget the first attempt."""
        first = self._first_or(now)
        if math.isnan(first.cluster_time):
            return math.inf
        # Revision time never goes back, so it may be ahead of the cluster's clock.
        return math.floor(max(first.cluster_time, first.revision_time)) + _RESEND_MS

    def attempt_began(self, now: Occasion) -> None:
        self._first = self._first_or(now)
        self._in_flight += 1

    def attempt_ended(self, may_have_applied: bool) -> None:
        self._in_flight -= 1
        self._may_have_applied |= may_have_applied

    def _first_or(self, now: Occasion) -> Occasion:
        """That of the first attempt that may apply."""
        return self._first if self.may_own_apply and self._first else now


class Doubts:
    """Those about commits that bring their own writer, since a later call may repeat one."""

    def __init__(self) -> None:
        self._by_key: dict[Key, Doubt] = {}
        self._has_forgotten = False

    def may_apply(self, key: Key) -> bool:
        doubt = self._by_key.get(key)
        return doubt.may_apply if doubt else self._has_forgotten

    def join(self, key: Key) -> Doubt:
        doubt = self._by_key.setdefault(key, Doubt(self._has_forgotten))
        doubt.calls += 1
        return doubt

    def leave(self, key: Key, doubt: Doubt, is_settled: bool) -> None:
        doubt.calls -= 1
        if self._by_key.get(key) is not doubt:
            return
        if is_settled or not (doubt.calls or doubt.may_apply):
            del self._by_key[key]
        elif not doubt.calls and len(self._by_key) > _MOST_REMEMBERED:
            del self._by_key[key]
            self._has_forgotten = True
