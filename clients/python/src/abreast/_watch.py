"""The state behind a group."""

import asyncio
from collections.abc import Callable
from dataclasses import replace

from . import _clock as clock
from ._errors import AbreastError, Message, ProtocolError, error_of, log, settle, tell
from ._frozen import FrozenDict
from ._modifies import Change, Modifies
from ._pushes import apply_push
from ._quarantine import Quarantine
from ._results import State
from ._session import Session, Subscription
from ._values import check_size, dump, request

# A lagging group is told so each second, and never that it has caught up.
_LAG_OVER_MS = 1500


class Watch(Subscription):
    """The members, the fingerprint and the mark always describe the state, as a resume needs."""

    is_group = True
    quarantine: Quarantine

    def __init__(
        self,
        session: Session,
        members: dict[str, Message],
        every_ms: int,
        on_state: Callable[[State], object] | None,
    ) -> None:
        super().__init__(session)
        check_size(dump(members))
        if not isinstance(every_ms, int):
            raise AbreastError("bad_request", "every_ms takes a whole number of milliseconds")
        self.state: State | None = None
        self.error: AbreastError | None = None
        # It is set when the state changes or the group ends, and then replaced.
        self.changed = asyncio.Event()
        self.quarantine = Quarantine()
        self._members = members
        self._every_ms = every_ms
        self._on_state = on_state
        self._fingerprint: str | None = None
        self._mark: int | None = None
        self._modifies = Modifies()
        self._syncs: dict[asyncio.Future[State], int] = {}
        # The modifies that have taken effect in the current attempt.
        self._version = 0
        self._is_caught_up = False
        self._lag: str | None = None
        self._lag_heard_at = 0.0

    def attempt(self) -> tuple[int, str]:
        after = self.state.revision if self.state else None
        return self._subscribe(after=after, mark=self._mark, fingerprint=self._fingerprint)

    def attempt_anew(self) -> tuple[int, str]:
        return self._subscribe()

    def _subscribe(self, **resume: object) -> tuple[int, str]:
        new_id, gap = self.session.new_id(), self._every_ms or None
        text = request(op="subscribe", id=new_id, **resume, every_ms=gap, members=self._members)
        return new_id, text

    def receive(self, message: Message) -> None:
        if message["op"] == "subscribed":
            self._on_subscribed(max(message.get("revision", 0), self.session.newest_revision))
        elif message["op"] in ("snapshot", "delta"):
            self._on_push(message)
        elif message["op"] == "lagging":
            why = "is paced for the cost of" if message.get("paced") else "waits for"
            cause = f', and {why} "{message["member"]}"' if "member" in message else ""
            self._lag = f"the group is {message['ms']} ms behind the cluster{cause}"
            self._lag_heard_at = clock.now()
            self._set_staleness(self._lag)
        elif message["op"] == "error":
            self.quarantine.answered()
            error = error_of(message)
            if error.code == "overloaded":
                self.session.link.report(error)
            self._modifies.refused(error)
            self._send_modify()

    def overhear(self, came_at: float) -> None:
        # A lag ends on a message, not by a timer: silence must not look like health.
        if self._lag and came_at - self._lag_heard_at >= _LAG_OVER_MS:
            self._lag = None
            self.review()

    def review(self) -> None:
        if self._is_caught_up:
            self._set_staleness(self._stale_reason)

    @property
    def _stale_reason(self) -> str | None:
        is_late = self.session.delay.is_late
        return self._lag or ("pushes reach this client late" if is_late else None)

    def refused(self, error: AbreastError) -> bool:
        self.disconnected(error.message)
        # A group that was stale already must show that it no longer merely lags.
        if error.code == "overloaded" and self.state and self.state.stale_reason != error.message:
            self._publish(replace(self.state, stale_reason=error.message))
        return True

    def disconnected(self, reason: str) -> None:
        self.is_served = self._is_caught_up = False
        self._version = 0
        self._modifies.under_way = self._lag = None
        self._set_staleness(reason)

    def failed(self, error: AbreastError, answered: bool) -> None:
        self.error = error
        self.disconnected(error.message)
        self._modifies.fail_all(error)
        for sync in self._syncs:
            settle(sync, error)
        self.changed.set()
        if self._on_state and not self.is_closing:
            log.error("a group has ended: %s", error)

    def as_of_now(self, state: State) -> State:
        """A loop that stands still can't mark a state stale, so its reader has to."""
        if state.live and (self.session.link.is_silent or not self.session.home.loop.is_running()):
            return replace(state, stale_reason="the client has stopped hearing from its node")
        return state

    def modify(self, change: Change) -> asyncio.Future[State]:
        if self.error:
            raise self.error
        outcome: asyncio.Future[State] = asyncio.Future()
        self._modifies.add(change, outcome)
        self._send_modify()
        return outcome

    async def sync(self, revision: int) -> State:
        if not isinstance(revision, int) or not 0 <= revision < 1 << 53:
            raise AbreastError("bad_request", "sync takes a revision, which is a whole number")
        if self.state and self.state.revision >= revision:
            return self.state
        if self.error:
            raise self.error
        timeout_ms = self.session.timeout_ms

        def time_out() -> None:
            problem = f"no push at revision {revision} or later in {timeout_ms:.0f} ms"
            settle(outcome, AbreastError("behind" if self.is_served else "unavailable", problem))

        outcome: asyncio.Future[State] = asyncio.Future()
        timeout = clock.call_later(timeout_ms, time_out)
        self._syncs[outcome] = revision
        if self.is_served:
            self.session.tell(self, op="sync", min=revision)
        try:
            return await outcome
        finally:
            timeout.cancel()
            del self._syncs[outcome]

    def _on_subscribed(self, newest_revision: int) -> None:
        self.is_served = True
        self.session.link.confirm_working()
        # With nothing newer, no push follows. With something newer, only the push makes it live.
        is_newest = self.state is not None and self.state.revision >= newest_revision
        self._is_caught_up = is_newest and self._fingerprint is not None
        if self._is_caught_up:
            self.quarantine.answered()
        self._send_modify()
        for revision in self._syncs.values():
            self.session.tell(self, op="sync", min=revision)
        self.review()

    def _on_push(self, push: Message) -> None:
        # If the push proves faulty, the next attempt must start from a snapshot.
        held_fingerprint, self._fingerprint = self._fingerprint, None
        revision, time = push["revision"], push["time"]
        change = self._taking_effect(push.get("version", 0))
        members = change.applied_to(self._members) if change else self._members
        results = apply_push(self.state, push, members, change.set if change else ())
        self._members, self._mark = members, push.get("mark")
        is_whole = change or push["op"] == "snapshot"
        self._fingerprint = push.get("fingerprint") if is_whole else held_fingerprint
        is_news = self._is_caught_up and not change and bool(push.get("members"))
        lags = self._lag is not None
        turns_late = self.session.delay.on_push(revision, time, is_news, lags, self._every_ms)
        if change or not self._modifies.open:
            self.quarantine.answered()
        self._is_caught_up = True
        state = State(revision, time, FrozenDict(results), self._stale_reason, members)
        if change:
            self._version += 1
            self._modifies.took_effect(state)
            self._send_modify()
        for sync, least in self._syncs.items():
            if least <= revision:
                settle(sync, state)
        self._publish(state)
        if turns_late:
            self.session.review_groups()

    def _taking_effect(self, version: int) -> Change | None:
        if version <= self._version:
            return None
        if version == self._version + 1 and self._modifies.under_way:
            return self._modifies.under_way
        raise ProtocolError(f"no modify was sent for version {version}")

    def _send_modify(self) -> None:
        while self.is_served and (change := self._modifies.begin()):
            fields = {"set": change.set, "drop": change.drop, "skipped": change.skipped or None}
            try:
                check_size(dump(fields))
                # A resume sends all the members in one request.
                check_size(dump(change.applied_to(self._members)))
            except AbreastError as error:
                self._modifies.refused(error)
            else:
                self.quarantine.started()
                self.session.tell(self, op="modify", **fields)

    def _set_staleness(self, reason: str | None) -> None:
        """Publishes the same revision again, if it has turned live or stale."""
        if self.state and self.state.live != (reason is None):
            self._publish(replace(self.state, stale_reason=reason))

    def _publish(self, state: State) -> None:
        self.state = state
        self.changed.set()
        self.changed = asyncio.Event()
        if not self.is_closing:
            tell(self._on_state, state)
