"""The event loop to which a client belongs."""

import asyncio
import functools
import inspect
import sys
from collections import deque
from collections.abc import Awaitable, Callable, Coroutine
from concurrent.futures import Future
from contextlib import suppress
from typing import Any, ParamSpec, TypeVar

T = TypeVar("T")
P = ParamSpec("P")
Pending = Coroutine[Any, Any, T]


class Home:
    def __init__(self) -> None:
        self.loop = asyncio.get_running_loop()
        self._handed_over: deque[Callable[[], None]] = deque()

    @property
    def is_current(self) -> bool:
        return _running_loop() is self.loop

    def check(self) -> None:
        """Refuses a call that nothing would ever answer."""
        if self.loop.is_closed() or (_running_loop() and not self.loop.is_running()):
            raise RuntimeError("the client's event loop has stopped; make a client in each loop")

    def begin(self, start: Callable[[], Awaitable[T]]) -> Callable[[], Awaitable[T]]:
        """Starts a call now, or in its turn if the caller is outside the loop.

        The function that it returns gives the outcome to await.
        """
        self.check()
        if self.is_current:
            self.catch_up()
            outcome = start()
            return lambda: outcome

        started: Future[Awaitable[T]] = Future()

        def start_in_turn() -> None:
            try:
                started.set_result(start())
            except Exception as error:
                started.set_exception(error)

        async def finish() -> T:
            return await started.result()

        self._handed_over.append(start_in_turn)
        self.loop.call_soon_threadsafe(self.catch_up)
        finished = asyncio.run_coroutine_threadsafe(finish(), self.loop)
        return lambda: asyncio.wrap_future(finished)

    def catch_up(self) -> None:
        """Starts the calls that were made outside the loop, so that none inside overtakes them."""
        while self._handed_over and self.is_current:
            self._handed_over.popleft()()

    def call_soon(self, action: Callable[[], object]) -> None:
        """Any thread may call this. It does nothing once the loop has been closed."""
        with suppress(RuntimeError):
            self.loop.call_soon_threadsafe(action)


def raises_when_awaited(call: Callable[P, Pending[T]]) -> Callable[P, Pending[T]]:
    """Makes a function that returns a coroutine fail as an `async def` does."""

    async def fail(error: Exception) -> T:
        raise error

    @functools.wraps(call)
    def guarded(*arguments: P.args, **options: P.kwargs) -> Pending[T]:
        try:
            return call(*arguments, **options)
        except Exception as error:
            return fail(error)

    # Mocks of a client are awaitable only where they find a coroutine function.
    if sys.version_info >= (3, 12):
        inspect.markcoroutinefunction(guarded)
    else:
        vars(guarded)["_is_coroutine"] = vars(asyncio.coroutines)["_is_coroutine"]
    return guarded


def _running_loop() -> asyncio.AbstractEventLoop | None:
    try:
        return asyncio.get_running_loop()
    except RuntimeError:
        return None
