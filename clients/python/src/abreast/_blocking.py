"""The client for blocking code, which runs the one for asyncio on a thread of its own."""

import asyncio
import os
import threading
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator, Sequence
from concurrent.futures import CancelledError, Future
from contextlib import suppress
from typing import Self, TypeVar, Unpack

from ._client import AsyncClient, AsyncGroup, CommitOptions, Json, Member, Members, is_in_doubt
from ._errors import AbreastError, ClientThread, closed_error
from ._link import Options
from ._results import Committed, ConnectionState, Page, Revision, State

T = TypeVar("T")


class _Loop:
    """An event loop that any other thread of this process can wait on."""

    def __init__(self) -> None:
        self._loop = asyncio.new_event_loop()
        self._pid = os.getpid()
        self._lock = threading.Lock()
        self.is_stopped = False
        self._thread = ClientThread(target=self._run, name="abreast", daemon=True)
        self._thread.start()

    def _run(self) -> None:
        self._loop.run_forever()
        # The client has been closed, so every task is about to end.
        if tasks := asyncio.all_tasks(self._loop):
            self._loop.run_until_complete(asyncio.wait(tasks))
        self._loop.run_until_complete(self._loop.shutdown_asyncgens())
        self._loop.close()

    def wait(self, start: Callable[[], Awaitable[T]]) -> T:
        async def run() -> T:
            return await start()

        self._check_caller()
        with self._lock:
            if self.is_stopped:
                raise closed_error()
            outcome: Future[T] = asyncio.run_coroutine_threadsafe(run(), self._loop)
        try:
            return outcome.result()
        except CancelledError:
            raise closed_error() from None
        finally:
            outcome.cancel()  # The wait may have been interrupted.

    def call(self, action: Callable[[], T]) -> T:
        async def run() -> T:
            return action()

        return self.wait(run)

    def stop(self, last: Callable[[], None]) -> None:
        def finish() -> None:
            last()
            self._loop.stop()

        self._check_caller()
        with self._lock:
            if not self.is_stopped:
                self.is_stopped = True
                self._loop.call_soon_threadsafe(finish)
        self._thread.join()

    def _check_caller(self) -> None:
        if os.getpid() != self._pid:
            raise RuntimeError("a client does not survive a fork; make one in each process")
        if threading.current_thread() is self._thread:
            raise RuntimeError("a listener runs on the client's thread, so it cannot wait for it")


class BlockingReader(Iterator[T]):
    """Goes on after a wait that failed or was interrupted, where a generator would end in silence.

    Closing the client ends an endless source, and fails any other.
    """

    def __init__(self, loop: _Loop, source: AsyncIterator[T], *, is_endless: bool = False) -> None:
        self._loop = loop
        self._source: AsyncIterator[T] | None = source
        self._is_endless = is_endless
        self._lock = threading.Lock()
        self._item: T | None = None

    async def _fetch(self) -> None:
        """An item that comes just as the wait is interrupted stays for the next wait."""
        if self._item is None and self._source is not None:
            self._item = await anext(self._source, None)

    def __next__(self) -> T:
        with self._lock:
            if self._source is None:
                raise StopIteration
            try:
                self._loop.wait(self._fetch)
            except AbreastError:
                if not (self._is_endless and self._loop.is_stopped):
                    raise
            item, self._item = self._item, None
            if item is None:
                self.close()
                raise StopIteration
            return item

    def close(self) -> None:
        """The loop closes the source once nothing refers to it."""
        self._source = None


class Group:
    """A watched group. Its methods are those of `AsyncGroup`."""

    def __init__(self, loop: _Loop, group: AsyncGroup) -> None:
        self._loop = loop
        self._group = group

    @property
    def state(self) -> State | None:
        return self._group.state

    def __iter__(self) -> BlockingReader[State]:
        return BlockingReader(self._loop, self._group.__aiter__(), is_endless=True)

    def sync(self, revision: int | None = None) -> State:
        return self._loop.wait(lambda: self._group.sync(revision))

    def modify(self, set: Members | None = None, drop: Sequence[str] = ()) -> State:
        return self._loop.wait(lambda: self._group.modify(set, drop))

    def pause(self) -> None:
        self._loop.call(self._group.pause)

    def resume(self) -> None:
        self._loop.call(self._group.resume)

    def close(self) -> None:
        with suppress(AbreastError):  # Closing the client has closed its groups.
            self._loop.call(self._group.close)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()


class Client:
    """A connection to a cluster, with the methods of `AsyncClient`. Threads may share it."""

    def __init__(self, urls: str | Sequence[str], **options: Unpack[Options]) -> None:
        self._loop = _Loop()
        try:
            self._client = self._loop.call(lambda: AsyncClient(urls, **options))
        except BaseException:
            self._loop.stop(lambda: None)
            raise

    @property
    def cluster(self) -> str | None:
        return self._client.cluster

    @property
    def connection(self) -> ConnectionState:
        return self._client.connection

    def place_of(self, revision: int) -> str:
        return self._client.place_of(revision)

    def commit(self, *changes: Json, **options: Unpack[CommitOptions]) -> Committed:
        try:
            return self._loop.wait(lambda: self._client.commit(*changes, **options))
        except AbreastError as error:
            # A loop that has stopped refuses the call without asking what came before it.
            if error.code == "unavailable" and is_in_doubt(self._client, options):
                problem = f"an earlier attempt of this commit may or may not apply: {error.message}"
                raise AbreastError("unknown_outcome", problem) from None
            raise

    def query(
        self, members: Members, *, min: int | str | None = None, at: int | str | None = None
    ) -> State:
        return self._loop.wait(lambda: self._client.query(members, min=min, at=at))

    def query_pages(
        self,
        member: str | Member,
        *,
        size: int = 10_000,
        min: int | str | None = None,
        at: int | str | None = None,
    ) -> BlockingReader[Page]:
        return BlockingReader(
            self._loop, self._client.query_pages(member, size=size, min=min, at=at)
        )

    def explain(self, members: Members) -> dict[str, str]:
        return self._loop.wait(lambda: self._client.explain(members))

    def watch(
        self,
        members: Members,
        on_state: Callable[[State], object] | None = None,
        *,
        every_ms: int = 0,
    ) -> Group:
        group = self._loop.call(lambda: self._client.watch(members, on_state, every_ms=every_ms))
        return Group(self._loop, group)

    def changes(self, after: int | str) -> BlockingReader[Revision]:
        return BlockingReader(self._loop, self._client.changes(after), is_endless=True)

    def close(self) -> None:
        self._loop.stop(self._client.close)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()
