"""Every revision after a place, once each and in order."""

import asyncio
from collections import deque

from ._errors import AbreastError, Message, ProtocolError
from ._history_search import HistorySearch
from ._results import Place, Revision
from ._session import Session, Subscription
from ._values import request

# Past this many revisions and changes that wait for the reader, the feed stops receiving.
_MOST_WAITING = 10_000
# This much of a message weighs as one more change.
_LENGTH_A_CHANGE = 2048


class Feed(Subscription):
    def __init__(self, session: Session, after: Place) -> None:
        super().__init__(session)
        self._cluster, self._last, self._mark = after
        self._search = HistorySearch(session)
        self._waiting: deque[tuple[Revision, int]] = deque()
        self._weight = 0
        # What has come of the next revision: its changes, and the length of their text.
        self._changes: list[Message] = []
        self._length = 0.0
        self._error: AbreastError | None = None
        self._changed = asyncio.Event()

    async def take(self) -> Revision | None:
        """The next revision, or None once closed. An error comes after the revisions before it."""
        while not self.is_closing:
            if self._waiting:
                revision, weight = self._waiting.popleft()
                self._weight -= weight
                if self._weight < _MOST_WAITING / 2:
                    self.session.resume(self)
                return revision
            if self._error:
                raise self._error
            self._changed.clear()
            await self._changed.wait()
        return None

    def attempt(self) -> tuple[int, str] | None:
        cluster = self.session.link.cluster
        self._cluster = self._cluster or cluster
        if self._cluster != cluster:
            problem = f"the place is in cluster {self._cluster}, not {cluster}"
            advice = "after a restore, start from a new export"
            self.session.fail(self, AbreastError("wrong_cluster", f"{problem}; {advice}"))
            return None
        self._search.note_sources()
        self._changes, self._length = [], 0
        new_id = self.session.new_id()
        text = request(op="changes", id=new_id, after=self._last, mark=self._mark, parts=True)
        return new_id, text

    def receive(self, message: Message) -> None:
        self.is_served = True
        self.session.link.confirm_working()
        if message["op"] == "subscribed" and self._mark is None:
            self._mark = message.get("mark")
        revisions = message["revisions"] if message["op"] == "changed" else []
        for part in revisions:
            if part["revision"] != self._last + 1:
                raise ProtocolError(f"the change feed went from {self._last} to {part['revision']}")
            self._length += self.session.link.message_length / len(revisions)
            self._changes += part["do"]
            if not (message.get("more") and part is revisions[-1]):
                self._keep(part)
        if self._weight > _MOST_WAITING:
            self.session.pause(self)

    def _keep(self, end: Message) -> None:
        self._last, self._mark = end["revision"], end.get("mark")
        self._search = HistorySearch(self.session, after_revision=True)
        place = f"{self._cluster}:{self._last}" + ("" if self._mark is None else f"@{self._mark}")
        author = end.get("subject"), end.get("write"), end.get("for")
        revision = Revision(self._last, end["time"], self._changes, place, *author)
        weight = 1 + len(self._changes) + int(self._length // _LENGTH_A_CHANGE)
        self._changes, self._length = [], 0
        self._weight += weight
        self._waiting.append((revision, weight))
        self._changed.set()

    def elsewhere(self, error: AbreastError) -> float | None:
        if error.code != "compacted":
            return None
        self.is_served = False
        return self._search.on_refusal(error)

    def refused(self, error: AbreastError) -> bool:
        self.is_served = False
        return True

    def disconnected(self, reason: str) -> None:
        self.is_served = False

    def failed(self, error: AbreastError, answered: bool) -> None:
        self._error = error
        self._changed.set()
