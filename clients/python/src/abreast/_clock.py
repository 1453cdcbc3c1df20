"""The client's only sources of time, all in milliseconds."""

import asyncio
import random
import time
from collections.abc import Callable


def now() -> float:
    return time.monotonic() * 1000


def unix() -> float:
    return time.time() * 1000


def call_later(ms: float, action: Callable[[], object]) -> asyncio.Handle:
    return asyncio.get_running_loop().call_later(ms / 1000, action)


def backoff(first_ms: float, most_ms: float, failures: int) -> float:
    """A wait that doubles with each failure, drawn at random so that clients don't act in step."""
    return random.uniform(1, min(most_ms, first_ms * 2 ** min(failures, 30)))


class Timer:
    """At most one pending action. Setting another replaces it."""

    _handle: asyncio.Handle | None = None

    @property
    def is_set(self) -> bool:
        return self._handle is not None

    def set(self, ms: float, action: Callable[[], object]) -> None:
        def fire() -> None:
            self._handle = None
            action()

        self.cancel()
        self._handle = call_later(ms, fire)

    def cancel(self) -> None:
        if self._handle:
            self._handle.cancel()
        self._handle = None
