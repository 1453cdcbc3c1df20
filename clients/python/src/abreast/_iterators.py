"""Iterators that go on after a wait has been cancelled, where a generator would end in silence."""

import asyncio
import weakref
from abc import abstractmethod
from collections.abc import AsyncIterator, Callable
from typing import TypeVar

from ._call import Call
from ._errors import AbreastError, Message
from ._feed import Feed
from ._results import Page, Revision, State, parse_place, result_of
from ._session import Session
from ._watch import Watch

T = TypeVar("T")


class Reader(AsyncIterator[T]):
    def __init__(self, session: Session) -> None:
        self._session = session
        self._has_ended = False

    @abstractmethod
    async def _next(self) -> T | None:
        """The next item, or None at the end. A cancellation must leave its place as it was."""

    async def __anext__(self) -> T:
        self._session.home.check()
        if self._has_ended or (item := await self._next()) is None:
            raise StopAsyncIteration
        return item

    async def aclose(self) -> None:
        self._has_ended = True


class States(Reader[State]):
    def __init__(self, watch: Watch) -> None:
        super().__init__(watch.session)
        self._watch = watch
        self._given: State | None = None

    async def _next(self) -> State | None:
        watch = self._watch
        while not watch.is_closing:
            if watch.state and watch.state is not self._given:
                self._given = watch.state
                return watch.as_of_now(watch.state)
            if watch.error:
                raise watch.error
            await watch.changed.wait()
        return None


class Pages(Reader[Page]):
    def __init__(
        self, session: Session, asked: Message, size: int, freshness: Callable[[], Message]
    ) -> None:
        super().__init__(session)
        self._asked, self._size, self._freshness = asked, size, freshness
        self._start = 0
        self._answer: asyncio.Future[Message] | None = None

    async def _next(self) -> Page:
        if not self._answer:
            fields = {"members": self._asked, "page": {"from": self._start, "rows": self._size}}
            self._answer = Call(self._session, "query", fields | self._freshness()).begin()
        awaited = self._answer
        await asyncio.wait([awaited])  # Cancelling this leaves the request open.
        if awaited is not self._answer:
            raise RuntimeError("another task was waiting for the same page")
        self._answer = None
        answer = awaited.result()
        result = result_of(answer.pop("members")["rows"])
        if isinstance(result, AbreastError):
            raise result
        revision, total = answer["revision"], answer["total"]
        self._start += len(result.rows)
        self._has_ended |= self._start >= total
        place = {"at": revision, "cluster": self._session.link.cluster}
        self._freshness = lambda: place
        return Page(result.columns, result.rows, revision, answer["time"], total)


class Revisions(Reader[Revision]):
    """Its feed starts at the first wait, and ends once nothing refers to the iterator."""

    def __init__(self, session: Session, after: int | str) -> None:
        super().__init__(session)
        self._after = after
        self._feed: Feed | None = None

    async def _next(self) -> Revision | None:
        if not self._feed:
            self._feed = Feed(self._session, parse_place(self._after))
            self._session.add(self._feed)
            weakref.finalize(self, self._session.home.call_soon, self._feed.close)
        return await self._feed.take()

    async def aclose(self) -> None:
        await super().aclose()
        if self._feed:
            self._feed.close()
