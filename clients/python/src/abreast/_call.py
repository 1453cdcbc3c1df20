"""A request with one answer, sent again until that comes or the time is up."""

import asyncio

from . import _clock as clock
from ._errors import AbreastError, Message, settle
from ._quarantine import Quarantine
from ._session import Operation, Session
from ._values import check_size, dump, wrap

# Longer than an election, during which no other node could do better.
_MOVE_AFTER_MS = 1500
# For each further node, once the trouble has outlasted an election.
_LATER_MOVE_AFTER_MS = 300
_ANSWERS = {"query": "result", "explain": "explained", "commit": "committed"}


class Call(Operation):
    def __init__(self, session: Session, op: str, fields: Message) -> None:
        super().__init__(session)
        self.id = session.new_id()
        self.text = check_size(dump({**wrap(fields), "op": op, "id": self.id}))
        self.quarantine = None if op == "commit" else Quarantine()
        self.answer: asyncio.Future[Message] = asyncio.Future()
        self.in_flight = False
        self.timeout = clock.Timer()
        self.last_refusal: AbreastError | None = None
        self._answer_op = _ANSWERS[op]
        self._first_sent_here: float | None = None
        self._move_after_ms = _MOVE_AFTER_MS

    def begin(self) -> asyncio.Future[Message]:
        self.timeout.set(self.session.timeout_ms, self._time_out)
        self.session.add(self)
        return self.answer

    def _time_out(self) -> None:
        cause = self.session.link.state.cause or "no node has answered yet"
        problem = "the node is slow" if self.in_flight else cause
        error = AbreastError(
            "unavailable", f"no answer in {self.session.timeout_ms:.0f} ms: {problem}"
        )
        self.session.fail(self, self.last_refusal or error)

    def attempt(self) -> tuple[int, str] | None:
        return self.sending(self.text)

    def sending(self, text: str) -> tuple[int, str]:
        if self._first_sent_here is None:
            self._first_sent_here = clock.now()
        self.in_flight = True
        return self.id, text

    def end_attempt(self, may_have_applied: bool) -> None:
        self.in_flight = False

    def receive(self, message: Message) -> None:
        if message["op"] == self._answer_op:
            self.session.remove(self)
            self.timeout.cancel()
            self.succeed(message)

    def succeed(self, message: Message) -> None:
        settle(self.answer, message)

    def refused(self, error: AbreastError) -> bool:
        self.end_attempt(may_have_applied=error.code == "unknown_outcome")
        if error.code == "out_of_order":
            return False
        self.last_refusal = error
        waited_ms = clock.now() - (self._first_sent_here or 0)
        # Moving sends every call again, which would feed an overload.
        return error.code != "overloaded" and waited_ms >= self._move_after_ms

    def disconnected(self, reason: str) -> None:
        self.end_attempt(may_have_applied=True)
        self._first_sent_here = None
        if self.last_refusal:
            self._move_after_ms = _LATER_MOVE_AFTER_MS

    def failed(self, error: AbreastError, answered: bool) -> None:
        self.timeout.cancel()
        settle(self.answer, error)
